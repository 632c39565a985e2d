//! How replicas store and hand out the shard map.

use surgepage_local_cluster::NodeId;
use surgepage_protocol::ReplicaId;
use surgepage_protocol::control::archive::ChangeServers;
use surgepage_protocol::control::log::{GetShardMap, GetShardMapUpdate, ShardMapUpdate, Subscribe};
use surgepage_protocol::shard::{ServerEntry, ShardMap, ShardMapId};

use super::LogCluster;
use crate::harness::wait_until;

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
        let request = GetShardMapUpdate { base: Some(ShardMapId { epoch: 2, ..base.get_id() }) };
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
async fn replacement_replica_with_another_shard_count_feeds_no_subscriber() {
    let mut cluster = LogCluster::start().await;
    let [_, id, _] = cluster.find_roles().await;
    cluster.kill(NodeId::LogReplica(id));
    cluster.wipe_replica(id);
    cluster.update_config(|config| config.shard_count = 8192).unwrap();
    cluster.start_replica(id);
    let request = Subscribe { start: Default::default(), shards: None, origin: None };
    wait_until("the replica names the cause", async || {
        let error = cluster.client.call_replica(id, &request).await.unwrap_err();
        error.to_string().contains("4096 shards, but shard_count is 8192").then_some(())
    })
    .await;
}
