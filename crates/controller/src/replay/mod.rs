//! Replay control in a page server worker.
//!
//! The worker passes a [`WorkerSample`] to [`ReplayController::update_plan`] every
//! [`UPDATE_INTERVAL`], follows the resulting [`ReplayPlan`], and asks
//! [`ReplayController::get_wait_time`] before each quantum of oldest-first replay. Urgent replay is
//! outside the budget.

mod limits;
mod policy;
mod sample;
mod saturation;
mod settings;
mod spare_slots;

use std::ops::Range;
use std::time::Duration;

use surgepage_format::Position;
use surgepage_protocol::control::overrides::ActiveOverrides;
use surgepage_protocol::control::page_server::WorkerLoad;
use surgepage_protocol::control::progress::ResourceLimit;

use self::limits::LimitEstimator;
pub use self::limits::MIN_THROTTLED_OVERDUE_TIME;
pub use self::policy::interface::{CHAIN_LIMIT, ReplayPolicy};
pub use self::policy::{PolicyError, compute_quiet_wait_seconds, parse_policy};
use self::sample::SampleHistory;
pub use self::sample::{
    BACKLOG_POINT_COUNT, BacklogPoint, ReadWaitCounts, SLOW_READ_THRESHOLD, WorkerSample,
};
use self::saturation::SaturationGuard;
pub use self::settings::ReplaySettings;
use self::spare_slots::SpareSlotEstimator;
use crate::filter::normalize_to_range;
use crate::token_bucket::TokenBucket;

/// The lag, as a fraction of the bound, at which the default policy settles in a long burst.
pub const STEADY_LAG_FRACTION: f64 = 0.85;

/// The lag from which snapshots wait. Only a worker at its capacity reaches it.
const MAX_SNAPSHOT_LAG_FRACTION: f64 = 0.9;

/// The share of the core that a snapshot may use.
const SNAPSHOT_CPU_SHARE: f64 = 0.1;

/// The lags with a pressure of 0 and 100. They lie between the steady lag and pushback.
const PRESSURE_LAG_FRACTIONS: Range<f64> = 0.88..0.94;

/// The additional pressure of a full core. It moves reads before the lag has grown.
const SATURATED_PRESSURE: f64 = 100.0;

/// A full core adds up to this much over these lags, so that cores with slack take its reads before
/// it limits writers, which it does from the steady lag.
const SLACK_PRESSURE: f64 = 60.0;
const SLACK_LAG_FRACTIONS: Range<f64> = 0.55..STEADY_LAG_FRACTION;

/// Each change of pressure is a message to every client.
const PRESSURE_STEP: u8 = 10;

/// How often a worker with pending records updates its plan. Longer gaps are allowed.
pub const UPDATE_INTERVAL: Duration = Duration::from_millis(10);

/// The applied position crosses the bound in at least this many steps.
pub const COMMITS_PER_LAG_BOUND: u64 = 64;

/// How much unused budget accumulates. It covers the grain of the worker's timer.
const BURST_DURATION: Duration = Duration::from_millis(4);

/// What a worker does until the next update.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct ReplayPlan {
    /// A chain that costs more than this joins the urgent queue. `None` disables the limit.
    pub chain_limit: Option<Duration>,
    /// Oldest-first replay takes pages that have a pending record at or before this position.
    pub replay_up_to: Position,
    /// It also takes any page while [`WorkerSample::oldest_replay_count`] is below this.
    pub max_oldest_replay_count: u64,
    /// A page is replayed along with its neighbor on disk only if it has a pending record up to here.
    pub max_neighbor_position: Position,
    /// The share of the core that oldest-first replay may use. 1 means no limit.
    pub cpu_share: f64,
    /// The queueing that background requests may add at the device.
    pub disk_queue_delay: Duration,
    /// Whether pending records may leave memory without being replayed.
    pub allows_spilling: bool,
    /// Whether oldest-first replay runs before reads that are ready, as long as it has budget.
    pub is_ahead_of_reads: bool,
    /// The policy's own limit on writers. Replay has no budget while there is one.
    pub write_limit: Option<ResourceLimit>,
}

impl ReplayPlan {
    /// Returns the position up to which oldest-first replay may take its next page.
    pub fn get_max_position(&self, oldest_replay_count: u64) -> Position {
        if oldest_replay_count < self.max_oldest_replay_count {
            Position::MAX
        } else {
            self.replay_up_to
        }
    }
}

/// One worker's policy, with the token bucket that enforces its CPU budget.
pub struct ReplayController {
    policy: Box<dyn ReplayPolicy>,
    /// The bounds in force, which follow the overrides.
    settings: ReplaySettings,
    configured_max_apply_lag_bytes: u64,
    overrides: ActiveOverrides,
    previous_applied: Position,
    plan: ReplayPlan,
    cpu_bucket: TokenBucket,
    samples: SampleHistory,
    limit_estimator: LimitEstimator,
    spare_slots: SpareSlotEstimator,
    saturation_guard: SaturationGuard,
}

impl ReplayController {
    /// Creates a controller. Call [`Self::update_plan`] before following its plan.
    pub fn new(policy: Box<dyn ReplayPolicy>, settings: ReplaySettings) -> Self {
        Self {
            policy,
            settings,
            configured_max_apply_lag_bytes: settings.max_apply_lag_bytes,
            overrides: ActiveOverrides::default(),
            previous_applied: Position::MAX,
            plan: ReplayPlan::UNLIMITED,
            cpu_bucket: TokenBucket::new(BURST_DURATION),
            samples: SampleHistory::default(),
            limit_estimator: LimitEstimator::default(),
            spare_slots: SpareSlotEstimator::default(),
            saturation_guard: SaturationGuard::default(),
        }
    }

