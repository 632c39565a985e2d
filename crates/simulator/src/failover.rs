//! Runs the election of a primary on the shipped log replicas, with modeled compute nodes.
//!
//! In every other run the primary is healthy and only the log fails, so no failover may occur.

use std::collections::BTreeMap;
use std::time::Duration;

use surgepage_config::{ArchiveConfig, ClusterConfig, LogReplicaConfig, PageServerConfig};
use surgepage_log::{FailoverRequest, Reply, Request, RequestToken, Response};
use surgepage_protocol::control::failover::{
    Candidacy, Directive, FenceCondition, MAX_HANG_DURATION, NodeReport, NodeRole, NodeState,
    REPORT_INTERVAL, Resignation, Switchover,
};
use surgepage_protocol::control::holders::{Holder, WithHolder};
use surgepage_protocol::control::log::OpenWriter;
use surgepage_protocol::{ReplicaId, ServiceError, WriterId};

use crate::Summary;
use crate::log::checker::LogChecker;
use crate::log::replica::ReplicaMachine;
use crate::world::{Address, Event, World};

const REPLICA_COUNT: usize = 3;
const NODE_COUNT: usize = 4;
const FAILOVER_AFTER: Duration = Duration::from_secs(3);
const FAULT_PHASE_DURATION: Duration = Duration::from_secs(60);
/// It covers the longest delay after consecutive crashes.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(60);
/// A healthy primary is cut off for less than this, which is below its timeout on any clock.
const MAX_SHORT_PARTITION_MILLIS: u64 = 1400;

/// A node sends each request to every replica, which also reaches deposed leaders.
struct ComputeNode {
    report: NodeReport,
    /// The condition and the request key of its takeover.
    takeover: Option<(FenceCondition, u64)>,
    /// It prepares a takeover until then.
    fence_time: Duration,
    paused_until: Duration,
}

struct Cluster {
    world: World,
    replicas: Vec<ReplicaMachine>,
    log: LogChecker,
    nodes: Vec<ComputeNode>,
    /// The condition and the request key of each request for a session.
    fence_requests: BTreeMap<RequestToken, (FenceCondition, u64)>,
    /// The session that each acknowledged one has named.
    replaced_writers: BTreeMap<WriterId, WriterId>,
    has_healthy_primary: bool,
    heal_time: Duration,
}

pub fn run_failovers(seed: u64, is_traced: bool) -> Summary {
    let mut cluster = Cluster::new(seed, is_traced);
    cluster.run_until_one_primary();
    let end_time = cluster.world.now + FAULT_PHASE_DURATION;
    while cluster.world.now < end_time {
        cluster.inject_fault();
        let delay = Duration::from_millis(cluster.world.random.u64(..4000));
        let min_delay = Duration::from_secs(if cluster.has_healthy_primary { 3 } else { 0 });
        cluster.run_for(min_delay + delay);
    }
    cluster.run_for(2 * FAILOVER_AFTER);
    cluster.run_until_one_primary();
    cluster.world.summary
}

impl ComputeNode {
    fn start(index: usize, world: &mut World) -> Self {
        let priority = if index == 0 { 1 } else { world.random.u32(..3) };
        let state = NodeState {
            name: format!("node-{index}"),
            candidacy: Some(Candidacy { priority, failover_after: FAILOVER_AFTER, failure: None }),
            ..NodeState::default()
        };
        let report = NodeReport { id: world.allocate_id(), state, resignation: None };
        Self { report, takeover: None, fence_time: Duration::ZERO, paused_until: Duration::ZERO }
    }

    fn resign(&mut self, has_crashed: bool) {
        let state = &mut self.report.state;
        if let Some(writer) = state.writer.take() {
            (state.role, state.hang_duration) = (NodeRole::Waiting, Duration::ZERO);
            self.report.resignation = Some(Resignation { writer, has_crashed });
        }
    }
}

