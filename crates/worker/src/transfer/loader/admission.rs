//! Decides whether a worker has the capacity, disk space and memory for more shards.

use std::time::{Duration, Instant};

use surgepage_protocol::control::archive::PlacementStatus;

use crate::transfer::step::{StepContext, TransferError};

/// A deferral is reported until batches have been admitted for this long.
const DEFERRAL_REPORT_DURATION: Duration = Duration::from_secs(4);

/// A serving worker starts no load from the first disk usage on, and cancels one at the second, so
/// that new shards do not stop its writers.
pub(in crate::transfer) const MAX_ADMISSION_DISK_USAGE: f64 = 0.98;
const MAX_LOAD_DISK_USAGE: f64 = 0.99;

/// The same for memory, of which writers are throttled from the first usage on.
const MAX_ADMISSION_MEMORY_USAGE: f64 = 0.75;
const MAX_LOAD_MEMORY_USAGE: f64 = 0.85;

/// How long a serving worker waits after it has cancelled a load for lack of disk space or memory.
const SHORTAGE_RETRY_INTERVAL: Duration = Duration::from_secs(5);

/// The cause of a deferral for lack of disk space.
pub(crate) const DISK_SPACE: &str = "disk space";

/// The cause of a deferral for lack of memory.
pub(crate) const MEMORY: &str = "memory";

#[derive(Default)]
pub(super) struct LoadAdmission {
    /// When a batch last had to wait, and for which resource.
    pub deferral: Option<(Instant, &'static str)>,
    /// Whether the current load may use all disk space and memory.
    is_urgent: bool,
    disk_full_retry_time: Option<Instant>,
    memory_full_retry_time: Option<Instant>,
}

impl LoadAdmission {
    /// Returns how many shards the next batch may have, or `None` if it must wait.
    ///
    /// A worker that serves nothing limits no writer, and failed reads are worse than slow writers.
    pub fn admit_shards(
        &mut self,
        placement: Option<&PlacementStatus>,
        StepContext { state, admission, is_memory_exhausted, now, .. }: &StepContext,
    ) -> Option<usize> {
        self.deferral.take_if(|(time, _)| *now - *time >= DEFERRAL_REPORT_DURATION);
        self.is_urgent = !state.is_serving()
            || state.assignment.shards.serving.is_empty()
            || placement.is_some_and(|status| status.unavailable_shard_count > 0);
        let budget = state.disk_space.budget;
        let is_memory_scarce = state.store.compute_memory_usage() >= MAX_ADMISSION_MEMORY_USAGE;
        let result = if Some(*now) < self.memory_full_retry_time
            || is_memory_exhausted(state)
            || (is_memory_scarce && !self.is_urgent)
        {
            Err(MEMORY)
        } else if self.is_urgent && !budget.is_exhausted() {
            Ok(usize::MAX)
        } else if budget.usage >= MAX_ADMISSION_DISK_USAGE || Some(*now) < self.disk_full_retry_time
        {
            Err(DISK_SPACE)
        } else {
            admission.count_admissible_shards(state.assignment.get_ready_count())
        };
        if let Err(resource) = result {
            self.deferral = Some((*now, resource));
        }
        result.ok()
    }

    /// Fails if the current load must be cancelled.
    pub fn check_space(
        &self,
        StepContext { state, is_memory_exhausted, .. }: &StepContext,
    ) -> Result<(), TransferError> {
        if state.disk_space.budget.usage >= if self.is_urgent { 1.0 } else { MAX_LOAD_DISK_USAGE } {
            Err(TransferError::DiskFull)
        } else if (!self.is_urgent && state.store.compute_memory_usage() >= MAX_LOAD_MEMORY_USAGE)
            || is_memory_exhausted(state)
        {
            Err(TransferError::MemoryFull)
        } else {
            Ok(())
        }
    }

    /// Returns whether `error` is a shortage, which defers the next batch.
    pub fn record_failure(&mut self, error: &TransferError, now: Instant) -> bool {
        let retry_time = match error {
            TransferError::DiskFull => &mut self.disk_full_retry_time,
            TransferError::MemoryFull => &mut self.memory_full_retry_time,
            _ => return false,
        };
        *retry_time = Some(now + SHORTAGE_RETRY_INTERVAL);
        true
    }
}
