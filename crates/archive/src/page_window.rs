//! The pages of one range of a shard, and their history, while a reconstruction applies the log.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use surgepage_format::{PAGE_SIZE, Page, PageId, Position, RecordFormat, Truncation};
use surgepage_protocol::page_interval::{MAX_INTERVAL_RECORD_BYTES, PageContent, PageInterval};

use crate::Extent;

/// The limits on one interval, which bound the redo of a read at an old position.
const MAX_INTERVAL_RECORD_COUNT: u32 = 256;
const MAX_INTERVAL_COST_NANOS: u64 = 200_000;

#[derive(Default)]
struct PageState {
    /// The snapshot's image already holds the changes up to this position.
    snapshot_position: Position,
    content: PageContent,
    /// Oldest first. Empty until the page changes after `history_start`.
    intervals: VecDeque<PageInterval>,
    /// The record count and the cost of the last interval.
    chain_length: (u32, u64),
    memory_bytes: usize,
}

fn estimate_interval_bytes(interval: &PageInterval) -> usize {
    // The list of records has spare capacity.
    PAGE_SIZE + 2 * interval.get_record_bytes()
}

impl PageState {
    /// Starts an interval at the current content. Returns the memory that it adds.
    fn start_interval(&mut self, start: Position) -> usize {
        let is_oldest = self.intervals.is_empty();
        self.intervals.push_back(PageInterval::new(start, is_oldest, self.content.clone()));
        self.chain_length = (0, 0);
        PAGE_SIZE
    }

    /// Applies a record, or a truncation without `payload`. Returns the memory that it adds.
    fn apply_change(
        &mut self,
        format: &dyn RecordFormat,
        history_start: Position,
        (page_id, position, payload): (PageId, Position, Option<&[u8]>),
    ) -> usize {
        if position <= self.snapshot_position {
            return 0;
        }
        let mut added_bytes = 0;
        if position > history_start && self.intervals.is_empty() {
            added_bytes += self.start_interval(history_start);
        }
        match payload {
            Some(payload) => self.content.apply_record(format, page_id, position, payload),
            None => self.content = PageContent::Absent,
        }
        if let Some(interval) = self.intervals.back_mut() {
            let (record_count, cost_nanos) = &mut self.chain_length;
            let has_room = *record_count < MAX_INTERVAL_RECORD_COUNT
                && *cost_nanos < MAX_INTERVAL_COST_NANOS
                && interval.get_record_bytes() < MAX_INTERVAL_RECORD_BYTES;
            if let Some(payload) = payload.filter(|_| has_room) {
                let previous_bytes = estimate_interval_bytes(interval);
                interval.push_record(position, payload);
                *record_count += 1;
                *cost_nanos += u64::from(format.describe_record(payload).cost_nanos);
                added_bytes += estimate_interval_bytes(interval) - previous_bytes;
            } else {
                added_bytes += self.start_interval(position);
            }
        }
        self.memory_bytes += added_bytes;
        added_bytes
    }
}

/// What a window does with a damaged block of a snapshot.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum DamagePolicy {
    Fail,
    /// Only a source's block gives [`PageContent::Damaged`] pages. No other copy has its pages, so a
    /// failure would keep the whole shard from loading.
    MarkInSource,
    Mark,
}

/// The pages from `first_page` to before `end_page`. `end_page` drops when they exceed the memory
/// limit, but one page always remains.
pub(crate) struct PageWindow<'a> {
    format: &'a dyn RecordFormat,
    history_start: Position,
    pub damage_policy: DamagePolicy,
    pages: BTreeMap<PageId, PageState>,
    /// Those of `pages` that are not absent. Only they cost a truncation time.
    present_pages: BTreeSet<PageId>,
    /// If set, the window ignores all other pages.
    selected_pages: Option<BTreeSet<PageId>>,
    /// If set, the window ignores later changes, and a page that exceeds the memory limit by itself
    /// loses its oldest intervals.
    history_end: Option<Position>,
    first_page: PageId,
    end_page: Option<PageId>,
    memory_bytes: usize,
    memory_limit_bytes: usize,
}

/// A page and its intervals, oldest first. There is at least one.
pub type PageHistory = (PageId, Vec<PageInterval>);

impl<'a> PageWindow<'a> {
    pub fn new(
        format: &'a dyn RecordFormat,
        history_start: Position,
        first_page: PageId,
        memory_limit_bytes: usize,
    ) -> Self {
        let (pages, present_pages, end_page, memory_bytes) = Default::default();
        Self {
            format,
            history_start,
            damage_policy: DamagePolicy::Fail,
            pages,
            present_pages,
            selected_pages: None,
            history_end: None,
            first_page,
            end_page,
            memory_bytes,
            memory_limit_bytes,
        }
    }

    pub fn select_pages(&mut self, page_ids: BTreeSet<PageId>) {
        self.selected_pages = Some(page_ids);
    }

    /// Keeps only the newest history up to `end` that fits in memory.
    pub fn limit_history(&mut self, end: Position) {
        self.history_end = Some(end);
    }

    fn covers_position(&self, position: Position) -> bool {
        self.history_end.is_none_or(|end| position <= end)
    }

    pub fn select_inserted_pages(&mut self) {
        self.select_pages(self.pages.keys().copied().collect());
    }

    pub fn get_first_page(&self) -> PageId {
        self.first_page
    }

    pub fn precedes_end(&self, page_id: PageId) -> bool {
        self.end_page.is_none_or(|end_page| page_id < end_page)
    }

