//! The written pages of an export that hold only zeros. A copy of the files may fill holes or add
//! them, so the files alone do not tell such a page from an unwritten one.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use surgepage_format::{PageId, compute_checksum, mix_bits};

#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ZeroPages {
    /// For each file name, the last block of each run by its first block.
    runs: BTreeMap<String, BTreeMap<u32, u32>>,
    /// A sum over the pages' ids, which reveals damage to `runs`.
    checksum: u32,
}

impl ZeroPages {
    /// Adds `page_id`, which must be new.
    pub fn insert_page(&mut self, page_id: PageId) {
        let (runs, block) = (self.runs.entry(page_id.file.to_string()).or_default(), page_id.block);
        let last_block = block.checked_add(1).and_then(|next| runs.remove(&next)).unwrap_or(block);
        let previous_run = runs.range(..block).next_back().filter(|(_, last)| **last == block - 1);
        runs.insert(previous_run.map_or(block, |(first, _)| *first), last_block);
        let term = mix_bits(compute_checksum(&page_id.to_bytes()).into()) as u32;
        self.checksum = self.checksum.wrapping_add(term);
    }

    pub fn list_pages(&self) -> impl Iterator<Item = PageId> {
        let files = self.runs.iter().filter_map(|(name, runs)| Some((name.parse().ok()?, runs)));
        files.flat_map(|(file, runs)| {
            runs.iter()
                .flat_map(|(&first, &last)| first..=last)
                .map(move |block| PageId { file, block })
        })
    }

    /// Returns whether the runs match their checksum.
    pub fn is_intact(&self) -> bool {
        let mut rebuilt = Self::default();
        self.list_pages().for_each(|page_id| rebuilt.insert_page(page_id));
        rebuilt == *self
    }
}
