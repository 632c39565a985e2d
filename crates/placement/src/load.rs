//! Counts the copies on each server and worker, and picks the least loaded one for a new copy.
//!
//! Ties are broken by a hash of the server's id and copy count. The result is deterministic, and a
//! worker shares its shards with many others, so that many workers can take over its reads.

use std::collections::{BTreeMap, BTreeSet};

use surgepage_format::mix_bits;
use surgepage_protocol::shard::{ServerEntry, ShardMap};
use surgepage_protocol::{ServerId, WorkerId};

/// Copies per worker in 32.32 fixed point, then a tie-breaking hash, then the server's index.
type Rank = (u64, u64, usize);

struct ServerLoad {
    entry: ServerEntry,
    worker_copy_counts: Vec<u32>,
    copy_count: u32,
}

impl ServerLoad {
    fn is_in_zones(&self, zones: &[&str]) -> bool {
        self.entry.zone.as_deref().is_some_and(|zone| zones.contains(&zone))
    }

    fn compute_hash(&self) -> u64 {
        mix_bits(u64::from(self.entry.id.0) << 32 | u64::from(self.copy_count))
    }
}

/// The copy counts of the servers that may receive copies.
pub(super) struct LoadTable {
    servers: Vec<ServerLoad>,
    ranking: BTreeSet<Rank>,
    /// The zones of all servers of the map, since a draining server's copy still covers its zone.
    zones: BTreeMap<ServerId, String>,
}

impl LoadTable {
    /// Creates a table of the servers of `map` that pass `is_eligible`, with no copies counted.
    pub fn new(map: &ShardMap, is_eligible: impl Fn(&ServerEntry) -> bool) -> Self {
        let servers = map.servers.iter().filter(|entry| is_eligible(entry)).map(|entry| {
            let worker_copy_counts = vec![0; entry.worker_count.into()];
            ServerLoad { entry: entry.clone(), worker_copy_counts, copy_count: 0 }
        });
        let zones = map.servers.iter().filter_map(|entry| Some((entry.id, entry.zone.clone()?)));
        let mut table =
            Self { servers: servers.collect(), ranking: BTreeSet::new(), zones: zones.collect() };
        table.ranking = (0..table.servers.len()).map(|index| table.compute_rank(index)).collect();
        table
    }

    /// Adds `change` to the copy count of `worker`, if its server is in the table.
    pub fn adjust_count(&mut self, worker: WorkerId, change: i32) {
        let Some(index) = self.find_index(worker.server) else { return };
        let is_ranked = self.ranking.remove(&self.compute_rank(index));
        let server = &mut self.servers[index];
        let worker_count = &mut server.worker_copy_counts[usize::from(worker.index)];
        *worker_count = worker_count.strict_add_signed(change);
        server.copy_count = server.copy_count.strict_add_signed(change);
        if is_ranked {
            self.ranking.insert(self.compute_rank(index));
        }
    }

    /// Stops choosing `servers`. They keep their copies.
    pub fn exclude_targets(&mut self, servers: &BTreeSet<ServerId>) {
        self.ranking.retain(|&(_, _, index)| !servers.contains(&self.servers[index].entry.id));
    }

    /// Returns the least loaded worker on a server that holds none of `other_copies`, in a zone
    /// that holds none of them if there is such a zone.
    pub fn choose_worker(&self, other_copies: &[WorkerId]) -> Option<WorkerId> {
        self.choose_eligible_worker(other_copies, |_| true)
    }

    /// Like [`Self::choose_worker`], among the servers that pass `is_eligible`.
    pub fn choose_eligible_worker(
        &self,
        other_copies: &[WorkerId],
        is_eligible: impl Fn(ServerId) -> bool,
    ) -> Option<WorkerId> {
        let used_zones = self.list_zones(other_copies);
        let mut candidates = self
            .ranking
            .iter()
            .map(|&(_, _, index)| &self.servers[index])
            .filter(|server| is_eligible(server.entry.id))
            .filter(|server| other_copies.iter().all(|copy| copy.server != server.entry.id));
        let is_in_unused_zone = |server: &&ServerLoad| !server.is_in_zones(&used_zones);
        let server = candidates.clone().find(is_in_unused_zone).or_else(|| candidates.next())?;
        let workers = (0..).zip(&server.worker_copy_counts);
        let (index, _) = workers.min_by_key(|&(index, &count)| {
            (count, mix_bits(server.compute_hash() ^ u64::from(index)))
        })?;
        Some(WorkerId { server: server.entry.id, index })
    }

    /// Returns the copy count of `worker`, if its server is in the table.
    pub fn get_copy_count(&self, worker: WorkerId) -> Option<u32> {
        let server = &self.servers[self.find_index(worker.server)?];
        Some(server.worker_copy_counts[usize::from(worker.index)])
    }

    /// Returns whether the server `id` keeps its copies.
    pub fn contains_server(&self, id: ServerId) -> bool {
        self.find_index(id).is_some()
    }

    /// Returns whether `worker` is in the zone of one of `other_copies`.
    pub fn has_zone_conflict(&self, worker: WorkerId, other_copies: &[WorkerId]) -> bool {
        let zone = self.get_zone(worker.server);
        zone.is_some() && other_copies.iter().any(|copy| self.get_zone(copy.server) == zone)
    }

    /// Returns whether a server of the table, even an excluded target, holds none of `other_copies`
    /// and is in none of their zones.
    pub fn has_server_in_unused_zone(&self, other_copies: &[WorkerId]) -> bool {
        let used_zones = self.list_zones(other_copies);
        self.servers.iter().any(|server| {
            !server.is_in_zones(&used_zones)
                && other_copies.iter().all(|copy| copy.server != server.entry.id)
        })
    }

    /// Returns the most loaded worker that passes `is_candidate`, on the most loaded such server.
    pub fn find_most_loaded(&self, is_candidate: impl Fn(WorkerId) -> bool) -> Option<WorkerId> {
        self.ranking.iter().rev().find_map(|&(_, _, server_index)| {
            let server = &self.servers[server_index];
            (0..server.entry.worker_count)
                .map(|index| WorkerId { server: server.entry.id, index })
                .filter(|&worker| is_candidate(worker))
                .max_by_key(|worker| server.worker_copy_counts[usize::from(worker.index)])
        })
    }

    /// Returns the copies per worker that the server `id` would have with `change` more copies.
    pub fn predict_load(&self, id: ServerId, change: i32) -> Option<u64> {
        let server = &self.servers[self.find_index(id)?];
        let copy_count = u64::from(server.copy_count.saturating_add_signed(change));
        Some((copy_count << 32) / u64::from(server.entry.worker_count))
    }

    fn get_zone(&self, id: ServerId) -> Option<&str> {
        self.zones.get(&id).map(String::as_str)
    }

    fn list_zones(&self, copies: &[WorkerId]) -> Vec<&str> {
        copies.iter().filter_map(|copy| self.get_zone(copy.server)).collect()
    }

    fn find_index(&self, id: ServerId) -> Option<usize> {
        self.servers.binary_search_by_key(&id, |server| server.entry.id).ok()
    }

    /// Ranks a server by the load that it would have with one more copy.
    fn compute_rank(&self, index: usize) -> Rank {
        let server = &self.servers[index];
        let load = self.predict_load(server.entry.id, 1).expect("the server is in the table");
        (load, server.compute_hash(), index)
    }
}
