//! Redo for B-tree pages.

use arrayvec::ArrayVec;
use surgepage_format::{PAGE_SIZE, Page};

use super::btree_posting::{self, LeafTuple};
use crate::bytes::{Cursor, Fields, PageBuffer, Result, check_field, extend_buffer};
use crate::page::{self, HEADER_BYTES, take_index_tuple};
use crate::payload::Delta;

const INSERT_LEAF: u8 = 0;
const INSERT_UPPER: u8 = 1;
const INSERT_META: u8 = 2;
const SPLIT_LEFT: u8 = 3;
const SPLIT_RIGHT: u8 = 4;
const INSERT_POSTING: u8 = 5;
const DEDUPLICATE: u8 = 6;
const DELETE: u8 = 7;
const UNLINK: u8 = 8;
const UNLINK_META: u8 = 9;
const NEW_ROOT: u8 = 10;
const MARK_HALF_DEAD: u8 = 11;
const VACUUM: u8 = 12;
const META_CLEANUP: u8 = 14;

// The special space.
pub(super) const SPECIAL: usize = PAGE_SIZE - 16;
const LEFT_SIBLING: usize = SPECIAL;
const RIGHT_SIBLING: usize = SPECIAL + 4;
const LEVEL: usize = SPECIAL + 8;
const FLAGS: usize = SPECIAL + 12;
const VACUUM_CYCLE_ID: usize = SPECIAL + 14;

const LEAF: u16 = 0x001;
const ROOT: u16 = 0x002;
const DELETED: u16 = 0x004;
const META: u16 = 0x008;
const HALF_DEAD: u16 = 0x010;
const HAS_GARBAGE: u16 = 0x040;
const INCOMPLETE_SPLIT: u16 = 0x080;
const HAS_FULL_XID: u16 = 0x100;

const META_MAGIC: u32 = 0x05_3162;
const NO_SIBLING: u32 = 0;

pub(super) fn apply_delta(delta: &Delta, page: &mut Page) -> Result {
    let (main, data) = (delta.main_data, delta.block_data);
    match delta.get_operation() {
        (INSERT_LEAF | INSERT_UPPER | INSERT_META, 0) => {
            page::insert_item(page, main.read_u16(0)?, data)
        }
        (INSERT_POSTING, 0) => insert_into_posting_list(delta, page),
        (INSERT_UPPER | INSERT_META | NEW_ROOT, 1) | (SPLIT_LEFT | SPLIT_RIGHT, 3) => {
            page.update_flags(FLAGS, INCOMPLETE_SPLIT, 0)
        }
        (INSERT_META | NEW_ROOT, 2) | (UNLINK_META, 4) | (META_CLEANUP, 0) => {
            write_meta_page(page, data)
        }
        (SPLIT_LEFT | SPLIT_RIGHT, 0) => rebuild_left_half(delta, page),
        (SPLIT_LEFT | SPLIT_RIGHT, 1) => {
            page.write_u32(LEFT_SIBLING, delta.get_block(0)?)?;
            page.write_u32(RIGHT_SIBLING, delta.find_block(2).unwrap_or(NO_SIBLING))?;
            set_level(page, main.read_u32(0)?, 0)?;
            restore_items(page, data)
        }
        (SPLIT_LEFT | SPLIT_RIGHT, 2) => page.write_u32(LEFT_SIBLING, delta.get_block(1)?),
        (DEDUPLICATE, 0) => deduplicate_page(delta, page),
        (DELETE, 0) => remove_tids(page, main.get_tail(4)?, data),
        (VACUUM, 0) => {
            page.write_u16(VACUUM_CYCLE_ID, 0)?;
            remove_tids(page, main, data)
        }
        (MARK_HALF_DEAD, 0) => write_half_dead_leaf(page, main.get_tail(8)?),
        (MARK_HALF_DEAD, 1) => remove_downlink(page, main.read_u16(0)?),
        (UNLINK | UNLINK_META, 0) => write_deleted_page(page, main),
        (UNLINK | UNLINK_META, 1) => page.write_u32(RIGHT_SIBLING, main.read_u32(4)?),
        (UNLINK | UNLINK_META, 2) => page.write_u32(LEFT_SIBLING, main.read_u32(0)?),
        (UNLINK | UNLINK_META, 3) => write_half_dead_leaf(page, main.get_tail(24)?),
        (NEW_ROOT, 0) => {
            set_level(page, main.read_u32(4)?, ROOT)?;
            restore_items(page, data)
        }
        _ => delta.reject_operation(),
    }
}

