//! The workers' latest reports, and how much log they still need.

mod slow_servers;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use surgepage_format::Position;
use surgepage_protocol::control::problem::Problem;
use surgepage_protocol::control::progress::{ReportProgress, Resource};
use surgepage_protocol::planted_bug::PlantedBug;
use surgepage_protocol::shard::ServingTopology;
use surgepage_protocol::{ServerId, WorkerId};

use self::slow_servers::list_slow_servers;
use crate::shard_map::MapSummary;

/// With an archive, the replicas stop keeping log for a worker that is silent for this long.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(60);

/// An older report does not prove a shortage.
const MAX_SHORTAGE_REPORT_AGE: Duration = Duration::from_secs(2);

const COMPARISON_INTERVAL: Duration = Duration::from_millis(250);

/// A server stays named for this long, because packet loss delays only some of its reports.
const SLOW_SERVER_LIFETIME: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(crate) struct WorkerReports {
    start_time: Duration,
    server_ids: Vec<ServerId>,
    topology: ServingTopology,
    is_redundant: bool,
    pub loading_workers: BTreeSet<WorkerId>,
    /// Each worker's latest report, with its arrival time. It has no limits, so a copy is cheap.
    pub latest: BTreeMap<WorkerId, (Duration, ReportProgress)>,
    /// The arrival times and checkpoints of `latest`, in id order, for a scan that commits wait for.
    /// The flag tells whether the worker durably holds every shard of which it is a serving copy.
    checkpoints: Vec<(WorkerId, (Duration, Position, bool))>,
    /// The workers whose latest report has a scarce resource.
    short_workers: BTreeSet<WorkerId>,
    /// The problems of slow servers, each with the time at which it was last found.
    pub slow_servers: Vec<(Duration, Problem)>,
    next_comparison_time: Duration,
}

impl WorkerReports {
    pub fn new(now: Duration, map: &MapSummary) -> Self {
        let mut reports = Self { start_time: now, ..Self::default() };
        reports.set_shard_map(map);
        reports
    }

    pub fn set_shard_map(&mut self, map: &MapSummary) {
        (self.topology, self.is_redundant) = (map.topology.clone(), map.is_redundant);
        self.loading_workers.clone_from(&map.loading_workers);
        let previous_ids = std::mem::take(&mut self.server_ids);
        self.server_ids = map.servers.iter().map(|server| server.id).collect();
        for server in
            previous_ids.into_iter().filter(|id| self.server_ids.binary_search(id).is_err())
        {
            let workers = WorkerId { server, index: 0 }..=WorkerId { server, index: u16::MAX };
            self.checkpoints.retain(|(worker, _)| worker.server != server);
            self.latest.extract_if(workers, |_, _| true).for_each(drop);
        }
    }

    /// Returns whether the worker's scarce resource has changed.
    pub fn add_report(&mut self, now: Duration, report: ReportProgress) -> bool {
        if now >= self.next_comparison_time {
            self.compare_servers(now);
        }
        let ReportProgress { worker, scarce_resource, .. } = report;
        match scarce_resource {
            Some(_) => self.short_workers.insert(worker),
            None => self.short_workers.remove(&worker),
        };
        let has_shards =
            report.is_serving || (report.shard_map_version > 0 && report.loading_shard_count == 0);
        let checkpoint = (worker, (now, report.checkpointed, has_shards));
        match self.checkpoints.binary_search_by_key(&worker, |entry| entry.0) {
            Ok(index) => self.checkpoints[index] = checkpoint,
            Err(index) => self.checkpoints.insert(index, checkpoint),
        }
        let entry = (now, ReportProgress { limits: Vec::new(), ..report });
        let previous_entry = self.latest.insert(worker, entry);
        previous_entry.and_then(|(_, report)| report.scarce_resource) != scarce_resource
    }

    fn compare_servers(&mut self, now: Duration) {
        // Commits wait for the scan, so a large cluster has fewer.
        let interval = COMPARISON_INTERVAL * self.latest.len().div_ceil(256) as u32;
        self.next_comparison_time = now + interval;
        let entries =
            self.latest.values().filter(|(time, _)| now - *time < MAX_SHORTAGE_REPORT_AGE);
        let problems = list_slow_servers(&Vec::from_iter(entries.map(|(_, report)| report)));
        self.slow_servers.retain(|(time, problem)| {
            now - *time < SLOW_SERVER_LIFETIME && !problems.contains(problem)
        });
        self.slow_servers.extend(problems.into_iter().map(|problem| (now, problem)));
    }

