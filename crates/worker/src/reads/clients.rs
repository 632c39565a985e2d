//! Each connection's queue of requests, its share of the reply memory, and the order of turns.
//!
//! Only active clients share the memory: those that have reads to serve, and room in their sockets.

#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::task::Waker;

use bytes::BytesMut;
use slotmap::SlotMap;
use surgepage_format::{PAGE_SIZE, PageId};
use surgepage_protocol::control::page_server::WorkerLoad;

use super::request::Request;
use crate::host::ReplySink;

/// How many pages of one client are started before the next client's turn.
pub(super) const PAGES_PER_TURN: usize = 16;

/// The range of the pages that one client may have started or unsent.
const MIN_WINDOW_PAGES: usize = 2;
const MAX_WINDOW_PAGES: usize = 120;

/// A client may queue this many windows of pages before its socket is no longer read.
const QUEUED_WINDOWS: usize = 16;

/// How many first turns may precede a turn of a client with a backlog.
const MAX_CONSECUTIVE_FIRST_TURNS: usize = 64;

/// The capacity that an empty queue keeps.
const RETAINED_REQUESTS: usize = 4;

slotmap::new_key_type! {
    /// Identifies a connection. It is not reused.
    pub struct ClientId;
}

pub(crate) struct ClientState {
    pub sink: Box<dyn ReplySink>,
    /// The requests whose positions are received.
    pub requests: VecDeque<Request>,
    /// The pages that wait for their position, that are in `requests`, and that the store has.
    pub waiting_page_count: usize,
    pub queued_page_count: usize,
    pub started_page_count: usize,
    /// The id of the client's `watch_load` request, and the last reply to it.
    pub load_watch: Option<(u64, WorkerLoad)>,
    /// Whether it waits for a turn or has the turn.
    is_scheduled: bool,
    is_active: bool,
    /// Whether its socket was full at its last turn, and has not drained since.
    is_blocked: bool,
    turn_waker: Option<Waker>,
}

pub(crate) struct ClientTable {
    clients: SlotMap<ClientId, ClientState>,
    /// The clients that were inactive. They go first, so a lone read waits for no backlog.
    first_turns: VecDeque<ClientId>,
    turns: VecDeque<ClientId>,
    consecutive_first_turns: usize,
    active_count: usize,
    reply_bytes: usize,
    window_pages: usize,
    /// The latest replies, which are all for `buffered_client`. One buffer for every client stays
    /// in the CPU cache.
    buffered_replies: BytesMut,
    buffered_client: ClientId,
}

impl ClientTable {
    pub fn new(reply_bytes: usize) -> Self {
        let (clients, turns, buffered_replies, buffered_client) = Default::default();
        Self {
            clients,
            first_turns: VecDeque::new(),
            turns,
            consecutive_first_turns: 0,
            active_count: 0,
            reply_bytes,
            window_pages: MAX_WINDOW_PAGES,
            buffered_replies,
            buffered_client,
        }
    }

    pub fn add_client(&mut self, sink: Box<dyn ReplySink>) -> ClientId {
        self.clients.insert(ClientState {
            sink,
            requests: VecDeque::new(),
            waiting_page_count: 0,
            queued_page_count: 0,
            started_page_count: 0,
            load_watch: None,
            is_scheduled: false,
            is_active: false,
            is_blocked: false,
            turn_waker: None,
        })
    }

    pub fn remove_client(&mut self, client: ClientId) {
        if self.clients.remove(client).is_some_and(|state| state.is_active) {
            self.set_active_count(self.active_count - 1);
        }
    }

    fn set_active_count(&mut self, active_count: usize) {
        self.active_count = active_count;
        let fair_page_count = self.reply_bytes / PAGE_SIZE / active_count.max(1);
        self.window_pages = fair_page_count.clamp(MIN_WINDOW_PAGES, MAX_WINDOW_PAGES);
    }

    pub fn get_client(&self, client: ClientId) -> Option<&ClientState> {
        self.clients.get(client)
    }

    pub fn get_client_mut(&mut self, client: ClientId) -> Option<&mut ClientState> {
        self.clients.get_mut(client)
    }

    /// Returns the buffer for a reply to `client`, which [`Self::flush_replies`] sends.
    pub fn get_reply_buffer(&mut self, client: ClientId) -> &mut BytesMut {
        if client != self.buffered_client {
            self.flush_replies();
            self.buffered_client = client;
        }
        &mut self.buffered_replies
    }

    pub fn flush_replies(&mut self) {
        if !self.buffered_replies.is_empty()
            && let Some(state) = self.clients.get(self.buffered_client)
        {
            state.sink.send_frames(&self.buffered_replies);
        }
        self.buffered_replies.clear();
    }

    /// The limit leaves room for the frame headers of a full window.
    pub fn get_max_reply_bytes(&self) -> usize {
        (self.window_pages + 1) * PAGE_SIZE
    }

    /// Returns whether the client's requests and replies are within their limits.
    pub fn can_accept_request(&self, client: ClientId) -> bool {
        let state = &self.clients[client];
        state.queued_page_count < self.window_pages * QUEUED_WINDOWS
            && state.sink.get_queued_bytes() <= self.get_max_reply_bytes()
    }

