//! The read and replay statistics in a worker's status.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use surgepage_format::{PageId, Position};

/// The inclusive upper bounds of a [`LatencyHistogram`]'s buckets. One more bucket has no bound.
pub const LATENCY_BOUNDS_MICROS: [u64; 14] =
    [25, 50, 100, 250, 500, 1000, 2000, 4000, 10_000, 25_000, 50_000, 100_000, 250_000, 1_000_000];

/// The limit on the 99th percentile of a read. It is the bound of a bucket.
pub const READ_LATENCY_TARGET: Duration = Duration::from_millis(4);

/// The same for a commit.
pub const COMMIT_LATENCY_TARGET: Duration = Duration::from_millis(10);

/// Counts of latencies since the process started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LatencyHistogram {
    /// The count of each bucket, not cumulative.
    pub counts: [u64; LATENCY_BOUNDS_MICROS.len() + 1],
    /// The sum of the latencies.
    pub sum_micros: u64,
}

impl LatencyHistogram {
    /// Returns the index in `counts` of a latency of `micros`.
    #[inline]
    pub fn find_bucket(micros: u64) -> usize {
        LATENCY_BOUNDS_MICROS.iter().take_while(|&&bound| micros > bound).count()
    }

    /// Returns the sum of the buckets that end above `bound`.
    pub fn count_above(&self, bound: Duration) -> f64 {
        let first_index = Self::find_bucket(bound.as_micros() as u64 + 1);
        self.counts[first_index..].iter().map(|count| *count as f64).sum()
    }

    /// Estimates the 99th percentile.
    pub fn estimate_p99_millis(&self) -> Option<f64> {
        self.estimate_quantile(0.99).map(|latency| latency.as_secs_f64() * 1e3)
    }

    /// Counts `count` requests that took `latency`.
    #[inline]
    pub fn record_latency(&mut self, latency: Duration, count: u64) {
        let micros = latency.as_micros() as u64;
        self.counts[Self::find_bucket(micros)] += count;
        self.sum_micros += micros * count;
    }

    /// Adds what `later` has counted since it was `earlier`.
    pub fn add_difference(&mut self, later: &Self, earlier: &Self) {
        for (index, count) in self.counts.iter_mut().enumerate() {
            *count =
                count.saturating_add(later.counts[index].saturating_sub(earlier.counts[index]));
        }
        self.sum_micros =
            self.sum_micros.saturating_add(later.sum_micros.saturating_sub(earlier.sum_micros));
    }

    /// Estimates a quantile by linear interpolation in its bucket, as Prometheus does.
    pub fn estimate_quantile(&self, quantile: f64) -> Option<Duration> {
        let mut rank = quantile * self.count_above(Duration::ZERO);
        let mut lower_bound = 0;
        for (count, upper_bound) in self.counts.into_iter().zip(LATENCY_BOUNDS_MICROS) {
            if count > 0 && rank <= count as f64 {
                let offset = (upper_bound - lower_bound) as f64 * rank / count as f64;
                return Some(Duration::from_micros(lower_bound + offset.round() as u64));
            }
            rank -= count as f64;
            lower_bound = upper_bound;
        }
        (rank > 0.0).then_some(Duration::from_micros(lower_bound))
    }
}

/// How many reads waited longer than 1 ms, by the cause of their longest wait.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadWaitCounts {
    /// The position was not yet received.
    pub position: u64,
    /// The page's pending records had to be replayed.
    pub chain: u64,
    /// The disk was slow.
    pub disk: u64,
    /// The worker was busy with other work.
    pub cpu: u64,
}

/// A worker's page reads since its process started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct ReadStatistics {
    /// The time from receiving a request to queueing its page.
    pub latency: LatencyHistogram,
    /// The slow reads.
    pub waits: ReadWaitCounts,
    /// The requests that were refused because too many were queued.
    pub overload_refusals: u64,
}

/// A worker's replay. Times are totals since its process started.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct ReplayStatistics {
    /// The end of the saved log, as far as the worker knows.
    pub saved: Position,
    /// The lag bound in force.
    pub max_apply_lag_bytes: u64,
    /// The time spent on chains above the limit.
    pub urgent_seconds: f64,
    /// The time spent on oldest-first replay.
    pub oldest_seconds: f64,
    /// The used fraction of the memory that cannot be evicted. Writers stop at 1.
    pub memory_usage: f64,
    /// The used fraction of the disk. Writers stop at 1.
    pub disk_usage: f64,
    /// The pages that recently took the most urgent replay, costliest first.
    pub hot_pages: Vec<HotPage>,
}

/// A page whose chain often passes the limit.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct HotPage {
    /// The page.
    pub page_id: PageId,
    /// The rate at which its records are replayed.
    pub records_per_second: f64,
}

/// A page that is read often.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct HotReadPage {
    /// The page.
    pub page_id: PageId,
    /// An estimate from a sample of the requests.
    pub reads_per_second: f64,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn quantile_is_interpolated_in_its_bucket() {
        let mut histogram = LatencyHistogram::default();
        assert_eq!(histogram.estimate_quantile(0.99), None);
        histogram.record_latency(Duration::from_micros(25), 98);
        histogram.record_latency(Duration::from_micros(2001), 2);
        assert_eq!(histogram.estimate_quantile(0.99), Some(Duration::from_millis(3)));
        histogram.record_latency(Duration::from_secs(9), 100);
        assert_eq!(histogram.estimate_quantile(0.99), Some(Duration::from_secs(1)));
    }
}
