//! A worker's recent read latency, by which reads avoid a copy that is overloaded or slow.
//!
//! Concurrent updates may overwrite each other, which only blurs the estimate.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

/// The reads over which the mean is taken.
const SMOOTHING_COUNT: u32 = 16;

/// Each read that avoids the worker lowers its mean by this fraction, so that it is measured again.
const DECAY_DIVISOR: u32 = 128;

/// A smaller difference is not worth a miss in the other copy's cache.
const MIN_DIFFERENCE_MICROS: u32 = 1000;

/// Means of equally loaded workers differ by about this fraction.
const NOISE_DIVISOR: u32 = 8;

const MAX_PEAK: Duration = Duration::from_millis(600);

#[derive(Default)]
pub(crate) struct LatencyEstimate {
    mean_micros: AtomicU32,
    /// The highest recent latency. Each read halves it.
    peak_micros: AtomicU32,
}

impl LatencyEstimate {
    pub fn record_latency(&self, latency: Duration) {
        let mean = self.mean_micros.load(Relaxed);
        let increase = latency.as_micros() as u32 / SMOOTHING_COUNT;
        self.mean_micros.store(mean - mean / SMOOTHING_COUNT + increase, Relaxed);
    }

    pub fn record_peak(&self, latency: Duration) {
        let micros = latency.min(MAX_PEAK).as_micros() as u32;
        self.peak_micros.store(micros.max(self.peak_micros.load(Relaxed) / 2), Relaxed);
    }

    pub fn get_peak(&self) -> Duration {
        Duration::from_micros(self.peak_micros.load(Relaxed).into())
    }

    /// Returns whether [`Self::try_divert_read`] can succeed for any other copy.
    pub fn may_divert_reads(&self) -> bool {
        self.mean_micros.load(Relaxed) > MIN_DIFFERENCE_MICROS
    }

    /// Returns whether the next read should go to the copy with the estimate `other` instead.
    pub fn try_divert_read(&self, other: &Self) -> bool {
        let (mean, other_mean) = (self.mean_micros.load(Relaxed), other.mean_micros.load(Relaxed));
        let is_slower = mean > other_mean + other_mean / NOISE_DIVISOR + MIN_DIFFERENCE_MICROS;
        if is_slower {
            self.mean_micros.store(mean - mean / DECAY_DIVISOR, Relaxed);
        }
        is_slower
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns how many of 1,000 reads go to the second copy.
    fn count_diverted_reads(estimates: &[LatencyEstimate; 2], latency_micros: [u64; 2]) -> usize {
        let read_page = |_| {
            let index = usize::from(estimates[0].try_divert_read(&estimates[1]));
            estimates[index].record_latency(Duration::from_micros(latency_micros[index]));
            index
        };
        (0..1000).map(read_page).sum()
    }

    #[test]
    fn reads_leave_only_a_much_slower_copy_and_return_when_it_recovers() {
        let estimates = Default::default();
        assert_eq!(count_diverted_reads(&estimates, [900, 100]), 0);
        assert!(count_diverted_reads(&estimates, [10_000, 2000]) > 900);
        assert!(count_diverted_reads(&estimates, [2000, 2000]) < 30);
    }
}
