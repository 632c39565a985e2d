//! Starts and schedules replay tasks: for long chains, for memory, and oldest first. A page has at
//! most one task.

mod peer_versions;
mod selection;
mod task;

use std::collections::VecDeque;
use std::time::Duration;

use arrayvec::ArrayVec;
use hashbrown::HashMap;
use surgepage_format::{PageId, Position};

pub use self::peer_versions::VersionRequest;
use self::peer_versions::VersionRequests;
pub(crate) use self::peer_versions::install_requested_version;
use self::selection::list_pages_to_replay;
pub(crate) use self::task::ReplayCause;
use self::task::{NextStep, ReplayTask};
use crate::catalog::{ActivePage, Ordinal, Urgency};
use crate::pages::Pages;
use crate::read::OpenRead;
use crate::reconstruction::{LoadedData, MAX_RETRY_COUNT};
use crate::storage::Load;

/// The most running tasks for each [`ReplayCause`], so that no cause can starve another.
const MAX_TASK_COUNTS: [usize; 4] = [32, 64, 128, 32];

/// Oldest-first replay starts its next batch once there is room for this many tasks, because
/// submitting one disk read costs as much as several.
const MIN_BATCH_TASK_COUNT: usize = 24;

/// Urgent replay starts no task while this many can run.
const MAX_RUNNABLE_URGENT_TASKS: usize = 8;

/// Other replay starts no task while this many bytes wait to be written, or are held as records.
const MAX_UNFINISHED_WRITE_BYTES: usize = 2 << 20;
const MAX_RECORD_BYTES: usize = 4 << 20;

/// A larger batch of replays leaves the CPU cache before its last page has its turn.
const PREFETCHED_PAGES: usize = 16;

/// One step of oldest-first replay starts or continues this many tasks, which keeps each stage's
/// code in the CPU cache. It continues no further task once its records have this cost.
const TASKS_PER_STEP: usize = 8;
const MAX_STEP_COST_NANOS: u64 = 60_000;

/// The urgency of a chain of twice the limit.
const OVERDUE_URGENCY: Urgency = 2;

/// How many queue entries [`Replay::sum_overdue_time`] examines.
const MAX_LISTED_PAGES: usize = 2048;

const MAX_URGENT_HISTORY: usize = 256;

/// The index in [`Replay::runnable_tasks`] of the tasks that reads wait for.
const AWAITED: usize = 4;

#[derive(Default)]
pub(crate) struct Replay {
    tasks: HashMap<Ordinal, ReplayTask>,
    task_counts: [usize; 4],
    max_task_counts: [usize; 4],
    /// How many tasks have ended, with or without a version.
    pub ended_task_count: u64,
    /// The tasks that may be able to continue, by cause. Entries may be stale or repeated.
    runnable_tasks: [VecDeque<Ordinal>; 5],
    record_bytes: usize,
    attempt_count: u32,
    /// How many of the oldest pages have been prefetched.
    prefetched_count: usize,
    /// Whether oldest-first replay is starting tasks that wait for the disk.
    is_starting_batch: bool,
    newest_task: Ordinal,
    /// The applied position of the last commit that has started. Only a shard that is not ready, or a
    /// page that was suspended, has pending records up to here.
    pub applied: Position,
    /// How often a read has started to wait for a task.
    pub total_waiting_read_count: u64,
    /// The reads that no longer wait for a task.
    pub released_reads: VecDeque<OpenRead>,
    /// The page and the record count of recent steps of urgent tasks.
    pub urgent_history: Vec<(PageId, u64)>,
    pub version_requests: VersionRequests,
}

impl Replay {
    pub fn new(applied: Position, max_task_count: usize) -> Self {
        let max_task_counts = MAX_TASK_COUNTS.map(|count| count.min(max_task_count));
        Self { applied, max_task_counts, ..Self::default() }
    }

