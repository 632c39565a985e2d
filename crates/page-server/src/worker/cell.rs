//! Shares a worker among the tasks of its thread.

use std::cell::{Cell, OnceCell, Ref, RefCell, RefMut};
use std::sync::Arc;

use surgepage_client::Client;
use surgepage_protocol::{ServiceError, WorkerId};
use surgepage_transport::BacklogLimit;
use surgepage_worker::{SnapshotPages, Worker};
use tokio::sync::{Notify, Semaphore, oneshot};

use super::host::MachineHost;
use super::receive_gate::ReceiveGate;
use crate::server::Server;

/// It exceeds the one connection that a turn accepts.
const CLOSES_PER_TURN: usize = 4;

/// How many connections that are not established may receive requests in one turn.
const NEW_RECEIVES_PER_TURN: usize = 16;

/// Established connections receive while fewer than this many clients wait for a first turn. A read
/// quantum serves about as many.
const MAX_WAITING_CLIENTS: usize = 32;

/// No borrow lasts across an `await`.
pub(super) struct WorkerCell {
    pub id: WorkerId,
    pub server: Arc<Server>,
    /// Only the scheduler borrows it directly.
    pub worker: RefCell<Worker<MachineHost>>,
    pub backlog_limit: Arc<BacklogLimit>,
    /// Spreads the closing of many sockets over turns.
    pub closing_permits: Semaphore,
    /// For new and for established connections, so that thousands of the first delay none of the second.
    receive_gates: [ReceiveGate; 2],
    /// Wakes the scheduler.
    pub has_input: Notify,
    /// Notified after each turn.
    pub turn_finished: Notify,
    /// Reads absence markers for the connections that do not.
    pub marker_client: OnceCell<Client>,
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
            receive_gates: Default::default(),
            has_input,
            turn_finished,
            marker_client: OnceCell::new(),
            snapshot_reply,
        }
    }

    pub fn get_receive_gate(&self, is_established: bool) -> &ReceiveGate {
        &self.receive_gates[usize::from(is_established)]
    }

    /// Wakes the tasks that wait for the end of a turn.
    pub fn finish_turn(&self) {
        self.turn_finished.notify_waiters();
        self.get_receive_gate(false).reset_permits(NEW_RECEIVES_PER_TURN);
        // Control requests must pass even while a stalled disk holds up every client's turn.
        let room = MAX_WAITING_CLIENTS.saturating_sub(self.borrow_worker().count_waiting_clients());
        self.get_receive_gate(true).reset_permits(room.max(1));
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
