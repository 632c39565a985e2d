//! Decides which objects of an archive belong to the log that owns it.
//!
//! An object's name has the origin of its last position. Every saved position of the current epoch
//! is part of the log, so only the end of an epoch changes which objects count, and an object that
//! arrives late needs no check by its writer. See journal/design/archive/origins.md.

use serde::{Deserialize, Serialize};
use surgepage_format::Position;

use super::{ANY_EPOCH, Lineage, Origin, UNKNOWN_TERM};
use crate::Epoch;
use crate::planted_bug::PlantedBug;

/// The epoch that owns an archive, and what that epoch has kept of its ancestors.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct ArchiveLineage {
    epoch: Epoch,
    /// Oldest first. A later one may have forgotten terms that an earlier one has.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    recoveries: Vec<Recovery>,
    /// Objects without an origin count up to here. It is set when an owning epoch first ends.
    #[serde(skip_serializing_if = "Option::is_none")]
    unnamed_end: Option<Position>,
    /// Whether new segments and page manifests name their origin. Release 0.2.0 cannot list those.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub names_origins: bool,
}

/// The log after a forced recovery.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Recovery {
    lineage: Lineage,
    /// Up to here the ended epochs' saved log is known to have survived, whichever term wrote it.
    archived_end: Position,
}

impl Recovery {
    fn has_ended_epoch(&self, epoch: Epoch) -> bool {
        self.lineage.list_epochs().rev().skip(1).any(|ended| ended == epoch)
    }
}

impl ArchiveLineage {
    /// Returns the owning epoch, or [`ANY_EPOCH`] if the archive has no owner.
    pub fn get_epoch(&self) -> Epoch {
        self.epoch
    }

    /// Returns whether `epoch` is an ancestor of the owning epoch.
    pub fn has_ended_epoch(&self, epoch: Epoch) -> bool {
        self.recoveries.iter().any(|recovery| recovery.has_ended_epoch(epoch))
    }

    /// Returns the log's lineage after the last forced recovery, if there has been one.
    pub fn find_recovered_log(&self) -> Option<&Lineage> {
        self.recoveries.last().map(|recovery| &recovery.lineage)
    }

    /// Returns the last position of `epoch` that the last forced recovery has kept, if it kept any.
    pub fn find_kept_end(&self, epoch: Epoch) -> Option<Position> {
        let log = self.find_recovered_log().filter(|log| log.includes_epoch(epoch))?;
        Some(log.find_epoch_end(epoch).unwrap_or(Position::MAX))
    }

    /// Stands in for a missing owner of release 0.2.0, before [`Self::advance`]. An epoch uploads only
    /// as the owner, so that of `verified_end`, up to which the archive equals `log`, has been one.
    pub fn infer_missing_owner(&mut self, log: &Lineage, verified_end: Position) {
        if !self.names_origins
            && self.epoch != ANY_EPOCH
            && log.find_epoch_end(self.epoch).is_some_and(|end| end < verified_end)
            && let Some(origin) = log.find_origin(verified_end)
        {
            self.epoch = origin.epoch;
        }
    }

    /// Makes the epoch of `log` the owner. `log` must include the current owner's epoch, and must
    /// equal the archived log up to `archived_end`, unless its own epoch starts earlier.
    pub fn advance(&mut self, log: &Lineage, mut archived_end: Position) {
        if ![ANY_EPOCH, log.get_epoch()].contains(&self.epoch) {
            archived_end = archived_end.min(log.find_epoch_end(self.epoch).unwrap_or(archived_end));
            self.unnamed_end.get_or_insert(archived_end);
            self.names_origins = true;
        }
        let is_recorded = |recovery: &Recovery| recovery.lineage.get_epoch() == log.get_epoch();
        if log.get_epoch() != log.get_first_epoch() && !self.recoveries.iter().any(is_recorded) {
            self.recoveries.push(Recovery { lineage: log.clone(), archived_end });
        }
        self.epoch = log.get_epoch();
    }

    /// Returns whether the object whose last position is `end`, written by `origin`, belongs to the
    /// owner's log. It returns `None` if `origin` is of neither the owner's epoch nor an ancestor.
    pub fn includes_object(&self, end: Position, origin: Option<Origin>) -> Option<bool> {
        let Some(origin) = origin else {
            return Some(self.unnamed_end.is_none_or(|unnamed_end| end <= unnamed_end));
        };
        if [ANY_EPOCH, origin.epoch].contains(&self.epoch) {
            return Some(true);
        }
        let mut recoveries =
            self.recoveries.iter().filter(|recovery| recovery.has_ended_epoch(origin.epoch));
        let kept_origin = (recoveries.clone().rev())
            .find_map(|recovery| recovery.lineage.find_origin(end))
            .filter(|_| origin.term != UNKNOWN_TERM);
        let archived_end = recoveries.next()?.archived_end;
        Some(kept_origin.map_or(end <= archived_end, |kept| {
            kept.epoch == origin.epoch
                && (kept.term == origin.term || PlantedBug::IgnoreOriginTerm.is_active())
        }))
    }

