//! Long chains, refusals and damage, one scenario each.

use std::sync::Arc;

use surgepage_format::native::Operation;
use surgepage_format::{PAGE_SIZE, PageId, Position};
use surgepage_protocol::page_interval::{PageContent, PageInterval};
use surgepage_protocol::records::{RecordsFrame, RecordsHeader};
use surgepage_protocol::shard::ShardId;
use surgepage_store::{
    IngestError, InstallError, OpenError, ReadError, ReadKind, Store, StoreConfig, StoreCounters,
    StoreFile,
};

use crate::harness::{Harness, SHARD_COUNT};
use crate::model::{FAILING_KEY, TestFormat};

const PAGE: PageId = PageId::new(1, 7);

#[test]
fn readers_share_the_replay_of_a_long_chain_and_old_positions_stay_cheap() {
    let mut harness = Harness::new(1, 64 << 20);
    (0..50_000).for_each(|_| harness.append_insert(PAGE));
    harness.ingest_frame(usize::MAX);
    for index in 1..=48 {
        harness.start_read(PAGE, Position(harness.log.end.0 * index / 48), ReadKind::Client);
    }
    // Accepted reads outlast the horizon.
    harness.store.advance_horizon(harness.log.end);
    harness.run_until_idle(Position(0));
    let counters = harness.store.get_counters();
    assert_eq!(harness.replies.checked_count, 48);
    assert_eq!(counters.records_replayed, 50_000);
    let nanos_per_record = counters.replayed_cost_nanos / 50_000;
    assert!(counters.read_cost_nanos <= 48 * 256 * nanos_per_record);
}

#[test]
fn reads_of_a_hot_page_at_one_earlier_position_share_one_reconstruction() {
    let mut harness = Harness::new(1, 64 << 20);
    (0..5000).for_each(|_| harness.append_insert(PAGE));
    harness.apply_everything();
    assert_eq!(harness.read_page(PAGE, harness.log.end), Ok(()));
    let end = harness.log.end;
    // Returns the redo and the disk reads of `read_count` concurrent reads at each of 48 positions.
    let mut measure_reads = |read_count: usize| {
        let earlier_nanos = harness.store.get_counters().read_cost_nanos;
        let earlier_count = harness.read_request_count;
        for index in (0..48).rev() {
            let position = Position(end.0 * index / 48);
            (0..read_count).for_each(|_| harness.start_read(PAGE, position, ReadKind::Client));
            harness.run_until_idle(Position(0));
        }
        let cost_nanos = harness.store.get_counters().read_cost_nanos - earlier_nanos;
        (cost_nanos, harness.read_request_count - earlier_count)
    };
    let (cost_nanos, _) = measure_reads(16);
    assert!((1..48 * 500_000).contains(&cost_nanos), "the reads have cost {cost_nanos} ns");
    assert_eq!(measure_reads(1), (0, 0));
    assert_eq!(harness.replies.errors, []);
}

#[test]
fn urgent_replay_takes_the_longest_chain_first_and_only_long_chains_are_overdue() {
    let mut harness = Harness::new(12, 64 << 20);
    let mut append_chain = |block, record_count| {
        (0..record_count).for_each(|_| harness.append_insert(PageId::new(1, block)));
        harness.ingest_frame(usize::MAX);
        harness.store.sum_overdue_replay_time()
    };
    assert!(append_chain(0, 300).is_zero());
    let overdue_time = append_chain(1, 600);
    assert!(!overdue_time.is_zero() && append_chain(2, 5000) > overdue_time);
    harness.run_until_idle(Position(0));
    let blocks: Vec<_> = harness.store.take_urgent_replays().map(|(id, _)| id.block).collect();
    assert_eq!(blocks, [2, 1, 0]);
    assert!(harness.store.sum_overdue_replay_time().is_zero() && !harness.store.has_urgent_work());
}

#[test]
fn replay_ahead_of_eviction_does_not_starve_oldest_first_replay() {
    let mut harness = Harness::new(11, 4 << 20);
    harness.append_uniform_records(2000, 8000);
    harness.apply_everything();
    harness.append_uniform_records(2000, 30_000);
    harness.ingest_frame(usize::MAX);
    harness.commit();
    let count_new_reads = |store: &mut Store, run_step: fn(&mut Store) -> bool| {
        let count_reads = |counters: &StoreCounters| counters.images_read + counters.runs_read;
        let earlier_count = count_reads(store.get_counters());
        while run_step(store) {}
        count_reads(store.get_counters()) - earlier_count
    };
    harness.store.update_policy(|policy| policy.allows_spilling = false);
    assert_eq!(count_new_reads(&mut harness.store, Store::run_maintenance_step), 64);
    assert!(count_new_reads(&mut harness.store, |store| store.run_oldest_step(Position::MAX)) > 0);
}

