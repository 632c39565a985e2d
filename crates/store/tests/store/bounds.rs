//! What a read, history, a restart and a truncation may cost.

use surgepage_format::native::Operation;
use surgepage_format::{FileId, PAGE_SIZE, PageId, Position};
use surgepage_store::{IoKind, StoreFile};

use crate::harness::{Harness, list_all_shards};

/// Creates a store with `page_count` settled pages.
fn create_loaded_harness(seed: u64, memory_limit_bytes: u64, page_count: u32) -> Harness {
    let mut harness = Harness::new(seed, memory_limit_bytes);
    (0..page_count).for_each(|block| harness.append_insert(PageId::new(1, block)));
    harness.horizon = harness.log.end;
    harness.apply_everything();
    harness.restart(false);
    harness
}

/// Ingests `record_count` records, and replays those that are `lag_bytes` old.
fn run_round(harness: &mut Harness, page_count: u32, record_count: usize, lag_bytes: u64) {
    harness.append_uniform_records(page_count, record_count);
    harness.ingest_frame(usize::MAX);
    harness.store.start_commit();
    harness.run_until_idle(Position(harness.log.end.0.saturating_sub(lag_bytes)));
}

#[test]
fn a_backlog_larger_than_memory_costs_a_read_two_runs_beside_its_image() {
    let mut harness = create_loaded_harness(2, 4 << 20, 4000);
    (0..1000).for_each(|_| run_round(&mut harness, 4000, 100, u64::MAX));
    assert!(harness.store.get_usage().record_memory_bytes < harness.log.end.0 / 4);
    let page_ids = harness.list_page_ids().into_iter();
    let read_counts = page_ids.map(|page_id| harness.count_disk_reads(page_id, harness.log.end));
    assert_eq!(read_counts.max(), Some(3));
}

#[test]
fn backlog_samples_count_the_pages_that_replay_must_start() {
    // With 30,000 records nearly every stripe is dense, and is due with its first record.
    for record_count in [2000, 30_000] {
        // The median of 32 samples has a standard deviation of about a sixth, so only its sum has a bound.
        let (page_sum, estimate_sum) = (0..8)
            .map(|seed| measure_backlog_median(seed, record_count, 32))
            .fold((0, 0), |sums, counts| (sums.0 + counts.0, sums.1 + counts.1));
        assert!(page_sum.abs_diff(estimate_sum) < page_sum / 6, "{page_sum} {estimate_sum}");
        // Errors of opposite signs cancel in that sum.
        for seed in 0..8 {
            let (page_count, estimate) = measure_backlog_median(seed, record_count, 512);
            assert!(page_count.abs_diff(estimate) < page_count / 6, "{page_count} {estimate}");
        }
    }
}

/// Returns how many pages replay starts up to the median sample, and that sample's estimate.
fn measure_backlog_median(seed: u64, record_count: usize, sample_count: usize) -> (u64, u64) {
    let mut harness = create_loaded_harness(seed, 64 << 20, 8000);
    run_round(&mut harness, 8000, record_count, u64::MAX);
    let earlier_count = harness.store.get_counters().oldest_replays;
    let (position, estimate) = harness.store.sample_backlog(sample_count)[sample_count / 2 - 1];
    harness.run_until_idle(position);
    (harness.store.get_counters().oldest_replays - earlier_count, estimate)
}

#[test]
fn a_read_of_history_larger_than_memory_needs_one_round_trip() {
    let mut harness = Harness::new(9, 4 << 20);
    (1..=300).for_each(|round| run_round(&mut harness, round, 300, 500_000));
    harness.apply_everything();
    for page_id in harness.list_page_ids() {
        let position = Position(harness.random.u64(..harness.log.end.0));
        assert!(harness.count_disk_reads(page_id, position) <= 9);
    }
    assert!(harness.store.get_counters().client_runs_read > 100);
}

#[test]
fn history_costs_its_log_and_one_image_for_each_page() {
    const PAGE_COUNT: u32 = 6000;
    let mut harness = create_loaded_harness(13, 16 << 20, PAGE_COUNT);
    harness.store.update_policy(|policy| policy.spare_slot_fraction = 0.0);
    (0..200).for_each(|_| run_round(&mut harness, PAGE_COUNT, 1000, 4_000_000));
    assert!(harness.store.get_counters().images_written > 4 * u64::from(PAGE_COUNT));
    let max_bytes = 2 * u64::from(PAGE_COUNT) * PAGE_SIZE as u64 + 2 * harness.log.end.0;
    let usage = harness.store.get_usage();
    assert!(usage.disk_bytes - usage.reusable_disk_bytes < max_bytes, "{usage:?}");
}

