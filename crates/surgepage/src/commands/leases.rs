//! `surgepage leases`.

use bytesize::ByteSize;
use surgepage_protocol::LeaseId;
use surgepage_protocol::control::holders::{LeaseEntry, ListLeases, RevokeLease};

use crate::arguments::{ClientArguments, OutputArguments};
use crate::table::{format_optional, format_seconds, format_table};

/// List the leases that keep old positions readable, or end one
#[derive(clap::Args)]
#[command(after_help = "Example:\n  surgepage leases list --cluster cluster.toml")]
pub struct Arguments {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Print the leases, the oldest position first
    #[command(after_help = "Example:\n  surgepage leases list --cluster cluster.toml")]
    List {
        #[command(flatten)]
        client: ClientArguments,
        #[command(flatten)]
        output: OutputArguments,
    },
    /// End a lease, so that its holder's next renewal fails, and print the remaining ones. It needs
    /// the admin role
    #[command(
        after_help = "Example:\n  surgepage leases release 3040615858944586 --cluster cluster.toml"
    )]
    Release {
        /// The lease's id, from `leases list`
        id: u64,
        #[command(flatten)]
        client: ClientArguments,
        #[command(flatten)]
        output: OutputArguments,
    },
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(Arguments { action }: Arguments) -> anyhow::Result<()> {
    let (Action::List { client, output } | Action::Release { client, output, .. }) = &action;
    let client = client.create_client()?;
    if let Action::Release { id, .. } = action {
        client.call_leader(&RevokeLease { lease: LeaseId(id) }).await?;
    }
    let mut leases = client.call_leader(&ListLeases {}).await?;
    leases.sort_by_key(|lease| lease.position);
    let header = ["ID", "POSITION", "LAG", "EXPIRES IN", "TAG", "HOLDER"];
    output.print(&leases, |leases| format_table(&header, leases.iter().map(format_row)))
}

fn format_row(lease: &LeaseEntry) -> Vec<String> {
    vec![
        lease.id.to_string(),
        lease.position.to_string(),
        ByteSize(lease.lag_bytes).display().si().to_string(),
        format_seconds(lease.remaining_seconds),
        format_optional(lease.tag),
        format_optional(lease.holder.as_ref()),
    ]
}
