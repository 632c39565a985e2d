//! Makes a worker's shards match the shard map: a new or wiped store, and every later move.
//!
//! The store indexes a shard's records from the start of its load, so a page may come from any
//! later position. Shards are copied in batches, each of which starts only if the worker has the
//! capacity for its records.

use std::collections::{BTreeMap, BTreeSet};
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

use super::archive_load::ArchiveLoad;
use super::batch::{BatchCopy, COPIERS_PER_BATCH};
use super::peer_probe::PeerProbe;
use super::source_check::{has_complete_log, is_known_to_start_empty, start_peer_check};
use super::step::{Progress, StepContext, TransferError};
use crate::commits::CommitTicket;
use crate::log_state::lacks_origin;
use crate::output::{Call, Output, PendingCall};
use crate::readiness::Readiness;
use crate::reads::SHARD_NOT_LOADED_REASON;
use crate::state::SharedState;

const INITIAL_BACKOFF: Backoff = Backoff::new(Duration::from_millis(25), Duration::from_secs(1));

/// How often a load checks whether the store has deleted dropped shards, or the trim limit has fallen.
const DROP_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// How long a load waits for spare capacity before it asks again.
const DEFERRAL_INTERVAL: Duration = Duration::from_secs(1);

/// A deferral is reported until batches have been admitted for this long.
const DEFERRAL_REPORT_DURATION: Duration = Duration::from_secs(4);

/// How long an empty store waits for the leader to either keep or trim a log that is still whole.
const TRIM_DECISION_TIMEOUT: Duration = Duration::from_secs(5);

/// A serving worker starts no load from the first disk usage on, and cancels one at the second, so
/// that new shards do not stop its writers.
pub(super) const MAX_ADMISSION_DISK_USAGE: f64 = 0.98;
const MAX_LOAD_DISK_USAGE: f64 = 0.99;

/// The same for memory, of which writers are throttled from the first usage on.
const MAX_ADMISSION_MEMORY_USAGE: f64 = 0.75;
const MAX_LOAD_MEMORY_USAGE: f64 = 0.85;

/// How long a serving worker waits after it has cancelled a load for lack of disk space or memory.
const DISK_FULL_RETRY_INTERVAL: Duration = Duration::from_secs(5);

/// The cause of a deferral for lack of disk space.
pub(crate) const DISK_SPACE: &str = "disk space";

/// The cause of a deferral for lack of memory.
pub(crate) const MEMORY: &str = "memory";

enum Phase {
    /// The store has exactly the assigned shards.
    Idle,
    /// Waits for `next_plan_time` to compare the store with the map.
    Planning,
    AskingLeader(PendingCall<Box<ReplicaStatus>>),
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
    /// When a batch last had to wait, and for which resource.
    deferral: Option<(Instant, &'static str)>,
    /// The leader's status before the current load.
    leader: Box<ReplicaStatus>,
    next_plan_time: Instant,
    backoff: Backoff,
    batch_shard_count: usize,
    pacer: TransferPacer,
    random: fastrand::Rng,
    /// The peers that have failed their checks since the last retry or new map.
    failed_peers: BTreeSet<WorkerId>,
    /// Since when no peer has provided the missing shards.
    peer_outage_start: Option<Instant>,
    /// Since when an empty store has waited for [`TRIM_DECISION_TIMEOUT`].
    trim_wait_start: Option<Instant>,
    /// Since when each peer has failed all its checks.
    peer_failure_times: BTreeMap<WorkerId, Instant>,
    /// The peers' shards that have a damaged page.
    damaged_copies: BTreeSet<(ShardId, WorkerId)>,
    /// The shards that peers have reported as not loaded.
    missing_copies: BTreeSet<(ShardId, WorkerId)>,
    /// Since when shards are missing, and how many were at that time.
    shortfall: Option<(Instant, u32)>,
    /// The disk usage at which the current load is cancelled.
    max_disk_usage: f64,
    disk_full_retry_time: Instant,
    max_memory_usage: f64,
    memory_full_retry_time: Instant,
    /// The peers whose outage is the reason for the current load from the archive.
    peer_probe: PeerProbe,
    /// Why the last load from the archive failed, or found no source, while shards are missing.
    pub archive_failure: Option<String>,
}

impl ShardLoader {
    pub fn new(state: &mut SharedState, random: fastrand::Rng, now: Instant) -> Self {
        Self {
            // A load that a crash interrupted starts over.
            phase: end_load(state, &[]),
            shards: Vec::new(),
            copied_shards: Vec::new(),
            deferral: None,
            leader: Box::default(),
            next_plan_time: now,
            backoff: INITIAL_BACKOFF,
            batch_shard_count: COPIERS_PER_BATCH,
            pacer: TransferPacer::new(now),
            random,
            failed_peers: BTreeSet::new(),
            peer_outage_start: None,
            trim_wait_start: None,
            peer_failure_times: BTreeMap::new(),
            damaged_copies: BTreeSet::new(),
            missing_copies: BTreeSet::new(),
            shortfall: None,
            max_disk_usage: 1.0,
            disk_full_retry_time: now,
            max_memory_usage: f64::INFINITY,
            memory_full_retry_time: now,
            peer_probe: PeerProbe::new([], now),
            archive_failure: None,
        }
    }

