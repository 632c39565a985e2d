//! A node's listening socket. It survives bad peers and a shortage of file descriptors.

use std::io;
use std::time::Duration;

use surgepage_protocol::config::ClusterConfig;
use surgepage_protocol::{NodeId, WorkerId};
use tokio::net::{TcpListener, TcpSocket, lookup_host};
use tokio::task::JoinSet;

use crate::{Acceptor, Endpoint, IncomingConnection, TransportError};

const BACKLOG: u32 = 4096;
const ACCEPT_ERROR_DELAY: Duration = Duration::from_millis(50);

/// Accepts the connections of one node.
pub struct Listener {
    socket: TcpListener,
    acceptor: Acceptor,
    preamble_tasks: JoinSet<Result<IncomingConnection, TransportError>>,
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
        Ok(Self {
            socket,
            acceptor: Acceptor::new(config, endpoints)?,
            preamble_tasks: JoinSet::new(),
        })
    }

    /// Waits for the next connection with a valid preamble. It is cancel-safe.
    pub async fn accept(&mut self) -> IncomingConnection {
        loop {
            tokio::select! {
                biased;
                Some(Ok(result)) = self.preamble_tasks.join_next() => match result {
                    Ok(connection) => return connection,
                    Err(error) => tracing::debug!(%error, "refused a connection"),
                },
                result = self.socket.accept() => match result {
                    Ok((stream, _)) => {
                        let acceptor = self.acceptor.clone();
                        self.preamble_tasks.spawn(async move { acceptor.accept(stream).await });
                    }
                    Err(error) => {
                        tracing::warn!(%error, "cannot accept a connection");
                        tokio::time::sleep(ACCEPT_ERROR_DELAY).await;
                    }
                },
            }
        }
    }
}

async fn bind_socket(address: &str) -> io::Result<TcpListener> {
    let address = lookup_host(address).await?.next().ok_or(io::ErrorKind::AddrNotAvailable)?;
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(BACKLOG)
}
