//! Log replicas that have moved one at a time, while no other node has restarted.

use std::time::Duration;

use surgepage_client::{ClusterConfig, PageId, Position};
use surgepage_local_cluster::{ClusterLayout, NodeId, PortReservation};
use surgepage_protocol::ReplicaId;
use surgepage_protocol::control::discovery::GetLogView;
use surgepage_protocol::control::log::GetShardMap;

use super::archive_owner::wait_for_owner_check;
use super::replacement::{claim_archive, publish_address, wait_for_stored_address};
use crate::archive::wait_until_archived;
use crate::damage::backup::copy_path;
use crate::harness::{TestCluster, encode_write, wait_until};

const PAGE: PageId = PageId::new(1, 0);

fn configure_cluster(config: &mut ClusterConfig) {
    (config.no_archive, config.shard_count) = (true, 16);
}

async fn append_text(cluster: &TestCluster, text: &[u8]) -> Position {
    let writer = cluster.connect().open_writer().await.unwrap();
    writer.append(encode_write(PAGE, 0, text)).await.unwrap().end
}

/// Moves the replica `id` with its disk, and waits until every node has stored its address.
async fn move_replica(cluster: &mut TestCluster, id: ReplicaId, port: &PortReservation) {
    let node = NodeId::LogReplica(id);
    cluster.kill(node);
    cluster.set_address(node, &port.get_address(), None);
    publish_address(cluster, node);
    cluster.start(node).unwrap();
    wait_for_stored_address(cluster, port).await;
}

#[tokio::test]
async fn copy_at_the_former_addresses_of_moved_replicas_has_its_own_log_and_pages() {
    let ports = [(); 2].map(|()| PortReservation::acquire().unwrap());
    let mut original = TestCluster::start_with(ClusterLayout::default(), configure_cluster).await;
    let former_config = original.get_config().clone();
    for (id, port) in (0..).map(ReplicaId).zip(&ports) {
        move_replica(&mut original, id, port).await;
    }
    let copy = TestCluster::create(ClusterLayout::default(), |config| {
        configure_cluster(config);
        config.cluster_id = former_config.cluster_id;
        for (own, former) in config.log_replicas.iter_mut().zip(&former_config.log_replicas[..2]) {
            own.address.clone_from(&former.address);
        }
    });
    original.kill_all();
    for node in original.list_nodes() {
        let [source, target] = [&original, &copy]
            .map(|cluster| cluster.get_config().find_node(node).unwrap().data_directory);
        copy_path(source, target);
    }
    for cluster in [&original, &copy] {
        cluster.start_and_wait().await;
    }
    for (cluster, text) in [(&original, b"original"), (&copy, b"the copy")] {
        let end = append_text(cluster, text).await;
        assert_eq!(end.0, encode_write(PAGE, 0, text).len() as u64);
        let page = cluster.connect().get_page(PAGE, end).await.unwrap().unwrap();
        assert!(page.starts_with(text));
    }
}

#[tokio::test]
async fn second_announced_move_is_no_relocation() {
    let ports = [(); 2].map(|()| PortReservation::acquire().unwrap());
    let mut cluster = TestCluster::start_with(ClusterLayout::default(), configure_cluster).await;
    move_replica(&mut cluster, ReplicaId(0), &ports[0]).await;
    // A relocated replica would withhold the shard map, since its file lacks a page server.
    cluster.update_config(|config| config.page_servers[1].id.0 = 2).unwrap();
    move_replica(&mut cluster, ReplicaId(1), &ports[1]).await;
    let get_map = async || cluster.connect().call_replica(ReplicaId(1), &GetShardMap {}).await.ok();
    wait_until("the replica gives out the shard map", get_map).await;
}

#[tokio::test]
#[should_panic(expected = "known issue: the page servers keep the replicas' abandoned addresses")]
async fn page_servers_follow_replicas_that_return_to_their_former_addresses() {
    let ports = [(); 3].map(|()| PortReservation::acquire().unwrap());
    let mut cluster = TestCluster::start_with(ClusterLayout::default(), configure_cluster).await;
    let former_config = cluster.get_config().clone();
    for (id, port) in (0..).map(ReplicaId).zip(&ports) {
        move_replica(&mut cluster, id, port).await;
    }
    cluster.kill_all();
    cluster.update_config(|config| *config = former_config).unwrap();
    // A replica would also keep the moves that followed its last start.
    for replica in &cluster.get_config().log_replicas {
        std::fs::remove_file(replica.data_directory.join("replica-addresses.json")).unwrap();
    }
    let nodes = cluster.list_nodes();
    let (replicas, servers) = nodes.split_at(3);
    replicas.iter().for_each(|node| cluster.start(*node).unwrap());
    let end = append_text(&cluster, b"returned").await;

    servers.iter().for_each(|node| cluster.start(*node).unwrap());
    let result = cluster.connect().with_timeout(Duration::from_secs(10)).get_page(PAGE, end).await;
    let page =
        result.expect("known issue: the page servers keep the replicas' abandoned addresses");
    assert!(page.unwrap().starts_with(b"returned"));
}

/// Waits until the replica `id` lists a move to the address of each of `ports`.
async fn wait_for_listed_moves(cluster: &TestCluster, id: ReplicaId, ports: &[PortReservation]) {
    wait_until("the replica lists the moves", async || {
        let view = cluster.connect().call_replica(id, &GetLogView {}).await.ok()?;
        let addresses = Vec::from_iter(view.moved_replicas.into_iter().map(|moved| moved.address));
        ports.iter().all(|port| addresses.contains(&port.get_address())).then_some(())
    })
    .await;
}

