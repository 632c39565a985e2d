//! Skips runs of records for absent pages, before PostgreSQL decodes them.
//!
//! After the redo of one record, the following ones in the reader's WAL page are examined in place.
//! A run of them is skipped as [`crate::redo`] skips one: the read position passes it, and its pages
//! leave the cache, while the buffer mapping locks of all those pages are held and none is present.

use std::cell::Cell;
use std::ffi::c_int;
use std::slice;
use std::sync::atomic::Ordering::SeqCst;

use crate::cache::invalidate_skipped_pages;
use crate::conflict::find_snapshot_conflict;
use crate::page_cache::PageKey;
use crate::postgres::{self, BufferTag, LockMode, Opaque, PaddedLock, WalReader};
use crate::redo::{HEAP_INPLACE, extend_fork, get_mapping_lock, is_remote_fork, open_relation};
use crate::shared::{get_catch_up_end, get_shared_state};
use crate::visibility_map::{clears_map_bits, get_map_tag};
use crate::wal_control::set_replay_end;
use crate::wal_record::WalRecord;

const WAL_PAGE_BYTES: u64 = 8192;
/// Each page holds a lock, for which a query that loads another page of its partition waits.
const MAX_RUN_PAGES: usize = 12;

unsafe extern "C" {
    static mut standbyState: c_int;

    safe fn AdvanceNextFullTransactionIdPastXid(xid: u32);
    fn LWLockConditionalAcquire(lock: *mut PaddedLock, mode: LockMode) -> bool;
    safe fn RecordKnownAssignedTransactionIds(xid: u32);
    fn smgrnblocks_cached(relation: Opaque, fork: c_int) -> u32;
}

thread_local! {
    /// The last page that some forks had when they were examined.
    static LAST_PAGES: [Cell<Option<PageKey>>; 31] = const { [const { Cell::new(None) }; _] };
}

/// Why a record cannot join a run.
enum Obstacle {
    /// PostgreSQL must replay it.
    PresentPage,
    /// It may start another run, once its files are long enough.
    RunMustEnd,
}

/// Consecutive records that are not yet published as skipped.
struct Run {
    /// The end of the last record.
    end: u64,
    /// Before the node has caught up, every record is skipped and no page is locked.
    is_catching_up: bool,
    pages: [PageKey; MAX_RUN_PAGES],
    locks: [*mut PaddedLock; MAX_RUN_PAGES],
    page_count: usize,
}

/// Advances `reader` past the records after its current one that need no redo.
///
/// # Safety
/// The caller must be the redo function of that record, which has finished and is no segment switch.
pub unsafe fn skip_following_records(reader: *mut WalReader) {
    // SAFETY: the reader is private to the startup process, and its buffer has a valid prefix of the
    // stated length. No call below uses the reader, except to report an error.
    let (page, mut start, end, mut known_xid) = unsafe {
        let reader = &*reader;
        if reader.last_decoded_record != reader.record {
            return;
        }
        let page = slice::from_raw_parts(reader.page, reader.page_length as usize);
        (page, reader.record_start, reader.record_end, (*reader.record).transaction_id)
    };
    let page_start = end - end % WAL_PAGE_BYTES;
    if page.get(8..16) != Some(&page_start.to_le_bytes()) || end == page_start {
        return;
    }
    let catch_up_end = get_catch_up_end().unwrap_or_default();
    let mut run = Run {
        end,
        is_catching_up: end < catch_up_end,
        pages: Default::default(),
        locks: Default::default(),
        page_count: 0,
    };
    let mut record_pages = Default::default();
    while let Some(wal) = page.get((run.end - page_start) as usize..)
        && let Some(record) = WalRecord::decode(wal, &mut record_pages)
        && record.previous_start == start
        && (run.end + record.aligned_bytes as u64 <= catch_up_end) == run.is_catching_up
        && record.pages.iter().all(|page| is_remote_fork(page.fork as c_int))
        && (run.is_catching_up
            || (record.kind != HEAP_INPLACE
                && find_snapshot_conflict(record.kind, record.main_data).is_none()))
    {
        // Recording an id also records all earlier ones.
        if record.xid != 0
            && (known_xid == 0 || record.xid.wrapping_sub(known_xid).cast_signed() > 0)
        {
            run.publish_records();
            record_transaction(record.xid);
            known_xid = record.xid;
        }
        let mut result = run.add_pages(&record);
        if let Err(Obstacle::RunMustEnd) = result {
            run.publish_records();
            record.pages.iter().for_each(|&page| extend_fork(&page.into()));
            result = run.add_pages(&record);
        }
        if result.is_err() {
            break;
        }
        start = run.end;
        run.end += record.aligned_bytes as u64;
    }
    run.publish_records();
    // SAFETY: this is the state in which the reader would be after it had returned the last record.
    unsafe {
        ((*reader).record_start, (*reader).record_end) = (start, run.end);
        ((*reader).decoded_start, (*reader).decoded_end) = (start, run.end);
    }
}

