//! Adding, draining and losing page servers while pages are written and read.

use std::time::Duration;

use surgepage_client::{Client, ClusterConfig};
use surgepage_local_cluster::{ClusterLayout, NodeId};
use surgepage_protocol::ServerId;
use surgepage_protocol::control::archive::{ChangeServers, PlacementStatus};

use crate::harness::{TIMEOUT, TestCluster, wait_until};
use crate::page_history::PageHistory;

fn shorten_intervals(config: &mut ClusterConfig) {
    config.shard_count = 64;
    config.history = Duration::from_secs(1);
    config.rereplication_timeout = Duration::from_secs(5);
}

/// Keeps writing and checking pages until the leader's placement status passes `predicate`.
async fn run_load_until(
    client: &Client,
    history: &mut PageHistory,
    condition: &str,
    predicate: impl Fn(&PlacementStatus) -> bool,
) {
    let writer = client.open_writer().await.unwrap();
    wait_until(condition, async || {
        history.append_records(&writer, 100_000).await;
        history.assert_pages_match(client, history.end).await;
        client.get_cluster_status().await.find_leader()?.placement.clone().filter(&predicate)
    })
    .await;
}

#[tokio::test]
async fn cluster_grows_and_drains_without_losing_a_leased_position() {
    let layout = ClusterLayout { workers_per_server: 2, ..ClusterLayout::default() };
    let mut cluster = TestCluster::start_page_servers_first(layout, shorten_intervals).await;
    let (client, mut history) = (cluster.connect(), PageHistory::new());
    let writer = client.open_writer().await.unwrap();
    history.append_records(&writer, 4 << 20).await;
    cluster.run_command(&["servers", "add", "2"]).expect_error(2, "no [[page_server]] with id 2");
    for _ in 0..2 {
        cluster.add_page_server(&layout).unwrap();
    }
    cluster.start_all().unwrap();
    cluster.run_command(&["servers", "add", "2", "3"]).expect_success();
    let is_stable =
        |status: &PlacementStatus| status.shard_map_version > 3 && status.moving_shard_count == 0;
    run_load_until(&client, &mut history, "the shards have moved", is_stable).await;
    let servers = cluster.run_command(&["servers", "list", "--json"]).expect_json();
    assert!((2..4).all(|index| servers[index]["shard_count"].as_u64().unwrap() >= 30), "{servers}");
    cluster.run_command(&["servers", "remove", "2"]).expect_error(1, "drain it first");
    cluster.run_command(&["servers", "drain", "0", "1", "2"]).expect_error(1, "add a server first");

    let leased_position = history.end;
    client.acquire_lease(leased_position, 10 * TIMEOUT).await.unwrap();
    history.append_records(&writer, 100_000).await;
    client.call_leader(&ChangeServers::Drain(ServerId(0))).await.unwrap();
    run_load_until(&client, &mut history, "the drain starts", |status| {
        status.moving_shard_count > 0
    })
    .await;
    history.assert_pages_match(&client, leased_position).await;

    cluster.run_command(&["servers", "drain", "0", "1"]).expect_success();
    cluster.run_command(&["servers", "remove", "0", "1"]).expect_success();
    (0..2).for_each(|id| cluster.wipe(NodeId::PageServer(ServerId(id))).unwrap());
    history.assert_pages_match(&client, history.end).await;
    history.assert_pages_match(&client, leased_position).await;
}

#[tokio::test]
async fn lost_servers_are_replaced_from_peers_and_from_the_archive() {
    let layout = ClusterLayout { page_server_count: 4, ..ClusterLayout::default() };
    let cluster = TestCluster::start_page_servers_first(layout, shorten_intervals).await;
    let (client, mut history) = (cluster.connect(), PageHistory::new());
    let writer = client.open_writer().await.unwrap();
    history.append_records(&writer, 2 << 20).await;
    let leased_position = history.end;
    client.acquire_lease(leased_position, 10 * TIMEOUT).await.unwrap();
    history.append_records(&writer, 2 << 20).await;
    (0..2).for_each(|id| cluster.wipe(NodeId::PageServer(ServerId(id))).unwrap());
    wait_until("status shows the lost copies", async || {
        let status = client.get_cluster_status().await.find_leader()?.placement.clone()?;
        (status.single_copy_shard_count > 0 && status.unavailable_shard_count > 0).then_some(())
    })
    .await;
    // A new leader continues the repair.
    cluster.kill(cluster.find_leader().await);
    run_load_until(&client, &mut history, "every shard has two copies", |status| {
        status.shard_map_version > 1
            && status.single_copy_shard_count + status.unavailable_shard_count == 0
    })
    .await;
    cluster.kill(NodeId::PageServer(ServerId(2)));
    for position in [leased_position, leased_position + (1 << 20), history.end] {
        history.assert_pages_match(&client, position).await;
    }
}

#[tokio::test]
async fn lost_server_is_replaced_although_each_term_is_shorter_than_the_timeout() {
    let layout = ClusterLayout { page_server_count: 3, ..ClusterLayout::default() };
    let cluster = TestCluster::start_page_servers_first(layout, shorten_intervals).await;
    let (client, mut history) = (cluster.connect(), PageHistory::new());
    history.append_records(&client.open_writer().await.unwrap(), 100_000).await;
    cluster.wipe(NodeId::PageServer(ServerId(0))).unwrap();
    wait_until("every shard has two copies", async || {
        let leader = cluster.find_leader().await;
        tokio::time::sleep(cluster.get_config().rereplication_timeout / 2).await;
        let status = client.get_cluster_status().await;
        cluster.stop(leader).await.unwrap();
        cluster.start(leader).unwrap();
        let status = status.find_leader()?.placement.as_ref()?;
        let degraded_count = status.single_copy_shard_count + status.unavailable_shard_count;
        (status.shard_map_version > 1 && degraded_count == 0).then_some(())
    })
    .await;
    cluster.kill(NodeId::PageServer(ServerId(1)));
    history.assert_pages_match(&client, history.end).await;
}

#[tokio::test]
async fn status_names_a_server_that_paused_rebalancing_leaves_empty() {
    let layout = ClusterLayout::default();
    let mut cluster = TestCluster::start_with(layout, shorten_intervals).await;
    cluster.run_command(&["override", "pause-rebalancing"]).expect_success();
    cluster.add_page_server(&layout).unwrap();
    cluster.start_all().unwrap();
    cluster.run_command(&["servers", "add", "2"]).expect_success();
    let client = cluster.connect();
    wait_until("status names the empty server", async || {
        let mut entries = client.get_cluster_status().await.problems.into_iter();
        entries.find(|entry| entry.problem.cause.starts_with("page server 2 holds no shard"))
    })
    .await;
}
