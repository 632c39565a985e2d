//! `surgepage postgres nodes`.

use std::time::Duration;

use bytesize::ByteSize;
use serde::Serialize;
use surgepage_client::Client;
use surgepage_postgres::Lsn;
use surgepage_protocol::control::failover::{ListNodes, NodeEntry, NodeRole};

use crate::arguments::{ClientArguments, OutputArguments};
use crate::table::{format_optional, format_table};

pub(super) const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// List the compute nodes, with their roles, addresses and lag
#[derive(clap::Args)]
#[command(after_help = "Example:\n  surgepage postgres nodes --cluster cluster.toml")]
pub struct Arguments {
    #[command(flatten)]
    client: ClientArguments,
    #[command(flatten)]
    output: OutputArguments,
}

#[derive(Serialize)]
struct Row {
    name: String,
    role: &'static str,
    address: String,
    lsn: Option<String>,
    lag_bytes: Option<u64>,
    /// Absent without `--role auto`.
    priority: Option<u32>,
    is_successor: bool,
    problem: Option<String>,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(Arguments { client, output }: Arguments) -> anyhow::Result<()> {
    let nodes = list_nodes(&client.create_client()?).await?;
    let rows = Vec::from_iter(nodes.into_iter().map(create_row));
    let header = ["NAME", "ROLE", "ADDRESS", "LAG", "PRIORITY", "NOTE"];
    output.print(&rows, |rows| format_table(&header, rows.iter().map(format_row)))
}

/// Waits until a new leader has heard from every node.
async fn list_nodes(client: &Client) -> anyhow::Result<Vec<NodeEntry>> {
    loop {
        let list = client.call_leader(&ListNodes {}).await?;
        if list.is_complete {
            return Ok(list.nodes);
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

fn create_row(NodeEntry { state, lag_bytes, is_successor, .. }: NodeEntry) -> Row {
    let lag_bytes = match state.role {
        NodeRole::Primary => Some(0),
        NodeRole::ReadNode | NodeRole::FixedPosition | NodeRole::TakingOver => Some(lag_bytes),
        _ => None,
    };
    let hang_seconds = Some(state.hang_duration.as_secs()).filter(|seconds| *seconds > 0);
    let hang = hang_seconds.map(|seconds| format!("PostgreSQL has not answered for {seconds} s"));
    let silent_seconds = Some(state.storage_silence.as_secs()).filter(|seconds| *seconds > 1);
    let hang = hang
        .or(silent_seconds.map(|seconds| format!("no page server has answered for {seconds} s")));
    Row {
        name: state.name,
        role: state.role.get_name(),
        address: state.address,
        lsn: lag_bytes.map(|_| Lsn(state.position).to_string()),
        lag_bytes,
        priority: state.candidacy.as_ref().map(|candidacy| candidacy.priority),
        is_successor,
        problem: hang.or(state.candidacy.and_then(|candidacy| candidacy.failure)),
    }
}

fn format_row(row: &Row) -> Vec<String> {
    vec![
        row.name.clone(),
        row.role.to_owned(),
        row.address.clone(),
        format_optional(row.lag_bytes.map(ByteSize)),
        format_optional(row.priority),
        format_optional(row.problem.as_deref().or(row.is_successor.then_some("successor"))),
    ]
}
