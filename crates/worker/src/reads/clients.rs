//! Each connection's queue of requests, its share of the reply memory, and the order of turns.
//!
//! Only active clients share the memory: those that have reads to serve, and room in their sockets.

#[cfg(test)]
mod tests;
mod turns;

use std::collections::VecDeque;
use std::task::Waker;

use arrayvec::ArrayVec;
use bytes::BytesMut;
use slotmap::SlotMap;
use surgepage_format::{FileId, PAGE_SIZE, PageId};
use surgepage_protocol::control::page_server::WorkerLoad;

use self::turns::{ClientClass, TurnQueue};
use super::request::Request;
use crate::host::ReplySink;

/// How many pages of one client are started before the next client's turn.
pub(super) const PAGES_PER_TURN: usize = 16;

/// The range of the pages that one client may have started or unsent.
const MIN_WINDOW_PAGES: usize = 2;
const MAX_WINDOW_PAGES: usize = 120;

/// A client may queue this many windows of pages before its socket is no longer read.
const QUEUED_WINDOWS: usize = 16;

/// A client is established after this many pages, which are more than its socket holds unread.
const ESTABLISHING_PAGES: usize = 256;

/// The backlogs of all new clients together keep this many reads at the disk.
const MAX_NEW_STARTED_PAGES: usize = MAX_WINDOW_PAGES;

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
    /// The pages that wait for their position or a chain, that are in `requests`, and that the store
    /// is reading.
    pub waiting_page_count: usize,
    pub queued_page_count: usize,
    pub started_page_count: usize,
    /// The metadata queries among `waiting_page_count`.
    pub waiting_query_count: usize,
    /// The id of the client's `watch_load` request, and the last reply to it.
    pub load_watch: Option<(u64, WorkerLoad)>,
    /// Whether that request has stated that the client reads absence markers itself.
    pub checks_absence_markers: bool,
    /// Whether it waits for a turn or has the turn. With no requests, it waits for the end of a round.
    is_scheduled: bool,
    class: ClientClass,
    served_page_count: usize,
    /// Its part of the totals of its class.
    counted_load: Load,
    /// Whether its socket was full at its last turn, and has not drained since.
    is_blocked: bool,
    turn_waker: Option<Waker>,
}

impl ClientState {
    /// Returns the page that must not exist for a reply about the absent pages of `file` to be right,
    /// unless the client reads it itself.
    pub fn find_unchecked_marker(&self, file: FileId, format_name: &str) -> Option<PageId> {
        file.find_absence_marker(format_name).filter(|_| !self.checks_absence_markers)
    }

    /// Returns how many pages a turn may take if the store answers them at once. Their replies are
    /// sent at its end and so need no window, unless the client may not be reading.
    pub fn get_turn_pages(&self, window_room: usize) -> usize {
        let is_whole_turn = window_room >= PAGES_PER_TURN || (window_room > 0 && self.is_reading());
        if is_whole_turn { PAGES_PER_TURN } else { window_room }
    }

    /// Returns whether the client is known to read its replies.
    fn is_reading(&self) -> bool {
        self.class == ClientClass::Established
            // Refusals may be queued, but no page.
            && self.sink.get_queued_bytes() < PAGE_SIZE
            && self.sink.get_send_window() == usize::MAX
    }

    fn wake_reader(&mut self) {
        if let Some(waker) = self.turn_waker.take() {
            waker.wake();
        }
    }
}

#[derive(Clone, Copy, Default)]
struct Load {
    active_count: usize,
    started_page_count: usize,
}

impl Load {
    fn replace_part(&mut self, old: Self, new: Self) {
        self.active_count = self.active_count - old.active_count + new.active_count;
        self.started_page_count =
            self.started_page_count - old.started_page_count + new.started_page_count;
    }
}

