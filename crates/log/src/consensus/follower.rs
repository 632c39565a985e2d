//! The follower's side of replication.

use std::time::Duration;

use surgepage_protocol::ReplicaId;
use surgepage_protocol::control::log::DiskTrust;
use surgepage_protocol::planted_bug::PlantedBug;

use super::message::{Body, Replicate};
use super::{Consensus, ELECTION_JITTER, ELECTION_TIMEOUT, Role};

/// What a follower knows about the leader of its term.
#[derive(Default)]
pub(super) struct Follower {
    pub leader: ReplicaId,
    pub last_contact_time: Duration,
    /// The log equals the leader's up to here.
    matched_index: u64,
    acknowledged_index: u64,
    leader_commit_index: u64,
    conditional_commit_index: u64,
    proof_index: Option<u64>,
    needs_reply: bool,
}

impl Consensus {
    pub(super) fn handle_replicate(&mut self, leader: ReplicaId, mut replicate: Replicate) {
        let mut follower = match std::mem::replace(&mut self.role, Role::Leaderless) {
            Role::Follower(follower) => follower,
            _ => Follower { leader, ..Follower::default() },
        };
        self.schedule_election(ELECTION_TIMEOUT, ELECTION_JITTER);
        (self.trim_position, self.vote_count) = (replicate.trim_position, 0);
        follower.last_contact_time = self.now;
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
                if matched_index >= replicate.commit.index {
                    self.last_current_time = Some(self.now);
                }
            }
            None => self.send_rejection(leader, &replicate),
        }
        self.role = Role::Follower(follower);
    }

    /// Returns the index up to which the log now equals the leader's, or `None` if there is a gap.
    fn accept_entries(&mut self, replicate: &mut Replicate) -> Option<u64> {
        let previous = replicate.previous;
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
