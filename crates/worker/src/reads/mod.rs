//! The requests of one worker's clients, from their arrival to their replies.
//!
//! A request waits for its position, then in its client's queue. Clients take turns, so a deep
//! pipeline delays only its owner, and a read that waits for a position or the disk blocks no
//! other read. Every accepted page gets exactly one reply, unless its connection closes.

mod activity;
mod clients;
#[cfg(test)]
mod continuation_tests;
mod internal;
mod metadata;
mod replies;
mod request;
#[cfg(test)]
mod tests;
mod waiting;

use std::sync::Arc;
use std::time::{Duration, Instant};

use arrayvec::ArrayVec;
use surgepage_format::{Position, RecordFormat};
use surgepage_protocol::ServiceError;
use surgepage_protocol::control::page_server::{WatchLoad, WorkerLoad};
use surgepage_protocol::control::{ControlCall, ControlRequest};
use surgepage_protocol::frame::{Frame, FrameKind, WHOLE_REQUEST, encode_error};
use surgepage_protocol::message::GetPages;
use surgepage_protocol::planted_bug::PlantedBug;
use surgepage_store::{ReadKind, ReadRequest, Store};

use self::activity::ClientActivity;
pub use self::clients::ClientId;
use self::clients::{ClientTable, PAGES_PER_TURN};
use self::internal::INTERNAL_TOKEN;
pub(crate) use self::internal::InternalReads;
pub(crate) use self::metadata::list_pages;
use self::metadata::send_query_reply;
pub(crate) use self::replies::SHARD_NOT_LOADED_REASON;
use self::replies::{PageRead, ReadCounters, ReadTimes, ReplyContext, ReplyEncoder};
use self::request::{Request, Target};
use self::waiting::WaitingRequests;
use crate::lookahead::Lookahead;
use crate::state::SharedState;

/// A client whose oldest ready request has waited this long gets its new requests refused.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(100);

/// The same for a client whose queue is full of single reads. More of them would wait in the socket,
/// where their age is unknown, and be served after their timeouts.
const MAX_FULL_QUEUE_DELAY: Duration = Duration::from_millis(10);

/// The queue length at which a request whose position arrives is refused.
const MAX_RELEASED_REQUESTS: usize = 1024;

/// About as many single reads as one quantum serves.
const MAX_PREFETCHED_PAGES: usize = 16;

/// How long each read that a turn leaves unanswered may delay the next turn, and all of them together.
/// Otherwise turns start reads faster than they finish, until the windows allow two pages for a send.
const CONTINUATION_TIME_PER_READ: Duration = Duration::from_micros(60);
const MAX_CONTINUATION_TIME: Duration = Duration::from_millis(1);

pub(crate) struct ReadQueue {
    pub clients: ClientTable,
    pub internal: InternalReads,
    pub activity: ClientActivity,
    waiting: WaitingRequests,
    encoder: ReplyEncoder,
    /// How many of the next pages to start have been prefetched.
    prefetched_count: usize,
    /// Until then, no turn starts while a started read can continue.
    continuation_end: Instant,
}

impl ReadQueue {
    pub fn new(format: Arc<dyn RecordFormat>, reply_bytes: usize, now: Instant) -> Self {
        Self {
            clients: ClientTable::new(reply_bytes),
            internal: InternalReads::default(),
            activity: ClientActivity::new(now),
            waiting: WaitingRequests::default(),
            encoder: ReplyEncoder::new(format),
            prefetched_count: 0,
            continuation_end: now,
        }
    }

    pub fn set_load(&mut self, load: WorkerLoad) {
        self.encoder.load = load;
    }

    pub fn get_counters(&self) -> &ReadCounters {
        &self.encoder.counters
    }

    /// Returns when the next wait for a position times out.
    pub fn get_next_deadline(&self) -> Option<Instant> {
        self.waiting.get_next_deadline()
    }

    /// Returns the arrival time of the request that waits for the lowest position after `position`.
    pub fn find_wait_start(&self, position: Position) -> Option<Instant> {
        self.waiting.find_request_after(position).map(|request| request.arrival_time)
    }

    /// Returns how long the client's oldest ready request has waited, if there is one.
    pub fn get_queue_delay(&self, client: ClientId, now: Instant) -> Option<Duration> {
        Some(now - self.clients.get_client(client)?.requests.front()?.ready_time)
    }

    /// Accepts the request in `frame`. Returns a control call whose method is not a worker's.
    pub fn accept_frame(
        &mut self,
        state: &SharedState,
        client: ClientId,
        frame: &Frame,
        now: Instant,
    ) -> Result<Option<Box<ControlCall>>, ServiceError> {
        let kind = match frame.kind {
            FrameKind::GetPages | FrameKind::GetPageVersions => {
                self.activity.record_read(now);
                ReadKind::Client
            }
            FrameKind::CopyPages => ReadKind::Background,
            FrameKind::CopyHistory => ReadKind::History,
            FrameKind::Control => return self.accept_control_call(state, client, frame, now),
            kind => {
                return Err(ServiceError::invalid(format!(
                    "a page server takes no {kind:?} frame"
                )));
            }
        };
        let message = GetPages::decode(&frame.body)?;
        let mut request = Request::for_pages(frame.request_id, &message, kind, now);
        request.needs_last_change = frame.kind == FrameKind::GetPageVersions;
        self.accept_request(state, client, request, message.wait_timeout).map(|()| None)
    }

