//! PostgreSQL's use of the log's metadata record, from which a node starts without the archive.
//!
//! The record has the durable state, and names the two newest snapshots. Only the log's exclusive
//! writer can change it, and another writer's WAL removes it. So within one epoch, it has every
//! change that a primary has acknowledged. The archive gets the state later.

use std::io;

use serde::{Deserialize, Serialize};
use surgepage_client::{ClientError, ServiceError};
use surgepage_format::Position;
use surgepage_protocol::WriterId;
use surgepage_protocol::control::metadata::{
    GetMetadata, HexBytes, MAX_METADATA_OBJECTS, MAX_METADATA_VALUE_BYTES, MetadataSnapshot,
    MetadataState, SetMetadata,
};
use uuid::Uuid;

use super::file_set::list_chunks;
use super::objects::{Manifest, decode_manifest, encode_manifest, format_chunk_name};
use super::store::format_name;
use super::{DurableState, FileSet, MetadataStore, Snapshot, StateVersion};
use crate::error::Result;

/// Takes the place of an object's name in the encoding of a [`LoggedState`].
const MANIFEST_NAME: &str = "log-record";
/// Log replicas keep the files of a shutdown only up to this many chunks.
const MAX_SHUTDOWN_CHUNK_COUNT: usize = 256;
/// How much WAL before the oldest snapshot the log replicas keep for slots.
pub const MAX_SLOT_WAL_BYTES: u64 = 1 << 30;

#[derive(Clone, Serialize, Deserialize)]
pub struct LoggedState {
    pub version: StateVersion,
    /// Absent if it is too large for the log. The archive then has `version`.
    pub state: Option<DurableState>,
    /// The arguments of [`MetadataStore::record_user_files`] that the archive may lack.
    pub unarchived_entries: Vec<(Position, StateVersion, FileSet)>,
    /// The primary's [`MetadataStore::timeline`].
    pub timeline: Option<u32>,
}

impl Manifest for LoggedState {}

impl LoggedState {
    /// Returns `None` if the state is too large for the log. Replicas keep the WAL from `log_start`.
    pub fn encode(&self, log_start: Position) -> Result<Option<MetadataState>> {
        let HexBytes(value) = HexBytes::encode(&encode_manifest(MANIFEST_NAME, self)?);
        let file_sets = self.state.iter().flat_map(DurableState::list_file_sets);
        let objects = file_sets.flat_map(list_chunks).map(format_chunk_name);
        let objects = objects.take(MAX_METADATA_OBJECTS).collect();
        let fits = value.len() <= MAX_METADATA_VALUE_BYTES;
        Ok(fits.then_some(MetadataState { value, objects, log_start }))
    }
}

/// The value of a [`MetadataSnapshot`].
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct SnapshotSummary {
    pub consistent: Position,
    /// Whether the snapshot has the files of a shutdown at `consistent`.
    pub has_shutdown_files: bool,
    /// The archive in which it was published.
    pub archive_id: Uuid,
}

pub struct LogRecord {
    /// Whether it was set in the log's current epoch.
    pub is_current: bool,
    pub state: LoggedState,
    /// The archive objects that `state` refers to.
    pub state_objects: Vec<String>,
    /// The snapshots of compute primaries whose WAL the log has. The newest is first.
    pub snapshots: Vec<(MetadataSnapshot, SnapshotSummary)>,
    pub log_start: Position,
}

impl LogRecord {
    /// Returns whether the record replaces every listing of the archive in a start or a takeover.
    pub fn is_complete(&self) -> bool {
        self.is_current && !self.snapshots.is_empty()
    }
}

