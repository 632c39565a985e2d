//! The requests that the caller has yet to take or to complete, and their buffers.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use slotmap::SlotMap;
use smallvec::SmallVec;
use surgepage_format::PAGE_SIZE;

use super::io::{
    AlignedBuffer, BLOCK_BYTES, IoBuffer, IoKind, IoPriority, IoPurpose, IoRequest, IoTag,
    LoadGroupId, StoreFile, TRANSFER_BYTES,
};
use crate::ordinal::Ordinal;

/// Ingest and urgent replay pause while this many bytes wait to be written.
pub(crate) const MAX_UNFINISHED_WRITE_BYTES: usize = 8 << 20;

/// The bytes of idle buffers that are kept for each size class.
const MAX_POOLED_BYTES: usize = 2 << 20;

/// The records of most reconstructions fit in a list of this size. Lists of this size and of its
/// next doublings are reused, up to the given bytes of each size.
pub(crate) const POOLED_RECORD_BYTES: usize = 2048;
const RECORD_CLASS_COUNT: usize = 6;
const MAX_POOLED_RECORD_BYTES: usize = 128 << 10;

const SIZE_CLASS_COUNT: usize = (TRANSFER_BYTES / BLOCK_BYTES).ilog2() as usize + 1;

/// Loads that are at most this far apart share a request.
pub(crate) const MAX_GAP_BYTES: u64 = 3 * PAGE_SIZE as u64;

slotmap::new_key_type! {
    pub(crate) struct ReadId;
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum LoadOwner {
    Read(ReadId),
    Replay { ordinal: Ordinal, attempt: u32 },
}

/// An image or a run that a reconstruction needs from disk.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Load {
    pub owner: LoadOwner,
    pub priority: IoPriority,
    pub file: StoreFile,
    pub offset: u64,
    pub length: u32,
    pub checksum: u32,
    /// Whether the blocks hold a compressed image.
    pub is_compressed: bool,
    /// Where a run belongs among its owner's records.
    pub output_offset: usize,
    /// Whether the load has its request to itself. If the owner has not set it, the queue decides.
    pub is_alone: bool,
}

/// Marks the requests that were issued before some time.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Barrier(u64);

#[derive(Default)]
pub(crate) struct IoQueue {
    requests: VecDeque<IoRequest>,
    /// The loads that are in no request yet.
    new_loads: Vec<Load>,
    load_groups: SlotMap<LoadGroupId, SmallVec<[Load; 1]>>,
    next_sequence: u64,
    /// Sequence numbers in ascending order.
    unfinished_reads: VecDeque<u64>,
    unfinished_writes: VecDeque<u64>,
    pub unfinished_write_bytes: usize,
    /// For each of [`StoreFile::ALL`], in the order of their offsets, which is mostly that of their start.
    shared_writes: [VecDeque<(u64, Arc<AlignedBuffer>)>; StoreFile::ALL.len()],
    /// The allocations of finished shared writes, without their buffers.
    idle_handles: Vec<Arc<AlignedBuffer>>,
    /// Whether each of [`StoreFile::ALL`] was written since [`Self::take_unsynced_files`].
    is_unsynced: [bool; StoreFile::ALL.len()],
    idle_buffers: [Vec<AlignedBuffer>; SIZE_CLASS_COUNT],
    idle_record_lists: [Vec<Vec<u8>>; RECORD_CLASS_COUNT],
}

impl IoQueue {
    #[inline]
    pub fn has_room_for_writes(&self) -> bool {
        self.unfinished_write_bytes < MAX_UNFINISHED_WRITE_BYTES
    }

    /// Returns a buffer with arbitrary contents, with `byte_count` rounded up to whole blocks.
    #[inline(always)]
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

    /// Returns a buffer that holds `bytes`, padded with zeros.
    pub fn copy_to_buffer(&mut self, bytes: &[u8]) -> AlignedBuffer {
        let mut buffer = self.take_buffer(bytes.len());
        let (data, padding) = buffer.split_at_mut(bytes.len());
        data.copy_from_slice(bytes);
        padding.fill(0);
        buffer
    }

