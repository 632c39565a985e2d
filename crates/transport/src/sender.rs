//! The sending half of a connection.

use std::cell::Cell;
use std::collections::VecDeque;
use std::io::{self, IoSlice};
use std::pin::pin;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use bytes::{Buf, Bytes, BytesMut};
use surgepage_protocol::control::node::PeerKind;
use tokio::io::AsyncWriteExt;
use tokio::sync::{Notify, oneshot};
use tokio::time::{Instant, timeout_at};

use crate::fault;
use crate::peers::PeerSlot;
use crate::stream::WriteHalf;

/// How long queued frames may take to leave after the last sender is dropped.
const LINGER_TIMEOUT: Duration = Duration::from_secs(1);

/// A larger buffer is freed after use, so one burst does not hold memory for good.
const MAX_RETAINED_BYTES: usize = 1 << 20;

thread_local! {
    /// The buffer of [`FrameSender::encode_and_send_now`]. All connections of a thread share it, so
    /// it stays in the CPU cache.
    static ENCODING_BUFFER: Cell<BytesMut> = Cell::default();
}

/// Queues frames on a connection. The connection closes when the last clone is dropped.
#[derive(Clone)]
pub struct FrameSender {
    pub(crate) queue: Arc<SendQueue>,
    _close_guard: Arc<oneshot::Sender<()>>,
}

#[derive(Default)]
pub(crate) struct SendQueue {
    pub peer_kind: PeerKind,
    state: Mutex<QueueState>,
    has_frames: Notify,
    has_drained: Notify,
}

#[derive(Default)]
struct QueueState {
    batch: Batch,
    /// The bytes that the writer task has taken and not yet written.
    writing_bytes: usize,
    has_failed: bool,
    /// The socket, while the writer task is not using it.
    idle_stream: Option<WriteHalf>,
}

/// Encoded frames: `parts`, followed by `buffer`.
#[derive(Default)]
struct Batch {
    parts: VecDeque<Bytes>,
    part_bytes: usize,
    buffer: BytesMut,
}

impl Batch {
    #[inline]
    fn get_byte_count(&self) -> usize {
        self.part_bytes + self.buffer.len()
    }

    /// Writes and removes `parts`. It is cancel-safe.
    async fn write_parts(&mut self, stream: &mut WriteHalf) -> io::Result<()> {
        const MAX_SLICES: usize = 64;
        while self.part_bytes > 0 {
            let slices: Vec<_> =
                self.parts.iter().take(MAX_SLICES).map(|part| IoSlice::new(part)).collect();
            let mut byte_count = stream.write_vectored(&slices).await?;
            if byte_count == 0 {
                return Err(io::ErrorKind::WriteZero.into());
            }
            self.part_bytes -= byte_count;
            while let Some(part) = self.parts.pop_front_if(|part| part.len() <= byte_count) {
                byte_count -= part.len();
            }
            if let Some(part) = self.parts.front_mut() {
                part.advance(byte_count);
            }
        }
        Ok(())
    }
}

impl FrameSender {
    /// Starts the task that writes to `stream`. It holds `slot` for as long as it can send.
    pub(crate) fn spawn(
        stream: WriteHalf,
        slot: Option<Arc<PeerSlot>>,
        peer_kind: PeerKind,
    ) -> Self {
        let queue = Arc::new(SendQueue { peer_kind, ..SendQueue::default() });
        queue.lock_state().idle_stream = Some(stream);
        let (close_guard, closed) = oneshot::channel();
        let sender = Self { queue: queue.clone(), _close_guard: Arc::new(close_guard) };
        tokio::spawn(async move {
            // The reader reports a socket error, so the result is not needed here.
            let _ = queue.write_until_closed(closed).await;
            *queue.lock_state() = QueueState { has_failed: true, ..QueueState::default() };
            queue.has_drained.notify_waiters();
            drop(slot);
        });
        sender
    }

