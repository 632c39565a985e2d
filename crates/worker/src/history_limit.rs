//! Shortens a copy's own history when that fills the memory, and saved log or a writer waits for it.
//!
//! The alternative is to refuse every read of a newer position, or every append, until the history
//! expires. See `journal/bugs/store/bug-history-large-batch-exceeds-memory-limit.md`.

use std::time::{Duration, Instant};

use crate::host::Host;
use crate::state::SharedState;

/// How long the leader's horizon has to free the memory first, and the interval of the later steps.
const FIRST_STEP_DELAY: Duration = Duration::from_secs(1);
const STEP_INTERVAL: Duration = Duration::from_millis(200);

/// A step drops the older half of the history, and at least this much log.
const MIN_STEP_BYTES: u64 = 256 << 10;

/// A refused writer is assumed to be still waiting for this long.
const RESEND_TIMEOUT: Duration = Duration::from_secs(1);

/// With less than this fraction of the store's memory free, pushback can starve writers.
const THROTTLED_FREE_FRACTION: f64 = 0.25;

/// History that takes less than this fraction is not the cause.
const MIN_HISTORY_FRACTION: f64 = 0.05;

#[derive(Default)]
pub(crate) struct HistoryLimiter {
    /// `None` unless indexing or a writer waits for memory that only expiry can free.
    next_step_time: Option<Instant>,
    waiting_writer_deadline: Option<Instant>,
}

impl HistoryLimiter {
    pub fn limit_history(&mut self, state: &mut SharedState, host: &dyn Host, now: Instant) {
        let positions = state.store.get_positions();
        if state.log.progress.next_append_bytes > 0 {
            self.waiting_writer_deadline = Some(now + RESEND_TIMEOUT);
        }
        let has_waiting_writer = self.waiting_writer_deadline > Some(now);
        let is_blocked = positions.applied == positions.received
            && ((positions.received < state.log.saved && state.is_memory_exhausted(host))
                || (has_waiting_writer && does_history_stop_writers(state, host)));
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

/// Without an archive the dropped positions would be unreadable, so writers wait instead.
fn does_history_stop_writers(state: &SharedState, host: &dyn Host) -> bool {
    if state.config.archive.is_none() || !state.log.progress.is_in_sync {
        return false;
    }
    let headroom = state.measure_memory_headroom(host);
    let [free_fraction, index_fraction] = [headroom.free_bytes, headroom.index_bytes]
        .map(|byte_count| byte_count as f64 / state.store.get_memory_limit_bytes() as f64);
    free_fraction < THROTTLED_FREE_FRACTION && index_fraction > free_fraction + MIN_HISTORY_FRACTION
}
