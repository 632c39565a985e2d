//! A naive implementation of `docs/record-format.md`, independent of the servers' redo code.

use crate::{PAGE_SIZE, compute_digest};

/// The bytes of a record before its operands: length, file, block and opcode.
pub const RECORD_PREFIX_BYTES: usize = 23;

/// The size of a slotted page's header, and also of each slot.
pub const SLOT_BYTES: usize = 12;

/// The largest value of an insert.
pub const MAX_VALUE_BYTES: usize = PAGE_SIZE - 2 * SLOT_BYTES;

/// The largest round count of a compute record.
pub const MAX_ROUND_COUNT: u32 = 210_000;

/// The opcodes of the native format.
pub(crate) mod opcode {
    pub const IMAGE: u8 = 1;
    pub const WRITE: u8 = 2;
    pub const INSERT: u8 = 3;
    pub const INSERT_OR_SPLIT: u8 = 4;
    pub const DELETE: u8 = 5;
    pub const TRUNCATE: u8 = 6;
    pub const COMPUTE: u8 = 7;
}

type Page = [u8; PAGE_SIZE];

/// One valid record of a batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Record<'a> {
    /// The file of the record's page.
    pub file: u128,
    /// The block of the record's page.
    pub block: u32,
    /// The operation.
    pub opcode: u8,
    /// The bytes after the opcode.
    pub operands: &'a [u8],
    /// The offset in the batch at which the record ends.
    pub end_offset: usize,
}

/// Splits `batch` into records. The error names the offset of the first invalid one.
pub fn parse_batch(batch: &[u8]) -> Result<Vec<Record<'_>>, String> {
    let mut records = Vec::new();
    let mut offset = 0;
    while offset < batch.len() {
        let record = parse_record(batch, offset)
            .ok_or_else(|| format!("the record at batch offset {offset} is invalid"))?;
        offset = record.end_offset;
        records.push(record);
    }
    Ok(records)
}

fn parse_record(batch: &[u8], offset: usize) -> Option<Record<'_>> {
    let prefix = batch.get(offset..offset + RECORD_PREFIX_BYTES)?;
    let end_offset = offset + read_u16(prefix, 0);
    let operands = batch.get(offset + RECORD_PREFIX_BYTES..end_offset)?;
    let length = operands.len();
    let is_valid = match prefix[22] {
        opcode::IMAGE => length == PAGE_SIZE,
        opcode::WRITE => length >= 2 && read_u16(operands, 0) + length - 2 <= PAGE_SIZE,
        opcode::INSERT | opcode::INSERT_OR_SPLIT => (8..=8 + MAX_VALUE_BYTES).contains(&length),
        opcode::DELETE => length == 8,
        opcode::TRUNCATE => length == 0,
        opcode::COMPUTE => {
            (4..=4 + PAGE_SIZE).contains(&length) && read_u32(operands, 0) <= MAX_ROUND_COUNT
        }
        _ => false,
    };
    is_valid.then(|| Record {
        file: u128::from(read_u64(prefix, 2)) | u128::from(read_u64(prefix, 10)) << 64,
        block: read_u32(prefix, 18),
        opcode: prefix[22],
        operands,
        end_offset,
    })
}

/// Applies the `opcode` and `operands` of a [`Record`] to `page`.
pub fn apply_operation(page: &mut Page, opcode: u8, operands: &[u8]) {
    match opcode {
        opcode::IMAGE => page.copy_from_slice(operands),
        opcode::WRITE => write_bytes(page, read_u16(operands, 0), &operands[2..]),
        opcode::INSERT | opcode::INSERT_OR_SPLIT => {
            let key = read_u64(operands, 0);
            fold_into_digest(page, key, 1);
            while !insert_entry(page, key, &operands[8..]) && opcode == opcode::INSERT_OR_SPLIT {
                let (slot_count, heap_bytes) = read_counts(page);
                write_counts(page, slot_count / 2, heap_bytes);
            }
        }
        opcode::DELETE => {
            let key = read_u64(operands, 0);
            fold_into_digest(page, !key, 1);
            delete_entry(page, key);
        }
        opcode::TRUNCATE => page.fill(0),
        opcode::COMPUTE => {
            fold_into_digest(page, compute_digest(&operands[4..]).into(), read_u32(operands, 0) + 1)
        }
        _ => panic!("opcode {opcode} does not come from a valid record"),
    }
}

