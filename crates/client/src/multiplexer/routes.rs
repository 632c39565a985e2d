//! Passes each frame of a multiplexed connection to a worker of this server, or to another server.
//!
//! It never waits for either. The replica's flow control bounds what each subscription has queued.

use std::collections::HashMap;
use std::convert::Infallible;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use bytes::Bytes;
use surgepage_protocol::frame::{Frame, FrameKind, WHOLE_REQUEST, encode_frame};
use surgepage_transport::{FrameReader, FrameSender, TransportError};
use tokio::sync::{SetOnce, mpsc, oneshot};

/// The request id of requests whose reply is ignored, and of a congestion notice.
pub(crate) const IGNORED_REQUEST_ID: u64 = 0;

/// On a slow link, a subscription's frames queue behind the windows of all others. Meanwhile it gets
/// a congestion notice this often. Otherwise its worker would subscribe again, and add to the queue.
const NOTICE_INTERVAL: Duration = Duration::from_millis(200);

/// After this many intervals, the replica may have stalled that one subscription.
const MAX_SILENT_INTERVALS: u32 = 50;

type RelayedFrames = Vec<(Arc<FrameSender>, Frame)>;

/// The receiver of one subscription's frames.
pub(super) enum Route {
    Worker(mpsc::UnboundedSender<Frame>),
    /// The connection of another server, and its id for the subscription.
    Relayed(Arc<FrameSender>, u64),
}

impl Route {
    fn deliver_frame(&self, frame: Frame, relayed_frames: &mut RelayedFrames) {
        match self {
            // Without the copy, a small queued frame would retain a whole receive buffer.
            Self::Worker(queue) => {
                let _ = queue.send(Frame { body: Bytes::copy_from_slice(&frame.body), ..frame });
            }
            Self::Relayed(sender, _) if frame.request_id == IGNORED_REQUEST_ID => {
                relayed_frames.push((sender.clone(), frame))
            }
            Self::Relayed(sender, request_id) => {
                relayed_frames.push((sender.clone(), Frame { request_id: *request_id, ..frame }))
            }
        }
    }
}

#[derive(Default)]
pub(super) struct RouteTable {
    /// By request id, each with the number of intervals that have ended since its last frame.
    pub routes: HashMap<u64, (Route, u32)>,
    /// These are notified of the next frame.
    pub frame_waiters: Vec<oneshot::Sender<()>>,
}

impl RouteTable {
    fn route_frame(&mut self, frame: Frame, relayed_frames: &mut RelayedFrames) {
        if let Some((route, interval_count)) = self.routes.get_mut(&frame.request_id) {
            *interval_count = 0;
            route.deliver_frame(frame, relayed_frames);
        }
    }

    /// Ends an interval, and sends a notice to each route that had no frame in it.
    fn send_congestion_notices(&mut self, relayed_frames: &mut RelayedFrames) {
        for (route, interval_count) in self.routes.values_mut() {
            if (1..MAX_SILENT_INTERVALS).contains(interval_count) {
                let (kind, request_id) = (FrameKind::ControlReply, IGNORED_REQUEST_ID);
                let notice =
                    Frame { kind, request_id, item_index: WHOLE_REQUEST, body: "null".into() };
                route.deliver_frame(notice, relayed_frames);
            }
            *interval_count = interval_count.saturating_add(1);
        }
    }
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
        let (mut relayed_frames, mut interval_start) = (Vec::new(), Instant::now());
        loop {
            let mut next_frame = Some(reader.read_frame().await?);
            let mut table = self.lock_table();
            for waiter in table.frame_waiters.drain(..) {
                let _ = waiter.send(());
            }
            while let Some(frame) = next_frame {
                table.route_frame(frame, &mut relayed_frames);
                next_frame = reader.take_buffered_frame()?;
            }
            if interval_start.elapsed() >= NOTICE_INTERVAL {
                interval_start = Instant::now();
                table.send_congestion_notices(&mut relayed_frames);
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_waiting_subscription_gets_a_limited_number_of_notices() {
        let (mut table, relayed_frames) = (RouteTable::default(), &mut Vec::new());
        let queues = [1, 2].map(|id| {
            let (sender, queue) = mpsc::unbounded_channel();
            table.routes.insert(id, (Route::Worker(sender), 0));
            queue
        });
        let frame =
            Frame { kind: FrameKind::Records, request_id: 1, item_index: 0, body: Bytes::new() };
        for _ in 0..2 * MAX_SILENT_INTERVALS {
            table.route_frame(frame.clone(), relayed_frames);
            table.send_congestion_notices(relayed_frames);
        }
        let notice_counts = queues.map(|mut queue| {
            let frames = std::iter::from_fn(|| queue.try_recv().ok());
            frames.filter(|frame| frame.request_id == IGNORED_REQUEST_ID).count() as u32
        });
        assert_eq!(notice_counts, [0, MAX_SILENT_INTERVALS - 1]);
    }
}
