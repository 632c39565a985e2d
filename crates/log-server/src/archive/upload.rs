//! Uploads the saved log, and tells the replica how far it may trim.
//!
//! The first follower uploads, which spares the leader's link. Each other replica takes over after
//! its own delay without progress, and stops when it sees another replica's segment. Two uploaders
//! only duplicate work, so they need no lock.
//!
//! While a new segment fills before the earlier ones are stored, the uploads never pause, and the
//! archive is checked beside them. A pause would let the log leave memory before its upload.

use std::convert::Infallible;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant, SystemTime};

use surgepage_archive::{Archive, ArchiveError, LogUploader, SEGMENT_BYTES, SegmentStamp};
use surgepage_format::Position;
use surgepage_log::{ArchiveEvent, Replica};
use tokio::runtime::Handle;
use tokio::time::{sleep, timeout};

use super::delays::record_backlog_delay;
use super::health::{replace_error, report_event};
use super::mirror::Mirror;
use super::verify::{OwnedArchive, UploadError, check_owner, fill_segment, get_lineage};
use crate::LogHandle;
use crate::import_record::record_import;

const POLL_INTERVAL: Duration = Duration::from_millis(50);
const STANDBY_POLL_INTERVAL: Duration = Duration::from_millis(500);
const RETRY_DELAY: Duration = Duration::from_secs(1);

/// How often the saved log is checked for a full segment while uploads are in flight.
const SEGMENT_POLL_INTERVAL: Duration = Duration::from_millis(10);

/// How long each replica waits for the one before it in the upload order.
const TAKEOVER_DELAY: Duration = Duration::from_secs(3);

/// How often the archive is checked while there is nothing to upload.
const IDLE_CHECK_INTERVAL: Duration = Duration::from_secs(10);

/// How often the archive is checked while uploads follow each other.
const BUSY_CHECK_INTERVAL: Duration = Duration::from_secs(1);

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
    // Only the replica that uploads has an uploader, which keeps its buffers.
    let (mut check_time, mut uploader) = (Instant::now(), None::<LogUploader>);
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
            uploader.take_if(|uploader| uploader.get_archived() != owned.archived);
            if owned.archived == archived && stall_time >= TAKEOVER_DELAY * get_upload_rank(handle)
            {
                uploader.get_or_insert_with(|| LogUploader::new(owned.archive.clone(), archived));
            }
            if let Some(active_uploader) = &mut uploader {
                let (archive, should_stop) = (&owned.archive, AtomicBool::new(false));
                tokio::select! {
                    result = upload_backlog(handle, archive, active_uploader, &should_stop) => result?,
                    error = wait_for_replaced_archive(archive) => return Err(error.into()),
                    never = watch_archive(handle, archive, &mut mirror, &should_stop) => match never {},
                }
                owned.archived = active_uploader.get_archived();
                uploader.take_if(|_| should_stop.load(Relaxed));
            }
        }
        if owned.archived > archived {
            (pending_since, due_since) = (Instant::now(), None);
            record_progress(handle, owned.archived);
        }
        if !is_due {
            sleep(POLL_INTERVAL).await;
        } else if uploader.is_none() {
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
        sleep(BUSY_CHECK_INTERVAL).await;
        if let Err(error) = archive.check_identity().await
            && !matches!(error, ArchiveError::Store(_) | ArchiveError::Timeout(_))
        {
            return error;
        }
    }
}

/// Sets `should_stop` once another replica uploads the same log, or another log owns the archive.
/// No upload waits for these requests.
async fn watch_archive(
    handle: &LogHandle,
    archive: &Archive,
    mirror: &mut Mirror<'_>,
    should_stop: &AtomicBool,
) -> Infallible {
    loop {
        sleep(BUSY_CHECK_INTERVAL).await;
        let archived = handle.0.archive.status.borrow().archived;
        let list_segments = archive.list_next_segments(Position(archived.0.saturating_sub(1)));
        let (owner_result, listing) = tokio::join!(check_owner(handle, archive), list_segments);
        // Of two uploaders, at least the slower one lists a range twice.
        let has_overlap = listing.is_ok_and(|segments| {
            segments.array_windows().any(|[left, right]| right.range.start < left.range.end)
        });
        if has_overlap || matches!(owner_result, Err(UploadError::OtherOwner)) {
            should_stop.store(true, Relaxed);
        }
        mirror.update(archive).await;
    }
}

/// Uploads the saved log, until less than a full segment remains and every upload has finished.
async fn upload_backlog(
    handle: &LogHandle,
    archive: &Archive,
    uploader: &mut LogUploader,
    should_stop: &AtomicBool,
) -> Result<(), UploadError> {
    let (saved_position, mut recorded) = (handle.watch_saved_position(), uploader.get_archived());
    let mut record_uploads = |uploader: &LogUploader| {
        if uploader.get_archived() > recorded {
            recorded = uploader.get_archived();
            record_progress(handle, recorded);
        }
    };
    let mut has_new_log = true;
    loop {
        let mut segment = uploader.start_segment();
        let start = segment.get_end();
        if std::mem::take(&mut has_new_log) {
            record_backlog_delay(handle, archive, start).await?;
        }
        fill_segment(handle, &mut segment, Position::MAX).await?;
        let end = segment.get_end();
        if end == start {
            // No batch of this log starts where the archived log ends.
            return Err(UploadError::Diverged(start));
        }
        let (lineage, archive_lineage) = (get_lineage(handle), archive.get_lineage().await?);
        if lineage.get_epoch() != archive_lineage.get_epoch() {
            // An epoch uploads nothing before it owns the archive.
            return Ok(uploader.finish().await.map(drop)?);
        }
        let origin = archive_lineage.choose_origin(&lineage, end);
        segment.stamp = origin.map(|origin| SegmentStamp { origin, time: SystemTime::now() });
        uploader.submit_segment(segment).await?;
        record_uploads(uploader);
        while should_stop.load(Relaxed) || saved_position.borrow().bytes_since(end) < SEGMENT_BYTES
        {
            if let Ok(result) = timeout(SEGMENT_POLL_INTERVAL, uploader.finish()).await {
                return Ok(result.map(drop)?);
            }
            record_uploads(uploader);
            has_new_log = true;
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
