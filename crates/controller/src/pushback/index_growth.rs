//! Estimates the memory that the log adds to the workers' indexes.
//!
//! The leader does not know which pages exist, so a page counts as new unless the recent log has it.

use std::collections::{BTreeMap, VecDeque};
use std::hint::{black_box, select_unpredictable};

use surgepage_format::{FileId, PageId, Position, RecordSink, Truncation, mix_bits};
use surgepage_protocol::shard::{STRIPE_PAGES, ServingTopology};

use super::shard_skew::{BatchSkew, StreamSkew, allows_skew};

/// The index memory that a stripe's first and second page in a batch can add. Either may be the one
/// that gives the stripe an entry for every page.
const STRIPE_BYTES_BY_PAGE_COUNT: [u64; 3] = [0, 400, 660];

/// The memory of a changed page, until replay and expiry free it.
const ACTIVE_PAGE_BYTES: u64 = 160;

/// A bound on the index memory for each byte of a batch, whose records have at least 13 bytes.
pub(super) const MAX_INDEX_BYTES_PER_LOG_BYTE: u64 = 32;

const RECENT_STRIPE_COUNT: usize = 1 << 18;

/// Records are staged in groups of this size, so that their cache misses in the table overlap.
const MAX_STAGED_PAGES: usize = 128;

/// The stripes that an estimate in the replica's step tracks. Tracking all 800,000 of a sparse batch
/// takes longer than the election timeout.
pub(super) const MAX_TRACKED_STRIPE_COUNT: usize = 1 << 15;

/// Two samples of the total, other than the last, differ by at least this.
const MIN_SAMPLE_DISTANCE_BYTES: u64 = 64 << 10;

/// Returns the index memory of a stripe that has the pages of `page_mask`.
fn estimate_stripe_bytes(page_mask: u32) -> u64 {
    let has_two_pages = page_mask & page_mask.wrapping_sub(1) != 0;
    STRIPE_BYTES_BY_PAGE_COUNT[usize::from(page_mask != 0) + usize::from(has_two_pages)]
}

/// Measures the largest index that one batch needs once the history of its truncations has expired.
pub struct PeakIndexEstimator<F> {
    is_indexed: F,
    /// The pages that no truncation has removed, by their stripe's file and first block.
    page_masks: BTreeMap<(FileId, u32), u32>,
    max_stripe_count: usize,
    index_bytes: u64,
    skew: BatchSkew,
    peak_bytes: u64,
}

impl<F: Fn(PageId) -> bool> PeakIndexEstimator<F> {
    /// Creates an estimator to which a page adds nothing if it `is_indexed`.
    pub fn new(is_indexed: F, topology: ServingTopology) -> Self {
        Self::with_stripe_limit(is_indexed, topology, usize::MAX)
    }

    /// Like [`Self::new`], but the result is only an upper bound once it tracks `max_stripe_count`
    /// stripes: each further record counts as a new stripe, which no truncation removes.
    pub(super) fn with_stripe_limit(
        is_indexed: F,
        topology: ServingTopology,
        max_stripe_count: usize,
    ) -> Self {
        let (page_masks, skew) = (BTreeMap::new(), BatchSkew::new(topology));
        Self { is_indexed, page_masks, max_stripe_count, index_bytes: 0, skew, peak_bytes: 0 }
    }

    /// Returns the peak over the records so far.
    pub fn get_peak_bytes(&self) -> u64 {
        self.peak_bytes
    }
}

impl<F: Fn(PageId) -> bool> RecordSink for PeakIndexEstimator<F> {
    fn push_record(&mut self, PageId { file, block }: PageId, _: Position, _: &[&[u8]]) {
        if (self.is_indexed)(PageId { file, block }) {
            return;
        }
        let byte_count = if self.page_masks.len() < self.max_stripe_count {
            let page_mask =
                self.page_masks.entry((file, block - block % STRIPE_PAGES)).or_default();
            let old_bytes = estimate_stripe_bytes(*page_mask);
            *page_mask |= 1 << (block % STRIPE_PAGES);
            estimate_stripe_bytes(*page_mask) - old_bytes
        } else {
            // No record adds more than the first page of a stripe.
            STRIPE_BYTES_BY_PAGE_COUNT[1]
        };
        self.index_bytes += byte_count;
        let estimate = self.skew.add_page(PageId { file, block }, byte_count, self.index_bytes);
        self.peak_bytes = self.peak_bytes.max(estimate);
    }

