//! The in-sync set: the workers whose limits apply to writers.
//!
//! Invariant: every shard has a serving copy in the set. Subject to that, a worker leaves it if it
//! is silent, recovering, or has a faulty disk or CPU, so one failure never stops writers. Only the limit on
//! receive lag ignores membership: it follows whichever copy of a shard can answer the newest reads.
//! In an overload, a healthy worker outside the set slows writers until it can rejoin.

mod exclusion;
mod recovery;

use std::collections::BTreeMap;
use std::time::Duration;

use surgepage_format::Position;
use surgepage_protocol::WorkerId;
use surgepage_protocol::control::progress::{
    CpuCondition, DiskCondition, ReportProgress, Resource, ResourceLimit,
};
use surgepage_protocol::planted_bug::PlantedBug;
use surgepage_protocol::shard::ServingTopology;

pub use self::exclusion::DiskFault;
use self::recovery::{RecoveryPacer, find_recovered_position};
use super::lag_bound::get_headroom;
use super::memory_headroom::MemoryHeadrooms;
use super::receive_lag::{MIN_THROTTLED_LAG, ReceiveLagEstimator};
use super::report_pacing::{
    MIN_REPORT_INTERVAL, compute_report_interval, compute_silence_timeout, is_urgent,
};
use super::reported_limits::{Shortages, widen_limit};
use super::shard_skew::StreamSkew;

/// The lag headroom for an early rejoin. Overload leaves more.
const MIN_REJOIN_HEADROOM: f64 = 0.25;

/// A copy that has slowed writers is not compared with the others for this long, since that has left
/// their CPUs and disks idle, and its long chains may do so for some seconds more.
const RECOVERY_HOLD_DURATION: Duration = Duration::from_secs(8);

/// It is small, since commits wait while all of them are scanned or moved.
#[derive(Debug)]
struct WorkerState {
    is_in_sync: bool,
    is_serving: bool,
    /// Whether it is among the workers that report more often.
    is_urgent: bool,
    /// Whether it has not reported since the term began or since it left for silence.
    is_silent: bool,
    silence_time: Duration,
    report: Box<LatestReport>,
}

#[derive(Debug, Default)]
struct LatestReport {
    time: Duration,
    /// The end of the saved log at `time`.
    saved: Position,
    /// When the worker was asked to report again.
    interval: Duration,
    /// How much of the throttled range of its tightest limit was used, in its last report as a member.
    throttle_usage: f64,
    limits: Vec<ResourceLimit>,
    shortages: Shortages,
    receive_lag: ReceiveLagEstimator,
    receive_limit: Option<ResourceLimit>,
    disk: Option<DiskCondition>,
    cpu: Option<CpuCondition>,
    /// The disk's condition in a general overload, and until when such a latency is no fault.
    overload_latency: Option<(Duration, DiskCondition)>,
    /// The log rate of an overload without this worker, and until when such a rate is no fault of its.
    overload_rate: Option<(Duration, f64)>,
    /// See [`RECOVERY_HOLD_DURATION`].
    recovery_hold_time: Duration,
}

impl WorkerState {
    /// Returns whether the worker serves reads and is not silent.
    fn is_available(&self, now: Duration) -> bool {
        self.is_serving && now <= self.silence_time
    }

    /// Between slow reports, the worker is assumed to keep receiving.
    fn predict_receive_limit(&self, now: Duration) -> Option<ResourceLimit> {
        let mut limit = self.report.receive_limit?;
        if self.report.interval > MIN_REPORT_INTERVAL {
            let age = now.min(self.silence_time).saturating_sub(self.report.time);
            let byte_count = self.report.receive_lag.get_capacity() * age.as_secs_f64();
            limit.position_limit = limit.position_limit + byte_count as u64;
        }
        Some(limit)
    }
}

#[derive(Debug)]
pub(super) struct InSyncSet {
    max_apply_lag_bytes: u64,
    /// The applied position of a worker that has not reported.
    assumed_applied: Position,
    topology: ServingTopology,
    /// In the order of `topology`.
    workers: Vec<WorkerState>,
    urgent_count: usize,
    /// Since when, and for which fault, each excluded worker is outside the set.
    exclusions: BTreeMap<WorkerId, (Duration, DiskFault)>,
    /// The [`ReportProgress::full_resource`] of each worker that has one.
    full_resources: BTreeMap<WorkerId, Resource>,
    /// The reported limits in force, lowest first.
    limits: BTreeMap<Resource, BTreeMap<(Position, WorkerId), ResourceLimit>>,
    lowest_receive_limit: Option<(WorkerId, ResourceLimit)>,
    pub memory: MemoryHeadrooms,
    pub recovery: RecoveryPacer,
    next_scan_time: Duration,
}

