//! Nodes that answer but no longer store the log, and shards whose only copy is lost.

use surgepage_protocol::control::archive::ChangeServers;

use super::*;

const STALLED_DISK: InjectedFault = InjectedFault::SlowDisk { delay_micros: 600_000_000 };

#[tokio::test]
async fn ok_to_stop_does_not_count_a_copy_with_a_stalled_disk() {
    let mut scenario = Scenario::start(2, LONG_HISTORY).await;
    scenario.append_records(1000).await;
    scenario.cluster.run_command(&["ok-to-stop", "--wait", "1m", "page-server:1"]).expect_success();
    scenario.inject_fault(STALLED_DISK, 10 * TIMEOUT).await;
    scenario.append_records(1000).await;
    scenario.cluster.run_command(&["ok-to-stop", "page-server:1"]).expect_error(1, "not safe");
    scenario.cluster.run_command(&["ok-to-stop", "--wait", "1m", "page-server:0"]).expect_success();
}

#[tokio::test]
async fn copy_with_a_stalled_disk_does_not_pin_a_log_without_an_archive() {
    let mut scenario = Scenario::start_with(3, SHORT_HISTORY, |config| {
        (config.no_archive, config.rereplication_timeout) = (true, Duration::from_secs(5));
    })
    .await;
    scenario.append_records(1 << 20).await;
    scenario.inject_fault(STALLED_DISK, 10 * TIMEOUT).await;
    scenario.append_records(1 << 20).await;
    wait_until("the log may be trimmed", async || {
        let status = scenario.client.call_leader(&GetReplicaStatus {}).await.unwrap();
        scenario.append_records(10_000).await;
        (status.trim_limit > Position(2 << 20)).then_some(())
    })
    .await;
    scenario.cluster.kill(SERVER);
    scenario.cluster.kill(OTHER_SERVER);
    scenario.history.assert_pages_match(&scenario.client, scenario.history.end).await;
}

#[tokio::test]
async fn copy_that_stays_behind_the_log_is_replaced_before_the_other_fails() {
    let mut scenario = Scenario::start_with(3, SHORT_HISTORY, |config| {
        config.rereplication_timeout = Duration::from_secs(5);
    })
    .await;
    scenario.inject_fault(STALLED_DISK, 10 * TIMEOUT).await;
    scenario.append_records(2 * MAX_APPLY_LAG_BYTES).await;
    wait_until("the server holds no shard", async || {
        scenario.append_records(10_000).await;
        let servers = scenario.cluster.run_command(&["servers", "list", "--json"]).expect_json();
        (servers[0]["shard_count"] == 0).then_some(())
    })
    .await;
    let status = scenario.client.call_leader(&GetReplicaStatus {}).await.unwrap();
    assert!(status.problems.iter().any(|problem| problem.kind == "lagging_server"), "{status:?}");
    scenario.cluster.kill(OTHER_SERVER);
    scenario.history.assert_pages_match(&scenario.client, scenario.history.end).await;
}

#[tokio::test]
async fn new_server_replays_the_log_for_a_lost_only_copy() {
    let mut scenario = Scenario::start_with(3, SHORT_HISTORY, |config| {
        (config.no_archive, config.copies) = (true, 1);
        config.rereplication_timeout = Duration::from_secs(3);
    })
    .await;
    scenario.append_records(1 << 20).await;
    scenario.wait_until_history_expires().await;
    scenario.cluster.wipe(SERVER).unwrap();
    wait_until("the server is silent", async || {
        let status = scenario.client.call_leader(&GetReplicaStatus {}).await.unwrap();
        status.placement?.silent_servers.contains(&ServerId(0)).then_some(())
    })
    .await;
    scenario.cluster.add_page_server(&ClusterLayout::default()).unwrap();
    scenario.cluster.start(NodeId::PageServer(ServerId(3))).unwrap();
    scenario.cluster.run_command(&["servers", "add", "3"]).expect_success();
    scenario.client.call_leader(&ChangeServers::Drain(ServerId(0))).await.unwrap();
    wait_until("the lost server holds no shard", async || {
        scenario.client.call_leader(&ChangeServers::Remove(ServerId(0))).await.ok()
    })
    .await;
    scenario.history.assert_pages_match(&scenario.client, scenario.history.end).await;
}
