//! Copies of a cluster that run beside their original.

use std::time::Duration;

use surgepage_client::{PageId, Position};
use surgepage_local_cluster::ClusterLayout;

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
    let layout = ClusterLayout::default;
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

#[tokio::test]
#[should_panic(expected = "known issue: the copy names its original's page servers")]
async fn copy_from_an_earlier_release_with_new_server_ids_gives_out_no_shard_map() {
    let (_original, mut copy) = create_copy(true).await;
    for replica in &copy.get_config().log_replicas {
        std::fs::remove_file(replica.data_directory.join("location.toml")).unwrap();
    }
    copy.update_config(|config| config.page_servers.iter_mut().for_each(|server| server.id.0 += 2))
        .unwrap();
    copy.list_nodes()[..3].iter().for_each(|node| copy.start(*node).unwrap());
    let result = copy.connect().get_shard_map().await;
    assert!(result.is_err(), "known issue: the copy names its original's page servers");
}
