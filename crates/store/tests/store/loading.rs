//! The applied position of a store that loads a shard.

use surgepage_format::{PageId, Position};
use surgepage_protocol::shard::ShardId;

use crate::harness::{Harness, SHARD_COUNT, list_all_shards};

#[test]
fn loading_shard_does_not_hold_the_applied_position_back_and_catches_up_before_it_is_ready() {
    let (mut harness, shard) = (Harness::new(1, 64 << 20), ShardId(0));
    harness.store.drop_shards([shard]);
    harness.append_uniform_records(512, 2000);
    harness.apply_everything();
    let start = harness.log.end;
    harness.store.add_shards([shard]);
    harness.append_uniform_records(512, 2000);
    harness.ingest_frame(usize::MAX);
    harness.run_until_idle(Position::MAX);
    harness.commit();
    assert_eq!(harness.store.get_positions().applied, harness.log.end);
    assert!(harness.store.get_usage().pending_page_count > 0);

    let mut page_ids = harness.list_page_ids();
    page_ids.retain(|page_id| ShardId::for_page(*page_id, SHARD_COUNT) == shard);
    for &page_id in &page_ids {
        let interval = harness.log.get_interval(page_id, start, 0);
        harness.store.install_page(page_id, start, &interval).unwrap();
    }
    harness.store.start_backfill(shard);
    assert!(harness.store.has_deferred_records());
    harness.run_until_idle(Position(0));
    assert_eq!(harness.store.get_usage().pending_page_count, 0);
    harness.store.finish_loading(shard, start);
    for page_id in page_ids {
        assert_eq!(harness.read_page(page_id, harness.log.end), Ok(()));
    }
}

#[test]
fn emptied_store_keeps_no_file_size_of_its_previous_log() {
    let mut harness = Harness::new(1, 64 << 20);
    let page_id = PageId::new(1, 399);
    harness.append_insert(page_id);
    let position = harness.log.end;
    harness.append_insert(page_id);
    harness.apply_everything();
    harness.store.drop_shards(list_all_shards());
    harness.store.skip_to_position(harness.log.end + 1000, Position(0));
    harness.store.add_shards(list_all_shards());
    list_all_shards().for_each(|shard| harness.store.finish_loading(shard, Position(0)));
    harness.commit();
    harness.restart(true);
    assert_eq!(harness.store.get_file_size(page_id.file, position, list_all_shards()), Ok(0));
}

#[test]
fn prioritized_shard_catches_up_although_other_pages_are_always_due() {
    let (mut harness, shard) = (Harness::new(2, 64 << 20), ShardId(0));
    harness.store.drop_shards([shard]);
    harness.store.add_shards([shard]);
    harness.append_uniform_records(512, 2000);
    harness.ingest_frame(usize::MAX);
    harness.run_until_idle(Position::MAX);
    harness.commit();
    harness.store.start_backfill(shard);
    while harness.store.run_maintenance_step() {}
    let mut blocks = (1000..).step_by(32);
    for has_priority in [false, true] {
        harness.store.update_policy(|policy| policy.prioritizes_deferred_records = has_priority);
        for _ in 0..100 {
            let pending_count = harness.store.get_usage().pending_page_count as usize;
            for block in blocks.by_ref().take(2000_usize.saturating_sub(pending_count)) {
                harness.append_insert(PageId::new(1, block));
            }
            harness.ingest_frame(usize::MAX);
            for _ in 0..20 {
                harness.store.run_oldest_step(Position::MAX);
                while harness.complete_request() {}
            }
        }
        assert_eq!(harness.store.has_deferred_records(), !has_priority);
    }
    harness.store.finish_loading(shard, Position(0));
    for page_id in harness.list_page_ids() {
        assert_eq!(harness.read_page(page_id, harness.log.end), Ok(()));
    }
}