    /// Returns whether one more request would fill the queue even if each had only one page.
    pub fn is_full_of_requests(&self, client: ClientId) -> bool {
        self.clients[client].requests.len() + 1 >= self.window_pages * QUEUED_WINDOWS
    }

    pub fn has_short_queue(&self, client: ClientId) -> bool {
        self.clients[client].queued_page_count <= self.window_pages * QUEUED_WINDOWS / 2
    }

    /// Returns whether every accepted request has been answered and sent.
    pub fn is_drained(&self) -> bool {
        self.clients.values().all(|state| {
            state.waiting_page_count + state.queued_page_count + state.started_page_count == 0
                && state.sink.get_queued_bytes() == 0
        })
    }

    pub fn push_request(&mut self, client: ClientId, request: Request) {
        let state = &mut self.clients[client];
        state.queued_page_count += request.get_page_count();
        state.requests.push_back(request);
        self.schedule_client(client);
    }

    /// Returns the memory of the client's queued requests.
    pub fn get_request_bytes(&self, client: ClientId) -> usize {
        let state = &self.clients[client];
        state.requests.capacity() * size_of::<Request>()
            + state.queued_page_count * size_of::<PageId>()
    }

    pub fn wake_after_turn(&mut self, client: ClientId, waker: Waker) {
        self.clients[client].turn_waker = Some(waker);
    }

    pub fn handle_drain(&mut self, client: ClientId) {
        if let Some(state) = self.clients.get_mut(client) {
            state.is_blocked = false;
            self.schedule_client(client);
        }
    }

    /// Updates the client's activity, and gives it a turn if it can use one.
    pub fn schedule_client(&mut self, client: ClientId) {
        let Some(state) = self.clients.get_mut(client) else { return };
        if state.requests.is_empty() {
            // The next request then reuses the first slot, which is more likely in the CPU cache.
            state.requests.clear();
            state.requests.shrink_to(RETAINED_REQUESTS);
        } else if !state.is_scheduled && !state.is_blocked {
            state.is_scheduled = true;
            if state.is_active { &mut self.turns } else { &mut self.first_turns }.push_back(client);
        }
        self.update_activity(client);
    }

    fn update_activity(&mut self, client: ClientId) {
        let state = &mut self.clients[client];
        let is_active = !state.is_blocked && state.queued_page_count + state.started_page_count > 0;
        if std::mem::replace(&mut state.is_active, is_active) != is_active {
            self.set_active_count(if is_active {
                self.active_count + 1
            } else {
                self.active_count - 1
            });
        }
    }

    /// Returns the pages of the waiting clients' next turns, roughly in order.
    pub fn list_next_pages(&self) -> impl Iterator<Item = PageId> {
        let clients = self.first_turns.iter().chain(&self.turns);
        clients.filter_map(|client| self.clients.get(*client)).flat_map(|state| {
            let page_ids = state.requests.iter().flat_map(Request::get_unstarted_pages);
            page_ids.copied().take(PAGES_PER_TURN)
        })
    }

    /// The smallest windows of thousands of clients exceed the reply memory. So turns wait once
    /// started reads take twice that memory, and first turns once they take three times as much.
    fn pop_next_client(&mut self, total_started_count: usize) -> Option<ClientId> {
        match total_started_count * PAGE_SIZE / self.reply_bytes {
            0..2 => {}
            2 => return self.first_turns.pop_front(),
            _ => return None,
        }
        if self.consecutive_first_turns < MAX_CONSECUTIVE_FIRST_TURNS
            && let Some(client) = self.first_turns.pop_front()
        {
            self.consecutive_first_turns += 1;
            return Some(client);
        }
        self.consecutive_first_turns = 0;
        self.turns.pop_front().or_else(|| self.first_turns.pop_front())
    }

    /// Returns the next client, and how many pages it may start.
    pub fn start_turn(&mut self, total_started_count: usize) -> Option<(ClientId, usize)> {
        loop {
            let client = self.pop_next_client(total_started_count)?;
            if let Some(state) = self.clients.get_mut(client) {
                let send_window = state.sink.get_send_window();
                state.is_blocked = send_window == 0;
                let window_pages = self.window_pages.min(send_window.div_ceil(PAGE_SIZE));
                let used_count =
                    state.started_page_count + state.sink.get_queued_bytes() / PAGE_SIZE;
                return Some((client, window_pages.saturating_sub(used_count)));
            }
        }
    }

    /// A client that had no room gets its next turn after a reply, or when its output drains.
    pub fn finish_turn(&mut self, client: ClientId, had_room: bool) {
        let state = &mut self.clients[client];
        state.is_scheduled = false;
        if had_room {
            if let Some(waker) = state.turn_waker.take() {
                waker.wake();
            }
            return self.schedule_client(client);
        }
        if state.is_blocked || state.sink.get_queued_bytes() > 0 {
            state.sink.request_drain_notification();
        }
        self.update_activity(client);
    }
}
