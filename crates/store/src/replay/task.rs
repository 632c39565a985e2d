//! A replay task, which turns the records that were pending at its start into versions.

use std::collections::VecDeque;

use surgepage_format::Position;

use super::{ReplayCause, ReplayQueue};
use crate::Store;
use crate::cache::Admission;
use crate::catalog::{ChainLength, Content, Ordinal, Pending, Stamp, Update, Version};
use crate::reconstruction::{PageData, Preparation, Task, TaskId, TaskPurpose};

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
    pub(super) waiting_reads: Vec<(Position, TaskId)>,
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
        let content = self.write_task_image(task_id);
        let Task { ordinal, state, .. } = &self.tasks[task_id];
        self.add_replayed_version(
            *ordinal,
            Version { stamp: state.stamp, content, group },
            applied,
            next_position,
        );
    }

    fn finish_replay(&mut self, task_id: TaskId) {
        let ReplayTask { is_urgent, head, remaining, .. } = *self.get_replay_task(task_id);
        let ordinal = self.tasks[task_id].ordinal;
        let group = self.write_record_group(task_id);
        let content = self.write_task_image(task_id);
        self.detach_task(ordinal);
        let data = self
            .finish_task(task_id, if is_urgent { Admission::Always } else { Admission::OnReuse });
        if let PageData::Loaded(page) = data {
            self.io.recycle_buffer(page);
        }
        let next_position = self.catalog.pages.activate_page(ordinal).queued_position;
        self.add_replayed_version(
            ordinal,
            Version { stamp: head, content, group },
            remaining,
            next_position,
        );
        self.replay.check_chain_length(ordinal, self.catalog.pages.activate_page(ordinal));
    }

    fn add_replayed_version(
        &mut self,
        ordinal: Ordinal,
        version: Version,
        replayed: ChainLength,
        next_position: Position,
    ) {
        self.rebase_reads(ordinal, version.stamp.position);
        if version.content == Content::Damaged {
            self.report_damaged_page(self.catalog.pages.get_page_id(ordinal));
        }
        let length =
            self.catalog.pages.activate_page(ordinal).pending.length.saturating_sub(replayed);
        let pending = Pending { length, oldest: next_position };
        self.update_catalog(Update::AddVersion {
            ordinal,
            version,
            pending,
            replaces_history: false,
        });
    }

    fn write_task_image(&mut self, task_id: TaskId) -> Content {
        match &self.tasks[task_id].state.data {
            PageData::Loaded(page) => self.images.write_image(page.as_page(), &mut self.io),
            PageData::Unloaded(content) => *content,
        }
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

    pub(super) fn get_replay_task(&mut self, task_id: TaskId) -> &mut ReplayTask {
        match &mut self.tasks[task_id].purpose {
            TaskPurpose::Replay(replay) => replay,
            TaskPurpose::Read(_) => unreachable!("{task_id:?} is not a replay"),
        }
    }
}
