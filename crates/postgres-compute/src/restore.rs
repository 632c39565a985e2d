//! PostgreSQL's part of a point-in-time restore: a metadata snapshot and the WAL that follows it.

use surgepage_format::Position;
use surgepage_postgres::Lsn;
use surgepage_protocol::config::ClusterConfig;

use crate::error::{Result, refuse};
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

    /// Writes the snapshot and its WAL to the archive of `target`, whose pages are restored.
    pub async fn upload(self, target: &ClusterConfig) -> Result<()> {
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
        store.publish_snapshot(self.snapshot, position).await
    }
}
