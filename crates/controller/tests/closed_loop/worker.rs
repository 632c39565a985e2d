//! A model of one worker: a core that serves reads and replays pages with skewed popularity.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use surgepage_controller::replay::{
    BACKLOG_POINT_COUNT, ReplayController, ReplaySettings, SLOW_READ_THRESHOLD, WorkerSample,
    parse_policy,
};
use surgepage_format::Position;
use surgepage_protocol::WorkerId;
use surgepage_protocol::control::progress::{ProgressReply, ReportProgress};

use crate::simulation::{Conditions, Random, TICK};

/// Backlog points are exact to the bound divided by this.
const INTERVALS_PER_BOUND: u64 = 4096;
/// Spilling, which is free in this model, keeps the usage of memory at this.
const EVICTION_USAGE: f64 = 0.65;
pub const READS_PER_TICK: u64 = 5;
/// How much of an unused quota the disk keeps.
const QUOTA_BURST_SECONDS: f64 = 0.1;
/// The share of time that the disk is busy just below its quota.
const QUOTA_BUSY_FRACTION: f64 = 0.4;
/// A disk that stalls makes one read in this many late.
const READS_PER_LATE_READ: u64 = 35;

pub struct Worker {
    pub id: WorkerId,
    pub controller: ReplayController,
    pub sample: WorkerSample,
    /// The read work that has arrived and is not done.
    pub read_backlog: Duration,
    pending_record_count: u64,
    /// The position of each page's first pending record, which is its key in `chain_lengths`.
    chain_starts: Vec<Position>,
    chain_lengths: BTreeMap<Position, u32>,
    /// The number of keys of `chain_lengths` in each interval of `interval_bytes`.
    interval_counts: BTreeMap<u64, u64>,
    interval_bytes: u64,
    urgent_chains: VecDeque<Position>,
    /// When the core finishes the work that it has started.
    busy_until: Duration,
    /// The images that the disk's quota allows now.
    image_credit: f64,
}

impl Worker {
    pub fn new(id: WorkerId, policy: &str, settings: ReplaySettings) -> Self {
        Self {
            id,
            controller: ReplayController::new(parse_policy(policy).unwrap(), settings),
            sample: WorkerSample::default(),
            read_backlog: Duration::ZERO,
            pending_record_count: 0,
            chain_starts: Vec::new(),
            chain_lengths: BTreeMap::new(),
            interval_counts: BTreeMap::new(),
            interval_bytes: settings.max_apply_lag_bytes / INTERVALS_PER_BOUND,
            urgent_chains: VecDeque::new(),
            busy_until: Duration::ZERO,
            image_credit: 0.0,
        }
    }

    pub fn index_log(&mut self, log_end: Position, conditions: &Conditions, random: &mut Random) {
        self.chain_starts.resize(conditions.popularity.max_rank as usize + 1, Position(0));
        while self.sample.received < log_end {
            self.sample.received = self.sample.received + conditions.record_bytes;
            let page = conditions.popularity.draw_rank(random);
            if !self.chain_lengths.contains_key(&self.chain_starts[page]) {
                self.chain_starts[page] = self.sample.received;
                let interval = self.sample.received.0 / self.interval_bytes;
                *self.interval_counts.entry(interval).or_default() += 1;
            }
            let chain_length = self.chain_lengths.entry(self.chain_starts[page]).or_default();
            *chain_length += 1;
            self.sample.indexed_redo_time += conditions.record_cost;
            self.pending_record_count += 1;
            if *chain_length == conditions.urgent_chain_length {
                self.urgent_chains.push_back(self.chain_starts[page]);
            }
        }
        self.sample.saved = log_end;
    }

