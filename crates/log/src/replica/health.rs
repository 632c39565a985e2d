//! A replica's inputs about the leader's health, and the handover that they can start.

use surgepage_protocol::ReplicaId;
use surgepage_protocol::control::leader_health::LeaderHealth;
use surgepage_protocol::control::problem::Problem;

use super::Replica;
use crate::consensus::Consensus;
use crate::handover::{HandoverCause, LinkSample, PartitionReporter};

impl Replica {
    pub(super) fn start_handover_if_due(&mut self) -> Option<HandoverCause> {
        let Self { consensus, handover, service, leader_observer, .. } = self;
        let is_leading = |consensus: &Consensus| consensus.get_leader() == Some(consensus.id);
        let (now, service) =
            (consensus.get_time(), service.as_ref().filter(|_| is_leading(consensus))?);
        let settled_index = handover.get_settled_index(now);
        handover.set_trailing_followers(now, consensus.list_trailing_followers(settled_index));
        let (cause, successors) =
            handover.find_successors(now, &consensus.peer_ids, &leader_observer.links, || {
                service.are_most_servers_silent(now)
            })?;
        // Such a leader may be too slow to send the rest of the log in time.
        let is_sending_slow = matches!(cause, HandoverCause::SlowLink | HandoverCause::SlowCpu);
        consensus.start_transfer(if is_sending_slow { 0 } else { settled_index }, |id| {
            successors.contains(&id)
        });
        if is_sending_slow {
            consensus.resign_on_transfer_timeout();
        }
        if is_leading(consensus) {
            return None;
        }
        handover.add_leader_change(now);
        Some(cause)
    }

    /// Returns the followers that are much slower than the others. If most seem so, the leader is.
    pub(super) fn list_follower_problems(&self) -> Vec<Problem> {
        let (now, links) = (self.consensus.get_time(), &self.leader_observer.links);
        let peers = &self.consensus.peer_ids;
        let find_problem = |peer: &_| self.handover.find_follower_problem(now, *peer, links);
        let problems = Vec::from_iter(peers.iter().filter_map(find_problem));
        if 2 * problems.len() > peers.len() { Vec::new() } else { problems }
    }

    /// Returns what this replica has observed of the leader, for a peer's probe.
    pub fn assess_leader(&self) -> LeaderHealth {
        let (now, term) = (self.consensus.get_time(), self.consensus.get_vote().term);
        let Some(leader) = self.consensus.get_leader() else {
            // A candidate has no entry of its term. Its reply can arrive after it has won.
            let is_leaderless = self.get_log().get_end().term == term;
            return LeaderHealth { term, is_leaderless, ..LeaderHealth::default() };
        };
        let health = self.leader_observer.assess_leader(
            now,
            leader,
            term,
            self.consensus.peer_ids.len() / 2,
        );
        let granted_cpu_percent = self.handover.granted_cpu_percent;
        LeaderHealth {
            commit_index: self.get_log().get_commit().index,
            accepts_requests: self.gate.verdict.accepts_requests(),
            granted_cpu_percent,
            ..health
        }
    }

    /// Takes the latest value of this machine's [`LeaderHealth::granted_cpu_percent`].
    pub fn set_granted_cpu_percent(&mut self, percent: Option<u8>) {
        self.handover.granted_cpu_percent = percent;
    }

    /// Takes the result of [`Self::assess_leader`] on `peer`, and the `sample` that fetched it.
    pub fn handle_probe_reply(
        &mut self,
        peer: ReplicaId,
        sample: LinkSample,
        health: LeaderHealth,
    ) {
        self.leader_observer.links.add_sample(self.consensus.get_time(), peer, sample);
        self.consensus.handle_probed_commit(peer, health.term, health.commit_index);
        if health.is_leaderless {
            self.consensus.handle_resignation(peer, health.term);
        }
        self.handover.add_observation(self.consensus.get_time(), peer, health);
    }

    /// Takes the news that more of an incomplete message from the process `incarnation` has arrived.
    pub fn handle_partial_message(&mut self, peer: ReplicaId, incarnation: u64) {
        if self.peer_processes.is_current(peer, incarnation) {
            self.consensus.handle_partial_message(peer);
        }
    }

    /// Returns whether this replica leads, and `peer` keeps confirming that its messages arrive.
    pub fn has_live_follower(&self, peer: ReplicaId) -> bool {
        self.consensus.has_live_follower(peer)
    }

    /// Takes a report that `reporter` gets no answer from the replica `leader`.
    pub fn handle_partition_report(&mut self, leader: ReplicaId, reporter: PartitionReporter) {
        if self.consensus.get_leader() == Some(leader) {
            self.leader_observer.add_partition_report(self.consensus.get_time(), reporter);
        }
    }
}
