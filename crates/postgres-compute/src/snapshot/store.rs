//! PostgreSQL's objects in the archive, under `postgres/CLUSTER_ID/`.
//!
//! | Object | Content |
//! |---|---|
//! | `snapshots/CONSISTENT-REDO-TIME-ORIGIN` | A [`Snapshot`] that is usable from `CONSISTENT` on. |
//! | `state/GENERATION-WRITER-SEQUENCE` | The current [`super::DurableState`]. |
//! | `primaries/GENERATION-WRITER` | Empty. It fences earlier primaries. |
//! | `epochs/EPOCH` | Empty. The database was written in that epoch, or restored if it is 0. |
//! | `lossless-epochs/EPOCH` | Empty. The forced recovery before that epoch lost no WAL. |
//! | `stream` | Whether, and where, the last stream has ended. |
//! | `stream-ends/POSITION` | Empty. A stream has ended there with a snapshot of its server. |
//! | `requested-stream-ends/POSITION` | Empty. `end-stream` has run there, which allows an automatic takeover. |
//! | `free-space` | Recent free space maps. |
//! | `chunks/UPLOADER-SEQUENCE` | A piece of a file that the objects above refer to. |
//! | `damaged/UPLOADER-SEQUENCE` | Empty. A running node found no usable copy of that chunk. |
//! | `initial-wal/START` | WAL that the first snapshot needs from before the start of the log. |
//! | `mirror/NAME` | The first snapshot and what it needs. Log replicas copy it to a new archive. |
//! | `recovery-wal/START-END` | WAL that snapshots and slots need from before `archive create`. |
//! | `user-files/POSITION-GENERATION-WRITER-SEQUENCE-ORIGIN` | The user's files from `POSITION` on. |
//!
//! `ORIGIN` is the epoch and the term that wrote the name's first position. Imports, restores and
//! releases up to 0.2.0 omit it. The cluster id keeps a restored cluster from using snapshots of
//! its source's future.

use std::path::Path;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, RwLock};
use std::time::SystemTime;

use bytes::Bytes;
use surgepage_archive::{Archive, ArchiveError, Batch, format_origin};
use surgepage_config::ClusterConfig;
use surgepage_format::Position;
use surgepage_postgres::{Fork, Lsn};
use surgepage_protocol::lineage::Origin;
use uuid::Uuid;

use super::file_set::{ChunkId, list_chunks};
use super::lineage_filter::{FollowedLog, SNAPSHOT_DIRECTORY};
use super::{FileSet, ListedFile, Snapshot, get_fork};
use crate::error::{ComputeError, Result, refuse};

/// Returns whether `error` reports an object without a usable copy, which no retry can fix.
pub fn is_damage(error: &ComputeError) -> bool {
    matches!(error, ComputeError::Archive(ArchiveError::Corrupt { .. }))
}

pub fn format_name(directory: &str, fields: &[u64]) -> String {
    let fields: Vec<_> = fields.iter().map(|field| format!("{field:016x}")).collect();
    format!("{directory}/{}", fields.join("-"))
}

pub(super) const FREE_SPACE_NAME: &str = "free-space";

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct SnapshotName {
    pub consistent: Position,
    pub redo_start: Position,
    pub unix_seconds: u64,
    /// The origin of `consistent`.
    pub origin: Option<Origin>,
}

impl SnapshotName {
    pub fn new(snapshot: &Snapshot, consistent: Position, origin: Option<Origin>) -> Self {
        let unix_seconds = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
        Self { consistent, redo_start: snapshot.redo_start, unix_seconds, origin }
    }

    pub fn to_object_name(self) -> String {
        format!(
            "{SNAPSHOT_DIRECTORY}/{:016x}-{:016x}-{:x}{}",
            self.consistent.0,
            self.redo_start.0,
            self.unix_seconds,
            format_origin(self.origin)
        )
    }
}

