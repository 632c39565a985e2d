//! Carries a record that exceeds the log's batch size in several batches, called parts.
//!
//! Parts meet at WAL page boundaries, and every part but the first has about [`MAX_PART_BYTES`].
//! A record takes effect only with its last part, so a log that ends after an earlier one looks
//! like WAL after a crash, and PostgreSQL abandons the record in its usual way.
//!
//! Batches are split without state, but a record names its pages at its start, and positions leave
//! no room for extra bytes. So each part after the first has a descriptor in place of `xlp_pageaddr`
//! and `xlp_rem_len` of its inner pages, which follow from its first page. The descriptor is
//! [`MARKER`], the `u64` position before the record, and a `u32` length of effects. Only the last
//! part has effects: the output of splitting the whole record, compressed with zstd.

use std::ops::Range;

use surgepage_format::{FileId, MAX_PAGE_RECORD_BYTES, PageId, Position, RecordSink, Truncation};

use crate::bytes::{self, Cursor, Fields, check_field, reject_field};
use crate::split::{Continuity, split_batch};
use crate::wal::{Frame, WAL_PAGE_BYTES, WalError, WalReader, get_page_header_length};

/// The size above which a batch of one record is cut into parts.
pub const MAX_PART_BYTES: usize = 20 << 20;

/// Identifies the format's version. It is odd, so it is no page's address.
const MARKER: [u8; 8] = *b"SPWPART1";
const PAGE_BYTES: usize = WAL_PAGE_BYTES as usize;
/// A lower bound on `xl_tot_len` of a record that has parts.
const MIN_RECORD_BYTES: u32 = 19 << 20;
/// The bound on uncompressed effects.
const MAX_EFFECT_BYTES: usize = 16 << 20;
const PAGE_RECORD_TAG: u8 = 1;
const TRUNCATION_TAG: u8 = 2;
const TRUNCATION_BYTES: usize = 37;

/// Prepares `batch`, which [`crate::WalCutter`] cut at `start`, for a log that already has its
/// first `saved_bytes`. Returns the lengths of the parts that follow those.
pub fn encode_parts(
    start: Position,
    batch: &mut [u8],
    saved_bytes: usize,
) -> Result<Vec<usize>, WalError> {
    let saved_parts = batch.get(..saved_bytes).unwrap_or_default();
    if saved_bytes > 0 && find_incomplete_record(start, saved_parts).is_none() {
        let reason = format!("the log has {saved_bytes} bytes of another record");
        return Err(WalError::unsupported(start, reason));
    }
    let mut lengths = Vec::new();
    let mut end = batch.len();
    while end > saved_bytes {
        let offset = match end.checked_sub(MAX_PART_BYTES + 1) {
            Some(offset) => offset + PAGE_BYTES - (start.0 as usize + offset) % PAGE_BYTES,
            None => 0,
        };
        if offset > 0 && offset >= saved_bytes {
            let mut descriptor = [MARKER, start.0.to_le_bytes()].concat();
            let capacity = iterate_slots(end - offset).flatten().count() - descriptor.len() - 4;
            let is_last = end == batch.len();
            let effects = if is_last { encode_effects(start, batch, capacity)? } else { vec![] };
            descriptor.extend((effects.len() as u32).to_le_bytes());
            descriptor.extend(effects);
            for (index, byte) in iterate_slots(end - offset).flatten().zip(descriptor) {
                batch[offset + index] = byte;
            }
        }
        lengths.insert(0, end - offset.max(saved_bytes));
        end = offset;
    }
    Ok(lengths)
}

/// Returns the raw WAL of `batch` if that has a descriptor. Any other batch is raw WAL.
pub fn decode_part(start: Position, batch: &[u8]) -> Option<Vec<u8>> {
    Descriptor::from_part(start, batch)?;
    let mut wal = batch.to_vec();
    let mut remaining_bytes = batch.read_u32(16).ok()?;
    for slot in iterate_slots(batch.len()) {
        let page_offset = slot.start - 8;
        let header_bytes = get_page_header_length(&batch[page_offset - PAGE_BYTES..]);
        remaining_bytes = remaining_bytes.wrapping_sub((PAGE_BYTES - header_bytes) as u32);
        let fields = [start.0 + page_offset as u64, remaining_bytes.into()];
        wal[slot].copy_from_slice(fields.map(u64::to_le_bytes).as_flattened());
    }
    Some(wal)
}

/// Returns the position before the record inside which `batch` ends, if it ends inside one.
pub fn find_incomplete_record(start: Position, batch: &[u8]) -> Option<Position> {
    if !(start.0 + batch.len() as u64).is_multiple_of(WAL_PAGE_BYTES) {
        return None;
    }
    if let Some(descriptor) = Descriptor::from_part(start, batch) {
        return descriptor.effects.is_empty().then_some(descriptor.record_start);
    }
    let offset =
        if start.0.is_multiple_of(WAL_PAGE_BYTES) { get_page_header_length(batch) } else { 0 };
    let is_first_part = start.0.is_multiple_of(8)
        && batch.read_u32(offset).is_ok_and(|length| length >= MIN_RECORD_BYTES)
        && matches!(
            WalReader::new(start, batch, None).read_frame(&mut Vec::new()),
            Ok(Frame::Incomplete)
        );
    is_first_part.then_some(start)
}

