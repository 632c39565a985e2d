//! Admits the appends of bulk writers, which stop while the other writers still have headroom.

use std::time::Duration;

use surgepage_format::Position;
use surgepage_protocol::control::progress::{PushbackStatus, ResourceLimit};

use super::lag_bound::{allows_append, get_throttle_bytes};
use super::{BatchSize, WriteLimiter};

/// The part of each limit's throttled range that is left to the other writers.
const RESERVED_FRACTION: f64 = 0.5;

fn subtract_reserve(limit: ResourceLimit) -> ResourceLimit {
    let reserved_bytes = (RESERVED_FRACTION * get_throttle_bytes(&limit)) as u64;
    let position_limit = Position(limit.position_limit.0.saturating_sub(reserved_bytes));
    let window_bytes = ((1.0 - RESERVED_FRACTION) * limit.window_bytes as f64) as u64;
    ResourceLimit { position_limit, window_bytes, ..limit }
}

impl<T> WriteLimiter<T> {
    /// Like [`Self::try_admit`], at a rate of its own, so that no other append waits for this one.
    /// After `false`, the caller keeps the append and tries again.
    pub fn try_admit_bulk(
        &mut self,
        now: Duration,
        log_end: Position,
        size: impl Into<BatchSize>,
    ) -> bool {
        let size @ BatchSize { byte_count, .. } = size.into();
        let Some((worker, limit)) = self.find_tightest_limit(log_end) else { return true };
        let rate = self.compute_rate(&subtract_reserve(limit), log_end);
        self.bulk_bucket.set_rate(now, rate);
        let is_allowed = self.peek_next_size().is_none()
            && self.has_memory_for(size)
            && self.bulk_bucket.get_wait_time(now).is_zero()
            && (self.list_limits())
                .all(|(_, limit)| allows_append(&subtract_reserve(limit), log_end, byte_count));
        if is_allowed {
            self.bulk_bucket.charge_tokens(now, byte_count as f64);
        } else {
            let allowed_bytes_per_second = if rate.is_finite() { rate } else { 0.0 };
            let status =
                PushbackStatus { worker, resource: limit.resource, allowed_bytes_per_second };
            (self.bulk_status, self.has_delayed_append) = (Some(status), true);
        }
        is_allowed
    }
}
