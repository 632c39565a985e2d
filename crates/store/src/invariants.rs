//! Checks a store's whole state against its invariants, for tests and the simulator.

use std::collections::BTreeMap;

use surgepage_format::Position;

use crate::catalog::{ActivePage, Catalog, QueueState, list_ordinals};
use crate::location::ImageAddress;
use crate::pages::Pages;
use crate::record::{iter_records, sum_cost_nanos};
use crate::replay::Replay;

/// See [`crate::Store::assert_invariants`].
pub(crate) fn assert_invariants(pages: &Pages, replay: &Replay) {
    let Catalog { table, totals, retired, .. } = &pages.catalog;
    assert!(pages.horizon <= pages.received, "the horizon is past the received position");
    assert!(replay.applied <= pages.received, "the applied position is past the received one");
    let mut image_counts = BTreeMap::<u32, usize>::new();
    let mut claim_image = |address: ImageAddress| {
        for slot in address.get_slots() {
            let count = image_counts.entry(slot).or_default();
            *count += 1;
            assert!(*count == 1 || address.is_compressed(), "image slot {slot} has two owners");
            let max_count = pages.storage.images.slots.count_images(slot);
            assert!(*count <= max_count, "image slot {slot} counts only {max_count} images");
        }
    };
    retired.images.iter().copied().for_each(&mut claim_image);
    let (mut present_count, mut pending_count, mut heap_bytes) = (0, 0, 0);
    for stripe_index in 0..table.get_stripe_count() {
        table.list_inactive_images(stripe_index).for_each(&mut claim_image);
        let ordinals = list_ordinals(stripe_index);
        let pending_pages =
            ordinals.clone().filter(|ordinal| table.get_oldest_pending(*ordinal).is_some());
        let stripe_pending_count = table.get_pending_count(ordinals.start);
        assert_eq!(
            pending_pages.count(),
            usize::from(stripe_pending_count),
            "stripe {stripe_index}"
        );
        pending_count += u64::from(stripe_pending_count);
        for ordinal in ordinals {
            present_count += u64::from(table.is_present(ordinal));
            let Some(page) = table.get_active(ordinal) else { continue };
            assert_eq!(page.ordinal, ordinal, "the entry names another page's state");
            assert_page_invariants(pages, replay, page);
            let addresses =
                page.list_versions().filter_map(|version| version.content.get_address());
            addresses.for_each(&mut claim_image);
            heap_bytes += page.get_heap_bytes() as u64;
        }
    }
    assert_eq!(totals.present_count, present_count, "the total of present pages");
    assert_eq!(totals.pending_count, pending_count, "the total of pending pages");
    assert_eq!(totals.heap_bytes, heap_bytes, "the total of heap bytes");
}

fn assert_page_invariants(pages: &Pages, replay: &Replay, page: &ActivePage) {
    assert!(page.latest.position <= page.newest, "a version is past `newest`: {page:?}");
    assert!(page.newest <= pages.received, "a change is past the received position: {page:?}");
    let positions = page.list_versions().map(|version| version.position);
    assert!(positions.is_sorted(), "the versions are out of order: {page:?}");
    assert!(page.runs.is_sorted_by_key(|run| run.end), "the runs are out of order: {page:?}");
    let records = pages.catalog.get_buffered_records(page);
    assert_eq!(sum_cost_nanos(records), page.buffer_cost_nanos, "the buffer's cost: {page:?}");
    let mut previous_position = page.latest.position;
    for record in iter_records(records) {
        assert!(record.position > previous_position, "a record is out of order: {page:?}");
        assert!(record.position >= page.oldest_pending, "`oldest_pending` is too new: {page:?}");
        previous_position = record.position;
    }
    if page.has_pending_records() {
        let run_end = page.runs.last().map_or(Position(0), |run| run.end);
        assert_eq!(previous_position.max(run_end), page.newest, "a record is missing: {page:?}");
        let is_covered = page.queue_state != QueueState::Unqueued || replay.has_task(page.ordinal);
        assert!(is_covered, "no queue entry or task covers the pending records: {page:?}");
    }
}
