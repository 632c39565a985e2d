//! Snapshots of 0.1.0 and 0.1.1, which may lack pages.

use std::path::PathBuf;

use surgepage_archive::SnapshotWriter;
use surgepage_format::compute_checksum;
use surgepage_protocol::control::log::GetReplicaStatus;
use surgepage_protocol::shard::ShardId;

use super::*;

fn list_objects(cluster: &TestCluster, directory: &str) -> Vec<PathBuf> {
    let entries = fs::read_dir(cluster.directory.path().join("archive").join(directory));
    entries.unwrap().map(|entry| entry.unwrap().path()).collect()
}

/// Starts a cluster whose only snapshot is at the end of the log, is unverified and has no page.
async fn start_with_incomplete_snapshot() -> (TestCluster, PageHistory) {
    let layout = ClusterLayout { log_replica_count: 1, page_server_count: 1, ..Default::default() };
    let cluster = TestCluster::start_with(layout, shorten_intervals).await;
    let (client, mut history) = (cluster.connect(), PageHistory::new());
    let writer = client.open_writer().await.unwrap();
    for _ in 0..2 {
        history.append_records(&writer, 50_000).await;
        wait_until_archived(&client, history.end).await;
    }
    let archive = Archive::open(cluster.get_config()).await.unwrap();
    let mut snapshot = SnapshotWriter::new(archive, history.end);
    for shard in (0..cluster.get_config().shard_count).map(ShardId) {
        snapshot.write_pages(shard, history.end, &[]).await.unwrap();
    }
    snapshot.publish(history.end).await.unwrap();

    let path = list_objects(&cluster, "manifests").remove(0);
    let mut object = fs::read(&path).unwrap();
    let manifest: serde_json::Value = serde_json::from_slice(&object.split_off(32)).unwrap();
    object.extend(serde_json::json!({ "shards": manifest["shards"] }).to_string().bytes());
    let name = format!("manifests/{}", path.file_name().unwrap().display());
    let checksum = compute_checksum(&object[16..]) ^ compute_checksum(name.as_bytes());
    object[12..16].copy_from_slice(&checksum.to_le_bytes());
    fs::write(path, object).unwrap();
    (cluster, history)
}

#[tokio::test]
async fn log_before_an_unverified_snapshot_is_retained_and_preferred() {
    let (cluster, history) = start_with_incomplete_snapshot().await;
    cluster.kill_all();
    let mut config = cluster.get_config().clone();
    config.archive.as_mut().unwrap().retention = Duration::from_secs(1);
    let archive = Archive::open(&config).await.unwrap();
    for _ in 0..3 {
        archive.delete_expired(&mut Duration::from_secs(2).into(), Position::MAX).await.unwrap();
    }
    assert_eq!(archive.find_retention_start().await.unwrap(), history.end);
    assert_restore_matches(&cluster, &history).await;
}

#[tokio::test]
async fn unverified_snapshot_is_taken_again_by_a_server_that_starts_empty() {
    let (cluster, history) = start_with_incomplete_snapshot().await;
    cluster.wipe(PAGE_SERVERS[0]).unwrap();
    cluster.start_and_wait().await;
    wait_until("a second snapshot is published", async || {
        (list_objects(&cluster, "manifests").len() > 1).then_some(())
    })
    .await;
    cluster.kill_all();
    fs::remove_file(list_objects(&cluster, "log/000000000").into_iter().min().unwrap()).unwrap();
    assert_restore_matches(&cluster, &history).await;
}

#[tokio::test]
async fn migrated_store_is_not_refused_for_pages_that_an_unverified_snapshot_lacks() {
    let (cluster, history) = start_with_incomplete_snapshot().await;
    let server = &cluster.get_config().page_servers[0];
    cluster.kill(PAGE_SERVERS[0]);
    fs::remove_file(list_objects(&cluster, "log/000000000").into_iter().min().unwrap()).unwrap();
    let marker_path = server.data_directory.join("worker-0.unverified");
    fs::write(&marker_path, "").unwrap();
    cluster.start(PAGE_SERVERS[0]).unwrap();
    wait_until("the comparison stops at a missing page", async || {
        assert!(marker_path.exists(), "the store is confirmed or refused");
        let log = cluster.read_log(PAGE_SERVERS[0]);
        log.contains("differs from an unverified snapshot").then_some(())
    })
    .await;
    fs::remove_file(marker_path).unwrap();
    history.assert_pages_match(&cluster.connect(), history.end).await;
}

#[tokio::test]
async fn export_refuses_an_incomplete_snapshot_without_the_log_before_it() {
    let (mut cluster, history) = start_with_incomplete_snapshot().await;
    cluster.kill_all();
    let export_pages = |name| {
        let (output, position) = (cluster.directory.path().join(name), history.end.to_string());
        let arguments = ["export", "--position", &position, "--output", output.to_str().unwrap()];
        let result = cluster.run_command(&arguments);
        let paths = fs::read_dir(output).into_iter().flatten().map(|entry| entry.unwrap().path());
        let is_page_file = |path: &PathBuf| {
            path.file_name().unwrap().to_str().unwrap().bytes().all(|byte| byte.is_ascii_digit())
        };
        (result, paths.filter(is_page_file).count())
    };
    let (result, expected_file_count) = export_pages("complete");
    result.expect_success();
    assert!(expected_file_count > 0);

    fs::remove_file(list_objects(&cluster, "log/000000000").into_iter().min().unwrap()).unwrap();
    let (result, file_count) = export_pages("incomplete");
    result.expect_error(1, "set accept_unverified_snapshots = true");
    assert_eq!(file_count, 0);

    let (target, position) = (cluster.directory.path().join("restored"), history.end.to_string());
    let arguments = ["restore", "--position", &position, "--dir", target.to_str().unwrap()];
    cluster.run_command(&arguments).expect_error(1, "set accept_unverified_snapshots = true");
    accept_unverified_snapshots(&mut cluster);
    cluster.run_command(&arguments).expect_success();
}

#[tokio::test]
async fn rebuild_from_an_unverified_snapshot_waits_until_it_is_accepted() {
    let (mut cluster, history) = start_with_incomplete_snapshot().await;
    let client = cluster.connect();
    wait_until("the horizon passes the snapshot", async || {
        let status = client.call_leader(&GetReplicaStatus {}).await.ok()?;
        (status.horizon >= history.end).then_some(())
    })
    .await;
    cluster.wipe(PAGE_SERVERS[0]).unwrap();
    // The server may have taken the snapshot again.
    for path in list_objects(&cluster, "manifests") {
        if String::from_utf8_lossy(&fs::read(&path).unwrap()).contains("is_verified") {
            fs::remove_file(path).unwrap();
        }
    }
    fs::remove_file(list_objects(&cluster, "log/000000000").into_iter().min().unwrap()).unwrap();
    cluster.start(PAGE_SERVERS[0]).unwrap();
    wait_until("status names the option", async || {
        let output = cluster.run_command(&["status"]);
        output.stdout.contains("set accept_unverified_snapshots = true").then_some(())
    })
    .await;
    cluster.kill(PAGE_SERVERS[0]);
    accept_unverified_snapshots(&mut cluster);
    cluster.start_and_wait().await;
}

fn accept_unverified_snapshots(cluster: &mut TestCluster) {
    let result = cluster.update_config(|config| {
        config.archive.as_mut().unwrap().accept_unverified_snapshots = true;
    });
    result.unwrap();
}