/// Returns the disk reads and the images of oldest-first replay, and checks every page.
fn replay_uniform_records(replays_neighbors: bool, max_neighbor_position: Position) -> (u64, u64) {
    const PAGE_COUNT: u32 = 8000;
    let mut harness = create_loaded_harness(19, 8 << 20, PAGE_COUNT);
    harness.store.update_policy(|policy| {
        policy.replays_neighbors = replays_neighbors;
        policy.max_neighbor_position = max_neighbor_position;
    });
    (0..400).for_each(|_| run_round(&mut harness, PAGE_COUNT, 50, 400_000));
    let counts = (harness.read_request_count, harness.store.get_counters().images_written);
    harness.apply_everything();
    harness.restart(true);
    for page_id in harness.list_page_ids() {
        harness.read_page(page_id, harness.log.end).unwrap();
    }
    counts
}

#[test]
fn neighbor_replay_trades_a_few_images_for_many_disk_reads() {
    let (plain_reads, plain_images) = replay_uniform_records(false, Position::MAX);
    let (reads, images) = replay_uniform_records(true, Position::MAX);
    assert!(4 * reads < 3 * plain_reads, "{reads} reads instead of {plain_reads}");
    assert!(10 * images < 11 * plain_images, "{images} images instead of {plain_images}");
    let (reads, _) = replay_uniform_records(true, Position(0));
    assert!(50 * reads.abs_diff(plain_reads) < plain_reads, "{reads} reads, not {plain_reads}");
}

/// Returns the images for each write, and the free bytes in the files for each log byte.
fn replay_skewed_records(has_lease: bool) -> (f64, f64) {
    const PAGE_COUNT: u32 = 20_000;
    let mut harness = create_loaded_harness(17, 64 << 20, PAGE_COUNT);
    harness.store.update_policy(|policy| policy.spare_slot_fraction = 1.0);
    let (start, mut write_count) = (harness.log.end, 0);
    for _ in 0..100 {
        if !has_lease {
            harness.horizon = Position(harness.log.end.0.saturating_sub(500_000));
        }
        for _ in 0..1500 {
            let rank = f64::from(PAGE_COUNT).powf(harness.random.f64()) as u32;
            harness.append_insert(PageId::new(1, rank * 7919 % PAGE_COUNT));
        }
        harness.ingest_frame(usize::MAX);
        harness.store.start_commit();
        let Harness { store, disk, log, .. } = &mut harness;
        let mut has_worked = true;
        while has_worked {
            has_worked = store.run_maintenance_step()
                | store.run_urgent_step()
                | store.run_oldest_step(Position(log.end.0.saturating_sub(3_000_000)));
            while let Some(mut request) = store.poll_io() {
                write_count +=
                    u64::from((request.kind, request.file) == (IoKind::Write, StoreFile::Images));
                disk.execute_request(&mut request);
                store.complete_io(request.tag, request.buffer, true);
                has_worked = true;
            }
        }
    }
    let log_bytes = harness.log.end.bytes_since(start);
    (
        harness.store.get_counters().images_written as f64 / write_count as f64,
        harness.store.get_usage().reusable_disk_bytes as f64 / log_bytes as f64,
    )
}

#[test]
fn skewed_replay_writes_long_runs_and_a_lease_caps_the_spare_slots() {
    let (images_per_write, free_bytes_per_log_byte) = replay_skewed_records(false);
    assert!(images_per_write > 6.0, "{images_per_write} images for each write");
    assert!(free_bytes_per_log_byte > 2.0, "{free_bytes_per_log_byte} without a lease");
    let (_, free_bytes_per_log_byte) = replay_skewed_records(true);
    assert!(free_bytes_per_log_byte < 1.0, "{free_bytes_per_log_byte} under a lease");
}

#[test]
fn a_read_among_large_old_records_loads_at_most_128_kib() {
    let mut harness = Harness::new(14, 64 << 20);
    for index in 0..2000 {
        let operation = Operation::Write { offset: 100, data: &[index as u8; 6000] };
        harness.log.append_record(PageId::new(1, index % 10), operation);
        harness.ingest_frame(usize::MAX);
        harness.run_until_idle(Position(0));
    }
    harness.commit();
    for index in 0..100 {
        let earlier_bytes = harness.store.get_counters().disk_read_bytes;
        let position = Position(harness.random.u64(..harness.log.end.0));
        harness.count_disk_reads(PageId::new(1, index % 10), position);
        assert!(harness.store.get_counters().disk_read_bytes - earlier_bytes <= 128 << 10);
    }
}

