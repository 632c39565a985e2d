//! Keeps the primary's [`LocalCopy`] current, and gives it to an archive that lacks the database.
//!
//! A local failure, such as a full disk, stops no statement and no snapshot: the archive has the
//! data, and the next snapshot repairs the copy.

use std::fs::File;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use surgepage_archive::{ArchiveError, Batch};
use surgepage_client::Client;
use surgepage_format::Position;
use surgepage_postgres::{Lsn, WalCutter, WalIdentity};
use surgepage_postgres_preload::message::ServerPhase;
use surgepage_protocol::Epoch;
use surgepage_protocol::control::holders::{ListWriters, WriterMode};
use tokio::sync::watch;

use super::NodeContext;
use super::directory::NodeDirectory;
use super::earlier_epoch::{EarlierCopy, get_copy_path, get_primary_marker_path};
use crate::error::{ComputeError, Result, WithPath, refuse};
use crate::log_reader::{LogReader, is_missing_wal};
use crate::snapshot::{DurableState, LocalCopy, LocalState, MetadataStore, Snapshot, StateVersion};
use crate::wal_directory::WalDirectory;

const COPY_INTERVAL: Duration = Duration::from_millis(500);
const RETRY_DELAY: Duration = Duration::from_secs(5);
/// After this long, a start continues without the archive.
const ARCHIVE_OPEN_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_FILE_BYTES: u64 = 16 << 20;

pub struct MetadataBackup {
    client: Client,
    store: MetadataStore,
    epoch: Epoch,
    copy: LocalCopy,
    /// Where recovery from the copy's snapshot starts, once the node has begun to take over.
    redo_start: watch::Sender<Option<Position>>,
    /// Whether the primary has once copied all the WAL that it retains, or cannot.
    has_retained_wal: watch::Sender<bool>,
}

impl MetadataBackup {
    /// Opens the copy of this cluster and epoch. Another epoch's WAL may be of another history.
    pub async fn open(client: &Client, store: &MetadataStore, directory: &Path) -> Result<Self> {
        let epoch = client.get_lineage().await?.get_epoch();
        let copy = LocalCopy::open(&get_copy_path(client, directory, epoch)).await?;
        let (client, store) = (client.clone(), store.clone());
        let (redo_start, has_retained_wal) = Default::default();
        Ok(Self { client, store, epoch, copy, redo_start, has_retained_wal })
    }

    /// Publishes the log replicas' copy, or else this one, if the archive has no snapshot.
    /// `directory` must still have the previous run's data directory.
    pub async fn populate_empty_archive(
        &self,
        directory: &NodeDirectory,
        accepts_outdated_copy: bool,
    ) -> Result<()> {
        let Self { client, store, copy, .. } = self;
        let record = store.read_log_record().await?;
        if let Some(record) = record.as_ref().filter(|record| record.is_complete()) {
            let _ = tokio::time::timeout(ARCHIVE_OPEN_TIMEOUT, store.get_archive()).await;
            if store.find_archive_id().is_none_or(|id| id == record.snapshots[0].1.archive_id) {
                return Ok(());
            }
        }
        if !store.list_consistent_positions().await?.is_empty() {
            return Ok(());
        }
        if let Some(record) = &record {
            // Only this copy has the old WAL of slots, and large unlogged tables.
            let archive_start = store.get_archive().await?.read_log_start().await?;
            tolerate_local_failure(
                copy.wal.lock().await.publish_before(store, archive_start).await,
            )?;
            tolerate_local_failure(copy.publish_shutdown_chunks(store).await)?;
            if store.publish_replica_copies(record).await? {
                return Ok(());
            }
        }
        let earlier = match (copy.read_snapshot().await?, copy.read_state().await?) {
            (Some(_), Some(_)) => None,
            _ => EarlierCopy::find(client, &directory.path).await?,
        };
        let source = earlier.as_ref().map_or(copy, |earlier| &earlier.copy);
        let (Some(mut local), Some(LocalState { version, mut state })) =
            (source.read_snapshot().await?, source.read_state().await?)
        else {
            return store.restore_mirrored_import(client, accepts_outdated_copy).await;
        };
        let Snapshot { identity, redo_start, .. } = local.snapshot;
        let is_current = match &earlier {
            Some(earlier) => earlier.is_current(client, store, &directory.data_directory).await?,
            None => self.is_copy_current(redo_start).await?,
        };
        if !is_current && !accepts_outdated_copy {
            refuse!(
                "the archive has no metadata snapshot, and {} may be older than the last \
                     primary's: start a primary in that one's directory. If that is lost, \
                     --accept-outdated-metadata keeps every commit, but drops the replication \
                     slots and applies this directory's configuration",
                source.directory.display()
            );
        }
        // Consumers of the slots may have read WAL that a forced recovery has lost.
        if !is_current || earlier.is_some() {
            state.replication_files.clear();
            copy.set_writer_id(None).await?;
        }
        copy.save_lineage(client.get_lineage().await?).await?;
        if let Some(EarlierCopy { shared_end, .. }) = earlier {
            copy.wal.lock().await.add_prefix(&*source.wal.lock().await, shared_end).await?;
            state.saved_position = state.saved_position.min(shared_end);
        }
        let archive_start = store.get_archive().await?.read_log_start().await?;
        match self.copy_wal(redo_start..archive_start).await {
            Err(error) if is_expired(&error) && is_current => {
                self.copy_unsynced_wal(
                    &directory.data_directory,
                    identity,
                    redo_start..archive_start,
                )
                .await?;
            }
            result => result?,
        }
        copy.wal.lock().await.publish_before(store, archive_start).await?;
        local.snapshot.state_version = local.snapshot.state_version.min(Some(version));
        // An entry before an earlier primary's snapshot would mark that one as orphaned.
        let position = state.saved_position.max(local.consistent);
        let user_files = state.user_files.clone();
        source.publish_state(store, LocalState { version, state }).await?;
        store.record_user_files(position, version, user_files).await?;
        // The snapshot goes last, so that an interrupted call is repeated.
        source.publish_snapshot(store, local).await?;
        tracing::info!(directory = %source.directory.display(), "gave the archive its metadata");
        Ok(())
    }

