//! `surgepage postgres stream`.

use std::path::PathBuf;

use anyhow::Context;
use surgepage_postgres_compute::{StreamOptions, stream_wal};

use crate::arguments::ClusterArguments;
use crate::exit_status::UsageError;

/// Follow the stock primary whose backup was imported, and confirm only saved WAL
///
/// Set synchronous_standby_names = 'surgepage' on the primary to make its commits wait. A password
/// comes from PGPASSWORD or the connection string.
#[derive(clap::Args)]
#[command(after_help = "Example:
  surgepage postgres stream --cluster cluster.toml --primary 'host=localhost user=replicator'")]
pub struct Arguments {
    #[command(flatten)]
    cluster: ClusterArguments,
    /// The primary's connection string or URL
    #[arg(long, value_name = "CONNINFO")]
    primary: String,
    /// The physical replication slot, which is created if it does not exist
    #[arg(long, value_name = "NAME", default_value = "surgepage")]
    slot: String,
    /// Use TLS, and verify the primary with this PEM file
    #[arg(long, env = "PGSSLROOTCERT", value_name = "FILE")]
    root_certificate: Option<PathBuf>,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let Arguments { cluster, primary, slot, root_certificate } = arguments;
    // The parser lacks this mode, and TLS always verifies the primary.
    let primary = primary.replace("sslmode=verify-full", "sslmode=require");
    let primary = primary.parse().context(UsageError("--primary is invalid".to_owned()))?;
    let mut options = StreamOptions { primary, slot, root_certificate };
    if let (None, Ok(password)) = (options.primary.get_password(), std::env::var("PGPASSWORD")) {
        options.primary.password(password);
    }
    let (config, mut wait_for_signal) = (cluster.load_config()?, super::catch_stop_signals()?);
    tokio::select! {
        result = stream_wal(&config, &options) => Ok(result?),
        () = wait_for_signal() => Ok(()),
    }
}
