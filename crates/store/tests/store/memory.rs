//! The store's memory after a backlog, under a caller's cap, and with long chains.

use surgepage_format::native::{Operation, RECORD_HEADER_BYTES, encode_record};
use surgepage_format::{MAX_POSITION_BYTES, PAGE_SIZE, PageId, Position, RECORD_OVERHEAD_BYTES};
use surgepage_protocol::records::{RecordsFrame, RecordsHeader, encode_record_entry};
use surgepage_store::ReadKind;

use crate::harness::Harness;

#[test]
fn pinned_memory_falls_after_a_backlog_on_many_pages() {
    const PAGE_COUNT: u32 = 12_000;
    let mut harness = Harness::new(21, 2 << 20);
    for block in 0..PAGE_COUNT {
        harness.log.append_record(PageId::new(1, block), Operation::Delete { key: 0 });
    }
    harness.ingest_frame(usize::MAX);
    let peak_bytes = harness.store.get_usage().pinned_memory_bytes;
    harness.apply_everything();
    harness.horizon = harness.log.end;
    // These pages stay active, so compaction has to move them.
    let page_ids = (0..PAGE_COUNT).step_by(100).map(|block| PageId::new(1, block));
    page_ids.clone().for_each(|page_id| harness.append_insert(page_id));
    harness.ingest_frame(usize::MAX);
    harness.run_until_idle(Position(0));
    let usage = harness.store.get_usage();
    assert_eq!(usage.active_page_count, 120);
    assert!(usage.pinned_memory_bytes < peak_bytes / 2, "{usage:?} after {peak_bytes}");
    (0..PAGE_COUNT).step_by(3).for_each(|block| harness.append_insert(PageId::new(1, block)));
    harness.ingest_frame(usize::MAX);
    page_ids.for_each(|page_id| assert_eq!(harness.read_page(page_id, harness.log.end), Ok(())));
}

#[test]
fn cache_shrinks_to_the_callers_cap() {
    let mut harness = Harness::new(22, 64 << 20);
    (0..1000).for_each(|block| harness.append_insert(PageId::new(1, block)));
    harness.apply_everything();
    let [uncapped_bytes, capped_bytes] = [u64::MAX, 1 << 20].map(|max_bytes| {
        harness.store.update_policy(|policy| policy.max_evictable_bytes = max_bytes);
        for page_id in harness.list_page_ids() {
            assert_eq!(harness.read_page(page_id, harness.log.end), Ok(()));
        }
        harness.store.get_usage().evictable_bytes
    });
    assert!(uncapped_bytes > 7 << 20 && capped_bytes <= 1 << 20);
}

#[test]
fn prefaulted_page_table_keeps_its_pages_and_frees_its_spare_memory_under_a_cap() {
    let mut harness = Harness::new(28, 192 << 20);
    (0..17_000).for_each(|block| harness.append_insert(PageId::new(1, block)));
    harness.ingest_frame(usize::MAX);
    harness.run_until_idle(Position(0));
    let initial_bytes = harness.store.get_usage().pinned_memory_bytes;
    while harness.store.prefault_region() {}
    let spare_bytes = harness.store.get_usage().pinned_memory_bytes - initial_bytes;
    assert!((16 << 20..22 << 20).contains(&spare_bytes), "{spare_bytes}");
    harness.store.update_policy(|policy| policy.max_evictable_bytes = 32 << 20);
    harness.run_until_idle(Position(0));
    assert!(!harness.store.prefault_region());
    assert_eq!(harness.store.get_usage().pinned_memory_bytes, initial_bytes);
    harness.store.assert_invariants();
    for page_id in harness.list_page_ids() {
        assert_eq!(harness.read_page(page_id, harness.log.end), Ok(()));
    }
}

#[test]
fn concurrent_reads_of_long_chains_gather_bounded_memory() {
    const READ_COUNT: u64 = 240;
    let mut harness = Harness::new(23, 64 << 20);
    let page_id = PageId::new(1, 0);
    harness.store.update_policy(|policy| policy.chain_limit = None);
    (0..30_000).for_each(|key| harness.log.append_record(page_id, Operation::Delete { key }));
    harness.apply_everything();
    for index in 1..=READ_COUNT {
        let position = Position(harness.log.end.0 * index / READ_COUNT);
        harness.start_read(page_id, position, ReadKind::Client);
    }
    let mut peak_bytes = 0;
    while harness.complete_request() || harness.run_read_step() {
        peak_bytes = peak_bytes.max(harness.store.get_usage().gathered_read_bytes);
    }
    assert_eq!(harness.replies.checked_count as u64, READ_COUNT);
    assert!((1 << 20..3 << 20).contains(&peak_bytes), "{peak_bytes}");
}

