//! Keeps the reads of spilled records within what the disk can serve.
//!
//! Each spilled run costs its page's reads one more disk read. Once those fill the device, they
//! take the time of the replay that would remove them. So slow reads set a cap on their rate.

use crate::filter::SmoothedRatio;
use crate::replay::UPDATE_INTERVAL;
use crate::replay::sample::SampleDelta;

const FILTER_SECONDS: f64 = 0.5;

/// The mean latency from which a sample is slow. Background requests alone add less.
const SLOW_READ_SECONDS: f64 = 0.0025;

/// The fraction of slow samples that sets a cap. One stall of any length makes only a few.
const MAX_SLOW_SAMPLE_FRACTION: f64 = 0.3;

/// Runs count as a cause only above this many for each cache miss.
const MIN_RUNS_PER_MISS: f64 = 0.15;

/// The cap, as a fraction of the rate at which reads were slow.
const CAP_FRACTION: f64 = 0.6;
const CAP_DOUBLING_SECONDS: f64 = 120.0;

#[derive(Default)]
pub(super) struct SpillGuard {
    run_rate: SmoothedRatio,
    runs_per_miss: SmoothedRatio,
    slow_sample_fraction: SmoothedRatio,
    max_run_rate: Option<f64>,
}

impl SpillGuard {
    /// Takes the next sample. `is_memory_full` says whether records are being evicted.
    pub fn add_sample(&mut self, delta: &SampleDelta, is_memory_full: bool) {
        let age = delta.seconds.min(UPDATE_INTERVAL.as_secs_f64()) / FILTER_SECONDS;
        let is_slow = delta.read_seconds > SLOW_READ_SECONDS * delta.read_count
            && delta.read_waits.disk as f64 > delta.read_count / 4.0;
        self.slow_sample_fraction.add_sample(is_slow.into(), 1.0, age);
        self.run_rate.add_sample(delta.run_read_count, delta.seconds, age);
        self.runs_per_miss.add_sample(delta.run_read_count, delta.cache_miss_count, age);
        self.max_run_rate =
            self.max_run_rate.map(|rate| rate * (delta.seconds / CAP_DOUBLING_SECONDS).exp2());
        if is_memory_full
            && self.slow_sample_fraction.get_ratio() > Some(MAX_SLOW_SAMPLE_FRACTION)
            && self.runs_per_miss.get_ratio() > Some(MIN_RUNS_PER_MISS)
        {
            let rate = CAP_FRACTION * self.run_rate.get_ratio().unwrap_or(0.0);
            self.max_run_rate = Some(self.max_run_rate.unwrap_or(rate).min(rate).max(1.0));
        }
    }

    /// Returns whether runs must be replayed instead of added.
    pub fn is_over_cap(&self) -> bool {
        self.max_run_rate.is_some_and(|max_rate| self.run_rate.get_ratio() > Some(max_rate))
    }
}
