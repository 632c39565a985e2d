//! Removes the pages of unfinished truncations. One pass over a file, from its end downwards,
//! serves all the truncations that the file had when the pass started.

use surgepage_format::{FileId, Position};
use surgepage_protocol::shard::STRIPE_PAGES;

use super::MemoryLimit;
use crate::catalog::{Ordinal, Update};
use crate::pages::Pages;

const STRIPES_PER_STEP: usize = 4;
const FINISHED_TRUNCATIONS_PER_STEP: usize = 64;

/// A removed page takes the memory of its history until the horizon passes the truncation. From
/// this usage on, the removal waits for that.
const MAX_EARLY_REMOVAL_USAGE: f64 = 0.5;

pub(super) struct TruncationSweep {
    file: FileId,
    /// The position of the newest truncation that the sweep serves.
    last_position: Position,
    /// The blocks from `first_block` to before `end_block` have yet to be visited.
    first_block: u32,
    end_block: u32,
}

/// Continues `sweep`, or starts the one for the oldest truncation. Returns whether there was work.
pub(super) fn run_step(
    sweep: &mut Option<TruncationSweep>,
    pages: &mut Pages,
    memory_limit: &MemoryLimit,
) -> bool {
    let (truncations, horizon) = (&pages.catalog.truncations, pages.get_oldest_needed());
    let Some((oldest_position, file)) = truncations.get_oldest() else { return false };
    // An older range drop goes first, since this sweep could make it wait for the horizon.
    if sweep.is_none() && truncations.get_oldest_position() < Some(oldest_position) {
        return false;
    }
    let current = sweep.get_or_insert_with(|| {
        let (last_position, first_block) = truncations
            .list_truncations(file)
            .fold((oldest_position, u32::MAX), |(_, min_count), (position, kept_count)| {
                (position, kept_count.min(min_count))
            });
        TruncationSweep { file, last_position, first_block, end_block: u32::MAX }
    });
    let (newest, usage) =
        (truncations.list_truncations(current.file).next_back(), memory_limit.compute_usage(pages));
    // Waiting with a truncation behind the horizon holds back the expiry of other pages.
    let max_usage = if truncations.get_oldest_position() > Some(horizon) {
        MAX_EARLY_REMOVAL_USAGE
    } else {
        1.0
    };
    let has_memory = usage < max_usage || newest.is_none_or(|(position, _)| position <= horizon);
    if !has_memory
        && current.find_next_stripe(pages).is_some_and(|(_, ordinal)| needs_memory(pages, ordinal))
    {
        return false;
    }
    sweep.take_if(|sweep| sweep.remove_pages(pages, has_memory) && sweep.finish_truncations(pages));
    true
}

/// Returns whether the stripe's pages would take more memory as active ones than a truncation does.
fn needs_memory(pages: &Pages, first_ordinal: Ordinal) -> bool {
    pages.catalog.table.list_inactive_images(first_ordinal / STRIPE_PAGES).count() > 2
}

impl TruncationSweep {
    /// Returns the first block and the first ordinal of the next stripe.
    fn find_next_stripe(&self, pages: &Pages) -> Option<(u32, Ordinal)> {
        let has_blocks = self.end_block > self.first_block || self.end_block == u32::MAX;
        let first_page =
            pages.directory.find_stripe_before(self.file, self.end_block).filter(|_| has_blocks)?;
        Some((
            first_page.block,
            pages.directory.find_page(first_page).expect("the stripe is in use"),
        ))
    }

    /// Returns whether every page has been visited.
    fn remove_pages(&mut self, pages: &mut Pages, has_memory: bool) -> bool {
        for _ in 0..STRIPES_PER_STEP {
            let Some((first_block, first_ordinal)) = self.find_next_stripe(pages) else {
                return true;
            };
            if !has_memory && needs_memory(pages, first_ordinal) {
                break;
            }
            let ordinals = first_ordinal..first_ordinal + STRIPE_PAGES;
            pages.catalog.table.prefetch_pages(ordinals.clone());
            for ordinal in ordinals {
                pages.apply_truncations(ordinal);
                if !pages.catalog.table.is_present(ordinal) {
                    pages.expire_page(ordinal);
                }
            }
            self.end_block = first_block;
        }
        false
    }

    /// Returns whether all the truncations that the sweep serves are finished.
    fn finish_truncations(&self, pages: &mut Pages) -> bool {
        for _ in 0..FINISHED_TRUNCATIONS_PER_STEP {
            let oldest = pages.catalog.truncations.list_truncations(self.file).next();
            let Some((position, _)) = oldest.filter(|&(position, kept_count)| {
                position <= self.last_position && kept_count >= self.first_block
            }) else {
                return true;
            };
            pages.update_catalog(Update::FinishTruncation { file: self.file.0, position });
        }
        false
    }
}
