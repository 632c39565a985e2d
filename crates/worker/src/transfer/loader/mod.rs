//! Makes a worker's shards match the shard map: a new or wiped store, and every later move.
//!
//! The store indexes a shard's records from the start of its load, so a page may come from any
//! later position. Shards are copied in batches, each of which starts only if the worker has the
//! capacity for its records.

mod admission;
mod sources;
mod survey;

use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

use surgepage_controller::transfer::TransferPacer;
use surgepage_format::Position;
use surgepage_protocol::WorkerId;
use surgepage_protocol::backoff::Backoff;
use surgepage_protocol::control::log::ReplicaStatus;
use surgepage_protocol::control::page_server::PageList;
use surgepage_protocol::planted_bug::PlantedBug;
use surgepage_protocol::shard::ShardId;
use surgepage_store::ShardState;

use self::admission::LoadAdmission;
pub(super) use self::admission::MAX_ADMISSION_DISK_USAGE;
pub(crate) use self::admission::{DISK_SPACE, MEMORY};
use self::sources::{Source, SourceSelector};
use self::survey::PeerSurvey;
use super::archive_load::ArchiveLoad;
use super::batch::{BatchCopy, COPIERS_PER_BATCH};
use super::peer_probe::PeerProbe;
use super::source_check::start_peer_check;
use super::step::{Progress, StepContext, TransferError};
use crate::commits::CommitTicket;
use crate::log_state::lacks_origin;
use crate::output::{Call, Output, PendingCall};
use crate::readiness::Readiness;
use crate::state::SharedState;

const INITIAL_BACKOFF: Backoff = Backoff::new(Duration::from_millis(25), Duration::from_secs(1));

/// How often a load checks whether the store has deleted dropped shards or caught up, or the trim limit
/// has fallen.
const DROP_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// How long a load waits for spare capacity before it asks again.
const DEFERRAL_INTERVAL: Duration = Duration::from_secs(1);

/// This many copies from peers that fail in a row are a problem.
const MIN_REPORTED_FAILURE_COUNT: usize = 3;

enum Phase {
    /// The store has exactly the assigned shards.
    Idle,
    /// Waits for `next_plan_time` to compare the store with the map.
    Planning,
    AskingLeader(PendingCall<Box<ReplicaStatus>>),
    SurveyingPeers(PeerSurvey),
    /// Checks that a peer can answer at the saved position, before the store is changed.
    CheckingPeer(WorkerId, PendingCall<PageList>),
    CopyingFromPeer(BatchCopy),
    CheckingArchive(PendingCall<RangeInclusive<Position>>),
    LoadingFromArchive(ArchiveLoad),
    /// Makes shards readable that are empty at the start of the log.
    CreatingEmptyShards,
    /// Waits until replay has brought the copied shards up to the applied position.
    CatchingUp,
    /// Waits until the finished shards are durable.
    Committing(CommitTicket),
}

pub(crate) struct ShardLoader {
    phase: Phase,
    /// The shards of the current load.
    shards: Vec<ShardId>,
    /// Those of them that are complete but not yet readable, each with the start of its history.
    copied_shards: Vec<(ShardId, Position)>,
    admission: LoadAdmission,
    sources: SourceSelector,
    /// The latest errors of the copies from peers since one last succeeded.
    copy_failures: Vec<String>,
    /// The leader's status before the current load.
    leader: Box<ReplicaStatus>,
    next_plan_time: Instant,
    backoff: Backoff,
    batch_shard_count: usize,
    pacer: TransferPacer,
    random: fastrand::Rng,
    /// Since when shards are missing, and how many were at that time.
    shortfall: Option<(Instant, u32)>,
    /// The peers whose outage is the reason for the current load from the archive.
    peer_probe: PeerProbe,
}

