//! Covers a range of the log with runs and segments, and finds a key in one of them.

use std::collections::BTreeMap;
use std::sync::{Arc, MutexGuard};
use std::time::Duration;

use surgepage_format::Position;
use tokio::time::Instant;

use super::PageReader;
use super::cache::CacheKey;
use super::segments::IndexGap;
use super::unindexed_log::UnindexedLog;
use crate::page_index::{EntryList, Key, LogSorter, RunName, SortedEntries, SortedLog};
use crate::{ArchiveError, SegmentRange};

/// A superseded run outlives this age of a listing.
const MAX_RUN_LISTING_AGE: Duration = Duration::from_secs(5);

/// After this long, a run that was unusable is tried again, since its object may be back.
const UNUSABLE_RUN_RETRY_DELAY: Duration = Duration::from_secs(10);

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

/// A range of the log, and the run that holds it, if any does.
pub(super) type RunCover = (SegmentRange, Option<RunName>);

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
        let mut parts = Vec::new();
        for (window, run) in self.cover_with_runs(range, min_run_start).await? {
            if let Some(run) = run {
                parts.push(LogPart { source: PartSource::Run(run), window });
                continue;
            }
            let mut gap = IndexGap { window, listing_start: window.start };
            while gap.window.start < window.end {
                for range in self.scanner.loader.list_groups(&mut gap, usize::MAX).await? {
                    let source = PartSource::Segments { range, listing_start: gap.listing_start };
                    let window = SegmentRange { end: range.end.min(window.end), ..gap.window };
                    parts.push(LogPart { source, window });
                    gap.window.start = window.end;
                }
            }
        }
        Ok(parts)
    }

    /// Divides `range` into the fewest runs and the gaps between them, in log order. It uses no run
    /// that starts before `min_run_start`.
    pub(super) async fn cover_with_runs(
        &self,
        range: SegmentRange,
        min_run_start: Position,
    ) -> Result<Vec<RunCover>, ArchiveError> {
        let runs = self.list_usable_runs().await?;
        let mut runs = runs.iter().filter(|run| run.range.start >= min_run_start).peekable();
        let (mut covers, mut start) = (Vec::<RunCover>::new(), range.start);
        while start < range.end {
            let started_runs = std::iter::from_fn(|| runs.next_if(|run| run.range.start <= start));
            let run = started_runs.max().filter(|run| run.range.end > start).copied();
            let next_start = runs.peek().map_or(range.end, |run| run.range.start);
            let end = run.map_or(next_start, |run| run.range.end).min(range.end);
            covers.push((SegmentRange { start, end }, run));
            start = end;
        }
        Ok(covers)
    }

    pub(super) async fn load_root(&self, run: RunName) -> Result<Arc<SortedLog>, ArchiveError> {
        let (key, read) = (CacheKey::Root(run.id), self.archive.read_root(run));
        self.cache.load_value(key, read, SortedLog::get_memory_bytes).await
    }

    pub(super) async fn load_part(&self, part: &LogPart) -> Result<LoadedPart, ArchiveError> {
        Ok(match part.source {
            PartSource::Run(run) => LoadedPart::Sorted(self.load_root(run).await?),
            PartSource::Segments { range, listing_start } => {
                let gap = IndexGap { window: part.window, listing_start };
                LoadedPart::Unindexed(
                    self.scanner.loader.load_window(range, gap).await?,
                    gap.window,
                )
            }
        })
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
