//! Shares a worker among the tasks of its thread.

use std::cell::{Cell, Ref, RefCell, RefMut};
use std::sync::Arc;

use surgepage_protocol::{ServiceError, WorkerId};
use surgepage_transport::BacklogLimit;
use surgepage_worker::{SnapshotPages, Worker};
use tokio::sync::{Notify, Semaphore, oneshot};

use super::host::MachineHost;
use crate::server::Server;

/// It exceeds the one connection that a turn accepts.
const CLOSES_PER_TURN: usize = 4;

/// How many connections that are not established may receive requests in one turn.
const NEW_RECEIVES_PER_TURN: usize = 16;

/// No borrow lasts across an `await`.
pub(super) struct WorkerCell {
    pub id: WorkerId,
    pub server: Arc<Server>,
    /// Only the scheduler borrows it directly.
    pub worker: RefCell<Worker<MachineHost>>,
    pub backlog_limit: Arc<BacklogLimit>,
    /// Spreads the closing of many sockets over turns.
    pub closing_permits: Semaphore,
    /// Keeps thousands of readable sockets from delaying those of established clients.
    receive_permits: Semaphore,
    /// Wakes the scheduler.
    pub has_input: Notify,
    /// Notified after each turn.
    pub turn_finished: Notify,
    /// Takes the result of the snapshot read in flight.
    pub snapshot_reply: Cell<Option<oneshot::Sender<Result<SnapshotPages, ServiceError>>>>,
}

impl WorkerCell {
    pub fn new(worker: Worker<MachineHost>, id: WorkerId, server: Arc<Server>) -> Self {
        let (has_input, turn_finished, snapshot_reply) = Default::default();
        let backlog_limit = BacklogLimit::new(server.memory.backlog_bytes);
        Self {
            id,
            server,
            worker: RefCell::new(worker),
            backlog_limit,
            closing_permits: Semaphore::new(CLOSES_PER_TURN),
            receive_permits: Semaphore::new(NEW_RECEIVES_PER_TURN),
            has_input,
            turn_finished,
            snapshot_reply,
        }
    }

    /// Waits until a connection that is not established may receive.
    pub async fn take_receive_permit(&self) {
        self.receive_permits.acquire().await.expect("the semaphore stays open").forget();
        self.has_input.notify_one();
    }

    /// Wakes the tasks that wait for the end of a turn.
    pub fn finish_turn(&self) {
        self.turn_finished.notify_waiters();
        let permits = &self.receive_permits;
        permits.add_permits(NEW_RECEIVES_PER_TURN.saturating_sub(permits.available_permits()));
    }

    pub fn borrow_worker(&self) -> Ref<'_, Worker<MachineHost>> {
        self.worker.borrow()
    }

    /// Borrows the worker to give it input. The scheduler takes a turn afterwards.
    pub fn borrow_for_input(&self) -> RefMut<'_, Worker<MachineHost>> {
        self.has_input.notify_one();
        self.worker.borrow_mut()
    }
}
