//! The history of each file's size: 1 + its highest block that is present in this store.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Range, RangeBounds};

use serde::{Deserialize, Serialize};
use surgepage_format::{FileId, Position};

/// A file has the size 0 before its first change.
#[derive(Clone, Default, Serialize, Deserialize)]
struct SizeHistory {
    changes: BTreeMap<Position, u64>,
    /// Includes every position at which the size falls.
    shrink_positions: BTreeSet<Position>,
}

impl SizeHistory {
    fn get_size(&self, position: Position) -> u64 {
        self.changes.range(..=position).next_back().map_or(0, |(_, size)| *size)
    }

    /// Removes one entry that no query at or after `horizon` needs. Returns whether there was one.
    fn expire_change(&mut self, horizon: Position) -> bool {
        if self.shrink_positions.first().is_some_and(|position| *position <= horizon) {
            return self.shrink_positions.pop_first().is_some();
        }
        let mut old_changes = self.changes.iter().take_while(|(position, _)| **position <= horizon);
        let is_needless =
            old_changes.next().is_some_and(|(_, size)| *size == 0 || old_changes.next().is_some());
        is_needless && self.changes.pop_first().is_some()
    }

    fn set_size(&mut self, position: Position, block_count: u64) {
        if block_count < self.get_size(position) {
            self.shrink_positions.insert(position);
        }
        self.changes.insert(position, block_count);
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct FileSizes(BTreeMap<FileId, SizeHistory>);

impl FileSizes {
    pub fn get_size(&self, file: FileId, position: Position) -> u64 {
        self.0.get(&file).map_or(0, |history| history.get_size(position))
    }

    pub fn get_newest_size(&self, file: FileId) -> u64 {
        let newest_change = self.0.get(&file).and_then(|history| history.changes.last_key_value());
        newest_change.map_or(0, |(_, size)| *size)
    }

    /// Returns those of `files` that may have a size. Their pages may have left with their shards.
    pub fn list_files(&self, files: impl RangeBounds<FileId>) -> Vec<FileId> {
        self.0.range(files).map(|(file, _)| *file).collect()
    }

    /// Sets the size from `position` on. No change may be newer.
    pub fn set_size(&mut self, file: FileId, position: Position, block_count: u64) {
        self.0.entry(file).or_default().set_size(position, block_count);
    }

    /// Returns the first of `positions` at which the size is below `block_count`.
    pub fn find_smaller(
        &self,
        file: FileId,
        positions: Range<Position>,
        block_count: u64,
    ) -> Option<Position> {
        let start = (!positions.is_empty()).then_some(positions.start)?;
        let Some(history) = self.0.get(&file) else { return Some(start) };
        let shrink_positions = history.shrink_positions.range(positions).copied();
        let mut candidates = [start].into_iter().chain(shrink_positions);
        candidates.find(|position| history.get_size(*position) < block_count)
    }

    /// Makes the size at least `block_count` at `positions`. An end of [`Position::MAX`] is open.
    pub fn raise_size(&mut self, file: FileId, mut positions: Range<Position>, block_count: u64) {
        while let Some(start) = self.find_smaller(file, positions.clone(), block_count) {
            positions.start = start;
            let history = self.0.entry(file).or_default();
            let end_size = history.get_size(positions.end);
            while let Some((&position, &size)) = history.changes.range(positions.clone()).next()
                && size < block_count
            {
                history.changes.remove(&position);
            }
            history.changes.insert(start, block_count);
            if positions.end < Position::MAX && end_size != history.get_size(positions.end) {
                history.changes.insert(positions.end, end_size);
            }
            if positions.end < Position::MAX && end_size < block_count {
                history.shrink_positions.insert(positions.end);
            }
        }
    }

    /// Removes changes that no query at or after `horizon` needs, from `first_file` on. It stops
    /// after about `max_count` changes and files, and then returns the file to continue from.
    pub fn expire_changes(
        &mut self,
        horizon: Position,
        mut first_file: FileId,
        max_count: usize,
    ) -> Option<FileId> {
        for _ in 0..max_count {
            let (&file, history) = self.0.range_mut(first_file..).next()?;
            if !history.expire_change(horizon) {
                if history.changes.is_empty() {
                    self.0.remove(&file);
                }
                first_file = FileId(file.0.checked_add(1)?);
            }
        }
        Some(first_file)
    }
}
