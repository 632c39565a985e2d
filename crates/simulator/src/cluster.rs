//! One run: a cluster drawn from the seed, a phase with faults, and a phase without.

use std::time::Duration;

use bytesize::ByteSize;
use surgepage_config::{ArchiveConfig, ClusterConfig, LogReplicaConfig, PageServerConfig};
use surgepage_format::Position;
use surgepage_log::{Replica, Request};
use surgepage_protocol::control::problem::Impact;
use surgepage_protocol::shard::ShardCopies;
use surgepage_protocol::{ReplicaId, ServerId};

use crate::Summary;
use crate::environment::Environment;
use crate::faults::{FaultInjector, cancel_disk_errors, heal_faults, remove_previous_hosts};
use crate::log::archive_objects::ArchiveObjects;
use crate::log::checker::LogChecker;
use crate::log::health_probes::exchange_probes;
use crate::log::lease_holder::LeaseHolder;
use crate::log::repair::{check_stored_log, repair_damage, scrub_random_entries};
use crate::log::replica::ReplicaMachine;
use crate::log::writer::{SimulatedWriter, WRITER_COUNT};
use crate::operator::attestation::empty_replicas_with_lost_tails;
use crate::operator::forced_recovery::{ForcedRecovery, lacks_quorum};
use crate::operator::placement::propose_next_map;
use crate::page_server::faults::{DataRisk, Fault};
use crate::page_server::machine::ServerMachine;
use crate::page_server::model::{LostEpoch, PageModel};
use crate::reader::{Expectation, SimulatedReader};
use crate::world::{Address, Event, MAX_PACKET_DELAY, ReplicaEvent, World};

const FAULT_PHASE_DURATION: Duration = Duration::from_secs(12);

/// How long a healed cluster may take to save more log, and then to settle.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(15);

const CONDITION_CHECK_INTERVAL: Duration = Duration::from_millis(10);

pub struct Cluster {
    world: World,
    replicas: Vec<ReplicaMachine>,
    writers: Vec<SimulatedWriter>,
    lease_holder: LeaseHolder,
    servers: Vec<ServerMachine>,
    reader: SimulatedReader,
    forced_recovery: ForcedRecovery,
    /// The planned recovery, while another one runs.
    postponed_recovery: Option<ForcedRecovery>,
    moves_shards: bool,
    pages: PageModel,
    log: LogChecker,
    archive_objects: ArchiveObjects,
    faults: FaultInjector,
    max_fault_interval_micros: u64,
    /// How many page server faults accompany each fault of the log.
    server_fault_probability: f64,
    fault_phase_end: Duration,
    is_loading: bool,
}

/// Returns whether the run arranges two cases that chance rarely gives: a forced recovery from a
/// deposed leader, and conditions that fail at first but hold when they are resent.
pub fn is_directed_seed(seed: u64) -> bool {
    seed % 440 >= 400
}

impl Cluster {
    pub fn new(seed: u64, is_traced: bool) -> Self {
        let (moves_replica, keeps_leader) =
            ((300..400).contains(&(seed % 440)), is_directed_seed(seed));
        let mut random = fastrand::Rng::with_seed(seed);
        let mut world = World::new(draw_config(&mut random), random, is_traced);
        let (replica_count, server_count) =
            (world.config.log_replicas.len(), world.config.page_servers.len());
        world.schedule_within(0..500_000, Event::Fault);
        world.schedule_event(Duration::ZERO, Event::HealthProbes);
        world.schedule_event(Duration::ZERO, Event::Tick(Address::Operator));
        let servers: Vec<_> =
            (0..server_count).map(|index| ServerMachine::new(index, &mut world)).collect();
        let damaged_server_index =
            servers.iter().position(|server| server.data_risk == DataRisk::Damage);
        Self {
            replicas: (0..replica_count)
                .map(|index| ReplicaMachine::new(index, &mut world))
                .collect(),
            writers: (0..WRITER_COUNT)
                .map(|index| SimulatedWriter::new(index, seed, &mut world))
                .collect(),
            lease_holder: LeaseHolder::new(&mut world),
            pages: PageModel::new(world.config.start_position),
            reader: SimulatedReader::new(damaged_server_index, &mut world),
            servers,
            // Without an archive, the operator may have to empty both copies of a shard.
            forced_recovery: if replica_count > 1
                && !world.config.no_archive
                && (keeps_leader || world.random.bool())
            {
                // Later, the other replicas are often too damaged to elect a leader.
                let max_time = FAULT_PHASE_DURATION / if keeps_leader { 8 } else { 1 };
                let time = max_time.mul_f64(world.random.f64());
                ForcedRecovery::Planned { time, keeps_leader }
            } else {
                ForcedRecovery::Finished
            },
            postponed_recovery: None,
            moves_shards: world.random.bool() || keeps_leader,
            log: LogChecker::new(world.config.start_position),
            archive_objects: ArchiveObjects::new(seed, world.config.start_position),
            faults: FaultInjector::new(moves_replica, &mut world),
            max_fault_interval_micros: [100_000, 400_000, 1_500_000][world.random.usize(..3)],
            server_fault_probability: [0.02, 0.15, 0.6][world.random.usize(..3)],
            // Only a long run writes enough for a store to compact its journal.
            fault_phase_end: FAULT_PHASE_DURATION * if world.draw_bool(0.1) { 6 } else { 1 },
            is_loading: true,
            world,
        }
    }

