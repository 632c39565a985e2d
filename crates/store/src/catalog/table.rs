//! The dense table of pages: 12 bytes for each page, plus an [`ActivePage`] for recent ones.

use std::collections::VecDeque;
use std::hint::select_unpredictable;
use std::ops::Range;

use surgepage_format::{PageId, Position};
use surgepage_protocol::shard::STRIPE_PAGES;

use super::page::{ActivePage, Content, ReadPlan, Version};
use crate::cache::CacheHandle;
use crate::prefetch::prefetch;

/// A page's index in the table: its stripe's index times [`STRIPE_PAGES`], plus its offset.
pub(crate) type Ordinal = u32;

pub(crate) fn list_ordinals(stripe_index: u32) -> Range<Ordinal> {
    stripe_index * STRIPE_PAGES..(stripe_index + 1) * STRIPE_PAGES
}

const ABSENT: u32 = u32::MAX;
const REDO_FAILED: u32 = u32::MAX - 1;
const DAMAGED: u32 = u32::MAX - 2;
const ACTIVE: u32 = u32::MAX - 3;

/// The memory of an older version and its expiry entry, with spare capacity.
const VERSION_MEMORY_BYTES: usize = 96;

/// The memory of an element of `active_pages`, with its ordinal and its unused index.
const ACTIVE_PAGE_MEMORY_BYTES: usize = size_of::<ActivePage>() + 2 * size_of::<u32>();

#[derive(Clone, Copy)]
struct Entry {
    /// An image slot, or one of the constants above.
    slot_or_tag: u32,
    /// The image's checksum, or the index of the [`ActivePage`].
    value: u32,
    cache_handle: CacheHandle,
}

impl Entry {
    const EMPTY: Self = Self { slot_or_tag: ABSENT, value: 0, cache_handle: CacheHandle::UNCACHED };

    fn set_content(&mut self, content: Content) {
        (self.slot_or_tag, self.value) = match content {
            Content::Absent => (ABSENT, 0),
            Content::RedoFailed => (REDO_FAILED, 0),
            Content::Damaged => (DAMAGED, 0),
            Content::Stored { slot, checksum } => (slot, checksum),
        };
    }
}

/// The state of a page. `Active` is a reference to an [`ActivePage`] or an owned one.
#[derive(Clone, Copy, serde::Serialize, serde::Deserialize)]
pub(crate) enum PageState<Active> {
    /// The page has this content at every retained position.
    Settled(Content),
    Active(Active),
}

#[derive(Default)]
pub(crate) struct PageTable {
    /// The first page of each stripe.
    first_pages: Vec<[u8; PageId::ENCODED_BYTES]>,
    entries: Vec<Entry>,
    /// Not a slab, whose lookup reads the element's tag and so cannot be prefetched.
    active_pages: Vec<ActivePage>,
    /// The page that last used each element of `active_pages`.
    active_ordinals: Vec<Ordinal>,
    active_count: usize,
    /// The elements of `active_pages` that belong to no page, and have the default value.
    /// Compaction leaves indexes that are past the end.
    unused_active_indexes: Vec<u32>,
    /// Each version's position and page. Its predecessor expires when the horizon gets there.
    /// The order is only roughly by position, which can delay an expiry by up to `history`.
    expiry_queue: VecDeque<(Position, Ordinal)>,
    /// The horizon of the last expiry.
    expired_position: Position,
}

impl PageTable {
    /// The memory of one stripe.
    pub const STRIPE_BYTES: usize =
        PageId::ENCODED_BYTES + STRIPE_PAGES as usize * size_of::<Entry>();

    pub fn get_stripe_count(&self) -> u32 {
        self.first_pages.len() as u32
    }

    pub fn get_active_count(&self) -> usize {
        self.active_count
    }

    pub fn get_index_bytes(&self) -> usize {
        size_of_val(&self.first_pages[..]) + size_of_val(&self.entries[..])
    }

    pub fn get_backlog_bytes(&self) -> usize {
        self.active_pages.len() * ACTIVE_PAGE_MEMORY_BYTES
            + self.expiry_queue.len() * VERSION_MEMORY_BYTES
    }

    /// Returns [`Self::get_backlog_bytes`] without the elements that await reuse.
    pub fn get_used_backlog_bytes(&self) -> usize {
        let unused_count = self.active_pages.len() - self.active_count;
        self.get_backlog_bytes() - unused_count * ACTIVE_PAGE_MEMORY_BYTES
    }

    pub fn get_page_id(&self, ordinal: Ordinal) -> PageId {
        let first_page = PageId::from_bytes(&self.first_pages[(ordinal / STRIPE_PAGES) as usize]);
        PageId { block: first_page.block + ordinal % STRIPE_PAGES, ..first_page }
    }

