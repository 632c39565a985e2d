//! Finds the manifests without an origin whose WAL a forced recovery has lost.
//!
//! The archive's owner has no record of a recovery by release 0.2.0, and cannot judge what a primary of
//! that release stored past the archived log. Recovery from a snapshot of lost WAL would
//! lack its checkpoint record, or see lost transactions as committed.

use std::ops::RangeInclusive;

use surgepage_format::Position;
use surgepage_protocol::lineage::{ArchiveLineage, Lineage, Origin};
use surgepage_protocol::{Epoch, Term};

use super::user_file_history::HistoryEntry;
use super::{MetadataStore, StateVersion};
use crate::error::Result;

/// Release 0.2.0 stored an empty `GENERATION-WRITER-POSITION-EPOCH-TERM` here for each takeover.
pub(super) const TAKEOVER_DIRECTORY: &str = "takeovers";

/// Where each primary took over.
pub(super) struct TakeoverHistory {
    /// A primary records one at the end of the log before it writes WAL.
    entries: Vec<HistoryEntry>,
    /// The log's end at each takeover of release 0.2.0, and its leader then.
    leaders: Vec<(Position, Origin)>,
    lineage: Lineage,
}

impl TakeoverHistory {
    /// Returns whether the manifest that the state `version` has stored for `position`, under a name
    /// with `origin`, describes lost WAL.
    pub fn is_manifest_lost(
        &self,
        position: Position,
        origin: Option<Origin>,
        version: Option<StateVersion>,
    ) -> bool {
        // A stock server has no state, and can continue after a takeover that has written no WAL.
        let (None, Some(StateVersion { primary, .. })) = (origin, version) else { return false };
        let is_earlier_successor =
            |entry: &HistoryEntry| entry.position < position && entry.version.primary > primary;
        // The surviving replica had unsaved entries, which the takeover's leader had replaced.
        let has_replaced_wal = |(start, leader): &(Position, Origin)| {
            *start < position
                && (self.lineage.find_origin(position))
                    .is_some_and(|kept| kept.epoch == leader.epoch && kept.term < leader.term)
        };
        self.entries.iter().any(is_earlier_successor) || self.leaders.iter().any(has_replaced_wal)
    }

    pub fn is_entry_lost(&self, entry: &HistoryEntry) -> bool {
        self.is_manifest_lost(entry.position, entry.origin, Some(entry.version))
    }
}

impl MetadataStore {
    /// Returns where `lineage` has kept the WAL of the primaries of release 0.2.0: from each
    /// takeover to the end of its epoch. [`TakeoverHistory`] judges the manifests there.
    pub(super) async fn list_kept_unnamed_ranges(
        &self,
        lineage: &ArchiveLineage,
    ) -> Result<Vec<RangeInclusive<Position>>> {
        let takeovers = self.list_names(TAKEOVER_DIRECTORY).await?;
        let ranges = takeovers.into_iter().filter_map(|[_, _, log_end, epoch, _]| {
            Some(Position(log_end)..=lineage.find_kept_end(Epoch(epoch))?)
        });
        Ok(ranges.collect())
    }

    /// `entries` are the result of [`Self::list_history_entries`].
    pub(super) async fn load_takeover_history(
        &self,
        entries: Vec<HistoryEntry>,
    ) -> Result<TakeoverHistory> {
        let lineage = match &self.log {
            Some(log) => log.initial_lineage.clone(),
            None => {
                let owner = self.get_archive().await?.get_lineage().await?;
                owner.find_recovered_log().cloned().unwrap_or_default()
            }
        };
        let mut leaders = Vec::new();
        if lineage.get_epoch() != lineage.get_first_epoch() {
            for [_, _, log_end, epoch, term] in self.list_names(TAKEOVER_DIRECTORY).await? {
                leaders.push((Position(log_end), Origin { epoch: Epoch(epoch), term: Term(term) }));
            }
        }
        Ok(TakeoverHistory { entries, leaders, lineage })
    }
}
