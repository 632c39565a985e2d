//! The receiving half of a connection.

use std::io;

use bytes::BytesMut;
use surgepage_protocol::DecodeError;
use surgepage_protocol::frame::{Frame, MAX_BODY_BYTES};
use tokio::io::{AsyncRead, AsyncReadExt};

use crate::{TransportError, fault};

const MIN_READ_BYTES: usize = 16 << 10;
const MAX_READ_BYTES: usize = 512 << 10;

/// Reads frames from a connection.
pub struct FrameReader {
    stream: Box<dyn AsyncRead + Send + Sync + Unpin>,
    buffer: BytesMut,
    /// The space for the next socket read. It follows the traffic, so idle connections stay small.
    read_bytes: usize,
    max_body_bytes: usize,
}

impl FrameReader {
    pub(crate) fn new(stream: Box<dyn AsyncRead + Send + Sync + Unpin>) -> Self {
        Self {
            stream,
            buffer: BytesMut::new(),
            read_bytes: MIN_READ_BYTES,
            max_body_bytes: MAX_BODY_BYTES,
        }
    }

    /// Lowers the limit on a frame's body from [`MAX_BODY_BYTES`].
    pub fn set_max_body_bytes(&mut self, max_body_bytes: usize) {
        self.max_body_bytes = max_body_bytes;
    }

    /// Waits for the next frame. It is cancel-safe. A closed connection is an `UnexpectedEof`.
    pub async fn read_frame(&mut self) -> Result<Frame, TransportError> {
        loop {
            fault::wait_until_connected().await;
            if let Some(frame) = self.take_buffered_frame()? {
                return Ok(frame);
            }
            self.buffer.reserve(self.read_bytes);
            let byte_count = self.stream.read_buf(&mut self.buffer).await?;
            if byte_count == 0 {
                return Err(io::Error::new(
                    io::ErrorKind::UnexpectedEof,
                    "the peer closed the connection",
                )
                .into());
            }
            self.read_bytes = (2 * byte_count).clamp(MIN_READ_BYTES, MAX_READ_BYTES);
        }
    }

    /// Returns the next frame if an earlier socket read already completed it.
    pub fn take_buffered_frame(&mut self) -> Result<Option<Frame>, DecodeError> {
        Frame::decode(&mut self.buffer, self.max_body_bytes)
    }
}