#[derive(Clone)]
pub struct MetadataStore {
    /// Shared by all clones, so that they move to a new archive together.
    archive: Arc<RwLock<Option<Archive>>>,
    /// Opens `archive` at its first use.
    config: Arc<ClusterConfig>,
    /// The cluster's `start_position`.
    pub log_start: Position,
    /// If set, every snapshot and all WAL that is read has this timeline. All clones share it.
    pub timeline: Arc<std::sync::OnceLock<u32>>,
    pub(super) log: Option<Arc<FollowedLog>>,
    pub(super) prefix: String,
    pub(super) uploader: u64,
    pub(super) next_chunk_sequence: Arc<AtomicU64>,
}

impl MetadataStore {
    pub async fn open(config: &ClusterConfig) -> Result<Self> {
        let store = Self::open_lazily(config)?;
        store.get_archive().await.map(|_| store)
    }

    /// Like [`Self::open`], but the store changes nothing, and so repairs no damaged copy.
    pub async fn open_read_only(config: &ClusterConfig) -> Result<Self> {
        let store = Self::open_lazily(config)?;
        store.replace_archive(Archive::open_read_only(config).await?);
        Ok(store)
    }

    /// Like [`Self::open`], but succeeds while the archive is unreachable.
    pub fn open_lazily(config: &ClusterConfig) -> Result<Self> {
        if config.record_format != "postgres" {
            refuse!(
                "the cluster's record_format is {:?}: create a PostgreSQL cluster with `surgepage \
                 postgres import`",
                config.record_format
            );
        }
        Ok(Self {
            archive: Arc::default(),
            config: config.clone().into(),
            log_start: config.start_position,
            timeline: Arc::default(),
            log: None,
            prefix: format!("postgres/{}", config.cluster_id),
            uploader: Uuid::new_v4().as_u64_pair().1,
            next_chunk_sequence: Arc::default(),
        })
    }

    pub async fn get_archive(&self) -> Result<Archive> {
        let lock_archive = || self.archive.write().expect("no holder of the lock panics");
        if let Some(archive) = lock_archive().clone() {
            return Ok(archive);
        }
        let archive = Archive::open(&self.config).await?;
        Ok(lock_archive().get_or_insert(archive).clone())
    }

    /// Returns the id of the archive, unless that has never been opened.
    pub fn find_archive_id(&self) -> Option<Uuid> {
        self.archive.read().expect("no holder of the lock panics").as_ref().map(Archive::get_id)
    }

    pub fn replace_archive(&self, archive: Archive) {
        *self.archive.write().expect("no holder of the lock panics") = Some(archive);
    }

    /// Returns the newest readable snapshot from which recovery can stop at `position`.
    pub async fn load_snapshot(&self, position: Position) -> Result<Snapshot> {
        self.find_snapshot(position, None).await
    }

    /// Like [`Self::load_snapshot`], and writes the snapshot's copied files to `data_directory`.
    pub async fn restore_snapshot(
        &self,
        position: Position,
        data_directory: &Path,
    ) -> Result<Snapshot> {
        self.find_snapshot(position, Some(data_directory)).await
    }

    /// Applies the timeline to a `manifest` that was found, and restores it if requested.
    async fn use_snapshot(
        &self,
        manifest: Result<Option<Snapshot>>,
        data_directory: Option<&Path>,
    ) -> Result<Option<Snapshot>> {
        let Some(mut snapshot) = manifest? else { return Ok(None) };
        self.apply_timeline(&mut snapshot).await?;
        if let Some(path) = data_directory {
            snapshot.restore(self, path).await?;
        }
        Ok(Some(snapshot))
    }

