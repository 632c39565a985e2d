//! Carries a batch's outcome to its caller, and keeps each error until the caller has received it.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::pin::Pin;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, MutexGuard};
use std::task::{Context, Poll};

use surgepage_protocol::ServiceError;
use surgepage_protocol::message::Appended;
use tokio::sync::oneshot;
use tokio::time::Instant;

use super::SharedState;
use crate::ClientError;
use crate::machines::{Outcome, OutcomeSink};

/// The errors that no caller has received, by the index of their batch.
#[derive(Default)]
pub(super) struct UnreportedErrors {
    errors: BTreeMap<u64, ClientError>,
    /// Of the failed batches whose [`PendingAppend`] was dropped, only this one stays in `errors`.
    first_dropped_index: Option<u64>,
    /// Whether a conflict is left out of `errors`, where it would hide every later error.
    ignores_conflicts: bool,
}

impl SharedState {
    fn lock_unreported_errors(&self) -> MutexGuard<'_, UnreportedErrors> {
        self.unreported_errors.lock().expect("the lock is never poisoned")
    }

    /// Makes [`Self::check_unreported_errors`] report no later conflict.
    pub fn ignore_unreported_conflicts(&self) {
        self.lock_unreported_errors().ignores_conflicts = true;
    }

    fn record_error(&self, batch_index: u64, error: &ClientError) {
        let mut unreported = self.lock_unreported_errors();
        let is_conflict = matches!(error, ClientError::Service(ServiceError::Conflict(_)));
        if !(is_conflict && unreported.ignores_conflicts) {
            unreported.errors.insert(batch_index, error.clone());
        }
    }

    fn record_dropped_outcome(&self, batch_index: u64, outcome: &Outcome) {
        if outcome.result.is_err()
            && let mut unreported = self.lock_unreported_errors()
            && unreported.errors.contains_key(&batch_index)
        {
            let other_index = unreported.first_dropped_index.unwrap_or(u64::MAX);
            unreported.first_dropped_index = Some(batch_index.min(other_index));
            unreported.errors.remove(&batch_index.max(other_index));
        }
    }

    /// Fails with the first error that its batch's caller has not received.
    pub fn check_unreported_errors(&self) -> Result<(), ClientError> {
        self.lock_unreported_errors().errors.values().next().cloned().map_or(Ok(()), Err)
    }
}

/// The other end of a [`PendingAppend`].
pub(super) struct OutcomeSender {
    pub sender: oneshot::Sender<Outcome>,
    pub batch_index: u64,
    pub start_time: Instant,
    pub state: Arc<SharedState>,
    /// The slots of the window that the batch takes.
    pub slot_count: usize,
}

impl OutcomeSender {
    pub fn deliver_outcome(self, outcome: Outcome) {
        if let Err(outcome) = self.sender.send(outcome) {
            self.state.record_dropped_outcome(self.batch_index, &outcome);
        }
        self.state.admission.release_slots(self.slot_count);
    }
}

impl OutcomeSink for OutcomeSender {
    fn send_outcome(self, outcome: Outcome) {
        match &outcome.result {
            Ok(_) => self.state.counters.commit_latency.record_latency(self.start_time.elapsed()),
            Err(error) => self.state.record_error(self.batch_index, error),
        }
        match &outcome.result {
            // Only the client has ended the session, so the leader may yet save a delayed copy.
            Err(ClientError::OutcomeUnknown { cause })
                if !matches!(cause, ServiceError::Fenced { .. }) =>
            {
                let state = self.state.clone();
                state.lock_deferred_outcomes().push((self, outcome));
            }
            _ => self.deliver_outcome(outcome),
        }
    }
}

/// The outcome of a submitted batch. Dropping it does not withdraw the batch.
#[must_use = "only the outcome says whether the batch was saved"]
pub struct PendingAppend {
    pub(super) receiver: oneshot::Receiver<Outcome>,
    pub(super) batch_index: u64,
    pub(super) state: Arc<SharedState>,
}

impl PendingAppend {
    /// Waits for the outcome without counting its error as received. It suits a task that passes
    /// outcomes on to callers that may have been cancelled.
    pub async fn wait_for_outcome(mut self) -> AppendOutcome {
        poll_fn(|context| self.poll_outcome(context)).await
    }

    fn poll_outcome(&mut self, context: &mut Context<'_>) -> Poll<AppendOutcome> {
        Pin::new(&mut self.receiver).poll(context).map(|outcome| AppendOutcome {
            outcome: outcome.ok(),
            batch_index: self.batch_index,
            state: self.state.clone(),
            is_received: false.into(),
        })
    }
}

impl Future for PendingAppend {
    type Output = Result<Appended, ClientError>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        self.poll_outcome(context).map(|outcome| outcome.receive_result())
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

/// An outcome whose error [`super::Writer::close`] reports, until [`Self::receive_result`] has.
pub struct AppendOutcome {
    /// It is absent if the session has abandoned the batch.
    outcome: Option<Outcome>,
    batch_index: u64,
    state: Arc<SharedState>,
    is_received: AtomicBool,
}

impl AppendOutcome {
    /// Returns the batch's positions or its error, which the caller must pass to the application.
    pub fn receive_result(&self) -> Result<Appended, ClientError> {
        let outcome = self.outcome.as_ref().ok_or_else(create_abandoned_error)?;
        if outcome.result.is_err() {
            self.is_received.store(true, Relaxed);
            self.state.observed_refusal_count.fetch_max(outcome.refusal_count, Relaxed);
            self.state.lock_unreported_errors().errors.remove(&self.batch_index);
        }
        outcome.result.clone()
    }
}

impl Drop for AppendOutcome {
    fn drop(&mut self) {
        if let Some(outcome) = self.outcome.as_ref().filter(|_| !self.is_received.load(Relaxed)) {
            self.state.record_dropped_outcome(self.batch_index, outcome);
        }
    }
}

pub(super) fn create_abandoned_error() -> ClientError {
    let cause = ServiceError::unavailable("the writer was closed, or its runtime has shut down");
    ClientError::OutcomeUnknown { cause }
}
