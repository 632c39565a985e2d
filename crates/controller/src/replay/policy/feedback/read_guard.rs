//! Divides a contended core or disk between reads and replay.
//!
//! While there is lag headroom, replay slows down for reads that wait for the CPU or the disk.
//! Waits for a position or a chain are ignored, since less replay cures neither.

use crate::filter::SmoothedRatio;
use crate::replay::sample::SampleDelta;

const FILTER_SECONDS: f64 = 0.25;

/// The fraction of delayed reads at which replay is slowed the most. It is what p99 allows.
const SATURATING_WAIT_FRACTION: f64 = 0.01;

/// It moves the lag from 85% to 90% of the bound, where more records share each image.
const MIN_PACE_FACTOR: f64 = 0.8;

#[derive(Default)]
pub(super) struct ReadGuard {
    wait_fraction: SmoothedRatio,
}

impl ReadGuard {
    pub fn add_sample(&mut self, delta: &SampleDelta) {
        let wait_count = (delta.read_waits.cpu + delta.read_waits.disk) as f64;
        let age = delta.seconds / FILTER_SECONDS;
        // Adding `age` lets the fraction decay when reads stop.
        self.wait_fraction.add_sample(wait_count, delta.read_count + age, age);
    }

    /// Returns the factor by which replay slows down.
    pub fn get_pace_factor(&self) -> f64 {
        let severity = self.wait_fraction.get_ratio().unwrap_or(0.0) / SATURATING_WAIT_FRACTION;
        1.0 - (1.0 - MIN_PACE_FACTOR) * severity.min(1.0)
    }
}
