//! Takes pending records out of memory, by spilling them to a run or by replaying their page.
//!
//! The largest buffers go first, because each costs its page's reads one more disk read whatever
//! its size. The sweep is in page order, so the runs of a stripe are neighbours on disk.

use surgepage_format::PAGE_SIZE;
use surgepage_protocol::shard::STRIPE_PAGES;

use crate::catalog::{ActivePage, Ordinal};
use crate::ingest::MIN_FILLING_BUFFER_BYTES;
use crate::location::{Content, Run};
use crate::pages::Pages;
use crate::replay::{Replay, ReplayCause};
use crate::storage::RunLifetime;

/// Eviction starts when record buffers fill this share of the arena.
const EVICTION_START_PERCENT: usize = 65;

/// A page is replayed instead of getting more spilled runs than this.
const MAX_SPILLED_RUNS: usize = 2;

/// New pages that are full wait in this fraction of the arena, in case they change again.
const ARENA_BYTES_PER_FILLED_BYTE: usize = 32;

const EXAMINED_PAGES_PER_STEP: u32 = 4 * STRIPE_PAGES;
const EVICTED_BYTES_PER_STEP: usize = 128 << 10;

pub(crate) struct Evictor {
    next_ordinal: Ordinal,
    /// The pages that the sweep has passed since the buffers last changed in size, or a task ended.
    skipped_count: u32,
    previous_state: (usize, u64),
}

impl Evictor {
    pub fn new() -> Self {
        Self { next_ordinal: 0, skipped_count: 0, previous_state: (0, 0) }
    }

    /// Returns whether there was work.
    pub fn run_step(&mut self, pages: &mut Pages, replay: &mut Replay) -> bool {
        let has_replayed = replay.run_memory_step(pages) || replay_filled_page(pages, replay);
        let is_memory_short = 100 * pages.catalog.buffers.get_used_bytes()
            > EVICTION_START_PERCENT * pages.catalog.arena.get_limit_bytes();
        has_replayed || (is_memory_short && self.sweep_pages(pages, replay))
    }

    fn sweep_pages(&mut self, pages: &mut Pages, replay: &mut Replay) -> bool {
        let page_count = pages.catalog.table.get_stripe_count() * STRIPE_PAGES;
        let state = (pages.catalog.buffers.get_used_bytes(), replay.ended_task_count);
        if std::mem::replace(&mut self.previous_state, state) != state {
            self.skipped_count = 0;
        }
        // After a whole pass without an effect, the large buffers all wait for their tasks.
        if self.skipped_count >= page_count {
            return false;
        }
        let start = self.next_ordinal % page_count;
        let ordinals = start..page_count.min(start + EXAMINED_PAGES_PER_STEP);
        pages.catalog.table.prefetch_pages(ordinals.clone());
        let (median_capacity, mut evicted_bytes) =
            (pages.catalog.buffers.find_median_capacity(), 0);
        for ordinal in ordinals {
            if let Some(page) = pages.catalog.table.get_active(ordinal)
                && page.buffer.get_capacity() > median_capacity
                && !replay.has_task(ordinal)
            {
                let buffer_bytes = page.buffer.get_length();
                if !self.should_replay(pages, page) {
                    pages.counters.spilled_bytes += buffer_bytes as u64;
                    pages.spill_buffer(ordinal, RunLifetime::UntilReplay);
                } else if replay.can_start_task(pages, ReplayCause::Memory) {
                    replay.start_task(pages, ordinal, ReplayCause::Memory, None);
                } else {
                    return ordinal > start;
                }
                evicted_bytes += buffer_bytes;
            }
            self.skipped_count += 1;
            self.next_ordinal = ordinal + 1;
            if evicted_bytes >= EVICTED_BYTES_PER_STEP {
                break;
            }
        }
        true
    }

    fn should_replay(&self, pages: &Pages, page: &ActivePage) -> bool {
        let runs = pages.catalog.get_spilled_runs(page);
        let pending_bytes =
            page.buffer.get_length() + runs.iter().map(Run::get_length).sum::<usize>();
        // From this size on, an image is no larger than the records, or needs no disk read.
        let min_bytes = if page.latest.content == Content::ABSENT {
            MIN_FILLING_BUFFER_BYTES
        } else {
            PAGE_SIZE
        };
        (!pages.get_policy().allows_spilling
            || runs.len() >= MAX_SPILLED_RUNS
            || pending_bytes >= min_bytes)
            && pages.can_replay(page.ordinal)
            && !page.is_suspended()
    }
}

/// Writes the first image of a new page that has stopped changing. That costs no disk read, and
/// waiting would combine no more records. Returns whether there was a candidate.
fn replay_filled_page(pages: &mut Pages, replay: &mut Replay) -> bool {
    let max_count = pages.catalog.arena.get_limit_bytes() / ARENA_BYTES_PER_FILLED_BYTE / PAGE_SIZE;
    if pages.backlog.filling_pages.len() <= max_count
        || !replay.can_start_task(pages, ReplayCause::Memory)
    {
        return false;
    }
    let (start, ordinal) = pages.backlog.filling_pages.pop_front().expect("the queue is long");
    let is_idle = |page: &ActivePage| {
        page.has_pending_records()
            && page.latest.content == Content::ABSENT
            && pages.received.bytes_since(page.newest) > page.newest.bytes_since(start)
    };
    if pages.catalog.table.get_active(ordinal).is_some_and(is_idle) && pages.can_replay(ordinal) {
        replay.start_task(pages, ordinal, ReplayCause::Memory, None);
    }
    true
}
