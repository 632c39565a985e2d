//! The requests that wait for their positions, each until its deadline (P3).

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Included};
use std::time::Instant;

use surgepage_format::Position;

use super::clients::ClientId;
use super::request::Request;
use crate::lookahead::Lookahead;

/// Past these limits, a request is refused as if its wait had timed out.
pub(super) const MAX_WAITING_PAGES: usize = 32768;
pub(super) const MAX_WAITING_PAGES_PER_CLIENT: usize = 4096;

/// A client may always have this many, so that others cannot use up the whole limit.
const RESERVED_PAGES_PER_CLIENT: usize = 16;

#[derive(Default)]
pub(super) struct WaitingRequests {
    /// Both maps hold every request. The second part of a key is the request's sequence number.
    by_position: BTreeMap<(Position, u64), (ClientId, Request, Instant)>,
    by_deadline: BTreeMap<(Instant, u64), Position>,
    next_sequence: u64,
    page_count: usize,
    /// The lookahead may change the pages of every request up to this key.
    checked_key: (Position, u64),
}

impl WaitingRequests {
    /// Returns whether `request` may wait beside its client's `client_page_count` waiting pages.
    pub fn has_room(&self, client_page_count: usize, request: &Request) -> bool {
        let client_page_count = client_page_count + request.get_page_count();
        client_page_count <= RESERVED_PAGES_PER_CLIENT
            || (client_page_count <= MAX_WAITING_PAGES_PER_CLIENT
                && self.page_count + request.get_page_count() <= MAX_WAITING_PAGES)
    }

    pub fn insert_request(&mut self, client: ClientId, request: Request, deadline: Instant) {
        self.next_sequence += 1;
        self.page_count += request.get_page_count();
        self.by_deadline.insert((deadline, self.next_sequence), request.position);
        self.by_position
            .insert((request.position, self.next_sequence), (client, request, deadline));
    }

    pub fn find_request_after(&self, position: Position) -> Option<&Request> {
        self.by_position.range((position, u64::MAX)..).next().map(|(_, (_, request, _))| request)
    }

    pub fn get_next_deadline(&self) -> Option<Instant> {
        self.by_deadline.first_key_value().map(|((deadline, _), _)| *deadline)
    }

    /// Removes a request whose position is at most `received`, whose deadline has passed, or whose
    /// pages are unchanged since `received`. The last kind gets that as its store position.
    pub fn pop_due_request(
        &mut self,
        received: Position,
        lookahead: Option<&Lookahead>,
        now: Instant,
    ) -> Option<(ClientId, Request)> {
        let mut key = *self.by_position.first_key_value()?.0;
        if key.0 > received {
            if let Some(key) = self.find_unaffected_request(lookahead) {
                let (client, request) = self.remove_request(key)?;
                return Some((client, Request { store_position: received, ..request }));
            }
            let (&(deadline, sequence), &position) = self.by_deadline.first_key_value()?;
            key = (deadline <= now).then_some((position, sequence))?;
        }
        self.remove_request(key)
    }

    /// Examines each request once, when the lookahead has reached its position.
    fn find_unaffected_request(
        &mut self,
        lookahead: Option<&Lookahead>,
    ) -> Option<(Position, u64)> {
        let last_key = (lookahead.map_or(Position(0), |lookahead| lookahead.end), u64::MAX);
        self.checked_key = self.checked_key.min(last_key);
        let mut requests = self.by_position.range((Excluded(self.checked_key), Included(last_key)));
        let lookahead = lookahead?;
        let entry = requests.find(|(_, (_, request, _))| request.is_unaffected_by(lookahead));
        self.checked_key = entry.map_or(last_key, |(key, _)| *key);
        entry.map(|(key, _)| *key)
    }

    fn remove_request(&mut self, key: (Position, u64)) -> Option<(ClientId, Request)> {
        let (client, request, deadline) = self.by_position.remove(&key)?;
        self.by_deadline.remove(&(deadline, key.1));
        self.page_count -= request.get_page_count();
        Some((client, request))
    }
}
