//! A replica's inputs about the leader's health, and the handover that they can start.

use std::time::Duration;

use surgepage_protocol::ReplicaId;
use surgepage_protocol::control::leader_health::LeaderHealth;

use super::Replica;
use crate::consensus::Consensus;
use crate::handover::{HandoverCause, PartitionReporter};

impl Replica {
    pub(super) fn start_handover_if_due(&mut self) -> Option<HandoverCause> {
        let Self { consensus, handover, service, .. } = self;
        let is_leading = |consensus: &Consensus| consensus.get_leader() == Some(consensus.id);
        let (now, service) =
            (consensus.get_time(), service.as_ref().filter(|_| is_leading(consensus))?);
        let (cause, successors) = handover
            .find_successors(now, &consensus.peer_ids, || service.are_most_servers_silent(now))?;
        consensus.start_transfer(handover.get_settled_index(now), |id| successors.contains(&id));
        if is_leading(consensus) {
            return None;
        }
        handover.add_leader_change(now);
        Some(cause)
    }

    /// Returns what this replica has observed of the leader, for a peer's probe.
    pub fn assess_leader(&self) -> LeaderHealth {
        let Some(leader) = self.consensus.get_leader() else { return LeaderHealth::default() };
        let (now, term) = (self.consensus.get_time(), self.consensus.get_vote().term);
        self.leader_observer.assess_leader(now, leader, term, self.consensus.peer_ids.len() / 2)
    }

    /// Takes the result of [`Self::assess_leader`] on `peer`, which took `round_trip` to fetch.
    pub fn handle_probe_reply(
        &mut self,
        peer: ReplicaId,
        round_trip: Duration,
        health: LeaderHealth,
    ) {
        self.leader_observer.add_round_trip(self.consensus.get_time(), peer, round_trip);
        self.handover.add_observation(self.consensus.get_time(), peer, health);
    }

    /// Takes a report that `reporter` gets no answer from the replica `leader`.
    pub fn handle_partition_report(&mut self, leader: ReplicaId, reporter: PartitionReporter) {
        if self.consensus.get_leader() == Some(leader) {
            self.leader_observer.add_partition_report(self.consensus.get_time(), reporter);
        }
    }
}
