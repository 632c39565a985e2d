//! `status` and `/readyz` fail and name the cause whenever writes have stopped or logs differ.

use std::time::Duration;

use bytesize::ByteSize;
use surgepage_local_cluster::NodeId;
use surgepage_protocol::control::node::{InjectFault, InjectedFault};
use surgepage_protocol::{ReplicaId, ServerId};

use super::{LogCluster, append_batch, generate_batch};
use crate::harness::{TIMEOUT, wait_until};
use crate::monitoring::fetch_path;

/// Waits until `path` of every running node has `http_status` and `expected_text`.
async fn wait_for_endpoints(
    cluster: &LogCluster,
    path: &str,
    http_status: u16,
    expected_text: &str,
) {
    let config = cluster.get_config();
    let addresses = (config.log_replicas.iter().map(|node| &node.metrics_address))
        .chain(config.page_servers.iter().map(|node| &node.metrics_address));
    let nodes = cluster.list_nodes().into_iter().zip(addresses);
    for (node, address) in nodes.filter(|(node, _)| cluster.get_pid(*node).is_some()) {
        wait_until(&format!("{path} of {node} has {expected_text:?}"), async || {
            let response = fetch_path(address, path).await;
            let has_status = response.starts_with(&format!("HTTP/1.1 {http_status}"));
            (has_status && response.contains(expected_text)).then_some(())
        })
        .await;
    }
}

async fn wait_for_status_command(cluster: &LogCluster, exit_code: i32, expected_error: &str) {
    wait_until(&format!("status exits with {exit_code} and {expected_error:?}"), async || {
        let output = cluster.run_command(&["status"]);
        (output.exit_code == Some(exit_code) && output.stderr.contains(expected_error))
            .then_some(())
    })
    .await;
}

pub async fn assert_cluster_fails(cluster: &LogCluster, expected_cause: &str) {
    wait_for_status_command(cluster, 1, expected_cause).await;
    wait_for_endpoints(cluster, "/readyz", 503, expected_cause).await;
}

pub async fn assert_cluster_recovers(cluster: &LogCluster) {
    append_batch(&cluster.connect().open_writer().await.unwrap(), generate_batch(1)).await;
    wait_for_status_command(cluster, 0, "").await;
    wait_for_endpoints(cluster, "/readyz", 200, "ok").await;
}

fn list_page_servers() -> [NodeId; 2] {
    [0, 1].map(|id| NodeId::PageServer(ServerId(id)))
}

#[tokio::test]
async fn missing_leader_is_named_but_one_failed_node_is_no_failure() {
    let cluster = LogCluster::start().await;
    cluster.start_and_wait().await;
    cluster.kill_replica(ReplicaId(0));
    cluster.kill(list_page_servers()[0]);
    assert_cluster_recovers(&cluster).await;
    cluster.kill_replica(ReplicaId(1));
    assert_cluster_fails(&cluster, "no reachable leader: 1 of 3 replicas answer").await;
    cluster.start_and_wait().await;
    assert_cluster_recovers(&cluster).await;
}

#[tokio::test]
async fn stalled_log_disk_is_named() {
    let cluster = LogCluster::start_with(1, |_| {}).await;
    let writer = cluster.client.open_writer().await.unwrap();
    let fault = InjectedFault::SlowDisk { delay_micros: 6_000_000 };
    let inject_fault = async |duration| {
        cluster.client.call_replica(ReplicaId(0), &InjectFault { fault, duration }).await.unwrap()
    };
    inject_fault(2 * TIMEOUT).await;
    tokio::select! {
        () = assert_cluster_fails(&cluster, "commit_stalled") => {}
        () = async { loop { append_batch(&writer, generate_batch(1)).await; } } => {}
    }
    inject_fault(Duration::ZERO).await;
    assert_cluster_recovers(&cluster).await;
}

#[tokio::test]
async fn exhausted_lag_bound_is_named_with_the_server_that_is_down() {
    let cluster = LogCluster::start_with(1, |config| config.max_apply_lag = ByteSize::mb(1)).await;
    let writer = cluster.client.open_writer().await.unwrap();
    append_batch(&writer, generate_batch(110)).await;
    let pending = writer.submit(generate_batch(20), None).await.unwrap();
    assert_cluster_fails(&cluster, "apply lag is at its limit on page-server:").await;
    assert_cluster_fails(&cluster, "which is down").await;
    wait_for_endpoints(&cluster, "/readyz/node", 200, "ok").await;
    cluster.start_and_wait().await;
    pending.await.unwrap();
    assert_cluster_recovers(&cluster).await;
}

#[tokio::test]
async fn page_server_with_records_of_a_lost_log_is_named() {
    let cluster = LogCluster::start().await;
    cluster.start_and_wait().await;
    let writer = cluster.client.open_writer().await.unwrap();
    let kept_end = append_batch(&writer, generate_batch(1)).await.end;
    let [leader, follower, survivor] = cluster.find_roles().await;
    cluster.kill_replica(follower);
    // The survivor is part of this commit's quorum, so its disk holds the batch.
    cluster.client.get_saved_position().await.unwrap();
    cluster.kill_replica(survivor);
    cluster.start_replica(follower);
    let lost_end = append_batch(&writer, generate_batch(10)).await.end;
    let [server, other_server] = list_page_servers();
    wait_until("the page server has the batch", async || {
        let status = cluster.client.get_cluster_status().await.page_servers.remove(0).status?;
        (status.workers[0].received == lost_end).then_some(())
    })
    .await;
    cluster.stop(server).await.unwrap();
    let directory = &cluster.get_config().page_servers[0].data_directory;
    std::fs::rename(directory, directory.with_extension("old")).unwrap();
    cluster.wipe(other_server).unwrap();
    [leader, follower].into_iter().for_each(|id| cluster.wipe_replica(id));
    super::commands::force_recovery(&cluster, kept_end).await.expect_success();
    cluster.wipe(server).unwrap();
    std::fs::rename(directory.with_extension("old"), directory).unwrap();

    cluster.cluster.start(server).unwrap();
    assert_cluster_fails(&cluster, "store_diverged").await;
    // The server is ahead of the log, and its epoch has ended.
    append_batch(&cluster.connect().open_writer().await.unwrap(), generate_batch(10)).await;
    cluster.kill(server);
    assert_cluster_recovers(&cluster).await;
    cluster.cluster.start(server).unwrap();
    assert_cluster_fails(&cluster, "store_diverged").await;
}
