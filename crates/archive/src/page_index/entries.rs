//! The keys and the entries of the index, and a list of them in memory.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use surgepage_format::{FileId, PageId, Position, RecordFormat, prefetch_line};
use surgepage_protocol::page_interval::PageContent;
use surgepage_protocol::shard::{STRIPE_PAGES, StripeHasher};

use crate::SegmentRange;

const STRIPE_SLOT_COUNT: u64 = 2 * STRIPE_PAGES as u64;

/// The low bits of [`Key::build_sort_key`], which hold an index.
const INDEX_BITS: u32 = u32::BITS - STRIPE_SLOT_COUNT.ilog2();
const INDEX_MASK: u64 = (1 << INDEX_BITS) - 1;

/// How many entries ahead a sequential reader of a sorted list loads a payload into the CPU cache.
const PREFETCH_DISTANCE: usize = 8;

/// A page, or the size of a file. Keys sort by shard, for every shard count.
///
/// Every field is a whole word, since a copy of smaller ones stalls the merge's loop.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(from = "StoredKey", into = "StoredKey")]
pub(crate) struct Key {
    stripe_hash: u64,
    /// The high and the low half, which need less alignment than a `u128`.
    file: [u64; 2],
    /// Twice the block, plus 1 for the size of a file.
    slot: u64,
}

/// The stripe's hash, the file, the block, and whether it is the size of a file.
type StoredKey = (u32, [u64; 2], u32, bool);

impl From<StoredKey> for Key {
    #[inline]
    fn from((stripe_hash, file, block, is_file_size): StoredKey) -> Self {
        let slot = u64::from(block) << 1 | u64::from(is_file_size);
        Self { stripe_hash: stripe_hash.into(), file, slot }
    }
}

impl From<Key> for StoredKey {
    fn from(key: Key) -> Self {
        (key.get_stripe_hash(), key.file, key.get_page_id().block, key.is_file_size())
    }
}

impl Key {
    pub fn for_page(page_id: PageId) -> Self {
        Self::compute(&mut StripeHasher::new(page_id.file), page_id, false)
    }

    pub fn for_file_size(file: FileId) -> Self {
        Self::compute(&mut StripeHasher::new(file), PageId { file, block: 0 }, true)
    }

    #[inline]
    pub fn compute(hasher: &mut StripeHasher, page_id: PageId, is_file_size: bool) -> Self {
        let PageId { file: FileId(file), block } = page_id;
        let stripe_hash = (hasher.hash_stripe(page_id) >> 32) as u32;
        (stripe_hash, [(file >> 64) as u64, file as u64], block, is_file_size).into()
    }

    #[inline]
    pub fn get_page_id(self) -> PageId {
        let file = u128::from(self.file[0]) << 64 | u128::from(self.file[1]);
        PageId::new(file, (self.slot >> 1) as u32)
    }

    pub fn get_stripe_hash(self) -> u32 {
        self.stripe_hash as u32
    }

    #[inline]
    pub fn is_file_size(self) -> bool {
        self.slot % 2 == 1
    }

    /// Returns an integer that sorts as `(self, index)` does, unless two stripes have one hash.
    #[inline]
    pub fn build_sort_key(self, index: usize) -> u64 {
        self.stripe_hash << 32 | (self.slot % STRIPE_SLOT_COUNT) << INDEX_BITS | index as u64
    }

    #[inline]
    pub fn shares_stripe(&self, other: &Self) -> bool {
        (self.file, self.slot / STRIPE_SLOT_COUNT) == (other.file, other.slot / STRIPE_SLOT_COUNT)
    }
}

/// Returns the index in a result of [`Key::build_sort_key`].
pub(super) fn extract_index(sort_key: u64) -> usize {
    (sort_key & INDEX_MASK) as usize
}

/// Returns whether two results of [`Key::build_sort_key`] have the same stripe hash.
pub(super) fn share_stripe_hash(left: &u64, right: &u64) -> bool {
    left >> 32 == right >> 32
}

/// Entries of one key and position sort in this order. A block stores the discriminant.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum EntryKind {
    /// A record's payload.
    Record,
    /// The page after the record at the same position. No payload means that redo has failed.
    Image,
    /// The `u32` block of a record, if that is higher than any that the run has written to the file
    /// so far. A truncation lowers that mark to its block count.
    HighestBlock,
    /// See [`super::truncations`]. These entries have a directory of their own.
    Truncation,
}

#[derive(Clone, Copy)]
pub(crate) struct Entry<'a> {
    pub key: Key,
    pub position: Position,
    pub kind: EntryKind,
    pub payload: &'a [u8],
}

impl Entry<'_> {
    /// Returns whether a reader of this entry needs no earlier one of its key.
    pub fn is_base(&self, format: &dyn RecordFormat) -> bool {
        self.kind != EntryKind::Record || format.describe_record(self.payload).initializes_page
    }

    /// Applies a record or an image to `content`.
    pub fn apply_to(&self, format: &dyn RecordFormat, content: &mut PageContent) {
        if self.kind == EntryKind::Record {
            return content.apply_record(
                format,
                self.key.get_page_id(),
                self.position,
                self.payload,
            );
        }
        *content =
            self.payload.to_vec().try_into().map_or(PageContent::RedoFailed, PageContent::Image);
    }

    /// Returns the file size that an [`EntryKind::HighestBlock`] states.
    pub fn get_block_count(&self) -> u64 {
        let bytes = self.payload.try_into().expect("decoding has checked the length");
        u64::from(u32::from_le_bytes(bytes)) + 1
    }
}

