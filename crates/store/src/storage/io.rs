//! The disk requests that a store emits.

use std::ops::{Deref, DerefMut};
use std::sync::Arc;

pub use surgepage_format::{AlignedBuffer, BLOCK_BYTES};

/// The size of a sequential transfer. A foreground read may have to wait for one.
pub(crate) const TRANSFER_BYTES: usize = 128 << 10;

slotmap::new_key_type! {
    pub(crate) struct LoadGroupId;
}

/// The files of a store. Bytes that were never written read as zeros.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum StoreFile {
    /// The record of the last commit.
    Manifest,
    /// Page images.
    Images,
    /// Records, grouped by page.
    Runs,
    /// Recent records, changes to the catalog and its compacted copy.
    Journal,
    /// The journal of format version 1.
    ObsoleteJournal,
    /// The copies of replayed records in format version 1.
    ObsoleteHistory,
    /// The checkpoints with even generations in format version 1.
    ObsoleteEvenCheckpoint,
    /// Those with odd generations.
    ObsoleteOddCheckpoint,
}

impl StoreFile {
    /// The files that an [`IoRequest`] can name.
    pub const ALL: [Self; 4] = [Self::Manifest, Self::Images, Self::Runs, Self::Journal];

    /// The files that only a migration reads. The caller deletes them after [`crate::Store::open`].
    pub const OBSOLETE: [Self; 4] = [
        Self::ObsoleteJournal,
        Self::ObsoleteHistory,
        Self::ObsoleteEvenCheckpoint,
        Self::ObsoleteOddCheckpoint,
    ];

    /// Returns the file's name in the store's directory.
    pub fn get_name(self) -> &'static str {
        [
            "manifest",
            "images",
            "runs",
            "journal.2",
            "journal",
            "history",
            "checkpoint.0",
            "checkpoint.1",
        ][self as usize]
    }
}

/// The disk access of [`crate::Store::open`]. Buffers and offsets are aligned to blocks.
pub trait BlockingIo {
    /// Performs one operation. A read past the end of `file` gives zeros.
    fn run_operation(
        &mut self,
        kind: IoKind,
        file: StoreFile,
        offset: u64,
        buffer: &mut [u8],
    ) -> std::io::Result<()>;

    /// Names the range of the next operation, which reads the journal. It may be started now.
    fn announce_journal_read(&mut self, _offset: u64, _byte_count: usize) {}

    /// Names the addresses of memory that is about to be filled. It may be faulted in now.
    fn announce_memory_use(&mut self, _addresses: std::ops::Range<usize>) {}

    /// Returns the length of `file`.
    fn get_length(&mut self, file: StoreFile) -> std::io::Result<u64>;
}

/// What an [`IoRequest`] does.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum IoKind {
    /// Fills the buffer.
    Read,
    /// Writes the buffer. The caller retries a failed write until it succeeds, or stops.
    Write,
    /// Makes the file's completed writes durable. The caller stops if it fails.
    Sync,
}

/// Who waits for an [`IoRequest`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum IoPriority {
    /// A client's read, or replay that such a read may need.
    Foreground,
    /// Nobody.
    Background,
}

/// A disk request. Requests may complete in any order.
pub struct IoRequest {
    /// The value to pass to [`crate::Store::complete_io`].
    pub tag: IoTag,
    /// The operation.
    pub kind: IoKind,
    /// Its priority.
    pub priority: IoPriority,
    /// Its file.
    pub file: StoreFile,
    /// Its offset in the file.
    pub offset: u64,
    /// Its data. Empty for a sync.
    pub buffer: IoBuffer,
}

/// The data of an [`IoRequest`].
pub enum IoBuffer {
    /// Data that only the request uses.
    Owned(AlignedBuffer),
    /// Data that the store still reads while it is written. A mutable borrow copies it.
    Shared(Arc<AlignedBuffer>),
}

impl Deref for IoBuffer {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        match self {
            Self::Owned(buffer) => buffer,
            Self::Shared(buffer) => buffer,
        }
    }
}

impl DerefMut for IoBuffer {
    #[inline]
    fn deref_mut(&mut self) -> &mut [u8] {
        match self {
            Self::Owned(buffer) => buffer,
            Self::Shared(buffer) => Arc::<AlignedBuffer>::make_mut(buffer),
        }
    }
}

impl From<AlignedBuffer> for IoBuffer {
    fn from(buffer: AlignedBuffer) -> Self {
        Self::Owned(buffer)
    }
}

/// Identifies an [`IoRequest`] to its store.
#[derive(Clone, Copy, Debug)]
pub struct IoTag {
    pub(crate) purpose: IoPurpose,
    pub(crate) kind: IoKind,
    pub(super) sequence: u64,
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum IoPurpose {
    Load(LoadGroupId),
    /// A write whose data is read from memory until it completes.
    WriteShared {
        file: StoreFile,
        offset: u64,
    },
    WriteJournal,
    Commit,
}
