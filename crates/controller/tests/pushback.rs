//! The in-sync set and fair admission, through the leader's API.

use std::time::Duration;

use surgepage_controller::pushback::{Admission, WriteLimiter};
use surgepage_format::Position;
use surgepage_protocol::control::progress::{
    MemoryHeadroom, ReportProgress, Resource, ResourceLimit,
};
use surgepage_protocol::shard::{ShardCopies, ShardMap};
use surgepage_protocol::{ServerId, WorkerId, WriterId};

const BOUND: u64 = 1_000_000;

fn create_worker_id(server: u32) -> WorkerId {
    WorkerId { server: ServerId(server), index: 0 }
}

/// Servers 2n and 2n + 1 hold shard n.
fn create_limiter(shard_count: u32) -> WriteLimiter<u64> {
    let shards = (0..shard_count).map(|index| ShardCopies {
        serving: vec![create_worker_id(2 * index), create_worker_id(2 * index + 1)],
        ..ShardCopies::default()
    });
    let map = ShardMap { shards: shards.collect(), ..ShardMap::default() };
    WriteLimiter::new(Duration::ZERO, Position(0)..Position(0), BOUND, &map)
}

fn create_report(server: u32, applied: u64) -> ReportProgress {
    let position_limit = Position(applied + BOUND);
    let limit = ResourceLimit { resource: Resource::ApplyLag, position_limit, window_bytes: BOUND };
    let worker = create_worker_id(server);
    ReportProgress { worker, is_serving: true, limits: vec![limit], ..ReportProgress::default() }
}

#[test]
fn silent_copy_leaves_unless_it_is_the_last() {
    let mut limiter = create_limiter(1);
    limiter.handle_report(Duration::from_millis(1), Position(0), &create_report(1, 0));
    limiter.handle_report(Duration::from_millis(2), Position(0), &create_report(0, 500));
    assert!(!limiter.try_admit(Duration::from_millis(2), Position(BOUND), 500));
    let now = Duration::from_secs(1);
    limiter.handle_tick(now, Position(BOUND));
    assert!(limiter.is_in_sync(create_worker_id(0)) && !limiter.is_in_sync(create_worker_id(1)));
    assert!(!limiter.try_admit(now, Position(BOUND), 501));
    assert!(limiter.try_admit(now, Position(BOUND), 500));
}

#[test]
fn limits_of_a_dead_last_copy_yield_to_a_copy_that_catches_up_within_its_bound() {
    let saved = Position(2 * BOUND);
    let mut dead_reports = Vec::from([Resource::Memory, Resource::PageChain].map(|resource| {
        let mut report = ReportProgress { received: saved, ..create_report(0, saved.0) };
        report.limits.push(ResourceLimit { resource, position_limit: saved, window_bytes: 100 });
        report
    }));
    let memory_headroom = Some(MemoryHeadroom::default().into());
    dead_reports.push(ReportProgress { memory_headroom, ..create_report(0, saved.0) });
    for dead_report in dead_reports {
        for (applied, is_admitted) in [(BOUND / 2, false), (3 * BOUND / 2, true)] {
            let mut limiter = create_limiter(1);
            let report = ReportProgress { is_serving: false, ..create_report(1, applied) };
            limiter.handle_report(Duration::ZERO, saved, &dead_report);
            assert!(!limiter.handle_report(Duration::ZERO, saved, &report).is_in_sync);
            assert!(!limiter.try_admit(Duration::ZERO, saved, 1000));
            let now = Duration::from_secs(1);
            limiter.handle_report(now, saved, &report);
            limiter.handle_tick(now, saved);
            assert_eq!(limiter.try_admit(now, saved, 1000), is_admitted, "{dead_report:?}");
            assert_eq!(limiter.is_in_sync(create_worker_id(0)), !is_admitted);
        }
    }
}

#[test]
fn limiting_copy_rejoins_after_a_short_silence_but_not_after_a_long_one() {
    for (saved, is_in_sync) in [(Position(BOUND / 10 * 9), true), (Position(BOUND), false)] {
        let (mut limiter, now) = (create_limiter(1), Duration::from_secs(1));
        limiter.handle_report(Duration::ZERO, Position(0), &create_report(1, 0));
        limiter.handle_report(now, saved, &create_report(0, saved.0));
        limiter.handle_tick(now, saved);
        assert!(!limiter.is_in_sync(create_worker_id(1)));
        assert_eq!(limiter.handle_report(now, saved, &create_report(1, 0)).is_in_sync, is_in_sync);
    }
}

