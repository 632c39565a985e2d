//! The in-sync set: the workers whose limits apply to writers.
//!
//! Invariant: every shard has a serving copy in the set. Subject to that, a silent or recovering
//! worker leaves it, so one failure never stops writers.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use surgepage_format::Position;
use surgepage_protocol::WorkerId;
use surgepage_protocol::control::progress::{ReportProgress, Resource, ResourceLimit};
use surgepage_protocol::planted_bug::PlantedBug;
use surgepage_protocol::shard::ShardMap;

use super::THROTTLE_FRACTION;

const MIN_REPORT_INTERVAL: Duration = Duration::from_millis(20);

/// The leader asks for at most one report in this time, from all workers together.
const REPORT_SPACING: Duration = Duration::from_micros(500);

const MIN_SILENCE_TIMEOUT: Duration = Duration::from_millis(250);
const SILENCE_TIMEOUT_INTERVALS: u32 = 4;

/// The lag headroom with which a worker is in sync again after a silence. Overload leaves more.
const MIN_FREE_FRACTION_AFTER_SILENCE: f64 = THROTTLE_FRACTION / 8.0;

#[derive(Debug)]
struct WorkerState {
    is_in_sync: bool,
    is_serving: bool,
    report_time: Duration,
    /// Whether it has not reported since the term began or since it left for silence.
    is_silent: bool,
    limits: Vec<ResourceLimit>,
    /// The distinct lists of serving copies of the worker's shards.
    copy_groups: BTreeSet<Vec<WorkerId>>,
}

#[derive(Debug)]
pub(super) struct InSyncSet {
    max_apply_lag_bytes: u64,
    workers: BTreeMap<WorkerId, WorkerState>,
    /// The limits of in-sync workers, lowest first.
    limits: BTreeMap<Resource, BTreeMap<(Position, WorkerId), ResourceLimit>>,
    next_scan_time: Duration,
}

impl InSyncSet {
    pub fn new(max_apply_lag_bytes: u64) -> Self {
        Self {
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

    /// Tracks exactly the workers that serve a shard. Until it reports, a new one is assumed to be
    /// half the bound behind, so that writers need not wait for reports after an election.
    pub fn set_shard_map(&mut self, now: Duration, log_end: Position, map: &ShardMap) {
        let assumed_limit = ResourceLimit {
            resource: Resource::ApplyLag,
            position_limit: log_end + self.max_apply_lag_bytes / 2,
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
                    limits: vec![assumed_limit],
                    copy_groups,
                },
            };
            let is_in_sync = state.is_in_sync;
            self.workers.insert(worker, state);
            self.set_membership(worker, is_in_sync);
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
        let is_eligible = if state.is_silent {
            // A short silence must not cost the slowest copy its membership during an overload.
            let mut limits =
                report.limits.iter().filter(|limit| limit.resource == Resource::ApplyLag);
            limits.all(|limit| limit.get_free_fraction(saved) >= MIN_FREE_FRACTION_AFTER_SILENCE)
        } else {
            state.is_in_sync || self.has_headroom_to_join(saved, &report.limits)
        };
        let is_in_sync = (report.is_serving && is_eligible) || self.is_last_copy(worker);
        self.set_membership(worker, false);
        self.workers.entry(worker).and_modify(|state| {
            state.is_serving = report.is_serving;
            state.report_time = now;
            state.is_silent = false;
            state.limits.clone_from(&report.limits);
        });
        self.set_membership(worker, is_in_sync);
    }

    /// Removes silent and recovering workers. It scans the set once in each report interval.
    pub fn remove_failed_workers(&mut self, now: Duration) {
        if now < self.next_scan_time {
            return;
        }
        let report_interval = self.get_report_interval();
        self.next_scan_time = now + report_interval;
        let timeout = MIN_SILENCE_TIMEOUT.max(report_interval * SILENCE_TIMEOUT_INTERVALS);
        let failed_entries = self.workers.iter().filter(|(_, state)| {
            state.is_in_sync && (!state.is_serving || now > state.report_time + timeout)
        });
        // The longest silent go first, so that a shard keeps the copy that reported last.
        let failed_workers: BTreeSet<_> =
            failed_entries.map(|(&worker, state)| (state.report_time, worker)).collect();
        for (_, worker) in failed_workers {
            if !self.is_last_copy(worker) {
                self.workers.entry(worker).and_modify(|state| state.is_silent = state.is_serving);
                self.set_membership(worker, false);
            }
        }
    }

    /// A worker joins once that would not cut the write rate abruptly.
    fn has_headroom_to_join(&self, saved: Position, limits: &[ResourceLimit]) -> bool {
        let free_fractions =
            self.list_lowest_limits().map(|(_, limit)| limit.get_free_fraction(saved));
        let required_fraction = free_fractions.fold(THROTTLE_FRACTION, f64::min) * 0.75;
        limits.iter().all(|limit| {
            limit.position_limit >= saved && limit.get_free_fraction(saved) >= required_fraction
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
