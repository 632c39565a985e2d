//! The pages with pending records, in the two orders in which replay takes them.
//!
//! Urgent pages, whose chains are above the limit, go longest chain first to within a factor of
//! two. When urgent replay cannot keep up, that spreads the shortfall over many short chains. In
//! arrival order it would fall on the most written pages, which are usually the most read.
//!
//! Invariant: every pending record is covered by a replay task, or by an entry of an age queue
//! that is no newer than the record, unless its page is suspended.

use std::collections::VecDeque;

use surgepage_format::Position;

use crate::StorePolicy;
use crate::catalog::{ActivePage, Catalog, Ordinal, PageTable, QueueState, Urgency};
use crate::position_queue::PositionQueue;
use crate::record::DEFAULT_CHAIN_LIMIT_NANOS;
use crate::suspended_pages::SuspendedPages;

const MAX_URGENCY: Urgency = 8;

/// No urgent queue has this level, and no record raises it.
const SUSPENDED_URGENCY: Urgency = MAX_URGENCY + 1;

pub(crate) struct Backlog {
    chain_limit_nanos: Option<u32>,
    pub queued_pages: PositionQueue,
    /// An entry of these two is stale unless its page is [`QueueState::Blocked`].
    blocked_pages: PositionQueue,
    retried_pages: PositionQueue,
    /// Whether a shard has stopped loading since `blocked_pages` was last retried.
    pub needs_retry: bool,
    /// See [`StorePolicy::prioritizes_deferred_records`].
    has_retry_priority: bool,
    /// Whether the last page that oldest-first replay took was a blocked one.
    was_last_page_retried: bool,
    /// One queue for each urgency from 1. An entry is stale unless its page has that urgency.
    urgent_pages: [VecDeque<Ordinal>; MAX_URGENCY as usize],
    /// The pages without an image whose buffers have grown large, with their newest position then.
    pub filling_pages: VecDeque<(Position, Ordinal)>,
    pub suspended_pages: SuspendedPages,
}

impl Backlog {
    pub fn new() -> Self {
        Self {
            chain_limit_nanos: Some(DEFAULT_CHAIN_LIMIT_NANOS),
            queued_pages: PositionQueue::default(),
            blocked_pages: PositionQueue::default(),
            retried_pages: PositionQueue::default(),
            needs_retry: false,
            has_retry_priority: false,
            was_last_page_retried: false,
            urgent_pages: Default::default(),
            filling_pages: VecDeque::new(),
            suspended_pages: SuspendedPages::default(),
        }
    }

    pub fn apply_policy(&mut self, policy: &StorePolicy) {
        self.chain_limit_nanos =
            policy.chain_limit.map(|cost| cost.as_nanos().clamp(1, 1 << 30) as u32);
        self.has_retry_priority = policy.prioritizes_deferred_records;
    }

    /// Returns the cost of the records between two versions.
    #[inline]
    pub fn get_version_spacing_nanos(&self) -> u32 {
        self.chain_limit_nanos.unwrap_or(DEFAULT_CHAIN_LIMIT_NANOS)
    }

    pub fn get_memory_bytes(&self) -> usize {
        let queues = [&self.queued_pages, &self.blocked_pages, &self.retried_pages];
        queues.into_iter().map(PositionQueue::get_memory_bytes).sum::<usize>()
            + self.suspended_pages.get_memory_bytes()
    }

    /// Returns whether pages that fell due while their shard was loading may still wait.
    pub fn has_blocked_pages(&self) -> bool {
        !(self.blocked_pages.is_empty() && self.retried_pages.is_empty())
    }

    /// Returns the oldest entry of the pages that are not blocked.
    #[inline]
    pub fn peek_oldest_entry(&self, table: &PageTable) -> Option<(Position, Ordinal)> {
        self.queued_pages.peek_entry().into_iter().chain(table.packed_pages.peek_entry()).min()
    }

    /// Like [`PositionQueue::sample_entries`], for all the pages that are not blocked.
    pub fn sample_entries(
        &self,
        table: &PageTable,
        sample_count: usize,
    ) -> Vec<(Position, Ordinal, u64)> {
        let mut samples = self.queued_pages.sample_entries(sample_count);
        if table.packed_pages.peek_entry().is_none() {
            return samples;
        }
        let mut previous_rank = 0;
        samples
            .iter_mut()
            .for_each(|(.., rank)| *rank -= std::mem::replace(&mut previous_rank, *rank));
        samples.extend(table.packed_pages.list_samples());
        samples.sort();
        let (page_count, mut rank) = (samples.iter().map(|sample| sample.2).sum::<u64>(), 0);
        let get_quantile = |rank| rank * sample_count as u64 / page_count;
        samples.retain_mut(|(.., count)| {
            let previous_quantile = get_quantile(rank);
            rank += *count;
            *count = rank;
            get_quantile(rank) > previous_quantile
        });
        samples
    }

