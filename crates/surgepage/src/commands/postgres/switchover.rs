//! `surgepage postgres switchover`.

use std::time::{Duration, Instant};

use anyhow::{Context, bail};
use serde_json::json;
use surgepage_client::Client;
use surgepage_protocol::control::failover::{
    GetLastFence, ListNodes, NodeEntry, NodeRole, NodeState, Switchover,
};

use super::nodes::POLL_INTERVAL;
use crate::arguments::{ClientArguments, OutputArguments};

/// A node reports a hang of its database after less than this.
const HANG_DETECTION_TIME: Duration = Duration::from_millis(500);

/// Make a node with --role auto the primary, from any machine
///
/// The node first catches up. The primary then shuts down cleanly, and is fenced if that takes longer
/// than its --failover-after. The command returns once the node accepts writes, or fails after
/// --timeout.
#[derive(clap::Args)]
#[command(
    after_help = "Example:\n  surgepage postgres switchover --to db2:5432 --cluster cluster.toml"
)]
pub struct Arguments {
    /// The node's name or address, from `postgres nodes`
    #[arg(long = "to", value_name = "NAME")]
    name: String,
    #[command(flatten)]
    client: ClientArguments,
    #[command(flatten)]
    output: OutputArguments,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(Arguments { name, client, output }: Arguments) -> anyhow::Result<()> {
    let client = client.create_client()?;
    let replaced_writer = client.call_leader(&GetLastFence {}).await?.writer;
    let (request, timeout) = (Switchover { name, replaced_writer }, client.get_timeout());
    let result = tokio::time::timeout(timeout, change_primary(&client, &request)).await;
    let NodeState { name, address, .. } = result.ok().with_context(|| {
        format!(
            "{} has not become the primary within {timeout:?} (see --timeout), and may still if it \
             has replaced the previous one: see `postgres nodes`",
            request.name
        )
    })??;
    output.print(&json!({"name": name, "address": address}), |_| format!("{name} is the primary."))
}

async fn change_primary(client: &Client, request: &Switchover) -> anyhow::Result<NodeState> {
    let (start_time, mut previous_report_time) = (Instant::now(), None);
    loop {
        client.call_leader(request).await?;
        let elapsed_time = start_time.elapsed();
        let mut nodes = client.call_leader(&ListNodes {}).await?.nodes.into_iter();
        if let Some(NodeEntry { state, report_time, .. }) =
            nodes.find(|node| node.state.role == NodeRole::Primary)
        {
            let is_new_primary = state.writer > Some(request.replaced_writer);
            let previous_time = previous_report_time.replace(report_time);
            let has_answered = previous_time
                .is_some_and(|time| time != report_time || time.is_zero())
                && elapsed_time >= HANG_DETECTION_TIME
                && state.hang_duration.is_zero();
            let is_chosen = [&state.name, &state.address].contains(&&request.name);
            if is_chosen && (is_new_primary || has_answered) {
                return Ok(state);
            } else if is_new_primary {
                bail!("{} has become the primary instead; repeat the command", state.name)
            }
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
