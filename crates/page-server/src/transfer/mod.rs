//! A page server's traffic with other page servers and with the archive.
//!
//! These tasks run on the main thread or on background threads, so the workers spend time only on their stores.

mod archive_access;
mod calls;
mod migrated_store;
mod page_index;
mod page_reconstruction;
mod page_source;
mod peer;
mod recent_position;
mod reconstruction;
mod shard_log;
mod snapshot;
mod source_copy;
mod source_verification;
mod store_comparison;

use std::time::Duration;

pub(crate) use calls::{TransferRequest, serve_transfer_calls};
pub(crate) use migrated_store::{
    check_mismatch_markers, mark_store_unverified, verify_migrated_stores,
};
pub(crate) use page_index::start_indexer;
pub(crate) use shard_log::write_due_chunks;
pub(crate) use snapshot::start_snapshots;
pub(crate) use source_copy::{follow_source, should_defer_loading};
use surgepage_archive::ArchiveError;
use surgepage_client::ClientError;
use surgepage_format::Position;
use surgepage_protocol::ServiceError;
use surgepage_protocol::shard::ShardId;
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
    Refused(#[from] ServiceError),
    #[error(transparent)]
    Archive(#[from] ArchiveError),
    #[error("the archived log has stayed at position {archived} for {timeout:?}")]
    ArchiveBehind { archived: Position, timeout: Duration },
    #[error("the archive has shard {} only in a snapshot of release 0.1.x, which may lack pages", .0.0)]
    UnverifiedSnapshot(ShardId),
    #[error("the worker no longer needs the reconstruction")]
    Cancelled,
    #[error("cannot measure the process's memory: {0}")]
    MemoryMeasurement(std::io::Error),
    #[error("cannot start a thread: {0}")]
    Thread(#[from] std::io::Error),
}
