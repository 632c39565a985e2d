//! Decides whether a replica may serve. [`Gate::decide_verdict`] has every rule, in their order.
//!
//! Within an epoch, Raft keeps one history among the replicas at the addresses of the
//! [`ReplicaTable`], and a directory at any other address takes no part. Between epochs, the
//! archive's owner decides: a new epoch serves only once it has become the owner. So no verdict
//! needs to tell a moved directory from a copied one.

mod peer_checks;
mod problems;
mod table;

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use surgepage_config::ClusterConfig;
use surgepage_format::Position;
use surgepage_protocol::control::discovery::{ArchiveCheck, EPOCH_LEASE, MovedReplica};
use surgepage_protocol::lineage::{ANY_EPOCH, Origin};
use surgepage_protocol::planted_bug::PlantedBug;
use surgepage_protocol::{Epoch, ReplicaId};

use self::peer_checks::PeerChecks;
pub use self::problems::OTHER_OWNER_CAUSE;
pub use self::table::{RecoveryAddresses, ReplicaTable};
use crate::LocalLog;

/// How long a started replica waits for an archive that neither answers nor fails.
const FIRST_CHECK_TIMEOUT: Duration = Duration::from_secs(2);

/// How long a new history or process waits for the first checks of its peers, whose views it gets
/// every 500 ms.
const PEER_CHECK_TIMEOUT: Duration = Duration::from_secs(3);

/// A replica's own address in the table of a directory of release 0.1.0 that may be a cluster's copy.
pub const UNKNOWN_ADDRESS: &str = "unknown";

/// Whether a replica may serve.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// It serves.
    Serve,
    /// It waits for a condition that ends without an operator.
    Hold(HoldReason),
    /// It serves nothing until an operator acts.
    Refuse(RefusalReason),
}

/// Why a replica waits.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum HoldReason {
    /// The archive's owner is an epoch that this log lacks, but may yet receive.
    UnknownOwner,
    /// Only the archive can show that this log is the cluster's.
    ArchiveCheck,
    /// This replica has not compared the log with the archive, which has refused it on the peer.
    RefusedPeer(ReplicaId),
    /// The archive is failing, and no majority of the replicas serves this epoch.
    NoMajority,
    /// A reader may still rely on the previous epoch or history, and get its pages from a cut-off
    /// page server. Replies with a position wait, and appends are refused.
    EpochLease,
    /// The witness of the log's first writer is not written yet. Only opened writers wait.
    Witness,
}

/// Why a replica refuses.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RefusalReason {
    /// The table has another address for the replica. It takes no part in the log.
    OtherAddress,
    /// The archive holds another log. The replica still votes, so that a leader can get a new archive.
    OtherLog,
}

impl Verdict {
    /// Returns whether the replica takes requests and subscriptions.
    pub fn accepts_requests(self) -> bool {
        matches!(self, Self::Serve | Self::Hold(HoldReason::EpochLease | HoldReason::Witness))
    }

    /// Returns whether the replica's epoch may have ended, or may continue elsewhere.
    pub fn is_fenced(self) -> bool {
        matches!(self, Self::Refuse(_) | Self::Hold(HoldReason::UnknownOwner))
    }
}

/// What a data directory stores of the gate.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GateRecord {
    /// The last epoch in which the replica has accepted requests, or [`ANY_EPOCH`].
    pub served_epoch: Epoch,
    /// Why an archive has refused this log. Only [`ArchiveEvent::Verified`] clears it, whatever
    /// the configuration's addresses and archive become.
    pub refusal: Option<String>,
    /// The last [`ArchiveEvent::UnpinnedSource`], so that it also applies while the archive is down.
    pub unpinned_source: Option<String>,
    /// The addresses of the replicas.
    pub replicas: ReplicaTable,
}

impl GateRecord {
    /// Returns the record of an empty directory.
    pub fn new(config: &ClusterConfig) -> Self {
        let replicas = ReplicaTable::new(config);
        Self { served_epoch: ANY_EPOCH, refusal: None, unpinned_source: None, replicas }
    }
}

/// What the replica's driver has found in the archive.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ArchiveEvent {
    /// The archived log ends here.
    End(Position),
    /// This epoch owns the archive, or none with [`ANY_EPOCH`].
    Owner(Epoch),
    /// The archived log is a prefix of this one, and this epoch has become or remains the owner.
    Verified(Epoch),
    /// The archive holds records or pages that this log does not continue.
    Conflict(String),
    /// The URL of a restore's source, while its pages are neither copied nor pinned. No record is
    /// taken meanwhile, since it could outlive its page. It must precede [`Self::Verified`].
    UnpinnedSource(Option<String>),
    /// The current error of the requests to the archive, if any.
    Failure(Option<String>),
}

