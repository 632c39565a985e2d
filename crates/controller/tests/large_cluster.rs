//! The write limiter with 1,000 servers of four workers, and late and lost reports, in simulated time.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::Duration;

use fastrand::Rng;
use surgepage_controller::pushback::{Admission, WriteLimiter};
use surgepage_controller::replay::{ReplayController, ReplaySettings, WorkerSample, parse_policy};
use surgepage_format::Position;
use surgepage_protocol::control::progress::ReportProgress;
use surgepage_protocol::shard::{ShardCopies, ShardMap};
use surgepage_protocol::{ServerId, WorkerId, WriterId};

const TICK: Duration = Duration::from_millis(1);
const MAX_APPLY_LAG_BYTES: u64 = 10_000_000_000;
const BATCH_BYTES: u64 = 20_000;
const LARGE_WORKER_COUNT: usize = 4000;

/// How long a worker waits for the reply to a lost report.
const REPORT_TIMEOUT: Duration = Duration::from_millis(500);

/// The offered rate rises from 40 to 700 MB/s at this time.
const STEP_TIME: Duration = Duration::from_secs(4);

/// The resources of the first `worker_count` workers. Those of the others are unlimited.
#[derive(Clone, Copy, Debug)]
struct Constraint {
    worker_count: usize,
    receive_bytes_per_second: f64,
    replay_bytes_per_second: f64,
    base_memory_usage: f64,
    /// The unapplied log that would fill the memory.
    memory_log_bytes: f64,
    base_overdue_time: Duration,
    /// Whether all unapplied log is overdue replay.
    has_hot_page: bool,
    /// When the workers stop.
    failure_time: Duration,
    report_loss_fraction: f64,
}

const UNLIMITED: Constraint = Constraint {
    worker_count: LARGE_WORKER_COUNT,
    receive_bytes_per_second: 1e12,
    replay_bytes_per_second: 1e12,
    base_memory_usage: 0.0,
    memory_log_bytes: f64::INFINITY,
    base_overdue_time: Duration::ZERO,
    has_hot_page: false,
    failure_time: Duration::MAX,
    report_loss_fraction: 0.002,
};

/// The state that all workers with one constraint share.
struct WorkerModel {
    constraint: Constraint,
    controller: ReplayController,
    sample: WorkerSample,
}

impl WorkerModel {
    fn new(constraint: Constraint) -> Self {
        let settings = ReplaySettings {
            max_apply_lag_bytes: MAX_APPLY_LAG_BYTES,
            max_record_age: Duration::from_secs(300),
        };
        let controller = ReplayController::new(parse_policy("idle").unwrap(), settings);
        Self { constraint, controller, sample: WorkerSample::default() }
    }

    fn run_tick(&mut self, now: Duration, saved: Position) {
        let (constraint, sample) = (self.constraint, &mut self.sample);
        let advance = |position, rate: f64| position + (rate * TICK.as_secs_f64()) as u64;
        sample.saved = saved;
        sample.received = saved.min(advance(sample.received, constraint.receive_bytes_per_second));
        sample.applied =
            sample.received.min(advance(sample.applied, constraint.replay_bytes_per_second));
        let backlog = sample.received.bytes_since(sample.applied) as f64;
        sample.memory_usage = constraint.base_memory_usage + backlog / constraint.memory_log_bytes;
        let overdue_bytes = if constraint.has_hot_page { backlog } else { 0.0 };
        sample.overdue_replay_time = constraint.base_overdue_time
            + Duration::from_secs_f64(overdue_bytes / constraint.replay_bytes_per_second);
        self.controller.update_plan(now, sample, &[]);
        assert!(saved.bytes_since(sample.applied) <= MAX_APPLY_LAG_BYTES, "at {now:?}");
    }

    fn build_report(&self, worker: WorkerId) -> ReportProgress {
        let WorkerSample { saved, received, applied, .. } = self.sample;
        let limits = self.controller.compute_limits(&self.sample);
        let report = ReportProgress { is_serving: true, ..ReportProgress::default() };
        ReportProgress { worker, saved, received, applied, limits, ..report }
    }
}

#[derive(Debug, Default)]
struct Outcome {
    /// The rate in the second half of the run.
    saved_bytes_per_second: f64,
    pushback_time: Duration,
    reports_per_second: f64,
    /// The longest that a worker needed for the log that it lacked, in the second half of the run.
    max_receive_millis: f64,
    /// The longest time between two reports of a worker, of which at most one in between was lost.
    max_report_gap: Duration,
    /// How often a worker was out of the in-sync set after such a gap.
    eviction_count: u32,
    /// When the first worker first was out of the in-sync set.
    removal_time: Option<Duration>,
}

