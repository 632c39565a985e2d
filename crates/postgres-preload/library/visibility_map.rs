//! Heap records clear visibility map bits. Before 18.6, such a record neither names the map's page
//! nor advances its LSN. A node of any minor version can replay the WAL of any other.

use std::sync::OnceLock;

use crate::postgres::{BufferTag, MAIN_FORK, VISIBILITY_MAP_FORK};
use crate::retention::{PAGE_BYTES, Page};

const PAGE_HEADER_BYTES: usize = 24;
const HEAP_BLOCKS_PER_PAGE: u32 = 4 * (PAGE_BYTES - PAGE_HEADER_BYTES) as u32;

static ADVANCES_MAP_LSN: OnceLock<bool> = OnceLock::new();

pub fn set_server_version(server_version_num: u32) {
    ADVANCES_MAP_LSN.get_or_init(|| server_version_num >= 18_0006);
}

/// Returns whether a primary retains every page of `fork`, because a page's LSN does not tell from
/// which position page servers have it.
pub fn is_fork_retained(fork: i32) -> bool {
    fork == VISIBILITY_MAP_FORK && ADVANCES_MAP_LSN.get() != Some(&true)
}

/// `kind` is the resource manager's id and the high bits of `xl_info`.
pub fn clears_map_bits((resource_manager, info): (u8, u8), main_data: &[u8]) -> bool {
    const HEAP2: u8 = 9;
    const HEAP: u8 = 10;
    let (flags_offset, mask) = match (resource_manager, info & 0x70) {
        // Insert and multi-insert.
        (HEAP, 0x00) => (2, 0x01),
        (HEAP2, 0x50) => (0, 0x01),
        // Delete and the two kinds of row lock.
        (HEAP, 0x10 | 0x60) | (HEAP2, 0x60) => (7, 0x01),
        // The two kinds of update, with a flag for each of their pages.
        (HEAP, 0x20 | 0x40) => (7, 0x03),
        _ => return false,
    };
    main_data[flags_offset] & mask != 0
}

/// Returns the map's page for `tag`, if that is a heap page.
pub fn get_map_tag(tag: BufferTag) -> Option<BufferTag> {
    let block = tag.block / HEAP_BLOCKS_PER_PAGE;
    (tag.fork == MAIN_FORK).then_some(BufferTag { fork: VISIBILITY_MAP_FORK, block, ..tag })
}

/// Clears both bits of `heap_block` in its `page` of the map.
pub fn clear_map_bits(page: &mut Page, heap_block: u32) {
    let index = (heap_block % HEAP_BLOCKS_PER_PAGE) as usize;
    page[PAGE_HEADER_BYTES + index / 4] &= !(0b11 << (2 * (index % 4)));
}
