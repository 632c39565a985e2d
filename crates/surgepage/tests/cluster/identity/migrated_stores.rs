//! A migrated store that nothing but its pages tells from another log's.

use std::fs;
use std::process::Command;

use surgepage_client::PageId;
use surgepage_local_cluster::ClusterLayout;
use surgepage_protocol::ReplicaId;

use super::{REFUSED_CALL_TIMEOUT, SERVERS, append_text, assert_text};
use crate::harness::{TestCluster, wait_until};

#[tokio::test]
async fn migrated_store_is_refused_if_it_differs_from_the_other_copy() {
    let layout = ClusterLayout { log_replica_count: 1, ..ClusterLayout::default() };
    let cluster = TestCluster::start_with(layout, |config| {
        (config.no_archive, config.shard_count) = (true, 16)
    })
    .await;
    let (config, directory) = (cluster.get_config(), cluster.directory.path());
    let (store_path, foreign_path) =
        (directory.join("page-server-0/worker-0"), directory.join("foreign"));
    let write_and_stop = async |text| {
        cluster.start_and_wait().await;
        let position = append_text(&cluster.connect(), text).await;
        cluster.stop(SERVERS[1]).await.unwrap();
        assert_text(&cluster.connect(), position, text).await;
        cluster.stop_all().await.unwrap();
        position
    };
    // Two logs that continue one backup have the same epoch and terms, so no origin differs.
    cluster.stop_all().await.unwrap();
    let paths = Vec::from_iter(config.list_nodes().map(|node| node.data_directory));
    for path in &paths {
        let copy =
            Command::new("cp").arg("-a").arg(path).arg(path.with_extension("backup")).status();
        assert!(copy.unwrap().success());
    }
    write_and_stop(b"B").await;
    fs::rename(&store_path, &foreign_path).unwrap();
    for path in paths {
        fs::remove_dir_all(path).unwrap();
        fs::rename(path.with_extension("backup"), path).unwrap();
    }
    fs::remove_file(surgepage_log_server::get_mark_path(config, ReplicaId(0))).unwrap();
    let position = write_and_stop(b"A").await;

    let marker_path = store_path.with_extension("unverified");
    fs::write(&marker_path, "").unwrap();
    cluster.start_and_wait().await;
    wait_until("the own store is accepted", async || (!marker_path.exists()).then_some(())).await;

    cluster.kill(SERVERS[0]);
    fs::remove_dir_all(&store_path).unwrap();
    fs::rename(foreign_path, &store_path).unwrap();
    fs::write(&marker_path, "").unwrap();
    // The second start has no peer, and remembers the result.
    for _ in 0..2 {
        cluster.start(SERVERS[0]).unwrap();
        let error = wait_until("the server exits", async || cluster.check_processes().err()).await;
        assert!(error.to_string().contains("differs from another copy"), "{error}");
        SERVERS.into_iter().for_each(|node| cluster.kill(node));
    }
    let client = cluster.connect().with_timeout(REFUSED_CALL_TIMEOUT);
    client.get_page(PageId::new(1, 0), position).await.unwrap_err();
    cluster.start(SERVERS[1]).unwrap();
    assert_text(&cluster.connect(), position, b"A").await;
}
