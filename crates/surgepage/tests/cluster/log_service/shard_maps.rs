//! How replicas store and hand out the shard map.

use futures_util::future::try_join_all;
use surgepage_local_cluster::{ClusterLayout, PortReservation};
use surgepage_protocol::control::ControlRequest;
use surgepage_protocol::control::archive::ChangeServers;
use surgepage_protocol::control::log::{GetShardMap, GetShardMapUpdate, ShardMapUpdate};
use surgepage_protocol::frame::FrameKind;
use surgepage_protocol::shard::{ServerEntry, ShardMap, ShardMapId};
use surgepage_protocol::{Epoch, ReplicaId, ServerId};
use tokio::time::timeout;

use super::LogCluster;
use crate::harness::{TIMEOUT, TestCluster, wait_until};

async fn wait_for_map(cluster: &LogCluster, expected: &ShardMap) {
    for id in cluster.list_replicas() {
        wait_until(&format!("replica {id} has map version {}", expected.version), async || {
            let map = cluster.client.call_replica(id, &GetShardMap {}).await.ok()?;
            (map == *expected).then_some(())
        })
        .await;
    }
}

#[tokio::test]
async fn large_map_is_sent_as_deltas_and_survives_restarts() {
    let cluster = LogCluster::start_with(3, |config| {
        config.shard_count = 65_536;
        config.page_servers.iter_mut().for_each(|server| server.worker_count = 200);
    })
    .await;
    let client = &cluster.client;
    client.get_saved_position().await.unwrap();
    let change_zone = async |zone: &str| {
        let entry = ServerEntry::from(&cluster.get_config().page_servers[0]);
        let entry = ServerEntry { zone: Some(zone.to_owned()), ..entry };
        client.call_leader(&ChangeServers::Add(entry)).await.unwrap();
        let map = client.call_leader(&GetShardMap {}).await.unwrap();
        wait_for_map(&cluster, &map).await;
        map
    };
    let base = change_zone("first").await;
    change_zone("second").await;
    let map = change_zone("third").await;
    for id in cluster.list_replicas() {
        let request = GetShardMapUpdate { base: Some(base.get_id()) };
        let update = client.call_replica(id, &request).await.unwrap();
        assert!(serde_json::to_vec(&update).unwrap().len() < 1000);
        let request =
            GetShardMapUpdate { base: Some(ShardMapId { epoch: Epoch(2), ..base.get_id() }) };
        let update = client.call_replica(id, &request).await.unwrap();
        assert!(update == ShardMapUpdate::Whole(map.clone()));
    }
    assert!(client.update_shard_map(&base).await.unwrap().as_ref() == Some(&map));
    assert!(client.update_shard_map(&map).await.unwrap().is_none());

    cluster.kill_all();
    cluster.wipe_replica(ReplicaId(0));
    cluster.start_all_replicas().await;
    wait_for_map(&cluster, &map).await;
}

#[tokio::test]
async fn simultaneous_requests_for_a_large_map_close_no_connection() {
    let layout = ClusterLayout {
        log_replica_count: 1,
        page_server_count: 50,
        workers_per_server: 80,
        ..Default::default()
    };
    let cluster = TestCluster::create(layout, |config| {
        (config.no_archive, config.shard_count) = (true, 65_536);
    });
    let cluster = LogCluster { client: cluster.connect(), cluster };
    cluster.start_all_replicas().await;
    let map = cluster.client.get_shard_map().await.unwrap();
    assert!(serde_json::to_vec(&map).unwrap().len() > 4_000_000);
    // A stall of this process for seconds may close connections.
    wait_until("each request gets the map or a refusal", async || {
        let mut connections = Vec::new();
        for _ in 0..100 {
            connections.push(cluster.connect_to_replica(ReplicaId(0)).await);
        }
        let replies = try_join_all(connections.iter_mut().map(|connection| {
            connection.sender.encode_and_send_now(|output| GetShardMap {}.encode(output, 1));
            async { connection.reader.read_frame().await.map(|frame| frame.kind) }
        }));
        let kinds = timeout(TIMEOUT, replies).await.unwrap().ok()?;
        kinds.contains(&FrameKind::ControlReply).then_some(())
    })
    .await;
}

#[tokio::test]
async fn server_that_is_added_right_after_the_first_election_is_in_the_shard_map() {
    // The change must precede the replicas' first check of the initial map, so it is repeated.
    for replica_count in [1, 3].repeat(4) {
        let cluster = LogCluster::create(replica_count, |config| config.shard_count = 1);
        let entry = ServerEntry::from(&cluster.get_config().page_servers[0]);
        let port = PortReservation::acquire().unwrap();
        let entry = ServerEntry { id: ServerId(2), address: port.get_address(), ..entry };
        cluster.list_replicas().into_iter().for_each(|id| cluster.start_replica(id));
        cluster.client.call_leader(&ChangeServers::Add(entry.clone())).await.unwrap();
        for id in cluster.list_replicas() {
            wait_until(&format!("replica {id} gives out a map with the server"), async || {
                let map = cluster.client.call_replica(id, &GetShardMap {}).await.ok()?;
                map.servers.contains(&entry).then_some(())
            })
            .await;
        }
    }
}
