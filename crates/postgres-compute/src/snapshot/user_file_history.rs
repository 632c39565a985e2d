//! The user's files at each position, from which a restore takes its configuration.

use surgepage_archive::format_origin;
use surgepage_format::Position;
use surgepage_protocol::lineage::Origin;

use super::store::format_name;
use super::{FileSet, MetadataStore, PrimaryId, Snapshot, StateVersion};
use crate::error::Result;

pub(super) const HISTORY_DIRECTORY: &str = "user-files";

/// Names the user's files of the state `version`, which was saved while the log ended at `position`.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct HistoryEntry {
    pub position: Position,
    pub version: StateVersion,
    /// The origin of `position`.
    pub origin: Option<Origin>,
}

impl HistoryEntry {
    pub fn to_object_name(self) -> String {
        let StateVersion { primary: PrimaryId { generation, writer }, sequence } = self.version;
        format_name(HISTORY_DIRECTORY, &[self.position.0, generation, writer, sequence])
            + &format_origin(self.origin)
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
        let entry = HistoryEntry { position, version, origin: self.find_origin(position).await? };
        self.store_manifest(&entry.to_object_name(), user_files).await
    }

    /// Applies the changes of the user's files between `snapshot` and `position` to `snapshot`.
    pub async fn update_user_files(
        &self,
        snapshot: &mut Snapshot,
        position: Position,
    ) -> Result<()> {
        let mut entries = self.list_history_entries().await?;
        let history = self.load_takeover_history(entries.clone()).await?;
        entries.retain(|entry| !history.is_entry_lost(entry));
        if let Some(entry) = entries.into_iter().rfind(|entry| entry.position <= position)
            && Some(entry.version) > snapshot.state_version
        {
            snapshot.user_files = self.load_listed_manifest(&entry.to_object_name()).await?;
        }
        Ok(())
    }

    pub(super) async fn list_history_entries(&self) -> Result<Vec<HistoryEntry>> {
        let create_entry =
            |([position, generation, writer, sequence], origin): ([u64; 4], _)| HistoryEntry {
                origin,
                position: Position(position),
                version: StateVersion { primary: PrimaryId { generation, writer }, sequence },
            };
        Ok(self
            .list_manifest_names(HISTORY_DIRECTORY)
            .await?
            .into_iter()
            .map(create_entry)
            .collect())
    }
}
