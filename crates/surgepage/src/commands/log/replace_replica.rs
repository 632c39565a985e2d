//! `surgepage log replace-replica`.

use anyhow::{Context, ensure};
use surgepage_client::Endpoint;
use surgepage_protocol::control::discovery::MAX_POLL_INTERVAL;
use surgepage_protocol::control::log::SetReplicaAddress;
use surgepage_protocol::{NodeId, ReplicaId, WorkerId};

use crate::arguments::{ClientArguments, OutputArguments};
use crate::exit_status::UsageError;

/// Give a lost log replica a new address. Running nodes and clients learn it from the cluster
///
/// First put the new address into this cluster.toml. Afterwards, start the replica there with an
/// empty data directory. The command is refused while the old machine still answers.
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
    client.discover_replicas().await;
    let peers = config.log_replicas.iter().filter(|peer| peer.id != replica);
    let mut endpoints: Vec<_> = peers.map(|peer| Endpoint::LogReplica(peer.id)).collect();
    if endpoints.is_empty() {
        let workers = config.page_servers.iter().map(|node| WorkerId { server: node.id, index: 0 });
        endpoints.extend(workers.map(Endpoint::Worker));
    }
    let mut accepted_count = 0;
    for endpoint in endpoints {
        match client.call_endpoint(endpoint, &request).await {
            Ok(()) => accepted_count += 1,
            Err(error) if error.is_retryable() => {
                eprintln!("{endpoint} can learn the address only from another node: {error}")
            }
            Err(error) => return Err(error).context(format!("{endpoint} refuses the address")),
        }
    }
    ensure!(accepted_count > 0, "no node answered, so log replica {replica} keeps its address");
    // Everyone polls during this time, so no later move cuts anyone off from the log.
    tokio::time::sleep(MAX_POLL_INTERVAL * 3 / 2).await;
    arguments.output.print(&request, |request| {
        format!("Nodes and clients now connect to log replica {replica} at {}.", request.address)
    })
}
