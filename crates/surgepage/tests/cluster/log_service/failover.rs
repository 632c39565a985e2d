//! Crashes, pauses and restarts of replicas whose disks are intact.

use surgepage_local_cluster::NodeId;

use super::{LogCluster, append_batch, generate_batch};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn pipelined_appends_are_saved_once_through_leader_faults() {
    let cluster = LogCluster::start().await;
    let writer = cluster.client.open_writer().await.unwrap();
    let (stop_sender, stop_receiver) = tokio::sync::watch::channel(false);
    let load = tokio::spawn(async move {
        let mut batches = Vec::new();
        while !*stop_receiver.borrow() {
            let appends = (0..8).map(|_| append_batch(&writer, generate_batch(1)));
            batches.extend(futures_util::future::join_all(appends).await);
            tokio::time::sleep(std::time::Duration::from_millis(2)).await;
        }
        batches
    });
    for fault in ["kill", "pause", "stop"] {
        let [leader, follower, _] = cluster.find_roles().await;
        let node = NodeId::LogReplica(leader);
        match fault {
            "kill" => cluster.kill(node),
            "pause" => cluster.pause(node),
            _ => cluster.stop(node).await.unwrap(),
        }
        let saved = cluster.client.get_saved_position().await.unwrap();
        cluster.wait_for_status(follower, "saves more", |status| status.saved > saved).await;
        cluster.resume(node);
        cluster.start_replica(leader);
        cluster.wait_for_status(leader, "catches up", |status| status.saved > saved).await;
    }
    stop_sender.send_replace(true);
    let batches = load.await.unwrap();
    assert_eq!(cluster.client.get_saved_position().await.unwrap(), batches.last().unwrap().end);
    for id in cluster.list_replicas() {
        cluster.assert_replica_holds(id, &batches).await;
    }
}

#[tokio::test]
async fn writes_resume_when_one_of_two_killed_replicas_returns() {
    let cluster = LogCluster::start().await;
    let writer = cluster.client.open_writer().await.unwrap();
    let first_batch = append_batch(&writer, generate_batch(1)).await;
    let [leader, follower, _] = cluster.find_roles().await;
    cluster.kill_replica(leader);
    cluster.kill_replica(follower);
    cluster.start_replica(follower);
    let second_batch = append_batch(&writer, generate_batch(1)).await;
    cluster.assert_replica_holds(follower, &[first_batch, second_batch]).await;
}

#[tokio::test]
async fn cold_start_needs_enough_replicas_to_outvote_one_stale_disk() {
    for (replica_count, required_count) in [(1, 1), (3, 3), (5, 4)] {
        let cluster = LogCluster::start_with(replica_count, |_| {}).await;
        let writer = cluster.client.open_writer().await.unwrap();
        let first_batch = append_batch(&writer, generate_batch(1)).await;
        let ids = cluster.list_replicas();
        cluster.kill_all();
        ids.iter().for_each(|id| cluster.remove_mark(*id));
        ids[1..required_count].iter().for_each(|id| cluster.start_replica(*id));
        cluster.assert_no_leader().await;
        cluster.start_replica(ids[0]);
        let second_batch = append_batch(&writer, generate_batch(1)).await;
        cluster.assert_replica_holds(ids[0], &[first_batch, second_batch]).await;
    }
}