#[test]
fn one_slow_write_does_not_take_memory_past_its_limit() {
    const LIMIT_BYTES: u64 = 4 << 20;
    let mut harness = Harness::new(24, LIMIT_BYTES);
    harness.store.update_policy(|policy| policy.chain_limit = None);
    (0..60_000).for_each(|index| harness.append_insert(PageId::new(1, index % 1000)));
    harness.ingest_frame(2000);
    let slow_write = harness.store.poll_io().unwrap();
    while harness.store.get_positions().received < harness.log.end {
        assert!(harness.store.can_ingest());
        harness.ingest_frame(500);
        harness.run_until_idle(Position(0));
        assert!(harness.store.get_usage().evictable_bytes < LIMIT_BYTES);
    }
    harness.store.complete_io(slow_write.tag, slow_write.buffer, true);
}

#[test]
fn a_stalled_disk_stops_ingest_until_it_continues() {
    let mut harness = Harness::new(26, 64 << 20);
    harness.append_uniform_records(1000, 100_000);
    while harness.store.can_ingest() {
        harness.ingest_frame(500);
        assert!(harness.store.get_positions().received < harness.log.end);
    }
    harness.run_until_idle(Position(0));
    assert!(harness.store.can_ingest());
}

#[test]
fn replayed_records_leave_memory_although_older_ones_are_pending() {
    let mut harness = Harness::new(27, 64 << 20);
    for block in 1..200 {
        harness.append_insert(PageId::new(1, block));
        harness.append_uniform_records(1, 300);
        harness.ingest_frame(usize::MAX);
        harness.run_until_idle(Position(0));
    }
    assert!(harness.store.get_usage().pending_page_count >= 199);
    assert!(harness.store.get_usage().record_memory_bytes < harness.log.end.0 / 50);
}

#[test]
fn image_is_cached_only_if_its_page_changes_before_it_is_written() {
    let mut harness = Harness::new(25, 64 << 20);
    for block in 0..100 {
        let page_id = PageId::new(1, block);
        harness.log.append_record(page_id, Operation::Image(&[1; PAGE_SIZE]));
        if block < 60 {
            harness.append_insert(page_id);
        }
    }
    harness.ingest_frame(usize::MAX);
    harness.commit();
    harness.apply_everything();
    assert_eq!(harness.store.get_counters().images_read, 0);
    for page_id in harness.list_page_ids() {
        assert_eq!(harness.read_page(page_id, harness.log.end), Ok(()));
    }
    assert_eq!(harness.store.get_counters().images_read, 40);
}

#[test]
fn pending_records_stop_ingest_at_the_memory_limit_until_they_are_evicted() {
    const LIMIT_BYTES: u64 = 4 << 20;
    let mut harness = Harness::new(28, LIMIT_BYTES);
    harness.append_uniform_records(1000, 60_000);
    while harness.store.can_ingest() {
        harness.ingest_frame(500);
        while harness.complete_request() {}
        assert!(harness.store.get_usage().record_memory_bytes < LIMIT_BYTES);
    }
    harness.run_until_idle(Position(0));
    assert!(harness.store.can_ingest());
}

#[test]
fn largest_position_stays_within_the_smallest_memory_limit() {
    // The store's share of the smallest `memory_limit`.
    const LIMIT_BYTES: u64 = 15 << 20;
    let mut harness = Harness::new(31, LIMIT_BYTES);
    let mut record = Vec::new();
    let operation = Operation::Write { offset: 0, data: &[1; 2000] };
    encode_record(&mut record, PageId::new(1, 0), operation).unwrap();
    let payload = &record[RECORD_HEADER_BYTES..];
    let page_count = (MAX_POSITION_BYTES / (payload.len() + RECORD_OVERHEAD_BYTES)) as u32;
    // A frame cannot end inside a position, so each frame is one position.
    for file in 1..8 {
        harness.run_until_idle(Position(0));
        assert!(harness.store.can_ingest());
        let (start, mut entries) = (harness.store.get_positions().received, Vec::new());
        for block in 0..page_count {
            encode_record_entry(&mut entries, PageId::new(file, block), start + 1, &[payload]);
        }
        let shard_set_digest = harness.store.list_shards().compute_digest();
        let header =
            RecordsHeader { start, end: start + 1, shard_set_digest, ..Default::default() };
        harness.store.ingest(&RecordsFrame { header, entries: &entries }).unwrap();
        let usage = harness.store.get_usage();
        assert!(usage.record_memory_bytes < LIMIT_BYTES, "{usage:?}");
    }
}

