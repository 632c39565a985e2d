//! The unsent frames of a connection, and the task that writes them.

use std::collections::VecDeque;
use std::io;
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::time::Duration;

use bytes::{Buf, Bytes, BytesMut};
use surgepage_protocol::control::node::PeerKind;
use tokio::sync::{Notify, oneshot};
use tokio::time::{Instant, timeout_at};

use crate::backlog::BacklogShare;
use crate::batch::Batch;
use crate::fault;
use crate::write_half::WriteHalf;

/// How long queued frames may take to leave after the last sender is dropped.
const LINGER_TIMEOUT: Duration = Duration::from_secs(1);

/// After its socket was full, a connection has the send window [`SLOW_WINDOW_BYTES`] until it has
/// sent this much.
const RECOVERY_BYTES: usize = 1 << 20;
const SLOW_WINDOW_BYTES: usize = 64 << 10;

/// A peer that has read this much of a blocked batch is not stalled.
const PROGRESS_BYTES: usize = 256 << 10;

/// One that has read this much is only slow.
const SLOW_PROGRESS_BYTES: usize = 64 << 10;

pub(crate) struct SendQueue {
    pub peer_kind: PeerKind,
    state: Mutex<QueueState>,
    has_frames: Notify,
    /// Notified after each batch, and after a failure.
    has_drained: Notify,
    is_aborted: Arc<Notify>,
}

#[derive(Default)]
struct QueueState {
    batch: Batch,
    /// The bytes that the writer task has taken and not yet written.
    writing_bytes: usize,
    has_failed: bool,
    /// The socket, while the writer task is not using it.
    idle_stream: Option<WriteHalf>,
    /// Whether the socket has refused a part of the current batch.
    is_blocked: bool,
    /// What is left of [`RECOVERY_BYTES`].
    recovery_bytes: usize,
    share: Option<BacklogShare>,
    /// Whether large output counts towards `share` before the socket has refused it.
    counts_queued_output: bool,
}

impl QueueState {
    fn get_queued_bytes(&self) -> usize {
        self.batch.remaining() + self.writing_bytes
    }

    /// Returns whether nothing else will send the new frames.
    #[inline]
    fn extend_batch(&mut self, extend: impl FnOnce(&mut Batch)) -> bool {
        if self.has_failed {
            return false;
        }
        let was_empty = !self.batch.has_remaining();
        extend(&mut self.batch);
        if self.is_blocked || self.counts_queued_output {
            self.update_backlog();
        }
        was_empty
    }

    fn set_blocked(&mut self, is_blocked: bool) {
        if std::mem::replace(&mut self.is_blocked, is_blocked) || is_blocked {
            self.recovery_bytes = RECOVERY_BYTES;
            if !is_blocked && let Some(share) = &mut self.share {
                share.record_progress();
            }
            self.update_backlog();
        } else if self.counts_queued_output {
            self.update_backlog();
        }
    }

    fn update_backlog(&mut self) {
        let blocked_bytes = Some(self.get_queued_bytes()).filter(|bytes| {
            self.is_blocked || self.counts_queued_output && *bytes > PROGRESS_BYTES
        });
        if let Some(share) = &mut self.share {
            share.update_backlog(blocked_bytes);
        }
    }
}

impl SendQueue {
    pub fn new(stream: WriteHalf, peer_kind: PeerKind) -> Self {
        let state = QueueState { idle_stream: Some(stream), ..QueueState::default() }.into();
        let (has_frames, has_drained, is_aborted) = Default::default();
        Self { peer_kind, state, has_frames, has_drained, is_aborted }
    }

    #[inline]
    pub fn push_frames(&self, encode: impl FnOnce(&mut BytesMut)) {
        self.extend_batch(self.lock_state(), |batch| encode(&mut batch.buffer));
    }

    pub fn push_parts(&self, parts: impl IntoIterator<Item = Bytes>) {
        self.extend_batch(self.lock_state(), |batch| batch.push_parts(parts));
    }

    pub fn send_now(&self, mut frames: &[u8]) {
        let mut state = self.lock_state();
        if state.get_queued_bytes() == 0
            && !fault::is_sending_delayed(self.peer_kind)
            && let Some(stream) = &mut state.idle_stream
        {
            let byte_count = frames.len();
            if stream.try_write_all(&mut frames).is_ok() {
                state.recovery_bytes = state.recovery_bytes.saturating_sub(byte_count);
                return;
            }
            // The writer task takes over, and waits for the socket or meets an error too.
            state.writing_bytes = stream.get_unsent_bytes();
            state.set_blocked(true);
        }
        self.extend_batch(state, |batch| batch.buffer.extend_from_slice(frames));
    }

    pub fn hold_frames(&self, encode: impl FnOnce(&mut BytesMut)) -> bool {
        self.lock_state().extend_batch(|batch| encode(&mut batch.buffer))
    }

