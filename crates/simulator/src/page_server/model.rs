//! Every version of every page, from applying the saved log in order.

use std::cell::Cell;
use std::collections::BTreeMap;

use surgepage_format::native::NativeFormat;
use surgepage_format::{
    PAGE_SIZE, Page, PageId, Position, RecordFormat, RecordSink, Truncation, compute_checksum,
};
use surgepage_protocol::Epoch;
use surgepage_protocol::page_interval::{PageContent, PageInterval};
use surgepage_protocol::shard::ShardId;

use crate::log::checker::LogChecker;

struct Version {
    position: Position,
    /// The record and the checksum of its result, or `None` after a truncation.
    record: Option<(Vec<u8>, u32)>,
}

struct PageHistory {
    versions: Vec<Version>,
    image: Box<Page>,
}

#[derive(Default)]
pub struct PageModel {
    pages: BTreeMap<PageId, PageHistory>,
    /// The end of the saved log.
    pub saved: Position,
    /// The highest position to which a worker has rightly dropped history for lack of memory.
    pub dropped_horizon: Cell<Position>,
    pub lost_epoch: Option<Box<LostEpoch>>,
}

/// The log before a forced recovery.
pub struct LostEpoch {
    pub epoch: Epoch,
    pub pages: PageModel,
    /// The end of the surviving log. The recovery saves its records, even those that were not saved.
    pub surviving_end: Position,
}

impl PageModel {
    pub fn new(start_position: Position) -> Self {
        Self { saved: start_position, ..Self::default() }
    }

    pub fn apply_saved_log(&mut self, log: &LogChecker) {
        for batch in log.iterate_batches_after(self.saved) {
            let result = NativeFormat::default().split_batch(batch.start, batch.records, self);
            result.expect("saved batches are valid");
            self.saved = batch.get_end();
        }
    }

    /// Checks the `page` that a reader in `epoch` got for `page_id` at `position`.
    pub fn check_page(
        &self,
        page_id: PageId,
        position: Position,
        epoch: Epoch,
        page: Option<&[u8]>,
    ) {
        let mut lost_epochs =
            std::iter::successors(self.lost_epoch.as_ref(), |lost| lost.pages.lost_epoch.as_ref());
        let lost_epoch = lost_epochs.find(|lost| {
            lost.epoch == epoch && !(lost.pages.saved + 1..=lost.surviving_end).contains(&position)
        });
        let model = lost_epoch.map_or(self, |lost| &lost.pages);
        assert!(
            position <= model.saved,
            "P3: page {page_id} was read at unsaved position {position}"
        );
        let is_right = page.map(compute_checksum) == model.find_checksum(page_id, position);
        assert!(is_right, "P2: page {page_id} is wrong at position {position} of epoch {epoch}");
    }

    /// Returns the page's checksum at `position`, if it exists there.
    pub fn find_checksum(&self, page_id: PageId, position: Position) -> Option<u32> {
        self.list_versions(page_id, position).last()?.record.as_ref().map(|(_, checksum)| *checksum)
    }

    /// Returns the interval of the page that ends at `position`, with at most `max_record_count`.
    pub fn compute_interval(
        &self,
        page_id: PageId,
        position: Position,
        max_record_count: usize,
    ) -> PageInterval {
        let versions = self.list_versions(page_id, position);
        let truncation_index = versions.iter().rposition(|version| version.record.is_none());
        let versions = &versions[truncation_index.unwrap_or(0)..];
        let mut interval = PageInterval::new(Position(0), true, PageContent::Absent);
        for (index, Version { position, record }) in versions.iter().enumerate() {
            if let Some((payload, _)) = record {
                if versions.len() - index <= max_record_count {
                    interval.push_record(*position, payload);
                    continue;
                }
                interval.content.apply_record(
                    &NativeFormat::default(),
                    page_id,
                    *position,
                    payload,
                );
            }
            (interval.start, interval.is_oldest) = (*position, false);
        }
        interval
    }

    /// Returns the pages of `shard` that have ever existed.
    pub fn list_all_pages(&self, shard: ShardId, shard_count: u32) -> impl Iterator<Item = PageId> {
        self.pages.keys().copied().filter(move |id| ShardId::for_page(*id, shard_count) == shard)
    }

    /// Returns the pages of `shard` that exist at `position`.
    pub fn list_pages(&self, shard: ShardId, shard_count: u32, position: Position) -> Vec<PageId> {
        let page_ids = self.list_all_pages(shard, shard_count);
        page_ids.filter(|id| self.find_checksum(*id, position).is_some()).collect()
    }

    fn list_versions(&self, page_id: PageId, position: Position) -> &[Version] {
        let versions = self.pages.get(&page_id).map_or(&[][..], |page| &page.versions);
        &versions[..versions.partition_point(|version| version.position <= position)]
    }
}

fn apply_record(page_id: PageId, position: Position, payload: &[u8], image: &mut Page) {
    let result = NativeFormat::default().apply_record(page_id, position, payload, image);
    result.expect("native operations are total");
}

impl RecordSink for PageModel {
    fn push_record(&mut self, page_id: PageId, position: Position, payload_parts: &[&[u8]]) {
        let create_page = || PageHistory { versions: Vec::new(), image: Box::new([0; PAGE_SIZE]) };
        let (page, payload) =
            (self.pages.entry(page_id).or_insert_with(create_page), payload_parts.concat());
        apply_record(page_id, position, &payload, &mut page.image);
        page.versions
            .push(Version { position, record: Some((payload, compute_checksum(&*page.image))) });
    }

    fn push_truncation(&mut self, position: Position, truncation: Truncation) {
        for (_, page) in self.pages.iter_mut().filter(|(id, _)| truncation.removes_page(**id)) {
            page.image.fill(0);
            page.versions.push(Version { position, record: None });
        }
    }
}
