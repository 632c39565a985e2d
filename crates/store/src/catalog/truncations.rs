//! The truncations whose pages have not all been removed yet.

use std::collections::{BTreeMap, BTreeSet};
use std::iter::zip;
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use surgepage_format::{FileId, PageId, Position};

/// The memory of one truncation in both collections.
const TRUNCATION_MEMORY_BYTES: usize = 144;
const BUCKET_MEMORY_BYTES: usize = 80;

/// How many positions a bucket spans, at each level of the search for a page's removal.
const BUCKET_SPANS: [u64; 2] = [1 << 17, 1 << 11];

type BlockCounts = BTreeMap<(FileId, Position), u32>;

/// A truncation or a drop of every file in a range, which becomes a truncation of each.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct RangeDrop {
    pub position: Position,
    pub first_file: u128,
    pub last_file: u128,
}

#[derive(Default)]
pub(crate) struct UnfinishedTruncations {
    /// The block count that each truncation keeps.
    by_file: BlockCounts,
    /// A lower bound on the block counts in each bucket of `by_file`, by the bucket's start.
    bucket_levels: [BlockCounts; BUCKET_SPANS.len()],
    by_position: BTreeSet<(Position, FileId)>,
    /// The drops that have not reached all their files, oldest first, and the blocks that each keeps.
    pub range_drops: BTreeMap<RangeDrop, u32>,
}

impl UnfinishedTruncations {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.by_file.is_empty() && self.range_drops.is_empty()
    }

    pub fn get_memory_bytes(&self) -> usize {
        (self.by_file.len() + self.range_drops.len()) * TRUNCATION_MEMORY_BYTES
            + self.bucket_levels.iter().map(BTreeMap::len).sum::<usize>() * BUCKET_MEMORY_BYTES
    }

    pub fn insert_truncation(&mut self, file: FileId, position: Position, block_count: u32) {
        let lower_count = |counts: &mut BlockCounts, position| {
            let kept_count = counts.entry((file, position)).or_insert(block_count);
            *kept_count = block_count.min(*kept_count);
        };
        lower_count(&mut self.by_file, position);
        for (buckets, span) in zip(&mut self.bucket_levels, BUCKET_SPANS) {
            lower_count(buckets, *get_bucket(position, span).start());
        }
        self.by_position.insert((position, file));
    }

    pub fn insert_range_drop(&mut self, range_drop: RangeDrop, block_count: u32) {
        let kept_count = self.range_drops.entry(range_drop).or_insert(block_count);
        *kept_count = block_count.min(*kept_count);
    }

    pub fn remove_truncation(&mut self, file: FileId, position: Position) {
        self.by_file.remove(&(file, position));
        self.by_position.remove(&(position, file));
        for (buckets, span) in zip(&mut self.bucket_levels, BUCKET_SPANS) {
            let bucket = get_bucket(position, span);
            if list_counts(&self.by_file, file, bucket.clone()).next().is_none() {
                buckets.remove(&(file, *bucket.start()));
            }
        }
    }

    /// Returns the truncations of `file`, oldest first, each with the block count that it keeps.
    pub fn list_truncations(
        &self,
        file: FileId,
    ) -> impl DoubleEndedIterator<Item = (Position, u32)> {
        list_counts(&self.by_file, file, Position(0)..=Position::MAX)
    }

    /// Returns the position of the oldest truncation or range drop.
    #[inline]
    pub fn get_oldest_position(&self) -> Option<Position> {
        let drop_position = self.range_drops.keys().next().map(|range_drop| range_drop.position);
        self.by_position.first().map(|key| key.0).into_iter().chain(drop_position).min()
    }

    /// Returns the last position up to `horizon` that precedes every truncation and range drop.
    #[inline]
    pub fn limit_horizon(&self, horizon: Position) -> Position {
        self.get_oldest_position().map_or(horizon, |position| horizon.min(Position(position.0 - 1)))
    }

    /// Returns the position and the file of the oldest truncation.
    pub fn get_oldest(&self) -> Option<(Position, FileId)> {
        self.by_position.first().copied()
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
        self.search_level(0, page_id, Position(position.0.checked_add(1)?)..=Position::MAX)
    }

    fn search_level(
        &self,
        level: usize,
        page_id: PageId,
        positions: RangeInclusive<Position>,
    ) -> Option<Position> {
        let find_candidates = |counts, positions| {
            list_counts(counts, page_id.file, positions).filter_map(|(position, kept_count)| {
                (page_id.block >= kept_count).then_some(position)
            })
        };
        let Some(&span) = BUCKET_SPANS.get(level) else {
            return find_candidates(&self.by_file, positions).next();
        };
        let (first, last) = positions.into_inner();
        find_candidates(&self.bucket_levels[level], *get_bucket(first, span).start()..=last)
            .find_map(|start| {
                self.search_level(
                    level + 1,
                    page_id,
                    start.max(first)..=*get_bucket(start, span).end(),
                )
            })
    }
}

/// Returns the aligned range of `span` positions that includes `position`.
fn get_bucket(position: Position, span: u64) -> RangeInclusive<Position> {
    Position(position.0 & !(span - 1))..=Position(position.0 | (span - 1))
}

fn list_counts(
    counts: &BlockCounts,
    file: FileId,
    positions: RangeInclusive<Position>,
) -> impl DoubleEndedIterator<Item = (Position, u32)> {
    let (first, last) = positions.into_inner();
    counts.range((file, first)..=(file, last)).map(|(key, kept_count)| (key.1, *kept_count))
}
