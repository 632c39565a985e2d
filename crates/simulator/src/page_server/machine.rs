//! A page server's machine: its files, its clock, its faults and its process.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use surgepage_log::{Reply, RequestToken};
use surgepage_protocol::control::page_server::WorkerStatus;
use surgepage_protocol::shard::ShardMap;
use surgepage_protocol::{ServerId, WorkerId};
use surgepage_store::{BLOCK_BYTES, OpenError, StoreConfig, StoreFile};
use surgepage_worker::{INDEX_STEP_BYTES, OpenedStore, Worker, WorkerSettings, recover_lineage};

use super::checks::WorkerChecker;
use super::faults::{DataRisk, Fault};
use super::format::CostlyFormat;
use super::host::{ResourceFaults, ServerFiles, SimulatedHost};
use super::process::Process;
use crate::environment::Environment;
use crate::world::{Address, World};

pub struct ServerMachine {
    pub id: WorkerId,
    index: usize,
    pub data_risk: DataRisk,
    pub checker: WorkerChecker,
    /// Until then the process is paused or down.
    stopped_until: Duration,
    store_config: StoreConfig,
    format: Arc<CostlyFormat>,
    files: Rc<RefCell<ServerFiles>>,
    backup: ServerFiles,
    resource_faults: ResourceFaults,
    process: Option<Process>,
    clock_rate: f64,
    max_disk_micros: u64,
}

impl ServerMachine {
    pub fn new(index: usize, world: &mut World) -> Self {
        world.set_timer(Address::PageServer(index), Duration::ZERO);
        let World { config, random, .. } = world;
        let id = WorkerId { server: ServerId(index as u32), index: 0 };
        let memory_limit_bytes = [96 << 10, 1 << 20, 4 << 20, 32 << 20][random.usize(..4)];
        let store_config =
            StoreConfig::new(config.shard_count, config.start_position, memory_limit_bytes);
        Self {
            id,
            index,
            data_risk: DataRisk::draw_for_server(index, random),
            checker: WorkerChecker::new(id, config.start_position),
            stopped_until: Duration::ZERO,
            store_config: StoreConfig {
                segment_bytes: 128 << 10,
                max_task_count: [1, 2, 8, usize::MAX][random.usize(..4)],
                ..store_config
            },
            format: Arc::new(CostlyFormat { cost_nanos: [0, 20_000, 100_000][random.usize(..3)] }),
            files: Rc::default(),
            backup: ServerFiles::default(),
            resource_faults: ResourceFaults {
                has_minimal_memory: random.u8(..4) == 0,
                ..Default::default()
            },
            process: None,
            clock_rate: 0.7 + 0.6 * random.f64(),
            max_disk_micros: [200, 2_000, 10_000][random.usize(..3)],
        }
    }

    pub fn inject_random_fault(&mut self, world: &mut World) {
        let fault = self.data_risk.draw_fault(self.index, world);
        let max_millis = [20, 300, 1500][world.random.usize(..3)];
        self.inject_fault(fault, Duration::from_millis(world.random.u64(..max_millis)), world);
    }

