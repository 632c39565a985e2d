//! Writers and replica disks that outlast the epoch of their log.

use std::fs;
use std::process::Command;

use surgepage_protocol::{NodeId, ReplicaId};

use super::commands::force_recovery;
use super::problems::assert_cluster_fails;
use super::{LogCluster, append_batch, generate_batch};
use crate::harness::TIMEOUT;

/// Leaves the stopped replica `id` without a data directory, as if its disk were not mounted.
fn detach_disk(cluster: &LogCluster, id: ReplicaId) {
    let directory = cluster.get_data_directory(id);
    fs::rename(&directory, directory.with_extension("detached")).unwrap();
}

/// Restarts the replica `id` on the directory that [`detach_disk`] moved.
fn reattach_disk(cluster: &LogCluster, id: ReplicaId) {
    cluster.wipe_replica(id);
    let directory = cluster.get_data_directory(id);
    fs::rename(directory.with_extension("detached"), directory).unwrap();
    cluster.start_replica(id);
}

async fn assert_replica_stays_isolated(cluster: &LogCluster, id: ReplicaId) {
    let has_logged = || cluster.read_log_tail(NodeId::LogReplica(id)).contains("another epoch");
    let status = cluster
        .wait_for_status(id, "has heard a peer", |status| !status.is_recovering || has_logged())
        .await;
    assert!(status.is_recovering && status.leader.is_none(), "{status:?}");
}

#[tokio::test]
async fn session_of_a_lost_log_is_not_mistaken_for_a_new_one() {
    let cluster = LogCluster::start_with(1, |_| {}).await;
    let old_writer = cluster.client.open_writer().await.unwrap();
    cluster.wipe_replica(ReplicaId(0));
    cluster.start_replica(ReplicaId(0));
    let new_writer = cluster.client.open_writer().await.unwrap();
    append_batch(&new_writer, generate_batch(1)).await;
    let error = old_writer.append(generate_batch(1)).await.unwrap_err();
    assert!(error.to_string().contains("is closed or has expired"), "{error}");
}

#[tokio::test]
async fn disk_that_returns_after_a_forced_recovery_is_part_of_no_quorum() {
    let cluster = LogCluster::start().await;
    let writer = cluster.client.open_writer().await.unwrap();
    let [lost, returning, survivor] = cluster.find_roles().await;
    cluster.kill_replica(returning);
    let batch = append_batch(&writer, generate_batch(1)).await;
    cluster.kill_replica(survivor);
    // The second start begins a segment, whose header names these entries as committed.
    for append_count in [100, 1] {
        cluster.start_replica(returning);
        for _ in 0..append_count {
            append_batch(&writer, generate_batch(1)).await;
        }
        cluster.kill_replica(returning);
    }
    cluster.wipe_replica(lost);
    detach_disk(&cluster, returning);
    force_recovery(&cluster, batch.end).await.expect_success();
    cluster.wait_for_all_replicas().await;

    reattach_disk(&cluster, returning);
    assert_replica_stays_isolated(&cluster, returning).await;
    assert_cluster_fails(&cluster, "log_epoch_mismatch").await;
    cluster.kill_replica(lost);
    cluster.assert_no_leader().await;
}

#[tokio::test]
async fn saved_records_survive_a_start_without_any_disk() {
    let cluster = LogCluster::start().await;
    let writer = cluster.client.open_writer().await.unwrap();
    let [first, second, third] = cluster.find_roles().await;
    cluster.kill_replica(third);
    let batch = append_batch(&writer, generate_batch(1)).await;
    cluster.kill_all();
    for id in cluster.list_replicas() {
        detach_disk(&cluster, id);
        // Only without their witnesses do the replicas begin another log.
        cluster.wipe_replica(id);
        cluster.start_replica(id);
    }
    cluster.wait_for_all_replicas().await;

    reattach_disk(&cluster, first);
    assert_replica_stays_isolated(&cluster, first).await;
    reattach_disk(&cluster, second);
    force_recovery(&cluster, batch.end).await.expect_error(1, "different epochs");
    cluster.wipe_replica(third);
    force_recovery(&cluster, batch.end).await.expect_success();
    for id in cluster.list_replicas() {
        cluster.assert_replica_holds(id, std::slice::from_ref(&batch)).await;
    }
}

#[tokio::test]
async fn ids_of_a_lost_log_are_never_granted_again() {
    let cluster = LogCluster::start().await;
    let client = &cluster.client;
    let batch = append_batch(&client.open_writer().await.unwrap(), generate_batch(1)).await;
    let [_, follower, survivor] = cluster.find_roles().await;
    cluster.kill_replica(follower);
    // The survivor is part of this commit's quorum, so its disk holds the batch.
    client.get_saved_position().await.unwrap();
    cluster.kill_replica(survivor);
    detach_disk(&cluster, survivor);
    cluster.start_replica(follower);
    let mut lost_lease = client.acquire_lease(batch.end, TIMEOUT).await.unwrap();
    let mut lost_writer = client.open_writer().await.unwrap();

    // Both recoveries start from the same disk, and so reach the same term.
    for _ in 0..2 {
        cluster.list_nodes().into_iter().for_each(|node| cluster.wipe(node).unwrap());
        let directory = cluster.get_data_directory(survivor);
        let mut copy = Command::new("cp");
        copy.arg("-r").arg(directory.with_extension("detached")).arg(directory);
        assert!(copy.status().unwrap().success());
        force_recovery(&cluster, batch.end).await.expect_success();
        let client = cluster.connect();
        let writer = client.open_writer().await.unwrap();
        let lease = client.acquire_lease(batch.end, TIMEOUT).await.unwrap();
        assert!(lease != lost_lease && writer.get_id() != lost_writer.get_id());
        let error = client.renew_lease(lost_lease, batch.end, TIMEOUT).await.unwrap_err();
        assert!(!error.is_retryable(), "{error}");
        (lost_lease, lost_writer) = (lease, writer);
    }
}
