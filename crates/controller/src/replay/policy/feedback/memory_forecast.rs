//! Predicts whether pending records will outgrow their memory before the lag reaches the bound.
//!
//! Such a burst cannot be absorbed. Its first pass over the pages must end within the bound, so
//! every byte of lag before that pass starts raises its pace, or lowers the admitted write rate.

use std::ops::Range;

use crate::filter::{SmoothedRatio, normalize_to_range};
use crate::replay::STEADY_LAG_FRACTION;

/// The filter's time constant, as a fraction of the bound.
const FILTER_FRACTION: f64 = 1.0 / 32.0;

/// The usages that mean an overrun whatever their growth. Eviction starts at 0.65.
const FULL_USAGES: Range<f64> = 0.55..0.63;

/// Growth counts from these usages. Below them, hot pages have yet to reach the chain limit, from
/// which on they take no more memory.
const PREDICTIVE_USAGES: Range<f64> = 0.26..0.32;

/// The extrapolated usages at the steady lag that mean an overrun. Growth slows as more pages reach
/// the chain limit, so they are twice [`FULL_USAGES`].
const OVERRUN_USAGES: Range<f64> = 1.2..1.4;

#[derive(Default)]
pub(super) struct MemoryForecast {
    usage: f64,
    /// The growth of `usage` for each bound of received log.
    growth: SmoothedRatio,
    /// Replay slows the growth, so a prediction lasts until `usage` is low again.
    predicted_overrun: f64,
}

impl MemoryForecast {
    /// Takes the `usage` of the memory for records. `received_fraction` is the log since the last
    /// sample, and like `lag` is a fraction of the bound.
    pub fn add_sample(&mut self, usage: f64, received_fraction: f64, lag: f64) {
        let age = received_fraction / FILTER_FRACTION;
        self.growth.add_sample(usage - self.usage, received_fraction, age);
        self.usage = usage;
        let remaining_lag = (STEADY_LAG_FRACTION - lag).max(0.0);
        let final_usage = usage + self.growth.get_ratio().unwrap_or(0.0) * remaining_lag;
        self.predicted_overrun = normalize_to_range(final_usage, OVERRUN_USAGES)
            .max(self.predicted_overrun)
            .min(normalize_to_range(usage, PREDICTIVE_USAGES));
    }

    /// Returns 0 if the burst can be absorbed, and 1 if it cannot.
    pub fn get_overrun(&self) -> f64 {
        normalize_to_range(self.usage, FULL_USAGES).max(self.predicted_overrun)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn find_overrun_lag(get_usage: impl Fn(f64) -> f64) -> Option<f64> {
        let mut forecast = MemoryForecast::default();
        (1..850).map(|step| f64::from(step) / 1000.0).find(|&lag| {
            forecast.add_sample(get_usage(lag), 0.001, lag);
            forecast.get_overrun() > 0.0
        })
    }

    #[test]
    fn flat_writes_are_an_early_overrun_and_skewed_writes_are_none() {
        assert!(find_overrun_lag(|lag| 2.7 * lag).unwrap() < 0.1);
        assert_eq!(find_overrun_lag(|lag| (2.7 * lag).min(0.1 + 0.5 * lag)), None);
    }
}