    /// Accounts for a pending record of `page` at `position`.
    #[inline]
    pub fn enqueue_page(&mut self, page: &mut ActivePage, position: Position) {
        if page.queue_state == QueueState::Unqueued {
            page.queue_state = QueueState::Queued;
            page.queue_handle = self.queued_pages.push_entry(position, page.ordinal);
        }
        self.update_urgency(page);
    }

    /// Removes the page's entry, because a task or a version covers all its records.
    #[inline]
    pub fn dequeue_page(&mut self, page: &mut ActivePage) {
        match std::mem::take(&mut page.queue_state) {
            QueueState::Queued => self.queued_pages.remove_entry(page.queue_handle),
            QueueState::Suspended => page.urgency = 0,
            _ => {}
        }
    }

    /// Takes the page out of every queue, until [`Self::dequeue_page`].
    pub fn suspend_page(&mut self, page: &mut ActivePage) {
        self.dequeue_page(page);
        (page.queue_state, page.urgency) = (QueueState::Suspended, SUSPENDED_URGENCY);
    }

    /// Removes the oldest page if it has a record at or before `max_position`, or else a blocked one
    /// to retry. The caller must start its task or call [`Self::block_page`]. Returns `Some(None)`
    /// after a stale entry.
    pub fn pop_oldest_page(
        &mut self,
        catalog: &mut Catalog,
        max_position: Position,
    ) -> Option<Option<(Position, Ordinal)>> {
        if self.retried_pages.is_empty() && std::mem::take(&mut self.needs_retry) {
            std::mem::swap(&mut self.retried_pages, &mut self.blocked_pages);
        }
        let is_retry_due = self.has_retry_priority
            && !self.was_last_page_retried
            && !self.retried_pages.is_empty();
        let oldest = if is_retry_due {
            (None, QueueState::Blocked)
        } else if self.peek_oldest_entry(&catalog.table) == self.queued_pages.peek_entry() {
            (self.queued_pages.pop_entry(max_position), QueueState::Queued)
        } else if catalog.table.packed_pages.is_first_entry_obsolete() {
            return catalog.table.packed_pages.pop_entry(Position::MAX).map(|_| None);
        } else {
            (catalog.table.packed_pages.pop_entry(max_position), QueueState::Unpacked)
        };
        let (entry, state) = match oldest {
            (Some(entry), state) => (entry, state),
            (None, _) => (self.retried_pages.pop_entry(Position::MAX)?, QueueState::Blocked),
        };
        self.was_last_page_retried = state == QueueState::Blocked;
        catalog.unpack_page(entry.1);
        let page = catalog.table.get_active_mut(entry.1).filter(|page| page.queue_state == state);
        Some(page.map(|page| {
            page.queue_state = QueueState::Unqueued;
            entry
        }))
    }

    pub fn block_page(&mut self, page: &mut ActivePage, position: Position) {
        page.queue_state = QueueState::Blocked;
        self.blocked_pages.push_entry(position, page.ordinal);
    }

    #[inline]
    pub fn update_urgency(&mut self, page: &mut ActivePage) {
        let Some(limit) = self.chain_limit_nanos.map(u64::from) else { return };
        if page.pending_cost_nanos >= limit << page.urgency && page.urgency < MAX_URGENCY {
            page.urgency =
                MAX_URGENCY.min((page.pending_cost_nanos / limit).ilog2() as Urgency + 1);
            self.urgent_pages[usize::from(page.urgency) - 1].push_back(page.ordinal);
        }
    }

    pub fn has_urgent_pages(&self) -> bool {
        self.urgent_pages.iter().any(|level| !level.is_empty())
    }

    pub fn pop_urgent_page(&mut self, table: &PageTable) -> Option<Ordinal> {
        self.urgent_pages.iter_mut().enumerate().rev().find_map(|(index, level)| {
            std::iter::from_fn(|| level.pop_front()).find(|page| is_at_level(table, *page, index))
        })
    }

    /// Returns the pages of the `max_count` most urgent entries from `min_urgency` up.
    pub fn list_urgent_pages(
        &self,
        table: &PageTable,
        min_urgency: Urgency,
        max_count: usize,
    ) -> impl Iterator<Item = Ordinal> {
        let levels = self.urgent_pages.iter().enumerate().skip(usize::from(min_urgency) - 1).rev();
        levels
            .flat_map(|(index, level)| level.iter().map(move |ordinal| (index, *ordinal)))
            .take(max_count)
            .filter_map(|(index, ordinal)| is_at_level(table, ordinal, index).then_some(ordinal))
    }
}

fn is_at_level(table: &PageTable, ordinal: Ordinal, level_index: usize) -> bool {
    table.get_active(ordinal).is_some_and(|page| usize::from(page.urgency) == level_index + 1)
}