    pub fn flush_frames(&self) {
        let mut guard = self.lock_state();
        let state = &mut *guard;
        if state.writing_bytes == 0
            && !state.is_blocked
            && !fault::is_sending_delayed(self.peer_kind)
            && let Some(stream) = &mut state.idle_stream
        {
            let byte_count = state.batch.remaining();
            if stream.try_write_all(&mut state.batch).is_ok() {
                state.batch = Batch::default();
                state.recovery_bytes = state.recovery_bytes.saturating_sub(byte_count);
                state.set_blocked(false);
                drop(guard);
                return self.has_drained.notify_waiters();
            }
            state.writing_bytes = stream.get_unsent_bytes();
            state.set_blocked(true);
        }
        drop(guard);
        self.has_frames.notify_one();
    }

    #[inline]
    fn extend_batch(&self, mut state: MutexGuard<QueueState>, extend: impl FnOnce(&mut Batch)) {
        let was_empty = state.extend_batch(extend);
        drop(state);
        if was_empty {
            self.has_frames.notify_one();
        }
    }

    pub fn get_queued_bytes(&self) -> usize {
        self.lock_state().get_queued_bytes()
    }

    pub fn has_failed(&self) -> bool {
        self.lock_state().has_failed
    }

    pub fn get_send_window(&self) -> usize {
        match *self.lock_state() {
            QueueState { is_blocked: true, .. } => 0,
            QueueState { recovery_bytes: 1.., .. } => SLOW_WINDOW_BYTES,
            _ => usize::MAX,
        }
    }

    pub fn set_share(&self, share: BacklogShare) {
        self.lock_state().share = Some(share);
    }

    pub fn count_queued_output(&self) {
        self.lock_state().counts_queued_output = true;
    }

    pub fn update_share(&self, update: impl FnOnce(&mut BacklogShare)) {
        let mut state = self.lock_state();
        if let Some(share) = &mut state.share {
            update(share);
            state.update_backlog();
        }
    }

    /// Returns the signal that makes the writer task discard the queue and reset the connection.
    pub fn get_abort_signal(&self) -> Weak<Notify> {
        Arc::downgrade(&self.is_aborted)
    }

    pub async fn wait_until_failed(&self) {
        self.wait_until(|state| state.has_failed).await
    }

    pub async fn wait_until_below(&self, max_queued_bytes: usize) {
        self.wait_until(|state| state.get_queued_bytes() <= max_queued_bytes).await
    }

    async fn wait_until(&self, condition: impl Fn(&QueueState) -> bool) {
        loop {
            let drained = self.has_drained.notified();
            if condition(&self.lock_state()) {
                return;
            }
            drained.await;
        }
    }

    fn lock_state(&self) -> MutexGuard<'_, QueueState> {
        self.state.lock().expect("frame encoders do not panic")
    }

    /// Writes frames until the socket fails, the connection is aborted or `closed` resolves.
    pub async fn run_writer(&self, closed: oneshot::Receiver<()>) {
        let (mut stream, mut batch, mut delayed) = (None, Batch::default(), VecDeque::new());
        // The reader reports a socket error, so no result is needed here.
        let write_until_error = async {
            self.has_frames.notified().await;
            while self.write_queued_frames(&mut stream, &mut batch, &mut delayed).await.is_ok() {
                self.has_frames.notified().await;
            }
        };
        tokio::select! {
            biased;
            () = write_until_error => {}
            () = self.is_aborted.notified() => self.take_stream(&mut stream).reset_connection(),
            _ = closed => {
                let linger = tokio::time::timeout(LINGER_TIMEOUT, async {
                    self.write_queued_frames(&mut stream, &mut batch, &mut delayed).await?;
                    self.take_stream(&mut stream).shut_down().await
                });
                // The box keeps this state out of every open connection's task.
                let _ = Box::pin(linger).await;
            }
        }
        *self.lock_state() = QueueState { has_failed: true, ..QueueState::default() };
        self.has_drained.notify_waiters();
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
            {
                let mut state = self.lock_state();
                state.writing_bytes = 0;
                state.set_blocked(false);
            }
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
            let write_half = self.take_stream(stream);
            match write_half.try_write_all(batch) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                    self.lock_state().set_blocked(true);
                    let mut written_bytes = 0;
                    while batch.remaining() > SLOW_PROGRESS_BYTES {
                        write_half.write_all(&mut (&mut *batch).take(SLOW_PROGRESS_BYTES)).await?;
                        written_bytes += SLOW_PROGRESS_BYTES;
                        self.update_share(|share| {
                            share.record_slow_progress();
                            if written_bytes % PROGRESS_BYTES == 0 {
                                share.record_progress();
                            }
                        });
                    }
                    write_half.write_all(batch).await?;
                }
                result => result?,
            }
            // An idle connection holds no buffer.
            *batch = Batch::default();
            if !delayed.is_empty() || fault::get_network_delay().is_some() {
                Box::pin(self.delay_batches(delayed)).await;
            }
            {
                let mut state = self.lock_state();
                match delayed.pop_front() {
                    Some((_, due_batch)) => *batch = due_batch,
                    None => std::mem::swap(&mut state.batch, batch),
                }
                state.writing_bytes = batch.remaining();
                state.recovery_bytes = state.recovery_bytes.saturating_sub(batch.remaining());
                state.set_blocked(false);
                state.idle_stream = stream.take_if(|_| batch.remaining() == 0);
            }
            self.has_drained.notify_waiters();
            if batch.remaining() == 0 {
                return Ok(());
            }
            tokio::task::coop::consume_budget().await;
        }
    }
}
