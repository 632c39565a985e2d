//! A replica's inputs to its [`crate::gate`], and the effects of the verdict.

use surgepage_protocol::control::discovery::{LogView, MovedReplica, ReplicaLocation};
use surgepage_protocol::control::log::DiskTrust;
use surgepage_protocol::lineage::{ANY_EPOCH, Origin, find_history_id};
use surgepage_protocol::{Epoch, ReplicaId, ServiceError};

use super::Replica;
use crate::gate::{ArchiveEvent, GateRecord, HoldReason, RefusalReason, ReplicaTable, Verdict};
use crate::{Output, Reply, RequestToken, Response};

impl Replica {
    /// Continues from the last [`Output::gate_record`] that the directory has stored. Call it before
    /// the first step. An empty log ignores it, so that its configuration can still be corrected.
    pub fn restore_gate(&mut self, record: GateRecord) {
        if self.get_log().get_end().index > 0 {
            self.gate.record = record;
        }
        self.start_gate();
    }

    pub(super) fn start_gate(&mut self) {
        let log = &self.consensus.log;
        self.gate.merge_moves(&log.get_state().get_annotations().moved_replicas.0);
        if self.consensus.peer_ids.is_empty() {
            // The only replica has committed whatever its disk holds.
            self.gate.merge_moves(&log.compute_end_state().get_annotations().moved_replicas.0);
        }
        self.consensus.set_suspended(self.is_misplaced());
        self.update_gate();
    }

    /// Returns whether the replica may serve.
    pub fn get_verdict(&self) -> Verdict {
        self.gate.verdict
    }

    /// Returns the verdict's cause, unless the replica accepts requests.
    pub fn check_serving(&self) -> Result<(), ServiceError> {
        if self.gate.verdict.accepts_requests() {
            return Ok(());
        }
        let problem = self.gate.find_problem(self.is_leader());
        Err(ServiceError::unavailable(problem.map(|problem| problem.cause).unwrap_or_default()))
    }

    /// Like [`Self::check_serving`], for an append. Writer sessions outlive a change of history, whose
    /// first record must wait until no reader relies on the previous one.
    pub(super) fn check_appending(&self) -> Result<(), ServiceError> {
        let origin = Origin { epoch: self.get_epoch(), term: self.consensus.get_vote().term };
        if self.is_leader() && !self.gate.allows_records_of(origin) {
            return Err(ServiceError::unavailable(
                "readers' leases on the log's previous history have not expired yet",
            ));
        }
        if let Some(problem) = self.gate.find_source_problem().filter(|_| self.is_leader()) {
            return Err(ServiceError::unavailable(problem.cause));
        }
        self.check_serving()
    }

    /// Returns whether the replica runs at another address than its table has. It must dial nobody.
    pub fn is_misplaced(&self) -> bool {
        self.gate.find_other_address().is_some()
    }

    /// Returns what the directory is to store.
    pub fn get_gate_record(&self) -> &GateRecord {
        &self.gate.record
    }

    /// Returns the addresses at which the replica dials its peers.
    pub fn get_replica_table(&self) -> &ReplicaTable {
        &self.gate.record.replicas
    }

    /// Returns the random number that the process drew at its start.
    pub fn get_incarnation(&self) -> u64 {
        self.consensus.incarnation
    }

    /// Returns the replica's own address, and its table.
    pub fn get_location(&self) -> ReplicaLocation {
        ReplicaLocation {
            address: self.gate.address.clone(),
            incarnation: self.consensus.incarnation,
            replicas: self.get_replica_table().0.clone(),
        }
    }

    /// Returns the epoch of the last entry, which may not be known to be committed.
    pub fn find_end_epoch(&self) -> Epoch {
        let log = self.get_log();
        if log.get_commit().term == log.get_end().term {
            self.get_epoch()
        } else {
            self.compute_end_lineage().get_epoch()
        }
    }

    /// Returns what clients and peers learn of this replica.
    pub fn build_log_view(&self) -> LogView {
        let state = self.get_log().get_state();
        // The table of a misplaced copy would lead the copy's clients to the original.
        let table = Some(self.get_replica_table()).filter(|_| !self.is_misplaced());
        LogView {
            epoch: if self.gate.verdict.is_fenced() { ANY_EPOCH } else { self.find_end_epoch() },
            history_id: find_history_id(self.get_log().get_end().term).unwrap_or(0),
            first_epoch: self.find_first_epoch(),
            ended_epochs: state.get_lineage().list_ended_epochs(),
            is_proven: self.check_proven().is_ok(),
            is_current: self.is_settled(),
            shard_map_version: state.get_shard_map().get_id().version,
            has_read_caps: state.has_read_caps(),
            moved_replicas: table.map(ReplicaTable::list_moves).unwrap_or_default(),
            cluster_version: self.get_cluster_version(),
            archive_check: (self
                .gate
                .build_archive_check(self.consensus.get_time(), self.get_epoch()))
            .filter(|_| !self.is_misplaced()),
        }
    }

    fn find_first_epoch(&self) -> Epoch {
        match self.get_log().get_state().get_lineage().get_first_epoch() {
            ANY_EPOCH => self.compute_end_lineage().get_first_epoch(),
            epoch => epoch,
        }
    }

