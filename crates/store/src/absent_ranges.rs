//! Remembers what large truncations removed, so that the search for a file's last present page
//! skips the stripes that only history keeps.

use std::collections::BTreeMap;
use std::ops::Range;

use surgepage_format::{FileId, PageId};

/// A shorter range is cheap to search.
const MIN_BLOCK_COUNT: u32 = 64;

const MAX_RANGE_COUNT: usize = 4096;

/// Invariant: no page of a range is present. Forgetting a range costs one longer search.
#[derive(Default)]
pub(crate) struct AbsentRanges {
    /// The end of each range, by its start.
    ends: BTreeMap<(FileId, u32), u32>,
}

impl AbsentRanges {
    /// Records that the file has no page from `first_block` on, and had none from `end_block` on.
    pub fn add_truncation(&mut self, file: FileId, first_block: u32, end_block: u32) {
        self.ends.extract_if((file, first_block)..=(file, u32::MAX), |_, _| true).for_each(drop);
        self.insert_range(file, first_block..end_block);
    }

    /// Must be called for each page that becomes present.
    pub fn remove_page(&mut self, PageId { file, block }: PageId) {
        if let Some(range) = self.find_range(file, block) {
            self.ends.remove(&(file, range.start));
            self.insert_range(file, range.start..block);
            self.insert_range(file, block + 1..range.end);
        }
    }

    /// Returns the start of the range that has the block before `end_block`, or else `end_block`.
    pub fn skip_backwards(&self, file: FileId, end_block: u32) -> u32 {
        let range = end_block.checked_sub(1).and_then(|block| self.find_range(file, block));
        range.map_or(end_block, |range| range.start)
    }

    fn find_range(&self, file: FileId, block: u32) -> Option<Range<u32>> {
        let (&(_, start), &end) = self.ends.range((file, 0)..=(file, block)).next_back()?;
        (block < end).then_some(start..end)
    }

    fn insert_range(&mut self, file: FileId, range: Range<u32>) {
        if range.end.saturating_sub(range.start) >= MIN_BLOCK_COUNT {
            if self.ends.len() == MAX_RANGE_COUNT {
                self.ends.clear();
            }
            self.ends.insert((file, range.start), range.end);
        }
    }
}
