//! The pages whose replay cannot load their stored data, or waits for their repair.
//!
//! A disk that fails now may return the right bytes later, so such a page keeps its image and its
//! records for as long as it takes. It has no task and is in no queue, and the applied position
//! passes it. So it holds up nothing that its repair needs. See
//! `journal/design/store/suspended-pages.md`.
//!
//! Time is counted in calls of [`crate::Store::resume_suspended_replay`], which are 500 ms apart.

use std::collections::BTreeMap;

use surgepage_format::Position;

use crate::catalog::Ordinal;

/// A tick's retries end after this many failures. Successful retries have no limit.
const MAX_FAILURES_PER_TICK: u32 = 128;

/// After a checksum mismatch of this length, a read that needs the page's replay is not retryable.
const LASTING_MISMATCH_TICKS: u32 = 60;

/// The memory of one entry of the map, whose nodes are at least half full.
const ENTRY_BYTES: usize = 48;

#[derive(Default)]
struct SuspendedPage {
    /// No readable record up to here initializes the page.
    searched_position: Position,
    /// The first of the consecutive failures that were checksum mismatches.
    mismatch_tick: Option<u32>,
}

/// An entry is stale unless its page is [`crate::catalog::QueueState::Suspended`] or has a task.
#[derive(Default)]
pub(crate) struct SuspendedPages {
    entries: BTreeMap<Ordinal, SuspendedPage>,
    tick: u32,
    next_ordinal: Ordinal,
    /// What remains of the current tick's retries.
    remaining_page_count: usize,
    remaining_failure_count: u32,
}

impl SuspendedPages {
    pub fn get_page_count(&self) -> usize {
        self.entries.len()
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.entries.len() * ENTRY_BYTES
    }

    pub fn record_failure(
        &mut self,
        ordinal: Ordinal,
        searched_position: Position,
        is_mismatch: bool,
    ) {
        let page = self.entries.entry(ordinal).or_default();
        page.searched_position = searched_position;
        page.mismatch_tick = is_mismatch.then(|| page.mismatch_tick.unwrap_or(self.tick));
        self.remaining_failure_count = self.remaining_failure_count.saturating_sub(1);
    }

    pub fn remove_page(&mut self, ordinal: Ordinal) {
        self.entries.remove(&ordinal);
    }

    pub fn get_searched_position(&self, ordinal: Ordinal) -> Position {
        self.entries.get(&ordinal).map_or(Position(0), |page| page.searched_position)
    }

    /// Returns whether the page's checksum mismatch is a lasting one, if it has any.
    pub fn find_mismatch(&self, ordinal: Ordinal) -> Option<bool> {
        let first_tick = self.entries.get(&ordinal)?.mismatch_tick?;
        Some(self.tick.wrapping_sub(first_tick) >= LASTING_MISMATCH_TICKS)
    }

    pub fn start_tick(&mut self) {
        self.tick = self.tick.wrapping_add(1);
        self.remaining_page_count = self.entries.len();
        self.remaining_failure_count = MAX_FAILURES_PER_TICK;
    }

    #[inline]
    pub fn has_due_page(&self) -> bool {
        self.remaining_page_count > 0
            && self.remaining_failure_count > 0
            && !self.entries.is_empty()
    }

    /// Returns the next entry to retry. They take turns across ticks.
    pub fn select_due_page(&mut self) -> Option<Ordinal> {
        self.remaining_page_count = self.remaining_page_count.checked_sub(1)?;
        let (&ordinal, _) = self.entries.range(self.next_ordinal..).chain(&self.entries).next()?;
        self.next_ordinal = ordinal.wrapping_add(1);
        Some(ordinal)
    }
}
