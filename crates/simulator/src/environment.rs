//! The rest of the cluster, as a page server or a reader sees it during one event.

use std::sync::Arc;

use surgepage_log::Replica;
use surgepage_protocol::shard::ShardMap;

use crate::log::checker::LogChecker;
use crate::log::decode_newer_map;
use crate::log::replica::ReplicaMachine;
use crate::page_server::model::PageModel;
use crate::world::{Address, World};

pub struct Environment<'a> {
    pub world: &'a mut World,
    pub replicas: &'a [ReplicaMachine],
    pub log: &'a LogChecker,
    pub pages: &'a PageModel,
}

impl Environment<'_> {
    /// Returns the replica at `index`, if it would answer a request from `client` now.
    pub fn reach_replica(&self, client: Address, index: usize) -> Option<&Replica> {
        let (machine, address) = (&self.replicas[index], Address::Replica(index));
        let is_reachable = self.world.now >= machine.paused_until
            && self.world.is_connected(client, address)
            && self.world.is_connected(address, client);
        machine.get_replica().filter(|_| is_reachable)
    }

    /// Returns a random replica's shard map, if it answers and its version is above `version`.
    pub fn fetch_newer_map(&mut self, client: Address, version: u64) -> Option<Arc<ShardMap>> {
        let index = self.world.draw_replica();
        let replica = self.reach_replica(client, index)?;
        replica.check_proven().ok()?;
        decode_newer_map(replica, version).map(Arc::new)
    }
}