    /// Cancels a load of shards that the worker no longer holds.
    pub fn handle_new_map(&mut self, state: &mut SharedState) {
        self.failed_peers.clear();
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
        self.deferral.map(|(_, resource)| resource)
    }

    /// Returns whether shards are missing, and a burst leaves almost nothing for their copy.
    pub fn is_yielding(&self) -> bool {
        self.shortfall.is_some() && self.peer_outage_start.is_none() && self.pacer.is_yielding()
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        match &self.phase {
            Phase::Planning => Some(self.next_plan_time),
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
        }
        if let Err(error) = result {
            self.record_failure(&error, context);
        }
        self.finish_load(context.state);
        true
    }

    fn advance_phase(&mut self, context: &mut StepContext) -> Result<Progress, TransferError> {
        let (state, now) = (&mut *context.state, context.now);
        self.phase = match &mut self.phase {
            Phase::CopyingFromPeer(_) | Phase::LoadingFromArchive(_)
                if state.disk_space.budget.usage >= self.max_disk_usage =>
            {
                return Err(TransferError::DiskFull);
            }
            Phase::CopyingFromPeer(_) | Phase::LoadingFromArchive(_)
                if state.store.compute_memory_usage() >= self.max_memory_usage
                    || (context.is_memory_exhausted)(state) =>
            {
                return Err(TransferError::MemoryFull);
            }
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
                match self.admit_shards(context) {
                    Some(max_count) => self.choose_source(context.state, max_count, now)?,
                    None => Phase::Planning,
                }
            }
            Phase::CheckingPeer(peer, call) => match call.take_result() {
                None => return Ok(Progress::Blocked),
                Some(Err(error)) => {
                    tracing::info!(%peer, %error, "a peer cannot provide shards");
                    self.failed_peers.insert(*peer);
                    self.peer_failure_times.entry(*peer).or_insert(now);
                    if error.0.contains(SHARD_NOT_LOADED_REASON) {
                        self.missing_copies.insert((self.shards[0], *peer));
                    }
                    Phase::Planning
                }
                Some(Ok(_)) => {
                    self.peer_failure_times.remove(peer);
                    start_load(state, &self.shards, self.leader.saved, self.leader.horizon, false);
                    self.archive_failure.take_if(|_| state.config.archive.is_none());
                    let is_last_resort = self.damaged_copies.contains(&(self.shards[0], *peer));
                    self.peer_outage_start.take_if(|_| !is_last_resort);
                    let shard = self.shards[0];
                    let peers = state.assignment.shards.list_peers(shard, state.id);
                    let other_peers = Vec::from_iter(peers.filter(|other| {
                        other != peer && self.damaged_copies.contains(&(shard, *other))
                    }));
                    let fallback_peers = is_last_resort.then_some(&other_peers[..]);
                    Phase::CopyingFromPeer(BatchCopy::new(*peer, &self.shards, fallback_peers, now))
                }
            },
            Phase::CopyingFromPeer(batch) => {
                return batch.run_step(context, &mut self.pacer, &mut self.copied_shards);
            }
            Phase::CheckingArchive(call) => {
                let Some(result) = call.take_result() else { return Ok(Progress::Blocked) };
                let (oldest, archive_end) = result?.into_inner();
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
                    self.failed_peers.remove(&peer);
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
        if assignment.loading_count > 0 {
            self.shortfall.get_or_insert((*now, assignment.loading_count));
            return Phase::AskingLeader(state.outbox.start_call(Call::GetLeaderStatus));
        }
        if let Some((start, shard_count)) = self.shortfall.take() {
            tracing::info!(worker = state.id.index, shard_count, elapsed = ?*now - start, "loaded shards");
        }
        (self.peer_outage_start, self.archive_failure, self.backoff) =
            (None, None, INITIAL_BACKOFF);
        self.failed_peers.clear();
        self.damaged_copies.clear();
        self.missing_copies.clear();
        self.peer_failure_times.clear();
        (self.deferral, self.trim_wait_start) = (None, None);
        Phase::Idle
    }

    /// Returns how many shards the next batch may have, or `None` if it must wait.
    ///
    /// A worker that serves nothing limits no writer, and failed reads are worse than slow writers.
    fn admit_shards(
        &mut self,
        StepContext { state, admission, is_memory_exhausted, now, .. }: &StepContext,
    ) -> Option<usize> {
        self.deferral.take_if(|(time, _)| *now - *time >= DEFERRAL_REPORT_DURATION);
        let placement = self.leader.placement.as_ref();
        let is_urgent = !state.is_serving()
            || state.assignment.shards.serving.is_empty()
            || placement.is_some_and(|status| status.unavailable_shard_count > 0);
        self.max_disk_usage = if is_urgent { 1.0 } else { MAX_LOAD_DISK_USAGE };
        let budget = state.disk_space.budget;
        self.max_memory_usage = if is_urgent { f64::INFINITY } else { MAX_LOAD_MEMORY_USAGE };
        let is_memory_scarce = state.store.compute_memory_usage() >= MAX_ADMISSION_MEMORY_USAGE;
        let result = if *now < self.memory_full_retry_time
            || is_memory_exhausted(state)
            || (is_memory_scarce && !is_urgent)
        {
            Err(MEMORY)
        } else if is_urgent && !budget.is_exhausted() {
            Ok(usize::MAX)
        } else if budget.usage >= MAX_ADMISSION_DISK_USAGE || *now < self.disk_full_retry_time {
            Err(DISK_SPACE)
        } else {
            admission.count_admissible_shards(state.assignment.get_ready_count())
        };
        if let Err(resource) = result {
            self.next_plan_time = *now + DEFERRAL_INTERVAL;
            self.deferral = Some((*now, resource));
        }
        result.ok()
    }

    fn choose_source(
        &mut self,
        state: &mut SharedState,
        max_shard_count: usize,
        now: Instant,
    ) -> Result<Phase, TransferError> {
        let (assigned, leader) = (&state.assignment.shards, &self.leader);
        self.shards = Vec::from_iter(&assigned.held - &state.store.list_shards().0);
        if self.shards.is_empty() {
            return Ok(Phase::Planning);
        }
        // The order is random, so that a shard that cannot be copied does not block the others.
        self.random.shuffle(&mut self.shards);
        let log_start = state.config.start_position;
        let has_initial_pages =
            state.config.archive.is_some() || is_known_to_start_empty(&state.config, leader);
        let has_whole_log = leader.trimmed.max(state.get_received_position()) <= log_start;
        let can_replay_whole_log = has_initial_pages && has_whole_log;
        // A new store of a new cluster replays the log, which needs no peer to be ready. Without an
        // archive, that lasts until the log may be trimmed. Before that a shard may have no copy at
        // all, and a store that has skipped ahead to copy the others could never create it.
        let may_lack_copies = state.config.archive.is_none()
            && leader.trim_limit <= log_start
            && (!assigned.serving.is_empty()
                || leader
                    .placement
                    .as_ref()
                    .is_some_and(|status| status.unavailable_shard_count > 0));
        let is_new_cluster =
            can_replay_whole_log && (leader.horizon <= log_start || may_lack_copies);
        let has_archive_failed = state.config.archive.is_some() && self.archive_failure.is_some();
        // The leader withdraws its trim limit only after this worker's report that it lacks shards.
        if state.config.archive.is_none()
            && can_replay_whole_log
            && !is_new_cluster
            && !assigned.serving.is_empty()
            && now < *self.trim_wait_start.get_or_insert(now) + TRIM_DECISION_TIMEOUT
        {
            self.next_plan_time = now + DROP_POLL_INTERVAL;
            return Ok(Phase::Planning);
        }
        let has_outage_timed_out = self
            .peer_outage_start
            .is_some_and(|start| now - start >= state.config.rereplication_timeout);
        let can_peers_repair = has_complete_log(&state.config, leader);
        let find_peer = |shard: &ShardId| {
            let is_damaged = |peer: WorkerId| self.damaged_copies.contains(&(*shard, peer));
            let list_peers = || assigned.list_peers(*shard, state.id);
            // A page that nothing else provides is lost, and must not cost its shard the second copy.
            let lacks_intact_copy = |peer: WorkerId| {
                is_damaged(peer)
                    || (has_outage_timed_out && self.missing_copies.contains(&(*shard, peer)))
            };
            let accepts_damage = state.config.archive.is_none()
                && !can_peers_repair
                && list_peers().all(lacks_intact_copy);
            let peers = list_peers().filter(|peer| !self.failed_peers.contains(peer));
            let best = peers
                .map(|peer| (peer, is_damaged(peer)))
                .min_by_key(|(_, is_damaged)| *is_damaged);
            best.filter(|(_, is_damaged)| accepts_damage || !is_damaged)
        };
        if let Some(source @ (peer, is_last_resort)) =
            self.shards.iter().find_map(find_peer).filter(|_| !is_new_cluster || has_archive_failed)
        {
            self.shards.retain(|shard| find_peer(shard) == Some(source));
            // Each damaged shard has its own fallback peers.
            self.shards.truncate(if is_last_resort {
                1
            } else {
                self.batch_shard_count.min(max_shard_count)
            });
            let call = start_peer_check(&mut state.outbox, peer, self.shards[0], leader.saved);
            return Ok(Phase::CheckingPeer(peer, call));
        }
        self.peer_outage_start.get_or_insert(now);
        if state.config.archive.is_none() {
            if !can_replay_whole_log {
                let has_damage =
                    self.damaged_copies.iter().any(|(shard, _)| self.shards.contains(shard));
                return Err(if has_damage && can_peers_repair {
                    self.damaged_copies.clear();
                    TransferError::UnrepairedSource
                } else if has_damage {
                    TransferError::NoIntactSource
                } else if has_whole_log && state.config.is_imported.is_none() {
                    TransferError::UnknownImport
                } else {
                    TransferError::NoSource
                });
            }
            start_load(state, &self.shards, log_start, log_start, true);
            return Ok(Phase::CreatingEmptyShards);
        }
        // A load from the archive takes much longer than a copy. So a store that has shards first
        // waits for each peer that may have a copy to return. In a new cluster, that peer may never
        // have started.
        let is_first_load = is_new_cluster || (has_archive_failed && leader.horizon <= log_start);
        if !is_first_load && !has_outage_timed_out && state.assignment.get_ready_count() > 0 {
            let rebuilding_peers =
                BTreeSet::from_iter(self.missing_copies.iter().map(|(_, peer)| *peer));
            let is_lost = |peer| {
                rebuilding_peers.contains(&peer)
                    || self
                        .peer_failure_times
                        .get(&peer)
                        .is_some_and(|start| now - *start >= state.config.rereplication_timeout)
            };
            self.shards.retain(|shard| assigned.list_peers(*shard, state.id).all(is_lost));
            if self.shards.is_empty() {
                return Err(TransferError::NoPeer);
            }
        }
        let list_copies =
            |&shard: &ShardId| assigned.list_peers(shard, state.id).map(move |peer| (peer, shard));
        let mut silent_copies = BTreeMap::from_iter(
            self.shards.iter().filter(|_| !is_new_cluster).flat_map(list_copies),
        );
        for (_, peer) in self.damaged_copies.iter().chain(&self.missing_copies) {
            silent_copies.remove(peer);
        }
        self.peer_probe = PeerProbe::new(silent_copies, now);
        Ok(Phase::CheckingArchive(state.outbox.start_call(Call::FindArchiveRange)))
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
                self.damaged_copies.insert((shard, batch.peer));
            }
            (_, TransferError::DiskFull) => {
                self.disk_full_retry_time = *now + DISK_FULL_RETRY_INTERVAL;
                self.batch_shard_count = 1;
            }
            (_, TransferError::MemoryFull) => {
                self.memory_full_retry_time = *now + DISK_FULL_RETRY_INTERVAL;
                self.batch_shard_count = 1;
            }
            (
                _,
                TransferError::NoSource
                | TransferError::NoIntactSource
                | TransferError::UnrepairedSource
                | TransferError::UnknownImport,
            ) => self.archive_failure = Some(error.to_string()),
            (Phase::CheckingArchive(_) | Phase::LoadingFromArchive(_), _) => {
                self.archive_failure = Some(error.to_string());
                // A peer's page may have become readable again.
                self.damaged_copies.clear();
            }
            _ => {}
        }
        self.failed_peers.clear();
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
    state.log.is_paused = state.store.list_shards().0.is_empty();
}