#[test]
fn unindexed_log_of_a_nearly_full_disk_limits_writers_in_a_cluster_of_any_size() {
    const WINDOW_BYTES: u64 = BOUND / 10;
    for shard_count in [1, 500] {
        for (saved, is_admitted) in [(WINDOW_BYTES / 2, true), (WINDOW_BYTES, false)] {
            let (mut limiter, mut report) = (create_limiter(shard_count), create_report(0, 0));
            report.limits.push(ResourceLimit {
                resource: Resource::ReceiveLag,
                position_limit: Position(WINDOW_BYTES),
                window_bytes: WINDOW_BYTES,
            });
            limiter.handle_report(Duration::ZERO, Position(saved), &report);
            let result = limiter.try_admit(Duration::ZERO, Position(saved), 100);
            assert_eq!(result, is_admitted, "{shard_count} shards, saved at {saved}");
        }
    }
}

#[test]
fn recovering_copy_rejoins_only_with_headroom() {
    let (mut limiter, now, saved) = (create_limiter(1), Duration::ZERO, Position(2 * BOUND));
    limiter.handle_report(now, saved, &create_report(0, saved.0));
    let recovering_report = ReportProgress { is_serving: false, ..create_report(1, saved.0) };
    assert!(!limiter.handle_report(now, saved, &recovering_report).is_in_sync);
    assert!(!limiter.handle_report(now, saved, &create_report(1, BOUND + 1000)).is_in_sync);
    // Writers are slowed from 90% of the bound.
    assert!(!limiter.handle_report(now, saved, &create_report(1, BOUND + BOUND / 11)).is_in_sync);
    assert!(limiter.handle_report(now, saved, &create_report(1, BOUND + BOUND / 2)).is_in_sync);
}

#[test]
fn blocked_appends_are_refused_in_order_with_the_server_and_resource() {
    let mut limiter = create_limiter(2000);
    let mut report = create_report(1234, 0);
    let resource = Resource::Memory;
    report.limits.push(ResourceLimit { resource, position_limit: Position(0), window_bytes: 100 });
    limiter.handle_report(Duration::ZERO, Position(0), &report);
    for sequence in 1..=3 {
        limiter.enqueue_append(Duration::ZERO, WriterId(7), 10, sequence);
    }
    assert_eq!(limiter.poll_admission(Duration::from_millis(100), Position(0)), None);
    for expected_sequence in 1..=3 {
        let admission = limiter.poll_admission(Duration::from_secs(1), Position(0));
        let Some(Admission::Refused(sequence, error)) = admission else { panic!("{admission:?}") };
        assert_eq!(sequence, expected_sequence);
        assert!(error.to_string().ends_with("by memory on page-server:1234 worker 0"), "{error}");
    }
}

#[test]
fn batch_larger_than_the_bound_is_admitted_only_when_nothing_is_pending() {
    let (mut limiter, now) = (create_limiter(1), Duration::ZERO);
    for (applied, is_admitted) in [(99, false), (100, true)] {
        for server in 0..2 {
            limiter.handle_report(now, Position(100), &create_report(server, applied));
        }
        assert_eq!(limiter.try_admit(now, Position(100), 2 * BOUND), is_admitted);
    }
}

#[test]
fn writers_get_equal_bytes_whatever_their_batch_size_and_pipeline_depth() {
    const BATCH_BYTES: [u64; 4] = [100, 100, 5000, 5000];
    const PIPELINE_DEPTHS: [usize; 4] = [1, 64, 1, 64];
    let (mut limiter, mut log_end, mut saved_bytes) = (create_limiter(1), Position(BOUND), [0; 4]);
    for (writer, (byte_count, depth)) in (0..).zip(BATCH_BYTES.into_iter().zip(PIPELINE_DEPTHS)) {
        for _ in 0..depth {
            limiter.enqueue_append(Duration::ZERO, WriterId(writer), byte_count, writer);
        }
    }
    for millis in 1..10_000 {
        let now = Duration::from_millis(millis);
        limiter.handle_report(now, log_end, &create_report(0, millis * 200));
        limiter.handle_tick(now, log_end);
        while let Some(admission) = limiter.poll_admission(now, log_end) {
            let Admission::Admitted(writer) = admission else { panic!("{admission:?}") };
            let byte_count = BATCH_BYTES[writer as usize];
            log_end = log_end + byte_count;
            saved_bytes[writer as usize] += byte_count;
            limiter.enqueue_append(now, WriterId(writer), byte_count, writer);
        }
    }
    let is_fair = |bytes: &u64| *bytes > 400_000 && bytes.abs_diff(saved_bytes[0]) <= 10_000;
    assert!(saved_bytes.iter().all(is_fair), "{saved_bytes:?}");
}

