//! Estimates from a worker's reports how long a read of the newest position waits there.
//!
//! The apply-lag bound allows minutes of log, but such a read fails after a second. So a shard whose
//! copies all receive the log more slowly than it is written must slow writers much sooner.

use std::ops::Range;
use std::time::Duration;

use surgepage_format::Position;
use surgepage_protocol::control::progress::{Resource, ResourceLimit};

use crate::filter::SmoothedRatio;
use crate::usage_limit::{compute_usage_limit, convert_delay_to_usage};

/// The receive lag from which writers are throttled, and at which they stop.
const THROTTLED_SECONDS: Range<f64> = 0.25..0.75;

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
    /// Received bytes per second in that time. Without a backlog it would be the writers' rate.
    capacity: SmoothedRatio,
}

impl ReceiveLagEstimator {
    pub fn add_report(&mut self, now: Duration, saved: Position, received: Position) {
        let elapsed = now.saturating_sub(self.report_time);
        if received < self.saved {
            let (byte_count, seconds) =
                (received.bytes_since(self.received), elapsed.as_secs_f64());
            self.backlog_start.get_or_insert(now);
            self.capacity.add_sample(byte_count as f64, seconds, seconds / RATE_FILTER_SECONDS);
        } else {
            (self.backlog_start, self.capacity) = Default::default();
        }
        (self.report_time, self.saved, self.received) = (now, saved, received);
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

    /// Returns the limit on writers when reads of one of the worker's shards wait for `lag`.
    pub fn compute_limit(&self, lag: Duration, saved: Position) -> Option<ResourceLimit> {
        let usage = convert_delay_to_usage(lag, THROTTLED_SECONDS);
        compute_usage_limit(Resource::ReceiveLag, usage, saved, self.get_capacity())
    }

    fn get_capacity(&self) -> f64 {
        self.capacity.get_ratio().unwrap_or(0.0)
    }
}
