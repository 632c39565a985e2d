//! Reconstructing a page, for a read or for replay: gather the records back to a base, load the
//! base, and apply the records. Each stage runs in bounded steps and may wait for the disk.

use std::ops::Range;

use surgepage_format::{PAGE_SIZE, PageId, Position, RecordTraits, RedoError, compute_checksum};

use crate::Store;
use crate::cache::Admission;
use crate::catalog::{ChainLength, Content, Ordinal, ReadPlan, Stamp};
use crate::images::get_slot_offset;
use crate::io::{AlignedBuffer, BLOCK_BYTES, IoPriority, IoPurpose, StoreFile};
use crate::journal::{Address, Entry, MAX_ENTRY_BYTES, Record, decode_entry, get_stated_length};
use crate::read::{ReadKind, ReadTask};
use crate::replay::ReplayTask;

slotmap::new_key_type! {
    pub(crate) struct TaskId;
}

const MAX_GATHERED_RECORDS_PER_STEP: usize = 256;
const MAX_APPLY_NANOS_PER_STEP: u64 = 40_000;

/// How often a task reads data again that failed its checksum, before it calls the page damaged.
const MAX_REREAD_COUNT: u8 = 2;

const MAX_DAMAGED_PAGE_COUNT: usize = 4096;

const MAX_IDLE_GATHER_BUFFERS: usize = 48;
const MAX_IDLE_PAYLOAD_BYTES: usize = 64 << 10;

