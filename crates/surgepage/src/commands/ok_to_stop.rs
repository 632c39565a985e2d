//! `surgepage ok-to-stop`.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::ensure;
use serde_json::json;
use surgepage_client::{Client, ClusterStatus, Position};
use surgepage_protocol::control::problem::Impact;
use surgepage_protocol::duration::parse_duration;
use surgepage_protocol::{NodeId, WorkerId};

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
        let reasons = match status.find_leader() {
            Some(leader) => poll_refusal_reasons(&client, nodes, leader.saved).await,
            None => list_refusal_reasons(&status, nodes, Position(0)),
        };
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

/// Returns why `stopping` is unsafe, once the other nodes have had [`MAX_NODE_LAG`] to reach `saved`.
async fn poll_refusal_reasons(
    client: &Client,
    stopping: &[NodeId],
    saved: Position,
) -> Vec<String> {
    let start_time = Instant::now();
    loop {
        let is_last_poll = start_time.elapsed() >= MAX_NODE_LAG;
        let status = client.get_cluster_status().await;
        let reasons = list_refusal_reasons(&status, stopping, Position(0));
        if !reasons.is_empty() {
            return reasons;
        }
        let reasons = list_refusal_reasons(&status, stopping, saved);
        if reasons.is_empty() || is_last_poll {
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

fn list_refusal_reasons(
    cluster: &ClusterStatus,
    stopping: &[NodeId],
    saved: Position,
) -> Vec<String> {
    let results = [
        check_log_majority(cluster, stopping, saved),
        check_shard_copies(cluster, stopping, saved),
    ];
    results.into_iter().filter_map(Result::err).collect()
}

fn has_trailing_follower(cluster: &ClusterStatus) -> bool {
    let mut replicas = cluster.log_replicas.iter().filter_map(|replica| replica.status.as_ref());
    (cluster.find_leader()).is_some_and(|leader| {
        replicas.any(|status| status.is_current && status.log_end < leader.saved)
    })
}

fn check_log_majority(
    cluster: &ClusterStatus,
    stopping: &[NodeId],
    saved: Position,
) -> Result<(), String> {
    let leader = cluster.find_leader().ok_or("the log has no reachable leader")?;
    let replicas = cluster.log_replicas.iter().filter_map(|replica| replica.status.as_ref());
    let remaining_count = replicas
        .filter(|status| !stopping.contains(&NodeId::LogReplica(status.id)))
        .filter(|status| status.leader == Some(leader.id) && status.is_current)
        .filter(|status| !status.is_recovering && !status.is_disk_full && status.saved >= saved)
        .filter(|status| {
            status.problems.iter().all(|problem| problem.impact != Impact::NodeUnavailable)
        })
        .count();
    let majority = cluster.log_replicas.len() / 2 + 1;
    if remaining_count < majority {
        return Err(format!(
            "the log needs {majority} healthy replicas, but would have {remaining_count}"
        ));
    }
    Ok(())
}

fn check_shard_copies(
    cluster: &ClusterStatus,
    stopping: &[NodeId],
    saved: Position,
) -> Result<(), String> {
    let map = cluster.shard_map.as_ref().ok_or("no log replica returned the shard map")?;
    let is_stopping = |worker: &WorkerId| stopping.contains(&NodeId::PageServer(worker.server));
    let mut remaining_workers = BTreeSet::new();
    for server in cluster.page_servers.iter().filter_map(|server| server.status.as_ref()) {
        for (index, status) in (0..).zip(&server.workers) {
            let worker = WorkerId { server: server.id, index };
            let is_current = status.checkpointed >= saved && !status.is_disk_full;
            if status.is_healthy() && is_current && !is_stopping(&worker) {
                remaining_workers.insert(worker);
            }
        }
    }
    let affected_shards = map.shards.iter().filter(|copies| copies.serving.iter().any(is_stopping));
    match affected_shards
        .filter(|copies| !copies.serving.iter().any(|worker| remaining_workers.contains(worker)))
        .count()
    {
        0 => Ok(()),
        shard_count => {
            Err(format!("{shard_count} shards would have no copy that is serving and in sync"))
        }
    }
}