    /// Returns the origin for the name of a new object whose last position is `end` of `log`.
    pub fn choose_origin(&self, log: &Lineage, end: Position) -> Option<Origin> {
        // A replica that lags can remember a term that the owner's record has forgotten.
        let origin = Some(log.name_origin(end))
            .filter(|origin| self.includes_object(end, Some(*origin)) == Some(true))
            .unwrap_or(Origin { epoch: log.get_epoch(), term: UNKNOWN_TERM });
        self.names_origins.then_some(origin)
    }
}

#[cfg(test)]
mod tests {
    use super::super::MAX_TERM_COUNT;
    use super::*;
    use crate::Term;

    fn start_terms(lineage: &mut Lineage, terms: impl IntoIterator<Item = (u64, u64, u64)>) {
        for (start, epoch, term) in terms {
            lineage.start_term(Position(start), Origin { epoch: Epoch(epoch), term: Term(term) });
        }
    }

    fn includes_object(
        archive: &ArchiveLineage,
        end: u64,
        epoch: Epoch,
        term: Term,
    ) -> Option<bool> {
        archive.includes_object(Position(end), Some(Origin { epoch, term }))
    }

    /// Returns the archive and the log after a recovery at 150, with log archived up to 80.
    fn create_recovered_log() -> (ArchiveLineage, Lineage) {
        let (mut archive, mut log) = (ArchiveLineage::default(), Lineage::default());
        start_terms(&mut log, [(10, 7, 1)]);
        archive.advance(&log, Position(10));
        start_terms(&mut log, [(50, 7, 3), (150, 8, 9)]);
        archive.advance(&log, Position(80));
        (archive, log)
    }

    #[test]
    fn object_of_an_ended_epoch_counts_only_where_its_leader_wrote_the_log() {
        let (archive, _) = create_recovered_log();
        for (end, epoch, term, expected) in [
            (50, 7, 1, Some(true)),
            (150, 7, 3, Some(true)),
            (151, 7, 3, Some(false)),
            // The survivor had unsaved entries of term 3, which these terms had replaced elsewhere.
            (120, 7, 4, Some(false)),
            (120, 7, 2, Some(false)),
            (80, 7, UNKNOWN_TERM.0, Some(true)),
            (81, 7, UNKNOWN_TERM.0, Some(false)),
            (900, 8, 77, Some(true)),
            (151, 9, 9, None),
        ] {
            assert_eq!(
                includes_object(&archive, end, Epoch(epoch), Term(term)),
                expected,
                "{end} {term}"
            );
        }
    }

    #[test]
    fn object_without_an_origin_counts_up_to_the_archived_end_at_the_first_recovery() {
        let (mut archive, mut log) = create_recovered_log();
        start_terms(&mut log, [(300, 9, 20)]);
        archive.advance(&log, Position(300));
        let results = [80, 81].map(|end| archive.includes_object(Position(end), None));
        assert_eq!(results, [Some(true), Some(false)]);
    }

    #[test]
    fn recovery_before_the_upgrade_hides_no_object_without_an_origin() {
        let (_, log) = create_recovered_log();
        let mut archive: ArchiveLineage = serde_json::from_str(r#"{"epoch": 8}"#).unwrap();
        archive.advance(&log, Position(200));
        assert_eq!(archive.includes_object(Position(900), None), Some(true));
        assert_eq!(archive.choose_origin(&log, Position(200)), None);
    }

    #[test]
    fn owner_is_inferred_only_from_verified_log_of_a_later_epoch() {
        let (_, log) = create_recovered_log();
        for (verified_end, expected) in [(150, false), (151, true)] {
            let mut archive: ArchiveLineage = serde_json::from_str(r#"{"epoch": 7}"#).unwrap();
            archive.infer_missing_owner(&log, Position(verified_end));
            archive.advance(&log, Position(200));
            assert_eq!(archive.includes_object(Position(200), None), Some(expected));
        }
    }

    #[test]
    fn results_stay_the_same_after_the_log_has_forgotten_its_terms() {
        let (mut archive, mut log) = create_recovered_log();
        start_terms(&mut log, (200..).take(2 * MAX_TERM_COUNT).map(|start| (start, 8, start)));
        let lagging_log = log.clone();
        start_terms(&mut log, (5000..).take(MAX_TERM_COUNT).map(|start| (start, 8, start)));
        start_terms(&mut log, [(9000, 9, 9000)]);
        archive.advance(&log, Position(300));
        assert_eq!(includes_object(&archive, 150, Epoch(7), Term(3)), Some(true));
        assert_eq!(includes_object(&archive, 151, Epoch(7), Term(3)), Some(false));
        assert_eq!(includes_object(&archive, 300, Epoch(8), Term(299)), Some(true));
        assert_eq!(includes_object(&archive, 9001, Epoch(8), Term(6023)), Some(false));
        let mut lagging_log = lagging_log;
        start_terms(&mut lagging_log, [(9000, 9, 9000)]);
        for log in [&log, &lagging_log] {
            let origin = archive.choose_origin(log, Position(2000));
            assert_eq!(archive.includes_object(Position(2000), origin), Some(true));
        }
    }
}
