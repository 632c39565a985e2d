//! Branches, and restores that serve before their pages are copied.

use std::fs;
use std::time::Duration;

use surgepage_archive::Archive;
use surgepage_client::{Client, ClusterConfig, FileId};
use surgepage_local_cluster::ClusterLayout;
use surgepage_protocol::control::page_server::WorkerStatus;

use super::{
    PAGE_SERVERS, shorten_intervals, start_with_history, wait_for_problem, wait_until_archived,
};
use crate::harness::{TestCluster, wait_until};
use crate::page_history::PageHistory;

/// Runs `command`, which creates a cluster of 5 shards at the end of `history`.
fn create_target(source: &TestCluster, history: &PageHistory, command: &[&str]) -> TestCluster {
    let layout = ClusterLayout { log_replica_count: 1, ..Default::default() };
    let mut target = TestCluster::create(layout, shorten_intervals);
    let (position, path) = (history.end.to_string(), target.get_config_path());
    let options =
        ["--position", &position, "--shard-count", "5", "--target", path.to_str().unwrap()];
    source.run_command(&[command, &options].concat()).expect_success();
    let config = ClusterConfig::load(&path).unwrap();
    target.update_config(|stale| *stale = config).unwrap();
    target
}

async fn count_stored_pages(client: &Client) -> u64 {
    let servers = client.get_cluster_status().await.page_servers;
    let workers =
        servers.iter().flat_map(|server| &server.status).flat_map(|status| &status.workers);
    workers.map(|worker| worker.stored_page_count).sum()
}

/// Appends to `history`, and reads its end, which is not archived yet, and an earlier position.
async fn append_and_compare(client: &Client, history: &mut PageHistory, byte_count: u64) {
    let start = history.end;
    history.append_records(&client.open_writer().await.unwrap(), byte_count).await;
    for position in [history.end, start + byte_count / 2, start] {
        history.assert_pages_match(client, position).await;
    }
}

#[tokio::test]
async fn branch_takes_its_own_writes_and_loads_its_pages_only_when_detached() {
    let (parent, mut parent_history) = start_with_history(3 << 20).await;
    let (branch, mut history) =
        (create_target(&parent, &parent_history, &["branch", "create"]), parent_history.clone());
    branch.start_and_wait().await;
    let (parent_client, client) = (parent.connect(), branch.connect());
    append_and_compare(&parent_client, &mut parent_history, 700_000).await;
    append_and_compare(&client, &mut history, 1 << 20).await;
    branch.kill_all();
    branch.start_and_wait().await;
    branch.kill(PAGE_SERVERS[0]);
    append_and_compare(&client, &mut history, 50_000).await;
    branch.start_and_wait().await;
    let size = parent_client.get_file_size(FileId(1), parent_history.end).await.unwrap();
    assert_eq!(client.get_file_size(FileId(1), history.end).await.unwrap(), size);
    assert_eq!(count_stored_pages(&client).await, 0);
    let list_branches = || parent.run_command(&["branch", "list", "--json"]).expect_json();
    assert_eq!(list_branches()[0]["id"], branch.get_config().cluster_id.to_string());
    branch.run_command(&["branch", "delete"]).expect_error(1, "is running");
    branch.run_command(&["archive", "create"]).expect_error(1, "first run `branch detach`");

    branch.run_command(&["branch", "detach"]).expect_success();
    assert_eq!(list_branches(), serde_json::json!([]));
    parent_history.assert_pages_match(&parent_client, parent_history.end).await;
    drop(parent);
    append_and_compare(&client, &mut history, 50_000).await;
    wait_until("the stores are loaded", async || {
        (count_stored_pages(&client).await > 0).then_some(())
    })
    .await;
    branch.start_and_wait().await;
    append_and_compare(&client, &mut history, 50_000).await;
}

#[tokio::test]
async fn restore_of_a_dead_source_serves_at_once_and_becomes_independent() {
    let (source, mut history) = start_with_history(3 << 20).await;
    source.kill_all();
    let restored = create_target(&source, &history, &["restore", "--no-wait"]);
    assert!(!restored.directory.path().join("archive/manifests").exists());
    restored.start_all().unwrap();
    let client = restored.connect();
    append_and_compare(&client, &mut history, 200_000).await;
    wait_until("the restore is independent", async || {
        let archive = Archive::open(restored.get_config()).await.unwrap();
        let has_problem = !client.get_cluster_status().await.problems.is_empty();
        (archive.get_source().is_none() && !has_problem).then_some(())
    })
    .await;
    fs::remove_dir_all(source.directory.path().join("archive")).unwrap();
    wait_until_archived(&client, history.end).await;
    PAGE_SERVERS.into_iter().for_each(|node| restored.wipe(node).unwrap());
    restored.start_all().unwrap();
    append_and_compare(&client, &mut history, 200_000).await;
}