/// Moves replicas 0 and 1 in turn to the first ports, and configures the second ports for both. They
/// are stopped, and replica 2 has restarted and lists the first ports. Returns both sets of ports.
async fn prepare_claim_after_earlier_moves() -> (TestCluster, [[PortReservation; 2]; 2]) {
    let [first_ports, second_ports] =
        [(); 2].map(|()| [(); 2].map(|()| PortReservation::acquire().unwrap()));
    let mut cluster =
        TestCluster::start_with(ClusterLayout::default(), super::shorten_intervals).await;
    append_text(&cluster, b"first").await;
    let (id, nodes) = (ReplicaId(2), cluster.list_nodes());
    assert!(wait_for_owner_check(&cluster, id).await);
    for (peer, port) in (0..).map(ReplicaId).zip(&first_ports) {
        move_replica(&mut cluster, peer, port).await;
        assert!(wait_for_owner_check(&cluster, peer).await);
    }
    nodes[..3].iter().for_each(|node| cluster.kill(*node));
    for (node, port) in nodes.iter().zip(&second_ports) {
        cluster.set_address(*node, &port.get_address(), None);
    }
    // The page servers keep running, and list the earlier moves.
    cluster.start(nodes[2]).unwrap();
    wait_for_listed_moves(&cluster, id, &first_ports).await;
    (cluster, [first_ports, second_ports])
}

#[tokio::test]
async fn replica_that_stays_follows_a_claim_after_earlier_moves() {
    let (cluster, [_first_ports, second_ports]) = prepare_claim_after_earlier_moves().await;
    let (id, nodes) = (ReplicaId(2), cluster.list_nodes());
    // The claim is repeated, because it does not wait for every replica.
    cluster.start_all().unwrap();
    wait_until("replica 2 has the claimed addresses", async || {
        cluster.run_command(&[
            "archive",
            "claim",
            "--old-replicas-are-stopped",
            "--accept-loss-after=0",
        ]);
        let view = cluster.connect().call_replica(id, &GetLogView {}).await.ok()?;
        (view.moved_replicas.first()?.address == second_ports[0].get_address()).then_some(())
    })
    .await;
    wait_for_listed_moves(&cluster, id, &second_ports).await;
    wait_until("the replicas serve", async || {
        cluster.run_command(&["ok-to-stop", "log-replica:0"]).exit_code.filter(|code| *code == 0)
    })
    .await;
    cluster.kill(nodes[0]);
    append_text(&cluster, b"second").await;
}

#[tokio::test]
#[should_panic(expected = "known issue: a replica that missed the claim keeps former addresses")]
async fn replica_that_is_down_during_a_claim_follows_it_after_earlier_moves() {
    let (cluster, ports) = prepare_claim_after_earlier_moves().await;
    let (id, nodes) = (ReplicaId(2), cluster.list_nodes());
    // Each entry has the learned address and the configured one.
    let path = cluster.get_config().log_replicas[2].data_directory.join("replica-addresses.json");
    wait_until("replica 2 has stored the earlier moves again", async || {
        let text = std::fs::read_to_string(&path).ok()?;
        ports.iter().flatten().all(|port| text.contains(&port.get_address())).then_some(())
    })
    .await;
    cluster.kill(nodes[2]);
    nodes[..2].iter().for_each(|node| cluster.start(*node).unwrap());
    wait_until("the claim succeeds", async || {
        let output = cluster.run_command(&[
            "archive",
            "claim",
            "--old-replicas-are-stopped",
            "--accept-loss-after=0",
        ]);
        (output.exit_code == Some(0)).then_some(())
    })
    .await;

    cluster.start(nodes[2]).unwrap();
    let get_view = async || cluster.connect().call_replica(id, &GetLogView {}).await.ok();
    wait_until("replica 2 answers", get_view).await;
    tokio::time::timeout(Duration::from_secs(10), wait_for_listed_moves(&cluster, id, &ports[1]))
        .await
        .expect("known issue: a replica that missed the claim keeps former addresses");
}

#[tokio::test]
async fn only_replica_claims_the_archive_after_an_earlier_move() {
    let [first_port, second_port] = [(); 2].map(|()| PortReservation::acquire().unwrap());
    let layout = ClusterLayout { log_replica_count: 1, ..ClusterLayout::default() };
    let mut cluster = TestCluster::start_with(layout, super::shorten_intervals).await;
    let (id, node) = (ReplicaId(0), NodeId::LogReplica(ReplicaId(0)));
    wait_until_archived(&cluster.connect(), append_text(&cluster, b"first").await).await;
    cluster.kill(node);
    cluster.set_address(node, &first_port.get_address(), None);
    publish_address(&cluster, node);
    cluster.start(node).unwrap();
    assert!(wait_for_owner_check(&cluster, id).await);

    // The page servers keep running, and list `first_port`.
    cluster.kill(node);
    cluster.set_address(node, &second_port.get_address(), None);
    claim_archive(&cluster).await;
    let end = append_text(&cluster, b"claimed").await;
    let page = cluster.connect().get_page(PAGE, end).await.unwrap().unwrap();
    assert!(page.starts_with(b"claimed"));
}
