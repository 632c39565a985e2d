//! Nodes that are replaced while the others, and the clients, keep running.

use std::time::Duration;

use surgepage_client::{Client, PageId};
use surgepage_local_cluster::{ClusterLayout, NodeId, PortReservation};
use surgepage_protocol::control::discovery::MoveReplica;
use surgepage_protocol::{ReplicaId, ServerId};

use crate::checked_load::CheckedLoad;
use crate::harness::{TIMEOUT, TestCluster, encode_write, wait_until};
use crate::monitoring::wait_for_problem;

/// Pauses the leader until another replica leads.
async fn force_election(cluster: &TestCluster) {
    let leader = cluster.find_leader().await;
    cluster.pause(leader);
    cluster.connect().get_saved_position().await.unwrap();
    cluster.resume(leader);
    cluster.start_and_wait().await;
}

fn publish_address(cluster: &TestCluster, node: NodeId) {
    let output = match node {
        NodeId::LogReplica(id) => {
            cluster.run_command(&["log", "replace-replica", "--id", &id.to_string()])
        }
        NodeId::PageServer(id) => cluster.run_command(&["servers", "add", &id.to_string()]),
    };
    output.expect_success();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_node_is_replaced_under_load_without_a_restart_of_any_other() {
    let mut cluster =
        TestCluster::start_with(ClusterLayout::default(), |config| config.shard_count = 16).await;
    let initial_config = cluster.get_config().clone();
    let idle_client = cluster.connect();
    idle_client.get_saved_position().await.unwrap();
    let load = CheckedLoad::start(cluster.connect());
    // The first node gets a new address, and each later one that of the node before it.
    let port = PortReservation::acquire().unwrap();
    let mut free_address = port.get_address();
    for node in cluster.list_nodes() {
        cluster.run_command(&["ok-to-stop", "--wait", "60s", &to_argument(node)]).expect_success();
        cluster.wipe(node).unwrap();
        let address = std::mem::replace(&mut free_address, cluster.get_address(node));
        cluster.set_address(node, &address, None);
        publish_address(&cluster, node);
        cluster.start_and_wait().await;
        force_election(&cluster).await;
        load.wait_for_progress().await;
    }
    load.finish().await;
    let saved = cluster.connect().get_saved_position().await.unwrap();
    for client in [idle_client, Client::new(&initial_config).unwrap().with_timeout(TIMEOUT)] {
        assert_eq!(client.get_saved_position().await.unwrap(), saved);
        assert!(client.get_page(PageId::new(9, 0), saved).await.unwrap().is_some());
    }
}

fn to_argument(node: NodeId) -> String {
    match node {
        NodeId::LogReplica(id) => format!("log-replica:{id}"),
        NodeId::PageServer(id) => format!("page-server:{id}"),
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nodes_restart_with_a_configuration_that_has_no_current_replica_address() {
    let mut cluster = TestCluster::start().await;
    let (initial_config, client) = (cluster.get_config().clone(), cluster.connect());
    let writer = client.open_writer().await.unwrap();
    let ports = [(); 3].map(|()| PortReservation::acquire().unwrap());
    for (node, port) in cluster.list_nodes().into_iter().zip(&ports) {
        cluster.wipe(node).unwrap();
        cluster.set_address(node, &port.get_address(), None);
        publish_address(&cluster, node);
        cluster.start_and_wait().await;
    }
    wait_until("every node has stored the addresses", async || {
        let mut nodes = initial_config.list_nodes();
        let is_stored = nodes.all(|node| {
            let is_replica = matches!(node.id, NodeId::LogReplica(_));
            let file_name = if is_replica { "gate.toml" } else { "replica-addresses.json" };
            let text = std::fs::read_to_string(node.data_directory.join(file_name));
            text.is_ok_and(|text| ports.iter().all(|port| text.contains(&port.get_address())))
        });
        is_stored.then_some(())
    })
    .await;

    cluster.kill_all();
    for (index, node) in cluster.list_nodes().into_iter().enumerate() {
        cluster.update_config(|config| *config = initial_config.clone()).unwrap();
        if let Some(port) = ports.get(index) {
            cluster.set_address(node, &port.get_address(), None);
        }
        cluster.start(node).unwrap();
        let connect = async || tokio::net::TcpStream::connect(cluster.get_address(node)).await.ok();
        wait_until("the node has read its configuration", connect).await;
    }
    let append = writer.append(encode_write(PageId::new(1, 0), 0, b"x"));
    let position = tokio::time::timeout(TIMEOUT, append).await.unwrap().unwrap().end;
    assert!(client.get_page(PageId::new(1, 0), position).await.unwrap().is_some());
    let status = cluster.run_command(&["status", "--json"]).expect_json();
    assert_eq!(status["log_replicas"][0]["address"], ports[0].get_address());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn only_replica_commits_its_move_and_continues_with_its_disk() {
    let layout = ClusterLayout { log_replica_count: 1, ..Default::default() };
    let mut cluster = TestCluster::start_with(layout, |config| config.no_archive = true).await;
    let load = CheckedLoad::start(cluster.connect());
    load.wait_for_progress().await;
    let (node, port) = (NodeId::LogReplica(ReplicaId(0)), PortReservation::acquire().unwrap());
    let [old_address, new_address] = [cluster.get_address(node), port.get_address()];
    let assert_misplaced = async |cluster: &TestCluster| {
        let client = cluster.connect();
        client.ignore_replica_moves();
        wait_for_problem(&client, "log_replica_misplaced").await;
        assert!(client.with_timeout(Duration::from_secs(1)).open_writer().await.is_err());
    };
    cluster.kill(node);
    cluster.set_address(node, &new_address, None);
    cluster.start(node).unwrap();
    assert_misplaced(&cluster).await;
    let arguments = ["log", "replace-replica", "--id", "0", "--timeout", "1s"];
    cluster.run_command(&arguments).expect_error(1, "commits its own move");

    cluster.kill(node);
    cluster.set_address(node, &old_address, None);
    cluster.start_and_wait().await;
    // A repetition changes nothing.
    for _ in 0..2 {
        cluster
            .run_command(&[&arguments[..4], &["--address", &new_address]].concat())
            .expect_success();
    }
    assert_misplaced(&cluster).await;
    cluster.kill(node);
    cluster.set_address(node, &new_address, None);
    cluster.start_and_wait().await;
    load.finish().await;
}

/// Each node's address is a proxy, whose connections become silent as if a DNS name had moved.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_silent_connection_is_replaced() {
    let mut cluster = TestCluster::create(ClusterLayout::default(), |_| {});
    let routes = cluster.insert_proxies().await;
    cluster.start_and_wait().await;
    let client = cluster.connect();
    let load = CheckedLoad::start(client.clone());
    let mut subscription = client.subscribe(Default::default());
    subscription.read_batch().await.unwrap();
    load.wait_for_progress().await;
    routes.iter().for_each(|(proxy, listen_address)| proxy.set_target(Some(listen_address)));
    load.finish().await;
    let saved = client.get_saved_position().await.unwrap();
    while subscription.read_batch().await.unwrap().end < saved {}

    cluster.kill(NodeId::PageServer(ServerId(0)));
    wait_until("the leader gets the reports of server 1", async || {
        let placement = client.get_cluster_status().await.find_leader()?.placement.clone()?;
        (placement.silent_servers == [ServerId(0)]).then_some(())
    })
    .await;
}

#[tokio::test]
async fn running_nodes_follow_replicas_that_move_in_turn_and_return_at_once() {
    let mut cluster =
        TestCluster::start_with(ClusterLayout::default(), super::shorten_intervals).await;
    let (client, first_config) = (cluster.connect(), cluster.get_config().clone());
    let (replicas, page) = (cluster.list_nodes()[..3].to_vec(), PageId::new(1, 0));
    let ports = [(); 3].map(|()| PortReservation::acquire().unwrap());
    for (node, port) in replicas.iter().zip(&ports) {
        cluster.kill(*node);
        cluster.set_address(*node, &port.get_address(), None);
        publish_address(&cluster, *node);
        cluster.start_and_wait().await;
    }
    let writer = client.open_writer().await.unwrap();
    let end = writer.append(encode_write(page, 0, b"moved")).await.unwrap().end;

    replicas.iter().for_each(|node| cluster.kill(*node));
    cluster.update_config(|config| *config = first_config).unwrap();
    cluster.start_all().unwrap();
    let accept_loss = format!("--accept-loss-after={end}");
    let arguments = ["log", "force-recover", &accept_loss, "--old-replicas-are-stopped"];
    wait_until("the recovery succeeds", async || {
        (cluster.run_command(&arguments).exit_code == Some(0)).then_some(())
    })
    .await;
    let writer = client.open_writer().await.unwrap();
    let end = writer.append(encode_write(page, 5, b" back")).await.unwrap().end;
    assert!(client.get_page(page, end).await.unwrap().unwrap().starts_with(b"moved back"));
}

#[tokio::test]
async fn delayed_copy_of_a_replica_move_does_not_undo_a_later_move() {
    let cluster = TestCluster::start().await;
    let (client, replica) = (cluster.connect(), ReplicaId(2));
    cluster.kill(NodeId::LogReplica(replica));
    let ports = [(); 2].map(|()| PortReservation::acquire().unwrap());
    let [first_address, second_address] = ports.each_ref().map(PortReservation::get_address);
    let request = MoveReplica { replica, address: first_address, previous_version: 0 };
    client.call_leader(&request).await.unwrap();
    let arguments = ["log", "replace-replica", "--id", "2", "--address", &second_address];
    cluster.run_command(&arguments).expect_success();
    let error = client.call_leader(&request).await.unwrap_err().to_string();
    assert!(error.contains(&format!("has moved to {second_address}")), "{error}");
}

#[test]
fn only_replica_without_an_archive_starts_beyond_loopback_only_if_that_is_allowed() {
    let layout = ClusterLayout { log_replica_count: 1, ..ClusterLayout::default() };
    let mut cluster = TestCluster::create(layout, |config| {
        (config.no_archive, config.allow_plaintext) = (true, true)
    });
    cluster.run_command(&["check-config"]).expect_success();
    let node = NodeId::LogReplica(ReplicaId(0));
    cluster.set_address(node, "log1.invalid:7400", Some(&cluster.get_address(node)));
    for command in [&["check-config"][..], &["log-server", "--id=0"]] {
        cluster.run_command(command).expect_error(2, "set allow_unfenced_replica = true");
    }
    cluster.update_config(|config| config.allow_unfenced_replica = true).unwrap();
    cluster.run_command(&["check-config"]).expect_success();
}
