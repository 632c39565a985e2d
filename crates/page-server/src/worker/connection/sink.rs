//! Carries a worker's replies to a client's socket.

use std::cell::{Cell, OnceCell};
use std::rc::{Rc, Weak};

use bytes::BytesMut;
use surgepage_transport::FrameSender;
use surgepage_worker::{ClientId, ReplySink, UncheckedReply};
use tokio::sync::Notify;

use super::absence::AbsenceChecker;
use crate::worker::cell::WorkerCell;

/// What the worker tells the tasks of a connection.
#[derive(Default)]
pub(super) struct SinkSignals {
    output_is_full: Notify,
    pub is_established: Cell<bool>,
}

pub(super) struct SocketSink {
    sender: FrameSender,
    signals: Rc<SinkSignals>,
    /// The cell's worker owns the sink.
    cell: Weak<WorkerCell>,
    absence_checker: OnceCell<AbsenceChecker>,
}

impl SocketSink {
    pub fn new(cell: &Rc<WorkerCell>, sender: FrameSender, signals: Rc<SinkSignals>) -> Self {
        Self { sender, signals, cell: Rc::downgrade(cell), absence_checker: OnceCell::new() }
    }
}

impl ReplySink for SocketSink {
    fn send_frames(&self, frames: &[u8]) {
        self.sender.send_now(frames);
    }

    fn queue_frames(&self, encode: &mut dyn FnMut(&mut BytesMut)) {
        self.sender.send(encode);
    }

    fn send_unless_marked(&self, reply: UncheckedReply) {
        let Some(cell) = self.cell.upgrade() else { return };
        let start_checker = || AbsenceChecker::start(cell, self.sender.clone());
        self.absence_checker.get_or_init(start_checker).add_reply(&self.sender, reply);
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
