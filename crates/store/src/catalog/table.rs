//! The table of pages: 12 bytes for each page, plus an [`ActivePage`] for recent ones.
//!
//! A packed page is not active, and must be unpacked before any change.

use std::iter::zip;
use std::ops::Range;

use arrayvec::ArrayVec;
use surgepage_format::{PageId, Position};
use surgepage_protocol::shard::STRIPE_PAGES;

use super::entries::{CacheHandle, Entry, EntryTable};
use super::packed::PackedPages;
use super::packed_run::PackedRun;
use super::page::{ActivePage, QueueState};
use crate::location::{Content, ImageAddress};
use crate::memory::{MappedList, Reservation};
use crate::ordinal::Ordinal;
use crate::prefetch::{MAX_BATCH_PAGES, prefetch};

/// The address of an entry whose checksum is the index of an [`ActivePage`].
const ACTIVE: ImageAddress = ImageAddress::from_marker(255);

/// The entry of a packed page without an image. That of any other has its content.
const PACKED_ABSENT: Content = Content { address: ImageAddress::from_marker(254), checksum: 0 };

const STALE_ENTRIES_PER_STEP: usize = 64;

pub(crate) type StripeContents = [Content; STRIPE_PAGES as usize];

impl Entry {
    #[inline]
    fn get_active_index(&self) -> Option<usize> {
        (self.content.address == ACTIVE).then_some(self.content.checksum as usize)
    }
}

#[derive(Clone, Copy, Default)]
struct Stripe {
    first_page: [u8; PageId::ENCODED_BYTES],
    /// How many of its pages have pending records.
    pending_count: u8,
}

pub(crate) struct PageTable {
    stripes: MappedList<Stripe>,
    entries: EntryTable,
    /// Not a slab, whose lookup reads the element's tag and so cannot be prefetched.
    active_pages: MappedList<ActivePage>,
    active_count: usize,
    /// The elements of `active_pages` that belong to no page, and have the default value.
    /// Compaction leaves indexes that are past the end.
    unused_active_indexes: MappedList<u32>,
    pub packed_pages: PackedPages,
}

impl PageTable {
    /// Creates an empty table that can grow well past `expected_bytes`.
    pub fn new(expected_bytes: u64, memory_limit_bytes: u64) -> std::io::Result<Self> {
        Ok(Self {
            stripes: MappedList::new(Reservation::new(expected_bytes / 8)?),
            entries: EntryTable::new(expected_bytes)?,
            active_pages: MappedList::new(Reservation::new(expected_bytes)?),
            packed_pages: PackedPages::new(expected_bytes, memory_limit_bytes)?,
            active_count: 0,
            unused_active_indexes: MappedList::new(Reservation::new(expected_bytes / 16)?),
        })
    }

    pub fn use_huge_pages(&self, uses_huge_pages: bool) {
        self.stripes.use_huge_pages(uses_huge_pages);
        self.entries.use_huge_pages(uses_huge_pages);
        self.active_pages.use_huge_pages(uses_huge_pages);
        self.packed_pages.use_huge_pages(uses_huge_pages);
    }

    /// See [`MappedList::pop_expected_page`].
    pub fn pop_expected_page(&mut self) -> Option<Range<usize>> {
        (self.stripes.pop_expected_page())
            .or_else(|| self.entries.pop_expected_page())
            .or_else(|| self.active_pages.pop_expected_page())
            .or_else(|| self.packed_pages.pop_expected_page())
    }

    /// Gives one more huge page to the lists that every lookup uses, until they have room for
    /// `min_active_bytes` of active pages. Returns whether it did.
    pub fn prefault_huge_page(&mut self, min_active_bytes: usize) -> bool {
        self.stripes.prefault_huge_page(0)
            || self.entries.prefault_huge_page()
            || self.active_pages.prefault_huge_page(min_active_bytes)
    }

