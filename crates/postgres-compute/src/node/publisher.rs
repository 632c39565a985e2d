//! Publishes a metadata snapshot after each of a primary's checkpoints and configuration changes.
//!
//! A snapshot is published only after all WAL that was inserted during its copy is saved. It then
//! holds no trace of WAL that a crash or a fence could still discard.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use surgepage_archive::ArchiveError;
use surgepage_format::Position;
use surgepage_postgres::Lsn;
use uuid::Uuid;

use super::archive_watcher::watch_archive;
use super::promotion_check::has_unlogged_relation;
use super::{NodeContext, durable_files, state_log};
use crate::control_file::ControlFile;
use crate::error::{Result, refuse};
use crate::snapshot::{
    ChunkReferences, FileKind, FileSet, MetadataStore, ShutdownFiles, Snapshot, is_damage,
    list_node_files,
};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
const RETRY_DELAY: Duration = Duration::from_secs(1);
/// How long a switchover without unlogged relations waits for any answer of the archive.
const SWITCHOVER_ARCHIVE_TIMEOUT: Duration = Duration::from_secs(3);
/// Copying the free space maps takes at most one part in this many of the time.
const FREE_SPACE_PAUSE_FACTOR: u32 = 100;

/// What the next snapshot can reuse.
#[derive(Default)]
pub struct Publisher {
    previous_files: FileSet,
    /// Whether `previous_files` are those of the snapshot from which the node started.
    has_inherited_files: bool,
    free_space_maps: FileSet,
    chunk_references: ChunkReferences,
    /// The archive that the other fields describe.
    archive_id: Uuid,
}

pub async fn publish_checkpoints(context: Arc<NodeContext>) -> Result<()> {
    let mut publisher = context.publisher.lock().await;
    let mut published_version = None;
    let mut next_free_space_time = Instant::now();
    loop {
        tokio::time::sleep(POLL_INTERVAL).await;
        let completed_redo_start = context.file_inventory.find_completed_redo_start().await?;
        // A read that overlaps PostgreSQL's write fails its CRC.
        let Ok(control_file) = ControlFile::read(&context.data_directory) else { continue };
        let checkpoint = control_file.get_checkpoint();
        let is_primary =
            context.flusher.get_saved_position().is_some() && control_file.is_in_production();
        let configuration_version = context.durable_files.get_configuration_version();
        let version = Some((checkpoint, configuration_version, context.store.find_archive_id()));
        // No replay would remove the dropped relations that the checkpoint is still removing.
        let is_complete = completed_redo_start >= control_file.get_redo_start();
        if !is_primary || !is_complete || version == published_version {
            continue;
        }
        if let Err(error) = publisher.publish_running_snapshot(&context, control_file).await {
            tracing::warn!(%error, "cannot publish a metadata snapshot; new nodes replay more WAL");
            context.directory_owner.handle_denied_access(&error).await;
            tokio::time::sleep(RETRY_DELAY).await;
            continue;
        }
        // At the first checkpoint, the previous maps may still be on their way in.
        if published_version.is_some() && next_free_space_time <= Instant::now() {
            let start_time = Instant::now();
            publisher.publish_free_space_maps(&context).await;
            next_free_space_time = start_time + start_time.elapsed() * FREE_SPACE_PAUSE_FACTOR;
        }
        if let Err(error) = publisher.delete_unneeded_objects(&context).await {
            tracing::warn!(%error, "cannot delete old metadata snapshots");
        }
        tracing::info!(checkpoint = %Lsn(checkpoint), "published a metadata snapshot");
        published_version = version;
    }
}

/// Publishes the last snapshot of a primary that has shut down cleanly. It holds the only copy of
/// unlogged tables, so an archive outage or an unreadable file is waited out.
pub async fn publish_shutdown_checkpoint(context: &Arc<NodeContext>) -> Result<()> {
    // The node's tasks have ended, but the outage may end with a new archive.
    tokio::select! {
        result = retry_shutdown_snapshot(context) => result,
        result = watch_archive(context.clone()) => result,
        () = wait_for_blocked_switchover(context) => {
            tracing::warn!("the archive does not answer, so the switchover continues without a snapshot");
            Ok(())
        }
    }
}

