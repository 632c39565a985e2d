//! `surgepage postgres stream`.

use anyhow::Context;
use surgepage_postgres_compute::{
    ConnectionParameters, StreamOptions, end_stream, is_server_stopped, stream_wal,
};

use crate::arguments::ClusterArguments;
use crate::exit_status::UsageError;

/// Follow the stock primary whose backup was imported, and confirm only saved WAL
///
/// Set synchronous_standby_names = 'surgepage' on the primary to make its commits wait. libpq's
/// environment variables, such as PGPASSWORD, supply what the connection string lacks.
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
    root_certificate: Option<String>,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let Arguments { cluster, primary, slot, root_certificate } = arguments;
    let get_variable = |name: &str| match name {
        "PGSSLROOTCERT" => root_certificate.clone(),
        _ => std::env::var(name).ok(),
    };
    let primary = ConnectionParameters::parse(&primary, &get_variable)
        .context(UsageError("--primary is invalid".to_owned()))?;
    let options = StreamOptions { primary, slot };
    let (config, mut wait_for_signal) = (cluster.load_config()?, super::catch_stop_signals()?);
    let local_directory = std::sync::OnceLock::new();
    stream_wal(&config, &options, &local_directory, wait_for_signal()).await?;
    let Some(path) = local_directory.get().filter(|path| is_server_stopped(path)) else {
        return Ok(());
    };
    eprintln!("Archiving the files of the stopped primary. Another signal skips that.");
    tokio::select! {
        result = end_stream(&config, Some(path), false) => Ok(result.map(drop)?),
        () = wait_for_signal() => Ok(()),
    }
}
