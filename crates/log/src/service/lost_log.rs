//! Stops a leader whose log lacks saved records, as after a majority of disks returned older.
//!
//! The quorum cannot show that. A page server or a replica that holds the records can, and so can
//! their writer. If a leader of the epoch was elected without proven disks, the log records that
//! evidence, so that it outlasts its source, and only the next epoch gives out positions again.

use std::time::Duration;

use surgepage_format::Position;
use surgepage_protocol::control::discovery::LogView;
use surgepage_protocol::control::log::{
    ConfirmAppend, LOST_MAP_PROBLEM, LOST_RECORDS_PROBLEM, LOST_TAIL_PROBLEM,
};
use surgepage_protocol::control::problem::{Impact, Problem};
use surgepage_protocol::control::progress::ReportProgress;
use surgepage_protocol::lineage::EpochRelation;
use surgepage_protocol::{ReplicaId, ServiceError, Term};

use super::LeaderService;
use super::proposer::Proposer;
use crate::LogState;
use crate::annotations::Annotation;
use crate::consensus::Consensus;
use crate::entry::{ControlCommand, LogPoint};

/// How long a leader that no proven majority has elected waits for workers and writers to report.
pub(super) const FIRST_REPORT_TIMEOUT: Duration = Duration::from_secs(1);

/// A [`ReportedLoss`] ends when its latest report is this old.
const REPORT_LIFETIME: Duration = Duration::from_secs(3);

/// Something that the leader's log lacks, for as long as a process keeps reporting it.
#[derive(Default)]
pub(super) struct ReportedLoss {
    report_time: Duration,
    /// Until this entry commits, a newer leader may have saved what is reported.
    proof_index: u64,
    problem: Option<Problem>,
}

impl ReportedLoss {
    fn add_report(&mut self, now: Duration, problem: Problem, proposer: &mut Proposer) {
        if self.find_problem(now).is_none() {
            self.proof_index = proposer.open_entry();
        }
        (self.report_time, self.problem) = (now, Some(problem));
    }

    fn find_problem(&self, now: Duration) -> Option<&Problem> {
        self.problem.as_ref().filter(|_| now - self.report_time < REPORT_LIFETIME)
    }

    fn find_proven_problem(&self, consensus: &Consensus) -> Option<Problem> {
        let is_proven = self.proof_index <= consensus.log.get_commit().index;
        self.find_problem(consensus.get_time()).filter(|_| is_proven).cloned()
    }
}

fn describe_lost_commit((follower, commit): (ReplicaId, LogPoint)) -> Problem {
    let cause = format!(
        "log replica {follower} holds saved log up to position {} that the leader lacks; keep its \
         files, and put back the other replicas' current disks, or run `log force-recover`. If \
         most replicas hold that log, stop the leader instead, and run `log recover`",
        commit.position
    );
    Problem::new("log_replica_ahead_of_log", Impact::Diverged, cause)
}

fn describe_dropped_commit((follower, commit): (ReplicaId, LogPoint)) -> Problem {
    let cause = format!(
        "log replica {follower} holds log up to position {} that a forced recovery has dropped; move \
         its directory aside, and restart it",
        commit.position
    );
    Problem::new("log_epoch_mismatch", Impact::Diverged, cause)
}

