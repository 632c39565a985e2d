//! What the other replicas have found in the archive. It stands in for a replica's own comparison of a
//! history, so that no leader reuses archived positions only because it cannot read the archive.

use std::collections::BTreeMap;

use surgepage_format::Position;
use surgepage_protocol::control::discovery::ArchiveCheck;
use surgepage_protocol::lineage::ANY_EPOCH;
use surgepage_protocol::{Epoch, ReplicaId};

#[derive(Default)]
pub(crate) struct PeerChecks {
    latest_checks: BTreeMap<ReplicaId, ArchiveCheck>,
    /// The highest end that any peer has stated. It outlasts that peer's restart.
    pub archive_end: Position,
}

impl PeerChecks {
    pub fn add_check(&mut self, peer: ReplicaId, check: ArchiveCheck) {
        self.archive_end = self.archive_end.max(check.end);
        self.latest_checks.insert(peer, check);
    }

    pub fn has_pending_check(&self) -> bool {
        self.latest_checks.values().any(|check| check.is_pending)
    }

    /// Returns a peer whose log of `epoch` the archive has refused.
    pub fn find_refused_peer(&self, epoch: Epoch) -> Option<ReplicaId> {
        let mut checks = self.latest_checks.iter().filter(|_| epoch != ANY_EPOCH);
        checks.find(|(_, check)| check.refused_epoch == epoch).map(|(peer, _)| *peer)
    }
}
