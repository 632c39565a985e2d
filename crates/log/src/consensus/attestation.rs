//! Counts unproven disks as current, on an operator's statement that they are no older copies
//! (journal/design/log/recovery-after-power-loss.md).
//!
//! The statement names processes, whose disks cannot change. So it never becomes false, and needs
//! neither storage nor an expiry. The disks stay unproven until an entry proves them, so their leader
//! takes a random term and records late evidence of a loss, as after any reboot.
//!
//! If the statement was false, a lost replica may return with saved records that the log lacks. Those
//! that its disk shows to be committed are such evidence. It cannot know that of its last ones, so no
//! leader replaces them or gives out a position, until an operator stops or empties the replica.

use surgepage_protocol::ReplicaId;
use surgepage_protocol::control::log::{AttestDisks, DiskTrust};
use surgepage_protocol::planted_bug::PlantedBug;

use super::{Consensus, DiskProof};
use crate::annotations::LostReplicas;
use crate::entry::LogPoint;

impl Consensus {
    pub fn attest_disks(&mut self, attestation: AttestDisks) {
        self.attestation = attestation;
    }

    /// Returns how the process `incarnation` of replica `id` counts in a quorum.
    pub(super) fn apply_attestation(
        &self,
        id: ReplicaId,
        incarnation: u64,
        trust: DiskTrust,
    ) -> DiskTrust {
        let is_attested = self.attestation.incarnations.get(&id) == Some(&incarnation);
        if trust == DiskTrust::Unproven && is_attested { DiskTrust::Proven } else { trust }
    }

    pub(super) fn get_counted_trust(&self) -> DiskTrust {
        self.apply_attestation(self.id, self.incarnation, self.vote.trust)
    }

    /// Returns whether this leader was elected on a statement that omits the replica `id`.
    pub(super) fn is_declared_lost(&self, id: ReplicaId) -> bool {
        self.has_attested_voters && !self.attestation.incarnations.contains_key(&id)
    }

    /// Returns the replicas that the statement omits, if this leader was elected on one.
    pub fn find_lost_replicas(&self) -> Option<LostReplicas> {
        let ids = self.peer_ids.iter().copied().filter(|id| self.is_declared_lost(*id));
        self.has_attested_voters.then(|| LostReplicas { term: self.vote.term, ids: ids.collect() })
    }

    /// Returns the proof that makes the lost disk of `id` stale, if this leader was elected on the
    /// statement.
    pub(super) fn find_lost_disk_proof(&self, id: ReplicaId) -> Option<DiskProof> {
        let proof = DiskProof { term: self.vote.term, index: 0, incarnation: self.incarnation };
        self.is_declared_lost(id).then_some(proof)
    }

    /// Returns whether the follower `id` was declared lost, and has records from before that between
    /// its `commit` and its `log_end`, which this log lacks.
    pub(super) fn has_lost_tail(&self, id: ReplicaId, commit: LogPoint, log_end: LogPoint) -> bool {
        if log_end.position == commit.position || PlantedBug::ReplaceLostTail.is_active() {
            return false;
        }
        let state = self.log.compute_end_state();
        // A leader accepts records only after a commit in its term, so `commit.term` wrote them.
        let origin = state.get_lineage().find_origin(log_end.position);
        (state.get_annotations().lost_replicas.as_ref())
            .is_some_and(|lost| lost.ids.contains(&id) && commit.term < lost.term)
            && origin.is_none_or(|origin| origin.term != commit.term)
    }
}
