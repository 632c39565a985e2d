//! Whether a node can do its job. `/readyz`, `/readyz/node`, `status` and `ok-to-stop` share these
//! checks, each of which fails with the reason.

use std::collections::BTreeSet;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use surgepage_client::{Client, ClientError, ClusterProblem, Endpoint, ServiceError};
use surgepage_protocol::control::log::ReplicaStatus;
use surgepage_protocol::control::node::{NodeProbe, PROBE_NODE_TIMEOUT, ProbeNode};
use surgepage_protocol::control::page_server::{ServerStatus, WorkerStatus};
use surgepage_protocol::control::problem::{Impact, Problem};
use surgepage_protocol::{NodeId, ReplicaId, WorkerId};

const PROBE_CALL_TIMEOUT: Duration = PROBE_NODE_TIMEOUT.saturating_add(Duration::from_secs(1));

fn check_problems<'a>(problems: impl IntoIterator<Item = &'a Problem>) -> Result<(), String> {
    let failures = problems.into_iter().filter(|problem| problem.impact == Impact::NodeUnavailable);
    let lines = Vec::from_iter(failures.map(ToString::to_string));
    if lines.is_empty() { Ok(()) } else { Err(lines.join("\n")) }
}

/// Checks that a replica follows a leader and can store the log.
pub fn check_replica(status: &ReplicaStatus) -> Result<(), String> {
    check_problems(&status.problems)?;
    if status.is_recovering {
        Err("the replica has no proof yet that its disk is current".to_owned())
    } else if !status.is_current {
        Err("the replica has no leader or is catching up".to_owned())
    } else if status.is_disk_full {
        Err("the replica's disk is full".to_owned())
    } else {
        Ok(())
    }
}

/// Checks that `worker`, which belongs to `server`, answers current reads of all its shards.
pub fn check_worker(server: &ServerStatus, worker: &WorkerStatus) -> Result<(), String> {
    check_problems(server.problems.iter().chain(&worker.problems))?;
    if !worker.is_serving {
        Err("it is catching up".to_owned())
    } else if worker.loading_shard_count > 0 {
        Err(format!("it is loading {} shards", worker.loading_shard_count))
    } else if !worker.is_in_sync {
        Err("it is behind the log, or reaches no leader".to_owned())
    } else {
        Ok(())
    }
}

/// Checks every worker of a page server.
pub fn check_server(status: &ServerStatus) -> Result<(), String> {
    check_problems(&status.list_problems())?;
    status.workers.iter().enumerate().try_for_each(|(index, worker)| {
        check_worker(status, worker).map_err(|reason| format!("worker {index}: {reason}"))
    })
}

/// Makes `node` probe its disk, and its links to `replicas`. It fails if the node or its disk does,
/// and returns `None` for a node of release 0.3.0, which has no probe.
pub async fn probe_node(
    client: &Client,
    node: NodeId,
    replicas: BTreeSet<ReplicaId>,
) -> Result<Option<NodeProbe>, String> {
    match send_probe(client, node, replicas).await.map_err(|error| error.to_string())? {
        Some(NodeProbe { disk_failure: Some(failure), .. }) => Err(failure),
        probe => Ok(probe),
    }
}

async fn send_probe(
    client: &Client,
    node: NodeId,
    replicas: BTreeSet<ReplicaId>,
) -> Result<Option<NodeProbe>, ClientError> {
    let endpoint = match node {
        NodeId::LogReplica(id) => Endpoint::LogReplica(id),
        NodeId::PageServer(server) => Endpoint::Worker(WorkerId { server, index: 0 }),
    };
    let (client, request) = (client.with_timeout(PROBE_CALL_TIMEOUT), ProbeNode { replicas });
    let result = match client.call_endpoint(endpoint, &request).await {
        // The connection may have broken long before the call.
        Err(ClientError::Connection { .. }) => client.call_endpoint(endpoint, &request).await,
        result => result,
    };
    match result {
        Err(ClientError::Service(ServiceError::UnknownMethod { .. })) => Ok(None),
        result => result.map(Some),
    }
}

/// Returns a problem if a replica's disk fails, and no majority syncs a write. An idle log has no commit
/// that would stall. It does not wait for a silent minority.
pub async fn find_disk_majority_problem(client: &Client) -> Option<ClusterProblem> {
    let replicas = &client.get_config().log_replicas;
    let nodes = replicas.iter().map(|replica| NodeId::LogReplica(replica.id));
    let probe_replica =
        |node| async move { (node, send_probe(client, node, BTreeSet::new()).await) };
    let mut probes = FuturesUnordered::from_iter(nodes.map(probe_replica));
    let (mut success_count, mut failures) = (0, BTreeSet::new());
    while let Some((node, result)) = probes.next().await {
        match result.map(|probe| probe?.disk_failure) {
            Ok(None) => success_count += 1,
            Ok(Some(failure)) => drop(failures.insert(format!("{node}: {failure}"))),
            // The leader may reach a replica that this client does not.
            Err(_) => {}
        }
        if 2 * success_count > replicas.len() {
            return None;
        }
    }
    failures.first()?;
    let cause = format!("no majority can store an entry: {}", Vec::from_iter(failures).join("; "));
    let problem = Problem::new("commit_stalled", Impact::WritesStopped, cause);
    Some(ClusterProblem { node: None, problem })
}