/// The empty `records` and `payloads` of a finished [`Reconstruction`], kept for their capacity.
pub(crate) type GatherBuffers = (Vec<GatheredRecord>, Vec<u8>);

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
    fn get_io_priority(&self) -> IoPriority {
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

pub(crate) struct GatheredRecord {
    pub stamp: Stamp,
    traits: RecordTraits,
    payload_range: Range<usize>,
}

#[derive(Default)]
pub(crate) struct Reconstruction {
    pub data: PageData,
    /// The records that `data` includes.
    pub stamp: Stamp,
    /// The records to apply, newest first.
    pub records: Vec<GatheredRecord>,
    payloads: Vec<u8>,
    target: Position,
    /// The next record to gather. Gathering is complete once `stamp` includes it.
    next_record: Address,
    /// The journal blocks that were last read from disk, and their address.
    window: AlignedBuffer,
    window_address: Address,
    reread_count: u8,
}

impl Reconstruction {
    fn get_window_bytes(&self, address: Address) -> Option<&[u8]> {
        self.window.get(address.checked_sub(self.window_address)? as usize..)
    }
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
        self.journal.prefetch_entry(plan.newest_record);
        let usable_positions = plan.base.stamp.position..=target;
        let handle = self.catalog.pages.get_cache_handle(ordinal);
        let (stamp, data) = match self
            .cache
            .get_page(handle, |stamp| uses_cache && usable_positions.contains(&stamp.position))
        {
            Some((stamp, page)) => (stamp, PageData::Loaded(self.io.copy_to_buffer(page))),
            None => (plan.base.stamp, PageData::Unloaded(plan.base.content)),
        };
        let (records, payloads) = self.idle_gather_buffers.pop().unwrap_or_default();
        let next_record = plan.newest_record;
        Reconstruction {
            data,
            stamp,
            records,
            payloads,
            target,
            next_record,
            ..Reconstruction::default()
        }
    }

    /// Does one step of gathering the task's records and loading its base.
    pub(crate) fn prepare_task(&mut self, task_id: TaskId) -> Preparation {
        for _ in 0..MAX_GATHERED_RECORDS_PER_STEP {
            let state = &self.tasks[task_id].state;
            if state.next_record <= state.stamp.last_record {
                return self.load_base(task_id);
            }
            self.gather_record(task_id);
            if self.tasks[task_id].is_waiting_for_disk {
                return Preparation::WaitingForDisk;
            }
        }
        Preparation::Unfinished
    }

    #[inline]
    fn gather_record(&mut self, task_id: TaskId) {
        let task = &mut self.tasks[task_id];
        let state = &mut task.state;
        let address = state.next_record;
        let window_bytes =
            || state.window.get(address.checked_sub(state.window_address)? as usize..);
        let bytes = self.journal.get_resident_bytes(address).or_else(window_bytes);
        let Some((Entry::Record(record), _)) = bytes.and_then(|bytes| decode_entry(bytes, address))
        else {
            return self.load_record(task_id);
        };
        let Record { position, previous, ordinal, payload } = record;
        assert!(
            ordinal == task.ordinal && previous < address,
            "the record chain is broken at address {address}"
        );
        state.next_record = previous;
        if previous > state.stamp.last_record {
            self.journal.prefetch_entry(previous);
        }
        if position <= state.stamp.position {
            state.next_record = 0;
        } else if position <= state.target {
            let traits = self.format.describe_record(payload);
            let payload_range = state.payloads.len()..state.payloads.len() + payload.len();
            state.payloads.extend_from_slice(payload);
            state.records.push(GatheredRecord {
                stamp: Stamp { position, last_record: address },
                traits,
                payload_range,
            });
            // Replay goes on, because older positions may need intermediate images.
            if traits.initializes_page && matches!(task.purpose, TaskPurpose::Read(_)) {
                state.next_record = 0;
            }
        }
    }

    /// Reads the task's next record from disk, or gives up on a record that stays unreadable.
    fn load_record(&mut self, task_id: TaskId) {
        let task = &mut self.tasks[task_id];
        let address = task.state.next_record;
        let mut byte_count = BLOCK_BYTES;
        if let Some(bytes) = task.state.get_window_bytes(address) {
            match get_stated_length(bytes) {
                Some(length)
                    if (bytes.len() + 1..=MAX_ENTRY_BYTES).contains(&length)
                        && self.journal.get_segment_offset(address) + length
                            <= self.journal.segment_bytes =>
                {
                    byte_count = length
                }
                _ => task.state.reread_count += 1,
            }
        }
        if task.state.reread_count > MAX_REREAD_COUNT
            || self.journal.get_resident_bytes(address).is_some()
        {
            task.state.next_record = 0;
            return self.mark_task_damaged(task_id);
        }
        // The block before the record often holds the page's previous records too.
        let offset = self.journal.get_segment_offset(address);
        let start_offset = (offset - offset % BLOCK_BYTES).saturating_sub(BLOCK_BYTES);
        let end_offset = (offset + byte_count).min(self.journal.segment_bytes);
        task.state.window_address = address - (offset - start_offset) as u64;
        task.is_waiting_for_disk = true;
        let file_offset = self
            .journal
            .get_file_offset(task.state.window_address)
            .expect("a record is reclaimed only when no task needs it");
        self.io.push_read(
            IoPurpose::LoadRecord(task_id),
            task.get_io_priority(),
            StoreFile::Journal,
            file_offset,
            end_offset - start_offset,
        );
        self.counters.journal_reads += 1;
    }

    pub(crate) fn complete_record_load(&mut self, task_id: TaskId, buffer: &mut AlignedBuffer) {
        if let Some(task) = self.tasks.get_mut(task_id) {
            std::mem::swap(&mut task.state.window, buffer);
            self.wake_task(task_id);
        }
    }

    fn load_base(&mut self, task_id: TaskId) -> Preparation {
        let task = &mut self.tasks[task_id];
        let PageData::Unloaded(Content::Stored { slot, .. }) = task.state.data else {
            return Preparation::Ready;
        };
        if task.state.records.last().is_some_and(|record| record.traits.initializes_page) {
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

    fn wake_task(&mut self, task_id: TaskId) {
        let task = &mut self.tasks[task_id];
        task.is_waiting_for_disk = false;
        match &task.purpose {
            TaskPurpose::Read(_) => self.runnable_reads.push_back(task_id),
            TaskPurpose::Replay(replay) => self.replay.push_runnable_task(task_id, replay),
        }
    }

    fn mark_task_damaged(&mut self, task_id: TaskId) {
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
        while let Some(GatheredRecord { stamp, traits, payload_range }) = state.records.pop() {
            state.stamp = stamp;
            applied.add_record(traits.cost_nanos);
            if matches!(state.data, PageData::Unloaded(content) if content == Content::Absent || traits.initializes_page)
            {
                state.data = PageData::Loaded(self.io.copy_to_buffer(&[0; PAGE_SIZE]));
            }
            if let PageData::Loaded(page) = &mut state.data
                && let Err(error) = self.format.apply_record(
                    page_id,
                    stamp.position,
                    &state.payloads[payload_range],
                    page.as_page_mut(),
                )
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
        if self.idle_gather_buffers.len() < MAX_IDLE_GATHER_BUFFERS
            && state.payloads.capacity() <= MAX_IDLE_PAYLOAD_BYTES
        {
            state.payloads.clear();
            self.idle_gather_buffers.push((state.records, state.payloads));
        }
        self.io.recycle_buffer(state.window);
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
