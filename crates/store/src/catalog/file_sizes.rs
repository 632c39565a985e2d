//! The history of each file's size: 1 + its highest block that is present in this store.

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeBounds;

use serde::{Deserialize, Serialize};
use surgepage_format::{FileId, Position};

/// The changes of each file's size, oldest first. A file has the size 0 before its first change.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct FileSizes(BTreeMap<FileId, VecDeque<(Position, u64)>>);

impl FileSizes {
    pub fn get_size(&self, file: FileId, position: Position) -> u64 {
        let find_size = || {
            let changes = self.0.get(&file)?;
            Some(changes[changes.partition_point(|change| change.0 <= position).checked_sub(1)?].1)
        };
        find_size().unwrap_or(0)
    }

    pub fn get_newest_size(&self, file: FileId) -> u64 {
        self.0.get(&file).and_then(VecDeque::back).map_or(0, |change| change.1)
    }

    /// Returns those of `files` that may have a size. Their pages may have left with their shards.
    pub fn list_files(&self, files: impl RangeBounds<FileId>) -> Vec<FileId> {
        self.0.range(files).map(|(file, _)| *file).collect()
    }

    pub fn set_size(&mut self, file: FileId, position: Position, block_count: u64) {
        let changes = self.0.entry(file).or_default();
        changes.pop_back_if(|change| change.0 == position);
        changes.push_back((position, block_count));
    }

    /// Removes the changes that no query at or after `horizon` needs.
    pub fn expire_changes(&mut self, horizon: Position) {
        self.0.retain(|_, changes| {
            let expired_count =
                changes.partition_point(|change| change.0 <= horizon).saturating_sub(1);
            changes.drain(..expired_count);
            changes.pop_front_if(|change| change.1 == 0);
            !changes.is_empty()
        });
    }
}
