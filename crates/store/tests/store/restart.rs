//! A restart keeps most pending pages packed, and they behave like any other.

use surgepage_format::native::Operation;
use surgepage_format::{PageId, Position};

use crate::harness::Harness;

const PAGE_COUNT: u32 = 12_000;

/// Returns a store whose pages have pending records in runs, after their snapshots, or both.
fn create_backlog(seed: u64) -> Harness {
    let mut harness = Harness::new(seed, 8 << 20);
    harness.append_uniform_records(PAGE_COUNT, 5000);
    harness.ingest_frame(usize::MAX);
    complete_compaction_cycle(&mut harness);
    harness.append_uniform_records(PAGE_COUNT, 1000);
    harness.ingest_frame(usize::MAX);
    harness.commit();
    harness
}

/// It grows the journal with records that a truncation removes.
fn complete_compaction_cycle(harness: &mut Harness) {
    let (usage, page_id) = (harness.store.get_usage(), PageId::new(2, 0));
    let journal_end = usage.compacted_journal_bytes + usage.journal_bytes;
    while harness.store.get_usage().compacted_journal_bytes <= journal_end {
        (0..8).for_each(|_| harness.log.append_synthetic_record(page_id, 4000, 0));
        harness.log.append_record(page_id, Operation::Truncate);
        harness.horizon = harness.log.end;
        harness.ingest_frame(usize::MAX);
        harness.run_until_idle(Position(0));
        harness.commit();
    }
}

#[test]
fn a_restart_needs_half_the_memory_for_the_same_backlog() {
    let mut harness = create_backlog(1);
    let get_summary = |harness: &Harness| {
        let usage = harness.store.get_usage();
        let totals = [usage.stored_page_count, usage.pending_page_count, usage.pending_cost_nanos];
        (totals, harness.store.get_replayed_position())
    };
    let expected = get_summary(&harness);
    let fixed_bytes = Harness::new(1, 8 << 20).store.get_usage().pinned_memory_bytes;
    // The second restart reads snapshots that were written from packed pages.
    for _ in 0..2 {
        harness.restart(true);
        assert_eq!(get_summary(&harness), expected);
        let usage = harness.store.get_usage();
        let backlog_bytes =
            usage.pinned_memory_bytes + usage.record_memory_bytes - usage.index_bytes - fixed_bytes;
        assert!(backlog_bytes < 70 * usage.pending_page_count, "{backlog_bytes} of {usage:?}");
        complete_compaction_cycle(&mut harness);
    }
    for page_id in harness.list_page_ids() {
        assert_eq!(harness.read_page(page_id, harness.log.end), Ok(()));
    }
}

#[test]
fn packed_pages_are_sampled_and_replayed_oldest_first() {
    let [mut expected, mut restarted] = [(); 2].map(|()| create_backlog(2));
    restarted.restart(true);
    for harness in [&mut expected, &mut restarted] {
        (0..500).for_each(|index| {
            harness.log.append_synthetic_record(PageId::new(1, 23 * index), 50, 0)
        });
        harness.ingest_frame(usize::MAX);
    }
    let samples = restarted.store.sample_backlog(32);
    assert_eq!(samples.len(), 32);
    for (position, sampled_count) in samples {
        let [expected_state, state] = [&mut expected, &mut restarted].map(|harness| {
            harness.run_until_idle(position);
            (harness.store.get_counters().oldest_replays, harness.store.get_replayed_position())
        });
        assert_eq!(state, expected_state);
        assert!(state.0.abs_diff(sampled_count) < 250, "{state:?}, not {sampled_count} pages");
    }
    restarted.apply_everything();
    for page_id in restarted.list_page_ids() {
        assert_eq!(restarted.read_page(page_id, restarted.log.end), Ok(()));
    }
}

#[test]
fn dropped_packed_pages_leave_the_backlog_without_replay() {
    let mut harness = create_backlog(3);
    harness.restart(true);
    harness.log.append_record(PageId::new(1, 0), Operation::Truncate);
    harness.horizon = harness.log.end;
    harness.ingest_frame(usize::MAX);
    harness.run_until_idle(Position(0));
    assert_eq!(harness.store.get_replayed_position(), harness.log.end);
    assert_eq!(harness.store.sample_backlog(32), []);
    assert_eq!(harness.store.get_usage().active_page_count, 0);
}
