//! The time and the memory of very many truncations.

use std::time::{Duration, Instant};

use surgepage_format::native::{Operation, RECORD_HEADER_BYTES, encode_record};
use surgepage_format::{FileId, PageId, Position, Truncation};
use surgepage_protocol::records::{
    RecordsFrame, RecordsHeader, encode_record_entry, encode_truncation_entry,
};

use crate::harness::{Harness, list_all_shards};

const FILE: FileId = FileId(1);

/// Linear work takes about a second, and quadratic work over ten minutes.
const TIMEOUT: Duration = Duration::from_secs(60);

/// Feeds a store without the model, whose truncations visit every page.
struct Driver {
    harness: Harness,
    deadline: Instant,
}

impl Driver {
    fn new() -> Self {
        Self { harness: Harness::new(1, 1 << 30), deadline: Instant::now() + TIMEOUT }
    }

    fn ingest_entry(&mut self, encode: impl FnOnce(&mut Vec<u8>, Position)) {
        let (store, mut entries) = (&mut self.harness.store, Vec::new());
        let (start, shard_set_digest) =
            (store.get_positions().received, store.list_shards().compute_digest());
        let header =
            RecordsHeader { start, end: start + 25, shard_set_digest, ..Default::default() };
        encode(&mut entries, header.end);
        store.ingest(&RecordsFrame { header, entries: &entries }).unwrap();
        assert!(
            Instant::now() < self.deadline,
            "indexing is at position {start} after {TIMEOUT:?}"
        );
    }

    fn write_block(&mut self, block: u32) {
        self.write_page(PageId { file: FILE, block });
    }

    fn write_page(&mut self, page_id: PageId) {
        let mut record = Vec::new();
        encode_record(&mut record, page_id, Operation::InsertOrSplit { key: 1, value: &[] })
            .unwrap();
        self.ingest_entry(|entries, position| {
            encode_record_entry(entries, page_id, position, &[&record[RECORD_HEADER_BYTES..]])
        });
    }

    fn truncate_file(&mut self, block_count: u32) {
        let truncation = Truncation { first_file: FILE, last_file: FILE, block_count };
        self.ingest_entry(|entries, position| {
            encode_truncation_entry(entries, position, truncation)
        });
    }

    fn assert_remaining_pages(&mut self, expected_count: u64) {
        while self.harness.store.run_maintenance_step() | self.harness.complete_request() {
            assert!(Instant::now() < self.deadline, "maintenance still runs after {TIMEOUT:?}");
        }
        let store = &self.harness.store;
        assert_eq!(store.get_usage().stored_page_count, expected_count);
        let size = store.get_file_size(FILE, store.get_positions().received, list_all_shards());
        assert_eq!(size, Ok(expected_count));
    }
}

#[test]
fn repeated_truncations_that_keep_a_page_take_linear_time() {
    let mut driver = Driver::new();
    driver.write_block(0);
    for _ in 0..400_000 {
        driver.write_block(1);
        driver.truncate_file(1);
    }
    driver.assert_remaining_pages(1);
}

#[test]
fn shrinking_a_file_block_by_block_takes_linear_time() {
    let mut driver = Driver::new();
    (0..200_000).for_each(|block| driver.write_block(block));
    (5..200_000).rev().for_each(|block_count| driver.truncate_file(block_count));
    driver.assert_remaining_pages(5);
}

#[test]
fn truncations_without_effect_count_as_memory_until_the_horizon_passes() {
    let mut driver = Driver::new();
    let initial_usage = driver.harness.store.compute_memory_usage();
    (0..200_000).for_each(|_| driver.truncate_file(1));
    let store = &mut driver.harness.store;
    assert!(store.compute_memory_usage() > initial_usage + 0.01);
    store.advance_horizon(Position::MAX);
    assert!(store.compute_memory_usage() < initial_usage + 0.001);
}