    pub fn run_to_end(mut self) -> Summary {
        while self.world.now < self.fault_phase_end {
            self.handle_next_event();
        }
        self.heal_cluster();
        self.require_more_log();
        self.is_loading = false;
        self.run_until("every node has caught up", Self::is_settled);
        self.fail_one_server();
        self.check_stored_pages();
        self.writers.iter().for_each(|writer| writer.check_final_log(&mut self.world, &self.log));
        for index in 0..self.replicas.len() {
            check_stored_log(&mut self.replicas, index, &self.log, &mut self.world);
        }
        self.servers.iter().for_each(|server| server.count_rare_paths(&mut self.world));
        self.world.summary
    }

    fn heal_cluster(&mut self) {
        self.world.write_trace(format_args!("the faults end"));
        if !self.forced_recovery.is_running() {
            self.forced_recovery = ForcedRecovery::Finished;
        }
        self.postponed_recovery = None;
        heal_faults(&mut self.replicas, &mut self.world);
        remove_previous_hosts(&mut self.replicas, &mut self.world);
        (self.world.network.loss_probability, self.world.network.anomaly_probability) = (0.0, 0.0);
        cancel_disk_errors(&self.replicas);
        self.run_until("the forced recovery ends", |cluster| !cluster.forced_recovery.is_running());
    }

    fn require_more_log(&mut self) {
        let goal = self.pages.saved + 20_000;
        self.run_until("more log is saved", |cluster| cluster.pages.saved > goal);
    }

    /// Checks that one page server's failure fails no read and stops no writer, and that it catches
    /// up although its bad sectors remain.
    fn fail_one_server(&mut self) {
        // The other copies must be free of damage.
        let is_first_damaged = self.servers[0].data_risk == DataRisk::Damage;
        let index =
            self.world.random.usize(..if is_first_damaged { 1 } else { self.servers.len() });
        let fault = if self.world.random.bool() { Fault::Pause } else { Fault::Crash };
        self.world.write_trace(format_args!("server {index} fails alone"));
        self.servers[index].inject_fault(fault, 3 * RECOVERY_TIMEOUT, &mut self.world);
        if is_first_damaged {
            self.servers[0].inject_fault(Fault::BadSectors, Duration::ZERO, &mut self.world);
        }
        (self.is_loading, self.reader.load) = (true, Some(Expectation::Success));
        self.require_more_log();
        (self.is_loading, self.reader.load) = (false, None);
        self.run_until("every read has ended", |cluster| cluster.reader.is_idle());
        self.servers[index].inject_fault(Fault::Pause, Duration::ZERO, &mut self.world);
        self.run_until("the failed server has caught up", Self::is_settled);
    }

    /// Checks that every copy has every page on its disk.
    fn check_stored_pages(&mut self) {
        for server in &mut self.servers {
            server.inject_fault(Fault::PowerLoss, Duration::ZERO, &mut self.world);
        }
        let Self { world, replicas, log, pages, .. } = self;
        self.reader.read_all_copies(&Environment { world, replicas, log, pages });
        self.run_until("every copy returns every page", |cluster| cluster.reader.is_idle());
    }

