//! The follower's side of replication.

use std::collections::VecDeque;
use std::time::Duration;

use surgepage_protocol::control::log::DiskTrust;
use surgepage_protocol::planted_bug::PlantedBug;
use surgepage_protocol::{ReplicaId, Term};

use super::message::{Body, Replicate};
use super::{
    Consensus, ELECTION_JITTER, ELECTION_TIMEOUT, HEARTBEAT_INTERVAL, MAX_TRANSFER_EXTENSION, Role,
};

/// A stream of entries is steady once it has had no gap of a heartbeat interval for this long.
const MIN_STEADY_DURATION: Duration = Duration::from_secs(2);

/// The election timeout after a steady stream, which an overloaded leader or link does not give.
const STEADY_ELECTION_TIMEOUT: Duration = Duration::from_millis(170);

/// The followers then start this far apart, in id order.
const STEADY_ELECTION_SPACING: Duration = Duration::from_millis(15);

const MAX_PROBED_COMMITS: usize = 1024;

/// What a follower knows about the leader of its term.
#[derive(Default)]
pub(super) struct Follower {
    pub leader: ReplicaId,
    last_contact_time: Duration,
    /// The end of the last gap of a heartbeat interval.
    gap_end_time: Duration,
    /// Since when an incomplete message has been arriving.
    partial_message_time: Option<Duration>,
    /// The log equals the leader's up to here.
    matched_index: u64,
    acknowledged_index: u64,
    leader_commit_index: u64,
    conditional_commit_index: u64,
    /// The leader's commit indexes that probes have found and the log lacks, each with its time. A
    /// message can queue for any time, so its own commit index does not show that the log is current.
    probed_commits: VecDeque<(Duration, u64)>,
    proof_index: Option<u64>,
    needs_reply: bool,
}

impl Follower {
    /// Returns whether the leader has been silent for long enough to grant a pre-vote.
    pub fn is_leader_silent(&self, now: Duration) -> bool {
        let timeout =
            if self.is_stream_steady() { STEADY_ELECTION_TIMEOUT } else { ELECTION_TIMEOUT };
        now - self.last_contact_time >= timeout + self.get_timeout_extension() - HEARTBEAT_INTERVAL
    }

    fn get_timeout_extension(&self) -> Duration {
        let start_time = self.partial_message_time.unwrap_or(self.last_contact_time);
        MAX_TRANSFER_EXTENSION.min(self.last_contact_time - start_time)
    }

    fn is_stream_steady(&self) -> bool {
        self.last_contact_time >= self.gap_end_time + MIN_STEADY_DURATION
    }
}

impl Consensus {
    /// Ends a steady stream, because this process did not run until `now`.
    pub(super) fn restore_election_timeout(&mut self, now: Duration) {
        if let Role::Follower(follower) = &mut self.role {
            follower.gap_end_time = now;
            self.election_deadline =
                self.election_deadline.max(follower.last_contact_time + ELECTION_TIMEOUT);
        }
    }

    /// Takes the `commit_index` that `peer` has named in `term`, outside the queue of its messages.
    pub fn handle_probed_commit(&mut self, peer: ReplicaId, term: Term, commit_index: u64) {
        if let Role::Follower(follower) = &mut self.role
            && (peer, term) == (follower.leader, self.vote.term)
            && commit_index
                > follower.probed_commits.back().map_or(follower.matched_index, |last| last.1)
        {
            let probes = &mut follower.probed_commits;
            let merged_probe = probes.remove(MAX_PROBED_COMMITS - 1);
            probes.push_back((merged_probe.map_or(self.now, |(time, _)| time), commit_index));
        }
    }

    /// Takes the news that more of a large message from `peer` has arrived. Heartbeats wait behind it.
    pub fn handle_partial_message(&mut self, peer: ReplicaId) {
        if let Role::Follower(follower) = &mut self.role
            && follower.leader == peer
        {
            (follower.last_contact_time, follower.gap_end_time) = (self.now, self.now);
            follower.needs_reply = true;
            follower.partial_message_time.get_or_insert(self.now);
            let timeout = ELECTION_TIMEOUT + follower.get_timeout_extension();
            self.schedule_election(timeout, ELECTION_JITTER);
        }
    }

