//! What a leader does for clients and page servers during one term.

mod admission;
mod change_versions;
mod clients;
mod cluster_version;
mod commit_latency;
mod conflicts;
mod election;
mod failover;
mod full_log;
mod group_commit;
mod lost_log;
mod metadata;
mod overrides;
mod oversized_batches;
mod problems;
mod proposer;
mod rejected_reports;
mod replica_moves;
mod reports;
mod retention;
mod sessions;
mod slow_requests;
#[cfg(test)]
mod tests;
mod trimming;
mod warnings;
mod writer_shares;

use std::sync::Arc;
use std::time::Duration;

use surgepage_config::ClusterConfig;
use surgepage_controller::pushback::WriteLimiter;
use surgepage_format::{Position, RecordFormat};
use surgepage_protocol::control::holders::WithHolder;
use surgepage_protocol::control::log::{OpenWriter, OpenedWriter, SavedPosition};
use surgepage_protocol::control::overrides::TimedOverride;
use surgepage_protocol::control::problem::{Impact, Problem};
use surgepage_protocol::control::progress::{
    PushbackStatus, ReportProgress, Resource, ResourceLimit,
};
use surgepage_protocol::lineage::{ANY_EPOCH, Origin};
use surgepage_protocol::shard::ShardMap;
use surgepage_protocol::{Epoch, ServiceError, Term};

use self::admission::AppendAdmission;
use self::change_versions::ChangeVersions;
use self::clients::ClientReports;
use self::election::Election;
use self::lost_log::{FIRST_REPORT_TIMEOUT, ReportedLoss};
use self::overrides::OverrideTimer;
pub use self::oversized_batches::OversizedBatch;
use self::proposer::Proposer;
use self::rejected_reports::RejectedReports;
use self::reports::WorkerReports;
use self::retention::LeaseDeadlines;
pub(crate) use self::retention::SavedHistory;
use self::sessions::SessionTracker;
use self::warnings::SampledWarnings;
use self::writer_shares::WriterShares;
use crate::annotations::Annotation;
use crate::consensus::Consensus;
use crate::entry::ControlCommand;
use crate::{EncodedShardMap, Limits, ReplicaTable, Reply, Request, RequestToken, Response};

/// How often the horizon and the trim position advance.
const RETENTION_INTERVAL: Duration = Duration::from_millis(100);

/// The applied position is replicated each time it advances by this part of `max_apply_lag`.
const APPLIED_STEPS_PER_BOUND: u64 = 32;

/// The bound on replies that await a commit.
const MAX_WAITING_REPLIES: usize = 1 << 18;

pub(crate) struct LeaderService {
    pub term: Term,
    epoch: Epoch,
    config: Arc<ClusterConfig>,
    /// The replica's table, which also has the addresses that never changed.
    replica_table: ReplicaTable,
    proposer: Proposer,
    admission: AppendAdmission,
    sessions: SessionTracker,
    election: Election,
    /// The last description of the pages that a primary uses, for its successor.
    hot_pages: Option<String>,
    change_versions: ChangeVersions,
    clients: ClientReports,
    sampled: SampledWarnings,
    lease_deadlines: LeaseDeadlines,
    /// The commit index, and when it last advanced or no entry awaited it.
    commit_progress: (u64, Duration),
    override_timer: OverrideTimer,
    pub reports: WorkerReports,
    /// No replica has been allowed to trim past this position, in this term or an earlier one.
    pub max_trim_position: Position,
    /// The version of the shard map that `reports` and the limiter follow.
    shard_map_version: u64,
    next_retention_time: Duration,
    segment_bytes: u64,
    /// The workers that have more log than this leader. Appending would reuse their positions.
    diverged_workers: RejectedReports,
    /// Until this entry commits, `diverged_workers` may just be following a newer leader.
    divergence_proof_index: Option<u64>,
    /// Until then, clients get no position.
    first_report_deadline: Option<Duration>,
    /// An acknowledged append that ends after the log.
    lost_append: ReportedLoss,
    /// A shard map that a worker follows, and that the log lacks.
    lost_map: ReportedLoss,
    /// The workers of superseded processes, and those whose records are from a lost log.
    ignored_workers: RejectedReports,
}

