//! The state of every node of a cluster.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use serde::Serialize;
use surgepage_protocol::control::log::{DiskTrust, GetReplicaStatus, ReplicaStatus};
use surgepage_protocol::control::page_server::{GetServerStatus, ServerStatus};
use surgepage_protocol::control::problem::{Impact, Problem, Warning};
use surgepage_protocol::shard::ShardMap;
use surgepage_protocol::{NodeId, ReplicaId, ServerId, WorkerId};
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

/// A problem of the cluster or of one of its nodes.
#[derive(Clone, Debug, Serialize)]
pub struct ClusterProblem {
    /// The node that reports it, such as `log-replica:0`, unless it follows from several nodes.
    pub node: Option<String>,
    /// The problem.
    #[serde(flatten)]
    pub problem: Problem,
}

impl fmt::Display for ClusterProblem {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.node.iter().try_for_each(|node| write!(formatter, "{node}: "))?;
        self.problem.fmt(formatter)
    }
}

/// The state of every node. Nodes answer independently, so it is not a snapshot of one instant.
#[derive(Clone, Debug, Serialize)]
pub struct ClusterStatus {
    /// The log replicas, in the order of the configuration file.
    pub log_replicas: Vec<NodeStatus<ReplicaId, ReplicaStatus>>,
    /// The page servers of the shard map, or without one those of the configuration, in id order.
    pub page_servers: Vec<NodeStatus<ServerId, ServerStatus>>,
    /// The problems of all nodes and of the cluster, the most severe first.
    pub problems: Vec<ClusterProblem>,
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

    /// Returns each node's warnings, as lines of text.
    pub fn describe_warnings(&self) -> Vec<String> {
        let replicas = self.log_replicas.iter().filter_map(|replica| {
            Some((NodeId::LogReplica(replica.id), &replica.status.as_ref()?.warnings))
        });
        let servers = self.page_servers.iter().filter_map(|server| {
            Some((NodeId::PageServer(server.id), &server.status.as_ref()?.warnings))
        });
        let lines = replicas.chain(servers).flat_map(|(node, warnings)| {
            warnings.iter().map(move |Warning { kind, cause }| format!("{node}: {kind}: {cause}"))
        });
        lines.collect()
    }

    /// Returns the age of the oldest saved log that `server` lacks, if it is 1 s or more.
    pub fn find_seconds_behind(&self, server: ServerId) -> Option<u64> {
        self.find_leader()?.leader_statistics.as_ref()?.seconds_behind.get(&server).copied()
    }

    /// Names the remedy if the intact log disks are a bare majority, of which one is unproven.
    fn describe_log_recovery(&self) -> Option<String> {
        let (mut options, mut intact_count, mut has_unproven) = (String::new(), 0, false);
        for NodeStatus { id, status, .. } in &self.log_replicas {
            match status.as_ref().filter(|status| status.last_index > 0).map(|own| own.disk_trust) {
                None | Some(DiskTrust::Stale) => options += &format!(" --lost-replica {id}"),
                Some(trust) => {
                    intact_count += 1;
                    has_unproven |= trust == DiskTrust::Unproven;
                }
            }
        }
        let is_bare_majority = intact_count == self.log_replicas.len() / 2 + 1;
        (has_unproven && is_bare_majority && !options.is_empty()).then(|| {
            format!(
                "; start the others on their own disks or, if those are lost, run `surgepage log \
                 recover{options} --disks-not-rolled-back`"
            )
        })
    }

