//! Covers a range of the log with runs and segments, and finds a key in one of them.

use std::collections::BTreeMap;
use std::sync::{Arc, MutexGuard};
use std::time::Duration;

use surgepage_format::Position;
use tokio::time::Instant;

use super::PageReader;
use super::cache::CacheKey;
use super::unindexed_log::UnindexedLog;
use crate::log_download::visit_batches;
use crate::page_index::{EntryList, Key, LogSorter, RunName, SortedEntries, SortedLog};
use crate::shared_segments::Sharing;
use crate::{ArchiveError, Batch, SEGMENT_BYTES, SegmentRange, StoredSegment};

/// A superseded run outlives this age of a listing.
const MAX_RUN_LISTING_AGE: Duration = Duration::from_secs(5);

/// After this long, a run that was unusable is tried again, since its object may be back.
const UNUSABLE_RUN_RETRY_DELAY: Duration = Duration::from_secs(10);

/// Smaller segments are loaded together.
const MIN_GROUP_BYTES: u64 = SEGMENT_BYTES / 2;

/// A run or consecutive segments.
pub(crate) struct LogPart {
    source: PartSource,
    /// What it contributes to its range.
    pub window: SegmentRange,
}

enum PartSource {
    Run(RunName),
    /// A group from the cached listing of the segments after `listing_start`.
    Segments {
        range: SegmentRange,
        listing_start: Position,
    },
}

/// The contents of a [`LogPart`].
pub(super) enum LoadedPart {
    Sorted(Arc<SortedLog>),
    /// With the part's window.
    Unindexed(Arc<UnindexedLog>, SegmentRange),
}

impl LogPart {
    /// Returns how much of its window no run holds.
    pub fn count_unindexed_bytes(&self) -> u64 {
        match self.source {
            PartSource::Run(_) => 0,
            PartSource::Segments { .. } => self.window.end.bytes_since(self.window.start),
        }
    }
}

impl PageReader {
    pub(super) async fn list_usable_runs(&self) -> Result<Arc<Vec<RunName>>, ArchiveError> {
        let list_runs = async {
            let mut runs = self.archive.list_runs().await?;
            let mut unusable_runs = self.lock_unusable_runs();
            runs.retain(|run| !unusable_runs.contains_key(run));
            unusable_runs.retain(|_, time| time.elapsed() < UNUSABLE_RUN_RETRY_DELAY);
            runs.sort_by_key(|run| run.range.start);
            Ok(runs)
        };
        self.runs.load(MAX_RUN_LISTING_AGE, list_runs).await
    }

