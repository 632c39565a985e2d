//! Divides the page servers into groups, and chooses each group's relay for each log replica.

use std::collections::HashMap;

use surgepage_protocol::control::multiplexing::{
    MAX_DIRECT_SERVER_COUNT, MAX_SUBSCRIPTIONS_PER_CONNECTION,
};
use surgepage_protocol::shard::ServerEntry;
use surgepage_protocol::{ReplicaId, ServerId};

/// With 1,000 servers and two followers, a commit takes each follower 63 sends and each relay 8.
const MAX_GROUP_SIZE: usize = 16;

/// Returns the relays of the server `own_id`. It has none for a replica whose relay it is itself.
///
/// Groups follow the zones, so a shard's copies rarely share a relay. A group's relays are far
/// apart in it, so the two sources of a worker do not fail together.
pub(super) fn choose_relays(
    own_id: ServerId,
    servers: &[ServerEntry],
    replicas: &[ReplicaId],
) -> HashMap<ReplicaId, ServerEntry> {
    let mut servers = Vec::from_iter(servers);
    servers.sort_unstable_by_key(|server| (&server.zone, server.id));
    let (own_index, server_count) =
        (servers.iter().position(|server| server.id == own_id), servers.len());
    let Some(own_index) = own_index.filter(|_| server_count > MAX_DIRECT_SERVER_COUNT) else {
        return HashMap::new();
    };
    let max_worker_count = servers.iter().map(|server| server.worker_count).fold(1, Ord::max);
    let group_size =
        (MAX_SUBSCRIPTIONS_PER_CONNECTION / usize::from(max_worker_count)).clamp(1, MAX_GROUP_SIZE);
    let group_count = server_count.div_ceil(group_size);
    let group_index = own_index * group_count / server_count;
    let [start, end] =
        [group_index, group_index + 1].map(|index| (index * server_count).div_ceil(group_count));
    let relays = replicas.iter().filter_map(|replica| {
        let rank = replicas.iter().filter(|other| *other < replica).count();
        let relay = servers[start + rank * (end - start) / replicas.len()];
        (relay.id != own_id).then(|| (*replica, relay.clone()))
    });
    relays.collect()
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    const REPLICAS: [ReplicaId; 3] = [ReplicaId(7), ReplicaId(0), ReplicaId(16)];

    /// Returns the servers, in four zones, and the relays of each.
    fn build_cluster(
        server_count: u32,
        worker_count: u16,
    ) -> (Vec<ServerEntry>, Vec<HashMap<ReplicaId, ServerEntry>>) {
        let servers = Vec::from_iter((0..server_count).map(|id| ServerEntry {
            id: ServerId(id),
            address: String::new(),
            zone: Some((id % 4).to_string()),
            worker_count,
            is_draining: false,
        }));
        let relays = servers.iter().map(|server| choose_relays(server.id, &servers, &REPLICAS));
        (servers.clone(), relays.collect())
    }

    #[test]
    fn small_cluster_has_no_relays() {
        let (_, relays) = build_cluster(MAX_DIRECT_SERVER_COUNT as u32, 4);
        assert!(relays.iter().all(HashMap::is_empty));
    }

    #[test]
    fn each_replica_feeds_one_server_of_each_group() {
        for (server_count, worker_count, group_count) in
            [(101, 1, 7), (1000, 4, 63), (200, 128, 25)]
        {
            let (_, relays) = build_cluster(server_count, worker_count);
            for replica in &REPLICAS {
                let mut group_sizes = HashMap::<ServerId, u32>::new();
                for (id, relays) in (0..).map(ServerId).zip(&relays) {
                    let relay = relays.get(replica).map_or(id, |relay| relay.id);
                    *group_sizes.entry(relay).or_default() += 1;
                }
                assert_eq!(group_sizes.len(), group_count as usize);
                for (relay, size) in group_sizes {
                    assert!(!relays[relay.0 as usize].contains_key(replica));
                    assert!(size <= server_count.div_ceil(group_count));
                }
            }
        }
    }

    #[test]
    fn relays_of_a_server_differ_and_are_in_its_zone() {
        let (servers, relays) = build_cluster(1024, 4);
        for (server, relays) in servers.iter().zip(relays) {
            let ids: HashSet<_> = relays.values().map(|relay| relay.id).collect();
            assert!(ids.len() == relays.len() && ids.len() >= REPLICAS.len() - 1);
            assert!(relays.values().all(|relay| relay.zone == server.zone));
        }
    }
}
