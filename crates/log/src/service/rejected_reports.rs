//! The page servers whose reports the leader does not count, for as long as they keep reporting.

use std::collections::BTreeMap;
use std::time::Duration;

use surgepage_protocol::WorkerId;
use surgepage_protocol::control::problem::Problem;

use crate::shard_map::MapSummary;

/// A worker's problem ends when its latest rejected report is this old.
const EXPIRY_TIMEOUT: Duration = Duration::from_secs(3);

/// The reason for each worker's latest rejected report, with its arrival time.
#[derive(Default)]
pub(super) struct RejectedReports(BTreeMap<WorkerId, (Duration, Problem)>);

impl RejectedReports {
    pub fn add_report(&mut self, now: Duration, worker: WorkerId, problem: Problem) {
        self.0.insert(worker, (now, problem));
    }

    pub fn remove_worker(&mut self, worker: WorkerId) {
        self.0.remove(&worker);
    }

    /// Forgets the workers that are silent or not in `map`.
    pub fn remove_absent_workers(&mut self, now: Duration, map: &MapSummary) {
        self.0.retain(|worker, (time, _)| {
            now - *time < EXPIRY_TIMEOUT && map.find_server(worker.server).is_some()
        });
    }

    pub fn iterate_problems(&self) -> impl Iterator<Item = &Problem> {
        self.0.values().map(|(_, problem)| problem)
    }
}