    /// Returns the memory of those huge pages that the lists do not use yet.
    #[inline]
    pub fn get_spare_bytes(&self) -> usize {
        self.stripes.get_spare_bytes()
            + self.entries.get_spare_bytes()
            + self.active_pages.get_spare_bytes()
    }

    /// Frees [`Self::get_spare_bytes`].
    pub fn release_spare_memory(&mut self) {
        self.stripes.release_unused_memory();
        self.entries.release_spare_memory();
        self.active_pages.release_unused_memory();
    }

    pub fn get_stripe_count(&self) -> u32 {
        self.stripes.len() as u32
    }

    /// Returns how many pages are active or packed.
    pub fn get_active_count(&self) -> usize {
        self.active_count + self.packed_pages.get_page_count()
    }

    /// Returns the part of [`Self::get_active_bytes`] that belongs to pages.
    pub fn get_used_active_bytes(&self) -> usize {
        self.active_count * size_of::<ActivePage>() + self.packed_pages.get_memory_bytes()
    }

    pub fn get_index_bytes(&self) -> usize {
        size_of_val(&self.stripes[..]) + self.entries.get_memory_bytes()
    }

    /// Returns the part of [`Self::get_index_bytes`] that new pages can reuse.
    pub fn get_reusable_bytes(&self, unused_stripe_count: usize) -> usize {
        unused_stripe_count * size_of::<Stripe>() + self.entries.get_unused_bytes()
    }

    /// See [`EntryTable::release_entries`].
    pub fn release_entries(&mut self, stripe_index: u32) {
        self.entries.release_entries(stripe_index);
    }

    /// See [`EntryTable::compact_entries`].
    pub fn compact_entries(&mut self) -> bool {
        self.entries.compact_entries()
    }

    pub fn get_active_bytes(&self) -> usize {
        size_of_val(&self.active_pages[..])
            + size_of_val(&self.unused_active_indexes[..])
            + self.packed_pages.get_memory_bytes()
    }

    #[inline]
    pub fn get_page_id(&self, ordinal: Ordinal) -> PageId {
        let first_page =
            PageId::from_bytes(&self.stripes[(ordinal / STRIPE_PAGES) as usize].first_page);
        PageId { block: first_page.block + ordinal % STRIPE_PAGES, ..first_page }
    }

    /// Sets the first page of the stripe at `stripe_index`. A new stripe's pages are absent.
    pub fn set_first_page(&mut self, stripe_index: u32, first_page: PageId) {
        while stripe_index >= self.get_stripe_count() {
            assert!(stripe_index < u32::MAX / STRIPE_PAGES, "a worker is limited to 2^32 pages");
            self.stripes.push(Stripe::default());
            self.entries.add_stripe();
        }
        self.stripes[stripe_index as usize].first_page = first_page.to_bytes();
    }

    /// Returns whether no page of the stripe exists at any retained position.
    pub fn is_stripe_empty(&self, stripe_index: u32) -> bool {
        self.entries
            .get_entries(stripe_index)
            .1
            .iter()
            .all(|entry| entry.content == Content::ABSENT)
    }

    /// Settles all the pages of a stripe, if it has never had any. Returns whether it did.
    #[inline]
    pub fn fill_new_stripe(&mut self, stripe_index: u32, contents: &StripeContents) -> bool {
        let is_new = !self.entries.has_entries(stripe_index);
        if is_new {
            self.entries.add_dense_entries(stripe_index, contents);
        }
        is_new
    }

    /// Returns the stripe's active pages as a mask.
    #[inline]
    pub fn get_active_mask(&self, stripe_index: u32) -> u32 {
        let (first_ordinal, entries) = self.entries.get_entries(stripe_index);
        let bits = entries.iter().rev().map(|entry| u32::from(entry.content.address == ACTIVE));
        bits.fold(0, |mask, bit| mask << 1 | bit) << (first_ordinal % STRIPE_PAGES)
    }

