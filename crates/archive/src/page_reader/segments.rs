//! Lists and downloads groups of segments, for log that no run holds.

use std::sync::Arc;

use surgepage_format::{Position, RecordFormat};
use tokio::sync::Semaphore;

use super::cache::{CacheKey, ObjectCache};
use super::unindexed_log::UnindexedLog;
use crate::log_download::visit_batches;
use crate::shared_segments::Sharing;
use crate::{Archive, ArchiveError, Batch, SEGMENT_BYTES, SegmentRange, StoredSegment};

/// Smaller segments are loaded together.
const MIN_GROUP_BYTES: u64 = SEGMENT_BYTES / 2;

/// Log that no run holds.
#[derive(Clone, Copy)]
pub(super) struct IndexGap {
    pub window: SegmentRange,
    /// At or before the start of `window`. Reads of different windows share the listing from here.
    pub listing_start: Position,
}

#[derive(Clone)]
pub(super) struct SegmentLoader {
    pub archive: Archive,
    pub format: Arc<dyn RecordFormat>,
    pub cache: ObjectCache,
    /// An archive shares them with its sources.
    pub download_permits: Arc<Semaphore>,
}

impl SegmentLoader {
    /// Returns 1 to `max_count` consecutive ranges of whole segments. The first holds the start of
    /// `gap`, which must not be empty. It advances `gap.listing_start` to their listing.
    pub async fn list_groups(
        &self,
        gap: &mut IndexGap,
        max_count: usize,
    ) -> Result<Vec<SegmentRange>, ArchiveError> {
        loop {
            let groups = self.load_listing(gap.listing_start, gap.window.end).await?;
            let index = groups.partition_point(|group| group.end <= gap.window.start);
            if index < groups.len() {
                let groups = groups[index..].iter().take(max_count).copied();
                return Ok(groups.take_while(|group| group.start < gap.window.end).collect());
            }
            gap.listing_start = groups.last().expect("a listing is not empty").end;
        }
    }

    async fn load_listing(
        &self,
        after: Position,
        requested: Position,
    ) -> Result<Arc<Vec<SegmentRange>>, ArchiveError> {
        let list_groups = async {
            let segments = self.archive.list_next_segments(after).await?;
            if segments.is_empty() {
                return Err(self.archive.explain_missing_log(after, requested).await);
            }
            Ok(group_segments(&segments))
        };
        let count_bytes = |groups: &Vec<_>| size_of_val(&groups[..]);
        self.cache.load_value(CacheKey::Segments(after), list_groups, count_bytes).await
    }

    /// Returns log that includes the window of `gap`, which lies within `group`.
    pub async fn load_window(
        &self,
        group: SegmentRange,
        gap: IndexGap,
    ) -> Result<Arc<UnindexedLog>, ArchiveError> {
        match self.load_group(group).await {
            // The group's segments outside the window may have expired, or may be damaged.
            Err(error) if !error.is_outage() => {
                self.cache.remove_value(CacheKey::Segments(gap.listing_start));
                self.load_group(gap.window).await
            }
            result => result,
        }
    }

    pub fn find_cached_group(&self, range: SegmentRange) -> Option<Arc<UnindexedLog>> {
        self.cache.find_value(CacheKey::UnindexedLog(range))
    }

    pub async fn load_group(&self, range: SegmentRange) -> Result<Arc<UnindexedLog>, ArchiveError> {
        let read = async { UnindexedLog::new(&*self.format, self.download_batches(range).await?) };
        let key = CacheKey::UnindexedLog(range);
        self.cache.load_value(key, read, UnindexedLog::get_memory_bytes).await
    }

    pub async fn download_batches(&self, range: SegmentRange) -> Result<Vec<Batch>, ArchiveError> {
        let (_permit, mut batches) = (self.download_permits.acquire().await, Vec::new());
        let push_batch = |batch: &Batch| {
            batches.push(batch.clone());
            Ok(())
        };
        visit_batches(&self.archive, range, SEGMENT_BYTES, Sharing::None, push_batch).await?;
        Ok(batches)
    }
}

/// Joins a chain of segments, which may overlap, into consecutive ranges.
fn group_segments(segments: &[StoredSegment]) -> Vec<SegmentRange> {
    let mut groups = Vec::<SegmentRange>::new();
    for StoredSegment { range, .. } in segments {
        match groups.last_mut() {
            Some(last)
                if last.end.bytes_since(last.start) < MIN_GROUP_BYTES || last.end == range.end =>
            {
                last.end = range.end
            }
            last => {
                let start = last.map_or(range.start, |last| last.end);
                groups.push(SegmentRange { start, end: range.end })
            }
        }
    }
    groups
}
