//! The condition under which a node is ready.

use surgepage_client::ClusterStatus;
use surgepage_protocol::NodeId;
use surgepage_protocol::control::page_server::WorkerStatus;

/// Checks that a log replica follows a leader, or that a page server is in sync and serving. The
/// error says what the node lacks. `is_worker_ready` decides for each worker.
pub(crate) fn check_readiness(
    cluster: &ClusterStatus,
    node: NodeId,
    is_worker_ready: fn(&WorkerStatus) -> bool,
) -> Result<(), String> {
    let (error, is_ready) = match node {
        NodeId::LogReplica(id) => {
            let replica = cluster.log_replicas.iter().find(|replica| replica.id == id);
            let replica = replica.ok_or("it is not in the configuration")?;
            let mut problems = replica.status.iter().flat_map(|status| &status.problems);
            if let Some(problem) = problems.find(|problem| {
                ["archive_unverified", "archive_diverged", "log_replica_misplaced"]
                    .contains(&&*problem.kind)
            }) {
                return Err(problem.cause.clone());
            }
            let leader = cluster.find_leader().map(|leader| leader.id);
            let is_ready = replica.status.as_ref().is_some_and(|status| {
                !status.is_recovering && leader.is_some() && status.leader == leader
            });
            (&replica.error, is_ready)
        }
        NodeId::PageServer(id) => {
            let server = cluster.page_servers.iter().find(|server| server.id == id);
            let server = server.ok_or("it is not in the shard map")?;
            let is_ready = server.status.as_ref().is_some_and(|status| {
                !status.workers.is_empty() && status.workers.iter().all(is_worker_ready)
            });
            (&server.error, is_ready)
        }
    };
    if is_ready {
        Ok(())
    } else {
        Err(error.as_deref().unwrap_or("it is still recovering").to_owned())
    }
}
