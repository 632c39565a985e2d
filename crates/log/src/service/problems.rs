//! Every reason for which a leader takes no appends, as a named problem.

use std::time::Duration;

use surgepage_controller::pushback::DiskFault;
use surgepage_protocol::WorkerId;
use surgepage_protocol::control::problem::{Impact, Problem};
use surgepage_protocol::control::progress::Resource;
use surgepage_protocol::message::MAX_BATCH_BYTES;

use super::LeaderService;
use super::admission::MAX_LOG_END;
use crate::consensus::Consensus;

/// The log counts as stalled once an entry has waited this long without any commit.
const COMMIT_TIMEOUT: Duration = Duration::from_secs(3);

/// A worker counts as silent once its latest report is this old.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(2);

/// How many workers a status names for each kind of problem.
const MAX_NAMED_WORKERS: usize = 8;

fn describe_exclusion((worker, fault): (WorkerId, DiskFault)) -> Problem {
    let (kind, condition) = match fault {
        DiskFault::Slow => ("slow_copy", "disk was much slower than those of the other copies"),
        DiskFault::Full => ("full_copy", "disk was full"),
        DiskFault::Saturated => ("slow_copy", "CPU or disk was slower than the other copies'"),
    };
    let cause = format!(
        "{worker} left the in-sync set because its {condition}; it rejoins once it has \
         caught up"
    );
    Problem::new(kind, Impact::Degraded, cause)
}

impl LeaderService {
    /// Returns the problems of the cluster that this leader sees.
    pub fn list_problems(&self, now: Duration) -> Vec<Problem> {
        let diverged = self.divergence_proof_index.is_none().then_some(&self.diverged_workers);
        let workers = diverged.into_iter().chain([&self.ignored_workers]);
        let mut problems: Vec<Problem> = workers
            .flat_map(|workers| workers.iterate_problems().take(MAX_NAMED_WORKERS).cloned())
            .chain(self.reports.slow_servers.iter().map(|(_, problem)| problem.clone()))
            .chain(self.sessions.find_problem(&self.proposer.state))
            .chain(self.election.find_problem())
            .collect();
        let excluded_workers = self.admission.limiter.list_excluded_workers();
        problems.extend(excluded_workers.take(MAX_NAMED_WORKERS).map(describe_exclusion));
        let mut add_stop =
            |kind, cause: String| problems.push(Problem::new(kind, Impact::WritesStopped, cause));
        if let Some((worker, resource)) = self.admission.limiter.find_stall() {
            add_stop("resource_exhausted", self.describe_stall(now, worker, resource));
        }
        let commit_delay = now - self.commit_progress.1;
        if commit_delay >= COMMIT_TIMEOUT {
            let seconds = commit_delay.as_secs();
            let cause =
                format!("no majority of the log replicas has synced an entry for {seconds} s");
            add_stop("commit_stalled", cause);
        }
        if self.proposer.get_log_end() + MAX_BATCH_BYTES as u64 > MAX_LOG_END {
            add_stop("positions_exhausted", format!("the log cannot end past {MAX_LOG_END}"));
        }
        problems
    }

    pub fn are_most_servers_silent(&self, now: Duration) -> bool {
        self.admission.limiter.are_most_servers_silent(now)
    }

    pub(super) fn track_commit_progress(&mut self, consensus: &Consensus) {
        let commit_index = consensus.log.get_commit().index;
        if commit_index > self.commit_progress.0 || commit_index == consensus.log.get_end().index {
            self.commit_progress = (commit_index, consensus.get_time());
        }
    }

    fn describe_stall(
        &self,
        now: Duration,
        worker: Option<WorkerId>,
        resource: Resource,
    ) -> String {
        let Some(worker) = worker else { return format!("{resource} is at its limit") };
        let report_time = self.reports.latest.get(&worker).map(|(time, _)| *time);
        let is_silent = report_time.is_none_or(|time| now - time >= SILENCE_TIMEOUT);
        let suffix =
            if is_silent { ", which is down and has the last copy of a shard" } else { "" };
        format!("{resource} is at its limit on {worker}{suffix}")
    }
}
