//! The newest changes of a cache's feed, which tell whether a fetched page has changed since its read.
//!
//! The feed brings hundreds of changes for each fetched page, and most reads are at a recent position.
//! So a change is only appended, and a fetch scans the changes after its position
//! (journal/design/client/page-cache.md).

use std::collections::VecDeque;

use surgepage_format::{PageId, Position, Truncation};
use surgepage_protocol::change_table::PageHash;
use surgepage_protocol::planted_bug::PlantedBug;

/// Older truncations are forgotten, with every change before them.
const MAX_TRUNCATION_COUNT: usize = 256;

const RECORD_BYTES: usize = size_of::<u32>() + size_of::<Position>();

/// The changes after a position. They must be added in log order, and without a gap.
pub(super) struct RecentChanges {
    /// No change up to here is known.
    start: Position,
    max_record_count: usize,
    /// The low bits of each record's page hash. A collision can only make a page count as changed.
    tags: VecDeque<u32>,
    positions: VecDeque<Position>,
    truncations: VecDeque<(Position, Truncation)>,
}

impl RecentChanges {
    /// Creates a list of about `byte_count` bytes for the changes after `start`.
    pub fn new(start: Position, byte_count: usize) -> Self {
        let max_record_count = (byte_count / RECORD_BYTES).max(1);
        Self {
            start,
            max_record_count,
            tags: VecDeque::with_capacity(max_record_count),
            positions: VecDeque::with_capacity(max_record_count),
            truncations: VecDeque::new(),
        }
    }

    #[inline]
    pub fn add_record(&mut self, hash: PageHash, position: Position) {
        if self.tags.len() == self.max_record_count {
            // Forgetting many at once spares each record a load of the oldest position.
            let count = self.max_record_count.div_ceil(16);
            self.start = self.start.max(self.positions[count - 1]);
            self.tags.drain(..count);
            self.positions.drain(..count);
        }
        self.tags.push_back(hash.0 as u32);
        self.positions.push_back(position);
    }

    pub fn add_truncation(&mut self, position: Position, truncation: Truncation) {
        if PlantedBug::IgnoreTruncationAsChange.is_active() {
            return;
        }
        if self.truncations.len() == MAX_TRUNCATION_COUNT
            && let Some((forgotten_position, _)) = self.truncations.pop_front()
        {
            self.start = self.start.max(forgotten_position);
        }
        self.truncations.push_back((position, truncation));
    }

    /// Returns whether `page_id` is known to have no record and no truncation after `position`.
    pub fn is_unchanged(&self, page_id: PageId, position: Position) -> bool {
        let (tag, (older_tags, newer_tags)) =
            (PageHash::new(page_id).0 as u32, self.tags.as_slices());
        let index = self.positions.partition_point(|end| *end <= position);
        let mut truncations = self.truncations.iter().rev().take_while(|(end, _)| *end > position);
        position >= self.start
            && !older_tags[index.min(older_tags.len())..].contains(&tag)
            && !newer_tags[index.saturating_sub(older_tags.len())..].contains(&tag)
            && !truncations.any(|(_, truncation)| truncation.removes_page(page_id))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    #[test]
    fn list_is_exact_from_its_start_and_hides_no_earlier_change() {
        for byte_count in [0, 1000, 1 << 20] {
            let mut changes = RecentChanges::new(Position(10), byte_count);
            let (mut random, mut last_changes) = (fastrand::Rng::with_seed(1), BTreeMap::new());
            let page_ids =
                Vec::from_iter((0..300).map(|block| PageId::new(block % 3, block as u32)));
            for end in 11..4000 {
                let page_id = page_ids[random.usize(..page_ids.len())];
                if random.u8(..10) == 0 {
                    let (file, block_count) = (page_id.file, page_id.block);
                    let truncation = Truncation { first_file: file, last_file: file, block_count };
                    changes.add_truncation(Position(end), truncation);
                    let removed_pages = page_ids.iter().filter(|id| truncation.removes_page(**id));
                    last_changes.extend(removed_pages.map(|id| (*id, end)));
                } else {
                    // Records can share a position.
                    for page_id in [page_id, page_ids[random.usize(..page_ids.len())]] {
                        changes.add_record(PageHash::new(page_id), Position(end));
                        last_changes.insert(page_id, end);
                    }
                }
                for position in [end + 1, end, end - 1, end.saturating_sub(30), random.u64(..end)] {
                    for page_id in [page_id, page_ids[random.usize(..page_ids.len())]] {
                        let expected = position >= *last_changes.get(&page_id).unwrap_or(&10)
                            && Position(position) >= changes.start;
                        assert_eq!(changes.is_unchanged(page_id, Position(position)), expected);
                    }
                }
            }
            assert!(changes.start > Position(10), "no change was forgotten");
            assert!(byte_count == 0 || changes.start < Position(3970), "too few changes are kept");
        }
    }
}