    /// Returns the images of the stripe's pages that are not active.
    #[inline]
    pub fn list_inactive_images(&self, stripe_index: u32) -> impl Iterator<Item = ImageAddress> {
        let entries = self.entries.get_entries(stripe_index).1.iter();
        entries.filter_map(|entry| entry.content.get_address())
    }

    /// Returns whether the page may exist at some retained position.
    #[inline]
    pub fn has_history(&self, ordinal: Ordinal) -> bool {
        self.entries[ordinal].content != Content::ABSENT
    }

    /// Returns whether the page exists at its newest position.
    #[inline]
    pub fn is_present(&self, ordinal: Ordinal) -> bool {
        self.get_active(ordinal).map_or(self.has_history(ordinal), ActivePage::is_present)
    }

    /// Returns the content of the page's latest version.
    #[inline(always)]
    pub fn get_content(&self, ordinal: Ordinal) -> Content {
        match self.entries[ordinal].content {
            Content { address: ACTIVE, checksum: index } => {
                self.active_pages[index as usize].latest.content
            }
            PACKED_ABSENT => Content::ABSENT,
            content => content,
        }
    }

    /// Gives `content`'s checksum to the page's version in the same slot, if it has one.
    pub fn set_checksum(&mut self, ordinal: Ordinal, content: Content) {
        if let Some(page) = self.get_active_mut(ordinal) {
            let mut versions = page.older_versions.iter_mut().chain([&mut page.latest]);
            if let Some(version) =
                versions.rfind(|version| version.content.address == content.address)
            {
                version.content = content;
            }
        } else if self.entries[ordinal].content.address == content.address {
            self.entries[ordinal].content = content;
        }
    }

    /// Returns a position that no pending record of the page precedes, if it has any.
    #[inline(always)]
    pub fn get_oldest_pending(&self, ordinal: Ordinal) -> Option<Position> {
        match self.get_active(ordinal) {
            Some(page) => page.has_pending_records().then_some(page.oldest_pending),
            None => self.packed_pages.get_oldest_pending(ordinal),
        }
    }

    /// Returns the position of the page's newest record or version, or 0 if the page is settled.
    pub fn get_newest(&self, ordinal: Ordinal) -> Position {
        (self.get_active(ordinal).map(|page| page.newest))
            .or_else(|| Some(self.packed_pages.get_record(ordinal)?.position))
            .or_else(|| Some(self.packed_pages.get_run(ordinal)?.run.end))
            .unwrap_or_default()
    }

    /// Must follow the packing of a settled page. Returns whether the page was absent.
    #[inline]
    pub(super) fn mark_as_packed(&mut self, ordinal: Ordinal) -> bool {
        *self.get_pending_count_mut(ordinal) += 1;
        let is_absent = !self.has_history(ordinal);
        if is_absent {
            self.entries[ordinal].content = PACKED_ABSENT;
        }
        is_absent
    }

    /// Makes a packed page active, with its run. The caller must add its record.
    pub(super) fn unpack_run(&mut self, ordinal: Ordinal) -> &mut ActivePage {
        let (content, run) = (self.get_content(ordinal), self.packed_pages.get_run(ordinal));
        self.packed_pages.remove_page(ordinal);
        let page = self.activate_page(ordinal);
        (page.latest.content, page.queue_state) = (content, QueueState::Unpacked);
        if let Some(PackedRun { oldest_pending, run }) = run {
            (page.oldest_pending, page.newest) = (oldest_pending, run.end);
            page.pending_cost_nanos = run.cost_nanos.into();
            page.runs.push(run);
        }
        page
    }

    /// Removes stale entries from the front of the packed pages' queue, where they would hold back
    /// the applied position, or frees its memory. Returns whether there was work.
    pub fn trim_packed_queue(&mut self) -> bool {
        for popped_count in 0..STALE_ENTRIES_PER_STEP {
            let Some((_, ordinal)) = self.packed_pages.peek_entry() else {
                return self.packed_pages.release_memory();
            };
            let state = self.get_active(ordinal).map(|page| page.queue_state);
            let is_queued =
                self.packed_pages.has_page(ordinal) || state == Some(QueueState::Unpacked);
            if is_queued && !self.packed_pages.is_first_entry_obsolete() {
                return popped_count > 0;
            }
            self.packed_pages.pop_entry(Position::MAX);
        }
        true
    }