impl InSyncSet {
    pub fn new(max_apply_lag_bytes: u64, applied: Position) -> Self {
        Self {
            assumed_applied: applied,
            max_apply_lag_bytes,
            topology: ServingTopology::default(),
            workers: Vec::new(),
            urgent_count: 0,
            exclusions: BTreeMap::new(),
            full_resources: BTreeMap::new(),
            limits: BTreeMap::new(),
            lowest_receive_limit: None,
            memory: MemoryHeadrooms::default(),
            recovery: RecoveryPacer::default(),
            next_scan_time: Duration::ZERO,
        }
    }

    pub fn contains(&self, worker: WorkerId) -> bool {
        self.topology.find_worker_index(worker).is_some_and(|index| self.workers[index].is_in_sync)
    }

    /// Returns the report interval of a worker that does not limit writers.
    pub fn get_report_interval(&self) -> Duration {
        compute_report_interval(self.workers.len())
    }

    pub fn are_most_servers_silent(&self, now: Duration) -> bool {
        let servers =
            self.topology.get_workers().chunk_by(|left, right| left.server == right.server);
        let mut states = self.workers.iter();
        let silent_servers = servers.clone().filter(|workers| {
            states.by_ref().take(workers.len()).map(|state| state.silence_time).max() < Some(now)
        });
        2 * silent_servers.count() > servers.count()
    }

    /// Returns the lowest limit of each resource.
    pub fn list_lowest_limits(&self) -> impl Iterator<Item = (WorkerId, ResourceLimit)> {
        let lowest_entries = self.limits.values().filter_map(BTreeMap::first_key_value);
        lowest_entries
            .map(|(&(_, worker), &limit)| (worker, limit))
            .chain(self.lowest_receive_limit)
    }

    /// Returns the lowest applied position in the set.
    pub fn get_applied_position(&self) -> Position {
        let lowest_entry = self.limits.get(&Resource::ApplyLag).and_then(BTreeMap::first_key_value);
        lowest_entry.map_or(self.assumed_applied, |(_, limit)| {
            Position(limit.position_limit.0.saturating_sub(limit.window_bytes))
        })
    }

    /// Tracks exactly the workers that serve a shard.
    pub fn set_topology(&mut self, now: Duration, topology: ServingTopology) {
        if topology.get_workers() != self.topology.get_workers() {
            self.replace_workers(now, &topology);
            self.update_lowest_receive_limit(now);
        }
        self.topology = topology.clone();
        self.memory.growth.skew = StreamSkew::new(topology.clone());
        let mut membership = Vec::from_iter(self.workers.iter().map(|state| state.is_in_sync));
        let absent_indexes =
            Vec::from_iter((0..membership.len()).filter(|&index| !membership[index]));
        for copy_set in
            absent_indexes.iter().flat_map(|&index| topology.iterate_worker_copy_sets(index))
        {
            if !copy_set.iter().any(|&index| membership[index as usize]) {
                for &index in copy_set {
                    membership[index as usize] = true;
                    self.set_membership(index as usize, true);
                }
            }
        }
    }

