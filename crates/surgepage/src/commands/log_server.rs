//! `surgepage log-server`.

use surgepage_format::Position;
use surgepage_protocol::control::node::PeerKind;
use surgepage_protocol::{NodeId, ReplicaId};
use surgepage_transport::fault::set_own_kind;

use crate::arguments::NodeArguments;
use crate::record_format::create_record_format;

/// Run one log replica until SIGTERM, on which a leader first hands over
#[derive(clap::Args)]
#[command(after_help = "Example:\n  surgepage log-server --cluster cluster.toml --id 0")]
pub struct Arguments {
    #[command(flatten)]
    node: NodeArguments,
    /// Start although the log before this position is missing. The refusal names the position
    #[arg(long, value_name = "POSITION")]
    accept_loss_before: Option<Position>,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    set_own_kind(PeerKind::LogReplicas);
    let id = ReplicaId(arguments.node.id);
    let config = arguments.node.load_config(NodeId::LogReplica(id))?;
    let format = create_record_format(&config)?;
    surgepage_monitoring::spawn_endpoint(&config, NodeId::LogReplica(id))?;
    Ok(surgepage_log_server::run_accepting_loss(config, id, format, arguments.accept_loss_before)?)
}
