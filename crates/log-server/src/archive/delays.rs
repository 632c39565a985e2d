//! Records in the archive which log was uploaded late.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use surgepage_archive::{Archive, ArchiveError, SegmentRange};
use surgepage_format::Position;
use surgepage_protocol::control::log::GetReplicaStatus;
use tokio::sync::watch;
use tokio::time::sleep;

use super::ownership::call_peer;
use crate::LogHandle;

const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// The time for an upload and its verification, on top of `upload_interval`.
const UPLOAD_ALLOWANCE: Duration = Duration::from_secs(3);

/// It never returns.
pub(super) async fn record_delays(handle: &LogHandle, upload_interval: Duration) {
    let unrecorded = watch::Sender::new(None);
    tokio::join!(
        detect_delays(handle, upload_interval.saturating_add(UPLOAD_ALLOWANCE), &unrecorded),
        write_delays(handle, &unrecorded),
    );
}

/// Records the delay of the log after `archived`, if it has one. It precedes the upload, because the
/// other replicas may be unable to write the archive until a restart discards what they know.
pub(super) async fn record_backlog_delay(
    handle: &LogHandle,
    archive: &Archive,
    archived: Position,
) -> Result<(), ArchiveError> {
    let (link, saved) = (&handle.0.archive, *handle.watch_saved_position().borrow());
    let known_overdue = saved.min(*link.known_overdue.borrow());
    let own_overdue = saved.min(link.status.borrow().overdue.unwrap_or(saved));
    // Log of unknown age counts as overdue, unless a peer has seen it being saved.
    let mut end = own_overdue;
    for &peer in handle.0.peer_addresses.keys() {
        if end > archived.max(known_overdue)
            && let Some(status) = call_peer(handle, peer, &GetReplicaStatus {}).await
            && status.is_current
            && status.saved >= own_overdue
            && let Some(overdue) = status.archive.and_then(|archive| archive.overdue)
        {
            end = end.min(overdue).max(known_overdue);
        }
    }
    if end > archived {
        archive.record_upload_delay(SegmentRange { start: archived, end }).await?;
    }
    Ok(())
}

async fn detect_delays(
    handle: &LogHandle,
    max_age: Duration,
    unrecorded: &watch::Sender<Option<SegmentRange>>,
) {
    let (mut samples, mut detected_end) = (VecDeque::new(), Position(0));
    let (initial_end, mut overdue) = (handle.get_status().log_end, Position(0));
    let (mut unknown_age_end, mut has_caught_up) = (initial_end, false);
    loop {
        let (is_leader, is_current) =
            handle.inspect_replica(|replica| (replica.is_leader(), replica.is_current()));
        let saved = *handle.watch_saved_position().borrow();
        samples.push_back((Instant::now(), saved));
        while let Some((_, position)) = samples.pop_front_if(|(time, _)| time.elapsed() > max_age) {
            overdue = overdue.max(position);
        }
        // The age of log from before this process is unknown. A leader counts it as overdue, because
        // an uploader of an earlier release relies on that.
        if is_leader {
            overdue = overdue.max(initial_end);
        } else if !has_caught_up {
            unknown_age_end = unknown_age_end.max(saved);
        }
        has_caught_up |= is_current;
        handle.0.archive.known_overdue.send_replace(overdue);
        handle.0.archive.status.send_modify(|status| {
            status.overdue = has_caught_up.then_some(overdue.max(unknown_age_end))
        });
        let (archived, end) = (handle.0.archive.status.borrow().archived, overdue.min(saved));
        let is_verified = handle.0.archive.status.borrow().archive_id.is_some();
        if is_verified && (detected_end..end).contains(&archived) {
            detected_end = end;
            unrecorded.send_modify(|delay| {
                delay.get_or_insert(SegmentRange { start: archived, end }).end = end;
            });
        }
        sleep(POLL_INTERVAL).await;
    }
}

async fn write_delays(handle: &LogHandle, unrecorded: &watch::Sender<Option<SegmentRange>>) {
    loop {
        sleep(POLL_INTERVAL).await;
        let (delay, verified) = (*unrecorded.borrow(), handle.0.archive.verified.borrow().clone());
        if let (Some(delay), Some((archive, _))) = (delay, verified)
            && archive.record_upload_delay(delay).await.is_ok()
        {
            unrecorded.send_modify(|rest| {
                let end = rest.map(|rest| rest.end).filter(|end| *end > delay.end);
                *rest = end.map(|end| SegmentRange { start: delay.end, end });
            });
        }
    }
}
