//! The history of each file's size: 1 + its highest block that is present in this store.
//!
//! Each update sets or removes entries by key, so applying the journal gives the right result from
//! any point that precedes compaction's copy of every entry.

use std::collections::BTreeSet;
use std::ops::{Range, RangeInclusive};

use surgepage_format::{FileId, Position};

use super::size_map::{SizeKey, SizeMap};
use super::{SizeChange, Update};

/// The memory of a key in a B-tree that ascending insertions leave half full.
const KEY_MEMORY_BYTES: usize = 96;

/// A file has the size 0 before its first change.
#[derive(Default)]
pub(crate) struct FileSizes {
    block_counts: SizeMap,
    shrinking_changes: BTreeSet<SizeKey>,
    /// The newest position at which a file shrank.
    pub last_shrink_position: Position,
}

impl FileSizes {
    pub fn get_change_count(&self) -> usize {
        self.block_counts.change_count
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.block_counts.memory_bytes + self.shrinking_changes.len() * KEY_MEMORY_BYTES
    }

    pub fn get_size(&self, file: FileId, position: Position) -> u64 {
        self.block_counts.find_change(file, position).map_or(0, |(_, size)| size)
    }

    /// Returns the position of the file's newest change, if its size is then above 0.
    pub fn find_nonempty_since(&self, file: FileId) -> Option<Position> {
        let (position, size) = self.block_counts.find_change(file, Position::MAX)?;
        (size > 0).then_some(position)
    }

    /// Returns the first of `files` that may have a size. Its pages may have left with their shards.
    pub fn find_file(&self, files: RangeInclusive<FileId>) -> Option<FileId> {
        let ((file, _), _) =
            self.block_counts.iter_changes((*files.start(), Position(0))).next()?;
        files.contains(&file).then_some(file)
    }

    /// Returns the changes from `first_key` on.
    pub fn iter_changes(&self, first_key: SizeKey) -> impl Iterator<Item = (SizeKey, SizeChange)> {
        self.block_counts.iter_changes(first_key).map(|(key, block_count)| {
            (key, SizeChange { block_count, is_shrinking: self.shrinking_changes.contains(&key) })
        })
    }

    pub fn insert_change(&mut self, key: SizeKey, change: SizeChange) {
        self.block_counts.insert_change(key, change.block_count);
        if change.is_shrinking {
            self.shrinking_changes.insert(key);
            self.last_shrink_position = self.last_shrink_position.max(key.1);
        }
    }

    pub fn remove_changes(&mut self, file: FileId, positions: RangeInclusive<Position>) {
        let keys = (file, *positions.start())..=(file, *positions.end());
        self.block_counts.remove_changes(file, positions);
        self.shrinking_changes.extract_if(keys, |_| true).for_each(drop);
    }

    /// Returns the first of `positions` at which the size is below `block_count`.
    fn find_smaller(
        &self,
        file: FileId,
        positions: Range<Position>,
        block_count: u64,
    ) -> Option<Position> {
        let start = (!positions.is_empty()).then_some(positions.start)?;
        let shrinking_changes = self.shrinking_changes.range((file, start)..(file, positions.end));
        let mut candidates = [start].into_iter().chain(shrinking_changes.map(|key| key.1));
        candidates.find(|position| self.get_size(file, *position) < block_count)
    }

    /// Returns the updates that raise the size to `block_count` in the first part of `positions`
    /// where it is smaller, if there is one. An end of [`Position::MAX`] is open.
    pub fn plan_raise(
        &self,
        file: FileId,
        positions: Range<Position>,
        block_count: u64,
    ) -> Option<impl Iterator<Item = Update> + use<>> {
        let (end, start) = (positions.end, self.find_smaller(file, positions, block_count)?);
        let mut changes =
            self.block_counts.iter_changes((file, start)).take_while(|(key, _)| *key < (file, end));
        let larger_change = changes.find(|(_, size)| *size >= block_count);
        let last = Position(larger_change.map_or(end, |(key, _)| key.1).0 - 1);
        let set_size = |position, size| {
            let change = SizeChange {
                block_count: size,
                is_shrinking: position == end
                    || self.get_size(file, Position(start.0.saturating_sub(1))) > size,
            };
            Update::SetFileSize { file: file.0, position, change }
        };
        let needs_end = end < Position::MAX && larger_change.is_none();
        let updates = [
            Some(Update::RemoveFileSizes { file: file.0, first: start, last }),
            Some(set_size(start, block_count)),
            needs_end.then(|| set_size(end, self.get_size(file, end))),
        ];
        Some(updates.into_iter().flatten())
    }

    /// Returns the update that removes up to `max_count` of the file's changes that no query at or
    /// after `horizon` needs, if there are any.
    pub fn plan_expiry(&self, file: FileId, horizon: Position, max_count: usize) -> Option<Update> {
        let (newest, size) = self.block_counts.find_change(file, horizon)?;
        let keys = self.block_counts.iter_changes((file, Position(0))).map(|(key, _)| key);
        let keys =
            keys.take_while(|key| *key < (file, newest) || (*key == (file, newest) && size == 0));
        let last = keys.take(max_count).last()?.1;
        Some(Update::RemoveFileSizes { file: file.0, first: Position(0), last })
    }
}
