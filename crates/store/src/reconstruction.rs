//! Reconstructing a page, for a read or for replay: gather the records back to a base, load the
//! base, and apply the records. Each stage runs in bounded steps and may wait for the disk.

use surgepage_format::{PAGE_SIZE, PageId, Position, RedoError, compute_checksum};

use crate::Store;
use crate::cache::Admission;
use crate::catalog::{ChainLength, Content, Ordinal, ReadPlan, Stamp};
use crate::gather::JournalWindow;
use crate::gathered_records::{GatheredRecord, GatheredRecords};
use crate::history::RecordGroup;
use crate::images::get_slot_offset;
use crate::io::{AlignedBuffer, IoPriority, IoPurpose, StoreFile};
use crate::journal::Address;
use crate::prefetch::ChainPart;
use crate::read::{ReadKind, ReadTask};
use crate::replay::ReplayTask;

slotmap::new_key_type! {
    pub(crate) struct TaskId;
}

/// A chain that goes on after this many records is probably long.
const MIN_PREFETCHED_CHAIN_RECORDS: usize = 8;

const MAX_GATHERED_RECORDS_PER_STEP: usize = 320;
const MAX_APPLY_NANOS_PER_STEP: u64 = 40_000;

/// How often a task reads data again that failed its checksum, before it calls the page damaged.
pub(crate) const MAX_REREAD_COUNT: u8 = 2;

const MAX_DAMAGED_PAGE_COUNT: usize = 4096;

const MAX_IDLE_RECORD_LISTS: usize = 48;

pub(crate) enum TaskPurpose {
    Read(ReadTask),
    Replay(ReplayTask),
}

pub(crate) struct Task {
    pub ordinal: Ordinal,
    pub purpose: TaskPurpose,
    pub is_waiting_for_disk: bool,
    pub state: Reconstruction,
}

impl Task {
    pub fn get_io_priority(&self) -> IoPriority {
        match &self.purpose {
            TaskPurpose::Read(read) if read.request.kind == ReadKind::Client => {
                IoPriority::Foreground
            }
            TaskPurpose::Replay(replay) if replay.is_urgent => IoPriority::Foreground,
            _ => IoPriority::Background,
        }
    }
}

/// A state of a page, in memory or not.
pub(crate) enum PageData {
    Loaded(AlignedBuffer),
    Unloaded(Content),
}

impl Default for PageData {
    fn default() -> Self {
        Self::Unloaded(Content::Absent)
    }
}

#[derive(Default)]
pub(crate) struct Reconstruction {
    pub data: PageData,
    /// The records that `data` includes.
    pub stamp: Stamp,
    pub records: GatheredRecords,
    pub target: Position,
    /// The next record to gather. Gathering is complete once `floor` includes it.
    pub next_record: Address,
    /// At most `stamp`. Records between the two are gathered but not applied.
    pub floor: Stamp,
    /// Whether gathering stopped at an unreadable record.
    pub is_chain_broken: bool,
    /// Where to gather instead if the records have left memory.
    pub group: RecordGroup,
    /// Whether the first step's records were prefetched together with those of other pages.
    pub is_prefetched: bool,
    pub window: JournalWindow,
    pub reread_count: u8,
    /// How many disk reads of records there have been.
    pub journal_read_count: u32,
}

/// The outcome of [`Store::prepare_task`].
pub(crate) enum Preparation {
    Unfinished,
    WaitingForDisk,
    /// The records can be applied.
    Ready,
}

impl Store {
    /// Starts from the cached state of the page if that is between `plan`'s base and `target`.
    pub(crate) fn start_reconstruction(
        &mut self,
        ordinal: Ordinal,
        plan: ReadPlan,
        target: Position,
        uses_cache: bool,
    ) -> Reconstruction {
        let usable_positions = plan.base.stamp.position..=target;
        let handle = self.catalog.pages.get_cache_handle(ordinal);
        let (stamp, data) = match self
            .cache
            .get_page(handle, |stamp| uses_cache && usable_positions.contains(&stamp.position))
        {
            Some((stamp, page)) => (stamp, PageData::Loaded(self.io.copy_to_buffer(page))),
            None => (plan.base.stamp, PageData::Unloaded(plan.base.content)),
        };
        Reconstruction {
            data,
            stamp,
            floor: stamp,
            records: self.idle_record_lists.pop().unwrap_or_default(),
            target,
            next_record: plan.newest_record,
            group: plan.group,
            ..Reconstruction::default()
        }
    }

    /// Does one step of gathering the task's records and loading its base.
    pub(crate) fn prepare_task(&mut self, task_id: TaskId) -> Preparation {
        for index in 0..MAX_GATHERED_RECORDS_PER_STEP {
            let state = &mut self.tasks[task_id].state;
            if state.next_record <= state.floor.last_record {
                return self.load_base(task_id);
            }
            if index == MIN_PREFETCHED_CHAIN_RECORDS && !std::mem::take(&mut state.is_prefetched) {
                let (address, floor) = (state.next_record, state.floor.last_record);
                self.journal.prefetch_chains([ChainPart { address, floor }]);
            }
            self.defer_full_piece(task_id);
            self.gather_record(task_id);
            if self.tasks[task_id].is_waiting_for_disk {
                return Preparation::WaitingForDisk;
            }
        }
        Preparation::Unfinished
    }