#[test]
fn disk_and_memory_use_level_off_behind_the_horizon() {
    let mut harness = Harness::new(3, 8 << 20);
    let mut run_rounds = |round_count| {
        for _ in 0..round_count {
            harness.horizon = harness.log.end;
            harness.append_uniform_records(500, 1000);
            harness.apply_everything();
        }
        harness.store.get_usage()
    };
    let (early, late) = (run_rounds(20), run_rounds(60));
    assert!(late.disk_bytes < early.disk_bytes * 11 / 10, "{early:?} grew to {late:?}");
    assert!(
        late.pinned_memory_bytes < early.pinned_memory_bytes * 11 / 10,
        "{early:?} grew to {late:?}"
    );
}

#[test]
fn the_index_needs_under_16_bytes_for_each_page() {
    let mut harness = Harness::new(4, 64 << 20);
    (0..100_000).for_each(|block| {
        harness.log.append_record(PageId::new(1, block), Operation::Delete { key: 0 })
    });
    harness.ingest_frame(usize::MAX);
    let usage = harness.store.get_usage();
    assert_eq!(usage.stored_page_count, 100_000);
    assert!(usage.index_bytes < 16 * usage.stored_page_count, "{usage:?}");
}

#[test]
fn positions_outside_the_retained_range_are_refused() {
    let mut harness = Harness::new(5, 8 << 20);
    harness.append_uniform_records(10, 100);
    harness.horizon = Position(500);
    harness.ingest_frame(usize::MAX);
    let received = harness.log.end;
    assert_eq!(
        harness.read_page(PAGE, Position(499)),
        Err(ReadError::TooOld { oldest_readable: Position(500) })
    );
    assert_eq!(harness.read_page(PAGE, Position(500)), Ok(()));
    assert_eq!(harness.read_page(PAGE, received + 1), Err(ReadError::NotYetReceived { received }));
}

#[test]
fn a_frame_with_a_gap_other_shards_or_a_cut_entry_has_no_effect() {
    let mut harness = Harness::new(6, 8 << 20);
    harness.append_uniform_records(10, 100);
    let (end, entries) = harness.log.encode_entries(Position(0), usize::MAX, |_| true);
    let header = RecordsHeader {
        end,
        shard_set_digest: harness.store.list_shards().compute_digest(),
        ..RecordsHeader::default()
    };
    let mut ingest = |header, entries| harness.store.ingest(&RecordsFrame { header, entries });
    assert!(matches!(
        ingest(RecordsHeader { start: Position(1), ..header }, &entries),
        Err(IngestError::Gap { .. })
    ));
    assert!(matches!(
        ingest(RecordsHeader { shard_set_digest: 1, ..header }, &entries),
        Err(IngestError::WrongShardSet { .. })
    ));
    assert!(matches!(
        ingest(header, &entries[..entries.len() - 1]),
        Err(IngestError::Malformed(_))
    ));
    assert_eq!(harness.store.get_usage().stored_page_count, 0);
    assert_eq!(harness.store.get_positions().received, Position(0));
}

#[test]
fn a_redo_failure_marks_only_its_page_and_counts_as_applied() {
    let mut harness = Harness::new(7, 8 << 20);
    harness.append_uniform_records(10, 100);
    let before_failure = harness.log.end;
    harness.log.append_record(PAGE, Operation::Delete { key: FAILING_KEY });
    harness.append_uniform_records(10, 100);
    harness.apply_everything();
    harness.restart(true);
    assert_eq!(harness.log.get_page(PAGE, harness.log.end), PageContent::RedoFailed);
    assert_eq!(harness.read_page(PAGE, harness.log.end), Ok(()));
    assert_eq!(harness.read_page(PAGE, before_failure), Ok(()));
    assert_eq!(harness.read_page(PageId::new(1, 8), harness.log.end), Ok(()));
    harness.log.append_record(PAGE, Operation::Image(&[1; PAGE_SIZE]));
    harness.ingest_frame(usize::MAX);
    assert_eq!(harness.read_page(PAGE, harness.log.end), Ok(()));
}