    fn run_until(&mut self, description: &str, condition: impl Fn(&Self) -> bool) {
        let deadline = self.world.now + RECOVERY_TIMEOUT;
        while !condition(self) {
            if self.world.now > deadline {
                let replicas = self.replicas.iter().flat_map(ReplicaMachine::get_replica);
                let replicas: Vec<_> = replicas.map(Replica::get_status).collect();
                let servers: Vec<_> = self.servers.iter().map(ServerMachine::get_status).collect();
                panic!(
                    "no progress after healing: expected that {description}; {servers:?}; {replicas:?}"
                );
            }
            let check_time = self.world.now + CONDITION_CHECK_INTERVAL;
            while self.world.now < check_time {
                self.handle_next_event();
            }
        }
    }

    fn is_settled(&self) -> bool {
        let (saved, map) = (self.log.get_commit().position, &self.log.shard_map);
        self.writers.iter().all(SimulatedWriter::is_idle)
            && !map.shards.iter().any(ShardCopies::is_moving)
            && self.servers.iter().all(|server| {
                let shard_count = map.count_shards(server.id.server);
                server.is_free_of_faults(&self.world)
                    && server.get_status().is_some_and(|status| {
                        status.is_healthy()
                            && status.ready_shard_count as usize == shard_count
                            && (status.applied == saved || shard_count == 0)
                    })
            })
            && self.replicas.iter().all(|machine| {
                let status = machine.get_replica().map(Replica::get_status);
                self.world.now >= machine.paused_until
                    && status.is_some_and(|status| !status.is_recovering && status.saved == saved)
            })
            && self.world.now > self.fault_phase_end + MAX_PACKET_DELAY
    }

    fn handle_next_event(&mut self) {
        let Self { world, replicas, log, pages, .. } = self;
        match world.take_next_event() {
            Event::Replica(index, event) => {
                if let ReplicaEvent::Request(_, _, Request::ReportProgress(report)) = &event
                    && report.scarce_resource.is_some()
                {
                    self.lease_holder.handle_shortage(world);
                }
                replicas[index].handle_event(event, world, log);
                repair_damage(replicas, index, world);
                if log.get_commit().position > pages.saved {
                    pages.apply_saved_log(log);
                    self.check_apply_lag();
                }
            }
            Event::Tick(Address::Writer(index)) => {
                self.writers[index].handle_tick(self.is_loading, world, log)
            }
            Event::Tick(Address::PageServer(index)) => {
                self.servers[index].handle_tick(&mut Environment { world, replicas, log, pages })
            }
            Event::Tick(Address::Reader) => {
                self.reader.handle_tick(&mut Environment { world, replicas, log, pages })
            }
            Event::Tick(Address::Operator) => self.run_operator(),
            Event::Tick(_) => self.lease_holder.handle_tick(world, log),
            Event::Reply(Address::Writer(index), token, reply) => {
                self.writers[index].handle_reply(token, reply, world, log)
            }
            Event::Reply(Address::PageServer(index), token, reply) => {
                self.servers[index].handle_reply(token, reply, world)
            }
            Event::Reply(Address::LeaseHolder, token, reply) => {
                self.lease_holder.handle_reply(token, reply, world)
            }
            Event::HealthProbes => exchange_probes(replicas, world),
            Event::Fault if world.now < self.fault_phase_end => self.inject_faults(),
            Event::Reply(..) | Event::Fault => {}
        }
    }

    fn inject_faults(&mut self) {
        let world = &mut self.world;
        world.schedule_within(0..self.max_fault_interval_micros, Event::Fault);
        // Faults often come together.
        for _ in 0..[1, 1, 2, 3][world.random.usize(..4)] {
            if !self.forced_recovery.is_running() {
                self.faults.inject_fault(&mut self.replicas, world);
            }
            if world.draw_bool(self.server_fault_probability) {
                let index = world.random.usize(..self.servers.len());
                self.servers[index].inject_random_fault(world);
                let corruption_end = &mut self.reader.corruption_ends[index];
                *corruption_end = self.servers[index].get_wrong_bytes_end().max(*corruption_end);
            }
        }
    }

