//! A page server's machine: its disk, clock, faults and connections to the log.
//!
//! Any number of page servers may crash, lose power, pause or be cut off at once. Only server 0
//! loses synced data, since the cluster has two copies and no archive.

use std::sync::Arc;
use std::time::Duration;

use surgepage_format::Position;
use surgepage_format::native::NativeFormat;
use surgepage_log::{Reply, Request, Response};
use surgepage_protocol::records::RecordsFrame;
use surgepage_protocol::shard::{ShardMap, ShardSet};
use surgepage_protocol::{ServerId, ServiceError, WorkerId};
use surgepage_store::simulated_disk::SimulatedDisk;
use surgepage_store::{OpenError, StoreConfig, StoreFile};

use super::frames::check_frame;
use super::loader::ShardLoader;
use super::model::PageModel;
use super::reads::ReadChecker;
use super::worker::Worker;
use crate::log::checker::LogChecker;
use crate::log::follow_redirect;
use crate::log::replica::ReplicaMachine;
use crate::world::{Address, Event, World};

const MAX_READS_IN_FLIGHT: u32 = 16;

#[derive(Clone, Copy)]
enum Fault {
    Crash,
    PowerLoss,
    Pause,
    StalledDisk,
    Partition,
    ShardMove,
    Wipe,
    Rollback,
    BitRot,
}

/// Each fault with its counter's name. A server draws from one of the three prefixes below.
const FAULTS: [(Fault, &str); 9] = [
    (Fault::Crash, "page server fault: crash"),
    (Fault::PowerLoss, "page server fault: power loss"),
    (Fault::Pause, "page server fault: pause"),
    (Fault::StalledDisk, "page server fault: stalled disk"),
    (Fault::Partition, "page server fault: partition"),
    (Fault::ShardMove, "page server fault: shard move"),
    (Fault::Wipe, "page server fault: wipe"),
    (Fault::Rollback, "page server fault: rollback"),
    (Fault::BitRot, "page server fault: bit rot"),
];
const FAULT_COUNT_WITHOUT_LOSS: usize = 5;
const FAULT_COUNTS: [usize; 3] = [FAULT_COUNT_WITHOUT_LOSS, FAULTS.len() - 1, FAULTS.len()];

pub struct ServerMachine {
    id: WorkerId,
    address: Address,
    pub shards: ShardSet,
    store_config: StoreConfig,
    disk: SimulatedDisk,
    backup: SimulatedDisk,
    worker: Option<Worker>,
    /// How many of [`FAULTS`] can happen here.
    fault_count: usize,
    clock_rate: f64,
    /// Until then the process is paused or down.
    stopped_until: Duration,
    disk_stalled_until: Duration,
    source: usize,
    leader: usize,
    unanswered_report_count: u32,
    /// The largest positions that it has reported.
    checkpointed: Position,
    pub applied: Position,
    /// The saved position at which it had applied everything and returned every page.
    pub verified: Option<Position>,
}

impl ServerMachine {
    pub fn new(index: usize, world: &mut World) -> Self {
        let (id, address) =
            (WorkerId { server: ServerId(index as u32), index: 0 }, Address::PageServer(index));
        world.schedule_within(0..10_000, Event::Tick(address));
        let World { config, random, .. } = world;
        let memory_limit_bytes = [1 << 20, 4 << 20, 32 << 20][random.usize(..3)];
        let store_config =
            StoreConfig::new(config.shard_count, config.start_position, memory_limit_bytes);
        Self {
            id,
            address,
            shards: ShardMap::build_initial(config).list_shards(id),
            store_config: StoreConfig { segment_bytes: 128 << 10, ..store_config },
            disk: SimulatedDisk::default(),
            backup: SimulatedDisk::default(),
            worker: None,
            fault_count: FAULT_COUNTS[if index == 0 { random.usize(..3) } else { 0 }],
            clock_rate: 0.7 + 0.6 * random.f64(),
            stopped_until: Duration::ZERO,
            disk_stalled_until: Duration::ZERO,
            source: 0,
            leader: 0,
            unanswered_report_count: 0,
            checkpointed: config.start_position,
            applied: config.start_position,
            verified: None,
        }
    }

    pub fn inject_fault(&mut self, model: &PageModel, world: &mut World) {
        let (fault, name) = FAULTS[world.random.usize(..self.fault_count)];
        world.write_trace(format_args!("{name}, {}", self.id));
        world.count_occurrence(name);
        let max_millis = [20, 300, 1500][world.random.usize(..3)];
        let end_time = world.now + Duration::from_millis(world.random.u64(..max_millis));
        match fault {
            Fault::Crash => self.backup = self.disk.clone(),
            Fault::PowerLoss => self.disk.lose_power(|| world.random.bool()),
            Fault::Pause => self.stopped_until = end_time,
            Fault::StalledDisk => self.disk_stalled_until = end_time,
            Fault::Partition => {
                let is_incoming = world.random.bool();
                for replica in (0..world.config.log_replicas.len()).map(Address::Replica) {
                    let link =
                        if is_incoming { (replica, self.address) } else { (self.address, replica) };
                    world.network.blocked_links.insert(link);
                }
            }
            Fault::ShardMove => {
                if let Some(worker) = &mut self.worker {
                    worker.store.drop_shards(world.random.choice(&self.shards.0).copied());
                    worker.restart_loader(&self.shards, model, world);
                }
            }
            Fault::Wipe => self.disk = SimulatedDisk::default(),
            Fault::Rollback => self.disk = self.backup.clone(),
            Fault::BitRot => {
                let file = StoreFile::ALL[world.random.usize(..StoreFile::ALL.len())];
                (0..8).for_each(|_| self.disk.flip_bit(file, world.random.u64(..)));
            }
        }
        if matches!(fault, Fault::Crash | Fault::PowerLoss | Fault::Wipe | Fault::Rollback) {
            (self.worker, self.stopped_until) = (None, end_time);
        }
    }

