//! A range of the log in the order of the index: a stored run, or log that was sorted in memory.

use std::collections::BTreeMap;
use std::sync::Arc;

use surgepage_format::{FileId, PageId, Position, RecordSink, Truncation};

use super::{BlockPointer, EntryKind, EntryList, Key, RunName};
use crate::SegmentRange;

/// The records and the truncations of one range of the log.
pub struct SortedLog {
    /// It holds what is after the start, and up to the end.
    pub range: SegmentRange,
    /// In log order.
    pub(crate) truncations: Vec<(Position, Truncation)>,
    pub(crate) entries: SortedEntries,
}

pub(crate) enum SortedEntries {
    InMemory(Arc<EntryList>),
    /// A run, and the pointers in its root.
    Stored(RunName, Vec<BlockPointer>),
}

impl SortedLog {
    /// Returns the memory that it occupies.
    pub fn get_memory_bytes(&self) -> usize {
        let entry_bytes = match &self.entries {
            SortedEntries::InMemory(entries) => entries.get_memory_bytes(),
            SortedEntries::Stored(_, pointers) => size_of_val(&pointers[..]),
        };
        size_of::<Self>() + size_of_val(&self.truncations[..]) + entry_bytes
    }

    /// Returns the position and the block count of each truncation of `file` up to `end`.
    pub(crate) fn list_truncations(
        &self,
        file: FileId,
        end: Position,
    ) -> impl Iterator<Item = (Position, u32)> {
        let truncations = self.truncations.iter().take_while(move |(position, _)| *position <= end);
        truncations
            .filter(move |(_, truncation)| {
                (truncation.first_file..=truncation.last_file).contains(&file)
            })
            .map(|(position, truncation)| (*position, truncation.block_count))
    }
}

/// Takes records in log order, and builds a [`SortedLog`].
pub struct LogSorter {
    /// What is outside this range is discarded.
    window: SegmentRange,
    entries: EntryList,
    truncations: Vec<(Position, Truncation)>,
    /// See [`EntryKind::HighestBlock`].
    block_counts: BTreeMap<FileId, u64>,
}

impl LogSorter {
    /// Creates a sorter for the records in `window`.
    pub fn new(window: SegmentRange) -> Self {
        let (entries, truncations, block_counts) = Default::default();
        Self { window, entries, truncations, block_counts }
    }

    /// Returns the log from the window's start up to `end`, which must be complete.
    pub fn finish(mut self, end: Position) -> SortedLog {
        self.entries.sort();
        SortedLog {
            range: SegmentRange { end, ..self.window },
            truncations: self.truncations,
            entries: SortedEntries::InMemory(Arc::new(self.entries)),
        }
    }
}

impl RecordSink for LogSorter {
    fn push_record(&mut self, page_id: PageId, position: Position, payload_parts: &[&[u8]]) {
        if !self.window.contains(position) {
            return;
        }
        self.entries.push_parts(Key::for_page(page_id), position, EntryKind::Record, payload_parts);
        let block_count = self.block_counts.entry(page_id.file).or_default();
        if u64::from(page_id.block) >= *block_count {
            *block_count = u64::from(page_id.block) + 1;
            let (key, payload) = (Key::for_file_size(page_id.file), page_id.block.to_le_bytes());
            self.entries.push_parts(key, position, EntryKind::HighestBlock, &[&payload]);
        }
    }

    fn push_truncation(&mut self, position: Position, truncation: Truncation) {
        if self.window.contains(position) && truncation.first_file <= truncation.last_file {
            self.truncations.push((position, truncation));
            let files = truncation.first_file..=truncation.last_file;
            for (_, block_count) in self.block_counts.range_mut(files) {
                *block_count = (*block_count).min(truncation.block_count.into());
            }
        }
    }
}
