//! A node that was replaced under its id while it was paused, and then resumes.

use std::process::Stdio;
use std::time::Duration;

use surgepage_local_cluster::{ClusterLayout, NodeId, PortReservation};
use surgepage_protocol::ServerId;
use tokio::process::{Child, Command};

use super::{LogCluster, append_batch, generate_batch};
use crate::harness::{BINARY, TestCluster, wait_until};
use crate::monitoring::wait_for_problem;
use crate::page_history::PageHistory;

/// Starts a node that `cluster` does not manage.
fn spawn_replacement(cluster: &TestCluster, subcommand: &str, id: u32) -> Child {
    let mut command = Command::new(BINARY);
    command.args([subcommand, "--id", &id.to_string(), "--cluster"]).arg(cluster.get_config_path());
    command.stderr(Stdio::null()).kill_on_drop(true).spawn().unwrap()
}

#[tokio::test]
async fn replaced_page_server_does_not_hide_the_failure_of_its_replacement() {
    let layout = ClusterLayout { page_server_count: 3, ..ClusterLayout::default() };
    let mut cluster = TestCluster::start_page_servers_first(layout, |config| {
        config.shard_count = 16;
        config.history = Duration::from_secs(1);
        config.rereplication_timeout = Duration::from_secs(5);
    })
    .await;
    let (client, mut history) = (cluster.connect(), PageHistory::new());
    history.append_records(&client.open_writer().await.unwrap(), 100_000).await;
    let (node, port) = (NodeId::PageServer(ServerId(0)), PortReservation::acquire().unwrap());
    cluster.pause(node);
    let result = cluster.update_config(|config| {
        let server = &mut config.page_servers[0];
        (server.address, server.metrics_address) = (port.get_address(), None);
        server.data_directory.set_extension("new");
    });
    result.unwrap();
    let mut replacement = spawn_replacement(&cluster, "page-server", 0);
    wait_for_problem(&client, "duplicate_page_server").await;
    cluster.run_command(&["servers", "add", "0"]).expect_success();
    wait_until("the replacement serves shards", async || {
        let status = client.get_cluster_status().await.page_servers.swap_remove(0).status?;
        (status.workers[0].is_healthy() && status.workers[0].ready_shard_count > 0).then_some(())
    })
    .await;

    cluster.resume(node);
    replacement.kill().await.unwrap();
    // A new leader has never heard from the replacement.
    cluster.kill(cluster.find_leader().await);
    wait_until("the replacement's shards are replicated again", async || {
        let map = client.get_shard_map().await.ok()?;
        let is_loaded = map.shards.iter().all(|copies| copies.serving.len() == 2);
        (is_loaded && map.count_shards(ServerId(0)) == 0).then_some(())
    })
    .await;
    wait_for_problem(&client, "duplicate_page_server").await;
    cluster.kill(NodeId::PageServer(ServerId(1)));
    history.assert_pages_match(&client, history.end).await;
}

#[tokio::test]
async fn replaced_log_replica_is_ignored_and_named() {
    let mut cluster = LogCluster::start().await;
    let old_client = cluster.connect();
    old_client.ignore_replica_moves();
    let batch = append_batch(&cluster.client.open_writer().await.unwrap(), generate_batch(1)).await;
    let ([replaced, first, _], port) =
        (cluster.find_roles().await, PortReservation::acquire().unwrap());
    cluster.pause(NodeId::LogReplica(replaced));
    let result = cluster.update_config(|config| {
        let replica = &mut config.log_replicas[replaced.0 as usize];
        (replica.address, replica.metrics_address) = (port.get_address(), None);
        replica.data_directory.set_extension("new");
    });
    result.unwrap();
    cluster.remove_mark(replaced);
    cluster
        .run_command(&["log", "replace-replica", "--id", &replaced.to_string()])
        .expect_success();
    let mut replacement = spawn_replacement(&cluster, "log-server", replaced.0);
    cluster.assert_replica_holds(replaced, std::slice::from_ref(&batch)).await;

    cluster.resume(NodeId::LogReplica(replaced));
    let client = cluster.connect();
    wait_for_problem(&old_client, "log_replica_misplaced").await;
    append_batch(&client.open_writer().await.unwrap(), generate_batch(1)).await;
    replacement.kill().await.unwrap();
    cluster.kill_replica(first);
    cluster.assert_no_leader().await;
}
