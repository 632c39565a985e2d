//! Lets a replica leave a log that older disks have stopped, once the current disks are back.
//!
//! A replica that kept its own disk beside the older ones has their later terms, and so would win every
//! election against the longer log. If those terms wrote no record, it removes them. It is then as it
//! was before the older disks ran, except for its vote (journal/design/log/stopped-replicas.md).

use surgepage_protocol::control::log::DiskTrust;

use super::Consensus;
use crate::storage::VoteRecord;

impl Consensus {
    /// Makes the mark say whether the log has stopped, so that it contradicts no disk that is put back.
    pub(super) fn mark_lost_records(&mut self) {
        let has_lost_records = self.log.get_state().get_annotations().loss_evidence.is_some()
            || self.has_lost_records && !self.has_records_since_unproven_election();
        self.save_vote(VoteRecord { has_lost_records, ..self.vote });
    }

    /// Returns whether the mark may cover a record that was written after the last unproven election.
    /// A follower that its own archive refuses still confirms the records of a leader that serves.
    fn has_records_since_unproven_election(&self) -> bool {
        let (state, end) = (self.log.get_state(), self.log.get_end().position);
        let last_origin = state.get_lineage().find_origin(end).unwrap_or_default();
        last_origin.term >= state.get_annotations().unproven_term
    }

    /// Returns whether the log has evidence of a loss, committed or not.
    pub(super) fn has_stopped_log(&self) -> bool {
        self.log.compute_end_state().get_annotations().loss_evidence.is_some()
    }

    /// Removes the terms that hold the evidence of a loss and no record. Call it if a majority has shown
    /// a longer log, which no replica of a stopped log has.
    pub(super) fn leave_stopped_log(&mut self) {
        let end_state = self.log.compute_end_state();
        if end_state.get_annotations().loss_evidence.is_some()
            && !self.has_epoch_ended()
            && let Some(end) = self.log.find_last_writing_term_end(end_state.get_lineage())
            && let Some(state) = self.log.compute_earlier_state(end.index)
            && state.get_annotations().loss_evidence.is_none()
        {
            if self.vote.trust == DiskTrust::Proven {
                self.save_vote(VoteRecord { trust: DiskTrust::Unproven, ..self.vote });
            }
            self.become_leaderless();
            self.log.rewind_commit(end, state);
        }
    }
}