    pub(super) fn handle_replicate(&mut self, leader: ReplicaId, mut replicate: Replicate) {
        if replicate.previous.position > self.log.get_end().position {
            // A rejection would name a commit that the leader takes for evidence of a loss.
            if self.log.has_pending_writes() && self.has_stopped_log() {
                return;
            }
            self.leave_stopped_log();
        }
        let mut follower = match std::mem::replace(&mut self.role, Role::Leaderless) {
            Role::Follower(follower) => follower,
            _ => Follower { leader, ..Follower::default() },
        };
        (self.trim_position, self.vote_count) = (replicate.trim_position, 0);
        if self.now - follower.last_contact_time >= HEARTBEAT_INTERVAL {
            follower.gap_end_time = self.now;
        }
        (follower.last_contact_time, follower.partial_message_time) = (self.now, None);
        if follower.is_stream_steady() {
            let delay = STEADY_ELECTION_SPACING * self.count_earlier_followers(leader);
            self.election_deadline = self.now + STEADY_ELECTION_TIMEOUT + delay;
        } else {
            self.schedule_election(ELECTION_TIMEOUT, ELECTION_JITTER);
        }
        // A later message can overtake a notification, which the leader does not repeat.
        follower.leader_commit_index = follower.leader_commit_index.max(replicate.commit.index);
        follower.conditional_commit_index =
            follower.conditional_commit_index.max(replicate.conditional_commit_index);
        if let Some((incarnation, index)) = replicate.proof
            && incarnation == self.incarnation
        {
            follower.proof_index = Some(index);
        }
        match self.accept_entries(&mut replicate) {
            Some(matched_index) => {
                follower.matched_index = follower.matched_index.max(matched_index);
                follower.needs_reply |= replicate.needs_reply;
                follower.probed_commits.retain(|(_, index)| *index > matched_index);
                if matched_index >= replicate.commit.index {
                    let oldest_probe = follower.probed_commits.front();
                    self.last_current_time = Some(oldest_probe.map_or(self.now, |(time, _)| *time));
                }
            }
            None => self.send_rejection(leader, &replicate),
        }
        self.role = Role::Follower(follower);
        self.check_replacement(self.log.get_latest_proof(self.id));
    }

    /// Returns the index up to which the log now equals the leader's, or `None` if there is a gap,
    /// or if the leader has lost an entry that is committed here.
    fn accept_entries(&mut self, replicate: &mut Replicate) -> Option<u64> {
        let (previous, commit) = (replicate.previous, self.log.get_commit());
        let mut points = replicate.entries.iter().map(|entry| entry.end).chain([previous]);
        if points.any(|point| point.index <= commit.index && point.term > commit.term) {
            return None;
        }
        if previous.index > self.log.get_commit().index && !self.log.contains_point(previous) {
            self.log.install_snapshot(previous, *replicate.snapshot.take()?);
        }
        let mut matched_index = previous.index;
        for entry in replicate.entries.drain(..) {
            let index = entry.end.index;
            if index > self.log.get_commit().index && !self.log.contains_point(entry.end) {
                // Each leader keeps to its window, but a stalled disk can outlast many leaders.
                if self.log.get_unsynced_bytes() > 4 * self.limits.window_bytes {
                    break;
                }
                if index <= self.log.get_end().index {
                    self.log.truncate_entries(index - 1);
                }
                self.log.append_entry(entry);
            }
            matched_index = index;
        }
        Some(matched_index)
    }

    pub(super) fn send_rejection(&mut self, leader: ReplicaId, replicate: &Replicate) {
        let (log_end, commit) = (self.log.get_end(), self.log.get_commit());
        self.send_message(leader, Body::Reject { stream_id: replicate.stream_id, log_end, commit });
    }

    pub(super) fn update_follower_commit(&mut self) {
        let Role::Follower(follower) = &self.role else { return };
        let mut commit_index = follower.leader_commit_index;
        // The follower often completes the quorum itself, and need not wait to be told so. As on
        // the leader, only an entry of the current term commits by being counted.
        let counted_index = follower.conditional_commit_index.min(self.log.get_durable_index());
        if self.vote.trust == DiskTrust::Proven
            && self.log.find_entry(counted_index).is_some_and(|e| e.end.term == self.vote.term)
        {
            commit_index = commit_index.max(counted_index);
        }
        if PlantedBug::ServeUncommittedLog.is_active() {
            commit_index = u64::MAX;
        }
        self.log.advance_commit(commit_index.min(follower.matched_index));
        if let Some(proof_index) = follower.proof_index {
            self.check_proof(proof_index);
        }
    }

    pub(super) fn send_acknowledgement(&mut self) {
        let Role::Follower(follower) = &mut self.role else { return };
        let durable_index = follower.matched_index.min(self.log.get_durable_index());
        if follower.needs_reply || durable_index > follower.acknowledged_index {
            (follower.needs_reply, follower.acknowledged_index) = (false, durable_index);
            let (leader, has_space) = (follower.leader, self.has_space);
            self.send_message(leader, Body::Acknowledge { durable_index, has_space });
        }
    }
}
