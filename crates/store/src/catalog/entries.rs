//! The page table's entry for each ordinal.
//!
//! A stripe gets a dense array of entries only with its second page. That halves the memory of a
//! one-page file. See `journal/design/store/small-files.md`.

use std::ops::{Index, IndexMut, Range};

use surgepage_protocol::shard::STRIPE_PAGES;

use crate::location::Content;
use crate::memory::{MappedList, Reservation};
use crate::ordinal::{Ordinal, list_ordinals};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Entry {
    pub content: Content,
    pub cache_handle: CacheHandle,
}

impl Entry {
    pub const EMPTY: Self = Self { content: Content::ABSENT, cache_handle: CacheHandle::UNCACHED };
}

/// A list that reuses its released elements. Each has an ordinal of its stripe.
struct Pool<T> {
    elements: MappedList<(Ordinal, T)>,
    /// Compaction leaves indexes that are past the end.
    unused_indexes: Vec<u32>,
    unused_count: usize,
}

impl<T> Pool<T> {
    fn new(expected_bytes: u64) -> std::io::Result<Self> {
        let elements = MappedList::new(Reservation::new(expected_bytes)?);
        Ok(Self { elements, unused_indexes: Vec::new(), unused_count: 0 })
    }

    fn insert_element(&mut self, element: (Ordinal, T)) -> u32 {
        let length = self.elements.len() as u32;
        let mut unused_indexes = std::iter::from_fn(|| self.unused_indexes.pop());
        let Some(index) = unused_indexes.find(|index| *index < length) else {
            self.elements.push(element);
            return length;
        };
        self.unused_count -= 1;
        self.elements[index as usize] = element;
        index
    }

    fn release_element(&mut self, index: u32) {
        self.unused_indexes.push(index);
        self.unused_count += 1;
    }

    fn get_unused_bytes(&self) -> usize {
        self.unused_count * size_of::<(Ordinal, T)>()
    }

    /// Frees some elements if over a quarter are unused, and returns whether it did. The handle of
    /// an element is `first_handle` + its index.
    fn compact_elements(&mut self, stripe_handles: &mut [u32], first_handle: u32) -> bool {
        const ELEMENTS_PER_STEP: usize = 256;
        if 4 * self.unused_count <= self.elements.len() {
            return false;
        }
        for _ in 0..self.unused_count.min(ELEMENTS_PER_STEP) {
            let element = self.elements.pop().expect("unused elements remain");
            let handle = &mut stripe_handles[(element.0 / STRIPE_PAGES) as usize];
            if *handle == first_handle + self.elements.len() as u32 {
                *handle = first_handle + self.insert_element(element);
            } else {
                self.unused_count -= 1;
            }
        }
        if self.unused_count == 0 {
            self.unused_indexes = Vec::new();
        }
        self.elements.release_unused_memory();
        true
    }
}

/// Set in a handle that is an index of `single_entries`, and clear in one of `dense_entries`.
const SINGLE_BIT: u32 = 1 << 31;

/// The handle of a stripe without entries.
const NO_ENTRIES: u32 = u32::MAX;

/// A page's frame index or, with the top bit set, the cache's miss count at the page's last miss.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct CacheHandle(pub u32);

impl CacheHandle {
    pub const UNCACHED: Self = Self(u32::MAX);
    pub const MISS_BIT: u32 = 1 << 31;

    #[inline]
    pub fn get_frame_index(self) -> Option<usize> {
        (self.0 < Self::MISS_BIT).then_some(self.0 as usize)
    }
}

/// An entry is empty until its first mutable access, which allocates it.
pub(super) struct EntryTable {
    stripe_handles: MappedList<u32>,
    dense_entries: Pool<[Entry; STRIPE_PAGES as usize]>,
    single_entries: Pool<Entry>,
}

impl EntryTable {
    pub fn new(expected_bytes: u64) -> std::io::Result<Self> {
        Ok(Self {
            stripe_handles: MappedList::new(Reservation::new(expected_bytes / 16)?),
            dense_entries: Pool::new(expected_bytes)?,
            single_entries: Pool::new(expected_bytes / 8)?,
        })
    }