/// Proposes a new leader's first commands. Returns the log's epoch.
fn propose_term_start(
    config: &ClusterConfig,
    offered_map: &ShardMap,
    proposer: &mut Proposer,
    consensus: &mut Consensus,
) -> Epoch {
    let term = consensus.get_vote().term;
    let epoch = match proposer.state.get_lineage().get_epoch_start() {
        Some(first) if !consensus.has_epoch_ended() => first.epoch,
        // 53 bits survive every JSON parser.
        _ => Epoch(consensus.draw_random() >> 11 | 1),
    };
    let start = proposer.get_log_end();
    proposer.propose_control(ControlCommand::StartTerm(start, Origin { epoch, term }));
    let map = proposer.state.get_shard_map();
    if map.get_id().epoch != epoch {
        let is_offer_newer = offered_map.version > map.get_id().version;
        let map = if is_offer_newer { offered_map.clone() } else { map.decode_logged_map() };
        let version = map.version + 1;
        if version == 1 {
            proposer.propose_control(cluster_version::RAISE_COMMAND);
        }
        if version == 1 && config.no_archive && config.is_imported.is_none() {
            proposer.propose_control(ControlCommand::Annotate(Annotation::StartedEmpty));
        }
        let map = if version == 1 { surgepage_placement::build_initial_map(config) } else { map };
        let map = EncodedShardMap::new(&ShardMap { version, epoch, ..map });
        proposer.propose_control(ControlCommand::SetShardMap(map));
    }
    epoch
}

impl LeaderService {
    pub fn new(
        config: Arc<ClusterConfig>,
        format: Arc<dyn RecordFormat>,
        limits: Limits,
        offered_map: &ShardMap,
        consensus: &mut Consensus,
    ) -> Self {
        let (now, mut proposer) = (consensus.get_time(), Proposer::new(consensus));
        let epoch = propose_term_start(&config, offered_map, &mut proposer, consensus);
        let map = consensus.log.get_state().get_shard_map().get_summary();
        let applied = proposer.state.get_annotations().applied.max(config.start_position);
        let (log_end, bound) = (proposer.get_log_end(), config.max_apply_lag.as_u64());
        let mut limiter = WriteLimiter::new(now, applied..log_end, bound, map.topology.clone());
        limiter.set_truncation_end(proposer.state.get_annotations().truncation_end);
        if let Some(headroom_bytes) = proposer.state.get_annotations().memory_headroom {
            limiter.set_earlier_headroom(headroom_bytes);
        }
        limiter.set_configured_memory(
            config
                .page_servers
                .iter()
                .map(|server| server.memory_limit.as_u64() / u64::from(server.worker_count.max(1))),
        );
        let sessions = SessionTracker::new(consensus, &mut proposer);
        let silence = proposer.state.get_annotations().primary_silence;
        let election = Election::new(proposer.state.get_last_fence(), silence);
        let shares = WriterShares::new(now, &proposer.state);
        let empty_log_end = (config.is_imported != Some(true)).then_some(config.start_position);
        let may_lack_records = !consensus.has_proven_voters && consensus.log.get_end().index > 0;
        if may_lack_records {
            let annotation = Annotation::UnprovenTerm(consensus.get_vote().term);
            proposer.propose_control(ControlCommand::Annotate(annotation));
        }
        if let Some(replicas) = consensus.find_lost_replicas() {
            proposer.propose_control(ControlCommand::Annotate(Annotation::LostReplicas(replicas)));
        }
        Self {
            first_report_deadline: may_lack_records.then_some(now + FIRST_REPORT_TIMEOUT),
            term: consensus.get_vote().term,
            epoch,
            config,
            replica_table: ReplicaTable::default(),
            proposer,
            admission: AppendAdmission::new(format, empty_log_end, limits, limiter, shares),
            change_versions: ChangeVersions::new(epoch, consensus.get_vote().term),
            clients: ClientReports::default(),
            sampled: SampledWarnings::default(),
            sessions,
            election,
            hot_pages: None,
            lease_deadlines: LeaseDeadlines::default(),
            commit_progress: (0, now),
            override_timer: OverrideTimer::new(now),
            reports: WorkerReports::new(now, map),
            max_trim_position: log_end,
            shard_map_version: 0,
            next_retention_time: now,
            segment_bytes: limits.segment_bytes as u64,
            diverged_workers: RejectedReports::default(),
            divergence_proof_index: None,
            lost_append: ReportedLoss::default(),
            lost_map: ReportedLoss::default(),
            ignored_workers: RejectedReports::default(),
        }
    }

