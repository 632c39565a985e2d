//! The default policy. It moves a cursor through the log, and oldest-first replay follows it.
//!
//! The cursor's speed is the smoothed ingest rate times a gain that depends on the backlog. Both
//! are in log bytes, so an error in a cost estimate cannot move the lag. The measured cost only
//! turns that speed into a CPU budget, which spreads the work between updates.
//! docs/controller.md has the stability argument.

mod age_limit;
mod disk_budget;
mod overload;
mod read_guard;

use std::ops::Range;
use std::time::Duration;

use surgepage_format::Position;

use self::age_limit::AgeLimit;
use self::disk_budget::compute_disk_queue_delay;
use self::overload::OverloadLimiter;
use self::read_guard::ReadGuard;
use super::ReplayPolicy;
use crate::filter::SmoothedRatio;
use crate::pushback::THROTTLE_FRACTION;
use crate::replay::sample::{SampleDelta, SampleHistory};
use crate::replay::{ReplayPlan, ReplaySettings, WorkerSample};

/// The backlog, as a fraction of its bound, at which replay matches ingest. The part below buys
/// write combining, and the part above absorbs surges.
const SETPOINT: f64 = 0.5;

/// The backlog from which replay is unlimited, so that writers are never throttled by a budget.
const DEADLINE: f64 = 1.0 - THROTTLE_FRACTION;

/// The range of pinned memory usage that counts as a backlog of 0 to [`DEADLINE`]. Most pinned
/// memory is the index, which replay cannot free, so only a shortage counts.
const SCARCE_MEMORY_USAGE: Range<f64> = 0.5..0.7;

/// The factor on the gain after a recent peak at [`DEADLINE`]. It frees headroom between slow pulses.
const MAX_PEAK_FACTOR: f64 = 4.0;

/// The ingest filter's time constant, as a fraction of the bound or of the maximum record age.
const INGEST_FILTER_FRACTION: f64 = 0.125;

const COST_FILTER_SECONDS: f64 = 0.5;

/// The CPU budget exceeds the predicted need by this factor, since cost varies along the log.
const BUDGET_MARGIN: f64 = 1.5;

/// The CPU budget allows replay to reach the cursor in this time.
const CATCH_UP_SECONDS: f64 = 0.025;

/// The smallest budget while there is work. It lets replay measure its cost.
const MIN_CPU_SHARE: f64 = 0.02;

#[derive(Default)]
pub(super) struct FeedbackPolicy {
    samples: SampleHistory,
    ingest_rate: SmoothedRatio,
    /// The mean of replayed - applied, which hides the steps in which images become durable.
    undurable_bytes: SmoothedRatio,
    cpu_seconds_per_byte: SmoothedRatio,
    age_limit: AgeLimit,
    read_guard: ReadGuard,
    overload_limiter: OverloadLimiter,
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
        let lag_bytes = sample.get_requested_log_end().bytes_since(sample.replayed) as f64
            + self.undurable_bytes.get_ratio().unwrap_or(0.0);
        let lag_fraction = lag_bytes / settings.max_apply_lag_bytes.max(1) as f64;
        let backlog = lag_fraction
            .max(sample.record_memory_usage)
            .max(DEADLINE * normalize_to_range(sample.memory_usage, SCARCE_MEMORY_USAGE));
        self.update_estimates(&delta, sample, settings);
        self.peak_backlog = self.peak_backlog.max(backlog.min(1.0));
        self.read_guard.add_sample(&delta);

