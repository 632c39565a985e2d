//! Redo for heap pages. As on a standby, every command id becomes 0, since the WAL omits them.

use surgepage_format::Page;

use super::heap_prune::prune_and_freeze;
use super::heap_tuple::{
    COMMAND_ID, CTID, DATA_OFFSET, INFOMASK, INFOMASK2, TUPLE_HEADER_BYTES, TupleHeader, XMAX,
    XMIN, get_tuple_header,
};
use crate::bytes::{Cursor, Fields, Result, check_field};
use crate::page::{self, Tid, encode_tid};
use crate::payload::Delta;
use crate::wal::{Record, manager};

pub(crate) const INSERT: u8 = 0;
pub(crate) const DELETE: u8 = 1;
pub(crate) const UPDATE: u8 = 2;
pub(crate) const HOT_UPDATE: u8 = 4;
const CONFIRM: u8 = 5;
pub(crate) const LOCK: u8 = 6;
const INPLACE: u8 = 7;

/// The opcodes of the second heap resource manager.
pub(crate) mod heap2 {
    pub const PRUNE_ON_ACCESS: u8 = 1;
    pub const PRUNE_VACUUM_CLEANUP: u8 = 3;
    pub const VISIBLE: u8 = 4;
    pub const MULTI_INSERT: u8 = 5;
    pub const LOCK_UPDATED: u8 = 6;
}

// Flags of records.
pub(crate) const CLEARS_VISIBILITY: u8 = 0x01;
pub(crate) const CLEARS_NEW_VISIBILITY: u8 = 0x02;
const INSERT_IS_FROZEN: u8 = 0x20;
const DELETE_IS_SPECULATIVE: u8 = 0x08;
const DELETE_MOVES_PARTITION: u8 = 0x10;
const UPDATE_REUSES_PREFIX: u8 = 0x20;
const UPDATE_REUSES_SUFFIX: u8 = 0x40;

const PAGE_ALL_VISIBLE: u16 = 0x4;
const MOVED_PARTITION_ITEM_NUMBER: u16 = 0xfffd;
const FIRST_NORMAL_XID: u32 = 3;
/// The length of the longest fixed part of a record of the first heap resource manager.
const MAX_FIXED_MAIN_DATA_BYTES: usize = 14;

/// The WAL holds a tuple from `INFOMASK2` on.
const LOGGED_HEADER_BYTES: usize = TUPLE_HEADER_BYTES - INFOMASK2;

// Bits of `INFOMASK`.
const XMAX_KEY_SHARE_LOCK: u16 = 0x0010;
const COMBO_COMMAND_ID: u16 = 0x0020;
const XMAX_EXCLUSIVE_LOCK: u16 = 0x0040;
const XMAX_LOCK_ONLY: u16 = 0x0080;
const XMAX_HINTS: u16 = 0x0c00;
const XMAX_IS_MULTIXACT: u16 = 0x1000;
const MOVED: u16 = 0xc000;
const XMAX_MODE: u16 = XMAX_IS_MULTIXACT | XMAX_EXCLUSIVE_LOCK | XMAX_KEY_SHARE_LOCK;

// Bits of `INFOMASK2`.
const KEYS_UPDATED: u16 = 0x2000;
const HOT_UPDATED: u16 = 0x4000;

/// Returns the main data without old rows and cache invalidations, which redo does not read.
#[inline(always)]
pub(crate) fn trim_main_data<'a>(record: &Record<'a>) -> &'a [u8] {
    match record.main_data.get(..MAX_FIXED_MAIN_DATA_BYTES) {
        Some(fixed_part) if record.record_type.manager == manager::HEAP => fixed_part,
        _ => record.main_data,
    }
}

