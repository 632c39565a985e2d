//! Replicas whose disks fill during an outage of the archive.

use std::fs;
use std::time::Duration;

use bytesize::ByteSize;
use surgepage_local_cluster::{ClusterLayout, NodeId};
use surgepage_protocol::ReplicaId;

use super::membership::{append_text, start_replicas};
use super::{LogCluster, append_megabytes};
use crate::harness::TestCluster;

async fn start_with_unmounted_archive() -> LogCluster {
    let cluster = TestCluster::start_with(ClusterLayout::default(), |config| {
        config.archive.as_mut().unwrap().upload_interval = Duration::from_millis(200)
    })
    .await;
    let cluster = LogCluster { client: cluster.connect(), cluster };
    append_text(&cluster, b"first").await;
    cluster.kill_all();
    rename_directory(&cluster, "archive", "unmounted");
    cluster
}

fn rename_directory(cluster: &LogCluster, from: &str, to: &str) {
    fs::rename(cluster.directory.path().join(from), cluster.directory.path().join(to)).unwrap();
}

/// Restarts every replica with no room for another segment file.
async fn restart_without_spare_files(cluster: &mut LogCluster, has_rebooted: bool) {
    cluster.kill_all();
    cluster.update_config(|config| config.max_log_size = Some(ByteSize::mib(192))).unwrap();
    for id in cluster.list_replicas() {
        for path in
            fs::read_dir(cluster.get_data_directory(id)).unwrap().map(|entry| entry.unwrap().path())
        {
            let is_segment = path.extension().is_some_and(|extension| extension == "segment");
            if is_segment && fs::read(&path).unwrap().iter().take(16).all(|byte| *byte == 0) {
                fs::remove_file(path).unwrap();
            }
        }
        if has_rebooted {
            cluster.remove_mark(id);
        }
    }
    start_replicas(cluster, &cluster.list_replicas()).await;
}

async fn fill_every_replica(cluster: &LogCluster) {
    cluster.start_all_replicas().await;
    let batches = append_megabytes(&cluster.connect().open_writer().await.unwrap(), 195).await;
    for id in cluster.list_replicas() {
        cluster
            .wait_for_status(id, "has six segments", |status| status.disk_used_bytes == 192 << 20)
            .await;
        cluster.assert_replica_holds(id, &batches[194..]).await;
    }
}

#[tokio::test]
async fn full_follower_trims_behind_the_uploads_of_another_replica() {
    let (mut cluster, follower) = (start_with_unmounted_archive().await, ReplicaId(2));
    start_replicas(&cluster, &[ReplicaId(0), ReplicaId(1)]).await;
    let writer = cluster.connect().open_writer().await.unwrap();
    cluster.update_config(|config| config.max_log_size = Some(ByteSize::mib(192))).unwrap();
    cluster.start_all_replicas().await;
    let batches = append_megabytes(&writer, 290).await;
    cluster.wait_for_status(follower, "is full", |status| status.is_disk_full).await;
    cluster.pause(NodeId::LogReplica(follower));
    rename_directory(&cluster, "unmounted", "archive");
    cluster
        .wait_for_status(ReplicaId(0), "has archived the log", |status| {
            status.archive.as_ref().is_some_and(|archive| archive.archived == batches[289].end)
        })
        .await;
    cluster.resume(NodeId::LogReplica(follower));
    cluster
        .wait_for_status(follower, "has caught up", |status| status.saved == batches[289].end)
        .await;
}

#[tokio::test]
async fn rebooted_replicas_without_room_for_an_entry_archive_and_trim() {
    let mut cluster = start_with_unmounted_archive().await;
    fill_every_replica(&cluster).await;
    restart_without_spare_files(&mut cluster, true).await;
    rename_directory(&cluster, "unmounted", "archive");
    append_text(&cluster, b"last").await;
}

#[tokio::test]
async fn leader_without_room_for_an_entry_trims_behind_the_page_servers() {
    let mut cluster = LogCluster::start().await;
    cluster.start_and_wait().await;
    cluster.stop_all().await.unwrap();
    fill_every_replica(&cluster).await;
    restart_without_spare_files(&mut cluster, false).await;
    cluster.start_all().unwrap();
    append_text(&cluster, b"last").await;
}

#[tokio::test]
async fn follower_that_missed_a_trim_repeats_it_while_no_page_server_reports() {
    let cluster = LogCluster::start().await;
    let [leader, other, follower] = cluster.find_roles().await;
    let end = append_megabytes(&cluster.connect().open_writer().await.unwrap(), 40).await[39].end;
    cluster.wait_for_status(follower, "has the log", |status| status.saved == end).await;
    cluster.kill_replica(follower);
    for id in [leader, other] {
        cluster.report_checkpoint(2, end).await;
        cluster.wait_for_status(id, "has trimmed", |status| status.trimmed.0 > 0).await;
    }
    append_text(&cluster, b"after the trim").await;
    cluster.kill_all();
    cluster.start_all_replicas().await;
    cluster.wait_for_status(follower, "has trimmed", |status| status.trimmed.0 > 0).await;
}

#[tokio::test]
async fn follower_without_an_archive_trims_nothing_that_the_leader_has_not_archived() {
    let mut cluster = start_with_unmounted_archive().await;
    let follower = ReplicaId(2);
    start_replicas(&cluster, &[ReplicaId(0), ReplicaId(1)]).await;
    let end = append_text(&cluster, b"not archived").await.end;
    cluster.update_config(|config| (config.archive, config.no_archive) = (None, true)).unwrap();
    cluster.start_replica(follower);
    cluster.wait_for_status(follower, "has the log", |status| status.saved == end).await;
    // Each report precedes a leader's tick, whose result the following entries carry.
    for _ in 0..5 {
        cluster.report_checkpoint(2, end).await;
        tokio::time::sleep(Duration::from_millis(100)).await;
        let saved = append_text(&cluster, b"later").await.end;
        let status =
            cluster.wait_for_status(follower, "follows", |status| status.saved == saved).await;
        assert!(status.trim_limit < end, "trim_limit is {}", status.trim_limit);
    }
}

#[tokio::test]
async fn log_recovers_after_a_reboot_without_a_replica_that_is_too_small() {
    let (mut cluster, small_id) = (LogCluster::create(3, |_| {}), ReplicaId(2));
    let start_processes = async |cluster: &mut LogCluster| {
        cluster.update_config(|config| config.max_log_size = None).unwrap();
        start_replicas(cluster, &[ReplicaId(0), ReplicaId(1)]).await;
        cluster.update_config(|config| config.max_log_size = Some(ByteSize::mib(192))).unwrap();
        start_replicas(cluster, &[small_id]).await;
    };
    start_processes(&mut cluster).await;
    cluster.wait_for_all_replicas().await;
    // A small leader would stop the writer. No page server runs, so nothing is trimmed.
    cluster.kill_replica(small_id);
    append_megabytes(&cluster.connect().open_writer().await.unwrap(), 290).await;
    cluster.start_replica(small_id);
    cluster.wait_for_status(small_id, "is full", |status| status.is_disk_full).await;
    append_text(&cluster, b"before the reboot").await;

    cluster.kill_all();
    cluster.list_replicas().into_iter().for_each(|id| cluster.remove_mark(id));
    start_processes(&mut cluster).await;
    // The other two disks are unproven, so an entry commits only if the third stores it too.
    cluster.assert_no_leader().await;
    cluster.kill_replica(small_id);
    let arguments = ["log", "recover", "--lost-replica=2", "--disks-not-rolled-back"];
    cluster.run_command(&arguments).expect_success();
    append_text(&cluster, b"after the reboot").await;
}
