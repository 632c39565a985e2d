//! The state that the archive's thread shares with the rest of the replica.

use std::sync::Arc;
use std::time::{Duration, Instant};

use surgepage_archive::{Archive, ArchiveError, Batch, LogChecksums};
use surgepage_format::Position;
use surgepage_protocol::ServiceError;
use surgepage_protocol::control::archive::ArchiveStatus;
use tokio::runtime::Handle;
use tokio::sync::{Mutex, Notify, Semaphore, mpsc, watch};

use super::health::ArchiveHealth;
use super::ownership::Announcement;
use super::ownership_record::OwnershipRecord;

/// How many segments are downloaded for subscribers at once.
const MAX_CONCURRENT_DOWNLOADS: usize = 4;

/// A subscriber is sent to another replica once its download has taken this long. Each timeout
/// doubles it, so that a slow archive still serves its subscribers.
const MIN_DOWNLOAD_TIMEOUT: Duration = Duration::from_secs(4);
const MAX_DOWNLOAD_TIMEOUT: Duration = Duration::from_secs(256);

pub(crate) struct ArchiveLink {
    /// Set while the archive is known to hold this cluster's log.
    pub(super) verified: watch::Sender<Option<(Archive, Handle)>>,
    pub(super) health: watch::Sender<ArchiveHealth>,
    pub(super) record: watch::Sender<OwnershipRecord>,
    pub(super) is_record_unsaved: watch::Sender<bool>,
    pub(super) announcement_sender: mpsc::Sender<Announcement>,
    pub(super) announcements: Mutex<mpsc::Receiver<Announcement>>,
    pub(super) start_time: Instant,
    /// The end of the log that this process knows to be overdue, unless it is archived.
    pub(super) known_overdue: watch::Sender<Position>,
    /// Asks for an immediate update of `known_overdue` and of the status field `overdue`.
    pub(super) overdue_update_request: Notify,
    pub(super) checksums: Mutex<LogChecksums>,
    pub(super) download_permits: Arc<Semaphore>,
    download_timeout: Mutex<Duration>,
    pub status: watch::Sender<ArchiveStatus>,
}

impl ArchiveLink {
    pub fn new() -> Self {
        let (announcement_sender, announcements) = mpsc::channel(1);
        Self {
            verified: watch::Sender::default(),
            health: watch::Sender::default(),
            record: watch::Sender::default(),
            is_record_unsaved: watch::Sender::default(),
            announcement_sender,
            announcements: announcements.into(),
            start_time: Instant::now(),
            known_overdue: watch::Sender::default(),
            overdue_update_request: Notify::new(),
            checksums: LogChecksums::new(Position(0)).into(),
            download_permits: Semaphore::new(MAX_CONCURRENT_DOWNLOADS).into(),
            download_timeout: MIN_DOWNLOAD_TIMEOUT.into(),
            status: watch::Sender::default(),
        }
    }

    /// Returns whether the archive is known to belong to another log.
    pub fn has_conflict(&self) -> bool {
        self.health.borrow().conflict.is_some()
    }

    /// Records that the archive task is not waiting for the archive.
    pub(super) fn record_step(&self) {
        self.health.send_modify(|health| health.last_step_time = self.start_time.elapsed());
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