/// Passes the effects of a part to `sink`. Returns `None` if `batch` is not a part.
#[cold]
pub(crate) fn split_part(
    start: Position,
    batch: &[u8],
    continuity: Option<&mut Continuity>,
    sink: &mut dyn RecordSink,
) -> Option<Result<(), WalError>> {
    let check_part = |record_start, is_last| {
        continuity
            .map_or(Ok(()), |continuity| continuity.check_part(start, batch, record_start, is_last))
    };
    if let Some(record_start) = find_incomplete_record(start, batch) {
        return Some(check_part(record_start, false));
    }
    let descriptor = Descriptor::from_part(start, batch)?;
    if let Err(error) = check_part(descriptor.record_start, true) {
        return Some(Err(error));
    }
    Some(match zstd::bulk::decompress(&descriptor.effects, MAX_EFFECT_BYTES) {
        Ok(effects) => decode_effects(Cursor(&effects), start + batch.len() as u64, sink)
            .map_err(|error| WalError::corrupt(start, error)),
        Err(error) => Err(WalError::corrupt(start, error)),
    })
}

struct Descriptor {
    record_start: Position,
    effects: Vec<u8>,
}

impl Descriptor {
    fn from_part(start: Position, batch: &[u8]) -> Option<Self> {
        let first_slot = &batch[iterate_slots(batch.len()).next()?];
        if !start.0.is_multiple_of(WAL_PAGE_BYTES) || !first_slot.starts_with(&MARKER) {
            return None;
        }
        let bytes: Vec<_> =
            iterate_slots(batch.len()).flatten().map(|index| batch[index]).collect();
        Some(Self {
            record_start: Position(u64::from_le_bytes(bytes.read_array(8).ok()?)),
            effects: bytes.get_range(20, bytes.read_u32(16).ok()? as usize).ok()?.to_vec(),
        })
    }
}

/// Iterates over the ranges of a part that hold its descriptor.
fn iterate_slots(part_bytes: usize) -> impl Iterator<Item = Range<usize>> {
    let inner_pages = 1..part_bytes.div_ceil(PAGE_BYTES).saturating_sub(1);
    inner_pages.map(|index| index * PAGE_BYTES + 8..index * PAGE_BYTES + 24)
}

/// Splits `batch` and compresses the output into at most `capacity` bytes.
///
/// Only a transaction's dropped relations can exceed that. Some are then omitted: nothing reads a
/// dropped relation, and a new one with the same file number starts with its own truncation.
fn encode_effects(start: Position, batch: &[u8], capacity: usize) -> Result<Vec<u8>, WalError> {
    let mut encoder = EffectEncoder::default();
    split_batch(start, batch, None, &mut encoder)
        .map_err(|error| WalError::unsupported(start, error.reason))?;
    let mut truncations = &encoder.truncations[..];
    loop {
        if encoder.page_records.len() + size_of_val(truncations) <= MAX_EFFECT_BYTES {
            let effects = [&encoder.page_records, truncations.as_flattened()].concat();
            let compressed = zstd::bulk::compress(&effects, 0)
                .map_err(|error| WalError::unsupported(start, error))?;
            if compressed.len() <= capacity {
                return Ok(compressed);
            }
        }
        if truncations.is_empty() {
            let reason = format!("the page changes of a large record exceed {capacity} bytes");
            return Err(WalError::unsupported(start, reason));
        }
        truncations = &truncations[..truncations.len() / 2];
    }
}

/// Encodes file ids of truncations as differences, which repeat and so compress well.
#[derive(Default)]
struct EffectEncoder {
    page_records: Vec<u8>,
    truncations: Vec<[u8; TRUNCATION_BYTES]>,
    previous_file: u128,
}

impl RecordSink for EffectEncoder {
    fn push_record(&mut self, page_id: PageId, _position: Position, payload_parts: &[&[u8]]) {
        let payload = payload_parts.concat();
        self.page_records.push(PAGE_RECORD_TAG);
        self.page_records.extend(page_id.file.0.to_le_bytes());
        self.page_records.extend(page_id.block.to_le_bytes());
        self.page_records.extend((payload.len() as u32).to_le_bytes());
        self.page_records.extend(payload);
    }

    fn push_truncation(&mut self, _position: Position, truncation: Truncation) {
        let (first_file, last_file) = (truncation.first_file.0, truncation.last_file.0);
        let mut bytes = [TRUNCATION_TAG; TRUNCATION_BYTES];
        bytes[1..17].copy_from_slice(&first_file.wrapping_sub(self.previous_file).to_le_bytes());
        bytes[17..21].copy_from_slice(&truncation.block_count.to_le_bytes());
        bytes[21..].copy_from_slice(&last_file.wrapping_sub(first_file).to_le_bytes());
        self.truncations.push(bytes);
        self.previous_file = first_file;
    }
}

fn decode_effects(
    mut cursor: Cursor,
    position: Position,
    sink: &mut dyn RecordSink,
) -> bytes::Result {
    let take_u128 =
        |cursor: &mut Cursor| cursor.take_bytes(16)?.read_array(0).map(u128::from_le_bytes);
    let mut first_file = FileId(0);
    while !cursor.0.is_empty() {
        let (tag, file, block) = (cursor.take_u8()?, take_u128(&mut cursor)?, cursor.take_u32()?);
        match tag {
            PAGE_RECORD_TAG => {
                let length = cursor.take_u32()? as usize;
                check_field(length <= MAX_PAGE_RECORD_BYTES, "payload length", length)?;
                let page_id = PageId { file: FileId(file), block };
                sink.push_record(page_id, position, &[cursor.take_bytes(length)?]);
            }
            TRUNCATION_TAG => {
                first_file.0 = first_file.0.wrapping_add(file);
                let last_file = FileId(first_file.0.saturating_add(take_u128(&mut cursor)?));
                let truncation = Truncation { first_file, last_file, block_count: block };
                sink.push_truncation(position, truncation);
            }
            _ => return reject_field("effect tag", tag),
        }
    }
    Ok(())
}
