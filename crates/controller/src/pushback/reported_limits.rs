//! Selects the limits of a report that apply to writers.
//!
//! Only apply lag is measured in log bytes. Any other limit converts a usage at the worker's recent
//! log rate, so its position says nothing about a higher rate or a longer report interval.

use std::collections::BTreeMap;
use std::time::Duration;

use surgepage_format::Position;
use surgepage_protocol::control::progress::{ReportProgress, Resource, ResourceLimit};

use super::lag_bound::get_headroom;
use super::report_pacing::MIN_REPORT_INTERVAL;

/// How long a limit outlasts its shortage. Without it, every delayed append would be admitted at once.
pub(super) const LIMIT_HOLD_DURATION: Duration = Duration::from_secs(2);

/// Until when the usage limits of one worker apply.
#[derive(Debug, Default)]
pub(super) struct Shortages(BTreeMap<Resource, Duration>);

impl Shortages {
    /// Returns the limit on apply lag, and the limits of the resources that were recently short.
    ///
    /// At the shortest `report_interval`, only memory needs a shortage. It is the only resource
    /// that has a limit in normal operation.
    pub fn select_limits(
        &mut self,
        now: Duration,
        saved: Position,
        report: &ReportProgress,
        report_interval: Duration,
    ) -> Vec<ResourceLimit> {
        let limits = report.limits.iter().copied().filter(|limit| {
            // A copy that catches up fills these by its own pace, and bounds them by fetching less.
            // Their limits are near its received position, so they would stop writers until it serves.
            let is_transient = match limit.resource {
                Resource::Memory => report.scarce_resource != Some(Resource::Memory),
                resource => matches!(resource, Resource::PageChain | Resource::ReplayCpu),
            };
            if is_transient && !report.is_serving {
                return false;
            }
            let always_applies = match limit.resource {
                Resource::ApplyLag => true,
                Resource::Memory => false,
                _ => report_interval <= MIN_REPORT_INTERVAL,
            };
            // The receive lag is the log that the worker lacks, so it is 0 at its own position.
            let position =
                if limit.resource == Resource::ReceiveLag { saved } else { report.received };
            if always_applies || get_headroom(limit, position) < 1.0 {
                self.0.insert(limit.resource, now + LIMIT_HOLD_DURATION);
            }
            self.0.get(&limit.resource).is_some_and(|expiry_time| now < *expiry_time)
        });
        limits.collect()
    }
}

/// Widens the window of a usage `limit` that was measured at `position`, so that writers use the
/// same fraction of it in every `report_interval`.
pub(super) fn widen_limit(
    limit: &mut ResourceLimit,
    position: Position,
    report_interval: Duration,
) {
    if limit.resource != Resource::ApplyLag && report_interval > MIN_REPORT_INTERVAL {
        let factor = report_interval.div_duration_f64(MIN_REPORT_INTERVAL);
        let free_bytes = limit.position_limit.bytes_since(position) as f64 * factor;
        limit.position_limit = Position(position.0.saturating_add(free_bytes as u64));
        limit.window_bytes = (limit.window_bytes as f64 * factor) as u64;
    }
}
