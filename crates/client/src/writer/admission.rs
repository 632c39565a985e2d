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
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AdmittedBy {
    /// The batch's own call, in the poll in which it returns. A cancelled call has queued nothing.
    Caller,
    /// The task that frees the slots. A suspended call delays no later batch.
    AnyTask,
    /// Like `Caller`, but later batches overtake a suspended call once it has its slots. It suits a
    /// call that blocks its thread, and so has no order with the calls that begin meanwhile.
    BlockedThread,
}

pub(super) struct AdmissionQueue(Mutex<QueueState>);

struct QueueState {
    /// It is present until the queue is closed. The window's slots bound the channel's length.
    session: Option<UnboundedSender<Submission<OutcomeSender>>>,
    free_slot_count: usize,
    next_index: u64,
    waiting_batches: BTreeMap<u64, WaitingBatch>,
    /// The batches of [`AdmittedBy::BlockedThread`] that have their slots.
    granted_batches: BTreeMap<u64, Submission<OutcomeSender>>,
}

struct WaitingBatch {
    submission: Submission<OutcomeSender>,
    admitted_by: AdmittedBy,
    waker: Waker,
}

impl QueueState {
    /// Removes the batch at `index`, unless the session has it. Returns whether it has done so.
    fn withdraw_batch(&mut self, index: u64) -> bool {
        let granted = self.granted_batches.remove(&index);
        self.free_slot_count += granted.as_ref().map_or(0, |granted| granted.sink.slot_count);
        granted.is_some() || self.waiting_batches.remove(&index).is_some()
    }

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
            let (index, WaitingBatch { submission, admitted_by, .. }) = oldest.remove_entry();
            self.free_slot_count -= submission.sink.slot_count;
            if admitted_by == AdmittedBy::BlockedThread && Some(index) != polled_index {
                self.granted_batches.insert(index, submission);
            } else {
                // If the session is gone, the dropped sink reports that.
                let _ = session.send(submission);
            }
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
            granted_batches: BTreeMap::new(),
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
        let state = &mut *self.queue.lock_state();
        state.admit_batches(Some(self.index));
        if let Some(session) = &state.session {
            if let Some(batch) = state.waiting_batches.get_mut(&self.index) {
                batch.waker.clone_from(context.waker());
                return Poll::Pending;
            }
            if let Some(submission) = state.granted_batches.remove(&self.index) {
                let _ = session.send(submission);
            }
        } else if state.withdraw_batch(self.index) {
            return Poll::Ready(Err(ServiceError::Fenced { reason: "it is closed".to_owned() }));
        }
        Poll::Ready(Ok(()))
    }
}

impl Drop for QueuedBatch<'_> {
    fn drop(&mut self) {
        let mut state = self.queue.lock_state();
        if state.withdraw_batch(self.index) {
            state.admit_batches(None);
        }
    }
}
