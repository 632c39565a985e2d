//! The state that the archive's thread shares with the rest of the replica.

use std::sync::Arc;
use std::time::{Duration, Instant};

use surgepage_archive::{Archive, ArchiveError, Batch, LogChecksums};
use surgepage_format::Position;
use surgepage_protocol::ServiceError;
use surgepage_protocol::control::archive::ArchiveStatus;
use tokio::runtime::Handle;
use tokio::sync::{Mutex, Notify, Semaphore, watch};

/// How many segments are downloaded for subscribers at once.
const MAX_CONCURRENT_DOWNLOADS: usize = 4;

/// A subscriber is sent to another replica once its download has taken this long. Each timeout
/// doubles it, so that a slow archive still serves its subscribers.
const MIN_DOWNLOAD_TIMEOUT: Duration = Duration::from_secs(4);
const MAX_DOWNLOAD_TIMEOUT: Duration = Duration::from_secs(256);

/// After this long without a completed step, the archive counts as failing.
const STALL_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct MetadataCopyStatus {
    /// The newest snapshot of the record at the last attempt that has ended.
    pub attempted_snapshot: Option<String>,
    pub error: Option<String>,
}

pub(crate) struct ArchiveLink {
    /// Set while the archive is known to hold this cluster's log.
    pub verified: watch::Sender<Option<(Archive, Handle)>>,
    /// The error of the last attempt to compare or upload.
    pub error: watch::Sender<Option<String>>,
    /// When the archive task was last not waiting for the archive.
    last_step_time: watch::Sender<Instant>,
    /// The end of the log that this process knows to be overdue, unless it is archived.
    pub known_overdue: watch::Sender<Position>,
    /// Asks for an immediate update of `known_overdue` and of the status field `overdue`.
    pub overdue_update_request: Notify,
    pub checksums: Mutex<LogChecksums>,
    pub download_permits: Arc<Semaphore>,
    download_timeout: Mutex<Duration>,
    pub status: watch::Sender<ArchiveStatus>,
}

impl ArchiveLink {
    pub fn new() -> Self {
        Self {
            verified: watch::Sender::default(),
            error: watch::Sender::default(),
            last_step_time: watch::Sender::new(Instant::now()),
            known_overdue: watch::Sender::default(),
            overdue_update_request: Notify::new(),
            checksums: LogChecksums::new(Position(0)).into(),
            download_permits: Semaphore::new(MAX_CONCURRENT_DOWNLOADS).into(),
            download_timeout: MIN_DOWNLOAD_TIMEOUT.into(),
            status: watch::Sender::default(),
        }
    }

    /// Returns why the archive counts as failing.
    pub fn find_failure(&self) -> Option<String> {
        let is_stalled = self.last_step_time.borrow().elapsed() > STALL_TIMEOUT;
        let describe_stall = || format!("the archive has not answered for over {STALL_TIMEOUT:?}");
        self.error.borrow().clone().or_else(|| is_stalled.then(describe_stall))
    }

    /// Records that the archive task is not waiting for the archive.
    pub fn record_step(&self) {
        self.last_step_time.send_replace(Instant::now());
    }

    /// Returns the archived batches of one segment, from the first that ends after `after`.
    /// `trimmed` is the start of the replica's own log.
    pub async fn read_batches(
        &self,
        after: Position,
        trimmed: Position,
    ) -> Result<Vec<Batch>, ServiceError> {
        let (archive, runtime) = (self.verified.borrow().clone())
            .ok_or_else(|| ServiceError::unavailable("the archive is not open yet"))?;
        let download = async {
            let permit = self.download_permits.clone().acquire_owned().await;
            // The task keeps its permit after a timeout, since a file read cannot be cancelled.
            let read = async move {
                let result = match archive.read_batches(after).await {
                    Err(ArchiveError::Expired { .. }) => {
                        archive.read_log_start().await.map(|log_start| {
                            let oldest_readable = log_start.min(trimmed);
                            Err(ServiceError::TooOld { requested: after, oldest_readable })
                        })
                    }
                    result => result.map(Ok),
                };
                drop(permit);
                result
            };
            runtime.spawn(read).await
        };
        let (timeout, start_time) = (*self.download_timeout.lock().await, Instant::now());
        let result = tokio::time::timeout(timeout, download).await;
        *self.download_timeout.lock().await = (2 * start_time.elapsed())
            .max(timeout / 2)
            .clamp(MIN_DOWNLOAD_TIMEOUT, MAX_DOWNLOAD_TIMEOUT);
        let result = result.unwrap_or(Ok(Err(ArchiveError::Timeout(timeout))));
        result.map_err(ServiceError::unavailable)?.map_err(ServiceError::unavailable)?
    }
}