    pub fn set_earlier_log_rate(&mut self, bytes_per_second: f64) {
        self.admission.limiter.set_earlier_log_rate(bytes_per_second);
    }

    pub fn list_oversized_batches(&self) -> Vec<OversizedBatch> {
        self.admission.oversized_batches.list_batches()
    }

    pub fn set_batch_index_bytes(&mut self, batch: &OversizedBatch, index_bytes: Option<u64>) {
        self.admission.oversized_batches.set_index_bytes(batch, index_bytes);
    }

    pub fn get_pushback(&self) -> (Option<PushbackStatus>, Duration) {
        (self.admission.limiter.get_status(), self.admission.limiter.get_pushback_time())
    }

    pub fn list_overrides(&self, now: Duration) -> Vec<TimedOverride> {
        self.override_timer.list_overrides(now, &self.proposer)
    }

    pub fn get_next_poll_time(&self, consensus: &Consensus) -> Option<Duration> {
        let admission_time = (self.admission.limiter.get_next_poll_time(consensus.get_time()))
            .filter(|_| !self.has_loss_evidence());
        [admission_time, self.proposer.get_seal_time(consensus)].into_iter().flatten().min()
    }

    /// Returns the reply if it is immediate.
    pub fn handle_request(
        &mut self,
        token: RequestToken,
        request: Request,
        consensus: &mut Consensus,
    ) -> Option<Reply> {
        if self.proposer.get_waiting_count() >= MAX_WAITING_REPLIES {
            let reason = format!("{MAX_WAITING_REPLIES} requests await a commit");
            return Some(Err(ServiceError::unavailable(reason)));
        }
        if matches!(
            request,
            Request::Append(_) | Request::GetSavedPosition | Request::OpenWriter(_)
        ) && let Err(error) = self.check_log_end(consensus)
        {
            return Some(Err(error));
        }
        if let Err(error) = self.check_control_reserve(&request, consensus) {
            return Some(Err(error));
        }
        let reply = match request {
            Request::Append(append) => {
                if self.proposer.state.find_open_exclusive_writer() == Some(append.writer) {
                    self.sessions.record_activity(append.writer, &mut self.proposer);
                    self.election.record_append(append.writer);
                }
                self.admission.enqueue_append(token, append, &mut self.proposer);
                return None;
            }
            Request::Change { subject, version, request } => {
                return match self.change_versions.admit_change(
                    subject,
                    version,
                    &self.proposer.state,
                ) {
                    Ok(()) => self.handle_request(token, *request, consensus),
                    Err(error) => Some(Err(error)),
                };
            }
            Request::ReportProgress(report) => return Some(self.handle_report(report, consensus)),
            Request::ConfirmAppend(request) => {
                let result = self.confirm_append(consensus.get_time(), request);
                return Some(result.map(|()| Response::Done));
            }
            Request::AnnounceBatch(request) => {
                let result = self.admission.announce_batch(request);
                return Some(result.map(|()| Response::Done));
            }
            Request::DeclareLogTail(request) => {
                admission::declare_log_tail(request, &mut self.proposer).map(|()| Response::Done)
            }
            Request::GetSavedPosition => Ok(Response::SavedPosition(SavedPosition {
                position: self.proposer.get_log_end(),
                epoch: self.epoch,
            })),
            Request::OpenWriter(request) => self.open_writer(consensus.get_time(), request),
            Request::CancelOpenWriter(request) => {
                self.sessions.cancel_open_writer(request.request_key, &mut self.proposer);
                Ok(Response::Done)
            }
            Request::RenewWriter(request) => {
                // An elected primary serves no client while its reports fail, although a follower
                // may forward its renewals.
                if !sessions::is_elected_writer(&self.proposer.state, request.writer) {
                    self.election.record_renewal(request.writer);
                }
                if !self.sessions.record_activity(request.writer, &mut self.proposer) {
                    return Some(Ok(Response::Done));
                }
                Ok(Response::Done)
            }
            Request::CloseWriter(request) => {
                self.sessions.close_writer(request.writer, &mut self.proposer);
                Ok(Response::Done)
            }
            Request::RevokeWriter(request) => (self.sessions)
                .revoke_writer(request.writer, &mut self.proposer)
                .map(|()| Response::Done),
            // A list is large, so it does not wait in memory for a commit.
            Request::ListWriters => {
                return Some(Ok(Response::Writers(
                    self.sessions.list_writers(&self.proposer.state),
                )));
            }
            Request::RevokeLease(request) => (self.lease_deadlines)
                .revoke_lease(request.lease, &mut self.proposer)
                .map(|()| Response::Done),
            Request::ListLeases => {
                let leases = self.lease_deadlines.list_leases(consensus.get_time(), &self.proposer);
                return Some(Ok(Response::Leases(leases)));
            }
            Request::AcquireLease(request) => (self.lease_deadlines)
                .acquire_lease(request, &self.reports, &self.config, &mut self.proposer)
                .map(Response::Lease),
            Request::ReleaseLease(request) => {
                self.propose_command(ControlCommand::ReleaseLease(request.lease))
            }
            Request::GetMinimumLeaseTag => Ok(Response::LeaseTag(
                self.proposer.state.leases.values().filter_map(|lease| lease.tag).min(),
            )),
            Request::ChangeOverrides(change) => (self.override_timer)
                .change_overrides(consensus.get_time(), change, &mut self.proposer)
                .map(|()| Response::Done),
            Request::ReportClient(report) => {
                let annotations = self.proposer.state.get_annotations();
                let result = self.clients.add_report(consensus.get_time(), *report, annotations);
                return Some(result.map(Response::ReadAllowance));
            }
            Request::LimitClient(request) => clients::propose_limit(request, &mut self.proposer)
                .map(|()| {
                    let (now, state) = (consensus.get_time(), &self.proposer.state);
                    self.admission.shares.update_caps(now, state);
                    self.clients.update_shares(now, state.get_annotations());
                    Response::Done
                }),
            Request::SetMetadata(request) => {
                self.set_metadata(request, consensus).map(|()| Response::Done)
            }
            Request::GetMetadata => {
                Ok(Response::Metadata(self.proposer.state.get_metadata().cloned().map(Box::new)))
            }
            Request::GetLastFence => Ok(Response::Fence(self.proposer.state.get_last_fence())),
            Request::Failover(request) => {
                return Some(self.handle_failover_request(request, consensus));
            }
            Request::ListClients => return Some(Ok(Response::Clients(self.list_clients()))),
            Request::MoveReplica(request) => self.move_replica(request).map(Response::MovedReplica),
            Request::ReplaceShardMap(map) => self.replace_shard_map(map),
        };
        self.proposer.reply_after_commit(token, reply);
        self.proposer.seal_full_entry(consensus);
        None
    }

