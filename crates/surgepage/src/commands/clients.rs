//! `surgepage clients`.

use std::num::NonZeroU64;

use bytesize::ByteSize;
use surgepage_protocol::byte_size::format_bytes;
use surgepage_protocol::control::clients::{
    ClientEntry, ClientLimit, LimitClient, ListClients, validate_client_name,
};

use crate::arguments::{ClientArguments, OutputArguments};
use crate::table::{format_optional, format_table};

/// List the clients that cause the load, or cap one
#[derive(clap::Args)]
#[command(after_help = "Example:\n  surgepage clients list --cluster cluster.toml")]
pub struct Arguments {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Print the rates, latency and caps of the active clients, the heaviest first
    #[command(after_help = "Example:\n  surgepage clients list --cluster cluster.toml")]
    List {
        #[command(flatten)]
        client: ClientArguments,
        #[command(flatten)]
        output: OutputArguments,
    },
    /// Set caps on a client, or without a rate remove both, and print the clients. It needs the admin
    /// role
    #[command(
        after_help = "Example:\n  surgepage clients limit loader --write-rate 20MB/s --cluster cluster.toml"
    )]
    Limit {
        /// A name from `clients list`. Its part before an @ or a : caps all such clients together
        #[arg(value_parser = |name: &str| validate_client_name(name).map(|()| name.to_owned()))]
        name: String,
        /// The most log that it may append, such as 20MB/s
        #[arg(long, value_name = "R", value_parser = parse_write_rate)]
        write_rate: Option<NonZeroU64>,
        /// The most pages that it may read in a second
        #[arg(long, value_name = "N")]
        read_rate: Option<NonZeroU64>,
        #[command(flatten)]
        client: ClientArguments,
        #[command(flatten)]
        output: OutputArguments,
    },
}

fn parse_write_rate(text: &str) -> Result<NonZeroU64, String> {
    let size: ByteSize = text.strip_suffix("/s").unwrap_or(text).parse()?;
    NonZeroU64::new(size.as_u64()).ok_or_else(|| "the rate must be above 0".to_owned())
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(Arguments { action }: Arguments) -> anyhow::Result<()> {
    let (Action::List { client, output } | Action::Limit { client, output, .. }) = &action;
    let client = client.create_client()?;
    if let Action::Limit { ref name, write_rate, read_rate, .. } = action {
        let limit =
            ClientLimit { write_bytes_per_second: write_rate, read_pages_per_second: read_rate };
        client.call_leader(&LimitClient { name: name.clone(), limit }).await?;
    }
    let clients = client.call_leader(&ListClients {}).await?;
    let header = ["NAME", "LOG", "COMMIT P99", "READS/S", "FAILED/S", "READ P99", "LIMIT"];
    output.print(&clients, |clients| format_table(&header, clients.iter().map(format_row)))
}

fn format_row(client: &ClientEntry) -> Vec<String> {
    let format_millis = |p99: Option<f64>| format_optional(p99.map(|p99| format!("{p99:.1} ms")));
    let suffix = if client.is_bulk_writer { "/s (bulk)" } else { "/s" };
    vec![
        client.name.clone(),
        format_bytes(client.write_bytes_per_second as u64) + suffix,
        format_millis(client.commit_p99_ms),
        format!("{:.0}", client.read_pages_per_second),
        format!("{:.0}", client.failed_reads_per_second),
        format_millis(client.read_p99_ms),
        client.limit.to_string(),
    ]
}
