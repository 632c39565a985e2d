//! Redo for GIN pages. Splits and entry page vacuums always log images.

use surgepage_format::{PAGE_SIZE, Page};

use super::gin_segments;
use crate::bytes::{Cursor, Fields, PageBuffer, Result, check_field};
use crate::page::{self, HEADER_BYTES, NO_BLOCK};
use crate::payload::Delta;

const CREATE_POSTING_TREE: u8 = 1;
const INSERT: u8 = 2;
const SPLIT: u8 = 3;
const DELETE_PAGE: u8 = 5;
const UPDATE_META: u8 = 6;
const INSERT_LIST_PAGE: u8 = 7;
const DELETE_LIST_PAGES: u8 = 8;
const VACUUM_DATA_LEAF: u8 = 9;

// The special space.
pub(super) const SPECIAL: usize = PAGE_SIZE - 8;
const RIGHT_SIBLING: usize = SPECIAL;
/// Counts downlinks in a posting tree, and heap rows in the pending list.
const ENTRY_COUNT: usize = SPECIAL + 4;
const FLAGS: usize = SPECIAL + 6;

const DATA: u16 = 0x01;
const LEAF: u16 = 0x02;
const DELETED: u16 = 0x04;
const META: u16 = 0x08;
const LIST: u16 = 0x10;
const LIST_HAS_FULL_ROW: u16 = 0x20;
const INCOMPLETE_SPLIT: u16 = 0x40;
const COMPRESSED: u16 = 0x80;

const METADATA_BYTES: usize = 56;
/// Where the contents of a posting tree page start, after its upper bound.
const DATA_START: usize = HEADER_BYTES + 8;
const DOWNLINK_BYTES: usize = 10;

#[inline(never)]
pub(super) fn apply_delta(delta: &Delta, page: &mut Page) -> Result {
    let (main, data) = (delta.main_data, delta.block_data);
    if delta.initializes_page {
        page.write_u32(RIGHT_SIBLING, NO_BLOCK)?;
    }
    match delta.get_operation() {
        (CREATE_POSTING_TREE, 0) => {
            page.write_u16(FLAGS, DATA | LEAF | COMPRESSED)?;
            write_segments(page, main.get_range(4, main.read_u32(0)? as usize)?)
        }
        (INSERT, 0) => match main.read_u16(0)? & (DATA | LEAF) {
            0 => insert_entry(page, data, Some(page::read_block(main, 6)?)),
            LEAF => insert_entry(page, data, None),
            DATA => insert_downlink(page, data, page::read_block(main, 6)?),
            _ => edit_data_leaf(page, data),
        },
        (INSERT, 1) | (SPLIT, 3) => page.update_flags(FLAGS, INCOMPLETE_SPLIT, 0),
        (VACUUM_DATA_LEAF, 0) => edit_data_leaf(page, data),
        (DELETE_PAGE, 0) => {
            page.write_u32(page::PRUNE_XID, main.read_u32(8)?)?;
            page.update_flags(FLAGS, 0, DELETED)
        }
        (DELETE_PAGE, 1) => delete_downlink(page, main.read_u16(0)?),
        (DELETE_PAGE, 2) => page.write_u32(RIGHT_SIBLING, main.read_u32(4)?),
        (UPDATE_META, 0) => write_meta_page(page, main.get_tail(16)?),
        (UPDATE_META, 1) => extend_pending_list(page, main.get_tail(16 + METADATA_BYTES)?, data),
        (INSERT_LIST_PAGE, 0) => write_pending_list_page(page, main.read_u32(0)?, data),
        (DELETE_LIST_PAGES, 0) => write_meta_page(page, main),
        (DELETE_LIST_PAGES, _) => page.write_u16(FLAGS, DELETED),
        _ => delta.reject_operation(),
    }
}

fn write_meta_page(page: &mut Page, metadata: &[u8]) -> Result {
    page.write_u16(FLAGS, META)?;
    page::write_contents(page, metadata.get_range(0, METADATA_BYTES)?)
}

