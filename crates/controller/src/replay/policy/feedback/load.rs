//! Estimates of the writers' load.

use crate::burst::{Burst, BurstDetector};
use crate::filter::SmoothedRatio;
use crate::replay::WorkerSample;
use crate::replay::sample::SampleDelta;
use crate::replay::settings::ReplaySettings;

/// The filters' time constant, as a fraction of the bound or of the maximum record age.
const FILTER_FRACTION: f64 = 1.0 / 12.0;

/// The time constant of the recent rate, and the multiple of it that can count as current.
const RECENT_FILTER_SECONDS: f64 = 0.3;
const MAX_RECENT_RATE_FACTOR: f64 = 2.0;

/// A worker that lacks this fraction of the bound is catching up. It learns of the saved log in jumps.
const CATCH_UP_FRACTION: f64 = 1.0 / 32.0;

/// An ingest rate is remembered as that of a burst while the lag is above this fraction of the bound.
const BURST_LAG_FRACTION: f64 = 0.5;

/// A rate that covers fewer time constants than this is too noisy to be remembered.
const MIN_BURST_AGE: f64 = 0.25;

/// After a burst, replay continues for this fraction of the fall in the ingest rate.
const RECOVERY_RATE_FRACTION: f64 = 0.35;

/// The share of the core that redo alone needs in an overload. Indexing and images need more than
/// the rest.
const OVERLOAD_CPU_SHARE: f64 = 0.9;

/// CPU time beyond this multiple of the nominal redo time is taken to be the cost of pages.
const MAX_COST_RATIO: f64 = 2.0;

#[derive(Default)]
pub(super) struct WriteLoad {
    /// The rate at which the log is saved. A worker that catches up receives it faster.
    ingest_rate: SmoothedRatio,
    recent_rate: SmoothedRatio,
    /// The time constants that `ingest_rate` covers.
    measured_age: f64,
    /// Whether the previous sample knew the saved position, and was near it.
    was_current: bool,
    burst_detector: BurstDetector,
    /// It decays over the maximum record age.
    burst_rate: f64,
    redo_seconds_per_byte: SmoothedRatio,
    /// The CPU time of urgent replay over its nominal redo time. Urgent chains are the longest,
    /// so no replay is cheaper for each record.
    cpu_seconds_per_redo_second: SmoothedRatio,
}

impl WriteLoad {
    pub fn add_sample(
        &mut self,
        delta: &SampleDelta,
        sample: &WorkerSample,
        settings: &ReplaySettings,
        max_burst_seconds: f64,
    ) {
        let bound_bytes = settings.max_apply_lag_bytes.max(1) as f64;
        let elapsed_fraction = delta.seconds / settings.max_record_age.as_secs_f64();
        let is_current = sample.saved >= sample.received
            && (sample.saved.bytes_since(sample.received) as f64) < CATCH_UP_FRACTION * bound_bytes;
        if std::mem::replace(&mut self.was_current, is_current) && is_current {
            let age = elapsed_fraction.max(delta.saved_bytes / bound_bytes) / FILTER_FRACTION;
            let SampleDelta { urgent_replay_seconds, urgent_redo_seconds, .. } = *delta;
            self.ingest_rate.add_sample(delta.saved_bytes, delta.seconds, age);
            self.measured_age += age;
            let recent_age = delta.seconds / RECENT_FILTER_SECONDS;
            self.recent_rate.add_sample(delta.saved_bytes, delta.seconds, recent_age);
            let saved_log = (delta.saved_bytes, delta.seconds);
            self.burst_detector.add_sample(saved_log, sample.saved, bound_bytes, max_burst_seconds);
            self.redo_seconds_per_byte.add_sample(
                delta.indexed_redo_seconds,
                delta.received_bytes,
                age,
            );
            self.cpu_seconds_per_redo_second.add_sample(
                urgent_replay_seconds,
                urgent_redo_seconds,
                age,
            );
        }
        self.burst_rate *= (-elapsed_fraction).exp();
        let lag_bytes = sample.received.bytes_since(sample.replayed) as f64;
        if lag_bytes > BURST_LAG_FRACTION * bound_bytes && self.measured_age >= MIN_BURST_AGE {
            self.burst_rate = self.burst_rate.max(self.get_ingest_rate());
        }
        if sample.applied == sample.received {
            // A load that has ended, such as an import, predicts nothing about the next one.
            *self = Self::default();
        }
    }

    pub fn get_ingest_rate(&self) -> f64 {
        self.ingest_rate.get_ratio().unwrap_or(0.0)
    }

    /// Returns the ingest rate, or less once the burst or pulse that raised it has ended.
    pub fn get_current_rate(&self) -> f64 {
        let recent_rate = self.recent_rate.get_ratio().unwrap_or(0.0);
        self.get_ingest_rate().min(MAX_RECENT_RATE_FACTOR * recent_rate)
    }

    pub fn get_usual_rate(&self) -> f64 {
        self.burst_detector.get_usual_rate()
    }

    pub fn get_burst(&self) -> Option<Burst> {
        self.burst_detector.get_burst()
    }

    /// Returns the lowest ingest rate for which replay is paced. It regains headroom after a burst.
    pub fn get_recovery_rate(&self) -> f64 {
        RECOVERY_RATE_FRACTION * (self.burst_rate - self.get_ingest_rate()).max(0.0)
    }

    /// Returns whether redo alone needs the whole core, which no amount of lag changes.
    pub fn exceeds_core(&self) -> bool {
        let cost_ratio = self.cpu_seconds_per_redo_second.get_ratio().unwrap_or(1.0);
        let redo_share =
            self.redo_seconds_per_byte.get_ratio().unwrap_or(0.0) * self.get_ingest_rate();
        redo_share * cost_ratio.min(MAX_COST_RATIO) > OVERLOAD_CPU_SHARE
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use surgepage_format::Position;

    use super::*;
    use crate::replay::UPDATE_INTERVAL;
    use crate::replay::sample::SampleHistory;

    #[test]
    fn catching_up_after_a_restart_is_no_burst() {
        let settings = ReplaySettings {
            max_apply_lag_bytes: 100_000_000,
            max_record_age: Duration::from_secs(7200),
        };
        let (mut load, mut samples) = (WriteLoad::default(), SampleHistory::default());
        // The log grows by 1 MB/s, and the worker receives it at 20 MB/s.
        for index in 0..300 {
            let saved = Position(85_000_000 + u64::from(index) * 10_000);
            let received = Position(80_000_000 + u64::from(index) * 200_000).min(saved);
            let sample = WorkerSample { saved, received, ..Default::default() };
            let delta = samples.compute_delta(UPDATE_INTERVAL * index, &sample);
            load.add_sample(&delta, &sample, &settings, 1800.0);
        }
        assert!((load.get_ingest_rate() - 1e6).abs() < 1e3, "{}", load.get_ingest_rate());
        assert!(load.get_recovery_rate() < 1e3, "{}", load.get_recovery_rate());
    }
}
