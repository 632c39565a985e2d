//! Publishes a metadata snapshot after each of a primary's checkpoints and configuration changes.
//!
//! A snapshot is published only after all WAL that was inserted during its copy is saved. It then
//! holds no trace of WAL that a crash or a fence could still discard.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use surgepage_postgres::Lsn;

use super::NodeContext;
use crate::control_file::ControlFile;
use crate::error::Result;
use crate::snapshot::{FileSet, ListedFile, Snapshot, list_files};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
const RETRY_DELAY: Duration = Duration::from_secs(1);
/// Copying the free space maps takes at most one part in this many of the time.
const FREE_SPACE_PAUSE_FACTOR: u32 = 100;

pub async fn publish_checkpoints(context: Arc<NodeContext>) -> Result<()> {
    let mut published_version = None;
    let mut next_free_space_time = Instant::now();
    loop {
        tokio::time::sleep(POLL_INTERVAL).await;
        // A read that overlaps PostgreSQL's write fails its CRC.
        let Ok(control_file) = ControlFile::read(&context.data_directory) else { continue };
        let checkpoint = control_file.get_checkpoint();
        let is_primary =
            context.flusher.get_saved_position().is_some() && control_file.is_in_production();
        let version =
            is_primary.then(|| (checkpoint, find_config_change_time(&context.data_directory)));
        if !is_primary || version == published_version {
            continue;
        }
        let mut result = publish_running_snapshot(&context, control_file).await;
        // At the first checkpoint, the previous maps may still be on their way in.
        if result.is_ok() && published_version.is_some() && next_free_space_time <= Instant::now() {
            let start_time = Instant::now();
            result = publish_free_space_maps(&context).await;
            next_free_space_time = start_time + start_time.elapsed() * FREE_SPACE_PAUSE_FACTOR;
        }
        match result {
            Ok(()) => {
                tracing::info!(checkpoint = %Lsn(checkpoint), "published a metadata snapshot");
                published_version = version;
            }
            Err(error) => {
                tracing::warn!(%error, "cannot publish a metadata snapshot; new nodes replay more WAL");
                tokio::time::sleep(RETRY_DELAY).await;
            }
        }
    }
}

fn find_config_change_time(data_directory: &Path) -> Option<SystemTime> {
    let names = ["postgresql.conf", "postgresql.auto.conf", "pg_hba.conf", "pg_ident.conf"];
    names.iter().filter_map(|name| data_directory.join(name).metadata().ok()?.modified().ok()).max()
}

/// Publishes the last snapshot of a primary that has shut down cleanly.
pub async fn publish_shutdown_checkpoint(context: &NodeContext) -> Result<()> {
    let Some(saved) = context.flusher.get_saved_position() else { return Ok(()) };
    let control_file = ControlFile::read(&context.data_directory)?;
    if control_file.is_shut_down() {
        let snapshot =
            copy_files(context, |path, files| Snapshot::capture(path, control_file, files)).await?;
        context.store.publish_snapshot(snapshot, saved).await?;
        publish_free_space_maps(context).await?;
    }
    Ok(())
}

async fn publish_running_snapshot(context: &NodeContext, control_file: ControlFile) -> Result<()> {
    let snapshot =
        copy_files(context, |path, files| Snapshot::capture(path, control_file, files)).await?;
    // The flush that precedes the second heartbeat from now starts after the copy.
    let mut heartbeats = context.heartbeat.subscribe();
    let expected_count = heartbeats.borrow().count + 2;
    heartbeats
        .wait_for(|heartbeat| heartbeat.count >= expected_count)
        .await
        .map_err(io::Error::other)?;
    let saved = context.flusher.get_saved_position().expect("the node is the primary");
    context.store.publish_snapshot(snapshot, saved).await
}

async fn publish_free_space_maps(context: &NodeContext) -> Result<()> {
    let maps = copy_files(context, FileSet::copy_free_space_maps).await?;
    context.store.store_free_space_maps(maps).await
}

/// Lists the data directory and runs `copy` on it, on a blocking thread.
async fn copy_files<T: Send + 'static>(
    context: &NodeContext,
    copy: impl FnOnce(&Path, &[ListedFile]) -> Result<T> + Send + 'static,
) -> Result<T> {
    let path = context.data_directory.clone();
    let task = tokio::task::spawn_blocking(move || copy(&path, &list_files(&path, false)?));
    task.await.map_err(io::Error::from)?
}
