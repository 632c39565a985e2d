//! Redo for BRIN pages.

use surgepage_format::{PAGE_SIZE, Page};

use crate::bytes::{Fields, Result, check_field};
use crate::page::{self, HEADER_BYTES, NO_BLOCK, Tid, encode_tid};
use crate::payload::Delta;

const CREATE_INDEX: u8 = 0;
const INSERT: u8 = 1;
const UPDATE: u8 = 2;
const UPDATE_IN_PAGE: u8 = 3;
const EXTEND_RANGE_MAP: u8 = 4;
const DESUMMARIZE: u8 = 5;

pub(super) const SPECIAL: usize = PAGE_SIZE - 8;
const PAGE_TYPE: usize = SPECIAL + 6;
const META_PAGE: u16 = 0xf091;
const RANGE_MAP_PAGE: u16 = 0xf092;
const SUMMARY_PAGE: u16 = 0xf093;

const META_MAGIC: u32 = 0xa810_9cfa;
const LAST_RANGE_MAP_BLOCK: usize = HEADER_BYTES + 12;
const RANGES_PER_PAGE: usize = (SPECIAL - HEADER_BYTES) / size_of::<Tid>();

#[inline(never)]
pub(super) fn apply_delta(delta: &Delta, page: &mut Page) -> Result {
    let main = delta.main_data;
    match delta.get_operation() {
        (CREATE_INDEX, 0) => {
            let (blocks_per_range, version) = (main.read_u32(0)?, main.read_u16(4)?);
            let fields = [META_MAGIC, version.into(), blocks_per_range, 0].map(u32::to_le_bytes);
            page::write_contents(page, fields.as_flattened())?;
            page.write_u16(PAGE_TYPE, META_PAGE)
        }
        (INSERT, 0 | 1) => insert_summary(delta, page, main),
        (UPDATE, 0 | 1) => insert_summary(delta, page, main.get_tail(4)?),
        (UPDATE, 2) => page::release_item(page, main.read_u16(0)?),
        (UPDATE_IN_PAGE, 0) => page::overwrite_item(page, main.read_u16(0)?, delta.block_data),
        (EXTEND_RANGE_MAP, 0) => {
            page::set_lower(page, LAST_RANGE_MAP_BLOCK + 4);
            page.write_u32(LAST_RANGE_MAP_BLOCK, main.read_u32(0)?)
        }
        (EXTEND_RANGE_MAP, 1) => page.write_u16(PAGE_TYPE, RANGE_MAP_PAGE),
        (DESUMMARIZE, 0) => {
            map_range(page, main.read_u32(4)?, main.read_u32(0)?, encode_tid(NO_BLOCK, 0))
        }
        (DESUMMARIZE, 1) => page::release_item(page, main.read_u16(8)?),
        _ => delta.reject_operation(),
    }
}

/// Stores the summary (reference 0), or points the range map at it (reference 1).
fn insert_summary(delta: &Delta, page: &mut Page, operands: &[u8]) -> Result {
    let item_number = operands.read_u16(8)?;
    if delta.block_id == 1 {
        let summary = encode_tid(delta.get_block(0)?, item_number);
        return map_range(page, operands.read_u32(0)?, operands.read_u32(4)?, summary);
    }
    if delta.initializes_page {
        page.write_u16(PAGE_TYPE, SUMMARY_PAGE)?;
    }
    let offset = page::allocate_item(page, item_number, delta.block_data.len())?;
    page.write_bytes(offset, delta.block_data)
}

fn map_range(page: &mut Page, heap_block: u32, blocks_per_range: u32, summary: Tid) -> Result {
    check_field(blocks_per_range > 0, "pages_per_range", blocks_per_range)?;
    let index = (heap_block / blocks_per_range) as usize % RANGES_PER_PAGE;
    page.write_bytes(HEADER_BYTES + size_of::<Tid>() * index, &summary)
}
