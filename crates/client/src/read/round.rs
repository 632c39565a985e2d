//! One round of a read, which asks each copy of a shard at most once.
//!
//! The round starts at the first copy that is not suspect. An error moves it to the next copy at
//! once. A slow reply adds a request to the next copy (a hedge), within the client's budget. A copy
//! that loses to a hedge is suspect until it answers, so later reads do not wait for it.

use std::future::poll_fn;
use std::pin::pin;
use std::task::{Context, Poll};
use std::time::Duration;

use smallvec::SmallVec;
use surgepage_format::PAGE_SIZE;
use surgepage_protocol::frame::{Frame, FrameKind};
use surgepage_protocol::message::GetPages;
use surgepage_protocol::{DecodeError, ServiceError};
use tokio::time::{Instant, sleep_until};

use super::probe::start_probe;
use super::{PageSlot, Read, RoundFailure};
use crate::ClientError;
use crate::channel::PendingRequest;
use crate::routing::{Routes, Worker, rank_copies};

/// A worker that answers nothing for this many hedge delays is bypassed even without budget.
const SILENCE_FACTOR: u32 = 2;

/// How long a round lasts beyond the server's wait for the position. The next round may use a
/// newer shard map.
pub(super) const REPLY_TIMEOUT: Duration = Duration::from_secs(1);

/// How often the shard map is fetched while workers report a newer one.
const STALE_REFRESH_INTERVAL: Duration = Duration::from_millis(10);

type SlotIndexes = SmallVec<[u16; 8]>;
type WorkerRef<'a> = &'a std::sync::Arc<Worker>;

/// A request to one copy.
struct Attempt<'a> {
    worker: WorkerRef<'a>,
    request: PendingRequest,
    /// The slot of each item of the request.
    slot_indexes: SlotIndexes,
    unanswered_count: usize,
}

