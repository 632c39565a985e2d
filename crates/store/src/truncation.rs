//! Truncations take effect at once, in bounded time. Maintenance then visits their files and pages
//! in steps, and any other use of a file or a page does that first.

use surgepage_format::{FileId, Position, Truncation};
use surgepage_protocol::shard::STRIPE_PAGES;

use crate::catalog::{Catalog, Ordinal, RangeDrop, SizeChange, Update, Version};
use crate::location::Content;
use crate::pages::Pages;

/// A drop of more files than this leaves the rest to maintenance.
const FILES_PER_STEP: usize = 32;

impl Pages {
    /// Unpacks the page and applies any unfinished truncation. It must precede every other use.
    #[inline]
    pub fn apply_truncations(&mut self, ordinal: Ordinal) {
        self.catalog.unpack_page(ordinal);
        if !self.catalog.truncations.is_empty() {
            self.remove_page_if_truncated(ordinal);
        }
    }

    /// Truncates every file in the range now.
    pub fn truncate_files(&mut self, position: Position, truncation: Truncation) {
        let mut remainder = Some(truncation);
        while let Some(truncation) = remainder {
            remainder = self.truncate_first_files(position, truncation);
        }
    }

    /// Like [`Self::truncate_files`], in bounded time. Every earlier change at `position` must be a
    /// truncation that keeps no block.
    pub fn start_truncation(&mut self, position: Position, truncation: Truncation) {
        if let Some(remainder) = self.truncate_first_files(position, truncation) {
            let (first_file, last_file) = (remainder.first_file.0, remainder.last_file.0);
            let range_drop = RangeDrop { position, first_file, last_file };
            self.update_catalog(Update::StartRangeTruncation(range_drop, truncation.block_count));
        }
    }

    /// Returns 1 + the highest block of `file` that is present at `position`, or 0.
    pub fn get_file_size(&self, file: FileId, position: Position) -> u64 {
        let size = self.catalog.file_sizes.get_size(file, position);
        let drops = self.catalog.list_unapplied_drops(file).take_while(|drop| drop.0 <= position);
        match drops.map(|(_, block_count)| block_count).min() {
            Some(block_count) if u64::from(block_count) < size => {
                self.find_size_below(file, block_count)
            }
            _ => size,
        }
    }

    /// Applies `range_drop` to some files from `first_file` on. Returns where to continue.
    pub fn continue_range_drop(
        &mut self,
        range_drop: RangeDrop,
        mut first_file: FileId,
    ) -> Option<FileId> {
        for _ in 0..FILES_PER_STEP {
            let file =
                self.catalog.file_sizes.find_file(first_file..=FileId(range_drop.last_file))?;
            self.apply_range_drops(file);
            first_file = FileId(file.0.checked_add(1)?);
        }
        Some(first_file)
    }

    /// Returns the part of `truncation` that is left.
    fn truncate_first_files(
        &mut self,
        position: Position,
        mut truncation: Truncation,
    ) -> Option<Truncation> {
        for _ in 0..FILES_PER_STEP {
            let file =
                self.catalog.file_sizes.find_file(truncation.first_file..=truncation.last_file)?;
            self.apply_range_drops(file);
            self.truncate_file(file, position, truncation.block_count);
            truncation.first_file = FileId(file.0.checked_add(1)?);
        }
        Some(truncation)
    }

    fn apply_range_drops(&mut self, file: FileId) {
        for (position, block_count) in Vec::from_iter(self.catalog.list_unapplied_drops(file)) {
            self.truncate_file(file, position, block_count);
        }
    }

    /// Sets the file's size if it shrinks. Maintenance removes its pages.
    fn truncate_file(&mut self, file: FileId, position: Position, block_count: u32) {
        let old_size = self.catalog.file_sizes.get_size(file, Position::MAX);
        if old_size <= block_count.into() {
            return;
        }
        let change =
            SizeChange { block_count: self.find_size_below(file, block_count), is_shrinking: true };
        let end_block = old_size.try_into().unwrap_or(u32::MAX);
        self.absent_ranges.add_truncation(file, change.block_count as u32, end_block);
        self.update_catalog(Update::SetFileSize { file: file.0, position, change });
        if self.directory.find_stripe_before(file, u32::MAX).is_some() {
            self.update_catalog(Update::StartTruncation { file: file.0, position, block_count });
        }
    }

    /// Returns 1 + the file's highest present block before `end_block`, or 0.
    fn find_size_below(&self, file: FileId, mut end_block: u32) -> u64 {
        while let Some(first_page) = self
            .directory
            .find_stripe_before(file, self.absent_ranges.skip_backwards(file, end_block))
        {
            let first_ordinal = self.directory.find_page(first_page).expect("the stripe is in use");
            for offset in (0..STRIPE_PAGES.min(end_block - first_page.block)).rev() {
                let ordinal = first_ordinal + offset;
                if self.catalog.table.is_present(ordinal) && self.find_removal(ordinal).is_none() {
                    return u64::from(first_page.block + offset) + 1;
                }
            }
            end_block = first_page.block;
        }
        0
    }

    /// Returns the position of the unfinished truncation that removes the page's newest state.
    fn find_removal(&self, ordinal: Ordinal) -> Option<Position> {
        let Catalog { table, truncations, .. } = &self.catalog;
        truncations.find_removal(table.get_page_id(ordinal), table.get_newest(ordinal))
    }

    fn remove_page_if_truncated(&mut self, ordinal: Ordinal) {
        self.apply_range_drops(self.catalog.table.get_page_id(ordinal).file);
        if self.catalog.table.is_present(ordinal)
            && let Some(position) = self.find_removal(ordinal)
        {
            self.supersede_page(ordinal, Version { position, content: Content::ABSENT });
            self.remove_from_cache(ordinal);
        }
    }
}
