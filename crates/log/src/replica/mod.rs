//! One log replica as a state machine. `now` is the monotonic time since it was created.
//!
//! Call [`Replica::poll_output`] after each group of inputs.

mod epochs;
mod gate;
mod health;
mod log_creation;
mod status;
mod trimming;

use std::sync::Arc;
use std::time::Duration;

use surgepage_config::ClusterConfig;
use surgepage_format::{Position, RecordFormat};
use surgepage_protocol::control::log::{AttestDisks, DiskTrust, LeaderStatistics};
use surgepage_protocol::control::problem::{Problem, Warning};
use surgepage_protocol::control::progress::ReportProgress;
use surgepage_protocol::lineage::{ANY_EPOCH, Lineage, Origin};
use surgepage_protocol::shard::ShardMap;
use surgepage_protocol::{Epoch, ProtocolVersion, ReplicaId, ServiceError};

pub use self::log_creation::LogCreation;
pub use self::status::CoreStatus;
use crate::consensus::Consensus;
use crate::entry::Entry;
use crate::gate::Gate;
use crate::handover::{HandoverCause, HandoverPolicy, LeaderObserver};
use crate::output::Output;
use crate::service::{LeaderService, OversizedBatch, SavedHistory};
use crate::storage::{ReadError, RecoveredLog};
use crate::{
    EncodedShardMap, EntryRead, Limits, LocalLog, Message, PeerProcesses, Reply, Request,
    RequestToken,
};

/// How often [`Replica::handle_tick`] should be called.
pub const TICK_INTERVAL: Duration = Duration::from_millis(10);

/// A replica that has not been at the end of the log for this long sends its subscribers away. It
/// outlasts an election, during which no other replica would be better.
const MAX_STALENESS: Duration = Duration::from_millis(900);

/// One log replica.
pub struct Replica {
    config: Arc<ClusterConfig>,
    format: Arc<dyn RecordFormat>,
    limits: Limits,
    consensus: Consensus,
    /// Present exactly while `consensus` is the leader.
    service: Option<LeaderService>,
    /// The processes whose messages count. The shell tells it which one each address leads to.
    pub peer_processes: PeerProcesses,
    pub(crate) gate: Gate,
    /// The replies that wait for the gate.
    held_replies: Vec<(RequestToken, Reply)>,
    saved_history: SavedHistory,
    leader_observer: LeaderObserver,
    handover: HandoverPolicy,
    handover_count: u64,
    archived: Position,
    /// The map from which an epoch that this process begins continues, unless the log has a newer
    /// one. It has version 0 without an offer.
    offered_map: ShardMap,
    /// The time during which this replica slowed writers in its earlier terms.
    earlier_pushback_time: Duration,
    replies: Vec<(RequestToken, Reply)>,
}

impl Replica {
    /// Creates the replica `id`. `seed` must differ from that of every earlier start.
    pub fn new(
        config: Arc<ClusterConfig>,
        id: ReplicaId,
        format: Arc<dyn RecordFormat>,
        limits: Limits,
        recovered: RecoveredLog,
        seed: u64,
    ) -> Self {
        let mut replica = Self {
            gate: Gate::new(&config, id),
            consensus: Consensus::new(&config, id, limits, recovered, seed),
            archived: config.start_position,
            config,
            format,
            limits,
            service: None,
            peer_processes: PeerProcesses::default(),
            held_replies: Vec::new(),
            offered_map: ShardMap::default(),
            saved_history: SavedHistory::default(),
            leader_observer: LeaderObserver::default(),
            handover: HandoverPolicy::default(),
            handover_count: 0,
            earlier_pushback_time: Duration::ZERO,
            replies: Vec::new(),
        };
        replica.start_gate();
        replica
    }

    /// Sets the time of the inputs that follow.
    pub fn advance_time(&mut self, now: Duration) {
        self.consensus.advance_time(now);
    }