impl Cluster {
    fn new(seed: u64, is_traced: bool) -> Self {
        let create_replica = |id| LogReplicaConfig { id: ReplicaId(id), ..Default::default() };
        let config = ClusterConfig {
            shard_count: 1,
            copies: 1,
            archive: Some(ArchiveConfig::for_directory("/archive".as_ref())),
            log_replicas: (0..REPLICA_COUNT as u32).map(create_replica).collect(),
            page_servers: vec![PageServerConfig { worker_count: 1, ..Default::default() }],
            ..ClusterConfig::default()
        };
        let mut world = World::new(config, fastrand::Rng::with_seed(seed), is_traced);
        for index in 0..NODE_COUNT {
            world.schedule_within(0..1_000_000, Event::Tick(Address::Writer(index)));
        }
        Self {
            replicas: (0..REPLICA_COUNT)
                .map(|index| ReplicaMachine::new(index, &mut world))
                .collect(),
            log: LogChecker::new(world.config.start_position),
            nodes: (0..NODE_COUNT).map(|index| ComputeNode::start(index, &mut world)).collect(),
            fence_requests: BTreeMap::new(),
            replaced_writers: BTreeMap::new(),
            has_healthy_primary: seed.is_multiple_of(2),
            heal_time: Duration::ZERO,
            world,
        }
    }

    fn run_until_one_primary(&mut self) {
        let deadline = self.world.now + RECOVERY_TIMEOUT;
        loop {
            let states = self.nodes.iter().map(|node| &node.report.state);
            let primaries = Vec::from_iter(states.filter(|state| state.writer.is_some()));
            if let [primary] = primaries[..]
                && primary.hang_duration.is_zero()
                && primary.writer == self.replaced_writers.keys().last().copied()
            {
                return;
            }
            assert!(self.world.now < deadline, "expected one primary after healing: {primaries:?}");
            self.run_for(REPORT_INTERVAL);
        }
    }

    fn run_for(&mut self, duration: Duration) {
        let end_time = self.world.now + duration;
        while self.world.now < end_time {
            if self.world.now >= self.heal_time {
                self.world.network.blocked_links.clear();
            }
            match self.world.take_next_event() {
                Event::Replica(index, event) => {
                    self.replicas[index].handle_event(event, &mut self.world, &mut self.log)
                }
                event @ (Event::Tick(Address::Writer(index))
                | Event::Reply(Address::Writer(index), ..))
                    if self.world.now < self.nodes[index].paused_until =>
                {
                    let delay = self.nodes[index].paused_until - self.world.now;
                    self.world.schedule_event(delay, event);
                }
                Event::Tick(Address::Writer(index)) => self.handle_tick(index),
                Event::Reply(Address::Writer(index), token, reply) => {
                    self.handle_reply(index, token, reply)
                }
                _ => {}
            }
        }
    }

    fn broadcast_request(
        &mut self,
        sender: Address,
        request: Request,
    ) -> [RequestToken; REPLICA_COUNT] {
        std::array::from_fn(|replica| self.world.send_request(sender, replica, request.clone()))
    }

    fn handle_tick(&mut self, index: usize) {
        let (address, node) = (Address::Writer(index), &mut self.nodes[index]);
        self.world.schedule_event(REPORT_INTERVAL, Event::Tick(address));
        if !node.report.state.hang_duration.is_zero() {
            node.report.state.hang_duration += REPORT_INTERVAL;
        }
        if node.report.state.hang_duration >= MAX_HANG_DURATION {
            node.resign(false);
        }
        let report = FailoverRequest::Report(node.report.clone().into());
        let takeover = node.takeover.filter(|_| self.world.now >= node.fence_time);
        self.broadcast_request(address, report.into());
        if let Some(takeover @ (condition, key)) = takeover {
            let (fence_condition, request_key) = (Some(condition), Some(key));
            let holder = Holder { fence_condition, request_key, ..Holder::default() };
            let request = WithHolder { request: OpenWriter { is_exclusive: true }, holder };
            let tokens = self.broadcast_request(address, Request::OpenWriter(request));
            self.fence_requests.extend(tokens.map(|token| (token, takeover)));
        }
    }

