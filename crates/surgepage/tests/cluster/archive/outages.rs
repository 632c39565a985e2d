//! Archives that hang or refuse writes.

use std::fs;
use std::process::Command;
use std::time::{Duration, SystemTime};

use surgepage_archive::Archive;
use surgepage_client::{Client, PAGE_SIZE, PageId, Position};
use surgepage_config::ArchiveConfig;
use surgepage_local_cluster::ClusterLayout;
use surgepage_protocol::control::log::ReplicaStatus;

use super::{
    PAGE_SERVERS, assert_restore_matches, list_replicas, shorten_intervals, start_with_history,
    wait_for_problem, wait_for_replicas, wait_until_archived,
};
use crate::harness::{TIMEOUT, TestCluster, encode_write, wait_until};
use crate::page_history::PageHistory;
use crate::page_server::exhaustion::mount_small_disk;

async fn wait_until_problems_end(client: &Client) {
    let has_no_problem = async || client.get_cluster_status().await.problems.is_empty();
    wait_until("no node reports a problem", async || has_no_problem().await.then_some(())).await
}

#[tokio::test]
async fn blocked_directory_is_reported_and_stops_no_node() {
    let (cluster, mut history) = start_with_history(50_000).await;
    // Opening a FIFO blocks the calling thread, as a hard NFS mount does.
    let [identity_path, saved_path, fifo_path] =
        ["archive/identity", "identity", "fifo"].map(|name| cluster.directory.path().join(name));
    fs::copy(&identity_path, &saved_path).unwrap();
    assert!(Command::new("mkfifo").arg(&fifo_path).status().unwrap().success());
    fs::rename(&fifo_path, &identity_path).unwrap();

    let client = cluster.connect();
    history.append_records(&client.open_writer().await.unwrap(), 20 << 20).await;
    for kind in ["archive_failing", "archive_stalled"] {
        assert!(wait_for_problem(&client, kind).await.contains("has not answered"));
    }
    cluster.stop(PAGE_SERVERS[0]).await.unwrap();
    cluster.stop(cluster.list_nodes()[0]).await.unwrap();
    history.assert_pages_match(&cluster.connect(), history.end).await;

    let fifo = fs::File::options().write(true).open(&identity_path).unwrap();
    fs::rename(&saved_path, &identity_path).unwrap();
    drop(fifo);
    cluster.start_and_wait().await;
    wait_until_archived(&client, history.end).await;
    wait_until_problems_end(&client).await;
}

#[tokio::test]
async fn uploads_and_snapshots_resume_when_the_archive_accepts_writes_again() {
    let (cluster, mut history) = start_with_history(50_000).await;
    // As on a full store, every write fails, while reads and deletions succeed.
    let staging_path = cluster.directory.path().join("archive/staging");
    wait_until("no write is in progress", async || {
        fs::remove_dir(&staging_path).and_then(|()| fs::write(&staging_path, [])).ok()
    })
    .await;
    let client = cluster.connect();
    let writer = client.open_writer().await.unwrap();
    history.append_records(&writer, 20 << 20).await;
    wait_until("`archive position` refuses the end of the archived log", async || {
        let output = cluster.run_command(&["archive", "position", "2999-01-01T00:00:00Z"]);
        (output.exit_code != Some(0)).then_some(output)
    })
    .await
    .expect_error(1, "uploads are failing");
    for kind in ["archive_failing", "snapshot_failing"] {
        assert!(wait_for_problem(&client, kind).await.contains("Not a directory"));
    }

    fs::remove_file(&staging_path).unwrap();
    history.append_records(&writer, 1 << 20).await;
    wait_until_archived(&client, history.end).await;
    wait_until_problems_end(&client).await;
    assert!(cluster.directory.path().join("archive/manifests").exists());
    assert_restore_matches(&cluster, &history).await;
}