    /// Ends the window before `page_id` if it has no room for further pages once `pending_page_count`
    /// are inserted. A quarter of the memory is left for the log's changes, since the pages that an
    /// overflow removes must be read again.
    pub fn end_if_full(&mut self, page_id: PageId, pending_page_count: usize) {
        let memory_bytes = self.memory_bytes + pending_page_count * PAGE_SIZE;
        if memory_bytes > self.memory_limit_bytes / 4 * 3
            && self.selected_pages.is_none()
            && page_id > self.first_page
            && self.precedes_end(page_id)
        {
            let removed_pages = self.pages.split_off(&page_id);
            self.memory_bytes -=
                removed_pages.values().map(|page| page.memory_bytes).sum::<usize>();
            self.present_pages.split_off(&page_id);
            self.end_page = Some(page_id);
        }
    }

    /// Returns whether the window covers a page of `extent`.
    pub fn overlaps_extent(&self, extent: Extent) -> bool {
        let first_page = extent.first.max(self.first_page);
        let page_id = match &self.selected_pages {
            Some(page_ids) => page_ids.range(first_page..).next().copied(),
            None => Some(first_page),
        };
        page_id.is_some_and(|page_id| extent.contains(page_id) && self.precedes_end(page_id))
    }

    /// Like [`Self::insert_page`], with the `image` of a [`crate::StoredPage`].
    pub fn insert_stored_page(
        &mut self,
        page_id: PageId,
        position: Position,
        image: Option<Box<Page>>,
    ) {
        self.insert_page(
            page_id,
            position,
            image.map_or(PageContent::RedoFailed, PageContent::Image),
        );
    }

    pub fn covers_page(&self, page_id: PageId) -> bool {
        page_id >= self.first_page
            && self.precedes_end(page_id)
            && self.selected_pages.as_ref().is_none_or(|page_ids| page_ids.contains(&page_id))
    }

    /// Adds the page's state at `snapshot_position`, which is at or before `history_start`.
    pub fn insert_page(
        &mut self,
        page_id: PageId,
        snapshot_position: Position,
        content: PageContent,
    ) {
        if self.covers_page(page_id) {
            self.present_pages.extend((content != PageContent::Absent).then_some(page_id));
            let memory_bytes = PAGE_SIZE;
            let page = PageState { snapshot_position, content, memory_bytes, ..Default::default() };
            self.pages.insert(page_id, page);
            self.add_memory(memory_bytes);
        }
    }

    pub fn apply_record(&mut self, page_id: PageId, position: Position, payload: &[u8]) {
        if !self.covers_position(position) || !self.covers_page(page_id) {
            return;
        }
        let Some(page) = self.pages.get_mut(&page_id) else {
            self.insert_page(page_id, Position(0), PageContent::Absent);
            return self.apply_record(page_id, position, payload);
        };
        let (change, was_absent) =
            ((page_id, position, Some(payload)), page.content == PageContent::Absent);
        let added_bytes = page.apply_change(self.format, self.history_start, change);
        if was_absent && page.content != PageContent::Absent {
            self.present_pages.insert(page_id);
        }
        self.add_memory(added_bytes);
    }

    pub fn apply_truncation(&mut self, position: Position, truncation: Truncation) {
        if !self.covers_position(position) {
            return;
        }
        let first_page = PageId { file: truncation.first_file, block: truncation.block_count };
        let last_page = PageId { file: truncation.last_file, block: u32::MAX };
        let mut added_bytes = 0;
        let remove_page = |&page_id: &PageId| {
            truncation.removes_page(page_id) && {
                let page = self.pages.get_mut(&page_id).expect("a present page is in the window");
                let change = (page_id, position, None);
                added_bytes += page.apply_change(self.format, self.history_start, change);
                page.content == PageContent::Absent
            }
        };
        self.present_pages.extract_if(first_page..=last_page, remove_page).for_each(drop);
        self.add_memory(added_bytes);
    }

    pub fn iterate_present_pages(&self) -> impl Iterator<Item = PageId> {
        self.present_pages.iter().copied()
    }

    pub fn has_present_pages(&self) -> bool {
        !self.present_pages.is_empty()
    }

    fn add_memory(&mut self, byte_count: usize) {
        self.memory_bytes += byte_count;
        while self.memory_bytes > self.memory_limit_bytes
            && self.pages.len() > 1
            && let Some((page_id, page)) = self.pages.pop_last()
        {
            self.memory_bytes -= page.memory_bytes;
            self.present_pages.remove(&page_id);
            self.end_page = Some(page_id);
        }
        while self.memory_bytes > self.memory_limit_bytes
            && self.history_end.is_some()
            && let Some(page) = self.pages.values_mut().next()
            && page.intervals.len() > 1
            && let Some(interval) = page.intervals.pop_front()
        {
            page.memory_bytes -= estimate_interval_bytes(&interval);
            self.memory_bytes -= estimate_interval_bytes(&interval);
        }
    }

    /// Returns each selected page before `end_page`, even if it is absent at every position.
    pub fn into_selected_histories(self) -> Vec<PageHistory> {
        let absent_interval = PageInterval::new(self.history_start, true, PageContent::Absent);
        let page_ids = self.selected_pages.iter().flatten().filter(|id| self.covers_page(**id));
        let mut histories =
            BTreeMap::from_iter(page_ids.map(|id| (*id, vec![absent_interval.clone()])));
        histories.extend(self.into_histories().0);
        histories.into_iter().collect()
    }

    /// Returns the pages that exist at some position from `history_start` on, and `end_page`.
    pub fn into_histories(self) -> (Vec<PageHistory>, Option<PageId>) {
        let histories = self.pages.into_iter().filter_map(|(page_id, page)| match page.content {
            _ if !page.intervals.is_empty() => Some((page_id, page.intervals.into())),
            PageContent::Absent => None,
            content => Some((page_id, vec![PageInterval::new(self.history_start, true, content)])),
        });
        (histories.collect(), self.end_page)
    }
}
