//! The entries of the index, in memory and in a block.
//!
//! A block is a sequence of entries, each an [`EntryHeader`] in postcard's encoding and a payload.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use surgepage_format::{FileId, PageId, Position, RecordFormat};
use surgepage_protocol::page_interval::PageContent;
use surgepage_protocol::shard::hash_stripe;

use crate::SegmentRange;

/// A page, or the size of a file. Keys sort by shard, for every shard count.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct Key {
    stripe_hash: u32,
    /// The high and the low half, which need less alignment than a `u128`.
    file: [u64; 2],
    block: u32,
    is_file_size: bool,
}

impl Key {
    pub fn for_page(page_id: PageId) -> Self {
        let PageId { file: FileId(file), block } = page_id;
        let stripe_hash = (hash_stripe(page_id) >> 32) as u32;
        Self { stripe_hash, file: [(file >> 64) as u64, file as u64], block, is_file_size: false }
    }

    pub fn for_file_size(file: FileId) -> Self {
        Self { is_file_size: true, ..Self::for_page(PageId { file, block: 0 }) }
    }

    pub fn get_page_id(self) -> PageId {
        PageId::new(u128::from(self.file[0]) << 64 | u128::from(self.file[1]), self.block)
    }
}

/// Entries of one key and position sort in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum EntryKind {
    /// A record's payload.
    Record,
    /// The page after the record at the same position. No payload means that redo has failed.
    Image,
    /// The `u32` block of a record, if that is higher than any that the run has written to the file
    /// so far. A truncation lowers that mark to its block count.
    HighestBlock,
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

#[derive(Serialize, Deserialize)]
struct EntryHeader {
    /// The file, the block and `is_file_size`, unless the previous entry has the same key.
    key: Option<(u128, u32, bool)>,
    /// The position, minus that of the previous entry if it has the same key.
    position: u64,
    kind: EntryKind,
    payload_bytes: u32,
}

#[derive(Clone)]
struct StoredEntry {
    key: Key,
    position: Position,
    kind: EntryKind,
    payload: Range<u32>,
}

/// Entries whose payloads share one allocation.
#[derive(Clone, Default)]
pub(crate) struct EntryList {
    entries: Vec<StoredEntry>,
    payloads: Vec<u8>,
}

impl EntryList {
    pub fn push_parts(&mut self, key: Key, position: Position, kind: EntryKind, parts: &[&[u8]]) {
        let start = self.payloads.len() as u32;
        parts.iter().for_each(|part| self.payloads.extend_from_slice(part));
        let end = self.payloads.len().try_into().expect("a list is smaller than 4 GiB");
        self.entries.push(StoredEntry { key, position, kind, payload: start..end });
    }

    pub fn push_entry(&mut self, entry: Entry) {
        self.push_parts(entry.key, entry.position, entry.kind, &[entry.payload]);
    }

    /// Sorts by key and position, and frees the spare capacity.
    pub fn sort(&mut self) {
        self.entries.sort_unstable_by_key(|entry| (entry.key, entry.position, entry.payload.start));
        self.entries.shrink_to_fit();
        self.payloads.shrink_to_fit();
    }

    pub fn clear(&mut self) {
        self.entries.clear();
        self.payloads.clear();
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.entries.len() * size_of::<StoredEntry>() + self.payloads.len()
    }

    pub fn get_entry(&self, index: usize) -> Option<Entry<'_>> {
        self.entries.get(index).map(|entry| self.borrow_entry(entry))
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = Entry<'_>> {
        self.entries.iter().map(|entry| self.borrow_entry(entry))
    }

    /// Returns the entries of `key` in `window`. The list must be sorted.
    pub fn find_entries(
        &self,
        key: Key,
        window: SegmentRange,
    ) -> impl DoubleEndedIterator<Item = Entry<'_>> {
        let [start, end] = [window.start, window.end].map(|position| {
            self.entries.partition_point(|entry| (entry.key, entry.position) <= (key, position))
        });
        self.entries[start..end.max(start)].iter().map(|entry| self.borrow_entry(entry))
    }

    fn borrow_entry(&self, entry: &StoredEntry) -> Entry<'_> {
        let StoredEntry { key, position, kind, ref payload } = *entry;
        let payload = &self.payloads[payload.start as usize..payload.end as usize];
        Entry { key, position, kind, payload }
    }

    /// Decodes the entries that a [`BlockEncoder`] has written.
    pub fn decode_block(block: Vec<u8>) -> Option<Self> {
        let (mut entries, mut remainder) = (Vec::<StoredEntry>::new(), &block[..]);
        while !remainder.is_empty() {
            let header: EntryHeader;
            (header, remainder) = postcard::take_from_bytes(remainder).ok()?;
            let (key, position) = match header.key {
                Some((file, block, is_file_size)) => {
                    (Key { is_file_size, ..Key::for_page(PageId::new(file, block)) }, Position(0))
                }
                None => entries.last().map(|last| (last.key, last.position))?,
            };
            let (start, length) = ((block.len() - remainder.len()) as u32, header.payload_bytes);
            remainder = remainder.get(length as usize..)?;
            let is_size = header.kind == EntryKind::HighestBlock;
            if is_size != key.is_file_size || (is_size && length != 4) {
                return None;
            }
            let (position, payload) = (position + header.position, start..start + length);
            entries.push(StoredEntry { key, position, kind: header.kind, payload });
        }
        (!entries.is_empty()).then_some(Self { entries, payloads: block })
    }
}

/// Encodes sorted entries.
#[derive(Default)]
pub(super) struct BlockEncoder {
    pub bytes: Vec<u8>,
    /// The key and the position of the first entry, and of the last one.
    pub first: Option<(Key, Position)>,
    pub last: Option<(Key, Position)>,
}

impl BlockEncoder {
    pub fn push_entry(&mut self, Entry { key, position, kind, payload }: Entry) {
        self.first.get_or_insert((key, position));
        let previous = self.last.replace((key, position)).filter(|previous| previous.0 == key);
        let PageId { file, block } = key.get_page_id();
        let header = EntryHeader {
            key: previous.is_none().then_some((file.0, block, key.is_file_size)),
            position: position.0 - previous.map_or(0, |previous| previous.1.0),
            kind,
            payload_bytes: payload.len() as u32,
        };
        postcard::to_io(&header, &mut self.bytes).expect("a vector accepts every write");
        self.bytes.extend_from_slice(payload);
    }
}
