//! Raft with pre-vote, check-quorum, leadership transfer and the stale-disk rule of [`quorum`].
//!
//! No message leaves while a term or vote is not durable, and a follower acknowledges only durable
//! entries. The leader sends entries while it writes them itself.

mod attestation;
mod election;
mod follower;
mod leader;
mod message;
mod peer;
mod proof;
pub mod quorum;
mod recovery;
mod stopped_log;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::time::Duration;

use surgepage_config::ClusterConfig;
use surgepage_format::{Position, mix_bits};
use surgepage_protocol::control::log::{AttestDisks, DiskTrust};
use surgepage_protocol::{ReplicaId, Term};

use self::election::Election;
use self::follower::Follower;
use self::leader::Leader;
use self::message::Body;
pub use self::message::Message;
pub use self::peer::EntryRead;
pub use self::proof::DiskProof;
use self::proof::MessageProofs;
#[cfg(test)]
pub(crate) use self::recovery::TERMS_PER_EPOCH;
pub(crate) use self::recovery::follows_recovery;
use crate::local_log::LocalLog;
use crate::replica::LogCreation;
use crate::storage::{RecoveredLog, VoteRecord};
use crate::{Limits, Output};

/// The time between a leader's heartbeats.
const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(50);

/// How long a follower waits for a silent leader. It adds up to [`ELECTION_JITTER`].
const ELECTION_TIMEOUT: Duration = Duration::from_millis(450);

/// An election restarts the transfer of a large message. So the time that the transfer has taken
/// extends both sides' timeouts, by at most this much.
const MAX_TRANSFER_EXTENSION: Duration = Duration::from_secs(3);

const ELECTION_JITTER: Duration = Duration::from_millis(150);

/// A longer sync is a stall, which does not predict the next one. Each failed election doubles it.
const MAX_BALLOT_SYNC_DURATION: Duration = Duration::from_secs(1);

const MAX_SYNC_BACKOFF_EXPONENT: u32 = 10;

/// A longer interval between ticks means that this process was not running.
const MAX_TICK_INTERVAL: Duration = Duration::from_millis(200);

enum Role {
    /// The replica knows no leader of its term.
    Leaderless,
    Follower(Follower),
    Candidate(Election),
    Leader(Leader),
}

pub(crate) struct Consensus {
    pub id: ReplicaId,
    pub peer_ids: Vec<ReplicaId>,
    limits: Limits,
    pub incarnation: u64,
    /// The process that sent each peer's last message.
    peer_incarnations: BTreeMap<ReplicaId, u64>,
    random_state: u64,
    vote: VoteRecord,
    /// Whether the disk had lost files when this process started.
    was_damaged: bool,
    role: Role,
    pub log: LocalLog,
    /// Nobody needs the log up to here from the replicas any more.
    pub trim_position: Position,
    /// Whether this replica's disk has room for more than control entries.
    pub has_space: bool,
    /// Whether the process is about to exit, and so must not become the leader.
    pub is_stopping: bool,
    /// Whether a majority of proven disks voted in the last election that this replica won.
    pub has_proven_voters: bool,
    /// Whether that election needed `attestation`.
    has_attested_voters: bool,
    attestation: AttestDisks,
    /// Whether an operator has let this process begin an epoch, since it last joined a recovery.
    may_begin_epoch: bool,
    pub log_creation: LogCreation,
    /// Whether this leader's log is known to lack saved records, which a follower may hold as entries
    /// that it does not know to be committed. The leader then replaces no record of a follower.
    pub has_lost_records: bool,
    /// Whether the replica takes no message and starts no election.
    is_suspended: bool,
    now: Duration,
    election_deadline: Duration,
    /// How many votes this replica has cast since it last knew a leader.
    vote_count: u32,
    /// Since when a new term or vote has waited for the disk.
    ballot_save_time: Option<Duration>,
    /// How long the previous one waited.
    ballot_sync_duration: Duration,
    /// The latest term whose leader is known to have resigned.
    resigned_term: Option<Term>,
    /// When this replica last knew itself to be near the end of the committed log.
    last_current_time: Option<Duration>,
    outbox: Vec<(ReplicaId, Message)>,
}

