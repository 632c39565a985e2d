//! How long three replicas stop commits after a failure, in simulated time.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use surgepage_config::{LogReplicaConfig, PageServerConfig};
use surgepage_format::native::NativeFormat;

use surgepage_protocol::lineage::Origin;
use surgepage_protocol::{Epoch, Term};

use super::*;
use crate::entry::{ControlCommand, LogPoint};
use crate::storage::StorageWrite;
use crate::tests::{force_trust, join_recovery};
use crate::{LinkSample, LogState, Replica, Request, RequestToken};

struct Node {
    replica: Replica,
    is_paused: bool,
    /// The delay of its replication messages. Its probes take a twentieth of that.
    send_millis: u64,
    /// When each running sync ends, and its write count.
    syncs: VecDeque<(u64, usize)>,
}

struct Cluster {
    nodes: Vec<Node>,
    millis: u64,
    sync_millis: u64,
    /// Whether every vote needs a sync of its own.
    syncs_each_vote: bool,
    /// A replica whose incoming messages arrive at half their rate, and since when.
    slow_link: Option<(ReplicaId, u64)>,
    request_interval_millis: u64,
    messages: Vec<(u64, ReplicaId, Message)>,
}

impl Cluster {
    fn new(seed: u64, sync_millis: u64, request_interval_millis: u64) -> Self {
        let create_empty_log = || {
            let (vote, commit, entries, damage, segment_start) = Default::default();
            let state = LogState::new(Position(0));
            RecoveredLog { vote, state, commit, entries, damage, segment_start }
        };
        Self::start_from(create_empty_log, seed, sync_millis, request_interval_millis)
    }

    fn start_from(
        create_log: impl Fn() -> RecoveredLog,
        seed: u64,
        sync_millis: u64,
        request_interval_millis: u64,
    ) -> Self {
        let create_config = |id| LogReplicaConfig { id: ReplicaId(id), ..Default::default() };
        let config = Arc::new(ClusterConfig {
            log_replicas: (0..3).map(create_config).collect(),
            page_servers: vec![PageServerConfig { worker_count: 1, ..Default::default() }],
            shard_count: 1,
            ..ClusterConfig::default()
        });
        let create_node = |id: u32| {
            let log = create_log();
            let (format, seed) =
                (Arc::new(NativeFormat::default()), mix_bits(1 + 3 * seed + u64::from(id)));
            let mut replica =
                Replica::new(config.clone(), ReplicaId(id), format, Limits::default(), log, seed);
            // Replies show commits only if none waits for the readers of a previous epoch.
            replica.gate.lease_duration = Duration::ZERO;
            Node { replica, is_paused: false, send_millis: 1, syncs: VecDeque::new() }
        };
        let nodes = (0..3).map(create_node).collect();
        Self {
            nodes,
            millis: 0,
            sync_millis,
            syncs_each_vote: false,
            slow_link: None,
            request_interval_millis,
            messages: Vec::new(),
        }
    }

    /// Returns whether a request has committed.
    fn run_millisecond(&mut self) -> bool {
        self.millis += 1;
        let (millis, mut has_committed) = (self.millis, false);
        let probes = Vec::from_iter(
            (0..)
                .zip(&self.nodes)
                .filter(|(_, node)| !node.is_paused)
                .map(|(id, node)| (ReplicaId(id), node.send_millis, node.replica.assess_leader())),
        );
        for &(id, ..) in &probes {
            let Node { replica, syncs, send_millis, .. } = &mut self.nodes[id.0 as usize];
            replica.advance_time(Duration::from_millis(millis));
            if millis % 10 == 0 {
                replica.handle_tick();
            }
            for entry in self.messages.extract_if(.., |entry| entry.0 <= millis && entry.1 == id) {
                replica.handle_message(entry.2);
            }
            for probe in probes.iter().filter(|probe| probe.0 != id && millis % 50 == 0) {
                let round_trip = Duration::from_millis(probe.1 + *send_millis) / 20;
                let sample = LinkSample { round_trip, ..LinkSample::default() };
                replica.handle_probe_reply(probe.0, sample, probe.2);
            }
            while let Some((_, write_count)) = syncs.pop_front_if(|sync| sync.0 <= millis) {
                replica.handle_writes_completed(write_count);
            }
            if millis % self.request_interval_millis == 0 {
                replica.handle_request(RequestToken(0), Request::OpenWriter(Default::default()));
            }
            let mut output = Output::default();
            replica.poll_output(&mut output);
            while self.syncs_each_vote
                && matches!(output.writes.first(), Some(StorageWrite::Vote(_)))
            {
                output.writes.remove(0);
                syncs.push_back((syncs.back().map_or(millis, |sync| sync.0) + self.sync_millis, 1));
            }
            if !output.writes.is_empty() {
                // Writes that arrive during a sync share the next one.
                let start = syncs.front().map_or(millis, |sync| sync.0);
                syncs.push_back((start + self.sync_millis, output.writes.len()));
            }
            for (receiver, message) in output.messages {
                let slow_link = self.slow_link.filter(|(id, _)| *id == receiver);
                let queue_millis = slow_link.map_or(0, |(_, start)| millis - start);
                self.messages.push((millis + *send_millis + queue_millis, receiver, message));
            }
            has_committed |= output.replies.iter().any(|(_, reply)| reply.is_ok());
        }
        has_committed
    }

