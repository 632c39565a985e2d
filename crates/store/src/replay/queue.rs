//! Which page replay takes next: urgent pages, whose chains are above the limit, and otherwise
//! the page with the oldest pending record.

use std::collections::VecDeque;

use hashbrown::HashMap;
use surgepage_format::{PageId, Position};
use surgepage_protocol::shard::STRIPE_PAGES;

use super::urgent_queue::{UrgentQueue, compute_urgency};
use crate::catalog::{ActivePage, ChainLength, Ordinal, PageTable};
use crate::reconstruction::TaskId;

/// The count limit bounds the cache misses of walking a chain, whatever its records cost to apply.
pub(crate) const DEFAULT_CHAIN_LIMIT: ChainLength =
    ChainLength { record_count: 256, cost_nanos: 200_000 };

/// Every pending record is covered by a running task or by an entry of `oldest_pages` or
/// `blocked_pages` that is no newer than the record.
pub(crate) struct ReplayQueue {
    pub chain_limit: Option<ChainLength>,
    /// The sum over all pages.
    pub pending_cost_nanos: u64,
    /// In position order. An entry is stale unless it equals its page's `queued_position`.
    oldest_pages: VecDeque<(Position, Ordinal)>,
    /// How many leading entries of `oldest_pages` have been prefetched.
    pub prefetched_count: usize,
    /// The entries that left the front of `oldest_pages` while their shards were loading.
    blocked_pages: Vec<(Position, Ordinal)>,
    pub urgent_pages: UrgentQueue,
    pub tasks: HashMap<Ordinal, TaskId>,
    /// How many of `tasks` have each [`crate::replay::ReplayCause`].
    pub task_counts: [usize; 3],
    /// The tasks that may be able to continue. Entries may be stale or repeated.
    pub awaited_tasks: VecDeque<TaskId>,
    pub urgent_tasks: VecDeque<TaskId>,
    pub spill_tasks: VecDeque<TaskId>,
    pub oldest_tasks: VecDeque<TaskId>,
    /// The last task that oldest-first replay started.
    pub newest_task: Option<TaskId>,
    /// Whether the last attempt to start an oldest-first task succeeded.
    pub is_starting_batch: bool,
    /// The page and the record count of recently started urgent tasks.
    pub urgent_history: Vec<(PageId, u64)>,
}

impl ReplayQueue {
    pub fn new(table: &mut PageTable) -> Self {
        let mut queue = Self {
            chain_limit: Some(DEFAULT_CHAIN_LIMIT),
            pending_cost_nanos: 0,
            oldest_pages: VecDeque::new(),
            prefetched_count: 0,
            blocked_pages: Vec::new(),
            urgent_pages: UrgentQueue::default(),
            tasks: HashMap::new(),
            task_counts: [0; 3],
            awaited_tasks: VecDeque::new(),
            urgent_tasks: VecDeque::new(),
            spill_tasks: VecDeque::new(),
            oldest_tasks: VecDeque::new(),
            newest_task: None,
            is_starting_batch: false,
            urgent_history: Vec::new(),
        };
        for ordinal in 0..table.get_stripe_count() * STRIPE_PAGES {
            if let Some(page) =
                table.get_active_mut(ordinal).filter(|page| !page.pending.is_empty())
            {
                queue.pending_cost_nanos += page.pending.length.cost_nanos;
                queue.enqueue_page(ordinal, page, page.pending.oldest);
            }
        }
        queue.oldest_pages.make_contiguous().sort_unstable();
        queue
    }

    pub fn get_memory_bytes(&self) -> usize {
        (self.oldest_pages.capacity() + self.blocked_pages.capacity())
            * size_of::<(Position, Ordinal)>()
    }

    /// Accounts for a pending record of `page` at `position`.
    #[inline]
    pub fn enqueue_page(&mut self, ordinal: Ordinal, page: &mut ActivePage, position: Position) {
        if page.queued_position == Position(0) {
            page.queued_position = position;
            self.oldest_pages.push_back((position, ordinal));
        }
        self.check_chain_length(ordinal, page);
    }

    #[inline]
    pub fn check_chain_length(&mut self, ordinal: Ordinal, page: &mut ActivePage) {
        if let Some(limit) = self.chain_limit {
            let urgency = compute_urgency(page.pending.length, limit);
            self.urgent_pages.raise_urgency(ordinal, page, urgency);
        }
    }

    pub fn make_urgent(&mut self, ordinal: Ordinal, page: &mut ActivePage) {
        self.urgent_pages.raise_urgency(ordinal, page, 1);
    }

    /// Queues `page` again after its task was cancelled.
    pub fn requeue_page(&mut self, ordinal: Ordinal, page: &mut ActivePage) {
        self.unblock_pages();
        page.queued_position = page.pending.oldest;
        let index =
            self.oldest_pages.partition_point(|(position, _)| *position < page.queued_position);
        self.oldest_pages.insert(index, (page.queued_position, ordinal));
    }

    /// Returns the first entry that is not stale.
    pub fn peek_oldest_page(&mut self, table: &PageTable) -> Option<(Position, Ordinal)> {
        let is_stale = |(position, ordinal): &mut (Position, Ordinal)| {
            table.get_active(*ordinal).is_none_or(|page| page.queued_position != *position)
        };
        while self.oldest_pages.pop_front_if(is_stale).is_some() {
            self.prefetched_count = self.prefetched_count.saturating_sub(1);
        }
        self.oldest_pages.front().copied()
    }

    /// Returns the queued pages up to `max_position`, including stale entries.
    pub fn list_oldest_pages(&self, max_position: Position) -> impl Iterator<Item = Ordinal> {
        self.oldest_pages
            .iter()
            .take_while(move |entry| entry.0 <= max_position)
            .map(|entry| entry.1)
    }

    /// Returns a position that no pending record without a task precedes.
    pub fn get_oldest_queued_position(&mut self, table: &PageTable) -> Option<Position> {
        self.blocked_pages
            .first()
            .copied()
            .or(self.peek_oldest_page(table))
            .map(|(position, _)| position)
    }

    pub fn block_oldest_page(&mut self) {
        self.blocked_pages.extend(self.oldest_pages.pop_front());
    }

    pub fn unblock_pages(&mut self) {
        for entry in self.blocked_pages.drain(..).rev() {
            self.oldest_pages.push_front(entry);
        }
    }
}
