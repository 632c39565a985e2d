//! `surgepage status`.

use anyhow::bail;
use surgepage_client::{ClusterStatus, NodeStatus};
use surgepage_monitoring::readiness::find_disk_majority_problem;
use surgepage_protocol::byte_size::format_bytes;
use surgepage_protocol::control::archive::ArchiveStatus;
use surgepage_protocol::control::log::ReplicaStatus;
use surgepage_protocol::control::page_server::ServerStatus;
use surgepage_protocol::lineage::get_term_sequence;
use surgepage_protocol::{NodeId, ReplicaId, ServerId};

use crate::arguments::{ClientArguments, OutputArguments};
use crate::table::format_table;

/// Show the state of every node. The exit status is 1 if the cluster cannot take writes or has
/// diverged
#[derive(clap::Args)]
#[command(after_help = "Example:\n  surgepage status --cluster dev/cluster.toml")]
pub struct Arguments {
    #[command(flatten)]
    client: ClientArguments,
    #[command(flatten)]
    output: OutputArguments,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let client = arguments.client.create_client()?;
    let mut status = client.get_cluster_status().await;
    if !status.problems.iter().any(|entry| entry.problem.is_cluster_failure()) {
        status.problems.splice(..0, find_disk_majority_problem(&client).await);
    }
    arguments.output.print(&status, format_status)?;
    if let Some(failure) = status.problems.iter().find(|entry| entry.problem.is_cluster_failure()) {
        bail!("{failure}");
    }
    Ok(())
}

fn format_status(cluster: &ClusterStatus) -> String {
    let replicas = format_table(
        &["LOG REPLICA", "ADDRESS", "TERM", "SAVED", "LOG SIZE", "STATE"],
        cluster.log_replicas.iter().map(format_replica),
    );
    let servers = format_table(
        &["PAGE SERVER", "ADDRESS", "SHARDS", "PAGES", "RECEIVED", "APPLY LAG", "MEMORY", "STATE"],
        cluster
            .page_servers
            .iter()
            .map(|server| format_server(server, cluster.find_seconds_behind(server.id))),
    );
    let mut summary = summarize_cluster(cluster);
    summary.extend(cluster.problems.iter().map(|problem| format!("problem: {problem}")));
    summary.extend(cluster.describe_warnings().iter().map(|line| format!("warning: {line}")));
    [summary.join("\n"), replicas, servers].join("\n\n")
}

fn summarize_cluster(cluster: &ClusterStatus) -> Vec<String> {
    let Some(leader) = cluster.find_leader() else {
        return vec!["writes: stopped, because the log has no leader".to_owned()];
    };
    let pushback = leader.pushback.as_ref().map_or("none".to_owned(), ToString::to_string);
    let mut lines = vec![
        format!("log: saved up to position {}, readable from {}", leader.saved, leader.horizon),
        format!("pushback: {pushback}"),
    ];
    lines.extend(leader.overrides.iter().map(|entry| format!("override: {entry}")));
    lines.extend(leader.placement.as_ref().map(|placement| format!("shards: {placement}")));
    let replicas = cluster.log_replicas.iter().filter_map(|replica| replica.status.as_ref());
    let archives = replicas.filter_map(|replica| replica.archive.clone());
    lines
        .extend(archives.reduce(ArchiveStatus::merge).map(|archive| format!("archive: {archive}")));
    lines
}

fn format_replica(replica: &NodeStatus<ReplicaId, ReplicaStatus>) -> Vec<String> {
    format_row(NodeId::LogReplica(replica.id), replica, |status| {
        let state = match status.leader {
            _ if status.is_recovering => "recovering",
            Some(leader) if leader == status.id => "leader",
            Some(_) if !status.is_current => "follower, catching up",
            Some(_) => "follower",
            None => "electing",
        };
        let log_size = format_bytes(status.saved.bytes_since(status.trimmed));
        let state = format!("{state}{}", if status.is_disk_full { ", disk full" } else { "" });
        [get_term_sequence(status.term).to_string(), status.saved.to_string(), log_size, state]
    })
}

fn format_server(
    server: &NodeStatus<ServerId, ServerStatus>,
    seconds_behind: Option<u64>,
) -> Vec<String> {
    format_row(NodeId::PageServer(server.id), server, |status| {
        let workers = || status.workers.iter();
        let loading_count: u32 = workers().map(|worker| worker.loading_shard_count).sum();
        let state = match loading_count {
            1.. => format!("loading {loading_count} shards"),
            0 if !workers().all(|worker| worker.is_serving) => "recovering".to_owned(),
            0 if !workers().all(|worker| worker.is_in_sync) => "serving, not in sync".to_owned(),
            0 => "serving".to_owned(),
        };
        let apply_lag = workers().map(|worker| worker.received.bytes_since(worker.applied)).max();
        let memory = [status.process.memory_bytes, status.memory_limit_bytes].map(format_bytes);
        [
            workers().map(|worker| worker.ready_shard_count).sum::<u32>().to_string(),
            workers().map(|worker| worker.stored_page_count).sum::<u64>().to_string(),
            workers().map(|worker| worker.received).min().unwrap_or_default().to_string(),
            format_bytes(apply_lag.unwrap_or(0)),
            memory.join(" of "),
            state
                + &seconds_behind.map_or(String::new(), |seconds| format!(", {seconds} s behind")),
        ]
    })
}

/// Formats a node's row. A node without a status has its error in the last column.
fn format_row<Id, Status, const COLUMN_COUNT: usize>(
    id: NodeId,
    node: &NodeStatus<Id, Status>,
    format_cells: impl FnOnce(&Status) -> [String; COLUMN_COUNT],
) -> Vec<String> {
    let mut row = vec![id.to_string(), node.address.clone()];
    if let Some(status) = &node.status {
        row.extend(format_cells(status));
    } else {
        row.extend(std::iter::repeat_n("-".to_owned(), COLUMN_COUNT - 1));
        row.push(format!("unreachable: {}", node.error.as_deref().unwrap_or_default()));
    }
    row
}
