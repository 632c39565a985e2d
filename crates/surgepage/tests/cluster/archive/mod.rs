//! Trimming behind the archive, rebuilding from it, outages, and import, export and restore.

mod branches;
mod commands;
mod generations;
mod late_segments;
mod old_positions;
mod outages;
mod ownership;
mod s3_access;
mod unverified_snapshots;

use std::fs;
use std::time::Duration;

use bytesize::ByteSize;
use surgepage_archive::{Archive, compute_chunk_bytes};
use surgepage_client::{Client, ClusterConfig, Position};
use surgepage_local_cluster::{ClusterLayout, NodeId};
use surgepage_protocol::ServerId;
use surgepage_protocol::control::log::ReplicaStatus;

use crate::harness::{TIMEOUT, TestCluster, wait_for_log_space_pushback, wait_until};
use crate::page_history::PageHistory;

const PAGE_SERVERS: [NodeId; 2] =
    [NodeId::PageServer(ServerId(0)), NodeId::PageServer(ServerId(1))];

fn shorten_intervals(config: &mut ClusterConfig) {
    config.shard_count = 64;
    config.history = Duration::from_secs(2);
    let archive = config.archive.as_mut().unwrap();
    archive.upload_interval = Duration::from_millis(100);
    archive.min_snapshot_distance = ByteSize::mb(1);
}

async fn list_replicas(client: &Client) -> Vec<ReplicaStatus> {
    client
        .get_cluster_status()
        .await
        .log_replicas
        .into_iter()
        .filter_map(|node| node.status)
        .collect()
}

async fn wait_for_replicas(
    client: &Client,
    condition: &str,
    predicate: impl Fn(&ReplicaStatus) -> bool,
) {
    wait_until(condition, async || {
        let replicas = list_replicas(client).await;
        (!replicas.is_empty() && replicas.iter().all(&predicate)).then_some(())
    })
    .await
}

pub async fn wait_until_archived(client: &Client, position: Position) {
    let is_archived =
        |replica: &ReplicaStatus| replica.archive.as_ref().unwrap().archived >= position;
    wait_for_replicas(client, "the log is archived", is_archived).await
}

/// Returns the cause of the problem `kind`, once a node reports it.
pub async fn wait_for_problem(client: &Client, kind: &str) -> String {
    wait_until(&format!("a node reports {kind}"), async || {
        let mut problems = client.get_cluster_status().await.problems.into_iter();
        problems.find(|entry| entry.problem.kind == kind).map(|entry| entry.problem.cause)
    })
    .await
}

/// Starts a cluster, and waits until `byte_count` bytes of records are archived.
async fn start_with_history(byte_count: u64) -> (TestCluster, PageHistory) {
    let cluster = TestCluster::start_with(ClusterLayout::default(), shorten_intervals).await;
    let (client, mut history) = (cluster.connect(), PageHistory::new());
    history.append_records(&client.open_writer().await.unwrap(), byte_count).await;
    wait_until_archived(&client, history.end).await;
    (cluster, history)
}

/// Restores the end of `history` from the archive of `source`, and compares every page.
async fn assert_restore_matches(source: &TestCluster, history: &PageHistory) {
    let layout = ClusterLayout { log_replica_count: 1, page_server_count: 1, ..Default::default() };
    let restored = TestCluster::create(layout, shorten_intervals);
    let (position, target) = (history.end.to_string(), restored.get_config_path());
    let arguments = ["restore", "--position", &position, "--target", target.to_str().unwrap()];
    source.run_command(&arguments).expect_success();
    restored.start_and_wait().await;
    history.assert_pages_match(&restored.connect(), history.end).await;
}

