//! The work that no replay budget may hold back: keeping memory within its limit, removing
//! truncated pages and expired history, and checkpointing.

mod checkpoint;
mod eviction;
mod memory_limit;
mod size_expiry;

use arrayvec::ArrayVec;
use surgepage_format::{PageId, Position};
use surgepage_protocol::shard::STRIPE_PAGES;

pub(crate) use self::checkpoint::{Checkpointer, SweepPoint, write_stripe_snapshot};
use self::eviction::Evictor;
pub(crate) use self::memory_limit::{MemoryLimit, get_index_bytes};
use self::size_expiry::SizeExpiry;
use crate::catalog::{ActivePage, Update};
use crate::pages::Pages;
use crate::replay::Replay;

const EXPIRED_PAGES_PER_STEP: usize = 128;
const TRUNCATED_STRIPES_PER_STEP: usize = 4;

pub(crate) struct Maintenance {
    pub memory_limit: MemoryLimit,
    pub evictor: Evictor,
    pub checkpointer: Checkpointer,
    size_expiry: SizeExpiry,
    /// A truncation, and the block from which it has removed every page.
    truncation_progress: Option<((Position, PageId), u32)>,
}

impl Maintenance {
    pub fn new(memory_limit: MemoryLimit, checkpointer: Checkpointer) -> Self {
        Self {
            memory_limit,
            evictor: Evictor::new(),
            checkpointer,
            size_expiry: SizeExpiry::default(),
            truncation_progress: None,
        }
    }

    /// Gives every job one step, so that none can starve another. Returns whether one had work.
    pub fn run_step(&mut self, pages: &mut Pages, replay: &mut Replay) -> bool {
        let has_worked = self.memory_limit.run_step(pages) | expire_history(pages);
        if !pages.storage.io.has_room_for_writes() {
            return has_worked;
        }
        has_worked
            | self.evictor.run_step(pages, replay)
            | self.continue_truncation(pages)
            | self.size_expiry.run_step(pages)
            | self.checkpointer.run_step(pages)
    }

    /// Removes pages for the oldest unfinished truncation, from the file's end downwards.
    fn continue_truncation(&mut self, pages: &mut Pages) -> bool {
        let Some(truncation @ (position, PageId { file, block })) =
            pages.catalog.truncations.get_oldest()
        else {
            return false;
        };
        let progress = self.truncation_progress.take().filter(|(other, _)| *other == truncation);
        let mut end_block = progress.map_or(u32::MAX, |(_, end_block)| end_block);
        for _ in 0..TRUNCATED_STRIPES_PER_STEP {
            let stripe = pages.directory.find_stripe_before(file, end_block);
            let Some(first_page) = stripe.filter(|_| end_block > block || block == u32::MAX) else {
                pages.update_catalog(Update::FinishTruncation { file: file.0, position });
                return true;
            };
            let first_ordinal =
                pages.directory.find_page(first_page).expect("the stripe is in use");
            let ordinals = first_ordinal..first_ordinal + STRIPE_PAGES;
            pages.catalog.table.prefetch_pages(ordinals.clone());
            ordinals.for_each(|ordinal| pages.apply_truncations(ordinal));
            end_block = first_page.block;
        }
        self.truncation_progress = Some((truncation, end_block));
        true
    }
}

fn expire_history(pages: &mut Pages) -> bool {
    let horizon = pages.get_expiry_horizon();
    let entries = std::iter::from_fn(|| pages.expiry_queue.pop_entry(horizon));
    let ordinals: ArrayVec<_, EXPIRED_PAGES_PER_STEP> =
        entries.take(EXPIRED_PAGES_PER_STEP).map(|(_, ordinal)| ordinal).collect();
    pages.catalog.table.prefetch_pages(ordinals.iter().copied());
    ordinals
        .iter()
        .filter_map(|ordinal| pages.catalog.table.get_active(*ordinal))
        .for_each(ActivePage::prefetch_history);
    for &ordinal in &ordinals {
        pages.expire_page(ordinal);
        let table = &pages.catalog.table;
        if !table.has_history(ordinal) && table.is_stripe_empty(ordinal / STRIPE_PAGES) {
            pages.directory.release_stripe(table, ordinal / STRIPE_PAGES);
        }
    }
    !ordinals.is_empty()
}
