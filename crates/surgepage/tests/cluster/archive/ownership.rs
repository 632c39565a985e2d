//! Clusters that share an identity, and logs that meet another archive than their own.

use std::fs;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use surgepage_archive::Archive;
use surgepage_client::{PageId, Position};
use surgepage_local_cluster::{ClusterLayout, NodeId};

use super::{
    PAGE_SERVERS, shorten_intervals, start_with_history, wait_for_problem, wait_for_replicas,
    wait_until_archived,
};
use crate::harness::{TestCluster, encode_write, wait_until};
use crate::page_history::PageHistory;

/// Returns a stopped cluster with other addresses and directories, but the same id and archive.
fn create_twin(cluster: &TestCluster) -> TestCluster {
    TestCluster::create(ClusterLayout::default(), |config| {
        shorten_intervals(config);
        config.cluster_id = cluster.get_config().cluster_id;
        config.archive.clone_from(&cluster.get_config().archive);
    })
}

fn get_data_directory(cluster: &TestCluster, node: NodeId) -> &Path {
    cluster.get_config().find_node(node).unwrap().data_directory
}

/// Replaces the data directories of `target` with those of `source`, as on rebooted machines.
fn copy_data_directories(source: &TestCluster, target: &TestCluster) {
    source.kill_all();
    wipe_machines(target);
    remove_marks(source);
    for node in source.list_nodes() {
        let directories = [source, target].map(|cluster| get_data_directory(cluster, node));
        assert!(Command::new("cp").arg("-a").args(directories).status().unwrap().success());
    }
}

fn wipe_machines(cluster: &TestCluster) {
    cluster.list_nodes().into_iter().for_each(|node| cluster.wipe(node).unwrap());
    remove_marks(cluster);
}

fn remove_marks(cluster: &TestCluster) {
    let config = cluster.get_config();
    for replica in &config.log_replicas {
        // A replica that never started has none.
        let _ = fs::remove_file(surgepage_log_server::get_mark_path(config, replica.id));
    }
}

/// Starts `cluster`, and asserts that it serves nothing from the start and names `cause`.
async fn assert_refused(cluster: &TestCluster, cause: &str) {
    cluster.start_all().unwrap();
    let client = cluster.connect();
    tokio::select! {
        _ = client.open_writer() => panic!("open_writer returned before the refusal was reported"),
        result = client.get_saved_position() => panic!("get_saved_position returned {result:?}"),
        () = wait_for_replicas(&client, "every replica refuses the archive", |replica| {
            (replica.problems.iter())
                .any(|problem| problem.is_cluster_failure() && problem.cause.contains(cause))
        }) => {}
    }
    cluster.find_leader().await;
    // During an election, the last error of a call is a redirection.
    wait_until("the error of open_writer names the cause", async || {
        let error = client.with_timeout(Duration::from_secs(1)).open_writer().await.err().unwrap();
        error.to_string().contains(cause).then_some(())
    })
    .await;
    cluster.run_command(&["status"]).expect_error(1, cause);
}

/// Appends more records, and asserts that the archive alone yields all pages of `history`.
async fn assert_archive_continues(cluster: &TestCluster, history: &mut PageHistory) {
    let client = cluster.connect();
    history.append_records(&client.open_writer().await.unwrap(), 50_000).await;
    wait_until_archived(&client, history.end).await;
    super::assert_restore_matches(cluster, history).await;
}

#[tokio::test]
async fn empty_nodes_refuse_to_start_over_beside_an_intact_archive() {
    let (cluster, history) = start_with_history(50_000).await;
    wipe_machines(&cluster);
    assert_refused(&cluster, "belongs to another log").await;
    let client = cluster.connect().with_timeout(Duration::from_millis(300));
    client.get_pages(&[PageId::new(1, 0)], Position(0)).await.unwrap_err();
    super::assert_restore_matches(&cluster, &history).await;
}

#[tokio::test]
async fn copied_configuration_is_refused_before_any_log_is_archived() {
    let (production, mut history) = start_with_history(0).await;
    let staging = create_twin(&production);
    assert_refused(&staging, "belongs to another log").await;
    assert_archive_continues(&production, &mut history).await;
}