/// Runs `restore --no-wait`, and starts the target while its page servers cannot read the source.
/// Returns it with the function that makes the source readable again.
fn start_restore_without_source(
    source: &TestCluster,
    history: &PageHistory,
) -> (TestCluster, impl FnOnce() + use<>) {
    let restored = create_target(source, history, &["restore", "--no-wait"]);
    let path = source.directory.path().join("archive");
    fs::rename(&path, path.with_extension("unmounted")).unwrap();
    restored.start_all().unwrap();
    (restored, move || fs::rename(path.with_extension("unmounted"), path).unwrap())
}

#[tokio::test]
async fn restore_without_a_pin_takes_no_write_before_its_pages_are_copied() {
    let (source, mut history) = start_with_history(50_000).await;
    source.kill_all();
    // Every write to a directory archive goes through this directory.
    let staging_path = source.directory.path().join("archive/staging");
    fs::remove_dir_all(&staging_path).unwrap();
    fs::write(staging_path, []).unwrap();
    let (restored, mount_source) = start_restore_without_source(&source, &history);
    let assert_append_is_refused = async || {
        wait_for_problem(&restored.connect(), "restore_read_only").await;
        let arguments = ["append", "--page", "1:0", "--text", "early", "--timeout", "2s"];
        restored.run_command(&arguments).expect_error(1, "no acknowledgement");
        assert_eq!(restored.connect().get_saved_position().await.unwrap(), history.end);
    };
    assert_append_is_refused().await;

    // A replica that has had a writer serves through an outage of its own archive.
    restored.kill_all();
    let archive_path = restored.directory.path().join("archive");
    fs::rename(&archive_path, archive_path.with_extension("unmounted")).unwrap();
    restored.start_all().unwrap();
    assert_append_is_refused().await;

    fs::rename(archive_path.with_extension("unmounted"), archive_path).unwrap();
    mount_source();
    append_and_compare(&restored.connect(), &mut history, 50_000).await;
    assert!(Archive::open(restored.get_config()).await.unwrap().get_source().is_none());
}

#[tokio::test]
async fn restore_with_a_pin_takes_writes_before_its_pages_are_copied() {
    let (source, mut history) = start_with_history(50_000).await;
    source.kill_all();
    let (restored, mount_source) = start_restore_without_source(&source, &history);
    let client = restored.connect();
    history.append_records(&client.open_writer().await.unwrap(), 50_000).await;
    mount_source();
    append_and_compare(&client, &mut history, 50_000).await;
    wait_until("the pin is deleted", async || {
        let pins = source.run_command(&["branch", "list", "--json"]).expect_json();
        (pins == serde_json::json!([])).then_some(())
    })
    .await;
}

#[tokio::test]
async fn restore_keeps_its_position_past_the_retention_of_a_running_source() {
    let source = TestCluster::start_with(ClusterLayout::default(), |config| {
        shorten_intervals(config);
        config.archive.as_mut().unwrap().retention = Duration::from_secs(1);
    })
    .await;
    let (source_client, mut source_history) = (source.connect(), PageHistory::new());
    let writer = source_client.open_writer().await.unwrap();
    source_history.append_records(&writer, 3 << 20).await;
    let archive = Archive::open(source.get_config()).await.unwrap();
    let mut history = source_history.clone();
    let restored = create_target(&source, &history, &["restore", "--no-wait"]);
    let pins = source.run_command(&["branch", "list", "--json"]).expect_json();
    assert_eq!(pins[0]["is_restore"], true, "{pins}");
    source_history.append_records(&writer, 70 << 20).await;
    wait_until("the position has expired", async || {
        archive.check_archived(history.end).await.err()
    })
    .await;
    let (position, path) = (history.end.to_string(), restored.get_config_path());
    let options =
        ["--position", &position, "--shard-count", "5", "--target", path.to_str().unwrap()];
    source.run_command(&[&["restore", "--no-wait"][..], &options].concat()).expect_success();
    restored.start_and_wait().await;
    append_and_compare(&restored.connect(), &mut history, 50_000).await;
}

/// Waits until every page server answers, and `predicate` holds for each of its workers.
async fn wait_for_workers(cluster: &TestCluster, predicate: fn(&WorkerStatus) -> bool) {
    let client = cluster.connect();
    wait_until("the log has a leader, and every worker has the expected status", async || {
        let status = client.get_cluster_status().await;
        status.find_leader()?;
        let servers: Vec<_> =
            status.page_servers.into_iter().map(|node| node.status).collect::<Option<_>>()?;
        servers.iter().flat_map(|server| &server.workers).all(predicate).then_some(())
    })
    .await;
}

