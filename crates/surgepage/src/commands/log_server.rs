//! `surgepage log-server`.

use std::path::PathBuf;

use surgepage_format::Position;
use surgepage_protocol::control::node::PeerKind;
use surgepage_protocol::{NodeId, ReplicaId};
use surgepage_transport::fault::set_own_kind;

use crate::arguments::NodeArguments;
use crate::exit_status::UsageError;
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
    /// A directory outside the data disk, in which to record that the cluster has a log. The
    /// default is that of the configuration file
    #[arg(long = "witness-dir", env = "SURGEPAGE_WITNESS_DIR", value_name = "DIR")]
    witness_directory: Option<PathBuf>,
    /// A directory outside the data's file system for the high-water mark, which shows after a
    /// restart that the disk is current. A container needs one that outlasts it. The default is
    /// /dev/shm
    #[arg(long = "mark-dir", env = "SURGEPAGE_MARK_DIR", value_name = "DIR")]
    mark_directory: Option<PathBuf>,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    set_own_kind(PeerKind::LogReplicas);
    let id = ReplicaId(arguments.node.id);
    let mut config = arguments.node.load_config(NodeId::LogReplica(id))?;
    config.check_fencing().map_err(UsageError)?;
    if let Some(directory) = arguments.witness_directory {
        config.witness_copy_directory = config.witness_directory.replace(directory);
    }
    config.mark_directory = arguments.mark_directory;
    let format = create_record_format(&config)?;
    surgepage_monitoring::spawn_endpoint(&config, NodeId::LogReplica(id))?;
    Ok(surgepage_log_server::run_accepting_loss(config, id, format, arguments.accept_loss_before)?)
}
