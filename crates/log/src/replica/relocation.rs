//! Keeps a log that may be a copy from sending clients to its original's page servers.

use surgepage_config::ClusterConfig;
use surgepage_protocol::control::problem::{Impact, Problem};
use surgepage_protocol::shard::ServerEntry;
use surgepage_protocol::{NodeId, ServerId};

use super::Replica;

/// Returns the address that `config` gives the page server `id`.
pub(crate) fn find_configured_address(config: &ClusterConfig, id: ServerId) -> Option<&str> {
    Some(config.find_node(NodeId::PageServer(id)).ok()?.address)
}

impl Replica {
    /// Returns the reason for which a relocated replica withholds its committed shard map.
    pub fn find_relocation_problem(&self) -> Option<Problem> {
        let map = (self.is_relocated || self.is_location_unconfirmed)
            .then(|| self.get_log().get_state().get_shard_map())?;
        let ServerEntry { id, address, .. } = map.get_summary().servers.iter().find(|server| {
            find_configured_address(&self.config, server.id) != Some(&server.address)
        })?;
        let evidence = match self.is_relocated {
            true => "most log replicas have new addresses",
            false => "no replica confirms the shard map",
        };
        let cause = format!(
            "{evidence}, so this cluster may be a copy, and page server {id} at {address} may be \
             its original's; give that server one address in every replica's cluster.toml, and \
             restart them"
        );
        Some(Problem::new("shard_map_unconfirmed", Impact::NodeUnavailable, cause))
    }

    /// Returns whether the configuration has some servers of the log's last shard map, and each at
    /// another address.
    pub fn have_all_page_servers_moved(&self) -> bool {
        let state = self.get_log().compute_end_state();
        let servers = state.get_shard_map().get_summary().servers.iter();
        let moves = servers.filter_map(|server| {
            Some(find_configured_address(&self.config, server.id)? != server.address)
        });
        moves.min().unwrap_or(false)
    }

    /// Returns whether the configuration has no server of the log's last shard map.
    pub fn are_all_page_servers_unknown(&self) -> bool {
        let state = self.get_log().compute_end_state();
        let mut servers = state.get_shard_map().get_summary().servers.iter();
        servers.all(|server| find_configured_address(&self.config, server.id).is_none())
    }

    /// Returns whether the cluster's current shard map has only the configured addresses.
    pub fn is_relocation_complete(&self) -> bool {
        self.is_settled() && self.find_relocation_problem().is_none()
    }
}
