//! `status`, `ok-to-stop`, `/readyz` and `/readyz/node` succeed only if acting on the answer does.

use std::time::Duration;

use surgepage_client::PageId;
use surgepage_local_cluster::{ClusterLayout, NodeId};
use surgepage_protocol::control::archive::ChangeServers;
use surgepage_protocol::control::node::{InjectFault, InjectedFault, PeerKind, ProbeNode};
use surgepage_protocol::{ReplicaId, ServerId, WorkerId};

use crate::checked_load::CheckedLoad;
use crate::harness::{TIMEOUT, TestCluster, encode_write, wait_until};
use crate::monitoring::fetch_path;

const HUNG_DISK: InjectedFault = InjectedFault::SlowDisk { delay_micros: 600_000_000 };
const NO_REPLICAS: InjectedFault = InjectedFault::PartitionFrom(PeerKind::LogReplicas);
const SERVERS: [NodeId; 2] = [NodeId::PageServer(ServerId(0)), NodeId::PageServer(ServerId(1))];
const FIRST_WORKER: WorkerId = WorkerId { server: ServerId(0), index: 0 };

async fn inject_fault(cluster: &TestCluster, node: NodeId, fault: InjectedFault) {
    let (client, request) = (cluster.connect(), InjectFault { fault, duration: 10 * TIMEOUT });
    let result = match node {
        NodeId::LogReplica(id) => client.call_replica(id, &request).await,
        NodeId::PageServer(_) => client.call_worker(FIRST_WORKER, &request).await,
    };
    result.unwrap();
}

async fn wait_for_endpoint(cluster: &TestCluster, node: NodeId, path: &str, http_status: u16) {
    let config = cluster.get_config();
    let address = match node {
        NodeId::LogReplica(id) => &config.log_replicas[id.0 as usize].metrics_address,
        NodeId::PageServer(id) => &config.page_servers[id.0 as usize].metrics_address,
    };
    wait_until(&format!("{path} of {node} returns {http_status}"), async || {
        let response = fetch_path(address, path).await;
        response.starts_with(&format!("HTTP/1.1 {http_status}")).then_some(())
    })
    .await;
}

async fn list_followers(cluster: &TestCluster) -> [NodeId; 2] {
    let NodeId::LogReplica(leader) = cluster.find_leader().await else { unreachable!() };
    [1, 2].map(|offset| NodeId::LogReplica(ReplicaId((leader.0 + offset) % 3)))
}

/// Checks that no check counts `faulty` after `fault`, and that the approved stop fails no request.
async fn check_fault(cluster: &TestCluster, [faulty, other]: [NodeId; 2], fault: InjectedFault) {
    let run_ok_to_stop = |node: NodeId, wait| {
        cluster.run_command(&["ok-to-stop", "--wait", wait, &node.to_string()])
    };
    run_ok_to_stop(other, "1m").expect_success();
    wait_for_endpoint(cluster, faulty, "/readyz/node", 200).await;
    inject_fault(cluster, faulty, fault).await;
    run_ok_to_stop(other, "0s").expect_error(1, "not safe");
    wait_for_endpoint(cluster, faulty, "/readyz/node", 503).await;
    wait_for_endpoint(cluster, other, "/readyz", 200).await;
    run_ok_to_stop(faulty, "1m").expect_success();
    cluster.kill(faulty);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn faulty_nodes_of_an_idle_cluster_do_not_count() {
    for fault in [HUNG_DISK, NO_REPLICAS] {
        let cluster = TestCluster::start().await;
        check_fault(&cluster, SERVERS, fault).await;
        check_fault(&cluster, list_followers(&cluster).await, fault).await;
        CheckedLoad::start(cluster.connect()).finish().await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn follower_with_a_hung_disk_does_not_count_under_load() {
    let cluster = TestCluster::start().await;
    let load = CheckedLoad::start(cluster.connect());
    check_fault(&cluster, list_followers(&cluster).await, HUNG_DISK).await;
    load.finish().await;
}

#[tokio::test]
async fn idle_log_whose_majority_has_hung_disks_fails_status() {
    let cluster = TestCluster::start().await;
    let writer = cluster.connect().open_writer().await.unwrap();
    for follower in list_followers(&cluster).await {
        inject_fault(&cluster, follower, HUNG_DISK).await;
    }
    cluster.run_command(&["status"]).expect_error(1, "writes stopped");
    wait_for_endpoint(&cluster, SERVERS[0], "/readyz", 503).await;
    let append = writer.append(encode_write(PageId::new(1, 0), 0, b"x"));
    assert!(tokio::time::timeout(Duration::from_secs(1), append).await.is_err());
}

#[tokio::test]
async fn probe_names_the_replicas_that_a_node_cannot_reach() {
    let cluster = TestCluster::start().await;
    cluster.pause(NodeId::LogReplica(ReplicaId(2)));
    let (client, request) =
        (cluster.connect(), ProbeNode { replicas: [1, 2, 9].map(ReplicaId).into() });
    wait_until("only the paused and the unknown replica fail", async || {
        let (replica_probe, server_probe) = tokio::join!(
            client.call_replica(ReplicaId(0), &request),
            client.call_worker(FIRST_WORKER, &request)
        );
        let mut probes = [replica_probe, server_probe].into_iter().map(Result::unwrap);
        probes.all(|probe| probe.link_failures.into_keys().eq([2, 9].map(ReplicaId))).then_some(())
    })
    .await;
}

#[tokio::test]
async fn shard_probe_fails_once_a_shard_has_no_copy_that_answers() {
    let layout = ClusterLayout { page_server_count: 3, ..ClusterLayout::default() };
    let cluster = TestCluster::start_with(layout, |_| {}).await;
    let client = cluster.connect();
    let copies = client.get_shard_map().await.unwrap().shards[0].serving.clone();
    for (copy, expected) in copies.into_iter().zip([true, false]) {
        cluster.kill(NodeId::PageServer(copy.server));
        assert_eq!(client.probe_all_shards().await, expected);
        assert!(client.probe_page_servers().await);
    }
}

#[tokio::test]
async fn shard_probe_follows_the_shard_map() {
    let cluster =
        TestCluster::start_with(ClusterLayout::default(), |config| config.copies = 1).await;
    let (probing_client, client) = (cluster.connect(), cluster.connect());
    assert!(probing_client.probe_all_shards().await);
    client.call_leader(&ChangeServers::Drain(ServerId(0))).await.unwrap();
    wait_until("the drained server holds no shard", async || {
        client.call_leader(&ChangeServers::Remove(ServerId(0))).await.ok()
    })
    .await;
    cluster.kill(SERVERS[0]);
    wait_until("the probe succeeds", async || {
        probing_client.probe_all_shards().await.then_some(())
    })
    .await;
}
