//! Whether a latency target holds at the 99th percentile of the last seconds.

use std::collections::VecDeque;
use std::time::Duration;

use surgepage_protocol::control::statistics::LatencyHistogram;

const WINDOW_SECONDS: usize = 10;

/// Fewer slow requests than this say nothing about a percentile.
const MIN_SLOW_COUNT: f64 = 3.0;

#[derive(Default)]
pub(super) struct SlowRequests {
    /// Each second's count of slow requests, and of all requests.
    seconds: VecDeque<(f64, f64)>,
}

impl SlowRequests {
    pub fn add_second(&mut self, latency: &LatencyHistogram, target: Duration) {
        self.seconds.truncate(WINDOW_SECONDS - 1);
        self.seconds.push_front((latency.count_above(target), latency.count_above(Duration::ZERO)));
    }

    pub fn is_empty(&self) -> bool {
        self.seconds.iter().all(|(_, count)| *count == 0.0)
    }

    pub fn misses_target(&self) -> bool {
        let slow_count: f64 = self.seconds.iter().map(|(count, _)| count).sum();
        let total_count: f64 = self.seconds.iter().map(|(_, count)| count).sum();
        slow_count >= MIN_SLOW_COUNT && slow_count > total_count / 100.0
    }
}
