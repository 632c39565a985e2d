//! Opening a connection.
//!
//! The client sends a 36-byte preamble: the magic, the oldest and newest protocol versions that it
//! speaks (`u16` each), the endpoint (`u16` kind, `u16` worker index, `u32` node id) and the
//! cluster id. The node answers with a control reply that holds the version, or with an error.

use std::time::Duration;
use std::{fmt, io};

use bytes::{Buf, BufMut};
use surgepage_protocol::config::ClusterConfig;
use surgepage_protocol::frame::{FrameKind, WHOLE_REQUEST, encode_error, encode_frame};
use surgepage_protocol::{ReplicaId, ServerId, ServiceError, WorkerId};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;
use uuid::Uuid;

use crate::connection::parse_reply;
use crate::{Connection, TransportError};

const MAGIC: &[u8; 8] = b"SURGEPAG";
const PROTOCOL_VERSION: u16 = 1;
const PREAMBLE_BYTES: usize = 36;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);

/// The receiver of a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Endpoint {
    /// A log replica.
    LogReplica(ReplicaId),
    /// One worker of a page server.
    Worker(WorkerId),
}

impl fmt::Display for Endpoint {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::LogReplica(id) => write!(formatter, "log-replica:{id}"),
            Self::Worker(id) => id.fmt(formatter),
        }
    }
}

/// Opens connections to the nodes of one cluster.
#[derive(Clone)]
pub struct Connector {
    cluster_id: Uuid,
}

impl Connector {
    /// Creates a connector for the cluster of `config`.
    pub fn new(config: &ClusterConfig) -> io::Result<Self> {
        Ok(Self { cluster_id: config.cluster_id })
    }

    /// Connects to `endpoint`, which listens at `address`.
    pub async fn connect(
        &self,
        address: &str,
        endpoint: Endpoint,
    ) -> Result<Connection, TransportError> {
        let handshake = async {
            let mut stream = TcpStream::connect(address).await?;
            stream.write_all(&self.encode_preamble(endpoint)).await?;
            let mut connection = Connection::new(stream)?;
            let _version: u16 = parse_reply(&connection.reader.read_frame().await?)?;
            Ok(connection)
        };
        timeout(HANDSHAKE_TIMEOUT, handshake).await.map_err(io::Error::from)?
    }

    fn encode_preamble(&self, endpoint: Endpoint) -> Vec<u8> {
        let (kind, worker_index, node_id) = match endpoint {
            Endpoint::LogReplica(replica) => (1, 0, replica.0),
            Endpoint::Worker(worker) => (2, worker.index, worker.server.0),
        };
        let mut preamble = MAGIC.to_vec();
        for field in [PROTOCOL_VERSION, PROTOCOL_VERSION, kind, worker_index] {
            preamble.put_u16_le(field);
        }
        preamble.put_u32_le(node_id);
        preamble.put_slice(self.cluster_id.as_bytes());
        preamble
    }
}

/// Answers the handshakes that reach one node.
#[derive(Clone)]
pub struct Acceptor {
    cluster_id: Uuid,
    endpoints: Vec<Endpoint>,
}

impl Acceptor {
    /// Creates an acceptor for a node of the cluster of `config` that hosts `endpoints`.
    pub fn new(config: &ClusterConfig, endpoints: Vec<Endpoint>) -> io::Result<Self> {
        Ok(Self { cluster_id: config.cluster_id, endpoints })
    }

    /// Reads and checks the preamble. A refusal is sent to the peer and also returned.
    pub async fn accept(
        &self,
        mut stream: TcpStream,
    ) -> Result<IncomingConnection, TransportError> {
        let mut preamble = [0; PREAMBLE_BYTES];
        timeout(HANDSHAKE_TIMEOUT, stream.read_exact(&mut preamble))
            .await
            .map_err(io::Error::from)??;
        match self.check_preamble(&preamble) {
            Ok(endpoint) => Ok(IncomingConnection { endpoint, stream: stream.into_std()? }),
            Err(reason) => {
                let error = ServiceError::Invalid { reason };
                Connection::new(stream)?
                    .sender
                    .send(|output| encode_error(output, 0, WHOLE_REQUEST, &error));
                Err(error.into())
            }
        }
    }

    fn check_preamble(&self, preamble: &[u8; PREAMBLE_BYTES]) -> Result<Endpoint, String> {
        let mut fields = preamble
            .strip_prefix(MAGIC)
            .ok_or("the connection does not begin with the magic SURGEPAG")?;
        let versions = fields.get_u16_le()..=fields.get_u16_le();
        if !versions.contains(&PROTOCOL_VERSION) {
            return Err(format!(
                "the peer speaks protocol versions {versions:?}, but this node speaks {PROTOCOL_VERSION}"
            ));
        }
        let endpoint = match (fields.get_u16_le(), fields.get_u16_le(), fields.get_u32_le()) {
            (1, _, id) => Endpoint::LogReplica(ReplicaId(id)),
            (2, index, id) => Endpoint::Worker(WorkerId { server: ServerId(id), index }),
            (kind, ..) => return Err(format!("endpoint kind {kind} is unknown")),
        };
        let cluster_id = Uuid::from_u128(fields.get_u128());
        if cluster_id != self.cluster_id {
            return Err(format!("this node does not belong to cluster {cluster_id}"));
        }
        if !self.endpoints.contains(&endpoint) {
            return Err(format!("this node does not host {endpoint}"));
        }
        Ok(endpoint)
    }
}

/// A connection with a valid preamble. It can move to the runtime that serves its endpoint.
pub struct IncomingConnection {
    /// The endpoint that the peer asked for.
    pub endpoint: Endpoint,
    stream: std::net::TcpStream,
}

impl IncomingConnection {
    /// Completes the handshake on the current runtime.
    pub async fn finish_handshake(self) -> Result<Connection, TransportError> {
        let connection = Connection::new(TcpStream::from_std(self.stream)?)?;
        connection.sender.send(|output| {
            encode_frame(output, FrameKind::ControlReply, 0, WHOLE_REQUEST, |body| {
                body.put_slice(PROTOCOL_VERSION.to_string().as_bytes())
            });
        });
        Ok(connection)
    }
}