    pub fn use_huge_pages(&self, uses_huge_pages: bool) {
        self.stripe_handles.use_huge_pages(uses_huge_pages);
        self.dense_entries.elements.use_huge_pages(uses_huge_pages);
        self.single_entries.elements.use_huge_pages(uses_huge_pages);
    }

    /// See [`MappedList::pop_expected_page`].
    pub fn pop_expected_page(&mut self) -> Option<Range<usize>> {
        self.dense_entries.elements.pop_expected_page()
    }

    /// See [`MappedList::prefault_huge_page`].
    pub fn prefault_huge_page(&mut self) -> bool {
        self.stripe_handles.prefault_huge_page(0)
            || self.dense_entries.elements.prefault_huge_page(0)
    }

    /// See [`MappedList::get_spare_bytes`].
    #[inline]
    pub fn get_spare_bytes(&self) -> usize {
        self.stripe_handles.get_spare_bytes() + self.dense_entries.elements.get_spare_bytes()
    }

    pub fn release_spare_memory(&mut self) {
        self.stripe_handles.release_unused_memory();
        self.dense_entries.elements.release_unused_memory();
    }

    pub fn get_memory_bytes(&self) -> usize {
        size_of_val(&self.stripe_handles[..])
            + size_of_val(&self.dense_entries.elements[..])
            + size_of_val(&self.single_entries.elements[..])
    }

    /// Returns the part of [`Self::get_memory_bytes`] that belongs to no stripe.
    pub fn get_unused_bytes(&self) -> usize {
        self.dense_entries.get_unused_bytes() + self.single_entries.get_unused_bytes()
    }

    /// Frees some of [`Self::get_unused_bytes`]. Returns whether it did.
    pub fn compact_entries(&mut self) -> bool {
        self.dense_entries.compact_elements(&mut self.stripe_handles, 0)
            | self.single_entries.compact_elements(&mut self.stripe_handles, SINGLE_BIT)
    }

    pub fn add_stripe(&mut self) {
        self.stripe_handles.push(NO_ENTRIES);
    }

    pub fn has_entries(&self, stripe_index: u32) -> bool {
        self.stripe_handles[stripe_index as usize] != NO_ENTRIES
    }

    /// Returns the stripe's allocated entries, and the ordinal of the first.
    #[inline]
    pub fn get_entries(&self, stripe_index: u32) -> (Ordinal, &[Entry]) {
        match self.stripe_handles[stripe_index as usize] {
            NO_ENTRIES => (0, &[]),
            handle @ SINGLE_BIT.. => {
                let (ordinal, entry) =
                    &self.single_entries.elements[(handle - SINGLE_BIT) as usize];
                (*ordinal, std::slice::from_ref(entry))
            }
            handle => {
                (stripe_index * STRIPE_PAGES, &self.dense_entries.elements[handle as usize].1)
            }
        }
    }

    /// Allocates all the entries of a stripe that has none.
    #[inline]
    pub fn add_dense_entries(
        &mut self,
        stripe_index: u32,
        contents: &[Content; STRIPE_PAGES as usize],
    ) {
        let entries =
            std::array::from_fn(|offset| Entry { content: contents[offset], ..Entry::EMPTY });
        self.stripe_handles[stripe_index as usize] =
            self.dense_entries.insert_element((stripe_index * STRIPE_PAGES, entries));
    }

    /// Makes the stripe's entries available to any stripe, if its pages are absent and uncached.
    pub fn release_entries(&mut self, stripe_index: u32) {
        let is_in_use = list_ordinals(stripe_index).map(|ordinal| self[ordinal]).any(|entry| {
            entry.content != Content::ABSENT || entry.cache_handle.get_frame_index().is_some()
        });
        if is_in_use {
            return;
        }
        match std::mem::replace(&mut self.stripe_handles[stripe_index as usize], NO_ENTRIES) {
            NO_ENTRIES => {}
            handle @ SINGLE_BIT.. => self.single_entries.release_element(handle - SINGLE_BIT),
            handle => self.dense_entries.release_element(handle),
        }
    }