    fn push_truncation(&mut self, _: Position, truncation: Truncation) {
        let Truncation { first_file, last_file, block_count } = truncation;
        // Any other truncation would visit stripes that it keeps, so it is taken to free nothing.
        if first_file == last_file || (first_file < last_file && block_count == 0) {
            let stripes = (first_file, block_count)..=(last_file, u32::MAX);
            for ((file, block), mask) in self.page_masks.extract_if(stripes, |_, _| true) {
                self.index_bytes -= estimate_stripe_bytes(mask);
                self.skew.remove_page(PageId { file, block }, estimate_stripe_bytes(mask));
            }
        }
    }
}

/// The total memory that the pages of one leader's batches may have taken, by position.
#[derive(Debug)]
pub struct IndexGrowth {
    /// A direct-mapped cache. A word has a stripe's tag above the mask of its pages in the log.
    recent_stripes: Vec<u64>,
    /// It is part of the hash, so each truncation invalidates `recent_stripes`.
    truncation_count: u64,
    /// The stripe hash and the page's bit of each record that `recent_stripes` lacks so far.
    staged_pages: Vec<(u64, u32)>,
    /// Their ids, if `skew` needs them.
    staged_ids: Vec<PageId>,
    pub(super) skew: StreamSkew,
    total_bytes: u64,
    /// Batch ends with their totals, oldest first. Never empty.
    samples: VecDeque<(Position, u64)>,
}

impl Default for IndexGrowth {
    fn default() -> Self {
        Self {
            recent_stripes: vec![0; RECENT_STRIPE_COUNT],
            truncation_count: 0,
            staged_pages: Vec::with_capacity(MAX_STAGED_PAGES),
            staged_ids: Vec::new(),
            skew: StreamSkew::default(),
            total_bytes: 0,
            samples: VecDeque::from([(Position(0), 0)]),
        }
    }
}

impl IndexGrowth {
    /// Ends the batch whose records were pushed last. `end` is `None` if it did not enter the log.
    pub fn finish_batch(&mut self, end: Option<Position>) {
        self.add_staged_pages();
        let last_bytes = self.find_total_bytes(Position::MAX);
        let Some(end) = end else {
            (self.total_bytes, self.truncation_count) = (last_bytes, self.truncation_count + 1);
            return;
        };
        if self.total_bytes > last_bytes {
            let previous_sample = self.samples.iter().nth_back(1);
            if previous_sample
                .is_some_and(|sample| last_bytes < sample.1 + MIN_SAMPLE_DISTANCE_BYTES)
            {
                self.samples.pop_back();
            }
            self.samples.push_back((end, self.total_bytes));
        }
    }

    /// Returns the hash of the page's stripe, and the page's bit in that stripe's mask.
    #[inline]
    fn hash_page(&self, PageId { file, block }: PageId) -> (u64, u32) {
        let stripe_key = self.truncation_count << 32 | u64::from(block / STRIPE_PAGES);
        // Odd factors and the rotation keep the files of small ids apart in the upper half too.
        let file_key = (file.0 as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15)
            ^ ((file.0 >> 64) as u64).wrapping_mul(0xbf58_476d_1ce4_e5b9).rotate_left(29);
        (mix_bits(file_key ^ stripe_key), 1 << (block % STRIPE_PAGES))
    }

    /// Returns the index and the tag of a stripe in `recent_stripes`, and its known pages.
    #[inline]
    fn find_stripe(&self, hash: u64) -> (usize, u32, u32) {
        let (index, tag) = (hash as usize % RECENT_STRIPE_COUNT, (hash >> 32) as u32);
        let word = self.recent_stripes[index];
        (index, tag, select_unpredictable((word >> 32) as u32 == tag, word as u32, 0))
    }