    fn load_base(&mut self, task_id: TaskId) -> Preparation {
        let task = &mut self.tasks[task_id];
        let PageData::Unloaded(Content::Stored { slot, .. }) = task.state.data else {
            return Preparation::Ready;
        };
        if task.state.records.peek_unapplied().is_some_and(|record| record.traits.initializes_page)
        {
            task.state.data = PageData::default();
        } else if let Some(image) = self.images.get_unwritten_image(slot) {
            task.state.data = PageData::Loaded(self.io.copy_to_buffer(image));
        } else {
            task.is_waiting_for_disk = true;
            self.io.push_read(
                IoPurpose::LoadImage(task_id),
                task.get_io_priority(),
                StoreFile::Images,
                get_slot_offset(slot),
                PAGE_SIZE,
            );
            self.counters.images_read += 1;
            return Preparation::WaitingForDisk;
        }
        Preparation::Ready
    }

    pub(crate) fn complete_image_load(&mut self, task_id: TaskId, buffer: &mut AlignedBuffer) {
        let Some(Task { state, .. }) = self.tasks.get_mut(task_id) else {
            return;
        };
        if let PageData::Unloaded(Content::Stored { checksum, .. }) = state.data {
            if compute_checksum(buffer) == checksum {
                state.data = PageData::Loaded(std::mem::take(buffer));
            } else if state.reread_count < MAX_REREAD_COUNT {
                state.reread_count += 1;
            } else {
                self.mark_task_damaged(task_id);
            }
        }
        self.wake_task(task_id);
    }

    pub(crate) fn wake_task(&mut self, task_id: TaskId) {
        let task = &mut self.tasks[task_id];
        task.is_waiting_for_disk = false;
        match &task.purpose {
            TaskPurpose::Read(_) => self.runnable_reads.push_back(task_id),
            TaskPurpose::Replay(replay) => self.replay.push_runnable_task(task_id, replay),
        }
    }

    pub(crate) fn mark_task_damaged(&mut self, task_id: TaskId) {
        self.counters.checksum_failures += 1;
        self.tasks[task_id].state.data = PageData::Unloaded(Content::Damaged);
    }

    pub(crate) fn report_damaged_page(&mut self, page_id: PageId) {
        // A page that does not fit is reported again by its next read or scrub.
        if self.damaged_pages.len() < MAX_DAMAGED_PAGE_COUNT {
            self.damaged_pages.insert(page_id);
        }
    }

    pub(crate) fn count_redo_failure(
        &mut self,
        page_id: PageId,
        position: Position,
        error: RedoError,
    ) {
        self.counters.redo_failures += 1;
        self.counters.last_redo_failure =
            Some(format!("page {page_id} at position {position}: {error}"));
    }

    /// Applies records for one step, or until `should_stop` accepts what has been applied.
    pub(crate) fn apply_records(
        &mut self,
        task_id: TaskId,
        should_stop: impl Fn(ChainLength) -> bool,
    ) -> ChainLength {
        let Task { ordinal, state, .. } = &mut self.tasks[task_id];
        let page_id = self.catalog.pages.get_page_id(*ordinal);
        let mut applied = ChainLength::default();
        while let Some((&GatheredRecord { stamp, traits, .. }, payload)) =
            state.records.pop_unapplied()
        {
            applied.add_record(traits.cost_nanos);
            if stamp.position <= state.stamp.position {
                continue;
            }
            state.stamp = stamp;
            if matches!(state.data, PageData::Unloaded(content) if content == Content::Absent || traits.initializes_page)
            {
                state.data = PageData::Loaded(self.io.copy_to_buffer(&[0; PAGE_SIZE]));
            }
            if let PageData::Loaded(page) = &mut state.data
                && let Err(error) =
                    self.format.apply_record(page_id, stamp.position, payload, page.as_page_mut())
            {
                state.data = PageData::Unloaded(Content::RedoFailed);
                self.count_redo_failure(page_id, stamp.position, error);
                break;
            }
            if applied.cost_nanos >= MAX_APPLY_NANOS_PER_STEP || should_stop(applied) {
                break;
            }
        }
        applied
    }

    /// Removes a finished task, offers its result to the cache, and returns the result.
    pub(crate) fn finish_task(&mut self, task_id: TaskId, admission: Admission) -> PageData {
        let Task { ordinal, mut state, .. } = self.tasks.remove(task_id).expect("the task exists");
        if self.idle_record_lists.len() < MAX_IDLE_RECORD_LISTS && state.records.is_worth_reusing()
        {
            state.records.clear();
            self.idle_record_lists.push(state.records);
        }
        self.io.recycle_buffer(state.window.buffer);
        if let PageData::Loaded(page) = &state.data {
            self.cache.offer_page(
                ordinal,
                (state.stamp, page.as_page()),
                admission,
                &mut self.catalog.pages,
                &mut self.regions,
            );
        }
        state.data
    }
}
