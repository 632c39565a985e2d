//! Connects a replica to the archive, on a thread that the live log does not depend on.
//!
//! Each replica compares the archived log with its own, so trimming trusts no other node.

mod delays;
mod health;
mod link;
mod membership;
mod metadata_copy;
mod mirror;
mod object_directory;
mod ownership;
mod ownership_record;
mod upload;
mod verify;

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use surgepage_archive::{ArchiveError, SEGMENT_BYTES, UnrecordedTime};
use surgepage_config::ArchiveConfig;
use tokio::time::sleep;

use self::health::ArchiveHealth;
pub(crate) use self::link::ArchiveLink;
pub(crate) use self::membership::get_membership;
pub(crate) use self::metadata_copy::{
    MetadataCopyStatus, find_metadata_warning, read_metadata_object,
};
pub(crate) use self::object_directory::measure_objects;
pub(crate) use self::ownership::{announce_claim, call_peer, confirm_owner};
use crate::LogHandle;

/// How many one-second samples give the growth rate of the unarchived log.
const GROWTH_SAMPLE_COUNT: usize = 10;

/// More unarchived log than this means that a working archive is too slow.
const MAX_NORMAL_BACKLOG_BYTES: u64 = 64 * SEGMENT_BYTES;

const HEALTH_INTERVAL: Duration = Duration::from_millis(100);
const RETENTION_TICK: Duration = Duration::from_secs(1);

/// Applies `change`, and passes the result on to the status and the replica.
fn update_health(handle: &LogHandle, change: impl FnOnce(&mut ArchiveHealth)) {
    let link = &handle.0.archive;
    link.health.send_modify(change);
    let (health, now) = (link.health.borrow(), link.start_time.elapsed());
    link.status.send_modify(|status| status.error = health.find_error(now));
    handle.step_replica(|driver| {
        driver.replica.set_archive_problem(health.find_problem(now, &driver.replica))
    });
}

/// Keeps the replica from serving before [`run_archive`] has checked the archive, if there is one.
pub(crate) fn require_archive_check(handle: &LogHandle) {
    let record = ownership_record::load_record(handle);
    if handle.get_config().archive.is_some() {
        update_health(handle, |health| {
            health.is_new =
                record.is_new && record.addresses.is_empty() && !handle.0.peer_addresses.is_empty();
            (health.is_relocated, health.conflict) = (record.was_relocated, record.conflict)
        });
    }
}

/// Uploads the log, applies the retention and maintains the status. It never returns.
pub(crate) async fn run_archive(handle: &LogHandle, config: &ArchiveConfig) {
    tokio::join!(
        upload::run_uploads(handle, config.upload_interval),
        delays::record_delays(handle, config.upload_interval),
        verify::follow_saved_log(handle),
        membership::acquire_membership(handle),
        membership::wait_for_serving_peer(handle),
        metadata_copy::copy_metadata(handle),
        refresh_health(handle),
        run_retention(handle, config.retention),
        estimate_time_left(handle),
    );
}

async fn refresh_health(handle: &LogHandle) {
    loop {
        sleep(HEALTH_INTERVAL).await;
        update_health(handle, |_| {});
    }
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
            update_health(handle, |health| health.retention_error = None);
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
            let error = result.err().map(|error| error.to_string());
            update_health(handle, |health| health.retention_error = error);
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
