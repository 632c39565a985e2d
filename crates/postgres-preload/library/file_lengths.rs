//! Detects that another program has cut a relation's file, before PostgreSQL uses the shorter length.
//! The lengths are in [`crate::stored_lengths`], and in the [`crate::file_journal`] for the agent,
//! which checks the files that PostgreSQL does not use.
//!
//! A write for each extension would slow bulk loads and fill the journal. So a table in shared memory
//! keeps a file's length until the next checkpoint, or until another file needs its entry. A
//! snapshot needs no later length, because recovery from it replays the later extensions.

use std::cell::{Cell, UnsafeCell};
use std::fs::File;
use std::io;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use crate::descriptor::Segment;
use crate::file_journal::append_line;
use crate::libc;
use crate::page_cache::PageKey;
use crate::postgres::{self, LockMode, MAIN_FORK};
use crate::retention::PAGE_BYTES;
use crate::shared::{get_length_table_lock, get_shared_state};
use crate::stored_lengths::LengthLocation;

const ENTRY_COUNT: usize = 256;

/// Zeros are an empty table.
pub struct LengthTable {
    entries: UnsafeCell<[Entry; ENTRY_COUNT]>,
    /// For each entry, how often one of its files has been extended.
    extension_counts: [AtomicU64; ENTRY_COUNT],
}

thread_local! {
    /// For each entry, the last file that passed [`check_length`], its length and the extension count.
    static CHECKED_LENGTHS: [Cell<Option<(PageKey, u64, u64)>>; ENTRY_COUNT] =
        const { [const { Cell::new(None) }; _] };
}

// SAFETY: only `lock_table` accesses the entries.
unsafe impl Sync for LengthTable {}

struct Entry {
    segment: Segment,
    /// 0 in an unused entry.
    page_count: u64,
}

impl Entry {
    fn has_segment(&self, segment: &Segment) -> bool {
        self.segment.get_page_key(0) == segment.get_page_key(0)
    }

    /// Returns the recorded length of `segment`, whose file is `path`, or 0 if none is known.
    fn read_page_count(&self, segment: &Segment, path: &str) -> u64 {
        if self.has_segment(segment) && self.page_count > 0 {
            self.page_count
        } else {
            find_location(path).map_or(0, |location| location.read_page_count().into())
        }
    }

    fn move_to_journal(&mut self) {
        let page_count = std::mem::take(&mut self.page_count);
        if page_count > 0
            && let Some(path) = self.segment.format_main_fork_path()
        {
            find_location(&path)
                .inspect(|location| _ = location.raise_page_count(page_count as u32));
            // With the count last, an incomplete line states no more pages than exist.
            append_line('#', &format!("{path} {page_count}"));
        }
    }
}

/// Runs after the file of `segment` has reached `length` bytes.
pub fn record_length(segment: &Segment, length: u64) {
    visit_entry(segment, |entry| {
        if !entry.has_segment(segment) {
            entry.move_to_journal();
            entry.segment = *segment;
        }
        entry.page_count = entry.page_count.max(length / PAGE_BYTES as u64);
        get_shared_state().length_table.extension_counts[get_index(segment)].fetch_add(1, SeqCst);
    });
}

/// Fails if `length`, which the file of `segment` has just had, shows that it has lost pages. The
/// agent then stops the node.
pub fn check_length(segment: &Segment, length: u64) -> io::Result<()> {
    let index = get_index(segment);
    let extension_count = get_shared_state().length_table.extension_counts[index].load(SeqCst);
    let state = Some((segment.get_page_key(0), length, extension_count));
    if CHECKED_LENGTHS.with(|lengths| lengths[index].get()) == state {
        return Ok(());
    }
    let Some(path) = segment.format_main_fork_path() else { return Ok(()) };
    let (mut expected_length, mut is_cut) = (0, false);
    visit_entry(segment, |entry| {
        expected_length = entry.read_page_count(segment, &path) * PAGE_BYTES as u64;
        // An extension may have followed `length`. The descriptor can also be that of a dropped file.
        is_cut = length < expected_length
            && std::fs::metadata(&path).is_ok_and(|file| file.len() < expected_length);
    });
    if is_cut {
        append_line('!', &path);
        return Err(io::Error::other("another program has truncated the file"));
    }
    if length >= expected_length {
        CHECKED_LENGTHS.with(|lengths| lengths[index].set(state));
    }
    Ok(())
}

/// Runs after `open` has failed, and keeps `errno`. If another program has removed `path`, a segment
/// after the first, it creates an empty file that fails [`check_length`]. Returns whether it has.
///
/// PostgreSQL takes any failure to open such a segment for the end of the relation.
pub fn replace_removed_segment(path: &str) -> bool {
    let Some(segment) = Segment::from_path(-1, path).filter(|file| file.first_page.block > 0)
    else {
        return false;
    };
    let (error, mut is_removed) = (io::Error::last_os_error(), false);
    // PostgreSQL discards the length before its own removal of the file.
    visit_entry(&segment, |entry| {
        is_removed = entry.read_page_count(&segment, path) > 0
            && std::fs::exists(path).is_ok_and(|exists| !exists);
    });
    if is_removed {
        append_line('!', path);
        let _ = File::options().append(true).create(true).mode(0o600).open(path);
    }
    // SAFETY: the pointer is this thread's `errno`.
    unsafe { *libc::__errno_location() = error.raw_os_error().unwrap_or(libc::EIO) };
    is_removed
}

fn find_location(path: &str) -> Option<LengthLocation> {
    LengthLocation::find(Path::new(""), path)
}

fn get_index(segment: &Segment) -> usize {
    segment.compute_hash() % ENTRY_COUNT
}

/// Runs before the journal records a truncation or the removal of `path`.
pub fn discard_length(path: &str) {
    if let Some(segment) = Segment::from_path(-1, path) {
        visit_entry(&segment, |entry| {
            if entry.has_segment(&segment) {
                entry.page_count = 0;
            }
            find_location(path).inspect(LengthLocation::clear_page_count);
        });
    }
}

/// Runs before the journal records the end of a checkpoint.
pub fn report_lengths() {
    (0..ENTRY_COUNT).for_each(|index| lock_table(|entries| entries[index].move_to_journal()));
}

fn visit_entry(segment: &Segment, visit: impl FnOnce(&mut Entry)) {
    if segment.first_page.fork == MAIN_FORK {
        lock_table(|entries| visit(&mut entries[get_index(segment)]));
    }
}

/// Lines are written under the lock, so a length never follows a later truncation of its file.
fn lock_table(action: impl FnOnce(&mut [Entry; ENTRY_COUNT])) {
    let lock = get_length_table_lock();
    // SAFETY: the lock is in shared memory and protects the table, and no action takes it again.
    unsafe {
        postgres::LWLockAcquire(lock, LockMode::Exclusive);
        action(&mut *get_shared_state().length_table.entries.get());
        postgres::LWLockRelease(lock);
    }
}
