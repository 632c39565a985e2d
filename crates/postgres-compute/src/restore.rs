//! PostgreSQL's part of a point-in-time restore: a metadata snapshot and the WAL that follows it.

use std::fs::Permissions;
use std::os::unix::fs::PermissionsExt;

use surgepage_archive::{Archive, ArchiveError};
use surgepage_config::ClusterConfig;
use surgepage_format::Position;
use surgepage_postgres::{Lsn, WalCutter};
use surgepage_postgres_preload::message::INHERITED_SUBSCRIPTIONS_PATH;
use tempfile::TempDir;

use crate::error::{ComputeError, Result, refuse};
use crate::log_reader::{LogReader, find_last_record_end};
use crate::snapshot::{Contents, LocalObjects, MetadataStore, Snapshot, is_damage};
use crate::xlog_record::{WalSummary, has_checkpoint};

/// The largest object into which a restore joins batches of WAL.
const MAX_JOINED_BYTES: usize = 16 << 20;

/// What a compute node needs to start on a restored cluster.
pub struct RestoredDatabase {
    source: MetadataStore,
    snapshot: Snapshot,
    /// Holds the snapshot's chunks, which a running source may delete while the pages are copied.
    chunk_directory: TempDir,
}

impl RestoredDatabase {
    /// Finds the snapshot for the archived `position`, which must be the end of a WAL record.
    /// Returns `None` if `source` has another record format.
    pub async fn prepare(source: &ClusterConfig, position: Position) -> Result<Option<Self>> {
        if source.record_format != "postgres" {
            return Ok(None);
        }
        let source = MetadataStore::open_read_only(source).await?;
        let chunk_directory = create_private_directory()?;
        let objects = LocalObjects { directory: chunk_directory.path().to_owned() };
        let mut follows_stock_snapshot;
        let snapshot = loop {
            let positions = source.list_consistent_positions().await?;
            let mut snapshot = source.load_snapshot(position).await?;
            follows_stock_snapshot = !source.is_compute_snapshot(&snapshot);
            source.update_user_files(&mut snapshot, position).await?;
            // The state and the shutdown files of a compute node belong to the source's primary.
            // Those of a streamed server have sequences and BRIN range maps that its WAL lacks.
            let is_from_stock_server = snapshot.state_version.take().is_none();
            snapshot.shutdown.take_if(|files| !is_from_stock_server || files.log_end != position);
            match objects.download_chunks(&source, &snapshot.list_file_sets()).await {
                Err(error)
                    if is_damage(&error)
                        && !source.list_consistent_positions().await?.starts_with(&positions) => {}
                // No older snapshot has the files of this shutdown.
                Err(error) if is_damage(&error) && snapshot.shutdown.is_none() => {
                    tracing::warn!(%error, "trying an older metadata snapshot");
                    let older =
                        Self::download_older_snapshot(&source, &objects, &snapshot, position)
                            .await?;
                    break older.ok_or(error)?;
                }
                result => break result.map(|()| snapshot)?,
            }
        };
        // A forced recovery can lie between the snapshot and `position`.
        source.timeline.get_or_init(|| snapshot.identity.timeline);
        let mut log = LogReader::new(None, &source, snapshot.redo_start).with_read_ahead(position);
        let redo_start = source.read_control_file(&snapshot.files).await?.get_redo_start();
        let (mut summary, mut is_snapshot_of_log) = (WalSummary::default(), follows_stock_snapshot);
        while let Some((start, wal)) = log.read_records_until(position, snapshot.identity).await? {
            summary.add_batch(start, &wal);
            is_snapshot_of_log = is_snapshot_of_log || has_checkpoint(start, &wal, redo_start);
        }
        if !is_snapshot_of_log {
            // The archive has no record of a forced recovery by release 0.2.0 until the upgrade.
            refuse!(
                "the metadata snapshot for position {position} is of WAL that a forced recovery has \
                 lost; use a position before {redo_start}, or first start the source's log replicas"
            );
        }
        let end = log.get_record_end();
        if end != position {
            refuse!("position {position} is inside a WAL record: use {end} (LSN {})", Lsn(end));
        }
        if follows_stock_snapshot
            && snapshot.shutdown.is_none()
            && let Some(start) = summary.final_shutdown
        {
            let check_shutdown = async {
                source.check_shutdown_manifest(start..position).await?;
                source.check_absence_of_stream_end(position).await
            };
            match check_shutdown.await {
                Err(error) if is_damage(&error) => refuse!(
                    "cannot restore the unlogged tables: {error}. An earlier position, before the \
                     shutdown checkpoint at {start}, needs none of that shutdown's files"
                ),
                result => result?,
            }
        }
        Ok(Some(Self { source, snapshot, chunk_directory }))
    }

    /// Downloads the newest intact snapshot for `position`. It gets the user's files of
    /// `damaged`, because WAL does not update those.
    async fn download_older_snapshot(
        source: &MetadataStore,
        objects: &LocalObjects,
        damaged: &Snapshot,
        position: Position,
    ) -> Result<Option<Snapshot>> {
        let positions = source.list_consistent_positions().await?;
        for consistent in positions.into_iter().rev().filter(|consistent| *consistent <= position) {
            let result = async {
                let mut snapshot = source.load_snapshot(consistent).await?;
                snapshot.user_files = damaged.user_files.clone();
                (snapshot.state_version, snapshot.shutdown) = (None, None);
                objects.download_chunks(source, &snapshot.list_file_sets()).await.map(|()| snapshot)
            };
            match result.await {
                Err(error) if is_damage(&error) => {}
                result => return result.map(Some),
            }
        }
        Ok(None)
    }