#[test]
fn throttling_copy_rejoins_after_a_restart_with_less_headroom_than_it_had() {
    let (mut limiter, now) = (create_limiter(1), Duration::ZERO);
    let (saved, later_saved) = (Position(BOUND / 8 * 7), Position(BOUND / 10 * 9));
    limiter.handle_report(now, saved, &create_report(0, saved.0));
    assert!(limiter.handle_report(now, saved, &create_report(1, 0)).is_in_sync);
    let recovering_report = ReportProgress { is_serving: false, ..create_report(1, 0) };
    assert!(!limiter.handle_report(now, later_saved, &recovering_report).is_in_sync);
    assert!(limiter.handle_report(now, later_saved, &create_report(1, 0)).is_in_sync);
}

/// Offers 1 MB/s for 30 s to two copies that each apply 0.5 MB/s. Server 1 restarts at 10 s, for
/// `restart_millis`. Returns whether it is in sync at the end.
fn simulate_restart_during_overload(restart_millis: u64) -> bool {
    let (mut limiter, mut log_end, mut applied) = (create_limiter(1), Position(0), [0; 2]);
    let mut is_queued = false;
    for millis in 0..30_000 {
        let now = Duration::from_millis(millis);
        for (server, applied) in (0..).zip(&mut applied) {
            let is_serving = server == 0 || !(10_000..10_000 + restart_millis).contains(&millis);
            *applied = log_end.0.min(*applied + 500 * u64::from(is_serving));
            if millis % 20 == 0 {
                let report = create_report(server, *applied);
                let report = ReportProgress { is_serving, received: log_end, ..report };
                limiter.handle_report(now, log_end, &report);
            }
        }
        // The leader detects an overload by its queued appends.
        if limiter.try_admit(now, log_end, 1000) {
            log_end = log_end + 1000;
        } else if !std::mem::replace(&mut is_queued, true) {
            limiter.enqueue_append(now, WriterId(1), 1000, 0);
        }
        limiter.handle_tick(now, log_end);
        if let Some(admission) = limiter.poll_admission(now, log_end) {
            log_end = log_end + 1000 * u64::from(admission == Admission::Admitted(0));
            is_queued = false;
        }
    }
    assert!(log_end.0 < 16 * BOUND, "writers were not throttled: the log ends at {log_end}");
    limiter.is_in_sync(create_worker_id(1))
}

#[test]
fn copy_that_restarts_with_under_3_percent_of_headroom_rejoins_during_an_overload() {
    // A restart of 20 ms leaves about 5% of BOUND, and one of 100 ms under 3%.
    assert!(simulate_restart_during_overload(20));
    assert!(simulate_restart_during_overload(100));
}

/// Offers 1 MB/s for 30 s to copies that receive `get_capacities(second)` bytes a millisecond and apply
/// them at once. `None` is a silent copy. Returns the admitted bytes a millisecond, and the longest time
/// that the faster copy needed for the log that it lacked.
fn simulate_log_streams(get_capacities: impl Fn(u64) -> [Option<u64>; 2]) -> (u64, Duration) {
    const DURATION_MILLIS: u64 = 30_000;
    let (mut limiter, mut log_end) = (create_limiter(1), Position(0));
    let (mut received, mut max_lag_millis) = ([Position(0); 2], 0);
    for millis in 1..=DURATION_MILLIS {
        let (now, mut lag_millis) = (Duration::from_millis(millis), u64::MAX);
        let capacities = get_capacities(now.as_secs());
        for ((server, capacity), received) in (0..).zip(capacities).zip(&mut received) {
            let Some(capacity) = capacity else { continue };
            *received = log_end.min(*received + capacity);
            lag_millis = lag_millis.min(log_end.bytes_since(*received) / capacity);
            if millis % 20 == 0 {
                let lag_limit = ResourceLimit {
                    resource: Resource::ApplyLag,
                    position_limit: *received + (1 << 36),
                    window_bytes: 1 << 36,
                };
                let report = ReportProgress {
                    received: *received,
                    saved: log_end,
                    limits: vec![lag_limit],
                    ..create_report(server, 0)
                };
                limiter.handle_report(now, log_end, &report);
            }
        }
        max_lag_millis = max_lag_millis.max(lag_millis);
        if limiter.try_admit(now, log_end, 1000) {
            log_end = log_end + 1000;
        }
        limiter.handle_tick(now, log_end);
    }
    (log_end.0 / DURATION_MILLIS, Duration::from_millis(max_lag_millis))
}

