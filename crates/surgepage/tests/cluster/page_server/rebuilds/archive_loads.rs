//! A new archive becomes restorable, and shards that no server has are loaded from it promptly.

use surgepage_archive::Archive;

use super::*;
use crate::archive::wait_until_archived;

impl Scenario {
    async fn remove_archive(&self) {
        wait_until_archived(&self.client, self.history.end).await;
        let directory = self.cluster.directory.path();
        fs::rename(directory.join("archive"), directory.join("lost")).unwrap();
    }

    async fn wait_for_oldest_restorable(&self) -> Position {
        let archive = Archive::open(self.cluster.get_config()).await.unwrap();
        wait_until("the archive has a range", async || {
            archive.find_restorable_range().await.unwrap().oldest
        })
        .await
    }
}

/// Makes a new archive need snapshots although it starts with the log.
fn omit_is_imported(config: &mut surgepage_client::ClusterConfig) {
    config.is_imported = None;
}

#[tokio::test]
async fn expired_log_makes_a_snapshot_due_below_min_snapshot_distance() {
    let mut scenario = Scenario::start_with(1, SHORT_HISTORY, |config| {
        let archive = config.archive.as_mut().unwrap();
        (archive.retention, archive.min_snapshot_distance) = (SHORT_HISTORY, ByteSize::gb(1));
    })
    .await;
    let archive = Archive::open(scenario.cluster.get_config()).await.unwrap();
    wait_until("the first log is deleted", async || {
        scenario.append_batch(&encode_write(PageId::new(2, 0), 0, &[1; 4096]).repeat(4)).await;
        archive.find_restorable_range().await.ok()?.oldest.filter(|oldest| *oldest > Position(0))
    })
    .await;
}

#[tokio::test]
async fn snapshot_whose_manifest_is_lost_is_taken_again() {
    let mut scenario = Scenario::start_with(1, SHORT_HISTORY, |config| {
        let archive = config.archive.as_mut().unwrap();
        (archive.retention, archive.min_snapshot_distance) = (4 * SHORT_HISTORY, ByteSize::kb(100));
    })
    .await;
    scenario.append_batch(&encode_write(PageId::new(2, 0), 0, &[1; 4096]).repeat(100)).await;
    let directory = scenario.cluster.directory.path().join("archive/manifests");
    for _ in 0..2 {
        let path = wait_until("a manifest is written", async || {
            Some(fs::read_dir(&directory).ok()?.next()?.unwrap().path())
        });
        fs::remove_file(path.await).unwrap();
    }
}

#[tokio::test]
async fn new_archive_after_a_trim_needs_a_copy_of_every_shard() {
    let mut scenario = Scenario::start_with(1, SHORT_HISTORY, |_| {}).await;
    scenario.append_until_log_is_trimmed().await;
    scenario.cluster.kill(SERVER);
    scenario.remove_archive().await;
    let cluster = &scenario.cluster;
    cluster.run_command(&["archive", "create"]).expect_error(1, "complete copy of every shard");
    cluster.run_command(&["archive", "create", "--accept-lost-shards"]).expect_success();
}

#[tokio::test]
async fn new_archive_gets_snapshots_of_workers_without_pages() {
    let mut scenario = Scenario::start_with(3, LONG_HISTORY, omit_is_imported).await;
    scenario.append_records(1).await;
    scenario.remove_archive().await;
    scenario.cluster.run_command(&["archive", "create"]).expect_success();
    assert_eq!(scenario.wait_for_oldest_restorable().await, scenario.history.end);
}

#[tokio::test]
async fn new_archive_gets_snapshots_while_a_first_copy_is_down() {
    let mut scenario = Scenario::start_with(2, LONG_HISTORY, omit_is_imported).await;
    scenario.append_records(40_000).await;
    scenario.cluster.kill(OTHER_SERVER);
    scenario.cluster.stop(SERVER).await.unwrap();
    scenario.remove_archive().await;
    scenario.cluster.run_command(&["archive", "create"]).expect_success();
    scenario.cluster.start(SERVER).unwrap();
    assert_eq!(scenario.wait_for_oldest_restorable().await, scenario.history.end);
}

#[tokio::test]
async fn snapshot_from_before_a_new_archive_is_taken_again() {
    let mut scenario = Scenario::start_with(1, LONG_HISTORY, |_| {}).await;
    scenario.append_records(40_000).await;
    let end = scenario.history.end;
    scenario.wait_for_status("the log is received", |status| status.received == end).await;
    scenario.cluster.stop(SERVER).await.unwrap();
    scenario.remove_archive().await;
    Archive::create_at(scenario.cluster.get_config(), end).await.unwrap();
    let archive = Archive::open(scenario.cluster.get_config()).await.unwrap();
    let mut snapshot = surgepage_archive::SnapshotWriter::new(archive, Position(0));
    for shard in (0..64).map(surgepage_protocol::shard::ShardId) {
        snapshot.write_pages(shard, Position(0), &[]).await.unwrap();
    }
    snapshot.publish(end).await.unwrap();
    scenario.cluster.start(SERVER).unwrap();
    assert_eq!(scenario.wait_for_oldest_restorable().await, end);
}

#[tokio::test]
async fn lease_from_before_a_new_archive_does_not_block_a_rebuild() {
    let mut scenario = Scenario::start_with(1, SHORT_HISTORY, omit_is_imported).await;
    scenario.append_records(40_000).await;
    scenario.append_leased_records(40_000).await;
    let end = scenario.history.end;
    scenario.wait_for_status("the log is received", |status| status.received == end).await;
    scenario.remove_archive().await;
    scenario.cluster.run_command(&["archive", "create"]).expect_success();
    scenario.cluster.stop(SERVER).await.unwrap();
    scenario.cluster.start(SERVER).unwrap();
    scenario.wait_for_oldest_restorable().await;
    scenario.append_records(40_000).await;

    scenario.cluster.wipe(SERVER).unwrap();
    scenario.cluster.start(SERVER).unwrap();
    for position in [end, scenario.history.end] {
        scenario.history.assert_pages_match(&scenario.client, position).await;
    }
    let client = scenario.cluster.connect().with_timeout(Duration::from_secs(1));
    client.get_page(PageId::new(1, 0), scenario.leased_positions[0]).await.unwrap_err();
}

#[tokio::test]
async fn shards_of_two_lost_disks_do_not_wait_for_rereplication_timeout() {
    let mut scenario = Scenario::start_with(3, SHORT_HISTORY, |config| {
        config.rereplication_timeout = 10 * TIMEOUT
    })
    .await;
    scenario.append_records(1 << 20).await;
    scenario.wait_until_history_expires().await;
    scenario.cluster.wipe(SERVER).unwrap();
    scenario.cluster.wipe(OTHER_SERVER).unwrap();
    scenario.cluster.start_and_wait().await;
    scenario.history.assert_pages_match(&scenario.client, scenario.history.end).await;
}

#[tokio::test]
async fn server_of_a_new_cluster_copies_from_its_peer_if_the_archive_fails() {
    let mut scenario = Scenario::start_with(2, LONG_HISTORY, |_| {}).await;
    scenario.append_leased_records(40_000).await;
    scenario.remove_archive().await;
    scenario.cluster.wipe(SERVER).unwrap();
    scenario.cluster.start(SERVER).unwrap();
    scenario
        .wait_for_status("all shards are loaded", |status| status.ready_shard_count == 64)
        .await;
    scenario.cluster.kill(OTHER_SERVER);
    for position in scenario.leased_positions.iter().chain([&scenario.history.end]) {
        scenario.history.assert_pages_match(&scenario.client, *position).await;
    }
}