        // A steady backlog is its own peak, so this factor does not oppose the read guard.
        let swing = self.peak_backlog - backlog.max(SETPOINT);
        let peak_factor =
            1.0 + (MAX_PEAK_FACTOR - 1.0) * normalize_to_range(swing, 0.0..DEADLINE - SETPOINT);
        let gain = peak_factor * self.read_guard.get_pace_factor() * compute_gain(backlog);
        let age_pace = self.age_limit.compute_pace(now, sample, settings.max_record_age);
        let disk_queue_delay = compute_disk_queue_delay(backlog, sample.write_buffer_usage);
        let write_limit = self.overload_limiter.compute_limit(&delta, sample, settings);
        if gain.is_infinite() || write_limit.is_some() {
            self.cursor = sample.replayed;
            return ReplayPlan { disk_queue_delay, write_limit, ..ReplayPlan::UNLIMITED };
        }
        let pace = (gain * self.ingest_rate.get_ratio().unwrap_or(0.0)).max(age_pace);
        self.advance_cursor(sample, pace, delta.seconds);
        ReplayPlan {
            replay_up_to: self.cursor,
            cpu_share: self.compute_cpu_share(sample, pace),
            disk_queue_delay,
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
        // Memory may hold less log than the lag bound allows.
        let pending_bytes = sample.received.bytes_since(sample.applied).max(1) as f64;
        let bound_bytes = (settings.max_apply_lag_bytes.max(1) as f64)
            .min(pending_bytes / sample.record_memory_usage);
        let age = (delta.received_bytes / bound_bytes)
            .max(delta.seconds / settings.max_record_age.as_secs_f64());
        self.peak_backlog *= (-age).exp();

        let age = age / INGEST_FILTER_FRACTION;
        self.ingest_rate.add_sample(delta.received_bytes, delta.seconds, age);

        let age = age.max(delta.seconds / COST_FILTER_SECONDS);
        let undurable_bytes = sample.replayed.bytes_since(sample.applied) as f64;
        self.undurable_bytes.add_sample(undurable_bytes * delta.seconds, delta.seconds, age);
        self.cpu_seconds_per_byte.add_sample(
            delta.oldest_replay_seconds,
            delta.replayed_bytes,
            age,
        );
        if sample.applied == sample.received {
            // A load that has ended, such as an import, predicts nothing about the next one.
            (self.ingest_rate, self.peak_backlog) = Default::default();
        }
    }

    /// A cost estimate that is too low leaves replay behind the cursor, which raises the share.
    fn compute_cpu_share(&self, sample: &WorkerSample, pace: f64) -> f64 {
        let lead_bytes = self.cursor.bytes_since(sample.replayed) as f64;
        let is_trailing = lead_bytes > 0.0 && lead_bytes >= pace * Self::MAX_CURSOR_LEAD_SECONDS;
        let pace = pace.max(lead_bytes / CATCH_UP_SECONDS);
        let cost = self.cpu_seconds_per_byte.get_ratio().filter(|_| !is_trailing);
        cost.map_or(1.0, |cost| (cost * pace * BUDGET_MARGIN).clamp(MIN_CPU_SHARE, 1.0))
    }

    fn advance_cursor(&mut self, sample: &WorkerSample, pace: f64, seconds: f64) {
        let to_bytes = |seconds: f64| (pace * seconds).ceil() as u64;
        let lead_limit = sample.replayed + to_bytes(seconds.max(Self::MAX_CURSOR_LEAD_SECONDS));
        let cursor = self.cursor.max(sample.replayed) + to_bytes(seconds);
        self.cursor = cursor.min(lead_limit).min(sample.received);
    }
}

/// Returns the ratio of replay speed to ingest speed. It increases with `backlog`, and is infinite
/// from [`DEADLINE`] on, so no factor on it can cause pushback.
fn compute_gain(backlog: f64) -> f64 {
    if backlog <= SETPOINT {
        backlog / SETPOINT
    } else {
        (DEADLINE - SETPOINT) / (DEADLINE - backlog).max(0.0)
    }
}

/// Maps `range` linearly to 0..1, and clamps values outside it.
fn normalize_to_range(value: f64, range: Range<f64>) -> f64 {
    ((value - range.start) / (range.end - range.start)).clamp(0.0, 1.0)
}
