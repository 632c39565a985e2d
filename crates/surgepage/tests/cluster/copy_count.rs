//! Changing `copies` in a running cluster.

use std::time::Duration;

use surgepage_local_cluster::{ClusterLayout, NodeId};
use surgepage_protocol::ServerId;

use crate::checked_load::CheckedLoad;
use crate::harness::{TestCluster, wait_until};

#[tokio::test]
async fn changed_copies_take_effect_under_load() {
    let mut cluster = TestCluster::start_with(ClusterLayout::default(), |config| {
        (config.copies, config.shard_count, config.history) = (1, 16, Duration::from_secs(5));
    })
    .await;
    let client = cluster.connect();
    let load = CheckedLoad::start(client.clone());
    for copy_count in [2, 1] {
        cluster.update_config(|config| config.copies = copy_count).unwrap();
        for replica in &cluster.get_config().log_replicas {
            cluster.stop(NodeId::LogReplica(replica.id)).await.unwrap();
            cluster.start_and_wait().await;
        }
        wait_until(&format!("every shard has {copy_count} copies"), async || {
            let shards = &client.get_cluster_status().await.shard_map?.shards;
            shards
                .iter()
                .all(|copies| copies.serving.len() == copy_count as usize && !copies.is_moving())
                .then_some(())
        })
        .await;
        if copy_count == 2 {
            cluster.kill(NodeId::PageServer(ServerId(0)));
            load.wait_for_progress().await;
            cluster.start_and_wait().await;
        }
    }
    load.finish().await;
}
