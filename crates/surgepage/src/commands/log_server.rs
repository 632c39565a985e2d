//! `surgepage log-server`.

use surgepage_protocol::{NodeId, ReplicaId};

use crate::arguments::ClusterArguments;
use crate::record_format::create_record_format;

/// Run one log replica until SIGTERM, on which a leader first hands over
#[derive(clap::Args)]
#[command(after_help = "Example:\n  surgepage log-server --cluster cluster.toml --id 0")]
pub struct Arguments {
    #[command(flatten)]
    cluster: ClusterArguments,
    /// The id of this replica's [[log_replica]] table
    #[arg(long, value_name = "N")]
    id: u32,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let config = arguments.cluster.load_config()?;
    let format = create_record_format(&config)?;
    let id = ReplicaId(arguments.id);
    surgepage_monitoring::spawn_endpoint(&config, NodeId::LogReplica(id))?;
    Ok(surgepage_log_server::run(config, id, format)?)
}