    pub fn inject_fault(&mut self, fault: Fault, duration: Duration, world: &mut World) {
        let (files, end_time) = (&mut *self.files.borrow_mut(), world.now + duration);
        let address = Address::PageServer(self.index);
        match fault {
            Fault::Crash => self.backup = files.clone(),
            Fault::PowerLoss => files.store.lose_power(|| world.random.bool()),
            Fault::Pause => self.stopped_until = end_time,
            Fault::StalledDisk => self.resource_faults.stalled_disk = end_time,
            Fault::FullDisk => self.resource_faults.full_disk = end_time,
            Fault::MemoryPressure => self.resource_faults.memory_pressure = end_time,
            Fault::SlowCpu => self.resource_faults.slow_cpu = world.now + 4 * duration,
            Fault::FailingReads => self.resource_faults.failing_reads = end_time,
            Fault::ArchiveOutage => self.resource_faults.archive_outage = world.now + 4 * duration,
            Fault::WrongBytes => {
                self.resource_faults.wrong_bytes = end_time.max(self.resource_faults.wrong_bytes)
            }
            Fault::BadSectors => {
                let file = [StoreFile::Images, StoreFile::Runs][world.random.usize(..2)];
                let block_count = files.store.get_file_bytes(file) / BLOCK_BYTES as u64;
                let first_block = world.random.u64(..=block_count);
                let end_block = block_count.min(first_block + [1, 8, 64][world.random.usize(..3)]);
                let [start, end] = [first_block, end_block].map(|block| block * BLOCK_BYTES as u64);
                self.resource_faults
                    .bad_sectors
                    .extend((start < end).then_some((file, start..end)));
            }
            Fault::Partition => {
                let (is_incoming, probability) =
                    (world.random.bool(), [0.5, 1.0][world.random.usize(..2)]);
                let replicas = (0..world.config.log_replicas.len()).map(Address::Replica);
                let servers = (0..world.config.page_servers.len()).map(Address::PageServer);
                for other in replicas.chain(servers) {
                    let link = if is_incoming { (other, address) } else { (address, other) };
                    if world.draw_bool(probability) {
                        world.network.blocked_links.insert(link);
                    }
                }
            }
            Fault::Wipe => *files = ServerFiles::default(),
            Fault::Rollback => *files = self.backup.clone(),
            Fault::BitRot => {
                let file = StoreFile::ALL[world.random.usize(..StoreFile::ALL.len())];
                (0..8).for_each(|_| files.store.flip_bit(file, world.random.u64(..)));
            }
        }
        if matches!(fault, Fault::Crash | Fault::PowerLoss | Fault::Wipe | Fault::Rollback) {
            self.count_rare_paths(world);
            (self.process, self.stopped_until) = (None, end_time);
        }
        world.set_timer(address, end_time);
    }

    /// Restarts the server on an empty directory, because its records are not part of the log.
    pub fn discard_files(&mut self, world: &mut World) {
        world.write_trace(format_args!("the operator empties {}", self.id));
        self.inject_fault(Fault::Wipe, Duration::ZERO, world);
        let applied = self.checker.applied;
        self.checker = WorkerChecker::new(self.id, world.config.start_position);
        (self.checker.applied, self.backup) = (applied, ServerFiles::default());
        self.data_risk = self.data_risk.max(DataRisk::Loss);
    }

    pub fn is_free_of_faults(&self, world: &World) -> bool {
        world.now >= self.stopped_until.max(self.resource_faults.get_end_time())
    }

    pub fn get_wrong_bytes_end(&self) -> Duration {
        self.resource_faults.wrong_bytes
    }

    pub fn get_status(&self) -> Option<WorkerStatus> {
        Some(self.process.as_ref()?.worker.get_status())
    }

    pub fn get_stored_map(&self) -> Arc<ShardMap> {
        self.files.borrow().shard_map.clone()
    }

    /// Counts what the process has done. Call it once, at its end.
    pub fn count_rare_paths(&self, world: &mut World) {
        let Some(status) = self.get_status() else { return };
        for (name, count) in [
            ("repaired page", status.pages_repaired),
            ("version copied in place of redo", status.versions_copied),
            ("log from the standby source", status.standby_log_bytes),
        ] {
            if count > 0 {
                world.count_occurrence(name);
            }
        }
    }

    pub fn handle_reply(&mut self, token: RequestToken, reply: Reply, world: &mut World) {
        if let Some(process) = &mut self.process {
            process.calls.handle_reply(token, reply, world);
            world.set_timer(Address::PageServer(self.index), world.now);
        }
    }