pub(super) struct Round<'a> {
    read: &'a Read<'a>,
    routes: &'a Routes,
    slots: &'a mut [PageSlot],
    /// The slots that the round is for. They have the same copies.
    slot_indexes: SlotIndexes,
    missing_count: usize,
    /// In order of preference.
    untried_workers: SmallVec<[WorkerRef<'a>; 2]>,
    /// The copy that was asked first.
    first_worker: Option<WorkerRef<'a>>,
    /// The requests in flight, oldest first.
    attempts: SmallVec<[Attempt<'a>; 1]>,
    failure: RoundFailure,
}

impl<'a> Round<'a> {
    /// Creates a round for the first empty slot, and for the other empty slots with its copies.
    pub fn new(read: &'a Read<'a>, routes: &'a Routes, slots: &'a mut [PageSlot]) -> Self {
        let mut copy_set_index = None;
        let mut slot_indexes = SlotIndexes::new();
        for (slot_index, slot) in (0..).zip(&*slots).filter(|(_, slot)| slot.body.is_none()) {
            let index = routes.get_copy_set_index(slot.page_id);
            if *copy_set_index.get_or_insert(index) == index {
                slot_indexes.push(slot_index);
            }
        }
        let copy_set = &routes.copy_sets[copy_set_index.expect("a round has an empty slot")];
        Self {
            read,
            routes,
            untried_workers: rank_copies(copy_set, slots[usize::from(slot_indexes[0])].page_id),
            slots,
            missing_count: slot_indexes.len(),
            slot_indexes,
            first_worker: None,
            attempts: SmallVec::new(),
            failure: RoundFailure { error: None, is_retryable: false },
        }
    }

    pub async fn run(&mut self, start_time: Instant) -> Result<(), RoundFailure> {
        let shared = &self.read.client.shared;
        let hedge_delay = shared.hedge_policy.get_delay();
        let round_timeout = shared.config.position_wait_timeout + REPLY_TIMEOUT;
        let deadline = self.read.get_deadline();
        let mut timer = pin!(sleep_until(deadline.min(start_time + hedge_delay)));
        poll_fn(|context| {
            while self.poll_attempts(context).is_pending() {
                std::task::ready!(timer.as_mut().poll(context));
                let now = Instant::now();
                let elapsed = now - start_time;
                if now >= deadline || elapsed >= round_timeout && self.has_newer_routes() {
                    self.failure.is_retryable = true;
                    break;
                }
                if self.should_hedge(elapsed >= SILENCE_FACTOR * hedge_delay) {
                    self.start_attempt();
                }
                timer.as_mut().reset(deadline.min(now + (elapsed / 2).min(REPLY_TIMEOUT)));
            }
            Poll::Ready(())
        })
        .await;
        if self.missing_count > 0 {
            return Err(RoundFailure { error: self.failure.error.take(), ..self.failure });
        }
        let latency = start_time.elapsed();
        shared.hedge_policy.record_latency(latency);
        // The latency of a batch, or of a long wait for a position, says little about the worker.
        if let Some(worker) = self.first_worker.filter(|_| self.slot_indexes.len() == 1) {
            worker.latency.record_latency(latency.min(SILENCE_FACTOR * hedge_delay));
        }
        Ok(())
    }

    /// Returns whether the shard map has changed during the round, and asks for a refresh.
    fn has_newer_routes(&self) -> bool {
        let router = &self.read.client.shared.router;
        router.refresh_in_background(REPLY_TIMEOUT);
        router.get_cached_routes().is_some_and(|routes| !std::ptr::eq(&*routes, self.routes))
    }

    /// Handles the replies that have arrived. It is ready when the round is over.
    fn poll_attempts(&mut self, context: &Context<'_>) -> Poll<()> {
        let mut attempt_index = 0;
        while self.missing_count > 0 {
            if self.attempts.is_empty() {
                if self.untried_workers.is_empty() {
                    return Poll::Ready(());
                }
                self.start_attempt();
                attempt_index = 0;
            }
            let Some(attempt) = self.attempts.get(attempt_index) else { return Poll::Pending };
            match attempt.request.poll_reply(context) {
                Poll::Ready(reply) => self.handle_reply(attempt_index, reply),
                Poll::Pending => attempt_index += 1,
            }
        }
        // The older attempts lost to a hedge. Their requests become probes.
        for attempt in self.attempts.drain(..attempt_index) {
            attempt.worker.set_suspect(true);
            start_probe(self.read.client, attempt.worker, || attempt.request);
        }
        Poll::Ready(())
    }

    fn should_hedge(&self, is_overdue: bool) -> bool {
        let Some(Attempt { worker, request, .. }) = self.attempts.last() else { return false };
        let has_healthy_copy = self.untried_workers.iter().any(|worker| !worker.is_suspect());
        let is_unresponsive =
            (is_overdue || worker.is_suspect() && has_healthy_copy) && request.is_endpoint_silent();
        !self.untried_workers.is_empty()
            && (is_unresponsive || self.read.client.shared.hedge_policy.try_spend_budget())
    }

    /// Asks the best untried copy for the missing pages, and probes the suspect copies before it.
    fn start_attempt(&mut self) {
        let mut slot_indexes = self.slot_indexes.clone();
        slot_indexes.retain(|index| self.slots[usize::from(*index)].body.is_none());
        let rank = self.untried_workers.iter().position(|worker| !worker.is_suspect()).unwrap_or(0);
        for worker in &self.untried_workers[..rank] {
            start_probe(self.read.client, worker, || self.send_request(worker, &slot_indexes[..1]));
        }
        let worker = self.untried_workers.remove(rank);
        self.first_worker.get_or_insert(worker);
        let request = self.send_request(worker, &slot_indexes);
        let unanswered_count = slot_indexes.len();
        self.attempts.push(Attempt { worker, request, slot_indexes, unanswered_count });
    }

    fn send_request(&self, worker: &Worker, slot_indexes: &[u16]) -> PendingRequest {
        let page_ids: SmallVec<[_; 32]> = slot_indexes
            .iter()
            .map(|index| self.slots[usize::from(*index)].page_id.to_bytes())
            .collect();
        let message = GetPages {
            position: self.read.position,
            epoch: self.read.client.shared.log_service.knowledge.epoch.get_epoch(),
            // Half of the timeout leaves time for the refusal to arrive.
            wait_timeout: self.read.position_wait_timeout.unwrap_or(self.read.timeout / 2),
            page_ids: &page_ids,
        };
        worker.channel.send(|output, request_id| message.encode(output, request_id))
    }

    fn handle_reply(&mut self, attempt_index: usize, reply: Result<Frame, ClientError>) {
        let attempt = &mut self.attempts[attempt_index];
        let worker = attempt.worker;
        let item_index = reply.as_ref().ok().map(|frame| usize::from(frame.item_index));
        let slot_index = item_index.and_then(|index| attempt.slot_indexes.get(index).copied());
        attempt.unanswered_count -= 1;
        if attempt.unanswered_count == 0 || slot_index.is_none() {
            self.attempts.remove(attempt_index);
        }
        match (reply, slot_index) {
            (Ok(Frame { kind: FrameKind::Page, body, .. }), Some(slot_index))
                if matches!(body.len(), 0 | PAGE_SIZE) =>
            {
                if self.slots[usize::from(slot_index)].body.replace(body).is_none() {
                    self.missing_count -= 1;
                }
                if worker.is_suspect() {
                    worker.set_suspect(false);
                }
            }
            (Ok(frame), _) => self.handle_error(worker, parse_error(worker, &frame)),
            (Err(error), _) => self.handle_error(worker, error),
        }
    }

    #[cold]
    fn handle_error(&mut self, worker: &Worker, error: ClientError) {
        match error {
            ClientError::Service(ServiceError::NotYetReceived { .. })
                if self.read.position_wait_timeout.is_some() =>
            {
                self.attempts.clear();
                self.untried_workers.clear();
                self.failure = RoundFailure { error: Some(error), is_retryable: false };
                return;
            }
            ClientError::Service(ServiceError::WrongServer { shard_map_version })
                if shard_map_version > self.routes.version =>
            {
                self.read.client.shared.router.refresh_in_background(STALE_REFRESH_INTERVAL);
            }
            ClientError::Service(ServiceError::Unavailable { .. })
            | ClientError::Connection { .. } => worker.set_suspect(true),
            // Another node may have taken the address of a server that moved.
            ClientError::Handshake { .. } => {
                worker.set_suspect(true);
                self.failure.is_retryable = true;
                self.read.client.shared.router.refresh_in_background(REPLY_TIMEOUT);
            }
            _ => {}
        }
        self.failure.merge_error(error);
    }
}

/// Converts a reply that is not a valid page frame.
fn parse_error(worker: &Worker, frame: &Frame) -> ClientError {
    let result = match frame.kind {
        FrameKind::Error => frame.parse_json(),
        kind => Err(DecodeError(format!(
            "expected a page, but got a {kind:?} frame of {} bytes for item {}",
            frame.body.len(),
            frame.item_index
        ))),
    };
    result.map_or_else(|error| worker.channel.target.convert_error(error), ClientError::Service)
}
