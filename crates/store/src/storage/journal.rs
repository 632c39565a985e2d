//! The journal: every change to the catalog, and its compacted copy. Only recovery reads it.
//!
//! It is a linked list of chunks, each of which is one write of whole blocks within a segment. No
//! block is written twice in a segment's life, so a torn write cannot damage committed chunks.
//!
//! | Offset | Field of a chunk, little-endian |
//! |---|---|
//! | 0 | `u32` CRC-32C of the rest, XORed with a hash of the previous chunk's checksum |
//! | 4 | `u32` length without padding |
//! | 8 | `u64` offset of the next chunk |
//! | 16 | entries |
//!
//! An entry is an [`Update`], or a tag, a `u32` ordinal or stripe index, and these fields:
//!
//! | Tag | Fields |
//! |---|---|
//! | 255 | A [`Record`] |
//! | 254 | The stripe's first page, each page's `u32` address and checksum, and the `u32` mask, the `u64` base and the runs of its [`PackedRuns`] |
//! | 253 | [`PageChange::AddRun`]: `u64` end and location, `u32` checksum and cost, `u64` start |
//! | 252, 251 | [`PageChange::AddVersion`]: `u64` position, `u32` address and checksum, `u64` oldest pending position. 251 replaces the latest version. |

use std::collections::VecDeque;

use arrayvec::ArrayVec;
use serde::{Deserialize, Serialize};
use surgepage_format::{PageId, Position, compute_checksum, mix_bits};

use super::segments::SegmentAllocator;
use super::{
    AlignedBuffer, BLOCK_BYTES, BlockingIo, IoKind, IoPurpose, IoQueue, StoreFile, TRANSFER_BYTES,
};
use crate::OpenError;
use crate::catalog::{
    EncodedRun, Ordinal, PackedRuns, PageChange, StripeContents, Update, Version,
};
use crate::location::{Content, ImageAddress, RetiredSpace, Run};
use crate::record::Record;

/// Returns the checksum that belongs in the first 4 bytes of `bytes`.
#[inline]
pub(crate) fn compute_salted_checksum(bytes: &[u8], salt: u64) -> [u8; 4] {
    (compute_checksum(&bytes[4..]) ^ mix_bits(salt) as u32).to_le_bytes()
}

const CHUNK_HEADER_BYTES: usize = 16;

const RECORD: u8 = 255;
const STRIPE: u8 = 254;
const RUN: u8 = 253;
const VERSION: u8 = 252;
const REPLACING_VERSION: u8 = 251;

/// The tag, and the ordinal or the stripe index.
const PREFIX_BYTES: usize = 5;
const STRIPE_BODY_BYTES: usize = PageId::ENCODED_BYTES + size_of::<StripeContents>();
const PACKED_HEADER_BYTES: usize = 12;
const MAX_UPDATE_BYTES: usize = 64;

const BATCH_ENTRIES: usize = 96;

/// The start of a chunk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct JournalCursor {
    /// The length of all earlier chunks, with padding.
    pub address: u64,
    pub offset: u64,
    pub previous_checksum: u32,
}

#[derive(Clone, Copy)]
pub(crate) enum Entry<'a> {
    Record(Ordinal, Record<'a>),
    /// A stripe's index, the input of [`decode_stripe`], and its packed pages.
    Stripe(u32, &'a [u8; STRIPE_BODY_BYTES], PackedRuns<'a>),
    Update(Update),
}

impl Entry<'_> {
    /// Returns the page whose earlier state the entry changes.
    #[inline]
    pub fn get_ordinal(&self) -> Option<Ordinal> {
        match self {
            Self::Record(ordinal, _) | Self::Update(Update::ChangePage(ordinal, _)) => {
                Some(*ordinal)
            }
            _ => None,
        }
    }
}

#[inline]
fn encode_content(content: Content) -> u64 {
    u64::from(content.checksum) << 32 | u64::from(content.address.0)
}

#[inline]
fn decode_content(word: u64) -> Content {
    Content { address: ImageAddress(word as u32), checksum: (word >> 32) as u32 }
}

pub(crate) fn decode_stripe(body: &[u8; STRIPE_BODY_BYTES]) -> (PageId, StripeContents) {
    let (page_id, fields) = body.split_first_chunk().expect("the body begins with a page id");
    let contents = std::array::from_fn(|offset| {
        decode_content(u64::from_le_bytes(fields.as_chunks().0[offset]))
    });
    (PageId::from_bytes(page_id), contents)
}

