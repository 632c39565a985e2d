//! Which shards a worker should hold, and which of them it holds durably.

use std::collections::BTreeSet;
use std::sync::Arc;

use surgepage_format::{PageId, Position};
use surgepage_protocol::WorkerId;
use surgepage_protocol::shard::{ShardId, ShardMap};
use surgepage_store::{ShardState, Store};

/// One worker's part of a shard map.
#[derive(Default)]
pub struct AssignedShards {
    /// It has version 0 until the first map arrives.
    pub(crate) map: Arc<ShardMap>,
    /// The shards that it serves, loads or is about to lose.
    pub(crate) held: BTreeSet<ShardId>,
    /// Those to which clients route reads.
    pub(crate) serving: BTreeSet<ShardId>,
    /// Whether the worker loads none of its shards, and leaves their reads to the archive reader.
    pub(crate) is_deferred: bool,
}

impl AssignedShards {
    /// Finds the shards of `worker`. It takes time in proportion to `map`.
    pub fn new(map: Arc<ShardMap>, worker: WorkerId) -> Self {
        let held = map.list_shards(worker).0;
        let is_serving = |shard: &ShardId| map.shards[shard.0 as usize].serving.contains(&worker);
        let serving = held.iter().copied().filter(is_serving).collect();
        Self { map, held, serving, is_deferred: false }
    }

    /// Returns the assignment of a worker of an attached branch, which follows the log without shards.
    pub fn defer_loading(map: Arc<ShardMap>) -> Self {
        Self { map, is_deferred: true, ..Self::default() }
    }

    /// Returns whether a map is known, and gives the page to other workers.
    pub(crate) fn excludes_page(&self, page_id: PageId) -> bool {
        let shard_count = self.map.shards.len() as u32;
        self.map.version > 0
            && !self.is_deferred
            && !self.held.contains(&ShardId::for_page(page_id, shard_count))
    }

    /// Returns whether the copy of `shard` on `source` is dropped once `target` has loaded it.
    pub(crate) fn is_replacing(&self, shard: ShardId, target: WorkerId, source: WorkerId) -> bool {
        let copies = &self.map.shards[shard.0 as usize];
        copies.loading.contains(&target) && copies.leaving.contains(&source)
    }

    /// Returns the workers other than `own_id` that should have `shard`.
    pub(crate) fn list_peers(
        &self,
        shard: ShardId,
        own_id: WorkerId,
    ) -> impl Iterator<Item = WorkerId> {
        let copies = &self.map.shards[shard.0 as usize];
        copies.serving.iter().chain(&copies.leaving).copied().filter(move |id| *id != own_id)
    }
}

#[derive(Default)]
pub(crate) struct Assignment {
    pub shards: AssignedShards,
    /// The ready shards that survive a crash. The leader may drop another copy of only these.
    durable_shards: BTreeSet<ShardId>,
    /// The position from which all of `durable_shards` are complete.
    pub complete_from: Position,
    /// How many of `shards.held` are not durable.
    pub loading_count: u32,
    /// Whether a map is known, and all of `shards.serving` are durable.
    pub has_serving_shards: bool,
    /// Why the store was replaced by an empty one, until it has those shards again.
    pub rebuild_reason: Option<String>,
    /// Whether the store was empty when a load from the archive started.
    pub is_loaded_from_archive: bool,
}

impl Assignment {
    pub fn get_ready_count(&self) -> u32 {
        self.durable_shards.len() as u32
    }

    pub fn get_durable_shards(&self) -> &BTreeSet<ShardId> {
        &self.durable_shards
    }

    pub fn set_shards(&mut self, shards: AssignedShards) {
        self.shards = shards;
        self.update_counts();
    }

    /// Counts the ready shards of `store` as durable. All of them must have been committed.
    pub fn record_durable_shards(&mut self, store: &Store) {
        self.complete_from = Position(0);
        self.durable_shards = store.list_shards().0;
        self.durable_shards.retain(|shard| {
            let ShardState::Ready { complete_from, .. } = store.get_shard_state(*shard) else {
                return false;
            };
            self.complete_from = self.complete_from.max(complete_from);
            true
        });
        self.update_counts();
    }

    /// Forgets `shard`, which the store has dropped and which is not in `shards.held`.
    pub fn remove_durable_shard(&mut self, shard: ShardId) {
        self.durable_shards.remove(&shard);
    }

    fn update_counts(&mut self) {
        self.loading_count = self.shards.held.difference(&self.durable_shards).count() as u32;
        self.has_serving_shards =
            self.shards.map.version > 0 && self.shards.serving.is_subset(&self.durable_shards);
        self.rebuild_reason.take_if(|_| self.has_serving_shards);
    }
}
