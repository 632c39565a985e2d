//! Decides whether an idle worker polls or sleeps.
//!
//! Sleeping and waking costs tens of microseconds, on both the worker's and the waker's CPU. A
//! worker with a core of its own therefore polls while its recent idle periods have been about that
//! short. At a lower load, or on a shared core, it always sleeps. It also sleeps while a background
//! thread can use the core.

use std::cell::Cell;
use std::time::{Duration, Instant};

use surgepage_disk::is_background_work_runnable;

/// A sleeping worker's idle periods include its wake-ups. With half of this limit, it would keep
/// sleeping at the rated load (journal/design/store/worker-loop.md).
const MAX_POLL_TIME: Duration = Duration::from_micros(300);

/// The idle periods over which the mean is taken.
const SMOOTHING_COUNT: u32 = 16;

/// An idle turn takes a few microseconds. In a longer one, another task has worked.
const MAX_IDLE_TURN_TIME: Duration = Duration::from_micros(5);

thread_local! {
    static POLLING_TIME: Cell<Duration> = const { Cell::new(Duration::ZERO) };
}

/// Returns how long the calling thread's worker has polled without finding work.
pub(super) fn get_polling_time() -> Duration {
    POLLING_TIME.get()
}

pub(super) struct IdlePolicy {
    /// The start of the previous turn, if it had no work and was not followed by a sleep.
    poll_start: Option<Instant>,
    has_own_core: bool,
    is_background_work_runnable: fn() -> bool,
    idle_start: Option<Instant>,
    mean_idle_time: Duration,
}

impl IdlePolicy {
    pub fn new(has_own_core: bool) -> Self {
        Self {
            poll_start: None,
            has_own_core,
            is_background_work_runnable,
            idle_start: None,
            mean_idle_time: MAX_POLL_TIME,
        }
    }

    /// Takes the outcome of the turn that began at `now`. Returns whether to sleep.
    pub fn should_sleep(&mut self, had_work: bool, now: Instant) -> bool {
        let poll_start = self.poll_start.take();
        if !had_work {
            // A poll that finds work has received and decrypted it, so it counts as busy.
            let poll_time = poll_start.map_or(Duration::ZERO, |start| now - start);
            POLLING_TIME.set(POLLING_TIME.get() + poll_time.min(MAX_IDLE_TURN_TIME));
            let idle_time = now - *self.idle_start.get_or_insert(now);
            let should_poll = self.has_own_core
                && idle_time.max(2 * self.mean_idle_time) < MAX_POLL_TIME
                && !(self.is_background_work_runnable)();
            self.poll_start = should_poll.then_some(now);
            return !should_poll;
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
    fn polling_time_excludes_turns_in_which_anything_worked() {
        let mut policy = IdlePolicy::new(true);
        run_idle_periods(&mut policy, 30);
        let (start, initial_time) = (Instant::now() + Duration::from_secs(1), get_polling_time());
        for (had_work, micros) in [(true, 0), (false, 9), (false, 11), (false, 41), (true, 44)] {
            assert!(!policy.should_sleep(had_work, start + Duration::from_micros(micros)));
        }
        assert_eq!(
            get_polling_time() - initial_time,
            Duration::from_micros(2) + MAX_IDLE_TURN_TIME
        );
    }

    #[test]
    fn worker_polls_only_while_no_background_thread_is_runnable() {
        let mut policy = IdlePolicy::new(true);
        assert!(!run_idle_periods(&mut policy, 30));
        policy.is_background_work_runnable = || true;
        assert!(run_idle_periods(&mut policy, 30));
    }

    #[test]
    fn only_a_busy_worker_with_its_own_core_polls() {
        let mut policy = IdlePolicy::new(true);
        assert!(!run_idle_periods(&mut policy, 30));
        assert!(run_idle_periods(&mut policy, 300));
        assert!(run_idle_periods(&mut IdlePolicy::new(false), 30));
    }
}
