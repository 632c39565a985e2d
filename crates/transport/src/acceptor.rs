//! The accepting side of the handshake: TLS, the preamble and admission, in that order.
//!
//! All of it runs on the listener's runtime, so a refused peer costs a worker nothing.

use std::io;
use std::sync::Arc;

use surgepage_config::{ClusterConfig, FixedSettings};
use surgepage_protocol::ServiceError;
use surgepage_protocol::control::node::PeerKind;
use surgepage_protocol::control::{Role, encode_control_reply};
use surgepage_protocol::frame::{WHOLE_REQUEST, encode_error};
use tokio::net::TcpStream;
use tokio::time::timeout;
use uuid::Uuid;

use crate::descriptors::check_descriptor;
use crate::peers::{Authentication, PeerSlot, PeerTable};
use crate::preamble::{
    HANDSHAKE_TIMEOUT, MAGIC, PREAMBLE_BYTES, PROTOCOL_VERSION, Preamble, decode_preamble,
};
use crate::stream::{Stream, configure_socket};
use crate::tls::{TlsContext, find_role};
use crate::tls_session::TlsSession;
use crate::{Connection, Endpoint, TransportError};

/// Answers the handshakes that reach one node.
pub(crate) struct Acceptor {
    cluster_id: Uuid,
    settings: Arc<FixedSettings>,
    endpoints: Vec<Endpoint>,
    pub tls: Option<Arc<TlsContext>>,
    pub peers: Arc<PeerTable>,
}

impl Acceptor {
    pub fn new(config: &ClusterConfig, endpoints: Vec<Endpoint>) -> io::Result<Self> {
        let (tls, peers) = (TlsContext::load(config)?, PeerTable::new(config));
        let settings = FixedSettings::new(config).into();
        Ok(Self { cluster_id: config.cluster_id, settings, endpoints, tls, peers })
    }

    /// Runs the handshake up to its reply. A refusal is sent to the peer and also returned.
    pub async fn accept(&self, socket: TcpStream) -> Result<IncomingConnection, TransportError> {
        let host = socket.peer_addr()?.ip();
        let mut preamble = [0; PREAMBLE_BYTES];
        let read_preamble = async {
            let mut stream = self.open_stream(socket).await?;
            stream.read_exact(&mut preamble).await.map(|_| stream)
        };
        let mut stream =
            timeout(HANDSHAKE_TIMEOUT, read_preamble).await.map_err(io::Error::from)??;
        let admission = self.authenticate_peer(&mut stream).and_then(|authentication| {
            let preamble = self.check_preamble(&preamble).map_err(ServiceError::invalid)?;
            let mut may_use_reserve = preamble.requests_reserve;
            if let Some(Authentication { role, socket, .. }) = &authentication {
                may_use_reserve = matches!(role, Role::Node | Role::Admin);
                check_descriptor(socket, may_use_reserve)?;
            }
            check_descriptor(stream.get_socket(), may_use_reserve)?;
            Ok((preamble, self.peers.admit_peer(host, authentication)?))
        });
        match admission {
            Ok((Preamble { endpoint, peer_kind, requests_settings, .. }, slot)) => {
                let settings = requests_settings.then(|| self.settings.clone());
                Ok(IncomingConnection { endpoint, peer_kind, settings, stream, slot })
            }
            Err(error) => {
                let Connection { sender, .. } = Connection::new(stream, None, PeerKind::Clients);
                sender.send(|output| encode_error(output, 0, WHOLE_REQUEST, &error));
                Err(error.into())
            }
        }
    }

    /// A plaintext preamble to a node with TLS stays plaintext, to get a readable refusal.
    async fn open_stream(&self, mut socket: TcpStream) -> io::Result<Stream> {
        configure_socket(&socket)?;
        let mut first_byte = [0];
        socket.peek(&mut first_byte).await?;
        let Some(tls) = self.tls.as_ref().filter(|_| first_byte[0] != MAGIC[0]) else {
            return Ok(Stream::new(socket, None));
        };
        let session =
            TlsSession::accept(tls.get_settings().server_config.clone(), &mut socket).await?;
        Ok(Stream::new(socket, Some(session)))
    }

    fn authenticate_peer(
        &self,
        stream: &mut Stream,
    ) -> Result<Option<Authentication>, ServiceError> {
        if self.tls.is_none() {
            return Ok(None);
        }
        let deny = |reason: &str| ServiceError::PermissionDenied { reason: reason.to_owned() };
        let Some(chain) = stream.peer_chain.take() else {
            return Err(deny("the node requires TLS with a client certificate"));
        };
        let role = chain.first().and_then(|certificate| find_role(certificate, self.cluster_id));
        let role = role.ok_or_else(|| deny("the certificate has no role in this cluster"))?;
        let socket = stream.duplicate_socket().map_err(ServiceError::unavailable)?;
        Ok(Some(Authentication { role, chain, socket }))
    }

    fn check_preamble(&self, preamble: &[u8; PREAMBLE_BYTES]) -> Result<Preamble, String> {
        let preamble @ Preamble { cluster_id, endpoint, .. } = decode_preamble(preamble)?;
        if cluster_id != self.cluster_id {
            return Err(format!("this node does not belong to cluster {cluster_id}"));
        }
        if !self.endpoints.contains(&endpoint) {
            return Err(format!("this node does not host {endpoint}"));
        }
        Ok(preamble)
    }
}

/// An admitted connection. It can move to the runtime that serves its endpoint.
pub struct IncomingConnection {
    /// The endpoint that the peer asked for.
    pub endpoint: Endpoint,
    peer_kind: PeerKind,
    /// Present if the peer has asked for them.
    settings: Option<Arc<FixedSettings>>,
    stream: Stream,
    slot: PeerSlot,
}

impl IncomingConnection {
    /// Completes the handshake on the current runtime.
    pub async fn finish_handshake(mut self) -> Result<Connection, TransportError> {
        self.stream.move_to_current_runtime()?;
        let connection = Connection::new(self.stream, Some(self.slot), self.peer_kind);
        connection.sender.send(|output| match self.settings.as_deref() {
            Some(settings) => encode_control_reply(output, 0, &Ok(settings)),
            None => encode_control_reply(output, 0, &Ok(PROTOCOL_VERSION)),
        });
        Ok(connection)
    }
}
