//! Decides when a client's socket is read, and gives its requests to the worker.
//!
//! It stops reading while the client's requests or replies are at their limit, so a slow client
//! costs a bounded amount of memory and delays only itself. A paused task wakes only after a turn
//! of its own client.

use std::convert::Infallible;
use std::future::poll_fn;
use std::rc::Rc;
use std::task::Poll;
use std::time::{Duration, Instant};

use surgepage_protocol::DecodeError;
use surgepage_protocol::frame::{Frame, FrameKind};
use surgepage_transport::{Connection, TransportError};
use surgepage_worker::ClientId;
use tokio::time::timeout;

use super::calls::ServerCalls;
use super::sink::SinkSignals;
use crate::worker::cell::WorkerCell;

/// While a client's queued reads have waited this long, its socket is read only after a pause. New
/// requests would wait anyway, and now share their receive calls and the sends of their refusals.
const MIN_BATCHING_QUEUE_DELAY: Duration = Duration::from_millis(4);
const MAX_BATCHING_PAUSE: Duration = Duration::from_millis(10);

/// A smaller queue is part of a connection's fixed cost.
const MIN_REPORTED_REQUEST_BYTES: usize = 1 << 10;

pub(super) struct RequestReader {
    pub cell: Rc<WorkerCell>,
    client: ClientId,
    pub connection: Connection,
    calls: ServerCalls,
    reported_request_bytes: usize,
}

/// Waits until `condition` holds, which only a turn of `client` may bring about.
async fn wait_for_queue(cell: &WorkerCell, client: ClientId, condition: impl Fn() -> bool) {
    poll_fn(|context| {
        if condition() {
            return Poll::Ready(());
        }
        cell.worker.borrow_mut().wake_after_turn(client, context.waker().clone());
        Poll::Pending
    })
    .await
}

impl RequestReader {
    pub fn new(cell: Rc<WorkerCell>, client: ClientId, connection: Connection) -> Self {
        Self { cell, client, connection, calls: ServerCalls::default(), reported_request_bytes: 0 }
    }

    pub async fn read_requests(
        &mut self,
        signals: &SinkSignals,
    ) -> Result<Infallible, TransportError> {
        let mut is_established = false;
        loop {
            self.connection.reader.wait_for_input().await?;
            if !is_established && signals.is_established.get() {
                is_established = true;
                self.connection.raise_unsent_limit()?;
            }
            let gate_delay = self.wait_for_receive_permit(is_established).await;
            // Even a receive without a whole frame needs the turn that replaces its permit.
            self.cell.has_input.notify_one();
            let frame = self.connection.reader.read_frame().await?;
            let now = Instant::now();
            // The boxes keep the state of these rare waits out of every connection's task.
            if !self.pass_buffered_requests(frame, now - gate_delay, now)? {
                Box::pin(self.wait_for_room()).await?;
            }
            let queue_delay = self.cell.borrow_worker().get_queue_delay(now, self.client);
            if let Some(delay) = queue_delay.filter(|delay| *delay > MIN_BATCHING_QUEUE_DELAY) {
                Box::pin(self.wait_for_batch(now, (delay / 4).min(MAX_BATCHING_PAUSE))).await?;
            }
        }
    }

    /// Returns how long it has waited.
    async fn wait_for_receive_permit(&self, is_established: bool) -> Duration {
        let (cell, client, mut start_time) = (&self.cell, self.client, None);
        let has_round_ended = || !cell.borrow_worker().is_waiting_for_round(client);
        if !has_round_ended() {
            start_time = Some(Instant::now());
            // The timeout lets control requests pass while a stalled disk holds up the round.
            let round = timeout(MAX_BATCHING_PAUSE, wait_for_queue(cell, client, has_round_ended));
            let _ = Box::pin(round).await;
        }
        let gate = cell.get_receive_gate(is_established);
        if !gate.try_take_permit() {
            start_time.get_or_insert_with(Instant::now);
            gate.wait_for_permit().await;
        }
        start_time.map_or(Duration::ZERO, |time| time.elapsed())
    }

    async fn wait_for_room(&mut self) -> Result<(), TransportError> {
        let Self {
            ref cell, client, connection: Connection { ref mut reader, ref sender }, ..
        } = *self;
        let has_room = async {
            wait_for_queue(cell, client, || cell.borrow_worker().has_short_queue(client)).await;
            let max_reply_bytes = cell.borrow_worker().get_max_reply_bytes();
            sender.wait_until_below(max_reply_bytes).await;
        };
        reader.pause_until(has_room).await
    }

    /// Waits for `duration`, or until the client's queue is empty.
    async fn wait_for_batch(
        &mut self,
        now: Instant,
        duration: Duration,
    ) -> Result<(), TransportError> {
        let is_empty = || self.cell.borrow_worker().get_queue_delay(now, self.client).is_none();
        let pause = timeout(duration, wait_for_queue(&self.cell, self.client, is_empty));
        self.connection.reader.pause_until(pause).await
    }

    /// Gives the worker `first_frame` and those received with it. Returns whether it accepts more.
    ///
    /// The first has the `arrival_time` at which the socket became readable, so the worker's limits
    /// on queue delay include the wait for a permit.
    fn pass_buffered_requests(
        &mut self,
        first_frame: Frame,
        mut arrival_time: Instant,
        now: Instant,
    ) -> Result<bool, DecodeError> {
        let Self { ref cell, client, ref mut connection, ref mut calls, .. } = *self;
        let (mut worker, mut next_frame) = (cell.borrow_for_input(), Some(first_frame));
        let mut can_accept_more = true;
        while let Some(frame) = next_frame {
            let arrival_time = std::mem::replace(&mut arrival_time, now);
            let result = calls.check_store_access(cell, &frame).and_then(|()| {
                if frame.kind == FrameKind::Control {
                    calls.check_call_limit(worker.count_waiting_queries(client))?;
                }
                if let Some(call) = worker.handle_request(arrival_time, client, &frame) {
                    calls.start_call(cell, &connection.sender, frame.request_id, *call);
                }
                Ok(())
            });
            if let Err(error) = result {
                worker.refuse_request(client, frame.request_id, &error);
            }
            can_accept_more = worker.can_accept_request(client);
            if !can_accept_more {
                break;
            }
            next_frame = connection.reader.take_buffered_frame()?;
        }
        let request_bytes =
            worker.get_request_bytes(client).saturating_sub(MIN_REPORTED_REQUEST_BYTES);
        if std::mem::replace(&mut self.reported_request_bytes, request_bytes) != request_bytes {
            connection.sender.set_request_bytes(request_bytes);
        }
        Ok(can_accept_more)
    }
}
