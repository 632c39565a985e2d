//! Repairs the pages that a stock server's WAL describes incompletely, when a node becomes the
//! primary without that server's files. See [`crate::page_images`] for what the WAL omits.
//!
//! - A sequence skips the values that the stock server could give out without WAL.
//! - A BRIN index loses the summaries that its range map does not name. Insertions do not update
//!   them, but a later extension of the map would put them back in use. VACUUM creates new ones.
//!
//! The startup process changes the pages before any process can write, and they stay in the overlay
//! until the heartbeat worker has logged them. No snapshot is published before that, so the next
//! primary repeats the repair after a crash.

use std::fs::{self, File};
use std::io;
use std::os::fd::AsRawFd;
use std::path::Path;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use crate::buffers::{LockedBuffer, copy_page, count_permanent_blocks};
use crate::catalog::{Catalog, Relation, list_database_directories};
use crate::descriptor::Segment;
use crate::libc::SparseFile;
use crate::message::REPAIR_START_PATH;
use crate::postgres::{self, BufferTag, Locator, MAIN_FORK};
use crate::report::{log_warning, raise_error};
use crate::retention::{
    PAGE_BYTES, Page, clear_sequence_reserve, find_sequence_fields, get_page_lsn, is_brin_metapage,
    is_sequence_page, iterate_items, read_u16, read_u32, read_u64,
};
use crate::shared::get_shared_state;
use crate::sweeper::visit_local_files;

unsafe extern "C" {
    fn CreateAuxProcessResourceOwner();
    fn PageIndexTupleDeleteNoCompact(page: &mut Page, item_number: u16);
    safe fn ProcessInterrupts();
    fn smgrreleaseall();
}

/// Runs in the startup process, at the end of redo.
pub fn repair_pages() {
    repair_databases()
        .map_err(|error| format!("cannot repair what the stock server's WAL omits: {error}"))
        .unwrap_or_else(raise_error);
}

/// Returns whether `page` may have a repair that is not logged yet.
pub fn is_repair_pending(page: &Page) -> bool {
    get_shared_state().has_unlogged_repairs.load(SeqCst)
        && (is_sequence_page(page) || is_summary_page(page))
}

/// Keeps a statement from dropping a relation whose pages are being logged.
pub fn wait_for_logged_repairs() {
    while get_shared_state().has_unlogged_repairs.load(SeqCst) && !postgres::RecoveryInProgress() {
        std::thread::sleep(Duration::from_millis(1));
        ProcessInterrupts();
    }
}

/// Runs in the heartbeat worker of a primary.
pub fn log_repaired_pages() {
    if get_shared_state().has_unlogged_repairs.load(SeqCst) {
        // SAFETY: the worker has no resource owner yet, and it keeps no relation open.
        unsafe {
            CreateAuxProcessResourceOwner();
            visit_local_files(log_file);
            smgrreleaseall();
        }
        get_shared_state().has_unlogged_repairs.store(false, SeqCst);
    }
}

fn log_file(path: &Path, Segment { first_page, .. }: Segment) -> io::Result<()> {
    let (file, mut page, mut offset) = (File::open(path)?, [0; PAGE_BYTES], 0);
    while let Some(data_offset) = SparseFile(file.as_raw_fd()).find_data(offset)? {
        let index = data_offset / PAGE_BYTES as u64;
        offset = index * PAGE_BYTES as u64;
        if SparseFile(file.as_raw_fd()).read_at(&mut page, offset)? && is_repair_pending(&page) {
            let tag = BufferTag { block: first_page.block + index as u32, ..first_page };
            let mut buffer = LockedBuffer::read(tag);
            buffer.log_change(|_| true);
            buffer.release();
        }
        offset += PAGE_BYTES as u64;
    }
    Ok(())
}

fn repair_databases() -> io::Result<()> {
    let start = match fs::read_to_string(REPAIR_START_PATH) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
        result => result?.parse().map_err(io::Error::other)?,
    };
    for directory in list_database_directories()? {
        let catalog = Catalog::read(&directory)?;
        catalog.sequences.iter().for_each(|&sequence| advance_sequence(&catalog, sequence, start));
        catalog.brin_indexes.iter().for_each(|&index| remove_unmapped_summaries(index, start));
    }
    Ok(())
}

