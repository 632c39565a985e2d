//! The settings that log replicas and page servers have in common.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};
use std::num::NonZeroU16;
use std::path::Path;

use surgepage_protocol::NodeId;

use crate::cluster::ClusterConfig;

/// A view of one `[[log_replica]]` or `[[page_server]]` table.
#[derive(Clone, Copy, Debug)]
pub struct NodeConfig<'a> {
    /// The node's id.
    pub id: NodeId,
    /// The `host:port` to which others connect.
    pub address: &'a str,
    /// The `host:port` at which the node listens.
    pub listen_address: &'a str,
    /// The `host:port` of its monitoring endpoint.
    pub metrics_address: Option<&'a str>,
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
            metrics_address: replica.metrics_address.as_deref(),
            data_directory: &replica.data_directory,
            worker_count: 0,
        });
        replicas.chain(self.page_servers.iter().map(|server| NodeConfig {
            id: NodeId::PageServer(server.id),
            address: &server.address,
            listen_address: server.listen_address.as_ref().unwrap_or(&server.address),
            metrics_address: server.metrics_address.as_deref(),
            data_directory: &server.data_directory,
            worker_count: server.worker_count,
        }))
    }

    /// Checks that the nodes of one host share no port and no directory. It skips nodes with a
    /// `listen_address`, which may be in containers of their own.
    pub fn check_shared_hosts(&self) -> Result<(), String> {
        let mut owners = BTreeMap::new();
        for node in self.list_nodes().filter(|node| node.listen_address == node.address) {
            let host = parse_host(node.address).filter(|host| !is_loopback_host(host));
            let metrics_address =
                node.metrics_address.map(|address| ("metrics_address", Path::new(address)));
            let resources =
                [("address", Path::new(node.address)), ("data_directory", node.data_directory)];
            for (key, value) in resources.into_iter().chain(metrics_address) {
                if let Some((other_key, other_id)) = owners.insert((host, value), (key, node.id)) {
                    return Err(format!(
                        "{key} {value:?} of {} is also the {other_key} of {other_id}, on the same host",
                        node.id
                    ));
                }
            }
        }
        Ok(())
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
        let addresses = [("address", node.address), ("listen_address", node.listen_address)];
        let metrics_address = node.metrics_address.map(|address| ("metrics_address", address));
        for (key, address) in addresses.into_iter().chain(metrics_address) {
            let describe = |problem| format!("{key} {address:?} of {} {problem}", node.id);
            let host = parse_host(address).ok_or_else(|| describe("is not HOST:PORT"))?;
            if key == "address" && parse_ip_address(host).is_some_and(|ip| ip.is_unspecified()) {
                return Err(describe("names no host; a wildcard belongs in listen_address"));
            }
            if !is_loopback_host(host) && config.tls.is_none() && !config.allow_plaintext {
                return Err(describe(
                    "is not loopback, so it needs a [tls] table or allow_plaintext = true",
                ));
            }
        }
    }
    Ok(())
}

fn parse_ip_address(host: &str) -> Option<IpAddr> {
    host.trim_matches(['[', ']']).parse().ok()
}

/// Returns whether `host` names the machine on which it is resolved.
pub fn is_loopback_host(host: &str) -> bool {
    parse_ip_address(host).map_or(host == "localhost", |ip| ip.is_loopback())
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
