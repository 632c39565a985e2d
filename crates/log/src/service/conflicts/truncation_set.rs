//! The pages that some truncations remove, in a form that a binary search can test.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use surgepage_format::{FileId, PageId, Truncation};

/// Truncations whose ranges of files are disjoint and sorted.
#[derive(Clone, Default)]
pub(super) struct TruncationSet(Vec<Truncation>);

impl TruncationSet {
    pub fn new(truncations: impl Iterator<Item = Truncation>) -> Self {
        let mut truncations = Vec::from_iter(truncations);
        truncations.sort_unstable_by_key(|truncation| truncation.first_file);
        let mut upcoming = truncations.into_iter().peekable();
        // The truncations that begin at or before `file`, with the smallest block count on top.
        let (mut started, mut ranges) = (BinaryHeap::new(), Vec::new());
        let mut next_file = upcoming.peek().map(|truncation| truncation.first_file);
        while let Some(file) = next_file {
            while let Some(truncation) = upcoming.next_if(|next| next.first_file <= file) {
                started.push((Reverse(truncation.block_count), truncation.last_file));
            }
            while started.peek().is_some_and(|(_, last_file)| *last_file < file) {
                started.pop();
            }
            next_file = upcoming.peek().map(|next| next.first_file);
            if let Some(&(Reverse(block_count), last_file)) = started.peek() {
                let last_file =
                    next_file.map_or(last_file, |next| last_file.min(FileId(next.0 - 1)));
                ranges.push(Truncation { first_file: file, last_file, block_count });
                next_file = last_file.0.checked_add(1).map(FileId);
            }
        }
        Self(ranges)
    }

    pub fn get_ranges(&self) -> &[Truncation] {
        &self.0
    }

    /// Returns the first range that ends at or after `file`.
    #[inline]
    pub fn find_range(&self, file: FileId) -> Option<&Truncation> {
        self.0.get(self.0.partition_point(|range| range.last_file < file))
    }

    #[inline]
    pub fn removes_page(&self, page_id: PageId) -> bool {
        self.find_range(page_id.file).is_some_and(|range| range.removes_page(page_id))
    }

    /// Returns a page that both the set and `other` remove, if there is one.
    pub fn find_common_page(&self, other: &Truncation) -> Option<PageId> {
        let own = self.find_range(other.first_file)?;
        let file = own.first_file.max(other.first_file);
        let page_id = PageId { file, block: own.block_count.max(other.block_count) };
        other.removes_page(page_id).then_some(page_id)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn set_removes_the_pages_of_its_truncations() {
        let mut random = fastrand::Rng::with_seed(1);
        let files = [0, 1, 2, 3, 5, 8, u128::MAX - 1, u128::MAX].map(FileId);
        for count in (0..6).cycle().take(2000) {
            let mut truncations = Vec::from_iter((0..=count).map(|_| {
                let [left, right] = [0; 2].map(|_| files[random.usize(..files.len())]);
                let (first_file, last_file) = (left.min(right), left.max(right));
                Truncation { first_file, last_file, block_count: random.u32(..4) }
            }));
            let other = truncations.pop().unwrap();
            let (set, mut has_common_page) =
                (TruncationSet::new(truncations.iter().copied()), false);
            for page_id in
                files.iter().flat_map(|&file| (0..4).map(move |block| PageId { file, block }))
            {
                let expected = truncations.iter().any(|own| own.removes_page(page_id));
                assert_eq!(set.removes_page(page_id), expected, "{page_id} in {truncations:?}");
                has_common_page |= expected && other.removes_page(page_id);
            }
            let common_page = set.find_common_page(&other);
            assert_eq!(common_page.is_some(), has_common_page, "{other:?} and {truncations:?}");
            assert!(common_page.is_none_or(|page_id| set.removes_page(page_id)));
        }
    }
}
