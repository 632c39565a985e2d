//! Decides when a worker also subscribes at its standby source
//! (journal/design/log/standby-source.md).
//!
//! A commit needs only the faster follower, so a reader can know a position that a worker's primary
//! source lacks.

use std::time::{Duration, Instant};

pub(super) const MIN_DELAY: Duration = Duration::from_millis(1);

/// Hedges that time out, as for reads past the end of the log, raise the delay to this.
const MAX_DELAY: Duration = Duration::from_millis(64);

/// How long a hedge lasts if the standby delivers nothing first.
const DELIVERY_TIMEOUT: Duration = Duration::from_millis(15);

/// A long hedge that delivers nothing means a congested link, which a second stream only loads.
/// The next one waits this many times longer, up to [`MAX_PAUSE`].
const PAUSE_FACTOR: u32 = 4;
const MAX_PAUSE: Duration = Duration::from_secs(2);

/// How long a hedge may take to bring the worker up to the leader.
const CATCH_UP_TIMEOUT: Duration = Duration::from_millis(200);

/// Each second of a hedge takes this many to pay off, so hedges add at most a fifth to the frames.
const BUDGET_FACTOR: u32 = 5;

/// No hedge starts with more debt. Above half of it, the delay grows to [`MAX_DELAY`], which keeps
/// the rest of the budget for the longest stalls.
const MAX_DEBT: Duration = Duration::from_secs(2);

/// A hedge delays the standby replica's own subscribers, which then hedge in turn. So each hedge
/// doubles the minimum delay, which halves again in this time.
const BACKOFF_HALF_LIFE: Duration = Duration::from_millis(500);
const MAX_BACKOFF: Duration = Duration::from_secs(2);

/// The backoff ends once the primary has sent nothing for this long. A replica that hedges have
/// slowed down keeps sending, so it has stalled (journal/design/client/stalls.md).
const SILENCE_TIMEOUT: Duration = Duration::from_millis(2);

pub(super) struct HedgePolicy {
    /// How long a read waits for its position before a hedge starts.
    delay: Duration,
    /// When the last hedge started, or when its pause ends. Waiting before that does not count.
    last_change_time: Instant,
    /// Whether the standby has advanced the received position during the current hedge.
    has_delivered: bool,
    /// When the finished hedges are paid off. The time until then is the debt.
    debt_end_time: Instant,
    /// When the minimum delay is [`MIN_DELAY`] again.
    backoff_end_time: Instant,
    /// When the worker last indexed a frame.
    pub last_frame_time: Instant,
}

impl HedgePolicy {
    pub fn new(now: Instant) -> Self {
        Self {
            delay: MIN_DELAY,
            last_change_time: now,
            has_delivered: false,
            debt_end_time: now,
            backoff_end_time: now,
            last_frame_time: now,
        }
    }

    /// Returns when a read that has waited since `wait_start` starts a hedge.
    pub fn get_start_time(&self, wait_start: Instant) -> Instant {
        let wait_start = wait_start.max(self.last_change_time);
        let debt = self.debt_end_time - wait_start;
        let scarcity = (2.0 * debt.div_duration_f64(MAX_DEBT) - 1.0).clamp(0.0, 1.0);
        let doubling_count =
            (self.backoff_end_time - wait_start).div_duration_f64(BACKOFF_HALF_LIFE);
        let silence_delay = self.last_frame_time - wait_start + SILENCE_TIMEOUT;
        let delay = self.delay.max(MIN_DELAY.mul_f64(doubling_count.exp2()).min(silence_delay));
        wait_start + delay.max(MAX_DELAY.mul_f64(scarcity)).max(debt.saturating_sub(MAX_DEBT))
    }

    pub fn can_start_hedge(&self, now: Instant) -> bool {
        now >= self.get_start_time(self.last_change_time)
    }

    pub fn record_hedge_start(&mut self, now: Instant) {
        (self.last_change_time, self.has_delivered) = (now, false);
    }

    pub fn can_end_hedge(&self, now: Instant) -> bool {
        self.has_delivered || now - self.last_change_time >= DELIVERY_TIMEOUT
    }

