//! Keeps the reads of spilled records within what the disk can serve.
//!
//! Each spilled run costs its page's reads one more disk read. Latency gives no warning before those
//! fill a device with a quota. So spilling continues only while replay, which gets what reads leave,
//! uses more of the disk than all reads do, or while the core is the scarcer resource.

use crate::filter::SmoothedRatio;
use crate::replay::UPDATE_INTERVAL;
use crate::replay::sample::SampleDelta;

const FILTER_SECONDS: f64 = 0.5;

/// The images that replay must write for each disk read of a client.
const MIN_IMAGES_PER_DISK_READ: f64 = 1.25;

/// From this busy fraction, the core cannot afford to evict by replay.
const SCARCE_CPU_BUSY_FRACTION: f64 = 0.7;
const CPU_FILTER_SECONDS: f64 = 0.05;

/// The mean latency from which a sample is slow. Background requests alone add less.
const SLOW_READ_SECONDS: f64 = 0.0025;

/// The fraction of slow samples in an overload. One stall of any length makes only a few.
const MAX_SLOW_SAMPLE_FRACTION: f64 = 0.3;

/// Runs count as its cause only above this many for each read.
const MIN_RUNS_PER_READ: f64 = 0.15;

#[derive(Default)]
pub(super) struct SpillGuard {
    /// The images a second beyond [`MIN_IMAGES_PER_DISK_READ`].
    surplus_image_rate: SmoothedRatio,
    busy_fraction: SmoothedRatio,
    runs_per_read: SmoothedRatio,
    slow_sample_fraction: SmoothedRatio,
}

impl SpillGuard {
    pub fn add_sample(&mut self, delta: &SampleDelta) {
        let age = delta.seconds.min(UPDATE_INTERVAL.as_secs_f64()) / FILTER_SECONDS;
        let is_slow = delta.read_seconds > SLOW_READ_SECONDS * delta.read_count
            && delta.read_waits.disk as f64 > delta.read_count / 4.0;
        let surplus_count = delta.image_count
            - MIN_IMAGES_PER_DISK_READ * (delta.cache_miss_count + delta.run_read_count);
        self.surplus_image_rate.add_sample(surplus_count, delta.seconds, age);
        self.busy_fraction.add_sample(
            delta.busy_seconds,
            delta.seconds,
            delta.seconds / CPU_FILTER_SECONDS,
        );
        self.runs_per_read.add_sample(delta.run_read_count, delta.read_count, age);
        self.slow_sample_fraction.add_sample(is_slow.into(), 1.0, age);
    }

    pub fn allows_spilling(&self) -> bool {
        let has_spare_disk_time =
            self.surplus_image_rate.get_ratio().is_none_or(|rate| rate >= 0.0);
        let is_cpu_scarce = self.busy_fraction.get_ratio() > Some(SCARCE_CPU_BUSY_FRACTION);
        (has_spare_disk_time || is_cpu_scarce) && !self.needs_replay()
    }

    /// Returns whether reads are slow because of runs, as after a restart or a rise in reads.
    pub fn needs_replay(&self) -> bool {
        self.slow_sample_fraction.get_ratio() > Some(MAX_SLOW_SAMPLE_FRACTION)
            && self.runs_per_read.get_ratio() > Some(MIN_RUNS_PER_READ)
    }
}
