//! Reads, writes and checksums the pages in a partition's slots.

use std::ffi::{c_int, c_void};
use std::fs::File;
use std::io::{IoSlice, IoSliceMut};
use std::os::fd::AsRawFd;

use crate::retention::{PAGE_BYTES, Page};

const MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;

// The library does not replace these two, unlike `preadv` and `pwritev`.
unsafe extern "C" {
    fn preadv2(
        file: c_int,
        vectors: *const c_void,
        count: c_int,
        offset: i64,
        flags: c_int,
    ) -> isize;
    fn pwritev2(
        file: c_int,
        vectors: *const c_void,
        count: c_int,
        offset: i64,
        flags: c_int,
    ) -> isize;
}

/// The part of a file that holds one partition's slots.
pub struct SlotFile<'a> {
    pub file: &'a File,
    /// The number of pages that precede the part.
    pub start_index: usize,
}

impl SlotFile<'_> {
    /// Reads consecutive slots, and returns whether it read them all.
    pub fn read_slots(&self, first_index: u32, pages: &mut [&mut Page]) -> bool {
        let vectors: Vec<_> = pages.iter_mut().map(|page| IoSliceMut::new(*page)).collect();
        let (count, offset) = (vectors.len(), self.get_offset(first_index));
        // SAFETY: an `IoSliceMut` is an `iovec` of a writable buffer.
        let length = unsafe {
            preadv2(self.file.as_raw_fd(), vectors.as_ptr().cast(), count as _, offset, 0)
        };
        length as usize == count * PAGE_BYTES
    }

    /// Writes consecutive slots, and returns whether it wrote them all.
    pub fn write_slots(&self, first_index: u32, pages: &[&Page]) -> bool {
        let vectors: Vec<_> = pages.iter().map(|&page| IoSlice::new(page)).collect();
        let (count, offset) = (vectors.len(), self.get_offset(first_index));
        // SAFETY: an `IoSlice` is an `iovec` of a readable buffer.
        let length = unsafe {
            pwritev2(self.file.as_raw_fd(), vectors.as_ptr().cast(), count as _, offset, 0)
        };
        length as usize == count * PAGE_BYTES
    }

    fn get_offset(&self, slot_index: u32) -> i64 {
        ((self.start_index + slot_index as usize) * PAGE_BYTES) as i64
    }
}

/// The index keeps this in memory. A page's own checksum would accept the older version that a
/// lost write leaves in a slot.
pub fn compute_checksum(page: &Page) -> u64 {
    let mut lanes = [1, 2, 3, 4, 5, 6, 7, 8];
    for words in page.as_chunks::<8>().0.as_chunks::<16>().0 {
        for (lane, pair) in lanes.iter_mut().zip(words.as_chunks::<2>().0) {
            let [first, second] = pair.map(u64::from_le_bytes);
            *lane = multiply_and_fold(*lane ^ first, MULTIPLIER ^ second).wrapping_add(*lane);
        }
    }
    lanes.into_iter().fold(0, mix_word)
}

/// One step of a hash.
pub fn mix_word(state: u64, word: u64) -> u64 {
    multiply_and_fold(state ^ word, MULTIPLIER)
}

fn multiply_and_fold(left: u64, right: u64) -> u64 {
    let product = u128::from(left) * u128::from(right);
    product as u64 ^ (product >> 64) as u64
}
