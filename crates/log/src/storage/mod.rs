//! The log on disk: a chain of preallocated, recycled segment files behind [`LogDisk`].
//!
//! Segments are append-only. A restart and a truncation both start a new segment, which supersedes
//! any later entries of the earlier ones, so no old entry can reappear. A segment is synced before
//! the next one is written, and a file is reused only after its header is durably erased.
//!
//! The [`SegmentWriter`], any readers and one caller of the maintenance methods may run on
//! different threads. No lock is held during I/O.

mod catalog;
mod disk;
mod format;
mod maintenance;
mod reader;
mod recovery;
mod writer;

use std::io;
use std::sync::{Arc, Mutex, MutexGuard};

use self::catalog::Catalog;
pub use self::disk::{BLOCK_BYTES, LogDisk, LogFile};
pub use self::format::{FORMAT_VERSION, SegmentStart, VoteRecord};
pub use self::reader::{DamagedEntry, ReadError, ReadStart};
pub use self::recovery::RecoveredLog;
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
}

/// The segments of one replica.
pub struct LogStorage {
    disk: Arc<dyn LogDisk>,
    segment_bytes: usize,
    catalog: Mutex<Catalog>,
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
