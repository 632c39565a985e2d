//! Redo for the visibility map, which holds two bits for each heap block.

use surgepage_format::{PAGE_SIZE, Page, Position};

use crate::bytes::Result;
use crate::page::{self, HEADER_BYTES};
use crate::payload::{VisibilityAction, decode_visibility};

pub(crate) const HEAP_BLOCKS_PER_PAGE: u32 = 4 * (PAGE_SIZE - HEADER_BYTES) as u32;
pub(crate) const FROZEN_BIT: u8 = 0b10;
pub(crate) const ALL_BITS: u8 = 0b11;

pub(super) fn apply_change(lsn: Position, payload: &[u8], page: &mut Page) -> Result {
    use VisibilityAction::{Clear, ClearUnreferenced, Set, Truncate};
    let (action, bits, heap_blocks) = decode_visibility(payload)?;
    let sets_lsn = matches!(action, Set | Clear);
    if sets_lsn && lsn <= page::get_lsn(page) {
        return Ok(());
    }
    // PostgreSQL does not log the map's extension.
    if page::is_new(page) && matches!(action, Set | ClearUnreferenced) {
        page::initialize_page(page, 0);
    }
    for heap_block in heap_blocks {
        let index = (u32::from_le_bytes(*heap_block) % HEAP_BLOCKS_PER_PAGE) as usize;
        let (offset, shift) = (HEADER_BYTES + index / 4, 2 * (index % 4));
        let old_bits = page[offset] >> shift & ALL_BITS;
        match action {
            Set => page[offset] |= bits << shift,
            Clear | ClearUnreferenced => page[offset] &= !(bits << shift),
            Truncate => {
                page[offset] &= (1 << shift) - 1;
                page[offset + 1..].fill(0);
            }
        }
        let is_changed = if action == Set { old_bits != bits } else { old_bits & bits != 0 };
        if sets_lsn && is_changed {
            page::set_lsn(page, lsn);
        }
    }
    Ok(())
}
