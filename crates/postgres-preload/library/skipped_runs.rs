//! Skips runs of records for absent pages, before PostgreSQL decodes them.
//!
//! After the redo of one record, the following ones in the reader's WAL page are examined in place.
//! A run of them is skipped as [`crate::redo`] skips one: the read position passes it, and its pages
//! leave the cache, while the buffer mapping locks of all those pages are held and none is present.
//!
//! Simple commits do not end a run, so that a page of many transactions needs one lookup. They are
//! replayed in order after it. Until then their transactions appear to be in progress, as they do to
//! any older snapshot. A record that could invalidate a snapshot ends the run.

use std::cell::{Cell, LazyCell};
use std::ffi::c_int;
use std::slice;
use std::sync::atomic::Ordering::SeqCst;

use crate::cache::invalidate_skipped_pages;
use crate::conflict::find_snapshot_conflict;
use crate::page_cache::PageKey;
use crate::postgres::{self, BufferTag, DecodedRecord, LockMode, Opaque, PaddedLock, WalReader};
use crate::redo::{
    HEAP_INPLACE, extend_fork, get_mapping_lock, is_remote_fork, open_relation,
    replay_or_skip_record,
};
use crate::replay_delay::are_commits_delayed;
use crate::shared::{get_catch_up_end, get_shared_state};
use crate::visibility_map::{clears_map_bits, get_map_tag};
use crate::wal_control::set_replay_end;
use crate::wal_record::{MAX_SIMPLE_COMMIT_BYTES, WalRecord, contains_commit};

const WAL_PAGE_BYTES: u64 = 8192;
/// Each page holds a lock, for which a query that loads another page of its partition waits.
const MAX_RUN_PAGES: usize = 32;
const MAX_RUN_COMMITS: usize = 16;

unsafe extern "C" {
    static mut standbyState: c_int;

    safe fn AdvanceNextFullTransactionIdPastXid(xid: u32);
    safe fn GetOldestTransactionIdConsideredRunning() -> u32;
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

/// A simple commit that a run has passed.
#[derive(Clone, Copy, Default)]
struct Commit<'a> {
    end: u64,
    kind: (u8, u8),
    xid: u32,
    main_data: &'a [u8],
}

/// Consecutive records that are not yet published as skipped.
struct Run<'a> {
    reader: *mut WalReader,
    /// The end of the last record.
    end: u64,
    /// Before the node has caught up, every record is skipped and no page is locked.
    is_catching_up: bool,
    pages: [PageKey; MAX_RUN_PAGES],
    locks: [*mut PaddedLock; MAX_RUN_PAGES],
    page_count: usize,
    /// The low bits of the pages' block numbers, which spare most searches of `pages`.
    block_mask: u128,
    commits: [Commit<'a>; MAX_RUN_COMMITS],
    commit_count: usize,
    /// The newest transaction id of the records, unless PostgreSQL already knows it.
    new_xid: Option<u32>,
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
        reader,
        end,
        is_catching_up: end < catch_up_end,
        pages: Default::default(),
        locks: Default::default(),
        page_count: 0,
        block_mask: 0,
        commits: Default::default(),
        commit_count: 0,
        new_xid: None,
    };
    // No present or later snapshot has an older xmin. It takes a lock, as `record_transaction` does.
    let oldest_xmin = LazyCell::new(|| GetOldestTransactionIdConsideredRunning());
    // A catalog's record can also invalidate logical slots.
    let may_conflict = |(horizon, is_catalog): (u32, bool)| {
        is_catalog || (horizon != 0 && horizon.wrapping_sub(*oldest_xmin).cast_signed() >= 0)
    };
    let mut record_pages = Default::default();
    while let Some(wal) = page.get((run.end - page_start) as usize..)
        && let Some(record) = WalRecord::decode(wal, &mut record_pages)
        && record.previous_start == start
        && (run.end + record.aligned_bytes as u64 <= catch_up_end) == run.is_catching_up
        && record.pages.iter().all(|page| is_remote_fork(page.fork as c_int))
        && (run.is_catching_up
            || (record.kind != HEAP_INPLACE
                && !find_snapshot_conflict(record.kind, record.main_data)
                    .is_some_and(may_conflict)))
    {
        // PostgreSQL gets the last commit, from which it takes `pg_last_xact_replay_timestamp`.
        let is_commit = record.is_simple_commit()
            && !are_commits_delayed()
            && wal.get(record.aligned_bytes..).is_some_and(contains_commit);
        if record.pages.is_empty() && !is_commit {
            break;
        }
        // Recording an id also records all earlier ones.
        if record.xid != 0
            && (known_xid == 0 || record.xid.wrapping_sub(known_xid).cast_signed() > 0)
        {
            (run.new_xid, known_xid) = (Some(record.xid), record.xid);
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
        if is_commit {
            let WalRecord { kind, xid, main_data, .. } = record;
            run.add_commit(Commit { end: run.end, kind, xid, main_data });
        }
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

impl<'a> Run<'a> {
    fn add_commit(&mut self, commit: Commit<'a>) {
        self.commits[self.commit_count] = commit;
        self.commit_count += 1;
        if self.commit_count == MAX_RUN_COMMITS {
            self.publish_records();
        }
    }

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
        let block_bit = 1 << (page.block % u128::BITS);
        if self.is_catching_up
            || (self.block_mask & block_bit != 0
                && pages.any(|other| other.block == page.block && other == page))
        {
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
        (self.page_count, self.block_mask) = (self.page_count + 1, self.block_mask | block_bit);
        Ok(())
    }

    /// Moves the read position past the records, releases their pages, and replays their commits.
    fn publish_records(&mut self) {
        // No holder of the locks that this takes waits for a buffer mapping lock.
        if let Some(xid) = self.new_xid.take() {
            record_transaction(xid);
        }
        let page_count = std::mem::take(&mut self.page_count);
        self.block_mask = 0;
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
        for commit in &self.commits[..std::mem::take(&mut self.commit_count)] {
            // SAFETY: the run has the argument of a redo function, and holds no lock now.
            unsafe { commit.replay(self.reader) };
        }
    }
}

impl Commit<'_> {
    /// # Safety
    /// `reader` must be the argument of a redo function. Its `record_end` changes.
    unsafe fn replay(&self, reader: *mut WalReader) {
        #[repr(align(8))]
        struct AlignedData([u8; MAX_SIMPLE_COMMIT_BYTES]);
        let mut buffer = AlignedData([0; _]);
        let main_data = &mut buffer.0[..self.main_data.len()];
        main_data.copy_from_slice(self.main_data);
        let mut record = DecodedRecord::new(self.kind, self.xid, main_data);
        // SAFETY: the redo of a commit reads only these two fields, and keeps no pointer.
        unsafe {
            let original_record = (&raw mut (*reader).record).replace(&raw mut record);
            (*reader).record_end = self.end;
            replay_or_skip_record(reader);
            (*reader).record = original_record;
        }
    }
}
