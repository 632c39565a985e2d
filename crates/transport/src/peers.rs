//! The connections that a node has admitted, and their limits.

use std::collections::HashMap;
use std::net::IpAddr;
use std::sync::{Arc, Mutex, MutexGuard};

use slab::Slab;
use surgepage_config::ClusterConfig;
use surgepage_protocol::ServiceError;
use surgepage_protocol::control::Role;

use crate::access::Rights;

#[derive(Default)]
struct TableState {
    peers: Slab<IpAddr>,
    counts_by_host: HashMap<IpAddr, usize>,
}

pub(crate) struct PeerTable {
    max_connections: usize,
    max_connections_per_host: usize,
    state: Mutex<TableState>,
}

/// A connection's entry in the table, which dropping it removes.
pub(crate) struct PeerSlot {
    /// `None` without TLS, where every request is allowed.
    pub rights: Option<Rights>,
    table: Arc<PeerTable>,
    index: usize,
}

impl PeerTable {
    pub fn new(config: &ClusterConfig) -> Arc<Self> {
        Arc::new(Self {
            max_connections: config.max_connections.get(),
            max_connections_per_host: config.max_connections_per_host.get(),
            state: Mutex::default(),
        })
    }

    /// Admits a connection. Nodes and admins are exempt from the limits, so that clients cannot
    /// lock them out.
    pub fn admit_peer(
        self: &Arc<Self>,
        host: IpAddr,
        rights: Option<Rights>,
    ) -> Result<PeerSlot, ServiceError> {
        let role = rights.map(|rights| rights.role);
        let mut state = self.lock_state();
        let host_count = state.counts_by_host.get(&host).copied().unwrap_or(0);
        for (key, count, limit) in [
            ("max_connections", state.peers.len(), self.max_connections),
            ("max_connections_per_host", host_count, self.max_connections_per_host),
        ] {
            if count >= limit && !matches!(role, Some(Role::Node | Role::Admin)) {
                return Err(ServiceError::unavailable(format!(
                    "the node has reached {key} = {limit}"
                )));
            }
        }
        state.counts_by_host.insert(host, host_count + 1);
        let index = state.peers.insert(host);
        Ok(PeerSlot { rights, table: self.clone(), index })
    }

    fn lock_state(&self) -> MutexGuard<'_, TableState> {
        self.state.lock().expect("updating the table does not panic")
    }
}

impl Drop for PeerSlot {
    fn drop(&mut self) {
        let mut state = self.table.lock_state();
        let host = state.peers.remove(self.index);
        if let Some(count @ 2..) = state.counts_by_host.remove(&host) {
            state.counts_by_host.insert(host, count - 1);
        }
    }
}
