//! `surgepage log replace-replica`.

use anyhow::Context;
use futures_util::future::join_all;
use serde_json::json;
use surgepage_client::Client;
use surgepage_client::ClientError;
use surgepage_protocol::ServiceError;
use surgepage_protocol::control::discovery::{
    GetReplicaLocation, MAX_POLL_INTERVAL, MoveReplica, MovedReplica, ReplicaLocation,
};
use surgepage_protocol::{NodeId, ReplicaId};

use super::replica_addresses::{PROBE_TIMEOUT, announce_moves, probe_old_replica};
use crate::arguments::{ClientArguments, OutputArguments};
use crate::exit_status::UsageError;

/// Give a log replica a new address. Running nodes and clients learn it from the cluster
///
/// Stop the replica first; the others commit its address. Afterwards, start it there with an empty
/// data directory or its own disk. The only replica of a cluster must run instead: it commits its own
/// move and stops serving, and you then move its directory.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  surgepage log replace-replica --cluster cluster.toml --id 2")]
pub struct Arguments {
    #[command(flatten)]
    client: ClientArguments,
    /// The id of the replica
    #[arg(long, value_name = "N")]
    id: u32,
    /// The new address. The default is the replica's address in cluster.toml
    #[arg(long, value_name = "HOST:PORT")]
    address: Option<String>,
    #[command(flatten)]
    output: OutputArguments,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let (client, replica) = (arguments.client.create_client()?, ReplicaId(arguments.id));
    let (config, node) = (client.get_config(), NodeId::LogReplica(replica));
    let configured_address = config.find_node(node).map_err(UsageError)?.address;
    let address = arguments.address.unwrap_or_else(|| configured_address.to_owned());
    let mut new_config = config.clone();
    let own_configs = new_config.log_replicas.iter_mut().filter(|own| own.id == replica);
    own_configs.for_each(|own| own.address.clone_from(&address));
    new_config.validate().and_then(|()| new_config.check_fencing()).map_err(UsageError)?;

    let moved = commit_move(&client, replica, address).await?;
    let next_step = if config.log_replicas.len() == 1 {
        announce_moves(config, vec![moved.clone()]).await?;
        " Stop its process, and start its directory there."
    } else {
        ""
    };
    // Everyone polls during this time, so no later move cuts anyone off from the log.
    tokio::time::sleep(MAX_POLL_INTERVAL * 3 / 2).await;
    arguments.output.print(&json!({"replica": replica, "address": moved.address}), |_| {
        format!("Nodes and clients now connect to {node} at {}.{next_step}", moved.address)
    })
}

async fn commit_move(
    client: &Client,
    replica: ReplicaId,
    address: String,
) -> anyhow::Result<MovedReplica> {
    let config = client.get_config();
    let is_only_replica = config.log_replicas.len() == 1;
    let advice = match is_only_replica {
        true => {
            "the only log replica commits its own move, so run it at its old address, and use \
                 a cluster.toml with that address and --address. If it cannot run there, use `log \
                 force-recover`"
        }
        false => {
            "the move needs a quorum of the other log replicas; start them and repeat the \
                  command, or use `log force-recover`"
        }
    };
    client.discover_replicas().await;
    let probing_client = client.with_timeout(PROBE_TIMEOUT);
    let peers = config.log_replicas.iter().filter(|peer| is_only_replica || peer.id != replica);
    let calls = peers.map(|peer| probing_client.call_replica(peer.id, &GetReplicaLocation {}));
    let mut tables = Vec::new();
    for reply in join_all(calls).await {
        match reply {
            Ok(location) => tables.extend(location.replicas),
            Err(error @ ClientError::Service(ServiceError::PermissionDenied { .. })) => {
                return Err(error.into());
            }
            Err(_) => {}
        }
    }
    let entries = Vec::from_iter(
        tables.into_iter().chain(client.list_moved_replicas()).filter(|entry| entry.id == replica),
    );
    let newest_entry = entries.iter().max_by_key(|entry| entry.version);
    let newest_entry = newest_entry.with_context(|| format!("no log replica answers; {advice}"))?;
    if newest_entry.version > 0 && newest_entry.address == address {
        return Ok(newest_entry.clone());
    }
    // A process at another address than that of its table takes no part in the log.
    let is_misplaced = |location: &ReplicaLocation| {
        location.replicas.iter().any(|own| own.id == replica && own.address != location.address)
    };
    let old_entries = entries.iter().filter(|entry| {
        !is_only_replica && entry.version == newest_entry.version && entry.address != address
    });
    let probes = old_entries.map(|entry| probe_old_replica(config, entry, is_misplaced));
    join_all(probes).await.into_iter().try_for_each(|result| result.map(drop))?;
    let request = MoveReplica { replica, address, previous_version: newest_entry.version };
    match client.call_leader(&request).await {
        Err(error) if error.is_retryable() => Err(error).context(advice),
        result => Ok(result?),
    }
}
