//! Shortens a copy's own history when that fills the memory and saved log waits for it.
//!
//! The alternative is to refuse every read of a newer position until the history expires, which a
//! lease can delay for hours. See `journal/bugs/store/bug-history-large-batch-exceeds-memory-limit.md`.

use std::time::{Duration, Instant};

use crate::host::Host;
use crate::state::SharedState;

/// How long the leader's horizon has to free the memory first, and the interval of the later steps.
const FIRST_STEP_DELAY: Duration = Duration::from_secs(1);
const STEP_INTERVAL: Duration = Duration::from_millis(200);

/// A step drops the older half of the history, and at least this much log.
const MIN_STEP_BYTES: u64 = 256 << 10;

#[derive(Default)]
pub(crate) struct HistoryLimiter {
    /// `None` unless indexing waits for memory that only expiry can free.
    next_step_time: Option<Instant>,
}

impl HistoryLimiter {
    pub fn limit_history(&mut self, state: &mut SharedState, host: &dyn Host, now: Instant) {
        let positions = state.store.get_positions();
        let is_blocked = positions.applied == positions.received
            && positions.received < state.log.saved
            && state.is_memory_exhausted(host);
        if !is_blocked {
            self.next_step_time = None;
            return;
        }
        if now < *self.next_step_time.get_or_insert(now + FIRST_STEP_DELAY) {
            return;
        }
        self.next_step_time = Some(now + STEP_INTERVAL);
        let step_bytes = MIN_STEP_BYTES.max(positions.received.bytes_since(positions.horizon) / 2);
        state.store.advance_horizon(state.log.max_horizon.min(positions.horizon + step_bytes));
        let horizon = state.store.get_positions().horizon;
        if horizon > positions.horizon {
            tracing::warn!(
                worker = state.id.index,
                %horizon,
                "history fills memory_limit, so this copy no longer serves positions before horizon"
            );
        }
    }
}