    /// Makes the stripe at `stripe_index` an empty one that begins with `first_page`.
    pub fn reset_stripe(
        &mut self,
        stripe_index: u32,
        first_page: PageId,
        retired_slots: &mut Vec<u32>,
    ) {
        if stripe_index >= self.get_stripe_count() {
            assert!(stripe_index < u32::MAX / STRIPE_PAGES, "a worker is limited to 2^32 pages");
            self.first_pages.resize(stripe_index as usize + 1, Default::default());
            self.entries.resize(list_ordinals(stripe_index).end as usize, Entry::EMPTY);
        }
        self.first_pages[stripe_index as usize] = first_page.to_bytes();
        for ordinal in list_ordinals(stripe_index) {
            self.collect_slots(ordinal, retired_slots);
            let entry = std::mem::replace(&mut self.entries[ordinal as usize], Entry::EMPTY);
            if entry.slot_or_tag == ACTIVE {
                self.remove_active(entry.value);
            }
        }
    }

    /// Returns whether no page of the stripe exists at any retained position.
    pub fn is_stripe_empty(&self, stripe_index: u32) -> bool {
        list_ordinals(stripe_index).all(|ordinal| !self.has_history(ordinal))
    }

    /// Returns whether the page may exist at some retained position.
    pub fn has_history(&self, ordinal: Ordinal) -> bool {
        self.entries[ordinal as usize].slot_or_tag != ABSENT
    }

    /// Returns whether the page exists at its newest position.
    pub fn is_present(&self, ordinal: Ordinal) -> bool {
        self.get_active(ordinal).map_or(self.has_history(ordinal), ActivePage::is_present)
    }

    pub fn collect_slots(&self, ordinal: Ordinal, slots: &mut Vec<u32>) {
        match self.get_state(ordinal) {
            PageState::Settled(content) => slots.extend(content.get_slot()),
            PageState::Active(page) => {
                slots.extend(page.list_versions().filter_map(|version| version.content.get_slot()))
            }
        }
    }

    #[inline]
    pub fn get_state(&self, ordinal: Ordinal) -> PageState<&ActivePage> {
        let entry = self.entries[ordinal as usize];
        PageState::Settled(match entry.slot_or_tag {
            ACTIVE => return PageState::Active(&self.active_pages[entry.value as usize]),
            ABSENT => Content::Absent,
            REDO_FAILED => Content::RedoFailed,
            DAMAGED => Content::Damaged,
            slot => Content::Stored { slot, checksum: entry.value },
        })
    }

    /// Sets the state of a page in a stripe that was just reset.
    pub fn restore_state(&mut self, ordinal: Ordinal, state: PageState<ActivePage>) {
        match state {
            PageState::Settled(content) => self.entries[ordinal as usize].set_content(content),
            PageState::Active(page) => {
                self.expiry_queue
                    .extend(page.list_versions().map(|version| (version.stamp.position, ordinal)));
                *self.activate_page(ordinal) = page;
            }
        }
    }

    #[inline]
    pub fn get_active(&self, ordinal: Ordinal) -> Option<&ActivePage> {
        match self.get_state(ordinal) {
            PageState::Active(page) => Some(page),
            PageState::Settled(_) => None,
        }
    }

    #[inline]
    pub fn is_active(&self, ordinal: Ordinal) -> bool {
        self.entries[ordinal as usize].slot_or_tag == ACTIVE
    }

    pub fn get_active_mut(&mut self, ordinal: Ordinal) -> Option<&mut ActivePage> {
        let entry = self.entries[ordinal as usize];
        (entry.slot_or_tag == ACTIVE).then(|| &mut self.active_pages[entry.value as usize])
    }

    /// Returns the page's [`ActivePage`], to which the caller must add a record or a version.
    #[inline(always)]
    pub fn activate_page(&mut self, ordinal: Ordinal) -> &mut ActivePage {
        if !self.is_active(ordinal) {
            self.insert_active(ordinal);
        }
        &mut self.active_pages[self.entries[ordinal as usize].value as usize]
    }

    fn insert_active(&mut self, ordinal: Ordinal) {
        let PageState::Settled(content) = self.get_state(ordinal) else { return };
        self.active_count += 1;
        self.assign_active_element(ordinal).latest.content = content;
    }

    #[inline]
    fn assign_active_element(&mut self, ordinal: Ordinal) -> &mut ActivePage {
        let length = self.active_pages.len() as u32;
        let mut unused_indexes = std::iter::from_fn(|| self.unused_active_indexes.pop());
        let index = unused_indexes.find(|index| *index < length).unwrap_or_else(|| {
            self.active_pages.push(ActivePage::default());
            self.active_ordinals.push(ordinal);
            length
        });
        self.active_ordinals[index as usize] = ordinal;
        let entry = &mut self.entries[ordinal as usize];
        (entry.slot_or_tag, entry.value) = (ACTIVE, index);
        &mut self.active_pages[index as usize]
    }

