//! The state of every node of a cluster.

use std::collections::BTreeMap;
use std::time::Duration;

use futures_util::future::join_all;
use serde::Serialize;
use surgepage_protocol::control::log::{GetReplicaStatus, ReplicaStatus};
use surgepage_protocol::control::page_server::{GetServerStatus, ServerStatus};
use surgepage_protocol::shard::ShardMap;
use surgepage_protocol::{ReplicaId, ServerId, WorkerId};
use tokio::time::timeout;

use crate::{Client, ClientError};

/// How long a node may take to report its state.
const STATUS_TIMEOUT: Duration = Duration::from_secs(2);

/// One node's reply to a status request. Exactly one of `status` and `error` is present.
#[derive(Clone, Debug, Serialize)]
pub struct NodeStatus<Id, Status> {
    /// The node's id.
    pub id: Id,
    /// Its `host:port`.
    pub address: String,
    /// Its state.
    pub status: Option<Status>,
    /// Why it gave no state.
    pub error: Option<String>,
}

impl<Id, Status> NodeStatus<Id, Status> {
    fn new(id: Id, address: &str, reply: Result<Status, ClientError>) -> Self {
        let error = reply.as_ref().err().map(|error| match error {
            ClientError::Connection { reason, .. } => reason.clone(),
            error => error.to_string(),
        });
        Self { id, address: address.to_owned(), status: reply.ok(), error }
    }
}

/// The state of every node. Nodes answer independently, so it is not a snapshot of one instant.
#[derive(Clone, Debug, Serialize)]
pub struct ClusterStatus {
    /// The log replicas, in the order of the configuration file.
    pub log_replicas: Vec<NodeStatus<ReplicaId, ReplicaStatus>>,
    /// The page servers of the shard map, or without one those of the configuration, in id order.
    pub page_servers: Vec<NodeStatus<ServerId, ServerStatus>>,
    /// The shard map, if a log replica returned it.
    #[serde(skip)]
    pub shard_map: Option<ShardMap>,
}

impl ClusterStatus {
    /// Returns the state of the replica that leads in the highest term.
    pub fn find_leader(&self) -> Option<&ReplicaStatus> {
        let replicas = self.log_replicas.iter().filter_map(|replica| replica.status.as_ref());
        replicas.filter(|status| status.leader == Some(status.id)).max_by_key(|status| status.term)
    }
}

impl Client {
    /// Fetches the shard map and asks every node for its state, without retries.
    pub async fn get_cluster_status(&self) -> ClusterStatus {
        let client = &self.with_timeout(self.timeout.min(STATUS_TIMEOUT));
        let replica_calls = self.shared.config.log_replicas.iter().map(|replica| async move {
            let reply = client.call_replica(replica.id, &GetReplicaStatus {}).await;
            NodeStatus::new(replica.id, &replica.address, reply)
        });
        let (log_replicas, (shard_map, page_servers)) =
            tokio::join!(join_all(replica_calls), client.query_page_servers());
        ClusterStatus { log_replicas, page_servers, shard_map }
    }

    async fn query_page_servers(
        &self,
    ) -> (Option<ShardMap>, Vec<NodeStatus<ServerId, ServerStatus>>) {
        let reply = timeout(self.timeout, self.shared.router.fetch_shard_map()).await;
        let shard_map = reply.ok().and_then(Result::ok);
        let configured_servers = &self.shared.config.page_servers;
        let addresses: BTreeMap<ServerId, String> = match &shard_map {
            Some(map) => {
                map.servers.iter().map(|server| (server.id, server.address.clone())).collect()
            }
            None => configured_servers
                .iter()
                .map(|server| (server.id, server.address.clone()))
                .collect(),
        };
        let calls = addresses.into_iter().map(|(server, address)| async move {
            let reply = self.call_worker(WorkerId { server, index: 0 }, &GetServerStatus {}).await;
            NodeStatus::new(server, &address, reply)
        });
        (shard_map, join_all(calls).await)
    }
}