fn fold_into_digest(page: &mut Page, input: u64, round_count: u32) {
    let mut digest = read_u64(page, 0) ^ input;
    for _ in 0..round_count {
        digest = digest.wrapping_add(0x9e37_79b9_7f4a_7c15);
        digest = (digest ^ (digest >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        digest = (digest ^ (digest >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
        digest ^= digest >> 31;
    }
    write_bytes(page, 0, &digest.to_le_bytes());
}

fn insert_entry(page: &mut Page, key: u64, value: &[u8]) -> bool {
    if !has_space(page, value.len()) {
        compact_heap(page);
    }
    if !has_space(page, value.len()) {
        return false;
    }
    let (slot_count, _) = read_counts(page);
    let index = search_slots(page, |slot_key| slot_key <= key);
    page.copy_within(locate_slot(index)..locate_slot(slot_count), locate_slot(index + 1));
    store_entry(page, index, key, value);
    true
}

fn delete_entry(page: &mut Page, key: u64) {
    let (slot_count, heap_bytes) = read_counts(page);
    let index = search_slots(page, |slot_key| slot_key < key);
    if index < slot_count && read_u64(page, locate_slot(index)) == key {
        page.copy_within(locate_slot(index + 1)..locate_slot(slot_count), locate_slot(index));
        write_counts(page, slot_count - 1, heap_bytes);
    }
}

fn compact_heap(page: &mut Page) {
    let original = *page;
    write_counts(page, 0, 0);
    for slot in (0..read_counts(&original).0).map(locate_slot) {
        let (offset, length) = (read_u16(&original, slot + 8), read_u16(&original, slot + 10));
        if offset + length <= PAGE_SIZE && has_space(page, length) {
            let (index, _) = read_counts(page);
            store_entry(page, index, read_u64(&original, slot), &original[offset..offset + length]);
        }
    }
}

fn search_slots(page: &Page, is_before: impl Fn(u64) -> bool) -> usize {
    let (mut low, mut high) = (0, read_counts(page).0);
    while low < high {
        let middle = (low + high) / 2;
        if is_before(read_u64(page, locate_slot(middle))) {
            low = middle + 1;
        } else {
            high = middle;
        }
    }
    low
}

fn store_entry(page: &mut Page, index: usize, key: u64, value: &[u8]) {
    let (slot_count, heap_bytes) = read_counts(page);
    let value_offset = PAGE_SIZE - heap_bytes - value.len();
    write_bytes(page, value_offset, value);
    write_slot(page, index, key, value_offset, value.len());
    write_counts(page, slot_count + 1, heap_bytes + value.len());
}

fn has_space(page: &Page, value_bytes: usize) -> bool {
    let (slot_count, heap_bytes) = read_counts(page);
    locate_slot(slot_count + 1) + heap_bytes + value_bytes <= PAGE_SIZE
}

/// Returns the slot count and the heap size.
fn read_counts(page: &Page) -> (usize, usize) {
    let (slot_count, heap_bytes) = (read_u16(page, 8), read_u16(page, 10));
    if locate_slot(slot_count) + heap_bytes > PAGE_SIZE { (0, 0) } else { (slot_count, heap_bytes) }
}

pub(crate) fn write_counts(page: &mut [u8], slot_count: usize, heap_bytes: usize) {
    write_bytes(page, 8, &(slot_count as u16).to_le_bytes());
    write_bytes(page, 10, &(heap_bytes as u16).to_le_bytes());
}

pub(crate) fn write_slot(page: &mut [u8], index: usize, key: u64, offset: usize, length: usize) {
    write_bytes(page, locate_slot(index), &key.to_le_bytes());
    write_bytes(page, locate_slot(index) + 8, &(offset as u16).to_le_bytes());
    write_bytes(page, locate_slot(index) + 10, &(length as u16).to_le_bytes());
}

fn locate_slot(index: usize) -> usize {
    SLOT_BYTES * (index + 1)
}

fn write_bytes(page: &mut [u8], offset: usize, bytes: &[u8]) {
    page[offset..offset + bytes.len()].copy_from_slice(bytes);
}

fn read_array<const LENGTH: usize>(bytes: &[u8], offset: usize) -> [u8; LENGTH] {
    bytes[offset..offset + LENGTH].try_into().expect("the slice has LENGTH bytes")
}

fn read_u16(bytes: &[u8], offset: usize) -> usize {
    u16::from_le_bytes(read_array(bytes, offset)).into()
}

fn read_u32(bytes: &[u8], offset: usize) -> u32 {
    u32::from_le_bytes(read_array(bytes, offset))
}

fn read_u64(bytes: &[u8], offset: usize) -> u64 {
    u64::from_le_bytes(read_array(bytes, offset))
}
