//! The receiving half of a connection.

use std::io;
use std::sync::Arc;

use bytes::BytesMut;
use surgepage_protocol::DecodeError;
use surgepage_protocol::control::Role;
use surgepage_protocol::frame::{Frame, MAX_BODY_BYTES, WHOLE_REQUEST, encode_error};
use tokio::io::AsyncReadExt;

use crate::peers::PeerSlot;
use crate::sender::SendQueue;
use crate::stream::ReadHalf;
use crate::{TransportError, fault};

const MIN_READ_BYTES: usize = 16 << 10;
const MAX_READ_BYTES: usize = 512 << 10;

/// Reads frames from a connection.
pub struct FrameReader {
    stream: ReadHalf,
    /// On the accepting side, the peer and the queue for refusals of its requests.
    peer: Option<(Arc<PeerSlot>, Arc<SendQueue>)>,
    /// Whether refusals may be queued. They leave before more requests are read.
    has_refused: bool,
    buffer: BytesMut,
    /// The space for the next socket read. It follows the traffic, so idle connections stay small.
    read_bytes: usize,
    max_body_bytes: usize,
}

impl FrameReader {
    pub(crate) fn new(stream: ReadHalf, peer: Option<(Arc<PeerSlot>, Arc<SendQueue>)>) -> Self {
        let role = peer.as_ref().and_then(|(slot, _)| slot.role);
        Self {
            stream,
            peer,
            has_refused: false,
            buffer: BytesMut::new(),
            read_bytes: MIN_READ_BYTES,
            max_body_bytes: role.map_or(MAX_BODY_BYTES, Role::get_max_body_bytes),
        }
    }

    /// Lowers the limit on a frame's body from [`MAX_BODY_BYTES`].
    pub fn set_max_body_bytes(&mut self, max_body_bytes: usize) {
        self.max_body_bytes = max_body_bytes.min(self.max_body_bytes);
    }

    /// Waits for the next frame. It is cancel-safe. A closed connection is an `UnexpectedEof`.
    pub async fn read_frame(&mut self) -> Result<Frame, TransportError> {
        loop {
            fault::wait_until_connected().await;
            if let Some(frame) = self.take_buffered_frame()? {
                return Ok(frame);
            }
            if self.has_refused
                && let Some((_, queue)) = &self.peer
            {
                queue.wait_until_below(MAX_READ_BYTES).await;
                self.has_refused = false;
            }
            // Growing the buffer copies the incomplete frame, so a large one gets its space at once.
            let large_frame_bytes =
                Frame::peek_length(&self.buffer).filter(|length| *length > MAX_READ_BYTES / 2);
            self.buffer.reserve(
                large_frame_bytes
                    .map_or(self.read_bytes, |length| length + MIN_READ_BYTES - self.buffer.len()),
            );
            let byte_count = self.stream.read_buf(&mut self.buffer).await?;
            if byte_count == 0 {
                return Err(io::Error::new(
                    io::ErrorKind::UnexpectedEof,
                    "the peer closed the connection",
                )
                .into());
            }
            self.read_bytes = match large_frame_bytes {
                Some(_) => MIN_READ_BYTES,
                None => (2 * byte_count).clamp(MIN_READ_BYTES, MAX_READ_BYTES),
            };
        }
    }

    /// Returns the next frame if an earlier socket read already completed it.
    pub fn take_buffered_frame(&mut self) -> Result<Option<Frame>, DecodeError> {
        while let Some(frame) = Frame::decode(&mut self.buffer, self.max_body_bytes)? {
            if let Some((slot, queue)) = &self.peer
                && let Some(role) = slot.role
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
