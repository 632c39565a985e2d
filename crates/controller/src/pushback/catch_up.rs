//! Spreads the appends that accumulated during an election. Admitted at once, they would queue at the
//! page servers ahead of every read of a new position.

use std::time::Duration;

use surgepage_format::Position;
use surgepage_protocol::control::progress::{Resource, ResourceLimit};

/// A new leader admits this much of the earlier log rate at once, and then a multiple of that rate.
const INITIAL_SECONDS: f64 = 0.07;
const RATE_FACTOR: f64 = 2.0;

const PACING_DURATION: Duration = Duration::from_millis(500);

/// Page servers index the backlog of a lower rate within a few milliseconds.
const MIN_BYTES_PER_SECOND: f64 = 20e6;

#[derive(Clone, Copy, Debug)]
pub(super) struct CatchUpPacer {
    pub start_time: Duration,
    pub start_position: Position,
    /// The log rate before the election.
    pub bytes_per_second: f64,
}

impl CatchUpPacer {
    pub fn compute_limit(&self, now: Duration) -> Option<ResourceLimit> {
        let elapsed = now.saturating_sub(self.start_time);
        (elapsed < PACING_DURATION && self.bytes_per_second >= MIN_BYTES_PER_SECOND).then(|| {
            let seconds = INITIAL_SECONDS + RATE_FACTOR * elapsed.as_secs_f64();
            let position_limit = self.start_position + (seconds * self.bytes_per_second) as u64;
            ResourceLimit { resource: Resource::ReceiveLag, position_limit, window_bytes: 1 }
        })
    }
}

#[cfg(test)]
mod tests {
    use surgepage_protocol::shard::ShardMap;

    use super::*;
    use crate::pushback::WriteLimiter;

    /// Returns the milliseconds that a new leader takes to admit a backlog of 20 MB.
    fn measure_admission_millis(earlier_rate: f64) -> Option<u64> {
        let (mut end, map) = (Position(0), ShardMap::default());
        let mut limiter = WriteLimiter::<()>::new(Duration::ZERO, end..end, 1 << 30, &map);
        limiter.set_earlier_log_rate(earlier_rate);
        (0..1000).step_by(10).find(|millis| {
            let now = Duration::from_millis(*millis);
            limiter.handle_tick(now, end);
            while end.0 < 20_000_000 && limiter.try_admit(now, end, 10_000) {
                end = end + 10_000;
            }
            end.0 == 20_000_000
        })
    }

    #[test]
    fn only_a_long_backlog_of_a_heavy_log_is_spread() {
        assert_eq!([100e6, 400e6, 1e6].map(measure_admission_millis), [70, 0, 0].map(Some));
    }
}