pub(crate) struct Gate {
    id: ReplicaId,
    /// The address in this process's configuration.
    pub address: String,
    pub has_archive: bool,
    pub record: GateRecord,
    /// Whether `record` has changed since it was last given to the driver.
    pub is_record_changed: bool,
    pub verdict: Verdict,
    /// `None` until the archive has answered.
    archive_end: Option<Position>,
    owner_epoch: Epoch,
    verified_epoch: Option<Epoch>,
    /// The committed history key at the last [`ArchiveEvent::Verified`].
    verified_history: Option<Epoch>,
    archive_failure: Option<String>,
    pub peer_checks: PeerChecks,
    /// Until then, a history that this replica has not verified waits for pending `peer_checks`.
    peer_check_deadline: Duration,
    /// The epoch that each peer last stated, which is [`ANY_EPOCH`] if it is fenced.
    pub peer_epochs: BTreeMap<ReplicaId, Epoch>,
    /// The committed history key, and when the readers' leases on its predecessor have ended.
    epoch_lease: (Epoch, Duration),
    pub lease_duration: Duration,
    pub is_witness_pending: bool,
}

impl Gate {
    pub fn new(config: &ClusterConfig, id: ReplicaId) -> Self {
        let record = GateRecord::new(config);
        Self {
            id,
            address: record.replicas.find_entry(id).expect("id is configured").address.clone(),
            has_archive: config.archive.is_some(),
            record,
            is_record_changed: false,
            verdict: Verdict::Serve,
            archive_end: None,
            owner_epoch: ANY_EPOCH,
            verified_epoch: None,
            verified_history: None,
            archive_failure: None,
            peer_checks: PeerChecks::default(),
            peer_check_deadline: Duration::ZERO,
            peer_epochs: BTreeMap::new(),
            epoch_lease: (ANY_EPOCH, Duration::ZERO),
            lease_duration: EPOCH_LEASE,
            is_witness_pending: false,
        }
    }

    /// Returns the replica's address in the table, if that is not the one at which it runs.
    pub fn find_other_address(&self) -> Option<&str> {
        let address = &self.record.replicas.find_entry(self.id)?.address;
        (*address != self.address && !PlantedBug::ServeAtAnyAddress.is_active()).then_some(address)
    }

    /// Takes the configured address for an [`UNKNOWN_ADDRESS`].
    pub fn confirm_address(&mut self) {
        for entry in self.record.replicas.0.iter_mut().filter(|entry| entry.id == self.id) {
            entry.address.clone_from(&self.address);
        }
        self.is_record_changed = true;
    }

    /// Adopts the newer ones of `moves`, and returns whether the table has changed.
    pub fn merge_moves(&mut self, moves: &[MovedReplica]) -> bool {
        let (table, mut has_changed) = (&mut self.record.replicas, false);
        for moved in moves {
            has_changed |= table.find_entry(moved.id).is_some() && table.merge_move(moved);
        }
        self.is_record_changed |= has_changed;
        has_changed
    }

    pub fn handle_archive_event(&mut self, event: ArchiveEvent) {
        match event {
            ArchiveEvent::End(end) => self.archive_end = Some(end),
            ArchiveEvent::Owner(epoch) => self.owner_epoch = epoch,
            ArchiveEvent::Verified(epoch) => {
                (self.owner_epoch, self.verified_epoch) = (epoch, Some(epoch));
                (self.verified_history, self.peer_checks) =
                    (Some(self.epoch_lease.0), PeerChecks::default());
                self.is_record_changed |= self.record.refusal.take().is_some();
            }
            ArchiveEvent::Conflict(cause) => {
                self.is_record_changed |= self.record.refusal.as_ref() != Some(&cause);
                (self.record.refusal, self.verified_epoch) = (Some(cause), None);
            }
            ArchiveEvent::UnpinnedSource(url) => {
                self.is_record_changed |= self.record.unpinned_source != url;
                self.record.unpinned_source = url;
            }
            ArchiveEvent::Failure(error) => self.archive_failure = error,
        }
    }

    /// Returns what the peers are to know of the archive, if there is one. `epoch` is the log's.
    pub fn build_archive_check(&self, now: Duration, epoch: Epoch) -> Option<ArchiveCheck> {
        self.has_archive.then(|| ArchiveCheck {
            is_pending: self.archive_end.is_none()
                && self.archive_failure.is_none()
                && now < FIRST_CHECK_TIMEOUT,
            end: self.archive_end.unwrap_or_default(),
            refused_epoch: if self.record.refusal.is_some() { epoch } else { ANY_EPOCH },
        })
    }

    /// Returns the peers' checks, unless this process has verified the committed history itself. No
    /// record is lost within one history.
    fn find_peer_checks(&self) -> Option<&PeerChecks> {
        (self.has_archive && self.verified_history != Some(self.epoch_lease.0))
            .then_some(&self.peer_checks)
    }

    /// Returns whether the archive has shown records after `position`, to this replica or a peer.
    pub fn has_archived_after(&self, position: Position) -> bool {
        let peer_end = self.find_peer_checks().map(|checks| checks.archive_end);
        self.archive_end.max(peer_end) > Some(position)
    }

    /// Ends the lease on the previous epoch, because no page server holds any record.
    pub fn end_epoch_lease(&mut self) {
        self.epoch_lease.1 = Duration::ZERO;
    }

