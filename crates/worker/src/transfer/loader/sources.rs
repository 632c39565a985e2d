//! Chooses the next shards to load and their source. Shards without any copy come first, since
//! their reads fail.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use surgepage_protocol::WorkerId;
use surgepage_protocol::control::log::ReplicaStatus;
use surgepage_protocol::shard::ShardId;

use super::survey::{FULL_SURVEY_TIMEOUT, SURVEY_TIMEOUT};
use crate::output::CallError;
use crate::reads::SHARD_NOT_LOADED_REASON;
use crate::state::SharedState;
use crate::transfer::peer_probe::PeerProbe;
use crate::transfer::source_check::{has_complete_log, is_known_to_start_empty};
use crate::transfer::step::TransferError;

/// How long an empty store waits for the leader to either keep or trim a log that is still whole.
const TRIM_DECISION_TIMEOUT: Duration = Duration::from_secs(5);

pub(super) enum Source {
    /// The leader has yet to decide whether it trims the log.
    Undecided,
    /// These peers must first be asked, each for one shard, with this timeout.
    Unknown(BTreeMap<WorkerId, ShardId>, Duration),
    Peer(WorkerId),
    /// With the peers whose outage is the reason for it.
    Archive(PeerProbe),
    /// The shards are empty at the start of the log, which is whole.
    Log,
    /// The log is whole, but the store is past its start, so the caller reconstructs the shards.
    LogReconstruction,
}

/// What a worker has learned about its sources since it last had all its shards.
#[derive(Default)]
pub(super) struct SourceSelector {
    /// The peers that have failed their checks since the last retry or new map.
    failed_peers: BTreeSet<WorkerId>,
    /// Whether all peers have been asked since then.
    has_surveyed: bool,
    /// The peers whose checks have had their full timeout since then.
    checked_peers: BTreeSet<WorkerId>,
    /// Since when no peer has provided the missing shards.
    peer_outage_start: Option<Instant>,
    /// Since when an empty store has waited for [`TRIM_DECISION_TIMEOUT`].
    trim_wait_start: Option<Instant>,
    /// Since when each peer has failed all its checks.
    peer_failure_times: BTreeMap<WorkerId, Instant>,
    /// The peers' shards that have a damaged page.
    pub damaged_copies: BTreeSet<(ShardId, WorkerId)>,
    /// The shards that peers have reported as not loaded.
    missing_copies: BTreeSet<(ShardId, WorkerId)>,
    /// Why the last load from the archive failed, or found no source.
    pub archive_failure: Option<String>,
}

impl SourceSelector {
    pub fn has_peer_outage(&self) -> bool {
        self.peer_outage_start.is_some()
    }

    pub fn retry_all_peers(&mut self) {
        self.failed_peers.clear();
        self.checked_peers.clear();
        self.has_surveyed = false;
    }

    pub fn retry_peer(&mut self, peer: WorkerId) {
        self.failed_peers.remove(&peer);
    }

    /// Takes the result of a check of `peer` for `shard`.
    pub fn record_check(
        &mut self,
        peer: WorkerId,
        shard: ShardId,
        error: Option<&CallError>,
        now: Instant,
    ) {
        self.checked_peers.insert(peer);
        let Some(error) = error else {
            self.peer_failure_times.remove(&peer);
            return;
        };
        tracing::info!(%peer, %error, "a peer cannot provide shards");
        self.failed_peers.insert(peer);
        self.peer_failure_times.entry(peer).or_insert(now);
        if error.0.contains(SHARD_NOT_LOADED_REASON) {
            self.missing_copies.insert((shard, peer));
        }
    }

