//! Restores the hint bits of all-visible heap pages, which WAL does not have.
//!
//! Without them, a query that reads such a page sets them, logs that, and writes the page. Page
//! servers then rewrite it, and every read node drops it from its cache.

use bytes::Bytes;
use surgepage_postgres::compute_page_checksum;
use surgepage_postgres_preload::retention::{PAGE_BYTES, Page, iterate_items, read_u16};

const PD_ALL_VISIBLE: u16 = 0x0004;
const INFOMASK_OFFSET: usize = 20;
const HEAP_XMIN_COMMITTED: u16 = 0x0100;
const HEAP_XMIN_INVALID: u16 = 0x0200;

/// Marks the insertion of each tuple as committed, if `page` of a main fork is all-visible.
///
/// `VACUUM` sets that flag only if every tuple has this hint. `COPY FREEZE` sets it before its
/// commit, but its tuples are frozen, and stay as they are.
pub fn restore_hint_bits(page: &mut Bytes, block: u32) {
    let Some(original): Option<&Page> = page.as_array() else { return };
    let is_heap = usize::from(read_u16(original, 16)) == PAGE_BYTES;
    if !is_heap || read_u16(original, 10) & PD_ALL_VISIBLE == 0 {
        return;
    }
    let mut copy: Option<Box<Page>> = None;
    for (_, tuple) in iterate_items(original).filter(|(_, tuple)| tuple.len() > INFOMASK_OFFSET + 1)
    {
        let infomask = read_u16(tuple, INFOMASK_OFFSET);
        if infomask & (HEAP_XMIN_COMMITTED | HEAP_XMIN_INVALID) == 0 {
            let offset = PAGE_BYTES - tuple.len() + INFOMASK_OFFSET;
            copy.get_or_insert_with(|| Box::new(*original))[offset..][..2]
                .copy_from_slice(&(infomask | HEAP_XMIN_COMMITTED).to_le_bytes());
        }
    }
    if let Some(mut copy) = copy {
        let checksum = compute_page_checksum(&copy, block);
        copy[8..10].copy_from_slice(&checksum.to_le_bytes());
        *page = Bytes::from(copy as Box<[u8]>);
    }
}
