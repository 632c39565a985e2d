//! Binds a replica's id to the disk that was proven last.
//!
//! A replica that moves leaves a disk and a mark behind that still match each other, and perhaps a
//! running process. So the entry that proves a disk also records that proof in the log, and a
//! candidate or leader counts a supporter with an earlier proof as stale, itself included.
//!
//! That entry commits on a majority without the replica, so every later leader holds it. The old
//! disk therefore stops counting no later than the new one starts to, whichever addresses the
//! replicas use.

use serde::{Deserialize, Serialize};
use surgepage_protocol::control::log::DiskTrust;
use surgepage_protocol::planted_bug::PlantedBug;
use surgepage_protocol::{ReplicaId, Term};

use super::Consensus;
use crate::storage::VoteRecord;

/// Names the entry whose commit proves a disk. Later proofs are greater. The default is that of a
/// disk which release 0.1.x has proven.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct DiskProof {
    /// The entry's term.
    pub term: Term,
    /// The entry's index.
    pub index: u64,
    /// The process that had the disk.
    pub incarnation: u64,
}

impl DiskProof {
    /// Returns whether a disk with the proof `other` may lack what the replica confirmed after `self`.
    pub fn supersedes(self, other: Self) -> bool {
        self > other && !PlantedBug::CountReplacedDisk.is_active()
    }
}

/// The proofs that accompany a vote or an acknowledgement.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct MessageProofs {
    /// The proof of the sender's disk.
    pub sender: DiskProof,
    /// The receiver's latest proof in the sender's log.
    pub receiver: DiskProof,
}

impl Consensus {
    /// Returns how `peer` counts, which claims `trust` with `proof`.
    pub(super) fn assess_trust(
        &self,
        peer: ReplicaId,
        trust: DiskTrust,
        proof: DiskProof,
    ) -> DiskTrust {
        match trust {
            DiskTrust::Proven if self.log.get_latest_proof(peer).supersedes(proof) => {
                DiskTrust::Stale
            }
            trust => trust,
        }
    }

    /// Becomes stale if `latest_proof` shows that another disk has had this replica's id.
    pub(super) fn check_replacement(&mut self, latest_proof: DiskProof) {
        if self.vote.trust == DiskTrust::Proven && latest_proof.supersedes(self.vote.proof) {
            self.save_vote(VoteRecord { trust: DiskTrust::Stale, ..self.vote });
            self.end_own_candidacy();
        }
    }

    /// Becomes proven if the current term's entry at `index` is both committed and durable here.
    pub(super) fn check_proof(&mut self, index: u64) {
        let proof = DiskProof { term: self.vote.term, index, incarnation: self.incarnation };
        if self.vote.trust != DiskTrust::Proven
            && self.log.get_stable_index() >= index
            && !self.log.get_latest_proof(self.id).supersedes(proof)
        {
            let first_epoch = self.log.get_state().get_lineage().get_first_epoch();
            self.save_vote(VoteRecord {
                trust: DiskTrust::Proven,
                proof,
                first_epoch,
                ..self.vote
            });
        }
    }
}
