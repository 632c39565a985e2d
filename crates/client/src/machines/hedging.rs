//! When a slow read is repeated at another copy, and how many reads may be.
//!
//! Concurrent updates may overwrite each other, which only blurs an estimate.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

const MIN_DELAY_NANOS: u32 = 1_500_000;
const MAX_DELAY_NANOS: u32 = 200_000_000;

/// A read slower than the delay raises it by 1/16, and a faster one lowers it by 1/768. The delay
/// therefore settles at the 98th percentile of latency.
const INCREASE_DIVISOR: u32 = 16;
const DECREASE_DIVISOR: u32 = 768;

/// Each read earns one token, so at most 5% of reads have a hedge that loses.
const TOKENS_PER_HEDGE: u32 = 20;
const MAX_TOKENS: u32 = 16 * TOKENS_PER_HEDGE;

/// Only the hedge of a read whose copy is silent may use the last tokens.
const RESERVED_TOKENS: u32 = 8 * TOKENS_PER_HEDGE;

/// The hedge delay and the hedge budget of one client.
pub struct HedgePolicy {
    delay_nanos: AtomicU32,
    token_count: AtomicU32,
}

impl Default for HedgePolicy {
    fn default() -> Self {
        Self { delay_nanos: MIN_DELAY_NANOS.into(), token_count: MAX_TOKENS.into() }
    }
}

impl HedgePolicy {
    /// Returns how long a read waits before it asks another copy.
    pub fn get_delay(&self) -> Duration {
        Duration::from_nanos(self.delay_nanos.load(Relaxed).into())
    }

    /// Records a successful read, at whose start the delay was `start_delay`.
    ///
    /// The reads that one stall delays raise the delay only once. Otherwise it would be too long
    /// for the next stall (journal/design/client/stalls.md).
    pub fn record_latency(&self, latency: Duration, start_delay: Duration) {
        let nanos = self.delay_nanos.load(Relaxed);
        let nanos = if latency.as_nanos() > nanos.into() {
            let base_nanos = nanos.min(start_delay.as_nanos() as u32);
            nanos.max(base_nanos + base_nanos / INCREASE_DIVISOR)
        } else {
            nanos - nanos / DECREASE_DIVISOR
        };
        self.delay_nanos.store(nanos.clamp(MIN_DELAY_NANOS, MAX_DELAY_NANOS), Relaxed);
        self.add_tokens(1);
    }

    /// Returns the budget of a hedge that was answered first.
    pub fn refund_budget(&self) {
        self.add_tokens(TOKENS_PER_HEDGE);
    }

    fn add_tokens(&self, count: u32) {
        self.token_count.store(MAX_TOKENS.min(self.token_count.load(Relaxed) + count), Relaxed);
    }

    /// Takes the budget for one hedge, if there is enough.
    pub fn try_spend_budget(&self, is_copy_silent: bool) -> bool {
        let min_count = if is_copy_silent { 0 } else { RESERVED_TOKENS };
        let spend =
            |count: u32| count.checked_sub(TOKENS_PER_HEDGE).filter(|count| *count >= min_count);
        self.token_count.fetch_update(Relaxed, Relaxed, spend).is_ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn delay_settles_near_the_98th_percentile() {
        let policy = HedgePolicy::default();
        let mut random = fastrand::Rng::with_seed(1);
        for _ in 0..100_000 {
            policy.record_latency(Duration::from_micros(random.u64(..10_000)), policy.get_delay());
        }
        assert!((8_500..11_000).contains(&policy.get_delay().as_micros()));
    }

    #[test]
    fn budget_allows_a_burst_and_then_one_read_in_twenty() {
        let policy = HedgePolicy::default();
        let hedge_count = (0..2000)
            .filter(|_| {
                policy.record_latency(Duration::ZERO, policy.get_delay());
                policy.try_spend_budget(true)
            })
            .count();
        assert_eq!(hedge_count, 115);
    }

    #[test]
    fn slow_replies_leave_budget_for_a_silent_copy() {
        let policy = HedgePolicy::default();
        while policy.try_spend_budget(false) {}
        assert!(policy.try_spend_budget(true));
    }
}
