//! The pages that refused transactions have reserved, so that the oldest one always commits.
//!
//! A reservation can only refuse a batch, so it is not replicated.

use std::collections::BTreeMap;
use std::time::Duration;

use surgepage_protocol::change_table::PageHash;
use surgepage_protocol::condition::Priority;

/// The limit on the pages of all reservations.
const MAX_RESERVED_PAGES: usize = 1 << 17;

struct Reservation {
    deadline: Duration,
    pages: Vec<PageHash>,
}

#[derive(Default)]
pub(super) struct Reservations {
    by_holder: BTreeMap<Priority, Reservation>,
    /// Each value is a key of `by_holder`.
    holders: BTreeMap<PageHash, Priority>,
    /// The sum of the lengths of each reservation's `pages`.
    page_count: usize,
}

impl Reservations {
    pub fn is_empty(&self) -> bool {
        self.holders.is_empty()
    }

    /// Returns whether a transaction with precedence over `priority` holds `page`.
    #[inline]
    pub fn is_blocked(&self, now: Duration, page: PageHash, priority: Priority) -> bool {
        (self.holders.get(&page))
            .is_some_and(|holder| *holder < priority && now < self.by_holder[holder].deadline)
    }

    /// Reserves all of `pages` or none, and returns which. `holder` must have no reservation.
    pub fn try_reserve(
        &mut self,
        now: Duration,
        duration: Duration,
        holder: Priority,
        pages: Vec<PageHash>,
    ) -> bool {
        if self.page_count + pages.len() > MAX_RESERVED_PAGES
            || pages.iter().any(|page| self.is_blocked(now, *page, holder))
        {
            return false;
        }
        self.holders.extend(pages.iter().map(|page| (*page, holder)));
        self.page_count += pages.len();
        self.by_holder.insert(holder, Reservation { deadline: now + duration, pages });
        true
    }

    pub fn release_pages(&mut self, holder: Priority) {
        let Some(Reservation { pages, .. }) = self.by_holder.remove(&holder) else { return };
        self.page_count -= pages.len();
        for page in pages {
            if self.holders.get(&page) == Some(&holder) {
                self.holders.remove(&page);
            }
        }
    }

    pub fn remove_expired_reservations(&mut self, now: Duration) {
        let expired = self.by_holder.iter().filter(|(_, reservation)| reservation.deadline <= now);
        for holder in Vec::from_iter(expired.map(|(holder, _)| *holder)) {
            self.release_pages(holder);
        }
    }
}
