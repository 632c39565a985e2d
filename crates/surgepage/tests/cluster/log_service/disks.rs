//! Empty, older, full and damaged disks, and trimming.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::Duration;

use bytesize::ByteSize;
use surgepage_client::{ClientError, PageId, SavedBatch};
use surgepage_format::Position;
use surgepage_local_cluster::{NodeId, PortReservation};
use surgepage_protocol::control::log::{DiskTrust, Subscribe};
use surgepage_protocol::control::page_server::GetServerStatus;
use surgepage_protocol::message::{Append, Appended};
use surgepage_protocol::{ReplicaId, ServerId, ServiceError, WorkerId};

use super::requests::send_append;
use super::{LogCluster, append_batch, append_megabytes, generate_batch};
use crate::harness::{encode_write, wait_for_log_space_pushback, wait_until};

#[derive(PartialEq)]
enum Disk {
    Empty,
    RolledBack,
}

#[derive(PartialEq)]
enum Mark {
    Kept,
    Lost,
}

/// Commits on A and B, gives B an empty or older disk, and cuts off A.
async fn check_stale_disk_loses_nothing(disk: Disk, mark: Mark) {
    let cluster = LogCluster::start().await;
    let writer = cluster.client.open_writer().await.unwrap();
    let first_batch = append_batch(&writer, generate_batch(1)).await;
    let [replica_a, replica_b, replica_c] = cluster.find_roles().await;
    let (directory, backup) =
        (cluster.get_data_directory(replica_b), cluster.directory.path().join("backup"));
    cluster.kill_replica(replica_b);
    fs::create_dir(&backup).unwrap();
    for entry in fs::read_dir(&directory).unwrap().map(Result::unwrap) {
        fs::copy(entry.path(), backup.join(entry.file_name())).unwrap();
    }
    cluster.start_replica(replica_b);
    cluster.kill_replica(replica_c);
    let batches = [first_batch, append_batch(&writer, generate_batch(1)).await];

    cluster.pause(NodeId::LogReplica(replica_a));
    cluster.wipe_replica(replica_b);
    if disk == Disk::RolledBack {
        fs::rename(&backup, &directory).unwrap();
    }
    if mark == Mark::Lost {
        cluster.remove_mark(replica_b);
    }
    cluster.start_replica(replica_b);
    cluster.start_replica(replica_c);
    cluster.wait_for_status(replica_c, "trusts its disk", |status| !status.is_recovering).await;
    cluster.wait_for_status(replica_b, "is recovering", |status| status.is_recovering).await;
    cluster.assert_no_leader().await;
    let subscribe = Subscribe { start: Position(0), shards: None, ..Subscribe::default() };
    let refusal = cluster.connect_to_replica(replica_b).await.call(&subscribe).await.unwrap_err();
    assert!(refusal.to_string().contains("is recovering"), "{refusal}");

    cluster.resume(NodeId::LogReplica(replica_a));
    cluster.wait_for_all_replicas().await;
    cluster.kill_replica(replica_a);
    assert_eq!(cluster.client.get_saved_position().await.unwrap(), batches[1].end);
    cluster.assert_replica_holds(replica_b, &batches).await;
    cluster.assert_replica_holds(replica_c, &batches).await;
}

#[tokio::test]
async fn wiped_replica_with_its_mark_loses_nothing() {
    check_stale_disk_loses_nothing(Disk::Empty, Mark::Kept).await;
}

#[tokio::test]
async fn wiped_replica_without_its_mark_loses_nothing() {
    check_stale_disk_loses_nothing(Disk::Empty, Mark::Lost).await;
}

#[tokio::test]
async fn rolled_back_replica_with_its_mark_loses_nothing() {
    check_stale_disk_loses_nothing(Disk::RolledBack, Mark::Kept).await;
}

#[tokio::test]
async fn rolled_back_replica_without_its_mark_loses_nothing() {
    check_stale_disk_loses_nothing(Disk::RolledBack, Mark::Lost).await;
}

