//! The disk requests that a store emits.

use std::collections::{BTreeSet, VecDeque};
use std::ops::{Deref, DerefMut};
use std::sync::Arc;

use surgepage_format::PAGE_SIZE;
pub use surgepage_format::{AlignedBuffer, BLOCK_BYTES};

use crate::reconstruction::TaskId;

/// The size of a sequential transfer. A foreground read may have to wait for one.
pub(crate) const TRANSFER_BYTES: usize = 128 << 10;

/// The bytes of idle buffers that are kept for each size class.
const MAX_POOLED_BYTES: usize = 4 << 20;

const SIZE_CLASS_COUNT: usize = (TRANSFER_BYTES / BLOCK_BYTES).ilog2() as usize + 1;

/// The files of a store. Bytes that were never written read as zeros.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum StoreFile {
    /// The record of the last commit.
    Manifest,
    /// Page images.
    Images,
    /// Records and changes to the catalog.
    Journal,
    /// Copies of replayed records, grouped by page.
    History,
    /// The catalog's checkpoints with even generations.
    EvenCheckpoint,
    /// The catalog's checkpoints with odd generations.
    OddCheckpoint,
}

impl StoreFile {
    /// Every file, indexed by `file as usize`.
    pub const ALL: [Self; 6] = [
        Self::Manifest,
        Self::Images,
        Self::Journal,
        Self::History,
        Self::EvenCheckpoint,
        Self::OddCheckpoint,
    ];

    /// Returns the file's name in the store's directory.
    pub fn get_name(self) -> &'static str {
        ["manifest", "images", "journal", "history", "checkpoint.0", "checkpoint.1"][self as usize]
    }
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
    /// Images that the store still reads while they are written. A mutable borrow copies them.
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
    sequence: u64,
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum IoPurpose {
    LoadImage(TaskId),
    LoadRecord(TaskId),
    LoadSegment { address: u64 },
    WriteImages { first_slot: u32 },
    WriteJournal,
    WriteCheckpoint,
    Commit,
}

/// The requests that the caller has yet to take, and the buffers that it has returned.
#[derive(Default)]
pub(crate) struct IoQueue {
    requests: VecDeque<IoRequest>,
    next_sequence: u64,
    /// In ascending order.
    unfinished_writes: VecDeque<u64>,
    pub unfinished_write_bytes: usize,
    /// The files that were written since a commit last took this set.
    pub unsynced_files: BTreeSet<StoreFile>,
    idle_buffers: [Vec<AlignedBuffer>; SIZE_CLASS_COUNT],
}

impl IoQueue {
    /// Returns a buffer with arbitrary contents, with `byte_count` rounded up to whole blocks.
    pub fn take_buffer(&mut self, byte_count: usize) -> AlignedBuffer {
        let block_count = byte_count.div_ceil(BLOCK_BYTES);
        let size_class = block_count.next_power_of_two().ilog2() as usize;
        let Some(idle_buffers) = self.idle_buffers.get_mut(size_class) else {
            return AlignedBuffer::new(byte_count);
        };
        let mut buffer =
            idle_buffers.pop().unwrap_or_else(|| AlignedBuffer::new(BLOCK_BYTES << size_class));
        buffer.reset_length(byte_count);
        buffer
    }

    pub fn take_page_buffer(&mut self) -> AlignedBuffer {
        self.take_buffer(PAGE_SIZE)
    }

    /// Returns a buffer that holds `bytes`, padded with zeros.
    pub fn copy_to_buffer(&mut self, bytes: &[u8]) -> AlignedBuffer {
        let mut buffer = self.take_buffer(bytes.len());
        let (data, padding) = buffer.split_at_mut(bytes.len());
        data.copy_from_slice(bytes);
        padding.fill(0);
        buffer
    }

    pub fn recycle_buffer(&mut self, buffer: AlignedBuffer) {
        let capacity = buffer.get_capacity();
        if capacity.is_power_of_two()
            && let Some(idle_buffers) =
                self.idle_buffers.get_mut((capacity / BLOCK_BYTES).ilog2() as usize)
            && idle_buffers.len() * capacity < MAX_POOLED_BYTES
        {
            idle_buffers.push(buffer);
        }
    }

    pub fn push_read(
        &mut self,
        purpose: IoPurpose,
        priority: IoPriority,
        file: StoreFile,
        offset: u64,
        byte_count: usize,
    ) {
        let buffer = self.take_buffer(byte_count).into();
        let tag = self.create_tag(purpose, IoKind::Read);
        self.requests.push_back(IoRequest { tag, kind: tag.kind, priority, file, offset, buffer });
    }

    pub fn push_write(
        &mut self,
        purpose: IoPurpose,
        file: StoreFile,
        offset: u64,
        buffer: impl Into<IoBuffer>,
    ) {
        let (tag, buffer) = (self.create_tag(purpose, IoKind::Write), buffer.into());
        self.unfinished_writes.push_back(tag.sequence);
        self.unfinished_write_bytes += buffer.len();
        self.unsynced_files.insert(file);
        self.push_background_request(tag, file, offset, buffer);
    }

    pub fn push_sync(&mut self, file: StoreFile) {
        let tag = self.create_tag(IoPurpose::Commit, IoKind::Sync);
        self.push_background_request(tag, file, 0, AlignedBuffer::default().into());
    }

    fn push_background_request(
        &mut self,
        tag: IoTag,
        file: StoreFile,
        offset: u64,
        buffer: IoBuffer,
    ) {
        let priority = IoPriority::Background;
        self.requests.push_back(IoRequest { tag, kind: tag.kind, priority, file, offset, buffer });
    }

    fn create_tag(&mut self, purpose: IoPurpose, kind: IoKind) -> IoTag {
        self.next_sequence += 1;
        IoTag { purpose, kind, sequence: self.next_sequence - 1 }
    }

    pub fn pop_request(&mut self) -> Option<IoRequest> {
        self.requests.pop_front()
    }

    pub fn finish_write(&mut self, tag: IoTag, byte_count: usize) {
        let index = self.unfinished_writes.binary_search(&tag.sequence);
        self.unfinished_writes.remove(index.expect("a write completes once"));
        self.unfinished_write_bytes -= byte_count;
    }

    /// Returns a barrier behind every write so far.
    pub fn create_barrier(&self) -> WriteBarrier {
        WriteBarrier(self.next_sequence)
    }

    /// Returns whether every write before `barrier` has completed.
    pub fn has_passed(&self, barrier: WriteBarrier) -> bool {
        self.unfinished_writes.front().is_none_or(|sequence| *sequence >= barrier.0)
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct WriteBarrier(u64);
