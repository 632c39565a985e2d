//! Decides which workers hold each shard. Every function here is deterministic.

mod first_copies;
mod load;
mod planner;

use std::collections::BTreeMap;

use surgepage_config::ClusterConfig;
use surgepage_protocol::WorkerId;
use surgepage_protocol::shard::{ServerEntry, ShardCopies, ShardMap};

use load::LoadTable;
pub use planner::{PlannerInput, plan_next_map};

/// Load is within 10% from about 16 shards for each worker, so a cluster can grow fourfold.
const SHARDS_PER_WORKER: u64 = 64;

/// Returns the `shard_count` for a new cluster with the page servers of `config`.
pub fn choose_shard_count(config: &ClusterConfig) -> u32 {
    let worker_count: u64 =
        config.page_servers.iter().map(|server| u64::from(server.worker_count)).sum();
    let shard_count = (worker_count * SHARDS_PER_WORKER).next_power_of_two().min(1 << 16);
    ClusterConfig::default().shard_count.max(shard_count as u32)
}

/// Builds version 1 of the map from a validated `config`.
///
/// The copies of a shard are on different servers, and in different zones if there are enough
/// zones. Within that rule, workers hold equal numbers of copies and of first copies.
pub fn build_initial_map(config: &ClusterConfig) -> ShardMap {
    let mut servers: Vec<ServerEntry> = config.page_servers.iter().map(Into::into).collect();
    servers.sort_by_key(|server| server.id);
    let mut map = ShardMap { version: 1, servers, ..ShardMap::default() };
    let mut loads = LoadTable::new(&map, |_| true);
    // A worker's first copies minus its fair share of them, in units of 1 / `copies`.
    let mut first_copy_surplus = BTreeMap::<WorkerId, i64>::new();
    for _ in 0..config.shard_count {
        let mut serving = Vec::new();
        while serving.len() < config.copies as usize
            && let Some(worker) = loads.choose_worker(&serving)
        {
            loads.adjust_count(worker, 1);
            *first_copy_surplus.entry(worker).or_default() -= 1;
            serving.push(worker);
        }
        serving.sort_by_key(|worker| first_copy_surplus[worker]);
        if let Some(&first_copy) = serving.first() {
            *first_copy_surplus.entry(first_copy).or_default() += serving.len() as i64;
        }
        map.shards.push(ShardCopies { serving, ..ShardCopies::default() });
    }
    first_copies::balance_first_copies(&mut map.shards);
    map
}