#[test]
fn dropping_a_large_file_stays_within_the_memory_limit() {
    const MEMORY_LIMIT_BYTES: u64 = 1 << 20;
    let mut harness = Harness::new(2, MEMORY_LIMIT_BYTES);
    for first_block in (0..20_000).step_by(1000) {
        (first_block..first_block + 1000)
            .for_each(|block| harness.append_insert(PageId::new(1, block)));
        harness.horizon = harness.log.end;
        harness.apply_everything();
    }
    harness.log.append_record(PageId::new(1, 0), Operation::Truncate);
    for horizon in [harness.horizon, harness.log.end] {
        harness.horizon = horizon;
        harness.ingest_frame(usize::MAX);
        while harness.store.run_maintenance_step() | harness.complete_request() {
            let usage = harness.store.get_usage();
            assert!(usage.pinned_memory_bytes < MEMORY_LIMIT_BYTES, "{usage:?}");
        }
        harness.commit();
        harness.restart(true);
        // The table of active pages keeps its largest size until maintenance runs.
        let usage = harness.store.get_usage();
        assert!(usage.pinned_memory_bytes < 2 * MEMORY_LIMIT_BYTES, "after a restart: {usage:?}");
        for position in [horizon, harness.log.end] {
            assert_eq!(harness.read_page(PageId::new(1, 77), position), Ok(()));
        }
    }
    let usage = harness.store.get_usage();
    assert_eq!((usage.stored_page_count, usage.active_page_count), (0, 0));
}

#[test]
fn range_drop_finishes_between_steady_truncations() {
    const DROPPED_FILE_COUNT: u128 = 1000;
    let mut driver = Driver::new();
    let (first_file, last_file) = (FileId(10), FileId(9 + DROPPED_FILE_COUNT));
    (first_file.0..=last_file.0).for_each(|file| driver.write_page(PageId::new(file, 0)));
    let range_drop = Truncation { first_file, last_file, block_count: 0 };
    driver.ingest_entry(|entries, position| encode_truncation_entry(entries, position, range_drop));
    // Every step of maintenance finds a new truncation.
    for _ in 0..2 * DROPPED_FILE_COUNT {
        driver.write_block(0);
        driver.truncate_file(0);
        driver.harness.store.run_maintenance_step();
        while driver.harness.complete_request() {}
    }
    let page_count = driver.harness.store.get_usage().stored_page_count;
    assert!(page_count <= 1, "{page_count} pages remain");
}

/// Writes and drops `file_count` files of one page, and lets their history expire.
fn write_and_drop_files(harness: &mut Harness, file_count: u128) {
    let page_ids = (0..file_count).map(|index| PageId::new(1 << 64 | index, 0));
    page_ids.clone().for_each(|page_id| harness.append_insert(page_id));
    page_ids.for_each(|page_id| harness.log.append_record(page_id, Operation::Truncate));
    harness.apply_everything();
    harness.horizon = harness.log.end;
    harness.apply_everything();
}

#[test]
fn dropped_files_leave_under_40_bytes_of_index_each() {
    let mut harness = Harness::new(3, 64 << 20);
    let kept_page_ids = (0..100).map(|index| PageId::new(index / 2, index as u32 % 2));
    write_and_drop_files(&mut harness, 5000);
    kept_page_ids.clone().for_each(|page_id| harness.append_insert(page_id));
    write_and_drop_files(&mut harness, 5000);
    let usage = harness.store.get_usage();
    assert!(usage.index_bytes < 40 * 5000, "{usage:?}");
    kept_page_ids
        .for_each(|page_id| assert_eq!(harness.read_page(page_id, harness.log.end), Ok(())));
}

#[test]
fn dropping_a_few_files_lowers_a_high_memory_usage() {
    let (mut harness, mut files) = (Harness::new(4, 2 << 20), 0..);
    while harness.store.compute_memory_usage() < 0.9 {
        files.by_ref().take(100).for_each(|file| harness.append_insert(PageId::new(file, 0)));
        harness.horizon = harness.log.end;
        harness.apply_everything();
    }
    for first_file in (0..300).step_by(100) {
        let initial_usage = harness.store.compute_memory_usage();
        for file in first_file..first_file + 100 {
            harness.log.append_record(PageId::new(file, 0), Operation::Truncate);
        }
        harness.horizon = harness.log.end;
        harness.apply_everything();
        let usage = harness.store.compute_memory_usage();
        assert!(usage < initial_usage - 0.005, "the usage went from {initial_usage} to {usage}");
    }
}

#[test]
fn truncation_frees_the_page_table() {
    let mut harness = Harness::new(5, 64 << 20);
    for block in 0..20_000 {
        harness.log.append_record(PageId::new(1, block), Operation::Delete { key: 0 });
    }
    harness.apply_everything();
    harness.log.append_record(PageId::new(1, 0), Operation::Truncate);
    harness.horizon = harness.log.end;
    harness.apply_everything();
    let usage = harness.store.get_usage();
    assert!(usage.stored_page_count == 0 && usage.index_bytes < 20_000, "{usage:?}");
}
