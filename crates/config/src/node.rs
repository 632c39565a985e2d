//! The settings that log replicas and page servers have in common.

use std::net::{IpAddr, SocketAddr};
use std::num::NonZeroU16;
use std::path::Path;

use surgepage_protocol::NodeId;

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

pub(crate) fn parse_ip_address(host: &str) -> Option<IpAddr> {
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
