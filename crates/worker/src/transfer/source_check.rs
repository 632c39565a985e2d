//! Proves that shards can be loaded again, before a worker deletes its own data of them.

use std::collections::BTreeSet;

use surgepage_format::Position;
use surgepage_protocol::WorkerId;
use surgepage_protocol::control::log::ReplicaStatus;
use surgepage_protocol::control::page_server::{ListPages, PageList};
use surgepage_protocol::lineage::ANY_EPOCH;
use surgepage_protocol::shard::ShardId;

use super::step::{Progress, TransferError};
use crate::output::{Call, Outbox, PendingCall};
use crate::state::SharedState;

/// The cursor from which a list has no pages.
pub(super) const END_CURSOR: u32 = u32::MAX;

/// Starts a call that succeeds if `peer` can answer for `shard` at `position`. The reply lists
/// pages from `cursor` on.
pub(super) fn start_peer_check(
    outbox: &mut Outbox,
    peer: WorkerId,
    shard: ShardId,
    position: Position,
    cursor: u32,
) -> PendingCall<PageList> {
    let request = ListPages { shard, position, epoch: ANY_EPOCH, cursor };
    outbox.start_call(Call::ListPages { peer, request })
}

enum Wait {
    Leader(PendingCall<Box<ReplicaStatus>>),
    Peer(WorkerId, PendingCall<PageList>),
    Archive(PendingCall<()>),
}

/// Finishes if each shard has another copy at the saved position, or if the archive is restorable.
pub(super) struct SourceCheck {
    /// The shards without a known source. The last one is being checked.
    shards: Vec<ShardId>,
    saved: Position,
    /// The peers that have failed for the current shard.
    asked_peers: Vec<WorkerId>,
    /// The peers that have failed for any shard. They are asked last.
    failed_peers: BTreeSet<WorkerId>,
    wait: Wait,
    cursor: u32,
    /// Whether a peer has listed a page, after [`Self::start_with_listing`].
    pub has_found_pages: bool,
}

impl SourceCheck {
    /// The worker must have a shard map.
    pub fn start(shards: Vec<ShardId>, outbox: &mut Outbox) -> Self {
        let (saved, asked_peers, failed_peers) = Default::default();
        let wait = Wait::Leader(outbox.start_call(Call::GetLeaderStatus));
        Self {
            shards,
            saved,
            asked_peers,
            failed_peers,
            wait,
            cursor: END_CURSOR,
            has_found_pages: false,
        }
    }

    /// Like [`Self::start`], but also sets [`Self::has_found_pages`].
    pub fn start_with_listing(shards: Vec<ShardId>, outbox: &mut Outbox) -> Self {
        Self { cursor: 0, ..Self::start(shards, outbox) }
    }

    pub fn run_step(&mut self, state: &mut SharedState) -> Result<Progress, TransferError> {
        match &self.wait {
            Wait::Leader(call) => {
                let Some(status) = call.take_result() else { return Ok(Progress::Blocked) };
                self.saved = status?.saved;
            }
            Wait::Peer(peer, call) => match call.take_result() {
                None => return Ok(Progress::Blocked),
                Some(Ok(list)) => {
                    self.has_found_pages |= !list.stripes.is_empty();
                    self.shards.pop();
                    self.asked_peers.clear();
                }
                Some(Err(_)) => {
                    self.asked_peers.push(*peer);
                    self.failed_peers.insert(*peer);
                }
            },
            Wait::Archive(call) => {
                let result = call.take_result().transpose()?;
                return Ok(result.map_or(Progress::Blocked, |()| Progress::Finished));
            }
        }
        let Some(&shard) = self.shards.last() else { return Ok(Progress::Finished) };
        let peer = (state.assignment.shards.list_peers(shard, state.id))
            .filter(|peer| !self.asked_peers.contains(peer))
            .min_by_key(|peer| self.failed_peers.contains(peer));
        self.wait = match peer {
            Some(peer) => Wait::Peer(
                peer,
                start_peer_check(&mut state.outbox, peer, shard, self.saved, self.cursor),
            ),
            None if state.config.archive.is_none() => {
                return Err(TransferError::NoOtherCopy(shard));
            }
            None => Wait::Archive(state.outbox.start_call(Call::CheckArchiveRestorable)),
        };
        Ok(Progress::Advanced)
    }
}
