//! A copy that returns from an outage, with and without an overload, in simulated time.

use std::time::Duration;

use surgepage_controller::pushback::{Admission, WriteLimiter};
use surgepage_controller::replay::{STEADY_LAG_FRACTION, WorkerSample};
use surgepage_controller::utilization::UtilizationMonitor;
use surgepage_format::Position;
use surgepage_protocol::control::progress::{
    DiskCondition, ReportProgress, Resource, ResourceLimit,
};
use surgepage_protocol::shard::{ShardCopies, ShardMap};
use surgepage_protocol::{ServerId, WorkerId, WriterId};

/// The bytes that a healthy copy replays in a millisecond.
const CAPACITY: u64 = 1000;
const APPEND_BYTES: u64 = 500;
const STEP_MILLIS: u64 = 5;
const MAX_QUEUED_COUNT: u64 = 32;
const COMMIT_INTERVAL_MILLIS: u64 = 250;

#[derive(Clone, Copy, Debug)]
struct Scenario {
    /// In bytes for each millisecond, like `copy_capacity`.
    offered_rate: u64,
    bound_millis: u64,
    outage_millis: u64,
    /// Whether the copy is paused, and so stays ready to serve.
    is_pause: bool,
    /// That of the copy after its outage.
    copy_capacity: u64,
    scarce_resource: Option<Resource>,
    /// How long its long chains must stop writers once it serves.
    chain_millis: u64,
    /// How long one pass over its pages takes, at the end of which its applied position advances.
    pass_millis: u64,
    /// How long the simulation continues after the outage.
    timeout_millis: u64,
}

const OVERLOAD: Scenario = Scenario {
    offered_rate: 1500,
    bound_millis: 20_000,
    outage_millis: 15_000,
    is_pause: false,
    copy_capacity: CAPACITY,
    scarce_resource: None,
    chain_millis: 0,
    pass_millis: 0,
    timeout_millis: 60_000,
};

#[derive(Debug)]
struct Outcome {
    /// From the end of the outage until the copy joined the set for good.
    rejoin_millis: Option<u64>,
    /// The mean write rate until then, in bytes for each millisecond.
    write_rate: u64,
}

#[derive(Default)]
struct CopyModel {
    replayed: Position,
    applied: Position,
    is_serving: bool,
    sample: WorkerSample,
    utilization: UtilizationMonitor,
}

fn run_scenario(scenario: Scenario) -> Outcome {
    let workers = [0, 1].map(|id| WorkerId { server: ServerId(id), index: 0 });
    let shard = ShardCopies { serving: workers.into(), ..ShardCopies::default() };
    let map = ShardMap { shards: vec![shard], ..ShardMap::default() };
    let (bound, mut saved) = (scenario.bound_millis * CAPACITY, Position(0));
    let mut limiter = WriteLimiter::<()>::new(Duration::ZERO, saved..saved, bound, &map);
    let outage_start = 3 * scenario.bound_millis;
    let outage = outage_start..outage_start + scenario.outage_millis;
    let mut copies: [CopyModel; 2] = Default::default();
    let (mut outage_end_position, mut last_absence) = (saved, (outage.end, saved));
    let (end_millis, mut queued_count) = (outage.end + scenario.timeout_millis, 0);
    let mut chain_millis = scenario.chain_millis;
    for millis in (0..=end_millis).step_by(STEP_MILLIS as usize) {
        let now = Duration::from_millis(millis);
        for (index, copy) in copies.iter_mut().enumerate() {
            let has_failed = index == 1 && millis >= outage.start;
            if has_failed && millis < outage.end {
                copy.is_serving = scenario.is_pause;
                continue;
            }
            let capacity = if has_failed { scenario.copy_capacity } else { CAPACITY };
            let received = saved.min(copy.applied + bound);
            let byte_count = received.bytes_since(copy.replayed).min(capacity * STEP_MILLIS);
            copy.replayed = copy.replayed + byte_count;
            if has_failed && !copy.is_serving && scenario.pass_millis > 0 {
                if (millis - outage.end).is_multiple_of(scenario.pass_millis) {
                    copy.applied = copy.replayed;
                }
            } else if millis % COMMIT_INTERVAL_MILLIS == 0
                || copy.replayed.bytes_since(copy.applied) > bound / 64
            {
                copy.applied = copy.replayed;
            }
            copy.is_serving |= received == saved;
            let has_chains = has_failed && copy.is_serving && chain_millis > 0;
            if has_chains && limiter.is_in_sync(workers[index]) {
                chain_millis -= STEP_MILLIS;
            }
            let busy_micros =
                if has_chains { 1000 * STEP_MILLIS } else { 1000 * byte_count / capacity };
            copy.sample.busy_time += Duration::from_micros(busy_micros);
            copy.utilization.add_sample(now, &copy.sample, STEADY_LAG_FRACTION, false);
            let limit = ResourceLimit {
                resource: Resource::ApplyLag,
                position_limit: copy.applied + bound,
                window_bytes: bound,
            };
            if millis % 20 == 0 {
                let chain_limit = ResourceLimit {
                    resource: Resource::PageChain,
                    position_limit: received,
                    ..limit
                };
                let report = ReportProgress {
                    worker: workers[index],
                    is_serving: copy.is_serving,
                    received,
                    replay_progress: Some(copy.replayed),
                    saved,
                    limits: [limit].into_iter().chain(has_chains.then_some(chain_limit)).collect(),
                    scarce_resource: scenario.scarce_resource.filter(|_| has_failed),
                    cpu: Some(copy.utilization.build_condition().into()),
                    disk: Some(DiskCondition::default()),
                    ..ReportProgress::default()
                };
                limiter.handle_report(now, saved, &report);
            }
            assert!(!limiter.is_in_sync(workers[index]) || saved <= limit.position_limit);
        }
        // Writers drop what they cannot send.
        for _ in 0..scenario.offered_rate * STEP_MILLIS / APPEND_BYTES {
            if limiter.try_admit(now, saved, APPEND_BYTES) {
                saved = saved + APPEND_BYTES;
            } else if queued_count < MAX_QUEUED_COUNT {
                limiter.enqueue_append(now, WriterId(1), APPEND_BYTES, ());
                queued_count += 1;
            }
        }
        if millis % 10 == 0 {
            limiter.handle_tick(now, saved);
        }
        while let Some(admission) = limiter.poll_admission(now, saved) {
            saved = saved + APPEND_BYTES * u64::from(admission == Admission::Admitted(()));
            queued_count -= 1;
        }
        if millis == outage.end {
            outage_end_position = saved;
        }
        if millis <= outage.end + STEP_MILLIS || !limiter.is_in_sync(workers[1]) {
            last_absence = (millis, saved);
        }
    }
    let absence_millis = last_absence.0 - outage.end;
    Outcome {
        rejoin_millis: (last_absence.0 < end_millis).then_some(absence_millis),
        write_rate: last_absence.1.bytes_since(outage_end_position) / absence_millis,
    }
}