    /// Runs one turn of the worker, unless it is stopped or still in its previous one.
    pub fn handle_tick(&mut self, environment: &mut Environment) {
        if self.data_risk == DataRisk::None {
            self.checker.check_log_retention(environment);
            if std::mem::take(&mut self.checker.has_unchecked_shards) {
                let mut files = self.files.borrow().clone();
                files.store.lose_power(|| false);
                self.open_store(&mut files, environment.world);
            }
        }
        let (address, world) = (Address::PageServer(self.index), &mut *environment.world);
        if world.now < self.stopped_until {
            if self.process.is_none() {
                drop(world.accept_server_connections(self.index));
            }
            return world.set_timer(address, self.stopped_until);
        }
        if self.process.is_none() {
            self.process = Some(self.start_process(world));
        }
        let process = self.process.as_mut().expect("the process has started");
        let host = process.worker.get_host_mut();
        let now = host.clock.get().max(world.read_clock(self.clock_rate));
        let start_time = world.convert_clock_time(host.clock.get(), self.clock_rate);
        if start_time > world.now {
            return world.set_timer(address, start_time);
        }
        host.clock.set(now);
        host.advance_hardware(&self.resource_faults, world);
        let has_worked = process.run_turn(now, &mut self.checker, environment);
        let (world, worker) = (&mut *environment.world, &mut process.worker);
        let busy_time = worker.get_host_mut().clock.get() - now;
        worker.add_busy_time(busy_time);
        let deadline = if has_worked { now } else { worker.get_deadline(now) };
        let host = worker.get_host_mut();
        world.set_timer(
            address,
            world.convert_clock_time(deadline.max(host.clock.get()), self.clock_rate),
        );
        if !has_worked && host.is_disk_busy(&self.resource_faults, world) {
            let disk_time = Duration::from_micros(world.random.u64(..self.max_disk_micros));
            world.set_timer(address, world.now + disk_time);
        }
    }

    fn start_process(&mut self, world: &mut World) -> Process {
        let opened = self.open_store(&mut self.files.borrow_mut(), world);
        world.write_trace(format_args!("{} starts at {:?}", self.id, opened.store.get_positions()));
        if opened.store.get_usage().compacted_journal_bytes > 0 {
            world.count_occurrence("restart from a compacted journal");
        }
        let settings = WorkerSettings {
            id: self.id,
            config: world.config.clone(),
            format: self.format.clone(),
            data_directory: self.id.to_string().into(),
            worker_count: 1,
            reply_bytes: [64 << 10, 1 << 20][world.random.usize(..2)],
            index_step_bytes: [200, INDEX_STEP_BYTES][world.random.usize(..2)],
            seed: world.random.u64(..),
        };
        let step_time = Duration::from_micros([1, 10, 60][world.random.usize(..3)]);
        let host =
            SimulatedHost::new(self.files.clone(), world.read_clock(self.clock_rate), step_time);
        self.checker.reply_epoch = None;
        self.checker.history.handle_start(&opened.store);
        Process::new(self.id, Worker::new(settings, opened, host).expect("the policy is valid"))
    }

    fn open_store(&self, files: &mut ServerFiles, world: &mut World) -> OpenedStore {
        let mut rebuild_reason = None;
        let mut store = loop {
            match files.store.open_store(self.store_config, self.format.clone()) {
                Err(OpenError::Corrupt(reason)) if self.data_risk == DataRisk::Damage => {
                    world.count_occurrence("corrupt store rebuilt");
                    (files.store, rebuild_reason) = (Default::default(), Some(reason));
                }
                result => {
                    break result
                        .unwrap_or_else(|error| panic!("P1: {} cannot start: {error}", self.id));
                }
            }
        };
        let lineage =
            recover_lineage(&mut store, files.lineage.as_ref(), world.config.start_position);
        if self.data_risk == DataRisk::None {
            self.checker.check_restart(&store);
        }
        OpenedStore {
            store,
            lineage: lineage.expect("every commit has an origin"),
            rebuild_reason,
            corrupt_store_path: None,
        }
    }
}
