//! How often workers report. In a large cluster, those that limit writers report more often.

use std::time::Duration;

use surgepage_format::Position;
use surgepage_protocol::control::progress::{Resource, ResourceLimit};

/// The interval for which the windows of usage limits are sized.
pub(super) const MIN_REPORT_INTERVAL: Duration = Duration::from_millis(20);

/// Every fixed timeout on reports is at least four times this.
const MAX_REPORT_INTERVAL: Duration = Duration::from_millis(500);

/// Between those bounds, the leader asks a group of workers for one report in this time.
const REPORT_SPACING: Duration = Duration::from_micros(500);

const MIN_SILENCE_TIMEOUT: Duration = Duration::from_millis(250);
const SILENCE_TIMEOUT_INTERVALS: u32 = 4;

/// A limit on apply lag is urgent if writers would reach it within this many seconds.
const URGENT_LAG_SECONDS: f64 = 4.0;

/// Returns the report interval in a group of `worker_count` workers.
pub(super) fn compute_report_interval(worker_count: usize) -> Duration {
    (REPORT_SPACING * worker_count as u32).clamp(MIN_REPORT_INTERVAL, MAX_REPORT_INTERVAL)
}

pub(super) fn compute_silence_timeout(report_interval: Duration) -> Duration {
    MIN_SILENCE_TIMEOUT.max(report_interval * SILENCE_TIMEOUT_INTERVALS)
}

/// Returns whether `limit`, which is in force, needs frequent reports.
pub(super) fn is_urgent(limit: &ResourceLimit, saved: Position, log_bytes_per_second: f64) -> bool {
    let free_bytes = limit.position_limit.bytes_since(saved) as f64;
    limit.resource != Resource::ApplyLag || free_bytes <= log_bytes_per_second * URGENT_LAG_SECONDS
}
