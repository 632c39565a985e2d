//! The connecting side of the handshake.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use futures_util::stream::{FuturesUnordered, StreamExt};
use socket2::SockRef;
use surgepage_config::{ClusterConfig, FixedSettings};
use surgepage_protocol::control::node::PeerKind;
use surgepage_protocol::{NodeId, ProtocolVersion, ServiceError};
use tokio::net::TcpStream;
use tokio::time::timeout;
use uuid::Uuid;

use crate::credential::PeerCredential;
use crate::preamble::{HANDSHAKE_TIMEOUT, HandshakeReply, encode_preamble};
use crate::resolver::Resolver;
use crate::stream::{Stream, configure_socket, create_socket};
use crate::subscriber_tls::may_forward_log;
use crate::tls::{RELOAD_INTERVAL, build_server_name, classify_handshake_error};
use crate::tls_session::TlsSession;
use crate::trust::{PeerChain, TrustTable};
use crate::{Connection, Endpoint, TransportError, parse_reply};

/// A connection fails when sent bytes stay unacknowledged for this long. A new connection then
/// finds a healed network sooner than TCP's exponential backoff would.
pub(crate) const UNACKNOWLEDGED_TIMEOUT: Duration = Duration::from_secs(3);

/// The limit on the TCP handshake, for the same reason.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);

const NEXT_ADDRESS_DELAY: Duration = Duration::from_millis(100);

/// Opens connections to the nodes of one cluster.
#[derive(Clone)]
pub struct Connector {
    cluster_id: Uuid,
    /// In a node, the settings that each peer must have. No answer depends on a client's.
    settings: Option<Arc<FixedSettings>>,
    tls: Option<Arc<TrustTable>>,
    resolver: Resolver,
}

impl Connector {
    /// Creates a connector for the cluster of `config`, and loads its credential.
    pub fn new(config: &ClusterConfig) -> io::Result<Self> {
        let settings = config.is_node_process.then(|| FixedSettings::new(config).into());
        let (tls, resolver) = (TrustTable::load(config)?, Resolver::default());
        Ok(Self { cluster_id: config.cluster_id, settings, tls, resolver })
    }

    /// Looks `address` up, so that a slow name server delays no later connection to it.
    pub async fn resolve_address(&self, address: &str) -> io::Result<Vec<SocketAddr>> {
        self.resolver.resolve_address(address).await
    }

    /// Returns whether other clients accept a feed from this connector's credential.
    pub fn can_forward_log(&self) -> bool {
        self.tls.as_ref().is_none_or(|tls| {
            may_forward_log(tls.context.get_settings().certificate.as_ref(), self.cluster_id)
        })
    }

    /// Connects to `endpoint`, which listens at `address`.
    pub async fn connect(
        &self,
        address: &str,
        endpoint: Endpoint,
    ) -> Result<Connection, TransportError> {
        let addresses = Box::pin(self.resolve_address(address)).await?;
        // The box keeps the TLS state out of every caller's future.
        let handshake = Box::pin(async {
            let peer_kind = match endpoint {
                Endpoint::LogReplica(_) => PeerKind::LogReplicas,
                Endpoint::Worker(_) | Endpoint::ArchiveReader(_) | Endpoint::Relay(_) => {
                    PeerKind::PageServers
                }
                Endpoint::Subscriber(_) => PeerKind::Clients,
            };
            let stream = self.open_stream(addresses, endpoint).await?;
            let mut connection = Connection::new(stream, None, peer_kind);
            connection.sender.send(|output| encode_preamble(output, self.cluster_id, endpoint));
            let reply: HandshakeReply = parse_reply(&connection.reader.read_frame().await?)?;
            let (version, peer_settings) = reply.into_parts();
            if let Some(node) = endpoint.get_node() {
                version.check_node(node, ProtocolVersion::PREVIOUS)?;
                self.check_settings(node, peer_settings)?;
            }
            connection.reader.protocol_version = version;
            Ok(connection)
        });
        let result = timeout(HANDSHAKE_TIMEOUT, handshake).await.map_err(io::Error::from)?;
        result.map_err(classify_handshake_error)
    }