/// Adds one row's `tuples` to the pending list's last page, or links a new last page.
fn extend_pending_list(page: &mut Page, operands: &[u8], tuples: &[u8]) -> Result {
    let (new_sibling, tuple_count) = (operands.read_u32(4)?, operands.read_u32(8)?);
    if tuple_count == 0 {
        return page.write_u32(RIGHT_SIBLING, new_sibling);
    }
    page::append_index_tuples(page, tuples)?;
    page.adjust_counter(ENTRY_COUNT, 1)
}

fn write_pending_list_page(page: &mut Page, right_sibling: u32, tuples: &[u8]) -> Result {
    let ends_row = right_sibling == NO_BLOCK;
    page.write_u32(RIGHT_SIBLING, right_sibling)?;
    page.write_u16(ENTRY_COUNT, ends_row.into())?;
    page.write_u16(FLAGS, LIST | if ends_row { LIST_HAS_FULL_ROW } else { 0 })?;
    page::append_index_tuples(page, tuples)
}

/// Inserts into the entry tree. On an inner page, the displaced entry gets the link to
/// `right_child`, the new half of a split.
fn insert_entry(page: &mut Page, block_data: &[u8], right_child: Option<u32>) -> Result {
    let (item_number, replaces_item) = (block_data.read_u16(0)?, block_data.read_bool(2)?);
    if let Some(block) = right_child {
        page::get_item_mut(page, item_number)?.write_bytes(0, &page::encode_tid(block, 0))?;
    }
    if replaces_item {
        page::delete_item(page, item_number)?;
    }
    let tuple = page::take_index_tuple(&mut Cursor(block_data.get_tail(4)?))?;
    page::insert_item(page, item_number, tuple)
}

/// Returns the offsets of the existing downlink `number` and of the end of all downlinks.
fn locate_downlink(page: &Page, number: u16) -> Result<(usize, usize)> {
    let count = page.read_u16(ENTRY_COUNT)?;
    check_field((1..=count).contains(&number), "downlink number", number)?;
    let get_offset = |index: u16| DATA_START + DOWNLINK_BYTES * usize::from(index);
    Ok((get_offset(number - 1), get_offset(count)))
}

fn insert_downlink(page: &mut Page, block_data: &[u8], right_child: u32) -> Result {
    let (offset, end) = locate_downlink(page, block_data.read_u16(0)?)?;
    let contents = &mut page[..SPECIAL];
    contents.write_bytes(offset, &page::encode_block(right_child))?;
    contents.move_range(offset, end, offset + DOWNLINK_BYTES)?;
    contents.write_bytes(offset, block_data.get_range(2, DOWNLINK_BYTES)?)?;
    page::set_lower(page, end + DOWNLINK_BYTES);
    page.adjust_counter(ENTRY_COUNT, 1)
}

fn delete_downlink(page: &mut Page, number: u16) -> Result {
    let (offset, end) = locate_downlink(page, number)?;
    page[..SPECIAL].move_range(offset + DOWNLINK_BYTES, end, offset)?;
    page::set_lower(page, end - DOWNLINK_BYTES);
    page.adjust_counter(ENTRY_COUNT, -1)
}

fn write_segments(page: &mut Page, segments: &[u8]) -> Result {
    page[..SPECIAL].write_bytes(DATA_START, segments)?;
    page::set_lower(page, DATA_START + segments.len());
    Ok(())
}

fn edit_data_leaf(page: &mut Page, actions: &[u8]) -> Result {
    let flags = page.read_u16(FLAGS)?;
    let name = "flags of a GIN leaf (run REINDEX if it predates PostgreSQL 9.4)";
    check_field(flags & COMPRESSED != 0, name, flags)?;
    let old_segments = page[..page::Bounds::from_page(page)?.lower].get_tail(DATA_START)?;
    let mut segments = PageBuffer::new();
    gin_segments::edit_segments(old_segments, actions, &mut segments)?;
    write_segments(page, &segments)
}