impl Consensus {
    pub fn new(
        config: &ClusterConfig,
        id: ReplicaId,
        limits: Limits,
        recovered: RecoveredLog,
        seed: u64,
    ) -> Self {
        let replica_ids = config.log_replicas.iter().map(|replica| replica.id);
        let commit_index = recovered.infer_commit_index();
        let mut consensus = Self {
            id,
            peer_ids: replica_ids.filter(|peer_id| *peer_id != id).collect(),
            limits,
            incarnation: seed,
            peer_incarnations: BTreeMap::new(),
            random_state: seed,
            vote: recovered.vote,
            was_damaged: recovered.damage.is_some(),
            role: Role::Leaderless,
            log: LocalLog::new(limits, recovered),
            trim_position: config.start_position,
            has_space: true,
            is_stopping: false,
            has_proven_voters: false,
            has_attested_voters: false,
            attestation: AttestDisks::default(),
            may_begin_epoch: false,
            log_creation: LogCreation::Allowed,
            has_lost_records: false,
            is_suspended: false,
            now: Duration::ZERO,
            election_deadline: Duration::ZERO,
            vote_count: 0,
            ballot_save_time: None,
            ballot_sync_duration: Duration::ZERO,
            resigned_term: None,
            last_current_time: None,
            outbox: Vec::new(),
        };
        consensus.log.advance_commit(commit_index);
        consensus.check_replacement(consensus.log.get_latest_proof(id));
        consensus.schedule_election(Duration::ZERO, ELECTION_JITTER);
        consensus
    }

    pub fn get_vote(&self) -> VoteRecord {
        self.vote
    }

    pub fn get_time(&self) -> Duration {
        self.now
    }

    /// Returns the leader, or the replica to which this leader is handing over.
    pub fn get_leader(&self) -> Option<ReplicaId> {
        match &self.role {
            Role::Leader(leader) => Some(leader.get_successor().unwrap_or(self.id)),
            Role::Follower(follower) => Some(follower.leader),
            Role::Leaderless | Role::Candidate(_) => None,
        }
    }

    pub fn is_leader(&self) -> bool {
        matches!(self.role, Role::Leader(_))
    }

    /// Returns how long ago this replica knew itself to be near the end of the committed log.
    pub fn get_staleness(&self) -> Duration {
        self.last_current_time.map_or(Duration::MAX, |time| self.now - time)
    }

    pub fn advance_time(&mut self, now: Duration) {
        let now = now.max(self.now);
        if now - self.now > MAX_TICK_INTERVAL {
            // Messages that arrived during the pause have not been read yet.
            self.election_deadline = self.election_deadline.max(now + 2 * HEARTBEAT_INTERVAL);
        }
        if now - self.now >= HEARTBEAT_INTERVAL {
            self.restore_election_timeout(now);
        }
        self.now = now;
    }

    pub fn handle_tick(&mut self) {
        self.mark_lost_records();
        if self.is_leader() {
            self.check_leadership();
        } else if self.now >= self.election_deadline && !self.is_suspended {
            self.start_election(true);
        }
    }

    pub fn handle_message(&mut self, message: Message) {
        let Message { sender, incarnation, term, trust, body, proofs } = message;
        if self.is_suspended || !self.peer_ids.contains(&sender) {
            return;
        }
        self.peer_incarnations.insert(sender, incarnation);
        let MessageProofs { sender: sender_proof, receiver: own_proof } = proofs;
        let trust = self.assess_trust(sender, trust, sender_proof);
        self.check_replacement(own_proof);
        if term > self.vote.term {
            self.save_vote(VoteRecord { term, voted_for: None, ..self.vote });
            self.become_leaderless();
        }
        let is_current_term = term == self.vote.term;
        match body {
            Body::RequestVote { is_pre_vote, election_id, log_end } => {
                let is_granted = is_current_term && self.decide_vote(sender, is_pre_vote, log_end);
                self.send_message(sender, Body::VoteReply { election_id, is_granted });
            }
            // The reply's term makes the deposed leader step down.
            Body::Replicate(replicate) if !is_current_term => {
                self.send_rejection(sender, &replicate)
            }
            _ if !is_current_term => {}
            Body::VoteReply { election_id, is_granted } => {
                self.handle_vote_reply(sender, incarnation, trust, election_id, is_granted)
            }
            Body::Replicate(_) if self.resigned_term == Some(term) => {}
            Body::Replicate(replicate) => self.handle_replicate(sender, replicate),
            Body::StartElection => self.start_election(false),
            Body::Acknowledge { .. } | Body::Reject { .. } => {
                self.handle_follower_reply(sender, incarnation, trust, sender_proof, &body)
            }
        }
    }

    pub fn is_suspended(&self) -> bool {
        self.is_suspended
    }