/// Sets the page's level, and replaces its flags by `flags` and the leaf flag of that level.
fn set_level(page: &mut Page, level: u32, flags: u16) -> Result {
    page.write_u32(LEVEL, level)?;
    page.write_u16(FLAGS, flags | if level == 0 { LEAF } else { 0 })
}

/// Returns the number of the first item after the high key, which a rightmost page lacks.
fn find_first_data_item(page: &Page) -> Result<u16> {
    Ok(if page.read_u32(RIGHT_SIBLING)? == NO_SIBLING { 1 } else { 2 })
}

/// Empties `page` but for its special space, which `old_page` holds a copy of.
fn clear_items(page: &mut Page, old_page: &Page) {
    page::initialize_page(page, PAGE_SIZE - SPECIAL);
    page[SPECIAL..].copy_from_slice(&old_page[SPECIAL..]);
}

/// Fills an empty page from a copy of its item storage, which has the last item first.
#[inline(never)]
fn restore_items(page: &mut Page, storage: &[u8]) -> Result {
    check_field(storage.len() <= PAGE_SIZE, "length of the page's items", storage.len())?;
    let mut cursor = Cursor(storage);
    let mut tuples = ArrayVec::<&[u8], { PAGE_SIZE / 8 }>::new();
    while !cursor.0.is_empty() {
        tuples.push(take_index_tuple(&mut cursor)?);
    }
    tuples.iter().rev().try_for_each(|tuple| page::append_item(page, tuple))
}

fn write_meta_page(page: &mut Page, metadata: &[u8]) -> Result {
    let contents = &mut page[HEADER_BYTES..];
    contents.write_u32(0, META_MAGIC)?;
    // The version, the root, the fast root, their levels and the count of deleted pages.
    contents.write_bytes(4, metadata.get_range(0, 24)?)?;
    // An obsolete tuple count, and whether deduplication is safe.
    contents.write_bytes(32, &(-1.0_f64).to_le_bytes())?;
    contents[40] = metadata.read_u8(24)?;
    page::set_lower(page, HEADER_BYTES + 48);
    page.write_u16(FLAGS, META)
}

#[inline(never)]
fn insert_into_posting_list(delta: &Delta, page: &mut Page) -> Result {
    let item_number = delta.main_data.read_u16(0)?;
    let (tid_index, tuple) = (delta.block_data.read_u16(0)?, delta.block_data.get_tail(2)?);
    let posting_tuple = page::get_item_mut(page, item_number.wrapping_sub(1))?;
    let displaced_tid =
        btree_posting::displace_tid(posting_tuple, tid_index, tuple.read_array(0)?)?;
    page::insert_item(page, item_number, tuple)?;
    page::get_item_mut(page, item_number)?.write_bytes(0, &displaced_tid)
}

#[inline(never)]
fn rebuild_left_half(delta: &Delta, page: &mut Page) -> Result {
    let main = delta.main_data;
    let (first_right_item, new_item_number) = (main.read_u16(4)?, main.read_u16(6)?);
    let tid_index = main.read_u16(8)?;
    let has_new_item = delta.record_type.opcode == SPLIT_LEFT;
    let mut old_page = *page;
    let mut cursor = Cursor(delta.block_data);
    let mut new_item = PageBuffer::new();
    if has_new_item || tid_index != 0 {
        extend_buffer(&mut new_item, take_index_tuple(&mut cursor)?)?;
    }
    if tid_index != 0 {
        let posting_tuple = page::get_item_mut(&mut old_page, new_item_number.wrapping_sub(1))?;
        let tid = btree_posting::displace_tid(posting_tuple, tid_index, new_item.read_array(0)?)?;
        new_item.write_bytes(0, &tid)?;
    }
    clear_items(page, &old_page);
    let high_key = take_index_tuple(&mut cursor)?;
    page::append_item(page, high_key)?;
    for item_number in find_first_data_item(&old_page)?..=first_right_item {
        if has_new_item && item_number == new_item_number {
            page::append_item(page, &new_item)?;
        }
        if item_number < first_right_item {
            page::append_item(page, page::get_item(&old_page, item_number)?)?;
        }
    }
    page.write_u32(RIGHT_SIBLING, delta.get_block(1)?)?;
    page.write_u16(VACUUM_CYCLE_ID, 0)?;
    set_level(page, main.read_u32(0)?, INCOMPLETE_SPLIT)
}