#[inline(always)]
pub(super) fn apply_delta(delta: &Delta, page: &mut Page) -> Result {
    let main = delta.main_data;
    match delta.get_operation() {
        (UPDATE | HOT_UPDATE, 0 | 1) => update_tuple(delta, page),
        (INSERT, 0) => {
            insert_tuple(delta, page, main.read_u16(0)?, delta.block_data)?;
            clear_all_visible(page, main.read_u8(2)? & CLEARS_VISIBILITY != 0)
        }
        (DELETE, 0) => delete_tuple(delta, page),
        (LOCK, 0) => lock_tuple(delta, page),
        (CONFIRM, 0) => {
            let item_number = main.read_u16(0)?;
            let tid = encode_tid(delta.block, item_number);
            get_tuple_header(page, item_number)?.write_bytes(CTID, &tid)
        }
        (INPLACE, 0) => overwrite_tuple_data(delta, page),
        _ => delta.reject_operation(),
    }
}

pub(super) fn apply_heap2_delta(delta: &Delta, page: &mut Page) -> Result {
    match delta.get_operation() {
        (heap2::PRUNE_ON_ACCESS..=heap2::PRUNE_VACUUM_CLEANUP, 0) => prune_and_freeze(delta, page),
        (heap2::VISIBLE, 1) => page.update_flags(page::FLAGS, 0, PAGE_ALL_VISIBLE),
        (heap2::MULTI_INSERT, 0) => insert_tuples(delta, page),
        (heap2::LOCK_UPDATED, 0) => set_xmax(page, XmaxChange::decode(delta)?).map(drop),
        _ => delta.reject_operation(),
    }
}

/// The start of the main data of a delete, update or lock record.
#[derive(Clone, Copy)]
struct XmaxChange {
    xmax: u32,
    item_number: u16,
    lock_bits: u8,
    flags: u8,
}

impl XmaxChange {
    #[inline(always)]
    fn decode(delta: &Delta) -> Result<Self> {
        let main = delta.main_data.get_range(0, 8)?;
        let (xmax, item_number) = (main.read_u32(0)?, main.read_u16(4)?);
        Ok(Self { xmax, item_number, lock_bits: main[6], flags: main[7] })
    }
}

#[inline(always)]
fn clear_all_visible(page: &mut Page, is_cleared: bool) -> Result {
    page.update_flags(page::FLAGS, if is_cleared { PAGE_ALL_VISIBLE } else { 0 }, 0)
}

/// Lowers the page's oldest prunable xid to `xid`.
#[inline(always)]
fn mark_prunable(page: &mut Page, xid: u32) -> Result {
    let oldest = page.read_u32(page::PRUNE_XID)?;
    let is_older = if xid.min(oldest) < FIRST_NORMAL_XID {
        oldest == 0 || xid < oldest
    } else {
        (xid.wrapping_sub(oldest) as i32) < 0
    };
    page.write_u32(page::PRUNE_XID, if is_older { xid } else { oldest })
}

#[inline(always)]
fn reset_command_id(header: &mut [u8]) -> Result {
    header.write_u32(COMMAND_ID, 0)?;
    header.update_flags(INFOMASK, COMBO_COMMAND_ID, 0)
}

/// Sets the tuple's xmax and its lock mode, and returns the tuple's header.
#[inline(always)]
fn set_xmax(page: &mut Page, change: XmaxChange) -> Result<&mut TupleHeader> {
    let header = get_tuple_header(page, change.item_number)?;
    let map_bit = |bit: u8, flag: u16| if change.lock_bits & bit != 0 { flag } else { 0 };
    let mode = map_bit(0x01, XMAX_IS_MULTIXACT)
        | map_bit(0x02, XMAX_LOCK_ONLY)
        | map_bit(0x04, XMAX_EXCLUSIVE_LOCK)
        | map_bit(0x08, XMAX_KEY_SHARE_LOCK);
    header.update_flags(INFOMASK, XMAX_MODE | XMAX_LOCK_ONLY | XMAX_HINTS | MOVED, mode)?;
    header.update_flags(INFOMASK2, KEYS_UPDATED, map_bit(0x10, KEYS_UPDATED))?;
    header.write_u32(XMAX, change.xmax)?;
    Ok(header)
}