#[tokio::test]
async fn every_page_server_is_rebuilt_from_snapshots_and_log() {
    let cluster = TestCluster::start_with(ClusterLayout::default(), |config| {
        shorten_intervals(config);
        config.archive.as_mut().unwrap().retention = Duration::from_secs(1);
    })
    .await;
    let (client, mut history) = (cluster.connect(), PageHistory::new());
    let writer = client.open_writer().await.unwrap();
    history.append_records(&writer, 70 << 20).await;
    wait_for_replicas(&client, "the log is trimmed", |replica| replica.trimmed > Position(0)).await;
    let archive = Archive::open(cluster.get_config()).await.unwrap();
    wait_until("only snapshots hold the oldest records", async || {
        archive.check_archived(Position(0)).await.err()
    })
    .await;
    let leased_position = history.end;
    client.acquire_lease(leased_position, 10 * TIMEOUT).await.unwrap();
    history.append_records(&writer, 1 << 20).await;

    PAGE_SERVERS.iter().for_each(|node| cluster.wipe(*node).unwrap());
    cluster.start_and_wait().await;
    for node in PAGE_SERVERS {
        cluster.kill(node);
        history.assert_pages_match(&client, history.end).await;
        history.assert_pages_match(&client, leased_position).await;
        cluster.start_and_wait().await;
    }
}

#[tokio::test]
async fn outage_costs_log_space_and_then_pushback() {
    let layout = ClusterLayout { log_replica_count: 1, page_server_count: 1, ..Default::default() };
    let cluster = TestCluster::start_with(layout, |config| {
        shorten_intervals(config);
        config.max_log_size = Some(ByteSize::mib(192));
    })
    .await;
    let (client, mut history) = (cluster.connect(), PageHistory::new());
    let writer = client.open_writer().await.unwrap();
    history.append_records(&writer, 1 << 20).await;
    let leased_position = history.end;
    client.acquire_lease(leased_position, 10 * TIMEOUT).await.unwrap();
    wait_until_archived(&client, history.end).await;
    let [archive_path, moved_path] =
        ["archive", "moved"].map(|name| cluster.directory.path().join(name));
    fs::rename(&archive_path, &moved_path).unwrap();

    let end_outage = async {
        wait_for_replicas(&client, "status shows the time left", |replica| {
            let archive = replica.archive.as_ref().unwrap();
            archive.error.is_some() && archive.seconds_until_log_full.is_some()
        })
        .await;
        let replica = wait_for_log_space_pushback(&client).await;
        assert!(replica.trimmed <= leased_position && replica.saved > Position(64 << 20));
        fs::rename(&moved_path, &archive_path).unwrap();
    };
    tokio::join!(history.append_records(&writer, 200 << 20), end_outage);
    wait_until_archived(&client, history.end).await;
    wait_for_replicas(&client, "the log is trimmed", |replica| replica.trimmed > leased_position)
        .await;

    // The rebuild starts at the lease, so its subscription is served from the archive.
    cluster.wipe(PAGE_SERVERS[0]).unwrap();
    cluster.start_and_wait().await;
    history.assert_pages_match(&client, leased_position).await;
    history.assert_pages_match(&client, history.end).await;
}

#[tokio::test]
async fn another_replica_uploads_when_any_one_is_down() {
    let cluster = TestCluster::start_with(ClusterLayout::default(), shorten_intervals).await;
    let (client, mut history) = (cluster.connect(), PageHistory::new());
    let writer = client.open_writer().await.unwrap();
    for node in cluster.list_nodes().into_iter().take(3) {
        cluster.kill(node);
        history.append_records(&writer, 100_000).await;
        wait_until_archived(&client, history.end).await;
        cluster.start_and_wait().await;
    }
}

#[tokio::test]
async fn pages_survive_export_import_and_restore() {
    let source = TestCluster::start_with(ClusterLayout::default(), shorten_intervals).await;
    let writer = source.connect().open_writer().await.unwrap();
    let mut history = PageHistory::new();
    history.append_records(&writer, 2_500_000).await;
    let (middle, middle_text) = (history.end, &history.end.to_string());
    history.append_records(&writer, (4 << 20) - 2_500_000).await;
    let export_directory = source.directory.path().join("export");
    let export_directory = export_directory.to_str().unwrap();
    (source.run_command(&["export", "--output", export_directory, "--position", "9999999"]))
        .expect_error(1, "past the end of the log");
    let summary =
        source.run_command(&["export", "--output", export_directory, "--json"]).expect_json();
    assert_eq!(summary["position"], history.end.0);
    source.run_command(&["import", export_directory]).expect_error(1, "--online");
    source.kill_all();

    let imported = TestCluster::create(ClusterLayout::default(), |_| {});
    imported.run_command(&["import", export_directory]).expect_success();
    imported.start_and_wait().await;
    history.assert_copy_matches(&imported.connect(), Position(0), history.end).await;
    let mut moved = ClusterConfig::load(&imported.get_config_path()).unwrap();
    moved.archive.as_mut().unwrap().url += "-moved";
    let error = Archive::open_or_create(&moved).await.err().unwrap();
    assert!(error.to_string().contains("there is no archive at"), "{error}");
    drop(imported);

    let restored = TestCluster::create(ClusterLayout::default(), shorten_intervals);
    let target = restored.get_config_path();
    let arguments = ["restore", "--position", middle_text, "--target", target.to_str().unwrap()];
    source.run_command(&arguments).expect_success();
    restored.start_and_wait().await;
    let client = restored.connect();
    assert_eq!(client.get_saved_position().await.unwrap(), middle);
    history.assert_pages_match(&client, middle).await;

    restored.run_command(&["import", export_directory, "--online"]).expect_success();
    let saved = client.get_saved_position().await.unwrap();
    history.assert_copy_matches(&client, saved, history.end).await;
}

