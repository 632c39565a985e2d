//! Reading a page at a position.

use surgepage_format::{FileId, Page, PageId, Position};
use surgepage_protocol::page_interval::PageInterval;
use surgepage_protocol::planted_bug::PlantedBug;
use surgepage_protocol::shard::ShardId;

use crate::cache::Admission;
use crate::catalog::{Content, Ordinal};
use crate::maintenance::MAX_SPILLED_RECORDS;
use crate::reconstruction::{PageData, Preparation, Reconstruction, Task, TaskId, TaskPurpose};
use crate::{ReadError, ShardState, Store};

/// A read of a long chain starts over later if other reads hold more gathered records than this.
const MAX_GATHERED_READ_BYTES: usize = 2 << 20;

/// Who reads.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReadKind {
    /// A client. The read's I/O has priority, and its page may enter the cache.
    Client,
    /// A snapshot.
    Background,
    /// A transfer to another copy: a background read whose reply has an `interval`.
    History,
    /// A scrub: a background read that bypasses the cache, so that it verifies the disk.
    Scrub,
}

/// A request for one page.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ReadRequest {
    /// Any value by which the caller knows the reply.
    pub token: u64,
    /// The page.
    pub page_id: PageId,
    /// The reply includes exactly the records up to this position.
    pub position: Position,
    /// Who reads.
    pub kind: ReadKind,
}

/// What a read waited for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WaitCause {
    /// An image or a record on disk.
    Disk,
    /// The replay of a chain above the limit.
    Chain,
}

/// The answer to a [`ReadRequest`].
pub struct ReadReply<'a> {
    /// The request.
    pub request: ReadRequest,
    /// The page before [`surgepage_format::RecordFormat::finish_page`], or `None` if it is absent.
    pub result: Result<Option<&'a Page>, ReadError>,
    /// For [`ReadKind::History`], the interval that ends at the position. `result` then has no page.
    pub interval: Option<&'a PageInterval>,
    /// The cause of the read's first wait.
    pub wait_cause: Option<WaitCause>,
}

#[derive(Clone, Copy)]
pub(crate) struct ReadTask {
    pub request: ReadRequest,
    pub wait_cause: Option<WaitCause>,
    /// Whether the task's reconstruction has yet to be planned.
    needs_plan: bool,
}

