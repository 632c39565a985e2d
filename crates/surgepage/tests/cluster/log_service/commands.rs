//! `surgepage log`.

use std::fs;

use serde_json::{Value, json};
use surgepage_client::{PageId, Position};
use surgepage_local_cluster::{ClusterLayout, NodeId, PortReservation};
use surgepage_protocol::control::log::{GetShardMap, OpenWriter};
use surgepage_protocol::control::page_server::{GetServerStatus, GetStoredShardMap};
use surgepage_protocol::message::Append;
use surgepage_protocol::{ReplicaId, ServerId, WorkerId};

use super::{LogCluster, append_batch, generate_batch};
use crate::harness::{CommandOutput, encode_write, wait_until};

#[tokio::test]
async fn dump_prints_the_same_log_online_and_offline() {
    let cluster = LogCluster::start_with(1, |_| {}).await;
    assert_eq!(cluster.run_command(&["log", "dump"]).expect_success(), "");
    let writer = cluster.client.open_writer().await.unwrap();
    append_batch(&writer, encode_write(PageId::new(1, 2), 0, b"debit")).await;
    let batch = append_batch(&writer, encode_write(PageId::new(1, 3), 0, b"credit")).await;
    let expected_text =
        "batch 0..30\n  30 page 1:2, 8 bytes\nbatch 30..61\n  61 page 1:3, 9 bytes\n";
    assert_eq!(cluster.run_command(&["log", "dump"]).expect_success(), expected_text);
    let expected_json: Value =
        json!({"start": 30, "end": 61, "records": hex::encode(batch.records)});
    assert_eq!(
        cluster.run_command(&["log", "dump", "--from", "30", "--json"]).expect_json(),
        expected_json
    );

    let offline_arguments = ["log", "dump", "--offline-replica", "0"];
    cluster.run_command(&offline_arguments).expect_error(1, "in use by another process");
    cluster.kill_all();
    assert_eq!(cluster.run_command(&offline_arguments).expect_success(), expected_text);
}

#[tokio::test]
async fn replaced_replica_joins_at_its_new_address() {
    let mut cluster = LogCluster::start().await;
    let batch = append_batch(&cluster.client.open_writer().await.unwrap(), generate_batch(1)).await;
    let [leader, follower, _] = cluster.find_roles().await;
    let port = PortReservation::acquire().unwrap();
    cluster
        .update_config(|config| {
            config.log_replicas[follower.0 as usize].address = port.get_address()
        })
        .unwrap();
    let arguments = ["log", "replace-replica", "--id", &follower.to_string()];
    cluster.run_command(&arguments).expect_error(1, "still answers");

    cluster.wipe_replica(follower);
    cluster.remove_mark(follower);
    cluster.run_command(&arguments).expect_success();
    cluster.start_replica(follower);
    cluster.assert_replica_holds(follower, std::slice::from_ref(&batch)).await;
    cluster.kill_replica(leader);
    assert_eq!(cluster.connect().get_saved_position().await.unwrap(), batch.end);
}

#[tokio::test]
async fn forced_recovery_needs_confirmation_and_a_log_as_long_as_the_page_servers() {
    let cluster = LogCluster::start().await;
    cluster.start_and_wait().await;
    cluster.run_command(&["log", "force-recover"]).expect_error(1, "needs no forced recovery");
    let (writer, page_id) = (cluster.client.open_writer().await.unwrap(), PageId::new(1, 1));
    let batch = append_batch(&writer, encode_write(page_id, 0, b"first")).await;
    let [leader, follower, survivor] = cluster.find_roles().await;
    cluster.assert_replica_holds(survivor, &[batch]).await;
    let replace_two_disks = async || {
        [leader, follower].into_iter().for_each(|id| cluster.wipe_replica(id));
        cluster.start_all().unwrap();
        for id in cluster.list_replicas() {
            cluster.wait_for_status(id, "has no leader", |status| status.leader.is_none()).await;
        }
        cluster.assert_no_leader().await;
    };
    replace_two_disks().await;
    cluster.run_command(&["log", "force-recover"]).expect_error(1, "--accept-loss-after 30");
    let arguments = ["log", "force-recover", "--accept-loss-after", "30"];
    cluster.run_command(&arguments).expect_success();
    cluster.wait_for_all_replicas().await;

    cluster.kill_replica(survivor);
    let writer = cluster.client.open_writer().await.unwrap();
    let end = append_batch(&writer, encode_write(page_id, 5, b" second")).await.end;
    let page = cluster.client.get_page(page_id, end).await.unwrap().unwrap();
    assert!(page.starts_with(b"first second"));
    replace_two_disks().await;
    cluster.run_command(&arguments).expect_error(1, &format!("has received position {end}"));
}

