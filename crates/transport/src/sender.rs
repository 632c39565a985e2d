//! The sending half of a connection.

use std::cell::Cell;
use std::sync::Arc;

use bytes::{Bytes, BytesMut};
use surgepage_protocol::control::node::PeerKind;
use tokio::sync::oneshot;
use tokio::task::JoinSet;

use crate::credential::PeerCredential;
use crate::peers::PeerSlot;
use crate::send_queue::SendQueue;
use crate::write_half::WriteHalf;

/// A larger buffer is freed after use, so one burst does not hold memory for good.
const MAX_RETAINED_BYTES: usize = 1 << 20;

thread_local! {
    /// The buffer of [`FrameSender::encode_and_send_now`]. All connections of a thread share it, so
    /// it stays in the CPU cache.
    pub(crate) static ENCODING_BUFFER: Cell<BytesMut> = Cell::default();
}

/// Queues frames on a connection. The connection closes when the last clone is dropped.
#[derive(Clone)]
pub struct FrameSender {
    pub(crate) queue: Arc<SendQueue>,
    _close_guard: Arc<oneshot::Sender<()>>,
}

impl FrameSender {
    /// Starts the task that writes to `stream`. It holds `slot` for as long as it can send, and
    /// resets the connection once `credential` is no longer trusted.
    pub(crate) fn spawn(
        stream: WriteHalf,
        slot: Option<Arc<PeerSlot>>,
        credential: Option<Arc<PeerCredential>>,
        peer_kind: PeerKind,
    ) -> Self {
        let queue = Arc::new(SendQueue::new(stream, peer_kind));
        let (close_guard, closed) = oneshot::channel();
        let sender = Self { queue: queue.clone(), _close_guard: Arc::new(close_guard) };
        let mut trust_task = JoinSet::new();
        if let Some(credential) = credential {
            let abort_signal = queue.get_abort_signal();
            trust_task.spawn(async move {
                credential.wait_until_untrusted().await;
                abort_signal.upgrade().inspect(|signal| signal.notify_one());
            });
        }
        tokio::spawn(async move {
            queue.run_writer(closed).await;
            drop((slot, trust_task));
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
        self.queue.push_parts(parts);
    }

    /// Like [`Self::send`] for encoded `frames`, but writes them during the call if the connection
    /// is idle. That saves a copy and a task switch, and leaves batching to the caller.
    #[inline]
    pub fn send_now(&self, frames: &[u8]) {
        self.queue.send_now(frames);
    }

    /// Like [`Self::send`], but wakes no task. If it returns `true`, the caller must call
    /// [`Self::flush_frames`] soon. Otherwise the frames leave with earlier ones.
    #[must_use]
    pub fn hold_frames(&self, encode: impl FnOnce(&mut BytesMut)) -> bool {
        self.queue.hold_frames(encode)
    }

    /// Writes the queued frames during the call if the connection is idle, or else wakes its task.
    pub fn flush_frames(&self) {
        self.queue.flush_frames();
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

    /// Counts large output from the moment it is queued, for [`crate::BacklogLimit::make_room`].
    pub fn count_queued_output(&self) {
        self.queue.count_queued_output();
    }

    /// Returns whether the connection can no longer send.
    pub fn has_failed(&self) -> bool {
        self.queue.has_failed()
    }

    /// Returns the bytes that the socket has not accepted yet.
    pub fn get_queued_bytes(&self) -> usize {
        self.queue.get_queued_bytes()
    }

    /// Returns how many bytes a producer should have in preparation: none while the socket is
    /// full, few if it was full recently, and otherwise any number.
    pub fn get_send_window(&self) -> usize {
        self.queue.get_send_window()
    }

    /// States the memory of the peer's queued requests, for [`crate::BacklogLimit`].
    pub fn set_request_bytes(&self, byte_count: usize) {
        self.queue.update_share(|share| share.request_bytes = byte_count);
    }

    /// Waits until at most `max_queued_bytes` are queued, or the connection has failed.
    pub async fn wait_until_below(&self, max_queued_bytes: usize) {
        self.queue.wait_until_below(max_queued_bytes).await;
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
        let sender = FrameSender::spawn(write_half, None, None, PeerKind::Clients);
        let mut random = fastrand::Rng::with_seed(1);
        // Each chunk is larger than the socket's buffers.
        let (chunk_bytes, chunk_count) = (1 << 19, 5);
        let expected_bytes =
            Bytes::from_iter((0..chunk_bytes * chunk_count).map(|_| random.u8(..)));
        for first_index in 0..4 {
            for (index, chunk) in (first_index..).zip(expected_bytes.chunks(chunk_bytes)) {
                let parts = chunk.chunks(999).map(|part| expected_bytes.slice_ref(part));
                match index % 4 {
                    0 => sender.send_parts(parts),
                    1 => sender.send_now(chunk),
                    2 if sender.hold_frames(|output| output.extend_from_slice(chunk)) => {
                        sender.flush_frames()
                    }
                    2 => {}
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
