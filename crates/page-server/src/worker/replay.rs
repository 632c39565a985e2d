//! Connects the replay controller to the store: measurements in, quanta of replay out.

use std::time::{Duration, Instant};

use surgepage_controller::replay::{
    BACKLOG_POINT_COUNT, PolicyError, ReplayController, ReplayPlan, ReplaySettings, WorkerSample,
    parse_policy,
};
use surgepage_format::Position;
use surgepage_protocol::config::ClusterConfig;
use surgepage_protocol::control::progress::ResourceLimit;
use surgepage_protocol::control::statistics::ReplayStatistics;
use surgepage_store::Store;

use super::Worker;
use super::hot_pages::HotPageTracker;

pub(super) struct ReplayDriver {
    controller: ReplayController,
    /// The zero of the controller's clock.
    start: Instant,
    /// Its times and counts are current. [`Worker::take_sample`] fills in the rest.
    sample: WorkerSample,
    hot_page_tracker: HotPageTracker,
}

impl ReplayDriver {
    pub fn new(config: &ClusterConfig, now: Instant) -> Result<Self, PolicyError> {
        let settings = ReplaySettings {
            max_apply_lag_bytes: config.max_apply_lag.as_u64(),
            max_record_age: config.max_record_age,
        };
        Ok(Self {
            controller: ReplayController::new(parse_policy(&config.policy)?, settings),
            start: now,
            sample: WorkerSample::default(),
            hot_page_tracker: HotPageTracker::new(now),
        })
    }

    pub fn get_plan(&self) -> &ReplayPlan {
        self.controller.get_plan()
    }

    pub fn get_sample(&self) -> &WorkerSample {
        &self.sample
    }

    pub fn get_statistics(&self) -> ReplayStatistics {
        ReplayStatistics {
            saved: self.sample.saved,
            max_apply_lag_bytes: self.controller.get_max_apply_lag_bytes(),
            urgent_seconds: self.sample.urgent_replay_time.as_secs_f64(),
            oldest_seconds: self.sample.oldest_replay_time.as_secs_f64(),
            memory_usage: self.sample.memory_usage,
            disk_usage: self.sample.disk_usage,
            hot_pages: self.hot_page_tracker.hot_pages.clone(),
        }
    }

    pub fn get_busy_time(&self) -> Duration {
        self.sample.busy_time
    }

    pub fn add_busy_time(&mut self, duration: Duration) {
        self.sample.busy_time += duration;
    }

    /// Returns when the budget next allows oldest-first replay, if it does not now.
    pub fn get_budget_deadline(&self, now: Instant) -> Option<Instant> {
        let wait_time = self.controller.get_wait_time(now - self.start);
        (!wait_time.is_zero()).then(|| now + wait_time.min(Duration::from_secs(1)))
    }
}

impl Worker {
    /// Repeats `run_step` until it has no work or `deadline` passes. Returns the end time, if it had any.
    fn run_steps(
        &mut self,
        deadline: Instant,
        run_step: impl Fn(&mut Store) -> bool,
    ) -> Option<Instant> {
        let mut end = None;
        while end.is_none_or(|end| end < deadline) && run_step(&mut self.store) {
            self.io.exchange_requests(&mut self.store);
            end = Some(Instant::now());
        }
        end
    }

    /// Runs maintenance, urgent replay and oldest-first replay until `deadline`. Each gets at
    /// least one step, so none can starve another. Returns whether there was work.
    pub(super) fn run_background_quantum(&mut self, start: Instant, deadline: Instant) -> bool {
        let maintenance_end =
            self.run_steps(start + (deadline - start) / 2, Store::run_maintenance_step);
        let urgent_start = maintenance_end.unwrap_or(start);
        let earlier_cost_nanos = self.store.get_counters().replayed_cost_nanos;
        let urgent_end = self.run_steps(deadline, Store::run_urgent_step);
        let oldest_start = urgent_end.unwrap_or(urgent_start);
        self.replay.sample.urgent_replay_time += oldest_start - urgent_start;
        self.replay.sample.urgent_redo_time += Duration::from_nanos(
            self.store.get_counters().replayed_cost_nanos - earlier_cost_nanos,
        );
        self.run_oldest_quantum(oldest_start, deadline) || maintenance_end.or(urgent_end).is_some()
    }

