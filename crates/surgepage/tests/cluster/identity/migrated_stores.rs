//! A migrated store that nothing but its pages tells from another log's.

use std::fs;
use std::path::PathBuf;
use std::process::Command;

use surgepage_client::{PAGE_SIZE, PageId, Position};
use surgepage_local_cluster::{ClusterLayout, NodeId};
use surgepage_postgres::encode_import_record;
use surgepage_protocol::control::archive::ChangeServers;
use surgepage_protocol::control::log::GetReplicaStatus;
use surgepage_protocol::control::node::{InjectFault, InjectedFault};
use surgepage_protocol::control::page_server::GetServerStatus;
use surgepage_protocol::frame::FrameKind;
use surgepage_protocol::lineage::ANY_EPOCH;
use surgepage_protocol::message::GetPages;
use surgepage_protocol::{ReplicaId, ServerId, WorkerId};
use surgepage_transport::{Connector, Endpoint};

use super::{REFUSED_CALL_TIMEOUT, REPLICAS, SERVERS, append_text, assert_text};
use crate::harness::{TIMEOUT, TestCluster, encode_write, wait_until};
use crate::monitoring::fetch_path;

/// A cluster of release 0.1.0 whose page (1, 0) starts with "own". Its page-server-0/worker-0 is
/// from another cluster, whose log has the same length.
const FIXTURE: &str =
    concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cluster/identity/foreign-store.tar.gz");

/// The last of many pages of one shard, which is the only one in which two logs differ.
const DIFFERENT_PAGE_ID: PageId = PageId::new(1, 2000);

const WORKER: WorkerId = WorkerId { server: ServerId(0), index: 0 };

/// Returns a record of `record_format` after which the page starts with `text`.
fn encode_text(record_format: &str, page_id: PageId, text: &[u8]) -> Vec<u8> {
    if record_format == "native" {
        return encode_write(page_id, 0, text);
    }
    let (mut record, mut page) = (Vec::new(), [0; PAGE_SIZE]);
    page[..text.len()].copy_from_slice(text);
    encode_import_record(&mut record, page_id, &page);
    record
}

fn get_store_path(cluster: &TestCluster) -> PathBuf {
    cluster.directory.path().join("page-server-0/worker-0")
}

