//! Limits on the log's end for resources that are not measured in log bytes.

use std::ops::Range;
use std::time::Duration;

use surgepage_format::Position;
use surgepage_protocol::control::progress::{Resource, ResourceLimit};

use crate::pushback::lag_bound::THROTTLE_FRACTION;

/// Such a resource has a window of this much recent log.
pub(crate) const WINDOW_SECONDS: f64 = 2.0;
const MIN_WINDOW_BYTES: f64 = 65536.0;

/// It has a limit only above this usage, so that its window cannot limit a step in the write rate
/// while the resource is plentiful.
const MIN_LIMITED_USAGE: f64 = 0.5;

/// Returns the limit for `resource`, of which the fraction `usage` is in use at `position`.
pub(crate) fn compute_usage_limit(
    resource: Resource,
    usage: f64,
    position: Position,
    log_bytes_per_second: f64,
) -> Option<ResourceLimit> {
    let window_bytes = (log_bytes_per_second * WINDOW_SECONDS).max(MIN_WINDOW_BYTES);
    (usage > MIN_LIMITED_USAGE).then(|| ResourceLimit {
        resource,
        position_limit: position + (window_bytes * (1.0 - usage).max(0.0)) as u64,
        window_bytes: window_bytes as u64,
    })
}

/// Maps `throttled_seconds` to the throttled range of usage, and a shorter `delay` to 0.
pub(crate) fn convert_delay_to_usage(delay: Duration, throttled_seconds: Range<f64>) -> f64 {
    let (Range { start, end }, seconds) = (throttled_seconds, delay.as_secs_f64());
    if seconds < start { 0.0 } else { 1.0 - THROTTLE_FRACTION * (end - seconds) / (end - start) }
}

/// The debt from which writers are throttled, and at which they stop.
const THROTTLED_DEBT_SECONDS: Range<f64> = 0.0..0.5;

/// How many seconds writers are ahead of an admitted rate.
///
/// The leader takes positions, not rates. So a limit on the rate is a token bucket, whose debt is
/// reported as the usage of a resource.
#[derive(Default)]
pub(crate) struct WriteDebt(f64);

impl WriteDebt {
    /// The debt at which the leader holds writers at their recent rate.
    pub const AT_CURRENT_RATE: Self = Self(THROTTLED_DEBT_SECONDS.end / 2.0);

    pub fn is_zero(&self) -> bool {
        self.0 == 0.0
    }

    /// Charges the `byte_count` that arrived in `seconds`, up to `received`, against `rate`.
    pub fn update_limit(
        &mut self,
        byte_count: f64,
        seconds: f64,
        rate: f64,
        received: Position,
    ) -> Option<ResourceLimit> {
        self.0 = (self.0 + byte_count / rate - seconds).clamp(0.0, THROTTLED_DEBT_SECONDS.end);
        let debt = Duration::from_secs_f64(self.0);
        let usage = convert_delay_to_usage(debt, THROTTLED_DEBT_SECONDS);
        compute_usage_limit(Resource::ReplayCpu, usage, received, rate).filter(|_| !debt.is_zero())
    }
}
