//! The input and the outcome of one bounded step of a transfer.

use std::time::Instant;

use surgepage_controller::transfer::{EndLoad, ShardAdmission};
use surgepage_format::PageId;
use surgepage_protocol::ServiceError;
use surgepage_protocol::shard::ShardId;
use surgepage_store::InstallError;

use crate::output::CallError;
use crate::state::SharedState;

pub(crate) struct StepContext<'a> {
    pub state: &'a mut SharedState,
    /// Whether the disk keeps up, and has space. Repairs and versions wait for nothing else, since
    /// they can be what frees the record buffers.
    pub can_install_pages: bool,
    /// See [`SharedState::is_memory_exhausted`].
    pub is_memory_exhausted: &'a dyn Fn(&SharedState) -> bool,
    pub admission: &'a ShardAdmission,
    /// Returns the worker's own load.
    pub measure_load: &'a dyn Fn() -> EndLoad,
    pub now: Instant,
}

impl StepContext<'_> {
    /// Returns whether a load may install pages. Waiting for that paces it.
    pub fn can_load_pages(&self) -> bool {
        self.can_install_pages && self.state.store.can_ingest()
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Progress {
    /// Nothing can be done until a reply, a disk completion or a deadline.
    Blocked,
    Advanced,
    Finished,
}

/// A failed attempt to copy pages. It is retried.
#[derive(Debug, thiserror::Error)]
pub(super) enum TransferError {
    #[error(transparent)]
    Call(#[from] CallError),
    #[error(transparent)]
    Refused(#[from] ServiceError),
    #[error(transparent)]
    Install(#[from] InstallError),
    #[error("the peer's copy of page {0} is damaged")]
    DamagedPage(PageId),
    #[error("the only copy of page {0} fails its checksum, and is retried for 30 s")]
    RecentMismatch(PageId),
    #[error(
        "the only copy of page {0} fails its checksum, so its shard moves only once that page is \
         readable, overwritten or truncated"
    )]
    LastSourceMismatch(PageId),
    #[error("no other copy answers; the archive is used after rereplication_timeout")]
    NoPeer,
    #[error("no other copy answers, and the log is trimmed or lacks the imported pages")]
    NoSource,
    #[error(
        "no other copy answers, and the log may lack imported pages; if no import or restore created \
         this cluster, set is_imported = false and restart this page server"
    )]
    UnknownImport,
    #[error(
        "a shard's copy has a damaged page, and its other copy does not answer; start that page \
         server, on an empty directory if its disk is lost"
    )]
    NoIntactSource,
    #[error("a shard's other copy has yet to repair a damaged page from the log")]
    UnrepairedSource,
    #[error("no other copy of shard {} provides all its pages at the saved position", .0.0)]
    NoOtherCopy(ShardId),
    #[error("the disk has no room for more shards")]
    DiskFull,
    #[error("memory_limit has no room for more shards")]
    MemoryFull,
}
