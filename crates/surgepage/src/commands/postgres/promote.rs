//! `surgepage postgres promote`.

use std::path::PathBuf;

use serde_json::json;
use surgepage_postgres::Lsn;
use surgepage_postgres_compute::request_promotion;

use crate::arguments::OutputArguments;

/// Make a read node on this machine the primary, and fence the previous one
#[derive(clap::Args)]
#[command(after_help = "Example:\n  surgepage postgres promote --dir ./reader")]
pub struct Arguments {
    /// The directory of the running read node
    #[arg(long = "dir", value_name = "DIR")]
    directory: PathBuf,
    #[command(flatten)]
    output: OutputArguments,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let lsn = Lsn(request_promotion(&arguments.directory).await?).to_string();
    arguments
        .output
        .print(&json!({"lsn": lsn}), |_| format!("The node is the primary from LSN {lsn}."))
}