    pub(super) fn has_recent_page(&self, page_id: PageId) -> bool {
        let (hash, page_bit) = self.hash_page(page_id);
        self.find_stripe(hash).2 & page_bit != 0
    }

    #[inline(never)]
    fn add_staged_pages(&mut self) {
        // This loop has no branch and no store, so all its loads are in flight together.
        let masks = self.staged_pages.iter().map(|(hash, _)| self.find_stripe(*hash).2);
        black_box(masks.fold(0, |union, mask| union | mask));
        for (staged_index, &(hash, page_bit)) in self.staged_pages.iter().enumerate() {
            let (index, tag, old_mask) = self.find_stripe(hash);
            let new_mask = old_mask | page_bit;
            self.recent_stripes[index] = u64::from(tag) << 32 | u64::from(new_mask);
            let byte_count = ACTIVE_PAGE_BYTES * u64::from(new_mask != old_mask)
                + estimate_stripe_bytes(new_mask)
                - estimate_stripe_bytes(old_mask);
            self.total_bytes = match self.staged_ids.get(staged_index) {
                Some(&id) if byte_count > 0 => self.skew.add_page(id, byte_count, self.total_bytes),
                _ => self.total_bytes + byte_count,
            };
        }
        self.staged_ids.clear();
        self.staged_pages.clear();
    }

    pub(super) fn get_total_bytes(&self) -> u64 {
        self.total_bytes
    }

    /// Returns the total of the last sample at or before `position`, or else of the oldest.
    pub(super) fn find_total_bytes(&self, position: Position) -> u64 {
        let count = self.samples.partition_point(|sample| sample.0 <= position);
        self.samples[count.saturating_sub(1)].1
    }

    /// Removes the samples that no position from `position` on needs.
    pub(super) fn trim_samples(&mut self, position: Position) {
        let count = self.samples.partition_point(|sample| sample.0 <= position);
        self.samples.drain(..count.saturating_sub(1));
    }
}

impl RecordSink for IndexGrowth {
    #[inline]
    fn push_record(&mut self, page_id: PageId, _: Position, _: &[&[u8]]) {
        self.staged_pages.push(self.hash_page(page_id));
        if allows_skew(&self.skew.topology) {
            self.staged_ids.push(page_id);
        }
        if self.staged_pages.len() == MAX_STAGED_PAGES {
            self.add_staged_pages();
        }
    }

    fn push_truncation(&mut self, _: Position, _: Truncation) {
        self.truncation_count += 1;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn estimate_with_a_stripe_limit_is_an_upper_bound_and_tracks_no_further_stripes() {
        for max_stripe_count in 0..12 {
            let mut exact = PeakIndexEstimator::new(|_| false, Default::default());
            let mut bounded = PeakIndexEstimator::with_stripe_limit(
                |_| false,
                Default::default(),
                max_stripe_count,
            );
            for random in (0..1000).map(mix_bits) {
                let page_id = PageId::new(u128::from(random % 10), (random >> 8) as u32 % 3);
                if (random >> 40) % 8 == 0 {
                    let (first_file, last_file) = (page_id.file, page_id.file);
                    let truncation = Truncation { first_file, last_file, block_count: 0 };
                    exact.push_truncation(Position(0), truncation);
                    bounded.push_truncation(Position(0), truncation);
                } else {
                    exact.push_record(page_id, Position(0), &[]);
                    bounded.push_record(page_id, Position(0), &[]);
                }
                assert!(bounded.page_masks.len() <= max_stripe_count);
                assert!(bounded.index_bytes >= exact.index_bytes);
            }
            assert!(bounded.get_peak_bytes() >= exact.get_peak_bytes());
            if max_stripe_count > 10 {
                assert_eq!(bounded.get_peak_bytes(), exact.get_peak_bytes());
            }
        }
    }
}
