//! `surgepage log replace-replica`.

use anyhow::{Context, ensure};
use futures_util::future::join_all;
use serde_json::json;
use surgepage_client::{Client, ClientError, Endpoint};
use surgepage_protocol::control::discovery::{GetLogView, MAX_POLL_INTERVAL, MovedReplica};
use surgepage_protocol::control::log::{ProbeReplicaMove, SetReplicaAddress};
use surgepage_protocol::{NodeId, ReplicaId, ServiceError, WorkerId};

use crate::arguments::{ClientArguments, OutputArguments};
use crate::exit_status::UsageError;

/// Give a lost log replica a new address. Running nodes and clients learn it from the cluster
///
/// First put the new address into this cluster.toml. Afterwards, start the replica there with an
/// empty data directory or its own disk. While the old machine still answers, the command is refused
/// and changes nothing.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  surgepage log replace-replica --cluster cluster.toml --id 2")]
pub struct Arguments {
    #[command(flatten)]
    client: ClientArguments,
    /// The id of the lost replica
    #[arg(long, value_name = "N")]
    id: u32,
    /// Confirm that the old process has ended and cannot restart. The only replica of a cluster with
    /// no_archive needs this if its old address is silent, because nothing can fence it
    #[arg(long = "old-replica-is-stopped")]
    is_old_replica_stopped: bool,
    #[command(flatten)]
    output: OutputArguments,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let (client, replica) = (arguments.client.create_client()?, ReplicaId(arguments.id));
    let address =
        client.get_config().find_node(NodeId::LogReplica(replica)).map_err(UsageError)?.address;
    client.discover_replicas().await;
    let (endpoints, _) = fetch_moves(&client, replica).await;
    let request = client.build_replica_move(replica, address.to_owned());
    send_move(&client, endpoints, &request, arguments.is_old_replica_stopped).await?;
    arguments.output.print(&json!({"replica": replica, "address": request.address}), |_| {
        format!("Nodes and clients now connect to log replica {replica} at {}.", request.address)
    })
}

/// Supersedes an earlier move of a cluster's only replica after `archive claim`. The page servers
/// that list such a move have no other replica from which to learn the claimed address.
pub async fn announce_claimed_address(client: &Client) {
    let [replica] = &client.get_config().log_replicas[..] else { return };
    let (endpoints, moves) = fetch_moves(client, replica.id).await;
    if moves.iter().all(|moved| moved.address == replica.address) {
        return;
    }
    let request = client.build_replica_move(replica.id, replica.address.clone());
    if let Err(error) = send_move(client, endpoints, &request, false).await {
        eprintln!(
            "the page servers list a former address of the log replica: {error:#}; then run \
             `surgepage log replace-replica --id {}`",
            replica.id
        );
    }
}

/// Returns the nodes that store a move of `replica`, and the moves that they list. `client` adopts those.
async fn fetch_moves(client: &Client, replica: ReplicaId) -> (Vec<Endpoint>, Vec<MovedReplica>) {
    let config = client.get_config();
    let peers = config.log_replicas.iter().filter(|peer| peer.id != replica);
    let mut endpoints: Vec<_> = peers.map(|peer| Endpoint::LogReplica(peer.id)).collect();
    if endpoints.is_empty() {
        let workers = config.page_servers.iter().map(|node| WorkerId { server: node.id, index: 0 });
        endpoints.extend(workers.map(Endpoint::Worker));
    }
    let views = endpoints.iter().map(|endpoint| client.call_endpoint(*endpoint, &GetLogView {}));
    let mut moves = Vec::new();
    for view in join_all(views).await.into_iter().flatten() {
        client.merge_moved_replicas(&view.moved_replicas);
        moves.extend(view.moved_replicas);
    }
    (endpoints, moves)
}

/// Makes `endpoints` store `request`, and waits until the address has spread.
async fn send_move(
    client: &Client,
    endpoints: Vec<Endpoint>,
    request: &SetReplicaAddress,
    is_old_replica_stopped: bool,
) -> anyhow::Result<()> {
    let mut is_accepted = false;
    for endpoint in probe_move(client, endpoints, request, is_old_replica_stopped).await? {
        match client.call_endpoint(endpoint, request).await {
            Ok(()) => is_accepted = true,
            Err(error) if is_accepted || error.is_retryable() => {
                report_missed_node(endpoint, &error)
            }
            Err(error) => return Err(error).context(format!("{endpoint} refuses the address")),
        }
    }
    ensure!(
        is_accepted,
        "no node confirmed the address, but one may have stored it; repeat the command"
    );
    // Everyone polls during this time, so no later move cuts anyone off from the log.
    tokio::time::sleep(MAX_POLL_INTERVAL * 3 / 2).await;
    Ok(())
}

/// Fails if one of `endpoints` would refuse `request`. Returns those that answer, in the order in
/// which to send it: an address that one node has stored spreads, so only the first may refuse.
async fn probe_move(
    client: &Client,
    endpoints: Vec<Endpoint>,
    request: &SetReplicaAddress,
    is_old_replica_stopped: bool,
) -> anyhow::Result<Vec<Endpoint>> {
    let mut reachable_endpoints = Vec::new();
    for endpoint in endpoints {
        let context = format!("{endpoint} refuses the address");
        match client.call_endpoint(endpoint, &ProbeReplicaMove(request.clone())).await {
            Ok(None) => reachable_endpoints.push(endpoint),
            // Only the probe refuses a silent old address.
            Ok(Some(ServiceError::Unavailable { .. })) if is_old_replica_stopped => {
                reachable_endpoints.push(endpoint)
            }
            Ok(Some(refusal)) => return Err(refusal).context(context),
            // An earlier release checks only when it stores.
            Err(ClientError::Service(ServiceError::Invalid { .. })) => {
                reachable_endpoints.insert(0, endpoint)
            }
            Err(error) if error.is_retryable() => report_missed_node(endpoint, &error),
            Err(error) => return Err(error).context(context),
        }
    }
    ensure!(
        !reachable_endpoints.is_empty(),
        "no node answered, so log replica {} keeps its address",
        request.replica
    );
    Ok(reachable_endpoints)
}

fn report_missed_node(endpoint: Endpoint, error: &ClientError) {
    eprintln!("{endpoint} can learn the address only from another node: {error}");
}