    pub fn run_tick(&mut self, now: Duration, conditions: &Conditions) {
        let plan = *self.controller.get_plan();
        self.busy_until = self.busy_until.max(now);
        self.read_backlog += TICK.mul_f64(conditions.read_share);
        self.image_credit = conditions.image_quota.map_or(f64::INFINITY, |rate| {
            (self.image_credit + rate * TICK.as_secs_f64()).min(rate * QUOTA_BURST_SECONDS)
        });
        if plan.is_ahead_of_reads {
            self.replay_pages(now + TICK, conditions);
        }
        let read_time = self.read_backlog.min((now + TICK).saturating_sub(self.busy_until));
        self.read_backlog -= read_time;
        self.busy_until += read_time;
        self.sample.busy_time += read_time;
        self.sample.read_count += READS_PER_TICK;
        if self.read_backlog > SLOW_READ_THRESHOLD {
            self.sample.read_waits.cpu += READS_PER_TICK;
        }
        self.replay_pages(now + TICK, conditions);
        if self.image_credit <= 0.0 || conditions.has_disk_stalls {
            let late_count = u64::from(self.sample.read_count.is_multiple_of(READS_PER_LATE_READ));
            self.sample.disk_busy_time += TICK;
            self.sample.late_read_count += late_count;
            self.sample.read_waits.disk += late_count;
        }
        self.sample.replayed = match self.chain_lengths.first_key_value() {
            Some((position, _)) => Position(position.0 - 1),
            None => self.sample.received,
        };
        self.sample.record_memory_usage = EVICTION_USAGE.min(
            (self.pending_record_count * conditions.record_bytes) as f64
                / conditions.record_memory_bytes,
        );
    }

    fn replay_pages(&mut self, deadline: Duration, conditions: &Conditions) {
        while self.busy_until < deadline
            && let Some(start) = self.urgent_chains.pop_front()
        {
            let earlier_count = self.pending_record_count;
            let cost = self.replay_chain(start, conditions);
            self.sample.urgent_replay_time += cost;
            self.sample.urgent_redo_time +=
                conditions.record_cost * (earlier_count - self.pending_record_count) as u32;
        }
        while let Some((&start, _)) = self.chain_lengths.first_key_value()
            && start <= self.controller.get_plan().get_max_position(self.sample.oldest_replay_count)
            && self.busy_until < deadline
            && self.image_credit > 0.0
            && self.controller.get_wait_time(self.busy_until).is_zero()
        {
            let cost = self.replay_chain(start, conditions);
            self.controller.charge_quantum(self.busy_until, cost);
            self.sample.oldest_replay_time += cost;
            self.sample.oldest_replay_count += 1;
        }
    }

    fn replay_chain(&mut self, start: Position, conditions: &Conditions) -> Duration {
        let Some(length) = self.chain_lengths.remove(&start) else { return Duration::ZERO };
        let interval = start.0 / self.interval_bytes;
        match self.interval_counts[&interval] {
            1 => self.interval_counts.remove(&interval),
            count => self.interval_counts.insert(interval, count - 1),
        };
        let cost = (conditions.page_cost + conditions.record_cost * length)
            .mul_f64(conditions.cost_factor);
        self.busy_until += cost;
        self.sample.busy_time += cost;
        self.pending_record_count -= u64::from(length);
        self.sample.image_count += 1;
        self.image_credit -= 1.0;
        let disk_seconds = conditions.image_quota.map_or(0.0, |rate| QUOTA_BUSY_FRACTION / rate);
        self.sample.disk_busy_time += Duration::from_secs_f64(disk_seconds);
        cost
    }

    pub fn get_pending_page_count(&self) -> usize {
        self.chain_lengths.len()
    }

    pub fn update_plan(&mut self, now: Duration) {
        let (page_count, mut rank) = (self.chain_lengths.len() as u64, 0);
        let get_quantile = |rank| rank * BACKLOG_POINT_COUNT as u64 / page_count;
        let backlog =
            Vec::from_iter(self.interval_counts.iter().filter_map(|(interval, count)| {
                rank += count;
                (get_quantile(rank) > get_quantile(rank - count))
                    .then_some((Position(interval * self.interval_bytes), rank))
            }));
        self.controller.update_plan(now, &self.sample, &backlog);
    }

    pub fn build_report(&self) -> ReportProgress {
        let limits = self.controller.compute_limits(&self.sample);
        ReportProgress { worker: self.id, is_serving: true, limits, ..ReportProgress::default() }
    }

    pub fn handle_reply(&mut self, reply: &ProgressReply) {
        self.sample.is_in_sync = reply.is_in_sync;
        self.sample.next_append_bytes = reply.next_append_bytes;
    }
}
