//! `surgepage check-config`.

use crate::arguments::{ClusterArguments, OutputArguments, check_node_settings};
use crate::exit_status::UsageError;

/// Validate a configuration file without contacting the cluster
#[derive(clap::Args)]
#[command(after_help = "Example:\n  surgepage check-config --cluster cluster.toml")]
pub struct Arguments {
    #[command(flatten)]
    cluster: ClusterArguments,
    #[command(flatten)]
    output: OutputArguments,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let config = arguments.cluster.load_config()?;
    check_node_settings(&config)?;
    config.check_shared_hosts().map_err(UsageError)?;
    arguments.output.print(&config, |config| {
        format!(
            "cluster {} is valid: {} log replicas, {} page servers",
            config.cluster_id,
            config.log_replicas.len(),
            config.page_servers.len()
        )
    })
}