    /// Runs the timers. Returns the cause if this leader starts to hand over to a better one.
    pub fn handle_tick(&mut self) -> Option<HandoverCause> {
        self.consensus.handle_tick();
        self.update_service();
        self.shorten_epoch_lease();
        let (now, commit) = (self.consensus.get_time(), self.get_log().get_commit());
        self.saved_history.add_sample(now, commit.position, self.config.history);
        let leader_term = self.consensus.get_leader().map(|_| self.consensus.get_vote().term);
        let durable_index = self.is_leader().then(|| self.get_log().get_durable_index());
        self.handover.add_tick(now, leader_term, commit.index, durable_index);
        if !self.is_leader() || !self.gate.lacks_confirmation(self.get_log()) {
            self.handover.serving_time = now;
        }
        let service = self.service.as_mut()?;
        service.handle_tick(&self.saved_history, &mut self.consensus);
        if self.consensus.get_leader() == Some(self.consensus.id) {
            service.raise_cluster_version(self.consensus.id, &self.peer_processes);
        }
        if self.config.archive.is_some() {
            // During a rolling change to or from `no_archive`, a follower checks no archive itself.
            self.consensus.trim_position = self.consensus.trim_position.min(self.archived);
        }
        let is_disk_stalled = self.get_log().get_unsynced_bytes() >= 3 * self.limits.window_bytes;
        if self.consensus.is_stopping || !self.consensus.has_space || is_disk_stalled {
            self.consensus.start_transfer(commit.index, |_| true);
        }
        self.start_handover_if_due().inspect(|_| self.handover_count += 1)
    }

    /// Returns the epoch of the committed log, which must accompany each of [`Output::messages`].
    pub fn get_epoch(&self) -> Epoch {
        self.get_log().get_state().get_lineage().get_epoch()
    }

    /// Returns the committed version that every log replica and page server has.
    pub fn get_cluster_version(&self) -> ProtocolVersion {
        self.get_log().get_state().get_cluster_version()
    }

    /// Takes a message from another replica, which has passed [`Self::admit_peer_epoch`].
    pub fn handle_message(&mut self, message: Message) {
        let now = self.consensus.get_time();
        if !self.peer_processes.admit_message(now, message.sender, message.incarnation) {
            return;
        }
        self.consensus.handle_message(message);
        self.consensus.check_quorums();
        self.update_service();
    }

    /// Takes the news that a connection from `peer` has closed.
    pub fn handle_disconnect(&mut self, peer: ReplicaId) {
        self.consensus.handle_disconnect(peer);
    }

    /// Takes a request. Its reply appears in [`Output::replies`] with `token`.
    pub fn handle_request(&mut self, token: RequestToken, request: Request) {
        let admission = match &request {
            Request::ReportProgress(_) | Request::MoveReplica(_) => Ok(()),
            Request::Append(_) => self.check_appending(),
            _ => self.check_serving(),
        };
        if let Err(error) = admission {
            return self.replies.push((token, Err(error)));
        }
        if matches!(request, Request::Append(_) | Request::OpenWriter(_)) {
            self.handover.add_writer_request(self.consensus.get_time());
        }
        let leader = self.consensus.get_leader();
        let reply = match &mut self.service {
            Some(service) if leader == Some(self.consensus.id) => {
                service.handle_request(token, request, &mut self.consensus)
            }
            _ => Some(Err(ServiceError::NotLeader { leader })),
        };
        self.replies.extend(reply.map(|reply| (token, reply)));
    }

    /// Confirms that the next `write_count` of [`Output::writes`] are durable.
    pub fn handle_writes_completed(&mut self, write_count: usize) {
        self.consensus.log.complete_writes(write_count);
        self.consensus.check_quorums();
        self.update_service();
    }

    /// Takes the result of one of [`Output::reads`].
    pub fn handle_entries_read(&mut self, read: EntryRead, result: Result<Vec<Entry>, ReadError>) {
        self.consensus.handle_entries_read(read, result);
    }

    /// Appends everything that is due to `output`.
    pub fn poll_output(&mut self, output: &mut Output) {
        let is_fenced = !self.gate.verdict.accepts_requests();
        if let Some(service) = &mut self.service {
            if !is_fenced {
                service.record_service();
            }
            service.poll_replies(&mut self.consensus, is_fenced, &mut self.replies);
        }
        self.poll_gate(output);
        self.consensus.poll_output(output);
    }

    /// Returns when [`Self::poll_output`] has more to do without any input, if before the next tick.
    pub fn get_next_poll_time(&self) -> Option<Duration> {
        self.service
            .as_ref()
            .filter(|_| self.gate.verdict.accepts_requests())?
            .get_next_poll_time(&self.consensus)
    }

