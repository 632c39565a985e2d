//! Uploads the saved log, and tells the replica how far it may trim.
//!
//! The first follower uploads, which spares the leader's link. Each other replica takes over after
//! its own delay without progress, and stops when it sees another replica's segment. Two uploaders
//! only duplicate work, so they need no lock.

use std::convert::Infallible;
use std::time::{Duration, Instant, SystemTime};

use surgepage_archive::{Archive, ArchiveError, LogUploader, SEGMENT_BYTES, SegmentStamp};
use surgepage_format::Position;
use surgepage_log::{ArchiveEvent, Replica};
use tokio::runtime::Handle;
use tokio::time::sleep;

use super::delays::record_backlog_delay;
use super::health::{replace_error, report_event};
use super::mirror::Mirror;
use super::verify::{OwnedArchive, UploadError, check_owner, fill_segment, get_lineage};
use crate::LogHandle;
use crate::import_record::record_import;

const POLL_INTERVAL: Duration = Duration::from_millis(50);
const STANDBY_POLL_INTERVAL: Duration = Duration::from_millis(500);
const RETRY_DELAY: Duration = Duration::from_secs(1);

/// How long each replica waits for the one before it in the upload order.
const TAKEOVER_DELAY: Duration = Duration::from_secs(3);

/// How often the archive is checked while there is nothing to upload.
const IDLE_CHECK_INTERVAL: Duration = Duration::from_secs(10);

/// How often the archive's identity is checked while uploads follow each other.
const IDENTITY_CHECK_INTERVAL: Duration = Duration::from_secs(1);

pub(super) async fn run_uploads(handle: &LogHandle, upload_interval: Duration) {
    let link = &handle.0.archive;
    loop {
        let error = tokio::select! {
            error = wait_for_other_owner(handle) => error,
            Err(error) = upload_until_error(handle, upload_interval) => error,
        };
        match error {
            UploadError::NewEpoch => continue,
            UploadError::Diverged(_) | UploadError::LateImport | UploadError::OtherOwner => {
                handle.set_archived(handle.get_config().start_position);
                link.verified.send_replace(None);
                link.status.send_modify(|status| status.archive_id = None);
                // The gate decides whether the log can still receive the owner's epoch.
                if !matches!(error, UploadError::OtherOwner) {
                    report_event(handle, ArchiveEvent::Conflict(error.to_string()));
                }
            }
            // The next check may find that archived log must be uploaded again.
            UploadError::LostLog(_) | UploadError::Archive(ArchiveError::NotCreated { .. }) => {
                handle.set_archived(handle.get_config().start_position)
            }
            _ => {}
        }
        let is_missing = matches!(error, UploadError::Archive(ArchiveError::NotCreated { .. }));
        handle.0.archive.status.send_modify(|status| status.is_missing = is_missing);
        if replace_error(handle, Some(error.to_string())).is_none() {
            tracing::warn!(%error, "archiving has stopped, so the log is not trimmed");
        }
        sleep(RETRY_DELAY).await;
    }
}

/// Returns once the archive has another owner, however busy the uploads are.
async fn wait_for_other_owner(handle: &LogHandle) -> UploadError {
    loop {
        sleep(IDLE_CHECK_INTERVAL).await;
        let verified = handle.0.archive.verified.borrow().clone();
        if let Some((archive, _)) = verified
            && let Err(error @ UploadError::OtherOwner) = check_owner(handle, &archive).await
        {
            return error;
        }
    }
}

