//! Writers, a log leader and workers, connected in simulated time.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use surgepage_controller::pushback::{Admission, WriteLimiter};
use surgepage_controller::replay::{COMMITS_PER_LAG_BOUND, ReplaySettings, UPDATE_INTERVAL};
use surgepage_format::{Position, mix_bits};
use surgepage_protocol::shard::{ShardCopies, ShardMap};
use surgepage_protocol::{ServerId, WorkerId, WriterId};

use crate::worker::{READS_PER_TICK, Worker};

pub const TICK: Duration = Duration::from_millis(1);
const WINDOW: Duration = Duration::from_millis(100);
const REPORT_INTERVAL: Duration = Duration::from_millis(20);
const CHECKPOINT_INTERVAL: Duration = Duration::from_millis(130);
const WRITER_COUNT: f64 = 48.0;

/// A seeded random number generator.
pub struct Random(u64);

impl Random {
    pub fn draw_fraction(&mut self) -> f64 {
        self.0 = self.0.wrapping_add(0x9e37_79b9_7f4a_7c15);
        (mix_bits(self.0) >> 11) as f64 / (1u64 << 53) as f64
    }
}

/// A continuous Zipf distribution of writes over the pages' ranks.
#[derive(Clone, Copy)]
pub struct Popularity {
    pub min_rank: f64,
    pub max_rank: f64,
    /// The exponent. 0 is uniform.
    pub skew: f64,
}

impl Popularity {
    pub fn draw_rank(&self, random: &mut Random) -> usize {
        let (fraction, exponent) = (random.draw_fraction(), 1.0 - self.skew);
        let rank_ratio = self.max_rank / self.min_rank;
        let factor = if exponent == 0.0 {
            rank_ratio.powf(fraction)
        } else {
            (1.0 + fraction * (rank_ratio.powf(exponent) - 1.0)).powf(exponent.recip())
        };
        (self.min_rank * factor) as usize
    }
}

/// The load and the environment at one instant.
#[derive(Clone, Copy)]
pub struct Conditions {
    pub log_bytes_per_second: f64,
    pub batch_bytes: u64,
    /// The share of the core that reads need.
    pub read_share: f64,
    pub popularity: Popularity,
    /// The log bytes for each record that the worker indexes.
    pub record_bytes: u64,
    pub record_cost: Duration,
    pub urgent_chain_length: u32,
    pub page_cost: Duration,
    /// Multiplies the cost of replay.
    pub cost_factor: f64,
    /// The pending records that fit in the worker's memory.
    pub record_memory_bytes: f64,
    /// The disk's quota in images a second. Beyond it, the disk stalls replay and some reads.
    pub image_quota: Option<f64>,
    /// Whether the disk stalls those reads whatever replay does.
    pub has_disk_stalls: bool,
    pub report_delay: Duration,
    pub report_loss_fraction: f64,
}

impl Conditions {
    pub fn with_rate(log_bytes_per_second: f64) -> Self {
        Self {
            log_bytes_per_second,
            batch_bytes: 1000,
            read_share: 0.3,
            popularity: Popularity { min_rank: 1.0, max_rank: 100_000.0, skew: 1.0 },
            record_bytes: 1000,
            record_cost: Duration::from_micros(50),
            urgent_chain_length: 8,
            page_cost: Duration::from_micros(100),
            cost_factor: 1.0,
            record_memory_bytes: f64::INFINITY,
            image_quota: None,
            has_disk_stalls: false,
            report_delay: TICK,
            report_loss_fraction: 0.0,
        }
    }
}

/// What happened in 100 ms.
#[derive(Clone, Copy, Debug, Default)]
pub struct Window {
    pub saved_bytes_per_second: f64,
    /// The largest apply lag, as a fraction of the bound.
    pub lag_fraction: f64,
    pub cpu_share: f64,
    pub pushback_seconds: f64,
    pub read_delay_millis: f64,
    pub late_read_fraction: f64,
    pub images_written: f64,
    /// The total since the start.
    pub oldest_replay_count: f64,
    pub pending_page_count: f64,
}

pub struct Trace(Vec<Window>);

#[derive(Debug)]
pub struct Summary {
    pub mean: f64,
    pub min: f64,
    pub max: f64,
    /// The standard deviation over the mean.
    pub variation: f64,
}

impl Trace {
    pub fn summarize(&self, seconds: Range<usize>, select: fn(&Window) -> f64) -> Summary {
        let values = self.0[seconds.start * 10..seconds.end * 10].iter().map(select);
        let count = values.len() as f64;
        let mean = values.clone().sum::<f64>() / count;
        let variance = values.clone().map(|value| (value - mean).powi(2)).sum::<f64>() / count;
        let (min, max) = (values.clone().fold(f64::MAX, f64::min), values.fold(0.0, f64::max));
        Summary { mean, min, max, variation: variance.sqrt() / mean }
    }
}

struct Leader {
    limiter: WriteLimiter<u64>,
    log_end: Position,
    next_arrival_in_batches: f64,
}

