//! The settings that log replicas and page servers have in common.

use std::path::Path;

use crate::NodeId;
use crate::config::ClusterConfig;

/// A view of one `[[log_replica]]` or `[[page_server]]` table.
#[derive(Clone, Copy, Debug)]
pub struct NodeConfig<'a> {
    /// The node's id.
    pub id: NodeId,
    /// The `host:port` to which others connect.
    pub address: &'a str,
    /// The `host:port` at which the node listens.
    pub listen_address: &'a str,
    /// Its data directory.
    pub data_directory: &'a Path,
    /// How many workers it runs, which is 0 for a log replica.
    pub worker_count: u16,
}

impl ClusterConfig {
    /// Lists the log replicas and then the page servers.
    pub fn list_nodes(&self) -> impl Iterator<Item = NodeConfig<'_>> {
        let replicas = self.log_replicas.iter().map(|replica| NodeConfig {
            id: NodeId::LogReplica(replica.id),
            address: &replica.address,
            listen_address: replica.listen_address.as_ref().unwrap_or(&replica.address),
            data_directory: &replica.data_directory,
            worker_count: 0,
        });
        replicas.chain(self.page_servers.iter().map(|server| NodeConfig {
            id: NodeId::PageServer(server.id),
            address: &server.address,
            listen_address: server.listen_address.as_ref().unwrap_or(&server.address),
            data_directory: &server.data_directory,
            worker_count: server.worker_count,
        }))
    }

    /// Returns the settings of the node `id`, or an error that names it.
    pub fn find_node(&self, id: NodeId) -> Result<NodeConfig<'_>, String> {
        let node = self.list_nodes().find(|node| node.id == id);
        node.ok_or_else(|| format!("the configuration has no {id}"))
    }
}
