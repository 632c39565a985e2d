//! Connects a replica to the archive, on a thread that the live log does not depend on.
//!
//! Each replica finds the end of the archived log by itself, so trimming trusts no other node.

mod upload;

use std::collections::VecDeque;
use std::sync::OnceLock;
use std::time::{Duration, Instant, SystemTime};

use surgepage_archive::{Archive, ArchiveError, Batch, SEGMENT_BYTES};
use surgepage_format::Position;
use surgepage_protocol::ServiceError;
use surgepage_protocol::config::ArchiveConfig;
use surgepage_protocol::control::archive::ArchiveStatus;
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, watch};
use tokio::time::sleep;

use crate::LogHandle;

/// How many segments are downloaded for subscribers at once.
const MAX_CONCURRENT_DOWNLOADS: usize = 4;

/// How many one-second samples give the growth rate of the unarchived log.
const GROWTH_SAMPLE_COUNT: usize = 10;

/// More unarchived log than this means that a working archive is too slow.
const MAX_NORMAL_BACKLOG_BYTES: u64 = 64 * SEGMENT_BYTES;

/// What the archive's thread shares with the rest of the replica.
pub(crate) struct ArchiveLink {
    /// Set once the archive is known to hold this cluster's log.
    verified: OnceLock<(Archive, Handle)>,
    download_permits: Semaphore,
    pub status: watch::Sender<ArchiveStatus>,
}

impl ArchiveLink {
    pub fn new() -> Self {
        let download_permits = Semaphore::new(MAX_CONCURRENT_DOWNLOADS);
        Self { verified: OnceLock::new(), download_permits, status: watch::Sender::default() }
    }

    /// Passes the archived batches of one segment to `consume`, from the first that ends after
    /// `after`. `trimmed` is the start of the replica's own log.
    pub async fn read_batches(
        &self,
        after: Position,
        trimmed: Position,
        mut consume: impl FnMut(Batch) -> Result<(), ServiceError>,
    ) -> Result<(), ServiceError> {
        let (archive, runtime) = (self.verified.get().cloned())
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

/// Uploads the log, applies the retention and maintains the status. It never returns.
pub(crate) async fn run_archive(handle: &LogHandle, config: &ArchiveConfig) {
    tokio::join!(
        upload::run_uploads(handle, config.upload_interval),
        run_retention(handle, config.retention),
        estimate_time_left(handle),
    );
}

async fn run_retention(handle: &LogHandle, retention: Duration) {
    loop {
        sleep((retention / 10).clamp(Duration::from_secs(1), Duration::from_mins(10))).await;
        let status = handle.get_status();
        if status.leader == Some(status.id)
            && let Some((archive, _)) = handle.0.archive.verified.get()
            && let Err(error) = archive.delete_expired(SystemTime::now(), status.horizon).await
        {
            tracing::warn!(%error, "cannot delete expired archive objects");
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