pub(crate) struct ClientTable {
    clients: SlotMap<ClientId, ClientState>,
    turns: TurnQueue,
    /// Indexed by class.
    loads: [Load; 2],
    reply_bytes: usize,
    /// The queue length of the client that has the turn, at its start.
    initial_queued_count: usize,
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
            loads: Default::default(),
            reply_bytes,
            initial_queued_count: 0,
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
            waiting_query_count: 0,
            load_watch: None,
            checks_absence_markers: false,
            is_scheduled: false,
            class: ClientClass::New,
            served_page_count: 0,
            counted_load: Load::default(),
            is_blocked: false,
            turn_waker: None,
        })
    }

    pub fn remove_client(&mut self, client: ClientId) {
        if let Some(state) = self.clients.remove(client) {
            self.loads[state.class as usize].replace_part(state.counted_load, Load::default());
        }
    }

    /// Returns how many pages a client may have started or unsent.
    fn get_window_pages(&self, class: ClientClass) -> usize {
        // New clients do not reduce the share of established ones.
        let active_count: usize =
            self.loads[..=class as usize].iter().map(|load| load.active_count).sum();
        (self.reply_bytes / PAGE_SIZE / active_count.max(1))
            .clamp(MIN_WINDOW_PAGES, MAX_WINDOW_PAGES)
    }

    fn get_max_queued_pages(&self, client: ClientId) -> usize {
        self.get_window_pages(self.clients[client].class) * QUEUED_WINDOWS
    }

    pub fn get_client(&self, client: ClientId) -> Option<&ClientState> {
        self.clients.get(client)
    }

    /// Returns how many established clients wait for the turn that follows an empty queue.
    pub fn count_waiting_clients(&self) -> usize {
        self.turns.count_first_turns(ClientClass::Established)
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
        (self.get_window_pages(ClientClass::New) + 1) * PAGE_SIZE
    }

    /// Returns whether the client's requests and replies are within their limits.
    pub fn can_accept_request(&self, client: ClientId) -> bool {
        let state = &self.clients[client];
        state.queued_page_count < self.get_max_queued_pages(client)
            && state.sink.get_queued_bytes() <= self.get_max_reply_bytes()
    }

    /// Returns whether one more request would fill the queue even if each had only one page.
    pub fn is_full_of_requests(&self, client: ClientId) -> bool {
        self.clients[client].requests.len() + 1 >= self.get_max_queued_pages(client)
    }

    pub fn has_short_queue(&self, client: ClientId) -> bool {
        self.clients[client].queued_page_count <= self.get_max_queued_pages(client) / 2
    }

    /// Returns whether the client has emptied its queue, and gets no turn before the current backlogs.
    pub fn is_waiting_for_round(&self, client: ClientId) -> bool {
        let state = &self.clients[client];
        state.is_scheduled && state.requests.is_empty()
    }

    /// Returns whether every accepted request has been answered and sent.
    pub fn is_drained(&self) -> bool {
        self.clients.values().all(|state| {
            state.waiting_page_count + state.queued_page_count + state.started_page_count == 0
                && state.sink.get_queued_bytes() == 0
        })
    }

    #[inline(always)]
    pub fn push_request(&mut self, client: ClientId, request: Request) {
        let state = &mut self.clients[client];
        state.queued_page_count += request.get_page_count();
        if state.requests.is_empty() && !state.is_scheduled && !state.is_blocked {
            state.is_scheduled = true;
            self.turns.push_first_turn(state.class, client);
        }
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
    #[inline(always)]
    pub fn schedule_client(&mut self, client: ClientId) {
        let Some(state) = self.clients.get_mut(client) else { return };
        if state.requests.is_empty() {
            // The next request then reuses the first slot, which is more likely in the CPU cache.
            state.requests.clear();
            state.requests.shrink_to(RETAINED_REQUESTS);
        } else if !state.is_scheduled && !state.is_blocked {
            state.is_scheduled = true;
            self.turns.push_backlog_turn(state.class, client);
        }
        self.update_activity(client);
    }

    #[inline(always)]
    fn update_activity(&mut self, client: ClientId) {
        let state = &mut self.clients[client];
        let is_active = !state.is_blocked && state.queued_page_count + state.started_page_count > 0;
        let load =
            Load { active_count: is_active.into(), started_page_count: state.started_page_count };
        self.loads[state.class as usize]
            .replace_part(std::mem::replace(&mut state.counted_load, load), load);
    }

    /// Fills `page_ids` with the pages that the waiting clients have queued, roughly in order.
    #[inline]
    pub fn list_next_pages<const N: usize>(&self, page_ids: &mut ArrayVec<PageId, N>) {
        for queue in self.turns.list_queues() {
            for state in queue.iter().filter_map(|client| self.clients.get(*client)) {
                for request in &state.requests {
                    for page_id in request.get_unstarted_pages() {
                        if page_ids.try_push(*page_id).is_err() {
                            return;
                        }
                    }
                }
            }
        }
    }

    /// The smallest windows of thousands of clients exceed the reply memory. So turns wait once
    /// started reads take twice that memory, and first turns once they take three times as much.
    fn pop_next_client(&mut self, total_started_count: usize) -> Option<ClientId> {
        let started_bytes = total_started_count * PAGE_SIZE;
        if started_bytes >= 3 * self.reply_bytes {
            return None;
        }
        let has_room = started_bytes < 2 * self.reply_bytes;
        let new_count = self.loads[ClientClass::New as usize].started_page_count;
        self.turns.pop_client([has_room, has_room && new_count < MAX_NEW_STARTED_PAGES])
    }

    /// Returns the next client, and how many pages it may start.
    #[inline(always)]
    pub fn start_turn(&mut self, total_started_count: usize) -> Option<(ClientId, usize)> {
        loop {
            let client = self.pop_next_client(total_started_count)?;
            let Some(state) = self.clients.get_mut(client) else { continue };
            if state.requests.is_empty() {
                state.is_scheduled = false;
                state.wake_reader();
                continue;
            }
            let send_window = state.sink.get_send_window();
            state.is_blocked = send_window == 0;
            self.initial_queued_count = state.queued_page_count;
            let class = state.class;
            let used_count = state.started_page_count + state.sink.get_queued_bytes() / PAGE_SIZE;
            let mut window_pages =
                self.get_window_pages(class).min(send_window.div_ceil(PAGE_SIZE));
            // While the disk keeps up, small windows would only split the replies into more sends.
            if window_pages < PAGES_PER_TURN
                && total_started_count * PAGE_SIZE < self.reply_bytes / 2
                && self.clients[client].is_reading()
            {
                window_pages = PAGES_PER_TURN;
            }
            return Some((client, window_pages.saturating_sub(used_count)));
        }
    }

    /// A client that had no room gets its next turn after a reply, or when its output drains.
    pub fn finish_turn(&mut self, client: ClientId, had_room: bool) {
        let state = &mut self.clients[client];
        state.is_scheduled = false;
        let page_count = self.initial_queued_count - state.queued_page_count;
        self.turns.record_turn(state.class, page_count);
        state.served_page_count += page_count;
        if state.class == ClientClass::New && state.served_page_count >= ESTABLISHING_PAGES {
            let load = std::mem::take(&mut state.counted_load);
            self.loads[state.class as usize].replace_part(load, Load::default());
            state.class = ClientClass::Established;
            state.sink.mark_as_established();
        }
        if had_room {
            state.wake_reader();
            if state.requests.is_empty()
                && state.class == ClientClass::Established
                && self.turns.are_first_turns_limited()
            {
                state.is_scheduled = true;
                self.turns.push_backlog_turn(state.class, client);
            }
            return self.schedule_client(client);
        }
        if state.is_blocked || state.sink.get_queued_bytes() > 0 {
            state.sink.request_drain_notification();
        }
        self.update_activity(client);
    }
}
