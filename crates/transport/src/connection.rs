//! An established connection and its errors.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

use socket2::SockRef;
use surgepage_protocol::control::ControlRequest;
use surgepage_protocol::control::node::PeerKind;
use surgepage_protocol::frame::{Frame, FrameKind};
use surgepage_protocol::{DecodeError, ProtocolVersion, ServiceError};

use crate::backlog::{BacklogLimit, BacklogShare};
use crate::error::TransportError;
use crate::peers::PeerSlot;
use crate::stream::Stream;
use crate::{FrameReader, FrameSender};

/// With a backlog limit, the kernel holds this much beyond the peer's window, instead of megabytes.
const MAX_UNSENT_SOCKET_BYTES: u32 = 128 << 10;

/// The same until the peer has shown that it reads. Thousands that do not would otherwise put the
/// kernel under TCP memory pressure, which drops the packets of every connection.
const INITIAL_UNSENT_SOCKET_BYTES: u32 = 8 << 10;

/// A connection whose handshake is complete.
pub struct Connection {
    /// The receiving half.
    pub reader: FrameReader,
    /// The sending half.
    pub sender: FrameSender,
}

impl Connection {
    /// Creates a connection. `slot` is present on the accepting side.
    pub(crate) fn new(stream: Stream, slot: Option<PeerSlot>, peer_kind: PeerKind) -> Self {
        let credential = stream.credential.clone();
        let (read_half, write_half) = stream.into_halves();
        let slot = slot.map(Arc::new);
        let sender = FrameSender::spawn(write_half, slot.clone(), credential.clone(), peer_kind);
        Self { reader: FrameReader::new(read_half, slot, credential, sender.queue.clone()), sender }
    }

    /// Returns the newest protocol version that both ends speak.
    pub fn get_protocol_version(&self) -> ProtocolVersion {
        self.reader.protocol_version
    }

    /// Returns the address of this end.
    pub fn get_local_address(&self) -> io::Result<SocketAddr> {
        self.reader.stream.local_addr()
    }

    /// Counts the connection's buffers towards `limit`, which may close it.
    pub fn limit_backlog(&self, limit: Arc<BacklogLimit>) -> io::Result<()> {
        let queue = &self.sender.queue;
        queue.set_share(BacklogShare::new(limit, queue.get_abort_signal()));
        SockRef::from(self.reader.stream.as_ref())
            .set_tcp_notsent_lowat(INITIAL_UNSENT_SOCKET_BYTES)
    }

    /// Lets the kernel hold more output after [`Self::limit_backlog`], once the peer is known to read.
    pub fn raise_unsent_limit(&self) -> io::Result<()> {
        SockRef::from(self.reader.stream.as_ref()).set_tcp_notsent_lowat(MAX_UNSENT_SOCKET_BYTES)
    }

    /// Sends `request` and waits for its reply. No other request may be in flight.
    pub async fn call<Request: ControlRequest>(
        &mut self,
        request: &Request,
    ) -> Result<Request::Response, TransportError> {
        self.sender.send(|output| request.encode(output, 0));
        parse_reply(&self.reader.read_frame().await?)
    }
}

/// Parses the reply to a control request.
pub fn parse_reply<T: serde::de::DeserializeOwned>(frame: &Frame) -> Result<T, TransportError> {
    match frame.kind {
        FrameKind::ControlReply => Ok(frame.parse_json()?),
        FrameKind::Error => Err(frame.parse_json::<ServiceError>()?.into()),
        kind => {
            Err(DecodeError(format!("expected a control reply, but got a {kind:?} frame")).into())
        }
    }
}
