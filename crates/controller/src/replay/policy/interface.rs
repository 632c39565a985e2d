//! What every replay policy implements and shares.

use std::time::Duration;

use crate::replay::settings::ReplaySettings;
use crate::replay::{BacklogPoint, ReplayPlan, WorkerSample};

/// The replay time that a chain may cost a reader.
pub const CHAIN_LIMIT: Duration = Duration::from_micros(250);

/// The queueing that background requests add at the device, unless a policy changes it.
pub(super) const DISK_QUEUE_DELAY: Duration = Duration::from_micros(500);

/// A deterministic function from a worker's measurements to its replay plan.
pub trait ReplayPolicy: Send {
    /// Takes the next sample. `now` never decreases, and may advance by any amount.
    fn compute_plan(
        &mut self,
        now: Duration,
        sample: &WorkerSample,
        backlog: &[BacklogPoint],
        settings: &ReplaySettings,
    ) -> ReplayPlan;
}
