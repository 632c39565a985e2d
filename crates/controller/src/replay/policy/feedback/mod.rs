//! The default policy: the slowest even pace of replay at which every page meets its deadline.
//!
//! A young backlog that will fit in memory is left alone until it nears the bound, because the burst may
//! end first. Between bursts, spare capacity frees the bound for the next one.
//! journal/design/control/control-laws.md has the laws and the stability argument.

mod age_limit;
mod backlog;
mod disk_budget;
mod headroom;
mod load;
mod memory_forecast;
mod read_guard;
mod spill_guard;
mod write_limit;

use std::ops::Range;
use std::time::Duration;

use surgepage_format::Position;

use self::age_limit::AgeLimit;
use self::backlog::Backlog;
use self::disk_budget::compute_disk_queue_delay;
pub use self::headroom::compute_quiet_wait_seconds;
use self::headroom::{HeadroomInputs, HeadroomPacer};
use self::load::WriteLoad;
use self::memory_forecast::MemoryForecast;
use self::read_guard::ReadGuard;
use self::spill_guard::SpillGuard;
use self::write_limit::WriteRateLimiter;
use super::interface::ReplayPolicy;
use crate::filter::{SmoothedRatio, normalize_to_range};
use crate::replay::sample::{SampleDelta, SampleHistory};
use crate::replay::settings::ReplaySettings;
use crate::replay::{BacklogPoint, ReplayPlan, WorkerSample};

/// The lag, as a fraction of the bound, at which a page is due. A due page needs no budget.
const DUE_LAG_FRACTION: f64 = 0.9;

/// The same while replay is limited for the sake of reads.
const OVERDUE_LAG_FRACTION: f64 = 0.95;

/// The pace exceeds the need by a factor that falls over these lags. The first pass needs the larger
/// one, and the smaller one gives [`crate::replay::STEADY_LAG_FRACTION`].
const PACE_MARGINS: [f64; 2] = [1.06, 1.0];
const SETTLING_LAG_FRACTIONS: Range<f64> = 0.7..0.85;

/// Over these lags a further margin returns. Without it, the lag of a long burst drifts to the due lag,
/// which leaves no slack for a disk that slows down.
const RESTORING_MARGIN: f64 = 0.08;
const RESTORING_LAG_FRACTIONS: Range<f64> = 0.855..0.88;

/// The predicted peak lags over which the pace for young pages rises from zero to its full value.
const STARTING_LAG_FRACTIONS: Range<f64> = 0.84..0.88;

/// A bound that the longest absorbed burst would fill this many times is not meant to absorb it.
/// Replay then starts earlier by up to this lag, because the first pages to fall due are the densest.
const UNABSORBED_BOUND_COUNTS: Range<f64> = 2.0..4.0;
const EARLY_START_LAG_FRACTION: f64 = 0.4;

/// The predicted peak lag from which a backlog that fits in memory may limit writers, and how long
/// that prediction must last. The lag absorbs a shorter slowdown. Once writers wait anyway, the
/// due lag takes its place.
const LIMITING_LAG_FRACTION: f64 = 0.95;
const LIMITING_SECONDS: f64 = 0.5;

/// The pinned memory over which an additional pace rises from zero to unlimited. Most of it is the
/// index, which replay cannot free, so only a shortage counts. Leases end at 0.7.
const SCARCE_MEMORY_USAGES: Range<f64> = 0.5..0.66;

/// The log of this time counts as lag, up to a fraction of the bound. It covers report delays.
const SLACK_SECONDS: f64 = 0.05;
const MAX_SLACK_FRACTION: f64 = 0.1;

const COST_FILTER_SECONDS: f64 = 0.5;

/// Unused pace accumulates for this long. Beyond that, replay is at its capacity.
const MAX_CREDIT_SECONDS: f64 = 0.2;

/// The store may start a whole stripe for one page of credit.
const MIN_PAGE_CREDIT: f64 = -(surgepage_protocol::shard::STRIPE_PAGES as f64);

/// The CPU budget exceeds the predicted need by this factor, since pages differ in cost.
const BUDGET_MARGIN: f64 = 2.0;

/// The smallest budget. It lets started pages finish, and replay measure its cost.
const MIN_CPU_SHARE: f64 = 0.02;

