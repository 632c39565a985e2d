//! `surgepage ok-to-stop`.

mod remaining_nodes;

use std::time::{Duration, Instant};

use anyhow::ensure;
use serde_json::json;
use surgepage_client::{Client, ClusterStatus};
use surgepage_protocol::NodeId;
use surgepage_protocol::duration::parse_duration;

use self::remaining_nodes::{LogEnd, ProbeResults, RemainingNodes};
use crate::arguments::{ClientArguments, OutputArguments};
use crate::exit_status::UsageError;

const POLL_INTERVAL: Duration = Duration::from_millis(200);

/// A node counts only if it makes the saved log durable within this time.
const MAX_NODE_LAG: Duration = Duration::from_secs(3);

/// Say whether reads and writes go on if nodes stop now. The exit status is 0 if so, and 1 if not
#[derive(clap::Args)]
#[command(
    after_help = "Example:\n  surgepage ok-to-stop --cluster dev/cluster.toml --wait 5m log-replica:0 page-server:1"
)]
pub struct Arguments {
    /// The nodes that would stop together: log-replica:N or page-server:N
    #[arg(required = true)]
    nodes: Vec<NodeId>,
    /// How long to wait for stopping to become safe
    #[arg(long, value_name = "DURATION", default_value = "0s", value_parser = parse_duration)]
    wait: Duration,
    #[command(flatten)]
    client: ClientArguments,
    #[command(flatten)]
    output: OutputArguments,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let (client, nodes) = (arguments.client.create_client()?, &arguments.nodes);
    let start_time = Instant::now();
    let reasons = loop {
        let mut status = client.get_cluster_status().await;
        if has_trailing_follower(&status) {
            // A follower that has just begun to lag still reports that it is current.
            tokio::time::sleep(Duration::from_secs(1)).await;
            status = client.get_cluster_status().await;
        }
        for &node in nodes {
            if !status.page_servers.iter().any(|server| node == NodeId::PageServer(server.id)) {
                client.get_config().find_node(node).map_err(UsageError)?;
            }
        }
        let reasons = poll_refusal_reasons(&client, nodes, status).await;
        if reasons.is_empty() || start_time.elapsed() >= arguments.wait {
            break reasons;
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    };
    let names = nodes.iter().map(ToString::to_string).collect::<Vec<_>>().join(" and ");
    arguments.output.print(&json!({"is_safe": reasons.is_empty(), "reasons": reasons}), |_| {
        if reasons.is_empty() { format!("it is safe to stop {names}") } else { reasons.join("\n") }
    })?;
    ensure!(reasons.is_empty(), "it is not safe to stop {names}");
    Ok(())
}

/// Returns why `stopping` is unsafe, once the other nodes have answered a probe, and have had
/// [`MAX_NODE_LAG`] to store the log that the leader in `status` has.
async fn poll_refusal_reasons(
    client: &Client,
    stopping: &[NodeId],
    mut status: ClusterStatus,
) -> Vec<String> {
    let start_time = Instant::now();
    let log_end = LogEnd::default();
    let remaining = RemainingNodes { cluster: &status, stopping, log_end, probes: None };
    let reasons = remaining.list_refusal_reasons();
    let Some(leader) = status.find_leader().filter(|_| reasons.is_empty()) else { return reasons };
    let required_end = LogEnd { saved: leader.saved, last_index: leader.last_index };
    let probes = &remaining.probe_nodes(client).await;
    loop {
        let is_last_poll = start_time.elapsed() >= MAX_NODE_LAG;
        status = client.get_cluster_status().await;
        let remaining =
            RemainingNodes { cluster: &status, stopping, log_end, probes: Some(probes) };
        let reasons = remaining.list_refusal_reasons();
        if !reasons.is_empty() {
            return reasons.into_iter().chain(describe_probe_failures(probes)).collect();
        }
        let reasons = RemainingNodes { log_end: required_end, ..remaining }.list_refusal_reasons();
        if reasons.is_empty() || is_last_poll {
            let saved = required_end.saved;
            let add_cause = |reason| {
                format!(
                    "{reason}: another node has not stored position {saved} in {MAX_NODE_LAG:?}"
                )
            };
            return reasons.into_iter().map(add_cause).collect();
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

fn describe_probe_failures(probes: &ProbeResults) -> impl Iterator<Item = String> {
    probes.iter().flat_map(|(node, result)| match result {
        Ok(replicas) => {
            replicas.iter().map(|id| format!("{node} cannot reach log-replica:{id}")).collect()
        }
        Err(failure) => vec![format!("{node}: {failure}")],
    })
}

fn has_trailing_follower(cluster: &ClusterStatus) -> bool {
    let mut replicas = cluster.log_replicas.iter().filter_map(|replica| replica.status.as_ref());
    (cluster.find_leader()).is_some_and(|leader| {
        replicas.any(|status| status.is_current && status.log_end < leader.saved)
    })
}
