//! Nodes that are replaced while the others, and the clients, keep running.

use surgepage_client::{Client, PageId};
use surgepage_local_cluster::{ClusterLayout, NodeId, PortReservation};
use surgepage_protocol::control::discovery::{GetLogView, MAX_POLL_INTERVAL};
use surgepage_protocol::{ReplicaId, ServerId};
use surgepage_transport::{Connector, Endpoint};

use crate::checked_load::CheckedLoad;
use crate::damage::backup::copy_path;
use crate::harness::{TIMEOUT, TestCluster, encode_write, wait_until};

/// Pauses the leader until another replica leads.
async fn force_election(cluster: &TestCluster) {
    let leader = cluster.find_leader().await;
    cluster.pause(leader);
    cluster.connect().get_saved_position().await.unwrap();
    cluster.resume(leader);
    cluster.start_and_wait().await;
}

pub(super) fn publish_address(cluster: &TestCluster, node: NodeId) {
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
            let text = std::fs::read_to_string(node.data_directory.join("replica-addresses.json"));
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
async fn only_replica_moves_with_its_disk() {
    check_move_of_only_replica(false).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn only_replica_without_an_archive_moves_with_its_disk() {
    check_move_of_only_replica(true).await;
}

async fn check_move_of_only_replica(no_archive: bool) {
    let layout = ClusterLayout { log_replica_count: 1, ..Default::default() };
    let mut cluster =
        TestCluster::start_with(layout, |config| config.no_archive = no_archive).await;
    let load = CheckedLoad::start(cluster.connect());
    load.wait_for_progress().await;
    let (node, port) = (NodeId::LogReplica(ReplicaId(0)), PortReservation::acquire().unwrap());
    cluster.kill(node);
    cluster.set_address(node, &port.get_address(), None);
    publish_address(&cluster, node);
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

/// Returns a cluster whose replica 2 has moved to `port`, with that replica's previous address.
async fn start_with_replacement(port: &PortReservation) -> (TestCluster, String) {
    let (mut cluster, node) = (TestCluster::start().await, NodeId::LogReplica(ReplicaId(2)));
    let retired_address = cluster.get_address(node);
    cluster.kill(node);
    cluster.set_address(node, &port.get_address(), None);
    publish_address(&cluster, node);
    cluster.start_and_wait().await;
    wait_for_stored_address(&cluster, port).await;
    (cluster, retired_address)
}

pub(super) async fn wait_for_stored_address(cluster: &TestCluster, port: &PortReservation) {
    wait_until("every node has stored the address", async || {
        let is_stored = cluster.get_config().list_nodes().all(|node| {
            let text = std::fs::read_to_string(node.data_directory.join("replica-addresses.json"));
            text.is_ok_and(|text| text.contains(&port.get_address()))
        });
        is_stored.then_some(())
    })
    .await;
}

pub(super) async fn claim_archive(cluster: &TestCluster) {
    cluster.start_all().unwrap();
    wait_until("the claim succeeds", async || {
        (cluster
            .run_command(&[
                "archive",
                "claim",
                "--old-replicas-are-stopped",
                "--accept-loss-after=0",
            ])
            .exit_code
            == Some(0))
        .then_some(())
    })
    .await;
}

#[tokio::test]
async fn replicas_move_at_once_to_a_retired_address() {
    let ports = [(); 3].map(|()| PortReservation::acquire().unwrap());
    let (mut cluster, retired_address) = start_with_replacement(&ports[2]).await;
    cluster.kill_all();
    let addresses = [ports[0].get_address(), ports[1].get_address(), retired_address];
    for (node, address) in cluster.list_nodes().into_iter().zip(addresses) {
        cluster.set_address(node, &address, None);
    }
    claim_archive(&cluster).await;
    cluster.start_and_wait().await;
}

#[tokio::test]
async fn old_replica_does_not_adopt_the_addresses_of_an_abandoned_move() {
    let ports = [(); 4].map(|()| PortReservation::acquire().unwrap());
    let (mut cluster, _) = start_with_replacement(&ports[3]).await;
    cluster.kill_all();
    let (old_config, replicas) = (cluster.get_config().clone(), cluster.list_nodes()[..3].to_vec());
    let directory = &old_config.log_replicas[0].data_directory;
    copy_path(directory, &directory.with_extension("copy"));
    for (node, port) in replicas.iter().zip(&ports) {
        cluster.set_address(*node, &port.get_address(), None);
    }
    cluster.start_all().unwrap();
    wait_for_stored_address(&cluster, &ports[2]).await;

    replicas.iter().for_each(|node| cluster.wipe(*node).unwrap());
    std::fs::rename(directory.with_extension("copy"), directory).unwrap();
    cluster.update_config(|config| *config = old_config.clone()).unwrap();
    // The replica finds no majority, and asks the page servers.
    cluster.start(replicas[0]).unwrap();
    let connector = Connector::new(&old_config).unwrap();
    let address = cluster.get_address(replicas[0]);
    let endpoint = Endpoint::LogReplica(ReplicaId(0));
    let connect = async || connector.connect(&address, endpoint).await.ok();
    let mut connection = wait_until("the replica answers", connect).await;
    tokio::time::sleep(3 * MAX_POLL_INTERVAL).await;
    let moved_replicas = connection.call(&GetLogView {}).await.unwrap().moved_replicas;
    let addresses = Vec::from_iter(moved_replicas.into_iter().map(|replica| replica.address));
    assert_eq!(addresses, [ports[3].get_address()]);
}

#[tokio::test]
async fn replicas_move_at_once_after_one_was_replaced() {
    let ports = [(); 4].map(|()| PortReservation::acquire().unwrap());
    let (mut cluster, _) = start_with_replacement(&ports[3]).await;
    let replicas = cluster.list_nodes()[..3].to_vec();
    for (node, port) in replicas.iter().zip(&ports) {
        cluster.kill(*node);
        cluster.set_address(*node, &port.get_address(), None);
    }
    // Without a majority, this replica and this client ask the page servers.
    cluster.start(replicas[0]).unwrap();
    let client = cluster.connect();
    wait_until("the client has an address from another node", async || {
        client.discover_replicas().await;
        client.call_replica(ReplicaId(0), &GetLogView {}).await.ok()?.moved_replicas.pop()
    })
    .await;
    claim_archive(&cluster).await;
    cluster.list_nodes()[3..].iter().for_each(|node| cluster.kill(*node));
    cluster.start_and_wait().await;
    let writer = client.open_writer().await.unwrap();
    let position = writer.append(encode_write(PageId::new(1, 0), 0, b"x")).await.unwrap().end;
    assert!(client.get_page(PageId::new(1, 0), position).await.unwrap().is_some());
}

#[tokio::test]
async fn delayed_copy_of_a_replica_move_does_not_undo_a_later_move() {
    let mut cluster = TestCluster::start().await;
    let (client, peer, replica) = (cluster.connect(), ReplicaId(0), ReplicaId(2));
    let (node, ports) =
        (NodeId::LogReplica(replica), [(); 2].map(|()| PortReservation::acquire().unwrap()));
    let get_address = async || {
        let get_view = async || client.call_replica(peer, &GetLogView {}).await.ok();
        wait_until("the peer answers", get_view).await.moved_replicas.pop().unwrap().address
    };
    let first_request = client.build_replica_move(replica, ports[0].get_address());
    let send_first_request = async || match client.call_replica(peer, &first_request).await {
        Err(error) if error.is_retryable() => None,
        result => Some(result),
    };
    cluster.kill(node);
    wait_until("the first move is answered", send_first_request).await.unwrap();
    cluster.set_address(node, &ports[1].get_address(), None);
    publish_address(&cluster, node);
    let has_later_address = async || get_address().await == ports[1].get_address();
    wait_until("the peer has the later address", async || has_later_address().await.then_some(()))
        .await;

    // The replica has not started yet. Once it answers, the peer refuses any other address.
    let reply = wait_until("the delayed copy is answered", send_first_request).await;
    assert!(reply.is_err() && has_later_address().await, "{reply:?}");
}

#[tokio::test]
async fn only_replica_without_an_archive_is_replaced_only_if_its_old_process_is_stopped() {
    let layout = ClusterLayout { log_replica_count: 1, ..ClusterLayout::default() };
    let mut cluster = TestCluster::start_with(layout, |config| config.no_archive = true).await;
    let (node, port) = (NodeId::LogReplica(ReplicaId(0)), PortReservation::acquire().unwrap());
    let (page, client) = (PageId::new(1, 0), cluster.connect());
    let writer = client.open_writer().await.unwrap();
    writer.append(encode_write(page, 0, b"one")).await.unwrap();
    cluster.pause(node);
    cluster.set_address(node, &port.get_address(), None);
    let output = cluster.run_command(&["log", "replace-replica", "--id", "0"]);
    output.expect_error(1, "add --old-replica-is-stopped");

    let arguments = ["log", "replace-replica", "--id", "0", "--old-replica-is-stopped"];
    cluster.run_command(&arguments).expect_success();
    cluster.kill(node);
    cluster.start_and_wait().await;
    let position = writer.append(encode_write(page, 3, b"two")).await.unwrap().end;
    assert!(client.get_page(page, position).await.unwrap().is_some());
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