    fn handle_reply(&mut self, index: usize, token: RequestToken, reply: Reply) {
        let (world, node) = (&mut self.world, &mut self.nodes[index]);
        let request = self.fence_requests.remove(&token);
        let is_current = request.is_some() && request == node.takeover;
        match (reply, request) {
            (Ok(Response::NodeReply(reply)), _) => {
                let state = &mut node.report.state;
                match (state.writer, reply.directive) {
                    (Some(writer), _) if reply.fence.has_ended(writer) => node.resign(false),
                    (None, Directive::Follow) => state.role = NodeRole::ReadNode,
                    (None, Directive::TakeOver(condition)) if node.takeover.is_none() => {
                        let max_millis = if world.draw_bool(0.2) { 8000 } else { 100 };
                        node.takeover = Some((condition, world.allocate_id()));
                        node.fence_time =
                            world.now + Duration::from_millis(world.random.u64(..max_millis));
                    }
                    _ => {}
                }
            }
            (Ok(Response::OpenedWriter(opened)), Some((condition, _))) => {
                if is_current {
                    world.write_trace(format_args!("node {index} opens {}", opened.writer));
                    world.count_occurrence("takeover");
                    let state = &mut node.report.state;
                    (state.role, state.writer) = (NodeRole::Primary, Some(opened.writer));
                    node.takeover = None;
                }
                self.check_fence(opened.writer, condition.replaced_writer);
            }
            (Err(ServiceError::Fenced { .. }), _) if is_current => {
                world.count_occurrence("fence refused");
                node.takeover = None;
            }
            _ => {}
        }
    }

    fn check_fence(&mut self, writer: WriterId, replaced_writer: WriterId) {
        self.replaced_writers.insert(writer, replaced_writer);
        for (previous, (writer, replaced)) in
            self.replaced_writers.keys().zip(self.replaced_writers.iter().skip(1))
        {
            assert!(
                replaced >= previous,
                "session {writer} has fenced {previous} without naming it"
            );
        }
        let is_held = |node: &ComputeNode| node.report.state.writer == Some(replaced_writer);
        let resigns = |node: &ComputeNode| node.report.resignation.is_some();
        assert!(
            !self.has_healthy_primary
                || !self.nodes.iter().any(|node| is_held(node) || resigns(node)),
            "session {writer} has replaced a healthy primary"
        );
    }

    fn inject_fault(&mut self) {
        let world = &mut self.world;
        let primary = self.nodes.iter().position(|node| node.report.state.writer.is_some());
        let max_millis = if self.has_healthy_primary { MAX_SHORT_PARTITION_MILLIS } else { 6000 };
        let end_time = world.now + Duration::from_millis(world.random.u64(..max_millis));
        let index = primary.filter(|_| self.has_healthy_primary || world.draw_bool(0.7));
        let index = index.unwrap_or_else(|| world.random.usize(..NODE_COUNT));
        let node = &mut self.nodes[index];
        let name = match if self.has_healthy_primary { 0 } else { world.random.u32(..6) } {
            0 => {
                for replica in 0..REPLICA_COUNT {
                    world.partition_replica(replica, [Address::Writer(index)].into_iter());
                }
                self.heal_time = end_time;
                "node cut off"
            }
            1 => {
                node.paused_until = end_time;
                "node paused"
            }
            2 => {
                *node = ComputeNode { paused_until: end_time, ..ComputeNode::start(index, world) };
                "node killed"
            }
            3 => {
                node.resign(true);
                "database crashed"
            }
            4 if node.report.state.writer.is_some() => {
                node.report.state.hang_duration = REPORT_INTERVAL;
                "database hung"
            }
            _ => {
                let name = format!("node-{}", world.random.usize(..NODE_COUNT));
                let replaced_writer =
                    self.replaced_writers.keys().last().copied().unwrap_or_default();
                let request = FailoverRequest::Switchover(Switchover { name, replaced_writer });
                self.broadcast_request(Address::Operator, request.into());
                "switchover"
            }
        };
        self.world.write_trace(format_args!("{name}, node {index}"));
        self.world.count_occurrence(name);
        if self.has_healthy_primary || self.world.draw_bool(0.3) {
            self.fail_log_leader();
        }
    }

    fn fail_log_leader(&mut self) {
        let world = &mut self.world;
        let is_leader = |machine: &ReplicaMachine| {
            machine.get_replica().is_some_and(|replica| replica.is_leader())
        };
        let Some(leader) = self.replicas.iter().position(is_leader) else { return };
        let duration = Duration::from_millis(world.random.u64(..6000));
        let end_time = world.now + duration;
        world.write_trace(format_args!("the leader {leader} fails"));
        match world.random.u32(..4) {
            0 => self.replicas[leader].crash_process(2_000_000, world),
            1 => self.replicas[leader].paused_until = end_time,
            2 => world.isolate_replica(leader),
            _ => {
                world.count_occurrence("log paused");
                self.replicas.iter_mut().for_each(|machine| machine.paused_until = end_time);
                self.run_for(duration);
            }
        }
    }
}
