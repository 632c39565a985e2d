//! The client against real nodes that crash, pause and restart.

use std::time::Duration;

use surgepage_client::{ClientError, FileId, PageId, Position, ServiceError};
use surgepage_protocol::{NodeId, ServerId};
use tokio::time::timeout;

use crate::checked_load::CheckedLoad;
use crate::harness::{TIMEOUT, TestCluster, encode_write};

const PAGE: PageId = PageId::new(1, 0);

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn no_request_fails_while_one_node_is_killed_or_paused() {
    let cluster = TestCluster::start().await;
    let load = CheckedLoad::start(cluster.connect());
    for server in [None, Some(NodeId::PageServer(ServerId(0)))] {
        load.wait_for_progress().await;
        cluster.kill(server.unwrap_or(cluster.find_leader().await));
        load.wait_for_progress().await;
        cluster.start_and_wait().await;

        let node = server.unwrap_or(cluster.find_leader().await);
        cluster.pause(node);
        load.wait_for_progress().await;
        cluster.resume(node);
        cluster.start_and_wait().await;
    }
    load.finish().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn no_request_fails_during_a_rolling_restart() {
    let cluster = TestCluster::start().await;
    let load = CheckedLoad::start(cluster.connect());
    for node in cluster.list_nodes() {
        cluster.run_command(&["ok-to-stop", "--wait", "60s", &node.to_string()]).expect_success();
        cluster.stop(node).await.unwrap();
        load.wait_for_progress().await;
        cluster.start(node).unwrap();
    }
    load.finish().await;
}

#[tokio::test]
async fn ok_to_stop_refuses_to_break_a_majority_or_a_last_copy() {
    let cluster = TestCluster::start().await;
    let run_ok_to_stop = |nodes: &[&str]| cluster.run_command(&[&["ok-to-stop"], nodes].concat());
    run_ok_to_stop(&["--wait=60s", "log-replica:0", "page-server:0"]).expect_success();
    run_ok_to_stop(&["log-replica:0", "log-replica:1"]).expect_error(1, "not safe");
    run_ok_to_stop(&["page-server:7"]).expect_error(2, "no page-server:7");
    cluster.kill(NodeId::PageServer(ServerId(0)));
    run_ok_to_stop(&["page-server:1"]).expect_error(1, "not safe");
    run_ok_to_stop(&["--wait=60s", "page-server:0"]).expect_success();
}

#[tokio::test]
async fn append_of_unknown_outcome_is_saved_once_after_an_outage() {
    let cluster = TestCluster::start().await;
    let client = cluster.connect();
    let writer = client.open_writer().await.unwrap();
    let leader = cluster.find_leader().await;
    let is_follower = |node: &NodeId| matches!(node, NodeId::LogReplica(_)) && *node != leader;
    cluster.list_nodes().into_iter().filter(is_follower).for_each(|node| cluster.kill(node));

    let mut pending = writer.submit(encode_write(PAGE, 0, b"once"), None).await.unwrap();
    assert!(timeout(Duration::from_secs(1), &mut pending).await.is_err());
    cluster.start_and_wait().await;
    let appended = timeout(TIMEOUT, pending).await.unwrap().unwrap();
    assert_eq!(appended.start, Position(0));
    assert_eq!(client.get_saved_position().await, Ok(appended.end));
}

#[tokio::test]
async fn exclusive_writer_fences_others_and_appends_conditionally() {
    let cluster = TestCluster::start().await;
    let client = cluster.connect();
    let batch = encode_write(PageId::new(1, 99), 0, b"data");
    let old_writer = client.open_writer().await.unwrap();
    let log_end = old_writer.append(batch.clone()).await.unwrap().end;

    let writer = client.open_exclusive_writer().await.unwrap();
    assert_eq!(writer.get_initial_log_end(), log_end);
    let error = old_writer.append(batch.clone()).await.unwrap_err();
    assert!(error.to_string().contains("fenced"), "{error}");

    let appended = writer.submit(batch.clone(), Some(log_end)).await.unwrap().await.unwrap();
    let mismatch =
        ServiceError::PositionMismatch { expected_start: log_end, log_end: appended.end };
    let refused = writer.submit(batch.clone(), Some(log_end)).await.unwrap();
    let dependent = writer.submit(batch, None).await.unwrap();
    assert_eq!(refused.await, Err(mismatch.clone().into()));
    assert_eq!(dependent.await, Err(ClientError::Aborted { cause: mismatch }));
    assert_eq!(client.get_saved_position().await, Ok(appended.end));

    cluster.pause(NodeId::PageServer(ServerId(1)));
    assert_eq!(client.get_file_size(FileId(1), appended.end).await, Ok(100));
}

#[tokio::test]
async fn subscription_returns_each_batch_once_while_replicas_restart() {
    let cluster = TestCluster::start().await;
    let client = cluster.connect();
    let writer = client.open_writer().await.unwrap();
    let mut subscription = client.subscribe(Position(0));
    for replica in &cluster.get_config().log_replicas {
        for is_down in [false, true] {
            let batch = encode_write(PAGE, replica.id.0 as u16, &[is_down.into()]);
            let appended = writer.append(batch.clone()).await.unwrap();
            let saved = subscription.read_batch().await.unwrap();
            assert_eq!(
                (saved.start, saved.end, saved.records),
                (appended.start, appended.end, batch.into())
            );
            cluster.kill(NodeId::LogReplica(replica.id));
        }
        cluster.start_and_wait().await;
    }
}