    fn accept_control_call(
        &mut self,
        state: &SharedState,
        client: ClientId,
        frame: &Frame,
        now: Instant,
    ) -> Result<Option<Box<ControlCall>>, ServiceError> {
        let (call, request_id): (Box<ControlCall>, _) = (frame.parse_json()?, frame.request_id);
        if let Some(request) = Request::for_metadata(request_id, &call, now)? {
            self.accept_request(state, client, request, Duration::MAX)?;
        } else if call.method == WatchLoad::METHOD {
            let (WatchLoad { checks_absence_markers }, load) =
                (call.parse_params()?, self.encoder.load);
            let connection = self.clients.get_client_mut(client).expect("the connection is open");
            connection.load_watch = Some((request_id, load));
            connection.checks_absence_markers = checks_absence_markers;
            connection
                .sink
                .queue_frames(&mut |output| WatchLoad::encode_reply(output, request_id, &Ok(load)));
        } else {
            return Ok(Some(call));
        }
        Ok(None)
    }

    /// Queues `request`, or holds it until its position is received or `wait_timeout` has passed.
    #[inline]
    fn accept_request(
        &mut self,
        state: &SharedState,
        client: ClientId,
        request: Request,
        wait_timeout: Duration,
    ) -> Result<(), ServiceError> {
        if state.defers_to_archive() && request.is_from_client() {
            return Err(ServiceError::not_loaded(SHARD_NOT_LOADED_REASON));
        }
        state.check_readiness(request.arrival_time)?;
        state.check_epoch(request.epoch)?;
        let received = state.get_received_position();
        if request.position <= received || PlantedBug::ServeUnreceivedPosition.is_active() {
            return self.push_ready_request(client, request);
        }
        if find_usable_lookahead(state).is_some_and(|lookahead| request.is_unaffected_by(lookahead))
        {
            return self
                .push_ready_request(client, Request { store_position: received, ..request });
        }
        let wait_timeout = wait_timeout.min(state.config.position_wait_timeout);
        let connection = self.clients.get_client_mut(client).expect("the connection is open");
        if wait_timeout.is_zero() || !self.waiting.has_room(connection.waiting_page_count, &request)
        {
            return Err(ServiceError::NotYetReceived { requested: request.position, received });
        }
        connection.waiting_page_count += request.get_page_count();
        connection.waiting_query_count += usize::from(request.is_query());
        let deadline = request.arrival_time + wait_timeout;
        self.waiting.insert_request(client, request, deadline);
        Ok(())
    }

    /// Queues a request whose position is received.
    fn push_ready_request(
        &mut self,
        client: ClientId,
        request: Request,
    ) -> Result<(), ServiceError> {
        let max_delay = if self.clients.is_full_of_requests(client) {
            MAX_FULL_QUEUE_DELAY
        } else {
            MAX_QUEUE_DELAY
        };
        if matches!(request.target, Target::Pages { kind: ReadKind::Client, .. })
            && self.get_queue_delay(client, request.ready_time) > Some(max_delay)
        {
            return Err(ServiceError::overloaded(format_args!(
                "queued reads have waited over {max_delay:?}"
            )));
        }
        self.clients.push_request(client, request);
        Ok(())
    }

    /// Queues the waiting requests whose positions are received, and refuses those that have timed out.
    pub fn release_waiting_requests(&mut self, state: &SharedState, now: Instant) {
        let received = state.get_received_position();
        let lookahead = find_usable_lookahead(state);
        while let Some((client, mut request)) =
            self.waiting.pop_due_request(received, lookahead, now)
        {
            let Some(connection) = self.clients.get_client_mut(client) else { continue };
            connection.waiting_page_count -= request.get_page_count();
            connection.waiting_query_count -= usize::from(request.is_query());
            let error = if request.store_position > received {
                ServiceError::NotYetReceived { requested: request.position, received }
            } else if let Err(error) = state.check_epoch(request.epoch)
                && !PlantedBug::SkipEpochCheckAfterWait.is_active()
            {
                // The position came from an epoch that began during the wait.
                error
            } else if connection.requests.len() >= MAX_RELEASED_REQUESTS {
                ServiceError::overloaded("the connection's queue is full")
            } else {
                request.ready_time = now;
                self.clients.push_request(client, request);
                continue;
            };
            self.refuse_request(client, request.id, &error);
        }
    }

