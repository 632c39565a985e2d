//! Shortens a copy's own history when that fills the memory, and saved log or a writer waits for it.
//!
//! The alternative is to refuse every read of a newer position, or every append, until the history
//! expires. A writer can wait, so for it a copy drops only what the archive can serve now. See `journal/bugs/store/bug-history-large-batch-exceeds-memory-limit.md`.

use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

use surgepage_format::Position;

use crate::host::Host;
use crate::output::{Call, PendingCall};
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
    archive_call: Option<PendingCall<RangeInclusive<Position>>>,
}

impl HistoryLimiter {
    pub fn limit_history(&mut self, state: &mut SharedState, host: &dyn Host, now: Instant) {
        let positions = state.store.get_positions();
        if state.log.progress.next_append_bytes > 0 {
            self.waiting_writer_deadline = Some(now + RESEND_TIMEOUT);
        }
        let has_waiting_writer = self.waiting_writer_deadline > Some(now);
        let is_log_waiting = positions.received < state.log.saved && state.is_memory_full(host);
        // Only a reply that has just arrived shows that the archive is reachable.
        let archive_result = self.archive_call.as_ref().and_then(PendingCall::take_result);
        self.archive_call.take_if(|_| archive_result.is_some());
        if !(is_log_waiting || (has_waiting_writer && does_history_stop_writers(state, host))) {
            self.next_step_time = None;
            return;
        }
        // Replay may still free the memory.
        if now < *self.next_step_time.get_or_insert(now + FIRST_STEP_DELAY)
            || state.store.get_replayed_position() < positions.received
        {
            return;
        }
        let max_horizon = match archive_result {
            _ if is_log_waiting => Position::MAX,
            Some(Ok(range)) if *range.start() <= positions.horizon => *range.end(),
            Some(_) => positions.horizon,
            None => {
                let start_call = || state.outbox.start_call(Call::FindRestorableRange);
                self.archive_call.get_or_insert_with(start_call);
                return;
            }
        };
        self.next_step_time = Some(now + STEP_INTERVAL);
        let step_bytes = MIN_STEP_BYTES.max(positions.received.bytes_since(positions.horizon) / 2);
        let max_horizon = max_horizon.min(state.log.max_horizon);
        state.store.advance_horizon(max_horizon.min(positions.horizon + step_bytes));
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