    /// Frees some elements of `active_pages`, if its unused ones exceed `max_unused_bytes`. They
    /// count as pinned, and would otherwise slow writers for good. Returns whether it did.
    pub fn compact_active_pages(&mut self, max_unused_bytes: usize) -> bool {
        const ELEMENTS_PER_STEP: usize = 256;
        let unused_count = self.active_pages.len() - self.active_count;
        if unused_count < max_unused_bytes / ACTIVE_PAGE_MEMORY_BYTES + ELEMENTS_PER_STEP {
            return false;
        }
        for _ in 0..ELEMENTS_PER_STEP {
            let last = self.active_pages.pop().zip(self.active_ordinals.pop());
            let (page, ordinal) = last.expect("unused elements remain");
            let index = self.entries[ordinal as usize].value as usize;
            if self.is_active(ordinal) && index == self.active_pages.len() {
                *self.assign_active_element(ordinal) = page;
            }
        }
        self.active_pages.shrink_to_fit();
        true
    }

    pub fn plan_read(&self, ordinal: Ordinal, position: Position) -> Option<ReadPlan> {
        match self.get_state(ordinal) {
            PageState::Settled(content) => Some(ReadPlan {
                base: Version { content, ..Version::default() },
                ..ReadPlan::default()
            }),
            PageState::Active(page) => page.plan_read(position),
        }
    }

    /// Returns the page, to which the caller must add a version at `position`.
    pub fn schedule_expiry(&mut self, ordinal: Ordinal, position: Position) -> &mut ActivePage {
        let entry = (position, ordinal);
        if entry.0 <= self.expired_position {
            self.expiry_queue.push_front(entry);
        } else {
            self.expiry_queue.push_back(entry);
        }
        self.activate_page(ordinal)
    }

    /// Takes the next page that has a version to expire at `horizon`.
    pub fn pop_expired_page(&mut self, horizon: Position) -> Option<Ordinal> {
        self.expired_position = horizon;
        self.expiry_queue.pop_front_if(|entry| entry.0 <= horizon).map(|(_, ordinal)| ordinal)
    }

    /// Expires every page at `horizon` in one sweep, and discards the slots that this frees.
    pub fn expire_all_pages(&mut self, horizon: Position) {
        let mut retired_slots = Vec::new();
        for ordinal in 0..self.entries.len() as Ordinal {
            self.expire_page(ordinal, horizon, &mut retired_slots);
            retired_slots.clear();
        }
        self.expired_position = horizon;
        self.expiry_queue.retain(|entry| entry.0 > horizon);
        self.expiry_queue.make_contiguous().sort_unstable();
    }

    /// Starts to load the state of the pages at `ordinals` into the CPU cache.
    #[inline]
    pub fn prefetch_pages(&self, ordinals: impl Iterator<Item = Ordinal> + Clone) {
        ordinals.clone().for_each(|ordinal| prefetch(&self.entries[ordinal as usize].value));
        let Some(first_page) = self.active_pages.first() else { return };
        for ordinal in ordinals {
            let entry = self.entries[ordinal as usize];
            let index = select_unpredictable(entry.slot_or_tag == ACTIVE, entry.value, 0);
            prefetch(self.active_pages.get(index as usize).unwrap_or(first_page));
        }
    }

    /// Starts to load the memory of the next `page_count` pages that become active.
    pub fn prefetch_unused_pages(&self, page_count: usize) {
        for index in self.unused_active_indexes.iter().rev().take(page_count) {
            self.active_pages.get(*index as usize).inspect(|page| prefetch(*page));
        }
    }

    /// Starts to load both ends of each page's older versions. It follows [`Self::prefetch_pages`].
    pub fn prefetch_versions(&self, ordinals: impl Iterator<Item = Ordinal>) {
        for page in ordinals.filter_map(|ordinal| self.get_active(ordinal)) {
            page.older_versions.first().inspect(|version| prefetch(*version));
            page.older_versions.last().inspect(|version| prefetch(*version));
        }
    }

    #[inline]
    pub fn prefetch_page_id(&self, ordinal: Ordinal) {
        prefetch(&self.first_pages[(ordinal / STRIPE_PAGES) as usize]);
    }

    /// Removes what no read at or after `horizon` needs. If that settles the page, returns the
    /// position of its remaining version, which the table then forgets.
    pub fn expire_page(
        &mut self,
        ordinal: Ordinal,
        horizon: Position,
        retired_slots: &mut Vec<u32>,
    ) -> Option<Position> {
        let page = self.get_active_mut(ordinal)?;
        page.expire_versions(horizon, retired_slots);
        if !page.pending.is_empty() || page.latest.stamp.position > horizon {
            return None;
        }
        let version = self.remove_active(self.entries[ordinal as usize].value).latest;
        self.entries[ordinal as usize].set_content(version.content);
        Some(version.stamp.position)
    }

    fn remove_active(&mut self, index: u32) -> ActivePage {
        self.active_count -= 1;
        self.unused_active_indexes.push(index);
        std::mem::take(&mut self.active_pages[index as usize])
    }

    pub fn get_cache_handle(&self, ordinal: Ordinal) -> CacheHandle {
        self.entries[ordinal as usize].cache_handle
    }

    pub fn set_cache_handle(&mut self, ordinal: Ordinal, handle: CacheHandle) {
        self.entries[ordinal as usize].cache_handle = handle;
    }
}
