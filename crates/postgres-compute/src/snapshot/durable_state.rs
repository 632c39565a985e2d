//! The files that WAL does not cover, and the fence that lets only the current primary change them.
//!
//! The log's record has the current state. Without a record, the archive fences: a new primary
//! registers itself and then reads the state, and a primary writes the state and then reads the
//! registrations. So either the new primary sees a change, or the old one does not acknowledge it.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use surgepage_format::Position;

use super::file_set::FileSet;
use super::objects::Manifest;
use super::store::format_name;
use super::user_file_history::HistoryEntry;
use super::{LogRecord, LoggedState, MetadataStore};
use crate::error::{Result, refuse};

const PRIMARY_DIRECTORY: &str = "primaries";
const STATE_DIRECTORY: &str = "state";

/// Orders primaries as the log's fence does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PrimaryId {
    /// Increases when writer ids go back, as they can when the log is rebuilt from the archive.
    pub(super) generation: u64,
    pub writer: u64,
}

impl PrimaryId {
    /// `predecessor` must have been found before `writer` was opened.
    pub fn new(predecessor: Option<Self>, writer: u64) -> Self {
        let generation = predecessor.map_or(0, |id| id.generation + u64::from(id.writer >= writer));
        Self { generation, writer }
    }

    fn to_object_name(self) -> String {
        format_name(PRIMARY_DIRECTORY, &[self.generation, self.writer])
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct StateVersion {
    pub primary: PrimaryId,
    pub sequence: u64,
}

impl StateVersion {
    pub(super) fn to_object_name(self) -> String {
        format_name(STATE_DIRECTORY, &[self.primary.generation, self.primary.writer, self.sequence])
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct DurableState {
    /// The files refer to no WAL past this position.
    pub saved_position: Position,
    pub user_files: FileSet,
    /// Replication slots and their decoding snapshots.
    pub replication_files: FileSet,
}

impl DurableState {
    pub fn list_file_sets(&self) -> [&FileSet; 2] {
        [&self.user_files, &self.replication_files]
    }
}

impl Manifest for DurableState {}

impl MetadataStore {
    /// Returns the last primary that has registered or has written a state.
    pub async fn find_last_primary(&self) -> Result<Option<PrimaryId>> {
        let (mut primaries, mut versions) =
            tokio::try_join!(self.list_primaries(), self.list_state_versions())?;
        Ok(primaries.pop().max(versions.pop().map(|version| version.primary)))
    }

    /// Fences earlier primaries in the archive.
    pub async fn register_primary(&self, primary: PrimaryId) -> Result<()> {
        self.store_copies(&primary.to_object_name(), Bytes::new()).await?;
        self.check_primary(primary).await?;
        for earlier in self.list_primaries().await?.into_iter().take_while(|id| *id < primary) {
            self.delete_copies(&earlier.to_object_name()).await?;
        }
        Ok(())
    }

    /// Fails unless `primary` is the last one that has registered or has set the log's record.
    pub async fn check_primary(&self, primary: PrimaryId) -> Result<()> {
        let mut last_primary = self.list_primaries().await?.pop();
        if last_primary < Some(primary) {
            // The registration is lost, or the listing overlapped a takeover.
            self.store_copies(&primary.to_object_name(), Bytes::new()).await?;
            last_primary = self.find_last_primary().await?;
        }
        let record = self.read_log_record().await?;
        last_primary = last_primary.max(record.map(|record| record.state.version.primary));
        if let Some(PrimaryId { writer, .. }) = last_primary.filter(|id| *id > primary) {
            refuse!("the writer is fenced: the primary with session {writer} has replaced it");
        }
        Ok(())
    }

    /// Returns the newest state, which must be no older than `minimum_version`.
    pub async fn load_state(
        &self,
        minimum_version: Option<StateVersion>,
    ) -> Result<Option<DurableState>> {
        let Some(LogRecord { is_current, state: LoggedState { version, state, .. }, .. }) =
            self.read_log_record().await?
        else {
            return self.load_archived_state(minimum_version).await;
        };
        // A forced recovery may have lost later records.
        let is_newest = is_current
            || self.list_state_versions().await?.pop().max(minimum_version) < Some(version);
        match state.filter(|_| is_newest) {
            None => self.load_archived_state(minimum_version.max(Some(version))).await,
            state => Ok(state),
        }
    }

    /// Like [`Self::load_state`], without the log's record.
    pub async fn load_archived_state(
        &self,
        mut minimum_version: Option<StateVersion>,
    ) -> Result<Option<DurableState>> {
        const MAX_FUTILE_LISTING_COUNT: usize = 5;
        let mut futile_listing_count = 0;
        // The primary can replace the state during a listing, or between that and the read.
        while futile_listing_count < MAX_FUTILE_LISTING_COUNT {
            let newest_version = self.list_state_versions().await?.pop();
            if let Some(version) = newest_version.filter(|_| newest_version >= minimum_version)
                && let Some(state) = self.load_manifest(&version.to_object_name()).await?
            {
                return Ok(Some(state));
            }
            futile_listing_count += usize::from(newest_version <= minimum_version);
            minimum_version = minimum_version.max(newest_version);
        }
        match minimum_version {
            Some(version) => Err(self.create_missing_error(&version.to_object_name())),
            None => Ok(None),
        }
    }

    /// Replaces the archive's state. Fails if the primary of `version` has been replaced.
    pub async fn store_state(&self, version: StateVersion, state: DurableState) -> Result<()> {
        self.store_manifest(&version.to_object_name(), state).await?;
        let ((), versions) =
            tokio::try_join!(self.check_primary(version.primary), self.list_state_versions())?;
        for older_version in versions.into_iter().take_while(|other| *other < version) {
            self.delete_copies(&older_version.to_object_name()).await?;
        }
        Ok(())
    }

    /// Deletes the states of the primaries that the log's `writer` has fenced, and the history of
    /// their user files.
    pub async fn delete_states_before(&self, writer: u64) -> Result<()> {
        let (mut versions, mut entries) =
            tokio::try_join!(self.list_state_versions(), self.list_history_entries())?;
        versions.retain(|version| version.primary.writer < writer);
        entries.retain(|entry| entry.version.primary.writer < writer);
        let state_names = versions.into_iter().map(StateVersion::to_object_name);
        let entry_names = entries.into_iter().map(HistoryEntry::to_object_name);
        self.delete_objects(state_names.chain(entry_names).collect()).await
    }

    async fn list_primaries(&self) -> Result<Vec<PrimaryId>> {
        let names = self.list_names(PRIMARY_DIRECTORY).await?.into_iter();
        Ok(names.map(|[generation, writer]| PrimaryId { generation, writer }).collect())
    }

    async fn list_state_versions(&self) -> Result<Vec<StateVersion>> {
        let names = self.list_names(STATE_DIRECTORY).await?.into_iter();
        let create_version = |[generation, writer, sequence]: [u64; 3]| StateVersion {
            primary: PrimaryId { generation, writer },
            sequence,
        };
        Ok(names.map(create_version).collect())
    }
}
