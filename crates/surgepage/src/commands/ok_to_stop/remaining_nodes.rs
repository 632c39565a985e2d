//! Whether the nodes that remain after a stop can save appends and answer reads of every shard.

use std::collections::{BTreeMap, BTreeSet};

use futures_util::future::join_all;
use surgepage_client::{Client, ClusterStatus, Position};
use surgepage_monitoring::readiness::{check_replica, check_worker, probe_node};
use surgepage_protocol::control::log::ReplicaStatus;
use surgepage_protocol::control::page_server::{ServerStatus, WorkerStatus};
use surgepage_protocol::{NodeId, ReplicaId, WorkerId};

/// A worker with one of these serves, but needs the other copy for some pages.
const READ_PROBLEMS: [&str; 2] = ["page_disk_unreadable", "page_replay_suspended"];

/// What a node must have stored to count.
#[derive(Clone, Copy, Default)]
pub struct LogEnd {
    pub saved: Position,
    pub last_index: u64,
}

/// For each probed node, the replicas that it cannot reach, or why the node does not count.
pub type ProbeResults = BTreeMap<NodeId, Result<BTreeSet<ReplicaId>, String>>;

pub struct RemainingNodes<'a> {
    pub cluster: &'a ClusterStatus,
    pub stopping: &'a [NodeId],
    pub log_end: LogEnd,
    /// Before the probes, every node passes them. Afterwards, a node without a result does not count.
    pub probes: Option<&'a ProbeResults>,
}