    pub fn handle_tick(&mut self, history: &SavedHistory, consensus: &mut Consensus) {
        let (now, log_end) = (consensus.get_time(), self.proposer.get_log_end());
        let space_limit = ResourceLimit {
            resource: Resource::LogSpace,
            position_limit: log_end,
            window_bytes: 1,
        };
        let limiter = &mut self.admission.limiter;
        limiter.set_log_space_limit((!consensus.has_quorum_with_space()).then_some(space_limit));
        limiter.handle_tick(now, log_end);
        self.admission.shares.handle_tick(now, &self.proposer.state);
        self.admission.oversized_batches.remove_expired_batches(now);
        self.admission.conflicts.handle_tick(now);
        self.track_commit_progress(consensus);
        self.compare_follower_history(consensus);
        self.sample_warnings(now, consensus.log.get_commit().position);
        if now >= self.next_retention_time && self.is_active(consensus) {
            self.next_retention_time = now + RETENTION_INTERVAL;
            self.replicate_applied_position();
            self.proposer.record_idle_commit(consensus);
            self.sessions.handle_tick(now, &mut self.proposer);
            self.election.observe_fence(self.proposer.state.get_last_fence());
            self.election.handle_tick(now);
            self.replicate_primary_silence();
            for workers in [&mut self.diverged_workers, &mut self.ignored_workers] {
                workers
                    .remove_absent_workers(now, self.proposer.state.get_shard_map().get_summary());
            }
            self.override_timer.refresh_overrides(now, &mut self.proposer);
            self.lease_deadlines.advance_horizon(
                now,
                history,
                &self.reports,
                &self.config,
                &mut self.proposer,
            );
            self.update_trim_position(consensus);
            self.replicate_trim_position(consensus);
        } else if now >= self.next_retention_time && !consensus.has_quorum_with_space() {
            self.next_retention_time = now + RETENTION_INTERVAL;
            self.trim_before_first_commit(consensus);
        }
    }

