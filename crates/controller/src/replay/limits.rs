//! Converts a worker's resource use into limits on the log's end.

use std::ops::Range;
use std::time::Duration;

use surgepage_protocol::control::progress::{Resource, ResourceLimit};

use super::WorkerSample;
use super::sample::SampleDelta;
use super::settings::ReplaySettings;
use crate::filter::SmoothedRatio;
use crate::usage_limit::{WINDOW_SECONDS, compute_usage_limit, convert_delay_to_usage};

/// Less overdue replay than this throttles no writer.
pub const MIN_THROTTLED_OVERDUE_TIME: Duration = Duration::from_millis(100);

/// The seconds of overdue replay from which writers are throttled, and at which they stop. A
/// quarter of the range is the loop's time constant, which must be several report intervals.
const THROTTLED_OVERDUE_SECONDS: Range<f64> = MIN_THROTTLED_OVERDUE_TIME.as_secs_f64()..0.8;

/// The last fraction of the disk, over which the disk's limit falls from a whole window to zero.
const DISK_RESERVE_FRACTION: f64 = 0.05;

/// Pending records use more of their memory than this only if eviction does not keep up.
const MAX_EVICTING_USAGE: f64 = 0.7;

/// The usages at which leases end. Writers are throttled from 0.75, or the disk's last 1.25%.
const SCARCE_MEMORY_USAGE: f64 = 0.7;
const SCARCE_DISK_USAGE: f64 = 1.0 - DISK_RESERVE_FRACTION / 2.0;

impl WorkerSample {
    /// Returns a resource that retained history occupies, if it is about to throttle writers.
    /// Pending records do not count, because replay frees their memory whatever the horizon is.
    pub fn find_scarce_resource(&self, is_serving: bool) -> Option<Resource> {
        // A worker that catches up has a transient backlog, which counts once it stops ingest.
        if self.memory_usage >= if is_serving { SCARCE_MEMORY_USAGE } else { 1.0 } {
            return Some(Resource::Memory);
        }
        (self.disk_usage >= SCARCE_DISK_USAGE).then_some(Resource::DiskSpace)
    }
}

#[derive(Debug, Default)]
pub(super) struct LimitEstimator {
    ingest_rate: SmoothedRatio,
}

impl LimitEstimator {
    pub fn add_sample(&mut self, delta: &SampleDelta) {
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
        let chain_usage =
            convert_delay_to_usage(sample.overdue_replay_time, THROTTLED_OVERDUE_SECONDS);
        let (memory_usage, memory_rate) =
            if sample.record_memory_usage > sample.memory_usage.max(MAX_EVICTING_USAGE) {
                // With a window smaller than the memory, the write rate would oscillate.
                let min_rate = sample.max_record_memory_bytes as f64 / WINDOW_SECONDS;
                (sample.record_memory_usage, ingest_rate.max(min_rate))
            } else {
                (sample.memory_usage, ingest_rate)
            };
        let disk_usage = 1.0 - (1.0 - sample.disk_usage) / DISK_RESERVE_FRACTION;
        let usages = [
            (Resource::Memory, memory_usage, memory_rate),
            (Resource::DiskSpace, disk_usage, ingest_rate),
            (Resource::PageChain, chain_usage, ingest_rate),
        ];
        let other_limits = usages.into_iter().filter_map(|(resource, usage, rate)| {
            compute_usage_limit(resource, usage, sample.received, rate)
        });
        std::iter::once(lag_limit).chain(other_limits).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn transient_backlog_is_no_reason_to_end_a_lease() {
        let burst =
            WorkerSample { memory_usage: 0.3, record_memory_usage: 1.0, ..Default::default() };
        assert_eq!(burst.find_scarce_resource(true), None);
        let retention = WorkerSample { memory_usage: 0.72, ..Default::default() };
        assert_eq!(retention.find_scarce_resource(true), Some(Resource::Memory));
        assert_eq!(retention.find_scarce_resource(false), None);
    }
}