    fn collect_problems(&self) -> Vec<ClusterProblem> {
        let replicas = self.log_replicas.iter().filter_map(|replica| {
            Some((NodeId::LogReplica(replica.id), replica.status.as_ref()?.problems.clone()))
        });
        let servers = self.page_servers.iter().filter_map(|server| {
            Some((NodeId::PageServer(server.id), server.status.as_ref()?.list_problems()))
        });
        let mut problems = Vec::new();
        if self.find_leader().is_none() {
            let statuses = self.log_replicas.iter().filter_map(|replica| replica.status.as_ref());
            let cause = format!(
                "the log has no reachable leader: {} of {} replicas answer, {} with a proven disk{}",
                statuses.clone().count(),
                self.log_replicas.len(),
                statuses.filter(|status| !status.is_recovering).count(),
                self.describe_log_recovery().unwrap_or_default()
            );
            let problem = Problem::new("no_leader", Impact::WritesStopped, cause);
            problems.push(ClusterProblem { node: None, problem });
        }
        for (node, node_problems) in replicas.chain(servers) {
            let attribute = |problem| ClusterProblem { node: Some(node.to_string()), problem };
            problems.extend(node_problems.into_iter().map(attribute));
        }
        problems.sort_by_key(|entry| Reverse(entry.problem.impact));
        problems
    }
}

/// Repeats `call` once if its connection broke, which may have happened long before the call.
async fn retry_broken_connection<T, Call: Future<Output = Result<T, ClientError>>>(
    call: impl Fn() -> Call,
) -> Result<T, ClientError> {
    match call().await {
        Err(ClientError::Connection { .. }) => call().await,
        result => result,
    }
}

impl Client {
    /// Fetches the shard map and asks every node for its state. It waits for no node to return.
    pub async fn get_cluster_status(&self) -> ClusterStatus {
        let client = &self.with_timeout(self.timeout.min(STATUS_TIMEOUT));
        if !self.has_polled() {
            // A slow name server must not make a node count as silent.
            let nodes = self.shared.config.list_nodes();
            let lookups = nodes.map(|node| self.get_connector().resolve_address(node.address));
            let _ = timeout(self.timeout, join_all(lookups)).await;
            client.discover_replicas().await;
        }
        let (log_replicas, (shard_map, page_servers)) =
            tokio::join!(join_all(client.query_log_replicas()), client.query_page_servers());
        let status = ClusterStatus { log_replicas, page_servers, problems: Vec::new(), shard_map };
        ClusterStatus { problems: status.collect_problems(), ..status }
    }

    /// Returns why the cluster cannot take writes or has diverged. It asks only the log replicas,
    /// and does not wait for a silent follower.
    pub async fn list_cluster_failures(&self) -> Vec<ClusterProblem> {
        let client = &self.with_timeout(self.timeout.min(STATUS_TIMEOUT));
        let (log_replicas, page_servers, problems, shard_map) = Default::default();
        let mut status = ClusterStatus { log_replicas, page_servers, problems, shard_map };
        let mut calls: FuturesUnordered<_> = client.query_log_replicas().collect();
        while status.find_leader().is_none()
            && let Some(replica) = calls.next().await
        {
            status.log_replicas.push(replica);
        }
        let problems = status.collect_problems().into_iter();
        problems.filter(|entry| entry.problem.is_cluster_failure()).collect()
    }

    fn query_log_replicas(
        &self,
    ) -> impl Iterator<Item = impl Future<Output = NodeStatus<ReplicaId, ReplicaStatus>>> {
        let replicas =
            self.shared.config.log_replicas.iter().zip(&self.shared.log_service.replicas);
        replicas.map(move |(replica, channel)| async move {
            let reply =
                retry_broken_connection(|| self.call_replica(replica.id, &GetReplicaStatus {}))
                    .await;
            NodeStatus::new(replica.id, &channel.target.get_address(), reply)
        })
    }

    async fn query_page_servers(
        &self,
    ) -> (Option<ShardMap>, Vec<NodeStatus<ServerId, ServerStatus>>) {
        let reply =
            timeout(self.timeout, retry_broken_connection(|| self.shared.router.fetch_shard_map()))
                .await;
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
            let reply = retry_broken_connection(|| {
                self.call_worker(WorkerId { server, index: 0 }, &GetServerStatus {})
            })
            .await;
            NodeStatus::new(server, &address, reply)
        });
        (shard_map, join_all(calls).await)
    }
}