    /// Gives the page `content` at every retained position. Returns its state if it was active.
    #[inline(always)]
    pub fn settle_page(&mut self, ordinal: Ordinal, content: Content) -> Option<ActivePage> {
        // Mutable access would allocate the entry of a page that stays absent.
        if self.entries[ordinal].content == content {
            return None;
        }
        let entry = &mut self.entries[ordinal];
        let index = entry.get_active_index();
        entry.content = content;
        let page = std::mem::take(&mut self.active_pages[index?]);
        self.active_count -= 1;
        self.unused_active_indexes.push(index? as u32);
        Some(page)
    }

    #[inline]
    pub fn is_active(&self, ordinal: Ordinal) -> bool {
        self.entries[ordinal].content.address == ACTIVE
    }

    #[inline]
    pub fn get_active(&self, ordinal: Ordinal) -> Option<&ActivePage> {
        Some(&self.active_pages[self.entries[ordinal].get_active_index()?])
    }

    #[inline]
    pub fn get_active_mut(&mut self, ordinal: Ordinal) -> Option<&mut ActivePage> {
        Some(&mut self.active_pages[self.entries[ordinal].get_active_index()?])
    }

    #[inline]
    pub fn get_pending_mut(&mut self, ordinal: Ordinal) -> Option<&mut ActivePage> {
        self.get_active_mut(ordinal).filter(|page| page.has_pending_records())
    }

    /// Returns the page's [`ActivePage`], to which the caller must add a record or a version.
    #[inline(always)]
    pub fn activate_page(&mut self, ordinal: Ordinal) -> &mut ActivePage {
        let index = self.find_or_add_active_index(ordinal);
        &mut self.active_pages[index]
    }

    /// Like [`Self::activate_page`], with [`Self::get_pending_count_mut`].
    #[inline(always)]
    pub(super) fn activate_page_with_count(
        &mut self,
        ordinal: Ordinal,
    ) -> (&mut ActivePage, &mut u8) {
        let index = self.find_or_add_active_index(ordinal);
        (
            &mut self.active_pages[index],
            &mut self.stripes[(ordinal / STRIPE_PAGES) as usize].pending_count,
        )
    }

    #[inline(always)]
    fn find_or_add_active_index(&mut self, ordinal: Ordinal) -> usize {
        self.entries[ordinal].get_active_index().unwrap_or_else(|| self.add_active_page(ordinal))
    }

    #[inline(never)]
    fn add_active_page(&mut self, ordinal: Ordinal) -> usize {
        assert!(!self.packed_pages.has_page(ordinal), "page {ordinal} is still packed");
        self.active_count += 1;
        let (content, index) = (self.entries[ordinal].content, self.assign_active_element(ordinal));
        let page = &mut self.active_pages[index];
        (page.ordinal, page.latest.content) = (ordinal, content);
        index
    }

    /// Returns the element's index.
    #[inline(always)]
    fn assign_active_element(&mut self, ordinal: Ordinal) -> usize {
        let length = self.active_pages.len() as u32;
        let mut unused_indexes = std::iter::from_fn(|| self.unused_active_indexes.pop());
        let index = unused_indexes.find(|index| *index < length).unwrap_or_else(|| {
            self.active_pages.push(ActivePage::default());
            length
        });
        self.entries[ordinal].content = Content { address: ACTIVE, checksum: index };
        index as usize
    }