#[tokio::test]
async fn copy_takes_the_archive_only_in_a_new_epoch_after_the_old_replicas_have_stopped() {
    let (mut original, mut history) = start_with_history(50_000).await;
    let copy = create_twin(&original);
    copy_data_directories(&original, &copy);
    original.start_and_wait().await;
    copy.start_all().unwrap();
    let client = copy.connect();
    wait_for_replicas(&client, "every replica is misplaced", |replica| {
        replica.problems.iter().any(|problem| problem.kind == "log_replica_misplaced")
    })
    .await;
    client.with_timeout(Duration::from_secs(1)).get_shard_map().await.unwrap_err();
    let accept_loss = format!("--accept-loss-after={}", history.end);
    let statements = ["--old-replicas-are-stopped", "--old-page-servers-are-stopped"];
    let arguments = [&["log", "force-recover", &accept_loss][..], &statements].concat();
    copy.run_command(&arguments).expect_error(1, "still answers at");
    original.kill_all();
    copy.run_command(&arguments[..3]).expect_error(1, "add --old-replicas-are-stopped");
    copy.run_command(&arguments).expect_success();
    copy.run_command(&["servers", "add", "0", "1"]).expect_success();
    assert_archive_continues(&copy, &mut history).await;
    history.assert_pages_match(&client, history.end).await;

    copy.kill_all();
    remove_marks(&copy);
    assert_refused(&original, "belongs to another log").await;
    original.kill_all();
    original.update_config(|config| config.archive.as_mut().unwrap().url += "-other").unwrap();
    assert_refused(&original, "has not accepted it since: there is no archive").await;
    original.run_command(&["archive", "create"]).expect_success();
    let writer = original.connect().open_writer().await.unwrap();
    let end = writer.append(encode_write(PageId::new(1, 0), 0, b"x")).await.unwrap().end;
    wait_until_archived(&original.connect(), end).await;
}

#[tokio::test]
async fn forked_copy_reads_its_own_pages_and_takes_no_archive_behind_its_trimmed_log() {
    let (original, mut history) = start_with_history(50_000).await;
    let mut copy = create_twin(&original);
    copy_data_directories(&original, &copy);
    let mark_directory = copy.directory.path().to_owned();
    copy.update_config(|config| {
        config.archive.as_mut().unwrap().url += "-copy";
        config.mark_directory = Some(mark_directory);
    })
    .unwrap();
    copy.start_all().unwrap();
    let accept_loss = format!("--accept-loss-after={}", history.end);
    let statements = ["--old-replicas-are-stopped", "--old-page-servers-are-stopped"];
    let recovery = [&["log", "force-recover", &accept_loss][..], &statements].concat();
    for arguments in [&["archive", "create"][..], &recovery] {
        wait_until(&arguments.join(" "), async || {
            (copy.run_command(arguments).exit_code == Some(0)).then_some(())
        })
        .await;
    }
    copy.run_command(&["servers", "add", "0", "1"]).expect_success();

    // Both logs continue from the same position.
    original.start_and_wait().await;
    let writer = original.connect().open_writer().await.unwrap();
    let batch = encode_write(PageId::new(1, 0), 0, b"original");
    let archived_end = writer.append(batch).await.unwrap().end;
    wait_until_archived(&original.connect(), archived_end).await;
    let client = copy.connect();
    history.append_records(&client.open_writer().await.unwrap(), 70 << 20).await;
    history.assert_pages_match(&client, history.end).await;
    original.kill_all();
    wait_for_replicas(&client, "every replica has trimmed", |replica| {
        replica.trimmed > archived_end
    })
    .await;

    let archive = Archive::open(original.get_config()).await.unwrap();
    let owner_epoch = archive.read_owner_epoch().await.unwrap();
    copy.kill_all();
    copy.update_config(|config| config.archive.clone_from(&original.get_config().archive)).unwrap();
    copy.start_all().unwrap();
    wait_for_replicas(&client, "every replica refuses the archive", |replica| {
        replica.problems.iter().any(|problem| problem.cause.contains("has lost objects"))
    })
    .await;
    assert_eq!(archive.read_owner_epoch().await.unwrap(), owner_epoch);
    assert_eq!(archive.find_last_segment_end().await.unwrap(), archived_end);
}

#[tokio::test]
async fn old_backup_of_every_node_is_refused() {
    let (cluster, mut history) = start_with_history(50_000).await;
    let backup = create_twin(&cluster);
    copy_data_directories(&cluster, &backup);
    cluster.start_and_wait().await;
    assert_archive_continues(&cluster, &mut history).await;
    copy_data_directories(&backup, &cluster);
    assert_refused(&cluster, "that this cluster does not have").await;
}

