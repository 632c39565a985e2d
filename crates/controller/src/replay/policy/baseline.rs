//! The baseline policies. They exist for comparison: journal/measurements/policy-comparison.md has
//! their results.

use std::time::Duration;

use surgepage_format::Position;

use super::interface::{CHAIN_LIMIT, ReplayPolicy};
use crate::replay::sample::SampleHistory;
use crate::replay::settings::ReplaySettings;
use crate::replay::{BacklogPoint, ReadWaitCounts, ReplayPlan, WorkerSample};

/// `idle`, `eager` and `fixed:SHARE`: a plan that ignores every measurement.
pub(super) struct ConstantPolicy(pub ReplayPlan);

impl ConstantPolicy {
    pub fn with_share_ahead_of_reads(cpu_share: f64) -> Self {
        Self(ReplayPlan { cpu_share, is_ahead_of_reads: true, ..ReplayPlan::UNLIMITED })
    }
}

impl ReplayPolicy for ConstantPolicy {
    fn compute_plan(
        &mut self,
        _: Duration,
        _: &WorkerSample,
        _: &[BacklogPoint],
        _: &ReplaySettings,
    ) -> ReplayPlan {
        self.0
    }
}

/// `age` and `lazy`: replays a page, behind reads, once its oldest record is far enough behind.
pub(super) struct AgePolicy {
    /// That distance, as a fraction of the bound.
    lag_fraction: f64,
    chain_limit: Option<Duration>,
}

impl AgePolicy {
    /// Leaves all replay to readers, except what keeps writers from being throttled.
    pub const LAZY: Self = Self { lag_fraction: 0.75, chain_limit: None };

    pub fn new(lag_fraction: f64) -> Self {
        Self { lag_fraction, chain_limit: Some(CHAIN_LIMIT) }
    }
}

impl ReplayPolicy for AgePolicy {
    fn compute_plan(
        &mut self,
        _: Duration,
        sample: &WorkerSample,
        _: &[BacklogPoint],
        settings: &ReplaySettings,
    ) -> ReplayPlan {
        let lag_bytes = (settings.max_apply_lag_bytes as f64 * self.lag_fraction) as u64;
        let replay_up_to = Position(sample.get_requested_log_end().0.saturating_sub(lag_bytes));
        ReplayPlan { chain_limit: self.chain_limit, replay_up_to, ..ReplayPlan::UNLIMITED }
    }
}

/// `weighted`: a share ahead of reads that is a weighted sum of raw 200 ms samples.
#[derive(Default)]
pub(super) struct WeightedPolicy {
    samples: SampleHistory,
    next_sample_time: Duration,
    peak_ingest_rate: f64,
    cpu_share: f64,
}

impl WeightedPolicy {
    const SAMPLE_INTERVAL: Duration = Duration::from_millis(200);
    // The best of the weights in journal/design/control/replay-controller.md.
    const INGEST_WEIGHT: f64 = 0.1;
    const LAG_WEIGHT: f64 = 0.5;
    const WAIT_WEIGHT: f64 = -0.1;
    const MIN_CPU_SHARE: f64 = 0.02;
    /// The fraction of reads that waited at which their term saturates.
    const SATURATING_WAIT_FRACTION: f64 = 0.1;
    /// The peak decays by this factor with each sample, so that a bulk load is forgotten.
    const PEAK_DECAY: f64 = 0.95;
}

impl ReplayPolicy for WeightedPolicy {
    fn compute_plan(
        &mut self,
        now: Duration,
        sample: &WorkerSample,
        _: &[BacklogPoint],
        settings: &ReplaySettings,
    ) -> ReplayPlan {
        if now >= self.next_sample_time {
            self.next_sample_time = now + Self::SAMPLE_INTERVAL;
            let delta = self.samples.compute_delta(now, sample);
            let ingest_rate =
                delta.received_bytes / delta.seconds.max(Self::SAMPLE_INTERVAL.as_secs_f64());
            self.peak_ingest_rate = (self.peak_ingest_rate * Self::PEAK_DECAY).max(ingest_rate);
            let lag_fraction = sample.saved.bytes_since(sample.applied) as f64
                / settings.max_apply_lag_bytes as f64;
            let ReadWaitCounts { position, chain, disk, cpu } = delta.read_waits;
            let wait_fraction = (position + chain + disk + cpu) as f64 / delta.read_count.max(1.0);
            self.cpu_share = Self::INGEST_WEIGHT * ingest_rate / self.peak_ingest_rate.max(1.0)
                + Self::LAG_WEIGHT * lag_fraction.min(1.0)
                + Self::WAIT_WEIGHT * (wait_fraction / Self::SATURATING_WAIT_FRACTION).min(1.0);
        }
        ConstantPolicy::with_share_ahead_of_reads(self.cpu_share.max(Self::MIN_CPU_SHARE)).0
    }
}