    /// Does one step on a chain above the limit. Returns whether there was work.
    pub fn run_urgent_step(&mut self, pages: &mut Pages) -> bool {
        if !pages.storage.io.has_room_for_writes() {
            return false;
        }
        if self.continue_first_task(pages, AWAITED) {
            return true;
        }
        let index = ReplayCause::LongChain as usize;
        if self.task_counts[index] < self.max_task_counts[index]
            && self.runnable_tasks[index].len() < MAX_RUNNABLE_URGENT_TASKS
            && let Some(ordinal) = pages.backlog.pop_urgent_page(&pages.catalog.table)
        {
            if pages.can_replay(ordinal) {
                self.start_task(pages, ordinal, ReplayCause::LongChain, None);
            } else {
                pages.catalog.table.activate_page(ordinal).urgency = 0;
            }
            self.continue_first_task(pages, index);
            return true;
        }
        self.continue_first_task(pages, index)
    }

    /// Does one step of a task that a read waits for. Returns whether there was one.
    #[inline]
    pub fn run_awaited_step(&mut self, pages: &mut Pages) -> bool {
        pages.storage.io.has_room_for_writes() && self.continue_first_task(pages, AWAITED)
    }

    /// Does one step of a task with [`ReplayCause::Memory`]. Returns whether there was one.
    pub fn run_memory_step(&mut self, pages: &mut Pages) -> bool {
        self.continue_first_task(pages, ReplayCause::Memory as usize)
    }

    /// Does one step of a retry of a suspended page. Returns whether there was work.
    pub fn run_retry_step(&mut self, pages: &mut Pages) -> bool {
        if self.continue_first_task(pages, ReplayCause::Retry as usize) {
            return true;
        }
        if !(pages.backlog.suspended_pages.has_due_page()
            && self.can_start_task(pages, ReplayCause::Retry))
        {
            return false;
        }
        let Some(ordinal) = pages.backlog.suspended_pages.select_due_page() else { return false };
        if !pages.catalog.table.get_active(ordinal).is_some_and(ActivePage::is_suspended) {
            if !self.has_task(ordinal) {
                pages.backlog.suspended_pages.remove_page(ordinal);
            }
        } else if pages.can_replay(ordinal) {
            self.start_task(pages, ordinal, ReplayCause::Retry, None);
        }
        true
    }

    /// See [`crate::Store::run_oldest_step`].
    pub fn run_oldest_step(&mut self, pages: &mut Pages, max_position: Position) -> bool {
        let index = ReplayCause::Age as usize;
        // Unless the newest task waits for the disk, tasks finish while they are in the CPU cache.
        if self.tasks.get(&self.newest_task).is_none_or(|task| !task.state.is_waiting_for_disk())
            && self.continue_oldest_tasks(pages)
        {
            return true;
        }
        self.is_starting_batch = (self.is_starting_batch
            || self.task_counts[index] <= self.max_task_counts[index].saturating_sub(MIN_BATCH_TASK_COUNT))
            // A restart puts suspended pages back in the queue.
            && self.start_oldest_tasks(pages, max_position.max(self.applied));
        self.is_starting_batch || self.continue_oldest_tasks(pages)
    }

    /// Makes `read` start again once replay has shortened the chain before its position.
    pub fn add_waiting_read(&mut self, pages: &mut Pages, ordinal: Ordinal, read: OpenRead) {
        self.total_waiting_read_count += 1;
        self.start_task(pages, ordinal, ReplayCause::LongChain, Some(read));
    }

    pub fn has_task(&self, ordinal: Ordinal) -> bool {
        self.tasks.contains_key(&ordinal)
    }

    pub fn can_start_task(&self, pages: &Pages, cause: ReplayCause) -> bool {
        self.task_counts[cause as usize] < self.max_task_counts[cause as usize]
            && pages.storage.io.unfinished_write_bytes < MAX_UNFINISHED_WRITE_BYTES
            && (self.record_bytes < MAX_RECORD_BYTES || self.task_counts[cause as usize] == 0)
    }

