//! Spreads the appends that accumulated during an election, or behind a failed copy. Admitted at
//! once, they would queue at the page servers ahead of every read of a new position.

use std::time::Duration;

use surgepage_format::Position;
use surgepage_protocol::WorkerId;
use surgepage_protocol::control::progress::{Resource, ResourceLimit};

/// A new leader admits this much of the earlier log rate at once, and then a multiple of that rate.
const INITIAL_SECONDS: f64 = 0.07;
const RATE_FACTOR: f64 = 2.0;

const PACING_DURATION: Duration = Duration::from_millis(500);

/// After a copy fails, the others also serve its reads, so they get the backlog more slowly.
const RELEASE_RATE_FACTOR: f64 = 1.5;
const RELEASE_DURATION: Duration = Duration::from_secs(1);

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

/// Caps the write rate after a worker that delayed appends has left the in-sync set.
#[derive(Debug, Default)]
pub(super) struct ReleasePacer {
    /// The worker that last delayed an append, until a tick passes without a delay.
    pub limiting_worker: Option<WorkerId>,
    /// The log rate at the last such tick.
    pub undelayed_bytes_per_second: f64,
    /// The end of the cap, and its rate.
    cap: (Duration, f64),
}

impl ReleasePacer {
    pub fn start_pacing(&mut self, now: Duration, recent_bytes_per_second: f64) {
        let rate = self.undelayed_bytes_per_second.max(recent_bytes_per_second);
        self.limiting_worker = None;
        if rate >= MIN_BYTES_PER_SECOND {
            self.cap = (now + RELEASE_DURATION, RELEASE_RATE_FACTOR * rate);
        }
    }

    pub fn get_max_rate(&self, now: Duration) -> f64 {
        if now < self.cap.0 { self.cap.1 } else { f64::INFINITY }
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
