//! The decisions and the requests of `log force-recover`, without its I/O.
//!
//! The command sends [`RecoveryPlan::list_join_steps`], which stops every log. It then reads the
//! replicas until their disks have stored that, and sends [`RecoveryPlan::list_trust_steps`]. It may be interrupted and repeated at
//! any step.

use std::cmp::Reverse;

use surgepage_format::Position;
use surgepage_protocol::control::discovery::MovedReplica;
use surgepage_protocol::control::log::{
    DiscardTail, DiskTrust, ForceTrust, INTERRUPTED_RECOVERY_PROBLEM, JoinRecovery,
    LOST_MAP_PROBLEM, LOST_RECORDS_PROBLEM, LogPoint, OfferShardMap, ReplicaStatus,
};
use surgepage_protocol::lineage::{ANY_EPOCH, EpochRelation, Lineage};
use surgepage_protocol::shard::ShardMap;
use surgepage_protocol::{ReplicaId, Term};

use crate::consensus::follows_recovery;
use crate::consensus::quorum::{has_quorum, select_forced_replicas};

/// A request of a forced recovery.
#[derive(Clone, Debug)]
#[allow(missing_docs, reason = "each variant's type describes it")]
pub enum RecoveryRequest {
    DiscardTail(DiscardTail),
    Join(JoinRecovery),
    OfferShardMap(OfferShardMap),
    ForceTrust(ForceTrust),
}

/// A request and its receiver. Each step is sent only after the previous one has succeeded.
pub type RecoveryStep = (ReplicaId, RecoveryRequest);

/// What a replica states about its log.
#[derive(Clone, Debug, Default)]
pub struct ReplicaLog {
    /// Its status.
    pub status: ReplicaStatus,
    /// The lineage of its whole log.
    pub lineage: Lineage,
}

/// What a worker has of the saved log.
#[derive(Clone, Debug, Default)]
pub struct WorkerLog {
    /// The end of its records.
    pub received: Position,
    /// The committed lineage that it has stored.
    pub lineage: Lineage,
}

/// Why the replicas' logs allow no forced recovery.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes it")]
pub enum RecoveryRefusal {
    #[error("enough log disks have survived: the log service needs no forced recovery")]
    Unneeded,
    #[error(
        "log replicas {survivor} and {id} hold logs of different epochs, which end at {log_end} and \
         {other_end}; restart log replica {id}, whose epoch has ended, on an empty data directory \
         first. Keep its files, which may have the last copy of other records"
    )]
    EndedEpoch { survivor: ReplicaId, log_end: Position, id: ReplicaId, other_end: Position },
    #[error(
        "log replicas {survivor} and {id} hold logs of different epochs, which end at {log_end} and \
         {other_end}; compare them with `log dump`, keep the files of both, and restart the one \
         whose log is obsolete on an empty data directory first"
    )]
    OtherEpoch { survivor: ReplicaId, log_end: Position, id: ReplicaId, other_end: Position },
    #[error(
        "log replica {id} holds records up to position {other_end} that log replica {survivor} \
         lacks, although its last entry is older. If {survivor} has run on an older copy of its \
         disk or beside such copies, those records are saved, so restart {survivor} on an empty data \
         directory first; otherwise do that with {id}. Keep the files of both"
    )]
    OtherRecords { survivor: ReplicaId, id: ReplicaId, other_end: Position },
}

impl ReplicaLog {
    fn get_end(&self) -> LogPoint {
        let ReplicaStatus { last_term, last_index, log_end, .. } = self.status;
        LogPoint { term: last_term, index: last_index, position: log_end }
    }

    /// Returns whether it is known to have copied a prefix of the longer log `survivor`: the leader of
    /// its last entry has also written the next record there.
    fn is_partial_copy(&self, survivor: &Self) -> bool {
        let next_origin = survivor.lineage.find_origin(self.status.log_end + 1);
        // A trusted disk would count towards a quorum, although it ignores replicas of a later epoch.
        self.status.log_end < survivor.status.log_end
            && self.status.disk_trust == DiskTrust::Stale
            && next_origin.is_some_and(|origin| self.lineage.get_newest_origin() == Some(origin))
    }

    /// Returns the start of the records that it does not know to be saved, and that `workers` show to
    /// be replaced.
    fn find_replaced_start(&self, workers: &[WorkerLog]) -> Option<Position> {
        let starts = workers.iter().map(|worker| self.lineage.find_replaced_start(&worker.lineage));
        let is_in_tail =
            |start: &Position| (self.status.saved..self.status.log_end).contains(start);
        starts.flatten().filter(is_in_tail).min().filter(|_| self.status.leader.is_none())
    }
}

/// The logs of all replicas, the most up-to-date first.
#[derive(Clone, Debug)]
pub struct RecoveryPlan(Vec<ReplicaLog>);