impl MetadataStore {
    /// Returns the record, unless there is none or the credential is that of a reader.
    pub async fn read_log_record(&self) -> Result<Option<LogRecord>> {
        let Some(log) = &self.log else { return Ok(None) };
        let mut record = match log.client.call_leader(&GetMetadata {}).await {
            Ok(Some(record)) if !record.state.value.is_empty() => record,
            Ok(_) | Err(ClientError::Service(ServiceError::PermissionDenied { .. })) => {
                return Ok(None);
            }
            Err(error) => return Err(error.into()),
        };
        let bytes = hex::decode(&record.state.value).map_err(io::Error::other)?;
        let is_current = record.epoch == log.initial_lineage.get_epoch();
        let mut snapshots = Vec::new();
        for snapshot in record.snapshots.drain(..) {
            let summary: SnapshotSummary =
                serde_json::from_str(&snapshot.value).map_err(io::Error::from)?;
            // The state of a recovered log can be ahead of its WAL.
            if is_current || self.has_wal_of_snapshot(&snapshot.name).await? {
                snapshots.push((snapshot, summary));
            }
        }
        Ok(Some(LogRecord {
            is_current,
            state: decode_manifest(MANIFEST_NAME, &bytes)?,
            state_objects: record.state.objects,
            snapshots,
            log_start: record.state.log_start,
        }))
    }

    /// Returns the record if [`LogRecord::is_complete`].
    pub async fn read_complete_record(&self) -> Result<Option<LogRecord>> {
        Ok(self.read_log_record().await?.filter(LogRecord::is_complete))
    }

    /// Removes the record, through the exclusive session `writer` that has not set one.
    pub async fn clear_log_record(&self, writer: WriterId) -> Result<()> {
        if let (Some(log), Some(_)) = (&self.log, self.read_log_record().await?) {
            let state = MetadataState { log_start: Position::MAX, ..MetadataState::default() };
            let request = SetMetadata { writer, sequence: 1, state, snapshots: Some(Vec::new()) };
            log.client.call_leader(&request).await?;
        }
        Ok(())
    }

    /// Returns the record's entry for `snapshot`, which the archive has as `name`.
    pub async fn describe_snapshot(
        &self,
        name: String,
        snapshot: &Snapshot,
        consistent: Position,
    ) -> Result<MetadataSnapshot> {
        let segment_start = snapshot.identity.get_segment_start(snapshot.redo_start);
        // A slot may need the segment in which the log starts, long after the snapshots have left it.
        let first_segment = snapshot.identity.get_segment_start(self.log_start).min(segment_start);
        let mut initial_wal = Vec::new();
        if segment_start.bytes_since(first_segment) <= MAX_SLOT_WAL_BYTES {
            let mut names = self.list_names("initial-wal").await?;
            names.retain(|&[start]| start >= first_segment.0);
            initial_wal.extend(names.iter().map(|fields| format_name("initial-wal", fields)));
        }
        let mut objects = Vec::new();
        if segment_start < self.log_start {
            objects.append(&mut initial_wal);
        }
        let chunks = [&snapshot.files, &snapshot.user_files].into_iter().flat_map(list_chunks);
        objects.extend(chunks.map(format_chunk_name));
        // A copy that has the manifest has everything that precedes it.
        objects.push(name.clone());
        let chunks = snapshot.shutdown.iter().flat_map(|shutdown| list_chunks(&shutdown.files));
        let shutdown_objects = Vec::from_iter(chunks.map(format_chunk_name));
        if shutdown_objects.len() <= MAX_SHUTDOWN_CHUNK_COUNT {
            objects.extend(shutdown_objects);
        }
        objects.extend(initial_wal);
        if objects.len() > MAX_METADATA_OBJECTS {
            tracing::warn!(count = objects.len(), "the snapshot has too many objects for the log");
            objects.truncate(MAX_METADATA_OBJECTS);
        }
        let summary = SnapshotSummary {
            consistent,
            has_shutdown_files: snapshot.shutdown.is_some(),
            archive_id: self.get_archive().await?.get_id(),
        };
        let value = serde_json::to_string(&summary).map_err(io::Error::from)?;
        Ok(MetadataSnapshot { name, objects, replay_start: snapshot.redo_start, value })
    }
}
