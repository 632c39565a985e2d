//! Makes appends wait in their connections while replication has no room for them.
//!
//! The replica's own backlog refuses what it cannot hold. Writers then send those batches again, over
//! the link that replication lacks. Here a connection is not read while its append waits, so TCP slows
//! its writer, and connections take turns.

use surgepage_log::{Limits, Replica, Request, TICK_INTERVAL};
use surgepage_protocol::message::Append;
use tokio::sync::{Mutex, Semaphore};
use tokio::time::timeout;

use crate::LogHandle;
use crate::driver::Responder;

/// The bound on all waiting appends. Others go to the replica at once, which may refuse them.
const MAX_WAITING_BYTES: usize = 256 << 20;

pub(crate) struct AppendQueue {
    /// One permit for each byte that may still wait.
    free_bytes: Semaphore,
    /// The append that has waited longest holds it.
    turn: Mutex<()>,
}

/// The replica admits up to a whole window, which includes its open entry. This leaves room for that.
fn is_replication_full(replica: &Replica) -> bool {
    let (log, window_bytes) = (replica.get_log(), Limits::default().window_bytes as u64);
    replica.is_leader()
        && log.get_end().position.bytes_since(log.get_commit().position) >= window_bytes / 8 * 7
}

impl AppendQueue {
    pub fn new() -> Self {
        Self { free_bytes: Semaphore::new(MAX_WAITING_BYTES), turn: Mutex::default() }
    }

    /// Passes `append` to the replica, after those that wait and once replication has room.
    pub async fn submit_append(&self, handle: &LogHandle, append: Append, responder: Responder) {
        let byte_count = append.get_byte_count().max(1) as u32;
        let mut pending = Some((Request::Append(append), responder));
        let mut try_submit = |is_forced: bool| {
            handle.step_replica(|driver| {
                let has_room = is_forced || !is_replication_full(&driver.replica);
                let submission = pending.take_if(|_| has_room);
                submission.map(|(request, responder)| driver.submit_request(request, responder))
            })
        };
        if self.free_bytes.available_permits() == MAX_WAITING_BYTES && try_submit(false).is_some() {
            return;
        }
        let Ok(_permit) = self.free_bytes.try_acquire_many(byte_count) else {
            try_submit(true);
            return;
        };
        let _turn = self.turn.lock().await;
        let mut saved_position = handle.watch_saved_position();
        while try_submit(false).is_none() {
            // The end of the leadership makes room too, without a commit.
            let _ = timeout(TICK_INTERVAL, saved_position.changed()).await;
        }
    }
}
