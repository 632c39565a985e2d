//! The combinations of releases that must not run together.

use surgepage_client::ClientError;
use surgepage_local_cluster::{NodeId, PortReservation};
use surgepage_postgres_process::run_command;
use surgepage_protocol::control::log::GetReplicaStatus;
use surgepage_protocol::{ProtocolVersion, ReplicaId, ServerId};

use super::{PREVIOUS_RELEASE, UpgradedCluster};
use crate::harness::{BINARY, wait_until};

const REPLICA: NodeId = NodeId::LogReplica(ReplicaId(2));
const PAGE_SERVER: NodeId = NodeId::PageServer(ServerId(1));

async fn check_release_is_refused(release: &str, version: &str) {
    let cluster = UpgradedCluster::create(release, |_, _| {});
    cluster.old.start(REPLICA).unwrap();
    cluster.old.start(PAGE_SERVER).unwrap();
    cluster.current.start_all().unwrap();
    let refusal =
        &format!("log-replica:2 has protocol version {version}, but version 3 (release 0.3.0)");
    cluster.wait_for_log_line(NodeId::LogReplica(ReplicaId(0)), refusal).await;
    let result = cluster.connect().call_replica(ReplicaId(2), &GetReplicaStatus {}).await;
    let error: ClientError = result.unwrap_err();
    assert!(error.to_string().contains(refusal), "{error}");
}

#[tokio::test]
async fn node_of_0_1_0_is_refused_with_both_versions() {
    check_release_is_refused("0.1.0", "1 (release 0.1.x)").await
}

#[tokio::test]
async fn node_of_0_1_1_is_refused_with_both_versions() {
    check_release_is_refused("0.1.1", "1 (release 0.1.x)").await
}

#[tokio::test]
async fn node_of_0_2_0_is_refused_with_both_versions() {
    check_release_is_refused("0.2.0", "2 (release 0.2.0)").await
}

#[tokio::test]
async fn operator_commands_of_0_2_0_are_refused() {
    let cluster = UpgradedCluster::create("0.2.0", |_, _| {});
    cluster.start_current_nodes().await;
    for arguments in [&["log", "force-recover", "--accept-loss-after=0"][..], &["writers", "list"]]
    {
        let result = run_command(&mut cluster.create_command(&cluster.old_binary, arguments));
        let error = result.unwrap_err().to_string();
        assert!(error.contains("but version 3 (release 0.3.0) is required"), "{error}");
    }
}

#[tokio::test]
async fn raise_waits_for_stopped_nodes_and_then_excludes_the_previous_release() {
    let cluster = UpgradedCluster::create(PREVIOUS_RELEASE, |_, _| {});
    cluster.old.start_all().unwrap();
    cluster.wait_until_ready().await;
    cluster.old.kill_all();
    let nodes = cluster.current.list_nodes().into_iter();
    for node in nodes.filter(|node| ![REPLICA, PAGE_SERVER].contains(node)) {
        cluster.current.start(node).unwrap();
    }
    let client = cluster.connect();
    for (node, expected_names) in
        [(PAGE_SERVER, ": log-replica:2, page-server:1"), (REPLICA, ": log-replica:2")]
    {
        wait_until(&format!("the leader waits for{expected_names}"), async || {
            let status = client.get_cluster_status().await;
            let mut warnings = status.find_leader()?.warnings.iter();
            let warning = warnings.find(|warning| warning.kind == "upgrade_incomplete")?;
            warning.cause.ends_with(expected_names).then_some(())
        })
        .await;
        assert_eq!(cluster.get_cluster_version().await, ProtocolVersion::PREVIOUS);
        cluster.current.start(node).unwrap();
    }
    cluster.wait_for_current_version().await;
    cluster.wait_until_ready().await;

    cluster.current.stop(REPLICA).await.unwrap();
    cluster.old.start(REPLICA).unwrap();
    cluster.wait_for_log_line(REPLICA, "has format_version 4, but this node expects 3").await;
    for node in [REPLICA, PAGE_SERVER] {
        cluster.current.wipe(node).unwrap();
        cluster.old.start(node).unwrap();
        let refusal = "has protocol version 3 (release 0.3.0), but version 4 (release 0.4.0)";
        cluster.wait_for_log_line(node, refusal).await;
    }
}

#[tokio::test]
async fn replica_that_is_lost_during_the_upgrade_is_replaced() {
    let mut cluster = UpgradedCluster::create(PREVIOUS_RELEASE, |_, _| {});
    cluster.old.start_all().unwrap();
    cluster.wait_until_ready().await;
    cluster.old.wipe(REPLICA).unwrap();
    let port = PortReservation::acquire().unwrap();
    let arguments = ["log", "replace-replica", "--id", "2", "--address", &port.get_address()];
    for id in (0..2).map(ReplicaId) {
        cluster.old.stop(NodeId::LogReplica(id)).await.unwrap();
        cluster.current.start(NodeId::LogReplica(id)).unwrap();
        cluster.connect().get_saved_position().await.unwrap();
    }
    run_command(&mut cluster.create_command(BINARY, &arguments)).unwrap();
    cluster
        .current
        .update_config(|config| config.log_replicas[2].address = port.get_address())
        .unwrap();
    cluster.current.start(REPLICA).unwrap();
    cluster.wait_until_ready().await;
    for node in cluster.list_page_servers() {
        cluster.upgrade_node(node).await;
    }
    cluster.wait_for_current_version().await;
}
