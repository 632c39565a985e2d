//! The parts of a store's files that neither the last commit nor any unfinished write uses.

use std::ops::Range;

use crate::images::get_slot_offset;
use crate::journal::Journal;
use crate::{Store, StoreFile};

impl Store {
    /// Returns the first unused byte range of `file` from `offset`, which is 0 or the end of an
    /// earlier range. The last range ends at `u64::MAX`. The caller may deallocate a range until it
    /// next changes the store.
    pub fn find_free_range(&self, file: StoreFile, offset: u64) -> Option<Range<u64>> {
        match file {
            _ if offset == u64::MAX => None,
            StoreFile::Images => {
                let (slots, slot_bytes) = (&self.images.slots, get_slot_offset(1));
                Some(match slots.find_free_run((offset / slot_bytes) as u32) {
                    Some(run) => get_slot_offset(run.start)..get_slot_offset(run.end),
                    None => slots.get_slot_count() * slot_bytes..u64::MAX,
                })
            }
            StoreFile::Journal => Some(self.journal.find_free_range(offset)),
            StoreFile::History => Some(self.history.find_free_range(offset)),
            StoreFile::Manifest | StoreFile::EvenCheckpoint | StoreFile::OddCheckpoint => None,
        }
    }
}

impl Journal {
    fn find_free_range(&self, offset: u64) -> Range<u64> {
        let segment_bytes = self.segment_bytes as u64;
        let starts = self.space.free_indexes.iter().map(|index| u64::from(*index) * segment_bytes);
        match starts.filter(|start| *start >= offset).min() {
            Some(start) => start..start + segment_bytes,
            None => u64::from(self.space.file_segment_count) * segment_bytes..u64::MAX,
        }
    }
}
