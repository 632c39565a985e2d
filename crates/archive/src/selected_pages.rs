//! The history of a few pages, from a reconstruction and the log that follows it.

use std::collections::{BTreeMap, BTreeSet};

use surgepage_format::{PageId, Position};
use surgepage_protocol::records::Change;
use surgepage_protocol::shard::ShardId;

use crate::page_window::{PageHistory, PageWindow};
use crate::{ArchiveError, Reconstruction};

/// The result of [`Reconstruction::read_selected_pages`].
pub struct SelectedPages<'a>(Vec<PageWindow<'a>>);

impl Reconstruction {
    /// Reads `page_ids` over all of the reconstruction's positions. It omits the pages that exceed
    /// the memory limit, and those that an unverified snapshot may have skipped. A page that exceeds
    /// the limit by itself has only its newest intervals.
    pub async fn read_selected_pages(
        &self,
        page_ids: BTreeMap<ShardId, BTreeSet<PageId>>,
    ) -> Result<SelectedPages<'_>, ArchiveError> {
        let (shard_count, mut windows) = (page_ids.len(), Vec::new());
        for (shard, page_ids) in page_ids {
            let mut window = self.create_window(PageId::default(), shard_count);
            window.select_pages(page_ids);
            window.limit_history(Position::MAX);
            self.read_snapshot(shard, &mut window).await?;
            if !self.is_verified(shard) {
                window.select_inserted_pages();
            }
            self.apply_log(shard, &mut window)?;
            windows.push(window);
        }
        Ok(SelectedPages(windows))
    }
}

impl SelectedPages<'_> {
    /// Applies the next entry of the log after the reconstruction's last position.
    pub fn apply_change(&mut self, position: Position, change: Change<'_>) {
        for window in &mut self.0 {
            match change {
                Change::Record(page_id, payload) => window.apply_record(page_id, position, payload),
                Change::Truncation(truncation) => window.apply_truncation(position, truncation),
            }
        }
    }

    /// Returns the histories of the pages, including those that are absent throughout.
    pub fn into_histories(self) -> Vec<PageHistory> {
        self.0.into_iter().flat_map(PageWindow::into_selected_histories).collect()
    }
}
