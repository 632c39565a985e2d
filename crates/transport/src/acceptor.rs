//! The accepting side of the handshake: TLS, the preamble and admission, in that order.
//!
//! All of it runs on the listener's runtime, so a refused peer costs a worker nothing.

use std::io;
use std::sync::Arc;

use surgepage_config::{ClusterConfig, FixedSettings};
use surgepage_protocol::control::node::PeerKind;
use surgepage_protocol::control::{Role, encode_control_reply};
use surgepage_protocol::frame::{WHOLE_REQUEST, encode_error};
use surgepage_protocol::{NodeId, ProtocolVersion, ServiceError};
use tokio::net::TcpStream;
use tokio::time::timeout;
use uuid::Uuid;

use crate::access::Rights;
use crate::credential::PeerCredential;
use crate::descriptors::check_descriptor;
use crate::peers::{PeerSlot, PeerTable};
use crate::preamble::{
    HANDSHAKE_TIMEOUT, HandshakeReply, MAGIC, PREAMBLE_BYTES, Preamble, decode_preamble,
};
use crate::stream::{Stream, configure_socket};
use crate::tls::{RELOAD_INTERVAL, find_role};
use crate::tls_session::TlsSession;
use crate::trust::{PeerChain, TrustTable};
use crate::{Connection, Endpoint, TransportError};

/// Answers the handshakes that reach one node.
pub(crate) struct Acceptor {
    cluster_id: Uuid,
    settings: Arc<FixedSettings>,
    endpoints: Vec<Endpoint>,
    replicas: Vec<NodeId>,
    tls: Option<Arc<TrustTable>>,
    peers: Arc<PeerTable>,
}

impl Acceptor {
    pub fn new(config: &ClusterConfig, endpoints: Vec<Endpoint>) -> io::Result<Self> {
        let (tls, peers) = (TrustTable::load(config)?, PeerTable::new(config));
        let settings = FixedSettings::new(config).into();
        let replicas =
            config.log_replicas.iter().map(|replica| NodeId::LogReplica(replica.id)).collect();
        Ok(Self { cluster_id: config.cluster_id, settings, endpoints, replicas, tls, peers })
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
        let admission = self.find_rights(&stream).and_then(|rights| {
            let preamble = self.check_preamble(&preamble).map_err(ServiceError::invalid)?;
            // A protocol client may state any version, and sets neither of these bits.
            if preamble.requests_reserve || preamble.peer_kind != PeerKind::Clients {
                let peer = "the connecting node or command";
                preamble.version.check_node(peer, ProtocolVersion::PREVIOUS)?;
            }
            let may_use_reserve = rights.map_or(preamble.requests_reserve, |rights| {
                matches!(rights.role, Role::Node | Role::Admin)
            });
            check_descriptor(stream.get_socket(), may_use_reserve)?;
            Ok((preamble, self.peers.admit_peer(host, rights)?))
        });
        match admission {
            Ok((Preamble { endpoint, peer_kind, version, .. }, slot)) => {
                let settings = self.settings.clone();
                Ok(IncomingConnection { endpoint, version, peer_kind, settings, stream, slot })
            }
            Err(error) => Err(send_refusal(stream, error)),
        }
    }

    /// A plaintext preamble to a node with TLS stays plaintext, to get a readable refusal.
    async fn open_stream(&self, mut socket: TcpStream) -> io::Result<Stream> {
        configure_socket(&socket)?;
        let mut first_byte = [0];
        socket.peek(&mut first_byte).await?;
        let Some(tls) = self.tls.as_ref().filter(|_| first_byte[0] != MAGIC[0]) else {
            return Ok(Stream::without_tls(socket));
        };
        let snapshot = tls.context.get_snapshot(RELOAD_INTERVAL);
        let TlsSession { opener, sealer, peer_chain: certificates } =
            TlsSession::accept(snapshot.settings.server_config.clone(), &mut socket).await?;
        let trust = tls.register_chain(PeerChain { certificates, server_name: None }, &snapshot);
        let credential = PeerCredential::new(trust, self.cluster_id);
        Ok(Stream::with_tls(socket, opener, sealer, credential))
    }

    fn find_rights(&self, stream: &Stream) -> Result<Option<Rights>, ServiceError> {
        if self.tls.is_none() {
            return Ok(None);
        }
        let deny = |reason: &str| ServiceError::PermissionDenied { reason: reason.to_owned() };
        let Some(credential) = &stream.credential else {
            return Err(deny("the node requires TLS with a client certificate"));
        };
        let certificate = credential.get_certificate();
        let role = certificate.and_then(|certificate| find_role(certificate, self.cluster_id));
        let role = role.ok_or_else(|| deny("the certificate has no role in this cluster"))?;
        let is_log_replica =
            role == Role::Node && self.replicas.iter().any(|node| credential.names_node(*node));
        Ok(Some(Rights { role, is_log_replica }))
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

fn send_refusal(stream: Stream, error: ServiceError) -> TransportError {
    let Connection { sender, .. } = Connection::new(stream, None, PeerKind::Clients);
    sender.send(|output| encode_error(output, 0, WHOLE_REQUEST, &error));
    error.into()
}

/// An admitted connection. It can move to the runtime that serves its endpoint.
pub struct IncomingConnection {
    /// The endpoint that the peer asked for.
    pub endpoint: Endpoint,
    /// The newest protocol version that both ends speak.
    pub version: ProtocolVersion,
    peer_kind: PeerKind,
    settings: Arc<FixedSettings>,
    stream: Stream,
    slot: PeerSlot,
}

impl IncomingConnection {
    /// Returns whether the peer is a node, by its certificate or else by its preamble.
    pub fn is_from_node(&self) -> bool {
        self.slot.rights.map_or(self.claims_to_be_node(), |rights| rights.role == Role::Node)
    }

    /// Returns whether the peer's preamble states that it is a node.
    pub fn claims_to_be_node(&self) -> bool {
        self.peer_kind != PeerKind::Clients
    }

    /// Returns whether the peer is a node that states that it is a log replica. It grants no right.
    pub fn is_from_log_replica(&self) -> bool {
        self.is_from_node() && self.peer_kind == PeerKind::LogReplicas
    }

    /// Answers the handshake with `error`, and returns it.
    pub fn refuse_handshake(self, error: ServiceError) -> TransportError {
        send_refusal(self.stream, error)
    }

    /// Completes the handshake on the current runtime.
    pub async fn finish_handshake(mut self) -> Result<Connection, TransportError> {
        self.stream.move_to_current_runtime()?;
        let mut connection = Connection::new(self.stream, Some(self.slot), self.peer_kind);
        connection.reader.protocol_version = self.version;
        let reply = HandshakeReply::new(self.version, &self.settings);
        connection.sender.send(|output| encode_control_reply(output, 0, &Ok(reply)));
        Ok(connection)
    }
}
