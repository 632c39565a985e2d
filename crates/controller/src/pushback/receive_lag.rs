//! Estimates from a worker's reports how long a read of the newest position waits there.
//!
//! The apply-lag bound allows minutes of log, but such a read fails after a second. So a shard whose
//! copies all receive the log more slowly than it is written must slow writers much sooner.

use std::ops::Range;
use std::time::Duration;

use surgepage_format::Position;
use surgepage_protocol::control::progress::{Resource, ResourceLimit};

use super::report_pacing::MIN_REPORT_INTERVAL;
use super::reported_limits::LIMIT_HOLD_DURATION;
use crate::filter::SmoothedRatio;
use crate::usage_limit::{compute_usage_limit, convert_delay_to_usage};

/// The receive lag from which writers are throttled, and at which they stop.
const THROTTLED_SECONDS: Range<f64> = MIN_THROTTLED_LAG.as_secs_f64()..0.75;
pub(super) const MIN_THROTTLED_LAG: Duration = Duration::from_millis(250);

const RATE_FILTER_SECONDS: f64 = 0.5;

#[derive(Debug, Default)]
pub(super) struct ReceiveLagEstimator {
    report_time: Duration,
    /// Both positions are the worker's own, so a late report does not look like lag.
    saved: Position,
    received: Position,
    /// Since when each report has lacked log that was saved before the previous one. A pause of the
    /// process therefore does not count.
    backlog_start: Option<Duration>,
    /// Received bytes per second during a backlog or a limit. Otherwise it is the writers' rate.
    capacity: SmoothedRatio,
    limit_expiry_time: Duration,
}

impl ReceiveLagEstimator {
    pub fn add_report(
        &mut self,
        now: Duration,
        saved: Position,
        received: Position,
        report_interval: Duration,
    ) {
        let elapsed = now.saturating_sub(self.report_time);
        let (byte_count, seconds) = (received.bytes_since(self.received), elapsed.as_secs_f64());
        self.capacity.add_sample(byte_count as f64, seconds, seconds / RATE_FILTER_SECONDS);
        // A backlog can be shorter than the time since the previous report, if that was long ago.
        let may_interpolate = self.has_backlog() || report_interval > MIN_REPORT_INTERVAL;
        let fraction =
            if may_interpolate { 1.0 - MIN_REPORT_INTERVAL.div_duration_f64(elapsed) } else { 0.0 };
        let earlier_saved = self.saved + (saved.bytes_since(self.saved) as f64 * fraction) as u64;
        self.backlog_start = (received < earlier_saved).then(|| self.backlog_start.unwrap_or(now));
        if self.backlog_start.is_none() && now >= self.limit_expiry_time {
            self.capacity = SmoothedRatio::default();
        }
        (self.report_time, self.saved, self.received) = (now, saved, received);
    }

    pub fn has_backlog(&self) -> bool {
        self.backlog_start.is_some()
    }

    /// Returns the time that the worker needs for the saved log that it lacks. A backlog that has
    /// only just begun counts as short, since it may be one large batch.
    pub fn get_lag(&self) -> Duration {
        let Some(backlog_start) = self.backlog_start else { return Duration::ZERO };
        let seconds = self.saved.bytes_since(self.received) as f64 / self.get_capacity();
        Duration::try_from_secs_f64(seconds)
            .unwrap_or(Duration::MAX)
            .min(self.report_time.saturating_sub(backlog_start))
    }

    /// Takes the longest `lag` of the worker's shards, and returns the limit on writers.
    pub fn update_limit(&mut self, lag: Duration, saved: Position) -> Option<ResourceLimit> {
        if lag >= MIN_THROTTLED_LAG {
            self.limit_expiry_time = self.report_time + LIMIT_HOLD_DURATION;
        } else if self.get_lag() >= MIN_THROTTLED_LAG {
            // Other copies are current, so this worker's capacity no longer matters.
            self.limit_expiry_time = Duration::ZERO;
        }
        let usage = convert_delay_to_usage(lag.max(MIN_THROTTLED_LAG), THROTTLED_SECONDS);
        compute_usage_limit(Resource::ReceiveLag, usage, saved, self.get_capacity())
            .filter(|_| self.report_time < self.limit_expiry_time)
    }

    pub fn get_capacity(&self) -> f64 {
        self.capacity.get_ratio().unwrap_or(0.0)
    }
}
