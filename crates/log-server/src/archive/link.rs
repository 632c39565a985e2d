//! The state that the archive's thread shares with the rest of the replica.

use std::time::Instant;

use surgepage_archive::{Archive, ArchiveError, Batch, LogChecksums};
use surgepage_format::Position;
use surgepage_protocol::ServiceError;
use surgepage_protocol::control::archive::ArchiveStatus;
use tokio::runtime::Handle;
use tokio::sync::{Mutex, Semaphore, watch};

use super::health::ArchiveHealth;

/// How many segments are downloaded for subscribers at once.
const MAX_CONCURRENT_DOWNLOADS: usize = 4;

pub(crate) struct ArchiveLink {
    /// Set while the archive is known to hold this cluster's log.
    pub(super) verified: watch::Sender<Option<(Archive, Handle)>>,
    pub(super) health: watch::Sender<ArchiveHealth>,
    pub(super) start_time: Instant,
    pub(super) checksums: Mutex<LogChecksums>,
    pub(super) download_permits: Semaphore,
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
    pub(super) fn record_step(&self) {
        self.health.send_modify(|health| health.last_step_time = self.start_time.elapsed());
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