    /// Records that a batch with `shard` is copied from `peer`. If that copy is damaged, it returns
    /// the other peers whose copies are.
    pub fn start_copy(
        &mut self,
        state: &SharedState,
        peer: WorkerId,
        shard: ShardId,
    ) -> Option<Vec<WorkerId>> {
        self.archive_failure.take_if(|_| state.config.archive.is_none());
        let is_damaged = |peer: WorkerId| self.damaged_copies.contains(&(shard, peer));
        if !is_damaged(peer) {
            self.peer_outage_start = None;
            return None;
        }
        let peers = state.assignment.shards.list_peers(shard, state.id);
        Some(peers.filter(|other| *other != peer && is_damaged(*other)).collect())
    }

    /// Takes the missing `shards`, and leaves those that the returned source provides next. A batch
    /// from a peer has at most `max_shard_count`.
    pub fn choose_source(
        &mut self,
        state: &SharedState,
        leader: &ReplicaStatus,
        shards: &mut Vec<ShardId>,
        max_shard_count: usize,
        now: Instant,
    ) -> Result<Source, TransferError> {
        let (assigned, config) = (&state.assignment.shards, &state.config);
        let (log_start, has_archive) = (config.start_position, config.archive.is_some());
        let has_whole_log = leader.trimmed.max(state.get_received_position()) <= log_start;
        let can_replay_whole_log =
            has_whole_log && (has_archive || is_known_to_start_empty(config, leader));
        // A new store of a new cluster replays the log, which needs no peer to be ready. Without an
        // archive, that lasts until the log may be trimmed. Before that a shard may have no copy at
        // all, and a store that has skipped ahead to copy the others could never create it.
        let may_lack_copies = !has_archive
            && leader.trim_limit <= log_start
            && (!assigned.serving.is_empty()
                || (leader.placement.as_ref())
                    .is_some_and(|status| status.unavailable_shard_count > 0));
        let is_new_cluster =
            can_replay_whole_log && (leader.horizon <= log_start || may_lack_copies);
        // The leader withdraws its trim limit only after this worker's report that it lacks shards.
        if !has_archive
            && can_replay_whole_log
            && !is_new_cluster
            && !assigned.serving.is_empty()
            && now < *self.trim_wait_start.get_or_insert(now) + TRIM_DECISION_TIMEOUT
        {
            return Ok(Source::Undecided);
        }
        let has_outage_timed_out =
            self.peer_outage_start.is_some_and(|start| now - start >= config.rereplication_timeout);
        // A load from the archive takes much longer than a copy. So a store that has shards first
        // waits for each peer that may have a copy to return.
        let is_empty = state.assignment.get_ready_count() == 0;
        let has_archive_failed = has_archive && self.archive_failure.is_some();
        let can_peers_repair = has_complete_log(config, leader);
        let accepts_damage = !has_archive && !can_peers_repair;
        let find_peer = |shard: &ShardId| {
            self.find_peer(state, *shard, accepts_damage.then_some(has_outage_timed_out))
        };
        if let Some(source @ (peer, is_last_resort)) =
            shards.iter().find_map(find_peer).filter(|_| !is_new_cluster || has_archive_failed)
        {
            if has_archive && !has_archive_failed {
                let mut copies = list_peer_copies(state, shards);
                if copies.len() > 1 && !self.has_surveyed {
                    self.has_surveyed = true;
                    return Ok(Source::Unknown(copies, SURVEY_TIMEOUT));
                }
                let is_lost = |shard: &ShardId| {
                    find_peer(shard).is_none() && (is_empty || self.is_lost(state, *shard, now))
                };
                if shards.iter().any(is_lost) {
                    // Each load downloads the whole log, so one must take all lost shards.
                    copies.retain(|peer, _| !self.checked_peers.contains(peer));
                    if !copies.is_empty() {
                        self.checked_peers.extend(copies.keys());
                        return Ok(Source::Unknown(copies, FULL_SURVEY_TIMEOUT));
                    }
                    shards.retain(is_lost);
                    return Ok(Source::Archive(self.create_probe(state, shards, now)));
                }
            }
            shards.retain(|shard| find_peer(shard) == Some(source));
            // Each damaged shard has its own fallback peers.
            shards.truncate(if is_last_resort { 1 } else { max_shard_count });
            return Ok(Source::Peer(peer));
        }
        self.peer_outage_start.get_or_insert(now);
        if !has_archive && can_replay_whole_log {
            return Ok(Source::Log);
        } else if has_complete_log(config, leader)
            && assigned.serving.is_empty()
            && leader.placement.as_ref().is_some_and(|status| status.unavailable_shard_count > 0)
        {
            return Ok(Source::LogReconstruction);
        } else if !has_archive {
            let has_damage = self.damaged_copies.iter().any(|(shard, _)| shards.contains(shard));
            let error = if has_damage && can_peers_repair {
                self.damaged_copies.clear();
                TransferError::UnrepairedSource
            } else if has_damage {
                TransferError::NoIntactSource
            } else if has_whole_log && config.is_imported.is_none() {
                TransferError::UnknownImport
            } else {
                TransferError::NoSource
            };
            self.archive_failure = Some(error.to_string());
            return Err(error);
        }
        // In a new cluster, a peer may never have started.
        let is_first_load = is_new_cluster || (has_archive_failed && leader.horizon <= log_start);
        if !is_first_load && !has_outage_timed_out && !is_empty {
            shards.retain(|shard| self.is_lost(state, *shard, now));
            if shards.is_empty() {
                return Err(TransferError::NoPeer);
            }
        }
        Ok(Source::Archive(self.create_probe(
            state,
            if is_new_cluster { &[] } else { shards },
            now,
        )))
    }

