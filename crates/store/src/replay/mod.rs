//! Starts replay: for long chains, for reads that wait, and oldest first. A page has at most one
//! replay task.

mod queue;
mod task;
mod urgent_queue;

use std::time::Duration;

use surgepage_format::Position;
use surgepage_protocol::shard::ShardId;

use self::queue::DEFAULT_CHAIN_LIMIT;
pub(crate) use self::queue::ReplayQueue;
pub(crate) use self::task::ReplayTask;
pub(crate) use self::urgent_queue::Urgency;
use crate::catalog::{ChainLength, Ordinal};
use crate::io::IoPriority;
use crate::reconstruction::TaskId;
use crate::{ShardState, Store};

/// The most running tasks for each [`ReplayCause`], so that no cause can starve another.
const MAX_TASK_COUNT: usize = 32;

/// Oldest-first replay starts its next batch once no more than this many of its tasks run.
const BATCH_START_TASK_COUNT: usize = 12;

/// Urgent replay starts no task while this many can run, which bounds its gathered records.
const MAX_RUNNABLE_URGENT_TASKS: usize = 8;

/// Non-urgent replay starts no task while this many bytes wait to be written.
const MAX_UNFINISHED_WRITE_BYTES: usize = 1 << 20;

/// A read shares the page's replay instead of doing its own from this share of the chain limit.
const SHARED_REPLAY_PERCENT: u64 = 200;

/// Why a task started.
#[derive(Clone, Copy)]
pub(crate) enum ReplayCause {
    /// The page's chain is above the limit, or a read waits for it.
    LongChain,
    /// The page's records are leaving memory. The task runs as maintenance.
    Spill,
    /// The page has the oldest pending record.
    Age,
}

impl Store {
    /// Sets the nominal replay cost from which a chain is urgent. It is also the distance between
    /// intermediate images. With `None`, only a read makes a chain urgent.
    pub fn set_chain_limit(&mut self, max_cost: Option<Duration>) {
        self.replay.chain_limit = max_cost.map(|cost| ChainLength {
            cost_nanos: cost.as_nanos().clamp(1, u32::MAX.into()) as u64,
            ..DEFAULT_CHAIN_LIMIT
        });
    }

    /// Does one step on a chain above the limit. Returns whether there was work.
    pub fn run_urgent_step(&mut self) -> bool {
        if !self.can_ingest() {
            return false;
        }
        if self.run_awaited_step() {
            return true;
        }
        while self.replay.task_counts[ReplayCause::LongChain as usize] < MAX_TASK_COUNT
            && self.replay.urgent_tasks.len() < MAX_RUNNABLE_URGENT_TASKS
            && let Some(ordinal) = self.replay.urgent_pages.pop_page(&self.catalog.pages)
        {
            let can_start = self.is_shard_ready(ordinal);
            let page = self.catalog.pages.activate_page(ordinal);
            if can_start && !page.pending.is_empty() {
                self.start_urgent_replay(ordinal);
                break;
            }
            page.urgency = 0;
        }
        self.continue_first_task(|replay| &mut replay.urgent_tasks)
    }

    /// Returns whether a chain above the limit waits for replay or is being replayed.
    pub fn has_urgent_work(&self) -> bool {
        !self.replay.urgent_pages.is_empty()
            || self.replay.tasks.keys().any(|ordinal| {
                self.catalog.pages.get_active(*ordinal).is_some_and(|page| page.urgency > 0)
            })
    }

    /// Does one step of oldest-first replay, which starts only on pages that have a pending record
    /// at or before `max_position`. Returns whether there was work that needs no more disk I/O first.
    ///
    /// A task that has started holds the applied position back until further steps finish it.
    pub fn run_oldest_step(&mut self, max_position: Position) -> bool {
        // Unless the newest task waits for the disk, tasks finish while they are in the CPU cache.
        let newest_task = self.replay.newest_task.and_then(|task_id| self.tasks.get(task_id));
        if newest_task.is_none_or(|task| !task.is_waiting_for_disk)
            && self.continue_first_task(|replay| &mut replay.oldest_tasks)
        {
            return true;
        }
        // Tasks start in batches, because submitting one disk read costs as much as several.
        self.replay.is_starting_batch = (self.replay.is_starting_batch
            || self.replay.task_counts[ReplayCause::Age as usize] <= BATCH_START_TASK_COUNT)
            && self.start_oldest_task(max_position);
        self.replay.is_starting_batch || self.continue_first_task(|replay| &mut replay.oldest_tasks)
    }