impl RemainingNodes<'_> {
    /// Returns why the stop is unsafe.
    pub fn list_refusal_reasons(&self) -> Vec<String> {
        match self.list_possible_leaders() {
            Ok(leaders) => {
                let mut results = leaders.into_iter().map(|id| self.check_shard_copies(Some(id)));
                Vec::from_iter(results.find_map(Result::err))
            }
            Err(reason) => {
                [reason].into_iter().chain(self.check_shard_copies(None).err()).collect()
            }
        }
    }

    /// Probes the disk of each remaining node that answers, and its links to the replicas that count.
    pub async fn probe_nodes(&self, client: &Client) -> ProbeResults {
        let replicas = BTreeSet::from_iter(self.list_healthy_replicas());
        let servers = self.cluster.page_servers.iter().filter(|server| server.status.is_some());
        let nodes = (replicas.iter().map(|id| NodeId::LogReplica(*id)))
            .chain(servers.map(|server| NodeId::PageServer(server.id)))
            .filter(|node| !self.stopping.contains(node));
        let replicas = &replicas;
        let probes = nodes.map(|node| async move {
            let others = replicas.iter().copied().filter(|id| node != NodeId::LogReplica(*id));
            let result = match probe_node(client, node, others.collect()).await {
                Ok(Some(probe)) => Ok(probe.link_failures.into_keys().collect()),
                Ok(None) => self.infer_probe_result(node),
                Err(failure) => Err(failure),
            };
            (node, result)
        });
        join_all(probes).await.into_iter().collect()
    }

    /// Stands in for the probe of a node of release 0.3.0, which an upgrade must be able to count.
    fn infer_probe_result(&self, node: NodeId) -> Result<BTreeSet<ReplicaId>, String> {
        let names_replica = |status: &ReplicaStatus, kind: &str, id: ReplicaId| {
            let mut problems = status.problems.iter().filter(|problem| problem.kind == kind);
            problems.any(|problem| problem.cause.contains(&format!("log replica {id} ")))
        };
        let Some(own) = self.list_replicas().find(|own| node == NodeId::LogReplica(own.id)) else {
            return Ok(BTreeSet::new());
        };
        if self.list_replicas().any(|status| names_replica(status, "slow_follower", own.id)) {
            return Err("it is a slow follower".to_owned());
        }
        let ids = self.list_replicas().map(|status| status.id);
        Ok(ids.filter(|id| names_replica(own, "unreachable_address", *id)).collect())
    }

    fn list_replicas(&self) -> impl Iterator<Item = &ReplicaStatus> {
        self.cluster.log_replicas.iter().filter_map(|replica| replica.status.as_ref())
    }

    fn remains_usable(&self, node: NodeId) -> bool {
        !self.stopping.contains(&node)
            && self.probes.is_none_or(|probes| probes.get(&node).is_some_and(Result::is_ok))
    }

    fn has_link(&self, node: NodeId, replica: ReplicaId) -> bool {
        let result = self.probes.and_then(|probes| probes.get(&node));
        !matches!(result, Some(Ok(unreachable)) if unreachable.contains(&replica))
    }

    fn list_healthy_replicas(&self) -> Vec<ReplicaId> {
        let leader = self.cluster.find_leader().map(|leader| leader.id);
        let LogEnd { saved, last_index } = self.log_end;
        let replicas = self.list_replicas().filter(|status| {
            self.remains_usable(NodeId::LogReplica(status.id))
                && check_replica(status).is_ok()
                && status.leader == leader
                && status.saved >= saved
                && status.stored_index.is_none_or(|index| index >= last_index)
        });
        replicas.map(|status| status.id).collect()
    }

    /// Returns the replicas of which one leads after the stop.
    fn list_possible_leaders(&self) -> Result<Vec<ReplicaId>, String> {
        let leader = self.cluster.find_leader().ok_or("the log has no reachable leader")?.id;
        let (healthy, majority) =
            (self.list_healthy_replicas(), self.cluster.log_replicas.len() / 2 + 1);
        if healthy.len() < majority {
            let count = healthy.len();
            return Err(format!(
                "the log needs {majority} healthy replicas, but would have {count}"
            ));
        }
        let has_majority = |&id: &ReplicaId| {
            let peers = healthy.iter().filter(|&&peer| {
                self.has_link(NodeId::LogReplica(id), peer)
                    && self.has_link(NodeId::LogReplica(peer), id)
            });
            peers.count() >= majority
        };
        match Vec::from_iter(healthy.iter().copied().filter(has_majority)) {
            leaders if leaders.contains(&leader) => Ok(vec![leader]),
            leaders if leaders.is_empty() => {
                Err(format!("no remaining replica is connected with a majority of {majority}"))
            }
            leaders => Ok(leaders),
        }
    }

    fn find_worker(&self, id: WorkerId) -> Option<(&ServerStatus, &WorkerStatus)> {
        let servers = &self.cluster.page_servers;
        let index = servers.binary_search_by_key(&id.server, |server| server.id).ok()?;
        let server = servers[index].status.as_ref()?;
        Some((server, server.workers.get(usize::from(id.index))?))
    }

    fn is_healthy_copy(&self, id: WorkerId) -> bool {
        self.find_worker(id).is_some_and(|(server, worker)| {
            self.remains_usable(NodeId::PageServer(id.server))
                && check_worker(server, worker).is_ok()
                && worker.checkpointed >= self.log_end.saved
                && worker.problems.iter().all(|problem| !READ_PROBLEMS.contains(&&*problem.kind))
        })
    }

    /// Checks the shards that the stop can affect, if `leader` leads afterwards.
    fn check_shard_copies(&self, leader: Option<ReplicaId>) -> Result<(), String> {
        let map = self.cluster.shard_map.as_ref().ok_or("no log replica returned the shard map")?;
        let stops_replica = self.stopping.iter().any(|node| matches!(node, NodeId::LogReplica(_)));
        let reaches_leader = |id: &WorkerId| {
            leader.is_none_or(|leader| self.has_link(NodeId::PageServer(id.server), leader))
        };
        let is_affected = |id: &WorkerId| {
            self.stopping.contains(&NodeId::PageServer(id.server))
                || (stops_replica && !reaches_leader(id))
        };
        let failing_shards = map.shards.iter().filter(|copies| {
            copies.serving.iter().any(is_affected)
                && !copies.serving.iter().any(|id| self.is_healthy_copy(*id) && reaches_leader(id))
        });
        match (failing_shards.count(), leader) {
            (0, _) => Ok(()),
            (count, Some(leader)) if stops_replica => Err(format!(
                "{count} shards would have no copy that is serving and in sync, and that reaches \
                 log replica {leader}"
            )),
            (count, _) => {
                Err(format!("{count} shards would have no copy that is serving and in sync"))
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use surgepage_client::NodeStatus;
    use surgepage_protocol::ServerId;
    use surgepage_protocol::shard::{ShardCopies, ShardMap};

    use super::*;

    fn wrap_status<Id, Status>(id: Id, status: Status) -> NodeStatus<Id, Status> {
        NodeStatus { id, address: String::new(), status: Some(status), error: None }
    }

    /// Replica 0 of 3 leads, and servers 0 and 1 have the only shard.
    fn create_healthy_cluster() -> ClusterStatus {
        let (leader, is_current) = (Some(ReplicaId(0)), true);
        let log_replicas = (0..3).map(ReplicaId).map(|id| {
            wrap_status(id, ReplicaStatus { id, leader, is_current, ..Default::default() })
        });
        let worker = WorkerStatus { is_serving: true, is_in_sync: true, ..Default::default() };
        let page_servers = (0..2).map(ServerId).map(|id| {
            wrap_status(
                id,
                ServerStatus { id, workers: vec![worker.clone()], ..Default::default() },
            )
        });
        let serving = (0..2).map(|id| WorkerId { server: ServerId(id), index: 0 }).collect();
        let shards = vec![ShardCopies { serving, ..Default::default() }];
        ClusterStatus {
            log_replicas: log_replicas.collect(),
            page_servers: page_servers.collect(),
            problems: Vec::new(),
            shard_map: Some(ShardMap { shards, ..Default::default() }),
        }
    }

    #[test]
    fn stop_needs_a_connected_majority_and_a_copy_that_reaches_each_possible_leader() {
        let cluster = &create_healthy_cluster();
        let nodes =
            ["log-replica:0", "log-replica:1", "log-replica:2", "page-server:0", "page-server:1"]
                .map(|name| name.parse::<NodeId>().unwrap());
        // Each broken link is an index in `nodes` and a replica's id.
        let cases: [(usize, &[_], bool); 8] = [
            (0, &[], true),
            (0, &[(1, 2)], false),
            (1, &[(1, 2), (2, 1)], true),
            (1, &[(2, 0)], false),
            (0, &[(3, 1), (4, 2)], true),
            (0, &[(3, 1), (4, 1)], false),
            (1, &[(3, 2), (4, 2)], true),
            (3, &[(4, 0)], false),
        ];
        for (stopping_index, broken_links, is_safe) in cases {
            let probes = ProbeResults::from_iter(nodes.iter().enumerate().map(|(index, node)| {
                let links = broken_links.iter().filter(|link| link.0 == index);
                (*node, Ok(links.map(|link| ReplicaId(link.1)).collect()))
            }));
            let (stopping, log_end) = (&[nodes[stopping_index]], LogEnd::default());
            let remaining = RemainingNodes { cluster, stopping, log_end, probes: Some(&probes) };
            let reasons = remaining.list_refusal_reasons();
            assert_eq!(reasons.is_empty(), is_safe, "{stopping:?}, {broken_links:?}: {reasons:?}");
        }
    }
}