    #[cold]
    pub fn refuse_request(&mut self, client: ClientId, request_id: u64, error: &ServiceError) {
        self.encoder.counters.requests_refused += 1;
        self.encoder.counters.statistics.overload_refusals += u64::from(error.is_overload());
        if let Some(connection) = self.clients.get_client(client) {
            connection
                .sink
                .queue_frames(&mut |output| encode_error(output, request_id, WHOLE_REQUEST, error));
        }
    }

    /// Continues started reads, and gives one client its turn. Returns whether there was work.
    pub fn run_step(&mut self, state: &mut SharedState, now: Instant) -> bool {
        let context = ReplyContext {
            shards: &state.assignment.shards,
            horizon: state.log.horizon,
            format_name: &state.config.record_format,
            now,
        };
        // Started reads go first, but a long chain does not hold up new ones.
        let mut has_continued = false;
        for _ in 0..PAGES_PER_TURN {
            let mut has_finished = false;
            has_continued |= state.store.run_read_step(|reply| {
                has_finished = true;
                if reply.request.token == INTERNAL_TOKEN {
                    self.internal.handle_reply(reply, &mut state.outbox)
                } else {
                    self.encoder.send_reply(&mut self.clients, reply, &context)
                }
            });
            if !has_finished {
                break;
            }
        }
        self.clients.flush_replies();
        if now < self.continuation_end && state.store.has_runnable_reads() {
            return true;
        }
        self.prefetch_next_pages(&state.store);
        self.serve_next_client(state, now) || has_continued
    }

    /// Prefetches the next batch of pages once the previous one has started. A lone page gains nothing.
    fn prefetch_next_pages(&mut self, store: &Store) {
        if self.prefetched_count == 0 {
            let mut page_ids = ArrayVec::<_, MAX_PREFETCHED_PAGES>::new();
            self.clients.list_next_pages(&mut page_ids);
            self.prefetched_count = page_ids.len();
            if page_ids.len() > 1 {
                store.prefetch_reads(page_ids.iter().copied());
            }
        }
    }

    fn serve_next_client(&mut self, state: &mut SharedState, now: Instant) -> bool {
        let Some((client, max_page_count)) =
            self.clients.start_turn(self.encoder.count_loading_reads())
        else {
            return false;
        };
        let context = ReplyContext {
            shards: &state.assignment.shards,
            horizon: state.log.horizon,
            format_name: &state.config.record_format,
            now,
        };
        let connection = self.clients.get_client(client).expect("the client has the turn");
        let initial_loading_count = self.encoder.count_loading_reads();
        let max_started_count = connection.started_page_count + max_page_count;
        for _ in 0..connection.get_turn_pages(max_page_count) {
            let connection = self.clients.get_client_mut(client).expect("the client has the turn");
            if connection.started_page_count >= max_started_count {
                break;
            }
            let Some(request) = connection.requests.front_mut() else { break };
            connection.queued_page_count -= 1;
            let (page_id, item_index, kind) = match &mut request.target {
                Target::Pages { page_ids, started_count, kind } => {
                    let item_index = std::mem::replace(started_count, *started_count + 1);
                    (page_ids[usize::from(item_index)], item_index, *kind)
                }
                &mut Target::Metadata(query) => {
                    let request = connection.requests.pop_front().expect("it is the first");
                    send_query_reply(connection, state, &request, query);
                    break;
                }
            };
            let Request { id: request_id, position, store_position, needs_last_change, .. } =
                *request;
            let times =
                ReadTimes { arrival: request.arrival_time, ready: request.ready_time, start: now };
            if request.get_unstarted_pages().is_empty() {
                connection.requests.pop_front();
            }
            self.prefetched_count = self.prefetched_count.saturating_sub(1);
            connection.started_page_count += 1;
            let read = PageRead {
                client,
                request_id,
                item_index,
                position,
                needs_last_change,
                awaits_chain: false,
                times,
            };
            let token = self.encoder.started_reads.insert(read) as u64;
            let awaits_chain = state.store.start_read(
                ReadRequest { token, page_id, position: store_position, kind },
                |reply| self.encoder.send_reply(&mut self.clients, reply, &context),
            );
            if awaits_chain && kind == ReadKind::Client {
                self.encoder.record_chain_wait(&mut self.clients, token);
            }
        }
        self.clients.flush_replies();
        self.clients.finish_turn(client, max_page_count > 0);
        let unanswered_count = self.encoder.count_loading_reads() - initial_loading_count;
        if unanswered_count > 0 {
            let duration = CONTINUATION_TIME_PER_READ * unanswered_count as u32;
            self.continuation_end =
                (self.continuation_end.max(now) + duration).min(now + MAX_CONTINUATION_TIME);
        }
        true
    }
}

/// Returns `None` also if the received position is about to expire.
#[inline]
fn find_usable_lookahead(state: &SharedState) -> Option<&Lookahead> {
    state.log.get_lookahead().filter(|_| state.log.horizon <= state.get_received_position())
}