#[tokio::test]
async fn forced_recovery_keeps_the_shard_moves_that_the_survivor_missed() {
    let mut cluster = LogCluster::start_with(3, |config| config.shard_count = 16).await;
    cluster.start_and_wait().await;
    let (writer, page_id) = (cluster.client.open_writer().await.unwrap(), PageId::new(1, 1));
    let batch = append_batch(&writer, encode_write(page_id, 0, b"first")).await;
    let [leader, follower, survivor] = cluster.find_roles().await;
    cluster.kill_replica(follower);
    // The survivor is part of this commit's quorum, so its disk holds the batch.
    cluster.client.open_writer().await.unwrap();
    cluster.kill_replica(survivor);
    cluster.start_replica(follower);
    cluster.client.get_saved_position().await.unwrap();
    cluster.add_page_server(&ClusterLayout::default()).unwrap();
    cluster.cluster.start(NodeId::PageServer(ServerId(2))).unwrap();
    cluster.run_command(&["servers", "add", "2"]).expect_success();
    cluster.run_command(&["servers", "drain", "0"]).expect_success();
    let lost_map = wait_until("the drained server follows the last map", async || {
        let map = cluster.client.call_worker(WorkerId::default(), &GetStoredShardMap {}).await;
        map.ok()?.filter(|map| map.count_shards(ServerId(0)) == 0)
    })
    .await;

    cluster.kill_all();
    [leader, follower].into_iter().for_each(|id| cluster.wipe_replica(id));
    force_recovery(&cluster, batch.end).await.expect_success();
    cluster.start_and_wait().await;
    let client = cluster.connect();
    let writer = client.open_writer().await.unwrap();
    let map = client.call_leader(&GetShardMap {}).await.unwrap();
    assert_eq!((map.version, map.shards), (lost_map.version + 1, lost_map.shards));
    assert_ne!(map.epoch, lost_map.epoch);
    let end = append_batch(&writer, encode_write(page_id, 5, b" second")).await.end;
    cluster.kill(NodeId::PageServer(ServerId(1)));
    assert!(client.get_page(page_id, end).await.unwrap().unwrap().starts_with(b"first second"));
}

#[tokio::test]
async fn forced_recovery_needs_only_the_page_servers_of_the_shard_map() {
    let mut cluster = LogCluster::start_with(3, |config| config.shard_count = 16).await;
    cluster.add_page_server(&ClusterLayout::default()).unwrap();
    for action in ["add", "drain", "remove"] {
        cluster.run_command(&["servers", action, "2"]).expect_success();
    }
    let batch = append_batch(&cluster.client.open_writer().await.unwrap(), generate_batch(1)).await;
    let [leader, follower, _] = cluster.find_roles().await;
    cluster.wipe_replica(follower);
    // The survivor is part of this commit's quorum, so its disk holds the batch.
    cluster.client.get_saved_position().await.unwrap();
    for server in [ServerId(0), ServerId(1)] {
        cluster.cluster.start(NodeId::PageServer(server)).unwrap();
        let worker = WorkerId { server, index: 0 };
        let get_map =
            async || cluster.client.call_worker(worker, &GetStoredShardMap {}).await.ok()?;
        wait_until("the page server has stored the shard map", get_map).await;
    }
    cluster.wipe_replica(leader);
    force_recovery(&cluster, Position(0)).await.expect_error(1, "add --accept-loss-after");

    let arguments = ["log", "force-recover", "--accept-loss-after", &batch.end.to_string()];
    cluster.kill(NodeId::PageServer(ServerId(1)));
    cluster.run_command(&arguments).expect_error(1, "page server 1 must be running");
    force_recovery(&cluster, Position(0)).await.expect_error(1, "add --accept-loss-after");
    cluster.kill(NodeId::PageServer(ServerId(2)));
    cluster.run_command(&arguments).expect_success();
}

#[tokio::test]
async fn forced_recovery_does_not_wait_for_the_comparison_of_a_migrated_store() {
    let cluster = LogCluster::start().await;
    cluster.start_and_wait().await;
    let (writer, page_id) = (cluster.client.open_writer().await.unwrap(), PageId::new(1, 1));
    let batch = append_batch(&writer, encode_write(page_id, 0, b"first")).await;
    let (end, [leader, follower, survivor]) = (batch.end, cluster.find_roles().await);
    cluster.assert_replica_holds(survivor, &[batch]).await;
    cluster.kill_all();
    [leader, follower].into_iter().for_each(|id| cluster.wipe_replica(id));
    for server in &cluster.get_config().page_servers {
        fs::write(server.data_directory.join("worker-0.unverified"), "").unwrap();
    }
    force_recovery(&cluster, end).await.expect_success();
    cluster.start_and_wait().await;
    assert!(cluster.connect().get_page(page_id, end).await.unwrap().unwrap().starts_with(b"first"));
}

