//! The allocator of a file's equal-sized segments. Its state is not stored.

use std::collections::BTreeSet;
use std::ops::Range;

pub(crate) struct SegmentAllocator {
    pub segment_bytes: u64,
    segment_count: u32,
    free_indexes: BTreeSet<u32>,
}

impl SegmentAllocator {
    pub fn new(segment_bytes: usize) -> Self {
        Self {
            segment_bytes: segment_bytes as u64,
            segment_count: 0,
            free_indexes: BTreeSet::new(),
        }
    }

    #[inline]
    pub fn get_segment_index(&self, offset: u64) -> u32 {
        (offset >> self.segment_bytes.trailing_zeros()) as u32
    }

    pub fn get_file_bytes(&self) -> u64 {
        u64::from(self.segment_count) * self.segment_bytes
    }

    pub fn get_free_bytes(&self) -> u64 {
        self.free_indexes.len() as u64 * self.segment_bytes
    }

    /// Marks the segment as used.
    pub fn claim_segment(&mut self, index: u32) {
        self.free_indexes.extend(self.segment_count..index);
        self.free_indexes.remove(&index);
        self.segment_count = self.segment_count.max(index + 1);
    }

    /// Returns the offset of the first free segment.
    pub fn allocate_segment(&mut self) -> u64 {
        let index = self.free_indexes.first().copied().unwrap_or(self.segment_count);
        self.claim_segment(index);
        u64::from(index) * self.segment_bytes
    }

    pub fn free_segment(&mut self, index: u32) {
        assert!(self.free_indexes.insert(index), "segment {index} is freed twice");
    }

    /// Returns the first free segment from `offset` on, or else everything past the last segment.
    pub fn find_free_range(&self, offset: u64) -> Range<u64> {
        match self.free_indexes.range(self.get_segment_index(offset)..).next() {
            Some(&index) => {
                u64::from(index) * self.segment_bytes..u64::from(index + 1) * self.segment_bytes
            }
            None => self.get_file_bytes()..u64::MAX,
        }
    }
}