    /// Runs oldest-first replay until `deadline`, if it has budget. Returns whether there was work.
    pub(super) fn run_oldest_quantum(&mut self, start: Instant, deadline: Instant) -> bool {
        let Some(plan) = self.find_replay_plan(start) else { return false };
        let Some(end) = self.run_steps(deadline, |store| {
            store.run_oldest_step(plan.get_max_position(store.get_counters().oldest_replays))
        }) else {
            return false;
        };
        let replay = &mut self.replay;
        replay.sample.oldest_replay_time += end - start;
        replay.controller.charge_quantum(end - replay.start, end - start);
        true
    }

    /// Returns the plan of oldest-first replay, if it may run.
    fn find_replay_plan(&self, now: Instant) -> Option<ReplayPlan> {
        let (budget, positions) = (self.disk_space.budget, self.store.get_positions());
        let plan = *self.replay.get_plan();
        if budget.is_replay_stopped {
            None
        } else if budget.is_scarce()
            && positions.applied < positions.horizon
            && plan.cpu_share > 0.0
        {
            // Only their replay frees the journal space of records behind the horizon.
            Some(ReplayPlan { replay_up_to: plan.replay_up_to.max(positions.horizon), ..plan })
        } else {
            self.replay.get_budget_deadline(now).is_none().then_some(plan)
        }
    }

    pub(super) fn update_plan(&mut self, now: Instant) {
        let sample = self.take_sample();
        self.replay.controller.set_overrides(self.log.progress.overrides);
        let (controller, backlog) =
            (&mut self.replay.controller, self.store.sample_backlog(BACKLOG_POINT_COUNT));
        let plan = controller.update_plan(now - self.replay.start, &sample, &backlog);
        self.store.set_spare_slot_fraction(controller.compute_spare_slot_fraction(&sample));
        let is_replay_stopped = self.disk_space.budget.is_replay_stopped;
        self.store.set_chain_limit(plan.chain_limit.filter(|_| !is_replay_stopped));
        self.io.disk.set_target_queue_delay(plan.disk_queue_delay);
        self.reads.set_load(self.replay.controller.compute_load(&sample));
        self.replay.hot_page_tracker.add_replays(now, self.store.take_urgent_replays());
    }

    pub(super) fn compute_limits(&mut self) -> Vec<ResourceLimit> {
        let sample = self.take_sample();
        self.replay.controller.compute_limits(&sample)
    }

    /// Returns whether the lag bound and memory allow a records frame that ends at `end`.
    pub(super) fn has_room_to_ingest(&self, end: Position) -> bool {
        let positions = self.store.get_positions();
        // An empty frame carries the horizon, which frees memory. With nothing pending, waiting
        // cannot make more room.
        end <= positions.received
            || positions.applied == positions.received
            || (end <= self.replay.controller.get_fetch_limit(positions.applied)
                && self.replay.sample.memory_usage < 1.0)
    }

    /// Returns whether replay is keeping up, so that a snapshot may share the disk and the core.
    pub fn can_run_snapshot(&self) -> bool {
        self.replay.controller.allows_snapshot(&self.replay.sample)
            && self.can_install_pages()
            && !self.log.progress.overrides.are_snapshots_paused
    }

    /// Returns the pause that keeps a snapshot within its share of the core.
    pub fn compute_snapshot_pause(&self, page_count: u32) -> Duration {
        const CPU_TIME_PER_PAGE: Duration = Duration::from_micros(10);
        self.replay.controller.compute_snapshot_pause(CPU_TIME_PER_PAGE * page_count)
    }

    fn take_sample(&mut self) -> WorkerSample {
        let (positions, counters) = (self.store.get_positions(), self.reads.get_counters());
        let usage = self.store.get_usage();
        self.replay.sample = WorkerSample {
            saved: self.log.saved,
            next_append_bytes: self.log.progress.next_append_bytes,
            received: positions.received,
            replayed: self.store.get_replayed_position(),
            applied: positions.applied,
            is_in_sync: self.log.progress.is_in_sync,
            indexed_redo_time: Duration::from_nanos(self.store.get_counters().indexed_cost_nanos),
            oldest_replay_count: self.store.get_counters().oldest_replays,
            image_count: self.store.get_counters().images_written,
            disk_busy_time: self.io.disk.get_statistics().background_busy_time,
            read_count: counters.pages_served,
            read_waits: counters.statistics.waits,
            memory_usage: self.store.compute_memory_usage(),
            record_memory_usage: usage.record_memory_bytes as f64
                / usage.max_record_memory_bytes as f64,
            disk_usage: if self.is_disk_full() { 1.0 } else { self.disk_space.budget.usage },
            write_buffer_usage: self.store.get_write_buffer_usage(),
            overdue_replay_time: self.store.sum_overdue_replay_time(),
            ..self.replay.sample
        };
        self.replay.sample
    }
}