impl RecoveryPlan {
    /// `replicas` has one entry for each configured replica.
    pub fn new(mut replicas: Vec<ReplicaLog>) -> Self {
        replicas.sort_by_key(|log| Reverse((log.status.last_term, log.status.last_index)));
        Self(replicas)
    }

    /// Returns the replica whose log continues.
    pub fn get_survivor(&self) -> &ReplicaLog {
        &self.0[0]
    }

    fn iterate_statuses(&self) -> impl Iterator<Item = &ReplicaStatus> {
        self.0.iter().map(|log| &log.status)
    }

    fn has_problem(&self, kind: &str) -> bool {
        self.iterate_statuses().flat_map(|status| &status.problems).any(|entry| entry.kind == kind)
    }

    /// Returns whether the replicas cannot continue unaided.
    pub fn is_needed(&self) -> bool {
        let trust_levels = self.iterate_statuses().map(|status| status.disk_trust);
        !has_quorum(trust_levels, self.0.len(), false)
            || [LOST_RECORDS_PROBLEM, LOST_MAP_PROBLEM, INTERRUPTED_RECOVERY_PROBLEM]
                .into_iter()
                .any(|kind| self.has_problem(kind))
    }

    /// Fails unless the replicas hold one log, which needs a forced recovery.
    pub fn check_logs(&self) -> Result<(), RecoveryRefusal> {
        let survivor_log @ ReplicaLog { status, lineage } = self.get_survivor();
        let (survivor, log_end, mut diverged_replica) = (status.id, status.log_end, None);
        // An emptied replica has an ended epoch until it has copied the start of the current one.
        for other in self.0[1..].iter().filter(|other| !other.is_partial_copy(survivor_log)) {
            let (id, other_end, epoch) =
                (other.status.id, other.status.log_end, other.lineage.get_epoch());
            let is_prefix = other.lineage.find_origin(other_end).is_none_or(|origin| {
                other_end <= log_end && lineage.contains_history(other_end, origin)
            });
            if !lineage.includes_epoch(epoch) {
                return Err(RecoveryRefusal::OtherEpoch { survivor, log_end, id, other_end });
            }
            // An interrupted recovery leaves replicas that have joined, but lack the epoch's first entry.
            let has_joined = lineage
                .get_epoch_start()
                .is_some_and(|first| other.status.term >= first.term && is_prefix);
            if ![ANY_EPOCH, lineage.get_epoch()].contains(&epoch) && !has_joined {
                return Err(RecoveryRefusal::EndedEpoch { survivor, log_end, id, other_end });
            }
            if !is_prefix {
                diverged_replica = Some(RecoveryRefusal::OtherRecords { survivor, id, other_end });
            }
        }
        if !self.is_needed() {
            return Err(RecoveryRefusal::Unneeded);
        }
        // The highest term can be that of older disks, which have elected a leader since.
        diverged_replica.map_or(Ok(()), Err)
    }

    /// Returns the position up to which the surviving log is known to hold exactly the saved records.
    pub fn find_intact_end(&self, workers: &[WorkerLog]) -> Position {
        let ReplicaLog { status, lineage } = self.get_survivor();
        let shared_ends = workers.iter().filter(|worker| lineage.has_same_epochs(&worker.lineage));
        let shared_ends = shared_ends.map(|worker| {
            worker.received.min(lineage.find_fork(&worker.lineage).unwrap_or(Position::MAX))
        });
        let saved_end = shared_ends.fold(status.saved, Position::max).min(status.log_end);
        // Appends may have reused the positions of lost records before the loss was reported.
        let loss_start =
            lineage.find_first_history_change().filter(|_| self.has_problem(LOST_RECORDS_PROBLEM));
        let forks = workers.iter().filter_map(|worker| {
            let (fork, epoch) = (lineage.find_fork(&worker.lineage)?, worker.lineage.get_epoch());
            let relation = lineage.classify_epoch(epoch, &worker.lineage.list_ended_epochs());
            let is_saved = match relation {
                EpochRelation::Current => lineage.has_same_epochs(&worker.lineage),
                EpochRelation::Later | EpochRelation::Sibling => true,
                EpochRelation::Ended | EpochRelation::Foreign => false,
            };
            (is_saved && worker.received > fork).then_some(fork)
        });
        let ends = forks.chain(loss_start).chain(self.find_replaced_start(workers));
        ends.fold(saved_end, Position::min)
    }

    /// Returns the position after which `workers` show that the survivor's records were never saved.
    pub fn find_replaced_start(&self, workers: &[WorkerLog]) -> Option<Position> {
        self.get_survivor().find_replaced_start(workers)
    }

