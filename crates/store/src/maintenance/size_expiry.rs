//! Removes the file sizes that no retained position has, in passes over all files.

use surgepage_format::{FileId, Position};

use super::MemoryLimit;
use crate::pages::Pages;

/// A pass is due once the changes have grown by this fraction, which bounds its cost for each.
const CHANGES_PER_NEW_CHANGE: usize = 8;

/// From this memory usage on, one truncation makes a pass due: pushback may admit no further change.
const MIN_URGENT_MEMORY_USAGE: f64 = 0.7;

const FILES_PER_STEP: usize = 64;
const MAX_REMOVED_CHANGES: usize = 256;

#[derive(Default)]
pub(super) struct SizeExpiry {
    /// How many of the changes preceded the last pass.
    old_change_count: usize,
    /// The received position when the last pass became due.
    last_pass_position: Position,
    /// The horizon that the current pass waits for, and its next file.
    pass: Option<(Position, FileId)>,
}

impl SizeExpiry {
    /// Returns whether there was work.
    pub fn run_step(&mut self, pages: &mut Pages, memory_limit: &MemoryLimit) -> bool {
        let change_count = pages.catalog.file_sizes.get_change_count();
        if self.pass.is_none()
            && (change_count
                > self.old_change_count + self.old_change_count / CHANGES_PER_NEW_CHANGE
                || (pages.catalog.file_sizes.last_shrink_position.min(pages.received)
                    > self.last_pass_position
                    && memory_limit.compute_usage(pages) >= MIN_URGENT_MEMORY_USAGE))
        {
            self.last_pass_position = pages.received;
            (self.old_change_count, self.pass) = (change_count, Some((pages.received, FileId(0))));
        }
        let Some((position, first_file)) = self.pass.filter(|pass| pass.0 <= pages.horizon) else {
            return false;
        };
        let (mut next_file, mut removed_count) = (Some(first_file), 0);
        for _ in 0..FILES_PER_STEP {
            let sizes = &pages.catalog.file_sizes;
            next_file = next_file.and_then(|first| sizes.find_file(first..=FileId(u128::MAX)));
            let Some(file) = next_file.filter(|_| removed_count < MAX_REMOVED_CHANGES) else {
                break;
            };
            match sizes.plan_expiry(file, pages.horizon, MAX_REMOVED_CHANGES) {
                Some(update) => pages.update_catalog(update),
                None => next_file = file.0.checked_add(1).map(FileId),
            }
            removed_count = change_count - pages.catalog.file_sizes.get_change_count();
        }
        self.old_change_count = self.old_change_count.saturating_sub(removed_count);
        self.pass = next_file.map(|file| (position, file));
        true
    }
}
