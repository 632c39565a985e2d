//! The connections that a node has admitted: their limits, and closing those that lose trust.

use std::collections::HashMap;
use std::net::{IpAddr, Shutdown, TcpStream};
use std::sync::{Arc, Mutex, MutexGuard};

use slab::Slab;
use surgepage_config::ClusterConfig;
use surgepage_protocol::ServiceError;
use surgepage_protocol::control::Role;
use tokio_rustls::rustls::pki_types::CertificateDer;

use crate::tls::TlsSettings;

/// What TLS has established about a connection.
pub(crate) struct Authentication {
    pub role: Role,
    /// The peer's certificate and then its intermediates.
    pub chain: Vec<CertificateDer<'static>>,
    /// A second descriptor, through which another thread can close the connection.
    pub socket: TcpStream,
}

struct Peer {
    host: IpAddr,
    authentication: Option<Arc<Authentication>>,
}

#[derive(Default)]
struct TableState {
    peers: Slab<Peer>,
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
    pub role: Option<Role>,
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
        authentication: Option<Authentication>,
    ) -> Result<PeerSlot, ServiceError> {
        let role = authentication.as_ref().map(|authentication| authentication.role);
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
        let index = state.peers.insert(Peer { host, authentication: authentication.map(Arc::new) });
        Ok(PeerSlot { role, table: self.clone(), index })
    }

    /// Closes each connection whose certificate `settings` would refuse.
    pub fn close_untrusted_peers(&self, settings: &TlsSettings) {
        let peers: Vec<Arc<Authentication>> = self
            .lock_state()
            .peers
            .iter()
            .filter_map(|(_, peer)| peer.authentication.clone())
            .collect();
        for peer in
            peers.iter().filter(|peer| !settings.trusts_client(&peer.chain[0], &peer.chain[1..]))
        {
            tracing::warn!(role = %peer.role, "closing a connection whose certificate is no longer trusted");
            // The connection may have ended already.
            let _ = peer.socket.shutdown(Shutdown::Both);
        }
    }

    fn lock_state(&self) -> MutexGuard<'_, TableState> {
        self.state.lock().expect("updating the table does not panic")
    }
}

impl Drop for PeerSlot {
    fn drop(&mut self) {
        let mut state = self.table.lock_state();
        let host = state.peers.remove(self.index).host;
        if let Some(count @ 2..) = state.counts_by_host.remove(&host) {
            state.counts_by_host.insert(host, count - 1);
        }
    }
}
