//! Copies of a cluster that run beside their original.

use std::time::Duration;

use surgepage_client::{PageId, Position};
use surgepage_local_cluster::ClusterLayout;
use surgepage_protocol::control::log::{GetReplicaStatus, GetShardMap};

use super::ownership::{copy_data_directories, remove_marks};
use super::wait_for_replicas;
use crate::harness::{TestCluster, encode_write, wait_until};

const PAGE: PageId = PageId::new(1, 0);

async fn append_text(cluster: &TestCluster, text: &[u8]) -> Position {
    let writer = cluster.connect().open_writer().await.unwrap();
    writer.append(encode_write(PAGE, 0, text)).await.unwrap().end
}

/// Returns a running cluster, and a stopped copy with other addresses and another archive.
async fn create_copy(no_archive: bool) -> (TestCluster, TestCluster) {
    create_copy_with_replica_count(no_archive, 3).await
}

async fn create_copy_with_replica_count(
    no_archive: bool,
    log_replica_count: u32,
) -> (TestCluster, TestCluster) {
    let layout = || ClusterLayout { log_replica_count, ..ClusterLayout::default() };
    let original = TestCluster::start_with(layout(), |config| config.no_archive = no_archive).await;
    append_text(&original, b"in both.").await;
    let copy = TestCluster::create(layout(), |config| {
        (config.cluster_id, config.no_archive) = (original.get_config().cluster_id, no_archive);
    });
    copy_data_directories(&original, &copy);
    original.start_and_wait().await;
    remove_marks(&original);
    (original, copy)
}

#[tokio::test]
async fn copy_reads_its_own_pages() {
    for (no_archive, is_from_earlier_release) in [(false, false), (true, false), (true, true)] {
        let (original, copy) = create_copy(no_archive).await;
        for replica in copy.get_config().log_replicas.iter().filter(|_| is_from_earlier_release) {
            std::fs::remove_file(replica.data_directory.join("location.toml")).unwrap();
        }
        copy.start_all().unwrap();
        if !no_archive {
            wait_until("the copy has an archive", async || {
                (copy.run_command(&["archive", "create"]).exit_code == Some(0)).then_some(())
            })
            .await;
        }
        for (cluster, text) in [(&original, b"original"), (&copy, b"the copy")] {
            let end = append_text(cluster, text).await;
            let page = cluster.connect().get_page(PAGE, end).await.unwrap().unwrap();
            assert_eq!(page[..8].escape_ascii().to_string(), text.escape_ascii().to_string());
        }
        copy.start_and_wait().await;
    }
}

#[tokio::test]
async fn copy_gives_out_no_shard_map_with_a_server_that_its_configuration_lacks() {
    check_copy_with_incomplete_configuration(false).await;
}

#[tokio::test]
async fn copy_from_an_earlier_release_is_still_relocated_after_a_restart() {
    check_copy_with_incomplete_configuration(true).await;
}

async fn check_copy_with_incomplete_configuration(is_from_earlier_release: bool) {
    let (_original, mut copy) = create_copy(true).await;
    let config = copy.get_config().clone();
    for replica in config.log_replicas.iter().filter(|_| is_from_earlier_release) {
        std::fs::remove_file(replica.data_directory.join("location.toml")).unwrap();
    }
    let mut other_server = config.page_servers[1].clone();
    other_server.id.0 = 2;
    copy.update_config(|config| config.page_servers[1] = other_server).unwrap();
    copy.list_nodes()[..3].iter().for_each(|node| copy.start(*node).unwrap());
    let client = copy.connect();
    wait_for_replicas(&client, "every replica names the page server", |replica| {
        !replica.is_recovering
            && replica.problems.iter().any(|problem| problem.cause.contains("page server 1 at"))
    })
    .await;
    client.with_timeout(Duration::from_secs(1)).get_shard_map().await.unwrap_err();

    copy.kill_all();
    copy.update_config(|edited| *edited = config).unwrap();
    copy.start_all().unwrap();
    let map = copy.connect().get_shard_map().await.unwrap();
    assert_eq!(map.servers[1].address, copy.get_config().page_servers[1].address);
    copy.start_and_wait().await;
}

/// Starts the replicas, and waits until each withholds the shard map.
async fn assert_map_withheld(copy: &TestCluster) {
    let replica_count = copy.get_config().log_replicas.len();
    copy.list_nodes()[..replica_count].iter().for_each(|node| copy.start(*node).unwrap());
    let client = copy.connect();
    for replica in &copy.get_config().log_replicas {
        wait_until("the replica reports an unconfirmed shard map", async || {
            let status = client.call_replica(replica.id, &GetReplicaStatus {}).await.ok()?;
            let mut kinds = status.problems.iter().map(|problem| &problem.kind);
            (!status.is_recovering && kinds.any(|kind| kind == "shard_map_unconfirmed"))
                .then_some(())
        })
        .await;
        client.call_replica(replica.id, &GetShardMap {}).await.unwrap_err();
    }
}

fn change_server_ids(cluster: &mut TestCluster) {
    cluster
        .update_config(|config| config.page_servers.iter_mut().for_each(|server| server.id.0 += 2))
        .unwrap();
}

#[tokio::test]
async fn copy_from_an_earlier_release_with_new_server_ids_gives_out_no_shard_map() {
    let (_original, mut copy) = create_copy(true).await;
    let config = copy.get_config().clone();
    for replica in &config.log_replicas {
        std::fs::remove_file(replica.data_directory.join("location.toml")).unwrap();
    }
    change_server_ids(&mut copy);
    for _ in 0..2 {
        assert_map_withheld(&copy).await;
        copy.kill_all();
    }
    copy.update_config(|edited| *edited = config).unwrap();
    copy.start_all().unwrap();
    let map = copy.connect().get_shard_map().await.unwrap();
    assert_eq!(map.servers[1].address, copy.get_config().page_servers[1].address);
}

#[tokio::test]
async fn empty_replica_of_a_copy_gives_out_no_shard_map() {
    let (_original, mut copy) = create_copy(true).await;
    change_server_ids(&mut copy);
    // Without their marks, all three disks are needed for the first election.
    assert_map_withheld(&copy).await;
    copy.wipe(copy.list_nodes()[2]).unwrap();
    assert_map_withheld(&copy).await;
}

#[tokio::test]
async fn two_empty_replicas_of_a_copy_do_not_confirm_each_others_shard_map() {
    let (_original, mut copy) = create_copy_with_replica_count(true, 5).await;
    change_server_ids(&mut copy);
    assert_map_withheld(&copy).await;
    copy.list_nodes()[3..5].iter().for_each(|node| copy.wipe(*node).unwrap());
    assert_map_withheld(&copy).await;
}

#[tokio::test]
async fn peers_confirm_the_shard_map_of_a_replica_with_an_outdated_configuration() {
    let mut cluster =
        TestCluster::start_with(ClusterLayout::default(), |config| config.no_archive = true).await;
    let (replicas, nodes) = (cluster.get_config().log_replicas.clone(), cluster.list_nodes());
    change_server_ids(&mut cluster);
    cluster.wipe(nodes[0]).unwrap();
    for (replica, node) in replicas.iter().zip(nodes) {
        cluster.kill(node);
        // The others are upgraded from an earlier release. The first has no such file either.
        let _ = std::fs::remove_file(replica.data_directory.join("location.toml"));
        cluster.start(node).unwrap();
        wait_until("the replica gives out the shard map", async || {
            cluster.connect().call_replica(replica.id, &GetShardMap {}).await.ok()
        })
        .await;
    }
}
