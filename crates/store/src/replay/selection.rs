//! The pages that oldest-first replay takes together with a due page, because they share its disk
//! reads. See `journal/design/store/neighbor-replay.md`.

use arrayvec::ArrayVec;
use surgepage_format::{PAGE_SIZE, Position};
use surgepage_protocol::shard::STRIPE_PAGES;

use crate::catalog::{Ordinal, list_ordinals};
use crate::pages::Pages;
use crate::storage::{MAX_GAP_SLOTS, TRANSFER_BYTES};

/// A stripe with this many pending pages is replayed as a whole, in a few large transfers.
pub(super) const MIN_DENSE_STRIPE_PAGES: u8 = 24;

/// A neighbor's oldest record needs this percentage of the due page's age. A younger page would
/// probably combine more records in its image.
const MIN_NEIGHBOR_AGE_PERCENT: u64 = 30;

const MAX_SPAN_SLOTS: u32 = (TRANSFER_BYTES / PAGE_SIZE) as u32;

type PageList = ArrayVec<Ordinal, { STRIPE_PAGES as usize }>;

/// Returns the pending pages of the page's stripe if that is dense, and otherwise the page with its
/// neighbors. It is empty if the page has no pending records.
pub(super) fn list_pages_to_replay(pages: &Pages, ordinal: Ordinal) -> PageList {
    let table = &pages.catalog.table;
    if table.get_pending_count(ordinal) >= MIN_DENSE_STRIPE_PAGES {
        let stripe = list_ordinals(ordinal / STRIPE_PAGES);
        return stripe.filter(|other| table.get_oldest_pending(*other).is_some()).collect();
    }
    let mut ordinals = PageList::new();
    let Some(position) = table.get_oldest_pending(ordinal) else { return ordinals };
    ordinals.push(ordinal);
    if pages.get_policy().replays_neighbors
        && let Some(slot) = find_uncached_slot(pages, ordinal)
    {
        let min_age = pages.received.bytes_since(position) / 100 * MIN_NEIGHBOR_AGE_PERCENT;
        add_neighbors(pages, slot, Position(pages.received.0 - min_age), &mut ordinals);
    }
    ordinals
}

/// Adds the pages around `slot` that one disk read covers, and that have a pending record at or
/// before `max_position`.
fn add_neighbors(pages: &Pages, slot: u32, max_position: Position, ordinals: &mut PageList) {
    let nearest_slots =
        slot.saturating_sub(MAX_GAP_SLOTS + 1)..slot.saturating_add(MAX_GAP_SLOTS + 2);
    pages.catalog.table.prefetch_pages(nearest_slots.map(|slot| pages.slot_owners.get_owner(slot)));
    let mut span_slots = 1;
    for direction in [1, -1] {
        let (mut last_distance, mut distance) = (0, 1);
        while distance - last_distance <= MAX_GAP_SLOTS + 1
            && span_slots + distance <= MAX_SPAN_SLOTS
        {
            let other_slot = slot.checked_add_signed(direction * distance as i32);
            if let Some(other) =
                other_slot.and_then(|slot| find_neighbor(pages, slot, max_position))
            {
                ordinals.push(other);
                last_distance = distance;
            }
            distance += 1;
        }
        span_slots += last_distance;
    }
}

fn find_neighbor(pages: &Pages, slot: u32, max_position: Position) -> Option<Ordinal> {
    let ordinal = pages.slot_owners.get_owner(slot);
    let page = pages.catalog.table.get_active(ordinal)?;
    let is_due = page.has_pending_records() && page.oldest_pending <= max_position;
    (is_due
        && !page.is_replaying
        && find_uncached_slot(pages, ordinal) == Some(slot)
        && pages.is_ready(ordinal))
    .then_some(ordinal)
}

/// Returns the slot that a replay of the page will probably read.
fn find_uncached_slot(pages: &Pages, ordinal: Ordinal) -> Option<u32> {
    let table = &pages.catalog.table;
    let is_cached = table.get_cache_handle(ordinal).get_frame_index().is_some();
    table.get_content(ordinal).get_slot().filter(|_| !is_cached)
}
