//! The HTTP endpoints, the dashboard, the alert rules and `top`.

use surgepage_client::{Client, PageId};
use surgepage_local_cluster::NodeId;
use surgepage_protocol::control::problem::Problem;
use surgepage_protocol::{ReplicaId, ServerId};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::harness::{TIMEOUT, TestCluster, encode_write, wait_until};

/// The metrics that an idle, healthy cluster declares without a sample.
const CONDITIONAL_METRICS: [&str; 4] = [
    "surgepage_problem",
    "surgepage_warning",
    "surgepage_server_behind_seconds",
    "surgepage_client_bulk_writer",
];

/// Waits until the cluster's status has a problem of `kind`.
pub async fn wait_for_problem(client: &Client, kind: &str) -> Problem {
    wait_until(&format!("status has the problem {kind}"), async || {
        let entries = client.get_cluster_status().await.problems;
        entries.into_iter().map(|entry| entry.problem).find(|problem| problem.kind == kind)
    })
    .await
}

/// Returns the whole response, from its status line.
pub async fn fetch_path(address: &Option<String>, path: &str) -> String {
    let mut stream = TcpStream::connect(address.as_ref().unwrap()).await.unwrap();
    stream.write_all(format!("GET {path} HTTP/1.1\r\nHost: x\r\n\r\n").as_bytes()).await.unwrap();
    let mut response = String::new();
    stream.read_to_string(&mut response).await.unwrap();
    response
}

#[tokio::test]
async fn nodes_export_every_metric_that_the_dashboard_and_the_alerts_use() {
    let cluster = TestCluster::start().await;
    let (client, config, page_id) = (cluster.connect(), cluster.get_config(), PageId::new(1, 0));
    let writer = client.open_writer().await.unwrap();
    let position = writer.append(encode_write(page_id, 0, b"x")).await.unwrap().end;
    client.get_page(page_id, position).await.unwrap();

    let replica_addresses = config.log_replicas.iter().map(|node| &node.metrics_address);
    let server_addresses = config.page_servers.iter().map(|node| &node.metrics_address);
    let addresses = replica_addresses.chain(server_addresses);
    let directory = concat!(env!("CARGO_MANIFEST_DIR"), "/../../monitoring");
    let queries = ["alerts.yml", "dashboard.json"]
        .map(|name| std::fs::read_to_string(format!("{directory}/{name}")).unwrap())
        .concat();
    let words = queries.split(|character: char| !character.is_alphanumeric() && character != '_');
    let read_sample = r#"surgepage_read_duration_seconds_bucket{le="+Inf",worker="0"} 1"#;
    let mut metrics = String::new();
    for name in words.filter(|word| word.starts_with("surgepage_")).chain([read_sample]) {
        wait_until(&format!("a node exports {name}"), async || {
            for address in addresses.clone() {
                let prefix = if CONDITIONAL_METRICS.contains(&name) { "# TYPE " } else { "" };
                if [' ', '{', '\n']
                    .iter()
                    .any(|end| metrics.contains(&format!("\n{prefix}{name}{end}")))
                {
                    return Some(());
                }
                metrics += &fetch_path(address, "/metrics").await;
            }
            None
        })
        .await;
    }
}

#[tokio::test]
async fn replica_without_a_majority_is_healthy_but_not_ready() {
    let cluster = TestCluster::start().await;
    let address = &cluster.get_config().log_replicas[0].metrics_address;
    let wait_for_status = async |path: &str, status: u16| {
        wait_until(&format!("{path} returns {status}"), async || {
            fetch_path(address, path).await.starts_with(&format!("HTTP/1.1 {status}")).then_some(())
        })
        .await
    };
    wait_for_status("/readyz", 200).await;
    wait_for_status("/other", 404).await;
    for id in [1, 2] {
        cluster.kill(NodeId::LogReplica(ReplicaId(id)));
    }
    wait_for_status("/readyz", 503).await;
    wait_for_status("/healthz", 200).await;
    let screen = cluster.run_command(&["top", "--interval", "10ms"]).expect_success();
    assert!(screen.contains("DOWN       log-replica:1, log-replica:2"), "{screen}");
}

#[tokio::test]
async fn paused_server_appears_in_the_metrics_and_in_the_logs_with_start_and_end() {
    let cluster = TestCluster::start_with(Default::default(), |config| {
        config.rereplication_timeout = 10 * TIMEOUT
    })
    .await;
    let (client, server) = (cluster.connect(), NodeId::PageServer(ServerId(1)));
    let writer = client.open_writer().await.unwrap();
    cluster.pause(server);
    wait_until("a replica exports the warning", async || {
        writer.append(encode_write(PageId::new(1, 0), 0, b"x")).await.unwrap();
        let leader = client.get_cluster_status().await.find_leader()?.id;
        let address = &cluster.get_config().log_replicas[leader.0 as usize].metrics_address;
        fetch_path(address, "/metrics").await.find(r#"surgepage_warning{kind="copies_missing"} 1"#)
    })
    .await;
    tokio::time::sleep(std::time::Duration::from_millis(300)).await;
    cluster.resume(server);
    let read_log = |node: NodeId| {
        std::fs::read_to_string(cluster.directory.path().join(node.to_label() + ".log"))
    };
    for (message, kind, text) in [
        ("condition started", "copies_missing", "shards: "),
        ("condition started", "process_stalled", "was paused"),
        ("condition ended", "copies_missing", "duration_ms="),
    ] {
        wait_until(&format!("a node logs {message:?} for {kind}"), async || {
            let log: String =
                cluster.list_nodes().into_iter().map(|node| read_log(node).unwrap()).collect();
            log.lines()
                .position(|line| [message, kind, text].iter().all(|part| line.contains(part)))
        })
        .await;
    }
}
