//! The user's files at each position, from which a restore takes its configuration.
//!
//! A primary records an entry at the end of the log before it writes WAL. So the entries also show
//! which manifests are orphaned: those of an earlier primary at a later position describe WAL that a
//! forced recovery has lost. A delayed request can store one at any time.

use surgepage_format::Position;

use super::store::format_name;
use super::{FileSet, MetadataStore, PrimaryId, Snapshot, StateVersion};
use crate::error::Result;

const HISTORY_DIRECTORY: &str = "user-files";

/// Names the user's files of the state `version`, which was saved while the log ended at `position`.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct HistoryEntry {
    pub position: Position,
    pub version: StateVersion,
}

impl HistoryEntry {
    pub fn to_object_name(self) -> String {
        let StateVersion { primary: PrimaryId { generation, writer }, sequence } = self.version;
        format_name(HISTORY_DIRECTORY, &[self.position.0, generation, writer, sequence])
    }
}

/// Returns whether `entries` show that a later primary than that of `snapshot` took over before
/// `consistent`. They prove nothing about a stock server, which can continue after a takeover that
/// has written no WAL.
pub(super) fn is_orphaned_snapshot(
    snapshot: &Snapshot,
    consistent: Position,
    entries: &[HistoryEntry],
) -> bool {
    snapshot.state_version.is_some_and(|StateVersion { primary, .. }| {
        entries.iter().any(|entry| entry.position < consistent && entry.version.primary > primary)
    })
}

/// Removes and returns the orphaned ones of the sorted `entries`.
pub(super) fn remove_orphaned_entries(entries: &mut Vec<HistoryEntry>) -> Vec<HistoryEntry> {
    let mut last_primary = None;
    let is_orphaned = |entry: &mut HistoryEntry| {
        last_primary = last_primary.max(Some(entry.version.primary));
        Some(entry.version.primary) < last_primary
    };
    entries.extract_if(.., is_orphaned).collect()
}

impl MetadataStore {
    /// Records that the `user_files` of the state `version` apply from `position` on.
    pub async fn record_user_files(
        &self,
        position: Position,
        version: StateVersion,
        user_files: FileSet,
    ) -> Result<()> {
        self.store_manifest(&HistoryEntry { position, version }.to_object_name(), user_files).await
    }

    /// Applies the changes of the user's files between `snapshot` and `position` to `snapshot`.
    pub async fn update_user_files(
        &self,
        snapshot: &mut Snapshot,
        position: Position,
    ) -> Result<()> {
        let mut entries = self.list_history_entries().await?;
        remove_orphaned_entries(&mut entries);
        if let Some(entry) = entries.into_iter().rfind(|entry| entry.position <= position)
            && Some(entry.version) > snapshot.state_version
        {
            snapshot.user_files = self.load_listed_manifest(&entry.to_object_name()).await?;
        }
        Ok(())
    }

    pub(super) async fn list_history_entries(&self) -> Result<Vec<HistoryEntry>> {
        let create_entry = |[position, generation, writer, sequence]: [u64; 4]| HistoryEntry {
            position: Position(position),
            version: StateVersion { primary: PrimaryId { generation, writer }, sequence },
        };
        Ok(self.list_names(HISTORY_DIRECTORY).await?.into_iter().map(create_entry).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn entry_is_orphaned_only_after_the_entry_of_a_later_primary() {
        let create_entry = |(position, writer)| HistoryEntry {
            position: Position(position),
            version: StateVersion { primary: PrimaryId { generation: 0, writer }, sequence: 0 },
        };
        let mut entries =
            [(10, 1), (20, 1), (20, 2), (30, 1), (40, 2), (50, 1)].map(create_entry).to_vec();
        assert!(remove_orphaned_entries(&mut entries) == [(30, 1), (50, 1)].map(create_entry));
        assert!(entries == [(10, 1), (20, 1), (20, 2), (40, 2)].map(create_entry));
    }
}
