//! Which disks count in a quorum, after moves and after several disk faults.

use std::fs;
use std::time::{Duration, Instant};

use surgepage_client::{PageId, SavedBatch};
use surgepage_local_cluster::{NodeId, PortReservation};
use surgepage_log_server::get_mark_path;
use surgepage_protocol::ReplicaId;
use surgepage_protocol::control::discovery::{EPOCH_LEASE, GetLogView};
use surgepage_protocol::control::log::{DiskTrust, GetLineage, Subscribe};

use super::commands::force_recovery;
use super::{LogCluster, append_batch, append_megabytes, generate_batch};
use crate::damage::backup::copy_path;
use crate::harness::{encode_write, wait_until};
use crate::monitoring::wait_for_problem;

/// Kills the replica `id`, and copies its data directory and its mark.
pub fn copy_host(cluster: &LogCluster, id: ReplicaId) {
    cluster.kill_replica(id);
    let directory = cluster.get_data_directory(id);
    copy_path(&directory, &directory.with_extension("copy"));
    fs::copy(get_mark_path(cluster.get_config(), id), directory.with_extension("mark")).unwrap();
}

/// Kills the replica `id`, and gives it the directory of [`copy_host`] without a mark.
pub fn restore_disk(cluster: &LogCluster, id: ReplicaId) {
    cluster.wipe_replica(id);
    cluster.remove_mark(id);
    let directory = cluster.get_data_directory(id);
    fs::rename(directory.with_extension("copy"), directory).unwrap();
}

pub async fn append_text(cluster: &LogCluster, text: &[u8]) -> SavedBatch {
    let writer = cluster.connect().open_writer().await.unwrap();
    let batch = append_batch(&writer, encode_write(PageId::new(1, 0), 0, text)).await;
    writer.close().await.unwrap();
    batch
}

pub async fn start_replicas(cluster: &LogCluster, ids: &[ReplicaId]) {
    for &id in ids {
        cluster.start_replica(id);
        cluster.wait_for_status(id, "answers", |_| true).await;
    }
}

#[tokio::test]
async fn disk_and_mark_of_a_previous_host_count_in_no_quorum() {
    let cluster = LogCluster::start().await;
    append_text(&cluster, b"old").await;
    let [holder, lagging, moved] = cluster.find_roles().await;
    copy_host(&cluster, moved);
    cluster.wipe_replica(moved);
    cluster.remove_mark(moved);
    cluster.start_all_replicas().await;
    cluster.kill_replica(lagging);
    let batch = append_text(&cluster, b"new").await;

    cluster.kill_replica(holder);
    restore_disk(&cluster, moved);
    let mark_copy = cluster.get_data_directory(moved).with_extension("mark");
    fs::copy(mark_copy, get_mark_path(cluster.get_config(), moved)).unwrap();
    start_replicas(&cluster, &[lagging, moved]).await;
    cluster.assert_no_leader().await;
    cluster
        .wait_for_status(moved, "is stale", |status| status.disk_trust == DiskTrust::Stale)
        .await;
    cluster.start_replica(holder);
    cluster.assert_replica_holds(moved, &[batch]).await;
}

#[tokio::test]
async fn refused_replacement_changes_no_address() {
    let mut cluster = LogCluster::start().await;
    let ports = [(); 2].map(|()| PortReservation::acquire().unwrap());
    // Replica 1 cannot reach replica 0, but replica 2 can.
    cluster.kill_replica(ReplicaId(1));
    cluster
        .update_config(|config| config.log_replicas[0].address = ports[0].get_address())
        .unwrap();
    start_replicas(&cluster, &[ReplicaId(1)]).await;
    cluster
        .update_config(|config| config.log_replicas[0].address = ports[1].get_address())
        .unwrap();
    cluster.run_command(&["log", "replace-replica", "--id", "0"]).expect_error(1, "still answers");
    let view = cluster.client.call_replica(ReplicaId(1), &GetLogView {}).await.unwrap();
    assert_eq!(view.moved_replicas, []);
}

#[tokio::test]
async fn empty_disk_and_older_disk_elect_no_leader() {
    let cluster = LogCluster::start().await;
    append_text(&cluster, b"old").await;
    let [emptied, older, lagging] = cluster.find_roles().await;
    copy_host(&cluster, older);
    cluster.start_all_replicas().await;
    cluster.kill_replica(lagging);
    append_text(&cluster, b"new").await;
    cluster.wipe_replica(emptied);
    restore_disk(&cluster, older);
    start_replicas(&cluster, &[emptied, older, lagging]).await;
    cluster.assert_no_leader().await;
}