#[test]
fn bit_rot_is_never_served_and_an_installed_page_repairs_it() {
    let (mut repair_count, mut refusal_count) = (0, 0);
    for seed in 0..25 {
        let mut harness = Harness::new(seed, 1 << 20);
        harness.append_uniform_records(100, 500);
        harness.apply_everything();
        harness.horizon = harness.log.end;
        harness.append_uniform_records(100, 10_000);
        harness.ingest_frame(usize::MAX);
        harness.run_until_idle(Position(0));
        harness.commit();
        let file = StoreFile::ALL[seed as usize % StoreFile::ALL.len()];
        harness.disk.flip_bit(file, harness.random.u64(..));
        if let Err(error) = harness.disk.open_store(harness.config, Arc::new(TestFormat)) {
            assert!(
                matches!(error, OpenError::Corrupt(_)) && file != StoreFile::Manifest,
                "{error}"
            );
            refusal_count += 1;
            continue;
        }
        harness.restart(true);
        if seed % 2 == 0 {
            harness.apply_everything();
        }
        let end = harness.log.end;
        for page_id in harness.list_page_ids() {
            if let Err(error) = harness.read_page(page_id, end) {
                assert_eq!(
                    (error, harness.store.poll_damaged_page().map(|(page_id, _)| page_id)),
                    (ReadError::Damaged, Some(page_id))
                );
                let interval = harness.log.get_interval(page_id, end, 0);
                harness.store.install_page(page_id, end, &interval).unwrap();
                assert_eq!(harness.read_page(page_id, end), Ok(()));
                repair_count += 1;
            }
        }
    }
    assert!(
        repair_count > 0 && refusal_count > 0,
        "{repair_count} repairs, {refusal_count} refusals"
    );
}

#[test]
fn a_store_with_another_shard_count_is_refused() {
    let mut harness = Harness::new(8, 8 << 20);
    let config = StoreConfig { shard_count: 5, ..harness.config };
    let error = harness.disk.open_store(config, Arc::new(TestFormat)).err().unwrap();
    assert_eq!(
        error.to_string(),
        "the page store is incompatible: it was created with shard_count = 4, not 5"
    );
}

#[test]
fn a_slow_read_survives_the_expiry_of_its_base_image() {
    let mut harness = Harness::new(10, 64 << 20);
    harness.append_uniform_records(2000, 10_000);
    harness.append_insert(PAGE);
    harness.apply_everything();
    harness.restart(false);
    harness.append_insert(PAGE);
    harness.horizon = harness.log.end;
    harness.ingest_frame(usize::MAX);
    harness.run_until_idle(Position(0));
    harness.start_read(PAGE, harness.log.end, ReadKind::Background);
    let mut slow_request = harness.store.poll_io().unwrap();
    harness.replies.unanswered_count = 0;
    for _ in 0..4 {
        harness.append_uniform_records(2000, 10_000);
        harness.horizon = harness.log.end;
        harness.apply_everything();
    }
    harness.replies.unanswered_count = 1;
    harness.disk.execute_request(&mut slow_request);
    harness.store.complete_io(slow_request.tag, slow_request.buffer, true);
    harness.run_until_idle(Position(0));
    assert_eq!(harness.replies.checked_count, 1);
}

/// Leaves [`PAGE`] with only its newest version, as the copy of a damaged history does. Returns the
/// end of the first missing interval.
fn reload_without_history(harness: &mut Harness) -> Position {
    let (shard, end) = (ShardId::for_page(PAGE, SHARD_COUNT), harness.log.end);
    harness.store.drop_shards([shard]);
    harness.store.add_shards([shard]);
    let result = harness.store.install_page(PAGE, end, &harness.log.get_interval(PAGE, end, 0));
    harness.store.finish_loading(shard, Position(0));
    result.unwrap().unwrap()
}

#[test]
fn only_an_unfinished_repair_is_reported_again() {
    let mut harness = Harness::new(1, 64 << 20);
    harness.append_insert(PAGE);
    let old_position = harness.log.end;
    harness.append_insert(PAGE);
    harness.apply_everything();
    let previous_end = reload_without_history(&mut harness);
    assert_eq!(harness.read_page(PAGE, old_position), Err(ReadError::Damaged));
    assert_eq!(harness.store.poll_damaged_page(), Some((PAGE, old_position)));

    assert_eq!(harness.read_page(PAGE, old_position), Err(ReadError::Damaged));
    let interval = harness.log.get_interval(PAGE, previous_end, 1);
    assert_eq!(harness.store.prepend_interval(PAGE, previous_end, &interval), Ok(None));
    assert_eq!(harness.read_page(PAGE, old_position), Ok(()));
    assert_eq!(harness.store.poll_damaged_page(), None);
}