impl ShardLoader {
    pub fn new(state: &mut SharedState, random: fastrand::Rng, now: Instant) -> Self {
        Self {
            // A load that a crash interrupted starts over.
            phase: end_load(state, &[]),
            shards: Vec::new(),
            copied_shards: Vec::new(),
            admission: LoadAdmission::default(),
            sources: SourceSelector::default(),
            copy_failures: Vec::new(),
            leader: Box::default(),
            next_plan_time: now,
            backoff: INITIAL_BACKOFF,
            batch_shard_count: COPIERS_PER_BATCH,
            pacer: TransferPacer::new(now),
            random,
            shortfall: None,
            peer_probe: PeerProbe::new([], now),
        }
    }

    /// Cancels a load of shards that the worker no longer holds.
    pub fn handle_new_map(&mut self, state: &mut SharedState) {
        self.sources.retry_all_peers();
        if state.store.list_shards().0.is_empty() {
            pause_log_if_empty(state);
        }
        let held = &state.assignment.shards.held;
        let is_obsolete = |shard: &ShardId| {
            !held.contains(shard)
                && matches!(
                    state.store.get_shard_state(*shard),
                    ShardState::Loading { .. } | ShardState::Backfilling { .. }
                )
        };
        if matches!(self.phase, Phase::Idle) {
            self.phase = Phase::Planning;
        } else if self.shards.iter().any(is_obsolete) {
            self.copied_shards.retain(|(shard, _)| held.contains(shard));
            self.finish_load(state);
        }
    }

    /// Empties a store that can never catch up, and fills it again.
    pub fn discard_stale_shards(&mut self, state: &mut SharedState) {
        let received = state.get_received_position();
        tracing::warn!(worker = state.id.index, %received, "the log is trimmed past the store, which will be rebuilt");
        state.store.drop_shards(state.store.list_shards().0);
        self.copied_shards.clear();
        state.assignment.record_durable_shards(&state.store);
        state.log.invalidate_subscriptions();
        if state.readiness != Readiness::Stopping {
            state.readiness = Readiness::CatchingUp;
        }
        self.finish_load(state);
    }

