//! PostgreSQL's part of a point-in-time restore: a metadata snapshot and the WAL that follows it.

use surgepage_archive::ArchiveError;
use surgepage_config::ClusterConfig;
use surgepage_format::Position;
use surgepage_postgres::{Lsn, WalCutter};

use crate::error::{ComputeError, Result, refuse};
use crate::log_reader::LogReader;
use crate::snapshot::{MetadataStore, Snapshot};

/// What a compute node needs to start on a restored cluster.
pub struct RestoredDatabase {
    source: MetadataStore,
    snapshot: Snapshot,
}

impl RestoredDatabase {
    /// Finds the snapshot for the archived `position`, which must be the end of a WAL record.
    /// Returns `None` if `source` has another record format.
    pub async fn prepare(source: &ClusterConfig, position: Position) -> Result<Option<Self>> {
        if source.record_format != "postgres" {
            return Ok(None);
        }
        let source = MetadataStore::open(source).await?;
        let snapshot = source.load_snapshot(position).await?;
        let mut log = LogReader::new(None, &source, snapshot.redo_start);
        while log.read_records_until(position, snapshot.identity).await?.is_some() {}
        let end = log.get_record_end();
        if end != position {
            refuse!("position {position} is inside a WAL record: use {end} (LSN {})", Lsn(end));
        }
        Ok(Some(Self { source, snapshot }))
    }

    /// Returns the first position from `start` on that [`Self::prepare`] accepts, if it is archived.
    pub async fn find_oldest_position(
        source: &ClusterConfig,
        start: Position,
    ) -> Result<Option<Position>> {
        if source.record_format != "postgres" {
            return Ok(Some(start));
        }
        let source = MetadataStore::open(source).await?;
        let Some(oldest) = source.find_oldest_position().await? else { return Ok(None) };
        let start = start.max(oldest);
        let snapshot = source.load_snapshot(start).await?;
        let mut log = LogReader::new(None, &source, snapshot.redo_start);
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

    /// Writes the snapshot and its WAL to the archive of `target`, whose pages are restored.
    pub async fn upload(mut self, target: &ClusterConfig) -> Result<()> {
        let (store, position) = (MetadataStore::open(target).await?, target.start_position);
        let redo_start = self.snapshot.redo_start;
        let segment_start = self.snapshot.identity.get_segment_start(redo_start);
        let mut log = LogReader::new(None, &self.source, segment_start);
        if let Some(prefix) = log.read_range(redo_start).await? {
            store.store_initial_wal(segment_start, prefix.into()).await?;
        }
        let mut log = LogReader::new(None, &self.source, redo_start);
        while let Some((start, wal)) =
            log.read_records_until(position, self.snapshot.identity).await?
        {
            store.store_initial_wal(start, wal).await?;
        }
        store.delete_inherited_objects().await?;
        self.snapshot.copy_to_cluster(&self.source, &store).await?;
        store.publish_initial_snapshot(self.snapshot).await
    }
}