/// Returns once an archive outage delays a switchover that has no unlogged relation to keep.
async fn wait_for_blocked_switchover(context: &NodeContext) {
    let probe_archive =
        async || -> Result<()> { Ok(context.store.get_archive().await?.check_identity().await?) };
    let wait_for_archive = async || {
        while probe_archive().await.is_err() {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    };
    loop {
        tokio::time::sleep(POLL_INTERVAL).await;
        if context.member.is_shutdown_requested()
            && tokio::time::timeout(SWITCHOVER_ARCHIVE_TIMEOUT, wait_for_archive()).await.is_err()
            && matches!(has_unlogged_relation(context).await, Ok(false))
        {
            return;
        }
    }
}

async fn retry_shutdown_snapshot(context: &NodeContext) -> Result<()> {
    let Some(saved) = context.flusher.get_saved_position() else { return Ok(()) };
    let control_file = ControlFile::read(&context.data_directory)?;
    if !control_file.is_shut_down() {
        return Ok(());
    }
    let mut publisher = context.publisher.lock().await;
    loop {
        match publisher.publish_shutdown_snapshot(context, control_file.clone(), saved).await {
            Err(crate::ComputeError::Archive(error)) => tracing::warn!(
                %error,
                "cannot archive the shutdown; retrying. Another signal ends the node as a crash would"
            ),
            Err(crate::ComputeError::Client(error)) if error.is_retryable() => tracing::warn!(
                %error,
                "cannot record the shutdown; retrying. Another signal ends the node as a crash would"
            ),
            Err(error) if context.directory_owner.handle_denied_access(&error).await => {
                tracing::warn!(
                    %error,
                    "cannot archive the shutdown until PostgreSQL's account can access the file; \
                     retrying. Another signal ends the node as a crash would"
                )
            }
            result => break result?,
        }
        tokio::time::sleep(RETRY_DELAY).await;
    }
    publisher.publish_free_space_maps(context).await;
    Ok(())
}

/// Runs after a takeover if the WAL ends with the shutdown `checkpoint`, whose files the node lacks.
/// Returns whether the archive has them, so that a new start gets them. Fails if they are lost.
pub async fn record_last_shutdown(
    context: &NodeContext,
    checkpoint: Range<Position>,
) -> Result<bool> {
    let (store, consistent) = (&context.store, checkpoint.end);
    match store.check_shutdown_manifest(checkpoint).await {
        Ok(Some((name, snapshot))) => {
            let description = store.describe_snapshot(name, &snapshot, consistent).await?;
            state_log::commit_snapshot(context, description).await.map(|()| true)
        }
        Err(error) if is_damage(&error) => ShutdownFiles::refuse_start(error).map(|()| false),
        result => result.map(|_| false),
    }
}

impl Publisher {
    /// Takes the `restored_files` of the snapshot from which the node started.
    pub async fn new(store: &MetadataStore, restored_files: &FileSet) -> Result<Self> {
        let archive_id = match store.read_complete_record().await? {
            Some(record) => store.find_archive_id().unwrap_or(record.snapshots[0].1.archive_id),
            None => store.get_archive().await?.get_id(),
        };
        Ok(Self {
            archive_id,
            previous_files: select_reusable_files(restored_files),
            has_inherited_files: true,
            ..Self::default()
        })
    }

    async fn publish_running_snapshot(
        &mut self,
        context: &NodeContext,
        control_file: ControlFile,
    ) -> Result<()> {
        let snapshot = self.capture_snapshot(context, control_file).await?;
        // The flush that precedes the second heartbeat from now starts after the copy.
        let mut heartbeats = context.heartbeat.subscribe();
        let expected_count = heartbeats.borrow().count + 2;
        heartbeats
            .wait_for(|heartbeat| heartbeat.count >= expected_count)
            .await
            .map_err(io::Error::other)?;
        let saved = context.flusher.get_saved_position().expect("the node is the primary");
        self.store_snapshot(context, snapshot, saved).await
    }

    async fn publish_shutdown_snapshot(
        &mut self,
        context: &NodeContext,
        control_file: ControlFile,
        saved: Position,
    ) -> Result<()> {
        let NodeContext { store, data_directory, .. } = context;
        // The log may stop while the files are uploaded.
        store.find_origin(saved).await?;
        let mut snapshot = self.capture_snapshot(context, control_file.clone()).await?;
        snapshot.shutdown =
            Some(ShutdownFiles::capture(store, data_directory, control_file, saved, false).await?);
        self.store_snapshot(context, snapshot, saved).await
    }

    async fn store_snapshot(
        &self,
        context: &NodeContext,
        snapshot: Snapshot,
        consistent: Position,
    ) -> Result<()> {
        let archive = context.store.get_archive().await?;
        archive.check_identity().await?;
        if archive.get_id() != self.archive_id {
            let reason = "the archive was replaced while the snapshot's chunks were uploaded";
            return Err(ArchiveError::Invalid(reason.to_owned()).into());
        }
        let name = context.store.publish_snapshot(snapshot.clone(), consistent).await?;
        let description = context.store.describe_snapshot(name, &snapshot, consistent).await?;
        state_log::commit_snapshot(context, description).await?;
        context.metadata_backup.save_snapshot(&snapshot, consistent).await
    }

    /// Prepares the first snapshot in an archive that has replaced the previous one.
    async fn adopt_new_archive(&mut self, context: &NodeContext) -> Result<()> {
        let archive_id = context.store.get_archive().await?.get_id();
        if archive_id != self.archive_id {
            // The new archive has no registration yet that would fence this node.
            if !context.flusher.confirm_sole_writer(&context.client).await? {
                refuse!("the writer is fenced: another primary has written the log");
            }
            context.store.record_epoch(&context.client).await?;
            context.metadata_backup.publish_wal_and_state().await?;
            context.store.pin_snapshot_wal(context.store.log_start).await?;
            *self = Self { archive_id, ..Self::default() };
        }
        Ok(())
    }

    async fn capture_snapshot(
        &mut self,
        context: &NodeContext,
        control_file: ControlFile,
    ) -> Result<Snapshot> {
        let NodeContext { store, data_directory, .. } = context;
        // The first upload confirms that this is the archive of the log replicas.
        state_log::upload_saved_state(context).await?;
        self.adopt_new_archive(context).await?;
        if self.has_inherited_files {
            // The previous primary may still be deleting the chunks of older snapshots.
            let newest_files = store.load_snapshot(Position::MAX).await?.files;
            self.previous_files.retain(|path, contents| {
                newest_files
                    .get(path)
                    .is_some_and(|file| file.get_pieces() == contents.get_pieces())
            });
            self.has_inherited_files = false;
        }
        store.retain_complete_files(&mut self.previous_files).await?;
        pause_for_test(context).await;
        let files = list_node_files(data_directory, FileKind::Database).await?;
        let mut snapshot =
            Snapshot::capture(store, data_directory, control_file, files, &self.previous_files)
                .await?;
        context.file_inventory.check_files(|_| true).await?;
        self.previous_files = select_reusable_files(&snapshot.files);
        durable_files::save_all_files(context, &mut snapshot).await?;
        Ok(snapshot)
    }

    async fn publish_free_space_maps(&mut self, context: &NodeContext) {
        let NodeContext { store, data_directory, .. } = context;
        let mut previous_maps = std::mem::take(&mut self.free_space_maps);
        let publish_maps = async {
            store.retain_complete_files(&mut previous_maps).await?;
            let files = list_node_files(data_directory, FileKind::Database).await?;
            store.publish_free_space_maps(data_directory, files, &previous_maps).await
        };
        match publish_maps.await {
            Ok(maps) => self.free_space_maps = maps,
            Err(error) => tracing::warn!(%error, "cannot archive the free space maps"),
        }
    }

    async fn delete_unneeded_objects(&mut self, context: &NodeContext) -> Result<()> {
        let protected = durable_files::list_protected_chunks(context).await?;
        let wal_start = context
            .store
            .delete_unneeded_objects(&mut self.chunk_references, Some(protected), context.identity)
            .await?;
        context.snapshot_wal_start.send_replace(Some(wal_start));
        context.store.pin_snapshot_wal(wal_start).await
    }
}

fn select_reusable_files(files: &FileSet) -> FileSet {
    let files = files.iter().filter(|(_, contents)| !contents.get_pieces().is_empty());
    files.map(|(path, contents)| (path.clone(), contents.clone())).collect()
}

/// Lets a test run further checkpoints during a snapshot, as a slow archive does.
async fn pause_for_test(context: &NodeContext) {
    let path = context.data_directory.join("surgepage/pause-snapshot");
    if context.client.get_config().enable_test_features && path.exists() {
        tracing::info!("pausing the snapshot");
        while path.exists() {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
}
