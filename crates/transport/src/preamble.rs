//! The first bytes of a connection, inside TLS if the cluster uses it.
//!
//! The client sends a 36-byte preamble: the magic, the oldest and newest protocol versions that it
//! speaks (`u16` each), the endpoint (`u16` kind, `u16` worker index, `u32` node id) and the
//! cluster id. The node answers with a control reply that holds the version, or with an error.
//! The highest bit of the newest version is [`RESERVE_FLAG`].

use std::fmt;
use std::time::Duration;

use bytes::{Buf, BufMut};
use surgepage_protocol::{NodeId, ReplicaId, ServerId, WorkerId};
use uuid::Uuid;

use crate::descriptors::is_reserve_requested;

pub(crate) const MAGIC: &[u8; 8] = b"SURGEPAG";
pub(crate) const PROTOCOL_VERSION: u16 = 1;
pub(crate) const PREAMBLE_BYTES: usize = 36;
pub(crate) const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);

/// Marks the connection of a node or an operator's command.
const RESERVE_FLAG: u16 = 1 << 15;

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
            Self::LogReplica(_) => self.get_node().fmt(formatter),
            Self::Worker(id) => id.fmt(formatter),
        }
    }
}

impl Endpoint {
    /// Returns the process that hosts the endpoint.
    pub fn get_node(self) -> NodeId {
        match self {
            Self::LogReplica(id) => NodeId::LogReplica(id),
            Self::Worker(id) => NodeId::PageServer(id.server),
        }
    }
}

pub(crate) fn encode_preamble(output: &mut impl BufMut, cluster_id: Uuid, endpoint: Endpoint) {
    let (kind, worker_index, node_id) = match endpoint {
        Endpoint::LogReplica(replica) => (1, 0, replica.0),
        Endpoint::Worker(worker) => (2, worker.index, worker.server.0),
    };
    output.put_slice(MAGIC);
    let flags = if is_reserve_requested() { RESERVE_FLAG } else { 0 };
    for field in [PROTOCOL_VERSION, PROTOCOL_VERSION | flags, kind, worker_index] {
        output.put_u16_le(field);
    }
    output.put_u32_le(node_id);
    output.put_slice(cluster_id.as_bytes());
}

/// Returns the cluster id, the endpoint and whether [`RESERVE_FLAG`] is set, if the peer shares a
/// protocol version with this node.
pub(crate) fn decode_preamble(
    preamble: &[u8; PREAMBLE_BYTES],
) -> Result<(Uuid, Endpoint, bool), String> {
    let mut fields = preamble
        .strip_prefix(MAGIC)
        .ok_or("the connection does not begin with the magic SURGEPAG")?;
    let (oldest_version, flagged_version) = (fields.get_u16_le(), fields.get_u16_le());
    let versions = oldest_version..=flagged_version & !RESERVE_FLAG;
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
    Ok((Uuid::from_u128(fields.get_u128()), endpoint, flagged_version & RESERVE_FLAG != 0))
}
