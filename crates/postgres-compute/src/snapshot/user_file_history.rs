//! The user's files at each position, from which a restore takes its configuration.

use surgepage_format::Position;

use super::store::format_name;
use super::{FileSet, MetadataStore, PrimaryId, Snapshot, StateVersion};
use crate::error::Result;

const HISTORY_DIRECTORY: &str = "user-files";

/// Names the user's files of the state `version`, which was saved while the log ended at `position`.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct HistoryEntry {
    pub position: Position,
    version: StateVersion,
}

impl HistoryEntry {
    pub fn to_object_name(self) -> String {
        let StateVersion { primary: PrimaryId { generation, writer }, sequence } = self.version;
        format_name(HISTORY_DIRECTORY, &[self.position.0, generation, writer, sequence])
    }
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
        let entries = self.list_history_entries().await?;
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
