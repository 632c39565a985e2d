//! The pages that wait for urgent replay, longest chain first to within a factor of two.
//!
//! When urgent replay cannot keep up, this order spreads the shortfall over many short chains. In
//! arrival order it would fall on the most written pages, which are usually the most read.

use std::collections::VecDeque;

use crate::catalog::{ActivePage, ChainLength, Ordinal, PageTable};

/// 0 for a page that is not urgent, and n for a chain of at least 2^(n - 1) times the limit.
pub(crate) type Urgency = u8;

const MAX_URGENCY: Urgency = 8;

pub(crate) fn compute_urgency(length: ChainLength, limit: ChainLength) -> Urgency {
    (0..MAX_URGENCY).take_while(|shift| length.reaches_percent(limit, 100 << shift)).count()
        as Urgency
}

/// Invariant: an urgent page has a replay task, or an entry at its urgency.
#[derive(Default)]
pub(crate) struct UrgentQueue {
    /// One queue for each urgency from 1. An entry is stale unless its page has that urgency.
    levels: [VecDeque<Ordinal>; MAX_URGENCY as usize],
}

impl UrgentQueue {
    pub fn is_empty(&self) -> bool {
        self.levels.iter().all(VecDeque::is_empty)
    }

    #[inline]
    pub fn raise_urgency(&mut self, ordinal: Ordinal, page: &mut ActivePage, urgency: Urgency) {
        if urgency > page.urgency {
            page.urgency = urgency;
            self.levels[usize::from(urgency) - 1].push_back(ordinal);
        }
    }

    /// Removes the most urgent page.
    pub fn pop_page(&mut self, table: &PageTable) -> Option<Ordinal> {
        self.levels.iter_mut().enumerate().rev().find_map(|(index, level)| {
            std::iter::from_fn(|| level.pop_front()).find(|page| is_at_level(table, *page, index))
        })
    }

    /// Returns the pages of the `max_count` most urgent entries from `min_urgency` up.
    pub fn list_pages(
        &self,
        table: &PageTable,
        min_urgency: Urgency,
        max_count: usize,
    ) -> impl Iterator<Item = Ordinal> {
        let levels = self.levels.iter().enumerate().skip(usize::from(min_urgency) - 1).rev();
        levels
            .flat_map(|(index, level)| level.iter().map(move |ordinal| (index, *ordinal)))
            .take(max_count)
            .filter_map(|(index, ordinal)| is_at_level(table, ordinal, index).then_some(ordinal))
    }
}

fn is_at_level(table: &PageTable, ordinal: Ordinal, level_index: usize) -> bool {
    table.get_active(ordinal).is_some_and(|page| usize::from(page.urgency) == level_index + 1)
}
