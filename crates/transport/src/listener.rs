//! A node's listening socket. It survives bad peers and a shortage of file descriptors.

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use surgepage_config::{ClusterConfig, NodeConfig, is_loopback_host, parse_host};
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
        let socket = find_listen_address(config, &node_config).await.and_then(listen_at);
        let socket = socket.map_err(|error| {
            io::Error::new(error.kind(), format!("cannot listen at {address}: {error}"))
        })?;
        tracing::info!(socket_address = %socket.local_addr()?, "bound the node's socket");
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

async fn resolve_first_address(address: &str) -> io::Result<SocketAddr> {
    lookup_host(address).await?.next().ok_or(io::ErrorKind::AddrNotAvailable.into())
}

async fn find_listen_address(
    config: &ClusterConfig,
    node: &NodeConfig<'_>,
) -> io::Result<SocketAddr> {
    if node.listen_address == node.address {
        resolve_own_address(config, node.address).await
    } else {
        resolve_first_address(node.listen_address).await
    }
}

/// Returns where to listen so that other machines connect to `own_address`. Debian and Ubuntu resolve
/// a machine's own name to a loopback address, which then stands for every interface.
pub async fn resolve_own_address(
    config: &ClusterConfig,
    own_address: &str,
) -> io::Result<SocketAddr> {
    let (mut address, host) = (resolve_first_address(own_address).await?, parse_host(own_address));
    if !address.ip().is_loopback() || host.is_none_or(is_loopback_host) {
        return Ok(address);
    }
    // If other hosts' names are loopback too, they are aliases, whose nodes may have the same port.
    let replicas =
        config.log_replicas.iter().filter(|replica| parse_host(&replica.address) != host);
    let peers = join_all(replicas.map(|replica| resolve_first_address(&replica.address))).await;
    if !peers.iter().flatten().any(|peer| peer.ip().is_loopback()) {
        address.set_ip(match address {
            SocketAddr::V4(_) => Ipv4Addr::UNSPECIFIED.into(),
            SocketAddr::V6(_) => Ipv6Addr::UNSPECIFIED.into(),
        });
    }
    Ok(address)
}

fn listen_at(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = create_socket(address)?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(BACKLOG)
}

#[cfg(test)]
mod tests {
    use surgepage_config::LogReplicaConfig;
    use surgepage_protocol::ReplicaId;

    use super::*;

    /// To the configuration, `127.1` is a name. The C library resolves it to 127.0.0.1.
    #[tokio::test]
    async fn own_name_that_resolves_to_loopback_listens_on_every_interface() {
        for (address, listen_address, peer_address, expected) in [
            ("127.1:7400", None, "192.0.2.1:7400", "0.0.0.0:7400"),
            ("127.1:7400", None, "127.1:7401", "0.0.0.0:7400"),
            ("127.1:7400", None, "127.2:7400", "127.0.0.1:7400"),
            ("127.1:7400", Some("127.3:7400"), "192.0.2.1:7400", "127.0.0.3:7400"),
            ("127.0.0.1:7400", None, "192.0.2.1:7400", "127.0.0.1:7400"),
        ] {
            let replicas = [(0, address, listen_address), (1, peer_address, None)];
            let replicas = replicas.map(|(id, address, listen_address)| LogReplicaConfig {
                id: ReplicaId(id),
                address: address.to_owned(),
                listen_address: listen_address.map(str::to_owned),
                metrics_address: None,
                data_directory: "log".into(),
            });
            let config = ClusterConfig { log_replicas: replicas.into(), ..Default::default() };
            let node = config.find_node(NodeId::LogReplica(ReplicaId(0))).unwrap();
            let result = find_listen_address(&config, &node).await.unwrap();
            assert_eq!(result.to_string(), expected, "{address} beside {peer_address}");
        }
    }
}
