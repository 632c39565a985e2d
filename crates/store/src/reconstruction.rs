//! Reconstructing a page from a base and its later records, for a read or for replay.
//!
//! A reconstruction copies what is in memory and issues all its disk reads when it starts. So it
//! waits for one round trip at most, and no later change to the page affects it.

use surgepage_format::{PAGE_SIZE, PageId, Position};

use crate::catalog::{ActivePage, CacheHandle, Catalog, Ordinal, Version};
use crate::checksum::verify_content_checksum;
use crate::location::{Content, Run};
use crate::pages::Pages;
use crate::prefetch::prefetch_ahead;
use crate::record::{Record, get_first_position, iter_records, split_records};
use crate::storage::{
    AlignedBuffer, IoPriority, Load, LoadOwner, POOLED_RECORD_BYTES, StoreFile, decompress_image,
};

/// A read waits for replay instead of loading more pending runs than this.
pub(crate) const MAX_RUNS_PER_READ: usize = 8;

const MAX_COST_NANOS_PER_STEP: u32 = 80_000;

/// How often a page is loaded again after a [`LoadFailure`], before it is reported for repair.
pub(crate) const MAX_RETRY_COUNT: u8 = 2;

/// Why a load gave no data.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum LoadFailure {
    ChecksumMismatch,
    /// The stored bytes may be intact.
    ReadError,
}

/// The buffer of a disk read and the offset of one load in it, or `None` if the read failed.
pub(crate) type LoadedData<'a> = Option<(&'a mut AlignedBuffer, usize)>;

/// A state of a page, in memory or not.
pub(crate) enum PageData {
    Loaded(AlignedBuffer),
    Unloaded(Content),
}

/// What the reconstruction of a page at `target` needs.
#[derive(Clone, Copy)]
pub(crate) struct Plan {
    pub ordinal: Ordinal,
    pub target: Position,
    /// Whether each load gets its own disk request, so that no other page's sector can fail it.
    pub isolates_loads: bool,
    /// The frame of the cached state, if that may not be the page's newest.
    pub cache_handle: Option<CacheHandle>,
    /// The position of the state to start from.
    start: Position,
    /// That state, or `None` if it is the cached one.
    base: Option<Content>,
    /// The start and the end of the needed part of the page's runs, and of its buffer.
    run_indexes: [usize; 2],
    buffer_offsets: [usize; 2],
}

impl Plan {
    /// Returns `None` if an installed image has replaced the history at `target`. The plan starts
    /// from `cached_position` if that saves work.
    #[inline]
    pub fn new(
        catalog: &Catalog,
        ordinal: Ordinal,
        target: Position,
        cached_position: Option<Position>,
    ) -> Option<Self> {
        assert!(!catalog.table.packed_pages.has_page(ordinal), "page {ordinal} is still packed");
        let page = catalog.table.get_active(ordinal);
        let (base, next_version) = match page {
            Some(page) => page.find_base(target)?,
            None => (
                Version { content: catalog.table.get_content(ordinal), ..Version::default() },
                None,
            ),
        };
        let cached_position =
            cached_position.filter(|position| (base.position..=target).contains(position));
        let mut plan = Self {
            ordinal,
            target,
            isolates_loads: false,
            cache_handle: None,
            start: cached_position.unwrap_or(base.position),
            base: cached_position.is_none().then_some(base.content),
            run_indexes: [0; 2],
            buffer_offsets: [0; 2],
        };
        match (page.filter(|page| plan.start < target.min(page.newest)), next_version) {
            (Some(page), Some(end)) => plan.select_runs(page, end),
            (Some(page), None) if target >= page.oldest_pending => {
                let records = catalog.get_buffered_records(page);
                plan.select_runs(page, Position(get_first_position(records).0 - 1));
                plan.select_buffered_records(records);
            }
            _ => {}
        }
        Some(plan)
    }

    /// Like [`Self::new`] for the pending records after `start`, without the state there. The result
    /// is [`Content::DAMAGED`] unless one of them initializes the page.
    #[cold]
    pub fn without_base(
        catalog: &Catalog,
        ordinal: Ordinal,
        target: Position,
        start: Position,
    ) -> Option<Self> {
        let plan = Self::new(catalog, ordinal, target, Some(start))?;
        Some(Self { base: plan.base.or(Some(Content::DAMAGED)), ..plan })
    }

    /// Loads no image, so that only a record which initializes the page gives a result.
    pub fn skip_base(&mut self) {
        self.base = self.base.and(Some(Content::DAMAGED));
    }

    /// Returns whether the cached state is the page at `target`.
    #[inline]
    pub fn is_cache_hit(&self) -> bool {
        self.base.is_none() && !self.needs_records()
    }

