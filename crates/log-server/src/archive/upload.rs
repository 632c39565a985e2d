//! Uploads the saved log, and tells the replica how far it may trim.
//!
//! The first follower uploads, which spares the leader's link. Each other replica takes over after
//! its own delay without progress, and stops when it sees another replica's segment. Two uploaders
//! only duplicate work, so they need no lock.

use std::convert::Infallible;
use std::time::{Duration, Instant};

use surgepage_archive::{Archive, ArchiveError, LogUploader, SEGMENT_BYTES, SegmentBuilder};
use surgepage_format::Position;
use surgepage_log::Replica;
use surgepage_log::entry::Entry;
use surgepage_log::storage::{ReadError, ReadStart};
use tokio::runtime::Handle;
use tokio::time::sleep;

use crate::LogHandle;

const POLL_INTERVAL: Duration = Duration::from_millis(50);
const STANDBY_POLL_INTERVAL: Duration = Duration::from_millis(500);
const RETRY_DELAY: Duration = Duration::from_secs(1);

/// How long each replica waits for the one before it in the upload order.
const TAKEOVER_DELAY: Duration = Duration::from_secs(3);

#[derive(Debug, thiserror::Error)]
enum UploadError {
    #[error(transparent)]
    Archive(#[from] ArchiveError),
    #[error("cannot read the log after the archived position {0}: {1}")]
    Read(Position, ReadError),
    #[error(
        "the archive holds log up to position {0} that this cluster does not have; restore the \
         archive into a new cluster, or configure a new archive url"
    )]
    Diverged(Position),
}

pub(super) async fn run_uploads(handle: &LogHandle, upload_interval: Duration) {
    loop {
        let Err(error) = upload_until_error(handle, upload_interval).await;
        handle.0.archive.status.send_modify(|status| {
            if status.error.replace(error.to_string()).is_none() {
                tracing::warn!(%error, "archiving has stopped, so the log is not trimmed");
            }
        });
        sleep(RETRY_DELAY).await;
    }
}

async fn upload_until_error(
    handle: &LogHandle,
    upload_interval: Duration,
) -> Result<Infallible, UploadError> {
    let (archive, mut archived) = open_archive(handle).await?;
    let saved_position = handle.watch_saved_position();
    // When unarchived log was first seen, and when its upload became due.
    let (mut pending_since, mut due_since) = (Instant::now(), None);
    let mut is_uploader = false;
    loop {
        let backlog_bytes = saved_position.borrow().bytes_since(archived);
        if backlog_bytes == 0 {
            pending_since = Instant::now();
            record_progress(handle, archived);
        }
        let has_failed = handle.0.archive.status.borrow().error.is_some();
        let is_old = has_failed || pending_since.elapsed() >= upload_interval;
        if backlog_bytes < if is_old { 1 } else { SEGMENT_BYTES } {
            sleep(POLL_INTERVAL).await;
            continue;
        }
        archive.check_identity().await?;
        let mut log_end = archive.refresh_log_end(archived).await?;
        let stall_time = due_since.get_or_insert_with(Instant::now).elapsed();
        is_uploader = log_end == archived
            && (is_uploader || stall_time >= TAKEOVER_DELAY * get_upload_rank(handle));
        if is_uploader {
            log_end = upload_backlog(handle, &archive, archived).await?;
        }
        if log_end > archived {
            (archived, pending_since, due_since) = (log_end, Instant::now(), None);
            record_progress(handle, archived);
        }
        if !is_uploader {
            sleep(STANDBY_POLL_INTERVAL).await;
        }
    }
}