#[tokio::test]
async fn forced_recovery_after_a_reboot_with_one_lost_disk_keeps_every_record() {
    let cluster = LogCluster::start().await;
    let batches = [append_text(&cluster, b"saved").await];
    cluster.kill_all();
    cluster.wipe_replica(ReplicaId(0));
    cluster.list_replicas().into_iter().for_each(|id| cluster.remove_mark(id));
    force_recovery(&cluster, batches[0].end).await.expect_success();
    for id in cluster.list_replicas() {
        cluster.assert_replica_holds(id, &batches).await;
    }
}

#[tokio::test]
async fn two_empty_disks_do_not_continue_a_log_without_records() {
    let cluster = LogCluster::start().await;
    let [first, second, survivor] = cluster.find_roles().await;
    cluster.kill_replica(survivor);
    append_text(&cluster, b"lost").await;
    [first, second].into_iter().for_each(|id| cluster.wipe_replica(id));
    start_replicas(&cluster, &[first, second, survivor]).await;
    cluster.assert_no_leader().await;
}

/// Saves a batch, and then gives the stopped replicas `ids` disks from before it.
async fn roll_back_batch(cluster: &LogCluster, ids: &[ReplicaId]) -> SavedBatch {
    append_text(cluster, b"old").await;
    ids.iter().for_each(|id| copy_host(cluster, *id));
    cluster.start_and_wait().await;
    let batch = append_text(cluster, b"new").await;
    cluster.client.get_page(PageId::new(1, 0), batch.end).await.unwrap();
    for id in cluster.list_replicas() {
        cluster.assert_replica_holds(id, std::slice::from_ref(&batch)).await;
    }
    ids.iter().for_each(|id| restore_disk(cluster, *id));
    batch
}

#[tokio::test]
async fn older_disks_give_no_position_while_a_page_server_holds_more() {
    let cluster = LogCluster::start().await;
    roll_back_batch(&cluster, &cluster.list_replicas()).await;
    cluster.start_all_replicas().await;
    wait_for_problem(&cluster.client, "page_server_ahead_of_log").await;
    cluster.assert_no_leader().await;
    assert!(cluster.client.with_timeout(Duration::from_secs(1)).open_writer().await.is_err());
}

#[tokio::test]
async fn older_disks_save_no_record_until_leases_on_the_lost_history_have_expired() {
    let cluster = LogCluster::start().await;
    let writer = cluster.client.open_writer().await.unwrap();
    append_batch(&writer, generate_batch(1)).await;
    cluster.list_replicas().into_iter().for_each(|id| copy_host(&cluster, id));
    cluster.list_replicas().into_iter().for_each(|id| restore_disk(&cluster, id));
    let start_time = Instant::now();
    cluster.start_all_replicas().await;
    append_batch(&writer, generate_batch(2)).await;
    assert!(start_time.elapsed() >= EPOCH_LEASE, "{:?}", start_time.elapsed());
}

/// Returns a cluster whose page servers hold a lost batch, and started after the log had passed it.
async fn start_with_late_page_servers() -> LogCluster {
    let cluster = LogCluster::start().await;
    let lost_batch = roll_back_batch(&cluster, &cluster.list_replicas()).await;
    cluster.stop_all().await.unwrap();
    cluster.start_all_replicas().await;
    assert_eq!(append_text(&cluster, b"two").await.end, lost_batch.end);
    cluster.start_all().unwrap();
    let client = cluster.client.with_timeout(Duration::from_millis(500));
    wait_until("the page servers are reported", async || {
        let page = client.get_page(PageId::new(1, 0), lost_batch.end).await.ok().flatten();
        assert!(page.is_none_or(|page| page.starts_with(b"two")), "the lost batch was served");
        let status = cluster.client.get_cluster_status().await;
        status
            .find_leader()?
            .problems
            .iter()
            .any(|problem| problem.kind == "store_diverged")
            .then_some(())
    })
    .await;
    cluster
}

#[tokio::test]
async fn late_page_server_never_serves_the_records_that_older_disks_lack() {
    start_with_late_page_servers().await;
}

