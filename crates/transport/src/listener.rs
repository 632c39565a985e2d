//! A node's listening socket. It survives bad peers and a shortage of file descriptors.

use std::collections::VecDeque;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use surgepage_protocol::config::ClusterConfig;
use surgepage_protocol::{NodeId, WorkerId};
use tokio::net::{TcpListener, TcpStream, lookup_host};
use tokio::task::{AbortHandle, JoinSet};

use crate::acceptor::Acceptor;
use crate::preamble::HANDSHAKE_TIMEOUT;
use crate::stream::create_socket;
use crate::tls::RELOAD_INTERVAL;
use crate::{Endpoint, IncomingConnection, TransportError};

const BACKLOG: u32 = 4096;
const MAX_PENDING_HANDSHAKES: usize = 4096;
const WARNING_INTERVAL: Duration = Duration::from_secs(1);
const ACCEPT_ERROR_DELAY: Duration = Duration::from_millis(50);

/// Accepts the connections of one node.
pub struct Listener {
    socket: TcpListener,
    acceptor: Arc<Acceptor>,
    handshakes: JoinSet<(SocketAddr, Result<IncomingConnection, TransportError>)>,
    /// The tasks of `handshakes`, oldest first. Some may have ended.
    pending_handshakes: VecDeque<AbortHandle>,
    /// When a refusal was last logged as a warning.
    warning_time: Option<Instant>,
    trust_task: AbortHandle,
}

impl Listener {
    /// Listens at the address that `config` gives `node`.
    pub async fn bind(config: &ClusterConfig, node: NodeId) -> io::Result<Self> {
        let node_config = config.find_node(node).map_err(io::Error::other)?;
        let endpoints = match node {
            NodeId::LogReplica(id) => vec![Endpoint::LogReplica(id)],
            NodeId::PageServer(server) => (0..node_config.worker_count)
                .map(|index| Endpoint::Worker(WorkerId { server, index }))
                .collect(),
        };
        let address = node_config.listen_address;
        let socket = bind_socket(address).await.map_err(|error| {
            io::Error::new(error.kind(), format!("cannot listen at {address}: {error}"))
        })?;
        let acceptor = Arc::new(Acceptor::new(config, endpoints)?);
        let trust_task = tokio::spawn(watch_authorities(acceptor.clone())).abort_handle();
        Ok(Self {
            socket,
            acceptor,
            handshakes: JoinSet::new(),
            pending_handshakes: VecDeque::new(),
            warning_time: None,
            trust_task,
        })
    }

    /// Returns the address at which the socket listens.
    pub fn get_local_address(&self) -> io::Result<SocketAddr> {
        self.socket.local_addr()
    }

    /// Waits for the next admitted connection. It is cancel-safe.
    pub async fn accept(&mut self) -> IncomingConnection {
        loop {
            tokio::select! {
                biased;
                Some(result) = self.handshakes.join_next() => match result {
                    Ok((_, Ok(connection))) => return connection,
                    Ok((peer, Err(error))) => self.log_refusal(peer, &error),
                    Err(_aborted) => {}
                },
                result = self.socket.accept() => match result {
                    Ok((socket, peer)) => self.start_handshake(socket, peer),
                    Err(error) => {
                        tracing::warn!(%error, "cannot accept a connection");
                        tokio::time::sleep(ACCEPT_ERROR_DELAY).await;
                    }
                },
            }
        }
    }

    /// At the limit the oldest handshake is dropped, so idle sockets cannot keep a peer out.
    fn start_handshake(&mut self, socket: TcpStream, peer: SocketAddr) {
        if self.pending_handshakes.len() >= MAX_PENDING_HANDSHAKES {
            self.pending_handshakes.retain(|task| !task.is_finished());
        }
        if self.pending_handshakes.len() >= MAX_PENDING_HANDSHAKES
            && let Some(task) = self.pending_handshakes.pop_front()
        {
            task.abort();
        }
        let acceptor = self.acceptor.clone();
        // The box is freed when the task ends, although `pending_handshakes` still has its handle.
        let handshake = Box::pin(async move { (peer, acceptor.accept(socket).await) });
        self.pending_handshakes.push_back(self.handshakes.spawn(handshake));
    }

    fn log_refusal(&mut self, peer: SocketAddr, error: &TransportError) {
        // A health check that connects and closes is not a refusal.
        let is_refusal = !matches!(error, TransportError::Io(error) if error.kind() != io::ErrorKind::InvalidData);
        if is_refusal && self.warning_time.is_none_or(|time| time.elapsed() >= WARNING_INTERVAL) {
            self.warning_time = Some(Instant::now());
            tracing::warn!(%peer, %error, "refused a connection");
        } else {
            tracing::debug!(%peer, %error, "a handshake failed");
        }
    }
}

impl Drop for Listener {
    fn drop(&mut self) {
        self.trust_task.abort();
    }
}

/// Closes the connections of an authority once it is removed from `authority.pem`.
async fn watch_authorities(acceptor: Arc<Acceptor>) {
    let Some(tls) = &acceptor.tls else { return };
    let mut checked_settings = tls.get_settings();
    loop {
        tokio::time::sleep(RELOAD_INTERVAL).await;
        let settings = tls.get_settings();
        if settings.authority_pem != checked_settings.authority_pem {
            // The second pass covers the handshakes that began under the old authorities.
            for delay in [Duration::ZERO, HANDSHAKE_TIMEOUT] {
                tokio::time::sleep(delay).await;
                let (peers, settings) = (acceptor.peers.clone(), tls.get_settings());
                tokio::task::spawn_blocking(move || peers.close_untrusted_peers(&settings));
            }
        }
        checked_settings = settings;
    }
}

async fn bind_socket(address: &str) -> io::Result<TcpListener> {
    let address = lookup_host(address).await?.next().ok_or(io::ErrorKind::AddrNotAvailable)?;
    let socket = create_socket(address)?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(BACKLOG)
}
