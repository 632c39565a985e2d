//! Decides whether an idle worker polls or sleeps.
//!
//! Sleeping and waking costs tens of microseconds, on both the worker's and the waker's CPU. A
//! worker with a core of its own therefore polls while its recent idle periods have been about that
//! short. At a lower load, or on a shared core, it always sleeps.

use std::time::{Duration, Instant};

const MAX_POLL_TIME: Duration = Duration::from_micros(150);

/// The idle periods over which the mean is taken.
const SMOOTHING_COUNT: u32 = 16;

pub(super) struct IdlePolicy {
    has_own_core: bool,
    idle_start: Option<Instant>,
    mean_idle_time: Duration,
}

impl IdlePolicy {
    pub fn new(has_own_core: bool) -> Self {
        Self { has_own_core, idle_start: None, mean_idle_time: MAX_POLL_TIME }
    }

    /// Takes the outcome of the turn that began at `now`. Returns whether to sleep.
    pub fn should_sleep(&mut self, had_work: bool, now: Instant) -> bool {
        if !had_work {
            let idle_time = now - *self.idle_start.get_or_insert(now);
            return !self.has_own_core || idle_time.max(2 * self.mean_idle_time) >= MAX_POLL_TIME;
        }
        if let Some(start) = self.idle_start.take() {
            let idle_time = (now - start).min(4 * MAX_POLL_TIME);
            self.mean_idle_time =
                (self.mean_idle_time * (SMOOTHING_COUNT - 1) + idle_time) / SMOOTHING_COUNT;
        }
        false
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns whether the worker sleeps after 100 idle periods of `idle_micros`.
    fn run_idle_periods(policy: &mut IdlePolicy, idle_micros: u64) -> bool {
        let mut now = Instant::now();
        for _ in 0..100 {
            policy.should_sleep(false, now);
            now += Duration::from_micros(idle_micros);
            policy.should_sleep(true, now);
        }
        policy.should_sleep(false, now)
    }

    #[test]
    fn only_a_busy_worker_with_its_own_core_polls() {
        let mut policy = IdlePolicy::new(true);
        assert!(!run_idle_periods(&mut policy, 30));
        assert!(run_idle_periods(&mut policy, 300));
        assert!(run_idle_periods(&mut IdlePolicy::new(false), 30));
    }
}