/// Does what `ApplyWalRecord` does with the transaction id of each record.
fn record_transaction(xid: u32) {
    const STANDBY_INITIALIZED: c_int = 1;
    AdvanceNextFullTransactionIdPastXid(xid);
    // SAFETY: the variable is private to this single-threaded process.
    if unsafe { standbyState } >= STANDBY_INITIALIZED {
        RecordKnownAssignedTransactionIds(xid);
    }
}

/// Runs before a record that may remove or truncate files.
pub fn forget_fork_lengths() {
    LAST_PAGES.with(|pages| pages.iter().for_each(|page| page.set(None)));
}

/// Returns whether the local file is known to include `page`.
fn is_inside_fork(page: &PageKey) -> bool {
    let includes_page = |last: Option<PageKey>| {
        last.is_some_and(|last| {
            page.block <= last.block && PageKey { block: page.block, ..last } == *page
        })
    };
    LAST_PAGES.with(|pages| {
        let last_page = &pages[page.relation[2] as usize % pages.len()];
        if includes_page(last_page.get()) {
            return true;
        }
        let tag = BufferTag::from(*page);
        // SAFETY: the handle is used at once.
        let block_count = unsafe { smgrnblocks_cached(open_relation(tag.locator), tag.fork) };
        let is_known = (1..u32::MAX).contains(&block_count);
        last_page.set(is_known.then(|| PageKey { block: block_count - 1, ..*page }));
        includes_page(last_page.get())
    })
}

impl Run {
    /// Adds every page that `record` changes. It neither waits nor performs I/O.
    fn add_pages(&mut self, record: &WalRecord) -> Result<(), Obstacle> {
        let clears_map = !self.is_catching_up && clears_map_bits(record.kind, record.main_data);
        for page in record.pages {
            if !is_inside_fork(page) {
                return Err(Obstacle::RunMustEnd);
            }
            self.add_page(page)?;
            if clears_map && let Some(tag) = get_map_tag((*page).into()) {
                self.add_page(&tag.into())?;
            }
        }
        Ok(())
    }

    #[inline(always)]
    fn add_page(&mut self, page: &PageKey) -> Result<(), Obstacle> {
        let mut pages = self.pages[..self.page_count].iter().rev();
        if self.is_catching_up || pages.any(|other| other.block == page.block && other == page) {
            return Ok(());
        }
        let tag = BufferTag::from(*page);
        let hash = postgres::BufTableHashCode(&tag);
        let lock = get_mapping_lock(hash % postgres::BUFFER_PARTITION_COUNT);
        // SAFETY: the tag's mapping lock is held during the lookup. No order is needed, because the
        // process does not wait for it, and it may hold a shared lock twice.
        unsafe {
            if self.page_count == MAX_RUN_PAGES || !LWLockConditionalAcquire(lock, LockMode::Shared)
            {
                return Err(Obstacle::RunMustEnd);
            }
            if postgres::BufTableLookup(&tag, hash) >= 0 {
                postgres::LWLockRelease(lock);
                return Err(Obstacle::PresentPage);
            }
        }
        (self.pages[self.page_count], self.locks[self.page_count]) = (*page, lock);
        self.page_count += 1;
        Ok(())
    }

    /// Moves the read position past the records, and releases their pages.
    fn publish_records(&mut self) {
        let page_count = std::mem::take(&mut self.page_count);
        // A base backup's WAL ends there, and must cover every page that it has read.
        set_replay_end(self.end);
        if page_count > 0 {
            get_shared_state().read_position.store(self.end, SeqCst);
            invalidate_skipped_pages(&self.pages[..page_count]);
            for &lock in self.locks[..page_count].iter().rev() {
                // SAFETY: this process holds the lock.
                unsafe { postgres::LWLockRelease(lock) };
            }
        }
    }
}
