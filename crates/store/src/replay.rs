//! Replay: turning a page's pending records into versions. A page has at most one replay task,
//! which covers the records that were pending when it started.

use std::collections::VecDeque;
use std::time::Duration;

use surgepage_format::Position;
use surgepage_protocol::shard::ShardId;

use crate::cache::Admission;
use crate::catalog::{ChainLength, Content, Ordinal, Pending, Stamp, Update, Version};
use crate::history::RecordGroup;
use crate::io::{AlignedBuffer, IoPriority};
use crate::reconstruction::{PageData, Preparation, Task, TaskId, TaskPurpose};
use crate::replay_queue::{DEFAULT_CHAIN_LIMIT, ReplayQueue};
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

pub(crate) struct ReplayTask {
    pub is_urgent: bool,
    cause: ReplayCause,
    /// The task's last record.
    head: Stamp,
    /// The task's records that are in no version yet, and those of them that are applied.
    remaining: ChainLength,
    applied: ChainLength,
    /// The oldest and newest record of each later piece of a long chain, newest piece first.
    deferred_pieces: Vec<(Stamp, Stamp)>,
    /// The reads that wait for a version past their position.
    waiting_reads: Vec<(Position, TaskId)>,
}

impl ReplayQueue {
    pub(crate) fn push_runnable_task(&mut self, task_id: TaskId, task: &ReplayTask) {
        match (task.is_urgent, task.cause) {
            _ if !task.waiting_reads.is_empty() => self.awaited_tasks.push_back(task_id),
            (true, _) => self.urgent_tasks.push_back(task_id),
            (false, ReplayCause::Spill) => self.spill_tasks.push_back(task_id),
            (false, _) => self.oldest_tasks.push_back(task_id),
        }
    }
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

    /// Creates the task of a page that has pending records. The caller continues or queues it.
    pub(crate) fn start_replay(&mut self, ordinal: Ordinal, cause: ReplayCause) -> TaskId {
        let page = self.catalog.pages.activate_page(ordinal);
        assert!(!page.pending.is_empty(), "page ordinal {ordinal} has nothing to replay");
        page.queued_position = Position(0);
        let (head, remaining) = (page.head, page.pending.length);
        let plan = page.plan_read(head.position).expect("the latest version precedes the head");
        let replay = ReplayTask {
            is_urgent: false,
            cause,
            head,
            remaining,
            applied: ChainLength::default(),
            deferred_pieces: Vec::new(),
            waiting_reads: Vec::new(),
        };
        let mut state = self.start_reconstruction(ordinal, plan, head.position, true);
        // The version's record group also needs the records that a cached state includes.
        state.floor = plan.base.stamp;
        let task_id = self.tasks.insert(Task {
            ordinal,
            purpose: TaskPurpose::Replay(replay),
            is_waiting_for_disk: false,
            state,
        });
        self.replay.tasks.insert(ordinal, task_id);
        self.replay.task_counts[cause as usize] += 1;
        task_id
    }

    /// Continues the first task of a queue that can run. Returns whether there was one.
    pub(crate) fn continue_first_task(
        &mut self,
        select_queue: fn(&mut ReplayQueue) -> &mut VecDeque<TaskId>,
    ) -> bool {
        while let Some(task_id) = select_queue(&mut self.replay).pop_front() {
            if self.tasks.get(task_id).is_some_and(|task| !task.is_waiting_for_disk) {
                self.continue_replay(task_id);
                return true;
            }
        }
        false
    }

    pub(crate) fn continue_replay(&mut self, task_id: TaskId) {
        match self.prepare_task(task_id) {
            Preparation::WaitingForDisk => return,
            Preparation::Unfinished => {}
            Preparation::Ready => self.apply_replay_step(task_id),
        }
        if let Some(Task { purpose: TaskPurpose::Replay(replay), .. }) = self.tasks.get(task_id) {
            self.replay.push_runnable_task(task_id, replay);
        }
    }

    /// Drops a replay's gathered records if they fill a piece. They are gathered again in turn.
    #[inline]
    pub(crate) fn defer_full_piece(&mut self, task_id: TaskId) {
        if let Task { ordinal, purpose: TaskPurpose::Replay(replay), state, .. } =
            &mut self.tasks[task_id]
            && let Some(piece) = state.records.discard_full_piece()
        {
            replay.deferred_pieces.push(piece);
            // Each piece ends with a version, and a cached state may be past the first one's end.
            let base = self.catalog.pages.activate_page(*ordinal).latest;
            (state.stamp, state.data) = (base.stamp, PageData::Unloaded(base.content));
        }
    }