    pub fn take_zeroed_page(&mut self) -> AlignedBuffer {
        let mut buffer = self.take_buffer(PAGE_SIZE);
        buffer.fill(0);
        buffer
    }

    #[inline(always)]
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

    /// Returns an empty list with room for `byte_count` bytes of records.
    #[inline]
    pub fn take_record_list(&mut self, byte_count: usize) -> Vec<u8> {
        let size_class = get_record_class(byte_count);
        match self.idle_record_lists.get_mut(size_class).filter(|_| byte_count > 0) {
            Some(lists) => {
                lists.pop().unwrap_or_else(|| Vec::with_capacity(POOLED_RECORD_BYTES << size_class))
            }
            None => Vec::with_capacity(byte_count),
        }
    }

    #[inline]
    pub fn recycle_record_list(&mut self, mut records: Vec<u8>) {
        let (capacity, size_class) = (records.capacity(), get_record_class(records.capacity()));
        if let Some(lists) = self.idle_record_lists.get_mut(size_class)
            && capacity == POOLED_RECORD_BYTES << size_class
            && lists.len() * capacity < MAX_POOLED_RECORD_BYTES
        {
            records.clear();
            lists.push(records);
        }
    }

    #[inline]
    pub fn push_load(&mut self, load: Load) {
        self.new_loads.push(load);
    }

    #[inline(always)]
    pub fn push_write(
        &mut self,
        purpose: IoPurpose,
        file: StoreFile,
        offset: u64,
        buffer: IoBuffer,
    ) {
        self.unfinished_writes.push_back(self.next_sequence);
        self.unfinished_write_bytes += buffer.len();
        self.is_unsynced[file as usize] = true;
        self.push_request((purpose, IoKind::Write), IoPriority::Background, (file, offset), buffer);
    }

    /// Starts a write whose data [`Self::get_unwritten_bytes`] finds until it completes.
    #[inline(always)]
    pub fn push_shared_write(&mut self, file: StoreFile, offset: u64, buffer: AlignedBuffer) {
        let mut handle = self.idle_handles.pop().unwrap_or_default();
        *Arc::get_mut(&mut handle).expect("an idle handle is unique") = buffer;
        let writes = &mut self.shared_writes[file as usize];
        if writes.back().is_none_or(|last| last.0 < offset) {
            writes.push_back((offset, handle.clone()));
        } else {
            writes
                .insert(writes.partition_point(|write| write.0 < offset), (offset, handle.clone()));
        }
        self.push_write(
            IoPurpose::WriteShared { file, offset },
            file,
            offset,
            IoBuffer::Shared(handle),
        );
    }

    /// Returns the bytes from `offset` to the end of the unfinished write that includes it.
    #[inline(always)]
    pub fn get_unwritten_bytes(&self, file: StoreFile, offset: u64) -> Option<&[u8]> {
        let writes = &self.shared_writes[file as usize];
        writes.front().filter(|first| first.0 <= offset)?;
        let (start, buffer) =
            &writes[writes.partition_point(|write| write.0 <= offset).checked_sub(1)?];
        buffer.get((offset - start) as usize..).filter(|bytes| !bytes.is_empty())
    }

    pub fn is_unsynced(&self, file: StoreFile) -> bool {
        self.is_unsynced[file as usize]
    }

    /// Returns the files that were written since the last call.
    pub fn take_unsynced_files(&mut self) -> BTreeSet<StoreFile> {
        let is_unsynced = std::mem::take(&mut self.is_unsynced);
        StoreFile::ALL.into_iter().filter(|file| is_unsynced[*file as usize]).collect()
    }

    pub fn push_sync(&mut self, file: StoreFile) {
        let buffer = AlignedBuffer::default().into();
        self.push_request(
            (IoPurpose::Commit, IoKind::Sync),
            IoPriority::Background,
            (file, 0),
            buffer,
        );
    }

    #[inline(always)]
    pub fn pop_request(&mut self) -> Option<IoRequest> {
        if !self.new_loads.is_empty() {
            self.group_new_loads();
        }
        self.requests.pop_front()
    }

