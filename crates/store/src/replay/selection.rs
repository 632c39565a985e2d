//! The pages that oldest-first replay takes together with a due page, because they share its disk
//! reads. See `journal/design/store/neighbor-replay.md`.

use arrayvec::ArrayVec;
use surgepage_format::{PAGE_SIZE, Position};
use surgepage_protocol::shard::STRIPE_PAGES;

use crate::catalog::{Ordinal, list_ordinals};
use crate::pages::Pages;
use crate::storage::{MAX_GAP_BYTES, TRANSFER_BYTES};

/// A stripe with this many pending pages is replayed as a whole, in a few large transfers.
pub(super) const MIN_DENSE_STRIPE_PAGES: u8 = 24;

/// A neighbor's oldest record needs this percentage of the due page's age. A younger page would
/// probably combine more records in its image.
const MIN_NEIGHBOR_AGE_PERCENT: u64 = 30;

/// The limits of one disk read, between the offsets of two adjacent images and of any two.
const MAX_STEP_BYTES: u64 = MAX_GAP_BYTES + PAGE_SIZE as u64;
const MAX_SPAN_BYTES: u64 = (TRANSFER_BYTES - PAGE_SIZE) as u64;

type PageList = ArrayVec<Ordinal, { STRIPE_PAGES as usize }>;

/// Returns the pending pages of the page's stripe if that is dense, and otherwise the page with its
/// neighbors. It is empty if the page has no pending records.
#[inline(always)]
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
        && let Some(offset) = find_uncached_offset(pages, ordinal)
    {
        let min_age = pages.received.bytes_since(position) / 100 * MIN_NEIGHBOR_AGE_PERCENT;
        let max_position =
            Position(pages.received.0 - min_age).min(pages.get_policy().max_neighbor_position);
        add_neighbors(pages, offset, max_position, &mut ordinals);
    }
    ordinals
}

/// Adds the pages around the image at `offset` that one disk read covers, and that have a pending
/// record at or before `max_position`.
fn add_neighbors(pages: &Pages, offset: u64, max_position: Position, ordinals: &mut PageList) {
    let (owners, unit_bytes) = (&pages.slot_owners, pages.slot_owners.unit_bytes);
    let nearest_offsets = offset.saturating_sub(MAX_STEP_BYTES)..=offset + MAX_STEP_BYTES;
    let nearest_offsets = nearest_offsets.step_by(unit_bytes as usize);
    pages.catalog.table.prefetch_pages(nearest_offsets.map(|offset| owners.get_owner(offset)));
    let mut span_bytes = 0;
    for direction in [1, -1] {
        let (mut last_distance, mut distance) = (0, unit_bytes);
        while distance - last_distance <= MAX_STEP_BYTES && span_bytes + distance <= MAX_SPAN_BYTES
        {
            let other_offset = offset.checked_add_signed(direction * distance as i64);
            if let Some(other) =
                other_offset.and_then(|offset| find_neighbor(pages, offset, max_position))
            {
                ordinals.push(other);
                last_distance = distance;
            }
            distance += unit_bytes;
        }
        span_bytes += last_distance;
    }
}

fn find_neighbor(pages: &Pages, offset: u64, max_position: Position) -> Option<Ordinal> {
    let ordinal = pages.slot_owners.get_owner(offset);
    let page = pages.catalog.table.get_active(ordinal)?;
    let is_due = page.has_pending_records() && page.oldest_pending <= max_position;
    (is_due
        && !page.is_replaying
        && find_uncached_offset(pages, ordinal) == Some(offset)
        && pages.is_ready(ordinal))
    .then_some(ordinal)
}

/// Returns the offset of the image that a replay of the page will probably read.
fn find_uncached_offset(pages: &Pages, ordinal: Ordinal) -> Option<u64> {
    let table = &pages.catalog.table;
    let is_cached = table.get_cache_handle(ordinal).get_frame_index().is_some();
    Some(table.get_content(ordinal).get_address().filter(|_| !is_cached)?.get_offset())
}
