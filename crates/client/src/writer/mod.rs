//! The handle through which an application appends to the log.

mod open;
mod session;
mod upload;

use std::collections::BTreeMap;
use std::pin::Pin;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use futures_util::future::{BoxFuture, FutureExt, Shared};
use surgepage_format::{PageId, Position};
use surgepage_protocol::condition::{Condition, check_page_count};
use surgepage_protocol::control::log::OpenedWriter;
use surgepage_protocol::message::{
    Appended, CONDITION_MARKER, MAX_APPENDS_IN_FLIGHT, check_batch_size,
};
use surgepage_protocol::{ServiceError, WriterId};
use tokio::sync::{Semaphore, mpsc, oneshot};
use tokio::time::Instant;

use self::session::{OutcomeSender, Session, announce_batch, close_session};
use crate::activity::ActivityCounters;
use crate::machines::{Outcome, Submission};
use crate::{Client, ClientError};

/// A batch takes one slot of the window for each started unit of this size.
const WINDOW_SLOT_BYTES: usize = 1 << 20;

/// The condition of [`Writer::append_if`]: no page that the batch writes or that `read_pages` names
/// has changed after `unchanged_since`. Together the lists have at most 50,000 pages.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct AppendCondition {
    /// The position at which the pages were read.
    pub unchanged_since: Position,
    /// The pages that the batch depends on, but may not write.
    pub read_pages: Vec<PageId>,
    /// The written pages whose operations commute. They are not checked, unless they are in
    /// `read_pages`, but count as changed for other batches.
    pub unchecked_pages: Vec<PageId>,
}

/// A session that saves batches exactly once, in the order of submission.
///
/// Up to 64 batches or 64 MiB are in flight. A background task retries each one with its original
/// sequence number through pushback, lost connections and leader changes, without a time limit. To
/// bound a wait, put a timeout around `&mut` [`PendingAppend`]; awaiting it later gives the outcome.
///
/// When a batch is refused for good, every batch that was submitted before the caller saw that
/// error fails with [`ClientError::Aborted`]. So no batch overtakes a refused one unnoticed. A
/// [`ServiceError::Conflict`] is the exception: it refuses only its own batch.
pub struct Writer {
    client: Client,
    opened: OpenedWriter,
    /// It is present until the writer is closed.
    channels: Mutex<Option<SessionChannels>>,
    window_slots: Arc<Semaphore>,
    state: Arc<SharedState>,
    task: Shared<BoxFuture<'static, Result<(), ClientError>>>,
}

/// Dropping them tells the session to finish.
struct SessionChannels {
    /// `window_slots` bounds its length.
    submissions: mpsc::UnboundedSender<Submission<OutcomeSender>>,
    _close_guard: oneshot::Sender<()>,
}

#[derive(Default)]
struct SharedState {
    counters: Arc<ActivityCounters>,
    pushback_count: AtomicU64,
    /// The highest [`Outcome::refusal_count`] that the caller has received.
    observed_refusal_count: AtomicU64,
    next_batch_index: AtomicU64,
    /// Whether the session stays open when its task ends.
    keeps_session: AtomicBool,
    unreported_errors: Mutex<UnreportedErrors>,
}

/// The errors that no [`PendingAppend`] has returned, by the index of their batch.
#[derive(Default)]
struct UnreportedErrors {
    errors: BTreeMap<u64, ClientError>,
    /// Of the failed batches whose [`PendingAppend`] was dropped, only this one stays in `errors`.
    first_dropped_index: Option<u64>,
}

impl SharedState {
    fn lock_unreported_errors(&self) -> MutexGuard<'_, UnreportedErrors> {
        self.unreported_errors.lock().expect("the lock is never poisoned")
    }

    fn record_dropped_outcome(&self, batch_index: u64, outcome: &Outcome) {
        if outcome.result.is_err() {
            let mut unreported = self.lock_unreported_errors();
            let other_index = unreported.first_dropped_index.unwrap_or(u64::MAX);
            unreported.first_dropped_index = Some(batch_index.min(other_index));
            unreported.errors.remove(&batch_index.max(other_index));
        }
    }

    /// Fails with the first error that its batch's [`PendingAppend`] has not returned.
    fn check_unreported_errors(&self) -> Result<(), ClientError> {
        self.lock_unreported_errors().errors.values().next().cloned().map_or(Ok(()), Err)
    }
}

