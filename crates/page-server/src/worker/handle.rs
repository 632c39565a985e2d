//! The two ways to reach a worker: [`WorkerCell`] from its own tasks, and [`WorkerHandle`] from
//! other threads.

use std::cell::RefCell;
use std::time::Duration;

use surgepage_protocol::WorkerId;
use surgepage_transport::IncomingConnection;
use tokio::sync::{Notify, mpsc, oneshot};

use super::Worker;

const MAILBOX_CAPACITY: usize = 64;
const CONDITION_POLL_INTERVAL: Duration = Duration::from_millis(1);

/// A worker's state, shared by the tasks of its thread. No borrow lasts across an `await`.
pub(crate) struct WorkerCell {
    pub(super) state: RefCell<Worker>,
    /// Wakes the scheduler.
    pub(super) has_work: Notify,
    /// Notified after each turn of the scheduler.
    pub(super) has_changed: Notify,
    /// Notified when requests have arrived and some read waits for its position.
    pub(super) has_waiting_read: Notify,
}

impl WorkerCell {
    pub(super) fn new(worker: Worker) -> Self {
        let (has_work, has_changed, has_waiting_read) = Default::default();
        Self { state: RefCell::new(worker), has_work, has_changed, has_waiting_read }
    }

    pub fn read_state<T>(&self, read: impl FnOnce(&Worker) -> T) -> T {
        read(&self.state.borrow())
    }

    /// Runs `update`, and has the scheduler take a turn afterwards.
    pub fn update_state<T>(&self, update: impl FnOnce(&mut Worker) -> T) -> T {
        self.has_work.notify_one();
        update(&mut self.state.borrow_mut())
    }

    pub async fn wait_until(&self, condition: impl Fn(&Worker) -> bool) {
        while !self.read_state(&condition) {
            self.has_changed.notified().await;
        }
    }
}

pub(super) enum Message {
    Connection(Box<IncomingConnection>),
    Call(Box<dyn FnOnce(&mut Worker) + Send>),
}

/// The receiving end of a [`WorkerHandle`].
pub(crate) struct Mailbox {
    pub(super) id: WorkerId,
    pub(super) messages: mpsc::Receiver<Message>,
}

/// Sends work to a worker's thread. If the worker has failed, calls never return: the main thread
/// is then about to end the process.
#[derive(Clone)]
pub(crate) struct WorkerHandle {
    pub id: WorkerId,
    messages: mpsc::Sender<Message>,
}

impl WorkerHandle {
    pub fn new(id: WorkerId) -> (Self, Mailbox) {
        let (sender, receiver) = mpsc::channel(MAILBOX_CAPACITY);
        (Self { id, messages: sender }, Mailbox { id, messages: receiver })
    }

    pub async fn send_connection(&self, incoming: IncomingConnection) {
        let _ = self.messages.send(Message::Connection(Box::new(incoming))).await;
    }

    /// Runs `function` on the worker's thread. Reads wait for it, so it must be brief.
    pub async fn call<T: Send + 'static>(
        &self,
        function: impl FnOnce(&mut Worker) -> T + Send + 'static,
    ) -> T {
        let (sender, result) = oneshot::channel();
        let call = Box::new(move |worker: &mut Worker| drop(sender.send(function(worker))));
        let _ = self.messages.send(Message::Call(call)).await;
        match result.await {
            Ok(value) => value,
            Err(_) => std::future::pending().await,
        }
    }

    pub async fn wait_until(
        &self,
        condition: impl Fn(&mut Worker) -> bool + Copy + Send + 'static,
    ) {
        while !self.call(condition).await {
            tokio::time::sleep(CONDITION_POLL_INTERVAL).await;
        }
    }

    /// Returns once the store's current state is durable.
    pub async fn commit_store(&self) {
        let ticket = self.call(|worker| worker.commits.request_commit()).await;
        self.wait_until(move |worker| worker.commits.has_finished(ticket)).await;
    }
}