    pub fn get_worker_count(&self) -> usize {
        self.topology.get_workers().len()
    }

    /// Returns a position before which no worker can answer.
    pub fn find_oldest_readable(&self) -> Position {
        let get_position = |worker| Some(self.latest.get(worker)?.1.oldest_readable);
        self.topology.get_workers().iter().map(get_position).min().flatten().unwrap_or_default()
    }

    /// Returns a worker that is about to throttle writers for a resource that history occupies. One
    /// that serves no shard limits no writer.
    pub fn find_shortage(&self, now: Duration) -> Option<(WorkerId, Resource)> {
        let mut reports = self
            .short_workers
            .iter()
            .filter(|worker| self.topology.get_workers().binary_search(worker).is_ok())
            .filter_map(|worker| self.latest.get(worker))
            .filter(|(time, _)| now - *time < MAX_SHORTAGE_REPORT_AGE);
        reports.find_map(|(_, report)| Some((report.worker, report.scarce_resource?)))
    }

    /// Returns the position up to which no worker needs the replicas' log.
    ///
    /// Without an archive, every shard must have two copies that hold it durably. With one, this
    /// only spares restarting workers a download, and each replica also waits for the archive.
    pub fn compute_trim_position(&self, now: Duration, has_archive: bool) -> Position {
        if !has_archive && !self.is_redundant {
            return Position(0);
        }
        let mut entries = self.checkpoints.iter().peekable();
        let positions = self.topology.get_workers().iter().filter_map(|worker| {
            while entries.next_if(|(id, _)| id < worker).is_some() {}
            let entry = entries.next_if(|(id, _)| id == worker);
            let (time, checkpointed, has_shards) =
                entry.map_or((self.start_time, Position(0), false), |entry| entry.1);
            // An empty store skips to the end of the log before it loads its shards.
            let checkpointed = if has_shards || has_archive { checkpointed } else { Position(0) };
            (!has_archive || now - time < SILENCE_TIMEOUT).then_some(checkpointed)
        });
        // A new copy must be able to catch up after a restart, from the moment at which it serves.
        let loading_positions = self.loading_workers.iter().filter_map(|worker| {
            let Some((time, report)) = self.latest.get(worker) else {
                return (!has_archive).then_some(Position(0));
            };
            let is_deferred = report.is_load_deferred && report.loading_shard_count > 0;
            let is_silent = has_archive && now - *time >= SILENCE_TIMEOUT;
            (!is_deferred && !is_silent).then_some(report.checkpointed)
        });
        let positions = positions.chain(loading_positions);
        if PlantedBug::TrimEarly.is_active() { positions.max() } else { positions.min() }
            .unwrap_or(Position::MAX)
    }
}

#[cfg(test)]
mod tests {
    use surgepage_protocol::shard::{ShardCopies, ShardMap};

    use super::*;

    #[test]
    fn log_without_an_archive_is_not_trimmed_behind_a_copy_that_is_loading() {
        let workers = [0, 1].map(|id| WorkerId { server: ServerId(id), index: 0 });
        let copies = ShardCopies { serving: workers.into(), ..ShardCopies::default() };
        let map = ShardMap { version: 1, shards: vec![copies], ..ShardMap::default() };
        let topology = ServingTopology::from(&map);
        let mut reports = WorkerReports { topology, is_redundant: true, ..Default::default() };
        let (now, checkpointed) = (Duration::ZERO, Position(1000));
        let report = ReportProgress { is_serving: true, checkpointed, ..Default::default() };
        reports.add_report(now, ReportProgress { worker: workers[0], ..report.clone() });
        for (is_serving, shard_map_version, loading_shard_count, expected) in [
            (false, 0, 0, Position(0)),
            (false, 1, 1, Position(0)),
            // It catches up with the log, or it loads shards that other workers still serve.
            (false, 1, 0, checkpointed),
            (true, 1, 1, checkpointed),
        ] {
            let worker = workers[1];
            let report = ReportProgress {
                worker,
                is_serving,
                shard_map_version,
                loading_shard_count,
                ..report.clone()
            };
            reports.add_report(now, report);
            assert_eq!(reports.compute_trim_position(now, false), expected);
        }
    }
}