    /// Frees some elements of `active_pages`, if its unused ones exceed `max_unused_bytes`. They
    /// count as pinned, and would otherwise slow writers for good. Returns whether it did.
    pub fn compact_active_pages(&mut self, max_unused_bytes: usize) -> bool {
        const ELEMENTS_PER_STEP: usize = 256;
        let unused_count = self.active_pages.len() - self.active_count;
        if unused_count < max_unused_bytes / size_of::<ActivePage>() + ELEMENTS_PER_STEP {
            return false;
        }
        for _ in 0..ELEMENTS_PER_STEP {
            let page = self.active_pages.pop().expect("unused elements remain");
            let ordinal = page.ordinal;
            if self.entries[ordinal].get_active_index() == Some(self.active_pages.len()) {
                let index = self.assign_active_element(ordinal);
                self.active_pages[index] = page;
            }
        }
        self.active_pages.release_unused_memory();
        self.unused_active_indexes.release_unused_memory();
        true
    }

    /// Starts to load the state of the pages at `ordinals` into the CPU cache.
    #[inline]
    pub fn prefetch_pages(&self, mut ordinals: impl Iterator<Item = Ordinal>) {
        loop {
            let batch: ArrayVec<_, MAX_BATCH_PAGES> =
                ordinals.by_ref().take(MAX_BATCH_PAGES).collect();
            drop(self.prefetch_active_pages(&batch));
            if !batch.is_full() {
                return;
            }
        }
    }

    /// Like [`Self::prefetch_pages`], for at most [`MAX_BATCH_PAGES`]. Returns the active ones.
    #[inline(always)]
    pub fn prefetch_active_pages(
        &self,
        ordinals: &[Ordinal],
    ) -> impl ExactSizeIterator<Item = &ActivePage> + Clone + use<'_> {
        let mut entries = [&Entry::EMPTY; MAX_BATCH_PAGES];
        let entries = &mut entries[..ordinals.len()];
        for (entry, ordinal) in zip(&mut *entries, ordinals) {
            *entry = &self.entries[*ordinal];
            prefetch(*entry);
        }
        if self.packed_pages.get_page_count() > 0 {
            ordinals.iter().for_each(|ordinal| self.packed_pages.prefetch_stripe(*ordinal));
            ordinals.iter().for_each(|ordinal| self.packed_pages.prefetch_run(*ordinal));
        }
        // This loop has no branch that depends on a page.
        let (mut indexes, mut active_count) = ([0; MAX_BATCH_PAGES], 0);
        for entry in entries {
            indexes[active_count] = entry.content.checksum;
            active_count += usize::from(entry.content.address == ACTIVE);
        }
        let active_pages = &self.active_pages[..];
        indexes[..active_count].iter().for_each(|index| prefetch(&active_pages[*index as usize]));
        (0..active_count).map(move |index| &active_pages[indexes[index] as usize])
    }

    /// Starts to load the memory of the next `page_count` pages that become active.
    #[inline]
    pub fn prefetch_unused_pages(&self, page_count: usize) {
        for index in self.unused_active_indexes.iter().rev().take(page_count) {
            self.active_pages.get(*index as usize).inspect(|page| prefetch(*page));
        }
    }

    #[inline]
    pub fn prefetch_stripe(&self, ordinal: Ordinal) {
        prefetch(&self.stripes[(ordinal / STRIPE_PAGES) as usize]);
    }

    /// Returns how many pages of the page's stripe have pending records.
    #[inline]
    pub fn get_pending_count(&self, ordinal: Ordinal) -> u8 {
        self.stripes[(ordinal / STRIPE_PAGES) as usize].pending_count
    }

    #[inline]
    pub fn get_pending_count_mut(&mut self, ordinal: Ordinal) -> &mut u8 {
        &mut self.stripes[(ordinal / STRIPE_PAGES) as usize].pending_count
    }

    #[inline]
    pub fn get_cache_handle(&self, ordinal: Ordinal) -> CacheHandle {
        self.entries[ordinal].cache_handle
    }

    #[inline]
    pub fn set_cache_handle(&mut self, ordinal: Ordinal, handle: CacheHandle) {
        self.entries[ordinal].cache_handle = handle;
    }
}
