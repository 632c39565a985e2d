//! Relation files as a sparse overlay on the page servers.
//!
//! A file has its relation's true length. It holds a page only while a retention rule applies, and
//! then holds the last version that PostgreSQL wrote. A hole means "ask a page server", at a
//! position no earlier than the LSN of the version that was discarded. In recovery every change
//! comes from the WAL, so nothing is retained. The [`cache`] keeps copies of discarded and fetched
//! pages.

use std::io;
use std::ops::Range;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use crate::agent::send_request;
use crate::backup::advance_min_recovery_point;
use crate::cache::{self, Fill};
use crate::cancellation::can_read_fail;
use crate::descriptor::Segment;
use crate::file_lengths::{check_length, record_length};
use crate::libc::SparseFile;
use crate::message::Request;
use crate::page_images::is_image_pending;
use crate::postgres::{self, BufferTag, LockMode};
use crate::read_ahead;
use crate::restored_pages::wait_for_restored_pages;
use crate::retention::{
    BUILD_LSN, PAGE_BYTES, Page, find_retention_rule, get_page_lsn, is_page_new,
};
use crate::server_state::{RunningServer, is_rule_enabled, pause_for_test};
use crate::shared::{get_shared_state, run_with_segment_lock};
use crate::takeover_repair::is_repair_pending;
use crate::unlogged::{is_segment_unlogged, mark_unlogged_copy};
use crate::visibility_map::is_fork_retained;

const RETRY_DELAY: Duration = Duration::from_millis(100);

#[repr(align(8))]
pub struct AlignedPage(pub Page);

impl AlignedPage {
    pub fn set_checksum(&mut self, block: u32) {
        // SAFETY: the buffer is one aligned, writable page.
        let checksum = unsafe { postgres::pg_checksum_page(self.0.as_mut_ptr(), block) };
        self.0[8..10].copy_from_slice(&checksum.to_le_bytes());
    }
}

/// Reads consecutive `pages`, and returns how many of them are before the end of the file.
pub fn read_pages(
    segment: &Segment,
    first_index: u64,
    mut pages: Vec<&mut Page>,
) -> io::Result<usize> {
    wait_for_restored_pages()?;
    let page_count = count_pages(segment)?;
    if first_index + pages.len() as u64 > page_count {
        crate::backup::check_copied_segment(segment)?;
    }
    pages.truncate(page_count.saturating_sub(first_index) as usize);
    let indexes = first_index..first_index + pages.len() as u64;
    let mut is_cached = cache::read_pages(segment, first_index, &mut pages);
    let is_miss = is_cached.contains(&false);
    read_ahead::record_read(segment, indexes.clone(), page_count, is_miss)?;
    if is_miss && read_ahead::wait_for_pages(segment.get_page_range(indexes.clone())) {
        is_cached = cache::read_pages(segment, first_index, &mut pages);
    }
    read_missing_runs(first_index, &mut pages, &is_cached, |index, pages| {
        read_uncached_pages(segment, index, pages)
    })?;
    if is_cached.contains(&false) {
        read_ahead::complete_extent(segment, indexes)?;
    }
    advance_min_recovery_point();
    Ok(pages.len())
}

/// Stores `page` if a rule retains it, and discards it otherwise.
pub fn write_page(segment: &Segment, index: u64, page: &Page) -> io::Result<()> {
    let (file, offset) = (segment.file, get_offset(index));
    let is_retained = if postgres::RecoveryInProgress() {
        is_repair_pending(page)
    } else {
        is_page_retained(segment, page)
    };
    let result = run_with_segment_lock(segment, LockMode::Shared, || {
        if is_retained {
            return file.write_at(page, offset);
        }
        record_discard(segment, index, page);
        match file.find_data(offset)? {
            Some(data_offset) if data_offset < get_offset(index + 1) => {
                file.punch_hole(offset, PAGE_BYTES)
            }
            _ => Ok(()),
        }
    });
    cache::replace_page(segment, index, (result.is_ok() && !is_retained).then_some(page));
    result
}

/// Extends the file to `length` with a hole, unless it is longer.
pub fn extend_file(segment: &Segment, length: u64) -> io::Result<()> {
    let old_length = segment.file.get_length()?;
    check_length(segment, old_length)?;
    let new_indexes = old_length / PAGE_BYTES as u64..length / PAGE_BYTES as u64;
    if !new_indexes.is_empty() {
        crate::full_cluster::check_extension(segment, new_indexes.end)?;
    }
    cache::invalidate_new_pages(segment, new_indexes);
    segment.file.extend_to(length).map(|()| record_length(segment, length))
}