    /// Returns the first position from `start` on that [`Self::prepare`] accepts, if it is archived.
    pub async fn find_oldest_position(
        source: &ClusterConfig,
        start: Position,
    ) -> Result<Option<Position>> {
        if source.record_format != "postgres" {
            return Ok(Some(start));
        }
        let source = MetadataStore::open_read_only(source).await?;
        for consistent in source.list_consistent_positions().await? {
            match Self::find_record_end(&source, start.max(consistent)).await {
                // The snapshot's checkpoint precedes the archive.
                Err(ComputeError::Archive(ArchiveError::Expired { .. })) => {}
                result => return result,
            }
        }
        Ok(None)
    }

    /// Returns `position`, the end of an archived batch, or the start of the large WAL record inside
    /// which that batch ends.
    pub async fn find_newest_position(
        source: &ClusterConfig,
        position: Position,
    ) -> Result<Position> {
        if source.record_format != "postgres" {
            return Ok(position);
        }
        match find_last_record_end(None, &MetadataStore::open_read_only(source).await?, position)
            .await
        {
            // The archive starts at `position`.
            Err(ComputeError::Archive(ArchiveError::Expired { .. })) => Ok(position),
            result => result,
        }
    }

    /// Returns the first end of a record from `start` on that recovery from a snapshot reaches.
    async fn find_record_end(source: &MetadataStore, start: Position) -> Result<Option<Position>> {
        let snapshot = source.load_snapshot(start).await?;
        source.timeline.get_or_init(|| snapshot.identity.timeline);
        let mut log = LogReader::new(None, source, snapshot.redo_start);
        let mut cutter = WalCutter::new(snapshot.identity, snapshot.redo_start);
        while cutter.get_position() < start {
            let (batch_start, wal) =
                match log.read_records_until(Position::MAX, snapshot.identity).await {
                    Ok(Some(batch)) => batch,
                    Ok(None) | Err(ComputeError::Archive(ArchiveError::NotYetArchived { .. })) => {
                        return Ok(None);
                    }
                    Err(error) => return Err(error),
                };
            while cutter.get_position() < start {
                let offset = cutter.get_position().bytes_since(batch_start) as usize;
                if cutter.cut_batch(&wal[offset..], 1)? == 0 {
                    break;
                }
            }
        }
        Ok(Some(cutter.get_position()))
    }

    /// Returns whether `target` is a PostgreSQL cluster whose `archive` has no snapshot.
    pub async fn is_missing(target: &ClusterConfig, archive: Archive) -> Result<bool> {
        if target.record_format != "postgres" {
            return Ok(false);
        }
        let store = MetadataStore::open_lazily(target)?;
        store.replace_archive(archive);
        Ok(store.list_consistent_positions().await?.is_empty())
    }

    /// Writes the snapshot and its WAL to the archive of `target`, whose pages are restored.
    pub async fn upload(mut self, target: &ClusterConfig) -> Result<()> {
        let marker = Contents::from_bytes(&[])?;
        self.snapshot.user_files.insert(INHERITED_SUBSCRIPTIONS_PATH.to_owned(), marker);
        let (store, position) = (MetadataStore::open(target).await?, target.start_position);
        let redo_start = self.snapshot.redo_start;
        let segment_start = self.snapshot.identity.get_segment_start(redo_start);
        let mut log = LogReader::new(None, &self.source, segment_start);
        let prefix = log.read_range(redo_start).await?;
        let wal_start = if prefix.is_some() { segment_start } else { redo_start };
        store.delete_detached_initial_wal(wal_start).await?;
        if let Some(prefix) = prefix {
            store.store_initial_wal(segment_start, prefix.into()).await?;
        }
        self.upload_wal(&store, position).await?;
        store.delete_inherited_objects().await?;
        let objects = LocalObjects { directory: self.chunk_directory.path().to_owned() };
        objects.upload_chunks(&store, &self.snapshot.list_file_sets()).await?;
        store.record_restore().await?;
        store.publish_initial_snapshot(self.snapshot).await
    }

    /// Writes the WAL from the snapshot to `end`. Batches of whole records share an object, and each
    /// part of a large record keeps its own.
    async fn upload_wal(&self, store: &MetadataStore, end: Position) -> Result<()> {
        let mut log =
            LogReader::new(None, &self.source, self.snapshot.redo_start).with_read_ahead(end);
        let (mut object_start, mut object) = (self.snapshot.redo_start, Vec::new());
        let (mut starts_at_record, mut is_joinable) = (true, true);
        while let Some((start, wal)) = log.read_records_until(end, self.snapshot.identity).await? {
            let ends_at_record = log.get_record_end() == start + wal.len() as u64;
            let has_whole_records = starts_at_record && ends_at_record;
            let can_join =
                is_joinable && has_whole_records && object.len() + wal.len() <= MAX_JOINED_BYTES;
            if !can_join && !object.is_empty() {
                store.store_initial_wal(object_start, std::mem::take(&mut object).into()).await?;
                object_start = start;
            }
            object.extend_from_slice(&wal);
            (starts_at_record, is_joinable) = (ends_at_record, has_whole_records);
        }
        if !object.is_empty() {
            store.store_initial_wal(object_start, object.into()).await?;
        }
        Ok(())
    }
}

/// Creates a temporary directory for the database's files, which may hold its keys.
fn create_private_directory() -> std::io::Result<TempDir> {
    let parent = std::env::temp_dir().canonicalize()?;
    tempfile::Builder::new().permissions(Permissions::from_mode(0o700)).tempdir_in(parent)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_other_account_reads_the_copied_files() -> std::io::Result<()> {
        let directory = create_private_directory()?;
        assert_eq!(directory.path().metadata()?.permissions().mode() & 0o777, 0o700);
        Ok(())
    }
}
