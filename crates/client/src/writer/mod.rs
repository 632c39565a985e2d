//! The handle through which an application appends to the log.

mod open;
mod session;

use std::pin::Pin;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use surgepage_format::Position;
use surgepage_protocol::control::log::OpenedWriter;
use surgepage_protocol::message::{Appended, MAX_APPENDS_IN_FLIGHT, check_batch_size};
use surgepage_protocol::{ServiceError, WriterId};
use tokio::sync::{Semaphore, mpsc, oneshot};
use tokio::task::JoinHandle;
use tokio::time::Instant;

use self::session::{OutcomeSender, Session};
use crate::activity::ActivityCounters;
use crate::machines::{Outcome, Submission};
use crate::{Client, ClientError};

/// A batch takes one slot of the window for each started unit of this size.
const WINDOW_SLOT_BYTES: usize = 1 << 20;

/// A session that saves batches exactly once, in the order of submission.
///
/// Up to 64 batches or 64 MiB are in flight. A background task retries each one with its original
/// sequence number through pushback, lost connections and leader changes, without a time limit. To
/// bound a wait, put a timeout around `&mut` [`PendingAppend`]; awaiting it later gives the outcome.
///
/// When a batch is refused for good, every batch that was submitted before the caller saw that
/// error fails with [`ClientError::Aborted`]. So no batch overtakes a refused one unnoticed.
pub struct Writer {
    opened: OpenedWriter,
    /// `window_slots` bounds its length.
    submissions: mpsc::UnboundedSender<Submission<OutcomeSender>>,
    window_slots: Arc<Semaphore>,
    state: Arc<SharedState>,
    task: JoinHandle<Result<(), ClientError>>,
    close_guard: oneshot::Sender<()>,
}

#[derive(Default)]
struct SharedState {
    counters: Arc<ActivityCounters>,
    pushback_count: AtomicU64,
    /// The highest [`Outcome::refusal_count`] that the caller has received.
    observed_refusal_count: AtomicU64,
    /// The first outcome of the latest refusal whose [`PendingAppend`] was dropped.
    dropped_failure: Mutex<Option<Outcome>>,
}

impl SharedState {
    fn record_dropped_outcome(&self, outcome: Outcome) {
        if outcome.result.is_err() {
            let mut failure = self.dropped_failure.lock().expect("the lock is never poisoned");
            failure.take_if(|earlier| earlier.refusal_count < outcome.refusal_count);
            failure.get_or_insert(outcome);
        }
    }

    /// Fails if a batch failed, its outcome was dropped, and no other outcome has told the caller.
    fn check_dropped_outcomes(&self) -> Result<(), ClientError> {
        let failure = self.dropped_failure.lock().expect("the lock is never poisoned").take();
        failure
            .filter(|outcome| outcome.refusal_count > self.observed_refusal_count.load(Relaxed))
            .map_or(Ok(()), |outcome| outcome.result.map(drop))
    }
}

impl Writer {
    fn start(client: &Client, opened: OpenedWriter, is_exclusive: bool) -> Self {
        let (submissions, receiver) = mpsc::unbounded_channel();
        let counters = client.shared.counters.clone();
        let state = Arc::new(SharedState { counters, ..SharedState::default() });
        let session = Session::new(client.clone(), opened.writer, receiver, state.clone());
        let window_slots = Arc::new(Semaphore::new(MAX_APPENDS_IN_FLIGHT));
        let (close_guard, closed) = oneshot::channel();
        let task = tokio::spawn(session.run(closed, is_exclusive));
        Self { opened, submissions, window_slots, state, task, close_guard }
    }

    /// Returns the session's id.
    pub fn get_id(&self) -> WriterId {
        self.opened.writer
    }

    /// Returns the end of the log when the session opened. No fenced writer appends past it.
    pub fn get_initial_log_end(&self) -> Position {
        self.opened.log_end
    }

    /// Returns how many times the log leader has answered this writer with pushback.
    pub fn get_pushback_count(&self) -> u64 {
        self.state.pushback_count.load(Relaxed)
    }

    /// Saves `batch` atomically and returns its positions. Cancelling the call does not withdraw a
    /// batch that is already submitted.
    pub async fn append(&self, batch: impl Into<Bytes>) -> Result<Appended, ClientError> {
        self.submit(batch, None).await?.await
    }

    /// Waits for room in the window, queues `batch`, and returns the future of its outcome. If the
    /// call is cancelled or fails, the batch is not queued.
    ///
    /// With `expected_start`, the batch is saved only if the log ends there. Otherwise its outcome
    /// is [`ServiceError::PositionMismatch`].
    pub async fn submit(
        &self,
        batch: impl Into<Bytes>,
        expected_start: Option<Position>,
    ) -> Result<PendingAppend, ClientError> {
        let (batch, start_time) = (batch.into(), Instant::now());
        check_batch_size(batch.len()).map_err(ServiceError::from)?;
        if expected_start == Some(Position::MAX) {
            return Err(ServiceError::invalid("expected_start must be below 2^64 - 1").into());
        }
        let slot_count = batch.len().div_ceil(WINDOW_SLOT_BYTES) as u32;
        let window_slots = self.window_slots.clone().acquire_many_owned(slot_count).await;
        let (sender, receiver) = oneshot::channel();
        // If the task is gone, the dropped `sender` reports that.
        let _ = self.submissions.send(Submission {
            batch,
            expected_start,
            observed_refusal_count: self.state.observed_refusal_count.load(Relaxed),
            sink: OutcomeSender {
                sender,
                start_time,
                state: self.state.clone(),
                _window_slots: window_slots.expect("the semaphore is never closed"),
            },
        });
        Ok(PendingAppend { receiver, state: self.state.clone() })
    }

    /// Waits for the outcome of every submitted batch and ends the session, within the client's
    /// timeout for each step. Dropping a writer does the same in the background.
    ///
    /// It returns the error of a batch whose [`PendingAppend`] was dropped, unless the caller has
    /// received that refusal through another batch.
    pub async fn close(self) -> Result<(), ClientError> {
        drop((self.submissions, self.close_guard));
        let result = self.task.await.unwrap_or_else(|_| Err(create_abandoned_error()));
        self.state.check_dropped_outcomes().and(result)
    }
}

/// The outcome of a submitted batch. Dropping it does not withdraw the batch.
#[must_use = "only the outcome says whether the batch was saved"]
pub struct PendingAppend {
    receiver: oneshot::Receiver<Outcome>,
    state: Arc<SharedState>,
}

impl Future for PendingAppend {
    type Output = Result<Appended, ClientError>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        let outcome = ready!(Pin::new(&mut self.receiver).poll(context));
        let outcome = outcome.map_err(|_| create_abandoned_error())?;
        if outcome.result.is_err() {
            self.state.observed_refusal_count.fetch_max(outcome.refusal_count, Relaxed);
        }
        Poll::Ready(outcome.result)
    }
}

impl Drop for PendingAppend {
    fn drop(&mut self) {
        self.receiver.close();
        if let Ok(outcome) = self.receiver.try_recv() {
            self.state.record_dropped_outcome(outcome);
        }
    }
}

fn create_abandoned_error() -> ClientError {
    let cause = ServiceError::unavailable("the writer was closed, or its runtime has shut down");
    ClientError::OutcomeUnknown { cause }
}
