//! The part of a replica's status that the core knows.

use surgepage_format::Position;
use surgepage_protocol::control::log::{DiskTrust, ReplicaStatus};
use surgepage_protocol::control::overrides::TimedOverride;
use surgepage_protocol::control::problem::Problem;
use surgepage_protocol::control::progress::PushbackStatus;
use surgepage_protocol::{ProtocolVersion, ReplicaId, Term};

use super::Replica;
use crate::service::LeaderService;

/// The fields of [`ReplicaStatus`] that are not about the disk or the process. It has none for the
/// start of the log on disk, which only [`crate::storage::LogStorage::get_log_start`] knows.
#[derive(Clone, Debug, PartialEq)]
#[allow(missing_docs, reason = "each field is that of `ReplicaStatus`")]
pub struct CoreStatus {
    pub id: ReplicaId,
    pub cluster_version: ProtocolVersion,
    pub leader: Option<ReplicaId>,
    pub is_recovering: bool,
    pub disk_trust: DiskTrust,
    pub is_current: bool,
    pub term: Term,
    pub last_term: Term,
    pub last_index: u64,
    pub log_end: Position,
    pub saved: Position,
    pub trim_limit: Position,
    pub has_started_empty: bool,
    pub horizon: Position,
    pub pushback: Option<PushbackStatus>,
    pub overrides: Vec<TimedOverride>,
    pub pushback_seconds: f64,
    pub handover_count: u64,
    pub is_disk_full: bool,
    pub incarnation: Option<u64>,
    pub problems: Vec<Problem>,
}

impl CoreStatus {
    /// Returns the status of a replica whose log on disk starts at `trimmed`.
    pub fn into_replica_status(self, trimmed: Position) -> ReplicaStatus {
        ReplicaStatus {
            trimmed,
            id: self.id,
            cluster_version: self.cluster_version,
            leader: self.leader,
            is_recovering: self.is_recovering,
            disk_trust: self.disk_trust,
            is_current: self.is_current,
            term: self.term,
            last_term: self.last_term,
            last_index: self.last_index,
            log_end: self.log_end,
            saved: self.saved,
            trim_limit: self.trim_limit,
            has_started_empty: self.has_started_empty,
            horizon: self.horizon,
            pushback: self.pushback,
            overrides: self.overrides,
            pushback_seconds: self.pushback_seconds,
            handover_count: self.handover_count,
            is_disk_full: self.is_disk_full,
            incarnation: self.incarnation,
            problems: self.problems,
            ..ReplicaStatus::default()
        }
    }
}

impl Replica {
    /// Returns what the core knows of the replica's status.
    pub fn get_status(&self) -> CoreStatus {
        let (vote, log) = (self.get_log().get_durable_vote(), self.get_log());
        let (pushback, pushback_time) =
            self.service.as_ref().map(LeaderService::get_pushback).unwrap_or_default();
        CoreStatus {
            id: self.consensus.id,
            cluster_version: self.get_cluster_version(),
            leader: self.consensus.get_leader(),
            is_recovering: self.get_disk_trust() != DiskTrust::Proven,
            disk_trust: self.get_disk_trust(),
            is_current: self.is_current(),
            term: vote.term,
            last_term: log.get_end().term,
            last_index: log.get_end().index,
            log_end: log.get_end().position,
            saved: log.get_commit().position,
            trim_limit: self.get_trim_position(),
            has_started_empty: log.get_state().get_annotations().has_started_empty,
            horizon: log.get_state().horizon,
            pushback,
            overrides: self
                .service
                .iter()
                .flat_map(|service| service.list_overrides(self.consensus.get_time()))
                .collect(),
            pushback_seconds: (self.earlier_pushback_time + pushback_time).as_secs_f64(),
            handover_count: self.handover_count,
            is_disk_full: !self.consensus.has_space,
            incarnation: Some(self.consensus.incarnation),
            problems: self.list_problems(),
        }
    }
}