    /// Returns a peer that may provide `shard`, and whether its copy is damaged. Such a copy is
    /// accepted only with `has_outage_timed_out`, which is `None` if something else can repair it.
    fn find_peer(
        &self,
        state: &SharedState,
        shard: ShardId,
        has_outage_timed_out: Option<bool>,
    ) -> Option<(WorkerId, bool)> {
        let is_damaged = |peer: WorkerId| self.damaged_copies.contains(&(shard, peer));
        let list_peers = || state.assignment.shards.list_peers(shard, state.id);
        // A page that nothing else provides is lost, and must not cost its shard the second copy.
        let accepts_damage = has_outage_timed_out.is_some_and(|has_timed_out| {
            list_peers().all(|peer| {
                is_damaged(peer) || (has_timed_out && self.missing_copies.contains(&(shard, peer)))
            })
        });
        let peers = list_peers().filter(|peer| !self.failed_peers.contains(peer));
        let best = peers.map(|peer| (peer, is_damaged(peer))).min_by_key(|entry| entry.1);
        best.filter(|(_, is_damaged)| accepts_damage || !is_damaged)
    }

    /// Returns whether each peer of `shard` is rebuilding its store, or has been failing for long.
    fn is_lost(&self, state: &SharedState, shard: ShardId, now: Instant) -> bool {
        state.assignment.shards.list_peers(shard, state.id).all(|peer| {
            self.missing_copies.iter().any(|(_, rebuilding_peer)| *rebuilding_peer == peer)
                || (self.peer_failure_times.get(&peer))
                    .is_some_and(|start| now - *start >= state.config.rereplication_timeout)
        })
    }

    /// Returns a probe of the peers of `shards` that have not answered.
    fn create_probe(&self, state: &SharedState, shards: &[ShardId], now: Instant) -> PeerProbe {
        let mut silent_copies = list_peer_copies(state, shards);
        for (_, peer) in self.damaged_copies.iter().chain(&self.missing_copies) {
            silent_copies.remove(peer);
        }
        PeerProbe::new(silent_copies, now)
    }
}

/// Returns each peer of `shards`, with one of them that it should have.
fn list_peer_copies(state: &SharedState, shards: &[ShardId]) -> BTreeMap<WorkerId, ShardId> {
    let list_copies = |&shard: &ShardId| {
        state.assignment.shards.list_peers(shard, state.id).map(move |peer| (peer, shard))
    };
    shards.iter().flat_map(list_copies).collect()
}