/// Marks a tuple as deleted or updated, with a link to `successor`.
#[inline(always)]
fn expire_tuple(delta: &Delta, page: &mut Page, change: XmaxChange, successor: Tid) -> Result {
    let header = set_xmax(page, change)?;
    let is_hot = delta.record_type.opcode == HOT_UPDATE;
    header.update_flags(INFOMASK2, HOT_UPDATED, if is_hot { HOT_UPDATED } else { 0 })?;
    header.write_bytes(CTID, &successor)?;
    reset_command_id(header)?;
    clear_all_visible(page, change.flags & CLEARS_VISIBILITY != 0)?;
    mark_prunable(page, delta.xid)
}

fn delete_tuple(delta: &Delta, page: &mut Page) -> Result {
    let mut change = XmaxChange::decode(delta)?;
    if change.flags & DELETE_IS_SPECULATIVE != 0 {
        let header = get_tuple_header(page, change.item_number)?;
        header.write_u32(XMIN, 0)?;
        change.xmax = header.read_u32(XMAX)?;
    }
    let successor = if change.flags & DELETE_MOVES_PARTITION != 0 {
        encode_tid(page::NO_BLOCK, MOVED_PARTITION_ITEM_NUMBER)
    } else {
        encode_tid(delta.block, change.item_number)
    };
    expire_tuple(delta, page, change, successor)
}

fn lock_tuple(delta: &Delta, page: &mut Page) -> Result {
    let change = XmaxChange::decode(delta)?;
    let header = set_xmax(page, change)?;
    let infomask = header.read_u16(INFOMASK)?;
    if infomask & XMAX_LOCK_ONLY != 0 || infomask & XMAX_MODE == XMAX_EXCLUSIVE_LOCK {
        header.update_flags(INFOMASK2, HOT_UPDATED, 0)?;
        header.write_bytes(CTID, &encode_tid(delta.block, change.item_number))?;
    }
    reset_command_id(header)
}

/// Writes the header fields that the WAL omits, for the new tuple at `offset`.
#[inline(always)]
fn complete_tuple_header(
    delta: &Delta,
    page: &mut Page,
    offset: usize,
    item_number: u16,
    xmax: u32,
) -> Result {
    let header = page.get_range_mut(offset, TUPLE_HEADER_BYTES)?;
    header.write_u32(XMIN, delta.xid)?;
    header.write_u32(XMAX, xmax)?;
    header.write_bytes(CTID, &encode_tid(delta.block, item_number))?;
    reset_command_id(header)
}

#[inline(always)]
fn insert_tuple(delta: &Delta, page: &mut Page, item_number: u16, logged_tuple: &[u8]) -> Result {
    let length = INFOMASK2 + logged_tuple.len();
    check_field(length >= TUPLE_HEADER_BYTES, "heap tuple length", length)?;
    let offset = page::allocate_item(page, item_number, length)?;
    page.write_bytes(offset + INFOMASK2, logged_tuple)?;
    complete_tuple_header(delta, page, offset, item_number, 0)
}

fn insert_tuples(delta: &Delta, page: &mut Page) -> Result {
    let (main, data) = (delta.main_data, delta.block_data);
    let mut offset: usize = 0;
    for index in 0..main.read_u16(2)? {
        let item_number = if delta.initializes_page {
            index + 1
        } else {
            main.read_u16(4 + 2 * usize::from(index))?
        };
        offset = offset.next_multiple_of(2);
        let length = LOGGED_HEADER_BYTES + usize::from(data.read_u16(offset)?);
        insert_tuple(delta, page, item_number, data.get_range(offset + 2, length)?)?;
        offset += 2 + length;
    }
    check_field(offset == data.len(), "total length of the inserted tuples", offset)?;
    let flags = main.read_u8(0)?;
    clear_all_visible(page, flags & CLEARS_VISIBILITY != 0)?;
    let frozen_flag = if flags & INSERT_IS_FROZEN != 0 { PAGE_ALL_VISIBLE } else { 0 };
    page.update_flags(page::FLAGS, 0, frozen_flag)
}

