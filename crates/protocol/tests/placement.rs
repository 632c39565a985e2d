//! Tests of the initial placement and of the planner.

use std::collections::{BTreeMap, BTreeSet};

use surgepage_protocol::config::{ClusterConfig, PageServerConfig};
use surgepage_protocol::shard::ShardMap;
use surgepage_protocol::{ServerId, WorkerId};

/// Returns server `id`, in zone `id % zone_count`, or in no zone if `zone_count` is 0.
fn build_server(id: u32, worker_count: u16, zone_count: u32) -> PageServerConfig {
    let zone = id.checked_rem(zone_count).map_or(String::new(), |zone| format!("zone = '{zone}'"));
    toml::from_str(&format!(
        "id = {id}\naddress = 'server-{id}:1'\ndata_directory = ''\nmemory_limit = 1\n\
         worker_count = {worker_count}\n{zone}"
    ))
    .unwrap()
}

fn build_map(worker_counts: &[u16], zone_count: u32) -> ShardMap {
    let page_servers =
        (0..).zip(worker_counts).map(|(id, &count)| build_server(id, count, zone_count)).collect();
    ShardMap::build_initial(&ClusterConfig { page_servers, ..ClusterConfig::default() })
}

/// Returns the largest minus the smallest number of occurrences of a worker.
fn compute_spread(workers: impl Iterator<Item = WorkerId>) -> usize {
    let mut counts = BTreeMap::<WorkerId, usize>::new();
    workers.for_each(|worker| *counts.entry(worker).or_default() += 1);
    counts.values().max().unwrap() - counts.values().min().unwrap()
}

fn assert_redundant_and_balanced(map: &ShardMap, max_spread: usize) {
    for copies in &map.shards {
        assert_eq!((copies.serving.len(), copies.loading.len()), (2, 0));
        let [first, second] =
            [0, 1].map(|index| map.find_server(copies.serving[index].server).unwrap());
        assert_ne!(first.id, second.id);
        assert!(first.zone.is_none() || first.zone != second.zone);
    }
    let spread = compute_spread(map.shards.iter().flat_map(|copies| copies.serving.clone()));
    assert!(spread <= max_spread, "copy counts differ by {spread}");
}

#[test]
fn initial_map_is_redundant_and_balanced() {
    let layouts: [(&[u16], u32); 7] = [
        (&[1; 2], 0),
        (&[4; 3], 0),
        (&[4; 4], 2),
        (&[2; 4], 3),
        (&[8, 4, 4, 2, 1], 0),
        (&[8; 16], 3),
        (&[1; 1000], 3),
    ];
    for (worker_counts, zone_count) in layouts {
        let map = build_map(worker_counts, zone_count);
        assert_redundant_and_balanced(&map, 2);
        let spread = compute_spread(map.shards.iter().map(|copies| copies.serving[0]));
        assert!(spread <= 4, "first copy counts differ by {spread}");
    }
}

#[test]
fn server_shares_shards_with_every_server_of_other_zones() {
    let map = build_map(&[4; 18], 3);
    let partners: BTreeSet<ServerId> = (map.shards.iter())
        .filter(|copies| copies.serving.iter().any(|worker| worker.server == ServerId(0)))
        .flat_map(|copies| copies.serving.iter().map(|worker| worker.server))
        .collect();
    assert_eq!(partners.len(), 1 + 12);
}