    /// Until it reports, a new worker is assumed to be at the lowest applied position, so writers
    /// neither wait for reports nor gain any headroom.
    fn replace_workers(&mut self, now: Duration, topology: &ServingTopology) {
        self.assumed_applied = self.get_applied_position();
        let assumed_limit = ResourceLimit {
            resource: Resource::ApplyLag,
            position_limit: self.assumed_applied + self.max_apply_lag_bytes,
            window_bytes: self.max_apply_lag_bytes,
        };
        // Both lists of workers are in id order.
        let mut new_ids = topology.get_workers().iter().peekable();
        let previous_topology = self.topology.clone();
        for (index, id) in previous_topology.get_workers().iter().enumerate() {
            while new_ids.next_if(|new_id| *new_id < id).is_some() {}
            if new_ids.peek() != Some(&id) {
                self.remove_member(index);
                self.exclusions.remove(id);
                self.full_resources.remove(id);
                self.memory.remove_worker(*id);
            }
        }
        self.topology = topology.clone();
        let mut previous_entries = previous_topology
            .get_workers()
            .iter()
            .zip(std::mem::take(&mut self.workers))
            .peekable();
        let interval = compute_report_interval(topology.get_workers().len());
        for (index, id) in topology.get_workers().iter().enumerate() {
            while previous_entries.next_if(|entry| entry.0 < id).is_some() {}
            if let Some((_, state)) = previous_entries.next_if(|entry| entry.0 == id) {
                self.workers.push(state);
                continue;
            }
            let (saved, limits) = (Position::MAX, vec![assumed_limit]);
            self.workers.push(WorkerState {
                is_in_sync: false,
                is_serving: true,
                is_urgent: false,
                is_silent: true,
                silence_time: now + compute_silence_timeout(interval),
                report: Box::new(LatestReport { time: now, saved, limits, ..Default::default() }),
            });
            self.memory.add_worker(*id, topology.get_scale_factor(index));
            self.set_membership(index, true);
        }
    }

    /// Gives every worker `headroom_bytes` of memory. Call it before the first report.
    pub fn assume_headroom(&mut self, headroom_bytes: u64) {
        for worker in self.topology.get_workers() {
            self.memory.assume_headroom(*worker, headroom_bytes);
        }
    }

    /// Gives `headroom_bytes` to each worker, also of a later map, about which nothing else is known.
    pub fn set_default_headroom(&mut self, headroom_bytes: u64) {
        self.memory.default_headroom_bytes = Some(headroom_bytes);
        for (index, &worker) in self.topology.get_workers().iter().enumerate() {
            if !self.memory.has_limits(worker) {
                self.memory.add_worker(worker, self.topology.get_scale_factor(index));
                self.memory.set_membership(worker, self.workers[index].is_in_sync);
            }
        }
    }

    fn remove_member(&mut self, index: usize) {
        self.set_membership(index, false);
        self.set_urgency(index, false);
        self.workers[index].report.receive_limit = None;
    }

    /// Returns when the worker should report again.
    pub fn handle_report(
        &mut self,
        now: Duration,
        saved: Position,
        next_append_bytes: u64,
        report: &ReportProgress,
    ) -> Duration {
        let Some(index) = self.topology.find_worker_index(report.worker) else {
            return self.get_report_interval();
        };
        let interval = self.get_report_interval();
        let limits =
            self.workers[index].report.shortages.select_limits(now, saved, report, interval);
        // A large append can wait for a limit that is not throttling yet.
        let next_append = saved..saved + next_append_bytes;
        let backlog_limit = self.memory.convert_to_limit(report, next_append.end);
        let all_limits = Vec::from_iter(limits.iter().copied().chain(backlog_limit));
        let is_pacing = self.recovery.is_pacing(report.worker);
        let previous_report = &mut self.workers[index].report;
        if is_pacing {
            previous_report.recovery_hold_time = now + RECOVERY_HOLD_DURATION;
        }
        let has_caught_up = find_recovered_position(report) >= previous_report.saved.min(saved);
        // Its long chains would last as long as the overload, unless they limit writers.
        let has_recovered = has_caught_up
            && (is_pacing || self.recovery.is_overloaded())
            && (all_limits.iter().filter(|limit| limit.resource != Resource::PageChain))
                .all(|limit| get_headroom(limit, saved) >= MIN_REJOIN_HEADROOM);
        let eligibility =
            self.update_exclusion(now, next_append, index, report, &all_limits, has_recovered);
        let state = &self.workers[index];
        let is_eligible = if let Some(is_eligible) = eligibility {
            is_eligible
        } else if is_pacing || has_recovered {
            has_recovered
        } else if state.is_silent || (state.report.throttle_usage > 0.0 && !state.is_in_sync) {
            // A short absence must not cost the slowest copy its membership during an overload.
            // Outside the set it would only lose more headroom.
            let mut limits = limits.iter().filter(|limit| limit.resource == Resource::ApplyLag);
            limits.all(|limit| get_headroom(limit, saved) >= MIN_REJOIN_HEADROOM)
        } else {
            state.is_in_sync || self.has_headroom_to_join(saved, &all_limits)
        };
        let is_in_sync = (report.is_serving && is_eligible)
            || self.is_last_copy(index)
            || self.can_replace_silent_member(now, saved, index, report);
        self.set_membership(index, false);
        self.memory.record_report(report);
        self.full_resources.remove(&report.worker);
        self.full_resources.extend(report.full_resource.map(|resource| (report.worker, resource)));
        let state = &mut self.workers[index];
        let elapsed = now.saturating_sub(state.report.time).max(MIN_REPORT_INTERVAL);
        let log_rate = saved.bytes_since(state.report.saved) as f64 / elapsed.as_secs_f64();
        (state.is_serving, state.is_silent) = (report.is_serving, false);
        (state.report.time, state.silence_time, state.report.saved) = (now, now, saved);
        if is_in_sync && report.is_serving {
            state.report.throttle_usage =
                limits.iter().map(|limit| 1.0 - get_headroom(limit, saved)).fold(0.0, f64::max);
        }
        state.report.limits = limits;
        if report.is_serving {
            state.report.receive_lag.add_report(
                now,
                report.saved,
                report.received,
                state.report.interval,
            );
        } else {
            state.report.receive_lag = ReceiveLagEstimator::default();
        }
        let lag = self.find_longest_shard_lag(now, index);
        let state = &mut self.workers[index];
        let receive_limit = state.report.receive_lag.update_limit(lag, saved);
        let is_urgent = receive_limit.is_some()
            || backlog_limit.is_some()
            || state.report.receive_lag.has_backlog()
            || (is_in_sync
                && state.report.limits.iter().any(|limit| is_urgent(limit, saved, log_rate)));
        let interval = self.schedule_report(now, index, is_urgent);
        for limit in &mut self.workers[index].report.limits {
            widen_limit(limit, report.received, interval);
        }
        self.set_membership(index, is_in_sync);
        self.set_receive_limit(now, index, receive_limit);
        let is_warming_up = is_pacing && !report.is_serving && report.loading_shard_count == 0;
        if (is_in_sync && report.is_serving)
            || report.is_diverged
            || (has_caught_up && !is_warming_up)
        {
            self.recovery.remove_copy(report.worker);
        } else {
            let silence_time = self.workers[index].silence_time;
            self.recovery.record_report(now, saved, report, silence_time, is_in_sync);
        }
        interval
    }