    /// Returns the resource for which the missing shards wait, if they do.
    pub fn get_deferral_cause(&self) -> Option<&'static str> {
        self.admission.deferral.map(|(_, resource)| resource)
    }

    /// Returns why the last load from the archive failed or found no source, or else why copies from
    /// peers keep failing, while shards are missing.
    pub fn get_lasting_failure(&self) -> Option<&String> {
        let copy_failure = self.copy_failures.get(MIN_REPORTED_FAILURE_COUNT - 1);
        self.sources.archive_failure.as_ref().or(copy_failure)
    }

    /// Returns whether shards are missing while the cluster lacks copies, unlike in a rebalancing.
    pub fn is_repairing(&self) -> bool {
        let placement = self.leader.placement.as_ref().filter(|_| self.shortfall.is_some());
        placement.is_some_and(|status| {
            status.single_copy_shard_count + status.unavailable_shard_count > 0
        })
    }

    /// Returns whether shards are missing, and a burst leaves almost nothing for their copy.
    pub fn is_yielding(&self) -> bool {
        self.shortfall.is_some() && !self.sources.has_peer_outage() && self.pacer.is_yielding()
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        match &self.phase {
            Phase::Planning => Some(self.next_plan_time),
            Phase::SurveyingPeers(survey) => Some(survey.deadline),
            Phase::CopyingFromPeer(batch) => batch.get_deadline(),
            _ => None,
        }
    }

    /// Returns whether there was work.
    #[inline]
    pub fn run_step(&mut self, context: &mut StepContext) -> bool {
        if matches!(self.phase, Phase::Idle) {
            return false;
        }
        let store = &mut context.state.store;
        if let Some((shard, start)) = self.copied_shards.pop_if(|_| !store.has_deferred_records()) {
            store.finish_loading(shard, start);
            return true;
        }
        let result = match self.advance_phase(context) {
            Ok(Progress::Blocked) => return false,
            Ok(Progress::Advanced) => return true,
            result => result,
        };
        if let Phase::CopyingFromPeer(batch) = &self.phase {
            self.batch_shard_count = batch.compute_next_shard_count(context.now);
            match &result {
                Ok(_) => self.copy_failures.clear(),
                Err(error) => {
                    self.copy_failures.truncate(MIN_REPORTED_FAILURE_COUNT - 1);
                    self.copy_failures.push(format!("copies from {} fail: {error}", batch.peer));
                }
            }
        }
        if let Err(error) = result {
            self.record_failure(&error, context);
        }
        self.finish_load(context.state);
        true
    }

    fn advance_phase(&mut self, context: &mut StepContext) -> Result<Progress, TransferError> {
        if matches!(self.phase, Phase::CopyingFromPeer(_) | Phase::LoadingFromArchive(_)) {
            self.admission.check_space(context)?;
        }
        let (state, now) = (&mut *context.state, context.now);
        self.phase = match &mut self.phase {
            // Without replay, the copied shards would never catch up.
            Phase::CatchingUp
                if state.disk_space.budget.is_replay_stopped && !self.copied_shards.is_empty() =>
            {
                self.copied_shards.clear();
                return Err(TransferError::DiskFull);
            }
            Phase::Planning if now >= self.next_plan_time => self.plan_next_change(context),
            Phase::AskingLeader(call) => {
                let Some(result) = call.take_result() else { return Ok(Progress::Blocked) };
                self.leader = result?;
                self.plan_next_batch(context)?
            }
            Phase::SurveyingPeers(survey) => {
                if !survey.collect_results(&mut self.sources, now) {
                    return Ok(Progress::Blocked);
                }
                Phase::Planning
            }
            Phase::CheckingPeer(peer, call) => {
                let Some(result) = call.take_result() else { return Ok(Progress::Blocked) };
                self.sources.record_check(*peer, self.shards[0], result.as_ref().err(), now);
                if result.is_err() {
                    Phase::Planning
                } else {
                    start_load(state, &self.shards, self.leader.saved, self.leader.horizon, false);
                    let fallback_peers = self.sources.start_copy(state, *peer, self.shards[0]);
                    let batch = BatchCopy::new(*peer, &self.shards, fallback_peers.as_deref(), now);
                    Phase::CopyingFromPeer(batch)
                }
            }
            Phase::CopyingFromPeer(batch) => {
                return batch.run_step(context, &mut self.pacer, &mut self.copied_shards);
            }
            Phase::CheckingArchive(call) => {
                let Some(result) = call.take_result() else { return Ok(Progress::Blocked) };
                let (oldest, archive_end) = result?.into_inner();
                state.assignment.is_loaded_from_archive = state.assignment.get_ready_count() == 0;
                // An empty store replays its history from the log, so it need not wait for the archive.
                let (horizon, shard_count) = (self.leader.horizon.max(oldest), self.shards.len());
                let position = start_load(
                    state,
                    &self.shards,
                    horizon.min(archive_end),
                    self.leader.horizon,
                    true,
                );
                tracing::info!(worker = state.id.index, shard_count, %position, "loading from the archive");
                let range = horizon.min(position)..=position;
                Phase::LoadingFromArchive(ArchiveLoad::start(
                    &self.shards,
                    range,
                    &mut state.outbox,
                ))
            }
            Phase::LoadingFromArchive(load) => {
                if load.is_waiting_for_log()
                    && let Some(peer) = self.peer_probe.poll_peer(state, now)
                {
                    tracing::info!(%peer, "a peer has returned, which ends the load from the archive");
                    self.sources.retry_peer(peer);
                    return Ok(Progress::Finished);
                }
                return load.run_step(context, &mut self.copied_shards);
            }
            Phase::CreatingEmptyShards => {
                let Some(shard) = self.shards.pop() else { return Ok(Progress::Finished) };
                state.store.start_backfill(shard);
                self.copied_shards.push((shard, state.config.start_position));
                Phase::CreatingEmptyShards
            }
            Phase::CatchingUp if self.copied_shards.is_empty() => {
                Phase::Committing(state.commits.request_commit())
            }
            Phase::Committing(ticket)
                if state.commits.has_finished(*ticket)
                    || PlantedBug::ReportUncommittedShards.is_active() =>
            {
                if !lacks_origin(&state.store, state.config.start_position) {
                    state.assignment.record_durable_shards(&state.store);
                    Phase::Planning
                } else if state.log.is_lineage_current {
                    Phase::Committing(state.commits.request_commit())
                } else {
                    return Ok(Progress::Blocked);
                }
            }
            Phase::Idle | Phase::Planning | Phase::CatchingUp | Phase::Committing(_) => {
                return Ok(Progress::Blocked);
            }
        };
        Ok(Progress::Advanced)
    }

    /// Drops unassigned shards, or else prepares to load missing ones.
    fn plan_next_change(&mut self, StepContext { state, now, .. }: &mut StepContext) -> Phase {
        let assignment = &mut state.assignment;
        let unassigned_shards = &state.store.list_shards().0 - &assignment.shards.held;
        // The map of another log proves nothing about the copies of this store's pages.
        if assignment.shards.map.version > 0
            && !unassigned_shards.is_empty()
            && state.readiness != Readiness::Diverged
        {
            unassigned_shards.iter().for_each(|shard| assignment.remove_durable_shard(*shard));
            state.store.drop_shards(unassigned_shards);
            state.log.invalidate_subscriptions();
            pause_log_if_empty(state);
            return Phase::Planning;
        }
        if state.store.is_dropping_shards() {
            self.next_plan_time = *now + DROP_POLL_INTERVAL;
            return Phase::Planning;
        }
        // More shards would delay the reads of those that it has.
        if assignment.loading_count > 0
            && assignment.get_ready_count() > 0
            && state.readiness == Readiness::CatchingUp
        {
            self.next_plan_time = *now + DROP_POLL_INTERVAL;
            return Phase::Planning;
        }
        if assignment.loading_count > 0 {
            self.shortfall.get_or_insert((*now, assignment.loading_count));
            return Phase::AskingLeader(state.outbox.start_call(Call::GetLeaderStatus));
        }
        if let Some((start, shard_count)) = self.shortfall.take() {
            tracing::info!(worker = state.id.index, shard_count, elapsed = ?*now - start, "loaded shards");
        }
        (self.sources, self.admission.deferral, self.copy_failures) = Default::default();
        state.peer_mismatches = Default::default();
        self.backoff = INITIAL_BACKOFF;
        Phase::Idle
    }

    fn plan_next_batch(&mut self, context: &mut StepContext) -> Result<Phase, TransferError> {
        let max_shard_count = self.admission.admit_shards(self.leader.placement.as_ref(), context);
        let (state, now, leader) = (&mut *context.state, context.now, &self.leader);
        let Some(max_shard_count) = max_shard_count else {
            self.next_plan_time = now + DEFERRAL_INTERVAL;
            return Ok(Phase::Planning);
        };
        self.shards = Vec::from_iter(&state.assignment.shards.held - &state.store.list_shards().0);
        if self.shards.is_empty() {
            return Ok(Phase::Planning);
        }
        // The order is random, so that a shard that cannot be copied does not block the others.
        self.random.shuffle(&mut self.shards);
        let shard_count = max_shard_count.min(self.batch_shard_count);
        Ok(match self.sources.choose_source(state, leader, &mut self.shards, shard_count, now)? {
            Source::Undecided => {
                self.next_plan_time = now + DROP_POLL_INTERVAL;
                Phase::Planning
            }
            Source::Unknown(copies, timeout) => Phase::SurveyingPeers(PeerSurvey::start(
                copies,
                leader.saved,
                &mut state.outbox,
                now + timeout,
            )),
            Source::Peer(peer) => {
                let call = start_peer_check(&mut state.outbox, peer, self.shards[0], leader.saved);
                Phase::CheckingPeer(peer, call)
            }
            Source::Archive(probe) => {
                self.peer_probe = probe;
                Phase::CheckingArchive(state.outbox.start_call(Call::FindArchiveRange))
            }
            Source::Log => {
                let log_start = state.config.start_position;
                start_load(state, &self.shards, log_start, log_start, true);
                Phase::CreatingEmptyShards
            }
            Source::LogReconstruction => {
                let (log_start, horizon) = (state.config.start_position, leader.horizon);
                let position = start_load(state, &self.shards, log_start, horizon, true);
                let range = horizon.max(log_start).min(position)..=position;
                self.peer_probe = PeerProbe::new([], now);
                Phase::LoadingFromArchive(ArchiveLoad::start(
                    &self.shards,
                    range,
                    &mut state.outbox,
                ))
            }
        })
    }

    fn record_failure(
        &mut self,
        error: &TransferError,
        StepContext { state, now, .. }: &StepContext,
    ) {
        tracing::warn!(worker = state.id.index, %error, "cannot load shards yet");
        match (&self.phase, error) {
            (Phase::CopyingFromPeer(batch), TransferError::DamagedPage(page_id)) => {
                let shard = ShardId::for_page(*page_id, state.config.shard_count);
                self.sources.damaged_copies.insert((shard, batch.peer));
            }
            _ if self.admission.record_failure(error, *now) => self.batch_shard_count = 1,
            (Phase::CheckingArchive(_) | Phase::LoadingFromArchive(_), _) => {
                self.sources.archive_failure = Some(error.to_string());
                // A peer's page may have become readable again.
                self.sources.damaged_copies.clear();
            }
            _ => {}
        }
        self.sources.retry_all_peers();
        self.next_plan_time = *now + self.backoff.take_delay();
    }

    fn finish_load(&mut self, state: &mut SharedState) {
        if matches!(self.phase, Phase::LoadingFromArchive(_)) {
            state.outbox.push_output(Output::EndReconstruction);
        }
        self.phase = end_load(state, &self.copied_shards);
    }
}

