//! Connects a replica to the archive, on a thread that the live log does not depend on.
//!
//! Each replica compares the archived log with its own, so trimming trusts no other node.

mod delays;
mod health;
mod metadata_copy;
mod mirror;
mod object_directory;
mod source;
mod upload;
mod verify;

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use surgepage_archive::{ArchiveError, SEGMENT_BYTES, UnrecordedTime};
use surgepage_config::ArchiveConfig;
use surgepage_protocol::control::problem::{Impact, Problem};
use tokio::time::sleep;

pub(crate) use self::metadata_copy::{find_metadata_warning, read_metadata_object};
use crate::LogHandle;

/// How many one-second samples give the growth rate of the unarchived log.
const GROWTH_SAMPLE_COUNT: usize = 10;

/// More unarchived log than this means that a working archive is too slow.
const MAX_NORMAL_BACKLOG_BYTES: u64 = 64 * SEGMENT_BYTES;

const RETENTION_PROBLEM: &str = "archive_retention_failing";
const RETENTION_TICK: Duration = Duration::from_secs(1);

/// Uploads the log, applies the retention and maintains the status. It never returns.
pub(crate) async fn run_archive(handle: &LogHandle, config: &ArchiveConfig) {
    tokio::join!(
        upload::run_uploads(handle, config.upload_interval),
        delays::record_delays(handle, config.upload_interval),
        verify::follow_saved_log(handle),
        metadata_copy::copy_metadata(handle),
        source::follow_source(handle),
        health::refresh_failure(handle),
        run_retention(handle, config.retention),
        estimate_time_left(handle),
    );
}

/// Time is a count of ticks as the leader, so that neither a clock's jump nor a pause adds to it.
async fn run_retention(handle: &LogHandle, retention: Duration) {
    let max_interval = (retention / 10).min(Duration::from_mins(10));
    let (mut leader_time, mut should_retry) = (Duration::ZERO, false);
    let (link, mut unrecorded_time) = (&handle.0.archive, UnrecordedTime::default());
    loop {
        sleep(RETENTION_TICK).await;
        let status = handle.get_status();
        let verified = link.verified.borrow().clone();
        let Some((archive, _)) = verified.filter(|_| status.leader == Some(status.id)) else {
            (unrecorded_time, leader_time, should_retry) = Default::default();
            handle.0.disk_problems.clear_problem(RETENTION_PROBLEM);
            continue;
        };
        unrecorded_time.elapsed += RETENTION_TICK;
        leader_time += RETENTION_TICK;
        // A leader change discards the unrecorded time, so a new leader records it more often.
        let interval = (leader_time / 8).clamp(max_interval / 10, max_interval);
        if unrecorded_time.elapsed >= interval || should_retry {
            let result = archive.delete_expired(&mut unrecorded_time, status.horizon).await;
            // A retry would only download the damaged snapshot again.
            should_retry = !matches!(result, Ok(()) | Err(ArchiveError::DamagedSnapshot { .. }));
            match result {
                Ok(()) => handle.0.disk_problems.clear_problem(RETENTION_PROBLEM),
                Err(error) => {
                    let cause = format!("cannot delete expired archive objects: {error}");
                    let problem = Problem::new(RETENTION_PROBLEM, Impact::Degraded, cause);
                    handle.0.disk_problems.set_problem(problem)
                }
            }
        }
    }
}

async fn estimate_time_left(handle: &LogHandle) {
    let mut samples = VecDeque::new();
    loop {
        sleep(Duration::from_secs(1)).await;
        let replica = handle.get_status();
        handle.0.archive.status.send_modify(|status| {
            let backlog_bytes = replica.saved.bytes_since(status.archived.max(replica.trimmed));
            samples.push_front((Instant::now(), backlog_bytes));
            samples.truncate(GROWTH_SAMPLE_COUNT);
            let (old_time, old_backlog_bytes) = samples[samples.len() - 1];
            let growth_bytes = backlog_bytes.saturating_sub(old_backlog_bytes);
            let free_bytes = replica.disk_free_bytes + status.archived.bytes_since(replica.trimmed);
            let is_behind = status.error.is_some() || backlog_bytes > MAX_NORMAL_BACKLOG_BYTES;
            let estimate = (growth_bytes > 0).then(|| {
                old_time.elapsed().as_secs_f64() * free_bytes as f64 / growth_bytes as f64
            });
            // A full log no longer grows, which must not end the alert on this value.
            status.seconds_until_log_full =
                replica.is_disk_full.then_some(0.0).or(estimate).filter(|_| is_behind);
        });
    }
}