    /// Sets the result of [`crate::storage::LogStorage::reserve_space`].
    pub fn set_has_space(&mut self, has_space: bool) {
        self.consensus.has_space = has_space;
    }

    /// Sets the position up to which the archive holds the log.
    pub fn set_archived(&mut self, archived: Position) {
        self.archived = archived;
    }

    /// Returns whether no writer was ever opened in this replica's log.
    pub fn is_log_unused(&self) -> bool {
        self.get_log().get_state().last_writer.0 == 0
            && self.get_log().compute_end_state().last_writer.0 == 0
    }

    /// Returns whether page servers may have begun with this log, so that they would load no later
    /// import. It is `None` while the replica may lack the entry that says so.
    pub fn check_has_served(&self) -> Option<bool> {
        let log = self.get_log();
        let has_served = self.gate.record.served_epoch != ANY_EPOCH
            || log.get_state().has_served()
            || log.compute_end_state().has_served();
        (has_served || self.is_settled()).then_some(has_served)
    }

    /// Prepares for the process to exit: a leader hands over, and no replica campaigns.
    pub fn begin_shutdown(&mut self) {
        self.consensus.is_stopping = true;
        self.handle_tick();
    }

    /// Counts the unproven disks of the processes in `attestation` as current. It is refused unless
    /// this process is one of them.
    pub fn attest_disks(&mut self, attestation: AttestDisks) -> Result<(), ServiceError> {
        let id = self.consensus.id;
        if attestation.incarnations.get(&id) != Some(&self.consensus.incarnation) {
            return Err(self.describe_restart());
        }
        self.consensus.attest_disks(attestation);
        Ok(())
    }

    /// Returns the log in memory and the committed state.
    pub fn get_log(&self) -> &LocalLog {
        &self.consensus.log
    }

    /// Returns whether this replica is the leader.
    pub fn is_leader(&self) -> bool {
        self.consensus.is_leader()
    }

    /// Returns how the disk counts. That of a misplaced replica may be any copy, and only trust
    /// waits for the disk.
    fn get_disk_trust(&self) -> DiskTrust {
        match self.consensus.is_suspended() || self.consensus.get_vote().trust == DiskTrust::Stale {
            true => DiskTrust::Stale,
            false => self.get_log().get_durable_vote().trust,
        }
    }

    /// Returns an error until the replica has proof that its disk is current.
    pub fn check_proven(&self) -> Result<(), ServiceError> {
        if self.get_disk_trust() == DiskTrust::Proven {
            return Ok(());
        }
        Err(ServiceError::unavailable(format!("log replica {} is recovering", self.consensus.id)))
    }

    /// Returns whether a client may have taken `origin` from a replica that had not reached `start`.
    /// It is then an earlier leader of this log, after which no record can have been lost.
    pub fn is_earlier_origin(&self, origin: Origin, start: Position) -> bool {
        let state = self.get_log().get_state();
        state.get_lineage().find_origin(start).is_some_and(|own| {
            own.epoch == origin.epoch
                && state.get_annotations().unproven_term < origin.term
                && origin.term < own.term
        })
    }

    /// Returns the lineage, if a subscriber whose log `origin` wrote at `start` may continue here.
    pub fn check_subscription(
        &self,
        origin: Option<Origin>,
        start: Position,
    ) -> Result<Lineage, ServiceError> {
        self.check_proven()?;
        self.check_serving()?;
        let lineage = self.get_log().get_state().get_lineage();
        let unknown_origin = origin.filter(|origin| !lineage.contains_history(start, *origin));
        match (lineage.get_newest_origin(), unknown_origin) {
            (Some(_), None) => Ok(lineage.clone()),
            // The replicas' current disks may still return.
            (Some(newest), Some(origin))
                if origin.epoch == newest.epoch && start > self.get_log().get_commit().position =>
            {
                Err(ServiceError::unavailable(format!(
                    "this replica has not saved position {start}"
                )))
            }
            (Some(_), Some(_)) if self.is_settled() => Err(ServiceError::Fenced {
                reason: format!("the subscriber's records up to {start} are not part of this log"),
            }),
            _ => Err(ServiceError::unavailable("this replica does not know the newest term yet")),
        }
    }

    /// Returns the lineage of the whole log, uncommitted entries included.
    pub fn compute_end_lineage(&self) -> Lineage {
        self.get_log().compute_end_state().get_lineage().clone()
    }

