//! Passes each frame of a multiplexed connection to a worker of this server, or to another server.
//!
//! It never waits for either. The replica's flow control bounds what each subscription has queued.

use std::collections::HashMap;
use std::convert::Infallible;
use std::sync::{Arc, Mutex, MutexGuard};

use bytes::Bytes;
use surgepage_protocol::frame::{Frame, encode_frame};
use surgepage_transport::{FrameReader, FrameSender, TransportError};
use tokio::sync::{SetOnce, mpsc, oneshot};

/// The receiver of one subscription's frames.
pub(super) enum Route {
    Worker(mpsc::UnboundedSender<Frame>),
    /// The connection of another server, and its id for the subscription.
    Relayed(Arc<FrameSender>, u64),
}

#[derive(Default)]
pub(super) struct RouteTable {
    /// By request id.
    pub routes: HashMap<u64, Route>,
    /// These are notified of the next frame.
    pub frame_waiters: Vec<oneshot::Sender<()>>,
}

#[derive(Default)]
pub(super) struct Routes {
    table: Mutex<RouteTable>,
    /// Why the connection failed. From then on, no route is added.
    pub failure: SetOnce<String>,
}

impl Routes {
    pub fn lock_table(&self) -> MutexGuard<'_, RouteTable> {
        self.table.lock().expect("no holder panics")
    }

    pub fn has_failed(&self) -> bool {
        self.failure.initialized()
    }

    pub fn record_failure(&self, reason: String) {
        let _ = self.failure.set(reason);
        *self.lock_table() = RouteTable::default();
    }

    pub async fn route_frames(
        &self,
        mut reader: FrameReader,
    ) -> Result<Infallible, TransportError> {
        let mut relayed_frames = Vec::new();
        loop {
            let mut next_frame = Some(reader.read_frame().await?);
            let mut table = self.lock_table();
            for waiter in table.frame_waiters.drain(..) {
                let _ = waiter.send(());
            }
            while let Some(frame) = next_frame {
                match table.routes.get(&frame.request_id) {
                    // Without the copy, a small queued frame would retain a whole receive buffer.
                    Some(Route::Worker(queue)) => {
                        let body = Bytes::copy_from_slice(&frame.body);
                        let _ = queue.send(Frame { body, ..frame });
                    }
                    Some(Route::Relayed(sender, request_id)) => relayed_frames
                        .push((sender.clone(), Frame { request_id: *request_id, ..frame })),
                    None => {}
                }
                next_frame = reader.take_buffered_frame()?;
            }
            drop(table);
            forward_frames(&mut relayed_frames);
        }
    }
}

/// Empties `frames` with one write to each connection. A subscription's frames keep their order.
fn forward_frames(frames: &mut Vec<(Arc<FrameSender>, Frame)>) {
    frames.sort_by_key(|(sender, _)| Arc::as_ptr(sender));
    for group in frames.chunk_by(|left, right| Arc::ptr_eq(&left.0, &right.0)) {
        group[0].0.encode_and_send_now(|output| {
            for (_, Frame { kind, request_id, item_index, body }) in group {
                encode_frame(output, *kind, *request_id, *item_index, |output| {
                    output.extend_from_slice(body)
                });
            }
        });
    }
    frames.clear();
}