    /// Queues the frames that `encode` appends. On a failed connection they are dropped.
    ///
    /// The queue has no limit: a producer applies its own with [`Self::wait_until_below`].
    #[inline]
    pub fn send(&self, encode: impl FnOnce(&mut BytesMut)) {
        self.queue.push_frames(encode);
    }

    /// Like [`Self::send`] for the concatenation of `parts`, which it does not copy.
    pub fn send_parts(&self, parts: impl IntoIterator<Item = Bytes>) {
        let mut state = self.queue.lock_state();
        if state.has_failed {
            return;
        }
        for part in [state.batch.buffer.split().freeze()].into_iter().chain(parts) {
            state.batch.part_bytes += part.len();
            state.batch.parts.push_back(part);
        }
        drop(state);
        self.queue.has_frames.notify_one();
    }

    /// Like [`Self::send`] for encoded `frames`, but writes them during the call if the connection
    /// is idle. That saves a copy and a task switch, and leaves batching to the caller.
    pub fn send_now(&self, mut frames: &[u8]) {
        let mut state = self.queue.lock_state();
        let is_sent = state.batch.get_byte_count() == 0
            && !fault::is_sending_delayed(self.queue.peer_kind)
            && state.idle_stream.as_mut().is_some_and(|stream| try_write_all(stream, &mut frames));
        if !is_sent && !state.has_failed {
            state.batch.buffer.extend_from_slice(frames);
            drop(state);
            self.queue.has_frames.notify_one();
        }
    }

    /// Calls [`Self::send_now`] with the frames that `encode` appends.
    #[inline]
    pub fn encode_and_send_now(&self, encode: impl FnOnce(&mut BytesMut)) {
        let mut buffer = ENCODING_BUFFER.take();
        encode(&mut buffer);
        self.send_now(&buffer);
        if buffer.capacity() <= MAX_RETAINED_BYTES {
            buffer.clear();
            ENCODING_BUFFER.set(buffer);
        }
    }

    /// Returns the bytes that the socket has not accepted yet.
    pub fn get_queued_bytes(&self) -> usize {
        self.queue.get_queued_bytes()
    }

    /// Waits until at most `max_queued_bytes` are queued, or the connection has failed.
    pub async fn wait_until_below(&self, max_queued_bytes: usize) {
        self.queue.wait_until_below(max_queued_bytes).await;
    }
}

/// Writes and flushes `bytes`, advancing past what was written. It is cancel-safe.
async fn write_all(stream: &mut WriteHalf, bytes: &mut impl Buf) -> io::Result<()> {
    // `write_all_buf` would use `writev`, which takes a longer path through the kernel than `send`.
    while bytes.has_remaining() {
        match stream.write(bytes.chunk()).await? {
            0 => return Err(io::ErrorKind::WriteZero.into()),
            byte_count => bytes.advance(byte_count),
        }
    }
    stream.flush().await
}

/// Returns whether [`write_all`] succeeded without waiting. If not, the writer task takes over,
/// and meets the same error or waits with its own waker.
fn try_write_all(stream: &mut WriteHalf, bytes: &mut &[u8]) -> bool {
    let mut context = Context::from_waker(Waker::noop());
    matches!(pin!(write_all(stream, bytes)).poll(&mut context), Poll::Ready(Ok(())))
}

impl SendQueue {
    #[inline]
    pub fn push_frames(&self, encode: impl FnOnce(&mut BytesMut)) {
        let mut state = self.lock_state();
        if state.has_failed {
            return;
        }
        let was_empty = state.batch.get_byte_count() == 0;
        encode(&mut state.batch.buffer);
        drop(state);
        if was_empty {
            self.has_frames.notify_one();
        }
    }

    fn get_queued_bytes(&self) -> usize {
        let state = self.lock_state();
        state.batch.get_byte_count() + state.writing_bytes
    }

    pub async fn wait_until_below(&self, max_queued_bytes: usize) {
        loop {
            let drained = self.has_drained.notified();
            if self.get_queued_bytes() <= max_queued_bytes {
                return;
            }
            drained.await;
        }
    }

