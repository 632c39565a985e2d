//! The compressed TID lists of a GIN posting tree leaf.
//!
//! A segment is its first TID, a byte count (`u16`), the differences to the later TIDs as
//! base-128 varints, and padding to an even length.

use crate::bytes::{Cursor, Fields, PageBuffer, Result, check_field, extend_buffer, reject_field};
use crate::page::{Tid, encode_tid, read_block};

const DELETE: u8 = 1;
const INSERT: u8 = 2;
const REPLACE: u8 = 3;
const ADD_TIDS: u8 = 4;

const BYTE_COUNT: usize = 6;
const SEGMENT_HEADER_BYTES: usize = 8;
const ITEM_NUMBER_BITS: u32 = 11;
const MAX_VARINT_BYTES: u32 = 7;

/// Writes `old_segments`, changed by the logged `actions`, to `output`.
pub(super) fn edit_segments(
    old_segments: &[u8],
    actions: &[u8],
    output: &mut PageBuffer,
) -> Result {
    let (mut old_segments, mut actions) = (Cursor(old_segments), Cursor(actions));
    let mut old_index = 0;
    for _ in 0..actions.take_u16()? {
        let (index, action) = (u16::from(actions.take_u8()?), actions.take_u8()?);
        check_field(index >= old_index, "segment index", index)?;
        for _ in old_index..index {
            extend_buffer(output, take_segment(&mut old_segments)?)?;
        }
        old_index = index;
        let mut old_segment: &[u8] = &[];
        if action != INSERT {
            old_segment = take_segment(&mut old_segments)?;
            old_index += 1;
        }
        match action {
            DELETE => {}
            INSERT | REPLACE => extend_buffer(output, take_segment(&mut actions)?)?,
            ADD_TIDS => {
                let tid_count = usize::from(actions.take_u16()?);
                let tids = actions.take_bytes(size_of::<Tid>() * tid_count)?.as_chunks().0;
                merge_tids(old_segment, tids, output)?;
            }
            _ => return reject_field("segment action", action),
        }
    }
    extend_buffer(output, old_segments.0)
}

fn take_segment<'a>(cursor: &mut Cursor<'a>) -> Result<&'a [u8]> {
    let byte_count = usize::from(cursor.0.read_u16(BYTE_COUNT)?);
    cursor.take_bytes(SEGMENT_HEADER_BYTES + byte_count.next_multiple_of(2))
}

/// Returns the integer that orders the TID at the start of `bytes`.
fn read_tid_value(bytes: &[u8]) -> Result<u64> {
    Ok(u64::from(read_block(bytes, 0)?) << ITEM_NUMBER_BITS | u64::from(bytes.read_u16(4)?))
}

fn take_varint(cursor: &mut Cursor) -> Result<u64> {
    let mut value = 0;
    for index in 0..MAX_VARINT_BYTES {
        let byte = cursor.take_u8()?;
        value |= u64::from(byte & 0x7f) << (7 * index);
        if byte < 0x80 {
            return Ok(value);
        }
    }
    reject_field("TID difference", value)
}

/// Writes one segment with the TIDs of `old_segment` and the sorted `new_tids`.
fn merge_tids(old_segment: &[u8], mut new_tids: &[Tid], output: &mut PageBuffer) -> Result {
    let byte_count = old_segment.read_u16(BYTE_COUNT)?.into();
    let mut differences = Cursor(old_segment.get_range(SEGMENT_HEADER_BYTES, byte_count)?);
    let mut writer = SegmentWriter { start: output.len(), output, last_value: None };
    let mut old_value = read_tid_value(old_segment)?;
    loop {
        while let Some((tid, later_tids)) = new_tids.split_first()
            && read_tid_value(tid)? < old_value
        {
            writer.push_value(read_tid_value(tid)?)?;
            new_tids = later_tids;
        }
        writer.push_value(old_value)?;
        if differences.0.is_empty() {
            break;
        }
        old_value += take_varint(&mut differences)?;
    }
    new_tids.iter().try_for_each(|tid| writer.push_value(read_tid_value(tid)?))?;
    writer.finish_segment()
}

struct SegmentWriter<'a> {
    output: &'a mut PageBuffer,
    start: usize,
    last_value: Option<u64>,
}

impl SegmentWriter<'_> {
    fn push_value(&mut self, value: u64) -> Result {
        let Some(last_value) = self.last_value.replace(value) else {
            let item_number = (value % (1 << ITEM_NUMBER_BITS)) as u16;
            let tid = encode_tid((value >> ITEM_NUMBER_BITS) as u32, item_number);
            extend_buffer(self.output, &tid)?;
            return extend_buffer(self.output, &[0; 2]);
        };
        check_field(value > last_value, "TID in a sorted list", value)?;
        let mut difference = value - last_value;
        while difference >= 0x80 {
            extend_buffer(self.output, &[difference as u8 | 0x80])?;
            difference >>= 7;
        }
        extend_buffer(self.output, &[difference as u8])
    }

    /// Completes a segment that has at least one TID.
    fn finish_segment(self) -> Result {
        let byte_count = self.output.len() - self.start - SEGMENT_HEADER_BYTES;
        self.output.write_u16(self.start + BYTE_COUNT, byte_count as u16)?;
        extend_buffer(self.output, &[0][..byte_count % 2])
    }
}
