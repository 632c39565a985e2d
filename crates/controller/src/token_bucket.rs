//! A token bucket that is charged after the work, so that work of any size can start.

use std::time::Duration;

/// The longest wait that [`TokenBucket::get_wait_time`] returns. The rate may change sooner.
const MAX_WAIT_SECONDS: f64 = 1.0;

/// Limits a rate. Work may start whenever the balance is not negative.
#[derive(Clone, Copy, Debug)]
pub struct TokenBucket {
    /// Infinity disables the limit.
    tokens_per_second: f64,
    /// Unused tokens accumulate for at most this long.
    burst_duration: Duration,
    balance: f64,
    refill_time: Duration,
}

impl TokenBucket {
    /// Creates a bucket without a limit.
    pub fn new(burst_duration: Duration) -> Self {
        let refill_time = Duration::ZERO;
        Self { tokens_per_second: f64::INFINITY, burst_duration, balance: 0.0, refill_time }
    }

    /// Changes the limit from `now` on.
    pub fn set_rate(&mut self, now: Duration, tokens_per_second: f64) {
        self.balance = self.get_balance(now);
        self.refill_time = now;
        self.tokens_per_second = tokens_per_second;
    }

    /// Subtracts `token_count` from the balance.
    pub fn charge_tokens(&mut self, now: Duration, token_count: f64) {
        self.balance = self.get_balance(now) - token_count;
        self.refill_time = now;
    }

    /// Returns the time until work may start, which is zero if it may start at `now`.
    pub fn get_wait_time(&self, now: Duration) -> Duration {
        let balance = self.get_balance(now);
        if self.tokens_per_second <= 0.0 {
            Duration::from_secs_f64(MAX_WAIT_SECONDS)
        } else if balance >= 0.0 {
            Duration::ZERO
        } else {
            Duration::from_secs_f64((-balance / self.tokens_per_second).min(MAX_WAIT_SECONDS))
        }
    }

    fn get_balance(&self, now: Duration) -> f64 {
        if self.tokens_per_second.is_infinite() {
            return f64::INFINITY;
        }
        let refill = self.tokens_per_second * now.saturating_sub(self.refill_time).as_secs_f64();
        (self.balance + refill).min(self.tokens_per_second * self.burst_duration.as_secs_f64())
    }
}
