//! Log replicas that have moved one at a time, while no other node has restarted.

use std::time::Duration;

use surgepage_client::{ClusterConfig, PageId, Position};
use surgepage_local_cluster::{ClusterLayout, NodeId, PortReservation};
use surgepage_protocol::ReplicaId;
use surgepage_protocol::control::log::GetShardMap;

use super::replacement::{publish_address, wait_for_stored_address};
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
