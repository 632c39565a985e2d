//! Converts the nominal redo of long chains to the time that their reads wait.
//!
//! A chain's replay loads one run after the other, so a slow disk or a busy core multiplies its time.

use std::time::{Duration, Instant};

use surgepage_controller::replay::MIN_THROTTLED_OVERDUE_TIME;

const FILTER_SECONDS: f64 = 0.25;

/// Below this speed, the throttled range would be smaller than one batch.
const MIN_SPEED: f64 = 0.02;

/// How long the limit on writers outlasts their throttling. Without any limit, their whole backlog
/// would enter the log at once.
const HOLD_DURATION: Duration = Duration::from_secs(2);

pub(crate) struct ChainSpeed {
    /// The nominal redo that urgent replay does in a second, while there are long chains.
    speed: f64,
    /// The time and the total urgent cost at the last sample, if it had long chains.
    previous_sample: Option<(Instant, u64)>,
    /// Until when writers count as throttled, if they do.
    hold_end: Option<Instant>,
}

impl ChainSpeed {
    pub fn new() -> Self {
        Self { speed: 1.0, previous_sample: None, hold_end: None }
    }

    pub fn add_sample(&mut self, now: Instant, urgent_cost_nanos: u64, overdue_time: Duration) {
        let sample = (!overdue_time.is_zero()).then_some((now, urgent_cost_nanos));
        if let Some((time, cost_nanos)) = std::mem::replace(&mut self.previous_sample, sample)
            && sample.is_some()
            && now > time
        {
            let speed =
                Duration::from_nanos(urgent_cost_nanos - cost_nanos).div_duration_f64(now - time);
            self.speed +=
                (speed - self.speed) * ((now - time).as_secs_f64() / FILTER_SECONDS).min(1.0);
        }
        if self.estimate_wait_time(overdue_time) > MIN_THROTTLED_OVERDUE_TIME {
            self.hold_end = Some(now + HOLD_DURATION);
        }
        self.hold_end.take_if(|end| now >= *end);
    }

    /// The speed counts only once writers are throttled, so a brief stall of the disk starts no pushback.
    pub fn estimate_wait_time(&self, overdue_time: Duration) -> Duration {
        if self.hold_end.is_none() {
            return overdue_time;
        }
        overdue_time.div_f64(self.speed.clamp(MIN_SPEED, 1.0)).max(MIN_THROTTLED_OVERDUE_TIME)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[expect(clippy::disallowed_methods, reason = "only differences from this instant matter")]
    fn slow_replay_lengthens_only_a_wait_that_throttles_writers() {
        let (mut speed, start) = (ChainSpeed::new(), Instant::now());
        let (mut millis, threshold) = (0, MIN_THROTTLED_OVERDUE_TIME);
        let mut estimate_after = |seconds, overdue_time| {
            for _ in 0..100 * seconds {
                millis += 10;
                speed.add_sample(
                    start + Duration::from_millis(millis),
                    millis * 250_000,
                    overdue_time,
                );
            }
            speed.estimate_wait_time(overdue_time)
        };
        assert_eq!(estimate_after(5, threshold), threshold);
        assert!(estimate_after(5, 2 * threshold).abs_diff(8 * threshold) < threshold / 100);
        assert_eq!(estimate_after(1, Duration::ZERO), threshold);
        assert_eq!(estimate_after(2, Duration::ZERO), Duration::ZERO);
    }
}