/// Workers with consecutive indexes are on different servers, and share a shard.
fn build_map(workers: &[WorkerId]) -> ShardMap {
    let pairs = workers.iter().zip(workers.iter().cycle().skip(1));
    let shards = pairs.map(|(first, second)| ShardCopies {
        serving: vec![*first, *second],
        ..Default::default()
    });
    ShardMap { shards: shards.collect(), ..ShardMap::default() }
}

/// Offers one tick of appends, and returns the new end of the log. Refused appends are dropped.
fn offer_appends(limiter: &mut WriteLimiter<()>, now: Duration, mut log_end: Position) -> Position {
    let offered_bytes = if now < STEP_TIME { 40_000 } else { 700_000 };
    for writer in (0..offered_bytes / BATCH_BYTES).map(WriterId) {
        if limiter.try_admit(now, log_end, BATCH_BYTES) {
            log_end = log_end + BATCH_BYTES;
        } else {
            limiter.enqueue_append(now, writer, BATCH_BYTES, ());
        }
    }
    while let Some(admission) = limiter.poll_admission(now, log_end) {
        log_end = log_end + if admission == Admission::Admitted(()) { BATCH_BYTES } else { 0 };
    }
    log_end
}

fn run_simulation(worker_count: usize, seconds: u32, constraint: Constraint) -> Outcome {
    let server_count = (worker_count / 4).max(2);
    let workers = Vec::from_iter((0..worker_count).map(|index| WorkerId {
        server: ServerId((index % server_count) as u32),
        index: (index / server_count) as u16,
    }));
    let (mut log_end, mut random, mut outcome) =
        (Position(0), Rng::with_seed(1), Outcome::default());
    let mut limiter = WriteLimiter::new(
        Duration::ZERO,
        log_end..log_end,
        MAX_APPLY_LAG_BYTES,
        &build_map(&workers),
    );
    let mut models = [UNLIMITED, constraint].map(WorkerModel::new);
    // Each worker's next event sends a report, or delivers the one in flight.
    let mut events: BinaryHeap<_> =
        (0..worker_count).map(|index| Reverse((TICK * random.u32(..200), index))).collect();
    let mut reports_in_flight = vec![None; worker_count];
    let mut arrivals = vec![(Duration::ZERO, 0); worker_count];
    for tick_index in 0..seconds * 1000 {
        let (now, start) = (TICK * tick_index, log_end);
        if tick_index % 10 == 0 {
            limiter.handle_tick(now, log_end);
        }
        log_end = offer_appends(&mut limiter, now, log_end);
        models.iter_mut().for_each(|model| model.run_tick(now, log_end));
        while let Some(Reverse((_, index))) =
            events.peek().copied().filter(|event| event.0.0 <= now)
        {
            events.pop();
            let is_constrained = index < constraint.worker_count;
            let (arrival_time, loss_count) = &mut arrivals[index];
            let delay = if let Some(report) = reports_in_flight[index].take() {
                if std::mem::take(loss_count) <= 1 {
                    outcome.max_report_gap = outcome.max_report_gap.max(now - *arrival_time);
                    outcome.eviction_count += u32::from(!limiter.is_in_sync(workers[index]));
                }
                *arrival_time = now;
                outcome.reports_per_second += 1.0 / f64::from(seconds);
                let reply = limiter.handle_report(now, log_end, &report);
                Duration::from_micros(reply.report_interval_micros)
            } else if is_constrained && now >= constraint.failure_time {
                continue;
            } else if random.f64() < constraint.report_loss_fraction {
                *loss_count += 1;
                REPORT_TIMEOUT
            } else {
                let model = &models[usize::from(is_constrained)];
                reports_in_flight[index] = Some(model.build_report(workers[index]));
                if random.f64() < 0.02 { TICK * random.u32(..150) } else { TICK }
            };
            events.push(Reverse((now + delay, index)));
        }
        if tick_index >= seconds * 500 {
            outcome.saved_bytes_per_second +=
                log_end.bytes_since(start) as f64 * 2.0 / f64::from(seconds);
            let missing_bytes = log_end.bytes_since(models[1].sample.received) as f64;
            let receive_millis = 1e3 * missing_bytes / constraint.receive_bytes_per_second;
            outcome.max_receive_millis = outcome.max_receive_millis.max(receive_millis);
        }
        if !limiter.is_in_sync(workers[0]) {
            outcome.removal_time.get_or_insert(now);
        }
    }
    outcome.pushback_time = limiter.get_pushback_time();
    println!("{} of {worker_count} workers: {outcome:.0?}", constraint.worker_count);
    outcome
}

