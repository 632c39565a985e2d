//! The receiving half of a connection.

use std::future::poll_fn;
use std::io;
use std::sync::Arc;

use surgepage_protocol::DecodeError;
use surgepage_protocol::control::Role;
use surgepage_protocol::control::node::PeerKind;
use surgepage_protocol::frame::{Frame, MAX_BODY_BYTES, WHOLE_REQUEST, encode_error};
use tokio::net::tcp::OwnedReadHalf;

use crate::peers::PeerSlot;
use crate::receive_buffer::ReceiveBuffer;
use crate::sender::SendQueue;
use crate::stream::ReadHalf;
use crate::{TransportError, fault};

const MAX_QUEUED_REFUSAL_BYTES: usize = 512 << 10;

/// Reads frames from a connection.
pub struct FrameReader {
    stream: OwnedReadHalf,
    peer_kind: PeerKind,
    /// On the accepting side of TLS, the peer's role and the queue for refusals of its requests.
    peer: Option<(Role, Arc<SendQueue>)>,
    _slot: Option<Arc<PeerSlot>>,
    /// Whether refusals may be queued. They leave before more requests are read.
    has_refused: bool,
    buffer: ReceiveBuffer,
    max_body_bytes: usize,
}

impl FrameReader {
    pub(crate) fn new(
        (stream, mut buffer): ReadHalf,
        slot: Option<Arc<PeerSlot>>,
        queue: Arc<SendQueue>,
    ) -> Self {
        let role = slot.as_ref().and_then(|slot| slot.role);
        let max_body_bytes = role.map_or(MAX_BODY_BYTES, Role::get_max_body_bytes);
        buffer.set_max_body_bytes(max_body_bytes);
        Self {
            stream,
            peer_kind: queue.peer_kind,
            peer: role.map(|role| (role, queue)),
            _slot: slot,
            has_refused: false,
            buffer,
            max_body_bytes,
        }
    }

    /// Lowers the limit on a frame's body from [`MAX_BODY_BYTES`].
    pub fn set_max_body_bytes(&mut self, max_body_bytes: usize) {
        self.max_body_bytes = max_body_bytes.min(self.max_body_bytes);
        self.buffer.set_max_body_bytes(self.max_body_bytes);
    }

    /// Waits for the next frame. It is cancel-safe. A closed connection is an `UnexpectedEof`.
    pub async fn read_frame(&mut self) -> Result<Frame, TransportError> {
        loop {
            fault::wait_until_connected(self.peer_kind).await;
            if let Some(frame) = self.take_buffered_frame()? {
                return Ok(frame);
            }
            if self.has_refused
                && let Some((_, queue)) = &self.peer
            {
                queue.wait_until_below(MAX_QUEUED_REFUSAL_BYTES).await;
                self.has_refused = false;
            }
            let frame_length = Frame::peek_length(&self.buffer.bytes);
            let read =
                poll_fn(|context| self.buffer.poll_fill(&mut self.stream, frame_length, context));
            if read.await? == 0 {
                return Err(io::Error::new(
                    io::ErrorKind::UnexpectedEof,
                    "the peer closed the connection",
                )
                .into());
            }
        }
    }

    /// Returns the next frame if an earlier socket read already completed it.
    pub fn take_buffered_frame(&mut self) -> Result<Option<Frame>, DecodeError> {
        while let Some(frame) = Frame::decode(&mut self.buffer.bytes, self.max_body_bytes)? {
            if let Some((role, queue)) = &self.peer
                && let Err(error) = role.authorize_frame(&frame)
            {
                queue.push_frames(|output| {
                    encode_error(output, frame.request_id, WHOLE_REQUEST, &error)
                });
                self.has_refused = true;
            } else {
                return Ok(Some(frame));
            }
        }
        Ok(None)
    }
}
