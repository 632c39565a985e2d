//! The sending half of a connection.

use std::cell::Cell;
use std::collections::VecDeque;
use std::io;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use bytes::{Buf, Bytes, BytesMut};
use surgepage_protocol::control::node::PeerKind;
use tokio::sync::{Notify, oneshot};
use tokio::time::{Instant, timeout_at};

use crate::batch::Batch;
use crate::fault;
use crate::peers::PeerSlot;
use crate::write_half::WriteHalf;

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
        state.batch.push_parts(parts);
        drop(state);
        self.queue.has_frames.notify_one();
    }

    /// Like [`Self::send`] for encoded `frames`, but writes them during the call if the connection
    /// is idle. That saves a copy and a task switch, and leaves batching to the caller.
    pub fn send_now(&self, mut frames: &[u8]) {
        let mut state = self.queue.lock_state();
        if !state.batch.has_remaining()
            && !fault::is_sending_delayed(self.queue.peer_kind)
            && let Some(stream) = &mut state.idle_stream
        {
            if stream.try_write_all(&mut frames).is_ok() {
                state.writing_bytes = 0;
                return;
            }
            // The writer task takes over, and waits for the socket or meets an error too.
            state.writing_bytes = stream.get_unsent_bytes();
        }
        if !state.has_failed {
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

impl SendQueue {
    #[inline]
    pub fn push_frames(&self, encode: impl FnOnce(&mut BytesMut)) {
        let mut state = self.lock_state();
        if state.has_failed {
            return;
        }
        let was_empty = state.batch.remaining() == 0;
        encode(&mut state.batch.buffer);
        drop(state);
        if was_empty {
            self.has_frames.notify_one();
        }
    }

    fn get_queued_bytes(&self) -> usize {
        let state = self.lock_state();
        state.batch.remaining() + state.writing_bytes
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
            self.take_stream(&mut stream).shut_down().await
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
            if batch.remaining() > 0 {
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
            self.take_stream(stream).write_all(batch).await?;
            // An idle connection holds no buffer.
            *batch = Batch::default();
            if !delayed.is_empty() || fault::get_network_delay().is_some() {
                self.delay_batches(delayed).await;
            }
            {
                let mut state = self.lock_state();
                match delayed.pop_front() {
                    Some((_, due_batch)) => *batch = due_batch,
                    None => std::mem::swap(&mut state.batch, batch),
                }
                state.writing_bytes = batch.remaining();
                state.idle_stream = stream.take_if(|_| batch.remaining() == 0);
            }
            self.has_drained.notify_waiters();
            if batch.remaining() == 0 {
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
        let (socket, mut peer) = crate::stream::create_socket_pair().await;
        let write_half = WriteHalf::new(socket.into_split().1, None);
        let sender = FrameSender::spawn(write_half, None, PeerKind::Clients);
        let mut random = fastrand::Rng::with_seed(1);
        // Each chunk is larger than the socket's buffers.
        let (chunk_bytes, chunk_count) = (1 << 19, 4);
        let expected_bytes =
            Bytes::from_iter((0..chunk_bytes * chunk_count).map(|_| random.u8(..)));
        for first_index in 0..3 {
            for (index, chunk) in (first_index..).zip(expected_bytes.chunks(chunk_bytes)) {
                let parts = chunk.chunks(999).map(|part| expected_bytes.slice_ref(part));
                match index % 3 {
                    0 => sender.send_parts(parts),
                    1 => sender.send_now(chunk),
                    _ => sender.send(|output| output.extend_from_slice(chunk)),
                }
                assert!(sender.get_queued_bytes() > 0);
            }
            let mut received_bytes = vec![0; expected_bytes.len()];
            peer.read_exact(&mut received_bytes).await.unwrap();
            assert!(received_bytes == expected_bytes);
            sender.wait_until_below(0).await;
        }
    }
}
