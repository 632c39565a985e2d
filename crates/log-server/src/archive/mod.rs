//! Connects a replica to the archive, on a thread that the live log does not depend on.
//!
//! Each replica compares the archived log with its own, so trimming trusts no other node.

mod health;
mod upload;
mod verify;

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use surgepage_archive::{Archive, ArchiveError, Batch, LogChecksums, SEGMENT_BYTES};
use surgepage_config::ArchiveConfig;
use surgepage_format::Position;
use surgepage_protocol::ServiceError;
use surgepage_protocol::control::archive::ArchiveStatus;
use tokio::runtime::Handle;
use tokio::sync::{Mutex, Semaphore, watch};
use tokio::time::sleep;

use self::health::ArchiveHealth;
use crate::LogHandle;

/// How many segments are downloaded for subscribers at once.
const MAX_CONCURRENT_DOWNLOADS: usize = 4;

/// How many one-second samples give the growth rate of the unarchived log.
const GROWTH_SAMPLE_COUNT: usize = 10;

/// More unarchived log than this means that a working archive is too slow.
const MAX_NORMAL_BACKLOG_BYTES: u64 = 64 * SEGMENT_BYTES;

const HEALTH_INTERVAL: Duration = Duration::from_millis(100);
const RETENTION_TICK: Duration = Duration::from_secs(1);

/// What the archive's thread shares with the rest of the replica.
pub(crate) struct ArchiveLink {
    /// Set while the archive is known to hold this cluster's log.
    verified: watch::Sender<Option<(Archive, Handle)>>,
    health: watch::Sender<ArchiveHealth>,
    start_time: Instant,
    checksums: Mutex<LogChecksums>,
    download_permits: Semaphore,
    pub status: watch::Sender<ArchiveStatus>,
}

impl ArchiveLink {
    pub fn new() -> Self {
        Self {
            verified: watch::Sender::default(),
            health: watch::Sender::default(),
            start_time: Instant::now(),
            checksums: LogChecksums::new(Position(0)).into(),
            download_permits: Semaphore::new(MAX_CONCURRENT_DOWNLOADS),
            status: watch::Sender::default(),
        }
    }

    /// Records that the archive task is not waiting for the archive.
    fn record_step(&self) {
        self.health.send_modify(|health| health.last_step_time = self.start_time.elapsed());
    }

    /// Applies `change`, and passes the result on to the status and the replica.
    fn update_health(&self, handle: &LogHandle, change: impl FnOnce(&mut ArchiveHealth)) {
        self.health.send_modify(change);
        let (health, now) = (self.health.borrow(), self.start_time.elapsed());
        self.status.send_modify(|status| status.error = health.find_error(now));
        handle.step_replica(|driver| {
            driver.replica.set_archive_problem(health.find_problem(now, &driver.replica))
        });
    }

    /// Passes the archived batches of one segment to `consume`, from the first that ends after
    /// `after`. `trimmed` is the start of the replica's own log.
    pub async fn read_batches(
        &self,
        after: Position,
        trimmed: Position,
        mut consume: impl FnMut(Batch) -> Result<(), ServiceError>,
    ) -> Result<(), ServiceError> {
        let (archive, runtime) = (self.verified.borrow().clone())
            .ok_or_else(|| ServiceError::unavailable("the archive is not open yet"))?;
        let _permit = self.download_permits.acquire().await;
        let download = runtime.spawn(async move { archive.read_batches(after).await });
        let batches =
            download.await.map_err(ServiceError::unavailable)?.map_err(|error| match error {
                ArchiveError::Expired { .. } => {
                    ServiceError::TooOld { requested: after, oldest_readable: trimmed }
                }
                error => ServiceError::unavailable(error),
            })?;
        let mut bytes_since_yield = 0;
        for batch in batches {
            bytes_since_yield += batch.bytes.len();
            consume(batch)?;
            if bytes_since_yield >= 256 << 10 {
                bytes_since_yield = 0;
                tokio::task::yield_now().await;
            }
        }
        Ok(())
    }
}

/// Keeps the replica from serving before [`run_archive`] has checked the archive, if there is one.
pub(crate) fn require_archive_check(handle: &LogHandle) {
    if handle.get_config().archive.is_some() {
        handle.0.archive.update_health(handle, |_| {});
    }
}

/// Uploads the log, applies the retention and maintains the status. It never returns.
pub(crate) async fn run_archive(handle: &LogHandle, config: &ArchiveConfig) {
    tokio::join!(
        upload::run_uploads(handle, config.upload_interval),
        verify::follow_saved_log(handle),
        refresh_health(handle),
        run_retention(handle, config.retention),
        estimate_time_left(handle),
    );
}

async fn refresh_health(handle: &LogHandle) {
    loop {
        sleep(HEALTH_INTERVAL).await;
        handle.0.archive.update_health(handle, |_| {});
    }
}

/// Time is a count of ticks as the leader, so that neither a clock's jump nor a pause adds to it.
async fn run_retention(handle: &LogHandle, retention: Duration) {
    let interval = (retention / 10).min(Duration::from_mins(10));
    let (link, mut unrecorded_time) = (&handle.0.archive, Duration::ZERO);
    loop {
        sleep(RETENTION_TICK).await;
        let status = handle.get_status();
        let verified = link.verified.borrow().clone();
        let Some((archive, _)) = verified.filter(|_| status.leader == Some(status.id)) else {
            unrecorded_time = Duration::ZERO;
            link.update_health(handle, |health| health.retention_error = None);
            continue;
        };
        unrecorded_time += RETENTION_TICK;
        if unrecorded_time >= interval || link.health.borrow().retention_error.is_some() {
            let result = archive.delete_expired(&mut unrecorded_time, status.horizon).await;
            let error = result.err().map(|error| error.to_string());
            link.update_health(handle, |health| health.retention_error = error);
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
