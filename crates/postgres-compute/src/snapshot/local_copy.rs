//! A primary's durable copy of what a start needs from the archive, for use if the archive is lost.
//!
//! | Path | Content |
//! |---|---|
//! | `snapshot/` | The last snapshot and its chunks. |
//! | `state/` | The durable state and its chunks. |
//! | `state/current` | The primary's writer id. It is absent if the archive may have had a later state. |
//! | `recovery-wal/` | The saved WAL that the snapshot and the slots need. |
//! | `lineage` | The origins of that WAL. It is written first. |
//!
//! Chunks are written before their manifest, and deleted after it is replaced.

use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use surgepage_format::Position;
use surgepage_protocol::lineage::Lineage;
use tokio::sync::Mutex;

use super::objects::Manifest;
use super::{DurableState, LocalObjects, LocalWal, MetadataStore, Snapshot, StateVersion};
use crate::error::Result;

const MANIFEST_NAME: &str = "manifest";
const CURRENT_MARKER_NAME: &str = "current";
const LINEAGE_NAME: &str = "lineage";

#[derive(Serialize, Deserialize)]
pub struct LocalSnapshot {
    pub snapshot: Snapshot,
    /// The first position at which recovery from `snapshot` may stop.
    pub consistent: Position,
}

#[derive(Serialize, Deserialize)]
pub struct LocalState {
    pub version: StateVersion,
    pub state: DurableState,
}

impl Manifest for LocalSnapshot {}
impl Manifest for LocalState {}
impl Manifest for Lineage {}
impl Manifest for u64 {}

pub struct LocalCopy {
    pub directory: PathBuf,
    snapshot_objects: LocalObjects,
    state_objects: LocalObjects,
    root_objects: LocalObjects,
    pub wal: Mutex<LocalWal>,
}

impl LocalCopy {
    pub async fn open(directory: &Path) -> Result<Self> {
        Ok(Self {
            directory: directory.to_owned(),
            snapshot_objects: LocalObjects { directory: directory.join("snapshot") },
            state_objects: LocalObjects { directory: directory.join("state") },
            root_objects: LocalObjects { directory: directory.to_owned() },
            wal: LocalWal::open(LocalObjects { directory: directory.to_owned() }).await?.into(),
        })
    }

    /// Replaces the snapshot with `snapshot`, whose chunks are in `store`.
    pub async fn save_snapshot(
        &self,
        store: &MetadataStore,
        snapshot: &Snapshot,
        consistent: Position,
    ) -> Result<()> {
        let (objects, file_sets) = (&self.snapshot_objects, snapshot.list_file_sets());
        objects.download_chunks(store, &file_sets).await?;
        let manifest = LocalSnapshot { snapshot: snapshot.clone(), consistent };
        objects.write_manifest(MANIFEST_NAME, manifest).await?;
        objects.retain_chunks(&file_sets).await
    }

    /// Replaces the state with `state`, whose chunks are in `store`.
    pub async fn save_state(
        &self,
        store: &MetadataStore,
        version: StateVersion,
        state: &DurableState,
    ) -> Result<()> {
        let (objects, file_sets) = (&self.state_objects, state.list_file_sets());
        objects.download_chunks(store, &file_sets).await?;
        objects.write_manifest(MANIFEST_NAME, LocalState { version, state: state.clone() }).await?;
        if self.read_writer_id().await.ok().flatten() != Some(version.primary.writer) {
            self.set_writer_id(Some(version.primary.writer)).await?;
        }
        objects.retain_chunks(&file_sets).await
    }

    /// Records that the state is current for as long as `writer_id` is the log's writer.
    pub async fn set_writer_id(&self, writer_id: Option<u64>) -> Result<()> {
        match writer_id {
            Some(id) => self.state_objects.write_manifest(CURRENT_MARKER_NAME, id).await,
            None => self.state_objects.delete_objects(vec![CURRENT_MARKER_NAME.to_owned()]).await,
        }
    }

    pub async fn read_writer_id(&self) -> Result<Option<u64>> {
        self.state_objects.read_manifest(CURRENT_MARKER_NAME).await
    }

    pub async fn save_lineage(&self, lineage: Lineage) -> Result<()> {
        if self.read_lineage().await.ok().flatten().as_ref() == Some(&lineage) {
            return Ok(());
        }
        self.root_objects.write_manifest(LINEAGE_NAME, lineage).await
    }

    /// Returns `None` for a copy that an earlier release wrote.
    pub async fn read_lineage(&self) -> Result<Option<Lineage>> {
        self.root_objects.read_manifest(LINEAGE_NAME).await
    }

    pub async fn read_snapshot(&self) -> Result<Option<LocalSnapshot>> {
        self.snapshot_objects.read_manifest(MANIFEST_NAME).await
    }

    pub async fn read_state(&self) -> Result<Option<LocalState>> {
        self.state_objects.read_manifest(MANIFEST_NAME).await
    }

    /// Writes the result of [`Self::read_state`] to `store`, where any later state overrides it.
    pub async fn publish_state(&self, store: &MetadataStore, local: LocalState) -> Result<()> {
        self.state_objects.upload_chunks(store, &local.state.list_file_sets()).await?;
        store.store_manifest(&local.version.to_object_name(), local.state).await
    }

    /// Writes the chunks of the snapshot's shutdown files to `store`, if it has any.
    pub async fn publish_shutdown_chunks(&self, store: &MetadataStore) -> Result<()> {
        let shutdown = self.read_snapshot().await?.and_then(|local| local.snapshot.shutdown);
        let file_sets = Vec::from_iter(shutdown.iter().map(|shutdown| &shutdown.files));
        self.snapshot_objects.upload_chunks(store, &file_sets).await
    }

    /// Writes the result of [`Self::read_snapshot`] to `store`.
    pub async fn publish_snapshot(
        &self,
        store: &MetadataStore,
        local: LocalSnapshot,
    ) -> Result<()> {
        self.snapshot_objects.upload_chunks(store, &local.snapshot.list_file_sets()).await?;
        store
            .pin_snapshot_wal(local.snapshot.identity.get_segment_start(local.snapshot.redo_start))
            .await?;
        store.publish_snapshot(local.snapshot, local.consistent).await.map(drop)
    }
}
