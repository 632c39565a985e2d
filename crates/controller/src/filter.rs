//! Smoothing and scaling of measurements.

use std::ops::Range;

/// Maps `range` linearly to 0..1, and clamps values outside it.
pub(crate) fn normalize_to_range(value: f64, range: Range<f64>) -> f64 {
    ((value - range.start) / (range.end - range.start)).clamp(0.0, 1.0)
}

/// The ratio of two exponentially decaying sums, such as bytes over seconds.
///
/// Unlike a moving average of ratios, it needs no initial value and weights each sample by its size.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct SmoothedRatio {
    numerator: f64,
    denominator: f64,
}

impl SmoothedRatio {
    /// Ages earlier samples by `elapsed_time_constants`, then adds one.
    pub fn add_sample(&mut self, numerator: f64, denominator: f64, elapsed_time_constants: f64) {
        let decay = (-elapsed_time_constants).exp();
        self.numerator = self.numerator * decay + numerator;
        self.denominator = self.denominator * decay + denominator;
    }

    /// Returns the ratio, or `None` while the denominator is 0.
    pub fn get_ratio(&self) -> Option<f64> {
        self.denominator.is_normal().then(|| self.numerator / self.denominator)
    }
}
