//! Nodes that move, become silent, or outlast their log.

mod epochs;
mod page_servers;
mod proxy;
mod replacement;
mod slow_links;
mod slow_uplinks;

use std::time::Duration;

use surgepage_client::ClusterConfig;
use surgepage_local_cluster::NodeId;

use self::proxy::Proxy;
use crate::harness::TestCluster;

fn shorten_intervals(config: &mut ClusterConfig) {
    config.shard_count = 16;
    config.history = Duration::from_secs(2);
}

impl TestCluster {
    fn get_address(&self, node: NodeId) -> String {
        self.get_config().find_node(node).unwrap().address.to_owned()
    }

    /// Makes a proxy the address of each node. Returns each with the node's `listen_address`.
    async fn insert_proxies(&mut self) -> Vec<(Proxy, String)> {
        let mut routes = Vec::new();
        for node in self.list_nodes() {
            let listen_address = self.get_address(node);
            let proxy = Proxy::start(&listen_address).await;
            self.set_address(node, &proxy.address, Some(&listen_address));
            routes.push((proxy, listen_address));
        }
        routes
    }

    /// Changes `cluster.toml`, which running nodes do not read.
    fn set_address(&mut self, node: NodeId, address: &str, listen_address: Option<&str>) {
        let addresses = (address.to_owned(), listen_address.map(str::to_owned));
        let edit_config = |config: &mut ClusterConfig| match node {
            NodeId::LogReplica(id) => {
                let replica = &mut config.log_replicas[id.0 as usize];
                (replica.address, replica.listen_address) = addresses;
            }
            NodeId::PageServer(id) => {
                let server = &mut config.page_servers[id.0 as usize];
                (server.address, server.listen_address) = addresses;
            }
        };
        self.update_config(edit_config).unwrap();
    }
}
