//! Proves that shards can be loaded again, before a worker deletes its own data of them.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use surgepage_config::ClusterConfig;
use surgepage_format::Position;
use surgepage_protocol::WorkerId;
use surgepage_protocol::control::log::ReplicaStatus;
use surgepage_protocol::control::page_server::{ListPages, PageList};
use surgepage_protocol::lineage::ANY_EPOCH;
use surgepage_protocol::shard::{ShardId, ShardSet};

use super::step::{Progress, TransferError};
use crate::output::{Call, Outbox, PendingCall};
use crate::state::SharedState;

/// The cursor from which a list has no pages.
const END_CURSOR: u32 = u32::MAX;

pub(super) const MIN_RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// Starts a call that succeeds if `peer` can answer for `shard` at `position`.
pub(super) fn start_peer_check(
    outbox: &mut Outbox,
    peer: WorkerId,
    shard: ShardId,
    position: Position,
) -> PendingCall<PageList> {
    let request = ListPages { shard, position, epoch: ANY_EPOCH, cursor: END_CURSOR };
    outbox.start_call(Call::ListPages { peer, request })
}

/// Returns whether the cluster is known to have no imported pages, which are in no log. Release
/// 0.1.0 did not set `is_imported`, so a missing key proves nothing.
pub(super) fn is_known_to_start_empty(config: &ClusterConfig, leader: &ReplicaStatus) -> bool {
    config.is_imported.map_or(leader.has_started_empty, |is_imported| !is_imported)
}

/// Returns whether a cluster without an archive has every page in its log.
pub fn has_complete_log(config: &ClusterConfig, leader: &ReplicaStatus) -> bool {
    config.archive.is_none()
        && is_known_to_start_empty(config, leader)
        && leader.trimmed <= config.start_position
}

enum Wait {
    Leader(PendingCall<Box<ReplicaStatus>>),
    Peer(WorkerId, PendingCall<()>),
    Archive(PendingCall<()>),
}

/// Finishes if every page of each shard has been read from another copy or the archive, or if the
/// log alone can rebuild the shards.
pub(super) struct SourceCheck {
    /// The shards that have no known source, and peers left to ask. The last one is being checked.
    shards: Vec<ShardId>,
    /// The shards that no peer provides.
    archive_shards: ShardSet,
    /// The peers that have failed for the current shard.
    asked_peers: Vec<WorkerId>,
    /// The peers that have failed for any shard. They are asked last.
    failed_peers: BTreeSet<WorkerId>,
    wait: Wait,
    start_time: Instant,
}

impl SourceCheck {
    /// The worker must have a shard map.
    pub fn start(shards: Vec<ShardId>, outbox: &mut Outbox, start_time: Instant) -> Self {
        let (archive_shards, asked_peers, failed_peers) = Default::default();
        let wait = Wait::Leader(outbox.start_call(Call::GetLeaderStatus));
        Self { shards, archive_shards, asked_peers, failed_peers, wait, start_time }
    }

    /// Returns when a check that has failed at `now` may start again. A long one reads many pages.
    pub fn compute_retry_time(&self, now: Instant) -> Instant {
        now + MIN_RETRY_INTERVAL.max(now - self.start_time)
    }

    pub fn run_step(&mut self, state: &mut SharedState) -> Result<Progress, TransferError> {
        match &self.wait {
            Wait::Leader(call) => {
                let Some(status) = call.take_result().transpose()? else {
                    return Ok(Progress::Blocked);
                };
                let config = &state.config;
                if has_complete_log(config, &status)
                    && status.trim_limit.max(state.get_received_position()) <= config.start_position
                {
                    return Ok(Progress::Finished);
                }
            }
            Wait::Peer(peer, call) => match call.take_result() {
                None => return Ok(Progress::Blocked),
                Some(Ok(())) => {
                    self.shards.pop();
                    self.asked_peers.clear();
                }
                Some(Err(error)) => {
                    tracing::info!(%peer, %error, "a peer cannot provide every page of a shard");
                    self.asked_peers.push(*peer);
                    self.failed_peers.insert(*peer);
                }
            },
            Wait::Archive(call) => {
                let result = call.take_result().transpose()?;
                return Ok(result.map_or(Progress::Blocked, |()| Progress::Finished));
            }
        }
        while let Some(&shard) = self.shards.last() {
            // A silent peer would cost a timeout for each of its shards.
            let has_archive = state.config.archive.is_some();
            let peer = (state.assignment.shards.list_peers(shard, state.id))
                .filter(|peer| !self.asked_peers.contains(peer))
                .min_by_key(|peer| self.failed_peers.contains(peer))
                .filter(|peer| !(has_archive && self.failed_peers.contains(peer)));
            if let Some(peer) = peer {
                let call = state.outbox.start_call(Call::VerifyPeerShard { peer, shard });
                self.wait = Wait::Peer(peer, call);
                return Ok(Progress::Advanced);
            }
            if !has_archive {
                return Err(TransferError::NoOtherCopy(shard));
            }
            self.archive_shards.0.extend(self.shards.pop());
            self.asked_peers.clear();
        }
        if self.archive_shards.0.is_empty() {
            return Ok(Progress::Finished);
        }
        let call = Call::CheckArchiveRestorable(std::mem::take(&mut self.archive_shards));
        self.wait = Wait::Archive(state.outbox.start_call(call));
        Ok(Progress::Advanced)
    }
}