#[tokio::test]
async fn segment_that_cannot_be_synced_does_not_count_as_archived() {
    let Some(disk) = mount_small_disk() else { return };
    let layout = ClusterLayout { log_replica_count: 1, ..Default::default() };
    let cluster = TestCluster::start_with(layout, |config| {
        config.archive = Some(ArchiveConfig::for_directory(&disk.join("archive")));
        shorten_intervals(config);
    })
    .await;
    let (client, mut history) = (cluster.connect(), PageHistory::new());
    history.append_records(&client.open_writer().await.unwrap(), 50_000).await;
    wait_until_archived(&client, history.end).await;
    cluster.stop_all().await.unwrap();

    // A file system does this when it cannot commit its journal.
    let mount_status = Command::new("mount").args(["-o", "remount,bind,ro"]).arg(&disk).status();
    assert!(mount_status.unwrap().success());
    cluster.start_all().unwrap();
    let archived = wait_until("the replica has checked the archive", async || {
        let status = list_replicas(&client).await.pop()?.archive?;
        let has_failed = status.error.is_some_and(|error| error.contains("Read-only"));
        (has_failed || status.archived == history.end).then_some(status.archived)
    })
    .await;
    assert_eq!(archived, Position(0));
}

#[tokio::test]
async fn position_of_a_time_inside_an_outage_is_refused() {
    let (cluster, mut history) = start_with_history(1000).await;
    let (client, archived) = (cluster.connect(), history.end);
    let [path, moved_path] = ["archive", "moved"].map(|name| cluster.directory.path().join(name));
    fs::rename(&path, &moved_path).unwrap();
    history.append_records(&client.open_writer().await.unwrap(), 1000).await;
    wait_for_problem(&client, "archive_failing").await;
    let outage_duration = Duration::from_secs(8);
    tokio::time::sleep(outage_duration).await;
    let time = humantime::format_rfc3339(SystemTime::now()).to_string();
    fs::rename(&moved_path, &path).unwrap();
    wait_until_archived(&client, history.end).await;
    let archive = Archive::open(cluster.get_config()).await.unwrap();
    wait_until("the delay is recorded", async || {
        archive.find_position_at(humantime::parse_rfc3339(&time).unwrap()).await.err()
    })
    .await;
    (cluster.run_command(&["archive", "position", &time]))
        .expect_error(1, &format!("uploads were delayed at position {archived}"));
}

#[tokio::test]
async fn subscriber_of_a_hanging_archive_gets_heartbeats_and_holds_up_no_other() {
    let layout = ClusterLayout { log_replica_count: 1, ..Default::default() };
    let cluster = TestCluster::start_with(layout, |config| {
        shorten_intervals(config);
        config.archive.as_mut().unwrap().min_snapshot_distance = bytesize::ByteSize::gb(1);
    })
    .await;
    let (client, mut history) = (cluster.connect(), PageHistory::new());
    let writer = client.open_writer().await.unwrap();
    history.append_records(&writer, 70 << 20).await;
    wait_for_replicas(&client, "the log is trimmed", |replica| replica.trimmed > Position(0)).await;
    // The restart empties the replica's cache.
    let replica = cluster.list_nodes()[0];
    cluster.stop(replica).await.unwrap();
    let segments = fs::read_dir(cluster.directory.path().join("archive/log/000000000")).unwrap();
    let first_path = segments.map(|entry| entry.unwrap().path()).min().unwrap();
    fs::remove_file(&first_path).unwrap();
    assert!(Command::new("mkfifo").arg(&first_path).status().unwrap().success());
    cluster.start_and_wait().await;

    let mut blocked = client.subscribe(Position(0));
    for _ in 0..3 {
        assert_eq!(blocked.read_range().await.unwrap().header.end, Position(0));
    }
    let start = history.end;
    history.append_records(&writer, 6 << 20).await;
    // The second subscriber is too far behind to join the live log.
    for start in [start, list_replicas(&client).await[0].trimmed] {
        let mut subscription = client.subscribe(start);
        tokio::select! {
            () = async { loop { drop(blocked.read_range().await) } } => {}
            () = async { while subscription.read_batch().await.unwrap().end < history.end {} } => {}
            () = tokio::time::sleep(TIMEOUT) => panic!("the subscriber from {start} is blocked"),
        }
    }
}

#[tokio::test]
async fn new_leader_applies_the_retention_before_its_usual_interval() {
    let cluster = TestCluster::start_with(ClusterLayout::default(), |config| {
        config.archive.as_mut().unwrap().retention = 11 * TIMEOUT;
    })
    .await;
    let ages_path = cluster.directory.path().join("archive/ages");
    wait_until("a pass has recorded its time", async || ages_path.exists().then_some(())).await;
}

