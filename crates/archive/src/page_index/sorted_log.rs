//! A range of the log in the order of the index: a stored run, or log that was sorted in memory.

use std::collections::BTreeMap;
use std::sync::Arc;

use surgepage_format::{FileId, PageId, Position, RecordSink, Truncation};
use surgepage_protocol::shard::StripeHasher;

use super::truncations::TruncationSorter;
use super::{BlockPointer, EntryKind, EntryList, Key, RunName};
use crate::SegmentRange;

/// The limits of a bounded sorter: 18 MB of entries, their payloads, and 7 MB of truncations. A run
/// of level 0 fits if its records have at least 60 bytes.
const MAX_ENTRY_COUNT: usize = 288_000;
const MAX_PAYLOAD_BYTES: usize = 20 << 20;
const MAX_TRUNCATION_COUNT: usize = 100_000;

/// The records and the truncations of one range of the log.
pub struct SortedLog {
    /// It holds what is after the start, and up to the end.
    pub range: SegmentRange,
    pub(crate) entries: SortedEntries,
    pub(crate) truncations: SortedEntries,
    /// The shifts that the keys of `truncations` have. See [`super::truncations`].
    pub(crate) truncation_shifts: Vec<u8>,
}

pub(crate) enum SortedEntries {
    InMemory(Arc<EntryList>),
    /// A run, and the pointers in its root.
    Stored(RunName, Vec<BlockPointer>),
}

impl SortedLog {
    /// Returns the memory that it occupies.
    pub fn get_memory_bytes(&self) -> usize {
        let count_bytes = |entries: &SortedEntries| match entries {
            SortedEntries::InMemory(list) => size_of::<EntryList>() + list.get_memory_bytes(),
            SortedEntries::Stored(_, pointers) => size_of_val(&pointers[..]),
        };
        size_of::<Self>() + count_bytes(&self.entries) + count_bytes(&self.truncations)
    }
}

/// Takes records in log order, and builds a [`SortedLog`].
pub struct LogSorter {
    /// What is outside this range is discarded.
    window: SegmentRange,
    /// Whether the window ends early once the memory's limits are reached.
    is_bounded: bool,
    last_position: Position,
    entries: EntryList,
    truncations: TruncationSorter,
    /// See [`EntryKind::HighestBlock`]. A file without an item has 0.
    block_counts: BTreeMap<FileId, u64>,
    hasher: StripeHasher,
}

impl LogSorter {
    /// Creates a sorter for the records in `window`.
    pub fn new(window: SegmentRange) -> Self {
        let (entries, truncations, block_counts) = Default::default();
        let (last_position, hasher) = (window.start, StripeHasher::new(FileId(0)));
        Self {
            window,
            is_bounded: false,
            last_position,
            entries,
            truncations,
            block_counts,
            hasher,
        }
    }

    /// Creates a sorter for as much of `window` as fits its limits. It reuses the memory of `entries`.
    pub(super) fn create_bounded(window: SegmentRange, mut entries: EntryList) -> Self {
        entries.clear();
        Self { is_bounded: true, entries, ..Self::new(window) }
    }

    pub(super) fn get_window_end(&self) -> Position {
        self.window.end
    }

    /// Returns the log from the window's start up to `end`, which must be complete.
    pub fn finish(mut self, end: Position) -> SortedLog {
        self.entries.sort();
        if !self.is_bounded {
            self.entries.shrink_to_fit();
        }
        let (truncations, truncation_shifts) = self.truncations.finish();
        let entries = SortedEntries::InMemory(Arc::new(self.entries));
        SortedLog {
            range: SegmentRange { end, ..self.window },
            entries,
            truncations,
            truncation_shifts,
        }
    }

    /// Returns whether a change at `position` belongs to the log.
    #[inline]
    fn accept_position(&mut self, position: Position) -> bool {
        if !self.window.contains(position) {
            return false;
        }
        let is_full = self.entries.get_entry_count() >= MAX_ENTRY_COUNT
            || self.entries.get_payload_bytes() >= MAX_PAYLOAD_BYTES
            || self.truncations.get_entry_count() >= MAX_TRUNCATION_COUNT;
        if is_full && self.is_bounded && position > self.last_position {
            self.window.end = self.last_position;
            return false;
        }
        self.last_position = position;
        true
    }
}

impl RecordSink for LogSorter {
    fn push_record(&mut self, page_id: PageId, position: Position, payload_parts: &[&[u8]]) {
        if !self.accept_position(position) {
            return;
        }
        let key = Key::compute(&mut self.hasher, page_id, false);
        self.entries.push_parts(key, position, EntryKind::Record, payload_parts);
        let block_count = self.block_counts.entry(page_id.file).or_default();
        if u64::from(page_id.block) >= *block_count {
            *block_count = u64::from(page_id.block) + 1;
            let (key, payload) = (Key::for_file_size(page_id.file), page_id.block.to_le_bytes());
            self.entries.push_parts(key, position, EntryKind::HighestBlock, &[&payload]);
        }
    }

    fn push_truncation(&mut self, position: Position, truncation: Truncation) {
        if truncation.first_file <= truncation.last_file && self.accept_position(position) {
            self.truncations.push_truncation(position, truncation);
            let lower_count = |_: &FileId, block_count: &mut u64| {
                *block_count = (*block_count).min(truncation.block_count.into());
                *block_count == 0
            };
            let files = truncation.first_file..=truncation.last_file;
            self.block_counts.extract_if(files, lower_count).for_each(drop);
        }
    }
}
