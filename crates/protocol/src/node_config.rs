//! The settings that log replicas and page servers have in common.

use std::net::{IpAddr, SocketAddr};
use std::num::NonZeroU16;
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

/// Checks that addresses are well formed, and that plaintext stays on loopback unless allowed.
pub(crate) fn validate_addresses(config: &ClusterConfig) -> Result<(), String> {
    if config.allow_plaintext && config.tls.is_some() {
        return Err("allow_plaintext = true conflicts with the [tls] table".to_owned());
    }
    for node in config.list_nodes() {
        for (key, address) in [("address", node.address), ("listen_address", node.listen_address)] {
            let describe = |problem| format!("{key} {address:?} of {} {problem}", node.id);
            let host = parse_host(address).ok_or_else(|| describe("is not HOST:PORT"))?;
            let ip_address = host.trim_matches(['[', ']']).parse::<IpAddr>().ok();
            if key == "address" && ip_address.is_some_and(|ip| ip.is_unspecified()) {
                return Err(describe("names no host; a wildcard belongs in listen_address"));
            }
            let is_loopback = ip_address.map_or(host == "localhost", |ip| ip.is_loopback());
            if !is_loopback && config.tls.is_none() && !config.allow_plaintext {
                return Err(describe(
                    "is not loopback, so it needs a [tls] table or allow_plaintext = true",
                ));
            }
        }
    }
    Ok(())
}

/// Returns the host of `HOST:PORT`. An IPv6 host keeps its brackets.
pub fn parse_host(address: &str) -> Option<&str> {
    let (host, port) = address.rsplit_once(':')?;
    let is_name = host.starts_with(char::is_alphanumeric)
        && host.bytes().all(|byte| byte.is_ascii_alphanumeric() || b".-_".contains(&byte));
    let is_valid =
        port.parse::<NonZeroU16>().is_ok() && (is_name || address.parse::<SocketAddr>().is_ok());
    is_valid.then_some(host)
}