#[test]
fn writers_get_the_rate_at_which_the_most_current_copy_receives() {
    for (capacities, expected_rate) in
        [([None, Some(600)], 600), ([Some(600), Some(600)], 600), ([Some(100), Some(900)], 900)]
    {
        let (rate, max_lag) = simulate_log_streams(|_| capacities);
        assert!(rate.abs_diff(expected_rate) < 20, "{capacities:?}: {rate}");
        assert!(max_lag < Duration::from_millis(750), "{capacities:?}: {max_lag:?}");
    }
}

#[test]
fn copy_that_receives_nothing_does_not_slow_writers_while_another_is_current() {
    assert_eq!(simulate_log_streams(|_| [Some(1), Some(2000)]), (1000, Duration::ZERO));
}

#[test]
#[should_panic(expected = "known issue: the remaining copy is behind")]
fn copy_with_a_congested_link_is_within_the_read_timeout_when_the_other_fails() {
    let (_, max_lag) = simulate_log_streams(|second| [Some(600), (second < 10).then_some(2000)]);
    assert!(
        max_lag < Duration::from_secs(2),
        "known issue: the remaining copy is behind by {max_lag:?}"
    );
}

fn create_limiter_without(resource: Resource) -> WriteLimiter<u64> {
    let (mut limiter, mut report) = (create_limiter(1), create_report(0, 0));
    report.limits.push(ResourceLimit { resource, position_limit: Position(0), window_bytes: 100 });
    limiter.handle_report(Duration::ZERO, Position(0), &report);
    limiter
}

#[test]
fn truncation_passes_only_the_limits_that_it_frees() {
    let (now, writer) = (Duration::ZERO, WriterId(1));
    for (resource, log_end, is_admitted) in [
        (Resource::Memory, BOUND - 30, true),
        (Resource::Memory, BOUND - 29, false),
        (Resource::DiskSpace, 0, true),
        (Resource::LogSpace, 0, false),
        (Resource::PageChain, 0, false),
    ] {
        let mut limiter = create_limiter_without(resource);
        let result = limiter.try_admit_truncation(now, Position(log_end), writer, 30, false);
        assert_eq!(result.is_some(), is_admitted, "{resource} at {log_end}");
    }
}

#[test]
fn truncation_follows_its_writers_appends_within_a_bounded_reserve() {
    let (mut limiter, log_end) = (create_limiter_without(Resource::Memory), Position(0));
    for (writer, append) in [(1, 5), (2, 9), (1, 6)] {
        limiter.enqueue_append(Duration::ZERO, WriterId(writer), 100_000, append);
    }
    let mut admit = |seconds, writer, byte_count, has_page_records| {
        let now = Duration::from_secs(seconds);
        limiter.try_admit_truncation(now, log_end, WriterId(writer), byte_count, has_page_records)
    };
    assert_eq!(admit(0, 1, 30, false), Some(vec![5, 6]));
    assert_eq!(admit(0, 3, 30, false), None);
    assert_eq!(admit(10, 2, 30, false), None);
    assert_eq!(admit(10, 3, 100_000, true), None);
    assert_eq!(admit(10, 3, 100_000, false), Some(vec![]));
}

