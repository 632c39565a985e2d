//! The in-sync set: the workers whose limits apply to writers.
//!
//! Invariant: every shard has a serving copy in the set. Subject to that, a silent or recovering
//! worker leaves it, so one failure never stops writers. Only the limit on receive lag ignores
//! membership: it follows whichever copy of a shard can answer the newest reads.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use surgepage_format::Position;
use surgepage_protocol::WorkerId;
use surgepage_protocol::control::progress::{ReportProgress, Resource, ResourceLimit};
use surgepage_protocol::planted_bug::PlantedBug;
use surgepage_protocol::shard::ShardMap;

use super::get_headroom;
use super::receive_lag::{MIN_THROTTLED_LAG, ReceiveLagEstimator};

const MIN_REPORT_INTERVAL: Duration = Duration::from_millis(20);

/// The leader asks for at most one report in this time, from all workers together.
const REPORT_SPACING: Duration = Duration::from_micros(500);

const MIN_SILENCE_TIMEOUT: Duration = Duration::from_millis(250);
const SILENCE_TIMEOUT_INTERVALS: u32 = 4;

/// The lag headroom for an early rejoin. Overload leaves more.
const MIN_REJOIN_HEADROOM: f64 = 0.25;

#[derive(Debug)]
struct WorkerState {
    is_in_sync: bool,
    is_serving: bool,
    report_time: Duration,
    /// Whether it has not reported since the term began or since it left for silence.
    is_silent: bool,
    /// Whether it throttled writers in its last report as a member.
    was_throttling: bool,
    limits: Vec<ResourceLimit>,
    receive_lag: ReceiveLagEstimator,
    receive_limit: Option<ResourceLimit>,
    /// The distinct lists of serving copies of the worker's shards.
    copy_groups: BTreeSet<Vec<WorkerId>>,
}

#[derive(Debug)]
pub(super) struct InSyncSet {
    max_apply_lag_bytes: u64,
    /// The applied position of a worker that has not reported.
    assumed_applied: Position,
    workers: BTreeMap<WorkerId, WorkerState>,
    /// The limits in force, lowest first.
    limits: BTreeMap<Resource, BTreeMap<(Position, WorkerId), ResourceLimit>>,
    next_scan_time: Duration,
}

impl InSyncSet {
    pub fn new(max_apply_lag_bytes: u64, applied: Position) -> Self {
        Self {
            assumed_applied: applied,
            max_apply_lag_bytes,
            workers: BTreeMap::new(),
            limits: BTreeMap::new(),
            next_scan_time: Duration::ZERO,
        }
    }

    pub fn contains(&self, worker: WorkerId) -> bool {
        self.workers.get(&worker).is_some_and(|state| state.is_in_sync)
    }

    pub fn get_report_interval(&self) -> Duration {
        MIN_REPORT_INTERVAL.max(REPORT_SPACING * self.workers.len() as u32)
    }

    /// Returns the lowest limit of each resource.
    pub fn list_lowest_limits(&self) -> impl Iterator<Item = (WorkerId, ResourceLimit)> {
        let lowest_entries = self.limits.values().filter_map(BTreeMap::first_key_value);
        lowest_entries.map(|(&(_, worker), &limit)| (worker, limit))
    }

    /// Returns the lowest applied position in the set.
    pub fn get_applied_position(&self) -> Position {
        let lowest_entry = self.limits.get(&Resource::ApplyLag).and_then(BTreeMap::first_key_value);
        lowest_entry.map_or(self.assumed_applied, |(_, limit)| {
            Position(limit.position_limit.0.saturating_sub(limit.window_bytes))
        })
    }

    /// Tracks exactly the workers that serve a shard. Until it reports, a new one is assumed to be
    /// at the lowest applied position, so writers neither wait for reports nor gain any headroom.
    pub fn set_shard_map(&mut self, now: Duration, map: &ShardMap) {
        self.assumed_applied = self.get_applied_position();
        let assumed_limit = ResourceLimit {
            resource: Resource::ApplyLag,
            position_limit: self.assumed_applied + self.max_apply_lag_bytes,
            window_bytes: self.max_apply_lag_bytes,
        };
        let groups: BTreeSet<_> = map.shards.iter().map(|copies| &copies.serving).collect();
        let mut groups_by_worker = BTreeMap::<_, BTreeSet<_>>::new();
        for &group in &groups {
            for &worker in group {
                groups_by_worker.entry(worker).or_default().insert(group.clone());
            }
        }
        let mut previous_workers = std::mem::take(&mut self.workers);
        self.limits.clear();
        for (worker, copy_groups) in groups_by_worker {
            let state = match previous_workers.remove(&worker) {
                Some(state) => WorkerState { copy_groups, ..state },
                None => WorkerState {
                    is_in_sync: true,
                    is_serving: true,
                    report_time: now,
                    is_silent: true,
                    was_throttling: false,
                    limits: vec![assumed_limit],
                    receive_lag: ReceiveLagEstimator::default(),
                    receive_limit: None,
                    copy_groups,
                },
            };
            let WorkerState { is_in_sync, receive_limit, .. } = state;
            self.workers.insert(worker, state);
            self.set_membership(worker, is_in_sync);
            self.set_receive_limit(worker, receive_limit);
        }
        for group in groups {
            if !group.iter().any(|&worker| self.contains(worker)) {
                group.iter().for_each(|&worker| self.set_membership(worker, true));
            }
        }
    }

