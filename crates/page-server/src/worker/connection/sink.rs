//! Carries a worker's replies to a client's socket.

use std::cell::Cell;
use std::rc::Rc;

use bytes::BytesMut;
use surgepage_transport::FrameSender;
use surgepage_worker::{ClientId, ReplySink};
use tokio::sync::Notify;

use crate::worker::cell::WorkerCell;

/// What the worker tells the tasks of a connection.
#[derive(Default)]
pub(super) struct SinkSignals {
    output_is_full: Notify,
    pub is_established: Cell<bool>,
}

pub(super) struct SocketSink {
    pub sender: FrameSender,
    pub signals: Rc<SinkSignals>,
}

impl ReplySink for SocketSink {
    fn send_frames(&self, frames: &[u8]) {
        self.sender.send_now(frames);
    }

    fn queue_frames(&self, encode: &mut dyn FnMut(&mut BytesMut)) {
        self.sender.send(encode);
    }

    fn get_queued_bytes(&self) -> usize {
        self.sender.get_queued_bytes()
    }

    fn request_drain_notification(&self) {
        self.signals.output_is_full.notify_one();
    }

    fn mark_as_established(&self) {
        self.signals.is_established.set(true);
    }
}

/// Gives `client` a turn whenever its full output has drained.
pub(super) async fn resume_after_drain(
    cell: Rc<WorkerCell>,
    client: ClientId,
    sender: FrameSender,
    signals: Rc<SinkSignals>,
) {
    loop {
        signals.output_is_full.notified().await;
        sender.wait_until_below(0).await;
        cell.borrow_for_input().handle_drain(client);
    }
}
