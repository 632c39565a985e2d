//! The order in which clients are served.
//!
//! Until its socket is full, a client that never reads looks like any other, and thousands of them
//! would take the whole worker. So the clients that have shown that they read form a class of their
//! own. Within a class, a client whose queue was empty goes before those with backlogs.
//!
//! Such first turns are the most expensive for each page. Once they exceed their share of the
//! worker, a client must wait for a round of the backlogs before its next one, as in FQ-CoDel. See
//! `journal/design/store/batching-under-load.md`.

use std::collections::VecDeque;

use super::ClientId;

/// How many pages of first turns may precede a turn of the only client with a backlog.
pub(super) const MAX_CONSECUTIVE_FIRST_PAGES: usize = 64;

/// Several backlogs divide that number, down to this one. Otherwise, near the worker's capacity,
/// expensive lone reads would keep the clients that have had a burst from ever catching up.
pub(super) const MIN_CONSECUTIVE_FIRST_PAGES: usize = 8;

/// While both classes wait, established clients get this many pages for each page of new ones.
pub(super) const ESTABLISHED_WEIGHT: usize = 4;

/// A turn's receive and send cost about as much as this many pages.
pub(super) const TURN_COST_PAGES: usize = 3;

/// First turns keep their priority while backlogs get this many times their cost. A third of a
/// worker covers the rated load in lone reads.
pub(super) const BACKLOG_WEIGHT: usize = 2;

/// The weighted cost that first turns may be ahead of backlogs, which is a burst of 32 lone reads.
const MAX_BURST_COST: usize = 32 * (TURN_COST_PAGES + 1) * BACKLOG_WEIGHT;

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
    /// The weighted cost of first turns less that of backlogs, at most twice [`MAX_BURST_COST`].
    excess_first_cost: usize,
    /// Whether the last client came from `first_turns`.
    is_first_turn: bool,
}

impl ClassTurns {
    fn pop_client(&mut self, serves_backlogs: bool) -> Option<ClientId> {
        let max_first_pages = (MAX_CONSECUTIVE_FIRST_PAGES / self.backlog_turns.len().max(1))
            .max(MIN_CONSECUTIVE_FIRST_PAGES);
        if !serves_backlogs {
            // The disk is the limit, so larger batches would gain nothing.
            self.excess_first_cost = 0;
        }
        self.is_first_turn = !serves_backlogs
            || self.backlog_turns.is_empty()
            || (!self.first_turns.is_empty() && self.consecutive_first_pages < max_first_pages);
        if self.is_first_turn { &mut self.first_turns } else { &mut self.backlog_turns }.pop_front()
    }

    fn record_turn(&mut self, page_count: usize) {
        let cost = TURN_COST_PAGES + page_count;
        if self.is_first_turn {
            self.consecutive_first_pages += page_count.max(1);
            self.excess_first_cost =
                (self.excess_first_cost + BACKLOG_WEIGHT * cost).min(2 * MAX_BURST_COST);
        } else {
            self.consecutive_first_pages = 0;
            self.excess_first_cost = self.excess_first_cost.saturating_sub(cost);
        }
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
        self.classes[class as usize].record_turn(page_count);
        self.established_credit = match class {
            ClientClass::Established => self.established_credit.saturating_sub(page_count),
            ClientClass::New => ESTABLISHED_WEIGHT * page_count.max(1),
        };
    }

    /// Returns whether an established client that has just emptied its queue must wait for a round.
    pub fn are_first_turns_limited(&self) -> bool {
        let turns = &self.classes[ClientClass::Established as usize];
        turns.excess_first_cost > MAX_BURST_COST && !turns.backlog_turns.is_empty()
    }

    pub fn count_first_turns(&self, class: ClientClass) -> usize {
        self.classes[class as usize].first_turns.len()
    }

    /// Returns the queues of waiting clients, roughly in order.
    #[inline]
    pub fn list_queues(&self) -> [&VecDeque<ClientId>; 4] {
        let [established, new] = &self.classes;
        [&established.first_turns, &established.backlog_turns, &new.first_turns, &new.backlog_turns]
    }
}
