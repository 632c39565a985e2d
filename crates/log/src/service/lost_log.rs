//! Stops a leader whose log lacks saved records, as after a majority of disks returned older.
//!
//! The quorum cannot show that. A page server or a replica that holds the records can, and so can
//! their writer. If a leader of the epoch was elected without proven disks, the log records that
//! evidence, so that it outlasts its source, and only the next epoch gives out positions again.

use std::time::Duration;

use surgepage_format::Position;
use surgepage_protocol::control::log::{ConfirmAppend, LOST_RECORDS_PROBLEM, LOST_TAIL_PROBLEM};
use surgepage_protocol::control::problem::{Impact, Problem};
use surgepage_protocol::control::progress::ReportProgress;
use surgepage_protocol::{ReplicaId, ServiceError, Term};

use super::LeaderService;
use crate::LogState;
use crate::annotations::Annotation;
use crate::consensus::Consensus;
use crate::entry::ControlCommand;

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

fn describe_lost_tail((follower, end): (ReplicaId, Position)) -> Problem {
    let cause = format!(
        "log replica {follower} has returned with records up to position {end} that the log lacks, and \
         keeps them. If no disk had been rolled back before `log recover`, they were never saved: \
         restart it on an empty data directory. Otherwise read them with `log dump --offline-replica \
         {follower}`"
    );
    Problem::new(LOST_TAIL_PROBLEM, Impact::Degraded, cause)
}

fn find_recorded_loss(state: &LogState) -> Option<Problem> {
    let cause = format!(
        "the log has lost saved records: {}; put back the log replicas' current disks, or accept the \
         loss with `log force-recover`",
        state.get_annotations().loss_evidence.as_ref()?
    );
    Some(Problem::new(LOST_RECORDS_PROBLEM, Impact::Diverged, cause))
}

fn get_epoch_start_term(state: &LogState) -> Term {
    state.get_lineage().get_epoch_start().map_or(Term(0), |origin| origin.term)
}

impl LeaderService {
    /// Proposes `evidence` of a saved record of this epoch that the log lacks. If a newer leader has
    /// saved that record, this one is deposed, and its entry never commits.
    fn record_loss(&mut self, evidence: String) {
        let annotations = self.proposer.state.get_annotations();
        if annotations.loss_evidence.is_none()
            && annotations.unproven_term > get_epoch_start_term(&self.proposer.state)
        {
            let annotation = Annotation::LossEvidence(evidence);
            self.proposer.propose_control(ControlCommand::Annotate(annotation));
        }
    }

    /// Returns whether the log has evidence of a loss in this epoch, committed or not.
    pub fn has_loss_evidence(&self) -> bool {
        self.proposer.state.get_annotations().loss_evidence.is_some()
    }

    /// Records the loss that `report` shows, if any.
    pub(super) fn compare_worker_history(&mut self, report: &ReportProgress) {
        let &ReportProgress { worker, received, epoch, .. } = report;
        let lineage = self.proposer.state.get_lineage();
        // A worker also stays diverged if it was refused by older disks that are gone again.
        let has_other_records = report.diverged_origin.as_deref().is_some_and(|&origin| {
            origin.epoch == self.epoch && !lineage.contains_history(received, origin)
        });
        if has_other_records || (epoch == self.epoch && received > self.proposer.get_log_end()) {
            self.record_loss(format!("{worker} has received some, up to position {received}"));
        }
    }

    /// Records the loss that a follower shows, if any.
    pub(super) fn compare_follower_history(&mut self, consensus: &Consensus) {
        if let Some((follower, commit)) = consensus.find_conflicting_follower()
            && commit.term >= get_epoch_start_term(&self.proposer.state)
        {
            let position = commit.position;
            self.record_loss(format!(
                "log replica {follower} holds some, up to position {position}"
            ));
        }
    }

    /// Compares the log with an append that a writer has seen acknowledged.
    pub(super) fn confirm_append(
        &mut self,
        now: Duration,
        ConfirmAppend { acknowledged, batch }: ConfirmAppend,
    ) -> Result<(), ServiceError> {
        if acknowledged.epoch != self.epoch {
            return Ok(());
        }
        let (position, log_end) = (acknowledged.position, self.proposer.get_log_end());
        if position > log_end
            || batch.is_some_and(|batch| self.proposer.state.lacks_batch(batch, position))
        {
            self.record_loss(format!("a writer's append was acknowledged at position {position}"));
        }
        if position <= log_end {
            return Ok(());
        }
        let cause = format!(
            "a writer's append was acknowledged at position {position}, but the log ends at \
             {log_end}; put back the log replicas' current disks"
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

    /// Returns the recorded evidence of lost records, and that of live replicas and writers.
    pub fn list_loss_problems(&self, consensus: &Consensus) -> impl Iterator<Item = Problem> {
        let lost_append = (self.find_lost_append(consensus.get_time()))
            .filter(|lost| lost.proof_index <= consensus.log.get_commit().index);
        lost_append
            .map(|lost| lost.problem.clone())
            .into_iter()
            .chain(find_follower_conflict(consensus))
            .chain(consensus.iterate_lost_tails().map(describe_lost_tail))
            .chain(find_recorded_loss(consensus.log.get_state()))
    }

    /// Returns an error if the end of this leader's log may not be given to a client.
    pub(super) fn check_log_end(&self, consensus: &Consensus) -> Result<(), ServiceError> {
        let now = consensus.get_time();
        let writer_problem = self.find_lost_append(now).map(|lost| &lost.problem);
        let problem = self.diverged_workers.iterate_problems().next().or(writer_problem).cloned();
        let problem = problem.or_else(|| find_follower_conflict(consensus));
        match find_recorded_loss(&self.proposer.state).or(problem) {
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
