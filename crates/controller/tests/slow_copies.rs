//! Copies with slow CPUs or slow or full disks, and loads that must not look like them, in simulated time.

use std::ops::Range;
use std::time::Duration;

use surgepage_controller::pushback::{Admission, DiskFault, WriteLimiter};
use surgepage_controller::replay::WorkerSample;
use surgepage_controller::utilization::UtilizationMonitor;
use surgepage_format::Position;
use surgepage_protocol::control::progress::{
    DiskCondition, ReportProgress, Resource, ResourceLimit,
};
use surgepage_protocol::shard::{ShardCopies, ShardMap};
use surgepage_protocol::{ServerId, WorkerId, WriterId};

/// Writers offer this many bytes in each millisecond.
const OFFERED_RATE: u64 = 1000;
const BOUND: u64 = 5000 * OFFERED_RATE;
const FAULT_SECONDS: Range<u64> = 10..30;

#[derive(Clone, Copy)]
struct Disk {
    /// The log bytes that it applies in a millisecond.
    capacity: u64,
    /// The rate at which its core, and its background requests, would take all of the time. `None` is `capacity`.
    full_rates: [Option<u64>; 2],
    latency_micros: u64,
    usage: f64,
}

const HEALTHY: Disk =
    Disk { capacity: 3000, full_rates: [None, Some(9000)], latency_micros: 300, usage: 0.5 };
const DISK_BOUND: Disk = Disk { full_rates: [Some(3000), None], ..HEALTHY };
const SLOW: Disk = Disk { capacity: 20, latency_micros: 50_000, ..DISK_BOUND };
const SLOW_CPU: Disk = Disk { capacity: SLOW.capacity, ..HEALTHY };
const FULL: Disk = Disk { capacity: 0, usage: 1.0, ..HEALTHY };

#[derive(Debug, Default)]
struct Outcome {
    refused_millis: u64,
    /// For how long each server was outside the set.
    excluded_millis: [u64; 3],
    /// How often any server left the set.
    exclusion_count: u32,
    named_fault: Option<(WorkerId, DiskFault)>,
}

fn create_worker_id(server: usize) -> WorkerId {
    WorkerId { server: ServerId(server as u32), index: 0 }
}

fn create_report(server: usize, disk: Disk, applied: Position, saved: Position) -> ReportProgress {
    let received = saved.min(applied + BOUND);
    let create_limit =
        |resource, position_limit| ResourceLimit { resource, position_limit, window_bytes: BOUND };
    let mut limits = vec![create_limit(Resource::ApplyLag, applied + BOUND)];
    limits.extend((disk.usage >= 1.0).then(|| create_limit(Resource::DiskSpace, received)));
    let Disk { latency_micros: micros, usage, .. } = disk;
    let disk =
        Some(DiskCondition { min_latency_micros: micros, max_latency_micros: micros, usage });
    let worker = create_worker_id(server);
    ReportProgress { worker, is_serving: true, received, saved, limits, disk, ..Default::default() }
}

/// Runs a minute in which server 0 shares one shard with each of two others. `get_disks` takes the
/// second and the recent write rate. Every server must be in the set at the end.
fn run_simulation(get_disks: impl Fn(u64, u64) -> [Disk; 3]) -> Outcome {
    let shards = [[0, 1], [0, 2]].map(|servers| ShardCopies {
        serving: servers.map(create_worker_id).into(),
        ..ShardCopies::default()
    });
    let map = ShardMap { shards: shards.into(), ..ShardMap::default() };
    let (mut saved, mut applied, mut write_rate) = (Position(0), [Position(0); 3], 0.0);
    let mut limiter = WriteLimiter::<()>::new(Duration::ZERO, saved..saved, BOUND, &map);
    let (mut outcome, mut has_queued_append) = (Outcome::default(), false);
    let mut monitors: [(UtilizationMonitor, WorkerSample); 3] = Default::default();
    for millis in 0..60_000 {
        let now = Duration::from_millis(millis);
        for (server, disk) in get_disks(now.as_secs(), write_rate as u64).into_iter().enumerate() {
            let byte_count = saved.bytes_since(applied[server]).min(disk.capacity);
            applied[server] = applied[server] + byte_count;
            let [core_time, disk_time] = disk.full_rates.map(|rate| {
                Duration::from_micros(1000 * byte_count / rate.unwrap_or(disk.capacity).max(1))
            });
            let (monitor, sample) = &mut monitors[server];
            sample.busy_time += core_time;
            sample.disk_busy_time += disk_time;
            // The model has no optional replay.
            monitor.add_sample(now, sample, 1.0, false);
            let was_in_sync = limiter.is_in_sync(create_worker_id(server));
            if millis % 20 == 0 {
                let report = create_report(server, disk, applied[server], saved);
                let cpu = Some(monitor.build_condition().into());
                limiter.handle_report(now, saved, &ReportProgress { cpu, ..report });
            }
            let is_in_sync = limiter.is_in_sync(create_worker_id(server));
            assert!(!is_in_sync || saved <= applied[server] + BOUND, "{server} at {now:?}");
            outcome.excluded_millis[server] += u64::from(!is_in_sync);
            outcome.exclusion_count += u32::from(was_in_sync && !is_in_sync);
        }
        if !has_queued_append && !limiter.try_admit(now, saved, OFFERED_RATE) {
            limiter.enqueue_append(now, WriterId(1), OFFERED_RATE, ());
            has_queued_append = true;
        }
        let admission = match has_queued_append {
            true => limiter.poll_admission(now, saved),
            false => Some(Admission::Admitted(())),
        };
        has_queued_append = admission.is_none();
        let byte_count = OFFERED_RATE * u64::from(admission == Some(Admission::Admitted(())));
        outcome.refused_millis += u64::from(byte_count == 0);
        saved = saved + byte_count;
        write_rate += (byte_count as f64 - write_rate) / 300.0;
        limiter.handle_tick(now, saved);
        outcome.named_fault = outcome.named_fault.or(limiter.list_excluded_workers().next());
    }
    assert!((0..3).all(|server| limiter.is_in_sync(create_worker_id(server))), "{outcome:?}");
    assert_eq!(limiter.list_excluded_workers().count(), 0);
    outcome
}