#[tokio::test]
async fn restart_of_a_follower_is_no_upload_delay() {
    let cluster = TestCluster::start_with(ClusterLayout::default(), |config| {
        config.archive.as_mut().unwrap().upload_interval = 10 * TIMEOUT;
    })
    .await;
    let (client, mut history) = (cluster.connect(), PageHistory::new());
    let writer = client.open_writer().await.unwrap();
    // A restarted replica that leads does record a delay, so an election repeats the scenario.
    loop {
        let delay_directory = cluster.directory.path().join("archive/delays");
        let count_delays = || fs::read_dir(&delay_directory).map_or(0, Iterator::count);
        let get_term =
            async || list_replicas(&client).await.iter().map(|replica| replica.term).max();
        let (term, delay_count) = (get_term().await, count_delays());
        history.append_records(&writer, 1000).await;
        let (leader, end) = (cluster.find_leader().await, history.end);
        wait_for_replicas(&client, "each has the batch", |replica| replica.saved == end).await;
        cluster
            .stop(cluster.list_nodes().into_iter().find(|node| *node != leader).unwrap())
            .await
            .unwrap();
        cluster.start_and_wait().await;
        wait_for_replicas(&client, "each has opened the archive", |replica| {
            replica.archive.as_ref().is_some_and(|archive| archive.archive_id.is_some())
        })
        .await;
        history.append_records(&writer, 9 << 20).await;
        wait_until_archived(&client, end).await;
        if get_term().await == term {
            return assert_eq!(count_delays(), delay_count);
        }
    }
}

#[tokio::test]
async fn follower_that_restarts_to_end_an_outage_records_the_delay() {
    for is_down_during_outage in [false, true] {
        let (mut cluster, mut history) = start_with_history(1000).await;
        let (client, archived) = (cluster.connect(), history.end);
        let leader = cluster.find_leader().await;
        let follower = cluster.list_nodes().into_iter().find(|node| *node != leader).unwrap();
        if is_down_during_outage {
            cluster.stop(follower).await.unwrap();
        }
        // Only a process that starts with the new url can write the archive.
        let [path, moved_path] =
            ["archive", "moved"].map(|name| cluster.directory.path().join(name));
        fs::rename(&path, &moved_path).unwrap();
        history.append_records(&client.open_writer().await.unwrap(), 1000).await;
        let outage_duration = Duration::from_secs(5);
        tokio::time::sleep(outage_duration).await;
        let time = SystemTime::now();
        let url = ArchiveConfig::for_directory(&moved_path).url;
        cluster.update_config(|config| config.archive.as_mut().unwrap().url = url).unwrap();
        cluster.stop(follower).await.unwrap();
        cluster.start(follower).unwrap();
        let archive = Archive::open(cluster.get_config()).await.unwrap();
        wait_until("the follower has uploaded the log", async || {
            (archive.find_log_end().await.unwrap() == history.end).then_some(())
        })
        .await;
        let message = archive.find_position_at(time).await.unwrap_err().to_string();
        assert!(message.contains(&format!("delayed at position {archived}")), "{message}");
    }
}

#[tokio::test]
async fn follower_that_was_paused_during_an_outage_records_the_delay() {
    let (mut cluster, mut history) = start_with_history(1000).await;
    let (client, archived) = (cluster.connect(), history.end);
    let leader = cluster.find_leader().await;
    let follower = cluster.list_nodes().into_iter().find(|node| *node != leader).unwrap();
    // Only the follower has the new url. The other replicas reach the archive through a link.
    let [path, moved_path] = ["archive", "moved"].map(|name| cluster.directory.path().join(name));
    fs::rename(&path, &moved_path).unwrap();
    std::os::unix::fs::symlink(&moved_path, &path).unwrap();
    let url = ArchiveConfig::for_directory(&moved_path).url;
    cluster.update_config(|config| config.archive.as_mut().unwrap().url = url).unwrap();
    cluster.stop(follower).await.unwrap();
    cluster.start_and_wait().await;
    wait_until("every replica has caught up and opened the archive", async || {
        let replicas = list_replicas(&client).await;
        let statuses = replicas.iter().filter_map(|replica| replica.archive.as_ref());
        let ready =
            statuses.filter(|status| status.overdue.is_some() && status.archived == archived);
        (ready.count() == 3).then_some(())
    })
    .await;

    cluster.pause(follower);
    fs::remove_file(&path).unwrap();
    history.append_records(&client.open_writer().await.unwrap(), 1000).await;
    let outage_duration = Duration::from_secs(5);
    tokio::time::sleep(outage_duration).await;
    let time = SystemTime::now();
    cluster.resume(follower);
    let archive = Archive::open(cluster.get_config()).await.unwrap();
    wait_until("the follower has uploaded the log", async || {
        (archive.find_log_end().await.unwrap() == history.end).then_some(())
    })
    .await;
    let message = archive.find_position_at(time).await.unwrap_err().to_string();
    assert!(message.contains(&format!("delayed at position {archived}")), "{message}");
}