#[derive(Default)]
pub(super) struct FeedbackPolicy {
    samples: SampleHistory,
    load: WriteLoad,
    /// The mean of replayed - applied, which hides the steps in which images become durable.
    undurable_bytes: SmoothedRatio,
    cpu_seconds_per_page: SmoothedRatio,
    age_limit: AgeLimit,
    headroom_pacer: HeadroomPacer,
    memory_forecast: MemoryForecast,
    read_guard: ReadGuard,
    spill_guard: SpillGuard,
    write_limiter: WriteRateLimiter,
    /// The pages that the pace has allowed and replay has not started.
    page_credit: f64,
    /// How long replay has been at its capacity, with a peak lag above [`LIMITING_LAG_FRACTION`].
    overloaded_seconds: f64,
}

impl ReplayPolicy for FeedbackPolicy {
    fn compute_plan(
        &mut self,
        now: Duration,
        sample: &WorkerSample,
        points: &[BacklogPoint],
        settings: &ReplaySettings,
    ) -> ReplayPlan {
        let delta = self.samples.compute_delta(now, sample);
        let bound_bytes = settings.max_apply_lag_bytes.max(1) as f64;
        self.update_estimates(&delta, sample, settings);
        let ingest_rate = self.load.get_ingest_rate();
        let slack_bytes = (ingest_rate * SLACK_SECONDS
            + self.undurable_bytes.get_ratio().unwrap_or(0.0))
        .min(MAX_SLACK_FRACTION * bound_bytes);
        let log_end = sample.get_requested_log_end() + slack_bytes as u64;
        let backlog = Backlog { points, replayed: sample.replayed, log_end, bound_bytes };

        let peak_lag = backlog.predict_peak_lag();
        let lag = backlog.get_lag(sample.replayed);
        let received_fraction = delta.received_bytes / bound_bytes;
        self.memory_forecast.add_sample(sample.record_memory_usage, received_fraction, lag);
        // At 1, the burst cannot be absorbed.
        let overrun =
            if self.load.exceeds_core() { 1.0 } else { self.memory_forecast.get_overrun() };
        let urgency = self.compute_urgency(&backlog, peak_lag).max(overrun);
        // Writers that wait do not show their rate.
        let are_writers_slowed = sample.next_append_bytes > 0;
        let current_rate =
            if are_writers_slowed { ingest_rate } else { self.load.get_current_rate() };
        let page_rate = self.compute_page_rate(&backlog, urgency, current_rate, 0.0);
        let shortage = normalize_to_range(sample.memory_usage, SCARCE_MEMORY_USAGES);
        let memory_page_rate =
            ingest_rate * backlog.get_mean_density() * shortage / (1.0 - shortage).max(1e-3);
        let page_rate = page_rate.max(memory_page_rate);
        let is_slowing_writers = are_writers_slowed && self.write_limiter.is_active();
        self.read_guard.add_sample(&delta, page_rate, is_slowing_writers);
        let cost = self.cpu_seconds_per_page.get_ratio().unwrap_or(0.0);
        let inputs = HeadroomInputs {
            load: &self.load,
            max_burst_seconds: self.age_limit.get_young_seconds(),
            urgency,
            recovery_page_rate: self.compute_page_rate(
                &backlog,
                urgency,
                ingest_rate,
                self.load.get_recovery_rate(),
            ),
            cpu_seconds_per_page: cost,
            late_read_fraction: self.read_guard.get_late_fraction(),
        };
        let page_rate =
            page_rate.max(self.headroom_pacer.compute_page_rate(&delta, &backlog, &inputs));

        let replay_up_to =
            backlog.get_position(DUE_LAG_FRACTION).max(self.age_limit.get_due_position());
        let is_saturated = (self.add_page_credit(&delta, page_rate) && !points.is_empty())
            || sample.replayed < replay_up_to.min(sample.received);
        let max_peak_lag =
            if are_writers_slowed { DUE_LAG_FRACTION } else { LIMITING_LAG_FRACTION };
        let is_overloaded = is_saturated && peak_lag > max_peak_lag;
        self.overloaded_seconds =
            if is_overloaded { self.overloaded_seconds + delta.seconds } else { 0.0 };
        let may_limit =
            (is_saturated && overrun >= 1.0) || self.overloaded_seconds > LIMITING_SECONDS;
        let write_limit =
            self.write_limiter.compute_limit(&delta, sample, &backlog, ingest_rate, may_limit);
        let absorbed_burst = self.load.get_burst().filter(|_| urgency <= 0.0);
        let plan = ReplayPlan {
            max_neighbor_position: absorbed_burst.map_or(Position::MAX, |burst| burst.start),
            disk_queue_delay: compute_disk_queue_delay(lag, sample.write_buffer_usage),
            allows_spilling: self.spill_guard.allows_spilling(),
            write_limit,
            ..ReplayPlan::UNLIMITED
        };
        if shortage >= 1.0 || self.spill_guard.needs_replay() {
            return plan;
        }
        if let Some(page_credit) = self.read_guard.get_page_credit()
            && (write_limit.is_some() || is_saturated || page_credit < self.page_credit as u64)
        {
            return ReplayPlan {
                replay_up_to: backlog.get_position(OVERDUE_LAG_FRACTION),
                max_oldest_replay_count: sample.oldest_replay_count + page_credit,
                ..plan
            };
        }
        if write_limit.is_some() {
            return plan;
        }
        // A cost estimate that is too low leaves credit unused, which raises the share.
        let budget_rate = page_rate + self.page_credit.max(0.0) * 4.0 / MAX_CREDIT_SECONDS;
        let cpu_share = if is_saturated { 1.0 } else { cost * budget_rate * BUDGET_MARGIN };
        ReplayPlan {
            replay_up_to,
            max_oldest_replay_count: sample.oldest_replay_count + self.page_credit as u64,
            cpu_share: cpu_share.clamp(MIN_CPU_SHARE, 1.0),
            ..plan
        }
    }
}

