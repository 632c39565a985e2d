//! Page lists whose parts come from different stores, or from different loads of a shard.

use std::collections::BTreeSet;

use surgepage_format::PageId;
use surgepage_protocol::shard::ShardId;

use crate::harness::{Harness, SHARD_COUNT};

const SHARD: ShardId = ShardId(0);

fn create_store(files: impl Iterator<Item = u128>) -> Harness {
    let mut harness = Harness::new(1, 64 << 20);
    files.for_each(|file| harness.append_insert(PageId::new(file, 0)));
    harness.apply_everything();
    harness
}

fn list_pages_from(harness: &Harness, mut next_cursor: Option<u32>) -> BTreeSet<PageId> {
    let mut page_ids = BTreeSet::new();
    while let Some(cursor) = next_cursor {
        let list = harness.store.list_stripes(SHARD, cursor, 10);
        page_ids.extend(list.iter_pages());
        next_cursor = list.next_cursor;
    }
    page_ids
}

fn count_expected_pages(harness: &Harness) -> usize {
    let page_ids = harness.list_page_ids().into_iter();
    page_ids.filter(|page_id| ShardId::for_page(*page_id, SHARD_COUNT) == SHARD).count()
}

#[test]
fn cursor_continues_the_list_on_a_store_with_other_stripe_indexes() {
    let (first, second) = (create_store(0..400), create_store((0..400).rev()));
    let first_part = first.store.list_stripes(SHARD, 0, 30);
    let mut page_ids = list_pages_from(&second, first_part.next_cursor);
    page_ids.extend(first_part.iter_pages());
    assert_eq!(page_ids.len(), count_expected_pages(&first));
}

#[test]
fn stripe_index_from_an_earlier_release_restarts_the_list() {
    let harness = create_store(0..400);
    assert_eq!(list_pages_from(&harness, Some(300)).len(), count_expected_pages(&harness));
}