#[test]
fn one_page_file_needs_under_170_bytes_of_index_even_after_a_restart() {
    const FILE_COUNT: u32 = 5000;
    let mut harness = Harness::new(29, 64 << 20);
    let page_ids = (0..FILE_COUNT).map(|index| PageId::new(index.into(), index % 40));
    page_ids.clone().for_each(|page_id| harness.append_insert(page_id));
    harness.apply_everything();
    for _ in 0..2 {
        for page_id in page_ids.clone() {
            let absent_page_id = PageId { block: page_id.block + 1, ..page_id };
            assert_eq!(harness.read_page(page_id, harness.log.end), Ok(()));
            assert_eq!(harness.read_page(absent_page_id, harness.log.end), Ok(()));
        }
        let usage = harness.store.get_usage();
        assert!(usage.index_bytes < 170 * u64::from(FILE_COUNT), "{usage:?}");
        harness.restart(true);
    }
}

#[test]
fn new_file_reuses_the_index_of_a_dropped_one_after_small_files_took_its_stripes() {
    const PAGE_COUNT: u32 = 3200;
    let mut harness = Harness::new(30, 64 << 20);
    (0..PAGE_COUNT).for_each(|block| harness.append_insert(PageId::new(1, block)));
    harness.apply_everything();
    let initial_bytes = harness.store.get_usage().index_bytes;
    harness.log.append_record(PageId::new(1, 0), Operation::Truncate);
    harness.horizon = harness.log.end;
    harness.apply_everything();
    (100..200).for_each(|file| harness.append_insert(PageId::new(file, 0)));
    (0..PAGE_COUNT).for_each(|block| harness.append_insert(PageId::new(2, block)));
    harness.apply_everything();
    let usage = harness.store.get_usage();
    assert!(usage.index_bytes < initial_bytes * 3 / 2, "{usage:?} after {initial_bytes}");
    for page_id in harness.list_page_ids() {
        assert_eq!(harness.read_page(page_id, harness.log.end), Ok(()));
    }
}

#[test]
fn holes_between_record_buffers_pause_ingest_until_they_are_compacted() {
    let mut harness = Harness::new(27, 32 << 20);
    let max_bytes = harness.store.get_usage().max_record_memory_bytes;
    // The buffers grow together, so each size class is left with holes only.
    for block in (0..500).cycle() {
        if !harness.store.can_ingest() {
            break;
        }
        harness.log.append_synthetic_record(PageId::new(1, block), 1000, 0);
        harness.ingest_frame(usize::MAX);
        while harness.complete_request() {}
    }
    let byte_count = harness.store.get_usage().evictable_bytes;
    assert!(byte_count <= max_bytes + (1 << 20), "{byte_count} bytes exceed {max_bytes}");
    harness.run_until_idle(Position(0));
    assert!(harness.store.can_ingest());
}

#[test]
fn restart_stays_within_the_limit_if_the_journal_changes_many_pages_twice() {
    const LIMIT_BYTES: u64 = 1 << 20;
    let mut harness = Harness::new(31, LIMIT_BYTES);
    harness.store.update_policy(|policy| policy.allows_compaction = false);
    for first_block in (0..20_000).step_by(1000).cycle().take(40) {
        for block in first_block..first_block + 1000 {
            harness.log.append_record(PageId::new(1, block), Operation::Delete { key: 0 });
        }
        harness.horizon = harness.log.end;
        harness.apply_everything();
    }
    harness.restart(true);
    // The table of active pages keeps its largest size until maintenance runs.
    let usage = harness.store.get_usage();
    assert!(usage.pinned_memory_bytes < 2 * LIMIT_BYTES, "{usage:?}");
    for page_id in harness.list_page_ids().into_iter().step_by(7) {
        assert_eq!(harness.read_page(page_id, harness.log.end), Ok(()));
    }
}