#[tokio::test]
async fn older_disks_give_no_position_once_a_late_page_server_has_reported() {
    let cluster = start_with_late_page_servers().await;
    wait_for_problem(&cluster.client, "saved_records_lost").await;
    cluster.kill_all();
    for server in &cluster.get_config().page_servers {
        cluster.wipe(NodeId::PageServer(server.id)).unwrap();
    }
    cluster.start_all().unwrap();
    wait_for_problem(&cluster.client, "saved_records_lost").await;
    cluster.assert_no_leader().await;

    let status = cluster.client.get_cluster_status().await;
    let end = status.find_leader().unwrap().log_end;
    force_recovery(&cluster, end).await.expect_success();
    let page = cluster.connect().get_page(PageId::new(1, 0), end).await.unwrap();
    assert!(page.unwrap().starts_with(b"two"));
    assert_eq!(append_text(&cluster, b"next").await.start, end);
}

#[tokio::test]
async fn damaged_entry_is_not_replaced_with_that_of_older_disks() {
    let cluster = LogCluster::start_with(5, |_| {}).await;
    let [older @ .., witness] = cluster.find_roles::<5>().await;
    append_text(&cluster, b"old").await;
    older.iter().for_each(|id| copy_host(&cluster, *id));
    let append_log = async |ids: &[ReplicaId]| {
        start_replicas(&cluster, ids).await;
        let batches = append_megabytes(&cluster.connect().open_writer().await.unwrap(), 36).await;
        for &id in ids {
            cluster.assert_replica_holds(id, &batches[35..]).await;
        }
    };
    append_log(&cluster.list_replicas()).await;
    cluster.kill_all();
    older.iter().for_each(|id| restore_disk(&cluster, *id));
    append_log(&older).await;
    let directory = cluster.get_data_directory(witness);
    let read_segments = || {
        let paths = fs::read_dir(&directory).unwrap().map(|entry| entry.unwrap().path());
        let paths = paths.filter(|path| path.extension().is_some_and(|name| name == "segment"));
        Vec::from_iter(paths.map(|path| (fs::read(&path).unwrap(), path)))
    };
    // Byte 16 is the lowest of the segment's sequence number.
    let (mut bytes, path) = read_segments().into_iter().find(|(bytes, _)| bytes[16] == 1).unwrap();
    bytes[500_000] ^= 1;
    fs::write(&path, &bytes).unwrap();
    cluster.start_replica(witness);
    let status = cluster
        .wait_for_status(witness, "has tried the repair", |status| {
            status.repair_count > 0
                || status.problems.iter().any(|problem| problem.kind == "log_entry_damaged")
        })
        .await;
    assert_eq!(status.repair_count, 0);
    assert!(fs::read(&path).unwrap() == bytes, "the last copy of the lost records has changed");
}

#[tokio::test]
async fn older_disks_give_no_position_while_a_replica_holds_other_records() {
    let cluster = LogCluster::start_with(5, |_| {}).await;
    let [older @ .., witness] = cluster.find_roles::<5>().await;
    let batch = roll_back_batch(&cluster, &older).await;
    let subscribe = Subscribe { start: batch.end, shards: None, ..Subscribe::default() };
    let lineage = cluster.client.call_replica(witness, &GetLineage {}).await.unwrap();
    let origin = lineage.find_origin(batch.end);
    cluster.pause(NodeId::LogReplica(witness));
    for server in &cluster.get_config().page_servers {
        cluster.kill(NodeId::PageServer(server.id));
    }
    // The older disks pass the lost batch's term, and then its position.
    loop {
        start_replicas(&cluster, &older).await;
        for id in older {
            cluster.wait_for_status(id, "has recovered", |status| !status.is_recovering).await;
        }
        if cluster.wait_for_status(older[0], "answers", |_| true).await.last_term
            > origin.unwrap().term
        {
            break;
        }
        older.iter().for_each(|id| cluster.kill_replica(*id));
        older.iter().for_each(|id| cluster.remove_mark(*id));
    }
    append_batch(&cluster.connect().open_writer().await.unwrap(), generate_batch(1)).await;
    wait_until("a subscriber with the lost batch is fenced", async || {
        let mut connection = cluster.connect_to_replica(older[0]).await;
        let error = connection.call(&Subscribe { origin, ..subscribe.clone() }).await.unwrap_err();
        error.to_string().contains("not part of this log").then_some(())
    })
    .await;

    cluster.resume(NodeId::LogReplica(witness));
    wait_for_problem(&cluster.client, "log_replica_ahead_of_log").await;
    cluster.assert_no_leader().await;
}

