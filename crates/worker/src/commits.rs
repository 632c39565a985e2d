//! Decides when the store commits.
//!
//! Each commit costs three syncs. The applied position moves only with a commit, and the size of
//! its steps sets how smooth pushback is.

use std::time::{Duration, Instant};

use surgepage_controller::replay::COMMITS_PER_LAG_BOUND;
use surgepage_protocol::lineage::Origin;
use surgepage_store::Store;

const MAX_COMMIT_INTERVAL: Duration = Duration::from_millis(250);

/// Identifies a requested commit.
#[derive(Clone, Copy)]
pub struct CommitTicket(u64);

pub(crate) struct CommitPacer {
    step_bytes: u64,
    last_start: Instant,
    started_count: u64,
    finished_count: u64,
    is_requested: bool,
}

impl CommitPacer {
    pub fn new(max_apply_lag_bytes: u64, now: Instant) -> Self {
        Self {
            step_bytes: max_apply_lag_bytes / COMMITS_PER_LAG_BOUND,
            last_start: now,
            started_count: 0,
            finished_count: 0,
            is_requested: false,
        }
    }

    pub fn request_commit(&mut self) -> CommitTicket {
        self.is_requested = true;
        CommitTicket(self.started_count + 1)
    }

    pub fn has_finished(&self, ticket: CommitTicket) -> bool {
        self.finished_count >= ticket.0
    }

    pub fn request_commit_if_due(&mut self, store: &mut Store, now: Instant) {
        if !store.is_committing() {
            let step_bytes =
                store.get_replayed_position().bytes_since(store.get_positions().applied);
            self.is_requested |=
                step_bytes > self.step_bytes || now - self.last_start >= MAX_COMMIT_INTERVAL;
        }
    }

    /// Starts a requested commit. `origin` is that of the received position. Returns whether a
    /// commit has finished since the last call.
    pub fn advance_commits(
        &mut self,
        store: &mut Store,
        origin: Option<Origin>,
        now: Instant,
    ) -> bool {
        if store.is_committing() {
            return false;
        }
        let previous_count = std::mem::replace(&mut self.finished_count, self.started_count);
        if std::mem::take(&mut self.is_requested) {
            self.last_start = now;
            self.started_count += 1;
            store.set_received_origin(origin);
            // A store that has not changed is already durable.
            self.finished_count += u64::from(!store.start_commit());
        }
        self.finished_count > previous_count
    }
}