    /// Runs the process for a while. Without `is_loading`, it also reads every page back.
    pub fn handle_tick(
        &mut self,
        is_loading: bool,
        replicas: &mut [ReplicaMachine],
        model: &PageModel,
        log: &LogChecker,
        world: &mut World,
    ) {
        world.schedule_within(0..20_000, Event::Tick(self.address));
        let is_log_kept = log.trim_position <= self.checkpointed || self.loses_data();
        assert!(is_log_kept, "P1: the log is trimmed past checkpoint {}", self.checkpointed);
        if world.now < self.stopped_until {
            return;
        }
        let mut worker = self.worker.take().unwrap_or_else(|| self.start_process(model, world));
        while worker.can_ingest() && self.receive_frames(&mut worker, replicas, model, log, world) {
        }
        for _ in 0..world
            .random
            .u32(..3)
            .min(MAX_READS_IN_FLIGHT.saturating_sub(worker.reads.unanswered_count))
        {
            worker.reads.start_random_read(&mut worker.store, log.horizon, model, world);
        }
        if world.draw_bool(0.15) {
            worker.store.start_commit();
        }
        // A tick with few steps leaves work half done for the next fault.
        for _ in 0..1 << world.random.u32(..11) {
            let disk = (world.now >= self.disk_stalled_until).then_some(&mut self.disk);
            if !worker.run_step(disk, model, world) && worker.loader.is_idle() {
                break;
            }
        }
        let report = worker.update_plan(self.id, world.now.mul_f64(self.clock_rate));
        self.checkpointed = self.checkpointed.max(report.checkpointed);
        self.applied = self.applied.max(report.applied);
        let is_idle = report.is_serving
            && report.applied == model.saved
            && worker.reads.unanswered_count == 0;
        if !is_loading && is_idle && worker.reads.read_all_pages(&mut worker.store, model, world) {
            self.verified = Some(model.saved);
        }
        self.worker = Some(worker);
        self.unanswered_report_count += 1;
        if self.unanswered_report_count.is_multiple_of(10) {
            self.leader = world.draw_replica();
        }
        world.send_request(self.address, self.leader, Request::ReportProgress(report));
    }

    pub fn handle_reply(&mut self, reply: Reply, world: &mut World) {
        self.unanswered_report_count = 0;
        follow_redirect(&mut self.leader, &reply, world);
        if let (Some(worker), Ok(Response::Progress(progress))) = (&mut self.worker, reply) {
            worker.handle_progress_reply(progress);
        }
    }

    pub fn describe_state(&self) -> String {
        let state = self
            .worker
            .as_ref()
            .map(|worker| (worker.store.get_positions(), worker.reads.unanswered_count));
        format!("{}: positions and unanswered reads {state:?}", self.id)
    }

    fn loses_data(&self) -> bool {
        self.fault_count > FAULT_COUNT_WITHOUT_LOSS
    }

    fn start_process(&mut self, model: &PageModel, world: &mut World) -> Worker {
        let has_bit_rot = self.fault_count == FAULTS.len();
        let mut store =
            match self.disk.open_store(self.store_config, Arc::new(NativeFormat::default())) {
                Err(OpenError::Corrupt(_)) if has_bit_rot => {
                    world.count_occurrence("corrupt store rebuilt");
                    self.disk = SimulatedDisk::default();
                    return self.start_process(model, world);
                }
                result => {
                    result.unwrap_or_else(|error| panic!("P1: {} cannot start: {error}", self.id))
                }
            };
        let positions = store.get_positions();
        world.write_trace(format_args!("{} starts at {positions:?}", self.id));
        if store.get_usage().checkpointed_journal_bytes > 0 {
            world.count_occurrence("restart from a checkpoint");
        }
        let is_current =
            positions.received >= self.checkpointed && positions.applied >= self.applied;
        assert!(is_current || self.loses_data(), "P1: {} lost a reported checkpoint", self.id);
        let loader = ShardLoader::start(&mut store, &self.shards, model, world);
        Worker::new(store, loader, ReadChecker::new(has_bit_rot), world)
    }

    /// Returns whether the received position advanced.
    fn receive_frames(
        &mut self,
        worker: &mut Worker,
        replicas: &mut [ReplicaMachine],
        model: &PageModel,
        log: &LogChecker,
        world: &mut World,
    ) -> bool {
        let positions = worker.store.get_positions();
        let lag_bytes = positions.received.bytes_since(positions.applied);
        assert!(
            lag_bytes <= world.config.max_apply_lag.as_u64(),
            "P4: {} fetches at a lag of {lag_bytes}",
            self.id
        );
        let is_connected = world.is_connected(Address::Replica(self.source), self.address);
        match replicas[self.source].read_frames(positions.received, &self.shards, world) {
            Ok(frames) if is_connected => {
                for (header, entries) in frames {
                    check_frame(&header, &entries, &self.shards, world, log);
                    worker.ingest_frame(&RecordsFrame { header, entries: &entries });
                }
            }
            Err(ServiceError::TooOld { .. }) if self.loses_data() => {
                world.count_occurrence("store behind the trimmed log rebuilt");
                worker.store.drop_shards(self.shards.0.iter().copied());
                worker.restart_loader(&self.shards, model, world);
            }
            _ => self.source = world.draw_replica(),
        }
        worker.store.get_positions().received > positions.received
    }
}