#[tokio::test]
async fn older_disks_give_no_position_while_a_writer_knows_of_more() {
    let cluster = LogCluster::start().await;
    let writer = cluster.client.open_writer().await.unwrap();
    cluster.list_replicas().into_iter().for_each(|id| copy_host(&cluster, id));
    cluster.start_all_replicas().await;
    append_batch(&writer, generate_batch(1)).await;
    cluster.kill_all();
    cluster.list_replicas().into_iter().for_each(|id| restore_disk(&cluster, id));
    cluster.start_all_replicas().await;
    wait_for_problem(&cluster.client, "writer_ahead_of_log").await;
    cluster.assert_no_leader().await;
}

#[tokio::test]
async fn older_disks_give_no_position_once_a_writer_of_a_later_epoch_has_reported() {
    let cluster = LogCluster::start().await;
    let end = append_text(&cluster, b"saved").await.end;
    cluster.wait_for_all_replicas().await;
    let [.., survivor] = cluster.find_roles::<3>().await;
    cluster.list_replicas().into_iter().for_each(|id| copy_host(&cluster, id));
    cluster.list_replicas().into_iter().filter(|id| *id != survivor).for_each(|id| {
        cluster.wipe_replica(id);
    });
    force_recovery(&cluster, end).await.expect_success();
    let writer = cluster.connect().open_writer().await.unwrap();
    append_batch(&writer, generate_batch(1)).await;
    cluster.kill_all();
    cluster.list_replicas().into_iter().for_each(|id| restore_disk(&cluster, id));
    cluster.start_all_replicas().await;
    let problem = wait_for_problem(&cluster.connect(), "saved_records_lost").await;
    assert!(problem.cause.contains("a writer has appended in the later epoch"), "{problem:?}");
    cluster.assert_no_leader().await;
}

#[tokio::test]
async fn disks_continue_after_another_log_has_replaced_their_marks() {
    let cluster = LogCluster::start().await;
    let end = append_text(&cluster, b"saved").await.end;
    for id in cluster.list_replicas() {
        copy_host(&cluster, id);
    }
    cluster.list_replicas().into_iter().for_each(|id| cluster.wipe_replica(id));
    cluster.start_all_replicas().await;
    for id in cluster.list_replicas() {
        cluster.wipe_replica(id);
        let directory = cluster.get_data_directory(id);
        fs::rename(directory.with_extension("copy"), directory).unwrap();
    }
    cluster.start_all_replicas().await;
    assert_eq!(cluster.connect().get_saved_position().await.unwrap(), end);
}

#[tokio::test]
async fn current_disk_that_returns_to_older_ones_keeps_its_records() {
    let cluster = LogCluster::start().await;
    let (ids, current) = (cluster.list_replicas(), ReplicaId(0));
    append_text(&cluster, b"old").await;
    ids.iter().for_each(|id| copy_host(&cluster, *id));
    cluster.start_and_wait().await;
    let batch = append_text(&cluster, b"new").await;
    cluster.client.get_page(PageId::new(1, 0), batch.end).await.unwrap();
    cluster.assert_replica_holds(current, std::slice::from_ref(&batch)).await;
    cluster.kill_replica(current);
    let directory = cluster.get_data_directory(current);
    copy_path(&directory, &directory.with_extension("current"));
    ids.iter().for_each(|id| restore_disk(&cluster, *id));
    cluster.start_all_replicas().await;
    wait_for_problem(&cluster.client, "saved_records_lost").await;

    cluster.wipe_replica(current);
    fs::rename(directory.with_extension("current"), directory).unwrap();
    cluster.start_replica(current);
    cluster.wait_for_status(current, "follows", |status| status.leader.is_some()).await;
    force_recovery(&cluster, batch.end).await.expect_error(1, "log replica 0 holds records");
    ids[1..].iter().for_each(|id| cluster.wipe_replica(*id));
    force_recovery(&cluster, batch.end).await.expect_success();
    cluster.assert_replica_holds(ReplicaId(1), &[batch]).await;
}

#[tokio::test]
async fn forced_recovery_is_refused_without_any_log() {
    let cluster = LogCluster::start().await;
    cluster.start_and_wait().await;
    let end = append_text(&cluster, b"saved").await.end;
    cluster.client.get_page(PageId::new(1, 0), end).await.unwrap();
    cluster.kill_all();
    for id in cluster.list_replicas() {
        fs::remove_dir_all(cluster.get_data_directory(id)).unwrap();
    }
    force_recovery(&cluster, end).await.expect_error(1, "every log replica is empty");
}
