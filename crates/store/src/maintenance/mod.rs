//! The work that no replay budget may hold back: keeping memory within its limit, removing
//! truncated pages and expired history, and compacting the journal.

mod compaction;
mod eviction;
mod memory_limit;
mod shard_sweep;
mod size_expiry;
mod stripe_snapshot;
mod truncation_sweep;

use arrayvec::ArrayVec;
use surgepage_format::FileId;
use surgepage_protocol::shard::STRIPE_PAGES;

pub(crate) use self::compaction::JournalCompactor;
use self::eviction::Evictor;
pub(crate) use self::memory_limit::{MemoryLimit, get_index_bytes, prefault_region};
pub(crate) use self::shard_sweep::finish_shard_sweep;
use self::size_expiry::SizeExpiry;
pub(crate) use self::stripe_snapshot::{StagedHistories, write_stripe_snapshot};
use self::truncation_sweep::TruncationSweep;
use crate::catalog::{ActivePage, RangeDrop, Update};
use crate::pages::Pages;
use crate::prefetch::MAX_BATCH_PAGES;
use crate::replay::Replay;

const EXPIRED_PAGES_PER_STEP: usize = 128;

pub(crate) struct Maintenance {
    pub memory_limit: MemoryLimit,
    evictor: Evictor,
    pub compactor: JournalCompactor,
    size_expiry: SizeExpiry,
    truncation_sweep: Option<TruncationSweep>,
    /// A range drop, and its next file.
    range_drop_progress: Option<(RangeDrop, FileId)>,
}

impl Maintenance {
    pub fn new(memory_limit: MemoryLimit, compactor: JournalCompactor) -> Self {
        Self {
            memory_limit,
            evictor: Evictor::new(),
            compactor,
            size_expiry: SizeExpiry::default(),
            truncation_sweep: None,
            range_drop_progress: None,
        }
    }

    /// Gives every job one step, so that none can starve another. Returns whether one had work.
    pub fn run_step(&mut self, pages: &mut Pages, replay: &mut Replay) -> bool {
        let has_worked = self.memory_limit.run_step(pages) | expire_history(pages);
        if !pages.storage.io.has_room_for_writes() {
            return has_worked;
        }
        let policy = *pages.get_policy();
        // A staged history must not fall behind its page.
        let may_compact = policy.allows_compaction || !pages.catalog.staged_positions.is_empty();
        has_worked
            | (policy.allows_unbudgeted_replay
                && (self.evictor.run_step(pages, replay) | replay.run_retry_step(pages)))
            | truncation_sweep::run_step(&mut self.truncation_sweep, pages, &self.memory_limit)
            | self.continue_range_drop(pages)
            | shard_sweep::run_step(pages)
            | self.size_expiry.run_step(pages, &self.memory_limit)
            | (may_compact && self.compactor.run_step(pages))
    }

    /// Starts the truncations of some files of the oldest range drop, once all up to its position are
    /// finished.
    fn continue_range_drop(&mut self, pages: &mut Pages) -> bool {
        let Some(&range_drop) = pages.catalog.truncations.range_drops.keys().next() else {
            return false;
        };
        if pages
            .catalog
            .truncations
            .get_oldest()
            .is_some_and(|oldest| oldest.0 <= range_drop.position)
        {
            return false;
        }
        let progress = self.range_drop_progress.take().filter(|(other, _)| *other == range_drop);
        let first_file = progress.map_or(FileId(range_drop.first_file), |(_, file)| file);
        match pages.continue_range_drop(range_drop, first_file) {
            Some(file) => self.range_drop_progress = Some((range_drop, file)),
            None => pages.update_catalog(Update::FinishRangeDrop(range_drop)),
        }
        true
    }
}

fn expire_history(pages: &mut Pages) -> bool {
    let horizon = pages.get_expiry_horizon();
    let mut ordinals = ArrayVec::<_, EXPIRED_PAGES_PER_STEP>::new();
    while !ordinals.is_full()
        && let Some(ordinal) = pages.expiry_queue.pop_page(horizon)
    {
        ordinals.push(ordinal);
    }
    for batch in ordinals.chunks(MAX_BATCH_PAGES) {
        pages.catalog.table.prefetch_active_pages(batch).for_each(ActivePage::prefetch_history);
    }
    for &ordinal in &ordinals {
        pages.expire_page(ordinal);
        let table = &mut pages.catalog.table;
        if !table.has_history(ordinal) && table.is_stripe_empty(ordinal / STRIPE_PAGES) {
            pages.directory.release_stripe(table, ordinal / STRIPE_PAGES);
            table.release_entries(ordinal / STRIPE_PAGES);
        }
    }
    !ordinals.is_empty()
}
