//! The log on disk: a chain of preallocated, recycled segment files behind [`LogDisk`].
//!
//! Segments are append-only. A restart and a truncation both start a new segment, which supersedes
//! any later entries of the earlier ones, so no old entry can reappear. It takes over the remaining
//! entries of the newest segment and frees that file, so neither uses up space. A segment is synced
//! before the next one is written, and a file is reused only after its header is durably erased.
//!
//! The [`SegmentWriter`], any readers and one caller of the maintenance methods may run on
//! different threads. The catalog is not locked during I/O.

mod batch_checksums;
mod catalog;
mod damage;
mod disk;
#[cfg(test)]
mod disk_fault_tests;
mod format;
mod maintenance;
mod reader;
mod recovery;
#[cfg(test)]
mod tail_tests;
#[cfg(test)]
mod tests;
mod unreadable;
mod writer;

use std::io;
use std::sync::{Arc, Mutex, MutexGuard};

use self::catalog::Catalog;
pub use self::catalog::ReadStart;
pub use self::disk::{BLOCK_BYTES, LogDisk, LogFile};
pub use self::format::{FORMAT_VERSION, LogDamage, RECORD_BYTES, SegmentStart, VoteRecord};
pub use self::reader::{DamagedEntry, ReadError};
pub use self::recovery::RecoveredLog;
pub use self::unreadable::{MediaError, UnreadableLog, is_media_error};
pub use self::writer::{SegmentWriter, StorageWrite};
use crate::entry::LogPoint;

/// A failure of the data directory.
#[derive(Debug, thiserror::Error)]
pub enum StorageError {
    /// A file operation failed.
    #[error(transparent)]
    Io(#[from] io::Error),
    /// A newer release wrote the files.
    #[error("the log has format version {0}, but this release reads version {FORMAT_VERSION}")]
    UnknownVersion(u32),
    /// A snapshot passes its checksum, so it is no torn write, but has another format.
    #[error("the snapshot in {0} cannot be decoded; use the release that wrote it")]
    UnknownSnapshot(LogFile),
    /// A file was written with another `cluster_id`.
    #[error("the file {0} belongs to another cluster; delete it")]
    OtherCluster(LogFile),
}

/// The segments of one replica.
pub struct LogStorage {
    disk: Arc<dyn LogDisk>,
    segment_bytes: usize,
    cluster_id: u128,
    catalog: Mutex<Catalog>,
    /// Held while a segment's predecessor is removed from its header, or copied to its replacement.
    predecessor_lock: Mutex<()>,
}

impl LogStorage {
    /// Returns the boundary before the first entry on disk.
    pub fn get_log_start(&self) -> LogPoint {
        self.lock_catalog().get_log_start()
    }

    /// Returns the size of the segments in use, without the spare files.
    pub fn get_used_bytes(&self) -> u64 {
        (self.lock_catalog().segments.len() * self.segment_bytes) as u64
    }

    fn lock_catalog(&self) -> MutexGuard<'_, Catalog> {
        self.catalog.lock().expect("no thread panics while it holds the catalog")
    }
}
