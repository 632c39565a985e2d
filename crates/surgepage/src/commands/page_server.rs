//! `surgepage page-server`.

use std::env;
use std::os::unix::process::CommandExt;
use std::process::Command;

use surgepage_page_server::ServerError;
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
    let result = surgepage_page_server::run(config, id, format);
    if let Err(ServerError::IntactStore { .. }) = &result {
        let error = Command::new(env::current_exe()?).args(env::args_os().skip(1)).exec();
        tracing::error!(%error, "cannot restart the page server");
    }
    Ok(result?)
}
