//! Idle connections beyond the limit on open files are refused, and cost nothing else.

use rustix::process::{Pid, Resource, Rlimit, prlimit};
use surgepage_config::TlsConfig;
use surgepage_local_cluster::{ClusterLayout, NodeId};
use surgepage_protocol::WorkerId;
use surgepage_transport::{Connector, Endpoint};
use tokio::net::TcpStream;

use crate::checked_load::CheckedLoad;
use crate::harness::{TestCluster, wait_until};
use crate::monitoring::fetch_path;
use crate::page_history::PageHistory;

const FILE_LIMIT: u64 = 128;

async fn check_idle_connections(tls: Option<TlsConfig>) {
    let maximum = rustix::process::getrlimit(Resource::Nofile).maximum;
    prlimit(None, Resource::Nofile, Rlimit { current: maximum, maximum }).unwrap();
    let cluster =
        TestCluster::start_with(ClusterLayout::default(), |config| config.tls = tls).await;
    let (client, mut history) = (cluster.connect(), PageHistory::new());
    let writer = client.open_writer().await.unwrap();
    history.append_records(&writer, 1 << 20).await;
    history.assert_pages_match(&client, history.end).await;
    client.get_cluster_status().await;

    let mut config = cluster.get_config().clone();
    config.select_credential("reader");
    let (connector, mut connections, mut sockets) =
        (Connector::new(&config).unwrap(), Vec::new(), Vec::new());
    for node in config.list_nodes() {
        let pid = Pid::from_raw(cluster.get_pid(node.id).unwrap() as i32);
        let limit = Rlimit { current: Some(FILE_LIMIT), maximum: Some(FILE_LIMIT) };
        prlimit(pid, Resource::Nofile, limit).unwrap();
        let endpoint = match node.id {
            NodeId::LogReplica(id) => Endpoint::LogReplica(id),
            NodeId::PageServer(server) => Endpoint::Worker(WorkerId { server, index: 0 }),
        };
        let refusal = loop {
            match connector.connect(node.address, endpoint).await {
                Ok(connection) => connections.push(connection),
                Err(error) => break error.to_string(),
            }
        };
        assert!(refusal.contains("limit of 128 open files"), "{}: {refusal}", node.id);
        for address in [node.address, node.metrics_address.unwrap()].repeat(FILE_LIMIT as usize) {
            sockets.push(TcpStream::connect(address).await.unwrap());
        }
    }

    // This needs new segment files and archive objects.
    history.append_records(&writer, 40 << 20).await;
    history.assert_pages_match(&client, history.end).await;
    for node in config.list_nodes() {
        wait_until(&format!("{} answers a health check", node.id), async || {
            let response = fetch_path(&node.metrics_address.map(str::to_owned), "/healthz").await;
            response.starts_with("HTTP/1.1 200").then_some(())
        })
        .await;
    }
    let leader = wait_until("the log has a leader", async || {
        Some(NodeId::LogReplica(client.get_cluster_status().await.find_leader()?.id))
    })
    .await;
    cluster.kill(leader);
    cluster.start(leader).unwrap();
    for replica in ["log-replica:0", "log-replica:1"] {
        cluster.run_command(&["ok-to-stop", "--wait", "1m", replica]).expect_success();
    }
    cluster.check_processes().unwrap();

    drop((connections, sockets));
    let client = cluster.connect();
    history.append_records(&client.open_writer().await.unwrap(), 1 << 20).await;
    history.assert_pages_match(&client, history.end).await;
}

#[tokio::test]
async fn idle_plaintext_connections_are_refused_before_descriptors_run_out() {
    check_idle_connections(None).await;
}

#[tokio::test]
async fn idle_tls_connections_are_refused_before_descriptors_run_out() {
    check_idle_connections(Some(TlsConfig::default())).await;
}

#[tokio::test]
async fn nodes_outlast_a_time_without_any_free_descriptor() {
    let cluster = TestCluster::start().await;
    let load = CheckedLoad::start(cluster.connect());
    load.wait_for_progress().await;
    let maximum = rustix::process::getrlimit(Resource::Nofile).maximum;
    let set_limits = |current| {
        for node in cluster.list_nodes() {
            let pid = Pid::from_raw(cluster.get_pid(node).unwrap() as i32);
            prlimit(pid, Resource::Nofile, Rlimit { current, maximum }).unwrap();
        }
    };
    set_limits(Some(3));
    // A replica lists its directory every second.
    tokio::time::sleep(std::time::Duration::from_secs(2)).await;
    cluster.check_processes().unwrap();
    set_limits(maximum);
    load.finish().await;
    cluster.check_processes().unwrap();
}