fn run_fault(disks: [Disk; 3]) -> Outcome {
    run_simulation(|second, _| if FAULT_SECONDS.contains(&second) { disks } else { [HEALTHY; 3] })
}

#[test]
fn copy_with_a_slow_or_full_disk_delays_no_append_and_rejoins() {
    for (disk, fault) in [(SLOW, DiskFault::Slow), (FULL, DiskFault::Full)] {
        let outcome = run_fault([disk, HEALTHY, HEALTHY]);
        assert_eq!(outcome.named_fault, Some((create_worker_id(0), fault)));
        assert_eq!((outcome.refused_millis, &outcome.excluded_millis[1..]), (0, &[0, 0][..]));
    }
}

#[test]
fn copy_with_a_slow_cpu_delays_no_append() {
    let outcome = run_fault([SLOW_CPU, HEALTHY, HEALTHY]);
    assert_eq!(outcome.named_fault, Some((create_worker_id(0), DiskFault::Saturated)));
    assert_eq!((outcome.refused_millis, &outcome.excluded_millis[1..]), (0, &[0, 0][..]));
}

#[test]
fn copy_that_sleeps_while_it_falls_behind_delays_no_append_beside_busy_copies() {
    // Its core is a sixth busy and its disk answers in 2 ms, as with late wake-ups.
    let starved = Disk { capacity: 500, latency_micros: 2000, ..DISK_BOUND };
    let busy = Disk { capacity: 1400, ..HEALTHY };
    let outcome = run_fault([starved, busy, busy]);
    assert_eq!(outcome.named_fault, Some((create_worker_id(0), DiskFault::Saturated)));
    assert_eq!((outcome.refused_millis, &outcome.excluded_millis[1..]), (0, &[0, 0][..]));
}

#[test]
fn copy_stays_if_one_of_its_shards_has_no_better_copy() {
    let nearly_full = Disk { usage: 0.97, ..HEALTHY };
    let filling_outcome = run_simulation(|second, _| {
        [if FAULT_SECONDS.contains(&second) { FULL } else { nearly_full }, HEALTHY, nearly_full]
    });
    let [slow_outcome, mixed_outcome] = [SLOW, FULL].map(|disk| run_fault([SLOW, HEALTHY, disk]));
    let cpu_outcome = run_fault([SLOW_CPU, HEALTHY, SLOW_CPU]);
    for outcome in [filling_outcome, slow_outcome, mixed_outcome, cpu_outcome] {
        assert!(outcome.excluded_millis[0] == 0 && outcome.refused_millis > 0, "{outcome:?}");
    }
}

#[test]
fn general_overload_slows_writers_and_excludes_no_copy() {
    // The limit is the CPU, and then the disks.
    for latencies in [[5000, 300, 300], [90_000, 20_000, 15_000]] {
        let outcome = run_simulation(|_, _| {
            [0, 1, 2].map(|server| Disk {
                capacity: [500, 600, 750][server],
                latency_micros: latencies[server],
                ..if latencies[1] > 10_000 { DISK_BOUND } else { HEALTHY }
            })
        });
        assert!(
            outcome.excluded_millis == [0; 3] && outcome.refused_millis > 20_000,
            "{outcome:?}"
        );
    }
}

#[test]
fn bursts_that_fit_the_bound_exclude_no_copy_however_slow() {
    for disk in [SLOW, SLOW_CPU] {
        let outcome = run_simulation(|second, _| {
            [if second % 6 < 3 { disk } else { HEALTHY }, HEALTHY, HEALTHY]
        });
        assert_eq!((outcome.refused_millis, outcome.excluded_millis), (0, [0; 3]));
    }
}

#[test]
fn exclusion_ends_within_a_second_if_it_overloads_rate_limited_disks() {
    let outcome = run_simulation(|_, write_rate| {
        let latency_micros = if write_rate >= 850 { 40_000 } else { 300 };
        let other = Disk { capacity: 850, latency_micros, ..HEALTHY };
        [Disk { capacity: 800, ..SLOW }, other, other]
    });
    assert!(outcome.excluded_millis.iter().sum::<u64>() < 1000, "{outcome:?}");
}

#[test]
fn overload_of_rate_limited_disks_that_look_idle_excludes_a_copy_only_once() {
    let other = Disk { capacity: 550, full_rates: [Some(3000); 2], ..HEALTHY };
    let disks = [Disk { capacity: 500, ..DISK_BOUND }, other, other];
    let outcome = run_simulation(|second, _| if second < 55 { disks } else { [HEALTHY; 3] });
    assert_eq!(outcome.exclusion_count, 1, "{outcome:?}");
}

#[test]
#[should_panic(expected = "known issue: two slow servers delay appends")]
fn two_slow_servers_that_share_a_shard_delay_no_append_beside_a_fast_one() {
    let outcome = run_fault([SLOW, HEALTHY, SLOW]);
    assert!(
        outcome.refused_millis == 0,
        "known issue: two slow servers delay appends: {outcome:?}"
    );
}
