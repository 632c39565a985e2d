//! Records in the archive which log was uploaded late.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use surgepage_archive::{Archive, ArchiveError, SegmentRange};
use surgepage_format::Position;
use surgepage_protocol::control::log::GetReplicaStatus;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::LogHandle;
use crate::handle::query_peer;

const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// The time for an upload and its verification, on top of `upload_interval`.
const UPLOAD_ALLOWANCE: Duration = Duration::from_secs(3);

/// A longer interval between two samples means that the process was paused.
const MAX_SAMPLE_INTERVAL: Duration = Duration::from_secs(1);

/// How long a replica must stay current to end a gap. The old messages that it reads after a pause
/// or a partition make it appear current for less than that.
const MIN_CURRENT_DURATION: Duration = Duration::from_secs(2);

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
    // The last sample may precede a pause, and the log that has arrived since.
    let mut overdue_receiver = link.known_overdue.subscribe();
    link.overdue_update_request.notify_one();
    overdue_receiver.changed().await.expect("the link owns the sender");
    let known_overdue = saved.min(*overdue_receiver.borrow());
    let own_overdue = saved.min(link.status.borrow().overdue.unwrap_or(saved));
    // Log of unknown age counts as overdue, unless a peer has seen it being saved.
    let mut end = own_overdue;
    for &peer in &handle.0.peer_ids {
        if end > archived.max(known_overdue)
            && let Some(status) = query_peer(handle, peer, &GetReplicaStatus {}).await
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
    let mut late_log = LateLog::new(Instant::now(), initial_end);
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
        late_log.add_sample(Instant::now(), saved, is_current, is_leader);
        unknown_age_end = unknown_age_end.max(late_log.remove_older_than(max_age));
        handle.0.archive.status.send_modify(|status| {
            status.overdue = has_caught_up.then_some(overdue.max(unknown_age_end))
        });
        handle.0.archive.known_overdue.send_replace(overdue);
        let (archived, end) = (handle.0.archive.status.borrow().archived, overdue.min(saved));
        let is_verified = handle.0.archive.status.borrow().archive_id.is_some();
        if is_verified && (detected_end..end).contains(&archived) {
            detected_end = end;
            unrecorded.send_modify(|delay| {
                delay.get_or_insert(SegmentRange { start: archived, end }).end = end;
            });
        }
        let _ = timeout(POLL_INTERVAL, handle.0.archive.overdue_update_request.notified()).await;
    }
}

/// The log that a follower received during or just after a gap, in which it was paused or not
/// current. Such log may have been saved at any time since the start of the gap.
struct LateLog {
    sample_time: Instant,
    saved: Position,
    /// The start of the latest gap, and the last time at which it was observed.
    gap: Option<(Instant, Instant)>,
    /// For each gap, its start and the end of the log that it delayed.
    ends: VecDeque<(Instant, Position)>,
}

impl LateLog {
    fn new(now: Instant, saved: Position) -> Self {
        Self { sample_time: now, saved, gap: None, ends: VecDeque::new() }
    }

    fn add_sample(&mut self, now: Instant, saved: Position, is_current: bool, is_leader: bool) {
        if !is_current || now - self.sample_time > MAX_SAMPLE_INTERVAL {
            self.gap.get_or_insert((self.sample_time, now)).1 = now;
        }
        if let Some((start, _)) = self.gap
            && saved > self.saved
            && !is_leader
        {
            self.ends.pop_back_if(|(time, _)| *time == start);
            self.ends.push_back((start, saved));
        }
        self.gap.take_if(|(_, last_time)| now - *last_time >= MIN_CURRENT_DURATION);
        (self.sample_time, self.saved) = (now, saved);
    }

    /// Removes the log that may be older than `max_age`, and returns its end, or 0 without any.
    fn remove_older_than(&mut self, max_age: Duration) -> Position {
        let (now, mut end) = (self.sample_time, Position(0));
        while let Some((_, position)) = self.ends.pop_front_if(|(time, _)| now - *time > max_age) {
            end = position;
        }
        end
    }
}

async fn write_delays(handle: &LogHandle, unrecorded: &watch::Sender<Option<SegmentRange>>) {
    loop {
        sleep(POLL_INTERVAL).await;
        let (delay, verified) = (*unrecorded.borrow(), handle.0.archive.verified.borrow().clone());
        if let (Some(delay), Some((archive, _))) = (delay, verified)
            && archive.check_identity().await.is_ok()
            && archive.record_upload_delay(delay).await.is_ok()
        {
            unrecorded.send_modify(|rest| {
                let end = rest.map(|rest| rest.end).filter(|end| *end > delay.end);
                *rest = end.map(|end| SegmentRange { start: delay.end, end });
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the end of the log that may be over 4 s old after each of `samples`, which are the
    /// time in milliseconds, the saved position and whether the replica is current.
    fn compute_ends(samples: &[(u64, u64, bool)], is_leader: bool) -> Vec<u64> {
        let start = Instant::now();
        let mut late_log = LateLog::new(start, Position(0));
        let add_sample = |&(milliseconds, saved, is_current)| {
            let now = start + Duration::from_millis(milliseconds);
            late_log.add_sample(now, Position(saved), is_current, is_leader);
            late_log.remove_older_than(Duration::from_secs(4)).0
        };
        samples.iter().map(add_sample).collect()
    }

    #[test]
    fn follower_dates_late_log_by_the_start_of_the_gap() {
        let pause = [(9000, 0, true), (9900, 1, true), (10_800, 2, true), (11_000, 2, true)];
        let samples = [&pause[..], &[(11_100, 3, true)]].concat();
        assert_eq!(compute_ends(&samples, false), [0, 1, 2, 0, 0]);
        assert_eq!(compute_ends(&samples, true), [0; 5]);
        let partition =
            [(1000, 0, false), (2000, 0, false), (3000, 1, true), (4000, 1, true), (4100, 1, true)];
        assert_eq!(compute_ends(&partition, false), [0, 0, 0, 0, 1]);
    }
}