/// Restarts every node of `cluster` with an archive URL that holds no archive.
async fn restart_with_new_archive_url(cluster: &mut TestCluster) {
    cluster.kill_all();
    cluster.update_config(|config| config.archive.as_mut().unwrap().url += "-new").unwrap();
    cluster.start_all().unwrap();
    wait_for_workers(cluster, |_| true).await;
}

#[tokio::test]
async fn branch_that_is_restarted_with_a_new_archive_url_gets_no_archive() {
    let (parent, mut history) = start_with_history(50_000).await;
    let mut branch = create_target(&parent, &history, &["branch", "create"]);
    branch.start_and_wait().await;
    append_and_compare(&branch.connect(), &mut history, 50_000).await;
    let old_archive = branch.get_config().archive.clone();
    restart_with_new_archive_url(&mut branch).await;
    branch.run_command(&["archive", "create"]).expect_error(1, "first run `branch detach`");

    branch.kill_all();
    branch.update_config(|config| config.archive = old_archive).unwrap();
    branch.start_and_wait().await;
    append_and_compare(&branch.connect(), &mut history, 50_000).await;
}

#[tokio::test]
async fn restore_gets_a_new_archive_only_once_its_shards_are_loaded() {
    let (source, mut history) = start_with_history(50_000).await;
    source.kill_all();
    let (mut restored, mount_source) = start_restore_without_source(&source, &history);
    wait_for_workers(&restored, |worker| worker.loading_shard_count > 0).await;
    let old_archive = restored.get_config().archive.clone();
    restart_with_new_archive_url(&mut restored).await;
    restored.run_command(&["archive", "create"]).expect_error(1, "complete copy of every shard");

    restored.kill_all();
    mount_source();
    restored.update_config(|config| config.archive = old_archive).unwrap();
    restored.start_all().unwrap();
    wait_for_workers(&restored, WorkerStatus::is_healthy).await;
    drop(source);
    restart_with_new_archive_url(&mut restored).await;
    restored.kill(PAGE_SERVERS[0]);
    restored.run_command(&["archive", "create"]).expect_success();
    append_and_compare(&restored.connect(), &mut history, 50_000).await;
}

#[tokio::test]
async fn plain_restore_finds_damage_before_its_cluster_can_take_writes() {
    let (source, history) = start_with_history(50_000).await;
    source.kill_all();
    let archive_path = source.directory.path().join("archive");
    for directory in fs::read_dir(archive_path.join("log")).unwrap() {
        for segment in fs::read_dir(directory.unwrap().path()).unwrap() {
            let path = segment.unwrap().path();
            let mut contents = fs::read(&path).unwrap();
            let index = contents.len() / 2;
            contents[index] ^= 1;
            fs::write(path, contents).unwrap();
        }
    }
    let target = TestCluster::create(ClusterLayout::default(), shorten_intervals);
    let (position, path) = (history.end.to_string(), target.get_config_path());
    source
        .run_command(&["restore", "--position", &position, "--target", path.to_str().unwrap()])
        .expect_error(1, "log/");
    assert!(Archive::open(&ClusterConfig::load(&path).unwrap()).await.is_err());
    assert_eq!(
        source.run_command(&["branch", "list", "--json"]).expect_json(),
        serde_json::json!([])
    );
}

#[tokio::test]
async fn restore_without_its_record_format_writes_nothing() {
    let [source, target] = [(); 2].map(|()| {
        TestCluster::create(ClusterLayout::default(), |config| {
            config.record_format = "ledger".to_owned()
        })
    });
    let archive = Archive::open_or_create(source.get_config()).await.unwrap();
    let path = target.get_config_path();
    source
        .run_command(&["restore", "--position", "0", "--target", path.to_str().unwrap()])
        .expect_error(2, "ledger");
    assert!(archive.list_branches().await.unwrap().is_empty());
    assert!(Archive::find_unlinked(target.get_config()).await.unwrap().is_none());
}

#[tokio::test]
async fn archived_log_of_an_export_ends_before_an_upload_in_flight() {
    let (source, mut history) = start_with_history(50_000).await;
    let (client, gap_start) = (source.connect(), history.end);
    for _ in 0..2 {
        history.append_records(&client.open_writer().await.unwrap(), 50_000).await;
        wait_until_archived(&client, history.end).await;
    }
    source.kill_all();
    let archive = Archive::open(source.get_config()).await.unwrap();
    let mut segments = archive.list_segments_after(gap_start).await.unwrap();
    segments.retain(|segment| segment.range.start <= gap_start);
    for segment in segments {
        let path = source.directory.path().join("archive").join(segment.to_path().as_ref());
        fs::remove_file(path).unwrap();
    }
    let output_path = source.directory.path().join("export");
    source
        .run_command(&["export", "--output", output_path.to_str().unwrap()])
        .expect_error(1, &format!("--position {gap_start}"));
}