    /// Like [`Self::find_snapshot`], for those that the log's record names. It waits for no archive
    /// unless the replicas lack a chunk.
    async fn find_logged_snapshot(
        &self,
        position: Position,
        data_directory: Option<&Path>,
    ) -> Result<Option<Snapshot>> {
        let record = self.read_complete_record().await?;
        let snapshots = record.into_iter().flat_map(|record| record.snapshots);
        for (logged, summary) in snapshots.filter(|(_, summary)| summary.consistent <= position) {
            let manifest = self.load_manifest_without_delay(&logged.name).await;
            match self.use_snapshot(manifest.unwrap_or(Ok(None)), data_directory).await {
                Ok(Some(snapshot)) => return Ok(Some(snapshot)),
                Err(error) if !is_damage(&error) => return Err(error),
                // No older snapshot can replace that of a shutdown.
                _ if summary.has_shutdown_files => break,
                Err(error) => tracing::warn!(%error, "trying an older metadata snapshot"),
                Ok(None) => {}
            }
        }
        Ok(None)
    }

    async fn find_snapshot(
        &self,
        position: Position,
        data_directory: Option<&Path>,
    ) -> Result<Snapshot> {
        if let Some(snapshot) = self.find_logged_snapshot(position, data_directory).await? {
            return Ok(snapshot);
        }
        let names = self.list_snapshots().await?;
        let usable_count = names.partition_point(|name| name.consistent <= position);
        let mut first_damage = None;
        for name in names[..usable_count].iter().rev() {
            let manifest = self.load_manifest(&name.to_object_name()).await;
            if let Ok(Some(Snapshot { state_version: version @ Some(_), .. })) = manifest
                && name.origin.is_none()
            {
                let history =
                    self.load_takeover_history(self.list_history_entries().await?).await?;
                if history.is_manifest_lost(name.consistent, name.origin, version) {
                    continue;
                }
            }
            match self.use_snapshot(manifest, data_directory).await {
                Ok(Some(snapshot)) => return Ok(snapshot),
                Ok(None) if self.list_snapshots().await?.contains(name) => {
                    return Err(self.create_missing_error(&name.to_object_name()));
                }
                // The primary has deleted it since.
                Ok(None) => {}
                Err(error) if is_damage(&error) => {
                    tracing::warn!(%error, "trying an older metadata snapshot");
                    first_damage.get_or_insert(error);
                }
                Err(error) => return Err(error),
            }
        }
        match (first_damage, names.first()) {
            (Some(error), _) => Err(error),
            (None, Some(name)) => {
                refuse!("LSN {} is too old: the oldest is {}", Lsn(position), Lsn(name.consistent))
            }
            (None, None) => refuse!(
                "the cluster has no PostgreSQL database, because the archive has no object in \
                 {}/snapshots: after `archive create`, start a primary in the directory of the last \
                 one. If there is none, --accept-outdated-metadata uses the import's metadata, \
                 provided that the log is untrimmed. For a new cluster, run `surgepage postgres \
                 import`",
                self.prefix
            ),
        }
    }

    /// Returns the first position at which recovery from each snapshot can stop, in order.
    pub async fn list_consistent_positions(&self) -> Result<Vec<Position>> {
        Ok(self.list_snapshots().await?.iter().map(|name| name.consistent).collect())
    }

    /// Stores `snapshot`, for which the WAL up to `consistent` is saved. Returns the object's name.
    pub async fn publish_snapshot(
        &self,
        snapshot: Snapshot,
        consistent: Position,
    ) -> Result<String> {
        let name = SnapshotName::new(&snapshot, consistent, self.find_origin(consistent).await?);
        let name = name.to_object_name();
        self.store_manifest(&name, snapshot).await.map(|()| name)
    }

    /// Stores the snapshot of an import or a restore, which is consistent at the start of the log.
    pub async fn publish_initial_snapshot(&self, snapshot: Snapshot) -> Result<()> {
        self.pin_snapshot_wal(snapshot.identity.get_segment_start(snapshot.redo_start)).await?;
        let chunks = snapshot.list_file_sets().into_iter().flat_map(list_chunks).collect();
        let name = SnapshotName::new(&snapshot, self.log_start, None).to_object_name();
        self.store_manifest(&name, snapshot).await?;
        self.mirror_initial_objects(name, chunks).await
    }

