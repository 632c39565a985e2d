//! Gives the shard loader and the page repairer their quanta, and measures the capacity for them.

use std::time::{Duration, Instant};

use surgepage_controller::transfer::{EndLoad, ShardAdmission, WorkTotals};
use surgepage_controller::utilization::{UtilizationMonitor, is_replay_behind};

use super::Worker;
use crate::host::Host;
use crate::state::SharedState;
use crate::transfer::StepContext;

/// How long one turn installs copied pages.
const TRANSFER_QUANTUM: Duration = Duration::from_micros(100);

/// The background requests that may wait for the disk while a transfer installs pages.
const MAX_BACKGROUND_BACKLOG: usize = 40;

pub(super) struct CapacityMonitor {
    pub admission: ShardAdmission,
    pub utilization: UtilizationMonitor,
    start: Instant,
    /// The time spent on replay and maintenance.
    pub background_time: Duration,
    transfer_time: Duration,
    lag_fraction: f64,
}

impl CapacityMonitor {
    pub fn new(now: Instant) -> Self {
        let (admission, utilization, background_time, transfer_time, lag_fraction) =
            Default::default();
        Self { admission, utilization, start: now, background_time, transfer_time, lag_fraction }
    }
}

impl<H: Host> Worker<H> {
    /// Returns whether the disk has caught up with background work, so that a transfer adds to
    /// neither the apply lag nor the writes that pause ingest.
    pub(super) fn can_install_pages(&self) -> bool {
        self.state.store.has_room_for_writes()
            && !self.state.disk_space.budget.is_exhausted()
            && self.io.host.get_background_backlog() < MAX_BACKGROUND_BACKLOG
    }

    /// Steps every kind of transfer. Returns the end time, if they had work.
    pub(super) fn run_transfer_quantum(&mut self, start: Instant) -> Option<Instant> {
        let (can_install_pages, mut end) = (self.can_install_pages(), None);
        let (admission, saved) = (&self.capacity.admission, self.state.log.saved);
        let measure_load = &|| EndLoad {
            latency: self.reads.get_counters().statistics.latency,
            busy_seconds: self.replay.get_busy_time().as_secs_f64(),
            saved,
            lag_fraction: self.capacity.lag_fraction,
            replay_cpu_share: self.replay.get_plan().cpu_share,
            is_load_urgent: admission.is_load_urgent(),
        };
        let is_memory_exhausted = &|state: &SharedState| state.is_memory_exhausted(&self.io.host);
        while end.is_none_or(|end| end < start + TRANSFER_QUANTUM) {
            let (state, now) = (&mut self.state, end.unwrap_or(start));
            let context = &mut StepContext {
                state,
                can_install_pages,
                is_memory_exhausted,
                admission,
                measure_load,
                now,
            };
            let has_worked = self.loader.run_step(context) | self.repairer.run_step(context);
            if !(has_worked | self.version_copier.run_step(context)) {
                break;
            }
            end = Some(self.io.host.read_clock());
        }
        end.inspect(|end| self.capacity.transfer_time += *end - start)
    }

    pub(super) fn update_admission(&mut self, now: Instant) {
        let (capacity, state) = (&mut self.capacity, &mut self.state);
        let totals = WorkTotals {
            elapsed_time: now - capacity.start,
            busy_time: self.replay.get_busy_time(),
            log_time: capacity.background_time + self.follower.get_indexing_time(),
            transfer_time: capacity.transfer_time,
            disk_busy_time: self.replay.get_sample().disk_busy_time,
        };
        let lag_bytes = state.log.saved.bytes_since(state.store.get_positions().applied);
        capacity.lag_fraction = lag_bytes as f64 / self.replay.get_max_apply_lag_bytes() as f64;
        let (plan, lag_fraction) = (self.replay.get_plan(), capacity.lag_fraction);
        let is_behind =
            plan.write_limit.is_some() || is_replay_behind(plan.cpu_share, lag_fraction);
        let sample = self.replay.get_sample();
        capacity.utilization.add_sample(totals.elapsed_time, sample, lag_fraction, is_behind);
        capacity.admission.add_sample(totals, lag_fraction, is_behind);
        if state.assignment.loading_count == 0 {
            capacity.admission.reset_deadline();
        }
        capacity.admission.is_repair_in_overload =
            state.log.progress.is_overloaded && self.loader.is_repairing();
        let has_priority = capacity.admission.is_load_urgent() || !state.is_serving();
        state.store.update_policy(|policy| policy.prioritizes_deferred_records = has_priority);
    }
}