    /// Takes new measurements and returns the new plan. `backlog` is in ascending order.
    pub fn update_plan(
        &mut self,
        now: Duration,
        sample: &WorkerSample,
        backlog: &[BacklogPoint],
    ) -> ReplayPlan {
        let delta = self.samples.compute_delta(now, sample);
        self.limit_estimator.add_sample(&delta);
        self.spare_slots.add_sample(&delta);
        self.saturation_guard.add_sample(&delta, sample, self.compute_lag_fraction(sample));
        self.update_lag_bound(sample);
        self.plan = self.policy.compute_plan(now, sample, backlog, &self.settings);
        if self.overrides.is_draining_backlog {
            self.plan.replay_up_to = Position::MAX;
            self.plan.cpu_share = 1.0;
        }
        if let Some(max_share) = self.overrides.max_replay_share {
            self.plan.cpu_share = self.plan.cpu_share.min(max_share);
            self.plan.write_limit = None;
        }
        let cpu_share = self.plan.cpu_share;
        self.cpu_bucket.set_rate(now, if cpu_share < 1.0 { cpu_share } else { f64::INFINITY });
        self.plan
    }

    /// Takes the live controls of a progress reply. They apply from the next update.
    pub fn set_overrides(&mut self, overrides: ActiveOverrides) {
        self.overrides = overrides;
    }

    fn compute_lag_fraction(&self, sample: &WorkerSample) -> f64 {
        sample.saved.bytes_since(sample.replayed) as f64
            / self.settings.max_apply_lag_bytes.max(1) as f64
    }

    /// Returns the load by which clients divide their reads among the copies of a shard.
    pub fn compute_load(&self, sample: &WorkerSample) -> WorkerLoad {
        let lag_fraction = self.compute_lag_fraction(sample);
        let Range { start, end } = PRESSURE_LAG_FRACTIONS;
        let lag_pressure = (100.0 * (lag_fraction - start) / (end - start)).max(0.0);
        let core_pressure = SATURATED_PRESSURE
            + SLACK_PRESSURE * normalize_to_range(lag_fraction, SLACK_LAG_FRACTIONS);
        let pressure =
            (lag_pressure + core_pressure * self.saturation_guard.get_saturation()) as u8;
        WorkerLoad { pressure: pressure - pressure % PRESSURE_STEP }
    }

    /// Returns the free image slots that the store may keep, as a fraction of the used ones.
    pub fn compute_spare_slot_fraction(&self, sample: &WorkerSample) -> f64 {
        self.spare_slots.compute_fraction(sample.disk_usage)
    }

    /// Returns whether replay is keeping up, so that a snapshot may share the disk and the core.
    pub fn allows_snapshot(&self, sample: &WorkerSample) -> bool {
        let max_lag_bytes = self.settings.max_apply_lag_bytes as f64 * MAX_SNAPSHOT_LAG_FRACTION;
        sample.saved.bytes_since(sample.applied) < max_lag_bytes as u64
            && self.plan.cpu_share > 0.0
            && self.plan.write_limit.is_none()
    }

    /// Returns the pause that keeps a snapshot within its share, after it has used `cpu_time`.
    pub fn compute_snapshot_pause(&self, cpu_time: Duration) -> Duration {
        let max_share = self.overrides.max_replay_share.unwrap_or(1.0) / 2.0;
        cpu_time.div_f64(max_share.clamp(1e-3, SNAPSHOT_CPU_SHARE))
    }

    /// Returns the lag bound in force.
    pub fn get_max_apply_lag_bytes(&self) -> u64 {
        self.settings.max_apply_lag_bytes
    }

    /// Returns the current plan.
    pub fn get_plan(&self) -> &ReplayPlan {
        &self.plan
    }

    /// Returns the time until the budget allows a quantum of oldest-first replay, or zero.
    pub fn get_wait_time(&self, now: Duration) -> Duration {
        self.cpu_bucket.get_wait_time(now)
    }

    /// Charges a finished quantum of oldest-first replay to the budget.
    pub fn charge_quantum(&mut self, now: Duration, cpu_time: Duration) {
        self.cpu_bucket.charge_tokens(now, cpu_time.as_secs_f64());
    }

    /// Returns the limits for a progress report.
    pub fn compute_limits(&self, sample: &WorkerSample) -> Vec<ResourceLimit> {
        let mut limits = self.limit_estimator.compute_limits(sample, &self.settings);
        let rate_limits = [self.plan.write_limit, self.saturation_guard.get_write_limit()];
        limits.extend(rate_limits.into_iter().flatten().min_by_key(|limit| limit.position_limit));
        limits
    }

    /// Returns the position past which the worker must not index the log.
    pub fn get_fetch_limit(&self, applied: Position) -> Position {
        applied + self.settings.max_apply_lag_bytes
    }

    /// A higher bound applies at once. A lower one follows the lag down, since a bound below the
    /// lag would stop writers until the whole difference is replayed.
    fn update_lag_bound(&mut self, sample: &WorkerSample) {
        let target_bytes =
            self.overrides.max_apply_lag_bytes.unwrap_or(self.configured_max_apply_lag_bytes);
        let applied_bytes = sample.applied.bytes_since(self.previous_applied);
        self.previous_applied = sample.applied;
        // Under overload the lag does not fall by itself, so a quarter of the progress goes to the bound.
        let reduced_bytes = self.settings.max_apply_lag_bytes.saturating_sub(applied_bytes / 4);
        let unthrottled_bytes = sample.saved.bytes_since(sample.applied) / 7 * 8;
        self.settings.max_apply_lag_bytes = reduced_bytes.min(unthrottled_bytes).max(target_bytes);
    }
}