    /// Returns whether the history of the leader `origin` is committed, and no reader relies on another.
    pub fn allows_records_of(&self, origin: Origin) -> bool {
        origin.get_history_key() == self.epoch_lease.0
            && self.verdict != Verdict::Hold(HoldReason::EpochLease)
    }

    /// Returns whether the replica takes no requests only because nothing has confirmed `log`. It is
    /// false if the archive has contradicted `log`, which another leader would not change.
    pub fn lacks_confirmation(&self, log: &LocalLog) -> bool {
        matches!(self.verdict, Verdict::Hold(HoldReason::ArchiveCheck | HoldReason::NoMajority))
            && !self.has_archived_after(log.get_end().position)
    }

    /// Updates the verdict and the record. With `is_lineage_final`, the replica will follow no epoch
    /// that its log lacks.
    pub fn update_verdict(
        &mut self,
        now: Duration,
        log: &LocalLog,
        is_leader: bool,
        is_lineage_final: bool,
    ) {
        let lineage = log.get_state().get_lineage();
        let (epoch, history_key) = (lineage.get_epoch(), lineage.get_history_key());
        if history_key != self.epoch_lease.0 {
            self.epoch_lease = (history_key, now + self.lease_duration);
            self.peer_check_deadline = now + PEER_CHECK_TIMEOUT;
        }
        self.verdict = self.decide_verdict(now, log, is_leader);
        if self.verdict == Verdict::Hold(HoldReason::UnknownOwner) && is_lineage_final {
            self.handle_archive_event(ArchiveEvent::Conflict(OTHER_OWNER_CAUSE.to_owned()));
            self.verdict = self.decide_verdict(now, log, is_leader);
        }
        if self.verdict.accepts_requests() && self.record.served_epoch != epoch {
            (self.record.served_epoch, self.is_record_changed) = (epoch, true);
        }
    }

    fn decide_verdict(&self, now: Duration, log: &LocalLog, is_leader: bool) -> Verdict {
        let lineage = log.get_state().get_lineage();
        let last_origin = lineage.find_origin(log.get_commit().position);
        // A record shows that its epoch has passed this gate on some replica.
        let has_records = last_origin.is_some_and(|origin| origin.epoch == lineage.get_epoch());
        if self.find_other_address().is_some() {
            Verdict::Refuse(RefusalReason::OtherAddress)
        } else if self.has_archive
            && let Some(verdict) = self.decide_archive_verdict(now, log, is_leader, has_records)
        {
            verdict
        } else if now < self.epoch_lease.1
            && last_origin.is_none_or(|origin| origin.get_history_key() != self.epoch_lease.0)
        {
            Verdict::Hold(HoldReason::EpochLease)
        } else if self.is_witness_pending {
            Verdict::Hold(HoldReason::Witness)
        } else {
            Verdict::Serve
        }
    }

    /// Returns `None` if the archive, or in its outage a majority, confirms the log.
    fn decide_archive_verdict(
        &self,
        now: Duration,
        log: &LocalLog,
        is_leader: bool,
        has_records: bool,
    ) -> Option<Verdict> {
        let lineage = log.get_state().get_lineage();
        let (epoch, is_failing) = (lineage.get_epoch(), self.archive_failure.is_some());
        if self.record.refusal.is_some() {
            return Some(Verdict::Refuse(RefusalReason::OtherLog));
        }
        if !lineage.includes_epoch(self.owner_epoch) {
            return Some(Verdict::Hold(HoldReason::UnknownOwner));
        }
        let is_verified = self.verified_epoch == Some(epoch);
        // A verified follower may lag behind the archive. A leader that does has lost records.
        let must_cover_archive = is_leader || !is_verified;
        let lacks_log = |end: Position| must_cover_archive && log.get_end().position < end;
        if self.archive_end.is_some_and(lacks_log) {
            return Some(Verdict::Hold(HoldReason::ArchiveCheck));
        }
        let peer_hold = self.find_peer_checks().and_then(|checks| {
            let is_waiting = now < self.peer_check_deadline && checks.has_pending_check();
            let reason = checks.find_refused_peer(epoch).map(HoldReason::RefusedPeer);
            reason
                .or((is_waiting || lacks_log(checks.archive_end))
                    .then_some(HoldReason::ArchiveCheck))
                .map(Verdict::Hold)
        });
        if is_verified && !is_failing {
            return peer_hold;
        }
        let was_owner = has_records
            || self.record.served_epoch == epoch
            || PlantedBug::ServeBeforeOwnerChange.is_active();
        // The empty disks of a log without a writer may have replaced a lost log.
        let outlasts_outage = was_owner
            && log.get_state().last_writer.0 > 0
            && (is_failing || now >= FIRST_CHECK_TIMEOUT);
        if !is_verified && !outlasts_outage {
            return Some(Verdict::Hold(HoldReason::ArchiveCheck));
        }
        let confirming_count = 1 + self.peer_epochs.values().filter(|peer| **peer == epoch).count();
        (2 * confirming_count <= self.record.replicas.0.len())
            .then_some(Verdict::Hold(HoldReason::NoMajority))
            .or(peer_hold)
    }
}
