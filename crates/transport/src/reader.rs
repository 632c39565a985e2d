//! The receiving half of a connection.

use std::future::poll_fn;
use std::io;
use std::sync::Arc;
use std::task::Poll;

use surgepage_protocol::control::Role;
use surgepage_protocol::control::node::PeerKind;
use surgepage_protocol::frame::{Frame, MAX_BODY_BYTES, WHOLE_REQUEST, encode_error};
use surgepage_protocol::{DecodeError, ProtocolVersion};
use tokio::net::tcp::OwnedReadHalf;

use crate::access::{NodeAuthorizer, Rights, authorize_frame, get_max_body_bytes};
use crate::credential::PeerCredential;
use crate::peers::PeerSlot;
use crate::receive_buffer::ReceiveBuffer;
use crate::send_queue::SendQueue;
use crate::stream::ReadHalf;
use crate::{TransportError, fault};

const MAX_QUEUED_REFUSAL_BYTES: usize = 512 << 10;

/// Reads frames from a connection.
pub struct FrameReader {
    pub(crate) stream: OwnedReadHalf,
    pub(crate) protocol_version: ProtocolVersion,
    peer_kind: PeerKind,
    /// On the accepting side of TLS, the peer's rights.
    rights: Option<Rights>,
    credential: Option<Arc<PeerCredential>>,
    queue: Arc<SendQueue>,
    /// The buffered bytes that the connection's backlog limit knows of.
    reported_bytes: usize,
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
        credential: Option<Arc<PeerCredential>>,
        queue: Arc<SendQueue>,
    ) -> Self {
        let rights = slot.as_ref().and_then(|slot| slot.rights);
        let max_body_bytes =
            rights.map_or(MAX_BODY_BYTES, |rights| get_max_body_bytes(rights.role));
        buffer.set_max_body_bytes(max_body_bytes);
        Self {
            stream,
            protocol_version: ProtocolVersion::CURRENT,
            peer_kind: queue.peer_kind,
            rights,
            credential,
            queue,
            reported_bytes: 0,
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

    /// With TLS, authorizes all later frames as a writer's.
    pub fn assume_writer_role(&mut self) {
        self.rights = self.rights.and(Some(Rights { role: Role::Writer, is_log_replica: false }));
    }

    /// Creates the check for requests that name their sender.
    pub fn create_node_authorizer(&self) -> NodeAuthorizer {
        NodeAuthorizer { credential: self.credential.clone(), authorized_node: None }
    }

    /// Waits for the next frame. It is cancel-safe. A closed connection is an `UnexpectedEof`.
    pub async fn read_frame(&mut self) -> Result<Frame, TransportError> {
        loop {
            fault::wait_until_connected(self.peer_kind).await;
            if let Some(frame) = self.take_buffered_frame()? {
                return Ok(frame);
            }
            if self.has_refused {
                self.queue.wait_until_below(MAX_QUEUED_REFUSAL_BYTES).await;
                self.has_refused = false;
            }
            let frame_length = Frame::peek_length(&self.buffer.bytes);
            let read = poll_fn(|context| {
                // The last frame still shares the buffer, so making room now could allocate.
                if self.buffer.is_idle()
                    && self.stream.as_ref().poll_read_ready(context)?.is_pending()
                {
                    self.buffer.shrink_to_fit();
                    return Poll::Pending;
                }
                let result = self.buffer.poll_fill(&mut self.stream, frame_length, context);
                self.report_input(if result.is_pending() {
                    self.buffer.get_buffered_bytes()
                } else {
                    0
                });
                result
            });
            if read.await? == 0 {
                return Err(io::Error::new(
                    io::ErrorKind::UnexpectedEof,
                    "the peer closed the connection",
                )
                .into());
            }
            if let Some(credential) = &self.credential {
                // A later call must not return these bytes either.
                credential.check_trust().inspect_err(|_| self.buffer.bytes.clear())?;
            }
        }
    }

    /// Returns the received bytes that no returned frame holds.
    pub fn get_buffered_bytes(&self) -> usize {
        self.buffer.get_buffered_bytes()
    }

    /// Waits until [`Self::read_frame`] may have input, without receiving any.
    pub async fn wait_for_input(&mut self) -> io::Result<()> {
        if !self.buffer.is_idle() {
            return Ok(());
        }
        self.buffer.shrink_to_fit();
        poll_fn(|context| self.stream.as_ref().poll_read_ready(context)).await
    }

    /// Waits for `resumption` without holding a receive buffer. It fails once the connection
    /// can no longer send.
    pub async fn pause_until(&mut self, resumption: impl Future) -> Result<(), TransportError> {
        self.buffer.shrink_to_fit();
        self.report_input(self.buffer.get_buffered_bytes());
        tokio::select! {
            biased;
            () = self.queue.wait_until_failed() => {
                return Err(io::Error::from(io::ErrorKind::ConnectionAborted).into());
            }
            _ = resumption => self.report_input(0),
        }
        Ok(())
    }

    #[inline]
    fn report_input(&mut self, byte_count: usize) {
        if std::mem::replace(&mut self.reported_bytes, byte_count) != byte_count {
            self.queue.update_share(|share| share.input_bytes = byte_count);
        }
    }

    /// Returns the next frame if an earlier socket read already completed it.
    pub fn take_buffered_frame(&mut self) -> Result<Option<Frame>, DecodeError> {
        while let Some(frame) = Frame::decode(&mut self.buffer.bytes, self.max_body_bytes)? {
            if let Some(rights) = self.rights
                && let Err(error) = authorize_frame(rights, &frame)
            {
                self.queue.push_frames(|output| {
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
