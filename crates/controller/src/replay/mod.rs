//! Replay control in a page server worker.
//!
//! The worker passes a [`WorkerSample`] to [`ReplayController::update_plan`] every
//! [`UPDATE_INTERVAL`], follows the resulting [`ReplayPlan`], and asks
//! [`ReplayController::get_wait_time`] before each quantum of oldest-first replay. Urgent replay is
//! outside the budget.

mod limits;
mod policy;
mod sample;

use std::ops::Range;
use std::time::Duration;

use surgepage_format::Position;
use surgepage_protocol::control::overrides::ActiveOverrides;
use surgepage_protocol::control::page_server::WorkerLoad;
use surgepage_protocol::control::progress::ResourceLimit;

use self::limits::LimitEstimator;
pub use self::policy::{CHAIN_LIMIT, PolicyError, ReplayPolicy, parse_policy};
pub use self::sample::{ReadWaitCounts, SLOW_READ_THRESHOLD, WorkerSample};
use crate::token_bucket::TokenBucket;

/// The lags, as fractions of the bound, with a pressure of 0 and 100. They lie between the feedback
/// policy's setpoint and the start of pushback.
const PRESSURE_LAG_FRACTIONS: Range<f64> = 0.55..0.72;

/// Each change of pressure is a message to every client.
const PRESSURE_STEP: u8 = 5;

/// How often a worker with pending records updates its plan. Longer gaps are allowed.
pub const UPDATE_INTERVAL: Duration = Duration::from_millis(10);

/// How much unused budget accumulates. It covers the grain of the worker's timer.
const BURST_DURATION: Duration = Duration::from_millis(4);

/// The bounds that a policy must keep.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct ReplaySettings {
    /// The bound on saved - applied.
    pub max_apply_lag_bytes: u64,
    /// How long a record may stay pending when there is capacity to apply it.
    pub max_record_age: Duration,
}

/// What a worker does until the next update.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct ReplayPlan {
    /// A chain that costs more than this joins the urgent queue. `None` disables the limit.
    pub chain_limit: Option<Duration>,
    /// Oldest-first replay takes pages that have a pending record at or before this position.
    pub replay_up_to: Position,
    /// The share of the core that oldest-first replay may use. 1 means no limit.
    pub cpu_share: f64,
    /// The queueing that background requests may add at the device.
    pub disk_queue_delay: Duration,
    /// Whether oldest-first replay runs before reads that are ready, as long as it has budget.
    pub is_ahead_of_reads: bool,
    /// The policy's own limit on writers. Replay has no budget while there is one.
    pub write_limit: Option<ResourceLimit>,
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
    limit_estimator: LimitEstimator,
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
            limit_estimator: LimitEstimator::default(),
        }
    }

    /// Takes new measurements and returns the new plan.
    pub fn update_plan(&mut self, now: Duration, sample: &WorkerSample) -> ReplayPlan {
        self.limit_estimator.add_sample(now, sample);
        self.update_lag_bound(sample);
        self.plan = self.policy.compute_plan(now, sample, &self.settings);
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

    /// Returns the load by which clients divide their reads among the copies of a shard.
    pub fn compute_load(&self, sample: &WorkerSample) -> WorkerLoad {
        let lag_fraction = sample.saved.bytes_since(sample.replayed) as f64
            / self.settings.max_apply_lag_bytes.max(1) as f64;
        let Range { start, end } = PRESSURE_LAG_FRACTIONS;
        let pressure = (100.0 * (lag_fraction - start) / (end - start)) as u8;
        WorkerLoad { pressure: pressure - pressure % PRESSURE_STEP }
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
        limits.extend(self.plan.write_limit);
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
        let unthrottled_bytes = sample.saved.bytes_since(sample.applied) / 2 * 3;
        self.settings.max_apply_lag_bytes = reduced_bytes.min(unthrottled_bytes).max(target_bytes);
    }
}