fn describe_lost_tail((follower, end): (ReplicaId, Position)) -> Problem {
    let cause = format!(
        "log replica {follower} has returned with records up to position {end} that the log lacks, so \
         the log waits while it runs. If no disk had been rolled back before `log recover`, they were \
         never saved: move its directory aside, and restart it. Otherwise it has their last copy: \
         read them with `log dump --offline-replica {follower}`"
    );
    Problem::new(LOST_TAIL_PROBLEM, Impact::Diverged, cause)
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
    /// Returns whether a leader of this epoch was elected without proven disks.
    fn may_lack_records(&self) -> bool {
        let state = &self.proposer.state;
        state.get_annotations().unproven_term > get_epoch_start_term(state)
    }

    /// Proposes `evidence` of a saved record of this epoch that the log lacks.
    fn record_loss(&mut self, evidence: String) {
        if self.may_lack_records() {
            self.propose_evidence(evidence);
        }
    }

    /// If a newer leader has what `evidence` names, this one is deposed, and its entry never commits.
    fn propose_evidence(&mut self, evidence: String) {
        if !self.has_loss_evidence() {
            let annotation = Annotation::LossEvidence(evidence);
            self.proposer.propose_control(ControlCommand::Annotate(annotation));
        }
    }

    /// Returns whether the log has evidence of a loss in this epoch, committed or not.
    pub fn has_loss_evidence(&self) -> bool {
        self.proposer.state.get_annotations().loss_evidence.is_some()
    }

    /// Records the loss that `report` shows, if any. Returns how its epoch relates to the log's.
    pub(super) fn compare_worker_history(
        &mut self,
        now: Duration,
        report: &ReportProgress,
    ) -> EpochRelation {
        let &ReportProgress { worker, received, epoch, shard_map_version, .. } = report;
        let lineage = self.proposer.state.get_lineage();
        let relation = lineage.classify_epoch(epoch, &report.ended_epochs);
        if relation == EpochRelation::Later {
            self.propose_evidence(format!("{worker} has followed the later epoch {epoch}"));
        } else if relation == EpochRelation::Current {
            // A worker also stays diverged if it was refused by older disks that are gone again.
            let has_other_records = report.diverged_origin.as_deref().is_some_and(|&origin| {
                origin.epoch == epoch && !lineage.contains_history(received, origin)
            });
            if has_other_records || received > self.proposer.get_log_end() {
                self.record_loss(format!("{worker} has received some, up to position {received}"));
            }
            let own_version = self.proposer.state.get_shard_map().get_id().version;
            if shard_map_version > own_version {
                let cause = format!(
                    "{worker} follows shard map version {shard_map_version}, but the log has version \
                     {own_version}; keep the log's disks, which may have saved appends since, and \
                     continue from that map with `log force-recover`"
                );
                let problem = Problem::new(LOST_MAP_PROBLEM, Impact::Diverged, cause);
                self.lost_map.add_report(now, problem, &mut self.proposer);
            }
        }
        relation
    }

    /// Keeps the problems of a worker in the shard map, whose epoch has `relation`. It fails if the
    /// positions in `report` must not be used.
    pub(super) fn check_worker_records(
        &mut self,
        now: Duration,
        report: &ReportProgress,
        relation: EpochRelation,
    ) -> Result<(), ServiceError> {
        let &ReportProgress { worker, received, epoch, .. } = report;
        let log_end = self.proposer.get_log_end();
        let stops_log = match relation {
            EpochRelation::Ended => false,
            EpochRelation::Sibling => self.may_lack_records(),
            _ => received > log_end,
        };
        if stops_log {
            let cause = format!(
                "{worker} has received position {received} in epoch {epoch}, but the log of this \
                 leader ends at {log_end} in epoch {}; keep that server's files, which may be the \
                 last copy, and put back the log replicas' current disks, or stop the server if its \
                 log is obsolete",
                self.epoch
            );
            let problem = Problem::new("page_server_ahead_of_log", Impact::Diverged, &cause);
            if self.diverged_workers.iterate_problems().next().is_none() {
                self.divergence_proof_index = Some(self.proposer.open_entry());
            }
            self.diverged_workers.add_report(now, worker, problem);
            return Err(ServiceError::unavailable(cause));
        }
        self.diverged_workers.remove_worker(worker);
        if report.is_diverged || received > log_end {
            let finding = match relation {
                EpochRelation::Ended => {
                    "that a forced recovery has dropped; once no shard lacks a serving copy, move \
                     its directory aside, and restart it"
                }
                _ => {
                    "that are not part of this log, and may be their last copy; keep its files, and \
                     see docs/runbooks.md"
                }
            };
            let cause = format!("{worker} holds records {finding}");
            let problem = Problem::new("store_diverged", Impact::Diverged, &cause);
            self.ignored_workers.add_report(now, worker, problem);
            if received > log_end {
                return Err(ServiceError::unavailable(cause));
            }
        }
        Ok(())
    }

    /// Records the loss that the `view` of the replica `peer` shows, if any.
    pub fn compare_peer_epochs(&mut self, peer: ReplicaId, view: &LogView) {
        if view.ended_epochs.contains(&self.epoch) {
            self.propose_evidence(format!("log replica {peer} holds a later epoch"));
        }
    }

    /// Returns whether a follower's `commit` is of this epoch. Terms grow from one epoch to the next.
    fn is_in_epoch(&self, commit: LogPoint) -> bool {
        commit.term >= get_epoch_start_term(&self.proposer.state)
    }

    fn find_lost_commit(&self, consensus: &Consensus) -> Option<(ReplicaId, LogPoint)> {
        consensus.iterate_conflicting_followers().find(|(_, commit)| self.is_in_epoch(*commit))
    }

    /// Records the loss that a follower shows, if any.
    pub(super) fn compare_follower_history(&mut self, consensus: &Consensus) {
        if let Some((follower, LogPoint { position, .. })) = self.find_lost_commit(consensus) {
            self.record_loss(format!(
                "log replica {follower} holds some, up to position {position}"
            ));
        }
    }

    /// Compares the log with an append that a writer has seen acknowledged.
    pub(super) fn confirm_append(
        &mut self,
        now: Duration,
        ConfirmAppend { acknowledged, batch, ended_epochs }: ConfirmAppend,
    ) -> Result<(), ServiceError> {
        if ended_epochs.contains(&self.epoch) {
            let epoch = acknowledged.epoch;
            self.propose_evidence(format!("a writer has appended in the later epoch {epoch}"));
            // The writer repeats the request until a leader has committed the evidence.
            return self.check_recorded_loss();
        }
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
        self.lost_append.add_report(now, problem, &mut self.proposer);
        Err(ServiceError::unavailable(cause))
    }

    /// Returns the recorded evidence of lost records, and that of live processes.
    pub fn list_loss_problems(&self, consensus: &Consensus) -> impl Iterator<Item = Problem> {
        let conflicts = consensus.iterate_conflicting_followers().map(|conflict| {
            match self.is_in_epoch(conflict.1) {
                true => describe_lost_commit(conflict),
                false => describe_dropped_commit(conflict),
            }
        });
        [&self.lost_append, &self.lost_map]
            .into_iter()
            .filter_map(|loss| loss.find_proven_problem(consensus))
            .chain(conflicts)
            .chain(consensus.iterate_lost_tails().map(describe_lost_tail))
            .chain(find_recorded_loss(consensus.log.get_state()))
    }

    /// Returns an error if the log has evidence of a loss.
    pub(super) fn check_recorded_loss(&self) -> Result<(), ServiceError> {
        find_recorded_loss(&self.proposer.state)
            .map_or(Ok(()), |problem| Err(ServiceError::unavailable(problem.cause)))
    }

    /// Returns an error if the end of this leader's log may not be given to a client.
    pub(super) fn check_log_end(&self, consensus: &Consensus) -> Result<(), ServiceError> {
        self.check_recorded_loss()?;
        let now = consensus.get_time();
        let writer_problem = self.lost_append.find_problem(now);
        let problem = (self.diverged_workers.iterate_problems().next().or(writer_problem).cloned())
            .or_else(|| self.find_lost_commit(consensus).map(describe_lost_commit))
            .or_else(|| consensus.iterate_lost_tails().next().map(describe_lost_tail));
        match problem {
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
