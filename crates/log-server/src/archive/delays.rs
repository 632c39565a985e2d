//! Records in the archive which log was uploaded late.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use surgepage_archive::SegmentRange;
use surgepage_format::Position;
use surgepage_log::Replica;
use tokio::sync::watch;
use tokio::time::sleep;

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

async fn detect_delays(
    handle: &LogHandle,
    max_age: Duration,
    unrecorded: &watch::Sender<Option<SegmentRange>>,
) {
    let (mut samples, mut detected_end) = (VecDeque::new(), Position(0));
    let (initial_end, mut overdue) = (handle.get_status().log_end, Position(0));
    loop {
        let saved = *handle.watch_saved_position().borrow();
        samples.push_back((Instant::now(), saved));
        while let Some((_, position)) = samples.pop_front_if(|(time, _)| time.elapsed() > max_age) {
            overdue = overdue.max(position);
        }
        // The age of log from before this process is unknown. It counts as overdue, unless another
        // replica leads, which then either knows its age or applies this rule.
        if handle.inspect_replica(Replica::is_leader) {
            overdue = overdue.max(initial_end);
        }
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
