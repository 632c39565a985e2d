//! Work in proportion to a shard, a range of files or a page's history is done in bounded steps,
//! between any two of which the store answers correctly and can crash.

use surgepage_format::native::Operation;
use surgepage_format::{FileId, PAGE_SIZE, PageId, Position, Truncation};
use surgepage_protocol::shard::ShardId;
use surgepage_store::ReadKind;

use crate::harness::{Harness, SHARD_COUNT, list_all_shards};

fn get_journal_end(harness: &Harness) -> u64 {
    let usage = harness.store.get_usage();
    usage.compacted_journal_bytes + usage.journal_bytes
}

/// Compares a page with the model, without running maintenance.
fn check_page(harness: &mut Harness, page_id: PageId, position: Position) {
    harness.start_read(page_id, position, ReadKind::Client);
    while harness.run_read_step() | harness.complete_request() {}
    assert_eq!((harness.replies.unanswered_count, &harness.replies.errors[..]), (0, &[][..]));
}

fn append_range_drop(harness: &mut Harness, first_file: u128, last_file: u128) {
    let (first_file, last_file) = (FileId(first_file), FileId(last_file));
    harness.log.append_truncation(Truncation { first_file, last_file, block_count: 0 });
}

#[test]
fn a_dropped_shard_is_deleted_in_steps_that_continue_after_a_restart() {
    let mut harness = Harness::new(1, 64 << 20);
    (0..8000).for_each(|block| harness.append_insert(PageId::new(1, block)));
    harness.ingest_frame(usize::MAX);
    harness.store.drop_shards([ShardId(0)]);
    assert_eq!(harness.store.list_stripes(ShardId(0), 0, 100).stripes, []);
    harness.commit();
    harness.restart(true);
    let mut page_count = 8000;
    while harness.store.is_dropping_shards() {
        assert!(harness.store.run_maintenance_step() | harness.complete_request());
        let new_count = harness.store.get_usage().stored_page_count;
        assert!(std::mem::replace(&mut page_count, new_count) - new_count <= 256);
    }
    let is_kept = |page_id: &PageId| ShardId::for_page(*page_id, SHARD_COUNT) != ShardId(0);
    assert_eq!(page_count, harness.list_page_ids().into_iter().filter(is_kept).count() as u64);
    harness.apply_everything();
}

#[test]
fn a_drop_of_many_files_journals_little_in_each_step() {
    let mut harness = Harness::new(2, 64 << 20);
    (0..5000).for_each(|file| harness.append_insert(PageId::new(file, 0)));
    harness.apply_everything();
    let journal_end = get_journal_end(&harness);
    append_range_drop(&mut harness, 0, u128::MAX);
    harness.horizon = harness.log.end;
    harness.ingest_frame(usize::MAX);
    assert!(get_journal_end(&harness) - journal_end < 2000);
    assert_eq!(
        harness.store.get_file_size(FileId(4999), harness.log.end, list_all_shards()),
        Ok(0)
    );
    harness.apply_everything();
    let usage = harness.store.get_usage();
    assert_eq!((usage.stored_page_count, usage.active_page_count), (0, 0));
}

#[test]
fn a_truncation_of_many_files_that_keeps_blocks_journals_little_in_each_step() {
    let mut harness = Harness::new(2, 64 << 20);
    (0..10_000).for_each(|index| harness.append_insert(PageId::new(index / 2, index as u32 % 2)));
    harness.apply_everything();
    let (journal_end, first_file, last_file) = (get_journal_end(&harness), FileId(0), FileId(4999));
    harness.log.append_truncation(Truncation { first_file, last_file, block_count: 1 });
    harness.ingest_frame(usize::MAX);
    let step_bytes = get_journal_end(&harness) - journal_end;
    assert_eq!(harness.store.get_file_size(last_file, harness.log.end, list_all_shards()), Ok(1));
    assert!(step_bytes < 32 << 10, "one step has journaled {step_bytes} bytes");
}

#[test]
fn an_unfinished_range_drop_survives_the_compaction_of_its_journal_entry() {
    let mut harness = Harness::new(6, 4 << 20);
    (0..100).for_each(|file| harness.append_insert(PageId::new(file, 0)));
    harness.apply_everything();
    append_range_drop(&mut harness, 0, 99);
    harness.ingest_frame(usize::MAX);
    let (journal_end, other_page_id) = (get_journal_end(&harness), PageId::new(100, 0));
    // Maintenance continues a range drop only while no file has an unfinished truncation.
    while harness.store.get_usage().compacted_journal_bytes <= journal_end {
        assert!(harness.log.end < Position(16 << 20), "journal compaction completes no cycle");
        harness.log.append_synthetic_record(other_page_id, 4000, 0);
        harness.log.append_record(other_page_id, Operation::Truncate);
        harness.ingest_frame(usize::MAX);
        harness.store.run_maintenance_step();
        harness.commit();
    }
    harness.restart(true);
    let end = harness.log.end;
    (0..100).for_each(|file| check_page(&mut harness, PageId::new(file, 0), end));
    harness.apply_everything();
    assert_eq!(harness.store.get_usage().stored_page_count, 0);
}