    fn check_settings(
        &self,
        node: NodeId,
        peer_settings: Option<FixedSettings>,
    ) -> Result<(), ServiceError> {
        if let Some((settings, peer_settings)) = self.settings.as_ref().zip(peer_settings)
            && let Some([own_setting, peer_setting]) = settings.find_difference(&peer_settings)
        {
            return Err(ServiceError::SettingsMismatch {
                reason: format!(
                    "this node has {own_setting}, but {node} has {peer_setting}; \
                 correct the outdated cluster.toml, and move its node's data directory aside"
                ),
            });
        }
        Ok(())
    }

    async fn open_stream(
        &self,
        addresses: Vec<SocketAddr>,
        endpoint: Endpoint,
    ) -> io::Result<Stream> {
        let mut socket = timeout(CONNECT_TIMEOUT, connect_socket(addresses)).await??;
        configure_socket(&socket)?;
        SockRef::from(&socket).set_tcp_user_timeout(Some(UNACKNOWLEDGED_TIMEOUT))?;
        let Some(tls) = &self.tls else { return Ok(Stream::without_tls(socket)) };
        let server_name =
            endpoint.get_node().map(|node| build_server_name(node.to_label(), self.cluster_id));
        let snapshot = tls.context.get_snapshot(RELOAD_INTERVAL);
        let (config, name) = match &server_name {
            Some(name) => (&snapshot.settings.client_config, name.clone()),
            None => (&snapshot.settings.subscriber_config, socket.peer_addr()?.ip().into()),
        };
        let TlsSession { opener, sealer, peer_chain: certificates } =
            TlsSession::connect(config.clone(), name, &mut socket).await?;
        if server_name.is_none() && !may_forward_log(certificates.first(), self.cluster_id) {
            let reason = format!("{endpoint} has neither the writer nor the admin role");
            return Err(io::Error::new(io::ErrorKind::PermissionDenied, reason));
        }
        let chain = PeerChain { certificates, server_name };
        let credential = PeerCredential::new(tls.register_chain(chain, &snapshot), self.cluster_id);
        Ok(Stream::with_tls(socket, opener, sealer, credential))
    }
}

/// Connects to the first of `addresses` that accepts. Each attempt starts when an earlier one fails,
/// or after [`NEXT_ADDRESS_DELAY`].
async fn connect_socket(addresses: Vec<SocketAddr>) -> io::Result<TcpStream> {
    let (mut addresses, mut attempts) = (addresses.into_iter(), FuturesUnordered::new());
    let mut last_error = io::ErrorKind::AddrNotAvailable.into();
    loop {
        attempts.extend(
            addresses
                .next()
                .map(|address| async move { create_socket(address)?.connect(address).await }),
        );
        match timeout(NEXT_ADDRESS_DELAY, attempts.next()).await {
            Ok(Some(Ok(socket))) => return Ok(socket),
            Ok(Some(Err(error))) => last_error = error,
            Ok(None) => return Err(last_error),
            Err(_) => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::net::{TcpListener, TcpSocket};

    use super::*;

    #[tokio::test]
    async fn silent_address_does_not_hide_the_next_one() {
        // A listener with a full queue drops connection requests.
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
        let listeners =
            [socket.listen(0).unwrap(), TcpListener::bind("127.0.0.1:0").await.unwrap()];
        let addresses = listeners.each_ref().map(|listener| listener.local_addr().unwrap());
        let _queued = TcpStream::connect(addresses[0]).await.unwrap();
        let stream = timeout(Duration::from_secs(30), connect_socket(addresses.into())).await;
        assert_eq!(stream.unwrap().unwrap().peer_addr().unwrap(), addresses[1]);
    }
}
