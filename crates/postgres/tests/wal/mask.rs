//! Clears what a primary changes without WAL, so that its page can be compared with a replayed one.
//!
//! These masks hide no more than PostgreSQL's own check does.

use surgepage_format::{PAGE_SIZE, Page};

const HEADER_BYTES: usize = 24;

fn read_u16(page: &[u8], offset: usize) -> u16 {
    u16::from_le_bytes([page[offset], page[offset + 1]])
}

fn clear_bits(page: &mut [u8], offset: usize, bits: u16) {
    let value = read_u16(page, offset) & !bits;
    page[offset..offset + 2].copy_from_slice(&value.to_le_bytes());
}

fn list_line_pointer_offsets(page: &Page) -> impl Iterator<Item = usize> + use<> {
    (HEADER_BYTES..usize::from(read_u16(page, 12))).step_by(4)
}

/// Masks `page`, which a record of the resource manager `manager_name` has changed.
pub fn mask_page(manager_name: &str, block: u32, page: &mut Page) {
    // The LSN, checksum, hint flags and prune xid, then the free gap.
    page[..12].fill(0);
    page[20..HEADER_BYTES].fill(0);
    let is_brin_range_map = manager_name == "BRIN" && read_u16(page, PAGE_SIZE - 2) == 0xf092;
    if !is_brin_range_map {
        let (lower, upper) = (read_u16(page, 12), read_u16(page, 14));
        page[lower.into()..upper.into()].fill(0);
    }
    match manager_name {
        "Heap" | "Heap2" => mask_heap_tuples(block, page),
        "Btree" => {
            // The split-end and garbage flags, and the vacuum cycle id.
            mask_index_hints(page, 0x60);
            page[PAGE_SIZE - 2..].fill(0);
        }
        "Hash" if read_u16(page, PAGE_SIZE - 4) & 0x3 != 0 => mask_index_hints(page, 0x80),
        "Gist" => {
            // The primary sets the follow-right flag and the split LSN after it logs the image.
            mask_index_hints(page, 0x18);
            page[PAGE_SIZE - 16..PAGE_SIZE - 8].fill(0);
        }
        // The primary keeps the contents of a deleted list page.
        "Gin" if read_u16(page, PAGE_SIZE - 2) == 0x4 => page[12..PAGE_SIZE - 2].fill(0),
        "BRIN" => clear_bits(page, PAGE_SIZE - 4, 0x1),
        _ => {}
    }
}

/// Clears `hint_flags` in the special space, and the marks that scans leave on dead items.
fn mask_index_hints(page: &mut Page, hint_flags: u16) {
    clear_bits(page, PAGE_SIZE - 4, hint_flags);
    if read_u16(page, PAGE_SIZE - 4) & 0x1 != 0 || read_u16(page, PAGE_SIZE - 2) == 0xff80 {
        list_line_pointer_offsets(page).for_each(|offset| clear_bits(page, offset + 2, 0x1));
    }
}

fn mask_heap_tuples(block: u32, page: &mut Page) {
    for (pointer_offset, item_number) in list_line_pointer_offsets(page).zip(1_u16..) {
        let offset = usize::from(read_u16(page, pointer_offset) & 0x7fff);
        let length = usize::from(read_u16(page, pointer_offset + 2) >> 1);
        if length == 0 {
            continue;
        }
        let tuple = &mut page[offset..offset + length.next_multiple_of(8)];
        tuple[length..].fill(0);
        // The command id and the hint bits. A frozen xmin is logged.
        tuple[8..12].fill(0);
        let is_frozen = read_u16(tuple, 20) & 0x0300 == 0x0300;
        clear_bits(tuple, 20, if is_frozen { 0x0c00 } else { 0xfff0 });
        let has_speculative_token = read_u16(tuple, 16) == 0xfffe;
        if has_speculative_token {
            tuple[12..16].copy_from_slice(&block.rotate_left(16).to_le_bytes());
            tuple[16..18].copy_from_slice(&item_number.to_le_bytes());
        }
    }
}

/// Returns whether `server` never sets GiST's `F_TUPLES_DELETED`, which no release reads.
pub fn lacks_tuples_deleted_flag(
    server: &surgepage_postgres_process::Endpoint,
) -> anyhow::Result<bool> {
    Ok(server.run_sql("show server_version_num")?.parse::<u32>()? >= 180_007)
}

/// Clears that flag if `page` is a GiST page.
pub fn clear_tuples_deleted_flag(page: &mut Page) {
    if page[16..18] == (PAGE_SIZE as u16 - 16).to_le_bytes()
        && page[PAGE_SIZE - 2..] == [0x81, 0xff]
    {
        clear_bits(page, PAGE_SIZE - 4, 0x4);
    }
}