    #[inline(always)]
    fn get_handle(&self, ordinal: Ordinal) -> u32 {
        self.stripe_handles[(ordinal / STRIPE_PAGES) as usize]
    }

    #[cold]
    fn get_sparse_entry(&self, ordinal: Ordinal) -> &Entry {
        match self.single_entries.elements.get((self.get_handle(ordinal) - SINGLE_BIT) as usize) {
            Some((single_ordinal, entry)) if *single_ordinal == ordinal => entry,
            _ => &Entry::EMPTY,
        }
    }

    #[cold]
    fn get_sparse_entry_mut(&mut self, ordinal: Ordinal) -> &mut Entry {
        let handle = &mut self.stripe_handles[(ordinal / STRIPE_PAGES) as usize];
        if *handle == NO_ENTRIES {
            *handle = SINGLE_BIT + self.single_entries.insert_element((ordinal, Entry::EMPTY));
        }
        let index = *handle - SINGLE_BIT;
        let (single_ordinal, entry) = self.single_entries.elements[index as usize];
        if single_ordinal == ordinal {
            return &mut self.single_entries.elements[index as usize].1;
        }
        self.single_entries.release_element(index);
        *handle =
            self.dense_entries.insert_element((ordinal, [Entry::EMPTY; STRIPE_PAGES as usize]));
        let entries = &mut self.dense_entries.elements[*handle as usize].1;
        entries[(single_ordinal % STRIPE_PAGES) as usize] = entry;
        &mut entries[(ordinal % STRIPE_PAGES) as usize]
    }
}

impl Index<Ordinal> for EntryTable {
    type Output = Entry;

    #[inline(always)]
    fn index(&self, ordinal: Ordinal) -> &Entry {
        match self.dense_entries.elements.get(self.get_handle(ordinal) as usize) {
            Some((_, entries)) => &entries[(ordinal % STRIPE_PAGES) as usize],
            None => self.get_sparse_entry(ordinal),
        }
    }
}

impl IndexMut<Ordinal> for EntryTable {
    #[inline(always)]
    fn index_mut(&mut self, ordinal: Ordinal) -> &mut Entry {
        let index = self.get_handle(ordinal) as usize;
        if index < self.dense_entries.elements.len() {
            &mut self.dense_entries.elements[index].1[(ordinal % STRIPE_PAGES) as usize]
        } else {
            self.get_sparse_entry_mut(ordinal)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn entries_match_a_dense_array() {
        const STRIPE_COUNT: u32 = 8;
        let (mut table, mut random) =
            (EntryTable::new(1 << 20).unwrap(), fastrand::Rng::with_seed(1));
        (0..STRIPE_COUNT).for_each(|_| table.add_stripe());
        let mut expected = [Entry::EMPTY; (STRIPE_COUNT * STRIPE_PAGES) as usize];
        for slot in 0..10_000 {
            let ordinal = random.u32(..STRIPE_COUNT * STRIPE_PAGES);
            if random.u32(..3) > 0 {
                let content =
                    Content { address: crate::location::ImageAddress(slot), checksum: ordinal };
                (table[ordinal].content, expected[ordinal as usize].content) = (content, content);
            } else {
                for ordinal in list_ordinals(ordinal / STRIPE_PAGES) {
                    if expected[ordinal as usize] != Entry::EMPTY {
                        (table[ordinal], expected[ordinal as usize]) = (Entry::EMPTY, Entry::EMPTY);
                    }
                }
            }
            table.release_entries(random.u32(..STRIPE_COUNT));
            if random.bool() {
                table.compact_entries();
            }
            assert!((0..).zip(expected).all(|(ordinal, entry)| table[ordinal] == entry));
        }
        assert!(table.dense_entries.elements.len() <= STRIPE_COUNT as usize);
        assert!(table.single_entries.elements.len() <= STRIPE_COUNT as usize);
    }
}
