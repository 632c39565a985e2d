//! Redo for GiST pages.

use surgepage_format::{PAGE_SIZE, Page, Position};

use crate::bytes::{Cursor, Fields, Result};
use crate::page::{self, NO_BLOCK};
use crate::payload::Delta;
use crate::wal::{RecordType, manager};

const UPDATE_PAGE: u8 = 0;
const DELETE: u8 = 1;
const SPLIT_PAGE: u8 = 3;
const DELETE_PAGE: u8 = 6;

// The special space.
pub(super) const SPECIAL: usize = PAGE_SIZE - 16;
const SPLIT_LSN: usize = SPECIAL;
const RIGHT_SIBLING: usize = SPECIAL + 8;
const FLAGS: usize = SPECIAL + 12;
const PAGE_TAG: usize = SPECIAL + 14;

const GIST_PAGE_TAG: u16 = 0xff81;
const LEAF: u16 = 0x01;
const DELETED: u16 = 0x02;
/// No release reads this flag. Redo sets it until 18.6, and the WAL does not name its release.
const TUPLES_DELETED: u16 = 0x04;
const FOLLOW_RIGHT: u16 = 0x08;
const HAS_GARBAGE: u16 = 0x10;
const ROOT_BLOCK: u32 = 0;

/// Returns whether the reference `block_id` is a child page whose split the record finishes.
pub(crate) fn is_split_child(record_type: RecordType, block_id: u8) -> bool {
    record_type.manager == manager::GIST
        && matches!((record_type.opcode, block_id), (UPDATE_PAGE, 1) | (SPLIT_PAGE, 0))
}

/// Records that the parent got a downlink to this page's new sibling at `lsn`.
pub(super) fn finish_split(page: &mut Page, lsn: Position) -> Result {
    page.write_bytes(SPLIT_LSN, &page::encode_lsn(lsn))?;
    page.update_flags(FLAGS, FOLLOW_RIGHT, 0)
}

#[inline(never)]
pub(super) fn apply_delta(delta: &Delta, page: &mut Page) -> Result {
    let main = delta.main_data;
    match delta.get_operation() {
        _ if is_split_child(delta.record_type, delta.block_id) => finish_split(page, delta.lsn),
        (UPDATE_PAGE, 0) => replace_tuples(delta, page),
        (DELETE, 0) => {
            let item_numbers = Cursor(main.get_tail(8)?).take_u16_array(main.read_u16(4)?)?;
            page::delete_items(page, item_numbers.iter())?;
            page.update_flags(FLAGS, HAS_GARBAGE, TUPLES_DELETED)
        }
        (SPLIT_PAGE, _) => write_split_page(delta, page),
        (DELETE_PAGE, 0) => {
            let reuse_xid = main.get_range(0, 8)?;
            page::write_contents(page, reuse_xid)?;
            page.update_flags(FLAGS, 0, DELETED)
        }
        (DELETE_PAGE, 1) => page::delete_item(page, main.read_u16(8)?),
        _ => delta.reject_operation(),
    }
}

fn replace_tuples(delta: &Delta, page: &mut Page) -> Result {
    let (delete_count, insert_count) = (delta.main_data.read_u16(0)?, delta.main_data.read_u16(2)?);
    let mut cursor = Cursor(delta.block_data);
    if (delete_count, insert_count) == (1, 1) {
        let item_number = cursor.take_u16()?;
        return page::overwrite_item(page, item_number, page::take_index_tuple(&mut cursor)?);
    }
    page::delete_items(page, cursor.take_u16_array(delete_count)?.iter())?;
    if delete_count > 0 && page.read_u16(FLAGS)? & LEAF != 0 {
        page.update_flags(FLAGS, 0, TUPLES_DELETED)?;
    }
    page::append_index_tuples(page, cursor.0)
}

/// Builds one of the split's pages, which are references 1 and up, from left to right.
fn write_split_page(delta: &Delta, page: &mut Page) -> Result {
    let main = delta.main_data;
    let old_split_lsn = Position(u64::from_le_bytes(main.read_array(8)?));
    let leaf_flag = if main.read_bool(16)? { LEAF } else { 0 };
    let lacks_downlink = main.read_bool(20)? && delta.get_block(1)? != ROOT_BLOCK;
    let (right_sibling, flags) = match delta.find_block(delta.block_id.wrapping_add(1)) {
        _ if delta.block == ROOT_BLOCK => (NO_BLOCK, 0),
        Some(next_block) => (next_block, leaf_flag | if lacks_downlink { FOLLOW_RIGHT } else { 0 }),
        None => (main.read_u32(0)?, leaf_flag),
    };
    page.write_bytes(SPLIT_LSN, &page::encode_lsn(old_split_lsn))?;
    page.write_u32(RIGHT_SIBLING, right_sibling)?;
    page.write_u16(FLAGS, flags)?;
    page.write_u16(PAGE_TAG, GIST_PAGE_TAG)?;
    // The tuples follow their count.
    page::append_index_tuples(page, delta.block_data.get_tail(4)?)
}
