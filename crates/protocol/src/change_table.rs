//! When each page last changed, in a fixed amount of memory. What the table forgets rounds up.
//!
//! The log leader checks conditions with it (journal/design/log/conditional-commits.md).

use std::collections::VecDeque;
use std::hint::{black_box, select_unpredictable};

use surgepage_format::{PageId, Position, Truncation, mix_bits};

use crate::planted_bug::PlantedBug;

/// Older truncations are forgotten, with every change before them.
const MAX_TRUNCATION_COUNT: usize = 256;

/// A bucket is one cache line with the newest changes of eight pages, newest first. Each word has
/// the position's distance from `base` above the low bits of the page's hash.
const BUCKET_WORDS: usize = 8;
const BUCKET_BYTES: usize = 8 * BUCKET_WORDS;
const TAG_BITS: u32 = 24;
const TAG_MASK: u64 = (1 << TAG_BITS) - 1;
const MAX_DISTANCE: u64 = u64::MAX >> TAG_BITS;

/// The hash of a page id. A collision can only make a page count as changed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct PageHash(pub u64);

impl PageHash {
    /// Hashes `page_id`.
    #[inline]
    pub fn new(PageId { file, block }: PageId) -> Self {
        let file_hash = mix_bits(mix_bits((file.0 >> 64) as u64) ^ file.0 as u64);
        Self(mix_bits(file_hash.wrapping_add(block.into())))
    }
}

/// Whether a page has changed after a position.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "the names are the answers")]
pub enum PageStatus {
    Unchanged,
    Changed,
    Unknown,
}

/// The changes after a position. They must be added in log order, and without a gap.
pub struct ChangeTable {
    /// Untouched words take no memory, which a vector of aligned buckets would lose.
    words: Vec<u64>,
    first_word_index: usize,
    bucket_count: usize,
    start: Position,
    /// It is at most `start`.
    base: Position,
    /// Oldest first.
    truncations: VecDeque<(Position, Truncation)>,
}

impl ChangeTable {
    /// Creates a table of about `byte_count` bytes for the changes after `start`.
    pub fn new(start: Position, byte_count: usize) -> Self {
        let bucket_count = byte_count.div_ceil(BUCKET_BYTES).max(1);
        let words = vec![0; (bucket_count + 1) * BUCKET_WORDS];
        let first_word_index = words.as_ptr().addr().wrapping_neg() % BUCKET_BYTES / 8;
        Self {
            words,
            first_word_index,
            bucket_count,
            start,
            base: start,
            truncations: VecDeque::new(),
        }
    }

    /// Returns the position up to which the table knows nothing.
    pub fn get_start(&self) -> Position {
        self.start
    }

    #[inline]
    fn locate_bucket(&self, hash: PageHash) -> usize {
        let index = (u128::from(hash.0) * self.bucket_count as u128) >> 64;
        self.first_word_index + index as usize * BUCKET_WORDS
    }

    /// Loads the buckets of `hashes` into the CPU cache. No branch separates the loads, so their
    /// misses overlap.
    #[inline]
    pub fn prefetch_buckets(&self, hashes: impl Iterator<Item = PageHash>) {
        black_box(hashes.fold(0, |sum, hash| sum ^ self.words[self.locate_bucket(hash)]));
    }

    /// Adds a record of the page `hash`.
    #[inline]
    pub fn add_record(&mut self, hash: PageHash, position: Position) {
        if position.bytes_since(self.base) > MAX_DISTANCE {
            self.advance_base(Position(position.0 - MAX_DISTANCE / 2));
        }
        let (index, tag) = (self.locate_bucket(hash), hash.0 & TAG_MASK);
        let (mut word, mut is_done) = (position.bytes_since(self.base) << TAG_BITS | tag, false);
        // The words move down by one, as far as the page's previous word.
        for slot in &mut self.words[index..index + BUCKET_WORDS] {
            word = std::mem::replace(slot, select_unpredictable(is_done, *slot, word));
            is_done |= word & TAG_MASK == tag;
        }
    }

    /// Forgets the changes up to `base`. That happens once in 550 GB of log.
    #[cold]
    fn advance_base(&mut self, base: Position) {
        let offset = base.bytes_since(self.base).saturating_mul(1 << TAG_BITS);
        self.words.iter_mut().for_each(|word| *word = word.saturating_sub(offset));
        (self.base, self.start) = (base, self.start.max(base));
    }

