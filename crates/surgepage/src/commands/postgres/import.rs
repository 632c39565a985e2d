//! `surgepage postgres import`.

use std::path::PathBuf;

use anyhow::Context;
use serde_json::json;
use surgepage_config::ClusterConfig;
use surgepage_postgres::Lsn;
use surgepage_postgres_compute::Backup;

use crate::arguments::OutputArguments;
use crate::transfer::{prepare_local_cluster, update_config_file};

/// Load a base backup into a cluster that has never started
///
/// Sets record_format and start_position in the configuration file. Repeating an interrupted
/// import resumes it.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  pg_basebackup --pgdata ./backup
  surgepage postgres import ./backup --cluster cluster.toml
  surgepage postgres import ./backup --dir ./dev")]
pub struct Arguments {
    /// A plain-format pg_basebackup with its WAL, or a cleanly stopped server's data directory
    backup: PathBuf,
    /// The cluster's configuration file
    #[arg(long, env = "SURGEPAGE_CLUSTER", value_name = "FILE", required_unless_present = "dir")]
    cluster: Option<PathBuf>,
    /// Instead, create a local cluster here, for `surgepage dev up`
    #[arg(id = "dir", long, value_name = "DIR")]
    directory: Option<PathBuf>,
    #[command(flatten)]
    output: OutputArguments,
}

#[tokio::main]
pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let backup = Backup::open(&arguments.backup)?;
    let config_path = match &arguments.directory {
        Some(directory) => prepare_local_cluster(directory, |_| {})?,
        None => arguments.cluster.expect("clap requires --cluster without --dir"),
    };
    let mut config = ClusterConfig::load(&config_path)?;
    backup.configure_cluster(&mut config);
    let summary = backup.upload(&config).await;
    let page_count =
        summary.context("the import failed (another backup needs an unused archive)")?.page_count;
    update_config_file(&config_path, &config)
        .with_context(|| format!("cannot update {}", config_path.display()))?;
    let lsn = Lsn(config.start_position).to_string();
    arguments.output.print(
        &json!({"cluster": config_path, "lsn": lsn, "pages": page_count}),
        |_| {
            format!(
                "Imported {page_count} pages at LSN {lsn}.\nStart every node with the updated {}.",
                config_path.display()
            )
        },
    )
}
