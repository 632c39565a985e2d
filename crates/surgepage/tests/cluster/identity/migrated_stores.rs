//! A migrated store that nothing but its pages tells from another log's.

use std::fs;
use std::path::PathBuf;
use std::process::Command;

use surgepage_client::{PageId, Position};
use surgepage_local_cluster::ClusterLayout;
use surgepage_protocol::ReplicaId;

use super::{REFUSED_CALL_TIMEOUT, REPLICAS, SERVERS, append_text, assert_text};
use crate::harness::{TestCluster, encode_write, wait_until};
use crate::monitoring::fetch_path;

/// A cluster of release 0.1.0 whose page (1, 0) starts with "own". Its page-server-0/worker-0 is
/// from another cluster, whose log has the same length.
const FIXTURE: &str =
    concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cluster/identity/foreign-store.tar.gz");

/// The last of many pages of one shard, which is the only one in which two logs differ.
const DIFFERENT_PAGE_ID: PageId = PageId::new(1, 2000);

fn get_store_path(cluster: &TestCluster) -> PathBuf {
    cluster.directory.path().join("page-server-0/worker-0")
}

/// Returns a stopped cluster and the end of its log. Its directory `foreign` is the store of
/// server 0 from another log.
async fn create_with_foreign_store() -> (TestCluster, Position) {
    let layout = ClusterLayout { log_replica_count: 1, ..ClusterLayout::default() };
    let cluster = TestCluster::start_with(layout, |config| {
        (config.no_archive, config.shard_count) = (true, 1)
    })
    .await;
    let config = cluster.get_config();
    let write_and_stop = async |text| {
        cluster.start_and_wait().await;
        let mut batch = encode_write(DIFFERENT_PAGE_ID, 0, text);
        batch.extend((0..2000).flat_map(|block| encode_write(PageId::new(1, block), 0, b"-")));
        cluster.connect().open_writer().await.unwrap().append(batch).await.unwrap();
        let position = append_text(&cluster.connect(), b"end").await;
        cluster.stop(SERVERS[1]).await.unwrap();
        assert_text(&cluster.connect(), position, b"end").await;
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
    fs::rename(get_store_path(&cluster), cluster.directory.path().join("foreign")).unwrap();
    for path in paths {
        fs::remove_dir_all(path).unwrap();
        fs::rename(path.with_extension("backup"), path).unwrap();
    }
    fs::remove_file(surgepage_log_server::get_mark_path(config, ReplicaId(0))).unwrap();
    let position = write_and_stop(b"A").await;
    (cluster, position)
}

async fn assert_server_is_refused(cluster: &TestCluster, position: Position) {
    cluster.start(SERVERS[0]).unwrap();
    let error = wait_until("the server exits", async || cluster.check_processes().err()).await;
    assert!(error.to_string().contains("differs from another copy"), "{error}");
    SERVERS.into_iter().for_each(|node| cluster.kill(node));
    // The second start remembers the result.
    cluster.start(SERVERS[0]).unwrap();
    let client = cluster.connect().with_timeout(REFUSED_CALL_TIMEOUT);
    client.get_page(PageId::new(1, 0), position).await.unwrap_err();
    wait_until("the server exits again", async || cluster.check_processes().err()).await;
    cluster.kill(SERVERS[0]);
}

async fn check_own_and_foreign_store(is_peer_running: bool) {
    let (mut cluster, position) = create_with_foreign_store().await;
    // Imported pages are in no log, so only the peer can confirm the store.
    cluster.update_config(|config| config.is_imported = Some(is_peer_running)).unwrap();
    let store_path = get_store_path(&cluster);
    let marker_path = store_path.with_extension("unverified");
    fs::write(&marker_path, "").unwrap();
    cluster.start(REPLICAS[0]).unwrap();
    SERVERS[..1 + usize::from(is_peer_running)].iter().for_each(|id| cluster.start(*id).unwrap());
    wait_until("the own store is accepted", async || (!marker_path.exists()).then_some(())).await;

    cluster.kill(SERVERS[0]);
    fs::remove_dir_all(&store_path).unwrap();
    fs::rename(cluster.directory.path().join("foreign"), &store_path).unwrap();
    fs::write(&marker_path, "").unwrap();
    assert_server_is_refused(&cluster, position).await;
    cluster.start(SERVERS[1]).unwrap();
    let page = cluster.connect().get_page(DIFFERENT_PAGE_ID, position).await.unwrap();
    assert_eq!(page.unwrap()[0], b'A');
}

#[tokio::test]
async fn migrated_store_is_refused_if_it_differs_from_the_other_copy() {
    check_own_and_foreign_store(true).await;
}

#[tokio::test]
async fn migrated_store_is_refused_if_it_differs_from_the_log() {
    check_own_and_foreign_store(false).await;
}

#[tokio::test]
async fn server_is_not_ready_until_its_migrated_store_is_confirmed() {
    let mut cluster =
        TestCluster::start_with(ClusterLayout::default(), |config| config.no_archive = true).await;
    append_text(&cluster.connect(), b"own").await;
    for node in SERVERS {
        cluster.stop(node).await.unwrap();
    }
    // Imported pages are in no log, so only the peer can confirm the store.
    cluster.update_config(|config| config.is_imported = Some(true)).unwrap();
    fs::write(get_store_path(&cluster).with_extension("unverified"), "").unwrap();
    let address = &cluster.get_config().page_servers[0].metrics_address;
    for (node, expected_text) in SERVERS.into_iter().zip(["(store_unverified)", "HTTP/1.1 200"]) {
        cluster.start(node).unwrap();
        wait_until(expected_text, async || {
            tokio::net::TcpStream::connect(address.as_ref().unwrap()).await.ok()?;
            fetch_path(address, "/readyz/node").await.contains(expected_text).then_some(())
        })
        .await;
    }
}

#[tokio::test]
async fn upgrade_refuses_the_store_of_another_cluster_while_the_other_copy_is_down() {
    let layout = ClusterLayout { log_replica_count: 1, ..ClusterLayout::default() };
    let cluster = TestCluster::create(layout, |config| {
        config.cluster_id = "3b0c7c52-7d0e-4a57-9d53-6a1f0f5be2c4".parse().unwrap();
        (config.shard_count, config.is_imported) = (64, None);
        let replica = &mut config.log_replicas[0];
        replica.data_directory.set_file_name("log-server-0");
        // The fixture's shard map has these addresses.
        replica.address = "127.60.13.125:31400".to_owned();
        for (port, server) in (31500..).zip(&mut config.page_servers) {
            server.address = format!("127.60.13.125:{port}");
        }
    });
    let _ =
        fs::remove_file(surgepage_log_server::get_mark_path(cluster.get_config(), ReplicaId(0)));
    let mut command = Command::new("tar");
    command.args(["-xzf", FIXTURE, "-C"]).arg(cluster.directory.path());
    assert!(command.status().unwrap().success(), "{command:?} failed");
    cluster.start(REPLICAS[0]).unwrap();
    let position = cluster.connect().get_saved_position().await.unwrap();
    assert_server_is_refused(&cluster, position).await;
    assert!(!cluster.directory.path().join("archive/manifests").exists(), "it took a snapshot");

    // The archive confirms the other server's store.
    cluster.start(SERVERS[1]).unwrap();
    assert_text(&cluster.connect(), position, b"own").await;
}