#[test]
fn overlapping_unfinished_range_drops_match_the_model() {
    const FILE_COUNT: u128 = 300;
    // From seed 8 on, most of the range truncations keep blocks.
    for seed in 0..16 {
        let mut harness = Harness::new(seed, 2 << 20);
        for _ in 0..4000 {
            let random = &mut harness.random;
            let page_id = PageId::new(random.u128(..FILE_COUNT), random.u32(..3) * 20);
            match random.u32(..200) {
                0..3 if seed >= 8 => harness.log.append_truncation(Truncation {
                    first_file: FileId(page_id.file.0 / 2),
                    last_file: FileId(page_id.file.0 + 100),
                    block_count: page_id.block + random.u32(..2),
                }),
                0..3 => append_range_drop(&mut harness, page_id.file.0 / 2, page_id.file.0 + 100),
                3..10 => harness.log.append_record(page_id, Operation::Truncate),
                10..13 => harness.horizon = harness.log.end,
                13 => {
                    harness.commit();
                    harness.restart(true);
                }
                14..30 => (0..seed % 8 * 3).for_each(|_| _ = harness.store.run_maintenance_step()),
                _ => harness.log.append_synthetic_record(page_id, 1000, 0),
            }
            harness.ingest_frame(usize::MAX);
            let random = &mut harness.random;
            let page_id = PageId::new(random.u128(..FILE_COUNT), random.u32(..3) * 20);
            let position = Position(random.u64(harness.horizon.0..=harness.log.end.0));
            let size = harness.store.get_file_size(page_id.file, position, list_all_shards());
            assert_eq!(size, Ok(harness.log.get_file_size(page_id.file, position)), "seed {seed}");
            check_page(&mut harness, page_id, position);
        }
        harness.apply_everything();
        let is_present = |page_id: &PageId| harness.log.is_present(*page_id, harness.log.end);
        let page_count = harness.list_page_ids().into_iter().filter(is_present).count();
        assert_eq!(harness.store.get_usage().stored_page_count, page_count as u64);
    }
}

#[test]
fn a_long_history_is_compacted_in_steps_while_it_grows_and_expires() {
    const RETAINED_VERSION_COUNT: usize = 2500;
    let (mut harness, page_id) = (Harness::new(3, 4 << 20), PageId::new(1, 0));
    let mut positions = Vec::new();
    for index in 0..6000_usize {
        harness.log.append_record(page_id, Operation::Image(&[index as u8; PAGE_SIZE]));
        harness.log.append_synthetic_record(page_id, 1000, 0);
        positions.push(harness.log.end);
        harness.horizon = positions[index.saturating_sub(RETAINED_VERSION_COUNT)];
        harness.ingest_frame(usize::MAX);
        let journal_end = get_journal_end(&harness);
        harness.store.run_maintenance_step();
        let step_bytes = get_journal_end(&harness) - journal_end;
        assert!(step_bytes < 32 << 10, "one step journals {step_bytes} bytes");
        while harness.complete_request() {}
        if harness.random.u32(..if step_bytes > 8 << 10 { 8 } else { 1000 }) == 0 {
            harness.commit();
            harness.restart(true);
            let retained_positions = positions.iter().rev().take(RETAINED_VERSION_COUNT + 1);
            for position in retained_positions.step_by(250) {
                check_page(&mut harness, page_id, *position);
            }
        }
    }
    assert!(harness.store.get_usage().compacted_journal_bytes > 2 << 20);
}

#[test]
fn a_restart_restores_compacted_pending_pages_in_less_memory() {
    let mut harness = Harness::new(4, 16 << 20);
    (0..20_000).for_each(|block| harness.append_insert(PageId::new(1, block)));
    for _ in 0..200 {
        harness.log.append_synthetic_record(PageId::new(2, 0), 60_000, 0);
        harness.ingest_frame(usize::MAX);
        harness.run_until_idle(Position(0));
    }
    harness.commit();
    let pinned_bytes = harness.store.get_usage().pinned_memory_bytes;
    harness.restart(true);
    assert!(harness.store.get_usage().pinned_memory_bytes + 20_000 * 60 < pinned_bytes);
    let end = harness.log.end;
    (0..200).for_each(|index| check_page(&mut harness, PageId::new(1, index * 100), end));
}

#[test]
fn a_truncation_above_dropped_pages_does_not_visit_them() {
    let mut harness = Harness::new(5, 64 << 20);
    (0..5000).for_each(|block| harness.append_insert(PageId::new(1, block)));
    harness.log.append_record(PageId::new(1, 0), Operation::Truncate);
    [70, 9000].into_iter().for_each(|block| harness.append_insert(PageId::new(1, block)));
    harness.log.append_record(PageId::new(1, 9000), Operation::Truncate);
    harness.ingest_frame(usize::MAX);
    assert_eq!(harness.store.get_file_size(FileId(1), harness.log.end, list_all_shards()), Ok(71));
    assert!(harness.store.get_usage().stored_page_count > 4900);
}
