//! The default policy. It moves a cursor through the log, and oldest-first replay follows it.
//!
//! The cursor's speed is the smoothed ingest rate times a gain that depends on the backlog. Both
//! are in log bytes, so an error in a cost estimate cannot move the lag. Measured costs only turn
//! that speed into CPU and disk budgets, which spread the work between updates.
//! docs/controller.md has the stability argument.

mod age_limit;
mod read_guard;

use std::time::Duration;

use surgepage_format::Position;

use self::age_limit::AgeLimit;
use self::read_guard::ReadGuard;
use super::ReplayPolicy;
use crate::filter::SmoothedRatio;
use crate::replay::sample::{SampleDelta, SampleHistory};
use crate::replay::{ReplayPlan, ReplaySettings, WorkerSample};

/// The backlog, as a fraction of its bound, at which replay matches ingest. The part below buys
/// write combining, and the part above absorbs surges.
const SETPOINT: f64 = 0.5;

/// The backlog at which replay is unlimited. It is below the start of writer throttling.
const DEADLINE: f64 = 0.7;

/// The factor on the gain after a recent peak at [`DEADLINE`]. It frees headroom between slow pulses.
const MAX_PEAK_FACTOR: f64 = 4.0;

/// The ingest filter's time constant, as a fraction of the bound or of the maximum record age.
const INGEST_FILTER_FRACTION: f64 = 0.125;

const COST_FILTER_SECONDS: f64 = 0.5;

/// The budgets exceed the predicted need by this factor, since cost varies along the log.
const BUDGET_MARGIN: f64 = 1.5;

/// The budgets allow replay to reach the cursor in this time.
const CATCH_UP_SECONDS: f64 = 0.025;

/// The smallest budgets while there is work. They let replay measure its cost.
const MIN_CPU_SHARE: f64 = 0.02;
const MIN_DISK_OPERATIONS_PER_SECOND: f64 = 200.0;

#[derive(Default)]
pub(super) struct FeedbackPolicy {
    samples: SampleHistory,
    ingest_rate: SmoothedRatio,
    /// The mean of replayed - applied, which hides the steps in which images become durable.
    undurable_bytes: SmoothedRatio,
    cpu_seconds_per_byte: SmoothedRatio,
    disk_operations_per_byte: SmoothedRatio,
    age_limit: AgeLimit,
    read_guard: ReadGuard,
    /// The recent maximum of the backlog.
    peak_backlog: f64,
    cursor: Position,
}

impl ReplayPolicy for FeedbackPolicy {
    fn compute_plan(
        &mut self,
        now: Duration,
        sample: &WorkerSample,
        settings: &ReplaySettings,
    ) -> ReplayPlan {
        let delta = self.samples.compute_delta(now, sample);
        self.update_estimates(&delta, sample, settings);
        if sample.applied == sample.received {
            // A load that has ended, such as an import, predicts nothing about the next one.
            (self.ingest_rate, self.peak_backlog) = Default::default();
        }
        let lag_bytes = sample.get_requested_log_end().bytes_since(sample.replayed) as f64
            + self.undurable_bytes.get_ratio().unwrap_or(0.0);
        // Most pinned memory is the index, which replay cannot free, so only a shortage counts.
        let memory_backlog = DEADLINE * (sample.memory_usage - SETPOINT) / (DEADLINE - SETPOINT);
        let backlog = (lag_bytes / settings.max_apply_lag_bytes as f64).max(memory_backlog);
        self.peak_backlog = self.peak_backlog.max(backlog);
        self.read_guard.add_sample(&delta);

        let excess = ((self.peak_backlog - SETPOINT) / (DEADLINE - SETPOINT)).clamp(0.0, 1.0);
        let peak_factor = 1.0 + (MAX_PEAK_FACTOR - 1.0) * excess;
        let gain = peak_factor * compute_gain(backlog, self.read_guard.get_pace_factor());
        let age_pace = self.age_limit.compute_pace(now, sample, settings.max_record_age);
        if gain.is_infinite() {
            self.cursor = sample.replayed;
            return ReplayPlan::UNLIMITED;
        }
        let pace = (gain * self.ingest_rate.get_ratio().unwrap_or(0.0)).max(age_pace);
        self.advance_cursor(sample, pace, delta.seconds);
        // A cost estimate that is too low leaves replay behind the cursor, which raises the budgets.
        let lead_bytes = self.cursor.bytes_since(sample.replayed) as f64;
        let is_trailing = lead_bytes > 0.0 && lead_bytes >= pace * Self::MAX_CURSOR_LEAD_SECONDS;
        let pace = pace.max(lead_bytes / CATCH_UP_SECONDS);
        let compute_budget = |cost: &SmoothedRatio| {
            cost.get_ratio()
                .filter(|_| !is_trailing)
                .map_or(f64::INFINITY, |cost| cost * pace * BUDGET_MARGIN)
        };
        ReplayPlan {
            replay_up_to: self.cursor,
            cpu_share: compute_budget(&self.cpu_seconds_per_byte).clamp(MIN_CPU_SHARE, 1.0),
            disk_operations_per_second: compute_budget(&self.disk_operations_per_byte)
                .max(MIN_DISK_OPERATIONS_PER_SECOND),
            ..ReplayPlan::UNLIMITED
        }
    }
}

impl FeedbackPolicy {
    /// The cursor leads replay by at most this much of its pace, so no debt accumulates.
    const MAX_CURSOR_LEAD_SECONDS: f64 = 0.2;

    fn update_estimates(
        &mut self,
        delta: &SampleDelta,
        sample: &WorkerSample,
        settings: &ReplaySettings,
    ) {
        let age = (delta.received_bytes / settings.max_apply_lag_bytes.max(1) as f64)
            .max(delta.seconds / settings.max_record_age.as_secs_f64());
        self.peak_backlog *= (-age).exp();

        let age = age / INGEST_FILTER_FRACTION;
        self.ingest_rate.add_sample(delta.received_bytes, delta.seconds, age);

        let age = age.max(delta.seconds / COST_FILTER_SECONDS);
        let undurable_bytes = sample.replayed.bytes_since(sample.applied) as f64;
        self.undurable_bytes.add_sample(undurable_bytes * delta.seconds, delta.seconds, age);
        let SampleDelta { oldest_replay_seconds, replay_disk_operations, replayed_bytes, .. } =
            *delta;
        self.cpu_seconds_per_byte.add_sample(oldest_replay_seconds, replayed_bytes, age);
        self.disk_operations_per_byte.add_sample(replay_disk_operations, replayed_bytes, age);
    }

    fn advance_cursor(&mut self, sample: &WorkerSample, pace: f64, seconds: f64) {
        let to_bytes = |seconds: f64| (pace * seconds).ceil() as u64;
        let lead_limit = sample.replayed + to_bytes(seconds.max(Self::MAX_CURSOR_LEAD_SECONDS));
        let cursor = self.cursor.max(sample.replayed) + to_bytes(seconds);
        self.cursor = cursor.min(lead_limit).min(sample.received);
    }
}

/// Returns the ratio of replay speed to ingest speed. It increases with `backlog`, and is infinite
/// from [`DEADLINE`] on whatever `pace_factor` is, so the read guard cannot cause pushback.
fn compute_gain(backlog: f64, pace_factor: f64) -> f64 {
    if backlog <= SETPOINT {
        pace_factor * backlog / SETPOINT
    } else if backlog < DEADLINE {
        pace_factor * (DEADLINE - SETPOINT) / (DEADLINE - backlog)
    } else {
        f64::INFINITY
    }
}
