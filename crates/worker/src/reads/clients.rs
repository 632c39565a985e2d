//! Each connection's queue of requests, its share of the reply memory, and the order of turns.

use std::collections::VecDeque;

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
    /// Whether it is in `turns` or has the turn.
    is_scheduled: bool,
}

pub(crate) struct ClientTable {
    clients: SlotMap<ClientId, ClientState>,
    turns: VecDeque<ClientId>,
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
            turns,
            reply_bytes,
            window_pages: MAX_WINDOW_PAGES,
            buffered_replies,
            buffered_client,
        }
    }

    pub fn add_client(&mut self, sink: Box<dyn ReplySink>) -> ClientId {
        let client = self.clients.insert(ClientState {
            sink,
            requests: VecDeque::new(),
            waiting_page_count: 0,
            queued_page_count: 0,
            started_page_count: 0,
            load_watch: None,
            is_scheduled: false,
        });
        self.update_window();
        client
    }

    pub fn remove_client(&mut self, client: ClientId) {
        self.clients.remove(client);
        self.update_window();
    }

    fn update_window(&mut self) {
        let fair_page_count = self.reply_bytes / PAGE_SIZE / self.clients.len().max(1);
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

    /// Gives the client a turn, if it has requests.
    pub fn schedule_client(&mut self, client: ClientId) {
        if let Some(state) = self.clients.get_mut(client)
            && !state.is_scheduled
            && !state.requests.is_empty()
        {
            state.is_scheduled = true;
            self.turns.push_back(client);
        }
    }

    /// Returns the pages of the waiting clients' next turns, in order.
    pub fn list_next_pages(&self) -> impl Iterator<Item = PageId> {
        self.turns.iter().filter_map(|client| self.clients.get(*client)).flat_map(|state| {
            let page_ids = state.requests.iter().flat_map(Request::get_unstarted_pages);
            page_ids.copied().take(PAGES_PER_TURN)
        })
    }

    /// Returns the next client, and how many pages it may start.
    pub fn start_turn(&mut self) -> Option<(ClientId, usize)> {
        loop {
            let client = self.turns.pop_front()?;
            if let Some(state) = self.clients.get(client) {
                let used_count =
                    state.started_page_count + state.sink.get_queued_bytes() / PAGE_SIZE;
                return Some((client, self.window_pages.saturating_sub(used_count)));
            }
        }
    }

    /// A client that had no room gets its next turn after a reply, or when its output drains.
    pub fn finish_turn(&mut self, client: ClientId, had_room: bool) {
        let state = &mut self.clients[client];
        state.is_scheduled = false;
        if had_room {
            self.schedule_client(client);
        } else if state.sink.get_queued_bytes() > 0 {
            state.sink.request_drain_notification();
        }
    }
}