/// Starts every node, and runs `log force-recover` once all of them answer.
pub async fn force_recovery(cluster: &LogCluster, log_end: Position) -> CommandOutput {
    cluster.start_all().unwrap();
    let client = cluster.connect();
    for id in cluster.list_replicas() {
        cluster.wait_for_status(id, "answers", |_| true).await;
    }
    for server in &cluster.get_config().page_servers {
        let worker = WorkerId { server: server.id, index: 0 };
        let get_status = async || client.call_worker(worker, &GetServerStatus {}).await.ok();
        wait_until("every page server answers", get_status).await;
    }
    cluster.run_command(&["log", "force-recover", "--accept-loss-after", &log_end.to_string()])
}

/// Leaves a batch in the log of one replica only. Returns that replica, and every node is stopped.
pub async fn append_uncommitted_batch(cluster: &LogCluster, records: &[u8]) -> ReplicaId {
    // An attempt fails if the leader notices the loss of its followers before the batch arrives.
    loop {
        cluster.start_and_wait().await;
        let writer = cluster.client.call_leader(&OpenWriter::default()).await.unwrap().writer;
        let [leader, followers @ ..] = cluster.find_roles::<3>().await;
        let connection = cluster.connect_to_replica(leader).await;
        followers.into_iter().for_each(|id| cluster.kill_replica(id));
        let append = Append {
            writer,
            sequence: 1,
            expected_start: None,
            condition: None,
            batch: records.to_vec().into(),
        };
        connection.sender.send(|output| append.encode(output, 1));
        cluster.wait_for_status(leader, "steps down", |status| status.leader.is_none()).await;
        cluster.kill_all();
        cluster.start_replica(leader);
        let status = cluster.wait_for_status(leader, "answers", |_| true).await;
        cluster.kill_all();
        if status.log_end > Position(0) {
            return leader;
        }
    }
}

#[tokio::test]
async fn forced_recovery_detects_a_survivor_whose_tail_diverged() {
    let cluster = LogCluster::start_with(3, |config| config.no_archive = true).await;
    let (page_id, server) = (PageId::new(1, 1), NodeId::PageServer(ServerId(0)));
    let survivor = append_uncommitted_batch(&cluster, &encode_write(page_id, 0, b"tail")).await;
    let others: Vec<_> = cluster.list_replicas().into_iter().filter(|id| *id != survivor).collect();
    others.iter().for_each(|id| cluster.start_replica(*id));
    cluster.cluster.start(server).unwrap();
    let writer = cluster.client.open_writer().await.unwrap();
    let end = append_batch(&writer, encode_write(page_id, 0, b"lost")).await.end;
    assert!(cluster.client.get_page(page_id, end).await.unwrap().unwrap().starts_with(b"lost"));
    cluster.stop(server).await.unwrap();

    others.into_iter().for_each(|id| cluster.wipe_replica(id));
    force_recovery(&cluster, end).await.expect_error(1, "differ from the end of the surviving log");

    // The server's disk is absent during the recovery, and then comes back.
    let directory = &cluster.get_config().page_servers[0].data_directory;
    cluster.kill(server);
    fs::rename(directory, directory.with_extension("old")).unwrap();
    force_recovery(&cluster, end).await.expect_success();
    assert!(writer.append(encode_write(page_id, 0, b"fenced")).await.is_err());
    cluster.wait_for_all_replicas().await;
    assert!(cluster.connect().get_page(page_id, end).await.unwrap().unwrap().starts_with(b"tail"));
    cluster.kill(server);
    fs::remove_dir_all(directory).unwrap();
    fs::rename(directory.with_extension("old"), directory).unwrap();
    cluster.cluster.start(server).unwrap();
    wait_until("the page server reports the divergence", async || {
        cluster.read_log_tail(server).contains("not part of this log").then_some(())
    })
    .await;
}

#[tokio::test]
async fn replica_refuses_a_configuration_with_fewer_replicas() {
    let mut cluster = LogCluster::start().await;
    cluster.kill_all();
    let replicas = cluster.get_config().log_replicas.clone();
    cluster.update_config(|config| config.log_replicas.truncate(1)).unwrap();
    cluster
        .run_command(&["log-server", "--id", "0"])
        .expect_error(1, "log_replica_ids = [0, 1, 2]");
    cluster.update_config(|config| config.log_replicas = replicas).unwrap();
}
