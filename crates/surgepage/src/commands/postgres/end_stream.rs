//! `surgepage postgres end-stream`.

use std::path::PathBuf;

use serde_json::json;
use surgepage_postgres::Lsn;
use surgepage_postgres_compute::end_stream;

use crate::arguments::{ClusterArguments, OutputArguments};

/// Let a compute node replace the streamed primary
///
/// Checks that the log ends with that server's clean shutdown, and archives its unlogged tables and
/// its configuration. A stream that can read the data directory does this itself when it is stopped.
#[derive(clap::Args)]
#[command(after_help = "Example:
  surgepage postgres end-stream /var/lib/postgresql/18/data --cluster cluster.toml")]
pub struct Arguments {
    /// The stopped server's data directory
    #[arg(required_unless_present = "accept_loss")]
    data_directory: Option<PathBuf>,
    /// The server is lost: give up the commits that the log lacks, the rows of unlogged tables, and
    /// changes of the configuration since the import
    #[arg(long, conflicts_with = "data_directory")]
    accept_loss: bool,
    #[command(flatten)]
    cluster: ClusterArguments,
    #[command(flatten)]
    output: OutputArguments,
}

#[tokio::main]
pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let config = arguments.cluster.load_config()?;
    let position = end_stream(&config, arguments.data_directory.as_deref(), true).await?;
    let lsn = Lsn(position).to_string();
    arguments.output.print(&json!({"lsn": lsn}), |_| {
        format!("The stream has ended at LSN {lsn}. A compute node can become the primary.")
    })
}
