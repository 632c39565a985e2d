//! The address of each replica: the configured one of its first start, until a move replaces it.
//!
//! Only a commit or a forced recovery creates a move, so replicas may pass moves on in any order.
//! A version holds the number of forced recoveries in its high bits, so a move of a later epoch
//! supersedes every move of a lost log.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use surgepage_config::ClusterConfig;
use surgepage_protocol::ReplicaId;
use surgepage_protocol::control::discovery::{MovedReplica, ReplicaLocation};

/// The versions of one epoch. Those of release 0.2.0, which are Unix milliseconds, are below it.
const VERSIONS_PER_EPOCH: u64 = 1 << 44;

/// At most one entry for each replica. Version 0 is an address of `cluster.toml`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct ReplicaTable(pub Vec<MovedReplica>);

impl ReplicaTable {
    /// Returns the addresses of `config`.
    pub fn new(config: &ClusterConfig) -> Self {
        let replicas = config.log_replicas.iter();
        let entries = replicas.map(|replica| MovedReplica {
            id: replica.id,
            address: replica.address.clone(),
            version: 0,
        });
        Self(entries.collect())
    }

    /// Returns the entry of the replica `id`.
    pub fn find_entry(&self, id: ReplicaId) -> Option<&MovedReplica> {
        self.0.iter().find(|entry| entry.id == id)
    }

    /// Lists the entries that replace an address of `cluster.toml`.
    pub fn list_moves(&self) -> Vec<MovedReplica> {
        self.0.iter().filter(|entry| entry.version > 0).cloned().collect()
    }

    /// Returns whether `moved` supersedes this table's entry.
    pub fn lacks_move(&self, moved: &MovedReplica) -> bool {
        moved.version > self.find_entry(moved.id).map_or(0, |entry| entry.version)
    }

    /// Adopts `moved` if [`Self::lacks_move`], and returns whether it did.
    pub fn merge_move(&mut self, moved: &MovedReplica) -> bool {
        let is_newer = self.lacks_move(moved);
        if is_newer {
            self.0.retain(|entry| entry.id != moved.id);
            self.0.push(moved.clone());
            self.0.sort_by_key(|entry| entry.id);
        }
        is_newer
    }

    /// Returns the version of the next move in this table's epoch.
    pub(crate) fn compute_next_version(&self) -> u64 {
        find_highest_version(&self.0).saturating_add(1)
    }
}

fn find_highest_version<'a>(entries: impl IntoIterator<Item = &'a MovedReplica>) -> u64 {
    entries.into_iter().map(|entry| entry.version).fold(VERSIONS_PER_EPOCH, u64::max)
}

/// The change of addresses in a forced recovery.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RecoveryAddresses {
    /// The table of the new epoch.
    pub new_replicas: Vec<MovedReplica>,
    /// The entries that it replaces. Their processes could continue the previous epoch.
    pub old_replicas: Vec<MovedReplica>,
}

impl RecoveryAddresses {
    /// Gives each replica of `locations` the address at which it runs. `known_moves` are those that
    /// other nodes list, which the surviving log may lack.
    pub fn new(
        locations: &BTreeMap<ReplicaId, ReplicaLocation>,
        known_moves: &[MovedReplica],
    ) -> Self {
        let tables = locations.values().flat_map(|location| &location.replicas);
        let entries = Vec::from_iter(tables.chain(known_moves));
        let epoch_count = find_highest_version(entries.iter().copied()) / VERSIONS_PER_EPOCH;
        let version = (epoch_count + 1).saturating_mul(VERSIONS_PER_EPOCH);
        let mut result = Self { new_replicas: Vec::new(), old_replicas: Vec::new() };
        for (&id, ReplicaLocation { address, .. }) in locations {
            result.new_replicas.push(MovedReplica { id, address: address.clone(), version });
            let own_entries = entries.iter().filter(|entry| entry.id == id);
            let newest_version = own_entries.clone().map(|entry| entry.version).max();
            for &entry in own_entries.filter(|entry| Some(entry.version) == newest_version) {
                if entry.address != *address && !result.old_replicas.contains(entry) {
                    result.old_replicas.push(entry.clone());
                }
            }
        }
        result
    }
}