/// Writes `pages` at or past the end of the file. Uninitialized ones remain a hole.
pub fn append_pages<'a>(
    segment: &Segment,
    first_index: u64,
    pages: impl Iterator<Item = &'a Page> + Clone,
) -> io::Result<()> {
    let end_index = first_index + pages.clone().count() as u64;
    let mut used_pages =
        (first_index..).zip(pages).filter(|(_, page)| !is_page_new(page)).peekable();
    if used_pages.peek().is_some() {
        pause_for_test();
    }
    mark_unlogged_copy(segment)?;
    extend_file(segment, get_offset(end_index))?;
    used_pages.try_for_each(|(index, page)| {
        write_page(segment, index, page).map(|()| log_late_extension(segment, index, page))
    })
}

/// Runs after `page` has extended its file. A bulk load logs a page before it writes it. If a
/// checkpoint began in between, its metadata snapshot can lack the extension, and recovery from it
/// does not see the record. Logging the page again extends the file on such a node too.
pub fn log_late_extension(segment: &Segment, index: u64, page: &Page) {
    let lsn = get_page_lsn(page);
    if (BUILD_LSN + 1..=postgres::GetRedoRecPtr()).contains(&lsn)
        && (segment.first_page.fork == postgres::INIT_FORK
            || !is_segment_unlogged(segment).unwrap_or(false))
    {
        let BufferTag { locator, fork, block } = segment.first_page;
        let AlignedPage(copy) = &mut AlignedPage(*page);
        // SAFETY: the copy is one aligned, writable page, and no other record is being assembled.
        unsafe {
            postgres::log_newpage(&locator, fork, block + index as u32, copy.as_mut_ptr(), false)
        };
    }
}

/// Moves the first stored page at or after `start_index` to the cache unless a rule still retains
/// it. Returns its index.
pub fn sweep_next_page(
    segment: &Segment,
    start_index: u64,
    fill: Option<Fill>,
) -> io::Result<Option<u64>> {
    let Some(data_offset) = segment.file.find_data(get_offset(start_index))? else {
        return Ok(None);
    };
    let index = data_offset / PAGE_BYTES as u64;
    run_with_segment_lock(segment, LockMode::Exclusive, || {
        let mut page = [0; PAGE_BYTES];
        if segment.file.read_at(&mut page, get_offset(index))?
            && (is_page_new(&page) || !is_page_retained(segment, &page))
        {
            record_discard(segment, index, &page);
            segment.file.punch_hole(get_offset(index), PAGE_BYTES)?;
            // A hole also reads as a new page, and then a later version has been discarded.
            if let Some((cache, ticket)) = fill.filter(|_| !is_page_new(&page)) {
                cache.fill_pages(segment.get_page_key(index), &[&page], ticket);
            }
        }
        Ok(Some(index))
    })
}

/// Runs when a file is truncated or created. PostgreSQL has saved the record that removes the old
/// pages, so reading at the saved position keeps them from reappearing when the file grows.
pub fn exclude_removed_pages() {
    let shared = get_shared_state();
    shared.read_position.fetch_max(shared.saved_position.load(SeqCst), SeqCst);
}

/// Replaces the real LSNs that an unlogged relation inherits from its init fork. PostgreSQL changes
/// those pages without advancing their LSNs, so they would appear to be on the page servers.
pub fn mark_pages_unlogged(segment: &Segment) -> io::Result<()> {
    let file = segment.file;
    cache::invalidate_new_pages(segment, 0..count_pages(segment)?);
    let (mut page, mut index) = (AlignedPage([0; PAGE_BYTES]), 0);
    while file.read_at(&mut page.0, get_offset(index))? {
        if !is_page_new(&page.0) {
            page.0[..8].copy_from_slice(&BUILD_LSN.rotate_left(32).to_le_bytes());
            page.set_checksum(index as u32);
            file.write_at(&page.0, get_offset(index))?;
        }
        index += 1;
    }
    Ok(())
}

/// Calls `read_run` for each run of consecutive `pages` that is not `is_present`.
fn read_missing_runs(
    first_index: u64,
    pages: &mut [&mut Page],
    is_present: &[bool],
    read_run: impl Fn(u64, &mut [&mut Page]) -> io::Result<()>,
) -> io::Result<()> {
    let mut run_start = 0;
    for run in is_present.chunk_by(PartialEq::eq) {
        if !run[0] {
            read_run(first_index + run_start as u64, &mut pages[run_start..][..run.len()])?;
        }
        run_start += run.len();
    }
    Ok(())
}

