//! Tells apart histories of the log that use the same positions.
//!
//! A log that starts again from empty disks, or from a forced recovery, reuses positions. Each such
//! start begins an epoch with a random id. Within an epoch, one leader wrote each position, and two
//! logs in which the same leader wrote a position are equal up to there.

mod archive;
mod term;

pub use archive::ArchiveLineage;
use serde::{Deserialize, Serialize};
use surgepage_format::Position;

use crate::{Epoch, Term};
pub use term::{advance_term, find_history_id, get_term_sequence};

/// In a request, accepts a worker of any epoch. No epoch has this id.
pub const ANY_EPOCH: Epoch = Epoch(0);

/// In the name of an archive's object, stands for a term that its writer did not know.
const UNKNOWN_TERM: Term = Term(0);

/// Older terms are forgotten.
const MAX_TERM_COUNT: usize = 1024;

/// The leader that wrote a part of the log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Origin {
    /// The id of its epoch.
    pub epoch: Epoch,
    /// Its Raft term.
    pub term: Term,
}

impl Origin {
    /// Returns the key that reads name for the history of this leader. See [`compute_history_key`].
    pub fn get_history_key(self) -> Epoch {
        compute_history_key(self.epoch, find_history_id(self.term).unwrap_or(0))
    }
}

/// Returns the value that a read names in place of a bare epoch. It equals `epoch` until an election
/// without proven disks has drawn a `history_id`, which no cluster with a node of release 0.2.0 does.
#[inline]
pub fn compute_history_key(epoch: Epoch, history_id: u32) -> Epoch {
    Epoch(epoch.0 ^ u64::from(history_id))
}

/// How another process's epoch relates to that of a log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum EpochRelation {
    /// It is the log's epoch.
    Current,
    /// The log descends from it.
    Ended,
    /// It descends from the log's epoch, which has therefore ended.
    Later,
    /// Both descend from one epoch through different recoveries, so either may be the obsolete one.
    Sibling,
    /// It is unknown, or its log began on other disks.
    Foreign,
}

/// The epochs of a log, and the origin of each position.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lineage {
    /// The first leader of each epoch, oldest first.
    epochs: Vec<Origin>,
    /// Each leader that wrote records, and the newest one, with the log's end at its election.
    terms: Vec<(Position, Origin)>,
}

impl Lineage {
    /// Returns the first leader of the current epoch.
    pub fn get_epoch_start(&self) -> Option<Origin> {
        self.epochs.last().copied()
    }

    /// Returns the id of the current epoch, or [`ANY_EPOCH`] before the first.
    pub fn get_epoch(&self) -> Epoch {
        self.epochs.last().map_or(ANY_EPOCH, |origin| origin.epoch)
    }

    /// Returns the id of the epoch that began on empty disks, or [`ANY_EPOCH`] before that.
    pub fn get_first_epoch(&self) -> Epoch {
        self.epochs.first().map_or(ANY_EPOCH, |origin| origin.epoch)
    }

    /// Returns the ids of the epochs, oldest first.
    pub fn list_epochs(&self) -> impl DoubleEndedIterator<Item = Epoch> {
        self.epochs.iter().map(|origin| origin.epoch)
    }

    /// Returns the ids of the epochs before the current one, oldest first.
    pub fn list_ended_epochs(&self) -> Vec<Epoch> {
        self.list_epochs().take(self.epochs.len().saturating_sub(1)).collect()
    }

    /// Classifies `epoch`, whose lineage has [`Self::list_ended_epochs`] `ended_epochs`.
    pub fn classify_epoch(&self, epoch: Epoch, ended_epochs: &[Epoch]) -> EpochRelation {
        if epoch == ANY_EPOCH {
            EpochRelation::Foreign
        } else if epoch == self.get_epoch() {
            EpochRelation::Current
        } else if self.includes_epoch(epoch) {
            EpochRelation::Ended
        } else if ended_epochs.contains(&self.get_epoch()) {
            EpochRelation::Later
        } else if ended_epochs.first() == Some(&self.get_first_epoch()) {
            EpochRelation::Sibling
        } else {
            EpochRelation::Foreign
        }
    }

    /// Returns whether `other` has the same first leader in each epoch. A lineage that a page server has
    /// rebuilt from one origin, and whose positions are therefore wrong, does not.
    pub fn has_same_epochs(&self, other: &Self) -> bool {
        self.epochs == other.epochs
    }

