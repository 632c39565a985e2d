//! Estimates of the writers' load.

use crate::filter::SmoothedRatio;
use crate::replay::WorkerSample;
use crate::replay::sample::SampleDelta;
use crate::replay::settings::ReplaySettings;

/// The filters' time constant, as a fraction of the bound or of the maximum record age.
const FILTER_FRACTION: f64 = 1.0 / 12.0;

/// A worker that lacks this fraction of the bound is catching up, at a rate that is not the writers'.
const CATCH_UP_FRACTION: f64 = 1.0 / 32.0;

/// An ingest rate is remembered as that of a burst while the lag is above this fraction of the bound.
const BURST_LAG_FRACTION: f64 = 0.5;

/// After a burst, replay continues for this fraction of the fall in the ingest rate.
const RECOVERY_RATE_FRACTION: f64 = 0.35;

/// The share of the core that redo alone needs in an overload. Indexing and images need more than
/// the rest.
const OVERLOAD_CPU_SHARE: f64 = 0.9;

/// CPU time beyond this multiple of the nominal redo time is taken to be the cost of pages.
const MAX_COST_RATIO: f64 = 2.0;

#[derive(Default)]
pub(super) struct WriteLoad {
    ingest_rate: SmoothedRatio,
    /// It decays over the maximum record age.
    burst_rate: f64,
    redo_seconds_per_second: SmoothedRatio,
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
    ) {
        let bound_bytes = settings.max_apply_lag_bytes.max(1) as f64;
        let elapsed_fraction = delta.seconds / settings.max_record_age.as_secs_f64();
        if (sample.saved.bytes_since(sample.received) as f64) < CATCH_UP_FRACTION * bound_bytes {
            let age = elapsed_fraction.max(delta.received_bytes / bound_bytes) / FILTER_FRACTION;
            let SampleDelta { urgent_replay_seconds, urgent_redo_seconds, .. } = *delta;
            self.ingest_rate.add_sample(delta.received_bytes, delta.seconds, age);
            self.redo_seconds_per_second.add_sample(delta.indexed_redo_seconds, delta.seconds, age);
            self.cpu_seconds_per_redo_second.add_sample(
                urgent_replay_seconds,
                urgent_redo_seconds,
                age,
            );
        }
        self.burst_rate *= (-elapsed_fraction).exp();
        if sample.received.bytes_since(sample.replayed) as f64 > BURST_LAG_FRACTION * bound_bytes {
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

    /// Returns the lowest ingest rate for which replay is paced. It regains headroom after a burst.
    pub fn get_recovery_rate(&self) -> f64 {
        RECOVERY_RATE_FRACTION * (self.burst_rate - self.get_ingest_rate()).max(0.0)
    }

    /// Returns whether redo alone needs the whole core, which no amount of lag changes.
    pub fn exceeds_core(&self) -> bool {
        let cost_ratio = self.cpu_seconds_per_redo_second.get_ratio().unwrap_or(1.0);
        self.redo_seconds_per_second.get_ratio().unwrap_or(0.0) * cost_ratio.min(MAX_COST_RATIO)
            > OVERLOAD_CPU_SHARE
    }
}
