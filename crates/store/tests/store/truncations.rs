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
        let (page_id, mut record) = (PageId { file: FILE, block }, Vec::new());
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