    fn run_for(&mut self, millis: u64) {
        (0..millis).for_each(|_| _ = self.run_millisecond());
    }

    fn measure_millis_to_commit(&mut self) -> u64 {
        (1..600_000).find(|_| self.run_millisecond()).expect("a request commits")
    }

    fn find_leader(&self) -> usize {
        self.nodes.iter().position(|node| node.replica.is_leader()).expect("a replica leads")
    }

    fn get_term(&self) -> Option<Term> {
        self.nodes.iter().map(|node| node.replica.get_status().term).max()
    }
}

#[test]
fn paused_leader_of_a_steady_stream_is_replaced_within_220_ms() {
    for seed in 0..8 {
        let mut cluster = Cluster::new(seed, 2, 10);
        cluster.run_for(3000 + seed);
        let leader = cluster.find_leader();
        cluster.nodes[leader].is_paused = true;
        let millis = cluster.measure_millis_to_commit();
        assert!(millis <= 220, "seed {seed}: {millis} ms");
    }
}

#[test]
fn pause_of_300_ms_causes_no_election_if_it_follows_other_gaps_or_includes_the_followers() {
    for (request_interval_millis, includes_followers) in [(70, false), (10, true)] {
        let mut cluster = Cluster::new(0, 2, request_interval_millis);
        cluster.run_for(3000);
        let (leader, term) = (cluster.find_leader(), cluster.get_term());
        cluster.nodes.iter_mut().for_each(|node| node.is_paused = includes_followers);
        cluster.nodes[leader].is_paused = true;
        cluster.run_for(190);
        (0..3).for_each(|index| cluster.nodes[index].is_paused = index == leader);
        cluster.run_for(110);
        cluster.nodes[leader].is_paused = false;
        cluster.run_for(1000);
        assert_eq!(cluster.get_term(), term);
    }
}

#[test]
fn leader_whose_link_cannot_carry_a_transfer_resigns() {
    let mut cluster = Cluster::new(0, 2, 10);
    cluster.run_for(3000);
    let leader = cluster.find_leader();
    // The link carries half of the log, so its queue grows without any gap in the stream.
    for _ in 0..2500 {
        cluster.nodes[leader].send_millis += 1;
        cluster.run_millisecond();
    }
    assert_ne!(cluster.find_leader(), leader);
}

#[test]
fn unproven_replicas_with_slow_disks_commit_after_a_few_syncs() {
    for (sync_millis, seed) in [100, 300, 600, 1000].into_iter().cycle().zip(0..16) {
        let mut cluster = Cluster::new(seed, sync_millis, 50);
        let millis = cluster.measure_millis_to_commit();
        assert!(millis <= 400 + 9 * sync_millis, "{millis} ms with syncs of {sync_millis} ms");
        let term = cluster.get_term();
        cluster.run_for(5 * sync_millis);
        assert_eq!(cluster.get_term(), term, "the first leader has lost its followers");
    }
}

#[test]
fn late_probe_reply_of_a_candidate_is_no_resignation() {
    let (mut cluster, mut replies) = (Cluster::new(0, 2, 10), Vec::new());
    while !cluster.run_millisecond() {
        replies.push([0, 1, 2].map(|index| cluster.nodes[index].replica.assess_leader()));
    }
    let leader = cluster.find_leader();
    let (leader_id, follower) = (ReplicaId(leader as u32), (leader + 1) % 3);
    for reply in replies {
        let replica = &mut cluster.nodes[follower].replica;
        replica.handle_probe_reply(leader_id, LinkSample::default(), reply[leader]);
    }
    cluster.run_for(1000);
    assert_eq!(cluster.nodes[follower].replica.get_status().leader, Some(leader_id));
}

