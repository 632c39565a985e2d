//! Elections. A pre-vote comes first, so a replica that is cut off cannot depose a live leader.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use surgepage_protocol::control::log::DiskTrust;
use surgepage_protocol::lineage::advance_term;
use surgepage_protocol::planted_bug::PlantedBug;
use surgepage_protocol::{ReplicaId, Term};

use super::message::Body;
use super::quorum::proves_log_is_empty;
use super::{Consensus, ELECTION_JITTER, ELECTION_TIMEOUT, HEARTBEAT_INTERVAL, Role};
use crate::entry::LogPoint;
use crate::replica::LogCreation;
use crate::storage::VoteRecord;

/// How long the other followers get to notice that the leader's connections have closed.
const DISCONNECT_DELAY: Duration = Duration::from_millis(5);

const MAX_BACKOFF_EXPONENT: u32 = 3;

/// How many terms an election skips if its voters' disks may be older copies.
const SKIPPED_TERM_COUNTS: Range<u64> = 16..1040;

pub(super) struct Election {
    is_pre_vote: bool,
    /// Random, so that no reply to an earlier election or incarnation counts.
    id: u64,
    /// Each voter's incarnation and trust.
    voters: BTreeMap<ReplicaId, (u64, DiskTrust)>,
    /// The processes that were known before the requests left.
    incarnations: BTreeMap<ReplicaId, u64>,
    /// In a pre-vote, this term's election that has timed out. A slow disk's vote can still win it.
    timed_out_election: Option<Box<Election>>,
}

impl Consensus {
    /// Shortens the election timeout if `peer` is the leader, whose process has probably ended.
    pub fn handle_disconnect(&mut self, peer: ReplicaId) {
        if matches!(&self.role, Role::Follower(follower) if follower.leader == peer) {
            self.role = Role::Leaderless;
            let delay = DISCONNECT_DELAY + HEARTBEAT_INTERVAL * self.count_earlier_followers(peer);
            self.schedule_election(delay, DISCONNECT_DELAY);
        }
    }

    /// Takes the news that `peer` does not lead in `term`. If it did, its messages that are still on
    /// their way no longer delay an election.
    pub fn handle_resignation(&mut self, peer: ReplicaId, term: Term) {
        if term == self.vote.term
            && matches!(&self.role, Role::Follower(follower) if follower.leader == peer)
        {
            self.resigned_term = Some(term);
            self.handle_disconnect(peer);
        }
    }

    /// The followers start an election in id order, which avoids a split vote.
    pub(super) fn count_earlier_followers(&self, leader: ReplicaId) -> u32 {
        self.peer_ids.iter().filter(|id| **id != leader && **id < self.id).count() as u32
    }

    pub(super) fn start_election(&mut self, is_pre_vote: bool) {
        self.start_election_for_term(is_pre_vote, advance_term(self.vote.term, 1, None))
    }

    /// A pre-vote does not enter `term`.
    fn start_election_for_term(&mut self, is_pre_vote: bool, term: Term) {
        if self.is_stopping || self.awaits_new_epoch() || !self.may_elect_log(self.log.get_end()) {
            return;
        }
        if is_pre_vote {
            self.schedule_election(2 * HEARTBEAT_INTERVAL, ELECTION_JITTER);
            if !self.log.is_vote_durable() {
                return;
            }
        } else {
            self.cast_vote(term, self.id, self.log.get_end());
        }
        // A repeated pre-vote keeps its id, so replies that are slower than the retries still count.
        let election_id = match &self.role {
            Role::Candidate(election) if is_pre_vote && election.is_pre_vote => election.id,
            _ => self.draw_random(),
        };
        let mut incarnations = self.peer_incarnations.clone();
        incarnations.insert(self.id, self.incarnation);
        let timed_out_election = match std::mem::replace(&mut self.role, Role::Leaderless) {
            Role::Candidate(election) if is_pre_vote && election.is_pre_vote => {
                election.timed_out_election
            }
            Role::Candidate(election) if is_pre_vote => Some(Box::new(election)),
            _ => None,
        };
        self.role = Role::Candidate(Election {
            timed_out_election,
            is_pre_vote,
            id: election_id,
            voters: BTreeMap::new(),
            incarnations,
        });
        let log_end = self.log.get_end();
        for peer in self.peer_ids.clone() {
            self.send_message(peer, Body::RequestVote { is_pre_vote, election_id, log_end });
        }
        self.handle_vote_reply(self.id, self.incarnation, self.vote.trust, election_id, true);
    }