    fn apply_replay_step(&mut self, task_id: TaskId) {
        let chain_limit = self.replay.chain_limit;
        let ReplayTask { applied, remaining, .. } = *self.get_replay_task(task_id);
        // No intermediate image is made just before the final one.
        let is_image_due = |step: ChainLength| {
            let applied = applied.add(step);
            chain_limit.is_some_and(|limit| {
                applied.reaches_percent(limit, 100)
                    && remaining.saturating_sub(applied).reaches_percent(limit, 50)
            })
        };
        let step = self.apply_records(task_id, is_image_due);
        self.counters.records_replayed += step.record_count;
        self.counters.replayed_cost_nanos += step.cost_nanos;
        self.get_replay_task(task_id).applied = applied.add(step);
        match self.tasks[task_id].state.records.peek_unapplied() {
            None => match self.get_replay_task(task_id).deferred_pieces.pop() {
                None => self.finish_replay(task_id),
                Some((oldest, newest)) => self.start_next_piece(task_id, oldest, newest),
            },
            Some(next_record) if is_image_due(step) => {
                self.add_intermediate_version(task_id, next_record.stamp.position)
            }
            Some(_) => {}
        }
    }

    fn start_next_piece(&mut self, task_id: TaskId, oldest: Stamp, newest: Stamp) {
        if self.get_replay_task(task_id).applied.record_count == 0 {
            // The chain ended at an installed image or a damaged record right before `oldest`.
            self.tasks[task_id].state.stamp.last_record = oldest.last_record - 1;
        }
        self.add_intermediate_version(task_id, oldest.position);
        let state = &mut self.tasks[task_id].state;
        state.records.clear();
        (state.next_record, state.floor) = (newest.last_record, state.stamp);
        self.io.recycle_buffer(std::mem::take(&mut state.window).buffer);
    }

    fn add_intermediate_version(&mut self, task_id: TaskId, next_position: Position) {
        let replay = self.get_replay_task(task_id);
        let applied = std::mem::take(&mut replay.applied);
        replay.remaining = replay.remaining.saturating_sub(applied);
        let ready_reads: Vec<_> = replay
            .waiting_reads
            .extract_if(.., |(position, _)| *position < next_position)
            .collect();
        self.runnable_reads.extend(ready_reads.into_iter().map(|(_, read_id)| read_id));
        let group = self.write_record_group(task_id);
        let Task { ordinal, state, .. } = &self.tasks[task_id];
        let data = match &state.data {
            PageData::Loaded(page) => PageData::Loaded(self.io.copy_to_buffer(page)),
            PageData::Unloaded(content) => PageData::Unloaded(*content),
        };
        self.add_replayed_version(*ordinal, (state.stamp, group), data, applied, next_position);
    }

    fn finish_replay(&mut self, task_id: TaskId) {
        let ReplayTask { is_urgent, head, remaining, .. } = *self.get_replay_task(task_id);
        let ordinal = self.tasks[task_id].ordinal;
        let group = self.write_record_group(task_id);
        self.detach_task(ordinal);
        let data = self
            .finish_task(task_id, if is_urgent { Admission::Always } else { Admission::OnReuse });
        let next_position = self.catalog.pages.activate_page(ordinal).queued_position;
        self.add_replayed_version(ordinal, (head, group), data, remaining, next_position);
        self.replay.check_chain_length(ordinal, self.catalog.pages.activate_page(ordinal));
    }

    fn add_replayed_version(
        &mut self,
        ordinal: Ordinal,
        (stamp, group): (Stamp, RecordGroup),
        data: PageData,
        replayed: ChainLength,
        next_position: Position,
    ) {
        let content = match data {
            PageData::Loaded(image) => self.write_image(image),
            PageData::Unloaded(content) => content,
        };
        self.rebase_reads(ordinal, stamp.position);
        if content == Content::Damaged {
            self.report_damaged_page(self.catalog.pages.get_page_id(ordinal));
        }
        let length =
            self.catalog.pages.activate_page(ordinal).pending.length.saturating_sub(replayed);
        let (version, pending) =
            (Version { stamp, content, group }, Pending { length, oldest: next_position });
        self.update_catalog(Update::AddVersion {
            ordinal,
            version,
            pending,
            replaces_history: false,
        });
    }

    pub(crate) fn write_image(&mut self, image: AlignedBuffer) -> Content {
        self.counters.images_written += 1;
        self.images.write_image(image, &mut self.io)
    }

    /// Stops the page's replay, if it has one. Its records stay pending.
    pub(crate) fn cancel_replay(&mut self, ordinal: Ordinal) {
        if let Some(task_id) = self.detach_task(ordinal) {
            self.tasks.remove(task_id);
            self.replay.requeue_page(ordinal, self.catalog.pages.activate_page(ordinal));
        }
    }

    /// Separates the page from its task, and wakes the reads that wait for the task.
    fn detach_task(&mut self, ordinal: Ordinal) -> Option<TaskId> {
        let task_id = self.replay.tasks.remove(&ordinal)?;
        let cause = self.get_replay_task(task_id).cause;
        self.replay.task_counts[cause as usize] -= 1;
        let waiting_reads = std::mem::take(&mut self.get_replay_task(task_id).waiting_reads);
        self.runnable_reads.extend(waiting_reads.into_iter().map(|(_, read_id)| read_id));
        self.catalog.pages.activate_page(ordinal).urgency = 0;
        Some(task_id)
    }

    fn get_replay_task(&mut self, task_id: TaskId) -> &mut ReplayTask {
        match &mut self.tasks[task_id].purpose {
            TaskPurpose::Replay(replay) => replay,
            TaskPurpose::Read(_) => unreachable!("{task_id:?} is not a replay"),
        }
    }
}