#[test]
fn resources_that_are_not_short_cause_no_pushback() {
    for cluster_size in [4, 40, LARGE_WORKER_COUNT] {
        for (worker_count, base_memory_usage) in [(1, 0.55), (1, 0.74), (cluster_size, 0.74)] {
            let constraint = Constraint { worker_count, base_memory_usage, ..UNLIMITED };
            let outcome = run_simulation(cluster_size, 10, constraint);
            assert_eq!(outcome.pushback_time, Duration::ZERO, "{cluster_size}: {constraint:?}");
        }
    }
}

#[test]
fn slightly_overdue_replay_does_not_lower_the_saved_rate() {
    let base_overdue_time = Duration::from_millis(150);
    let constraint = Constraint { worker_count: 1, base_overdue_time, ..UNLIMITED };
    let outcome = run_simulation(LARGE_WORKER_COUNT, 20, constraint);
    assert!(outcome.saved_bytes_per_second > 693e6, "{outcome:?}");
}

#[test]
fn one_lost_report_is_far_from_the_silence_timeouts() {
    let constraint = Constraint { report_loss_fraction: 0.05, ..UNLIMITED };
    let outcome = run_simulation(LARGE_WORKER_COUNT, 20, constraint);
    assert!(outcome.max_report_gap < Duration::from_millis(1200), "{outcome:?}");
    assert_eq!((outcome.eviction_count, outcome.pushback_time), (0, Duration::ZERO));
}

#[test]
fn failed_worker_leaves_the_in_sync_set_before_it_stops_writers() {
    let failure_time = Duration::from_secs(10);
    for (base_memory_usage, max_delay_millis) in [(0.6, 2100), (0.8, 300)] {
        let constraint = Constraint {
            worker_count: 1,
            base_memory_usage,
            failure_time,
            report_loss_fraction: 0.0,
            ..UNLIMITED
        };
        let outcome = run_simulation(LARGE_WORKER_COUNT, 20, constraint);
        let delay = outcome.removal_time.unwrap() - failure_time;
        assert!(delay <= Duration::from_millis(max_delay_millis), "{outcome:?}");
        assert!(outcome.saved_bytes_per_second > 693e6, "{outcome:?}");
    }
}

/// Applies `constraint` to both copies of one shard, to a tenth of the workers and to all of them.
fn check_overload(constraint: Constraint) {
    let expected_rate = run_simulation(4, 60, constraint).saved_bytes_per_second;
    let outcomes = [2, LARGE_WORKER_COUNT / 10, LARGE_WORKER_COUNT].map(|worker_count| {
        run_simulation(LARGE_WORKER_COUNT, 60, Constraint { worker_count, ..constraint })
    });
    for outcome in outcomes {
        let ratio = outcome.saved_bytes_per_second / expected_rate;
        assert!((0.95..1.05).contains(&ratio), "{outcome:?}, but 4 workers save {expected_rate}");
        assert!(outcome.reports_per_second < 10_000.0, "{outcome:?}");
        assert!(outcome.max_receive_millis < 1000.0, "{outcome:?}");
    }
}

const SLOW_REPLAY: Constraint = Constraint { replay_bytes_per_second: 300e6, ..UNLIMITED };

#[test]
fn overload_of_apply_lag_saves_as_much_as_with_four_workers() {
    check_overload(SLOW_REPLAY);
}

#[test]
fn overload_of_memory_saves_as_much_as_with_four_workers() {
    check_overload(Constraint { base_memory_usage: 0.4, memory_log_bytes: 8e9, ..SLOW_REPLAY });
}

#[test]
fn overload_of_hot_pages_saves_as_much_as_with_four_workers() {
    check_overload(Constraint { has_hot_page: true, ..SLOW_REPLAY });
}

#[test]
fn overload_of_receiving_saves_as_much_as_with_four_workers() {
    check_overload(Constraint { receive_bytes_per_second: 300e6, ..UNLIMITED });
}
