//! Truncations as entries, so that those of one file are found without a scan of the others.
//!
//! The key of a truncation is the smallest aligned range of file ids that holds its files: the first
//! id of that range, and as the block its *shift*, the logarithm of its length. So a file's
//! truncations are under one key for each shift that the run uses.
//!
//! The payload is the `u32` block count. With a shift above 0, the first and the last file follow.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Buf;
use surgepage_format::{FileId, PageId, Position, Truncation};

use super::{Entry, EntryKind, EntryList, Key, SortedEntries};

/// A truncation of at most this many files, such as the forks of a PostgreSQL relation, gets an entry
/// for each. Those keys sort as the files' sizes do, so a merge looks them up sequentially.
const MAX_EXPANDED_FILE_COUNT: u128 = 4;

pub(crate) fn build_truncation_key(FileId(file): FileId, shift: u8) -> Key {
    Key::for_page(PageId::new(file & u128::MAX.unbounded_shl(shift.into()), shift.into()))
}

pub(super) fn has_valid_length(payload_bytes: usize) -> bool {
    [size_of::<u32>(), size_of::<u32>() + 2 * size_of::<u128>()].contains(&payload_bytes)
}

pub(crate) fn decode_truncation(Entry { key, mut payload, .. }: Entry) -> Truncation {
    let block_count = payload.get_u32_le();
    let mut take_file = || payload.try_get_u128_le().map_or(key.get_page_id().file, FileId);
    Truncation { first_file: take_file(), last_file: take_file(), block_count }
}

/// Takes truncations in log order.
#[derive(Default)]
pub(super) struct TruncationSorter {
    entries: EntryList,
    shifts: BTreeSet<u8>,
}

impl TruncationSorter {
    pub fn push_truncation(&mut self, position: Position, truncation: Truncation) {
        let Truncation { first_file: FileId(first), last_file: FileId(last), .. } = truncation;
        let block_count = truncation.block_count.to_le_bytes();
        let mut push_entry = |file, shift, parts: &[&[u8]]| {
            self.shifts.insert(shift);
            let key = build_truncation_key(FileId(file), shift);
            self.entries.push_parts(key, position, EntryKind::Truncation, parts);
        };
        if last.saturating_sub(first) < MAX_EXPANDED_FILE_COUNT {
            (first..=last).for_each(|file| push_entry(file, 0, &[&block_count]));
        } else {
            let shift = (u128::BITS - (first ^ last).leading_zeros()) as u8;
            push_entry(first, shift, &[&block_count, &first.to_le_bytes(), &last.to_le_bytes()]);
        }
    }

    pub fn get_entry_count(&self) -> usize {
        self.entries.get_entry_count()
    }

    /// Returns the entries, and the shifts of their keys.
    pub fn finish(mut self) -> (SortedEntries, Vec<u8>) {
        self.entries.sort();
        self.entries.shrink_to_fit();
        (SortedEntries::InMemory(Arc::new(self.entries)), self.shifts.into_iter().collect())
    }
}