    fn run_operator(&mut self) {
        let Self { world, replicas, servers, log, pages, .. } = self;
        world.schedule_within(0..400_000, Event::Tick(Address::Operator));
        // Only a map that the survivor lacks makes a recovery reuse its version.
        let is_diverging = matches!(self.forced_recovery, ForcedRecovery::Diverging { .. });
        let may_start_moves = self.moves_shards && world.now < self.fault_phase_end;
        propose_next_map(replicas, may_start_moves, if is_diverging { 0.5 } else { 0.05 }, world);
        if !self.forced_recovery.is_running() {
            log.archived = pages.saved;
        }
        if !world.config.no_archive {
            self.archive_objects.run_step(replicas, servers, log, world);
        }
        scrub_random_entries(replicas, world);
        if world.now >= self.fault_phase_end && !self.forced_recovery.is_running() {
            empty_replicas_with_lost_tails(replicas, world);
        }
        if self.forced_recovery == ForcedRecovery::Finished {
            self.forced_recovery = self.postponed_recovery.take().unwrap_or(self.forced_recovery);
        }
        if !self.forced_recovery.is_running() && lacks_quorum(replicas) {
            self.postponed_recovery = Some(self.forced_recovery);
            self.forced_recovery = ForcedRecovery::start_without_loss(replicas, world);
        }
        let epoch = log.epoch;
        if let Some(surviving_end) = self.forced_recovery.run_step(replicas, servers, log, world) {
            let lost_pages = std::mem::replace(pages, PageModel::new(world.config.start_position));
            pages.lost_epoch =
                epoch.map(|epoch| Box::new(LostEpoch { epoch, pages: lost_pages, surviving_end }));
            pages.apply_saved_log(log);
            world.handle_epoch_end();
            self.faults.handle_epoch_end();
            self.lease_holder.handle_epoch_end();
            self.writers.iter_mut().for_each(SimulatedWriter::handle_epoch_end);
        }
        for server in servers {
            let problems = server.get_status().unwrap_or_default().problems;
            if problems.iter().any(|problem| problem.impact == Impact::Diverged) {
                assert!(
                    pages.lost_epoch.is_some(),
                    "{} has diverged from an intact log",
                    server.id
                );
                world.count_occurrence("diverged store emptied");
                server.discard_files(world);
            }
        }
    }

    /// Checks that some copy of each shard is within the lag bound.
    fn check_apply_lag(&self) {
        let (saved, bound) = (self.pages.saved, self.world.config.max_apply_lag.as_u64());
        for (index, copies) in self.log.shard_map.shards.iter().enumerate() {
            let mut workers = copies.serving.iter().chain(&copies.leaving);
            let is_bounded = workers
                .any(|id| saved <= self.servers[id.server.0 as usize].checker.applied + bound);
            assert!(
                is_bounded,
                "P4: every copy of shard {index} is more than {bound} bytes behind {saved}"
            );
        }
    }
}

fn draw_config(random: &mut fastrand::Rng) -> ClusterConfig {
    let replica_count = [1, 3, 3, 3, 3, 5, 5][random.usize(..7)];
    let create_replica = |id| LogReplicaConfig { id: ReplicaId(id), ..Default::default() };
    let create_server =
        |id| PageServerConfig { id: ServerId(id), worker_count: 1, ..Default::default() };
    let has_archive = random.bool();
    ClusterConfig {
        start_position: Position([0, 1 << 40][random.usize(..2)]),
        shard_count: 6,
        max_apply_lag: ByteSize([16 << 10, 1 << 20][random.usize(..2)]),
        history: Duration::from_millis([30, 500, 500, 5000][random.usize(..4)]),
        max_record_age: Duration::from_millis([300, 3000][random.usize(..2)]),
        policy: ["feedback", "feedback", "eager"][random.usize(..3)].to_owned(),
        position_wait_timeout: Duration::from_millis([100, 1000][random.usize(..2)]),
        // Without an archive, a copy that is unreachable for this long may be given up.
        rereplication_timeout: Duration::from_secs(if has_archive { 2 } else { 600 }),
        no_archive: !has_archive,
        archive: has_archive.then(|| ArchiveConfig::for_directory("/archive".as_ref())),
        log_replicas: (0..replica_count).map(create_replica).collect(),
        page_servers: (0..random.u32(2..=4)).map(create_server).collect(),
        ..ClusterConfig::default()
    }
}
