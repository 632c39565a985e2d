//! Brings pages from elsewhere into a worker's store: whole shards, and single damaged pages.
//!
//! These tasks run on the main thread, so the workers spend time only on installing pages.

mod archive_access;
mod base;
mod copy;
mod loader;
mod pacer;
mod peer;
mod repair;
mod shard_log;
mod snapshot;
mod target;

use std::time::Duration;

pub(crate) use loader::load_assigned_shards;
pub(crate) use repair::repair_damaged_pages;
pub(crate) use shard_log::write_due_chunks;
pub(crate) use snapshot::write_due_snapshots;
use surgepage_archive::ArchiveError;
use surgepage_client::ClientError;
use surgepage_format::PageId;
use surgepage_store::InstallError;
use surgepage_transport::TransportError;

/// A failed attempt to copy pages. It is retried.
#[derive(Debug, thiserror::Error)]
pub(crate) enum TransferError {
    #[error(transparent)]
    Peer(#[from] TransportError),
    #[error("the peer did not answer within {0:?}")]
    Timeout(Duration),
    #[error(transparent)]
    Log(#[from] ClientError),
    #[error(transparent)]
    Install(#[from] InstallError),
    #[error(transparent)]
    Archive(#[from] ArchiveError),
    #[error("the peer's copy of page {0} is damaged")]
    DamagedPage(PageId),
    #[error("cannot start a thread: {0}")]
    Thread(#[from] std::io::Error),
    #[error("no other copy answers; the archive is used after rereplication_timeout")]
    NoPeer,
    #[error("no other copy answers, and the log no longer starts at start_position")]
    NoSource,
}
