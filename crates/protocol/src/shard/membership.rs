//! An operator's changes to the set of page servers.

use crate::control::archive::ChangeServers;
use crate::shard::{ServerEntry, ShardCopies, ShardMap};
use crate::{ServerId, ServiceError};

impl ShardMap {
    /// Returns the next version of the map, or `None` if `change` is already in effect. `copies`
    /// is the cluster's copy count. The planner moves the shards afterwards.
    pub fn change_servers(
        &self,
        change: &ChangeServers,
        copies: u32,
    ) -> Result<Option<Self>, ServiceError> {
        let mut map = self.clone();
        match change {
            ChangeServers::Add(entry) => map.add_server(entry),
            ChangeServers::Drain(id) => map.drain_server(*id, copies),
            ChangeServers::Remove(id) => map.remove_server(*id),
        }
        .map_err(ServiceError::invalid)?;
        Ok((map != *self).then_some(Self { version: self.version + 1, ..map }))
    }

    /// Returns how many shards the server `id` serves, loads or is about to drop.
    pub fn count_shards(&self, id: ServerId) -> usize {
        let held_shards = self.shards.iter().filter(|copies| {
            let mut workers = copies.serving.iter().chain(&copies.loading).chain(&copies.leaving);
            workers.any(|worker| worker.server == id)
        });
        held_shards.count()
    }

    /// Two entries may have one address, as while exchanged addresses are corrected in turn. Each
    /// handshake checks the server's id.
    fn add_server(&mut self, entry: &ServerEntry) -> Result<(), String> {
        let ServerEntry { id, worker_count, .. } = entry;
        if *worker_count == 0 {
            return Err(format!("worker_count of page server {id} is 0"));
        }
        match self.servers.binary_search_by_key(id, |server| server.id) {
            Ok(index) if self.servers[index].worker_count != *worker_count => {
                return Err(format!(
                    "page server {id} has worker_count {} in the shard map, not {worker_count}; \
                     drain and remove it first",
                    self.servers[index].worker_count
                ));
            }
            Ok(index) => self.servers[index] = entry.clone(),
            Err(index) => self.servers.insert(index, entry.clone()),
        }
        Ok(())
    }

    fn drain_server(&mut self, id: ServerId, copies: u32) -> Result<(), String> {
        let server = self.servers.iter_mut().find(|server| server.id == id);
        server.ok_or(format!("page server {id} is not in the shard map"))?.is_draining = true;
        let remaining_count = self.servers.iter().filter(|server| !server.is_draining).count();
        if remaining_count < copies as usize {
            return Err(format!(
                "draining page server {id} would leave {remaining_count} of the {copies} page \
                 servers that copies = {copies} needs; add a server first"
            ));
        }
        Ok(())
    }

    fn remove_server(&mut self, id: ServerId) -> Result<(), String> {
        let shard_count = self.count_shards(id);
        if shard_count > 0 {
            return Err(format!("page server {id} holds {shard_count} shards; drain it first"));
        }
        self.servers.retain(|server| server.id != id);
        Ok(())
    }
}

impl ShardCopies {
    /// Returns whether a copy is being built or dropped.
    pub fn is_moving(&self) -> bool {
        !self.loading.is_empty() || !self.leaving.is_empty()
    }
}
