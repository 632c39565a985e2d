//! Trades disk space for disk time. Spare image slots make writes longer, which matters once
//! background requests are a noticeable load. A device takes scattered writes quickly into its cache,
//! and stalls much later, when it writes them back (journal/design/store/slow-seconds.md).

use std::ops::Range;

use super::sample::SampleDelta;
use crate::filter::{SmoothedRatio, normalize_to_range};

const FILTER_SECONDS: f64 = 2.0;

/// The spare slots, as a fraction of the used ones, at the two ends of [`BUSY_FRACTIONS`].
const SPARE_FRACTIONS: Range<f64> = 0.02..1.0;
const BUSY_FRACTIONS: Range<f64> = 0.02..0.1;

const MAX_DISK_USAGE: f64 = 0.9;

#[derive(Debug, Default)]
pub(super) struct SpareSlotEstimator {
    busy_fraction: SmoothedRatio,
}

impl SpareSlotEstimator {
    pub fn add_sample(&mut self, delta: &SampleDelta) {
        let age = delta.seconds / FILTER_SECONDS;
        self.busy_fraction.add_sample(delta.disk_busy_seconds, delta.seconds, age);
    }

    pub fn compute_fraction(&self, disk_usage: f64) -> f64 {
        let busy_fraction = self.busy_fraction.get_ratio().filter(|_| disk_usage < MAX_DISK_USAGE);
        let Range { start, end } = SPARE_FRACTIONS;
        start + (end - start) * normalize_to_range(busy_fraction.unwrap_or(0.0), BUSY_FRACTIONS)
    }
}
