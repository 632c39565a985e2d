//! The journal: an append-only sequence of records and catalog updates.
//!
//! Its address space is cut into equal segments, each stored at some index of the journal file.
//! The newest segments are also resident in memory. No block is written twice within a segment's
//! life, so a torn write cannot damage committed entries.

mod entry;

use std::collections::{BTreeSet, VecDeque};

use serde::{Deserialize, Serialize};
use surgepage_format::{MAX_PAGE_RECORD_BYTES, Position};

use crate::catalog::Update;
use crate::io::{BLOCK_BYTES, IoPurpose, IoQueue, StoreFile, TRANSFER_BYTES, WriteBarrier};
use crate::memory::Region;
use crate::prefetch::prefetch;
pub(crate) use entry::{
    Entry, NO_ANCHOR, Record, decode_entry, decode_record, get_stated_length, peek_links,
};

/// An offset in the journal's address space. No record has the address 0.
pub(crate) type Address = u64;

/// An upper bound on the length of any entry.
pub(crate) const MAX_ENTRY_BYTES: usize = MAX_PAGE_RECORD_BYTES + 32;

/// Each append prefetches this many bytes, that far ahead.
const PREFETCHED_BYTES: usize = 129;
const PREFETCH_DISTANCE_BYTES: usize = 1536;

const SEAL_BATCH_BYTES: u64 = 8 << 10;

/// What a checkpoint stores about a segment.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct SegmentInfo {
    pub file_index: u32,
    /// No record in the segment is newer. In the history journal, nor is any record's version.
    pub last_position: Position,
}

pub(crate) struct Segment {
    pub info: SegmentInfo,
    pub memory: Option<Region>,
    /// Whether `memory` was filled by appending alone, and so needs no verification.
    is_original: bool,
    /// The segment is on disk once this barrier has passed. Unset on the last segment.
    pub write_barrier: WriteBarrier,
}

impl Segment {
    pub fn new(info: SegmentInfo) -> Self {
        Self { info, memory: None, is_original: false, write_barrier: WriteBarrier::default() }
    }
}

/// The journal file's free space.
#[derive(Default)]
pub(crate) struct SegmentSpace {
    pub file_segment_count: u32,
    pub free_indexes: Vec<u32>,
    /// The indexes that the journal no longer uses, but the last commit may.
    pub retired_indexes: Vec<u32>,
}

/// The addresses of a journal's live entries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct JournalRange {
    pub start: Address,
    pub end: Address,
}

/// What a checkpoint stores about a journal.
#[derive(Serialize, Deserialize)]
pub(crate) struct SegmentTable {
    pub start: Address,
    pub segments: Vec<SegmentInfo>,
}

pub(crate) struct Journal {
    pub file: StoreFile,
    pub segment_bytes: usize,
    /// The address of the first segment.
    pub start: Address,
    /// Never empty. The last `resident_count` have memory, and there is at least one of those.
    pub segments: VecDeque<Segment>,
    pub resident_count: usize,
    /// The address of the next entry, in the last segment.
    pub end: Address,
    /// The entries before this address have their checksums.
    sealed: Address,
    /// Writes have been issued up to this multiple of the block size.
    pub flushed: Address,
    pub space: SegmentSpace,
}

/// An entry that is ready to be appended.
pub(crate) struct NewEntry<'a> {
    kind: u8,
    body_parts: [&'a [u8]; 2],
}