/// An entry whose payload is a range of some buffer.
#[derive(Clone)]
pub(super) struct StoredEntry {
    pub key: Key,
    pub position: Position,
    pub kind: EntryKind,
    pub payload: Range<u32>,
}

impl StoredEntry {
    #[inline]
    pub fn borrow_from<'a>(&self, buffer: &'a [u8]) -> Entry<'a> {
        let Self { key, position, kind, ref payload } = *self;
        Entry {
            key,
            position,
            kind,
            payload: &buffer[payload.start as usize..payload.end as usize],
        }
    }
}

/// Entries whose payloads share one allocation.
#[derive(Default)]
pub(crate) struct EntryList {
    entries: Vec<StoredEntry>,
    payloads: Vec<u8>,
    /// The sort keys, once [`Self::sort`] has run. The entries themselves do not move.
    order: Vec<u64>,
}

impl EntryList {
    pub(super) fn from_parts(entries: Vec<StoredEntry>, payloads: Vec<u8>) -> Self {
        Self { entries, payloads, order: Vec::new() }
    }

    #[inline]
    pub fn push_parts(&mut self, key: Key, position: Position, kind: EntryKind, parts: &[&[u8]]) {
        let start = self.payloads.len() as u32;
        parts.iter().for_each(|part| self.payloads.extend_from_slice(part));
        let end = self.payloads.len().try_into().expect("a list is smaller than 4 GiB");
        self.entries.push(StoredEntry { key, position, kind, payload: start..end });
    }

    pub fn push_entry(&mut self, entry: Entry) {
        self.push_parts(entry.key, entry.position, entry.kind, &[entry.payload]);
    }

    /// Sorts by key. The entries of one key keep their order, and none may be added afterwards.
    pub fn sort(&mut self) {
        let Self { entries, order, .. } = self;
        assert!(entries.len() as u64 <= INDEX_MASK, "a list is smaller than 4 GiB");
        order.extend(entries.iter().zip(0..).map(|(entry, index)| entry.key.build_sort_key(index)));
        order.sort_unstable();
        let get_key = |sort_key: &u64| &entries[extract_index(*sort_key)].key;
        for group in order.chunk_by_mut(share_stripe_hash) {
            if group[1..].iter().any(|other| !get_key(other).shares_stripe(get_key(&group[0]))) {
                group.sort_by_key(get_key);
            }
        }
    }

    pub fn shrink_to_fit(&mut self) {
        self.entries.shrink_to_fit();
        self.payloads.shrink_to_fit();
        self.order.shrink_to_fit();
    }

    pub fn clear(&mut self) {
        self.entries.clear();
        self.payloads.clear();
        self.order.clear();
    }

    pub fn get_entry_count(&self) -> usize {
        self.entries.len()
    }

    pub fn get_payload_bytes(&self) -> usize {
        self.payloads.len()
    }

    pub fn get_memory_bytes(&self) -> usize {
        size_of_val(&self.entries[..]) + self.payloads.len() + size_of_val(&self.order[..])
    }

    #[inline]
    pub fn get_entry(&self, index: usize) -> Option<Entry<'_>> {
        let index = self.order.get(index).map_or(index, |sort_key| extract_index(*sort_key));
        self.entries.get(index).map(|entry| entry.borrow_from(&self.payloads))
    }

    /// Starts to load the memory that a sequential reader needs soon after `index`.
    #[inline]
    pub(super) fn prefetch_after(&self, index: usize) {
        if let Some([near, .., far]) =
            self.order.get(index + PREFETCH_DISTANCE..=index + 2 * PREFETCH_DISTANCE)
        {
            let far_entry = self.entries[extract_index(*far)..].as_ptr().cast::<u8>();
            prefetch_line(far_entry);
            prefetch_line(far_entry.wrapping_add(size_of::<StoredEntry>() - 1));
            let Range { start, end } = self.entries[extract_index(*near)].payload;
            for offset in [start, start.midpoint(end), end] {
                prefetch_line(self.payloads.as_ptr().wrapping_add(offset as usize));
            }
        }
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = Entry<'_>> {
        (0..self.entries.len()).filter_map(|index| self.get_entry(index))
    }

    /// Returns the entries of `key` in `window`. The list must be sorted.
    pub fn find_entries(
        &self,
        key: Key,
        window: SegmentRange,
    ) -> impl DoubleEndedIterator<Item = Entry<'_>> {
        let [start, end] = [window.start, window.end].map(|position| {
            let precedes = |entry: &StoredEntry| (entry.key, entry.position) <= (key, position);
            match self.order.is_empty() {
                true => self.entries.partition_point(precedes),
                false => (self.order)
                    .partition_point(|sort_key| precedes(&self.entries[extract_index(*sort_key)])),
            }
        });
        (start..end).filter_map(|index| self.get_entry(index))
    }
}