impl Store {
    /// Starts a read. `reply` gets its one answer, now or in a later [`Self::run_read_step`].
    pub fn start_read(&mut self, request: ReadRequest, reply: impl FnOnce(ReadReply<'_>)) {
        let shard = ShardId::for_page(request.page_id, self.config.shard_count);
        match self.check_readable(shard, request.position) {
            Ok(()) => {
                self.plan_read(ReadTask { request, wait_cause: None, needs_plan: true }, reply)
            }
            Err(error) => {
                reply(ReadReply { request, result: Err(error), wait_cause: None, interval: None })
            }
        }
    }

    /// Does one step of a read that can continue. Returns whether there was one.
    pub fn run_read_step(&mut self, reply: impl FnOnce(ReadReply<'_>)) -> bool {
        if !self.deferred_reads.is_empty()
            && self.sum_gathered_read_bytes() < MAX_GATHERED_READ_BYTES / 2
        {
            self.runnable_reads.extend(self.deferred_reads.pop_front());
        }
        let Some(task_id) = self.runnable_reads.pop_front() else {
            return self.run_awaited_step();
        };
        let read = *self.get_read_task(task_id);
        if read.needs_plan {
            self.tasks.remove(task_id);
            let ReadTask { request, wait_cause, .. } = read;
            // The task has kept its position retained, but its shard may have left.
            match self.check_shard(
                ShardId::for_page(request.page_id, self.config.shard_count),
                request.position,
            ) {
                Ok(()) => self.plan_read(read, reply),
                Err(error) => {
                    reply(ReadReply { request, result: Err(error), wait_cause, interval: None })
                }
            }
        } else {
            self.continue_read(task_id, reply);
        }
        true
    }

    /// Returns 1 + the highest block of `file` that the store has at `position`, or 0. The result
    /// covers at least `shards`, and never exceeds the file's true size.
    pub fn get_file_size(
        &self,
        file: FileId,
        position: Position,
        shards: impl IntoIterator<Item = ShardId>,
    ) -> Result<u64, ReadError> {
        self.check_position(position)?;
        shards.into_iter().try_for_each(|shard| self.check_shard(shard, position))?;
        Ok(self.catalog.summary.file_sizes.get_size(file, position))
    }

    /// Checks that the store can answer for `shard` at `position`.
    pub fn check_readable(&self, shard: ShardId, position: Position) -> Result<(), ReadError> {
        self.check_shard(shard, position)?;
        self.check_position(position)
    }

    fn check_position(&self, position: Position) -> Result<(), ReadError> {
        if position > self.received && !PlantedBug::ServeUnreceivedPosition.is_active() {
            Err(ReadError::NotYetReceived { received: self.received })
        } else if position < self.horizon {
            Err(ReadError::TooOld { oldest_readable: self.horizon })
        } else {
            Ok(())
        }
    }

    fn check_shard(&self, shard: ShardId, position: Position) -> Result<(), ReadError> {
        match self.get_shard_state(shard) {
            ShardState::Absent => Err(ReadError::ShardAbsent),
            ShardState::Loading { .. } | ShardState::Backfilling { .. } => {
                Err(ReadError::ShardLoading)
            }
            ShardState::Ready { complete_from, .. } if position < complete_from => {
                Err(ReadError::TooOld { oldest_readable: complete_from.max(self.horizon) })
            }
            ShardState::Ready { .. } => Ok(()),
        }
    }

    fn plan_read(&mut self, mut read: ReadTask, reply: impl FnOnce(ReadReply<'_>)) {
        let ReadTask { request, wait_cause, .. } = read;
        let Some(ordinal) = self.find_page(request.page_id) else {
            if request.kind == ReadKind::History {
                return self.send_interval(read, &mut Reconstruction::default(), reply);
            }
            return reply(ReadReply { request, result: Ok(None), wait_cause, interval: None });
        };
        let Some(plan) = self.catalog.pages.plan_read(ordinal, request.position) else {
            let result = Err(self.explain_missing_history(&request));
            return reply(ReadReply { request, result, wait_cause, interval: None });
        };
        let uses_cache = !matches!(request.kind, ReadKind::Scrub | ReadKind::History);
        let exact_page =
            self.cache.get_page(self.catalog.pages.get_cache_handle(ordinal), |stamp| {
                uses_cache
                    && stamp.position >= plan.base.stamp.position
                    && (stamp.position <= request.position
                        || PlantedBug::ServeNewerCachedPage.is_active())
                    && stamp.last_record >= plan.newest_record
            });
        if let Some((_, page)) = exact_page {
            return reply(ReadReply {
                request,
                result: Ok(Some(page)),
                wait_cause,
                interval: None,
            });
        }
        read.needs_plan = self.is_behind_long_chain(ordinal, request.position);
        let state = if read.needs_plan {
            read.wait_cause.get_or_insert(WaitCause::Chain);
            Reconstruction::default()
        } else {
            self.start_reconstruction(ordinal, plan, request.position, uses_cache)
        };
        let task_id = self.tasks.insert(Task {
            ordinal,
            purpose: TaskPurpose::Read(read),
            is_waiting_for_disk: false,
            state,
        });
        if read.needs_plan {
            return self.wait_for_replay(ordinal, task_id, request.position);
        }
        self.continue_read(task_id, reply);
        if self.tasks.contains_key(task_id)
            && let Some(page) = self.catalog.pages.get_active_mut(ordinal)
        {
            page.has_reader = true;
        }
    }

    fn continue_read(&mut self, task_id: TaskId, reply: impl FnOnce(ReadReply<'_>)) {
        match self.prepare_task(task_id) {
            Preparation::WaitingForDisk => {
                self.get_read_task(task_id).wait_cause.get_or_insert(WaitCause::Disk);
                return;
            }
            Preparation::Unfinished => {
                let own_bytes = self.tasks[task_id].state.records.get_memory_bytes();
                if self.sum_gathered_read_bytes() - own_bytes > MAX_GATHERED_READ_BYTES {
                    return self.defer_read(task_id);
                }
            }
            Preparation::Ready if self.prepare_interval(task_id) => {
                let read = *self.get_read_task(task_id);
                let mut task = self.tasks.remove(task_id).expect("the task exists");
                return self.send_interval(read, &mut task.state, reply);
            }
            Preparation::Ready => {
                self.counters.read_cost_nanos += self.apply_records(task_id, |_| false).cost_nanos;
                if self.tasks[task_id].state.records.peek_unapplied().is_none() {
                    return self.finish_read(task_id, reply);
                }
            }
        }
        self.runnable_reads.push_back(task_id);
    }

    /// Returns the memory of the records that running reads have gathered.
    pub fn sum_gathered_read_bytes(&self) -> usize {
        let reads = self.tasks.values().filter(|task| matches!(task.purpose, TaskPurpose::Read(_)));
        reads.map(|task| task.state.records.get_memory_bytes()).sum()
    }

    fn defer_read(&mut self, task_id: TaskId) {
        self.tasks[task_id].state = Reconstruction::default();
        let read = self.get_read_task(task_id);
        read.needs_plan = true;
        read.wait_cause.get_or_insert(WaitCause::Chain);
        self.deferred_reads.push_back(task_id);
    }

    /// Makes a page urgent whose pending records left memory before replay could get to them.
    fn request_replay_if_scattered(&mut self, task_id: TaskId) {
        let Task { ordinal, state, .. } = &self.tasks[task_id];
        if state.journal_read_count > MAX_SPILLED_RECORDS.into()
            && self.replay.chain_limit.is_some()
            && let Some(page) = self.catalog.pages.get_active_mut(*ordinal)
            && state.target >= page.pending.oldest
        {
            self.replay.make_urgent(*ordinal, page);
        }
    }

    fn finish_read(&mut self, task_id: TaskId, reply: impl FnOnce(ReadReply<'_>)) {
        let ReadTask { request, wait_cause, .. } = *self.get_read_task(task_id);
        let admission =
            if request.kind == ReadKind::Client { Admission::OnReuse } else { Admission::Never };
        self.request_replay_if_scattered(task_id);
        let data = self.finish_task(task_id, admission);
        let result = match &data {
            PageData::Loaded(page) => Ok(Some(page.as_page())),
            PageData::Unloaded(Content::Absent) => Ok(None),
            PageData::Unloaded(Content::RedoFailed) => Err(ReadError::RedoFailed),
            PageData::Unloaded(Content::Damaged) => {
                self.report_damaged_page(request.page_id);
                Err(ReadError::Damaged)
            }
            PageData::Unloaded(Content::Stored { .. }) => {
                unreachable!("a ready task has loaded its base")
            }
        };
        reply(ReadReply { request, result, wait_cause, interval: None });
        if let PageData::Loaded(page) = data {
            self.io.recycle_buffer(page);
        }
    }

    pub(crate) fn get_read_task(&mut self, task_id: TaskId) -> &mut ReadTask {
        match &mut self.tasks[task_id].purpose {
            TaskPurpose::Read(read) => read,
            TaskPurpose::Replay(_) => unreachable!("{task_id:?} is not a read"),
        }
    }

    /// Makes the running reads whose page and position `is_affected` accepts start over, because
    /// the versions that they use are about to go.
    pub(crate) fn restart_reads(&mut self, is_affected: impl Fn(Ordinal, Position) -> bool) {
        for task in self.tasks.values_mut() {
            if let TaskPurpose::Read(read) = &mut task.purpose
                && is_affected(task.ordinal, read.request.position)
            {
                read.needs_plan = true;
                task.state = Reconstruction::default();
            }
        }
    }

    /// Restarts the page's reads at or after a new version at `position`. A read's position only
    /// retains the newest version before it, so their old base could expire under them.
    pub(crate) fn rebase_reads(&mut self, ordinal: Ordinal, position: Position) {
        if self.catalog.pages.activate_page(ordinal).has_reader {
            self.restart_reads(|other, read_position| {
                other == ordinal && read_position >= position
            });
            self.catalog.pages.activate_page(ordinal).has_reader = false;
        }
    }

    /// Returns the position behind which no running or future read needs anything.
    pub(crate) fn get_reclaim_horizon(&self) -> Position {
        let positions = self.tasks.values().filter_map(|task| match &task.purpose {
            TaskPurpose::Read(read) => Some(read.request.position),
            TaskPurpose::Replay(_) => None,
        });
        positions.fold(self.horizon, Position::min)
    }
}
