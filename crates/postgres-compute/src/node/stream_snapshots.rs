//! Lets a read node publish metadata snapshots while a stock primary streams, at its restartpoints.
//!
//! Without them, every start replays all WAL since the import, and so the archive must keep it. Any
//! number of read nodes may publish: a snapshot shares only the import's user files with the others.

use std::fs;
use std::sync::Arc;
use std::time::Duration;

use surgepage_postgres::Lsn;
use surgepage_postgres_preload::message::REPAIR_START_PATH;

use super::NodeContext;
use super::promotion_check::check_databases;
use crate::control_file::ControlFile;
use crate::error::{Result, WithPath};
use crate::snapshot::{ChunkReferences, Contents, FileKind, FileSet, Snapshot, list_node_files};

const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Runs on a read node that has started from a stock server's snapshot.
pub async fn publish_restartpoints(context: Arc<NodeContext>) -> Result<()> {
    let (mut references, mut handled_redo_start) = (ChunkReferences::default(), None);
    // The stream refuses a snapshot with another timeline than the stock server's.
    while context.store.timeline.get().is_none() && context.flusher.get_saved_position().is_none() {
        tokio::time::sleep(POLL_INTERVAL).await;
        // A read that overlaps PostgreSQL's write fails its CRC.
        let Ok(control_file) = ControlFile::read(&context.data_directory) else { continue };
        let redo_start = control_file.get_redo_start();
        // The snapshot of a shutdown checkpoint could hide the one of `end-stream`.
        if handled_redo_start.replace(redo_start) == Some(redo_start)
            || control_file.get_checkpoint() == redo_start
        {
            continue;
        }
        match publish_snapshot(&context, control_file, &mut references).await {
            Ok(true) => {}
            Ok(false) => break,
            Err(error) => tracing::warn!(%error, "cannot publish a snapshot of the stream"),
        }
    }
    Ok(())
}

/// Publishes a snapshot if one is due. Returns false once a compute node has been the primary.
async fn publish_snapshot(
    context: &NodeContext,
    control_file: ControlFile,
    references: &mut ChunkReferences,
) -> Result<bool> {
    let NodeContext { store, client, data_directory, .. } = context;
    let newest = store.load_snapshot(client.get_saved_position().await?).await?;
    if store.is_compute_snapshot(&newest) {
        return Ok(false);
    }
    let archive_config = client.get_config().archive.as_ref();
    let min_distance = archive_config.map_or(0, |archive| archive.min_snapshot_distance.as_u64());
    let (checkpoint, redo_start) = (control_file.get_checkpoint(), control_file.get_redo_start());
    if redo_start.bytes_since(newest.redo_start) <= min_distance || !store.is_stream_open().await? {
        return Ok(true);
    }
    // Only the WAL before the snapshot would show that a database was copied without WAL.
    check_databases(data_directory)?;
    context.slru_history.restore_before_takeover().await?;
    let files = list_node_files(data_directory, FileKind::Database).await?;
    let mut snapshot =
        Snapshot::capture(store, data_directory, control_file, files, &FileSet::new()).await?;
    context.file_inventory.check_files(|_| true).await?;
    check_databases(data_directory)?;
    let path = data_directory.join(REPAIR_START_PATH);
    let repair_start = Contents::from_bytes(&fs::read(&path).with_path(&path)?)?;
    snapshot.files.insert(REPAIR_START_PATH.to_owned(), repair_start);
    snapshot.user_files = newest.user_files;
    // Replay cannot have passed this position, and no compute node has written before it.
    let consistent = client.get_saved_position().await?;
    if store.is_stream_open().await? {
        store.publish_snapshot(snapshot, consistent).await?;
        let wal_start = store.delete_unneeded_objects(references, None, context.identity).await?;
        store.pin_snapshot_wal(wal_start).await?;
        tracing::info!(checkpoint = %Lsn(checkpoint), "published a metadata snapshot");
    }
    Ok(true)
}