/// Writes byte by byte, where [`postcard::to_slice`] would call `memcpy` for each integer.
struct UpdateWriter<'a> {
    output: &'a mut [u8],
    length: usize,
}

impl postcard::ser_flavors::Flavor for UpdateWriter<'_> {
    type Output = usize;

    #[inline(always)]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        *self.output.get_mut(self.length).ok_or(postcard::Error::SerializeBufferFull)? = byte;
        self.length += 1;
        Ok(())
    }

    fn finalize(self) -> postcard::Result<usize> {
        Ok(self.length)
    }
}

pub(crate) struct Journal {
    pub space: SegmentAllocator,
    /// Where recovery starts.
    pub start: JournalCursor,
    /// The open chunk.
    pub end: JournalCursor,
    /// The segments from `start` to `end`.
    segment_indexes: VecDeque<u32>,
    /// Empty until the open chunk has an entry.
    buffer: AlignedBuffer,
    filled_bytes: usize,
}

impl Journal {
    /// Creates an empty journal.
    pub fn new(start: JournalCursor, segment_bytes: usize) -> Self {
        let mut journal = Self {
            space: SegmentAllocator::new(segment_bytes),
            start,
            end: start,
            segment_indexes: VecDeque::new(),
            buffer: AlignedBuffer::default(),
            filled_bytes: 0,
        };
        journal.set_end(start);
        journal
    }

    /// Returns the address of the next entry.
    pub fn get_end_address(&self) -> u64 {
        self.end.address + self.filled_bytes as u64
    }

    #[inline]
    pub fn append_record(&mut self, ordinal: Ordinal, record: &Record<'_>, io: &mut IoQueue) {
        record.encode(self.append_body(RECORD, ordinal, record.get_encoded_bytes(), io));
    }

    pub fn append_stripe(
        &mut self,
        stripe_index: u32,
        first_page: PageId,
        contents: &StripeContents,
        PackedRuns { base, page_mask, runs }: PackedRuns<'_>,
        io: &mut IoQueue,
    ) {
        let byte_count = STRIPE_BODY_BYTES + PACKED_HEADER_BYTES + size_of_val(runs);
        let (body, packed) =
            self.append_body(STRIPE, stripe_index, byte_count, io).split_at_mut(STRIPE_BODY_BYTES);
        packed[..4].copy_from_slice(&page_mask.to_le_bytes());
        packed[4..PACKED_HEADER_BYTES].copy_from_slice(&base.0.to_le_bytes());
        packed[PACKED_HEADER_BYTES..].copy_from_slice(runs.as_flattened().as_flattened());
        let (page_id, fields) = body.split_at_mut(PageId::ENCODED_BYTES);
        page_id.copy_from_slice(&first_page.to_bytes());
        for (field, content) in fields.as_chunks_mut().0.iter_mut().zip(contents) {
            *field = encode_content(*content).to_le_bytes();
        }
    }

    /// Appends an [`Update::ChangePage`]. The changes of every replay have a faster, fixed layout.
    #[inline(always)]
    pub fn append_change(&mut self, ordinal: Ordinal, change: PageChange, io: &mut IoQueue) {
        match change {
            PageChange::AddRun { run, start } => {
                let fields = u64::from(run.cost_nanos) << 32 | u64::from(run.checksum);
                self.append_words(RUN, ordinal, [run.end.0, run.location, fields, start.0], io)
            }
            PageChange::AddVersion { version, oldest_pending, replaces_latest } => {
                let tag = if replaces_latest { REPLACING_VERSION } else { VERSION };
                let words = [version.position.0, encode_content(version.content), oldest_pending.0];
                self.append_words(tag, ordinal, words, io)
            }
            _ => self.append_update(&Update::ChangePage(ordinal, change), io),
        }
    }

    pub fn append_update(&mut self, update: &Update, io: &mut IoQueue) {
        let writer = UpdateWriter { output: self.reserve_bytes(MAX_UPDATE_BYTES, io), length: 0 };
        self.filled_bytes +=
            postcard::serialize_with_flavor(update, writer).expect("an update is short");
    }

    /// Writes the open chunk, if it has an entry.
    pub fn flush_entries(&mut self, io: &mut IoQueue) {
        if self.filled_bytes > 0 {
            self.write_chunk(BLOCK_BYTES, io);
        }
    }

    /// Gives up the chunks before `start`.
    pub fn advance_start(&mut self, start: JournalCursor, retired: &mut RetiredSpace) {
        self.start = start;
        let first_index = self.space.get_segment_index(start.offset);
        let pop_segment = || self.segment_indexes.pop_front_if(|index| *index != first_index);
        retired.journal_segments.extend(std::iter::from_fn(pop_segment));
    }

