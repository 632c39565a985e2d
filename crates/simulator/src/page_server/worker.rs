//! A page server's process with one worker. It steps the store in a random order.

use std::time::Duration;

use surgepage_controller::replay::{
    BACKLOG_POINT_COUNT, ReplayController, ReplaySettings, WorkerSample, parse_policy,
};
use surgepage_protocol::WorkerId;
use surgepage_protocol::control::progress::{ProgressReply, ReportProgress};
use surgepage_protocol::records::RecordsFrame;
use surgepage_protocol::shard::ShardSet;
use surgepage_store::simulated_disk::SimulatedDisk;
use surgepage_store::{IoKind, IoRequest, Store, StoreFile};

use super::loader::ShardLoader;
use super::model::PageModel;
use super::reads::ReadChecker;
use crate::world::World;

/// The simulated CPU time of one step of oldest-first replay.
const REPLAY_STEP_TIME: Duration = Duration::from_micros(30);

pub struct Worker {
    pub store: Store,
    pub loader: ShardLoader,
    pub reads: ReadChecker,
    controller: ReplayController,
    sample: WorkerSample,
    /// The time on its own clock.
    now: Duration,
    unfinished_requests: Vec<IoRequest>,
    has_caught_up: bool,
}

impl Worker {
    pub fn new(store: Store, loader: ShardLoader, reads: ReadChecker, world: &World) -> Self {
        let settings = ReplaySettings {
            max_apply_lag_bytes: world.config.max_apply_lag.as_u64(),
            max_record_age: world.config.max_record_age,
        };
        let policy = parse_policy(&world.config.policy).expect("the policy is valid");
        let controller = ReplayController::new(policy, settings);
        let (sample, now, unfinished_requests, has_caught_up) = Default::default();
        Self { store, loader, reads, controller, sample, now, unfinished_requests, has_caught_up }
    }

    /// Starts to load those of `shards` that have been dropped.
    pub fn restart_loader(&mut self, shards: &ShardSet, model: &PageModel, world: &World) {
        self.reads.forget_retained_reads();
        self.loader = ShardLoader::start(&mut self.store, shards, model, world);
    }

    pub fn can_ingest(&self) -> bool {
        let positions = self.store.get_positions();
        self.store.can_ingest()
            && positions.received < self.controller.get_fetch_limit(positions.applied)
    }

    pub fn ingest_frame(&mut self, frame: &RecordsFrame<'_>) {
        self.store.ingest(frame).unwrap_or_else(|error| panic!("P2: {error}"));
        self.sample.saved = self.sample.saved.max(frame.header.saved);
        self.has_caught_up |= frame.header.end >= self.sample.saved;
    }

    pub fn handle_progress_reply(&mut self, reply: ProgressReply) {
        self.sample.saved = self.sample.saved.max(reply.saved);
        self.sample.next_append_bytes = reply.next_append_bytes;
    }

    /// Updates the controller's plan at `now`, and returns the report of the worker `id`.
    pub fn update_plan(&mut self, id: WorkerId, now: Duration) -> ReportProgress {
        let positions = self.store.get_positions();
        self.now = now;
        (self.sample.received, self.sample.applied) = (positions.received, positions.applied);
        self.sample.replayed = self.store.get_replayed_position();
        self.sample.oldest_replay_count = self.store.get_counters().oldest_replays;
        self.sample.image_count = self.store.get_counters().images_written;
        let backlog = self.store.sample_backlog(BACKLOG_POINT_COUNT);
        let plan = self.controller.update_plan(now, &self.sample, &backlog);
        // A run has too few records to reach the real limit.
        self.store.set_chain_limit(plan.chain_limit.map(|limit| limit / 200));
        ReportProgress {
            worker: id,
            is_serving: self.has_caught_up && self.loader.is_idle(),
            received: positions.received,
            checkpointed: positions.checkpointed,
            applied: positions.applied,
            saved: self.sample.saved,
            limits: self.controller.compute_limits(&self.sample),
            ..ReportProgress::default()
        }
    }

    /// Runs one step of the first kind of work that has any, from a random kind on. Without `disk`,
    /// no request completes. Returns whether there was work.
    pub fn run_step(
        &mut self,
        mut disk: Option<&mut SimulatedDisk>,
        model: &PageModel,
        world: &mut World,
    ) -> bool {
        const KIND_COUNT: u32 = 6;
        let first_kind = world.random.u32(..KIND_COUNT);
        (first_kind..first_kind + KIND_COUNT).any(|kind| match kind % KIND_COUNT {
            0 => self.store.run_read_step(|reply| self.reads.check_reply(reply, model, world)),
            1 => self.store.run_urgent_step(),
            2 => self.store.run_maintenance_step(),
            3 => self.run_oldest_step(),
            4 => {
                world.draw_bool(0.2)
                    && self.store.can_ingest()
                    && self.loader.run_step(&mut self.store, model, world)
            }
            _ => disk.as_mut().is_some_and(|disk| self.complete_request(disk, world)),
        })
    }

    fn run_oldest_step(&mut self) -> bool {
        let has_worked = self.controller.get_wait_time(self.now).is_zero()
            && self.store.run_oldest_step(
                self.controller
                    .get_plan()
                    .get_max_position(self.store.get_counters().oldest_replays),
            );
        if has_worked {
            self.controller.charge_quantum(self.now, REPLAY_STEP_TIME);
            self.sample.busy_time += REPLAY_STEP_TIME;
            self.sample.oldest_replay_time += REPLAY_STEP_TIME;
        }
        has_worked
    }

    fn complete_request(&mut self, disk: &mut SimulatedDisk, world: &mut World) -> bool {
        self.unfinished_requests.extend(std::iter::from_fn(|| self.store.poll_io()));
        let Some(index) = world.random.choice(0..self.unfinished_requests.len()) else {
            return false;
        };
        let mut request = self.unfinished_requests.swap_remove(index);
        if (request.kind, request.file) == (IoKind::Read, StoreFile::Runs) {
            world.count_occurrence("run read");
        }
        disk.execute_request(&mut request);
        self.store.complete_io(request.tag, request.buffer, true);
        true
    }
}