/// Opens the archive, checks that it holds this replica's log, and returns the end of its log.
async fn open_archive(handle: &LogHandle) -> Result<(Archive, Position), UploadError> {
    let (config, link) = (handle.get_config(), &handle.0.archive);
    // An archive that has existed is never created again: it may only be unmounted.
    let archive =
        if link.verified.get().is_some() || handle.get_status().trimmed > config.start_position {
            Archive::open(config).await?
        } else {
            Archive::open_or_create(config).await?
        };
    let archived = archive.find_log_end().await?;
    verify_last_batch(handle, &archive, archived).await?;
    link.verified.get_or_init(|| (archive.clone(), Handle::current()));
    link.status.send_modify(|status| status.archived = archived);
    handle.set_archived(archived);
    Ok((archive, archived))
}

/// Detects a log service that has lost saved log, and would archive another history after it.
async fn verify_last_batch(
    handle: &LogHandle,
    archive: &Archive,
    archived: Position,
) -> Result<(), UploadError> {
    loop {
        let status = handle.inspect_replica(Replica::get_status);
        if !status.is_recovering && status.saved >= archived {
            break;
        } else if status.leader == Some(status.id) && status.log_end < archived {
            return Err(UploadError::Diverged(archived));
        }
        sleep(POLL_INTERVAL).await;
    }
    if archived == handle.get_config().start_position {
        return Ok(());
    }
    let last_byte = Position(archived.0 - 1);
    let archived_batches = match archive.read_batches(last_byte).await {
        Err(ArchiveError::Expired { .. }) => return Ok(()),
        batches => batches?,
    };
    let entries = match handle.read_entries(ReadStart::AfterPosition(last_byte)).await {
        // Only a verified archive allows trimming.
        Err(ReadError::Trimmed { .. }) => return Ok(()),
        entries => entries.map_err(|error| UploadError::Read(archived, error))?,
    };
    let mut local_batches = entries.iter().flat_map(Entry::iterate_batches);
    let is_equal = local_batches
        .any(|batch| batch.get_end() == archived && batch.records == archived_batches[0].bytes);
    is_equal.then_some(()).ok_or(UploadError::Diverged(archived))
}

/// Returns the replica's index in the upload order: followers by id, then the leader.
fn get_upload_rank(handle: &LogHandle) -> u32 {
    let leader = handle.inspect_replica(Replica::get_status).leader;
    let compute_order = |id| (Some(id) == leader, id);
    let replicas = handle.get_config().log_replicas.iter();
    replicas.filter(|other| compute_order(other.id) < compute_order(handle.get_id())).count() as u32
}

/// Uploads the saved log after `archived`, until less than a full segment remains.
async fn upload_backlog(
    handle: &LogHandle,
    archive: &Archive,
    archived: Position,
) -> Result<Position, UploadError> {
    let mut uploader = LogUploader::new(archive.clone(), archived);
    loop {
        let mut segment = uploader.start_segment();
        fill_segment(handle, &mut segment)
            .await
            .map_err(|error| UploadError::Read(archived, error))?;
        let end = segment.get_end();
        if end == archived {
            // No batch of this log starts where the archived log ends.
            return Err(UploadError::Diverged(archived));
        }
        uploader.submit_segment(segment).await?;
        if uploader.get_archived() > archived {
            record_progress(handle, uploader.get_archived());
        }
        if handle.watch_saved_position().borrow().bytes_since(end) < SEGMENT_BYTES {
            return Ok(uploader.finish().await?);
        }
    }
}

async fn fill_segment(handle: &LogHandle, segment: &mut SegmentBuilder) -> Result<(), ReadError> {
    while !segment.is_full() {
        let start = segment.get_end();
        let entries = handle.read_entries(ReadStart::AfterPosition(start)).await?;
        for batch in entries.iter().flat_map(Entry::iterate_batches) {
            if batch.start == segment.get_end() && !segment.is_full() {
                segment.push_batch(batch.records);
            }
        }
        if segment.get_end() == start {
            break;
        }
    }
    Ok(())
}

fn record_progress(handle: &LogHandle, archived: Position) {
    handle.set_archived(archived);
    handle.0.archive.status.send_modify(|status| {
        status.archived = archived;
        if status.error.take().is_some() {
            tracing::info!(%archived, "archiving has resumed");
        }
    });
}