    #[inline]
    pub fn needs_records(&self) -> bool {
        self.run_indexes[0] < self.run_indexes[1] || self.buffer_offsets[0] < self.buffer_offsets[1]
    }

    #[inline]
    pub fn get_runs<'a>(&self, page: &'a ActivePage) -> &'a [Run] {
        &page.runs.as_slice()[self.run_indexes[0]..self.run_indexes[1]]
    }

    /// Selects among the runs that end at or before `end`.
    #[inline(always)]
    fn select_runs(&mut self, page: &ActivePage, end: Position) {
        if !page.runs.is_empty() {
            let first_index = page.count_runs_up_to(self.start);
            let end_index = page.count_runs_up_to(Position(self.target.0 - 1)) + 1;
            self.run_indexes =
                [first_index, end_index.min(page.count_runs_up_to(end)).max(first_index)];
        }
    }

    #[inline(always)]
    fn select_buffered_records(&mut self, records: &[u8]) {
        let [start_offset, end_offset] = &mut self.buffer_offsets;
        for record in iter_records(records).take_while(|record| record.position <= self.target) {
            prefetch_ahead(records, *end_offset);
            if record.position > self.start && record.initializes_page() {
                (self.base, self.run_indexes, *start_offset) =
                    (Some(Content::ABSENT), [0; 2], *end_offset);
            }
            *end_offset += record.get_encoded_bytes();
            if record.position <= self.start {
                *start_offset = *end_offset;
            }
        }
    }
}

pub(crate) struct Reconstruction {
    pub data: PageData,
    /// `data` includes exactly the records up to here.
    pub position: Position,
    pub target: Position,
    /// Once loaded, the records from `applied_bytes` on are those after `position`, up to `target`.
    records: Vec<u8>,
    applied_bytes: usize,
    missing_load_count: u32,
    /// With a failure, the reconstruction is useless.
    pub load_failure: Option<LoadFailure>,
}

impl Reconstruction {
    /// Returns a finished reconstruction whose result is `content`, which is not an image.
    pub fn from_marker(content: Content, target: Position) -> Self {
        Self {
            data: PageData::Unloaded(content),
            position: Position(0),
            target,
            records: Vec::new(),
            applied_bytes: 0,
            missing_load_count: 0,
            load_failure: None,
        }
    }

    /// Starts to follow `plan`. The page must not have changed since it was made.
    pub fn start(pages: &mut Pages, plan: &Plan, owner: LoadOwner, priority: IoPriority) -> Self {
        let Pages { catalog, cache, storage, counters, .. } = pages;
        let mut state = Self::from_marker(plan.base.unwrap_or_default(), plan.target);
        state.position = plan.start;
        let image_load = Load {
            owner,
            priority,
            file: StoreFile::Images,
            offset: 0,
            length: 0,
            checksum: 0,
            is_compressed: false,
            output_offset: 0,
            is_alone: plan.isolates_loads,
        };
        if plan.base.is_none() {
            let handle =
                plan.cache_handle.unwrap_or_else(|| catalog.table.get_cache_handle(plan.ordinal));
            let image = cache.use_page(handle, &catalog.arena);
            state.data = PageData::Loaded(storage.io.copy_to_buffer(image));
        } else if let Some(base) = plan.base
            && let Some(address) = base.get_address()
        {
            if let Some(&image) = storage.images.find_unwritten_image(base, &storage.io) {
                state.data = PageData::Loaded(storage.io.copy_to_buffer(&image));
            } else {
                storage.io.push_load(Load {
                    offset: address.get_offset(),
                    length: address.get_length() as u32,
                    checksum: base.checksum,
                    is_compressed: address.is_compressed(),
                    ..image_load
                });
                state.missing_load_count += 1;
                counters.images_read += 1;
            }
        }
        let Some(page) = catalog.table.get_active(plan.ordinal) else { return state };
        let buffered_records =
            &catalog.get_buffered_records(page)[plan.buffer_offsets[0]..plan.buffer_offsets[1]];
        let runs = plan.get_runs(page);
        state.records = storage.io.take_record_list(
            runs.iter().map(Run::get_length).sum::<usize>() + buffered_records.len(),
        );
        for run in runs {
            if let Some(records) = storage.runs.get_unwritten_records(run, &storage.io) {
                state.records.extend_from_slice(records);
                continue;
            }
            storage.io.push_load(Load {
                file: StoreFile::Runs,
                offset: run.get_offset(),
                length: run.get_length() as u32,
                checksum: run.checksum,
                output_offset: state.records.len(),
                ..image_load
            });
            state.records.resize(state.records.len() + run.get_length(), 0);
            state.missing_load_count += 1;
            counters.runs_read += 1;
        }
        state.records.extend_from_slice(buffered_records);
        if !runs.is_empty() && !state.is_waiting_for_disk() {
            state.trim_records();
        }
        state
    }