/// Adds `shards` to the store, and returns the position from which it indexes their records.
/// Images from that position can be installed until [`end_load`].
///
/// A store without shards first skips to `empty_store_position`. With `is_paused`, such a store
/// stays there during the load, and then gets its shards' history from the log.
fn start_load(
    state: &mut SharedState,
    shards: &[ShardId],
    empty_store_position: Position,
    horizon: Position,
    is_paused: bool,
) -> Position {
    if state.store.list_shards().0.is_empty() {
        state.store.skip_to_position(empty_store_position, horizon);
        state.log.is_paused = is_paused;
        state.log.is_lineage_current = false;
    }
    state.store.add_shards(shards.iter().copied());
    state.log.invalidate_subscriptions();
    state.log.max_horizon = state.get_received_position();
    state.log.max_horizon
}

/// Drops the shards that are neither ready nor among `copied_shards`.
fn end_load(state: &mut SharedState, copied_shards: &[(ShardId, Position)]) -> Phase {
    let mut shards = state.store.list_shards().0;
    shards.retain(|shard| !matches!(state.store.get_shard_state(*shard), ShardState::Ready { .. }));
    copied_shards.iter().for_each(|(shard, _)| _ = shards.remove(shard));
    if !shards.is_empty() {
        state.store.drop_shards(shards);
        state.log.invalidate_subscriptions();
    }
    state.log.max_horizon = Position::MAX;
    pause_log_if_empty(state);
    Phase::CatchingUp
}

/// A store without shards keeps its position, from which the next load may start.
fn pause_log_if_empty(state: &mut SharedState) {
    state.log.is_paused =
        state.store.list_shards().0.is_empty() && !state.assignment.shards.is_deferred;
}
