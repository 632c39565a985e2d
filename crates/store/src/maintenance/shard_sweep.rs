//! Visits a shard's pages after a change of its state. It deletes those of a dropped shard, and
//! queues the long chains that a shard could not replay while it was loading.

use surgepage_protocol::shard::{STRIPE_PAGES, ShardId};

use crate::catalog::{ShardState, ShardStripe, Update, list_ordinals};
use crate::pages::Pages;

const STRIPES_PER_STEP: usize = 8;

/// Returns whether there was work.
pub(super) fn run_step(pages: &mut Pages) -> bool {
    let Some(&shard) = pages.shard_sweeps.keys().next() else { return false };
    (0..STRIPES_PER_STEP).for_each(|_| sweep_next_stripe(pages, shard));
    true
}

/// Does all that is left of the shard's sweep.
pub(crate) fn finish_shard_sweep(pages: &mut Pages, shard: ShardId) {
    while pages.shard_sweeps.contains_key(&shard) {
        sweep_next_stripe(pages, shard);
    }
}

fn sweep_next_stripe(pages: &mut Pages, shard: ShardId) {
    let Some(cursor) = pages.shard_sweeps.get_mut(&shard) else { return };
    let Some(stripe) = pages.directory.list_shard_stripes(shard, *cursor).next() else {
        pages.shard_sweeps.remove(&shard);
        pages.backlog.needs_retry = true;
        return;
    };
    let stripe_index = stripe.index;
    *cursor = ShardStripe { index: stripe_index + 1, ..stripe };
    pages.catalog.table.prefetch_pages(list_ordinals(stripe_index));
    if pages.catalog.get_shard_state(shard) == ShardState::Absent {
        return delete_stripe(pages, stripe_index);
    }
    for ordinal in list_ordinals(stripe_index) {
        if let Some(page) = pages.catalog.table.get_active_mut(ordinal) {
            pages.backlog.update_urgency(page);
        }
    }
}

fn delete_stripe(pages: &mut Pages, stripe_index: u32) {
    for ordinal in list_ordinals(stripe_index) {
        pages.remove_from_cache(ordinal);
        if let Some(page) = pages.catalog.table.get_active_mut(ordinal) {
            pages.backlog.dequeue_page(page);
        }
    }
    let first_page = pages.catalog.table.get_page_id(stripe_index * STRIPE_PAGES).to_bytes();
    pages.update_catalog(Update::ResetStripe { stripe_index, first_page });
    pages.directory.release_stripe(&pages.catalog.table, stripe_index);
    pages.catalog.table.release_entries(stripe_index);
}
