//! The truncations whose pages have not all been removed yet.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use surgepage_format::{FileId, PageId, Position};

/// The memory of one truncation in both collections.
const TRUNCATION_MEMORY_BYTES: usize = 144;

/// A drop of every file in a range, which becomes a truncation of each.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct RangeDrop {
    pub position: Position,
    pub first_file: u128,
    pub last_file: u128,
}

#[derive(Default)]
pub(crate) struct UnfinishedTruncations {
    /// The block count that each truncation keeps.
    by_file: BTreeMap<(FileId, Position), u32>,
    by_position: BTreeSet<(Position, FileId)>,
    /// The drops that have not reached all their files, oldest first.
    pub range_drops: BTreeSet<RangeDrop>,
}

impl UnfinishedTruncations {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.by_file.is_empty() && self.range_drops.is_empty()
    }

    pub fn get_memory_bytes(&self) -> usize {
        (self.by_file.len() + self.range_drops.len()) * TRUNCATION_MEMORY_BYTES
    }

    pub fn insert_truncation(&mut self, file: FileId, position: Position, block_count: u32) {
        let kept_count = self.by_file.entry((file, position)).or_insert(block_count);
        *kept_count = block_count.min(*kept_count);
        self.by_position.insert((position, file));
    }

    pub fn remove_truncation(&mut self, file: FileId, position: Position) {
        self.by_file.remove(&(file, position));
        self.by_position.remove(&(position, file));
    }

    /// Returns the position of the oldest truncation or range drop.
    #[inline]
    pub fn get_oldest_position(&self) -> Option<Position> {
        let drop_position = self.range_drops.first().map(|range_drop| range_drop.position);
        self.by_position.first().map(|key| key.0).into_iter().chain(drop_position).min()
    }

    /// Returns the position of the oldest truncation, and the first page that it removes.
    pub fn get_oldest(&self) -> Option<(Position, PageId)> {
        let &(position, file) = self.by_position.first()?;
        Some((position, PageId { file, block: self.by_file[&(file, position)] }))
    }

    /// Returns the first truncation from `file` and `position` on, and the block count that it keeps.
    pub fn find_truncation(
        &self,
        file: FileId,
        position: Position,
    ) -> Option<((FileId, Position), u32)> {
        self.by_file.range((file, position)..).next().map(|(key, kept_count)| (*key, *kept_count))
    }

    /// Returns the position of the first truncation after `position` that removes the page.
    pub fn find_removal(&self, page_id: PageId, position: Position) -> Option<Position> {
        let mut truncations =
            self.by_file.range((page_id.file, position)..=(page_id.file, Position::MAX));
        let removal =
            truncations.find(|(key, kept_count)| key.1 > position && page_id.block >= **kept_count);
        removal.map(|(key, _)| key.1)
    }
}
