//! Converts a worker's resource use into limits on the log's end.

use std::ops::Range;
use std::time::Duration;

use surgepage_protocol::control::progress::{Resource, ResourceLimit};

use super::sample::SampleHistory;
use super::{ReplaySettings, WorkerSample};
use crate::filter::SmoothedRatio;
use crate::pushback::THROTTLE_FRACTION;

/// The seconds of overdue replay from which writers are throttled, and at which they stop. A
/// quarter of the range is the loop's time constant, which must be several report intervals.
const THROTTLED_OVERDUE_SECONDS: Range<f64> = 0.1..0.8;

/// The last fraction of the disk, over which the disk's limit falls from a whole window to zero.
const DISK_RESERVE_FRACTION: f64 = 0.05;

/// A resource that is not measured in log bytes has a window of this much recent log.
const WINDOW_SECONDS: f64 = 2.0;
const MIN_WINDOW_BYTES: f64 = 65536.0;

/// Such a resource is reported only above this usage, so that its window cannot limit a step in
/// the write rate while the resource is plentiful.
const MIN_REPORTED_USAGE: f64 = 0.5;

#[derive(Debug, Default)]
pub(super) struct LimitEstimator {
    ingest_rate: SmoothedRatio,
    samples: SampleHistory,
}

impl LimitEstimator {
    pub fn add_sample(&mut self, now: Duration, sample: &WorkerSample) {
        let delta = self.samples.compute_delta(now, sample);
        let age = delta.seconds / WINDOW_SECONDS;
        self.ingest_rate.add_sample(delta.received_bytes, delta.seconds, age);
    }

    pub fn compute_limits(
        &self,
        sample: &WorkerSample,
        settings: &ReplaySettings,
    ) -> Vec<ResourceLimit> {
        let lag_limit = ResourceLimit {
            resource: Resource::ApplyLag,
            position_limit: sample.applied + settings.max_apply_lag_bytes,
            window_bytes: settings.max_apply_lag_bytes,
        };
        let ingest_rate = self.ingest_rate.get_ratio().unwrap_or(0.0);
        let window_bytes = (ingest_rate * WINDOW_SECONDS).max(MIN_WINDOW_BYTES);
        let usages = [
            (Resource::Memory, sample.memory_usage),
            (Resource::DiskSpace, 1.0 - (1.0 - sample.disk_usage) / DISK_RESERVE_FRACTION),
            (Resource::PageChain, compute_chain_usage(sample.overdue_replay_time)),
        ];
        let scarce_usages = usages.into_iter().filter(|(_, usage)| *usage > MIN_REPORTED_USAGE);
        let other_limits = scarce_usages.map(|(resource, usage)| ResourceLimit {
            resource,
            position_limit: sample.received + (window_bytes * (1.0 - usage).max(0.0)) as u64,
            window_bytes: window_bytes as u64,
        });
        std::iter::once(lag_limit).chain(other_limits).collect()
    }
}

/// Maps [`THROTTLED_OVERDUE_SECONDS`] to the throttled range of usage.
fn compute_chain_usage(overdue_replay_time: Duration) -> f64 {
    let (Range { start, end }, seconds) =
        (THROTTLED_OVERDUE_SECONDS, overdue_replay_time.as_secs_f64());
    if seconds < start { 0.0 } else { 1.0 - THROTTLE_FRACTION * (end - seconds) / (end - start) }
}