    /// Accounts for a finished request, and returns its buffer.
    #[inline(always)]
    pub fn finish_request(&mut self, tag: IoTag, buffer: IoBuffer) -> AlignedBuffer {
        if let IoPurpose::WriteShared { file, offset } = tag.purpose {
            remove_sorted(&mut self.shared_writes[file as usize], offset, |write| write.0);
        }
        let remove_sequence =
            |sequences| remove_sorted(sequences, tag.sequence, |sequence| *sequence);
        match tag.kind {
            IoKind::Read => remove_sequence(&mut self.unfinished_reads),
            IoKind::Write => {
                remove_sequence(&mut self.unfinished_writes);
                self.unfinished_write_bytes -= buffer.len();
            }
            IoKind::Sync => {}
        }
        match buffer {
            IoBuffer::Owned(buffer) => buffer,
            IoBuffer::Shared(mut handle) => {
                let buffer = std::mem::take(Arc::make_mut(&mut handle));
                self.idle_handles.push(handle);
                buffer
            }
        }
    }

    /// Returns the loads of a finished read. Its buffer starts with the block of the first.
    #[inline(always)]
    pub fn take_loads(&mut self, group_id: LoadGroupId) -> SmallVec<[Load; 1]> {
        self.load_groups.remove(group_id).expect("a read completes once")
    }

    pub fn create_barrier(&mut self) -> Barrier {
        self.group_new_loads();
        Barrier(self.next_sequence)
    }

    pub fn have_writes_passed(&self, barrier: Barrier) -> bool {
        self.unfinished_writes.front().is_none_or(|sequence| *sequence >= barrier.0)
    }

    pub fn have_reads_passed(&self, barrier: Barrier) -> bool {
        self.unfinished_reads.front().is_none_or(|sequence| *sequence >= barrier.0)
    }

    fn group_new_loads(&mut self) {
        let mut new_loads = std::mem::take(&mut self.new_loads);
        new_loads.sort_unstable_by_key(|load| {
            (load.priority as u128) << 72 | (load.file as u128) << 64 | u128::from(load.offset)
        });
        let mut loads = &new_loads[..];
        while let Some(&first) = loads.split_off_first() {
            let get_end = |load: &Load| load.offset + u64::from(load.length);
            let (start, mut end) =
                (first.offset - first.offset % BLOCK_BYTES as u64, get_end(&first));
            let mut group = SmallVec::from_buf([first]);
            while let [load, later_loads @ ..] = loads
                && (load.priority, load.file) == (first.priority, first.file)
                && !(first.is_alone || load.is_alone)
                && load.offset <= end + MAX_GAP_BYTES
                && get_end(load) <= start + TRANSFER_BYTES as u64
            {
                (end, loads) = (end.max(get_end(load)), later_loads);
                group.push(*load);
            }
            group[0].is_alone = group.len() == 1;
            let purpose = IoPurpose::Load(self.load_groups.insert(group));
            let buffer = self.take_buffer((end - start) as usize).into();
            self.unfinished_reads.push_back(self.next_sequence);
            self.push_request((purpose, IoKind::Read), first.priority, (first.file, start), buffer);
        }
        new_loads.clear();
        self.new_loads = new_loads;
    }

    #[inline(always)]
    fn push_request(
        &mut self,
        (purpose, kind): (IoPurpose, IoKind),
        priority: IoPriority,
        (file, offset): (StoreFile, u64),
        buffer: IoBuffer,
    ) {
        let tag = IoTag { purpose, kind, sequence: self.next_sequence };
        self.next_sequence += 1;
        self.requests.push_back(IoRequest { tag, kind, priority, file, offset, buffer });
    }
}

/// Removes the item with `key` from `items`, which are sorted by `get_key`.
#[inline(always)]
fn remove_sorted<T>(items: &mut VecDeque<T>, key: u64, get_key: impl Fn(&T) -> u64) {
    if items.pop_front_if(|item| get_key(item) == key).is_none() {
        items.remove(items.binary_search_by_key(&key, get_key).expect("a request completes once"));
    }
}

#[inline]
fn get_record_class(byte_count: usize) -> usize {
    byte_count.div_ceil(POOLED_RECORD_BYTES).next_power_of_two().ilog2() as usize
}
