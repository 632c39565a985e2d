//! Redo for heap pruning and freezing.

use surgepage_format::Page;

use super::heap_tuple::{COMMAND_ID, INFOMASK2, XMAX, get_tuple_header};
use crate::bytes::{Cursor, Fields, Result, U16Array};
use crate::page::{self, LinePointer};
use crate::payload::Delta;

const MOVES_TUPLES: u8 = 0x04;
const HAS_FREEZE_PLANS: u8 = 0x10;
const HAS_REDIRECTS: u8 = 0x20;
const HAS_DEAD_ITEMS: u8 = 0x40;
const HAS_UNUSED_ITEMS: u8 = 0x80;

const FREEZE_PLAN_BYTES: usize = 12;
const FREEZES_VACUUM_XID: u8 = 0x02;
const CLEARS_VACUUM_XID: u8 = 0x04;
const FROZEN_XID: u32 = 2;

pub(super) fn prune_and_freeze(delta: &Delta, page: &mut Page) -> Result {
    let flags = delta.main_data.read_u8(1)?;
    let mut cursor = Cursor(delta.block_data);
    let mut plans: &[u8] = &[];
    if flags & HAS_FREEZE_PLANS != 0 {
        let plan_count = usize::from(cursor.take_bytes(4)?.read_u16(0)?);
        plans = cursor.take_bytes(FREEZE_PLAN_BYTES * plan_count)?;
    }
    let mut take_section = |flag: u8, numbers_per_entry: usize| -> Result<U16Array> {
        let entry_count = if flags & flag != 0 { cursor.take_u16()? } else { 0 };
        cursor.take_u16_array(numbers_per_entry * usize::from(entry_count))
    };
    let mut redirects = take_section(HAS_REDIRECTS, 2)?.iter();
    while let (Some(item_number), Some(target)) = (redirects.next(), redirects.next()) {
        page::set_line_pointer(page, item_number, LinePointer::for_redirect(target))?;
    }
    for item_number in take_section(HAS_DEAD_ITEMS, 1)?.iter() {
        page::set_line_pointer(page, item_number, LinePointer::DEAD)?;
    }
    for item_number in take_section(HAS_UNUSED_ITEMS, 1)?.iter() {
        page::set_line_pointer(page, item_number, LinePointer::UNUSED)?;
    }
    if flags & (HAS_REDIRECTS | HAS_DEAD_ITEMS | HAS_UNUSED_ITEMS) != 0 {
        if flags & MOVES_TUPLES != 0 {
            page::compact_heap_page(page)?;
        } else {
            page::trim_line_pointers(page, 1)?;
        }
    }
    for plan in plans.as_chunks::<FREEZE_PLAN_BYTES>().0 {
        for item_number in cursor.take_u16_array(plan.read_u16(10)?)?.iter() {
            freeze_tuple(get_tuple_header(page, item_number)?, plan)?;
        }
    }
    Ok(())
}

/// A `plan` holds the new xmax, both infomasks, flags and a tuple count.
fn freeze_tuple(header: &mut [u8], plan: &[u8; FREEZE_PLAN_BYTES]) -> Result {
    header.write_bytes(XMAX, &plan[..4])?;
    header.write_bytes(INFOMASK2, &plan[4..8])?;
    // A tuple that VACUUM FULL moved before PostgreSQL 9.0 has an xid in place of a command id.
    match plan[8] {
        flags if flags & CLEARS_VACUUM_XID != 0 => header.write_u32(COMMAND_ID, 0),
        flags if flags & FREEZES_VACUUM_XID != 0 => header.write_u32(COMMAND_ID, FROZEN_XID),
        _ => Ok(()),
    }
}