    /// A leader whose log is empty begins a new one.
    fn may_elect_log(&self, candidate_end: LogPoint) -> bool {
        candidate_end.index > 0 || self.log_creation == LogCreation::Allowed
    }

    /// Returns whether to grant a request of the current term, and records a granted vote.
    pub(super) fn decide_vote(
        &mut self,
        candidate: ReplicaId,
        is_pre_vote: bool,
        candidate_end: LogPoint,
    ) -> bool {
        let log_end = self.log.get_end();
        if (candidate_end.term, candidate_end.index) < (log_end.term, log_end.index)
            && !PlantedBug::VoteForShorterLog.is_active()
        {
            return false;
        }
        if !self.may_elect_log(candidate_end) {
            return false;
        }
        if is_pre_vote {
            return match &self.role {
                Role::Leader(_) => false,
                Role::Follower(follower) => follower.is_leader_silent(self.now),
                Role::Leaderless | Role::Candidate(_) => true,
            };
        }
        if self.vote.voted_for.is_some() {
            return false;
        }
        self.cast_vote(self.vote.term, candidate, candidate_end);
        true
    }

    fn cast_vote(&mut self, term: Term, candidate: ReplicaId, candidate_end: LogPoint) {
        // The voters of a new cluster's first leader have lost nothing, although their disks are empty.
        let trust = match self.vote.trust {
            DiskTrust::Stale if !self.was_damaged && candidate_end.index == 0 => {
                DiskTrust::Unproven
            }
            trust => trust,
        };
        self.save_vote(VoteRecord { term, voted_for: Some(candidate), trust, ..self.vote });
        // An election takes two syncs, so with slow disks it needs a longer timeout.
        let backoff = 1 << self.vote_count.min(MAX_BACKOFF_EXPONENT);
        self.vote_count += 1;
        self.schedule_election(ELECTION_TIMEOUT * backoff, ELECTION_JITTER * backoff);
    }

    pub(super) fn handle_vote_reply(
        &mut self,
        voter: ReplicaId,
        incarnation: u64,
        trust: DiskTrust,
        election_id: u64,
        is_granted: bool,
    ) {
        let Role::Candidate(election) = &mut self.role else { return };
        if let Some(resumed) =
            election.timed_out_election.take_if(|earlier| is_granted && earlier.id == election_id)
        {
            *election = *resumed;
        }
        if election.id != election_id {
            return;
        }
        if !is_granted {
            if !election.is_pre_vote {
                // The vote is probably split, so a whole election timeout would be wasted.
                let max_jitter = ELECTION_JITTER + 3 * self.ballot_sync_duration;
                self.schedule_election(HEARTBEAT_INTERVAL, max_jitter);
            }
            return;
        }
        let is_known = election.incarnations.get(&voter) == Some(&incarnation);
        if is_known || election.is_pre_vote || trust == DiskTrust::Proven {
            election.voters.insert(voter, (incarnation, trust));
        }
        self.count_votes();
    }

    /// Moves on if a quorum has voted, and the candidate's own vote is durable.
    pub(super) fn count_votes(&mut self) {
        let Role::Candidate(election) = &self.role else { return };
        let voters = election.voters.values().map(|(_, trust)| *trust);
        let counted_voters = (election.voters.iter())
            .map(|(&id, &(incarnation, trust))| self.apply_attestation(id, incarnation, trust));
        if !self.log.is_vote_durable()
            || !self.has_quorum(counted_voters)
            || (self.is_log_empty()
                && !proves_log_is_empty(voters.clone(), self.peer_ids.len() + 1))
        {
            return;
        }
        // Only a damaged disk is still stale after its vote, and a majority may have saved records.
        let stale_count = voters.clone().filter(|trust| *trust == DiskTrust::Stale).count();
        if !election.is_pre_vote && stale_count > self.peer_ids.len() / 2 {
            return;
        }
        let has_attested_voters = !self.has_quorum(voters.clone());
        let has_proven_voters = self.has_quorum(voters.filter(|trust| *trust == DiskTrust::Proven));
        if election.is_pre_vote {
            if has_proven_voters || self.is_log_empty() {
                return self.start_election(false);
            }
            // A lost continuation of this log may have used the next terms. Only the term tells its
            // records from new ones at the same positions.
            let Range { start, end } = SKIPPED_TERM_COUNTS;
            let random = self.draw_random();
            let history_id = Some((random >> 32) as u32);
            let term = advance_term(self.vote.term, start + random % (end - start) + 1, history_id);
            return self.start_election_for_term(false, term);
        }
        (self.has_proven_voters, self.has_attested_voters) =
            (has_proven_voters, has_attested_voters);
        self.become_leader()
    }
}