    /// Makes the page's task, which may be new, cover all its records.
    pub fn start_task(
        &mut self,
        pages: &mut Pages,
        ordinal: Ordinal,
        cause: ReplayCause,
        read: Option<OpenRead>,
    ) {
        pages.catalog.unpack_page(ordinal);
        let (page, mut needs_start) = (pages.catalog.table.activate_page(ordinal), false);
        let task = self.tasks.entry(ordinal).or_insert_with(|| {
            needs_start = true;
            self.task_counts[cause as usize] += 1;
            ReplayTask::new(cause, page.is_suspended())
        });
        let old_queue_index = get_queue_index(task);
        task.end = task.end.max(page.newest);
        pages.backlog.dequeue_page(page);
        needs_start |= task.awaits_peer && read.is_some();
        task.waiting_reads.extend(read);
        if cause == ReplayCause::LongChain {
            page.urgency = page.urgency.max(1);
            // A background load may be queued behind every unfinished write.
            needs_start |=
                !std::mem::replace(&mut task.is_urgent, true) && task.state.is_waiting_for_disk();
        }
        if needs_start {
            self.start_version(pages, ordinal);
        } else if get_queue_index(task) != old_queue_index {
            self.runnable_tasks[get_queue_index(task)].push_back(ordinal);
        }
    }

    #[inline(always)]
    pub fn complete_load(
        &mut self,
        pages: &mut Pages,
        (ordinal, attempt): (Ordinal, u32),
        load: &Load,
        data: LoadedData<'_>,
    ) {
        if let Some(task) = self.tasks.get_mut(&ordinal).filter(|task| task.attempt == attempt) {
            task.state.complete_load(pages, load, data);
            if !task.state.is_waiting_for_disk() {
                self.runnable_tasks[get_queue_index(task)].push_back(ordinal);
            }
        }
    }

    /// Returns the position up to which every record of the ready shards is in a version.
    pub fn get_replayed_position(&self, pages: &Pages) -> Position {
        let running_positions = (self.iterate_running_pages(pages))
            .filter(|page| page.oldest_pending > self.applied || pages.is_ready(page.ordinal))
            .map(|page| page.oldest_pending);
        let queued_position =
            pages.backlog.peek_oldest_entry(&pages.catalog.table).map(|entry| entry.0);
        let oldest_pending = running_positions.chain(queued_position).min();
        oldest_pending.map_or(pages.received, |position| Position(position.0 - 1).max(self.applied))
    }

    /// See [`crate::Store::has_deferred_records`].
    pub fn has_deferred_records(&self, pages: &Pages) -> bool {
        pages.backlog.has_blocked_pages()
            || pages
                .backlog
                .peek_oldest_entry(&pages.catalog.table)
                .is_some_and(|entry| entry.0 <= self.applied)
            || self.iterate_running_pages(pages).any(|page| page.oldest_pending <= self.applied)
    }

