//! A worker's two log sources.

use surgepage_client::Client;
use surgepage_local_cluster::{ClusterLayout, NodeId};
use surgepage_protocol::control::page_server::GetServerStatus;

use super::WORKER;
use crate::checked_load::CheckedLoad;
use crate::harness::{TestCluster, wait_until};

async fn get_standby_log_bytes(client: &Client) -> u64 {
    client.call_worker(WORKER, &GetServerStatus {}).await.unwrap().workers[0].standby_log_bytes
}

async fn wait_for_single_source(client: &Client) -> NodeId {
    wait_until("the worker has exactly one subscription", async || {
        let status = client.get_cluster_status().await;
        let replicas = status.log_replicas.iter().filter_map(|node| node.status.as_ref());
        match replicas.filter(|replica| replica.subscriber_count > 0).collect::<Vec<_>>()[..] {
            [source] => Some(NodeId::LogReplica(source.id)),
            _ => None,
        }
    })
    .await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn standby_source_delivers_each_record_once_while_the_primary_is_stalled() {
    let layout = ClusterLayout { page_server_count: 1, ..Default::default() };
    let cluster = TestCluster::start_with(layout, |_| {}).await;
    let client = cluster.connect();
    let load = CheckedLoad::start(client.clone());
    for _ in 0..5 {
        // On a busy machine, the worker may replace its source before a read waits.
        wait_until("the standby delivers records during a stall", async || {
            let source = wait_for_single_source(&client).await;
            let initial_bytes = get_standby_log_bytes(&client).await;
            cluster.pause(source);
            load.wait_for_progress().await;
            cluster.resume(source);
            // The primary now sends the same records.
            load.wait_for_progress().await;
            (get_standby_log_bytes(&client).await > initial_bytes).then_some(())
        })
        .await;
    }
    load.finish().await;
    wait_for_single_source(&client).await;
}
