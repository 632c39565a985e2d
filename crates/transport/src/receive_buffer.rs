//! Receive buffers that a connection holds only while it has unread bytes.
//!
//! The connections of a thread share the same few allocations, which stay in the CPU cache, and an idle
//! connection takes no memory.

use std::cell::RefCell;
use std::io;
use std::pin::pin;
use std::task::{Context, Poll};

use bytes::BytesMut;
use tokio::io::{AsyncRead, AsyncReadExt};

const MIN_READ_BYTES: usize = 16 << 10;
const MAX_READ_BYTES: usize = 512 << 10;
const MIN_ALLOCATION_BYTES: usize = 60 << 10;

/// A TLS connection uses one for ciphertext and one for frames.
const MAX_SPARE_BUFFERS: usize = 2;

thread_local! {
    /// Buffers without contents, indexed by `stays_small`.
    static SPARE_BUFFERS: RefCell<[Vec<BytesMut>; 2]> = const { RefCell::new([Vec::new(), Vec::new()]) };
}

#[derive(Default)]
pub(crate) struct ReceiveBuffer {
    pub bytes: BytesMut,
    /// The size of the previous read, from which the space for the next one follows.
    last_read_bytes: usize,
    /// Whether every frame is small, so that a backlog of them must not make the buffer grow.
    stays_small: bool,
}

impl ReceiveBuffer {
    pub fn set_max_body_bytes(&mut self, max_body_bytes: usize) {
        self.stays_small = max_body_bytes <= MIN_READ_BYTES;
    }

    /// Appends the bytes of one read from `stream`, and returns their count. `frame_length` is the
    /// full length of the incomplete frame in the buffer, if that is known.
    pub fn poll_fill(
        &mut self,
        stream: &mut (impl AsyncRead + Unpin),
        frame_length: Option<usize>,
        context: &mut Context<'_>,
    ) -> Poll<io::Result<usize>> {
        if self.bytes.capacity() == 0 {
            self.bytes = SPARE_BUFFERS
                .with_borrow_mut(|pools| pools[usize::from(self.stays_small)].pop())
                .unwrap_or_default();
        }
        let read_bytes = (2 * self.last_read_bytes).clamp(MIN_READ_BYTES, MAX_READ_BYTES);
        // Growing the buffer copies the incomplete frame, so a large one gets its space at once.
        let large_frame_length = frame_length.filter(|length| *length > MAX_READ_BYTES / 2);
        if let Some(length) = large_frame_length {
            self.bytes.reserve(length + MIN_READ_BYTES - self.bytes.len());
        } else if !self.bytes.try_reclaim(read_bytes) {
            self.bytes.reserve(read_bytes.max(MIN_ALLOCATION_BYTES));
        }
        let result = pin!(stream.read_buf(&mut self.bytes)).poll(context);
        match result {
            Poll::Ready(Ok(_)) if large_frame_length.is_some() || self.stays_small => {
                self.last_read_bytes = 0
            }
            Poll::Ready(Ok(byte_count)) => self.last_read_bytes = byte_count,
            Poll::Pending if self.bytes.is_empty() => SPARE_BUFFERS.with_borrow_mut(|pools| {
                let buffers = &mut pools[usize::from(self.stays_small)];
                buffers.truncate(MAX_SPARE_BUFFERS - 1);
                buffers.push(std::mem::take(&mut self.bytes));
            }),
            _ => {}
        }
        result
    }
}