    /// Archives the free space maps among `files`, and returns them.
    pub async fn publish_free_space_maps(
        &self,
        data_directory: &Path,
        mut files: Vec<ListedFile>,
        previous_maps: &FileSet,
    ) -> Result<FileSet> {
        files.retain(|file| get_fork(&file.path) == Some(Fork::FreeSpaceMap));
        let maps = self.upload_files(data_directory, &files, previous_maps).await?;
        self.store_manifest(FREE_SPACE_NAME, maps.clone()).await.map(|()| maps)
    }

    pub async fn load_free_space_maps(&self) -> Result<FileSet> {
        Ok(self.load_manifest(FREE_SPACE_NAME).await?.unwrap_or_default())
    }

    pub async fn store_initial_wal(&self, start: Position, wal: Bytes) -> Result<()> {
        self.store_manifest(&format_name("initial-wal", &[start.0]), wal).await
    }

    /// Returns the object from [`Self::store_initial_wal`] that has `position`, or else the last one
    /// before it. The objects of an interrupted restore and of its repetition can overlap.
    pub async fn load_initial_wal(&self, position: Position) -> Result<Batch> {
        let name = format_name("initial-wal", &[position.0]);
        if let Some(bytes) = self.load_replicated_manifest(&name).await? {
            return Ok(Batch { start: position, bytes });
        }
        let names = self.list_names("initial-wal").await?;
        let mut last_batch = None;
        for [start] in names.into_iter().rev().filter(|&[start]| start < position.0) {
            let name = format_name("initial-wal", &[start]);
            let Some(bytes) = self.load_manifest(&name).await? else { break };
            let batch = Batch { start: Position(start), bytes };
            if batch.get_end() > position {
                return Ok(batch);
            }
            last_batch.get_or_insert(batch);
        }
        last_batch.ok_or_else(|| ArchiveError::Expired { requested: position }.into())
    }

    /// Returns the id of the next chunk that this process uploads.
    pub fn get_next_chunk(&self) -> ChunkId {
        ChunkId { uploader: self.uploader, sequence: self.next_chunk_sequence.load(Relaxed) }
    }

    /// Deletes the objects of other clusters that a restore has copied.
    pub async fn delete_inherited_objects(&self) -> Result<()> {
        for name in self.get_archive().await?.list_objects("postgres").await? {
            if !name.starts_with(&self.prefix) {
                self.get_archive().await?.delete_object(&name).await?;
            }
        }
        Ok(())
    }

    pub(super) async fn list_snapshots(&self) -> Result<Vec<SnapshotName>> {
        let create_name =
            |([consistent, redo_start, unix_seconds], origin): ([u64; 3], _)| SnapshotName {
                origin,
                consistent: Position(consistent),
                redo_start: Position(redo_start),
                unix_seconds,
            };
        Ok(self
            .list_manifest_names(SNAPSHOT_DIRECTORY)
            .await?
            .into_iter()
            .map(create_name)
            .collect())
    }
}

#[cfg(test)]
mod tests {
    use surgepage_config::ArchiveConfig;

    use super::*;

    #[tokio::test]
    async fn short_object_of_an_interrupted_restore_hides_no_wal() -> anyhow::Result<()> {
        let directory = tempfile::tempdir()?;
        let url = format!("file://{}", directory.path().display());
        let config = ClusterConfig {
            cluster_id: uuid::Uuid::new_v4(),
            record_format: "postgres".to_owned(),
            archive: Some(ArchiveConfig { url, ..ArchiveConfig::default() }),
            ..ClusterConfig::default()
        };
        Archive::open_or_create(&config).await?;
        let store = MetadataStore::open(&config).await?;
        store.store_initial_wal(Position(120), vec![1; 10].into()).await?;
        store.store_initial_wal(Position(100), vec![1; 100].into()).await?;
        for (position, expected_start) in
            [(119, 100), (129, 120), (130, 100), (199, 100), (200, 120)]
        {
            let batch = store.load_initial_wal(Position(position)).await?;
            assert_eq!(batch.start, Position(expected_start), "{position}");
        }
        assert!(store.load_initial_wal(Position(99)).await.is_err());
        Ok(())
    }
}
