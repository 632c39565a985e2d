//! One run: a cluster drawn from the seed, a phase with faults, and a phase without.

use std::time::Duration;

use bytesize::ByteSize;
use surgepage_format::Position;
use surgepage_log::storage::{ReadError, ReadStart};
use surgepage_protocol::config::{ClusterConfig, LogReplicaConfig, PageServerConfig};
use surgepage_protocol::shard::ShardId;
use surgepage_protocol::{ReplicaId, ServerId};

use crate::Summary;
use crate::faults::{FaultInjector, heal_faults};
use crate::log::checker::LogChecker;
use crate::log::lease_holder::LeaseHolder;
use crate::log::replica::ReplicaMachine;
use crate::log::writer::SimulatedWriter;
use crate::page_server::machine::ServerMachine;
use crate::page_server::model::PageModel;
use crate::world::{Address, Event, World};

const FAULT_PHASE_DURATION: Duration = Duration::from_secs(12);

/// How long a healed cluster may take to save more log, and then to settle.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(15);

const WRITER_COUNT: usize = 3;

pub struct Cluster {
    world: World,
    replicas: Vec<ReplicaMachine>,
    writers: Vec<SimulatedWriter>,
    lease_holder: LeaseHolder,
    servers: Vec<ServerMachine>,
    pages: PageModel,
    log: LogChecker,
    faults: FaultInjector,
    max_fault_interval_micros: u64,
    /// How many page server faults accompany each fault of the log.
    server_fault_probability: f64,
    fault_phase_end: Duration,
    is_loading: bool,
}

impl Cluster {
    pub fn new(seed: u64, is_traced: bool) -> Self {
        let mut random = fastrand::Rng::with_seed(seed);
        let mut world = World::new(draw_config(&mut random), random, is_traced);
        let (replica_count, server_count) =
            (world.config.log_replicas.len(), world.config.page_servers.len());
        world.schedule_within(0..500_000, Event::Fault);
        Self {
            replicas: (0..replica_count)
                .map(|index| ReplicaMachine::new(index, &mut world))
                .collect(),
            writers: (0..WRITER_COUNT)
                .map(|index| SimulatedWriter::new(index, &mut world))
                .collect(),
            lease_holder: LeaseHolder::new(&mut world),
            pages: PageModel::new(world.config.start_position),
            servers: (0..server_count).map(|index| ServerMachine::new(index, &mut world)).collect(),
            log: LogChecker::default(),
            faults: FaultInjector::new(&mut world),
            max_fault_interval_micros: [100_000, 400_000, 1_500_000][world.random.usize(..3)],
            server_fault_probability: [0.02, 0.15, 0.6][world.random.usize(..3)],
            // Only a long run writes enough for a store to checkpoint its catalog.
            fault_phase_end: FAULT_PHASE_DURATION * if world.draw_bool(0.1) { 6 } else { 1 },
            is_loading: true,
            world,
        }
    }

    pub fn run_to_end(mut self) -> Summary {
        while self.world.now < self.fault_phase_end {
            self.handle_next_event();
        }
        heal_faults(&mut self.replicas, &mut self.world);
        (self.world.network.loss_probability, self.world.network.anomaly_probability) = (0.0, 0.0);
        for machine in &self.replicas {
            machine.disk.lock_state().operations_until_failure = None;
        }
        let goal = self.log.get_commit().position.max(self.world.config.start_position) + 10_000;
        self.run_until("more log is saved", |cluster| cluster.log.get_commit().position > goal);
        self.is_loading = false;
        self.run_until("every node has caught up", Self::is_settled);
        self.writers.iter().for_each(|writer| writer.check_fences(&self.log));
        (0..self.replicas.len()).for_each(|index| self.check_stored_log(index));
        self.world.summary
    }

    fn run_until(&mut self, description: &str, condition: impl Fn(&Self) -> bool) {
        let deadline = self.world.now + RECOVERY_TIMEOUT;
        while !condition(self) {
            if self.world.now > deadline {
                let processes = self.replicas.iter().flat_map(|machine| &machine.process);
                let statuses: Vec<_> =
                    processes.map(|process| process.replica.get_status()).collect();
                let servers: Vec<_> =
                    self.servers.iter().map(ServerMachine::describe_state).collect();
                panic!(
                    "no progress after healing: expected that {description}; {servers:?}; {statuses:?}"
                );
            }
            self.handle_next_event();
        }
    }

    fn is_settled(&self) -> bool {
        let saved = self.log.get_commit().position;
        self.writers.iter().all(SimulatedWriter::is_idle)
            && self.servers.iter().all(|server| server.verified == Some(saved))
            && self.replicas.iter().all(|machine| {
                let status = machine.process.as_ref().map(|process| process.replica.get_status());
                status.is_some_and(|status| !status.is_recovering && status.saved == saved)
            })
    }