#[tokio::test]
async fn lost_archive_is_replaced_online() {
    let cluster = TestCluster::start_with(ClusterLayout::default(), |config| {
        shorten_intervals(config);
        // The new archive then needs snapshots, although it starts with the log.
        config.is_imported = None;
    })
    .await;
    let (client, mut history) = (cluster.connect(), PageHistory::new());
    let writer = client.open_writer().await.unwrap();
    history.append_records(&writer, 200_000).await;
    wait_until_archived(&client, history.end).await;
    let find_position = |time| cluster.run_command(&["archive", "position", time]);
    assert_eq!(find_position("2999-01-01T00:00:00Z").expect_json(), history.end.0);
    find_position("2001-01-01T00:00:00Z").expect_error(1, "no log from before");
    let get_oldest =
        || cluster.run_command(&["archive", "range", "--json"]).expect_json()["oldest"].as_u64();
    assert_eq!(get_oldest(), Some(0));
    cluster.run_command(&["archive", "create"]).expect_error(1, "already");

    fs::remove_dir_all(cluster.directory.path().join("archive")).unwrap();
    history.append_records(&writer, 200_000).await;
    cluster.run_command(&["archive", "create"]).expect_success();
    history.append_records(&writer, 200_000).await;
    assert_eq!(get_oldest(), None);
    for node in PAGE_SERVERS {
        cluster.stop(node).await.unwrap();
        cluster.start_and_wait().await;
    }
    wait_until("every shard has a snapshot", async || get_oldest()).await;
    history.append_records(&writer, 200_000).await;
    PAGE_SERVERS.iter().for_each(|node| cluster.wipe(*node).unwrap());
    cluster.start_and_wait().await;
    history.assert_pages_match(&client, history.end).await;
}

#[tokio::test]
async fn large_cluster_is_rebuilt_from_its_shard_log_alone() {
    let layout = ClusterLayout {
        log_replica_count: 1,
        page_server_count: 4,
        workers_per_server: 16,
        memory_limit: ByteSize::gib(1),
    };
    let cluster = TestCluster::start_with(layout, |config| {
        shorten_intervals(config);
        config.archive.as_mut().unwrap().min_snapshot_distance = ByteSize::gb(1);
    })
    .await;
    let (client, mut history) = (cluster.connect(), PageHistory::new());
    let writer = client.open_writer().await.unwrap();
    for _ in 0..10 {
        history.append_records(&writer, compute_chunk_bytes(64) / 2).await;
        wait_until_archived(&client, history.end).await;
    }
    let list_objects = |directory| {
        let entries = fs::read_dir(cluster.directory.path().join("archive").join(directory));
        entries.into_iter().flatten().map(|entry| entry.unwrap().path())
    };
    wait_for_replicas(&client, "five chunks are sorted and before the horizon", |replica| {
        replica.horizon == history.end && list_objects("shard-log/indexes").count() == 5
    })
    .await;
    fs::write(list_objects("log/000000000").min().unwrap(), []).unwrap();
    cluster.list_nodes()[1..].iter().for_each(|node| cluster.wipe(*node).unwrap());
    cluster.start_and_wait().await;
    history.assert_pages_match(&client, history.end).await;
}