    /// It omits retries, which hold up no more than their suspended pages do.
    fn iterate_running_pages<'a>(&self, pages: &'a Pages) -> impl Iterator<Item = &'a ActivePage> {
        let tasks = self.tasks.iter().filter(|(_, task)| !task.is_retry);
        let active_pages =
            tasks.filter_map(|(ordinal, _)| pages.catalog.table.get_active(*ordinal));
        active_pages.filter(|page| page.has_pending_records())
    }

    pub fn has_urgent_work(&self, pages: &Pages) -> bool {
        pages.backlog.has_urgent_pages()
            || self.tasks.values().any(|task| task.is_urgent && !task.is_retry)
    }

    /// Returns the cost of the ready shards' chains that have reached twice the limit.
    pub fn sum_overdue_time(&self, pages: &Pages) -> Duration {
        let table = &pages.catalog.table;
        let cost_nanos =
            (pages.backlog.list_urgent_pages(table, OVERDUE_URGENCY, MAX_LISTED_PAGES))
                .filter(|ordinal| !self.has_task(*ordinal))
                .filter_map(|ordinal| table.get_active(ordinal))
                .chain(self.iterate_running_pages(pages))
                .filter(|page| page.urgency >= OVERDUE_URGENCY && pages.is_ready(page.ordinal))
                .map(|page| page.pending_cost_nanos);
        Duration::from_nanos(cost_nanos.sum())
    }

    /// Continues up to [`TASKS_PER_STEP`] tasks. Returns whether one could run.
    fn continue_oldest_tasks(&mut self, pages: &mut Pages) -> bool {
        let end_cost_nanos = pages.counters.replayed_cost_nanos + MAX_STEP_COST_NANOS;
        let mut task_count = 0;
        while task_count < TASKS_PER_STEP
            && pages.counters.replayed_cost_nanos < end_cost_nanos
            && self.continue_first_task(pages, ReplayCause::Age as usize)
        {
            task_count += 1;
        }
        task_count > 0
    }

    /// Starts about [`TASKS_PER_STEP`] tasks. Returns whether an entry left the age queues.
    fn start_oldest_tasks(&mut self, pages: &mut Pages, max_position: Position) -> bool {
        let (end_count, mut entry_count) = (self.tasks.len() + TASKS_PER_STEP, 0);
        while entry_count < TASKS_PER_STEP
            && self.tasks.len() < end_count
            && self.start_oldest_entry(pages, max_position)
        {
            entry_count += 1;
        }
        entry_count > 0
    }

    /// Returns whether an entry left the age queues.
    fn start_oldest_entry(&mut self, pages: &mut Pages, max_position: Position) -> bool {
        if !self.can_start_task(pages, ReplayCause::Age) {
            return false;
        }
        if self.prefetched_count == 0 {
            self.prefetched_count = prefetch_oldest_pages(pages, max_position);
        }
        let Some(entry) = pages.backlog.pop_oldest_page(&mut pages.catalog, max_position) else {
            return false;
        };
        let Some((position, ordinal)) = entry else { return true };
        self.prefetched_count = self.prefetched_count.saturating_sub(1);
        if !pages.can_replay(ordinal) {
            pages.backlog.block_page(pages.catalog.table.activate_page(ordinal), position);
            return true;
        }
        let ordinals = list_pages_to_replay(pages, ordinal);
        if ordinals.len() > 1 {
            pages.prefetch_pages(&ordinals);
        }
        for &ordinal in &ordinals {
            if pages.catalog.table.get_active(ordinal).is_some_and(ActivePage::is_suspended) {
                continue;
            }
            // A shard that catches up does not take the pace of the ready ones.
            pages.counters.oldest_replays += u64::from(position > self.applied);
            self.start_task(pages, ordinal, ReplayCause::Age, None);
            self.newest_task = ordinal;
        }
        true
    }

    /// Continues the first task of a queue that can run. Returns whether there was one.
    #[inline]
    fn continue_first_task(&mut self, pages: &mut Pages, queue_index: usize) -> bool {
        while let Some(ordinal) = self.runnable_tasks[queue_index].pop_front() {
            let task = self.tasks.get_mut(&ordinal);
            let Some(task) =
                task.filter(|task| !task.state.is_waiting_for_disk() && !task.awaits_peer)
            else {
                continue;
            };
            let earlier_record_count = pages.counters.records_replayed;
            let next_step = task.continue_version(pages, ordinal);
            let queue_index = get_queue_index(task);
            if task.is_urgent {
                let page_id = pages.catalog.table.get_page_id(ordinal);
                self.record_urgent_step(
                    page_id,
                    pages.counters.records_replayed - earlier_record_count,
                );
            }
            match next_step {
                NextStep::ContinueVersion => self.runnable_tasks[queue_index].push_front(ordinal),
                NextStep::StartVersion => self.start_version(pages, ordinal),
                NextStep::SuspendPage => self.suspend_page(pages, ordinal),
            }
            return true;
        }
        false
    }

    /// Starts the task's next version, or ends the task.
    fn start_version(&mut self, pages: &mut Pages, ordinal: Ordinal) {
        if pages.get_policy().copies_versions && self.try_request_versions(pages, ordinal) {
            return;
        }
        let task = self.tasks.get_mut(&ordinal).expect("the page has a task");
        self.attempt_count = self.attempt_count.wrapping_add(1);
        self.record_bytes -= task.state.get_record_bytes();
        if task.start_version(pages, ordinal, self.attempt_count) {
            self.record_bytes += task.state.get_record_bytes();
            if !task.waiting_reads.is_empty() {
                let oldest_pending = pages.catalog.table.activate_page(ordinal).oldest_pending;
                let is_released = |read: &mut OpenRead| read.request.position < oldest_pending;
                self.released_reads.extend(task.waiting_reads.extract_if(.., is_released));
            }
            if !task.state.is_waiting_for_disk() {
                self.runnable_tasks[get_queue_index(task)].push_back(ordinal);
            }
            return;
        }
        let task = self.remove_task(ordinal);
        if !task.waiting_reads.is_empty() {
            self.released_reads.extend(task.waiting_reads);
        }
        task.state.recycle_buffer(pages);
        if let Some(page) = pages.catalog.table.get_active_mut(ordinal) {
            page.urgency = 0;
            pages.backlog.update_urgency(page);
        }
    }

    #[inline(always)]
    fn remove_task(&mut self, ordinal: Ordinal) -> ReplayTask {
        let task = self.tasks.remove(&ordinal).expect("the page has a task");
        self.task_counts[task.cause as usize] -= 1;
        self.ended_task_count += 1;
        task
    }

    /// Ends the page's task, and fails the reads that wait for it.
    #[cold]
    fn suspend_page(&mut self, pages: &mut Pages, ordinal: Ordinal) {
        let task = self.remove_task(ordinal);
        self.record_bytes -= task.state.get_record_bytes();
        let (reads, failure_count) = (task.waiting_reads.into_iter(), MAX_RETRY_COUNT + 1);
        self.released_reads.extend(reads.map(|read| OpenRead { failure_count, ..read }));
        task.state.recycle_buffer(pages);
        let page = pages.catalog.table.activate_page(ordinal);
        page.is_replaying = false;
        pages.backlog.suspend_page(page);
        let suspended_pages = &mut pages.backlog.suspended_pages;
        if !task.is_retry {
            suspended_pages.remove_page(ordinal);
        }
        let searched_position = task.searched_position.unwrap_or_default();
        suspended_pages.record_failure(ordinal, searched_position, task.has_mismatch);
    }

    fn record_urgent_step(&mut self, page_id: PageId, record_count: u64) {
        if let Some((_, count)) = self.urgent_history.iter_mut().rfind(|entry| entry.0 == page_id) {
            *count += record_count;
        } else if self.urgent_history.len() < MAX_URGENT_HISTORY {
            self.urgent_history.push((page_id, record_count));
        }
    }
}

