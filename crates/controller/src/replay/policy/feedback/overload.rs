//! Stops pending redo from growing when no amount of lag lets replay keep up.
//!
//! At a given lag, far more records are pending at the start of an overload than in its steady
//! state. The lag limit alone therefore almost stops writers until that excess is replayed.
//! Holding the pending redo time constant instead admits exactly what the core replays.

use surgepage_protocol::control::progress::{Resource, ResourceLimit};

use super::SETPOINT;
use crate::filter::SmoothedRatio;
use crate::pushback::THROTTLE_FRACTION;
use crate::replay::sample::SampleDelta;
use crate::replay::{ReplaySettings, WorkerSample};

/// The estimates' time constant, as a fraction of the bound or of the maximum record age.
const FILTER_FRACTION: f64 = 0.25;

/// The share of the core that redo alone must need. Indexing and images need more than the rest.
const OVERLOAD_CPU_SHARE: f64 = 0.9;

/// CPU time beyond this multiple of the nominal redo time is taken to be the cost of pages.
const MAX_COST_RATIO: f64 = 2.0;

/// The records of this fraction of the bound may always be pending.
const MIN_PENDING_FRACTION: f64 = 0.25;

/// The further fraction over which the write rate falls from unlimited to zero.
const THROTTLED_PENDING_FRACTION: f64 = 0.1;

#[derive(Default)]
pub(super) struct OverloadLimiter {
    /// Nominal redo time that arrives, for each second and for each log byte.
    redo_seconds_per_second: SmoothedRatio,
    redo_seconds_per_byte: SmoothedRatio,
    /// The CPU time of urgent replay over its nominal redo time. Urgent chains are the longest,
    /// so no replay is cheaper for each record.
    cpu_seconds_per_redo_second: SmoothedRatio,
    /// The pending redo time at which writers stop. Set only during an overload.
    max_pending_seconds: Option<f64>,
    max_apply_lag_bytes: u64,
}

impl OverloadLimiter {
    /// Takes the next sample. Returns the limit on writers during an overload.
    pub fn compute_limit(
        &mut self,
        delta: &SampleDelta,
        sample: &WorkerSample,
        settings: &ReplaySettings,
    ) -> Option<ResourceLimit> {
        if !sample.is_in_sync {
            // The speed of catching up is not the writers' rate.
            *self = Self::default();
            return None;
        }
        if settings.max_apply_lag_bytes > self.max_apply_lag_bytes {
            // An operator raises the bound to end pushback.
            self.max_pending_seconds = None;
        }
        self.max_apply_lag_bytes = settings.max_apply_lag_bytes;
        let bound_bytes = settings.max_apply_lag_bytes.max(1) as f64;
        let age = (delta.received_bytes / bound_bytes)
            .max(delta.seconds / settings.max_record_age.as_secs_f64())
            / FILTER_FRACTION;
        let SampleDelta {
            indexed_redo_seconds, urgent_replay_seconds, urgent_redo_seconds, ..
        } = *delta;
        self.redo_seconds_per_second.add_sample(indexed_redo_seconds, delta.seconds, age);
        self.redo_seconds_per_byte.add_sample(indexed_redo_seconds, delta.received_bytes, age);
        self.cpu_seconds_per_redo_second.add_sample(
            urgent_replay_seconds,
            urgent_redo_seconds,
            age,
        );

        let seconds_per_byte = self.redo_seconds_per_byte.get_ratio().filter(|cost| *cost > 0.0)?;
        let bound_seconds = seconds_per_byte * bound_bytes;
        let throttled_seconds = THROTTLED_PENDING_FRACTION * bound_seconds;
        let pending_seconds = sample.pending_redo_time.as_secs_f64();
        let lag_fraction = sample.received.bytes_since(sample.applied) as f64 / bound_bytes;
        let cpu_share = self.redo_seconds_per_second.get_ratio()?
            * self.cpu_seconds_per_redo_second.get_ratio().unwrap_or(1.0).min(MAX_COST_RATIO);
        if cpu_share > OVERLOAD_CPU_SHARE
            && lag_fraction > SETPOINT
            && pending_seconds > MIN_PENDING_FRACTION * bound_seconds
        {
            self.max_pending_seconds.get_or_insert(pending_seconds + throttled_seconds);
        }
        self.max_pending_seconds.take_if(|max_seconds| {
            *max_seconds - pending_seconds > 1.5 * throttled_seconds
                || lag_fraction < MIN_PENDING_FRACTION
        });
        let free_bytes = (self.max_pending_seconds? - pending_seconds).max(0.0) / seconds_per_byte;
        Some(ResourceLimit {
            resource: Resource::ReplayCpu,
            position_limit: sample.received + free_bytes as u64,
            window_bytes: (bound_bytes * THROTTLED_PENDING_FRACTION / THROTTLE_FRACTION) as u64,
        })
    }
}
