//! The pages that refused transactions have reserved, so that the oldest one always commits.
//!
//! A reservation can only refuse a batch, so it is not replicated.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use surgepage_format::{PageId, Truncation};
use surgepage_protocol::condition::Priority;

use super::truncation_set::TruncationSet;

/// The limit on the pages and truncated ranges of all reservations. Only the oldest may exceed it.
const MAX_RESERVED_PAGES: usize = 1 << 17;

struct Reservation {
    deadline: Duration,
    pages: Vec<PageId>,
    truncations: TruncationSet,
}

impl Reservation {
    fn get_size(&self) -> usize {
        self.pages.len() + self.truncations.get_ranges().len()
    }
}

#[derive(Default)]
pub(super) struct Reservations {
    by_holder: BTreeMap<Priority, Reservation>,
    /// Each value is a key of `by_holder`.
    holders: BTreeMap<PageId, Priority>,
    /// The keys of `by_holder` whose reservations have truncations.
    truncating_holders: BTreeSet<Priority>,
    /// The sum of the sizes of the reservations.
    page_count: usize,
}

impl Reservations {
    pub fn is_empty(&self) -> bool {
        self.by_holder.is_empty()
    }

    fn has_precedence(&self, now: Duration, holder: Priority, priority: Priority) -> bool {
        holder < priority && now < self.by_holder[&holder].deadline
    }

    /// Iterates over the truncations that transactions with precedence over `priority` hold.
    fn iterate_truncations(
        &self,
        now: Duration,
        priority: Priority,
    ) -> impl Iterator<Item = &TruncationSet> {
        let reservations =
            self.truncating_holders.range(..priority).map(|key| &self.by_holder[key]);
        reservations.filter(move |held| now < held.deadline).map(|held| &held.truncations)
    }

    /// Returns whether a transaction with precedence over `priority` holds `page_id`.
    #[inline]
    pub fn is_blocked(&self, now: Duration, page_id: PageId, priority: Priority) -> bool {
        self.holders.get(&page_id).is_some_and(|holder| self.has_precedence(now, *holder, priority))
            || self.iterate_truncations(now, priority).any(|set| set.removes_page(page_id))
    }

    /// Returns a page that `truncation` removes, and that [`Self::is_blocked`].
    pub fn find_blocked_page(
        &self,
        now: Duration,
        truncation: &Truncation,
        priority: Priority,
    ) -> Option<PageId> {
        let first_page = PageId { file: truncation.first_file, block: truncation.block_count };
        let last_page = PageId { file: truncation.last_file, block: u32::MAX };
        let held_page = self.holders.range(first_page..=last_page).find(|(page_id, holder)| {
            truncation.removes_page(**page_id) && self.has_precedence(now, **holder, priority)
        });
        held_page.map(|(page_id, _)| *page_id).or_else(|| {
            self.iterate_truncations(now, priority).find_map(|set| set.find_common_page(truncation))
        })
    }

    /// Reserves all of `pages` and `truncations` or none, and returns which. Younger reservations
    /// make room. `holder` must have no reservation.
    pub fn try_reserve(
        &mut self,
        now: Duration,
        duration: Duration,
        holder: Priority,
        mut pages: Vec<PageId>,
        truncations: TruncationSet,
    ) -> bool {
        pages.sort_unstable();
        pages.dedup();
        if pages.iter().any(|page_id| self.is_blocked(now, *page_id, holder)) {
            return false;
        }
        pages.shrink_to_fit();
        let reservation = Reservation { deadline: now + duration, pages, truncations };
        let size = reservation.get_size();
        if self.page_count + size > MAX_RESERVED_PAGES {
            self.remove_expired_reservations(now);
            let older_size: usize =
                self.by_holder.range(..holder).map(|(_, older)| older.get_size()).sum();
            if older_size > 0 && older_size + size > MAX_RESERVED_PAGES {
                return false;
            }
            while self.page_count + size > MAX_RESERVED_PAGES
                && let Some((&youngest, _)) = self.by_holder.range(holder..).next_back()
            {
                self.release_pages(youngest);
            }
        }
        self.holders.extend(reservation.pages.iter().map(|page_id| (*page_id, holder)));
        if !reservation.truncations.get_ranges().is_empty() {
            self.truncating_holders.insert(holder);
        }
        self.page_count += size;
        self.by_holder.insert(holder, reservation);
        true
    }

    pub fn release_pages(&mut self, holder: Priority) {
        let Some(reservation) = self.by_holder.remove(&holder) else { return };
        self.page_count -= reservation.get_size();
        self.truncating_holders.remove(&holder);
        for page in reservation.pages {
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