#[inline]
fn get_queue_index(task: &ReplayTask) -> usize {
    match task.cause {
        _ if !task.waiting_reads.is_empty() => AWAITED,
        _ if task.is_urgent => ReplayCause::LongChain as usize,
        cause => cause as usize,
    }
}

/// See [`crate::Store::sample_backlog`].
pub(crate) fn sample_backlog(pages: &Pages, sample_count: usize) -> Vec<(Position, u64)> {
    let table = &pages.catalog.table;
    let samples = pages.backlog.sample_entries(table, sample_count);
    // A page is replayed with the oldest one of its dense stripe, or of its neighbors.
    let mut positions = Vec::from_iter(samples.iter().map(|&(position, ordinal, _)| {
        let ordinals = list_pages_to_replay(pages, ordinal).into_iter();
        let positions = ordinals.filter_map(|other| table.get_oldest_pending(other));
        positions.fold(position, Position::min)
    }));
    positions.sort_unstable();
    positions.into_iter().zip(samples.iter().map(|&(.., page_count)| page_count)).collect()
}

/// Makes the next oldest-first replays up to `max_position` cheaper. Returns how many.
fn prefetch_oldest_pages(pages: &Pages, max_position: Position) -> usize {
    let mut ordinals = ArrayVec::<Ordinal, PREFETCHED_PAGES>::new();
    for (position, ordinal) in pages.backlog.queued_pages.iter_first_entries() {
        if position > max_position || ordinals.try_push(ordinal).is_err() {
            break;
        }
        pages.catalog.table.prefetch_stripe(ordinal);
    }
    if !ordinals.is_empty() {
        pages.prefetch_pages(&ordinals);
    }
    ordinals.len()
}