    pub fn is_hedge_overdue(&self, now: Instant) -> bool {
        now - self.last_change_time >= CATCH_UP_TIMEOUT
    }

    /// Returns whether the current hedge is overdue and has used up the budget.
    pub fn is_budget_exhausted(&self, now: Instant) -> bool {
        self.is_hedge_overdue(now) && self.compute_debt_end_time(now) > now + MAX_DEBT
    }

    /// Returns `debt_end_time` for an end of the current hedge at `now`.
    fn compute_debt_end_time(&self, now: Instant) -> Instant {
        self.debt_end_time.max(self.last_change_time)
            + BUDGET_FACTOR * (now - self.last_change_time)
    }

    pub fn record_overdue_hedge(&mut self, now: Instant) {
        self.debt_end_time = self.compute_debt_end_time(now);
        self.last_change_time = now + MAX_PAUSE;
    }

    pub fn record_delivery(&mut self) {
        self.has_delivered = true;
    }

    pub fn record_hedge_end(&mut self, now: Instant) {
        self.debt_end_time = self.compute_debt_end_time(now);
        let backoff = self.backoff_end_time - now + BACKOFF_HALF_LIFE;
        self.backoff_end_time = now + backoff.min(MAX_BACKOFF);
        let duration = now - std::mem::replace(&mut self.last_change_time, now);
        if self.has_delivered {
            self.delay = MIN_DELAY;
        } else if duration >= DELIVERY_TIMEOUT {
            self.delay = MAX_DELAY.min(self.delay * 5 / 4);
            self.last_change_time +=
                MAX_PAUSE.min(PAUSE_FACTOR * duration.saturating_sub(MAX_DELAY));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the delays of four close hedges. `frame_delay` is from a read to the primary's last frame.
    fn list_delay_millis(frame_delay: Duration) -> [u128; 4] {
        #[allow(clippy::disallowed_methods, reason = "only differences of times are used")]
        let mut now = Instant::now();
        let mut policy = HedgePolicy::new(now);
        [(); 4].map(|()| {
            policy.last_frame_time = now + frame_delay;
            let delay = policy.get_start_time(now) - now;
            policy.record_hedge_start(now + delay);
            policy.record_delivery();
            now += delay + Duration::from_millis(20);
            policy.record_hedge_end(now);
            delay.as_millis()
        })
    }

    #[test]
    fn each_of_several_close_hedges_needs_a_longer_wait() {
        assert_eq!(list_delay_millis(Duration::from_millis(7)), [1, 2, 3, 7]);
    }

    #[test]
    fn earlier_hedges_do_not_expose_a_stall_of_the_primary() {
        assert_eq!(list_delay_millis(Duration::ZERO), [1, 2, 2, 2]);
    }

    #[test]
    fn hedges_take_a_fifth_of_an_overload_and_are_prompt_after_it() {
        for hedge_duration in [5, 20, 150].map(Duration::from_millis) {
            #[allow(clippy::disallowed_methods, reason = "only differences of times are used")]
            let start_time = Instant::now();
            let (mut policy, mut now) = (HedgePolicy::new(start_time), start_time);
            let mut hedged_time = Duration::ZERO;
            while now - start_time < Duration::from_secs(60) {
                now = policy.get_start_time(now);
                policy.record_hedge_start(now);
                policy.record_delivery();
                (now, hedged_time) = (now + hedge_duration, hedged_time + hedge_duration);
                policy.record_hedge_end(now);
            }
            let share = hedged_time.div_duration_f64(now - start_time);
            assert!((0.19..0.22).contains(&share), "{hedge_duration:?}: {share}");
            now += MAX_DEBT;
            assert_eq!(policy.get_start_time(now), now + MIN_DELAY);
            policy.record_hedge_start(now);
            assert!(!policy.is_budget_exhausted(now + CATCH_UP_TIMEOUT));
            assert!(policy.is_budget_exhausted(now + 3 * CATCH_UP_TIMEOUT));
        }
    }
}