    #[inline(always)]
    fn append_words<const N: usize>(
        &mut self,
        tag: u8,
        ordinal: Ordinal,
        words: [u64; N],
        io: &mut IoQueue,
    ) {
        let body = self.append_body(tag, ordinal, size_of_val(&words), io);
        for (field, word) in body.as_chunks_mut().0.iter_mut().zip(&words) {
            *field = word.to_le_bytes();
        }
    }

    #[inline(always)]
    fn append_body(
        &mut self,
        tag: u8,
        index: u32,
        body_bytes: usize,
        io: &mut IoQueue,
    ) -> &mut [u8] {
        self.reserve_bytes(PREFIX_BYTES + body_bytes, io);
        let entry = &mut self.buffer[self.filled_bytes..][..PREFIX_BYTES + body_bytes];
        self.filled_bytes += entry.len();
        entry[0] = tag;
        entry[1..PREFIX_BYTES].copy_from_slice(&index.to_le_bytes());
        &mut entry[PREFIX_BYTES..]
    }

    #[inline(always)]
    fn reserve_bytes(&mut self, byte_count: usize, io: &mut IoQueue) -> &mut [u8] {
        while self.filled_bytes + byte_count > self.buffer.len() {
            self.start_chunk(CHUNK_HEADER_BYTES + byte_count, io);
        }
        &mut self.buffer[self.filled_bytes..][..byte_count]
    }

    fn start_chunk(&mut self, min_bytes: usize, io: &mut IoQueue) {
        if self.filled_bytes > 0 {
            self.write_chunk(min_bytes, io);
        }
        let free_bytes = self.space.segment_bytes - self.end.offset % self.space.segment_bytes;
        self.buffer = io.take_buffer(TRANSFER_BYTES.min(free_bytes as usize));
        self.filled_bytes = CHUNK_HEADER_BYTES;
    }

    /// The next chunk gets room for at least `min_next_bytes`.
    fn write_chunk(&mut self, min_next_bytes: usize, io: &mut IoQueue) {
        let (mut chunk, length) =
            (std::mem::take(&mut self.buffer), std::mem::take(&mut self.filled_bytes));
        chunk.truncate(length.next_multiple_of(BLOCK_BYTES));
        chunk[length..].fill(0);
        let (offset, segment_bytes) = (self.end.offset, self.space.segment_bytes);
        let mut next_offset = offset + chunk.len() as u64;
        if next_offset + min_next_bytes as u64 > next_offset.next_multiple_of(segment_bytes) {
            next_offset = self.space.allocate_segment();
        }
        chunk[4..8].copy_from_slice(&(length as u32).to_le_bytes());
        chunk[8..CHUNK_HEADER_BYTES].copy_from_slice(&next_offset.to_le_bytes());
        let checksum = compute_salted_checksum(&chunk[..length], self.end.previous_checksum.into());
        chunk[..4].copy_from_slice(&checksum);
        self.pass_chunk(&chunk[..length]);
        io.push_write(IoPurpose::WriteJournal, StoreFile::Journal, offset, chunk.into());
    }

    /// Moves `end` past `chunk`, which is valid and has no padding.
    fn pass_chunk(&mut self, chunk: &[u8]) {
        let header = u128::from_le_bytes(*chunk.first_chunk().expect("a chunk has a header"));
        self.set_end(JournalCursor {
            address: self.end.address + chunk.len().next_multiple_of(BLOCK_BYTES) as u64,
            offset: (header >> 64) as u64,
            previous_checksum: header as u32,
        });
    }

    fn set_end(&mut self, end: JournalCursor) {
        self.end = end;
        let index = self.space.get_segment_index(end.offset);
        if self.segment_indexes.back() != Some(&index) {
            self.segment_indexes.push_back(index);
            self.space.claim_segment(index);
        }
    }
}

