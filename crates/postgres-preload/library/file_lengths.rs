//! Reports the lengths of extended relation files in the [`crate::file_journal`], so that the agent
//! detects a cut of even their newest pages.
//!
//! A line for each extension would slow bulk loads and fill the journal. So a table in shared memory
//! keeps a file's length until the next checkpoint, or until another file needs its entry. A
//! snapshot needs no later length, because recovery from it replays the later extensions.

use std::cell::UnsafeCell;

use crate::descriptor::Segment;
use crate::file_journal::append_line;
use crate::postgres::{self, LockMode, MAIN_FORK};
use crate::retention::PAGE_BYTES;
use crate::shared::{get_length_table_lock, get_shared_state};

const ENTRY_COUNT: usize = 256;

/// Zeros are an empty table.
pub struct LengthTable(UnsafeCell<[Entry; ENTRY_COUNT]>);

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

    fn move_to_journal(&mut self) {
        let page_count = std::mem::take(&mut self.page_count);
        if page_count > 0
            && let Some(path) = self.segment.format_main_fork_path()
        {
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
    });
}

/// Runs before the journal records a truncation or the removal of `path`.
pub fn discard_length(path: &str) {
    if let Some(segment) = Segment::from_path(-1, path) {
        visit_entry(&segment, |entry| {
            if entry.has_segment(&segment) {
                entry.page_count = 0;
            }
        });
    }
}

/// Runs before the journal records the end of a checkpoint.
pub fn report_lengths() {
    (0..ENTRY_COUNT).for_each(|index| lock_table(|entries| entries[index].move_to_journal()));
}

fn visit_entry(segment: &Segment, visit: impl FnOnce(&mut Entry)) {
    if segment.first_page.fork == MAIN_FORK {
        let index = segment.compute_hash() % ENTRY_COUNT;
        lock_table(|entries| visit(&mut entries[index]));
    }
}

/// Lines are written under the lock, so a length never follows a later truncation of its file.
fn lock_table(action: impl FnOnce(&mut [Entry; ENTRY_COUNT])) {
    let lock = get_length_table_lock();
    // SAFETY: the lock is in shared memory and protects the table, and no action takes it again.
    unsafe {
        postgres::LWLockAcquire(lock, LockMode::Exclusive);
        action(&mut *get_shared_state().length_table.0.get());
        postgres::LWLockRelease(lock);
    }
}