#[tokio::test]
async fn log_that_differs_before_its_last_batch_is_refused() {
    let (cluster, _) = start_with_history(50_000).await;
    let backup = create_twin(&cluster);
    copy_data_directories(&cluster, &backup);
    let append_texts = async |texts: [&[u8]; 2]| {
        cluster.start_all().unwrap();
        let writer = cluster.connect().open_writer().await.unwrap();
        let [first, last] = texts.map(|text| encode_write(PageId::new(2, 0), 0, text));
        writer.append(first).await.unwrap();
        writer.append(last).await.unwrap().end
    };
    wait_until_archived(&cluster.connect(), append_texts([b"one", b"same"]).await).await;
    copy_data_directories(&backup, &cluster);
    let [path, moved_path] = ["archive", "moved"].map(|name| cluster.directory.path().join(name));
    fs::rename(&path, &moved_path).unwrap();
    append_texts([b"two", b"same"]).await;
    fs::rename(&moved_path, &path).unwrap();
    wait_for_problem(&cluster.connect(), "archive_diverged").await;
    cluster.run_command(&["status"]).expect_error(1, "that this cluster does not have");
}

#[tokio::test]
async fn no_replica_creates_an_archive_in_an_empty_mount_point() {
    let (cluster, mut history) = start_with_history(50_000).await;
    let [path, moved_path] = ["archive", "moved"].map(|name| cluster.directory.path().join(name));
    cluster.kill_all();
    fs::rename(&path, &moved_path).unwrap();
    fs::create_dir(&path).unwrap();
    cluster.wipe(cluster.list_nodes()[0]).unwrap();
    cluster.start_and_wait().await;
    let client = cluster.connect();
    history.append_records(&client.open_writer().await.unwrap(), 50_000).await;
    wait_for_replicas(&client, "every replica reports the missing archive", |replica| {
        replica.problems.iter().any(|problem| problem.cause.contains("there is no archive"))
    })
    .await;
    assert_eq!(fs::read_dir(&path).unwrap().count(), 0);

    fs::rename(&moved_path, &path).unwrap();
    assert_archive_continues(&cluster, &mut history).await;
}

#[tokio::test]
async fn page_server_refuses_an_archive_that_its_log_does_not_use() {
    let (mut production, history) = start_with_history(50_000).await;
    let staging = TestCluster::start_with(ClusterLayout::default(), |config| {
        shorten_intervals(config);
        config.cluster_id = production.get_config().cluster_id;
    })
    .await;
    let own_archive = production.get_config().archive.clone();
    production
        .update_config(|config| config.archive = staging.get_config().archive.clone())
        .unwrap();
    PAGE_SERVERS.iter().for_each(|node| production.wipe(*node).unwrap());
    production.start_all().unwrap();
    let client = production.connect();
    assert!(wait_for_problem(&client, "rebuild_failing").await.contains("but log replica"));

    production.update_config(|config| config.archive = own_archive).unwrap();
    PAGE_SERVERS.iter().for_each(|node| production.kill(*node));
    production.start_and_wait().await;
    history.assert_pages_match(&client, history.end).await;
}

#[tokio::test]
async fn forced_recovery_keeps_the_archive_and_refuses_the_previous_epoch() {
    let (cluster, mut history) = start_with_history(50_000).await;
    let backup = create_twin(&cluster);
    copy_data_directories(&cluster, &backup);
    cluster.list_nodes()[..2].iter().for_each(|node| cluster.wipe(*node).unwrap());
    cluster.start_all().unwrap();
    let arguments = ["log", "force-recover", "--accept-loss-after", &history.end.to_string()];
    wait_until("the recovery succeeds", async || {
        (cluster.run_command(&arguments).exit_code == Some(0)).then_some(())
    })
    .await;
    assert_archive_continues(&cluster, &mut history).await;
    copy_data_directories(&backup, &cluster);
    assert_refused(&cluster, "belongs to another log").await;
}

#[tokio::test]
async fn started_cluster_refuses_an_archive_that_was_imported_afterwards() {
    for no_archive in [false, true] {
        let mut archive = None;
        let mut cluster = TestCluster::start_with(ClusterLayout::default(), |config| {
            shorten_intervals(config);
            (archive, config.no_archive) = (config.archive.clone(), no_archive);
        })
        .await;
        cluster.kill_all();
        archive.as_mut().unwrap().url += "-imported";
        cluster
            .update_config(|config| (config.archive, config.no_archive) = (archive, false))
            .unwrap();
        let input_directory = cluster.directory.path().join("pages");
        fs::create_dir(&input_directory).unwrap();
        fs::write(input_directory.join("1"), [1; 8192]).unwrap();
        // The import runs where the data directories are not visible.
        let arguments = ["import", input_directory.to_str().unwrap()];
        create_twin(&cluster).run_command(&arguments).expect_success();
        assert_refused(&cluster, "imported after this log").await;
    }
}