    /// Takes the `view` of the process at the address of `peer`. Returns whether that process lacks a
    /// move, and should get this replica's view through [`Self::handle_shared_view`].
    pub fn handle_peer_view(&mut self, peer: ReplicaId, view: &LogView) -> bool {
        self.gate.peer_epochs.insert(peer, view.epoch);
        self.gate.peer_checks.add_check(peer, view.archive_check.unwrap_or_default());
        if let Some(service) = &mut self.service {
            service.compare_peer_epochs(peer, view);
        }
        self.handle_shared_view(view);
        let peer_table = ReplicaTable(view.moved_replicas.clone());
        self.get_replica_table().0.iter().any(|entry| peer_table.lacks_move(entry))
    }

    /// Adopts the moves in the `view` of another replica, unless that has an unrelated log.
    pub fn handle_shared_view(&mut self, view: &LogView) {
        let first_epochs = [view.first_epoch, self.find_first_epoch()];
        let is_related = first_epochs.contains(&ANY_EPOCH) || first_epochs[0] == first_epochs[1];
        self.merge_moves(if is_related { &view.moved_replicas } else { &[] });
    }

    /// Adopts the newer ones of `moves`, which a commit or a forced recovery has created.
    pub fn merge_moves(&mut self, moves: &[MovedReplica]) {
        if self.gate.merge_moves(moves)
            && let Some(service) = &mut self.service
        {
            service.record_moves(&self.gate.record.replicas);
        }
        self.update_gate();
    }

    /// Takes a result of the comparison with the archive.
    pub fn handle_archive_event(&mut self, event: ArchiveEvent) {
        self.gate.handle_archive_event(event);
        self.update_gate();
    }

    /// Sets whether opened writers must wait for the witness.
    pub fn set_witness_pending(&mut self, is_pending: bool) {
        self.gate.is_witness_pending = is_pending;
        self.update_gate();
    }

    /// Lets a new cluster serve without waiting for the epoch lease.
    pub(super) fn shorten_epoch_lease(&mut self) {
        if self.gate.verdict == Verdict::Hold(HoldReason::EpochLease)
            && self.service.as_ref().is_some_and(|service| service.are_all_workers_empty())
        {
            self.gate.end_epoch_lease();
        }
    }

    fn update_gate(&mut self) {
        if self.is_misplaced() != self.consensus.is_suspended() {
            self.consensus.set_suspended(self.is_misplaced());
            if !self.is_misplaced() {
                // The directory may have been copied at any time before the move.
                self.consensus.distrust_disk();
            }
            self.update_service();
        }
        let is_lineage_final = self.consensus.get_vote().trust == DiskTrust::Proven
            && !self.consensus.may_follow_new_epoch();
        let (now, is_leader) = (self.consensus.get_time(), self.is_leader());
        self.gate.update_verdict(now, &self.consensus.log, is_leader, is_lineage_final);
        self.consensus.has_lost_records = self.gate.verdict
            == Verdict::Refuse(RefusalReason::OtherLog)
            || self.gate.has_archived_after(self.get_log().get_end().position)
            || self.service.as_ref().is_some_and(|service| service.has_loss_evidence());
    }

    /// Moves the replies that the verdict allows to `output`, and the record if it is due.
    pub(super) fn poll_gate(&mut self, output: &mut Output) {
        // The reply to a committed move is taken by now, although it may end this leadership.
        self.gate.merge_moves(&self.consensus.log.get_state().get_annotations().moved_replicas.0);
        self.update_gate();
        let mut replies = std::mem::take(&mut self.replies);
        if self.gate.verdict != Verdict::Hold(HoldReason::EpochLease) {
            replies.splice(..0, self.held_replies.drain(..));
        }
        for (token, reply) in replies.drain(..) {
            self.release_reply(token, reply, output);
        }
        self.replies = replies;
        // An address must not become valid on disk before the distrust or the term that came with it.
        if self.get_log().is_vote_durable() && std::mem::take(&mut self.gate.is_record_changed) {
            output.gate_record = Some(self.gate.record.clone());
        }
    }

    /// No append precedes the replies that are held, because of [`Self::check_appending`].
    fn release_reply(&mut self, token: RequestToken, reply: Reply, output: &mut Output) {
        let (verdict, own_epoch) = (self.gate.verdict, self.get_epoch());
        let (epoch, is_held) = match &reply {
            Ok(Response::Appended(_)) => (own_epoch, false),
            Ok(Response::OpenedWriter(opened)) => (opened.epoch, verdict != Verdict::Serve),
            Ok(Response::SavedPosition(saved)) => {
                (saved.epoch, verdict == Verdict::Hold(HoldReason::EpochLease))
            }
            _ => return output.replies.push((token, reply)),
        };
        let reply = match self.check_serving() {
            Err(error) => Err(error),
            Ok(()) if epoch != own_epoch => {
                Err(ServiceError::unavailable(format!("epoch {epoch} has ended")))
            }
            Ok(()) if is_held => return self.held_replies.push((token, reply)),
            Ok(()) => reply,
        };
        output.replies.push((token, reply));
    }
}
