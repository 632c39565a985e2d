//! Tells a burst from the usual load, with a cumulative sum of the log beyond a threshold rate.

use surgepage_format::Position;

use crate::filter::SmoothedRatio;

/// The threshold, as a multiple of the usual rate.
const THRESHOLD_FACTOR: f64 = 2.0;

/// The excess, as a fraction of the bound, at which a burst is detected. The burst ends once the
/// log has fallen short of the threshold by as much.
const DETECTED_EXCESS_FRACTION: f64 = 0.01;

/// The time constant of the usual rate, as a multiple of the longest burst.
const FILTER_BURST_COUNT: f64 = 2.0;

/// The log since the rate exceeded the threshold.
#[derive(Clone, Copy)]
pub struct Burst {
    pub(crate) start: Position,
    byte_count: f64,
    seconds: f64,
    threshold_rate: f64,
    excess_bytes: f64,
    is_detected: bool,
}

impl Burst {
    pub(crate) fn get_mean_rate(&self) -> f64 {
        self.byte_count / self.seconds
    }
}

/// Follows the usual rate of the log.
#[derive(Default)]
pub struct BurstDetector {
    /// It includes bursts, so that frequent pulses raise the threshold.
    usual_rate: SmoothedRatio,
    candidate: Option<Burst>,
}

impl BurstDetector {
    /// Takes the `byte_count` that was saved in `seconds`, up to `saved`. A rate that lasts longer
    /// than `max_burst_seconds` is no burst.
    pub fn add_sample(
        &mut self,
        (byte_count, seconds): (f64, f64),
        saved: Position,
        bound_bytes: f64,
        max_burst_seconds: f64,
    ) {
        if let Some(usual_rate) = self.usual_rate.get_ratio() {
            let burst = self.candidate.get_or_insert(Burst {
                start: Position(saved.0.saturating_sub(byte_count as u64)),
                byte_count: 0.0,
                seconds: 0.0,
                threshold_rate: THRESHOLD_FACTOR * usual_rate,
                excess_bytes: 0.0,
                is_detected: false,
            });
            let max_excess_bytes = DETECTED_EXCESS_FRACTION * bound_bytes;
            burst.byte_count += byte_count;
            burst.seconds += seconds;
            burst.excess_bytes = (burst.excess_bytes + byte_count - burst.threshold_rate * seconds)
                .min(max_excess_bytes);
            burst.is_detected |= burst.excess_bytes >= max_excess_bytes && burst.seconds > 0.0;
        }
        self.candidate
            .take_if(|burst| burst.excess_bytes <= 0.0 || burst.seconds > max_burst_seconds);
        let age = seconds / (FILTER_BURST_COUNT * max_burst_seconds);
        self.usual_rate.add_sample(byte_count, seconds, age);
    }

    /// Returns the current burst, if there is one.
    pub fn get_burst(&self) -> Option<Burst> {
        self.candidate.filter(|burst| burst.is_detected)
    }

    pub(crate) fn get_usual_rate(&self) -> f64 {
        self.usual_rate.get_ratio().unwrap_or(0.0)
    }
}
