//! `surgepage page-server`.

use surgepage_protocol::{NodeId, ServerId};

use crate::arguments::ClusterArguments;
use crate::record_format::create_record_format;

/// Run one page server until SIGTERM or Ctrl-C
#[derive(clap::Args)]
#[command(after_help = "Example:\n  surgepage page-server --cluster cluster.toml --id 0")]
pub struct Arguments {
    #[command(flatten)]
    cluster: ClusterArguments,
    /// The server's id in the configuration file
    #[arg(long, value_name = "N")]
    id: u32,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let id = ServerId(arguments.id);
    let config = arguments.cluster.load_config()?;
    let format = create_record_format(&config)?;
    surgepage_monitoring::spawn_endpoint(&config, NodeId::PageServer(id))?;
    Ok(surgepage_page_server::run(config, id, format)?)
}
