//! A replica's part in a forced recovery (journal/design/log/forced-recovery.md).
//!
//! Joining a recovery advances the durable term by [`TERMS_PER_EPOCH`]. A replica with a log takes such
//! a step from no message, so its term is the record that it has joined. It then follows any epoch,
//! and leads no more in its own. The permission to begin the next epoch is only in a process's memory,
//! so neither a restart nor an older copy of the disk begins one.

use surgepage_protocol::control::log::{AttestDisks, DiscardTail, DiskTrust};
use surgepage_protocol::lineage::{advance_term, get_term_sequence};
use surgepage_protocol::{ServiceError, Term};

use super::{Consensus, DiskProof, Message};
use crate::storage::VoteRecord;

/// How far a forced recovery advances the term, past any that a lost disk has used.
pub(crate) const TERMS_PER_EPOCH: u64 = 1_000_000;

/// Returns whether a forced recovery lies between `earlier_term` and `term`. The threshold is half of
/// its step, because replicas that have not joined may hold further elections.
pub(crate) fn follows_recovery(term: Term, earlier_term: Term) -> bool {
    get_term_sequence(term) >= get_term_sequence(earlier_term) + TERMS_PER_EPOCH / 2
}

impl Consensus {
    /// Moves to a term whose leader begins a new epoch, which this replica then accepts. `highest_term`
    /// is that of any replica. An empty disk must pass it, or its forced proof would be an earlier one.
    pub fn join_recovery(&mut self, highest_term: Term) {
        // A lost disk's term with a history id is greater than every term without one.
        let term = highest_term.max(self.log.get_end().term);
        let term = advance_term(term, TERMS_PER_EPOCH, Some(0));
        if term > self.vote.term {
            self.save_vote(VoteRecord { term, voted_for: None, ..self.vote });
            // A leader on the earlier statement would declare the forced disks lost.
            (self.attestation, self.may_begin_epoch) = (AttestDisks::default(), false);
            self.become_leaderless();
        }
    }

    /// Declares this replica's disk current, and lets this process begin an epoch, on an operator's word.
    pub fn force_trust(&mut self) -> Result<(), ServiceError> {
        if !follows_recovery(self.vote.term, self.log.get_end().term) {
            let reason = format!("log replica {} has joined no forced recovery", self.id);
            return Err(ServiceError::Fenced { reason });
        }
        let proof = DiskProof { term: self.vote.term, index: 0, incarnation: self.incarnation };
        self.save_vote(VoteRecord { trust: DiskTrust::Proven, proof, ..self.vote });
        self.may_begin_epoch = true;
        Ok(())
    }

    /// Durably removes the entries with records after `position`.
    pub fn discard_tail(
        &mut self,
        DiscardTail { checked_end, position }: DiscardTail,
    ) -> Result<(), ServiceError> {
        let first_entry = self.log.iterate_entries_after(position).next();
        let index =
            first_entry.filter(|entry| entry.start == position).map(|entry| entry.end.index);
        let Some(index) = index.filter(|index| {
            *index > self.log.get_commit().index
                && self.log.get_end() == checked_end
                && self.get_leader().is_none()
        }) else {
            let reason = format!("log replica {} has changed since its log was checked", self.id);
            return Err(ServiceError::Fenced { reason });
        };
        self.become_leaderless();
        self.log.discard_entries(index - 1);
        Ok(())
    }

    /// Returns whether a forced recovery has ended the epoch of the last entry.
    pub fn has_epoch_ended(&self) -> bool {
        !self.is_log_empty() && follows_recovery(self.vote.term, self.log.get_end().term)
    }

    /// Returns whether the replica must not become the leader until a forced recovery allows it.
    pub fn awaits_new_epoch(&self) -> bool {
        self.has_epoch_ended() && !self.may_begin_epoch
    }

    /// Returns whether the replica has no committed epoch, or has joined a recovery that ends it.
    pub fn may_follow_new_epoch(&self) -> bool {
        let origin = self.log.get_state().get_lineage().get_newest_origin();
        origin.is_none_or(|origin| follows_recovery(self.vote.term, origin.term))
    }

    /// Returns whether `message` has the term of a recovery that this replica has not joined.
    pub fn is_from_other_recovery(&self, message: &Message) -> bool {
        follows_recovery(message.term, self.vote.term)
            && !self.is_log_empty()
            && !self.has_epoch_ended()
    }
}
