//! `surgepage postgres switchover`.

use anyhow::{Context, bail};
use serde_json::json;
use surgepage_client::Client;
use surgepage_protocol::control::failover::{
    GetLastFence, ListNodes, NodeRole, NodeState, Switchover,
};

use super::nodes::POLL_INTERVAL;
use crate::arguments::{ClientArguments, OutputArguments};

/// Make a node with --role auto the primary, from any machine
///
/// The node first catches up, and then fences the primary. The command returns once it accepts
/// writes, or fails after --timeout.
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
             has fenced the previous one: see `postgres nodes`",
            request.name
        )
    })??;
    output.print(&json!({"name": name, "address": address}), |_| format!("{name} is the primary."))
}

async fn change_primary(client: &Client, request: &Switchover) -> anyhow::Result<NodeState> {
    loop {
        client.call_leader(request).await?;
        let nodes = client.call_leader(&ListNodes {}).await?.nodes.into_iter();
        match nodes.map(|node| node.state).find(|state| state.role == NodeRole::Primary) {
            Some(state) if [&state.name, &state.address].contains(&&request.name) => {
                return Ok(state);
            }
            Some(state) if state.writer > Some(request.replaced_writer) => {
                bail!("{} has become the primary instead; repeat the command", state.name)
            }
            _ => tokio::time::sleep(POLL_INTERVAL).await,
        }
    }
}
