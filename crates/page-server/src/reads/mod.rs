//! The page requests of one worker, from their arrival to their replies.
//!
//! A request waits for its position, then in its client's queue. Clients take turns, so a deep
//! pipeline delays only its owner, and a read that waits for a position or the disk blocks no
//! other read. Every accepted page gets exactly one reply, unless its connection closes.

mod clients;
mod replies;
#[cfg(test)]
mod tests;
mod waiting;

use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, Instant};

use smallvec::SmallVec;
use surgepage_format::{PageId, Position, RecordFormat};
use surgepage_protocol::ServiceError;
use surgepage_protocol::control::page_server::WorkerLoad;
use surgepage_protocol::control::statistics::ReadStatistics;
use surgepage_protocol::frame::{WHOLE_REQUEST, encode_error};
use surgepage_protocol::message::GetPages;
use surgepage_store::{ReadKind, ReadRequest, Store};
use surgepage_transport::FrameSender;
use tokio::sync::Notify;

pub(crate) use self::clients::ClientId;
use self::clients::ClientTable;
pub(crate) use self::replies::convert_read_error;
use self::replies::{PageRead, ReadTimes};
use self::waiting::WaitingRequests;
use crate::worker::{AssignedShards, StoreIo};

/// A client whose oldest ready request has waited this long gets its new requests refused.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(100);

/// The same for a client whose queue is full of single reads. More of them would wait in the socket,
/// where their age is unknown, and be served after their timeouts.
const MAX_FULL_QUEUE_DELAY: Duration = Duration::from_millis(10);

/// The queue length at which a request whose position arrives is refused.
const MAX_RELEASED_REQUESTS: usize = 1024;

/// How many pages of one client are started before the next client's turn.
const PAGES_PER_TURN: usize = 16;

/// About as many single reads as one call of [`ReadQueue::serve_requests`] serves.
const MAX_PREFETCHED_PAGES: usize = 16;

/// A request whose pages have not all been started.
pub(crate) struct PageRequest {
    request_id: u64,
    position: Position,
    page_ids: SmallVec<[PageId; 1]>,
    started_count: u16,
    kind: ReadKind,
    arrival_time: Instant,
    /// When the position was received.
    ready_time: Instant,
}

impl PageRequest {
    pub fn new(request_id: u64, message: &GetPages, kind: ReadKind, now: Instant) -> Self {
        Self {
            request_id,
            position: message.position,
            page_ids: message.page_ids.iter().map(PageId::from_bytes).collect(),
            started_count: 0,
            kind,
            arrival_time: now,
            ready_time: now,
        }
    }

    fn get_unstarted_pages(&self) -> &[PageId] {
        &self.page_ids[usize::from(self.started_count)..]
    }
}

/// Totals since the worker started.
#[derive(Clone, Copy, Default)]
pub(crate) struct ReadCounters {
    pub pages_served: u64,
    pub requests_refused: u64,
    pub statistics: ReadStatistics,
}

pub(crate) struct ReadQueue {
    format: Arc<dyn RecordFormat>,
    clients: ClientTable,
    waiting: WaitingRequests,
    /// The clients' reads that the store has yet to answer, by token.
    started_reads: slab::Slab<PageRead>,
    /// How many of the next pages to start have been prefetched.
    prefetched_count: usize,
    scrub_read_count: usize,
    /// The cluster's horizon. A rebuilt copy's own history can start later.
    horizon: Position,
    load: WorkerLoad,
    counters: ReadCounters,
}

impl ReadQueue {
    pub fn new(format: Arc<dyn RecordFormat>, reply_bytes: usize) -> Self {
        Self {
            format,
            clients: ClientTable::new(reply_bytes),
            waiting: WaitingRequests::default(),
            started_reads: slab::Slab::new(),
            prefetched_count: 0,
            scrub_read_count: 0,
            horizon: Position(0),
            load: WorkerLoad::default(),
            counters: ReadCounters::default(),
        }
    }

    /// Registers a connection. After `output_is_full` is notified, the connection must call
    /// [`Self::schedule_client`] once `sender` has drained.
    pub fn add_client(&mut self, sender: FrameSender, output_is_full: Rc<Notify>) -> ClientId {
        self.clients.add_client(sender, output_is_full)
    }

    pub fn remove_client(&mut self, client: ClientId) {
        self.clients.remove_client(client);
    }

    pub fn schedule_client(&mut self, client: ClientId) {
        self.clients.schedule_client(client);
    }

    /// Returns whether the client's requests and replies are within their limits.
    pub fn can_accept_request(&self, client: ClientId) -> bool {
        self.clients.can_accept_request(client)
    }

    /// Returns whether the client's queue is at most half full.
    pub fn has_short_queue(&self, client: ClientId) -> bool {
        self.clients.has_short_queue(client)
    }

    /// Returns how many bytes of replies each client may have unsent.
    pub fn get_max_reply_bytes(&self) -> usize {
        self.clients.get_max_reply_bytes()
    }

    /// Returns the worker's load, and reports its changes to the client as replies to `request_id`.
    pub fn watch_load(&mut self, client: ClientId, request_id: u64) -> WorkerLoad {
        if let Some(state) = self.clients.get_client_mut(client) {
            state.load_watch = Some((request_id, self.load));
        }
        self.load
    }

    pub fn set_load(&mut self, load: WorkerLoad) {
        self.load = load;
    }

    pub fn advance_horizon(&mut self, horizon: Position) {
        self.horizon = self.horizon.max(horizon);
    }

    pub fn get_horizon(&self) -> Position {
        self.horizon
    }

    pub fn get_counters(&self) -> ReadCounters {
        self.counters
    }

