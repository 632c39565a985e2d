//! Counts unproven disks as current, on an operator's statement that they are no older copies
//! (journal/design/log/recovery-after-power-loss.md).
//!
//! The statement names processes, whose disks cannot change. So it never becomes false, and needs
//! neither storage nor an expiry. The disks stay unproven until an entry proves them, so their leader
//! takes a random term and records late evidence of a loss, as after any reboot.

use surgepage_protocol::ReplicaId;
use surgepage_protocol::control::log::{AttestDisks, DiskTrust};

use super::{Consensus, DiskProof};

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

    /// Returns the proof that makes the lost disk of `id` stale, if this leader was elected on the
    /// statement.
    pub(super) fn find_lost_disk_proof(&self, id: ReplicaId) -> Option<DiskProof> {
        (self.has_attested_voters && !self.attestation.incarnations.contains_key(&id))
            .then_some(DiskProof { term: self.vote.term, index: 0, incarnation: self.incarnation })
    }
}