    /// Returns whether the first page left the oldest-first queue.
    fn start_oldest_task(&mut self, max_position: Position) -> bool {
        let oldest_page = self.replay.peek_oldest_page(&self.catalog.pages);
        let Some((_, ordinal)) = oldest_page.filter(|(position, _)| *position <= max_position)
        else {
            return false;
        };
        if self.replay.prefetched_count == 0 {
            self.replay.prefetched_count = self.prefetch_oldest_pages(max_position);
        }
        if !self.is_shard_ready(ordinal) {
            self.replay.block_oldest_page();
        } else if self.can_start_replay(ReplayCause::Age)
            && !self.replay.tasks.contains_key(&ordinal)
        {
            let task_id = self.start_replay(ordinal, ReplayCause::Age);
            self.tasks[task_id].state.is_prefetched = true;
            self.replay.newest_task = Some(task_id);
            self.continue_replay(task_id);
        } else {
            return false;
        }
        true
    }

    /// Returns the position up to which every record is in a version. The next commit makes it the
    /// applied position.
    pub fn get_replayed_position(&mut self) -> Position {
        let table = &self.catalog.pages;
        let queued_position = self.replay.get_oldest_queued_position(table);
        let running_positions = self
            .replay
            .tasks
            .keys()
            .filter_map(|ordinal| Some(table.get_active(*ordinal)?.pending.oldest));
        let oldest_pending = running_positions.chain(queued_position).min();
        oldest_pending.map_or(self.received, |position| Position(position.0 - 1))
    }

    pub(crate) fn can_start_replay(&self, cause: ReplayCause) -> bool {
        self.replay.task_counts[cause as usize] < MAX_TASK_COUNT
            && self.io.unfinished_write_bytes < MAX_UNFINISHED_WRITE_BYTES
    }

    pub(crate) fn is_shard_ready(&self, ordinal: Ordinal) -> bool {
        let shard =
            ShardId::for_page(self.catalog.pages.get_page_id(ordinal), self.config.shard_count);
        matches!(
            self.get_shard_state(shard),
            ShardState::Ready { .. } | ShardState::Backfilling { .. }
        )
    }

    pub(crate) fn is_behind_long_chain(&self, ordinal: Ordinal, position: Position) -> bool {
        let limit = self.replay.chain_limit.unwrap_or(DEFAULT_CHAIN_LIMIT);
        self.catalog.pages.get_active(ordinal).is_some_and(|page| {
            position >= page.pending.oldest
                && page.pending.length.reaches_percent(limit, SHARED_REPLAY_PERCENT)
        })
    }

    /// Makes the read `read_id` runnable once replay has shortened the chain before `position`.
    pub(crate) fn wait_for_replay(
        &mut self,
        ordinal: Ordinal,
        read_id: TaskId,
        position: Position,
    ) {
        let task_id = self.start_urgent_replay(ordinal);
        let waiting_reads = &mut self.get_replay_task(task_id).waiting_reads;
        waiting_reads.push((position, read_id));
        if waiting_reads.len() == 1 {
            self.replay.awaited_tasks.push_back(task_id);
        }
    }

    /// Does one step of a replay that a read waits for. Returns whether there was one.
    pub(crate) fn run_awaited_step(&mut self) -> bool {
        self.can_ingest() && self.continue_first_task(|replay| &mut replay.awaited_tasks)
    }

    /// Starts an urgent task for the page, or makes its running task urgent.
    fn start_urgent_replay(&mut self, ordinal: Ordinal) -> TaskId {
        // A background read may be queued behind every unfinished write.
        if let Some(task) = self.replay.tasks.get(&ordinal).map(|task_id| &self.tasks[*task_id])
            && task.is_waiting_for_disk
            && task.get_io_priority() == IoPriority::Background
        {
            self.cancel_replay(ordinal);
        }
        let task_id = self
            .replay
            .tasks
            .get(&ordinal)
            .copied()
            .unwrap_or_else(|| self.start_replay(ordinal, ReplayCause::LongChain));
        let page = self.catalog.pages.activate_page(ordinal);
        page.urgency = page.urgency.max(1);
        if !std::mem::replace(&mut self.get_replay_task(task_id).is_urgent, true) {
            self.replay.urgent_tasks.push_back(task_id);
            self.record_urgent_replay(ordinal);
        }
        task_id
    }
}