    /// Ends or resumes this replica's part in elections and replication.
    pub fn set_suspended(&mut self, is_suspended: bool) {
        self.is_suspended = is_suspended;
        if is_suspended {
            self.become_leaderless();
            self.outbox.clear();
            self.last_current_time = None;
        }
    }

    /// Makes the disk count in no quorum until it is proven again.
    pub fn distrust_disk(&mut self) {
        self.save_vote(VoteRecord { trust: DiskTrust::Stale, ..self.vote });
    }

    /// Counts votes and advances the commit index, after messages or completed writes.
    pub fn check_quorums(&mut self) {
        if self.is_ballot_durable()
            && let Some(save_time) = self.ballot_save_time.take()
        {
            // The other voters' disks may be as slow, and they start only now.
            let backoff = 1 << self.vote_count.saturating_sub(1).min(MAX_SYNC_BACKOFF_EXPONENT);
            self.ballot_sync_duration =
                (MAX_BALLOT_SYNC_DURATION * backoff).min(self.now - save_time);
            self.election_deadline += 2 * self.ballot_sync_duration;
        }
        self.count_votes();
        self.update_leader_commit();
        self.update_follower_commit();
    }

    /// Moves every message, write and read that is due to `output`.
    pub fn poll_output(&mut self, output: &mut Output) {
        self.replicate_to_peers(&mut output.reads);
        self.send_acknowledgement();
        self.log.take_writes(&mut output.writes);
        if self.is_ballot_durable() {
            output.messages.append(&mut self.outbox);
        }
    }

    /// Returns whether the term and the vote are on the disk. A proof of the disk need not be: a
    /// leader that fell silent while saving one would lose its followers.
    fn is_ballot_durable(&self) -> bool {
        let durable = self.log.get_durable_vote();
        (durable.term, durable.voted_for) == (self.vote.term, self.vote.voted_for)
    }

    fn become_leaderless(&mut self) {
        if self.is_leader() {
            self.schedule_election(ELECTION_TIMEOUT, ELECTION_JITTER);
        }
        self.role = Role::Leaderless;
    }

    fn save_vote(&mut self, vote: VoteRecord) {
        if vote != self.vote {
            self.vote = vote;
            self.log.save_vote(vote);
        }
        if !self.is_ballot_durable() {
            self.ballot_save_time.get_or_insert(self.now);
        }
    }

    /// Ends an election or a leadership, in which the replica has counted its own support.
    fn end_own_candidacy(&mut self) {
        if !matches!(self.role, Role::Follower(_)) {
            self.become_leaderless();
        }
    }

    fn has_quorum(&self, supporters: impl IntoIterator<Item = DiskTrust>) -> bool {
        quorum::has_quorum(supporters, self.peer_ids.len() + 1, self.is_log_empty())
    }

    fn is_log_empty(&self) -> bool {
        self.log.get_end().index == 0
    }

    fn send_message(&mut self, receiver: ReplicaId, body: Body) {
        // The outbox fills only while the disk is stalled on a vote, and messages may be lost.
        const MAX_OUTBOX_MESSAGES: usize = 1024;
        if self.outbox.len() < MAX_OUTBOX_MESSAGES {
            // A message that leaves at once claims no proof that is not durable.
            let VoteRecord { term, trust, proof, .. } =
                if self.is_ballot_durable() { self.log.get_durable_vote() } else { self.vote };
            let (sender, incarnation) = (self.id, self.incarnation);
            let proofs = match body {
                Body::Replicate(_) => MessageProofs::default(),
                // Its proofs may be those of older disks, which the current ones have replaced.
                Body::RequestVote { .. } | Body::VoteReply { .. } | Body::Reject { .. }
                    if self.has_stopped_log() =>
                {
                    MessageProofs { sender: proof, receiver: DiskProof::default() }
                }
                _ => MessageProofs { sender: proof, receiver: self.log.get_latest_proof(receiver) },
            };
            self.outbox
                .push((receiver, Message { sender, incarnation, term, trust, body, proofs }));
        }
    }

    pub fn draw_random(&mut self) -> u64 {
        self.random_state = mix_bits(self.random_state.wrapping_add(1));
        self.random_state
    }

    fn schedule_election(&mut self, delay: Duration, max_jitter: Duration) {
        let jitter = Duration::from_micros(self.draw_random() % max_jitter.as_micros() as u64);
        self.election_deadline = self.now + delay + jitter;
    }
}