#[test]
fn a_restart_does_not_read_the_whole_backlog() {
    let mut harness = create_loaded_harness(15, 2 << 20, 1500);
    for _ in 0..150 {
        harness.horizon = harness.log.end;
        run_round(&mut harness, 1500, 1000, u64::MAX);
    }
    harness.restart(true);
    assert!(harness.store.get_usage().journal_bytes < harness.log.end.0 / 4);
    for page_id in harness.list_page_ids() {
        assert!(harness.count_disk_reads(page_id, harness.log.end) <= 5);
    }
}

#[test]
fn a_dense_backlog_is_replayed_in_large_transfers() {
    let mut harness = create_loaded_harness(16, 64 << 20, 3200);
    run_round(&mut harness, 3200, 20_000, u64::MAX);
    let mut read_count = 0;
    while harness.store.get_usage().pending_page_count > 0 {
        harness.store.run_oldest_step(Position::MAX);
        while let Some(mut request) = harness.store.poll_io() {
            read_count += u32::from(request.kind == IoKind::Read);
            harness.disk.execute_request(&mut request);
            harness.store.complete_io(request.tag, request.buffer, true);
        }
    }
    assert!((200..400).contains(&read_count), "{read_count}");
}

#[test]
fn a_drop_takes_effect_at_once_and_removes_its_pages_in_steps() {
    const PAGE_COUNT: u32 = 5000;
    let mut harness = create_loaded_harness(17, 64 << 20, PAGE_COUNT);
    let old_end = harness.log.end;
    (0..1000).for_each(|_| harness.log.append_record(PageId::new(1, 0), Operation::Truncate));
    harness.append_insert(PageId::new(1, 7));
    harness.ingest_frame(usize::MAX);
    harness.commit();
    harness.restart(true);
    assert_eq!(harness.store.get_usage().stored_page_count, u64::from(PAGE_COUNT));
    assert_eq!(harness.store.get_file_size(FileId(1), harness.log.end, list_all_shards()), Ok(8));
    for (block, position) in [(7, harness.log.end), (8, harness.log.end), (9, old_end)] {
        harness.count_disk_reads(PageId::new(1, block), position);
    }
    harness.store.advance_horizon(harness.log.end);
    let mut page_count = harness.store.get_usage().stored_page_count;
    while harness.store.run_maintenance_step() | harness.complete_request() {
        let earlier_count =
            std::mem::replace(&mut page_count, harness.store.get_usage().stored_page_count);
        assert!(earlier_count - page_count <= 128);
    }
    assert_eq!((page_count, harness.store.get_usage().active_page_count), (1, 1));
}

#[test]
fn runs_outlast_the_horizon_by_at_most_one_history() {
    const HISTORY_BYTES: u64 = 2_000_000;
    let mut harness = create_loaded_harness(18, 64 << 20, 4000);
    for _ in 0..250 {
        harness.horizon = Position(harness.log.end.0.saturating_sub(HISTORY_BYTES));
        run_round(&mut harness, 4000, 1000, HISTORY_BYTES / 5);
    }
    let file_bytes = harness.disk.get_file_bytes(StoreFile::Runs);
    assert!(file_bytes < 3 * HISTORY_BYTES, "{file_bytes}");
}

#[test]
fn old_positions_of_a_chain_that_was_truncated_before_its_replay_stay_cheap() {
    const RECORD_COUNT: u64 = 50_000;
    let (mut harness, page_id) = (Harness::new(1, 64 << 20), PageId::new(1, 0));
    (0..RECORD_COUNT).for_each(|_| harness.append_insert(page_id));
    let position = harness.log.end;
    harness.log.append_record(page_id, Operation::Truncate);
    harness.apply_everything();
    // The first read may replay the chain.
    assert_eq!(harness.read_page(page_id, position), Ok(()));
    let earlier_nanos = harness.store.get_counters().read_cost_nanos;
    assert_eq!(harness.read_page(page_id, Position(position.0 / 2)), Ok(()));
    let cost_nanos = harness.store.get_counters().read_cost_nanos - earlier_nanos;
    // The bound is twice the chain limit of 250 us.
    assert!(cost_nanos <= 500_000, "the read has cost {cost_nanos} ns");
    harness.commit();
    harness.restart(true);
    for _ in 0..50 {
        let (position, earlier_nanos) = (
            Position(harness.random.u64(..position.0)),
            harness.store.get_counters().read_cost_nanos,
        );
        assert_eq!(harness.read_page(page_id, position), Ok(()));
        let cost_nanos = harness.store.get_counters().read_cost_nanos - earlier_nanos;
        assert!(cost_nanos <= 500_000, "the read at {position} has cost {cost_nanos} ns");
    }
}