    pub fn handle_report(&mut self, now: Duration, saved: Position, report: &ReportProgress) {
        let worker = report.worker;
        let Some(state) = self.workers.get(&worker) else { return };
        let is_eligible = if state.is_silent || (state.was_throttling && !state.is_in_sync) {
            // A short absence must not cost the slowest copy its membership during an overload.
            // Outside the set it would only lose more headroom.
            let mut limits =
                report.limits.iter().filter(|limit| limit.resource == Resource::ApplyLag);
            limits.all(|limit| get_headroom(limit, saved) >= MIN_REJOIN_HEADROOM)
        } else {
            state.is_in_sync || self.has_headroom_to_join(saved, &report.limits)
        };
        let is_in_sync = (report.is_serving && is_eligible) || self.is_last_copy(worker);
        self.set_membership(worker, false);
        self.workers.entry(worker).and_modify(|state| {
            state.is_serving = report.is_serving;
            state.report_time = now;
            state.is_silent = false;
            if is_in_sync && report.is_serving {
                let is_throttling = |limit: &ResourceLimit| get_headroom(limit, saved) < 1.0;
                state.was_throttling = report.limits.iter().any(is_throttling);
            }
            state.limits.clone_from(&report.limits);
            if report.is_serving {
                state.receive_lag.add_report(now, report.saved, report.received);
            } else {
                state.receive_lag = ReceiveLagEstimator::default();
            }
        });
        self.set_membership(worker, is_in_sync);
        let lag = self.find_longest_shard_lag(now, worker);
        let limit = self
            .workers
            .get_mut(&worker)
            .and_then(|state| state.receive_lag.update_limit(lag, saved));
        self.set_receive_limit(worker, limit);
    }

    /// Removes silent and recovering workers. It scans the set once in each report interval.
    pub fn remove_failed_workers(&mut self, now: Duration) {
        if now < self.next_scan_time {
            return;
        }
        self.next_scan_time = now + self.get_report_interval();
        let failed_entries = self.workers.iter().filter(|(_, state)| {
            (state.is_in_sync || state.receive_limit.is_some()) && !self.is_available(now, state)
        });
        // The longest silent go first, so that a shard keeps the copy that reported last.
        let failed_workers: BTreeSet<_> =
            failed_entries.map(|(&worker, state)| (state.report_time, worker)).collect();
        for (_, worker) in failed_workers {
            if !self.is_last_copy(worker) {
                self.workers.entry(worker).and_modify(|state| state.is_silent = state.is_serving);
                self.set_membership(worker, false);
                self.set_receive_limit(worker, None);
            }
        }
    }

    /// Returns whether the worker serves reads and is not silent.
    fn is_available(&self, now: Duration, state: &WorkerState) -> bool {
        let timeout =
            MIN_SILENCE_TIMEOUT.max(self.get_report_interval() * SILENCE_TIMEOUT_INTERVALS);
        state.is_serving && now <= state.report_time + timeout
    }

    /// Returns the longest lag among the shards of `worker`, each at its most current copy, or zero
    /// if none can be long enough to throttle writers.
    fn find_longest_shard_lag(&self, now: Duration, worker: WorkerId) -> Duration {
        let WorkerState { receive_lag, copy_groups, .. } = &self.workers[&worker];
        if receive_lag.get_lag() < MIN_THROTTLED_LAG {
            return Duration::ZERO;
        }
        let shard_lags = copy_groups.iter().filter_map(|group| {
            let copies = group.iter().map(|id| &self.workers[id]);
            let available_copies = copies.filter(|state| self.is_available(now, state));
            available_copies.map(|state| state.receive_lag.get_lag()).min()
        });
        shard_lags.max().unwrap_or_default()
    }

    fn set_receive_limit(&mut self, worker: WorkerId, limit: Option<ResourceLimit>) {
        let Some(state) = self.workers.get_mut(&worker) else { return };
        let ordered_limits = self.limits.entry(Resource::ReceiveLag).or_default();
        if let Some(previous_limit) = std::mem::replace(&mut state.receive_limit, limit) {
            ordered_limits.remove(&(previous_limit.position_limit, worker));
        }
        ordered_limits.extend(limit.map(|limit| ((limit.position_limit, worker), limit)));
    }

    /// A worker joins once that would not cut the write rate abruptly.
    fn has_headroom_to_join(&self, saved: Position, limits: &[ResourceLimit]) -> bool {
        let headrooms = self.list_lowest_limits().map(|(_, limit)| get_headroom(&limit, saved));
        let required_headroom = headrooms.fold(1.0, f64::min) * 0.75;
        limits.iter().all(|limit| {
            limit.position_limit >= saved && get_headroom(limit, saved) >= required_headroom
        })
    }

    fn is_last_copy(&self, worker: WorkerId) -> bool {
        let has_other_copy =
            |group: &Vec<WorkerId>| group.iter().any(|&id| id != worker && self.contains(id));
        !self.workers[&worker].copy_groups.iter().all(has_other_copy)
            && !PlantedBug::IgnoreLastCopy.is_active()
    }

    fn set_membership(&mut self, worker: WorkerId, is_in_sync: bool) {
        let Some(state) = self.workers.get_mut(&worker) else { return };
        state.is_in_sync = is_in_sync;
        for limit in &state.limits {
            let ordered_limits = self.limits.entry(limit.resource).or_default();
            if is_in_sync {
                ordered_limits.insert((limit.position_limit, worker), *limit);
            } else {
                ordered_limits.remove(&(limit.position_limit, worker));
            }
        }
    }
}
