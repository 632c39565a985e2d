//! Stops a leader whose log lacks saved records, as after a majority of disks returned older.
//!
//! The quorum cannot show that. A page server or a replica that holds the records can.

use std::time::Duration;

use surgepage_protocol::ServiceError;
use surgepage_protocol::control::problem::{Impact, Problem};

use super::LeaderService;
use crate::consensus::Consensus;

/// How long a leader that no proven majority has elected waits for the workers' first reports.
pub(super) const FIRST_REPORT_TIMEOUT: Duration = Duration::from_secs(1);

pub(crate) fn find_follower_conflict(consensus: &Consensus) -> Option<Problem> {
    let (follower, commit) = consensus.find_conflicting_follower()?;
    let cause = format!(
        "log replica {follower} holds saved log up to position {} that the leader lacks; put back \
         the other replicas' current disks, or empty them and run `log force-recover`",
        commit.position
    );
    Some(Problem::new("log_replica_ahead_of_log", Impact::Diverged, cause))
}

impl LeaderService {
    /// Returns an error if the end of this leader's log may not be given to a client.
    pub(super) fn check_log_end(&mut self, consensus: &Consensus) -> Result<(), ServiceError> {
        let worker_problem = self.diverged_workers.iterate_problems().next().cloned();
        if let Some(problem) = worker_problem.or_else(|| find_follower_conflict(consensus)) {
            return Err(ServiceError::unavailable(problem.cause));
        }
        self.first_report_deadline.take_if(|deadline| {
            let topology = &self.proposer.state.get_shard_map().get_summary().topology;
            consensus.get_time() >= *deadline
                || topology.get_workers().iter().all(|id| self.reports.latest.contains_key(id))
        });
        match self.first_report_deadline {
            Some(_) => {
                Err(ServiceError::unavailable("the log is being compared with the page servers"))
            }
            None => Ok(()),
        }
    }
}
