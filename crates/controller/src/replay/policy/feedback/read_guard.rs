//! Divides a contended core or disk between reads and replay.
//!
//! While there is lag headroom, replay slows down for reads that wait for the CPU or the disk.
//! Waits for a position or a chain are ignored, since less replay cures neither. Once writers are
//! almost stopped and reads leave replay no time, reads are shed instead.

use crate::filter::SmoothedRatio;
use crate::pushback::THROTTLE_FRACTION;
use crate::replay::sample::SampleDelta;

const FILTER_SECONDS: f64 = 0.25;

/// The fraction of delayed reads at which replay is slowed the most. It is what p99 allows.
const SATURATING_WAIT_FRACTION: f64 = 0.01;
const MIN_PACE_FACTOR: f64 = 0.5;

/// The share of the core that shedding keeps free of foreground work.
const RESERVED_REPLAY_SHARE: f64 = 0.1;

/// How fast the shed fraction changes, per second and unit of missing share.
const SHED_GAIN: f64 = 5.0;
const MAX_SHED_FRACTION: f64 = 0.9;

#[derive(Default)]
pub(super) struct ReadGuard {
    wait_fraction: SmoothedRatio,
    shed_fraction: f64,
}

impl ReadGuard {
    pub fn add_sample(&mut self, delta: &SampleDelta, backlog: f64) {
        let wait_count = (delta.read_waits.cpu + delta.read_waits.disk) as f64;
        let age = delta.seconds / FILTER_SECONDS;
        // Adding `age` lets the fraction decay when reads stop.
        self.wait_fraction.add_sample(wait_count, delta.read_count + age, age);

        let is_throttling = backlog > 1.0 - THROTTLE_FRACTION / 2.0;
        let missing_seconds = if is_throttling {
            delta.foreground_seconds - (1.0 - RESERVED_REPLAY_SHARE) * delta.seconds
        } else {
            -RESERVED_REPLAY_SHARE * delta.seconds
        };
        self.shed_fraction =
            (self.shed_fraction + SHED_GAIN * missing_seconds).clamp(0.0, MAX_SHED_FRACTION);
    }

    /// Returns the factor by which replay slows down.
    pub fn get_pace_factor(&self) -> f64 {
        let severity = self.wait_fraction.get_ratio().unwrap_or(0.0) / SATURATING_WAIT_FRACTION;
        1.0 - (1.0 - MIN_PACE_FACTOR) * severity.min(1.0)
    }

    pub fn get_shed_fraction(&self) -> f64 {
        self.shed_fraction
    }
}
