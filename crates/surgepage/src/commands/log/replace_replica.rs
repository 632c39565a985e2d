//! `surgepage log replace-replica`.

use anyhow::Context;
use surgepage_protocol::control::log::SetReplicaAddress;
use surgepage_protocol::{NodeId, ReplicaId};

use crate::arguments::{ClientArguments, OutputArguments};
use crate::exit_status::UsageError;

/// Point the other log replicas at a lost replica's new machine
///
/// First put the new address into cluster.toml on every machine. Afterwards, start the replica there
/// with an empty data directory. The command is refused while the old machine still answers.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  surgepage log replace-replica --cluster cluster.toml --id 2")]
pub struct Arguments {
    #[command(flatten)]
    client: ClientArguments,
    /// The id of the lost replica
    #[arg(long, value_name = "N")]
    id: u32,
    #[command(flatten)]
    output: OutputArguments,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let (client, replica) = (arguments.client.create_client()?, ReplicaId(arguments.id));
    let config = client.get_config();
    let node = config.find_node(NodeId::LogReplica(replica)).map_err(UsageError)?;
    let request = SetReplicaAddress { replica, address: node.address.to_owned() };
    let mut result = Ok(());
    for peer in config.log_replicas.iter().filter(|peer| peer.id != replica) {
        let reply = client.call_replica(peer.id, &request).await;
        result = result
            .and(reply.with_context(|| format!("log replica {} keeps the old address", peer.id)));
    }
    result?;
    arguments.output.print(&request, |request| {
        format!("The other log replicas now connect to replica {replica} at {}.", request.address)
    })
}
