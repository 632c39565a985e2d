//! The handle through which an application appends to the log.

mod admission;
mod open;
mod outcome;
mod session;
mod upload;

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};

use bytes::Bytes;
use futures_util::future::{BoxFuture, FutureExt, Shared};
use surgepage_format::{PageId, Position};
use surgepage_protocol::condition::{Condition, check_page_count};
use surgepage_protocol::control::log::{ConfirmAppend, OpenedWriter};
use surgepage_protocol::message::{Appended, CONDITION_MARKER, check_batch_size};
use surgepage_protocol::{ServiceError, WriterId};
use tokio::sync::{mpsc, oneshot};
use tokio::time::Instant;

use self::admission::AdmissionQueue;
pub use self::admission::AdmittedBy;
pub use self::outcome::{AppendOutcome, PendingAppend};
use self::outcome::{OutcomeSender, UnreportedErrors, create_abandoned_error};
use self::session::{Session, announce_batch, confirm_and_close_session};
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

/// A session that saves batches exactly once, in the order in which their calls are first polled.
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
    /// It is present until the writer is closed. Dropping it starts the session's close timeout.
    close_guard: Mutex<Option<oneshot::Sender<()>>>,
    state: Arc<SharedState>,
    task: Shared<BoxFuture<'static, Result<(), ClientError>>>,
}

struct SharedState {
    admission: AdmissionQueue,
    counters: Arc<ActivityCounters>,
    pushback_count: AtomicU64,
    /// The highest [`Outcome::refusal_count`] that the caller has received.
    observed_refusal_count: AtomicU64,
    /// Whether the session stays open when its task ends.
    keeps_session: AtomicBool,
    unreported_errors: Mutex<UnreportedErrors>,
    /// The unknown outcomes that are delivered once the leader has ended the session.
    deferred_outcomes: Mutex<Vec<(OutcomeSender, Outcome)>>,
    /// The acknowledged batch with the highest sequence number.
    last_acknowledged: Mutex<Option<ConfirmAppend>>,
}

impl SharedState {
    fn lock_deferred_outcomes(&self) -> MutexGuard<'_, Vec<(OutcomeSender, Outcome)>> {
        self.deferred_outcomes.lock().expect("no holder panics")
    }

    fn lock_last_acknowledged(&self) -> MutexGuard<'_, Option<ConfirmAppend>> {
        self.last_acknowledged.lock().expect("no holder panics")
    }
}

impl Drop for Writer {
    fn drop(&mut self) {
        self.state.admission.close();
    }
}

impl Writer {
    fn start(client: &Client, opened: OpenedWriter, is_exclusive: bool) -> Self {
        let (submissions, receiver) = mpsc::unbounded_channel();
        let state = Arc::new(SharedState {
            admission: AdmissionQueue::new(submissions),
            counters: client.shared.counters.clone(),
            pushback_count: 0.into(),
            observed_refusal_count: 0.into(),
            keeps_session: false.into(),
            unreported_errors: Mutex::default(),
            deferred_outcomes: Mutex::default(),
            last_acknowledged: Mutex::default(),
        });
        let session = Session::new(client.clone(), &opened, receiver, state.clone());
        let (close_guard, closed) = oneshot::channel();
        let task = tokio::spawn(session.run(closed, is_exclusive))
            .map(|result| result.unwrap_or_else(|_| Err(create_abandoned_error())))
            .boxed()
            .shared();
        Self { client: client.clone(), opened, close_guard: Some(close_guard).into(), state, task }
    }

    /// Returns the client that has opened the writer.
    pub fn get_client(&self) -> &Client {
        &self.client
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

    /// Saves `batch` atomically and returns its positions. Cancelling the call withdraws the
    /// batch only if it still waits for room in the window.
    pub async fn append(&self, batch: impl Into<Bytes>) -> Result<Appended, ClientError> {
        self.enqueue_batch(batch, None, None, AdmittedBy::AnyTask).await?.await
    }

    /// Like [`Self::append`], but fails with [`ServiceError::Conflict`] unless `condition` holds.
    /// An empty `batch` only checks it.
    pub async fn append_if(
        &self,
        batch: impl Into<Bytes>,
        condition: AppendCondition,
    ) -> Result<Appended, ClientError> {
        self.enqueue_batch(batch, None, Some(condition), AdmittedBy::AnyTask).await?.await
    }

    /// Waits for room in the window, queues `batch`, and returns the future of its outcome. If the
    /// call is cancelled or fails, the batch is not queued. Later batches wait for it, so a waiting
    /// call must be polled or dropped.
    ///
    /// With `expected_start`, the batch is saved only if the log ends there. Otherwise its outcome
    /// is [`ServiceError::PositionMismatch`].
    pub async fn submit(
        &self,
        batch: impl Into<Bytes>,
        expected_start: Option<Position>,
    ) -> Result<PendingAppend, ClientError> {
        self.submit_batch(batch.into(), expected_start, None, AdmittedBy::Caller).await
    }

    /// Like [`Self::submit`], with the `condition` of [`Self::append_if`].
    pub async fn submit_if(
        &self,
        batch: impl Into<Bytes>,
        expected_start: Option<Position>,
        condition: Option<AppendCondition>,
    ) -> Result<PendingAppend, ClientError> {
        self.enqueue_batch(batch, expected_start, condition, AdmittedBy::Caller).await
    }

    /// Like [`Self::submit_if`], with a choice of what a suspended or cancelled call does.
    pub async fn enqueue_batch(
        &self,
        batch: impl Into<Bytes>,
        expected_start: Option<Position>,
        condition: Option<AppendCondition>,
        admitted_by: AdmittedBy,
    ) -> Result<PendingAppend, ClientError> {
        let condition = condition.map(|condition| Condition {
            read_pages: condition.read_pages,
            unchecked_pages: condition.unchecked_pages,
            ..Condition::new(self.opened.epoch, condition.unchanged_since)
        });
        self.submit_batch(batch.into(), expected_start, condition, admitted_by).await
    }

    pub(crate) async fn submit_batch(
        &self,
        batch: Bytes,
        expected_start: Option<Position>,
        condition: Option<Condition>,
        admitted_by: AdmittedBy,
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
        let slot_count = batch.len().div_ceil(WINDOW_SLOT_BYTES).max(1);
        let ((sender, receiver), state) = (oneshot::channel(), self.state.clone());
        let mut queued = self.state.admission.push_batch(admitted_by, |batch_index| Submission {
            batch: batch.clone(),
            expected_start,
            condition: condition.map(Arc::new),
            observed_refusal_count,
            sink: OutcomeSender { sender, batch_index, start_time, state, slot_count },
        });
        let pending =
            PendingAppend { receiver, batch_index: queued.index, state: self.state.clone() };
        tokio::select! {
            biased;
            result = &mut queued => result?,
            never = async { Box::pin(announce_batch(self, &batch)).await } => match never {},
        }
        Ok(pending)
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
        self.state.admission.close();
        self.close_guard.lock().expect("no holder panics").take();
        let result = match self.task.peek() {
            Some(Err(error)) if error.is_retryable() => {
                confirm_and_close_session(&self.client, self.opened.writer, &self.state).await
            }
            _ => self.task.clone().await,
        };
        self.state.check_unreported_errors().and(result)
    }

    /// Makes the close report no conflict, since that of a cancelled transaction is no failure.
    pub(crate) fn ignore_unreported_conflicts(&self) {
        self.state.ignore_unreported_conflicts();
    }
}