    /// Returns whether every accepted request has been answered and sent.
    pub fn is_drained(&self) -> bool {
        self.clients.is_drained()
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

    /// Queues a request whose position is received.
    pub fn push_ready_request(
        &mut self,
        client: ClientId,
        request: PageRequest,
    ) -> Result<(), ServiceError> {
        let max_delay = if self.clients.is_full_of_requests(client) {
            MAX_FULL_QUEUE_DELAY
        } else {
            MAX_QUEUE_DELAY
        };
        if request.kind == ReadKind::Client
            && self.get_queue_delay(client, request.ready_time) > Some(max_delay)
        {
            return Err(ServiceError::unavailable(format_args!(
                "the worker is overloaded: queued reads have waited over {max_delay:?}"
            )));
        }
        self.clients.push_request(client, request);
        Ok(())
    }

    /// Holds a request until its position is received or `deadline` passes.
    pub fn push_waiting_request(
        &mut self,
        client: ClientId,
        request: PageRequest,
        received: Position,
        deadline: Instant,
    ) -> Result<(), ServiceError> {
        let state = self.clients.get_client_mut(client).expect("the connection is open");
        if deadline <= request.arrival_time || !self.waiting.has_room(state.waiting_page_count) {
            return Err(ServiceError::NotYetReceived { requested: request.position, received });
        }
        state.waiting_page_count += request.page_ids.len();
        self.waiting.insert_request(client, request, deadline);
        Ok(())
    }

    /// Queues the waiting requests up to `received`, and refuses those that have timed out.
    pub fn release_waiting_requests(&mut self, received: Position, now: Instant) {
        while let Some((client, mut request)) = self.waiting.pop_due_request(received, now) {
            let Some(state) = self.clients.get_client_mut(client) else { continue };
            state.waiting_page_count -= request.page_ids.len();
            let error = if request.position > received {
                ServiceError::NotYetReceived { requested: request.position, received }
            } else if state.requests.len() >= MAX_RELEASED_REQUESTS {
                ServiceError::unavailable(
                    "the worker is overloaded: the connection's queue is full",
                )
            } else {
                request.ready_time = now;
                self.clients.push_request(client, request);
                continue;
            };
            self.refuse_request(client, request.request_id, &error);
        }
    }

    #[cold]
    pub fn refuse_request(&mut self, client: ClientId, request_id: u64, error: &ServiceError) {
        self.counters.requests_refused += 1;
        if let Some(state) = self.clients.get_client(client) {
            state.sender.send(|output| encode_error(output, request_id, WHOLE_REQUEST, error));
        }
    }

    /// Starts and continues reads until `deadline`. Returns whether there were any.
    pub fn serve_requests(
        &mut self,
        store: &mut Store,
        io: &mut StoreIo,
        shards: &AssignedShards,
        deadline: Instant,
    ) -> bool {
        let mut has_served = false;
        loop {
            let now = Instant::now();
            if has_served && now >= deadline {
                return true;
            }
            // Started reads go first, but a long chain does not hold up new ones.
            let mut has_continued = false;
            for _ in 0..PAGES_PER_TURN {
                let mut has_finished = false;
                has_continued |= store.run_read_step(|reply| {
                    has_finished = true;
                    self.send_reply(reply, shards, now)
                });
                if !has_finished {
                    break;
                }
            }
            self.clients.flush_replies();
            self.prefetch_next_pages(store);
            if !self.serve_next_client(store, shards, now) && !has_continued {
                return has_served;
            }
            io.exchange_requests(store);
            has_served = true;
        }
    }

    /// Prefetches the next batch of pages once the previous one has started. A lone page gains nothing.
    fn prefetch_next_pages(&mut self, store: &Store) {
        if self.prefetched_count == 0 {
            let page_ids: SmallVec<[PageId; MAX_PREFETCHED_PAGES]> =
                self.clients.list_next_pages().take(MAX_PREFETCHED_PAGES).collect();
            self.prefetched_count = page_ids.len();
            if page_ids.len() > 1 {
                store.prefetch_reads(page_ids);
            }
        }
    }

    fn serve_next_client(
        &mut self,
        store: &mut Store,
        shards: &AssignedShards,
        now: Instant,
    ) -> bool {
        let Some((client, max_page_count)) = self.clients.start_turn() else { return false };
        for _ in 0..max_page_count.min(PAGES_PER_TURN) {
            let state = self.clients.get_client_mut(client).expect("the client has the turn");
            let Some(request) = state.requests.front_mut() else { break };
            let PageRequest { request_id, position, kind, started_count: item_index, .. } =
                *request;
            let page_id = request.page_ids[usize::from(item_index)];
            let times =
                ReadTimes { arrival: request.arrival_time, ready: request.ready_time, start: now };
            request.started_count += 1;
            if usize::from(request.started_count) == request.page_ids.len() {
                state.requests.pop_front();
            }
            self.prefetched_count = self.prefetched_count.saturating_sub(1);
            state.queued_page_count -= 1;
            state.started_page_count += 1;
            let token =
                self.started_reads.insert(PageRead { client, request_id, item_index, times })
                    as u64;
            store.start_read(ReadRequest { token, page_id, position, kind }, |reply| {
                self.send_reply(reply, shards, now)
            });
        }
        self.clients.flush_replies();
        self.clients.finish_turn(client, max_page_count > 0);
        true
    }

    pub fn get_scrub_read_count(&self) -> usize {
        self.scrub_read_count
    }

    /// Starts a read whose only purpose is to verify the page's stored data.
    pub fn start_scrub_read(&mut self, store: &mut Store, page_id: PageId) {
        let position = store.get_positions().received;
        self.scrub_read_count += 1;
        let request = ReadRequest { token: 0, page_id, position, kind: ReadKind::Scrub };
        store.start_read(request, |_| self.scrub_read_count -= 1);
    }
}