impl Leader {
    /// Offers one tick of Poisson arrivals. Refused appends are dropped.
    fn run_tick(&mut self, now: Duration, conditions: &Conditions, random: &mut Random) {
        let batch_bytes = conditions.batch_bytes;
        self.next_arrival_in_batches -=
            conditions.log_bytes_per_second * TICK.as_secs_f64() / batch_bytes as f64;
        while self.next_arrival_in_batches < 0.0 {
            self.next_arrival_in_batches -= (1.0 - random.draw_fraction()).ln();
            if self.limiter.try_admit(now, self.log_end, batch_bytes) {
                self.log_end = self.log_end + batch_bytes;
            } else {
                let writer = WriterId((random.draw_fraction() * WRITER_COUNT) as u64);
                self.limiter.enqueue_append(now, writer, batch_bytes, batch_bytes);
            }
        }
        while let Some(admission) = self.limiter.poll_admission(now, self.log_end) {
            if let Admission::Admitted(byte_count) = admission {
                self.log_end = self.log_end + byte_count;
            }
        }
    }
}

/// Runs `policy` under the conditions that `get_conditions` gives for each time in seconds.
/// It asserts the lag bound at every tick.
pub fn run_simulation(
    policy: &str,
    settings: ReplaySettings,
    duration_seconds: u32,
    get_conditions: impl Fn(f64) -> Conditions,
) -> Trace {
    run_cluster_simulation(policy, settings, duration_seconds, 1, |seconds, _| {
        get_conditions(seconds)
    })
}

/// Like [`run_simulation`], with `server_count` workers that have one shard each. `get_conditions`
/// also takes the server's id. The offered load and the worker's figures are those of server 0.
pub fn run_cluster_simulation(
    policy: &str,
    settings: ReplaySettings,
    duration_seconds: u32,
    server_count: u32,
    get_conditions: impl Fn(f64, u32) -> Conditions,
) -> Trace {
    let ids = (0..server_count).map(|server| WorkerId { server: ServerId(server), index: 0 });
    let shards = ids.clone().map(|id| ShardCopies { serving: vec![id], ..ShardCopies::default() });
    let map = ShardMap { shards: shards.collect(), ..ShardMap::default() };
    let bound = settings.max_apply_lag_bytes;
    let limiter = WriteLimiter::new(Duration::ZERO, Position(0)..Position(0), bound, &map);
    let mut leader = Leader { limiter, log_end: Position(0), next_arrival_in_batches: 0.0 };
    let mut workers = Vec::from_iter(ids.map(|id| Worker::new(id, policy, settings)));
    let (mut random, mut reports) = (Random(1), VecDeque::new());
    let mut windows = vec![Window::default(); duration_seconds as usize * 10];
    for now in (0..duration_seconds * 1000).map(|index| TICK * index) {
        let is_due = |interval: Duration| now.as_millis().is_multiple_of(interval.as_millis());
        let get_conditions =
            |worker: &Worker| get_conditions(now.as_secs_f64(), worker.id.server.0);
        let (start, pushback_time) = (leader.log_end, leader.limiter.get_pushback_time());
        if is_due(UPDATE_INTERVAL) {
            leader.limiter.handle_tick(now, leader.log_end);
            workers.iter_mut().for_each(|worker| worker.update_plan(now));
        }
        for worker in &mut workers {
            let conditions = get_conditions(worker);
            let undurable_bytes = worker.sample.replayed.bytes_since(worker.sample.applied);
            if is_due(CHECKPOINT_INTERVAL) || undurable_bytes > bound / COMMITS_PER_LAG_BOUND {
                worker.sample.applied = worker.sample.replayed;
            }
            if is_due(REPORT_INTERVAL) && random.draw_fraction() >= conditions.report_loss_fraction
            {
                reports.push_back((now + conditions.report_delay, worker.build_report()));
            }
        }
        while let Some((_, report)) = reports.pop_front_if(|(time, _)| *time <= now) {
            let reply = leader.limiter.handle_report(now, leader.log_end, &report);
            workers[report.worker.server.0 as usize].handle_reply(&reply);
        }
        leader.run_tick(now, &get_conditions(&workers[0]), &mut random);
        let (earlier, mut lag_bytes) = (workers[0].sample, 0);
        for worker in &mut workers {
            let conditions = get_conditions(worker);
            worker.index_log(leader.log_end, &conditions, &mut random);
            worker.run_tick(now, &conditions);
            lag_bytes = lag_bytes.max(leader.log_end.bytes_since(worker.sample.applied));
        }

        let worker = &workers[0];
        assert!(lag_bytes <= bound, "the lag is {lag_bytes} at {now:?}; the bound is {bound}");
        let window = &mut windows[(now.as_millis() / WINDOW.as_millis()) as usize];
        window.saved_bytes_per_second +=
            leader.log_end.bytes_since(start) as f64 / WINDOW.as_secs_f64();
        window.lag_fraction = window.lag_fraction.max(lag_bytes as f64 / bound as f64);
        window.cpu_share = worker.controller.get_plan().cpu_share;
        window.pushback_seconds +=
            (leader.limiter.get_pushback_time() - pushback_time).as_secs_f64();
        window.read_delay_millis =
            window.read_delay_millis.max(worker.read_backlog.as_secs_f64() * 1e3);
        window.late_read_fraction += (worker.sample.late_read_count - earlier.late_read_count)
            as f64
            / (READS_PER_TICK as f64 * WINDOW.div_duration_f64(TICK));
        window.images_written += (worker.sample.image_count - earlier.image_count) as f64;
        window.oldest_replay_count = worker.sample.oldest_replay_count as f64;
        window.pending_page_count = worker.get_pending_page_count() as f64;
    }
    Trace(windows)
}
