//! A node's listening socket. It survives bad peers and a shortage of file descriptors.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::{Duration, Instant};

use surgepage_config::ClusterConfig;
use surgepage_protocol::{NodeId, WorkerId};
use tokio::net::{TcpListener, TcpStream, lookup_host};

use crate::acceptor::Acceptor;
use crate::stream::create_socket;
use crate::{Endpoint, IncomingConnection, SocketTasks, TransportError};

const BACKLOG: u32 = 4096;
const MAX_PENDING_HANDSHAKES: usize = 4096;
const WARNING_INTERVAL: Duration = Duration::from_secs(1);
const ACCEPT_ERROR_DELAY: Duration = Duration::from_millis(50);

/// Accepts the connections of one node.
pub struct Listener {
    socket: TcpListener,
    acceptor: Arc<Acceptor>,
    handshakes: SocketTasks<(SocketAddr, Result<IncomingConnection, TransportError>)>,
    /// When a refusal was last logged as a warning.
    warning_time: Option<Instant>,
}

impl Listener {
    /// Listens at the address that `config` gives `node`.
    pub async fn bind(config: &ClusterConfig, node: NodeId) -> io::Result<Self> {
        let node_config = config.find_node(node).map_err(io::Error::other)?;
        let endpoints = match node {
            NodeId::LogReplica(id) => vec![Endpoint::LogReplica(id)],
            NodeId::PageServer(server) => (0..node_config.worker_count)
                .map(|index| WorkerId { server, index })
                .flat_map(|id| [Endpoint::Worker(id), Endpoint::ArchiveReader(id)])
                .chain([Endpoint::Relay(server)])
                .collect(),
        };
        let address = node_config.listen_address;
        let socket = bind_socket(address).await.map_err(|error| {
            io::Error::new(error.kind(), format!("cannot listen at {address}: {error}"))
        })?;
        Self::new(config, socket, endpoints)
    }

    /// Listens at an ephemeral port of `host`, as the feed member `member`.
    pub fn bind_subscriber(config: &ClusterConfig, host: IpAddr, member: u32) -> io::Result<Self> {
        Self::new(config, listen_at((host, 0).into())?, vec![Endpoint::Subscriber(member)])
    }

    fn new(
        config: &ClusterConfig,
        socket: TcpListener,
        endpoints: Vec<Endpoint>,
    ) -> io::Result<Self> {
        let acceptor = Arc::new(Acceptor::new(config, endpoints)?);
        Ok(Self {
            socket,
            acceptor,
            handshakes: SocketTasks::new(MAX_PENDING_HANDSHAKES),
            warning_time: None,
        })
    }

    /// Returns the address at which the socket listens.
    pub fn get_local_address(&self) -> io::Result<SocketAddr> {
        self.socket.local_addr()
    }

    /// Waits for the next admitted connection. It is cancel-safe.
    pub async fn accept(&mut self) -> IncomingConnection {
        loop {
            let has_capacity = self.handshakes.has_capacity();
            tokio::select! {
                biased;
                result = self.handshakes.join_next() => match result {
                    Some((_, Ok(connection))) => return connection,
                    Some((peer, Err(error))) => self.log_refusal(peer, &error),
                    None => {}
                },
                result = self.socket.accept(), if has_capacity => match result {
                    Ok((socket, peer)) => self.start_handshake(socket, peer),
                    Err(error) => {
                        tracing::warn!(%error, "cannot accept a connection");
                        tokio::time::sleep(ACCEPT_ERROR_DELAY).await;
                    }
                },
            }
        }
    }

    fn start_handshake(&mut self, socket: TcpStream, peer: SocketAddr) {
        let acceptor = self.acceptor.clone();
        self.handshakes
            .spawn_task(socket, |socket| async move { (peer, acceptor.accept(socket).await) });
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

async fn bind_socket(address: &str) -> io::Result<TcpListener> {
    listen_at(lookup_host(address).await?.next().ok_or(io::ErrorKind::AddrNotAvailable)?)
}

fn listen_at(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = create_socket(address)?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(BACKLOG)
}
