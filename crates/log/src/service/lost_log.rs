//! Stops a leader whose log lacks saved records, as after a majority of disks returned older.
//!
//! The quorum cannot show that. A page server or a replica that holds the records can, and so can
//! their writer.

use std::time::Duration;

use surgepage_protocol::ServiceError;
use surgepage_protocol::control::log::SavedPosition;
use surgepage_protocol::control::problem::{Impact, Problem};

use super::LeaderService;
use crate::consensus::Consensus;

/// How long a leader that no proven majority has elected waits for workers and writers to report.
pub(super) const FIRST_REPORT_TIMEOUT: Duration = Duration::from_secs(1);

/// A writer's problem ends when its latest report is this old.
const WRITER_REPORT_LIFETIME: Duration = Duration::from_secs(3);

/// An acknowledged append that ends after the leader's log.
pub(super) struct LostAppend {
    report_time: Duration,
    /// Until this entry commits, a newer leader may have saved the append.
    proof_index: u64,
    problem: Problem,
}

fn find_follower_conflict(consensus: &Consensus) -> Option<Problem> {
    let (follower, commit) = consensus.find_conflicting_follower()?;
    let cause = format!(
        "log replica {follower} holds saved log up to position {} that the leader lacks; put back \
         the other replicas' current disks, or empty them and run `log force-recover`",
        commit.position
    );
    Some(Problem::new("log_replica_ahead_of_log", Impact::Diverged, cause))
}

impl LeaderService {
    /// Compares the log with the end of an append that a writer has seen `acknowledged`.
    pub(super) fn confirm_append(
        &mut self,
        now: Duration,
        acknowledged: SavedPosition,
    ) -> Result<(), ServiceError> {
        let log_end = self.proposer.get_log_end();
        if acknowledged.epoch != self.epoch || acknowledged.position <= log_end {
            return Ok(());
        }
        let cause = format!(
            "a writer's append was acknowledged at position {}, but the log ends at {log_end}; put \
             back the log replicas' current disks",
            acknowledged.position
        );
        let problem = Problem::new("writer_ahead_of_log", Impact::Diverged, &cause);
        self.lost_append.take_if(|lost| now - lost.report_time >= WRITER_REPORT_LIFETIME);
        let proof_index = self
            .lost_append
            .as_ref()
            .map_or_else(|| self.proposer.open_entry(), |lost| lost.proof_index);
        self.lost_append = Some(LostAppend { report_time: now, proof_index, problem });
        Err(ServiceError::unavailable(cause))
    }

    fn find_lost_append(&self, now: Duration) -> Option<&LostAppend> {
        self.lost_append.as_ref().filter(|lost| now - lost.report_time < WRITER_REPORT_LIFETIME)
    }

    /// Returns the evidence of lost records that replicas and writers have given.
    pub fn list_loss_problems(&self, consensus: &Consensus) -> impl Iterator<Item = Problem> {
        let lost_append = (self.find_lost_append(consensus.get_time()))
            .filter(|lost| lost.proof_index <= consensus.log.get_commit().index);
        lost_append
            .map(|lost| lost.problem.clone())
            .into_iter()
            .chain(find_follower_conflict(consensus))
    }

    /// Returns an error if the end of this leader's log may not be given to a client.
    pub(super) fn check_log_end(&self, consensus: &Consensus) -> Result<(), ServiceError> {
        let now = consensus.get_time();
        let writer_problem = self.find_lost_append(now).map(|lost| &lost.problem);
        let problem = self.diverged_workers.iterate_problems().next().or(writer_problem).cloned();
        match problem.or_else(|| find_follower_conflict(consensus)) {
            Some(problem) => Err(ServiceError::unavailable(problem.cause)),
            None if self.first_report_deadline.is_some_and(|deadline| now < deadline) => {
                Err(ServiceError::unavailable(
                    "the log is being compared with page servers and writers",
                ))
            }
            None => Ok(()),
        }
    }
}
