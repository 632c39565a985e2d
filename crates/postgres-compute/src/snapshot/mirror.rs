//! The metadata of an import or a restore, in the directory that log replicas mirror.
//!
//! No compute node has a copy before the first primary. The replicas keep theirs for as long as
//! they have the whole log, and give it to a new archive. It holds each object under its own name.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use surgepage_client::Client;
use surgepage_format::Position;
use surgepage_protocol::control::archive::MIRROR_DIRECTORY;
use surgepage_protocol::control::log::GetReplicaStatus;

use super::MetadataStore;
use super::file_set::ChunkId;
use super::objects::{COPY_SUFFIX, format_chunk_name};
use super::store::format_name;
use super::timeline::EPOCH_DIRECTORY;
use crate::error::Result;

/// It sorts after the other directories, and every copy proceeds in the order of the names. So a
/// mirror with a snapshot is complete.
const SNAPSHOT_DIRECTORY: &str = "snapshots";
/// An object of initial WAL has up to 16 MiB.
const CONCURRENT_COPY_COUNT: usize = 8;
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// An idle log replica checks its archive every 10 s.
const UPLOAD_TIMEOUT: Duration = Duration::from_secs(30);

impl MetadataStore {
    /// Deletes the initial WAL before `start` unless it reaches that position. An interrupted restore can
    /// have left the beginning of an older snapshot's WAL.
    pub async fn delete_detached_initial_wal(&self, start: Position) -> Result<()> {
        let mut names = self.list_names("initial-wal").await?;
        names.retain(|&[object_start]| object_start < start.0);
        if names.is_empty()
            || self.load_initial_wal(Position(start.0 - 1)).await?.get_end() >= start
        {
            return Ok(());
        }
        let names = names.iter().map(|fields| format_name("initial-wal", fields));
        self.delete_objects(names.collect()).await
    }

    /// Mirrors the object `snapshot_name`, which refers to `chunks`. An interrupted import or restore
    /// can have left other snapshots at the start of the log.
    pub(super) async fn mirror_initial_objects(
        &self,
        snapshot_name: String,
        chunks: BTreeSet<ChunkId>,
    ) -> Result<()> {
        let mut names: BTreeSet<_> = chunks.into_iter().map(format_chunk_name).collect();
        for directory in [EPOCH_DIRECTORY, "initial-wal"] {
            names.extend(self.list_relative_names(directory).await?);
        }
        let copy_object = async |name: String| {
            let bytes = self.load_listed_bytes(&name).await?;
            let mirror_name = self.add_prefix(&format!("{MIRROR_DIRECTORY}/{name}"));
            Ok(self.get_archive().await?.put_object(&mirror_name, bytes).await?)
        };
        copy_objects(names, snapshot_name, copy_object).await
    }

    /// Publishes the mirrored metadata if the archive has no snapshot. Once the log has WAL, a
    /// later primary may have changed files, so that needs `accepts_outdated_copy`.
    pub async fn restore_mirrored_import(
        &self,
        client: &Client,
        accepts_outdated_copy: bool,
    ) -> Result<()> {
        if self.get_archive().await?.get_first_archived() != Some(self.log_start)
            || !self.list_snapshots().await?.is_empty()
            || !(accepts_outdated_copy || client.get_saved_position().await? == self.log_start)
        {
            return Ok(());
        }
        // A replica uploads its mirror before it reports the archive's id.
        let (start_time, archive_id) = (Instant::now(), Some(self.get_archive().await?.get_id()));
        while start_time.elapsed() < UPLOAD_TIMEOUT {
            let status = client.call_leader(&GetReplicaStatus {}).await?.archive;
            if status.and_then(|archive| archive.archive_id) == archive_id {
                break;
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        // The second listing has everything that preceded a snapshot of the first.
        let snapshot_directory = format!("{MIRROR_DIRECTORY}/{SNAPSHOT_DIRECTORY}");
        let Some(snapshot) = self.list_relative_names(&snapshot_directory).await?.pop_last() else {
            return Ok(());
        };
        let mut names = self.list_relative_names(MIRROR_DIRECTORY).await?;
        names.retain(|name| !name.starts_with(&snapshot_directory));
        self.pin_snapshot_wal(self.log_start).await?;
        let copy_object = async |name: String| {
            let bytes = self.load_listed_bytes(&name).await?;
            self.store_copies(&name[MIRROR_DIRECTORY.len() + 1..], bytes).await
        };
        copy_objects(names, snapshot, copy_object).await?;
        tracing::info!("gave the archive the metadata that the log replicas had kept");
        Ok(())
    }

    /// Returns the names of the objects under `directory`, each once and without the prefix.
    async fn list_relative_names(&self, directory: &str) -> Result<BTreeSet<String>> {
        let names = self.get_archive().await?.list_objects(&self.add_prefix(directory)).await?;
        let names = names.iter().map(|name| &name[self.prefix.len() + 1..]);
        Ok(names.map(|name| name.trim_end_matches(COPY_SUFFIX).to_owned()).collect())
    }

    async fn load_listed_bytes(&self, name: &str) -> Result<Bytes> {
        let bytes = self.load_copy(name, |bytes| Ok(Bytes::copy_from_slice(bytes))).await?;
        bytes.ok_or_else(|| self.create_missing_error(name))
    }
}

/// Copies `names`, and then the `snapshot` that needs them.
async fn copy_objects(
    names: BTreeSet<String>,
    snapshot: String,
    copy_object: impl AsyncFn(String) -> Result<()>,
) -> Result<()> {
    let copies = stream::iter(names).map(|name| copy_object(name));
    copies.buffer_unordered(CONCURRENT_COPY_COUNT).try_collect::<()>().await?;
    copy_object(snapshot).await
}

#[cfg(test)]
mod tests {
    use surgepage_archive::Archive;
    use surgepage_config::{ArchiveConfig, ClusterConfig};
    use surgepage_postgres::WalIdentity;

    use super::*;
    use crate::snapshot::{FileSet, Snapshot};

    #[tokio::test]
    async fn repeated_restore_mirrors_its_own_snapshot() -> anyhow::Result<()> {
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
        let create_snapshot = |redo_start| Snapshot {
            identity: WalIdentity { system_id: 5, timeline: 1, segment_bytes: 16 << 20 },
            redo_start: Position(redo_start),
            wal_headers: Vec::new(),
            files: FileSet::new(),
            user_files: FileSet::new(),
            state_version: None,
            shutdown: None,
        };
        // The interrupted restore's snapshot sorts last, and the mirror has none of its chunks.
        store.publish_snapshot(create_snapshot(200), store.log_start).await?;
        store.publish_initial_snapshot(create_snapshot(100)).await?;
        let names = store.list_names::<3>("mirror/snapshots").await?;
        assert_eq!(Vec::from_iter(names.iter().map(|[_, redo_start, _]| *redo_start)), [100]);
        Ok(())
    }
}