    #[inline]
    pub fn is_waiting_for_disk(&self) -> bool {
        self.missing_load_count > 0
    }

    /// Returns the memory of the copied records, which does not change.
    #[inline]
    pub fn get_record_bytes(&self) -> usize {
        self.records.capacity()
    }

    /// Returns whether it has had to load or copy more records than most reconstructions.
    #[inline]
    pub fn has_many_records(&self) -> bool {
        self.get_record_bytes() > POOLED_RECORD_BYTES
    }

    #[inline]
    pub fn get_unapplied_records(&self) -> &[u8] {
        &self.records[self.applied_bytes..]
    }

    /// Takes the `data` of `load`, and returns its checksum if it is intact. It may keep a buffer
    /// that holds nothing else.
    pub fn complete_load(
        &mut self,
        pages: &mut Pages,
        load: &Load,
        data: LoadedData<'_>,
    ) -> Option<u32> {
        let result = self.accept_data(pages, load, data);
        self.load_failure = self.load_failure.or(result.err());
        self.missing_load_count -= 1;
        if !self.is_waiting_for_disk() && self.load_failure.is_none() {
            self.trim_records();
        }
        result.ok()
    }

    #[inline(always)]
    fn accept_data(
        &mut self,
        pages: &mut Pages,
        load: &Load,
        data: LoadedData<'_>,
    ) -> Result<u32, LoadFailure> {
        let (buffer, offset) = data.ok_or(LoadFailure::ReadError)?;
        let bytes = &buffer[offset..][..load.length as usize];
        if load.is_compressed {
            let mut page = pages.storage.io.take_buffer(PAGE_SIZE);
            decompress_image(bytes, load.checksum, page.as_page_mut())
                .ok_or(LoadFailure::ChecksumMismatch)?;
            self.data = PageData::Loaded(page);
            return Ok(load.checksum);
        }
        let checksum =
            verify_content_checksum(bytes, load.checksum).ok_or(LoadFailure::ChecksumMismatch)?;
        if load.file == StoreFile::Runs {
            self.records[load.output_offset..][..bytes.len()].copy_from_slice(bytes);
        } else if load.is_alone {
            self.data = PageData::Loaded(std::mem::take(buffer));
        } else {
            self.data = PageData::Loaded(pages.storage.io.copy_to_buffer(bytes));
        }
        Ok(checksum)
    }

    /// Applies records for one step, or until one is at or past `end`. Returns their count and their cost.
    #[inline(always)]
    pub fn apply_records(
        &mut self,
        pages: &mut Pages,
        page_id: PageId,
        end: Position,
    ) -> (u64, u64) {
        let (mut record_count, mut cost_nanos) = (0, 0);
        while cost_nanos < MAX_COST_NANOS_PER_STEP
            && self.position < end
            && let Some(record_nanos) = self.apply_record(pages, page_id)
        {
            record_count += 1;
            cost_nanos += record_nanos;
        }
        (record_count, cost_nanos.into())
    }

    /// Applies the next record, if there is one. Returns its cost.
    #[inline(always)]
    pub fn apply_record(&mut self, pages: &mut Pages, page_id: PageId) -> Option<u32> {
        let record = Record::decode(&mut &self.records[self.applied_bytes..])?;
        self.applied_bytes += record.get_encoded_bytes();
        self.position = record.position;
        if matches!(self.data, PageData::Unloaded(content) if content == Content::ABSENT || record.initializes_page())
        {
            self.data = PageData::Loaded(pages.storage.io.take_zeroed_page());
        }
        if let PageData::Loaded(page) = &mut self.data
            && let Err(error) = pages.format.apply_record(
                page_id,
                record.position,
                record.payload,
                page.as_page_mut(),
            )
        {
            self.data = PageData::Unloaded(Content::REDO_FAILED);
            pages.count_redo_failure(page_id, record.position, error);
        }
        Some(record.get_cost_nanos())
    }

    /// Gives its buffers back to `pages`.
    #[inline]
    pub fn recycle_buffer(self, pages: &mut Pages) {
        if let PageData::Loaded(buffer) = self.data {
            pages.storage.io.recycle_buffer(buffer);
        }
        pages.storage.io.recycle_record_list(self.records);
    }

    /// Excludes the records of the first and the last run that are outside the needed range.
    fn trim_records(&mut self) {
        self.applied_bytes = split_records(&self.records, self.position).0.len();
        let needed_bytes = split_records(self.get_unapplied_records(), self.target).0.len();
        self.records.truncate(self.applied_bytes + needed_bytes);
    }
}
