//! The first bytes of a connection, inside TLS if the cluster uses it.
//!
//! The client sends a 36-byte preamble: the magic, the oldest and newest protocol versions that it
//! speaks (`u16` each), the endpoint (`u16` kind, `u16` worker index, `u32` node id) and the
//! cluster id. The node answers with a [`HandshakeReply`], or with an error.
//! The highest bit of the newest version is [`RESERVE_FLAG`], and the next two are a [`PeerKind`].

use std::fmt;
use std::time::Duration;

use bytes::{Buf, BufMut};
use serde::{Deserialize, Serialize};
use surgepage_config::FixedSettings;
use surgepage_protocol::control::node::PeerKind;
use surgepage_protocol::{NodeId, ProtocolVersion, ReplicaId, ServerId, WorkerId};
use uuid::Uuid;

use crate::descriptors::is_reserve_requested;
use crate::fault::get_own_kind;

pub(crate) const MAGIC: &[u8; 8] = b"SURGEPAG";
pub(crate) const PREAMBLE_BYTES: usize = 36;
pub(crate) const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);

/// Marks the connection of a node or an operator's command.
const RESERVE_FLAG: u16 = 1 << 15;

const PEER_KIND_SHIFT: u32 = 13;

/// The receiver of a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Endpoint {
    /// A log replica.
    LogReplica(ReplicaId),
    /// One worker of a page server.
    Worker(WorkerId),
    /// The part of a page server that reads one worker's shards from the archive.
    ArchiveReader(WorkerId),
    /// The part of a page server that passes the log on to other servers.
    Relay(ServerId),
    /// A client that forwards a feed, by its member id.
    Subscriber(u32),
}

impl fmt::Display for Endpoint {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::LogReplica(id) => NodeId::LogReplica(*id).fmt(formatter),
            Self::Worker(id) => id.fmt(formatter),
            Self::ArchiveReader(id) => write!(formatter, "archive reader of {id}"),
            Self::Relay(id) => write!(formatter, "relay of {}", NodeId::PageServer(*id)),
            Self::Subscriber(id) => write!(formatter, "subscriber {id}"),
        }
    }
}

impl Endpoint {
    /// Returns the node that hosts the endpoint, unless a client does.
    pub fn get_node(self) -> Option<NodeId> {
        match self {
            Self::LogReplica(id) => Some(NodeId::LogReplica(id)),
            Self::Worker(id) | Self::ArchiveReader(id) => Some(NodeId::PageServer(id.server)),
            Self::Relay(id) => Some(NodeId::PageServer(id)),
            Self::Subscriber(_) => None,
        }
    }
}

/// The body of a node's reply, in the newest version that both ends speak.
#[derive(Serialize, Deserialize)]
#[serde(untagged)]
pub(crate) enum HandshakeReply {
    Versioned { protocol_version: ProtocolVersion, settings: FixedSettings },
    Version2(FixedSettings),
    Version1(ProtocolVersion),
}

impl HandshakeReply {
    pub fn new(protocol_version: ProtocolVersion, settings: &FixedSettings) -> Self {
        match protocol_version {
            ProtocolVersion::V0_1 => Self::Version1(protocol_version),
            ProtocolVersion::V0_2 => Self::Version2(settings.clone()),
            _ => Self::Versioned { protocol_version, settings: settings.clone() },
        }
    }

    pub fn into_parts(self) -> (ProtocolVersion, Option<FixedSettings>) {
        match self {
            Self::Versioned { protocol_version, settings } => (protocol_version, Some(settings)),
            Self::Version2(settings) => (ProtocolVersion::V0_2, Some(settings)),
            Self::Version1(_) => (ProtocolVersion::V0_1, None),
        }
    }
}

pub(crate) fn encode_preamble(output: &mut impl BufMut, cluster_id: Uuid, endpoint: Endpoint) {
    let (kind, worker_index, node_id) = match endpoint {
        Endpoint::LogReplica(replica) => (1, 0, replica.0),
        Endpoint::Worker(worker) => (2, worker.index, worker.server.0),
        Endpoint::Relay(server) => (3, 0, server.0),
        Endpoint::Subscriber(id) => (4, 0, id),
        Endpoint::ArchiveReader(worker) => (5, worker.index, worker.server.0),
    };
    output.put_slice(MAGIC);
    let reserve_flag = if is_reserve_requested() { RESERVE_FLAG } else { 0 };
    let flags = reserve_flag | (get_own_kind() as u16) << PEER_KIND_SHIFT;
    // With version 1 in the range, a node of any release replies, so an error can name its version.
    for field in [ProtocolVersion::V0_1.0, ProtocolVersion::CURRENT.0 | flags, kind, worker_index] {
        output.put_u16_le(field);
    }
    output.put_u32_le(node_id);
    output.put_slice(cluster_id.as_bytes());
}

pub(crate) struct Preamble {
    pub cluster_id: Uuid,
    pub endpoint: Endpoint,
    /// The newest version that both ends speak.
    pub version: ProtocolVersion,
    pub requests_reserve: bool,
    pub peer_kind: PeerKind,
}

/// Decodes `preamble`, if the peer shares a protocol version with this node.
pub(crate) fn decode_preamble(preamble: &[u8; PREAMBLE_BYTES]) -> Result<Preamble, String> {
    let mut fields = preamble
        .strip_prefix(MAGIC)
        .ok_or("the connection does not begin with the magic SURGEPAG")?;
    let (oldest_version, flagged_version) = (fields.get_u16_le(), fields.get_u16_le());
    let versions = oldest_version..=flagged_version % (1 << PEER_KIND_SHIFT);
    let own_versions = ProtocolVersion::V0_1.0..=ProtocolVersion::CURRENT.0;
    let version = *versions.end().min(own_versions.end());
    if !versions.contains(&version) || !own_versions.contains(&version) {
        return Err(format!(
            "the peer speaks protocol versions {versions:?}, but this node speaks {own_versions:?}"
        ));
    }
    let endpoint = match (fields.get_u16_le(), fields.get_u16_le(), fields.get_u32_le()) {
        (1, _, id) => Endpoint::LogReplica(ReplicaId(id)),
        (2, index, id) => Endpoint::Worker(WorkerId { server: ServerId(id), index }),
        (3, _, id) => Endpoint::Relay(ServerId(id)),
        (4, _, id) => Endpoint::Subscriber(id),
        (5, index, id) => Endpoint::ArchiveReader(WorkerId { server: ServerId(id), index }),
        (kind, ..) => return Err(format!("endpoint kind {kind} is unknown")),
    };
    let peer_kind = match (flagged_version & !RESERVE_FLAG) >> PEER_KIND_SHIFT {
        1 => PeerKind::PageServers,
        2 => PeerKind::LogReplicas,
        _ => PeerKind::Clients,
    };
    let cluster_id = Uuid::from_u128(fields.get_u128());
    Ok(Preamble {
        cluster_id,
        endpoint,
        version: ProtocolVersion(version),
        requests_reserve: flagged_version & RESERVE_FLAG != 0,
        peer_kind,
    })
}