    /// Returns whether no other primary has opened since the one that wrote the copy.
    async fn is_copy_current(&self, redo_start: Position) -> Result<bool> {
        let Some(writer_id) = self.copy.read_writer_id().await? else { return Ok(false) };
        let writers = self.client.call_leader(&ListWriters {}).await?;
        if let Some(writer) = writers.iter().find(|writer| writer.mode == WriterMode::Exclusive)
            && writer.id.0 == writer_id
        {
            return Ok(true);
        }
        // A primary saves WAL before it opens.
        let log_end = self.client.get_saved_position().await?;
        Ok(self.copy.wal.lock().await.find_gap(redo_start..log_end).is_none())
    }

    /// Gives a new archive what the running primary's next snapshot will not contain.
    pub async fn publish_wal_and_state(&self) -> Result<()> {
        let archive_start = self.store.get_archive().await?.read_log_start().await?;
        let redo_start = self.redo_start.borrow().unwrap_or(archive_start);
        tolerate_local_failure(self.copy_wal(redo_start..archive_start).await)?;
        let result = self.copy.wal.lock().await.publish_before(&self.store, archive_start).await;
        tolerate_local_failure(result)?;
        tolerate_local_failure(match self.copy.read_state().await {
            Ok(Some(state)) => self.copy.publish_state(&self.store, state).await,
            result => result.map(drop),
        })
    }

    /// Runs before the node fences the primary. Unless the log replicas have the newest snapshot and
    /// its WAL, it copies those. [`copy_saved_wal`] and the primary's first snapshot do so later.
    pub async fn prepare_takeover(&self, has_replica_copy: bool) -> Result<()> {
        let log_end = self.client.get_saved_position().await?;
        let mut snapshot = self.store.load_snapshot(log_end).await?;
        snapshot.shutdown = None;
        let local = self.copy.read_snapshot().await.ok().flatten();
        let local_redo_start = local.map(|local| local.snapshot.redo_start);
        // The snapshot of an earlier tenure would need all WAL since then, without any limit.
        let wal = self.copy.wal.lock().await;
        let usable_start = local_redo_start.filter(|start| {
            *start >= snapshot.redo_start || wal.find_gap(*start..snapshot.redo_start).is_none()
        });
        drop(wal);
        self.redo_start.send_replace(usable_start.or(Some(snapshot.redo_start)));
        if !matches!(self.is_copy_current(snapshot.redo_start).await, Ok(true)) {
            // Otherwise another primary's WAL in the copy would make the old state appear current.
            self.copy.set_writer_id(None).await?;
        }
        if has_replica_copy {
            return Ok(());
        }
        let update_copy = async {
            self.copy_wal(snapshot.redo_start..log_end).await?;
            if local_redo_start < Some(snapshot.redo_start) {
                self.replace_snapshot(&snapshot, log_end).await?;
            }
            Ok(())
        };
        tolerate_local_failure(update_copy.await)
    }

    /// Copies `snapshot`, whose chunks are in the archive, and its WAL up to `consistent`.
    pub async fn save_snapshot(&self, snapshot: &Snapshot, consistent: Position) -> Result<()> {
        tolerate_local_failure(self.replace_snapshot(snapshot, consistent).await)
    }

    async fn replace_snapshot(&self, snapshot: &Snapshot, consistent: Position) -> Result<()> {
        self.copy.wal.lock().await.rescan_files().await?;
        self.copy_wal(snapshot.redo_start..consistent).await?;
        self.copy.save_snapshot(&self.store, snapshot, consistent).await?;
        self.redo_start.send_replace(Some(snapshot.redo_start));
        Ok(())
    }

    /// Copies `state`, which the archive has as `version`, or else marks the copy as outdated.
    pub async fn save_state(&self, version: StateVersion, state: &DurableState) -> Result<()> {
        let result = self.copy.save_state(&self.store, version, state).await;
        if result.is_err() {
            self.copy.set_writer_id(None).await?;
        }
        tolerate_local_failure(result)
    }

