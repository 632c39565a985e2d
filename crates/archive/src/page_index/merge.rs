//! Merges the entries of consecutive windows of the log by key.

use futures_util::future::try_join_all;

use super::entries::{extract_index, share_stripe_hash};
use super::{Cursor, Entry, Key, SortedEntries, SortedLog};
use crate::{Archive, ArchiveError, SegmentRange};

/// The sort key of a cursor that has ended.
const ENDED: u64 = u64::MAX;

/// A part of a new run.
pub(super) struct MergeInput {
    pub log: SortedLog,
    /// What it contributes.
    pub window: SegmentRange,
}

pub(super) struct Merge {
    cursors: Vec<(Cursor, SegmentRange)>,
    /// For each cursor, [`Key::build_sort_key`] of its entry and its index.
    sort_keys: Vec<u64>,
    /// The cursor of the current entry.
    index: usize,
    /// A key of the lowest stripe that may have entries left.
    stripe: Option<Key>,
}

impl Merge {
    /// Merges the entries that `select_entries` returns for each of `inputs`.
    pub async fn open(
        archive: &Archive,
        inputs: &[MergeInput],
        select_entries: fn(&SortedLog) -> &SortedEntries,
    ) -> Result<Self, ArchiveError> {
        let cursors = try_join_all(inputs.iter().map(async |MergeInput { log, window }| {
            Cursor::open(archive, select_entries(log), None).await.map(|cursor| (cursor, *window))
        }));
        let sort_keys = vec![ENDED; inputs.len()];
        let mut merge = Self { cursors: cursors.await?, sort_keys, index: 0, stripe: None };
        (0..inputs.len()).for_each(|index| merge.update_sort_key(index));
        merge.select_cursor();
        Ok(merge)
    }

    /// Returns the current entry and whether it is inside its window, unless the entries have ended.
    #[inline]
    pub fn get_entry(&self) -> Option<(Entry<'_>, bool)> {
        let (cursor, window) = self.cursors.get(self.index)?;
        cursor.get_entry().map(|entry| (entry, window.contains(entry.position)))
    }

    /// Returns `false` if [`Self::advance_to_next_block`] must follow.
    #[inline]
    pub fn advance_in_block(&mut self) -> bool {
        let has_advanced = self.cursors[self.index].0.advance_in_block();
        if has_advanced && self.cursors.len() > 1 {
            self.update_sort_key(self.index);
            self.select_cursor();
        }
        has_advanced
    }

    pub async fn advance_to_next_block(&mut self) -> Result<(), ArchiveError> {
        self.cursors[self.index].0.advance_to_next_block().await?;
        self.update_sort_key(self.index);
        self.select_cursor();
        Ok(())
    }

    #[inline]
    fn get_key(&self, index: usize) -> Option<Key> {
        Some(self.cursors.get(index)?.0.get_entry()?.key)
    }

    #[inline]
    fn update_sort_key(&mut self, index: usize) {
        self.sort_keys[index] = self.get_key(index).map_or(ENDED, |key| key.build_sort_key(index));
    }

    #[inline]
    fn select_cursor(&mut self) {
        let lowest = self.sort_keys.iter().copied().fold(ENDED, u64::min);
        self.index = extract_index(lowest);
        let Some(key) = self.get_key(self.index) else { return };
        if self.stripe.is_some_and(|stripe| stripe.shares_stripe(&key)) {
            return;
        }
        // Only whole keys order two stripes that have one hash.
        let mut first = (key, self.index);
        for (index, sort_key) in self.sort_keys.iter().enumerate() {
            if share_stripe_hash(sort_key, &lowest)
                && let Some(other) = self.get_key(index).filter(|other| !other.shares_stripe(&key))
            {
                first = first.min((other, index));
            }
        }
        (self.stripe, self.index) = (Some(first.0), first.1);
    }
}