    /// Admits appends, seals the open entry if it is due, and collects the replies that are ready.
    pub fn poll_replies(
        &mut self,
        consensus: &mut Consensus,
        is_fenced: bool,
        replies: &mut Vec<(RequestToken, Reply)>,
    ) {
        let map = consensus.log.get_state().get_shard_map();
        if map.get_id().version != self.shard_map_version {
            self.shard_map_version = map.get_id().version;
            // The proposed map came with its summary, which the committed entry lacks.
            let proposed_map = self.proposer.state.get_shard_map();
            let map = if proposed_map.get_id() == map.get_id() { proposed_map } else { map };
            let map = map.get_summary();
            self.reports.set_shard_map(map);
            self.diverged_workers.remove_absent_workers(consensus.get_time(), map);
            self.proposer.group_commit.set_worker_count(self.reports.get_worker_count());
            self.admission.limiter.set_shard_map(consensus.get_time(), map.topology.clone());
        }
        let commit_index = consensus.log.get_commit().index;
        self.divergence_proof_index.take_if(|index| *index <= commit_index);
        self.proposer.commit_latency.record_commit(consensus.get_time(), commit_index);
        // No record follows the evidence of a loss. The appends that wait end with the term.
        if self.is_active(consensus) && !is_fenced && !self.has_loss_evidence() {
            self.admission.admit_appends(&mut self.proposer, consensus);
        }
        self.proposer.seal_due_entry(consensus, is_fenced);
        replies.extend(self.proposer.take_replies(consensus.log.get_commit().index));
        replies.append(&mut self.admission.refusals);
    }

    /// Proposes the fact that the log serves, which must be committed before a page server begins.
    pub fn record_service(&mut self) {
        if !self.proposer.state.has_served() {
            self.proposer.propose_control(ControlCommand::Annotate(Annotation::Served));
        }
    }

    /// Answers every request that is still waiting when the term ends.
    pub fn abandon_requests(
        mut self,
        consensus: &Consensus,
        replies: &mut Vec<(RequestToken, Reply)>,
    ) {
        let unknown_outcome = ServiceError::unavailable("the leader changed before the commit");
        let proposed_replies = self.proposer.take_replies(u64::MAX);
        replies.extend(proposed_replies.map(|(token, _)| (token, Err(unknown_outcome.clone()))));
        replies.append(&mut self.admission.refusals);
        let not_leader = ServiceError::NotLeader { leader: consensus.get_leader() };
        let waiting_tokens = self.admission.take_waiting_tokens();
        replies.extend(waiting_tokens.map(|token| (token, Err(not_leader.clone()))));
    }

    /// Returns whether the leader has committed an entry of its term, and is not handing over.
    fn is_active(&self, consensus: &Consensus) -> bool {
        consensus.log.get_commit().term == self.term && consensus.get_leader() == Some(consensus.id)
    }

