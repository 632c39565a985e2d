//! The pages that a phase changed, and the disk space that their history takes.

use serde::{Deserialize, Serialize};
use surgepage_format::PAGE_SIZE;

/// A set of blocks of the run's file.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ChangedPages {
    bitmap: Vec<u64>,
}

impl ChangedPages {
    pub fn add_block(&mut self, block: u32) {
        self.add_bits((block / u64::BITS) as usize, 1 << (block % u64::BITS));
    }

    pub fn add_pages(&mut self, other: &Self) {
        other.bitmap.iter().enumerate().for_each(|(index, bits)| self.add_bits(index, *bits));
    }

    /// Returns `None` for an empty set.
    pub fn count_pages(&self) -> Option<u64> {
        self.bitmap.iter().map(|bits| u64::from(bits.count_ones())).reduce(|sum, count| sum + count)
    }

    /// Returns the part of one copy's `growth_bytes` that is beyond one image of each page.
    pub fn compute_history_bytes(&self, growth_bytes: u64) -> Option<u64> {
        Some(growth_bytes.saturating_sub(self.count_pages()? * PAGE_SIZE as u64))
    }

    fn add_bits(&mut self, index: usize, bits: u64) {
        self.bitmap.resize(self.bitmap.len().max(index + 1), 0);
        self.bitmap[index] |= bits;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn page_that_two_threads_changed_counts_as_one_image() {
        let [mut first, mut second] = <[ChangedPages; 2]>::default();
        assert_eq!(first.compute_history_bytes(100), None);
        [0, 63, 63].into_iter().for_each(|block| first.add_block(block));
        [63, 64, 1000].into_iter().for_each(|block| second.add_block(block));
        first.add_pages(&second);
        assert_eq!(first.compute_history_bytes(4 * PAGE_SIZE as u64 + 100), Some(100));
    }
}