/// Returns a stopped cluster and the end of its log. Its directory `foreign` is the store of
/// server 0 from another log.
async fn create_with_foreign_store(record_format: &str) -> (TestCluster, Position) {
    let layout = ClusterLayout { log_replica_count: 1, ..ClusterLayout::default() };
    let cluster = TestCluster::start_with(layout, |config| {
        (config.no_archive, config.shard_count) = (true, 1);
        config.record_format = record_format.to_owned();
    })
    .await;
    let config = cluster.get_config();
    let write_and_stop = async |text| {
        cluster.start_and_wait().await;
        let mut batch = encode_text(record_format, DIFFERENT_PAGE_ID, text);
        batch.extend(
            (0..2000).flat_map(|block| encode_text(record_format, PageId::new(1, block), b"-")),
        );
        let writer = cluster.connect().open_writer().await.unwrap();
        writer.append(batch).await.unwrap();
        let batch = encode_text(record_format, PageId::new(1, 0), b"end");
        let position = writer.append(batch).await.unwrap().end;
        // A dropped writer repeats its close in the background, and both logs use one session id.
        writer.close().await.unwrap();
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
    // Without its mark, the replica would continue the backup in a random term.
    let mark_path = surgepage_log_server::get_mark_path(config, ReplicaId(0));
    let mark = fs::read(&mark_path).unwrap();
    write_and_stop(b"B").await;
    fs::rename(get_store_path(&cluster), cluster.directory.path().join("foreign")).unwrap();
    for path in paths {
        fs::remove_dir_all(path).unwrap();
        fs::rename(path.with_extension("backup"), path).unwrap();
    }
    fs::write(mark_path, mark).unwrap();
    let position = write_and_stop(b"A").await;
    (cluster, position)
}

/// Gives the stopped server 0 the directory `foreign` as an unconfirmed store.
fn install_foreign_store(cluster: &TestCluster) {
    let store_path = get_store_path(cluster);
    fs::remove_dir_all(&store_path).unwrap();
    fs::rename(cluster.directory.path().join("foreign"), &store_path).unwrap();
    fs::write(store_path.with_extension("unverified"), "").unwrap();
}

/// Asks server 0 for a page as a client. Returns the kind of the reply, if there is one.
async fn request_page(cluster: &TestCluster, position: Position) -> Option<FrameKind> {
    let config = cluster.get_config();
    let (connector, address) = (Connector::new(config).unwrap(), &config.page_servers[0].address);
    let mut connection = connector.connect(address, Endpoint::Worker(WORKER)).await.ok()?;
    let (page_ids, wait_timeout) = (&[PageId::new(1, 0).to_bytes()], REFUSED_CALL_TIMEOUT);
    let request = GetPages { position, epoch: ANY_EPOCH, wait_timeout, page_ids };
    connection.sender.send(|output| request.encode_as(FrameKind::GetPages, output, 0));
    Some(connection.reader.read_frame().await.ok()?.kind)
}

async fn assert_server_is_refused(cluster: &TestCluster, position: Position) {
    // The second start has no peer, and remembers the result.
    for _ in 0..2 {
        let log_bytes = cluster.read_log(SERVERS[0]).len();
        cluster.start(SERVERS[0]).unwrap();
        wait_until("the server exits", async || {
            assert_ne!(request_page(cluster, position).await, Some(FrameKind::Page));
            cluster.check_processes().err()
        })
        .await;
        let log = cluster.read_log(SERVERS[0]).split_off(log_bytes);
        assert!(log.contains("differs from another copy"), "{log}");
        let servers = cluster.get_config().page_servers.iter();
        servers.for_each(|server| cluster.kill(NodeId::PageServer(server.id)));
    }
    let client = cluster.connect().with_timeout(REFUSED_CALL_TIMEOUT);
    client.get_page(PageId::new(1, 0), position).await.unwrap_err();
}

async fn check_own_and_foreign_store(record_format: &str, is_peer_running: bool) {
    let (mut cluster, position) = create_with_foreign_store(record_format).await;
    // Imported pages are in no log, so only the peer can confirm the store.
    cluster.update_config(|config| config.is_imported = Some(is_peer_running)).unwrap();
    let marker_path = get_store_path(&cluster).with_extension("unverified");
    fs::write(&marker_path, "").unwrap();
    cluster.start(REPLICAS[0]).unwrap();
    SERVERS[..1 + usize::from(is_peer_running)].iter().for_each(|id| cluster.start(*id).unwrap());
    wait_until("the own store is accepted", async || (!marker_path.exists()).then_some(())).await;

    cluster.kill(SERVERS[0]);
    install_foreign_store(&cluster);
    assert_server_is_refused(&cluster, position).await;
    cluster.start(SERVERS[1]).unwrap();
    let page = cluster.connect().get_page(DIFFERENT_PAGE_ID, position).await.unwrap();
    assert_eq!(page.unwrap()[0], b'A');
}

#[tokio::test]
async fn migrated_store_is_refused_if_it_differs_from_the_other_copy() {
    check_own_and_foreign_store("native", true).await;
}

#[tokio::test]
async fn migrated_store_is_refused_if_it_differs_from_the_log() {
    check_own_and_foreign_store("native", false).await;
}

#[tokio::test]
async fn migrated_postgres_store_is_refused_if_one_page_differs() {
    check_own_and_foreign_store("postgres", true).await;
}

/// Waits until `node` is refused the copy of a shard, and fails if it loads one instead.
async fn wait_for_refused_copy(cluster: &TestCluster, node: NodeId) {
    wait_until("the copy is refused", async || {
        let log = cluster.read_log(node);
        let last_run = log.rsplit("opened the store").next().unwrap();
        assert!(!last_run.contains("loaded shards"), "{last_run}");
        last_run.contains("has an unconfirmed store").then_some(())
    })
    .await
}

#[tokio::test]
async fn empty_server_copies_a_migrated_store_only_after_its_confirmation() {
    let (mut cluster, position) = create_with_foreign_store("native").await;
    cluster.update_config(|config| config.is_imported = Some(true)).unwrap();
    let marker_path = get_store_path(&cluster).with_extension("unverified");
    fs::write(&marker_path, "").unwrap();
    cluster.wipe(SERVERS[1]).unwrap();
    [REPLICAS[0], SERVERS[0], SERVERS[1]].into_iter().for_each(|id| cluster.start(id).unwrap());
    wait_for_refused_copy(&cluster, SERVERS[1]).await;
    let status = cluster.connect().call_worker(WORKER, &GetServerStatus {}).await.unwrap();
    assert!(!status.workers[0].is_serving);

    fs::remove_file(&marker_path).expect("the marker stays");
    cluster.start_and_wait().await;
    cluster.kill(SERVERS[0]);
    assert_text(&cluster.connect(), position, b"end").await;
}

/// Returns a cluster in which server 0 has the foreign store, and is the stopped target of a move.
/// Of the shard's copies, only server 2 runs.
async fn start_move_to_foreign_store() -> (TestCluster, Position) {
    let (mut cluster, position) = create_with_foreign_store("native").await;
    cluster.update_config(|config| config.is_imported = Some(true)).unwrap();
    let source = NodeId::PageServer(cluster.add_page_server(&ClusterLayout::default()).unwrap());
    cluster.start_all().unwrap();
    cluster.run_command(&["servers", "add", "2"]).expect_success();
    cluster.run_command(&["servers", "drain", "0"]).expect_success();

    // A move to server 0 stays unfinished, since one source is down and the other unconfirmed.
    cluster.stop(SERVERS[1]).await.unwrap();
    cluster.stop(source).await.unwrap();
    let marker_path = cluster.directory.path().join("page-server-2/worker-0.unverified");
    fs::write(&marker_path, "").unwrap();
    cluster.start(source).unwrap();
    cluster.run_command(&["servers", "add", "0"]).expect_success();
    let client = cluster.connect();
    client.call_leader(&ChangeServers::Drain(ServerId(1))).await.unwrap();
    wait_until("server 0 is the target of a move", async || {
        (client.get_shard_map().await.ok()?.shards[0].loading == [WORKER]).then_some(())
    })
    .await;
    cluster.kill(SERVERS[0]);
    fs::remove_file(&marker_path).unwrap();

    install_foreign_store(&cluster);
    (cluster, position)
}

#[tokio::test]
async fn migrated_store_is_compared_although_the_map_does_not_let_it_serve_yet() {
    let (cluster, position) = start_move_to_foreign_store().await;
    assert_server_is_refused(&cluster, position).await;
}

#[tokio::test]
async fn unconfirmed_store_does_not_complete_a_move() {
    let (cluster, _) = start_move_to_foreign_store().await;
    cluster.kill(NodeId::PageServer(ServerId(2)));
    cluster.start(SERVERS[0]).unwrap();
    let client = cluster.connect();
    let placement = wait_until("only server 0 reports", async || {
        let placement = client.call_leader(&GetReplicaStatus {}).await.ok()?.placement?;
        (placement.silent_servers == [1, 2].map(ServerId)).then_some(placement)
    })
    .await;
    assert_eq!(client.get_shard_map().await.unwrap().shards[0].loading, [WORKER]);
    assert_eq!(placement.unavailable_shard_count, 1);
}

#[tokio::test]
async fn page_that_is_damaged_on_the_peer_leaves_a_migrated_store_unconfirmed() {
    let (mut cluster, position) = create_with_foreign_store("native").await;
    // Imported pages are in no log, so the peer cannot repair its page.
    cluster.update_config(|config| config.is_imported = Some(true)).unwrap();
    cluster.update_config(|config| config.policy = "idle".to_owned()).unwrap();
    cluster.start_and_wait().await;
    let (client, peer) = (cluster.connect(), WorkerId { server: ServerId(1), index: 0 });
    wait_until("the peer has an image of every page", async || {
        let status = client.call_worker(peer, &GetServerStatus {}).await.ok()?;
        (status.workers[0].applied == position).then_some(())
    })
    .await;
    for node in SERVERS {
        cluster.stop(node).await.unwrap();
    }
    let path = cluster.directory.path().join("page-server-1/worker-0/images");
    let mut images = fs::read(&path).unwrap();
    images.chunks_mut(PAGE_SIZE).find(|image| image.starts_with(b"A\0\0\0")).unwrap()[1] = 1;
    fs::write(path, images).unwrap();
    install_foreign_store(&cluster);
    cluster.start_all().unwrap();
    let marker_path = get_store_path(&cluster).with_extension("unverified");
    wait_until("the comparison stops at the damaged page", async || {
        assert!(marker_path.exists(), "the foreign store is confirmed");
        cluster.read_log(SERVERS[0]).contains("a damaged or unreadable page leaves").then_some(())
    })
    .await;

    cluster.kill(SERVERS[0]);
    cluster.update_config(|config| config.is_imported = Some(false)).unwrap();
    assert_server_is_refused(&cluster, position).await;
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
async fn comparison_of_a_migrated_store_does_not_wait_for_a_commit_for_each_shard() {
    const SHARD_COUNT: u32 = 256;
    let layout = ClusterLayout { log_replica_count: 1, ..ClusterLayout::default() };
    let mut cluster = TestCluster::start_with(layout, |config| {
        (config.no_archive, config.shard_count) = (true, SHARD_COUNT)
    })
    .await;
    let client = cluster.connect();
    append_text(&client, b"own").await;
    cluster.stop(SERVERS[0]).await.unwrap();
    // Imported pages are in no log, so only the peer can confirm the store.
    cluster.update_config(|config| config.is_imported = Some(true)).unwrap();
    let marker_path = get_store_path(&cluster).with_extension("unverified");
    fs::write(&marker_path, "").unwrap();
    // A commit for each shard would take twice the timeout.
    let delay_micros = (2 * TIMEOUT / SHARD_COUNT).as_micros() as u64;
    let fault = InjectedFault::SlowDisk { delay_micros };
    client
        .call_replica(ReplicaId(0), &InjectFault { fault, duration: 10 * TIMEOUT })
        .await
        .unwrap();
    cluster.start(SERVERS[0]).unwrap();
    wait_until("the store is confirmed", async || (!marker_path.exists()).then_some(())).await;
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