    fn propose_command(&mut self, command: ControlCommand) -> Reply {
        self.proposer.propose_control(command);
        Ok(Response::Done)
    }

    fn open_writer(&mut self, now: Duration, request: WithHolder<OpenWriter>) -> Reply {
        self.election.observe_fence(self.proposer.state.get_last_fence());
        let writer = self.sessions.open_writer(request, &self.election, &mut self.proposer)?;
        self.admission.shares.add_session(now, writer, &self.proposer.state);
        let log_end = self.proposer.get_log_end();
        let ended_epochs = self.proposer.state.get_lineage().list_ended_epochs();
        Ok(Response::OpenedWriter(OpenedWriter {
            writer,
            log_end,
            epoch: self.epoch,
            ended_epochs,
        }))
    }

    fn replace_shard_map(&mut self, map: EncodedShardMap) -> Reply {
        // Page servers would drop shards for a map that the current disks lack.
        self.check_recorded_loss()?;
        let [(version, shard_count), (current_version, current_count)] =
            [&map, self.proposer.state.get_shard_map()]
                .map(|map| (map.get_id().version, map.get_summary().shard_count));
        if (version, shard_count) != (current_version + 1, current_count) {
            return Err(ServiceError::invalid(format!(
                "shard map version {version} with {shard_count} shards cannot follow version \
                 {current_version} with {current_count}"
            )));
        }
        self.check_second_copies(&map)?;
        self.propose_command(ControlCommand::SetShardMap(map))
    }

    /// Replicates the applied position, from which the next leader enforces `max_apply_lag`.
    fn replicate_applied_position(&mut self) {
        let applied = self.admission.limiter.get_applied_position();
        let replicated = self.proposer.state.get_annotations().applied;
        let step_bytes = self.config.max_apply_lag.as_u64() / APPLIED_STEPS_PER_BOUND;
        if applied < replicated || applied.bytes_since(replicated) > step_bytes {
            self.proposer.propose_control(ControlCommand::Annotate(Annotation::Applied(applied)));
        }
    }

    fn handle_report(&mut self, mut report: ReportProgress, consensus: &Consensus) -> Reply {
        let (now, log_end) = (consensus.get_time(), self.proposer.get_log_end());
        let (worker, saved) = (report.worker, consensus.log.get_commit().position);
        // An older log has an older shard map, so its evidence does not depend on that.
        let relation = self.compare_worker_history(now, &report);
        let map = self.proposer.state.get_shard_map().get_summary();
        let Some(server) = map.find_server(worker.server) else {
            return Ok(Response::Progress(self.admission.limiter.build_reply(saved)));
        };
        if let Some(address) = &report.superseded_address {
            let cause = format!(
                "a process at {address} reports as {worker}, but clients are sent to {}; stop it, \
                 or run `servers add {}` if the server has moved",
                server.address, server.id
            );
            let problem = Problem::new("duplicate_page_server", Impact::Degraded, cause);
            self.ignored_workers.add_report(now, worker, problem);
            return Ok(Response::Progress(self.admission.limiter.build_reply(saved)));
        }
        self.check_worker_records(now, &report, relation)?;
        report.saved = report.saved.min(log_end);
        if ![ANY_EPOCH, self.epoch].contains(&report.epoch) {
            // Its positions and its map may be those of a lost log.
            (report.is_serving, report.checkpointed, report.shard_map_version) = Default::default();
        }
        let saved = saved.max(report.received);
        let mut reply = self.admission.limiter.handle_report(now, saved, &report);
        reply.overrides = consensus.log.get_state().get_overrides();
        reply.cluster_version = consensus.log.get_state().get_cluster_version();
        (reply.horizon, reply.epoch) = (consensus.log.get_state().horizon, self.epoch);
        if report.scarce_resource.is_some()
            && self.admission.limiter.list_excluded_workers().any(|entry| entry.0 == worker)
        {
            // It slows no writer, so its shortage ends no lease.
            report.scarce_resource = None;
        }
        if self.reports.add_report(now, report) {
            // Leases must end before the shortage grows into pushback.
            self.next_retention_time = now;
        }
        Ok(Response::Progress(reply))
    }
}