    /// Returns the steps that drop the records which `workers` show to be replaced. They must precede
    /// the emptying of any page server, which may have the only evidence.
    pub fn list_discard_steps(&self, workers: &[WorkerLog]) -> Vec<RecoveryStep> {
        let create_step = |log: &ReplicaLog| {
            let position = log.find_replaced_start(workers)?;
            let request = DiscardTail { checked_end: log.get_end(), position };
            Some((log.status.id, RecoveryRequest::DiscardTail(request)))
        };
        self.0.iter().filter_map(create_step).collect()
    }

    /// Returns the steps that end the epoch on every replica, and give them the addresses in `table`.
    pub fn list_join_steps(&self, table: &[MovedReplica]) -> Vec<RecoveryStep> {
        let request = JoinRecovery {
            highest_term: self.get_highest_term(),
            last_term: Some(self.get_survivor().status.last_term),
            replicas: table.to_vec(),
        };
        let ids = self.iterate_statuses().map(|status| status.id);
        ids.map(|id| (id, RecoveryRequest::Join(request.clone()))).collect()
    }

    /// Returns whether every disk has stored the [`Self::list_join_steps`] of the plan `earlier`. A replica
    /// that lost its step in a crash would never follow the new epoch.
    pub fn has_joined(&self, earlier: &Self) -> bool {
        self.iterate_statuses()
            .all(|status| follows_recovery(status.term, earlier.get_highest_term()))
    }

    fn get_highest_term(&self) -> Term {
        self.iterate_statuses().map(|status| status.term).max().unwrap_or_default()
    }

    /// Returns the steps that begin the next epoch, which continues from `map` unless the log has a
    /// newer one. The plan must be one for which [`Self::has_joined`] holds.
    pub fn list_trust_steps(&self, map: Option<&ShardMap>) -> Vec<RecoveryStep> {
        let trust_levels = Vec::from_iter(self.iterate_statuses().map(|status| status.disk_trust));
        let last_term = Some(self.get_survivor().status.last_term);
        let list_steps = |index: usize| {
            let ReplicaStatus { id, incarnation, .. } = self.0[index].status;
            let offer =
                map.map(|map| RecoveryRequest::OfferShardMap(OfferShardMap { map: map.clone() }));
            let trust = RecoveryRequest::ForceTrust(ForceTrust { last_term, incarnation });
            offer.into_iter().chain([trust]).map(move |request| (id, request))
        };
        select_forced_replicas(&trust_levels).into_iter().flat_map(list_steps).collect()
    }

    /// Returns whether a leader has been elected since the plan `earlier`.
    pub fn has_later_term(&self, earlier: &Self) -> bool {
        self.get_survivor().status.last_term > earlier.get_survivor().status.last_term
    }

    /// Returns whether the survivor has every record of that of `earlier`, and no later term.
    pub fn continues_log(&self, earlier: &Self) -> bool {
        let [end, earlier_end] = [self, earlier].map(|plan| plan.get_survivor().get_end());
        end.term == earlier_end.term && end.position >= earlier_end.position
    }

    /// Returns whether any replica has restarted since the plan `earlier`.
    pub fn has_restarted_replica(&self, earlier: &Self) -> bool {
        self.iterate_statuses().any(|status| {
            earlier.iterate_statuses().all(|earlier| earlier.incarnation != status.incarnation)
        })
    }
}

#[cfg(test)]
mod tests {
    use surgepage_protocol::Epoch;
    use surgepage_protocol::lineage::Origin;

    use super::*;

    #[test]
    fn log_of_an_ended_epoch_is_a_partial_copy_only_inside_its_last_term() {
        let mut old_lineage = Lineage::default();
        old_lineage.start_term(Position(0), Origin { epoch: Epoch(7), term: Term(1) });
        let (mut lineage, mut lost_lineage) = (old_lineage.clone(), old_lineage.clone());
        lineage.start_term(Position(100), Origin { epoch: Epoch(8), term: Term(1_000_001) });
        lost_lineage.start_term(Position(50), Origin { epoch: Epoch(7), term: Term(2) });
        let status = ReplicaStatus { log_end: Position(200), ..ReplicaStatus::default() };
        let survivor = ReplicaLog { status, lineage };
        for (own_lineage, log_end, disk_trust, expected) in [
            (&old_lineage, 99, DiskTrust::Stale, true),
            (&old_lineage, 99, DiskTrust::Proven, false),
            // Entries without records may follow the last one that the recovery kept.
            (&old_lineage, 100, DiskTrust::Stale, false),
            (&old_lineage, 150, DiskTrust::Stale, false),
            (&lost_lineage, 50, DiskTrust::Stale, false),
        ] {
            let log_end = Position(log_end);
            let status = ReplicaStatus { log_end, disk_trust, ..ReplicaStatus::default() };
            let replica = ReplicaLog { status, lineage: own_lineage.clone() };
            assert_eq!(replica.is_partial_copy(&survivor), expected, "{log_end}");
        }
    }
}
