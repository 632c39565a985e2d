//! The workers' latest reports, and how much log they still need.

use std::collections::BTreeMap;
use std::time::Duration;

use surgepage_format::Position;
use surgepage_protocol::WorkerId;
use surgepage_protocol::control::progress::{ReportProgress, Resource};
use surgepage_protocol::planted_bug::PlantedBug;
use surgepage_protocol::shard::ServingTopology;

use crate::shard_map::MapSummary;

/// With an archive, the replicas stop keeping log for a worker that is silent for this long.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(60);

/// An older report does not prove a shortage.
const MAX_SHORTAGE_REPORT_AGE: Duration = Duration::from_secs(2);

pub(crate) struct WorkerReports {
    start_time: Duration,
    topology: ServingTopology,
    is_redundant: bool,
    /// Each worker's latest report, with its arrival time. It has no limits, so a copy is cheap.
    pub latest: BTreeMap<WorkerId, (Duration, ReportProgress)>,
}

impl WorkerReports {
    pub fn new(now: Duration, map: &MapSummary) -> Self {
        let (topology, latest) = Default::default();
        let mut reports = Self { start_time: now, topology, is_redundant: false, latest };
        reports.set_shard_map(map);
        reports
    }

    pub fn set_shard_map(&mut self, map: &MapSummary) {
        (self.topology, self.is_redundant) = (map.topology.clone(), map.is_redundant);
        self.latest.retain(|worker, _| map.find_server(worker.server).is_some());
    }

    pub fn get_worker_count(&self) -> usize {
        self.topology.get_workers().len()
    }

    /// Returns a worker that is about to throttle writers for a resource that history occupies.
    pub fn find_shortage(&self, now: Duration) -> Option<(WorkerId, Resource)> {
        let mut reports =
            self.latest.values().filter(|(time, _)| now - *time < MAX_SHORTAGE_REPORT_AGE);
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
        let positions = self.topology.get_workers().iter().filter_map(|worker| {
            let report = self.latest.get(worker).map(|(time, report)| (*time, report.checkpointed));
            let (time, checkpointed) = report.unwrap_or((self.start_time, Position(0)));
            (!has_archive || now - time < SILENCE_TIMEOUT).then_some(checkpointed)
        });
        if PlantedBug::TrimEarly.is_active() { positions.max() } else { positions.min() }
            .unwrap_or(Position::MAX)
    }
}