    fn lock_state(&self) -> MutexGuard<'_, QueueState> {
        self.state.lock().expect("frame encoders do not panic")
    }

    async fn write_until_closed(&self, closed: oneshot::Receiver<()>) -> io::Result<()> {
        let (mut stream, mut batch, mut delayed) = (None, Batch::default(), VecDeque::new());
        let write_forever = async {
            loop {
                self.has_frames.notified().await;
                self.write_queued_frames(&mut stream, &mut batch, &mut delayed).await?;
            }
        };
        tokio::select! {
            biased;
            result = write_forever => return result,
            _ = closed => {}
        }
        tokio::time::timeout(LINGER_TIMEOUT, async {
            self.write_queued_frames(&mut stream, &mut batch, &mut delayed).await?;
            self.take_stream(&mut stream).shutdown().await
        })
        .await?
    }

    fn take_stream<'a>(&self, stream: &'a mut Option<WriteHalf>) -> &'a mut WriteHalf {
        stream.get_or_insert_with(|| {
            self.lock_state().idle_stream.take().expect("only the writer task takes the stream")
        })
    }

    /// Moves queued frames to `delayed`, with their due time, until its first entry is due.
    async fn delay_batches(&self, delayed: &mut VecDeque<(Instant, Batch)>) {
        loop {
            let (batch, now) = (std::mem::take(&mut self.lock_state().batch), Instant::now());
            if batch.get_byte_count() > 0 {
                delayed.push_back((now + fault::get_network_delay().unwrap_or_default(), batch));
            }
            self.lock_state().writing_bytes = 0;
            self.has_drained.notify_waiters();
            match delayed.front() {
                Some((due_time, _)) if *due_time > now => {
                    let _ = timeout_at(*due_time, self.has_frames.notified()).await;
                }
                _ => return,
            }
        }
    }

    /// Empties the queue. It is cancel-safe, because its arguments keep the socket and the
    /// unwritten bytes.
    async fn write_queued_frames(
        &self,
        stream: &mut Option<WriteHalf>,
        batch: &mut Batch,
        delayed: &mut VecDeque<(Instant, Batch)>,
    ) -> io::Result<()> {
        loop {
            fault::wait_until_connected(self.peer_kind).await;
            batch.write_parts(self.take_stream(stream)).await?;
            let capacity = batch.buffer.capacity();
            write_all(self.take_stream(stream), &mut batch.buffer).await?;
            if capacity > MAX_RETAINED_BYTES || !batch.buffer.try_reclaim(capacity) {
                batch.buffer = BytesMut::new();
            }
            if !delayed.is_empty() || fault::get_network_delay().is_some() {
                self.delay_batches(delayed).await;
            }
            {
                let mut state = self.lock_state();
                match delayed.pop_front() {
                    Some((_, due_batch)) => *batch = due_batch,
                    None => std::mem::swap(&mut state.batch, batch),
                }
                state.writing_bytes = batch.get_byte_count();
                state.idle_stream = stream.take_if(|_| batch.get_byte_count() == 0);
            }
            self.has_drained.notify_waiters();
            if batch.get_byte_count() == 0 {
                return Ok(());
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::AsyncReadExt;

    use super::*;

    #[tokio::test]
    async fn every_way_of_sending_keeps_the_order_through_partial_writes() {
        let (write_half, mut read_half) = tokio::io::duplex(7);
        let sender =
            FrameSender::spawn(WriteHalf::Right(Box::new(write_half)), None, PeerKind::Clients);
        let expected_bytes = Bytes::from_iter(0..=255);
        for (index, chunk) in expected_bytes.chunks(16).enumerate() {
            match index % 3 {
                0 => sender.send_parts(chunk.chunks(5).map(|part| expected_bytes.slice_ref(part))),
                1 => sender.send_now(chunk),
                _ => sender.send(|output| output.extend_from_slice(chunk)),
            }
        }
        let mut received_bytes = [0; 256];
        read_half.read_exact(&mut received_bytes).await.unwrap();
        assert_eq!(received_bytes[..], expected_bytes);
        sender.wait_until_below(0).await;
    }
}
