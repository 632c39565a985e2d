//! Raises the replicated `cluster_version` once every node runs this release.
//!
//! A node that is down counts as outdated until it has stated its version to this leader. The
//! directory of an upgraded replica no longer opens in the previous release, and after the raise the
//! replicas refuse its nodes, so a statement stays true.

use surgepage_protocol::control::problem::Warning;
use surgepage_protocol::{NodeId, ProtocolVersion, ReplicaId, WorkerId};

use super::LeaderService;
use crate::PeerProcesses;
use crate::annotations::Annotation;
use crate::entry::ControlCommand;

/// How many nodes the warning names.
const MAX_NAMED_NODES: usize = 8;

/// The command that sets `cluster_version` to the version of this release.
pub(super) const RAISE_COMMAND: ControlCommand =
    ControlCommand::Annotate(Annotation::ClusterVersion(ProtocolVersion::CURRENT));

impl LeaderService {
    /// Proposes the raise, unless it is done or a node is outdated.
    pub fn raise_cluster_version(&mut self, own_id: ReplicaId, peers: &PeerProcesses) {
        if self.is_upgrading() && self.iterate_outdated_nodes(own_id, peers).next().is_none() {
            self.proposer.propose_control(RAISE_COMMAND);
        }
    }

    /// Returns the warning that names the nodes for which the raise waits.
    pub fn find_upgrade_warning(
        &self,
        own_id: ReplicaId,
        peers: &PeerProcesses,
    ) -> Option<Warning> {
        let nodes = self.is_upgrading().then(|| self.iterate_outdated_nodes(own_id, peers))?;
        let names = Vec::from_iter(nodes.take(MAX_NAMED_NODES).map(|node| node.to_string()));
        let cause = format!(
            "cluster_version stays at {} until these nodes run with protocol version {}: {}",
            self.proposer.state.get_cluster_version(),
            ProtocolVersion::CURRENT,
            names.join(", ")
        );
        (!names.is_empty()).then(|| Warning::new("upgrade_incomplete", cause))
    }

    fn is_upgrading(&self) -> bool {
        self.proposer.state.get_cluster_version() < ProtocolVersion::CURRENT
    }

    fn iterate_outdated_nodes(
        &self,
        own_id: ReplicaId,
        peers: &PeerProcesses,
    ) -> impl Iterator<Item = NodeId> {
        let is_outdated = |version| version < Some(ProtocolVersion::CURRENT);
        let replica_ids = self.config.log_replicas.iter().map(|replica| replica.id);
        let replicas =
            replica_ids.filter(move |id| *id != own_id && is_outdated(peers.find_version(*id)));
        let servers = self.proposer.state.get_shard_map().get_summary().servers.iter();
        let servers = servers.map(|server| server.id).filter(move |&server| {
            // The workers of a server share its process.
            let report = self.reports.latest.get(&WorkerId { server, index: 0 });
            is_outdated(report.map(|(_, report)| report.protocol_version))
        });
        replicas.map(NodeId::LogReplica).chain(servers.map(NodeId::PageServer))
    }
}
