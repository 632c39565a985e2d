//! The difference between two versions of the shard map.

use serde::{Deserialize, Serialize};

use super::{ServerEntry, ShardCopies, ShardId, ShardMap};
use crate::{DecodeError, Epoch, ServerId, WorkerId};

/// Identifies a committed shard map. Versions alone can repeat in another epoch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ShardMapId {
    /// [`ShardMap::version`].
    pub version: u64,
    /// [`ShardMap::epoch`].
    #[serde(default)]
    pub epoch: Epoch,
}

impl ShardMapId {
    /// Returns whether a client in `current_epoch` replaces its `cached` map with this one. A new
    /// epoch may continue from a lower version than the lost log had reached.
    pub fn supersedes(self, cached: Self, current_epoch: Epoch) -> bool {
        let rank = |id: Self| (id.epoch == current_epoch, id.version);
        rank(self) > rank(cached)
    }
}

/// The changes that turn the map `base` into the map `target`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardMapDelta {
    /// The map to which the changes apply.
    pub base: ShardMapId,
    /// The resulting map.
    pub target: ShardMapId,
    /// The added and the changed servers.
    pub servers: Vec<ServerEntry>,
    removed_servers: Vec<ServerId>,
    /// Each changed shard with its serving, loading and leaving copies. Field names would triple
    /// the size.
    shards: Vec<(ShardId, [WorkerPairs; 3])>,
}

type WorkerPairs = Vec<(ServerId, u16)>;

impl ShardMapDelta {
    /// Iterates over the changed shards, each with its new copies.
    pub fn iterate_shards(&self) -> impl Iterator<Item = (ShardId, ShardCopies)> {
        self.shards.iter().map(|(shard, lists)| {
            let [serving, loading, leaving] = lists.each_ref().map(|pairs| {
                pairs.iter().map(|&(server, index)| WorkerId { server, index }).collect()
            });
            (*shard, ShardCopies { serving, loading, leaving })
        })
    }
}

impl ShardMap {
    /// Returns the map's epoch and version.
    pub fn get_id(&self) -> ShardMapId {
        ShardMapId { version: self.version, epoch: self.epoch }
    }

    /// Returns the changes since `base`, unless it has another shard count.
    pub fn compute_delta(&self, base: &Self) -> Option<ShardMapDelta> {
        let changed_servers =
            self.servers.iter().filter(|server| base.find_server(server.id) != Some(server));
        let base_server_ids = base.servers.iter().map(|server| server.id);
        let shard_pairs = (0..).map(ShardId).zip(self.shards.iter().zip(&base.shards));
        let shards = shard_pairs.filter(|(_, (new, old))| new != old).map(|(shard, (new, _))| {
            let lists = [&new.serving, &new.loading, &new.leaving];
            (shard, lists.map(|list| list.iter().map(|id| (id.server, id.index)).collect()))
        });
        (self.shards.len() == base.shards.len()).then(|| ShardMapDelta {
            base: base.get_id(),
            target: self.get_id(),
            servers: changed_servers.cloned().collect(),
            removed_servers: base_server_ids.filter(|id| self.find_server(*id).is_none()).collect(),
            shards: shards.collect(),
        })
    }

    /// Returns the map that `delta` makes of this one.
    pub fn apply_delta(&self, delta: &ShardMapDelta) -> Result<Self, DecodeError> {
        if delta.base != self.get_id() {
            let (base, id) = (delta.base, self.get_id());
            return Err(DecodeError(format!("a delta for {base:?} does not apply to {id:?}")));
        }
        let ShardMapId { version, epoch } = delta.target;
        let mut map = Self { version, epoch, ..self.clone() };
        map.servers.retain(|server| !delta.removed_servers.contains(&server.id));
        for entry in &delta.servers {
            match map.servers.binary_search_by_key(&entry.id, |server| server.id) {
                Ok(index) => map.servers[index] = entry.clone(),
                Err(index) => map.servers.insert(index, entry.clone()),
            }
        }
        for (ShardId(index), copies) in delta.iterate_shards() {
            let create_error = || DecodeError(format!("the shard map has no shard {index}"));
            *map.shards.get_mut(index as usize).ok_or_else(create_error)? = copies;
        }
        Ok(map)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn map_of_the_current_epoch_supersedes_every_version_of_a_lost_log() {
        let create_id = |epoch, version| ShardMapId { version, epoch: Epoch(epoch) };
        for version in 5..=7 {
            let (current, lost) = (create_id(1, version), create_id(2, 6));
            assert!(current.supersedes(lost, Epoch(1)) && !lost.supersedes(current, Epoch(1)));
            assert_eq!(current.supersedes(create_id(1, 6), Epoch(1)), version > 6);
        }
    }
}