/// Extends the empty `journal` to `end`, and passes each chunk's entries to `apply`, in batches.
pub(crate) fn read_journal(
    journal: &mut Journal,
    end: JournalCursor,
    disk: &mut dyn BlockingIo,
    mut apply: impl FnMut(JournalCursor, &[Entry<'_>], &mut dyn BlockingIo),
) -> Result<(), OpenError> {
    let segment_bytes = journal.space.segment_bytes;
    let (mut segment, mut loaded_offset) = (AlignedBuffer::new(segment_bytes as usize), None);
    while journal.end != end {
        let cursor = journal.end;
        let segment_offset = cursor.offset - cursor.offset % segment_bytes;
        if loaded_offset.replace(segment_offset) != Some(segment_offset) {
            disk.run_operation(IoKind::Read, StoreFile::Journal, segment_offset, &mut segment)?;
            if let Some(offset) = find_next_segment(&segment, cursor, end) {
                disk.announce_journal_read(offset, segment.len());
            }
        }
        let bytes = &segment[(cursor.offset - segment_offset) as usize..];
        let length = u32::from_le_bytes(*bytes[4..].first_chunk().expect("a chunk has a block"));
        let chunk = bytes.get(..CHUNK_HEADER_BYTES.max(length as usize)).filter(|chunk| {
            cursor.address < end.address
                && chunk[..4] == compute_salted_checksum(chunk, cursor.previous_checksum.into())
                && visit_entries(&chunk[CHUNK_HEADER_BYTES..], |batch| apply(cursor, batch, disk))
                    .is_some()
        });
        journal.pass_chunk(chunk.ok_or_else(|| OpenError::from_mismatch(StoreFile::Journal))?);
    }
    Ok(())
}

/// Returns the offset of the segment after that of `start`, from headers that are not verified yet.
fn find_next_segment(segment: &[u8], start: JournalCursor, end: JournalCursor) -> Option<u64> {
    let segment_bytes = segment.len() as u64;
    let offsets = std::iter::successors(Some(start.offset), |offset| {
        let header = segment[(offset % segment_bytes) as usize..].first_chunk()?;
        Some((u128::from_le_bytes(*header) >> 64) as u64)
    });
    (offsets.skip(1).take(segment.len() / BLOCK_BYTES))
        .take_while(|offset| *offset != end.offset && offset / segment_bytes <= u32::MAX.into())
        .find(|offset| offset.is_multiple_of(segment_bytes))
}

/// Returns `None` if `entries` is malformed.
#[inline]
fn visit_entries(mut entries: &[u8], mut visit: impl FnMut(&[Entry<'_>])) -> Option<()> {
    let mut batch = ArrayVec::<_, BATCH_ENTRIES>::new();
    while !entries.is_empty() {
        batch.push(decode_entry(&mut entries)?);
        if batch.is_full() || entries.is_empty() {
            visit(&batch);
            batch.clear();
        }
    }
    Some(())
}

#[inline(always)]
fn decode_entry<'a>(entries: &mut &'a [u8]) -> Option<Entry<'a>> {
    let tag = *entries.first()?;
    if tag < REPLACING_VERSION {
        let update;
        (update, *entries) = postcard::take_from_bytes(entries).ok()?;
        return Some(Entry::Update(update));
    }
    let index = u32::from_le_bytes(*entries.split_off(..PREFIX_BYTES)?.last_chunk()?);
    if tag == RECORD {
        return Some(Entry::Record(index, Record::decode(entries)?));
    }
    if tag != STRIPE {
        return Some(Entry::Update(Update::ChangePage(index, decode_change(tag, entries)?)));
    }
    let body = entries.split_off(..STRIPE_BODY_BYTES)?.first_chunk()?;
    let header = entries.split_off(..PACKED_HEADER_BYTES)?;
    let page_mask = u32::from_le_bytes(*header.first_chunk()?);
    let base = Position(u64::from_le_bytes(*header.last_chunk()?));
    let runs = entries.split_off(..page_mask.count_ones() as usize * size_of::<EncodedRun>())?;
    Some(Entry::Stripe(
        index,
        body,
        PackedRuns { base, page_mask, runs: runs.as_chunks().0.as_chunks().0 },
    ))
}

/// Removes the fields that [`Journal::append_change`] writes after `tag` from `entries`.
#[inline(always)]
fn decode_change(tag: u8, entries: &mut &[u8]) -> Option<PageChange> {
    let mut take_word = || Some(u64::from_le_bytes(*entries.split_off(..8)?.first_chunk()?));
    let position = Position(take_word()?);
    if tag == RUN {
        let (location, fields) = (take_word()?, take_word()?);
        let (checksum, cost_nanos) = (fields as u32, (fields >> 32) as u32);
        let run = Run { end: position, location, checksum, cost_nanos };
        return Some(PageChange::AddRun { run, start: Position(take_word()?) });
    }
    Some(PageChange::AddVersion {
        version: Version { position, content: decode_content(take_word()?) },
        oldest_pending: Position(take_word()?),
        replaces_latest: tag == REPLACING_VERSION,
    })
}