    /// Returns the first position after which this log and `other` have different origins.
    pub fn find_fork(&self, other: &Self) -> Option<Position> {
        let starts = self.terms.iter().chain(&other.terms).map(|(start, _)| *start);
        let is_fork = |start: &Position| {
            let origins = self.find_origin(*start + 1).zip(other.find_origin(*start + 1));
            origins.is_some_and(|(own, other)| own != other)
        };
        starts.filter(is_fork).min()
    }

    /// Returns the position after which a later leader of the same epoch has replaced this log's
    /// records in `committed`.
    pub fn find_replaced_start(&self, committed: &Self) -> Option<Position> {
        self.find_fork(committed).filter(|&fork| {
            self.has_same_epochs(committed)
                && self.find_origin(fork) == committed.find_origin(fork)
                && self.find_origin(fork + 1) < committed.find_origin(fork + 1)
        })
    }

    /// Returns whether `other` is an earlier state of this committed lineage, as on a replica that lags.
    pub fn supersedes(&self, other: &Self) -> bool {
        self.has_same_epochs(other)
            && self.get_history_key() == other.get_history_key()
            && self.get_newest_origin() > other.get_newest_origin()
    }

    /// Returns the log's end at the current epoch's first election without proven disks.
    pub fn find_first_history_change(&self) -> Option<Position> {
        let first = self.get_epoch_start()?;
        let has_changed = |origin: &Origin| {
            origin.epoch == first.epoch && origin.get_history_key() != first.get_history_key()
        };
        self.terms.iter().find(|(_, origin)| has_changed(origin)).map(|(start, _)| *start)
    }

    /// Returns the newest leader.
    pub fn get_newest_origin(&self) -> Option<Origin> {
        self.terms.last().map(|(_, origin)| *origin)
    }

    /// Returns the history key of the newest leader, or [`ANY_EPOCH`] before the first.
    #[inline]
    pub fn get_history_key(&self) -> Epoch {
        self.get_newest_origin().map_or(ANY_EPOCH, Origin::get_history_key)
    }

    /// Returns whether `key` is the current epoch, or the history key of one of its known terms.
    #[inline]
    pub fn includes_history(&self, key: Epoch) -> bool {
        let (epoch, origins) = (self.get_epoch(), self.terms.iter().rev().map(|term| term.1));
        let mut own_origins = origins.take_while(|origin| origin.epoch == epoch);
        key == epoch || own_origins.any(|origin| origin.get_history_key() == key)
    }

    /// Returns whether `epoch` is the current one or an ancestor of it.
    #[inline]
    pub fn includes_epoch(&self, epoch: Epoch) -> bool {
        epoch == ANY_EPOCH || self.epochs.iter().rev().any(|origin| origin.epoch == epoch)
    }

    /// Records that `origin` writes the log after `start`.
    pub fn start_term(&mut self, start: Position, origin: Origin) {
        if !self.includes_epoch(origin.epoch) {
            self.epochs.push(origin);
        }
        self.terms.pop_if(|(previous_start, _)| *previous_start == start);
        self.terms.push((start, origin));
        self.terms.drain(..self.terms.len().saturating_sub(MAX_TERM_COUNT));
    }

    /// Returns the origin of the byte that ends at `position`, unless it is forgotten or none does.
    pub fn find_origin(&self, position: Position) -> Option<Origin> {
        self.terms.iter().rfind(|(start, _)| *start < position).map(|(_, origin)| *origin)
    }

    /// Returns the origin for the name of an archive's object whose last position is `end`.
    pub fn name_origin(&self, end: Position) -> Origin {
        self.find_origin(end).unwrap_or(Origin { epoch: self.get_epoch(), term: UNKNOWN_TERM })
    }

    /// Returns the start of the oldest known term of an epoch after `epoch`.
    fn find_epoch_end(&self, epoch: Epoch) -> Option<Position> {
        let later_epochs = Vec::from_iter(self.list_epochs().rev().take_while(|id| *id != epoch));
        let later_terms = self.terms.iter().filter(|(_, term)| later_epochs.contains(&term.epoch));
        later_terms.map(|(start, _)| *start).min()
    }