impl NewEntry<'_> {
    #[inline]
    pub fn with_record<T>(record: &Record<'_>, append: impl FnOnce(NewEntry<'_>) -> T) -> T {
        append(NewEntry {
            kind: entry::RECORD,
            body_parts: [&record.encode_prefix(), record.payload],
        })
    }

    pub fn with_history_segment<T>(file_index: u32, append: impl FnOnce(NewEntry<'_>) -> T) -> T {
        append(NewEntry {
            kind: entry::HISTORY_SEGMENT,
            body_parts: [&file_index.to_le_bytes(), &[]],
        })
    }

    pub fn with_update<T>(update: &Update, append: impl FnOnce(NewEntry<'_>) -> T) -> T {
        let mut buffer = [0; 128];
        let body = postcard::to_slice(update, &mut buffer).expect("an update is under 128 bytes");
        append(NewEntry { kind: entry::UPDATE, body_parts: [body, &[]] })
    }
}

impl Journal {
    /// Starts to recover a journal. [`Self::finish_recovery`] completes it.
    pub fn from_table(file: StoreFile, segment_bytes: usize, table: SegmentTable) -> Self {
        let SegmentTable { start, segments } = table;
        let segments = segments.into_iter().map(Segment::new).collect();
        let space = SegmentSpace::default();
        Self {
            file,
            segment_bytes,
            start,
            segments,
            resident_count: 1,
            end: start,
            sealed: start,
            flushed: start,
            space,
        }
    }

    /// Cuts the journal to the committed `range`. `memory` holds its last segment.
    pub fn finish_recovery(&mut self, range: JournalRange, memory: Region) {
        self.segments.drain(..(range.start - self.start) as usize / self.segment_bytes);
        self.start = range.start;
        (self.end, self.sealed, self.flushed) = (range.end, range.end, range.end);
        self.get_last_segment_mut().memory = Some(memory);
        let used_indexes: BTreeSet<u32> =
            self.segments.iter().map(|segment| segment.info.file_index).collect();
        let file_segment_count = used_indexes.last().map_or(0, |index| index + 1);
        let free_indexes =
            (0..file_segment_count).filter(|index| !used_indexes.contains(index)).collect();
        self.space = SegmentSpace { file_segment_count, free_indexes, retired_indexes: Vec::new() };
    }

    pub fn get_range(&self) -> JournalRange {
        JournalRange { start: self.start, end: self.end }
    }

    pub fn get_segment_table(&self) -> SegmentTable {
        SegmentTable {
            start: self.start,
            segments: self.segments.iter().map(|segment| segment.info).collect(),
        }
    }

    #[inline]
    pub fn get_segment_offset(&self, address: Address) -> usize {
        address as usize & (self.segment_bytes - 1)
    }

    #[inline]
    fn get_segment(&self, address: Address) -> Option<&Segment> {
        self.segments
            .get((address.checked_sub(self.start)? >> self.segment_bytes.trailing_zeros()) as usize)
    }

    pub fn get_segment_address(&self, segment_index: usize) -> Address {
        self.start + (segment_index * self.segment_bytes) as u64
    }

    pub fn get_first_resident_index(&self) -> usize {
        self.segments.len() - self.resident_count
    }

    pub fn get_last_segment_mut(&mut self) -> &mut Segment {
        self.segments.back_mut().expect("the journal has a segment")
    }

    /// Returns the bytes from `address` to the end of its segment, if they are in memory.
    #[inline]
    pub fn get_resident_bytes(&self, address: Address) -> Option<&[u8]> {
        Some(&self.get_segment(address)?.memory.as_ref()?[self.get_segment_offset(address)..])
    }

    /// Returns the record at `address`, if it is in memory and undamaged.
    #[inline]
    pub fn get_resident_record(&self, address: Address) -> Option<Record<'_>> {
        let segment = self.get_segment(address)?;
        let bytes = &segment.memory.as_ref()?[self.get_segment_offset(address)..];
        if segment.is_original || address >= self.sealed {
            entry::decode_unverified_record(bytes)
        } else {
            decode_record(bytes, address)
        }
    }

    /// Returns the offset of `address` in the journal file, unless it was reclaimed.
    pub fn get_file_offset(&self, address: Address) -> Option<u64> {
        let file_index = u64::from(self.get_segment(address)?.info.file_index);
        Some(file_index * self.segment_bytes as u64 + self.get_segment_offset(address) as u64)
    }

    #[inline]
    pub fn has_room_for(&self, entry: &NewEntry<'_>) -> bool {
        // One block stays free, for the entry that ends the segment.
        self.get_segment_offset(self.end) + entry::get_entry_bytes(entry.body_parts) + BLOCK_BYTES
            <= self.segment_bytes
    }

    /// Appends `entry`, for which the last segment must have room. Returns its address.
    #[inline(always)]
    pub fn append_entry(&mut self, entry: NewEntry<'_>, io: &mut IoQueue) -> Address {
        let address = self.encode_at_end(entry.kind, entry.body_parts);
        if self.end - self.sealed >= SEAL_BATCH_BYTES {
            self.seal_entries();
            if self.end - self.flushed >= TRANSFER_BYTES as u64 {
                self.write_bytes(TRANSFER_BYTES, io);
            }
        }
        address
    }

    /// Computes checksums in batches, since reading bytes that were just written stalls the CPU.
    fn seal_entries(&mut self) {
        let (mut address, end, offset_mask) = (self.sealed, self.end, self.segment_bytes - 1);
        let memory = self.get_last_memory_mut();
        while address < end {
            address = entry::seal_entry(&mut memory[address as usize & offset_mask..], address);
        }
        self.sealed = end;
    }

    #[inline]
    fn get_last_memory_mut(&mut self) -> &mut [u8] {
        self.get_last_segment_mut().memory.as_mut().expect("the last segment is resident")
    }

    #[inline(always)]
    fn encode_at_end(&mut self, kind: u8, body_parts: [&[u8]; 2]) -> Address {
        let (address, offset) = (self.end, self.get_segment_offset(self.end));
        let memory = self.get_last_memory_mut();
        if let Some(bytes) = memory.get(offset + PREFETCH_DISTANCE_BYTES..) {
            bytes.first_chunk::<PREFETCHED_BYTES>().inspect(|lines| prefetch(*lines));
        }
        entry::encode_entry(&mut memory[offset..], kind, body_parts);
        self.end += entry::get_entry_bytes(body_parts) as u64;
        address
    }

    /// Ends the last segment and starts another in `memory`. Returns its index in the file.
    pub fn start_segment(&mut self, memory: Region, io: &mut IoQueue) -> u32 {
        let file_index = self.space.free_indexes.pop().unwrap_or_else(|| {
            self.space.file_segment_count += 1;
            self.space.file_segment_count - 1
        });
        self.encode_at_end(entry::NEXT_SEGMENT, [&file_index.to_le_bytes(), &[]]);
        self.seal_entries();
        // The unused tail is written too, so that the file has no holes and no read is short.
        self.end = self.end.next_multiple_of(self.segment_bytes as u64);
        self.sealed = self.end;
        self.flush_entries(io);
        let last_segment = self.get_last_segment_mut();
        last_segment.write_barrier = io.create_barrier();
        let info = SegmentInfo { file_index, ..last_segment.info };
        self.segments.push_back(Segment {
            memory: Some(memory),
            is_original: true,
            ..Segment::new(info)
        });
        self.resident_count += 1;
        file_index
    }

    /// Pads the journal to a block boundary and writes everything before it.
    pub fn flush_entries(&mut self, io: &mut IoQueue) {
        let padding_bytes = (self.end.next_multiple_of(BLOCK_BYTES as u64) - self.end) as usize;
        if padding_bytes > 0 {
            self.encode_at_end(
                entry::PADDING,
                [&[0; BLOCK_BYTES][entry::HEADER_BYTES..padding_bytes], &[]],
            );
        }
        self.seal_entries();
        while self.flushed < self.end {
            self.write_bytes(((self.end - self.flushed) as usize).min(TRANSFER_BYTES), io);
        }
    }

    fn write_bytes(&mut self, byte_count: usize, io: &mut IoQueue) {
        let bytes = self.get_resident_bytes(self.flushed).expect("the last segment is resident");
        let file_offset = self.get_file_offset(self.flushed).expect("the last segment is live");
        let buffer = io.copy_to_buffer(&bytes[..byte_count]);
        io.push_write(IoPurpose::WriteJournal, self.file, file_offset, buffer);
        self.flushed += byte_count as u64;
    }

    /// Takes the memory of the oldest resident segment, if that is complete and on disk.
    pub fn evict_segment(&mut self, io: &IoQueue) -> Option<Region> {
        let index = self.get_first_resident_index();
        if self.resident_count == 1 || !io.has_passed(self.segments[index].write_barrier) {
            return None;
        }
        self.resident_count -= 1;
        self.segments[index].is_original = false;
        self.segments[index].memory.take()
    }

    /// Removes the first segment, which must not be resident.
    pub fn retire_first_segment(&mut self) {
        let segment = self.segments.pop_front().filter(|segment| segment.memory.is_none());
        self.space
            .retired_indexes
            .push(segment.expect("the first segment is evicted").info.file_index);
        self.start += self.segment_bytes as u64;
    }
}