impl Writer {
    fn start(client: &Client, opened: OpenedWriter, is_exclusive: bool) -> Self {
        let (submissions, receiver) = mpsc::unbounded_channel();
        let counters = client.shared.counters.clone();
        let state = Arc::new(SharedState { counters, ..SharedState::default() });
        let session = Session::new(client.clone(), opened.writer, receiver, state.clone());
        let window_slots = Arc::new(Semaphore::new(MAX_APPENDS_IN_FLIGHT));
        let (_close_guard, closed) = oneshot::channel();
        let channels = Mutex::new(Some(SessionChannels { submissions, _close_guard }));
        let task = tokio::spawn(session.run(closed, is_exclusive))
            .map(|result| result.unwrap_or_else(|_| Err(create_abandoned_error())))
            .boxed()
            .shared();
        Self { client: client.clone(), opened, channels, window_slots, state, task }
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

    /// Makes only [`Self::close`] end the session. A holder that drops the writer after an error then
    /// shows as a silent exclusive writer, like one that has crashed.
    pub fn keep_session_on_drop(&self) {
        self.state.keeps_session.store(true, Relaxed);
    }

    /// Saves `batch` atomically and returns its positions. Cancelling the call does not withdraw a
    /// batch that is already submitted.
    pub async fn append(&self, batch: impl Into<Bytes>) -> Result<Appended, ClientError> {
        self.submit(batch, None).await?.await
    }

    /// Like [`Self::append`], but fails with [`ServiceError::Conflict`] unless `condition` holds.
    /// An empty `batch` only checks it.
    pub async fn append_if(
        &self,
        batch: impl Into<Bytes>,
        condition: AppendCondition,
    ) -> Result<Appended, ClientError> {
        self.submit_if(batch, None, Some(condition)).await?.await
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
        self.submit_batch(batch.into(), expected_start, None).await
    }

    /// Like [`Self::submit`], with the `condition` of [`Self::append_if`].
    pub async fn submit_if(
        &self,
        batch: impl Into<Bytes>,
        expected_start: Option<Position>,
        condition: Option<AppendCondition>,
    ) -> Result<PendingAppend, ClientError> {
        let condition = condition.map(|condition| Condition {
            read_pages: condition.read_pages,
            unchecked_pages: condition.unchecked_pages,
            ..Condition::new(self.opened.epoch, condition.unchanged_since)
        });
        self.submit_batch(batch.into(), expected_start, condition).await
    }

    pub(crate) async fn submit_batch(
        &self,
        batch: Bytes,
        expected_start: Option<Position>,
        condition: Option<Condition>,
    ) -> Result<PendingAppend, ClientError> {
        let start_time = Instant::now();
        if condition.is_none() || !batch.is_empty() {
            check_batch_size(batch.len()).map_err(ServiceError::from)?;
        }
        check_page_count(condition.as_ref().map_or(0, Condition::get_page_count))
            .map_err(ServiceError::from)?;
        if expected_start >= Some(CONDITION_MARKER) {
            return Err(ServiceError::invalid("expected_start must be below 2^64 - 2").into());
        }
        // A refusal that the caller sees during the wait must still abort this batch.
        let observed_refusal_count = self.state.observed_refusal_count.load(Relaxed);
        let slot_count = batch.len().div_ceil(WINDOW_SLOT_BYTES).max(1) as u32;
        let window_slots = tokio::select! {
            biased;
            slots = self.window_slots.clone().acquire_many_owned(slot_count) => slots,
            never = async { Box::pin(announce_batch(self, &batch)).await } => match never {},
        };
        let channels = self.channels.lock().expect("the lock is never poisoned");
        let (Ok(_window_slots), Some(channels)) = (window_slots, &*channels) else {
            return Err(ServiceError::Fenced { reason: "it is closed".to_owned() }.into());
        };
        let batch_index = self.state.next_batch_index.fetch_add(1, Relaxed);
        let (sender, receiver) = oneshot::channel();
        let state = self.state.clone();
        // If the task is gone, the dropped `sender` reports that.
        let _ = channels.submissions.send(Submission {
            batch,
            expected_start,
            condition: condition.map(Arc::new),
            observed_refusal_count,
            sink: OutcomeSender { sender, batch_index, start_time, state, _window_slots },
        });
        Ok(PendingAppend { receiver, batch_index, state: self.state.clone() })
    }

    /// Waits for the outcome of every submitted batch and ends the session, within the client's
    /// timeout. Dropping a writer does the same in the background.
    ///
    /// It succeeds only if each batch was saved or its own [`PendingAppend`] has returned its
    /// error. Otherwise it returns the first such error, or [`ClientError::OutcomeUnknown`] if a
    /// batch is still in flight at the timeout. A retryable error concerns only the session's end.
    pub async fn close(self) -> Result<(), ClientError> {
        self.close_by_reference().await
    }

    /// Like [`Self::close`], for a writer that is shared. It may be cancelled and repeated. Waiting
    /// and later calls of [`Self::submit`] fail with [`ServiceError::Fenced`].
    pub async fn close_by_reference(&self) -> Result<(), ClientError> {
        self.state.keeps_session.store(false, Relaxed);
        self.window_slots.close();
        self.channels.lock().expect("the lock is never poisoned").take();
        let result = match self.task.peek() {
            Some(Err(error)) if error.is_retryable() => {
                close_session(&self.client, self.opened.writer).await
            }
            _ => self.task.clone().await,
        };
        self.state.check_unreported_errors().and(result)
    }
}

/// The outcome of a submitted batch. Dropping it does not withdraw the batch.
#[must_use = "only the outcome says whether the batch was saved"]
pub struct PendingAppend {
    receiver: oneshot::Receiver<Outcome>,
    batch_index: u64,
    state: Arc<SharedState>,
}

impl Future for PendingAppend {
    type Output = Result<Appended, ClientError>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        let outcome = ready!(Pin::new(&mut self.receiver).poll(context));
        let outcome = outcome.map_err(|_| create_abandoned_error())?;
        if outcome.result.is_err() {
            self.state.observed_refusal_count.fetch_max(outcome.refusal_count, Relaxed);
            self.state.lock_unreported_errors().errors.remove(&self.batch_index);
        }
        Poll::Ready(outcome.result)
    }
}

impl Drop for PendingAppend {
    fn drop(&mut self) {
        self.receiver.close();
        if let Ok(outcome) = self.receiver.try_recv() {
            self.state.record_dropped_outcome(self.batch_index, &outcome);
        }
    }
}

fn create_abandoned_error() -> ClientError {
    let cause = ServiceError::unavailable("the writer was closed, or its runtime has shut down");
    ClientError::OutcomeUnknown { cause }
}