    /// Returns the last shard map in the log, which may be uncommitted or outdated.
    pub fn find_logged_shard_map(&self) -> Option<EncodedShardMap> {
        let state = self.get_log().compute_end_state();
        Some(state.get_shard_map().clone()).filter(|map| map.get_id().version > 0)
    }

    /// Returns the committed shard map.
    pub fn get_shard_map(&self) -> Result<EncodedShardMap, ServiceError> {
        self.check_proven()?;
        self.check_serving()?;
        let state = self.get_log().get_state();
        let map = state.get_shard_map();
        if map.get_id().version == 0 || !state.has_served() {
            return Err(ServiceError::unavailable("no shard map is known to be committed yet"));
        }
        Ok(map.clone())
    }

    /// Returns whether the replica has recently been at the end of the saved log.
    pub fn is_current(&self) -> bool {
        self.consensus.get_staleness() < MAX_STALENESS
    }

    /// Returns whether the replica is current, and knows a committed entry of its term.
    fn is_settled(&self) -> bool {
        self.is_current() && self.get_log().get_commit().term == self.consensus.get_vote().term
    }

    /// Returns the lowest checkpoint from which a worker is certain to catch up after a restart.
    ///
    /// The trim position falls for a copy that loads, but a replica may still act on an earlier one.
    pub fn get_min_checkpoint(&self) -> Position {
        self.service.as_ref().map_or(Position::MAX, |service| service.max_trim_position)
    }

    /// Returns each worker's latest report, without its limits and with its age, if this replica is the leader.
    pub fn list_reports(&self) -> Option<Vec<(Duration, ReportProgress)>> {
        let (now, reports) = (self.consensus.get_time(), &self.service.as_ref()?.reports);
        Some(reports.latest.values().map(|(time, report)| (now - *time, report.clone())).collect())
    }

    /// Returns the batches that need [`Self::set_batch_index_bytes`], if this replica is the leader.
    pub fn list_oversized_batches(&self) -> Vec<OversizedBatch> {
        self.service.as_ref().map(LeaderService::list_oversized_batches).unwrap_or_default()
    }

    /// Takes a new result of [`OversizedBatch::measure_index_bytes`], or `None` if the workers have
    /// not answered.
    pub fn set_batch_index_bytes(&mut self, batch: &OversizedBatch, index_bytes: Option<u64>) {
        if let Some(service) = &mut self.service {
            service.set_batch_index_bytes(batch, index_bytes);
        }
    }

    /// Returns the measurements of this term, if this replica is the leader.
    pub fn get_leader_statistics(&self) -> Option<LeaderStatistics> {
        self.service.as_ref().map(LeaderService::get_statistics)
    }

    /// Returns the cluster's current warnings, if this replica is the leader.
    pub fn list_warnings(&self) -> Vec<Warning> {
        let Some(service) = &self.service else { return Vec::new() };
        let mut warnings = service.list_warnings(&self.consensus);
        warnings.extend(service.find_upgrade_warning(self.consensus.id, &self.peer_processes));
        warnings
    }

    fn list_problems(&self) -> Vec<Problem> {
        let mut problems = self.peer_processes.list_problems(self.consensus.get_time());
        problems.extend(self.gate.find_problem(self.is_leader()));
        problems.extend(self.find_recovery_problem());
        if let Some(service) = &self.service {
            problems.extend(service.list_problems(self.consensus.get_time()));
            problems.extend(self.gate.find_source_problem());
            problems.extend(self.list_follower_problems());
            problems.extend(service.list_loss_problems(&self.consensus));
        }
        problems
    }

    fn update_service(&mut self) {
        let leader_term = self.is_leader().then(|| self.consensus.get_vote().term);
        if let Some(service) = self.service.take_if(|service| Some(service.term) != leader_term) {
            self.earlier_pushback_time += service.get_pushback().1;
            service.abandon_requests(&self.consensus, &mut self.replies);
        }
        if leader_term.is_some() && self.service.is_none() {
            let (config, format) = (self.config.clone(), self.format.clone());
            let service = self.service.insert(LeaderService::new(
                config,
                format,
                self.limits,
                &self.offered_map,
                &mut self.consensus,
            ));
            service.record_moves(&self.gate.record.replicas);
            let now = self.consensus.get_time();
            service.set_earlier_log_rate(self.saved_history.compute_earlier_rate(now));
        }
    }
}