    /// Waits until [`copy_saved_wal`] has copied the WAL that slots need from a new archive. It
    /// waits out an outage of the archive, but not a local failure.
    pub async fn wait_for_retained_wal(&self) {
        let _ = self.has_retained_wal.subscribe().wait_for(|has_wal| *has_wal).await;
    }

    async fn copy_wal(&self, range: Range<Position>) -> Result<()> {
        while self.copy_first_gap(range.clone()).await? {}
        Ok(())
    }

    /// Adds one file of the saved WAL in `range`. Returns false if the copy has all of it.
    async fn copy_first_gap(&self, range: Range<Position>) -> Result<bool> {
        let mut wal = self.copy.wal.lock().await;
        let Some(gap) = wal.find_gap(range) else { return Ok(false) };
        let mut log = LogReader::new(Some(&self.client), &self.store, gap.start);
        let mut batches = Vec::new();
        while log.get_position() < gap.end.min(gap.start + MAX_FILE_BYTES) {
            batches.push(log.read_encoded_batch().await?);
        }
        self.copy.save_lineage(self.client.get_lineage().await?).await?;
        wal.add_batches(batches).await.map(|()| true)
    }

    /// Completes `range` from `pg_wal`. The log may be trimmed past the last WAL that a primary
    /// copied before it crashed.
    async fn copy_unsynced_wal(
        &self,
        data_directory: &Path,
        identity: WalIdentity,
        range: Range<Position>,
    ) -> Result<()> {
        let mut wal = self.copy.wal.lock().await;
        while let Some(Range { start, end }) = wal.find_gap(range.clone()) {
            let mut bytes = vec![0; end.bytes_since(start) as usize];
            WalDirectory::open_for_reading(data_directory, identity).read_at(start, &mut bytes)?;
            bytes.truncate(WalCutter::new(identity, start).cut_batch(&bytes, usize::MAX)?);
            if bytes.is_empty() {
                refuse!("neither the cluster nor pg_wal has the WAL at {}", Lsn(start));
            }
            wal.add_batches(vec![Batch { start, bytes: bytes.into() }]).await?;
        }
        Ok(())
    }
}

/// Copies the primary's new WAL, and then the older WAL that it retains, and trims the copy.
pub async fn copy_saved_wal(context: Arc<NodeContext>) -> Result<()> {
    let (backup, identity) = (&context.metadata_backup, context.identity);
    let mut heartbeats = context.heartbeat.subscribe();
    let _ = heartbeats.wait_for(|heartbeat| heartbeat.phase == ServerPhase::Primary).await;
    let marker_path = get_primary_marker_path(&context.data_directory, backup.epoch);
    tolerate_local_failure(File::create_new(&marker_path).map(drop).with_path(&marker_path))?;
    // The cluster lacks some of the retained WAL before this position.
    let mut available_start = Position(0);
    let mut delay = Duration::ZERO;
    loop {
        tokio::time::sleep(std::mem::replace(&mut delay, COPY_INTERVAL)).await;
        let (heartbeat, redo_start) = (*context.heartbeat.borrow(), *backup.redo_start.borrow());
        let (Some(saved), Some(redo_start), ServerPhase::Primary) =
            (context.flusher.get_saved_position(), redo_start, heartbeat.phase)
        else {
            continue;
        };
        let retained_start = identity.get_segment_start(heartbeat.retained_start.min(redo_start));
        let update_copy = async {
            backup.copy.wal.lock().await.trim_before(retained_start).await?;
            backup.copy_wal(redo_start..saved).await?;
            let start = retained_start.max(available_start);
            match backup.copy_first_gap(start..redo_start).await {
                Err(error) if is_missing_wal(&error) => {
                    let end = identity.get_segment_start(start) + u64::from(identity.segment_bytes);
                    let stored_start = backup.store.find_stored_wal_start(start + 1..end).await?;
                    available_start = stored_start.unwrap_or(end);
                    Ok(true)
                }
                result => result,
            }
        };
        let result = update_copy.await;
        if result.as_ref().map_or_else(|error| !is_transient(error), |has_copied| !has_copied) {
            backup.has_retained_wal.send_replace(true);
        }
        match result {
            Ok(true) => delay = Duration::ZERO,
            Ok(false) => {}
            Err(error) => {
                tracing::warn!(%error, "cannot update the local copy of the WAL");
                delay = RETRY_DELAY;
            }
        }
    }
}

fn is_expired(error: &ComputeError) -> bool {
    matches!(error, ComputeError::Archive(ArchiveError::Expired { .. }))
}

/// Returns whether `error` is a failure of the log or the archive that a retry can fix.
fn is_transient(error: &ComputeError) -> bool {
    matches!(error, ComputeError::Archive(_) | ComputeError::Client(_)) && !is_missing_wal(error)
}

fn tolerate_local_failure(result: Result<()>) -> Result<()> {
    match result {
        Err(error) if is_transient(&error) => Err(error),
        Err(error) => {
            tracing::warn!(%error, "the local copy of the metadata is incomplete");
            Ok(())
        }
        Ok(()) => Ok(()),
    }
}
