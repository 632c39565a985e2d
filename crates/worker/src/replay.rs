//! Connects the replay controller to the store: measurements in, quanta of replay out.

use std::time::{Duration, Instant};

use surgepage_config::ClusterConfig;
use surgepage_controller::replay::{
    BACKLOG_POINT_COUNT, PolicyError, ReplayController, ReplayPlan, ReplaySettings, WorkerSample,
    parse_policy,
};
use surgepage_format::Position;
use surgepage_protocol::control::progress::ResourceLimit;
use surgepage_protocol::control::statistics::{READ_LATENCY_TARGET, ReplayStatistics};
use surgepage_store::Store;

use crate::chain_speed::ChainSpeed;
use crate::host::Host;
use crate::hot_pages::HotPageTracker;
use crate::reads::ReadQueue;
use crate::state::SharedState;
use crate::store_io::StoreIo;

/// The controller raises the spare slots with the disk's load. From this value on, disk operations
/// are worth more than images and CPU time.
const BUSY_DISK_SPARE_FRACTION: f64 = 0.9;

pub(crate) struct ReplayDriver {
    controller: ReplayController,
    /// The zero of the controller's clock.
    start: Instant,
    /// Its times and counts are current. [`Self::update_sample`] fills in the rest.
    sample: WorkerSample,
    hot_page_tracker: HotPageTracker,
    chain_speed: ChainSpeed,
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
            chain_speed: ChainSpeed::new(),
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
            hot_pages: self.hot_page_tracker.list_replayed_pages(),
        }
    }

    pub fn get_max_apply_lag_bytes(&self) -> u64 {
        self.controller.get_max_apply_lag_bytes()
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

    /// Runs maintenance, urgent replay and oldest-first replay until `deadline`. Each gets at
    /// least one step, so none can starve another. Returns whether there was work.
    pub fn run_background_quantum(
        &mut self,
        state: &mut SharedState,
        io: &mut StoreIo<impl Host>,
        start: Instant,
        deadline: Instant,
    ) -> bool {
        let maintenance_end = run_steps(
            &mut state.store,
            io,
            start + (deadline - start) / 2,
            Store::run_maintenance_step,
        );
        let urgent_start = maintenance_end.unwrap_or(start);
        let earlier_cost_nanos = state.store.get_counters().replayed_cost_nanos;
        let urgent_end = run_steps(&mut state.store, io, deadline, Store::run_urgent_step);
        let oldest_start = urgent_end.unwrap_or(urgent_start);
        self.sample.urgent_replay_time += oldest_start - urgent_start;
        self.sample.urgent_redo_time += Duration::from_nanos(
            state.store.get_counters().replayed_cost_nanos - earlier_cost_nanos,
        );
        self.run_oldest_quantum(state, io, oldest_start, deadline)
            || maintenance_end.or(urgent_end).is_some()
    }

    /// Runs oldest-first replay until `deadline`, if it has budget. Returns whether there was work.
    pub fn run_oldest_quantum(
        &mut self,
        state: &mut SharedState,
        io: &mut StoreIo<impl Host>,
        start: Instant,
        deadline: Instant,
    ) -> bool {
        let Some(plan) = self.find_replay_plan(state, start) else { return false };
        let Some(end) = run_steps(&mut state.store, io, deadline, |store| {
            store.run_oldest_step(plan.get_max_position(store.get_counters().oldest_replays))
        }) else {
            return false;
        };
        self.sample.oldest_replay_time += end - start;
        self.controller.charge_quantum(end - self.start, end - start);
        true
    }

    /// Returns the plan of oldest-first replay, if it may run.
    fn find_replay_plan(&self, state: &SharedState, now: Instant) -> Option<ReplayPlan> {
        let (budget, positions) = (state.disk_space.budget, state.store.get_positions());
        let plan = *self.get_plan();
        if budget.is_replay_stopped {
            None
        } else if budget.is_scarce()
            && positions.applied < positions.horizon
            && plan.cpu_share > 0.0
        {
            // Only their replay frees the journal space of records behind the horizon.
            Some(ReplayPlan { replay_up_to: plan.replay_up_to.max(positions.horizon), ..plan })
        } else {
            self.get_budget_deadline(now).is_none().then_some(plan)
        }
    }

    /// Makes and applies a plan from the last sample.
    pub fn update_plan(
        &mut self,
        state: &mut SharedState,
        reads: &mut ReadQueue,
        host: &mut impl Host,
        now: Instant,
    ) {
        let sample = self.sample;
        let urgent_cost_nanos = state.store.get_counters().urgent_cost_nanos;
        self.chain_speed.add_sample(now, urgent_cost_nanos, sample.overdue_replay_time);
        self.controller.set_overrides(state.log.progress.overrides);
        let (controller, backlog) =
            (&mut self.controller, state.store.sample_backlog(BACKLOG_POINT_COUNT));
        let plan = controller.update_plan(now - self.start, &sample, &backlog);
        let is_replay_stopped = state.disk_space.budget.is_replay_stopped;
        state.store.update_policy(|policy| {
            policy.spare_slot_fraction = controller.compute_spare_slot_fraction(&sample);
            policy.replays_neighbors = policy.spare_slot_fraction >= BUSY_DISK_SPARE_FRACTION;
            policy.max_neighbor_position = plan.max_neighbor_position;
            policy.chain_limit = plan.chain_limit.filter(|_| !is_replay_stopped);
            policy.allows_spilling = plan.allows_spilling;
        });
        host.set_target_queue_delay(plan.disk_queue_delay);
        reads.set_load(self.controller.compute_load(&sample));
        self.hot_page_tracker.add_counts(now, state.store.take_urgent_replays());
    }

    pub fn compute_limits(&self) -> Vec<ResourceLimit> {
        let overdue_replay_time =
            self.chain_speed.estimate_wait_time(self.sample.overdue_replay_time);
        self.controller.compute_limits(&WorkerSample { overdue_replay_time, ..self.sample })
    }

    /// Returns the position past which `store` must not index the log.
    pub fn get_fetch_limit(&self, store: &Store) -> Position {
        self.controller.get_fetch_limit(store.get_positions().applied)
    }

    pub fn allows_snapshot(&self) -> bool {
        self.controller.allows_snapshot(&self.sample)
    }

    /// Returns the pause that keeps a snapshot within its share of the core.
    pub fn compute_snapshot_pause(&self, page_count: u32) -> Duration {
        const CPU_TIME_PER_PAGE: Duration = Duration::from_micros(10);
        self.controller.compute_snapshot_pause(CPU_TIME_PER_PAGE * page_count)
    }

    pub fn update_sample(
        &mut self,
        state: &SharedState,
        reads: &ReadQueue,
        io: &StoreIo<impl Host>,
    ) {
        let (positions, counters) = (state.store.get_positions(), reads.get_counters());
        let usage = state.store.get_usage();
        self.sample = WorkerSample {
            saved: state.log.saved,
            next_append_bytes: state.log.progress.next_append_bytes,
            received: positions.received,
            replayed: state.store.get_replayed_position(),
            applied: positions.applied,
            is_in_sync: state.log.progress.is_in_sync,
            indexed_redo_time: Duration::from_nanos(state.store.get_counters().indexed_cost_nanos),
            oldest_replay_count: state.store.get_counters().oldest_replays,
            image_count: state.store.get_counters().images_written,
            disk_busy_time: io.host.get_disk_counters().background_busy_time,
            read_count: counters.pages_served,
            read_time: Duration::from_micros(counters.statistics.latency.sum_micros),
            late_read_count: counters.statistics.latency.count_above(READ_LATENCY_TARGET) as u64,
            cache_miss_count: state.store.get_counters().cache_miss_reads,
            run_read_count: state.store.get_counters().client_runs_read,
            read_waits: counters.statistics.waits,
            memory_usage: state
                .store
                .compute_memory_usage()
                .max(state.is_memory_exhausted(&io.host).into()),
            max_record_memory_bytes: usage.max_record_memory_bytes,
            record_memory_usage: usage.record_memory_bytes as f64
                / usage.max_record_memory_bytes as f64,
            disk_usage: if io.has_refused_writes() { 1.0 } else { state.disk_space.budget.usage },
            write_buffer_usage: usage.write_buffer_usage,
            overdue_replay_time: state.store.sum_overdue_replay_time(),
            ..self.sample
        };
    }
}

/// Repeats `run_step` until it has no work or `deadline` passes. Returns the end time, if it had any.
fn run_steps(
    store: &mut Store,
    io: &mut StoreIo<impl Host>,
    deadline: Instant,
    run_step: impl Fn(&mut Store) -> bool,
) -> Option<Instant> {
    let mut end = None;
    while end.is_none_or(|end| end < deadline) && run_step(store) {
        io.exchange_requests(store);
        end = Some(io.host.read_clock());
    }
    end
}