fn read_uncached_pages(
    segment: &Segment,
    first_index: u64,
    pages: &mut [&mut Page],
) -> io::Result<()> {
    let fill = cache::start_fill();
    // The file may have been truncated before the ticket was taken.
    let is_inside_file = first_index + pages.len() as u64 <= count_pages(segment)?;
    let is_local = run_with_segment_lock(segment, LockMode::Shared, || {
        read_local_pages(segment.file, first_index, pages)
    })?;
    read_missing_runs(first_index, pages, &is_local, |index, pages| {
        fetch_pages(segment, index, pages)?;
        if let Some((cache, ticket)) = fill.filter(|_| is_inside_file) {
            let pages: Vec<&Page> = pages.iter().map(|page| &**page).collect();
            cache.fill_pages(segment.get_page_key(index), &pages, ticket);
        }
        Ok(())
    })
}

/// Reads those of `pages` that the file holds, and returns which they are.
fn read_local_pages(
    file: SparseFile,
    first_index: u64,
    pages: &mut [&mut Page],
) -> io::Result<Vec<bool>> {
    let data_offset = file.find_data(get_offset(first_index))?.unwrap_or(u64::MAX);
    let read_page = |(index, page): (u64, &mut &mut Page)| {
        Ok(data_offset < get_offset(index + 1)
            && file.read_at(*page, get_offset(index))?
            && !is_page_new(page))
    };
    (first_index..).zip(pages).map(read_page).collect()
}

fn fetch_pages(segment: &Segment, first_index: u64, pages: &mut [&mut Page]) -> io::Result<()> {
    let indexes = first_index..first_index + pages.len() as u64;
    let Some(position) = find_read_position(segment, indexes.clone()) else {
        let mut single_pages = indexes.zip(pages.chunks_mut(1));
        return single_pages.try_for_each(|(index, page)| fetch_pages(segment, index, page));
    };
    let range = segment.get_page_range(indexes);
    loop {
        match send_request(Request::ReadPages { range, position }, pages) {
            Err(error) if error.kind() == io::ErrorKind::TimedOut && !can_read_fail() => {
                std::thread::sleep(RETRY_DELAY);
            }
            result => return result.map(drop),
        }
    }
}

/// Requests the pages at `indexes` that are not cached, up to the first one that the file holds.
/// Returns whether it has made a request.
pub fn start_read_ahead(
    segment: &Segment,
    indexes: Range<u64>,
    fill: Option<Fill>,
) -> io::Result<bool> {
    let Some((cache, ticket)) = fill else { return Ok(false) };
    let is_missing = |&index: &u64| !cache.contains_page(segment.get_page_key(index));
    let Some(start) = indexes.clone().find(is_missing) else { return Ok(false) };
    let data_offset = segment.file.find_data(get_offset(start))?.unwrap_or(u64::MAX);
    let limit = indexes.end.min(count_pages(segment)?).min(data_offset / PAGE_BYTES as u64);
    let Some(last) = (start..limit).rfind(is_missing) else { return Ok(false) };
    let range = segment.get_page_range(start..last + 1);
    Ok(find_read_position(segment, start..last + 1)
        .is_some_and(|position| read_ahead::request_pages(range, position, ticket)))
}

/// Returns the position at which page servers have the holes at `indexes`, unless those need
/// different positions.
fn find_read_position(segment: &Segment, indexes: Range<u64>) -> Option<u64> {
    let (shared, page_count) = (get_shared_state(), indexes.end - indexes.start);
    let position = indexes
        .map(|index| shared.get_discarded_lsn(segment, index).load(SeqCst))
        .fold(shared.read_position.load(SeqCst), u64::max);
    // In recovery, only a page that redo has already changed may be read past the read position.
    if page_count > 1
        && position > shared.read_position.load(SeqCst)
        && postgres::RecoveryInProgress()
    {
        return None;
    }
    let is_map = segment.first_page.fork == postgres::VISIBILITY_MAP_FORK;
    Some(if is_map { position.max(shared.map_read_position.load(SeqCst)) } else { position })
}

/// The retention rule that depends on the page's relation. A test can turn it off.
#[derive(Debug)]
struct UnloggedRelation;

fn is_page_retained(segment: &Segment, page: &Page) -> bool {
    is_fork_retained(segment.first_page.fork)
        || is_image_pending(page)
        || is_repair_pending(page)
        || find_retention_rule(page, &RunningServer::default()).is_some()
        || (is_segment_unlogged(segment).unwrap_or(true) && is_rule_enabled(UnloggedRelation))
}

fn record_discard(segment: &Segment, index: u64, page: &Page) {
    get_shared_state().get_discarded_lsn(segment, index).fetch_max(get_page_lsn(page), SeqCst);
}

fn count_pages(segment: &Segment) -> io::Result<u64> {
    Ok(segment.file.get_length()? / PAGE_BYTES as u64)
}

fn get_offset(index: u64) -> u64 {
    index * PAGE_BYTES as u64
}