    fn handle_next_event(&mut self) {
        let Self { world, log, pages, .. } = self;
        match world.take_next_event() {
            Event::Replica(index, event) => {
                self.replicas[index].handle_event(event, world, log);
                if log.get_commit().position > pages.saved {
                    pages.apply_saved_log(log);
                    self.check_apply_lag();
                }
                self.repair_damage(index);
            }
            Event::Tick(Address::Writer(index)) => {
                self.writers[index].handle_tick(self.is_loading, world)
            }
            Event::Tick(Address::PageServer(index)) => self.servers[index].handle_tick(
                self.is_loading,
                &mut self.replicas,
                pages,
                log,
                world,
            ),
            Event::Tick(_) => self.lease_holder.handle_tick(world, log),
            Event::Reply(Address::Writer(index), token, reply) => {
                self.writers[index].handle_reply(token, reply, world, log)
            }
            Event::Reply(Address::PageServer(index), _, reply) => {
                self.servers[index].handle_reply(reply, world)
            }
            Event::Reply(_, token, reply) => self.lease_holder.handle_reply(token, reply, world),
            Event::Fault if world.now < self.fault_phase_end => {
                world.schedule_within(0..self.max_fault_interval_micros, Event::Fault);
                // Faults often come together.
                for _ in 0..[1, 1, 2, 3][world.random.usize(..4)] {
                    self.faults.inject_fault(&mut self.replicas, world);
                    if world.draw_bool(self.server_fault_probability) {
                        let index = world.random.usize(..self.servers.len());
                        self.servers[index].inject_fault(pages, world);
                    }
                }
            }
            Event::Fault => {}
        }
    }

    /// Checks that some copy of each shard is within the lag bound.
    fn check_apply_lag(&self) {
        let (saved, bound) = (self.pages.saved, self.world.config.max_apply_lag.as_u64());
        for shard in (0..self.world.config.shard_count).map(ShardId) {
            let mut copies = self.servers.iter().filter(|server| server.shards.0.contains(&shard));
            let is_bounded = copies.any(|server| saved <= server.applied + bound);
            assert!(
                is_bounded,
                "P4: every copy of {shard:?} is more than {bound} bytes behind {saved}"
            );
        }
    }

    /// Repairs the damage that the replica at `index` has found. Returns whether it did.
    fn repair_damage(&mut self, index: usize) -> bool {
        let Some(process) = &mut self.replicas[index].process else { return false };
        let Some(damage) = process.damage.take() else { return false };
        let start = ReadStart::AfterIndex(damage.get_index() - 1);
        let peers = self.replicas.iter_mut().enumerate().filter(|(peer, _)| *peer != index);
        let processes = peers.flat_map(|(_, machine)| &mut machine.process);
        let replies: Vec<_> = processes.map(|peer| peer.read_committed(start)).collect();
        let process = self.replicas[index].process.as_ref().expect("the process is running");
        let is_repaired = replies.into_iter().any(|reply| match reply.as_deref() {
            Ok(entries) => {
                let last_index = process.replica.get_log().get_stable_index();
                let entry_count = entries.partition_point(|entry| entry.end.index <= last_index);
                process.storage.repair_entries(damage, &entries[..entry_count]).is_ok()
            }
            Err(ReadError::Trimmed { log_start }) if start.is_before(*log_start) => {
                process
                    .storage
                    .advance_log_start(process.replica.get_log().clamp_to_segments(*log_start));
                true
            }
            _ => false,
        });
        if is_repaired {
            self.world.count_occurrence("repaired entry");
        }
        is_repaired
    }

    /// Checks that the replica at `index` holds all of the log that is not trimmed.
    fn check_stored_log(&mut self, index: usize) {
        let mut position = self.log.trim_position.max(self.world.config.start_position);
        while position < self.log.get_commit().position {
            let process = self.replicas[index].process.as_mut().expect("every replica is running");
            match process.read_committed(ReadStart::AfterPosition(position)) {
                Ok(entries) => {
                    entries.iter().for_each(|entry| self.log.check_entry(entry));
                    position = entries.last().expect("the replica has caught up").end.position;
                }
                Err(ReadError::Damaged(_)) if self.repair_damage(index) => {}
                Err(error) => {
                    panic!("P1: replica {index} cannot read position {position}: {error}")
                }
            }
        }
    }
}

fn draw_config(random: &mut fastrand::Rng) -> ClusterConfig {
    let replica_count = [1, 3, 3, 3, 3, 5, 5][random.usize(..7)];
    let create_replica = |id| LogReplicaConfig { id: ReplicaId(id), ..Default::default() };
    let create_server =
        |id| PageServerConfig { id: ServerId(id), worker_count: 1, ..Default::default() };
    ClusterConfig {
        start_position: Position([0, 1 << 40][random.usize(..2)]),
        shard_count: 6,
        max_apply_lag: ByteSize([16 << 10, 1 << 20][random.usize(..2)]),
        history: Duration::from_millis(500),
        max_record_age: Duration::from_millis([300, 3000][random.usize(..2)]),
        policy: ["feedback", "feedback", "eager"][random.usize(..3)].to_owned(),
        no_archive: true,
        log_replicas: (0..replica_count).map(create_replica).collect(),
        page_servers: (0..random.u32(2..=3)).map(create_server).collect(),
        ..ClusterConfig::default()
    }
}