impl FeedbackPolicy {
    fn update_estimates(
        &mut self,
        delta: &SampleDelta,
        sample: &WorkerSample,
        settings: &ReplaySettings,
    ) {
        self.age_limit.add_sample(delta.seconds, sample, settings.max_record_age);
        self.load.add_sample(delta, sample, settings, self.age_limit.get_young_seconds());
        let age = delta.seconds / COST_FILTER_SECONDS;
        let undurable_bytes = sample.replayed.bytes_since(sample.applied) as f64;
        self.undurable_bytes.add_sample(undurable_bytes * delta.seconds, delta.seconds, age);
        if delta.oldest_replay_seconds > 0.0 {
            let SampleDelta { oldest_replay_seconds, oldest_replay_count, .. } = *delta;
            self.cpu_seconds_per_page.add_sample(oldest_replay_seconds, oldest_replay_count, age);
        }
        self.spill_guard.add_sample(delta);
    }

    /// Returns 0 while young pages may wait for the burst to end, and 1 once they need their pace.
    fn compute_urgency(&self, backlog: &Backlog, peak_lag: f64) -> f64 {
        let bound_count =
            self.load.get_ingest_rate() * self.age_limit.get_young_seconds() / backlog.bound_bytes;
        let unabsorbed_weight = normalize_to_range(bound_count, UNABSORBED_BOUND_COUNTS);
        // The pages from before a burst have their own pace, so only the burst must fit the bound.
        let absorbed_lag = self
            .load
            .get_burst()
            .map_or(peak_lag, |burst| backlog.get_lag(burst.start).min(peak_lag));
        let unabsorbed_lag = peak_lag + EARLY_START_LAG_FRACTION;
        let lag = absorbed_lag + unabsorbed_weight * (unabsorbed_lag - absorbed_lag);
        normalize_to_range(lag, STARTING_LAG_FRACTIONS)
    }

    /// Returns the pages a second that meet every deadline at the higher of the two log rates.
    /// For young pages, `ingest_rate` counts with `urgency`.
    fn compute_page_rate(
        &self,
        backlog: &Backlog,
        urgency: f64,
        ingest_rate: f64,
        recovery_rate: f64,
    ) -> f64 {
        let page_rates = backlog.points.iter().map(|&point @ (position, page_count)| {
            let density = backlog.compute_density(point, DUE_LAG_FRACTION);
            match self.age_limit.find_remaining_seconds(position) {
                Some(seconds) => {
                    (density * ingest_rate.max(recovery_rate)).max(page_count as f64 / seconds)
                }
                None => density * (ingest_rate * urgency).max(recovery_rate),
            }
        });
        let lag = backlog.get_lag(backlog.replayed);
        let [first_margin, steady_margin] = PACE_MARGINS;
        let margin = first_margin
            + (steady_margin - first_margin) * normalize_to_range(lag, SETTLING_LAG_FRACTIONS)
            + RESTORING_MARGIN * normalize_to_range(lag, RESTORING_LAG_FRACTIONS);
        page_rates.fold(0.0, f64::max) * margin
    }

    /// Returns whether replay cannot keep up with `page_rate`.
    fn add_page_credit(&mut self, delta: &SampleDelta, page_rate: f64) -> bool {
        let credit = self.page_credit - delta.oldest_replay_count;
        let max_credit = 1.0 + page_rate * MAX_CREDIT_SECONDS.max(delta.seconds);
        self.page_credit = (credit + page_rate * delta.seconds).clamp(MIN_PAGE_CREDIT, max_credit);
        credit >= 1.0 && self.page_credit >= max_credit
    }
}
