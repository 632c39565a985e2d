//! Redo for hash index pages.

use surgepage_format::{PAGE_SIZE, Page};

use crate::bytes::{Cursor, Fields, Result, U16Array, check_field};
use crate::page::{self, HEADER_BYTES, NO_BLOCK};
use crate::payload::Delta;
use crate::wal::{BlockReference, RecordType, manager};

const INIT_META: u8 = 0;
const INIT_BITMAP: u8 = 1;
const INSERT: u8 = 2;
const ADD_OVERFLOW: u8 = 3;
const SPLIT_ALLOCATE: u8 = 4;
const SPLIT_COMPLETE: u8 = 6;
const MOVE_CONTENTS: u8 = 7;
const SQUEEZE: u8 = 8;
const DELETE: u8 = 9;
const SPLIT_CLEANUP: u8 = 10;
const UPDATE_META: u8 = 11;
const VACUUM_ONE_PAGE: u8 = 12;

// The special space.
pub(super) const SPECIAL: usize = PAGE_SIZE - 16;
const PREVIOUS: usize = SPECIAL;
const NEXT: usize = SPECIAL + 4;
const BUCKET: usize = SPECIAL + 8;
const FLAGS: usize = SPECIAL + 12;
const PAGE_TAG: usize = SPECIAL + 14;

const HASH_PAGE_TAG: u16 = 0xff80;
const OVERFLOW_PAGE: u16 = 0x01;
const BITMAP_PAGE: u16 = 0x04;
const META_PAGE: u16 = 0x08;
const NEEDS_SPLIT_CLEANUP: u16 = 0x40;
const HAS_DEAD_TUPLES: u16 = 0x80;

// The meta page.
const MAGIC: usize = HEADER_BYTES;
const VERSION: usize = HEADER_BYTES + 4;
const TUPLE_COUNT: usize = HEADER_BYTES + 8;
const FILL_FACTOR: usize = HEADER_BYTES + 16;
const USABLE_BYTES: usize = HEADER_BYTES + 18;
const BITMAP_BYTES: usize = HEADER_BYTES + 20;
const BITMAP_SHIFT: usize = HEADER_BYTES + 22;
const MAX_BUCKET: usize = HEADER_BYTES + 24;
const HIGH_MASK: usize = HEADER_BYTES + 28;
const LOW_MASK: usize = HEADER_BYTES + 32;
const SPLIT_POINT: usize = HEADER_BYTES + 36;
const FIRST_FREE: usize = HEADER_BYTES + 40;
const BITMAP_COUNT: usize = HEADER_BYTES + 44;
const HASH_FUNCTION: usize = HEADER_BYTES + 48;
const OVERFLOW_COUNTS: usize = HEADER_BYTES + 52;
const BITMAP_BLOCKS: usize = OVERFLOW_COUNTS + 4 * MAX_SPLIT_POINTS;
const META_END: usize = (BITMAP_BLOCKS + 4 * MAX_BITMAPS).next_multiple_of(8);
const MAX_SPLIT_POINTS: usize = 98;
const MAX_BITMAPS: usize = 1024;

/// Returns whether the record names `block` only so that a standby locks the bucket.
#[inline(always)]
pub(crate) fn is_only_locked(record_type: RecordType, block: &BlockReference) -> bool {
    record_type.manager == manager::HASH
        && matches!((record_type.opcode, block.id), (MOVE_CONTENTS | SQUEEZE | DELETE, 0))
        && !block.restores_image
}

/// Returns whether a squeeze names this page as its target, but changes neither it nor its LSN.
pub(super) fn is_unchanged_squeeze_target(delta: &Delta) -> Result<bool> {
    let main = delta.main_data;
    let is_target = delta.get_operation() == (SQUEEZE, 1) && !delta.initializes_page;
    Ok(is_target && main.read_u16(8)? == 0 && !main.read_bool(11)?)
}