    fn schedule_report(&mut self, now: Duration, index: usize, is_urgent: bool) -> Duration {
        self.set_urgency(index, is_urgent);
        let interval =
            compute_report_interval(if is_urgent { self.urgent_count } else { self.workers.len() });
        let state = &mut self.workers[index];
        // If the reply is lost, the worker keeps its previous interval.
        state.silence_time = now + compute_silence_timeout(interval.max(state.report.interval));
        state.report.interval = interval;
        interval
    }

    fn set_urgency(&mut self, index: usize, is_urgent: bool) {
        let was_urgent = std::mem::replace(&mut self.workers[index].is_urgent, is_urgent);
        self.urgent_count = self.urgent_count + usize::from(is_urgent) - usize::from(was_urgent);
    }

    pub fn handle_tick(&mut self, now: Duration) {
        if now >= self.next_scan_time {
            self.next_scan_time = now + MIN_REPORT_INTERVAL;
            self.remove_failed_workers(now);
            self.recovery.update_limit(now);
            self.memory.growth.trim_samples(self.get_applied_position());
        }
        if self.lowest_receive_limit.is_some() {
            self.update_lowest_receive_limit(now);
        }
    }

    /// Removes silent and recovering workers.
    fn remove_failed_workers(&mut self, now: Duration) {
        let failed_entries =
            self.workers.iter().enumerate().filter(|(_, state)| {
                (state.is_in_sync || state.is_urgent) && !state.is_available(now)
            });
        // The longest silent go first, so that a shard keeps the copy that reported last.
        let mut failed_workers: Vec<_> =
            failed_entries.map(|(index, state)| (state.report.time, index)).collect();
        failed_workers.sort_unstable();
        for (_, index) in failed_workers {
            if !self.is_last_copy(index) {
                self.workers[index].is_silent = self.workers[index].is_serving;
                self.remove_member(index);
            }
        }
    }

