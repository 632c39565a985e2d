//! `surgepage log`.

use serde_json::{Value, json};
use surgepage_client::PageId;
use surgepage_local_cluster::PortReservation;

use super::{LogCluster, append_batch, generate_batch};
use crate::harness::encode_write;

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
