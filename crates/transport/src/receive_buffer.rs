//! Receive buffers that a connection holds only while it has unread bytes.
//!
//! The connections of a thread share the same few allocations, which stay in the CPU cache, and an idle
//! connection takes no memory.

use std::cell::RefCell;
use std::io;
use std::pin::pin;
use std::task::{Context, Poll};

use bytes::{BufMut, BytesMut};
use tokio::io::{AsyncRead, AsyncReadExt};

use crate::buffer_pool::take_pooled_buffer;
use crate::tls_input::TlsInput;
use crate::tls_session::{MAX_RECORD_BYTES, RecordOpener};

const MIN_READ_BYTES: usize = MAX_RECORD_BYTES;
const MAX_READ_BYTES: usize = 512 << 10;
const MIN_ALLOCATION_BYTES: usize = 60 << 10;

/// The size of a read of small frames. A longer backlog of them stays in the socket.
const SMALL_READ_BYTES: usize = 4 << 10;

const MAX_SPARE_BUFFERS: usize = 2;

thread_local! {
    /// Buffers without contents, indexed by `stays_small`.
    pub(crate) static SPARE_BUFFERS: RefCell<[Vec<BytesMut>; 2]> = const { RefCell::new([Vec::new(), Vec::new()]) };
}

pub(crate) struct ReceiveBuffer {
    pub bytes: BytesMut,
    /// The size of the previous read, from which the space for the next one follows.
    last_read_bytes: usize,
    /// Whether every frame is small, so that a backlog of them must not make the buffer grow.
    stays_small: bool,
    /// Whether `bytes` may have room for a read, as opposed to only its contents.
    has_full_allocation: bool,
    tls: Option<TlsInput>,
}

impl ReceiveBuffer {
    pub fn new(opener: Option<RecordOpener>) -> Self {
        let tls = opener.map(TlsInput::new);
        Self {
            bytes: BytesMut::new(),
            last_read_bytes: 0,
            stays_small: true,
            has_full_allocation: false,
            tls,
        }
    }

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
        if !self.has_full_allocation {
            let spare =
                SPARE_BUFFERS.with_borrow_mut(|pools| pools[usize::from(self.stays_small)].pop());
            let unread_bytes = std::mem::replace(&mut self.bytes, spare.unwrap_or_default());
            self.bytes.extend_from_slice(&unread_bytes);
            self.has_full_allocation = true;
        }
        let read_bytes = (2 * self.last_read_bytes).clamp(MIN_READ_BYTES, MAX_READ_BYTES);
        // Growing the buffer copies the incomplete frame, so a large one gets its space at once.
        let large_frame_length = frame_length.filter(|length| *length > MAX_READ_BYTES / 2);
        self.reserve_space(match large_frame_length {
            Some(length) => length + MIN_READ_BYTES - self.bytes.len(),
            None => read_bytes,
        });
        let max_bytes = match self.stays_small {
            true => SMALL_READ_BYTES,
            false => self.bytes.capacity() - self.bytes.len(),
        };
        let result = match &mut self.tls {
            Some(tls) => tls.poll_read(stream, &mut self.bytes, max_bytes, context),
            None => pin!(stream.read_buf(&mut (&mut self.bytes).limit(max_bytes))).poll(context),
        };
        match result {
            Poll::Ready(Ok(_)) if large_frame_length.is_some() || self.stays_small => {
                self.last_read_bytes = 0
            }
            Poll::Ready(Ok(byte_count)) => self.last_read_bytes = byte_count,
            Poll::Pending if frame_length <= Some(MIN_READ_BYTES) => self.shrink_to_fit(),
            _ => {}
        }
        result
    }

    /// Makes room for `byte_count` more bytes. Only a large read takes a pooled buffer, because a
    /// small one stays in the CPU cache.
    fn reserve_space(&mut self, byte_count: usize) {
        if self.bytes.try_reclaim(byte_count) {
            return;
        }
        if byte_count > MIN_ALLOCATION_BYTES
            && let Some(mut buffer) = take_pooled_buffer(self.bytes.len() + byte_count)
        {
            buffer.extend_from_slice(&self.bytes);
            self.bytes = buffer;
        } else {
            self.bytes.reserve(byte_count.max(MIN_ALLOCATION_BYTES));
        }
    }

    /// Returns the bytes that were received and not consumed.
    pub fn get_buffered_bytes(&self) -> usize {
        self.bytes.len() + self.tls.as_ref().map_or(0, TlsInput::get_buffered_bytes)
    }

    /// Returns whether only the socket can bring the next bytes, or the end of the stream.
    #[inline]
    pub fn is_idle(&self) -> bool {
        self.get_buffered_bytes() == 0 && self.tls.as_ref().is_none_or(TlsInput::is_open)
    }

    /// Keeps a copy of the unread bytes, and leaves the allocation to other connections.
    pub fn shrink_to_fit(&mut self) {
        if std::mem::take(&mut self.has_full_allocation) {
            let unread_bytes = BytesMut::from(&self.bytes[..]);
            let mut spare = std::mem::replace(&mut self.bytes, unread_bytes);
            spare.clear();
            SPARE_BUFFERS.with_borrow_mut(|pools| {
                let buffers = &mut pools[usize::from(self.stays_small)];
                buffers.truncate(MAX_SPARE_BUFFERS - 1);
                buffers.push(spare);
            })
        }
    }
}

#[cfg(test)]
mod tests {
    use std::task::Waker;

    use super::*;
    use crate::prefault_receive_buffers;

    fn count_page_faults() -> u64 {
        let statistics = std::fs::read_to_string("/proc/thread-self/stat").unwrap();
        // `minflt` is the eighth field after the thread's name.
        statistics.rsplit_once(") ").unwrap().1.split(' ').nth(7).unwrap().parse().unwrap()
    }

    #[test]
    fn queued_backlog_is_received_into_resident_memory() {
        const FRAME_BYTES: usize = 60 << 10;
        let backlog = vec![7; 64 * FRAME_BYTES];
        prefault_receive_buffers(8 << 20);
        let (mut buffer, mut stream, mut frames) = (ReceiveBuffer::new(None), &backlog[..], vec![]);
        buffer.set_max_body_bytes(usize::MAX);
        let initial_count = count_page_faults();
        while !stream.is_empty() {
            let context = &mut Context::from_waker(Waker::noop());
            assert!(buffer.poll_fill(&mut stream, Some(FRAME_BYTES), context).is_ready());
            while buffer.bytes.len() >= FRAME_BYTES {
                frames.push(buffer.bytes.split_to(FRAME_BYTES));
            }
        }
        let fault_count = count_page_faults() - initial_count;
        assert!(fault_count < 100, "{fault_count} page faults for a backlog of 960 pages");
        assert!(frames.concat() == backlog);
    }
}