#[test]
fn election_ends_with_syncs_of_several_seconds() {
    for (sync_millis, seed) in [1500, 2500, 8000].into_iter().cycle().zip(0..12) {
        let mut cluster = Cluster::new(seed, 2, 50);
        cluster.run_for(1000);
        let leader = cluster.find_leader();
        (cluster.sync_millis, cluster.nodes[leader].is_paused) = (sync_millis, true);
        cluster.syncs_each_vote = true;
        let millis = cluster.measure_millis_to_commit();
        assert!(millis <= 7 * sync_millis, "{millis} ms with syncs of {sync_millis} ms");
    }
}

#[test]
fn empty_disk_that_has_heard_no_peer_counts_in_a_second_forced_recovery() {
    let mut cluster = Cluster::new(0, 2, 10);
    for seed in 1..=2 {
        cluster.run_for(3000);
        cluster.messages.clear();
        cluster.nodes.splice(1.., Cluster::new(seed, 2, 10).nodes.split_off(1));
        if seed == 1 {
            cluster.run_for(1000);
        }
        let highest_term = cluster.get_term().unwrap();
        cluster.nodes.iter_mut().for_each(|node| join_recovery(&mut node.replica, highest_term));
        cluster.nodes[..2].iter_mut().for_each(|node| force_trust(&mut node.replica));
        cluster.measure_millis_to_commit();
    }
}

#[test]
fn follower_behind_a_long_queue_is_not_current() {
    let mut cluster = Cluster::new(0, 2, 10);
    cluster.run_for(1000);
    let follower = (cluster.find_leader() + 1) % 3;
    cluster.slow_link = Some((ReplicaId(follower as u32), cluster.millis));
    cluster.run_for(3000);
    let status = cluster.nodes[follower].replica.get_status();
    assert!(status.leader.is_some() && !status.is_current, "{status:?}");
}

#[test]
fn stall_during_a_long_transfer_causes_no_election() {
    let mut cluster = Cluster::new(0, 2, 70);
    cluster.run_for(1000);
    let (leader, term) = (cluster.find_leader(), cluster.get_term());
    let status = cluster.nodes[leader].replica.get_status();
    cluster.nodes[leader].is_paused = true;
    for _ in 0..40 {
        cluster.run_for(50);
        for node in &mut cluster.nodes {
            node.replica.handle_partial_message(status.id, status.incarnation.unwrap());
        }
    }
    cluster.run_for(1500);
    assert_eq!(cluster.get_term(), term);
    assert!(cluster.measure_millis_to_commit() < 1500);
}

/// Starts the replicas from the same unproven disks of epoch 7.
fn start_unproven_disks(seed: u64) -> Cluster {
    let create_log = || {
        let mut state = LogState::new(Position(0));
        state.apply_control(ControlCommand::StartTerm(
            Position(0),
            Origin { epoch: Epoch(7), term: Term(1) },
        ));
        state.index = 1;
        let vote =
            VoteRecord { term: Term(1), trust: DiskTrust::Unproven, ..VoteRecord::default() };
        let commit = LogPoint { term: Term(1), index: 1, position: Position(0) };
        RecoveredLog { vote, state, commit, entries: Vec::new(), damage: None, segment_start: None }
    };
    Cluster::start_from(create_log, seed, 2, 10)
}

#[test]
fn forced_recovery_ends_the_statement_of_log_recover() {
    for joins_recovery in [false, true] {
        let mut cluster = start_unproven_disks(0);
        cluster.nodes[2].is_paused = true;
        let survivors = (0..).map(ReplicaId).zip(&cluster.nodes[..2]);
        let incarnations = survivors.map(|(id, node)| (id, node.replica.get_incarnation()));
        let attestation = AttestDisks { incarnations: incarnations.collect() };
        for Node { replica, .. } in &mut cluster.nodes[..2] {
            replica.attest_disks(attestation.clone()).unwrap();
            if joins_recovery {
                join_recovery(replica, Term(1));
            }
        }
        cluster.run_for(1500);
        assert_eq!(cluster.nodes.iter().any(|node| node.replica.is_leader()), !joins_recovery);
    }
}

/// Returns the origin of the leader that [`start_unproven_disks`] elects.
fn continue_older_disks(seed: u64) -> Origin {
    let mut cluster = start_unproven_disks(seed);
    cluster.run_for(1500);
    let lineage = cluster.nodes[cluster.find_leader()].replica.compute_end_lineage();
    lineage.get_newest_origin().expect("the leader has begun its term")
}

#[test]
fn continuations_of_the_same_older_disks_never_share_a_term() {
    // With 1,024 possible terms, about 19 pairs of them would.
    let origins = (0..200).map(continue_older_disks);
    let origins = BTreeSet::from_iter(origins);
    assert_eq!(origins.len(), 200);
    assert!(origins.iter().all(|origin| origin.epoch == Epoch(7)));
}
