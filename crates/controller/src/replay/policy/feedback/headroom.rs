//! The replay that no deadline requires yet: it keeps the bound free for a burst, and keeps slack
//! for a core that slows down (journal/design/control/headroom.md).
//!
//! A pace for a target lag follows Little's law: replaying the pending pages once in every `T` seconds leaves a
//! lag of `T` seconds. That is a first-order loop, which cannot oscillate.

use std::ops::Range;

use super::DUE_LAG_FRACTION;
use super::backlog::Backlog;
use super::load::WriteLoad;
use crate::burst::Burst;
use crate::filter::{SmoothedRatio, normalize_to_range};
use crate::replay::STEADY_LAG_FRACTION;
use crate::replay::sample::SampleDelta;

/// The lag, as a fraction of the bound, between bursts.
const QUIET_LAG_FRACTION: f64 = 0.09;

/// A record still waits for this fraction of the longest absorbed burst, to be combined with others.
const MIN_WAIT_BURST_FRACTION: f64 = 0.5;

/// The usual load is no longer quiet when it fills the bound this many times within that burst.
const BUSY_BOUND_COUNTS: Range<f64> = 0.7..1.2;

/// The slowdown that must cause no pushback: the core's relative speed, and for how long. The speed
/// is two thirds, less the error of the estimated load.
const SLOW_CORE_SPEED: f64 = 0.65;
const SLOWDOWN_SECONDS: f64 = 3.0;

/// Skewed writes add fewer pages as the lag grows, so it grows by more than the unreplayed log.
const LAG_PER_MISSING_BYTE: f64 = 1.5;

/// The lowest lag that slack asks for. It costs 15% more images than the steady lag, and a lag
/// half as large would cost another 20%.
const MIN_SLACK_LAG_FRACTION: f64 = 0.55;

/// This replay fills the core only up to this busy fraction, but may always use a smaller share.
const MAX_BUSY_FRACTION: f64 = 0.9;
const MIN_CPU_SHARE: f64 = 0.1;

/// The fractions of reads that are late for a busy disk, over which this replay stops.
const LATE_READ_FRACTIONS: Range<f64> = 0.001..0.005;

const FILTER_SECONDS: f64 = 1.0;

/// What the paces depend on, besides the backlog.
pub(super) struct HeadroomInputs<'a> {
    pub load: &'a WriteLoad,
    /// The length of the longest burst to be absorbed.
    pub max_burst_seconds: f64,
    /// 0 while the backlog may still be absorbed, and 1 once replay must keep up with the log.
    pub urgency: f64,
    /// The pace that regains headroom in case the last burst or pulse returns.
    pub recovery_page_rate: f64,
    pub cpu_seconds_per_page: f64,
    pub late_read_fraction: f64,
}

#[derive(Default)]
pub(super) struct HeadroomPacer {
    /// The share of the core for everything but oldest-first replay.
    other_share: SmoothedRatio,
    /// The fraction of the bound by which the lag would grow in a slowdown.
    slowdown_growth: SmoothedRatio,
}

impl HeadroomPacer {
    /// Takes the next sample, and returns the pages a second.
    pub fn compute_page_rate(
        &mut self,
        delta: &SampleDelta,
        backlog: &Backlog,
        inputs: &HeadroomInputs,
    ) -> f64 {
        let other_seconds = delta.busy_seconds - delta.oldest_replay_seconds;
        self.other_share.add_sample(other_seconds, delta.seconds, delta.seconds / FILTER_SECONDS);
        let other_share = self.other_share.get_ratio().unwrap_or(0.0);
        let growth = predict_slowdown_growth(backlog, inputs, other_share).min(1.0);
        let age = delta.seconds / SLOWDOWN_SECONDS;
        self.slowdown_growth.add_sample(growth * delta.seconds, delta.seconds, age);

        let page_rate = match inputs.load.get_burst() {
            Some(burst) => compute_burst_page_rate(backlog, burst),
            None => compute_quiet_page_rate(backlog, inputs),
        };
        let spare_share = (MAX_BUSY_FRACTION - other_share).max(MIN_CPU_SHARE);
        let spare_page_rate = spare_share / inputs.cpu_seconds_per_page;
        // Slack is exempt, because an idle tenth of the core would use it up in a slowdown.
        (page_rate.max(inputs.recovery_page_rate).min(spare_page_rate))
            .max(self.compute_slack_page_rate(backlog, inputs))
            * (1.0 - normalize_to_range(inputs.late_read_fraction, LATE_READ_FRACTIONS))
    }

    fn compute_slack_page_rate(&self, backlog: &Backlog, inputs: &HeadroomInputs) -> f64 {
        let growth = self.slowdown_growth.get_ratio().unwrap_or(0.0);
        let lag_bytes =
            (DUE_LAG_FRACTION - growth).max(MIN_SLACK_LAG_FRACTION) * backlog.bound_bytes;
        inputs.urgency * backlog.get_page_count() as f64 * inputs.load.get_ingest_rate() / lag_bytes
    }
}

/// Returns how long a record waits between bursts, if no deadline comes first. It is infinite if
/// `log_rate` is too high for any headroom.
pub fn compute_quiet_wait_seconds(bound_bytes: f64, log_rate: f64, max_burst_seconds: f64) -> f64 {
    let bound_seconds = bound_bytes / log_rate;
    let busy_weight = normalize_to_range(max_burst_seconds / bound_seconds, BUSY_BOUND_COUNTS);
    (QUIET_LAG_FRACTION * bound_seconds).max(MIN_WAIT_BURST_FRACTION * max_burst_seconds)
        / (1.0 - busy_weight)
}

fn compute_quiet_page_rate(backlog: &Backlog, inputs: &HeadroomInputs) -> f64 {
    let usual_rate = inputs.load.get_usual_rate();
    backlog.get_page_count() as f64
        / compute_quiet_wait_seconds(backlog.bound_bytes, usual_rate, inputs.max_burst_seconds)
}

/// Plans for a burst of the steady lag's size: the earlier pages that would fall due within it are
/// spread evenly over it. The burst's own pages wait, because it may end first.
fn compute_burst_page_rate(backlog: &Backlog, burst: Burst) -> f64 {
    let last_lag = backlog.get_lag(burst.start) + DUE_LAG_FRACTION - STEADY_LAG_FRACTION;
    let last_point = backlog.interpolate_point(backlog.get_position(last_lag));
    backlog.compute_density(last_point, DUE_LAG_FRACTION) * burst.get_mean_rate()
}

/// Returns the fraction of the bound by which the lag would grow in a slowdown.
fn predict_slowdown_growth(backlog: &Backlog, inputs: &HeadroomInputs, other_share: f64) -> f64 {
    let ingest_rate = inputs.load.get_ingest_rate();
    let replay_share = inputs.cpu_seconds_per_page * backlog.get_mean_density() * ingest_rate;
    let missing_share = (other_share + replay_share - SLOW_CORE_SPEED).clamp(0.0, replay_share);
    let missing_bytes = ingest_rate * SLOWDOWN_SECONDS * missing_share / replay_share.max(1e-9);
    LAG_PER_MISSING_BYTE * missing_bytes / backlog.bound_bytes
}
