//! `surgepage page-server`.

use surgepage_protocol::control::node::PeerKind;
use surgepage_protocol::{NodeId, ServerId};
use surgepage_transport::fault::set_own_kind;

use crate::arguments::NodeArguments;
use crate::record_format::create_record_format;

/// Run one page server until SIGTERM or Ctrl-C
#[derive(clap::Args)]
#[command(after_help = "Example:\n  surgepage page-server --cluster cluster.toml --id 0")]
pub struct Arguments {
    #[command(flatten)]
    node: NodeArguments,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    set_own_kind(PeerKind::PageServers);
    let id = ServerId(arguments.node.id);
    let config = arguments.node.load_config(NodeId::PageServer(id))?;
    let format = create_record_format(&config)?;
    surgepage_monitoring::spawn_endpoint(&config, NodeId::PageServer(id))?;
    Ok(surgepage_page_server::run(config, id, format)?)
}