fn advance_sequence(catalog: &Catalog, sequence: Relation, start: u64) {
    if count_permanent_blocks(sequence.locator, MAIN_FORK) != 1 {
        return;
    }
    let tag = get_tag(sequence.locator, 0);
    let page = copy_page(tag);
    let Some(offset) = find_sequence_fields(&page) else { return };
    let [last_value, reserve] = [0, 8].map(|field| read_u64(&page, offset + field).cast_signed());
    let is_called = page[offset + 16] != 0;
    if get_page_lsn(&page) > start
        && is_called
        && reserve > 0
        && let Some(options) = catalog.find_options(sequence)
    {
        // A reserve never extends past a bound, even if the sequence cycles.
        let value = i128::from(last_value) + i128::from(reserve) * i128::from(options.increment);
        let value = value.min(options.max_value.into()).max(options.min_value.into()) as i64;
        change_page(tag, |page| {
            page[offset..][..8].copy_from_slice(&value.to_le_bytes());
            clear_sequence_reserve(page);
        });
        log_repair(sequence, &format!("advanced the sequence from {last_value} to {value}"));
    }
}

fn remove_unmapped_summaries(index: Relation, start: u64) {
    const RANGES_PER_PAGE: u32 = 1360;
    let block_count = count_permanent_blocks(index.locator, MAIN_FORK);
    let read_page = |block| copy_page(get_tag(index.locator, block));
    let Some(metapage) = (block_count > 0).then(|| read_page(0)).filter(is_brin_metapage) else {
        return;
    };
    let (blocks_per_range, last_map_block) = (read_u32(&metapage, 32), read_u32(&metapage, 36));
    let map: Vec<Page> = (1..block_count).take(last_map_block as usize).map(read_page).collect();
    if map.iter().all(|page| get_page_lsn(page) <= start) {
        return;
    }
    let find_summary = |heap_block: u32| {
        let range = heap_block.checked_div(blocks_per_range)?;
        let page = map.get((range / RANGES_PER_PAGE) as usize)?;
        let offset = 24 + 6 * (range % RANGES_PER_PAGE) as usize;
        let [high, low, item_number] = [0, 2, 4].map(|field| read_u16(page, offset + field));
        Some((u32::from(high) << 16 | u32::from(low), item_number))
    };
    let mut removed_count = 0;
    for block in map.len() as u32 + 1..block_count {
        let page = read_page(block);
        let item_numbers: Vec<u16> = (iterate_items(&page).filter(|_| is_summary_page(&page)))
            .filter(|&(number, item)| find_summary(read_u32(item, 0)) != Some((block, number)))
            .map(|(number, _)| number)
            .collect();
        if !item_numbers.is_empty() {
            change_page(get_tag(index.locator, block), |page| {
                for &number in &item_numbers {
                    // SAFETY: the page is an aligned buffer that has this item.
                    unsafe { PageIndexTupleDeleteNoCompact(page, number) };
                }
            });
        }
        removed_count += item_numbers.len();
    }
    if removed_count > 0 {
        log_repair(index, &format!("removed {removed_count} summaries from the BRIN index"));
    }
}

fn change_page(tag: BufferTag, change: impl FnOnce(&mut Page)) {
    get_shared_state().has_unlogged_repairs.store(true, SeqCst);
    let mut buffer = LockedBuffer::read(tag);
    change(buffer.get_page());
    buffer.write_page();
    buffer.release();
}

fn log_repair(Relation { oid, locator: Locator([_, database, _]), .. }: Relation, action: &str) {
    log_warning(format!(
        "the stock server's WAL is incomplete for relation {oid} of database {database}: {action}"
    ));
}

fn is_summary_page(page: &Page) -> bool {
    usize::from(read_u16(page, 16)) == PAGE_BYTES - 8 && read_u16(page, PAGE_BYTES - 2) == 0xf093
}

fn get_tag(locator: Locator, block: u32) -> BufferTag {
    BufferTag { locator, fork: MAIN_FORK, block }
}
