//! The order in which clients are served.
//!
//! Until its socket is full, a client that never reads looks like any other, and thousands of them
//! would take the whole worker. So the clients that have shown that they read form a class of their
//! own. Within a class, a client whose queue was empty goes before those with backlogs.

use std::collections::VecDeque;

use super::ClientId;

/// How many pages of first turns may precede a turn of the only client with a backlog.
pub(super) const MAX_CONSECUTIVE_FIRST_PAGES: usize = 64;

/// Several backlogs divide that number, down to this one. Otherwise, near the worker's capacity,
/// expensive lone reads would keep the clients that have had a burst from ever catching up.
pub(super) const MIN_CONSECUTIVE_FIRST_PAGES: usize = 8;

/// While both classes wait, established clients get this many pages for each page of new ones.
pub(super) const ESTABLISHED_WEIGHT: usize = 4;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum ClientClass {
    Established,
    New,
}

#[derive(Default)]
struct ClassTurns {
    first_turns: VecDeque<ClientId>,
    backlog_turns: VecDeque<ClientId>,
    /// The pages since the last turn of a backlog. A turn counts as at least one.
    consecutive_first_pages: usize,
}

impl ClassTurns {
    fn pop_client(&mut self, serves_backlogs: bool) -> Option<ClientId> {
        let max_first_pages = (MAX_CONSECUTIVE_FIRST_PAGES / self.backlog_turns.len().max(1))
            .max(MIN_CONSECUTIVE_FIRST_PAGES);
        if serves_backlogs
            && (self.first_turns.is_empty() || self.consecutive_first_pages >= max_first_pages)
            && let Some(client) = self.backlog_turns.pop_front()
        {
            self.consecutive_first_pages = 0;
            return Some(client);
        }
        self.first_turns.pop_front().inspect(|_| self.consecutive_first_pages += 1)
    }
}

#[derive(Default)]
pub(super) struct TurnQueue {
    classes: [ClassTurns; 2],
    /// The pages that established clients may start before the next turn of a new one.
    established_credit: usize,
}

impl TurnQueue {
    pub fn push_first_turn(&mut self, class: ClientClass, client: ClientId) {
        self.classes[class as usize].first_turns.push_back(client);
    }

    pub fn push_backlog_turn(&mut self, class: ClientClass, client: ClientId) {
        self.classes[class as usize].backlog_turns.push_back(client);
    }

    /// Removes the next client. `serves_backlogs` is indexed by class.
    pub fn pop_client(&mut self, serves_backlogs: [bool; 2]) -> Option<ClientId> {
        let order = match self.established_credit {
            0 => [ClientClass::New, ClientClass::Established],
            _ => [ClientClass::Established, ClientClass::New],
        };
        let mut indexes = order.into_iter().map(|class| class as usize);
        indexes.find_map(|index| self.classes[index].pop_client(serves_backlogs[index]))
    }

    pub fn record_turn(&mut self, class: ClientClass, page_count: usize) {
        let first_pages = &mut self.classes[class as usize].consecutive_first_pages;
        if *first_pages > 0 {
            *first_pages += page_count.saturating_sub(1);
        }
        self.established_credit = match class {
            ClientClass::Established => self.established_credit.saturating_sub(page_count),
            ClientClass::New => ESTABLISHED_WEIGHT * page_count.max(1),
        };
    }

    pub fn count_first_turns(&self, class: ClientClass) -> usize {
        self.classes[class as usize].first_turns.len()
    }

    /// Lists the waiting clients, roughly in order.
    pub fn list_clients(&self) -> impl Iterator<Item = ClientId> {
        self.classes
            .iter()
            .flat_map(|turns| turns.first_turns.iter().chain(&turns.backlog_turns))
            .copied()
    }
}