#[tokio::test]
async fn failed_snapshot_deletes_its_packs() {
    let layout = ClusterLayout { log_replica_count: 1, page_server_count: 1, ..Default::default() };
    let cluster = TestCluster::start_with(layout, |config| {
        shorten_intervals(config);
        // The snapshot waits for the upload of its log.
        config.archive.as_mut().unwrap().upload_interval = 10 * TIMEOUT;
    })
    .await;
    let encode_page = |block| encode_write(PageId::new(1, block), 0, &[1; PAGE_SIZE]);
    let batch = Vec::from_iter((0..900).flat_map(encode_page));
    let client = cluster.connect();
    client.open_writer().await.unwrap().append(batch).await.unwrap();
    let pack_directory = cluster.directory.path().join("archive/packs");
    let path = wait_until("a pack is uploaded", async || {
        let mut entries = fs::read_dir(&pack_directory).ok()?.flatten();
        entries.find_map(|entry| Some(entry.path().join("00000000")).filter(|path| path.exists()))
    })
    .await;
    cluster.kill(cluster.list_nodes()[0]);
    wait_until("the pack is deleted", async || (!path.exists()).then_some(())).await;
}

#[tokio::test]
async fn creation_of_an_archive_returns_once_it_has_the_log_of_a_single_replica() {
    let (mut cluster, mut history) = start_with_history(50_000).await;
    let (client, lagging_replica) = (cluster.connect(), cluster.list_nodes()[2]);
    let archive_config = cluster.get_config().archive.clone();
    // A replica that finds no archive trims nothing.
    cluster.stop(lagging_replica).await.unwrap();
    cluster.update_config(|config| config.archive.as_mut().unwrap().url += "-missing").unwrap();
    cluster.start(lagging_replica).unwrap();
    let wait_until_current = async || {
        wait_until("every replica is current", async || {
            let replicas = list_replicas(&client).await;
            let is_current = |status: &&_| {
                matches!(status, ReplicaStatus { is_current: true, is_recovering: false, .. })
            };
            (replicas.iter().filter(is_current).count() == 3).then_some(replicas)
        })
        .await
    };
    wait_until_current().await;
    cluster.update_config(|config| config.archive = archive_config).unwrap();
    let writer = client.open_writer().await.unwrap();
    wait_until("replicas 0 and 1 have trimmed", async || {
        history.append_records(&writer, 4 << 20).await;
        wait_until_current().await[..2].iter().all(|status| status.trimmed.0 > 0).then_some(())
    })
    .await;
    cluster.kill(PAGE_SERVERS[1]);
    let directory = cluster.directory.path();
    fs::rename(directory.join("archive"), directory.join("lost")).unwrap();
    cluster.stop(lagging_replica).await.unwrap();
    cluster.start(lagging_replica).unwrap();
    let replicas = wait_until_current().await;

    cluster.run_command(&["archive", "create"]).expect_success();
    cluster.wipe(lagging_replica).unwrap();
    let archive = Archive::open(cluster.get_config()).await.unwrap();
    let majority_start = replicas[0].trimmed.min(replicas[1].trimmed);
    assert!(archive.find_last_segment_end().await.unwrap() >= majority_start);
    cluster.start(lagging_replica).unwrap();
    history.append_records(&writer, 50_000).await;
    wait_until_archived(&client, history.end).await;
}
