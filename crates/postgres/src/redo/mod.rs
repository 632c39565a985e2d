//! Applies one payload to one page.
//!
//! No record type needs the contents of a second page. This module does what all types share: it
//! initializes the page or checks its kind, skips a record that the page already holds, and sets
//! the page's LSN. Each access method then selects a routine by opcode and block reference id.

mod brin;
mod btree;
mod btree_posting;
mod gin;
mod gin_segments;
pub(crate) mod gist;
pub(crate) mod hash;
pub(crate) mod heap;
mod heap_prune;
mod heap_tuple;
mod spgist;
mod spgist_page;
pub(crate) mod visibility_map;

use surgepage_format::{PAGE_SIZE, Page, Position};

use crate::bytes::{Cursor, Fields, Result, check_field, reject_field};
use crate::page::{self, Bounds};
use crate::payload::{self, Delta, ImageAction};
use crate::wal::manager;

const SEQUENCE_SPECIAL: usize = PAGE_SIZE - 8;
const SEQUENCE_MAGIC: u32 = 0x1717;

#[inline(always)]
pub(crate) fn apply_payload(block: u32, lsn: Position, payload: &[u8], page: &mut Page) -> Result {
    match payload.read_u8(0)? {
        payload::IMAGE => restore_image(lsn, payload, page),
        payload::VISIBILITY => visibility_map::apply_change(lsn, payload, page),
        _ => apply_delta(&Delta::decode(block, lsn, payload)?, page),
    }
}

fn restore_image(lsn: Position, payload: &[u8], page: &mut Page) -> Result {
    let (image, action) = payload::decode_image(payload)?;
    image.restore_page(page)?;
    if action != ImageAction::KeepLsn && !page::is_new(page) {
        page::set_lsn(page, lsn);
    }
    if action == ImageAction::FinishGistSplit { gist::finish_split(page, lsn) } else { Ok(()) }
}

#[inline(always)]
fn apply_delta(delta: &Delta, page: &mut Page) -> Result {
    // A page from a base backup can be newer than the WAL that follows the backup's start.
    if !delta.initializes_page && delta.lsn <= page::get_lsn(page) {
        return Ok(());
    }
    match delta.record_type.manager {
        manager::HEAP => heap::apply_delta(delta, prepare_page(delta, page, PAGE_SIZE)?),
        manager::HEAP2 => heap::apply_heap2_delta(delta, prepare_page(delta, page, PAGE_SIZE)?),
        manager::BTREE => btree::apply_delta(delta, prepare_page(delta, page, btree::SPECIAL)?),
        manager::HASH if hash::is_unchanged_squeeze_target(delta)? => return Ok(()),
        manager::HASH => hash::apply_delta(delta, prepare_page(delta, page, hash::SPECIAL)?),
        manager::GIN => gin::apply_delta(delta, prepare_page(delta, page, gin::SPECIAL)?),
        manager::GIST => gist::apply_delta(delta, prepare_page(delta, page, gist::SPECIAL)?),
        manager::SPGIST => {
            spgist::apply_delta(delta, prepare_page(delta, page, spgist_page::SPECIAL)?)
        }
        manager::BRIN => brin::apply_delta(delta, prepare_page(delta, page, brin::SPECIAL)?),
        manager::SEQUENCE => write_sequence(delta, prepare_page(delta, page, SEQUENCE_SPECIAL)?),
        manager::GENERIC if !delta.initializes_page => write_generic_ranges(delta, page),
        manager => reject_field("payload layout", manager),
    }?;
    page::set_lsn(page, delta.lsn);
    Ok(())
}

/// Makes sure that `page` is initialized, with its special space at the offset `special`.
#[inline(always)]
fn prepare_page<'a>(delta: &Delta, page: &'a mut Page, special: usize) -> Result<&'a mut Page> {
    if delta.initializes_page {
        page::initialize_page(page, PAGE_SIZE - special);
    }
    check_field(!page::is_new(page), "change to the uninitialized block", delta.block)?;
    let bounds = Bounds::from_page(page)?;
    check_field(bounds.special == special, "pd_special for this record type", bounds.special)?;
    Ok(page)
}

fn write_sequence(delta: &Delta, page: &mut Page) -> Result {
    page.write_u32(SEQUENCE_SPECIAL, SEQUENCE_MAGIC)?;
    // The tuple follows a `RelFileLocator`.
    page::append_item(page, delta.main_data.get_tail(12)?)
}

/// Applies a generic record, which extensions such as `bloom` write.
fn write_generic_ranges(delta: &Delta, page: &mut Page) -> Result {
    let mut cursor = Cursor(delta.block_data);
    while !cursor.0.is_empty() {
        let (offset, length) = (cursor.take_u16()?, cursor.take_u16()?);
        page.write_bytes(offset.into(), cursor.take_bytes(length.into())?)?;
    }
    let bounds = Bounds::from_page(page)?;
    page[bounds.lower..bounds.upper].fill(0);
    Ok(())
}