#[test]
fn truncations_take_page_records_along_while_the_workers_have_reserves() {
    let (mut limiter, log_end, writer) = (create_limiter(1), Position(0), WriterId(1));
    let steps = [(true, 0, true); 3].into_iter().chain([
        (true, 1 << 20, true),
        (false, 0, true),
        (false, 0, false),
        (true, (1 << 20) + 1, false),
    ]);
    for (step, (has_truncation_reserve, queued_bytes, expected)) in (0..).zip(steps) {
        let now = Duration::from_secs(5 * step);
        for server in 0..2 {
            let mut report =
                ReportProgress { has_truncation_reserve, ..create_report(server, 2 << 20) };
            report.limits.extend([Resource::DiskSpace, Resource::PageChain].map(|resource| {
                ResourceLimit { resource, position_limit: log_end, window_bytes: 100 }
            }));
            limiter.handle_report(now, log_end, &report);
        }
        if queued_bytes > 0 {
            limiter.enqueue_append(now, writer, queued_bytes, step);
        }
        let result = limiter.try_admit_truncation(now, log_end, writer, 200_000, true);
        assert_eq!(result.is_some(), expected, "step {step}");
    }
}

#[test]
fn exhausted_resource_is_a_stall_until_it_is_freed() {
    use Resource::{DiskSpace, LogSpace, Memory, PageChain, ReceiveLag, ReplayCpu};
    for resource in [Memory, DiskSpace, PageChain, ReplayCpu, LogSpace, ReceiveLag] {
        let (mut limiter, mut report) = (create_limiter(1), create_report(0, 0));
        let limit = ResourceLimit { resource, position_limit: Position(0), window_bytes: 100 };
        report.limits.push(limit);
        let stall = Some((Some(create_worker_id(0)), resource));
        let steps = [(0, &report, None), (3, &report, stall), (4, &create_report(0, 0), None)];
        for (seconds, report, expected) in steps {
            limiter.handle_report(Duration::from_secs(seconds), Position(0), report);
            limiter.handle_tick(Duration::from_secs(seconds), Position(0));
            assert_eq!(limiter.find_stall(), expected, "after {seconds} s");
        }
    }
}

#[test]
fn appends_that_a_silent_copy_held_back_are_released_gradually() {
    const BYTES_PER_MILLISECOND: u64 = 30_000;
    let (mut limiter, mut ends) = (create_limiter(1), vec![0]);
    for millis in 1..=2000 {
        let (now, mut end) = (Duration::from_millis(millis), Position(ends[ends.len() - 1]));
        for server in 0..if millis < 300 { 2 } else { 1 } {
            let report =
                ReportProgress { received: end, saved: end, ..create_report(server, end.0) };
            limiter.handle_report(now, end, &report);
        }
        if limiter.try_admit(now, end, BYTES_PER_MILLISECOND) {
            end = end + BYTES_PER_MILLISECOND;
        } else {
            limiter.enqueue_append(now, WriterId(1), BYTES_PER_MILLISECOND, millis);
        }
        if millis % 10 == 0 {
            limiter.handle_tick(now, end);
        }
        while let Some(admission) = limiter.poll_admission(now, end) {
            assert!(matches!(admission, Admission::Admitted(_)), "{admission:?}");
            end = end + BYTES_PER_MILLISECOND;
        }
        ends.push(end.0);
    }
    let counts = || ends.windows(51).map(|ends| (ends[50] - ends[0]) / BYTES_PER_MILLISECOND);
    assert_eq!(counts().min(), Some(0), "the silent copy stopped no writer");
    assert!(counts().max() < Some(110), "{:?} appends were admitted in 50 ms", counts().max());
    assert_eq!(ends[1500], 1500 * BYTES_PER_MILLISECOND);
}

#[test]
fn backlog_of_a_last_copy_that_catches_up_stops_no_writer_unless_its_memory_is_scarce() {
    for (resource, scarce_resource) in [
        (Resource::Memory, None),
        (Resource::PageChain, None),
        (Resource::Memory, Some(Resource::Memory)),
    ] {
        let (mut limiter, saved) = (create_limiter(1), Position(BOUND / 2));
        for server in 0..2 {
            let mut report =
                ReportProgress { is_serving: false, scarce_resource, ..create_report(server, 0) };
            let (position_limit, window_bytes) = (Position(100), 10_000);
            report.limits.push(ResourceLimit { resource, position_limit, window_bytes });
            limiter.handle_report(Duration::ZERO, saved, &report);
        }
        assert_eq!(limiter.try_admit(Duration::ZERO, saved, 100), scarce_resource.is_none());
    }
}
