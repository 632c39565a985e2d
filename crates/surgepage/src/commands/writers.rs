//! `surgepage writers`.

use surgepage_protocol::WriterId;
use surgepage_protocol::control::holders::{ListWriters, RevokeWriter, WriterEntry};

use crate::arguments::{ClientArguments, OutputArguments};
use crate::table::{format_optional, format_seconds, format_table};

/// List the open writer sessions, or close one
#[derive(clap::Args)]
#[command(after_help = "Example:\n  surgepage writers list --cluster cluster.toml")]
pub struct Arguments {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Print the open sessions, the oldest first
    #[command(after_help = "Example:\n  surgepage writers list --cluster cluster.toml")]
    List {
        #[command(flatten)]
        client: ClientArguments,
        #[command(flatten)]
        output: OutputArguments,
    },
    /// Close a session, so that its later appends are fenced, and print the remaining ones. It needs
    /// the admin role
    #[command(
        after_help = "Example:\n  surgepage writers close 3040615858944586 --cluster cluster.toml"
    )]
    Close {
        /// The session's id, from `writers list`
        id: u64,
        #[command(flatten)]
        client: ClientArguments,
        #[command(flatten)]
        output: OutputArguments,
    },
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(Arguments { action }: Arguments) -> anyhow::Result<()> {
    let (Action::List { client, output } | Action::Close { client, output, .. }) = &action;
    let client = client.create_client()?;
    if let Action::Close { id, .. } = action {
        client.call_leader(&RevokeWriter { writer: WriterId(id) }).await?;
    }
    let writers = client.call_leader(&ListWriters {}).await?;
    let header = ["ID", "MODE", "APPENDS", "LAST POSITION", "IDLE", "HOLDER"];
    output.print(&writers, |writers| format_table(&header, writers.iter().map(format_row)))
}

fn format_row(writer: &WriterEntry) -> Vec<String> {
    vec![
        writer.id.to_string(),
        format!("{:?}", writer.mode).to_lowercase(),
        writer.append_count.to_string(),
        format_optional(writer.last_position),
        format_seconds(writer.idle_seconds),
        format_optional(writer.holder.as_ref()),
    ]
}