    /// Returns the longest lag among the worker's shards, each at its most current copy, or zero
    /// if none can be long enough to throttle writers.
    fn find_longest_shard_lag(&self, now: Duration, index: usize) -> Duration {
        if self.workers[index].report.receive_lag.get_lag() < MIN_THROTTLED_LAG {
            return Duration::ZERO;
        }
        let shard_lags = self.topology.iterate_worker_copy_sets(index).filter_map(|copy_set| {
            let copies = copy_set.iter().map(|&index| &self.workers[index as usize]);
            let available_copies = copies.filter(|state| state.is_available(now));
            available_copies.map(|state| state.report.receive_lag.get_lag()).min()
        });
        shard_lags.max().unwrap_or_default()
    }

    fn set_receive_limit(&mut self, now: Duration, index: usize, limit: Option<ResourceLimit>) {
        self.workers[index].report.receive_limit = limit;
        let worker = self.topology.get_workers()[index];
        if self.lowest_receive_limit.is_some_and(|(lowest_worker, _)| lowest_worker == worker) {
            return self.update_lowest_receive_limit(now);
        }
        let entries =
            self.lowest_receive_limit.into_iter().chain(limit.map(|limit| (worker, limit)));
        self.lowest_receive_limit = entries.min_by_key(|(_, limit)| limit.position_limit);
    }

    fn update_lowest_receive_limit(&mut self, now: Duration) {
        let entries = self.topology.get_workers().iter().zip(&self.workers);
        self.lowest_receive_limit = entries
            .filter_map(|(&worker, state)| Some((worker, state.predict_receive_limit(now)?)))
            .min_by_key(|(_, limit)| limit.position_limit);
    }

    /// A worker joins once that would not cut the write rate abruptly. Its apply lag, which falls by
    /// itself, must not slow writers that nothing else slows.
    fn has_headroom_to_join(&self, saved: Position, limits: &[ResourceLimit]) -> bool {
        let headrooms = self.list_lowest_limits().map(|(_, limit)| get_headroom(&limit, saved));
        let lowest_headroom = headrooms.fold(1.0, f64::min);
        limits.iter().all(|limit| {
            let must_be_free = limit.resource == Resource::ApplyLag && lowest_headroom >= 1.0;
            let required_headroom = if must_be_free { 1.0 } else { lowest_headroom * 0.75 };
            limit.position_limit >= saved && get_headroom(limit, saved) >= required_headroom
        })
    }

    fn is_last_copy(&self, index: usize) -> bool {
        let is_other_member =
            |&other: &u32| other as usize != index && self.workers[other as usize].is_in_sync;
        let mut copy_sets = self.topology.iterate_worker_copy_sets(index);
        !copy_sets.all(|copy_set| copy_set.iter().any(is_other_member))
            && !PlantedBug::IgnoreLastCopy.is_active()
    }

    /// Returns whether the sender of `report` catches up within its lag bound, while the only members
    /// for one of its shards are silent and slow writers. Their limits would never advance.
    fn can_replace_silent_member(
        &self,
        now: Duration,
        saved: Position,
        index: usize,
        report: &ReportProgress,
    ) -> bool {
        let is_limiting = |other: usize| {
            self.workers[other].report.limits.iter().any(|limit| get_headroom(limit, saved) < 1.0)
                || self.memory.is_exhausted(self.topology.get_workers()[other])
        };
        let mut lag_limits =
            report.limits.iter().filter(|limit| limit.resource == Resource::ApplyLag);
        !report.is_serving
            && !report.is_diverged
            && report.loading_shard_count == 0
            && lag_limits.next().is_some_and(|limit| limit.position_limit >= saved)
            && self.topology.iterate_worker_copy_sets(index).any(|copy_set| {
                let mut members = (copy_set.iter().map(|&other| other as usize))
                    .filter(|&other| other != index && self.workers[other].is_in_sync);
                members.clone().all(|other| now > self.workers[other].silence_time)
                    && members.any(is_limiting)
            })
    }

    fn set_membership(&mut self, index: usize, is_in_sync: bool) {
        let (worker, state) = (self.topology.get_workers()[index], &mut self.workers[index]);
        state.is_in_sync = is_in_sync;
        self.memory.set_membership(worker, is_in_sync);
        for limit in &state.report.limits {
            let ordered_limits = self.limits.entry(limit.resource).or_default();
            if is_in_sync {
                ordered_limits.insert((limit.position_limit, worker), *limit);
            } else {
                ordered_limits.remove(&(limit.position_limit, worker));
            }
        }
    }
}