fn check_recovery(scenario: Scenario, max_millis: u64, min_write_rate: u64) {
    let outcome = run_scenario(scenario);
    assert!(
        outcome.rejoin_millis.is_some_and(|millis| millis <= max_millis)
            && outcome.write_rate >= min_write_rate,
        "{scenario:?}: {outcome:?}"
    );
}

#[test]
fn copy_that_was_down_for_15_seconds_rejoins_in_30_while_writers_keep_40_percent() {
    for bound_millis in [1500, 20_000, 300_000] {
        for is_pause in [false, true] {
            check_recovery(Scenario { bound_millis, is_pause, ..OVERLOAD }, 30_000, 400);
        }
    }
}

#[test]
fn copy_whose_applied_position_advances_in_jumps_is_healthy() {
    check_recovery(Scenario { bound_millis: 7000, pass_millis: 5000, ..OVERLOAD }, 32_000, 400);
}

#[test]
fn copy_whose_long_chains_stop_writers_after_its_recovery_is_not_excluded_for_good() {
    check_recovery(Scenario { chain_millis: 4000, bound_millis: 1500, ..OVERLOAD }, 30_000, 400);
    check_recovery(Scenario { chain_millis: 9000, bound_millis: 1500, ..OVERLOAD }, 50_000, 400);
}

#[test]
fn short_outage_or_fast_copy_costs_writers_little() {
    check_recovery(Scenario { outage_millis: 1000, ..OVERLOAD }, 18_000, 900);
    check_recovery(Scenario { outage_millis: 3000, ..OVERLOAD }, 18_000, 780);
    check_recovery(Scenario { copy_capacity: 2500, ..OVERLOAD }, 18_000, 980);
}

#[test]
fn long_outage_takes_twice_its_length() {
    let scenario = Scenario { outage_millis: 200_000, timeout_millis: 400_000, ..OVERLOAD };
    check_recovery(scenario, 360_000, 400);
}

#[test]
fn copy_slows_no_writer_at_a_load_that_the_members_sustain() {
    let scenario = Scenario { offered_rate: 900, timeout_millis: 200_000, ..OVERLOAD };
    check_recovery(Scenario { bound_millis: 5000, ..scenario }, 150_000, 899);
}

#[test]
fn copy_without_spare_capacity_slows_writers_only_after_the_rated_burst() {
    let scenario = Scenario { offered_rate: 900, copy_capacity: 900, ..OVERLOAD };
    let outcome =
        run_scenario(Scenario { bound_millis: 5000, timeout_millis: 1_900_000, ..scenario });
    assert!(outcome.rejoin_millis > Some(1_800_000) && outcome.write_rate > 890, "{outcome:?}");
}

#[test]
fn slow_or_sick_copy_slows_no_writer() {
    for scenario in [
        Scenario { copy_capacity: 20, ..OVERLOAD },
        Scenario { copy_capacity: 600, ..OVERLOAD },
        Scenario { scarce_resource: Some(Resource::DiskSpace), ..OVERLOAD },
    ] {
        let outcome = run_scenario(scenario);
        assert!(
            outcome.rejoin_millis.is_none() && outcome.write_rate > 990,
            "{scenario:?}: {outcome:?}"
        );
    }
}

#[test]
fn last_copy_that_is_behind_catches_up_in_under_one_and_a_half_times_its_time_without_writers() {
    let worker = WorkerId::default();
    let shard = ShardCopies { serving: vec![worker], ..ShardCopies::default() };
    let map = ShardMap { shards: vec![shard], ..ShardMap::default() };
    let (mut received, mut saved, bound) = (Position(0), Position(10_000 * CAPACITY), 1 << 30);
    let mut limiter = WriteLimiter::<()>::new(Duration::ZERO, received..saved, bound, &map);
    let catch_up_millis = (0..60_000).step_by(10).find(|millis| {
        let now = Duration::from_millis(*millis);
        received = saved.min(received + 10 * CAPACITY);
        let resource = Resource::ApplyLag;
        let limit =
            ResourceLimit { resource, position_limit: received + bound, window_bytes: bound };
        let report = ReportProgress { worker, received, limits: vec![limit], ..Default::default() };
        limiter.handle_report(now, saved, &report);
        limiter.handle_tick(now, saved);
        let has_caught_up = received == saved;
        saved = saved + 10 * CAPACITY * u64::from(limiter.try_admit(now, saved, 10 * CAPACITY));
        has_caught_up
    });
    assert!(catch_up_millis.is_some_and(|millis| millis < 15_000), "{catch_up_millis:?}");
}