    /// Adds a truncation.
    pub fn add_truncation(&mut self, position: Position, truncation: Truncation) {
        if PlantedBug::IgnoreTruncationAsChange.is_active() {
            return;
        }
        self.truncations.push_back((position, truncation));
        if self.truncations.len() > MAX_TRUNCATION_COUNT {
            let forgotten = self.truncations.pop_front().map(|(position, _)| position);
            self.start = self.start.max(forgotten.unwrap_or_default());
        }
    }

    /// Iterates over the known truncations after `position`.
    pub fn iterate_truncations_after(
        &self,
        position: Position,
    ) -> impl ExactSizeIterator<Item = &Truncation> + Clone {
        let index = self.truncations.partition_point(|(end, _)| *end <= position);
        self.truncations.range(index..).map(|(_, truncation)| truncation)
    }

    /// Returns whether the page `hash` has a record after `position`. It ignores truncations.
    #[inline]
    pub fn check_records(&self, hash: PageHash, position: Position) -> PageStatus {
        let index = self.locate_bucket(hash);
        let has_all_changes = position >= self.start;
        for word in &self.words[index..index + BUCKET_WORDS] {
            if word >> TAG_BITS <= position.bytes_since(self.base) {
                return if has_all_changes { PageStatus::Unchanged } else { PageStatus::Unknown };
            } else if (word ^ hash.0) & TAG_MASK == 0 {
                return PageStatus::Changed;
            }
        }
        PageStatus::Unknown
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    impl ChangeTable {
        /// Returns whether `page_id` is known to have no record and no truncation after `position`.
        fn is_unchanged(&self, page_id: PageId, position: Position) -> bool {
            self.check_records(PageHash::new(page_id), position) == PageStatus::Unchanged
                && !self
                    .iterate_truncations_after(position)
                    .any(|later| later.removes_page(page_id))
        }
    }

    #[test]
    fn changes_outlast_an_advance_of_the_base() {
        let mut table = ChangeTable::new(Position(10), 64);
        let ends = [20, MAX_DISTANCE, MAX_DISTANCE + 11, 1 << 62].map(Position);
        for (block, end) in (0..).zip(ends) {
            table.add_record(PageHash::new(PageId::new(1, block)), end);
            for (block, last_change) in (0..=block).zip(ends) {
                let page_id = PageId::new(1, block);
                assert!(!table.is_unchanged(page_id, Position(last_change.0 - 1)));
                assert!(table.is_unchanged(page_id, last_change.max(table.get_start())));
            }
            assert!(table.get_start() <= Position(10).max(Position(end.0.saturating_sub(1 << 38))));
        }
    }

    #[test]
    fn table_never_hides_a_change_and_is_exact_while_it_has_room() {
        for (byte_count, is_exact) in [(64, false), (1024, false), (1 << 20, true)] {
            let mut table = ChangeTable::new(Position(10), byte_count);
            let mut last_changes = BTreeMap::new();
            let page_ids =
                Vec::from_iter((0..300).map(|index| PageId::new(index % 3, index as u32)));
            for end in 11..4000 {
                let random = mix_bits(end);
                let page_id = page_ids[random as usize % page_ids.len()];
                if (random >> 32).is_multiple_of(10) {
                    let (file, block_count) = (page_id.file, page_id.block);
                    let truncation = Truncation { first_file: file, last_file: file, block_count };
                    table.add_truncation(Position(end), truncation);
                    let removed_pages = page_ids.iter().filter(|id| truncation.removes_page(**id));
                    last_changes.extend(removed_pages.map(|id| (*id, end)));
                } else {
                    table.add_record(PageHash::new(page_id), Position(end));
                    last_changes.insert(page_id, end);
                }
                let page_id = page_ids[(random >> 16) as usize % page_ids.len()];
                for position in [end, end - 1, end.saturating_sub(50), random % end] {
                    let expected = position >= *last_changes.get(&page_id).unwrap_or(&10);
                    let is_unchanged = table.is_unchanged(page_id, Position(position));
                    assert!(expected || !is_unchanged, "{page_id} at {position}");
                    let is_known = is_exact && Position(position) >= table.get_start();
                    assert!(!is_known || is_unchanged == expected, "{page_id} at {position}");
                }
            }
            assert!(table.get_start() > Position(10), "no truncation was forgotten");
        }
    }
}