async fn upload_until_error(
    handle: &LogHandle,
    upload_interval: Duration,
) -> Result<Infallible, UploadError> {
    let (link, mut owned) = (&handle.0.archive, OwnedArchive::open(handle).await?);
    record_import(&handle.0.disk.directory, handle.get_config(), &owned.archive);
    // A new log serves only once it has the mirror.
    let mut mirror = Mirror::new(handle);
    mirror.update(&owned.archive).await;
    link.verified.send_replace(Some((owned.archive.clone(), Handle::current())));
    link.status.send_modify(|status| {
        (status.archive_id, status.archived) = (Some(owned.archive.get_id()), owned.archived)
    });
    handle.set_archived(owned.archived);
    owned.report_ownership();
    let saved_position = handle.watch_saved_position();
    // When unarchived log was first seen, and when its upload became due.
    let (mut pending_since, mut due_since) = (Instant::now(), None);
    let (mut check_time, mut is_uploader) = (Instant::now(), false);
    loop {
        link.record_step();
        owned.check_epoch()?;
        let archived = owned.archived;
        let backlog_bytes = saved_position.borrow().bytes_since(archived);
        if backlog_bytes == 0 {
            pending_since = Instant::now();
            record_progress(handle, archived);
        }
        let has_failed = link.status.borrow().error.is_some();
        let is_old = has_failed || pending_since.elapsed() >= upload_interval;
        let is_due = backlog_bytes >= if is_old { 1 } else { SEGMENT_BYTES };
        if is_due || !owned.is_owner || check_time.elapsed() >= IDLE_CHECK_INTERVAL {
            owned.check_ownership().await?;
            owned.verify_new_segments().await?;
            mirror.update(&owned.archive).await;
            owned.report_ownership();
            check_time = Instant::now();
        }
        if is_due {
            let stall_time = due_since.get_or_insert_with(Instant::now).elapsed();
            is_uploader = owned.archived == archived
                && (is_uploader || stall_time >= TAKEOVER_DELAY * get_upload_rank(handle));
            if is_uploader {
                owned.archived = tokio::select! {
                    result = upload_backlog(handle, &owned) => result?,
                    error = wait_for_replaced_archive(&owned.archive) => return Err(error.into()),
                };
            }
        }
        if owned.archived > archived {
            (pending_since, due_since) = (Instant::now(), None);
            record_progress(handle, owned.archived);
        }
        if !is_due {
            sleep(POLL_INTERVAL).await;
        } else if !is_uploader {
            sleep(STANDBY_POLL_INTERVAL).await;
        }
    }
}

/// Returns the replica's index in the upload order: followers by id, then the leader.
fn get_upload_rank(handle: &LogHandle) -> u32 {
    let leader = handle.inspect_replica(Replica::get_status).leader;
    let compute_order = |id| (Some(id) == leader, id);
    let replicas = handle.get_config().log_replicas.iter();
    replicas.filter(|other| compute_order(other.id) < compute_order(handle.get_id())).count() as u32
}

/// Returns once the prefix is known to have lost the archive. No upload waits for this check.
async fn wait_for_replaced_archive(archive: &Archive) -> ArchiveError {
    loop {
        sleep(IDENTITY_CHECK_INTERVAL).await;
        if let Err(error) = archive.check_identity().await
            && !matches!(error, ArchiveError::Store(_) | ArchiveError::Timeout(_))
        {
            return error;
        }
    }
}

/// Uploads the saved log after `owned.archived`, until less than a full segment remains.
async fn upload_backlog(
    handle: &LogHandle,
    owned: &OwnedArchive<'_>,
) -> Result<Position, UploadError> {
    let (archive, archived) = (&owned.archive, owned.archived);
    record_backlog_delay(handle, archive, archived).await?;
    let mut uploader = LogUploader::new(archive.clone(), archived);
    loop {
        let mut segment = uploader.start_segment();
        fill_segment(handle, &mut segment, Position::MAX).await?;
        let end = segment.get_end();
        if end == archived {
            // No batch of this log starts where the archived log ends.
            return Err(UploadError::Diverged(archived));
        }
        let (lineage, archive_lineage) = (get_lineage(handle), archive.get_lineage().await?);
        if lineage.get_epoch() != archive_lineage.get_epoch() {
            // An epoch uploads nothing before it owns the archive.
            return Ok(uploader.finish().await?);
        }
        let origin = archive_lineage.choose_origin(&lineage, end);
        segment.stamp = origin.map(|origin| SegmentStamp { origin, time: SystemTime::now() });
        uploader.submit_segment(segment).await?;
        if uploader.get_archived() > archived {
            record_progress(handle, uploader.get_archived());
        }
        if handle.watch_saved_position().borrow().bytes_since(end) < SEGMENT_BYTES {
            return Ok(uploader.finish().await?);
        }
    }
}

fn record_progress(handle: &LogHandle, archived: Position) {
    let link = &handle.0.archive;
    handle.set_archived(archived);
    link.status.send_modify(|status| {
        status.archived = archived;
        status.is_missing = false;
    });
    link.record_step();
    if replace_error(handle, None).is_some() {
        tracing::info!(%archived, "archiving has resumed");
    }
}