#[test]
fn an_older_state_is_refused_until_an_unfinished_repair_reaches_it() {
    let mut harness = Harness::new(1, 64 << 20);
    let [first, second, third] = [(); 3].map(|()| {
        harness.append_insert(PAGE);
        harness.log.end
    });
    harness.apply_everything();
    reload_without_history(&mut harness);
    let oldest = harness.log.get_interval(PAGE, first, 0);
    let result = harness.store.install_page(PAGE, first, &oldest);
    assert_eq!(harness.read_page(PAGE, second), Err(ReadError::Damaged));
    assert_eq!(result, Err(InstallError::TooOld { oldest_accepted: third }));
}

#[test]
fn a_repair_replaces_a_damage_marker_that_is_later_than_the_last_change() {
    for record_count in [0, 1] {
        let mut harness = Harness::new(1, 64 << 20);
        harness.append_insert(PAGE);
        let changed_position = harness.log.end;
        harness.append_insert(PageId::new(2, 0));
        harness.apply_everything();
        let end = harness.log.end;
        let marker = PageInterval::new(end, false, PageContent::Damaged);
        for interval in [marker, harness.log.get_interval(PAGE, end, record_count)] {
            harness.store.install_page(PAGE, end, &interval).unwrap();
        }
        assert_eq!(harness.read_page(PAGE, end), Ok(()));
        assert_eq!(harness.read_page(PAGE, changed_position), Ok(()));
    }
}

#[test]
fn replay_keeps_the_records_that_arrive_during_a_repair() {
    let mut harness = Harness::new(1, 64 << 20);
    harness.append_insert(PAGE);
    harness.apply_everything();
    let end = harness.log.end;
    let marker = PageInterval::new(end, false, PageContent::Damaged);
    harness.store.install_page(PAGE, end, &marker).unwrap();
    harness.store.set_repairing_pages([PAGE].into());
    harness.append_insert(PAGE);
    harness.ingest_frame(usize::MAX);
    harness.run_until_idle(Position::MAX);

    harness.store.install_page(PAGE, end, &harness.log.get_interval(PAGE, end, 0)).unwrap();
    harness.store.set_repairing_pages(Default::default());
    harness.store.resume_suspended_replay();
    harness.apply_everything();
    assert_eq!(harness.read_page(PAGE, harness.log.end), Ok(()));
}

#[test]
fn a_deferred_read_keeps_its_records_when_the_horizon_passes_a_truncation() {
    let mut harness = Harness::new(1, 64 << 20);
    let other_page = PageId::new(2, 0);
    (0..2).for_each(|_| harness.log.append_synthetic_record(other_page, 30_000, 0));
    harness.append_insert(PAGE);
    harness.ingest_frame(usize::MAX);
    // The reads after the first 2 MiB of records are deferred.
    (0..49).for_each(|_| harness.start_read(other_page, harness.log.end, ReadKind::Client));
    harness.start_read(PAGE, harness.log.end, ReadKind::Client);
    harness.log.append_record(PAGE, Operation::Truncate);
    harness.horizon = harness.log.end;
    harness.ingest_frame(usize::MAX);
    while harness.run_read_step() {}
    assert_eq!(harness.replies.checked_count, 50);
}

#[test]
fn a_read_that_outlasts_a_repair_does_not_cache_its_page_before_the_installed_records() {
    let mut harness = Harness::new(1, 64 << 20);
    harness.log.append_synthetic_record(PAGE, 10, 0);
    harness.horizon = harness.log.end;
    harness.apply_everything();
    harness.restart(false);
    let old_position = harness.log.end;
    harness.start_read(PAGE, old_position, ReadKind::Client);
    harness.log.append_synthetic_record(PAGE, 10, 0);
    harness.ingest_frame(usize::MAX);
    let interval = harness.log.get_interval(PAGE, harness.log.end, 2);
    harness.store.install_page(PAGE, harness.log.end, &interval).unwrap();
    harness.run_until_idle(Position(0));
    assert_eq!(harness.read_page(PAGE, old_position), Ok(()));
}

#[test]
fn reads_and_replay_outlast_two_failed_disk_reads() {
    let mut harness = Harness::new(1, 64 << 20);
    harness.append_insert(PAGE);
    harness.apply_everything();
    for is_replayed in [false, true] {
        harness.restart(false);
        harness.failing_read_count = 2;
        if is_replayed {
            harness.append_insert(PAGE);
            harness.apply_everything();
        }
        assert_eq!(harness.read_page(PAGE, harness.log.end), Ok(()));
        assert_eq!((harness.failing_read_count, harness.store.poll_damaged_page()), (0, None));
    }
}
