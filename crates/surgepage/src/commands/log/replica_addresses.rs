//! The calls by which `log replace-replica` and `log force-recover` change the replicas' addresses.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, ensure};
use futures_util::future::join_all;
use surgepage_client::{Client, ClusterConfig};
use surgepage_log::RecoveryAddresses;
use surgepage_protocol::control::ControlRequest;
use surgepage_protocol::control::discovery::{
    AnnounceReplicaMoves, GetLogView, GetReplicaLocation, MovedReplica, ReplicaLocation,
};
use surgepage_protocol::{ServerId, WorkerId};
use surgepage_transport::{Connector, Endpoint};
use tokio::time::timeout;

/// How long a node has to answer before it counts as silent.
pub const PROBE_TIMEOUT: Duration = Duration::from_secs(2);

/// Fails if a process answers at the address of `entry`, unless its location `is_harmless`. Returns
/// whether one has answered.
pub async fn probe_old_replica(
    config: &ClusterConfig,
    MovedReplica { id, address, .. }: &MovedReplica,
    is_harmless: impl Fn(&ReplicaLocation) -> bool,
) -> anyhow::Result<bool> {
    let connector = Connector::new(config)?;
    let connect = connector.connect(address, Endpoint::LogReplica(*id));
    let Ok(Ok(mut connection)) = timeout(PROBE_TIMEOUT, connect).await else { return Ok(false) };
    let location = timeout(PROBE_TIMEOUT, connection.call(&GetReplicaLocation {})).await;
    ensure!(
        matches!(location, Ok(Ok(location)) if is_harmless(&location)),
        "log replica {id} still answers at {address}; stop it first"
    );
    Ok(true)
}

/// Returns the table for a forced recovery, in which each replica has the address at which it runs.
/// It fails if a process at a replaced address could continue the previous epoch.
pub async fn plan_recovered_table(
    client: &Client,
    are_old_replicas_stopped: bool,
) -> anyhow::Result<Vec<MovedReplica>> {
    let (config, mut locations) = (client.get_config(), BTreeMap::new());
    for replica in &config.log_replicas {
        let location = client.call_replica(replica.id, &GetReplicaLocation {}).await;
        let context = format!("log replica {} must be running", replica.id);
        locations.insert(replica.id, location.context(context)?);
    }
    // The surviving log may lack moves that the page servers have followed.
    let views = call_page_servers(config, &GetLogView {}).await?.into_iter();
    let views = views.filter_map(|(_, view)| view.ok());
    let known_moves = Vec::from_iter(views.flat_map(|view| view.moved_replicas));
    let addresses = RecoveryAddresses::new(&locations, &known_moves);
    let probes = addresses.old_replicas.iter().map(|entry| {
        // The old address may be another name of the new one.
        let incarnation = locations[&entry.id].incarnation;
        probe_old_replica(config, entry, move |location| location.incarnation == incarnation)
    });
    let answers = join_all(probes).await.into_iter().collect::<anyhow::Result<Vec<_>>>()?;
    for (MovedReplica { id, address, .. }, has_answered) in
        addresses.old_replicas.iter().zip(answers)
    {
        ensure!(
            has_answered || are_old_replicas_stopped,
            "log replica {id} is silent at its old address {address}, where it could continue the \
             previous log; make sure that it cannot restart, and add --old-replicas-are-stopped"
        );
    }
    Ok(addresses.new_replicas)
}

/// Gives `moved_replicas` to the page servers, which may know no current address of any replica.
pub async fn announce_moves(
    config: &ClusterConfig,
    moved_replicas: Vec<MovedReplica>,
) -> anyhow::Result<()> {
    for (id, result) in call_page_servers(config, &AnnounceReplicaMoves { moved_replicas }).await? {
        if let Err(error) = result {
            eprintln!("page server {id} can learn the addresses only from another node: {error}");
        }
    }
    Ok(())
}

/// Calls each page server at its address in `config`, because the log may serve no shard map.
async fn call_page_servers<Request: ControlRequest>(
    config: &ClusterConfig,
    request: &Request,
) -> anyhow::Result<Vec<(ServerId, anyhow::Result<Request::Response>)>> {
    let connector = Connector::new(config)?;
    let calls = config.page_servers.iter().map(async |server| {
        let endpoint = Endpoint::Worker(WorkerId { server: server.id, index: 0 });
        let call =
            async { connector.connect(&server.address, endpoint).await?.call(request).await };
        (server.id, async { Ok(timeout(PROBE_TIMEOUT, call).await??) }.await)
    });
    Ok(join_all(calls).await)
}
