//! Decides whether the log grows in a burst, during which the index may trail. It does no I/O.
//!
//! The threshold depends on the bound and on the lowest recent rate, so earlier log cannot raise it
//! once the rate has dropped. See journal/design/archive/page-index.md.

use std::collections::VecDeque;
use std::time::Duration;

use surgepage_format::Position;

pub(super) const SAMPLE_INTERVAL: Duration = Duration::from_millis(250);

/// The current rate is the mean of this time.
const CURRENT_RATE_WINDOW: Duration = Duration::from_secs(10);

/// A rate that lasts longer is the usual one. A rate at which this much log fits in `max_apply_lag`
/// is no burst.
const MAX_BURST_DURATION: Duration = Duration::from_mins(30);

/// The usual rate is the lowest mean of the windows of this length in [`MAX_BURST_DURATION`].
const USUAL_RATE_WINDOW: Duration = Duration::from_mins(5);

/// A burst exceeds this multiple of the usual rate.
const THRESHOLD_FACTOR: f64 = 2.0;

const fn count_samples(duration: Duration) -> usize {
    (duration.as_millis() / SAMPLE_INTERVAL.as_millis()) as usize
}

/// The end of the log at each [`SAMPLE_INTERVAL`], newest first.
#[derive(Default)]
pub(super) struct LogRate(VecDeque<Position>);

impl LogRate {
    pub fn add_sample(&mut self, end: Position) {
        self.0.truncate(count_samples(MAX_BURST_DURATION));
        self.0.push_front(end);
    }

    pub fn is_in_burst(&self, max_apply_lag_bytes: u64) -> bool {
        let window_samples = count_samples(USUAL_RATE_WINDOW);
        let window_ends = (0..count_samples(MAX_BURST_DURATION)).step_by(window_samples);
        let usual_rate = (window_ends.map(|index| self.compute_rate(index, USUAL_RATE_WINDOW)))
            .fold(f64::INFINITY, f64::min);
        let min_burst_rate = max_apply_lag_bytes as f64 / MAX_BURST_DURATION.as_secs_f64();
        self.compute_rate(0, CURRENT_RATE_WINDOW)
            > min_burst_rate.max(THRESHOLD_FACTOR * usual_rate)
    }

    /// Returns the bytes a second in the `window` that ends at the sample `end_index`. The log has
    /// not grown before the first sample.
    fn compute_rate(&self, end_index: usize, window: Duration) -> f64 {
        let get_sample = |index| self.0.get(index).or(self.0.back()).copied().unwrap_or_default();
        let start = get_sample(end_index + count_samples(window));
        get_sample(end_index).bytes_since(start) as f64 / window.as_secs_f64()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DEFAULT_BOUND_BYTES: u64 = 105_000_000_000;

    /// Runs phases of a rate in MB/s and a length in seconds. Returns each one's seconds of burst.
    fn count_burst_seconds<const N: usize>(bound_bytes: u64, phases: [(f64, u64); N]) -> [u64; N] {
        let (mut log_rate, mut end) = (LogRate::default(), Position(1 << 40));
        phases.map(|(megabytes_per_second, seconds)| {
            let mut burst_time = Duration::ZERO;
            for _ in 0..count_samples(Duration::from_secs(seconds)) {
                end = end + (megabytes_per_second * 1e6 * SAMPLE_INTERVAL.as_secs_f64()) as u64;
                log_rate.add_sample(end);
                burst_time += SAMPLE_INTERVAL * u32::from(log_rate.is_in_burst(bound_bytes));
            }
            burst_time.as_secs()
        })
    }

    #[test]
    fn burst_is_detected_after_a_bulk_load_of_any_rate_and_length() {
        for bulk_load in [(0.0, 0), (2000.0, 20), (700.0, 1500), (2000.0, 1700), (350.0, 9000)] {
            for bound_bytes in [DEFAULT_BOUND_BYTES, 500_000_000_000] {
                let phases = [bulk_load, (40.0, 600), (350.0, 1200), (40.0, 3600)];
                let [_, before, burst, after] = count_burst_seconds(bound_bytes, phases);
                assert!(before <= 10 && burst >= 1190 && after <= 10, "{bulk_load:?}: {burst} s");
            }
        }
    }

    #[test]
    fn burst_is_detected_directly_after_a_start_or_a_short_bulk_load() {
        assert_eq!(count_burst_seconds(DEFAULT_BOUND_BYTES, [(350.0, 600)]), [598]);
        assert_eq!(count_burst_seconds(210_000_000, [(200.0, 30), (7.0, 120)])[1], 120);
    }

    #[test]
    fn normal_load_after_a_pause_is_no_burst() {
        let phases = [(40.0, 3600), (0.0, 3600), (40.0, 3600)];
        assert_eq!(count_burst_seconds(DEFAULT_BOUND_BYTES, phases), [0, 0, 0]);
    }

    #[test]
    fn sustained_rate_becomes_the_usual_one_and_stays_so_through_a_short_pause() {
        let phases = [(100.0, 1800), (100.0, 3600), (0.0, 60), (100.0, 3600), (350.0, 1200)];
        let [first, sustained, _, resumed, burst] =
            count_burst_seconds(DEFAULT_BOUND_BYTES, phases);
        assert!(first > 1500 && burst >= 1190, "{first} s and {burst} s");
        assert_eq!((sustained, resumed), (0, 0));
    }
}