    pub(super) fn lock_unusable_runs(&self) -> MutexGuard<'_, BTreeMap<RunName, Instant>> {
        self.unusable_runs.lock().expect("no holder of the lock panics")
    }

    pub(crate) async fn expire_run_listing(&self) {
        self.runs.expire().await
    }

    /// Returns the fewest parts whose windows are `range`, in log order.
    pub(super) async fn list_parts(
        &self,
        range: SegmentRange,
    ) -> Result<Vec<LogPart>, ArchiveError> {
        self.list_parts_from(range, Position(0)).await
    }

    /// Like [`Self::list_parts`], but uses no run that starts before `min_run_start`.
    pub(crate) async fn list_parts_from(
        &self,
        range: SegmentRange,
        min_run_start: Position,
    ) -> Result<Vec<LogPart>, ArchiveError> {
        let runs = self.list_usable_runs().await?;
        let mut runs = runs.iter().filter(|run| run.range.start >= min_run_start).peekable();
        let (mut parts, mut cursor) = (Vec::new(), range.start);
        let mut push_part = |source, start: &mut Position, end: Position| {
            let end = end.min(range.end);
            parts.push(LogPart { source, window: SegmentRange { start: *start, end } });
            *start = end;
        };
        while cursor < range.end {
            let started_runs = std::iter::from_fn(|| runs.next_if(|run| run.range.start <= cursor));
            if let Some(&run) = started_runs.max().filter(|run| run.range.end > cursor) {
                push_part(PartSource::Run(run), &mut cursor, run.range.end);
                continue;
            }
            let gap_end = runs.peek().map_or(range.end, |run| run.range.start.min(range.end));
            while cursor < gap_end {
                let listing_start = cursor;
                for &group in self.list_segment_groups(cursor, range.end).await?.iter() {
                    if cursor < gap_end {
                        let source = PartSource::Segments { range: group, listing_start };
                        push_part(source, &mut cursor, group.end.min(gap_end));
                    }
                }
            }
        }
        Ok(parts)
    }

    /// Returns at least one range of whole segments. They continue the log from `after`.
    async fn list_segment_groups(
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

    pub(super) async fn load_part(&self, part: &LogPart) -> Result<LoadedPart, ArchiveError> {
        match part.source {
            PartSource::Run(run) => {
                let (key, read) = (CacheKey::Root(run.id), self.archive.read_root(run));
                let root = self.cache.load_value(key, read, SortedLog::get_memory_bytes).await?;
                Ok(LoadedPart::Sorted(root))
            }
            PartSource::Segments { range, listing_start } => {
                let mut result = self.load_segments(range).await;
                // The group's segments outside the window may have expired, or may be damaged.
                if result.as_ref().is_err_and(|error| !error.is_outage()) {
                    self.cache.remove_value(CacheKey::Segments(listing_start));
                    result = self.load_segments(part.window).await;
                }
                Ok(LoadedPart::Unindexed(result?, part.window))
            }
        }
    }

    async fn load_segments(&self, range: SegmentRange) -> Result<Arc<UnindexedLog>, ArchiveError> {
        let (key, read) = (CacheKey::UnindexedLog(range), self.download_segments(range));
        self.cache.load_value(key, read, UnindexedLog::get_memory_bytes).await
    }

    /// Returns the run of `part`, or else sorts its window.
    pub(crate) async fn sort_part(&self, part: &LogPart) -> Result<Arc<SortedLog>, ArchiveError> {
        match self.load_part(part).await? {
            LoadedPart::Sorted(log) => Ok(log),
            LoadedPart::Unindexed(log, window) => {
                let mut sorter = LogSorter::new(window);
                log.split_batches(self.get_format(), window, &mut sorter)?;
                Ok(sorter.finish(window.end).into())
            }
        }
    }

    async fn download_segments(&self, range: SegmentRange) -> Result<UnindexedLog, ArchiveError> {
        let (_permit, mut batches) = (self.download_permits.acquire().await, Vec::new());
        let push_batch = |batch: &Batch| {
            batches.push(batch.clone());
            Ok(())
        };
        visit_batches(&self.archive, range, SEGMENT_BYTES, Sharing::None, push_batch).await?;
        UnindexedLog::new(self.get_format(), batches)
    }

    /// Returns the entries of `key` in `window` back to the last base, newest first, and whether
    /// there is a base.
    pub(super) async fn find_entries(
        &self,
        log: &SortedLog,
        key: Key,
        mut window: SegmentRange,
    ) -> Result<(EntryList, bool), ArchiveError> {
        let mut entries = EntryList::default();
        while let Some(block) = self.find_block(log, (key, window.end)).await? {
            for entry in block.find_entries(key, window).rev() {
                entries.push_entry(entry);
                if entry.is_base(self.get_format()) {
                    return Ok((entries, true));
                }
            }
            // The key's earlier entries can be in the previous block.
            match block.get_entry(0) {
                Some(first) if first.key == key && window.contains(first.position) => {
                    window.end = Position(first.position.0 - 1)
                }
                _ => break,
            }
        }
        Ok((entries, false))
    }

    /// Returns the last block that starts at or before `target`.
    async fn find_block(
        &self,
        log: &SortedLog,
        target: (Key, Position),
    ) -> Result<Option<Arc<EntryList>>, ArchiveError> {
        let (run, root) = match &log.entries {
            SortedEntries::InMemory(entries) => return Ok(Some(entries.clone())),
            SortedEntries::Stored(run, pointers) => (*run, pointers),
        };
        let mut directory: Option<Arc<Vec<_>>> = None;
        loop {
            let pointers = directory.as_deref().unwrap_or(root);
            let count = pointers.partition_point(|pointer| pointer.first <= target);
            let Some(pointer) = pointers[..count].last() else { return Ok(None) };
            let (pack_index, offset) = (pointer.pack_index, pointer.bytes.start);
            if !pointer.is_directory {
                let (key, read) = (
                    CacheKey::Entries(run.id, pack_index, offset),
                    self.archive.read_entries(run, pointer),
                );
                return self
                    .cache
                    .load_value(key, read, EntryList::get_memory_bytes)
                    .await
                    .map(Some);
            }
            let (key, read) = (
                CacheKey::Directory(run.id, pack_index, offset),
                self.archive.read_directory(run, pointer),
            );
            directory = Some(
                self.cache.load_value(key, read, |pointers| size_of_val(&pointers[..])).await?,
            );
        }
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
