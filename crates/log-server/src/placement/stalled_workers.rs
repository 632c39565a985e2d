//! Finds the workers that report but whose checkpoints stand still, as on a full or hung disk.
//!
//! Without an archive, the log is trimmed only behind every copy. So they would stop all writers.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use surgepage_format::Position;
use surgepage_protocol::control::archive::ServerFault;
use surgepage_protocol::control::progress::ReportProgress;
use surgepage_protocol::shard::ShardMap;
use surgepage_protocol::{ServerId, WorkerId};

use super::fault_timers::FaultTimers;

/// A disk from this usage or latency on can take no shard.
const FULL_DISK_USAGE: f64 = 0.98;
const HUNG_DISK_LATENCY_MICROS: u64 = 1_000_000;

#[derive(Default)]
pub(super) struct StallDetector {
    workers: BTreeMap<WorkerId, WorkerProgress>,
}

struct WorkerProgress {
    checkpointed: Position,
    /// When `checkpointed` last changed, or was the end of the saved log.
    progress_time: Instant,
    is_serving: bool,
    has_disk_fault: bool,
}

impl StallDetector {
    /// Takes the recent `reports`, and forgets every other worker.
    pub fn record_reports<'a>(
        &mut self,
        now: Instant,
        saved: Position,
        reports: impl Iterator<Item = &'a ReportProgress>,
    ) {
        let build_entry = |report: &ReportProgress| {
            let &ReportProgress { worker, checkpointed, is_serving, disk, .. } = report;
            let previous = (self.workers.get(&worker))
                .filter(|previous| previous.checkpointed == checkpointed && checkpointed < saved);
            let progress_time = previous.map_or(now, |previous| previous.progress_time);
            let has_disk_fault = disk.is_some_and(|disk| {
                disk.usage >= FULL_DISK_USAGE || disk.min_latency_micros >= HUNG_DISK_LATENCY_MICROS
            });
            (worker, WorkerProgress { checkpointed, progress_time, is_serving, has_disk_fault })
        };
        self.workers = reports.map(build_entry).collect();
    }

    /// Returns the servers with a worker that has made no progress for `timeout`, although another
    /// copy of one of its shards has. Once drained, a server is listed while its disk fault lasts.
    pub fn list_stalled_servers(
        &self,
        now: Instant,
        timeout: Duration,
        map: &ShardMap,
        timers: &mut FaultTimers,
    ) -> BTreeSet<ServerId> {
        let stalled_entries = self.workers.iter().filter(|(worker, progress)| {
            let start_time = progress.progress_time;
            timers.measure_fault(now, worker.server, ServerFault::Stalled, start_time) >= timeout
        });
        let stalled_ids = BTreeSet::from_iter(stalled_entries.map(|(worker, _)| worker));
        let is_stalled = |worker: &WorkerId| stalled_ids.contains(worker);
        let mut servers = BTreeSet::new();
        if stalled_ids.is_empty() {
            return servers;
        }
        let faulty_workers = self
            .workers
            .iter()
            .filter(|(worker, progress)| progress.has_disk_fault && is_stalled(worker));
        let mut drained_servers =
            BTreeSet::from_iter(faulty_workers.map(|(worker, _)| worker.server));
        for copies in &map.shards {
            copies.serving.iter().for_each(|worker| _ = drained_servers.remove(&worker.server));
            let workers =
                copies.serving.iter().filter_map(|worker| self.workers.get_key_value(worker));
            let healthy_workers = workers
                .clone()
                .filter(|(worker, progress)| progress.is_serving && !is_stalled(worker));
            let newest = healthy_workers.map(|(_, progress)| progress.checkpointed).max();
            let stalled_workers = workers.filter(|(worker, progress)| {
                is_stalled(worker) && Some(progress.checkpointed) < newest
            });
            servers.extend(stalled_workers.map(|(worker, _)| worker.server));
        }
        // As with silent servers, a minority has no room for all the data.
        if super::is_majority(&servers, map) {
            servers.clear();
        }
        &servers | &drained_servers
    }
}