/// Merges each logged interval, a first item number and an item count, into one posting tuple.
#[inline(never)]
fn deduplicate_page(delta: &Delta, page: &mut Page) -> Result {
    let old_page = *page;
    clear_items(page, &old_page);
    let mut intervals = Cursor(delta.block_data);
    let mut item_number = 1;
    while item_number <= page::count_items(&old_page)? {
        let first_item = page::get_item(&old_page, item_number)?;
        if !intervals.0.starts_with(&item_number.to_le_bytes()) {
            page::append_item(page, first_item)?;
            item_number += 1;
            continue;
        }
        let key = LeafTuple::decode(first_item)?.key;
        let mut merged = PageBuffer::new();
        extend_buffer(&mut merged, key)?;
        for _ in 0..intervals.take_bytes(4)?.read_u16(2)? {
            let tuple = LeafTuple::decode(page::get_item(&old_page, item_number)?)?;
            extend_buffer(&mut merged, tuple.tids.as_flattened())?;
            item_number += 1;
        }
        btree_posting::finish_tuple(&mut merged, key.len())?;
        page::append_item(page, &merged)?;
    }
    check_field(intervals.0.is_empty(), "length of unused intervals", intervals.0.len())?;
    page.update_flags(FLAGS, HAS_GARBAGE, 0)
}

/// Shortens posting lists and deletes whole items. `counts` starts with how many of each.
#[inline(never)]
fn remove_tids(page: &mut Page, counts: &[u8], block_data: &[u8]) -> Result {
    let mut cursor = Cursor(block_data);
    let deleted_items = cursor.take_u16_array(counts.read_u16(0)?)?;
    for item_number in cursor.take_u16_array(counts.read_u16(2)?)?.iter() {
        let removed_count = cursor.take_u16()?;
        let mut removed_indexes = cursor.take_u16_array(removed_count)?.iter().peekable();
        let old_tuple = LeafTuple::decode(page::get_item(page, item_number)?)?;
        let mut tuple = PageBuffer::new();
        extend_buffer(&mut tuple, old_tuple.key)?;
        for (index, tid) in (0..).zip(old_tuple.tids) {
            if removed_indexes.next_if_eq(&index).is_none() {
                extend_buffer(&mut tuple, tid)?;
            }
        }
        check_field(removed_indexes.next().is_none(), "count of removed TIDs", removed_count)?;
        btree_posting::finish_tuple(&mut tuple, old_tuple.key.len())?;
        page::overwrite_item(page, item_number, &tuple)?;
    }
    page::delete_items(page, deleted_items.iter())?;
    page.update_flags(FLAGS, HAS_GARBAGE, 0)
}

/// Gives the key range of the child at `item_number` to its right sibling.
fn remove_downlink(page: &mut Page, item_number: u16) -> Result {
    let next_item_number = item_number.wrapping_add(1);
    let sibling = page::get_item(page, next_item_number)?.read_array::<4>(0)?;
    page::get_item_mut(page, item_number)?.write_bytes(0, &sibling)?;
    page::delete_item(page, next_item_number)
}

/// `links` holds the left sibling, the right sibling and the top of the deleted subtree.
fn write_half_dead_leaf(page: &mut Page, links: &[u8]) -> Result {
    page.write_bytes(LEFT_SIBLING, links.get_range(0, 8)?)?;
    set_level(page, 0, HALF_DEAD)?;
    let mut high_key = [0; 8];
    high_key.write_bytes(0, &page::encode_block(links.read_u32(8)?))?;
    high_key.write_u16(page::INDEX_TUPLE_INFO, 8 | btree_posting::TID_IS_METADATA)?;
    page::append_item(page, &high_key)
}

fn write_deleted_page(page: &mut Page, main: &[u8]) -> Result {
    page.write_bytes(LEFT_SIBLING, main.get_range(0, 8)?)?;
    set_level(page, main.read_u32(8)?, DELETED | HAS_FULL_XID)?;
    let reuse_xid = main.get_range(16, 8)?;
    page::write_contents(page, reuse_xid)
}