    /// Returns whether the leader of `term` can have written this log's entry from `start` to `end`.
    pub fn allows_entry(&self, start: Position, end: Position, term: Term) -> bool {
        let [last_term, next_term] = [end, Position(end.0.saturating_add(1))]
            .map(|position| self.find_origin(position).map(|origin| origin.term));
        let max_term = if start < end { last_term } else { next_term };
        last_term.is_none_or(|min| min <= term) && max_term.is_none_or(|max| term <= max)
    }

    /// Returns whether a log in which `origin` wrote `position` is known to be a prefix of this one.
    pub fn contains_history(&self, position: Position, origin: Origin) -> bool {
        let is_current_epoch = self.get_epoch_start().is_some_and(|own| own.epoch == origin.epoch);
        self.find_origin(position).map_or(is_current_epoch, |own| own == origin)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn history_is_shared_only_where_the_same_leader_wrote_it() {
        let [first, lost, recovered] = [(7, 1), (7, 2), (8, 1_000_001)]
            .map(|(epoch, term)| Origin { epoch: Epoch(epoch), term: Term(term) });
        let mut lineage = Lineage::default();
        lineage.start_term(Position(0), first);
        lineage.start_term(Position(100), recovered);
        assert!(lineage.contains_history(Position(100), first));
        assert!(!lineage.contains_history(Position(101), first));
        assert!(!lineage.contains_history(Position(100), lost));
        assert!(lineage.contains_history(Position(101), recovered));
        assert_eq!(
            [7, 8, 9].map(Epoch).map(|epoch| lineage.includes_epoch(epoch)),
            [true, true, false]
        );
    }

    fn build_lineage(terms: &[(u64, u64, u64)]) -> Lineage {
        let mut lineage = Lineage::default();
        for &(start, epoch, term) in terms {
            lineage.start_term(Position(start), Origin { epoch: Epoch(epoch), term: Term(term) });
        }
        lineage
    }

    #[test]
    fn epoch_is_classified_by_its_ancestors() {
        let lineage = build_lineage(&[(0, 7, 1), (10, 8, 2)]);
        for (terms, expected) in [
            (&[(0, 7, 1), (10, 8, 2)][..], EpochRelation::Current),
            (&[(0, 7, 1)], EpochRelation::Ended),
            (&[(0, 7, 1), (10, 8, 2), (20, 9, 3)], EpochRelation::Later),
            (&[(0, 7, 1), (10, 9, 2)], EpochRelation::Sibling),
            (&[(0, 6, 1), (10, 9, 2)], EpochRelation::Foreign),
            (&[], EpochRelation::Foreign),
        ] {
            let other = build_lineage(terms);
            let relation = lineage.classify_epoch(other.get_epoch(), &other.list_ended_epochs());
            assert_eq!(relation, expected, "{terms:?}");
        }
    }

    #[test]
    fn records_are_replaced_only_by_a_later_term_after_a_shared_prefix() {
        let lineage = build_lineage(&[(0, 7, 1), (10, 7, 3)]);
        for (terms, expected) in [
            (&[(0, 7, 1), (10, 7, 3), (20, 7, 4), (30, 7, 5)][..], Some(20)),
            (&[(0, 7, 1), (5, 7, 4)], Some(5)),
            (&[(0, 7, 1), (10, 7, 2)], None),
            (&[(0, 7, 1)], None),
            (&[(0, 7, 4)], None),
            (&[(0, 7, 1), (10, 7, 3), (20, 8, 4)], None),
        ] {
            let start = lineage.find_replaced_start(&build_lineage(terms));
            assert_eq!(start, expected.map(Position), "{terms:?}");
        }
    }

    #[test]
    fn lineage_includes_only_the_histories_of_its_terms_in_the_current_epoch() {
        let [ended, first, second, lost] = [(7 << 40, 1), (8 << 40, 2), (8 << 40, 3), (8 << 40, 4)]
            .map(|(epoch, id)| Origin {
                epoch: Epoch(epoch),
                term: advance_term(Term(0), id, Some(id as u32)),
            });
        let mut lineage = Lineage::default();
        for (start, origin) in [(0, ended), (10, first), (20, second)] {
            lineage.start_term(Position(start), origin);
        }
        let keys = [ended, first, second, lost].map(Origin::get_history_key);
        assert_eq!(keys.map(|key| lineage.includes_history(key)), [false, true, true, false]);
        assert!(lineage.includes_history(second.epoch));
    }
}
