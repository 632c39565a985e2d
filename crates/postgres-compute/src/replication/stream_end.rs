//! Ends a stream, so that a compute node may become the primary.
//!
//! The WAL cannot show that it is the server's last, and has neither unlogged tables nor
//! configuration. Both come from the stopped server's data directory.

use std::path::Path;

use surgepage_client::{Client, Writer};
use surgepage_config::ClusterConfig;
use surgepage_format::Position;
use surgepage_postgres::{Lsn, RelationFile};

use super::stream::load_stock_snapshot;
use crate::control_file::ControlFile;
use crate::error::{Result, WithPath, refuse};
use crate::import::SourceDirectory;
use crate::log_reader::LogReader;
use crate::shipper::close_writer;
use crate::snapshot::{
    FileKind, FileSet, MetadataStore, ShutdownFiles, Snapshot, StreamEnd, list_files,
};
use crate::wal_directory::WalDirectory;
use crate::xlog_record::WalSummary;

/// Returns whether `data_directory` is readable, and has shut down cleanly.
pub fn is_server_stopped(data_directory: &Path) -> bool {
    ControlFile::read(data_directory).is_ok_and(|file| file.is_shut_down())
}

/// Proves that the log ends with the shutdown of the server in `data_directory`, and archives what
/// its WAL lacks. Without a directory, accepts the loss of both, and fences the stream.
/// Only an end that `is_requested` by an operator allows an automatic takeover.
/// Returns the end of the log.
pub async fn end_stream(
    config: &ClusterConfig,
    data_directory: Option<&Path>,
    is_requested: bool,
) -> Result<Position> {
    let (store, client) = (MetadataStore::open(config).await?, Client::new(config)?);
    let store = store.follow_log(&client).await?;
    let mut position = client.get_saved_position().await?;
    let snapshot = load_stock_snapshot(&store, position).await?;
    let data_directory =
        data_directory.map(|path| path.canonicalize().with_path(path)).transpose()?;
    if let Some(path) = &data_directory {
        let source = SourceDirectory::open(path)?;
        let summary = check_shutdown(&client, &store, &snapshot, &source, position).await?;
        source.check_configuration_files()?;
        source.check_tablespaces()?;
        // The database is down meanwhile.
        source.check_relation_files(false)?;
        let snapshot = capture_snapshot(&store, &source, &summary, position).await?;
        source.check_unchanged()?;
        let writer = fence_stalled_nodes(&client, position).await?;
        // Their states have an older snapshot's configuration, which would override this one's.
        let result = store.clear_log_record(writer.get_id()).await;
        close_writer(&writer).await;
        result?;
        store.delete_states_before(writer.get_id().0).await?;
        store.publish_snapshot(snapshot, position).await?;
    } else {
        // A stream that still runs would move the end.
        let writer = client.open_exclusive_writer().await?;
        close_writer(&writer).await;
        position = writer.get_initial_log_end();
    }
    store.store_stream_end(Some(StreamEnd { position, data_directory })).await?;
    if is_requested {
        store.record_requested_stream_end(position).await?;
    }
    Ok(position)
}

/// Fences the compute nodes that have taken over at `log_end` and have written no WAL yet. One that
/// continued would run without its durable state. Fails if the log no longer ends there.
async fn fence_stalled_nodes(client: &Client, log_end: Position) -> Result<Writer> {
    // The first check spares a primary that has opened meanwhile.
    if client.get_saved_position().await? == log_end {
        let writer = client.open_exclusive_writer().await?;
        if writer.get_initial_log_end() == log_end {
            return Ok(writer);
        }
        close_writer(&writer).await;
    }
    refuse!(
        "a compute node or a stream has written the log past LSN {} since the command began",
        Lsn(log_end)
    )
}

/// Fails unless the log's last record is the shutdown checkpoint of `source`.
async fn check_shutdown(
    client: &Client,
    store: &MetadataStore,
    snapshot: &Snapshot,
    SourceDirectory { path, control_file, .. }: &SourceDirectory,
    log_end: Position,
) -> Result<WalSummary> {
    let (checkpoint, name) = (control_file.get_checkpoint(), path.display());
    if control_file.get_identity() != snapshot.identity {
        refuse!("{name} has another system id or timeline than the cluster");
    }
    if !control_file.is_shut_down() {
        refuse!("the server in {name} is running or has crashed: shut it down cleanly");
    }
    if checkpoint >= log_end {
        refuse!(
            "the server in {name} shut down at LSN {}, but the log ends at {}: start the server and \
             the stream, and shut the server down again",
            Lsn(checkpoint),
            Lsn(log_end)
        );
    }
    let mut summary = WalSummary::new(&store.read_control_file(&snapshot.files).await?);
    let mut log = LogReader::new(Some(client), store, snapshot.redo_start);
    let mut last_batch = bytes::Bytes::new();
    while let Some((start, wal)) = log.read_records_until(log_end, snapshot.identity).await? {
        summary.add_batch(start, &wal);
        last_batch = wal;
    }
    summary.check_completeness()?;
    if summary.final_shutdown == Some(checkpoint) {
        let mut record = vec![0; log_end.bytes_since(checkpoint) as usize];
        WalDirectory::open_for_reading(path, snapshot.identity).read_at(checkpoint, &mut record)?;
        if last_batch.ends_with(&record) {
            return Ok(summary);
        }
    }
    refuse!("the log does not end with the shutdown of {name}, at LSN {}", Lsn(checkpoint))
}

async fn capture_snapshot(
    store: &MetadataStore,
    SourceDirectory { path, control_file, files }: &SourceDirectory,
    summary: &WalSummary,
    log_end: Position,
) -> Result<Snapshot> {
    let (mut files, no_files) = (files.clone(), FileSet::new());
    files.retain(|file| {
        RelationFile::parse_path(&file.path).is_none_or(|(file, _)| {
            !summary.abandoned_copies.contains(&(file.database, file.tablespace))
        })
    });
    let mut shutdown =
        ShutdownFiles::capture(store, path, control_file.clone(), log_end, true).await?;
    shutdown.add_brin_indexes(store, path, &files).await?;
    store.publish_free_space_maps(path, files.clone(), &no_files).await?;
    let mut snapshot =
        Snapshot::capture(store, path, control_file.clone(), files, &no_files).await?;
    snapshot.shutdown = Some(shutdown);
    let user_files = list_files(path, FileKind::User, true)?;
    snapshot.user_files = store.upload_files(path, &user_files, &no_files).await?;
    Ok(snapshot)
}
