//! Admits a writer's batches to its window in the order of their calls.
//!
//! A call takes its index at its first poll. The order therefore does not depend on the order in
//! which a scheduler polls the waiting calls later.

use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard};
use std::task::{Context, Poll, Waker};

use surgepage_protocol::ServiceError;
use surgepage_protocol::message::MAX_APPENDS_IN_FLIGHT;
use tokio::sync::mpsc::UnboundedSender;

use super::outcome::OutcomeSender;
use crate::machines::Submission;

/// Which task moves a waiting batch into the window.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum AdmittedBy {
    /// The batch's own call, in the poll in which it returns. A cancelled call has queued nothing.
    Caller,
    /// The task that frees the slots. A suspended call delays no later batch.
    AnyTask,
}

pub(super) struct AdmissionQueue(Mutex<QueueState>);

struct QueueState {
    /// It is present until the queue is closed. The window's slots bound the channel's length.
    session: Option<UnboundedSender<Submission<OutcomeSender>>>,
    free_slot_count: usize,
    next_index: u64,
    waiting_batches: BTreeMap<u64, WaitingBatch>,
}

struct WaitingBatch {
    submission: Submission<OutcomeSender>,
    admitted_by: AdmittedBy,
    waker: Waker,
}

impl QueueState {
    /// Admits the oldest batches that fit. `polled_index` is that of the call that is being polled.
    fn admit_batches(&mut self, polled_index: Option<u64>) {
        while let Some(session) = &self.session
            && let Some(oldest) = self.waiting_batches.first_entry()
            && oldest.get().submission.sink.slot_count <= self.free_slot_count
        {
            if Some(*oldest.key()) != polled_index {
                oldest.get().waker.wake_by_ref();
                if oldest.get().admitted_by == AdmittedBy::Caller {
                    return;
                }
            }
            let submission = oldest.remove().submission;
            self.free_slot_count -= submission.sink.slot_count;
            // If the session is gone, the dropped sink reports that.
            let _ = session.send(submission);
        }
    }
}

impl AdmissionQueue {
    pub fn new(session: UnboundedSender<Submission<OutcomeSender>>) -> Self {
        Self(Mutex::new(QueueState {
            session: Some(session),
            free_slot_count: MAX_APPENDS_IN_FLIGHT,
            next_index: 0,
            waiting_batches: BTreeMap::new(),
        }))
    }

    fn lock_state(&self) -> MutexGuard<'_, QueueState> {
        self.0.lock().expect("no holder panics")
    }

    /// Queues the result of `build_submission`, which gets the batch's index.
    pub fn push_batch(
        &self,
        admitted_by: AdmittedBy,
        build_submission: impl FnOnce(u64) -> Submission<OutcomeSender>,
    ) -> QueuedBatch<'_> {
        let mut state = self.lock_state();
        let (index, waker) = (state.next_index, Waker::noop().clone());
        state.next_index += 1;
        let batch = WaitingBatch { submission: build_submission(index), admitted_by, waker };
        state.waiting_batches.insert(index, batch);
        QueuedBatch { queue: self, index }
    }

    pub fn release_slots(&self, slot_count: usize) {
        let mut state = self.lock_state();
        state.free_slot_count += slot_count;
        state.admit_batches(None);
    }

    /// Refuses the waiting and all later batches, and tells the session to finish.
    pub fn close(&self) {
        let mut state = self.lock_state();
        state.session = None;
        state.waiting_batches.values().for_each(|batch| batch.waker.wake_by_ref());
    }
}

/// Completes when its batch is in the window. Dropping it earlier withdraws the batch.
pub(super) struct QueuedBatch<'a> {
    queue: &'a AdmissionQueue,
    pub index: u64,
}

impl Future for QueuedBatch<'_> {
    type Output = Result<(), ServiceError>;

    fn poll(self: std::pin::Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        let mut state = self.queue.lock_state();
        state.admit_batches(Some(self.index));
        let is_closed = state.session.is_none();
        match state.waiting_batches.get_mut(&self.index) {
            None => Poll::Ready(Ok(())),
            Some(_) if is_closed => {
                Poll::Ready(Err(ServiceError::Fenced { reason: "it is closed".to_owned() }))
            }
            Some(batch) => {
                batch.waker.clone_from(context.waker());
                Poll::Pending
            }
        }
    }
}

impl Drop for QueuedBatch<'_> {
    fn drop(&mut self) {
        let mut state = self.queue.lock_state();
        if state.waiting_batches.remove(&self.index).is_some() {
            state.admit_batches(None);
        }
    }
}