#[tokio::test]
async fn four_of_five_replicas_without_records_elect_no_leader() {
    let cluster = LogCluster::start_with(5, |_| {}).await;
    cluster.wait_for_all_replicas().await;
    let [survivor, others @ ..] = cluster.find_roles::<5>().await;
    let (wiped_replicas, lagging_replicas) = others.split_at(2);
    lagging_replicas.iter().for_each(|id| cluster.kill_replica(*id));
    let writer = cluster.client.open_writer().await.unwrap();
    let batches = [append_batch(&writer, generate_batch(1)).await];

    cluster.kill_replica(survivor);
    for &id in wiped_replicas {
        cluster.wipe_replica(id);
        cluster.remove_mark(id);
    }
    others.iter().for_each(|id| cluster.start_replica(*id));
    for id in others {
        cluster.wait_for_status(id, "has started", |_| true).await;
    }
    cluster.assert_no_leader().await;

    cluster.start_replica(survivor);
    cluster.wait_for_all_replicas().await;
    for id in others {
        cluster.assert_replica_holds(id, &batches).await;
    }
}

#[tokio::test]
async fn full_disk_pushes_back_until_two_copies_allow_trimming() {
    let cluster =
        LogCluster::start_with(3, |config| config.max_log_size = Some(ByteSize::mib(192))).await;
    let idle_writer = cluster.client.open_writer().await.unwrap();
    let oldest_batch = append_batch(&idle_writer, generate_batch(1)).await;
    let writer = cluster.client.open_writer().await.unwrap();
    let free_space = async {
        let leader = wait_for_log_space_pushback(&cluster.client).await;
        cluster.report_checkpoint(1, leader.saved).await;
        tokio::time::sleep(Duration::from_secs(1)).await;
        assert_eq!(
            cluster.wait_for_status(leader.id, "answers", |_| true).await.trimmed,
            Position(0)
        );
        loop {
            cluster.report_checkpoint(2, leader.saved).await;
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    let batches = tokio::select! {
        batches = append_megabytes(&writer, 200) => batches,
        () = free_space => unreachable!(),
    };

    // An empty replica gets a snapshot, which still deduplicates the trimmed append.
    for id in cluster.list_replicas() {
        cluster.wait_for_status(id, "has trimmed", |status| status.trimmed > Position(0)).await;
    }
    for id in cluster.list_replicas() {
        cluster.wipe_replica(id);
        cluster.start_replica(id);
        cluster.assert_replica_holds(id, &batches[190..]).await;
    }
    let SavedBatch { start, end, records: batch } = oldest_batch;
    let retry = Append {
        writer: idle_writer.get_id(),
        sequence: 1,
        expected_start: None,
        condition: None,
        batch,
    };
    assert_eq!(send_append(&cluster, &retry).await, Ok(Appended { start, end }));
    let error = cluster.client.subscribe(start).read_batch().await.unwrap_err();
    assert!(matches!(error, ClientError::Service(ServiceError::TooOld { .. })), "{error}");
}

/// Flips one bit inside the stored copy of `batch`.
pub fn damage_batch(directory: &Path, batch: &SavedBatch) {
    for entry in fs::read_dir(directory).unwrap().map(Result::unwrap) {
        let contents = fs::read(entry.path()).unwrap();
        if let Some(offset) = contents.windows(32).position(|bytes| bytes == &batch.records[..32]) {
            let file = fs::File::options().write(true).open(entry.path()).unwrap();
            file.write_all_at(&[contents[offset + 100] ^ 1], offset as u64 + 100).unwrap();
            return file.sync_all().unwrap();
        }
    }
    panic!("no file in {directory:?} holds the batch");
}

#[tokio::test]
async fn bit_rot_is_repaired_by_the_scrub_and_by_a_read() {
    let cluster = LogCluster::start().await;
    let batches = append_megabytes(&cluster.client.open_writer().await.unwrap(), 70).await;
    let [_, follower, _] = cluster.find_roles().await;
    cluster.assert_replica_holds(follower, &batches[69..]).await;
    cluster.stop(NodeId::LogReplica(follower)).await.unwrap();
    damage_batch(&cluster.get_data_directory(follower), &batches[1]);
    cluster.start_replica(follower);
    cluster.wait_for_status(follower, "has scrubbed", |status| status.repair_count == 1).await;

    damage_batch(&cluster.get_data_directory(follower), &batches[0]);
    cluster.assert_replica_holds(follower, &batches).await;
    cluster.assert_replica_holds(follower, &batches[..2]).await;
    let status = cluster.wait_for_status(follower, "answers", |_| true).await;
    assert_eq!((status.damage_count, status.repair_count), (2, 2));
}

#[tokio::test]
async fn damaged_tail_is_not_mistaken_for_a_torn_write() {
    let cluster = LogCluster::start().await;
    let writer = cluster.client.open_writer().await.unwrap();
    let [replica_a, replica_b, replica_c] = cluster.find_roles().await;
    cluster.kill_replica(replica_c);
    let batch = append_batch(&writer, generate_batch(1)).await;
    cluster.kill_all();
    damage_batch(&cluster.get_data_directory(replica_b), &batch);
    cluster.start_replica(replica_b);
    cluster.start_replica(replica_c);
    cluster
        .wait_for_status(replica_b, "is stale", |status| status.disk_trust == DiskTrust::Stale)
        .await;
    cluster.assert_no_leader().await;
    cluster.start_replica(replica_a);
    cluster.assert_replica_holds(replica_b, &[batch]).await;
}

#[tokio::test]
async fn page_server_never_serves_the_history_of_a_lost_log() {
    let mut cluster = LogCluster::start_with(1, |_| {}).await;
    cluster.start_and_wait().await;
    let (page_id, returning_server) = (PageId::new(1, 1), NodeId::PageServer(ServerId(0)));
    let write_page = async |data| {
        let writer = cluster.client.open_writer().await.unwrap();
        let end = append_batch(&writer, encode_write(page_id, 0, data)).await.end;
        writer.close().await.unwrap();
        end
    };
    let position = write_page(b"old").await;
    let worker = WorkerId { server: ServerId(0), index: 0 };
    wait_until("page server 0 has the record", async || {
        let status = cluster.client.call_worker(worker, &GetServerStatus {}).await.ok()?;
        (status.workers[0].received == position).then_some(())
    })
    .await;
    cluster.stop_all().await.unwrap();
    cluster.wipe_replica(ReplicaId(0));
    cluster.start_replica(ReplicaId(0));
    assert_eq!(write_page(b"new").await, position);

    // A server that reaches no replica serves what it has, but not to clients of the new log.
    let (address, unused_port) =
        (cluster.get_config().log_replicas[0].address.clone(), PortReservation::acquire().unwrap());
    cluster
        .update_config(|config| config.log_replicas[0].address = unused_port.get_address())
        .unwrap();
    cluster.cluster.start(returning_server).unwrap();
    let client = cluster.client.with_timeout(Duration::from_secs(1));
    wait_until("page server 0 refuses the new epoch", async || {
        let error = client.get_page(page_id, position).await.unwrap_err();
        error.to_string().contains("has not joined log epoch").then_some(())
    })
    .await;

    cluster.kill(returning_server);
    cluster.update_config(|config| config.log_replicas[0].address = address).unwrap();
    cluster.cluster.start(returning_server).unwrap();
    wait_until("page server 0 reports the divergence", async || {
        cluster.read_log_tail(returning_server).contains("not part of this log").then_some(())
    })
    .await;
    let client = cluster.client.with_timeout(Duration::from_secs(3));
    assert!(client.get_page(page_id, position).await.is_err());
}

#[tokio::test]
async fn single_copy_is_refused_once_the_log_is_trimmed_without_an_archive() {
    let mut cluster = LogCluster::start_with(1, |_| {}).await;
    append_megabytes(&cluster.client.open_writer().await.unwrap(), 40).await;
    cluster.report_checkpoint(2, cluster.client.get_saved_position().await.unwrap()).await;
    let id = cluster.list_replicas()[0];
    cluster.wait_for_status(id, "has trimmed", |status| status.trimmed.0 > 0).await;
    cluster.kill_replica(id);
    cluster.cluster.update_config(|config| config.copies = 1).unwrap();
    cluster.start_replica(id);
    wait_until("the replica refuses to start", async || {
        cluster
            .read_log_tail(NodeId::LogReplica(id))
            .contains("copies cannot fall to 1")
            .then_some(())
    })
    .await;
}