#[inline(never)]
pub(super) fn apply_delta(delta: &Delta, page: &mut Page) -> Result {
    let (main, data) = (delta.main_data, delta.block_data);
    match delta.get_operation() {
        (INIT_META, 0) => write_meta_page(page, main),
        (INIT_BITMAP, 0) | (ADD_OVERFLOW, 3) => write_bitmap_page(page, main.read_u16(0)?),
        (INIT_BITMAP, 1) => add_bitmap_block(page, page.read_u32(MAX_BUCKET)?.wrapping_add(2)),
        (INSERT, 0) => page::insert_item(page, main.read_u16(0)?, data),
        (INSERT, 1) => adjust_tuple_count(page, 1.0),
        (ADD_OVERFLOW, 0) => {
            write_special_space(page, delta.get_block(1)?, data.read_u32(0)?, OVERFLOW_PAGE)
        }
        (ADD_OVERFLOW, 1) => page.write_u32(NEXT, delta.get_block(0)?),
        (ADD_OVERFLOW, 2) => set_bitmap_bit(page, data.read_u32(0)?, true),
        (ADD_OVERFLOW, 4) => count_new_overflow_page(delta, page),
        (SPLIT_ALLOCATE, 0) => {
            page.write_u32(PREVIOUS, main.read_u32(0)?)?;
            page.write_u16(FLAGS, main.read_u16(4)?)
        }
        (SPLIT_ALLOCATE, 1) => {
            let bucket = main.read_u32(0)?;
            write_special_space(page, bucket, bucket, main.read_u16(6)?)
        }
        (SPLIT_ALLOCATE, 2) => add_bucket(page, main, data),
        (SPLIT_COMPLETE, id @ (0 | 1)) => {
            page.write_u16(FLAGS, main.read_u16(2 * usize::from(id))?)
        }
        (SPLIT_CLEANUP, 0) => page.update_flags(FLAGS, NEEDS_SPLIT_CLEANUP, 0),
        (MOVE_CONTENTS, 1) => insert_moved_tuples(page, main.read_u16(0)?, data),
        (MOVE_CONTENTS, 2) => page::delete_items(page, U16Array::new(data).iter()),
        (SQUEEZE, _) => free_overflow_page(delta, page),
        (DELETE, 1) => {
            page::delete_items(page, U16Array::new(data).iter())?;
            page.update_flags(FLAGS, if main.read_bool(0)? { HAS_DEAD_TUPLES } else { 0 }, 0)
        }
        (UPDATE_META, 0) => page.write_bytes(TUPLE_COUNT, main.get_range(0, 8)?),
        (VACUUM_ONE_PAGE, 0) => {
            let item_numbers = Cursor(main.get_tail(8)?).take_u16_array(main.read_u16(4)?)?;
            page::delete_items(page, item_numbers.iter())?;
            page.update_flags(FLAGS, HAS_DEAD_TUPLES, 0)
        }
        (VACUUM_ONE_PAGE, 1) => adjust_tuple_count(page, -f64::from(main.read_u16(4)?)),
        _ => delta.reject_operation(),
    }
}

/// Moves an overflow page's last tuples to an earlier page, and unlinks the page.
fn free_overflow_page(delta: &Delta, page: &mut Page) -> Result {
    let (main, data) = (delta.main_data, delta.block_data);
    let (previous_block, next_block) = (main.read_u32(0)?, main.read_u32(4)?);
    match delta.block_id {
        1 => {
            let precedes_freed_page = main.read_bool(11)?;
            if precedes_freed_page {
                page.write_u32(NEXT, next_block)?;
            }
            insert_moved_tuples(page, main.read_u16(8)?, data)
        }
        2 => {
            page::initialize_page(page, PAGE_SIZE - SPECIAL);
            write_special_space(page, NO_BLOCK, NO_BLOCK, 0)
        }
        3 => page.write_u32(NEXT, next_block),
        4 => page.write_u32(PREVIOUS, previous_block),
        5 => set_bitmap_bit(page, data.read_u32(0)?, false),
        6 => page.write_u32(FIRST_FREE, data.read_u32(0)?),
        _ => delta.reject_operation(),
    }
}

fn write_special_space(page: &mut Page, previous: u32, bucket: u32, flags: u16) -> Result {
    page.write_u32(PREVIOUS, previous)?;
    page.write_u32(NEXT, NO_BLOCK)?;
    page.write_u32(BUCKET, bucket)?;
    page.write_u16(FLAGS, flags)?;
    page.write_u16(PAGE_TAG, HASH_PAGE_TAG)
}

/// Returns how many buckets exist after `split_point`. The first ten split points double the
/// count, and each later doubling takes four split points.
fn count_buckets(split_point: u32) -> u32 {
    match split_point.checked_sub(10) {
        None => 1 << split_point,
        Some(step) => (128 << (step / 4)) * (5 + step % 4),
    }
}