/// Reference 0 is the new version's page. Reference 1, if it exists, is the old version's page.
#[inline(always)]
fn update_tuple(delta: &Delta, page: &mut Page) -> Result {
    let old = XmaxChange::decode(delta)?;
    let (new_xmax, new_item_number) = (delta.main_data.read_u32(8)?, delta.main_data.read_u16(12)?);
    if delta.block_id == 1 {
        return expire_tuple(delta, page, old, encode_tid(delta.get_block(0)?, new_item_number));
    }
    if delta.find_block(1).is_none() {
        expire_tuple(delta, page, old, encode_tid(delta.block, new_item_number))?;
    } else {
        let reuses_old_tuple = old.flags & (UPDATE_REUSES_PREFIX | UPDATE_REUSES_SUFFIX) != 0;
        check_field(!reuses_old_tuple, "flags of an update across pages", old.flags)?;
    }
    let offset = write_new_version(page, old, new_item_number, delta.block_data)?;
    complete_tuple_header(delta, page, offset, new_item_number, new_xmax)?;
    clear_all_visible(page, old.flags & CLEARS_NEW_VISIBILITY != 0)
}

/// Builds the new version from `block_data` and the parts that it shares with the old version.
/// Returns its offset.
#[inline(always)]
fn write_new_version(
    page: &mut Page,
    old: XmaxChange,
    item_number: u16,
    block_data: &[u8],
) -> Result<usize> {
    let mut cursor = Cursor(block_data);
    let mut take_length = |flag| if old.flags & flag != 0 { cursor.take_u16() } else { Ok(0) };
    let prefix_length = usize::from(take_length(UPDATE_REUSES_PREFIX)?);
    let suffix_length = usize::from(take_length(UPDATE_REUSES_SUFFIX)?);
    let length = INFOMASK2 + cursor.0.len() + prefix_length + suffix_length;
    let data_offset = usize::from(cursor.0.read_u8(DATA_OFFSET - INFOMASK2)?);
    check_field(data_offset >= TUPLE_HEADER_BYTES, "t_hoff", data_offset)?;
    let offset = page::allocate_item(page, item_number, length)?;
    page.write_bytes(offset + INFOMASK2, cursor.take_bytes(data_offset - INFOMASK2)?)?;
    page.write_bytes(offset + data_offset + prefix_length, cursor.0)?;
    if prefix_length + suffix_length > 0 {
        let old_pointer = page::get_line_pointer(page, old.item_number)?;
        let old_start = old_pointer.get_offset();
        let old_data = old_start + usize::from(page.read_u8(old_start + DATA_OFFSET)?);
        let old_end = old_start + old_pointer.get_length();
        let shared_length = prefix_length + suffix_length;
        check_field(old_data + shared_length <= old_end, "reused tuple length", shared_length)?;
        page.move_range(old_data, old_data + prefix_length, offset + data_offset)?;
        page.move_range(old_end - suffix_length, old_end, offset + length - suffix_length)?;
    }
    Ok(offset)
}

fn overwrite_tuple_data(delta: &Delta, page: &mut Page) -> Result {
    let item_number = delta.main_data.read_u16(0)?;
    let data_offset = usize::from(get_tuple_header(page, item_number)?[DATA_OFFSET]);
    let tuple = page::get_item_mut(page, item_number)?;
    let length = data_offset + delta.block_data.len();
    check_field(length == tuple.len(), "tuple length of an in-place update", length)?;
    tuple.write_bytes(data_offset, delta.block_data)
}