fn write_meta_page(page: &mut Page, main: &[u8]) -> Result {
    let (tuple_estimate, fill_factor) =
        (f64::from_le_bytes(main.read_array(0)?), main.read_u16(12)?);
    let minimum_count = ((tuple_estimate / f64::from(fill_factor)) as u32).clamp(2, 1 << 30);
    let mut split_point = 0;
    while count_buckets(split_point) < minimum_count {
        split_point += 1;
    }
    let bucket_count = count_buckets(split_point);
    let high_mask = (bucket_count + 1).next_power_of_two() - 1;
    write_special_space(page, NO_BLOCK, NO_BLOCK, META_PAGE)?;
    page::set_lower(page, META_END);
    page.write_u32(MAGIC, 0x644_0640)?;
    page.write_u32(VERSION, 4)?;
    page.write_u16(FILL_FACTOR, fill_factor)?;
    page.write_u16(USABLE_BYTES, (SPECIAL - HEADER_BYTES) as u16)?;
    page.write_u16(BITMAP_BYTES, 4096)?;
    page.write_u16(BITMAP_SHIFT, 15)?;
    page.write_u32(MAX_BUCKET, bucket_count - 1)?;
    page.write_u32(HIGH_MASK, high_mask)?;
    page.write_u32(LOW_MASK, high_mask >> 1)?;
    page.write_u32(SPLIT_POINT, split_point)?;
    page.write_u32(HASH_FUNCTION, main.read_u32(8)?)?;
    update_overflow_count(page, |_| 1)
}

/// Changes the count of overflow and bitmap pages of the current split point.
fn update_overflow_count(page: &mut Page, update: impl FnOnce(u32) -> u32) -> Result {
    let split_point = page.read_u32(SPLIT_POINT)? as usize;
    check_field(split_point < MAX_SPLIT_POINTS, "hash split point", split_point)?;
    let offset = OVERFLOW_COUNTS + 4 * split_point;
    let count = update(page.read_u32(offset)?);
    page.write_u32(offset, count)
}

fn adjust_tuple_count(page: &mut Page, delta: f64) -> Result {
    let count = f64::from_le_bytes(page.read_array(TUPLE_COUNT)?) + delta;
    page.write_bytes(TUPLE_COUNT, &count.to_le_bytes())
}

fn add_bitmap_block(page: &mut Page, block: u32) -> Result {
    let count = page.read_u32(BITMAP_COUNT)?;
    check_field((count as usize) < MAX_BITMAPS, "count of bitmap pages", count)?;
    page.write_u32(BITMAP_BLOCKS + 4 * count as usize, block)?;
    page.write_u32(BITMAP_COUNT, count + 1)
}

fn count_new_overflow_page(delta: &Delta, page: &mut Page) -> Result {
    page.write_u32(FIRST_FREE, delta.block_data.read_u32(0)?)?;
    let reuses_free_page = delta.main_data.read_bool(2)?;
    match delta.find_block(3) {
        _ if reuses_free_page => Ok(()),
        None => update_overflow_count(page, |count| count.wrapping_add(1)),
        Some(bitmap_block) => {
            add_bitmap_block(page, bitmap_block)?;
            update_overflow_count(page, |count| count.wrapping_add(2))
        }
    }
}

fn add_bucket(page: &mut Page, main: &[u8], block_data: &[u8]) -> Result {
    const HAS_MASKS: u8 = 0x1;
    const HAS_SPLIT_POINT: u8 = 0x2;
    page.write_u32(MAX_BUCKET, main.read_u32(0)?)?;
    let (flags, mut cursor) = (main.read_u8(8)?, Cursor(block_data));
    if flags & HAS_MASKS != 0 {
        page.write_u32(LOW_MASK, cursor.take_u32()?)?;
        page.write_u32(HIGH_MASK, cursor.take_u32()?)?;
    }
    if flags & HAS_SPLIT_POINT != 0 {
        page.write_u32(SPLIT_POINT, cursor.take_u32()?)?;
        let count = cursor.take_u32()?;
        update_overflow_count(page, |_| count)?;
    }
    Ok(())
}

fn write_bitmap_page(page: &mut Page, bitmap_bytes: u16) -> Result {
    write_special_space(page, NO_BLOCK, NO_BLOCK, BITMAP_PAGE)?;
    page::write_contents(page, [0xff; PAGE_SIZE].get_range(0, bitmap_bytes.into())?)
}

fn set_bitmap_bit(page: &mut Page, bit_index: u32, is_used: bool) -> Result {
    let (offset, bit) = (HEADER_BYTES + 2 * (bit_index / 16) as usize, 1 << (bit_index % 16));
    page[..SPECIAL].update_flags(offset, bit, if is_used { bit } else { 0 })
}

/// `block_data` holds `tuple_count` item numbers, and then the tuples.
fn insert_moved_tuples(page: &mut Page, tuple_count: u16, block_data: &[u8]) -> Result {
    let mut cursor = Cursor(block_data);
    for item_number in cursor.take_u16_array(tuple_count)?.iter() {
        page::insert_item(page, item_number, page::take_index_tuple(&mut cursor)?)?;
    }
    Ok(())
}
