//! Covers a range of the log with runs and segments.

use std::collections::BTreeMap;
use std::sync::{Arc, MutexGuard};
use std::time::Duration;

use surgepage_format::Position;
use tokio::time::Instant;

use super::PageReader;
use super::cache::CacheKey;
use super::segments::IndexGap;
use super::unindexed_log::UnindexedLog;
use crate::page_index::{RunName, SortedLog};
use crate::{ArchiveError, SegmentRange};

/// A superseded run outlives this age of a listing.
const MAX_RUN_LISTING_AGE: Duration = Duration::from_secs(5);

/// After this long, a run that was unusable is tried again, since its object may be back.
const UNUSABLE_RUN_RETRY_DELAY: Duration = Duration::from_secs(10);

/// A run or consecutive segments.
pub(super) struct LogPart {
    source: PartSource,
    /// What it contributes to its range.
    window: SegmentRange,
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
pub(crate) type RunCover = (SegmentRange, Option<RunName>);

/// The contents of a [`LogPart`].
pub(super) enum LoadedPart {
    Sorted(Arc<SortedLog>),
    /// With the part's window.
    Unindexed(Arc<UnindexedLog>, SegmentRange),
}

impl PageReader {
    pub(crate) async fn list_usable_runs(&self) -> Result<Arc<Vec<RunName>>, ArchiveError> {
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
        let mut parts = Vec::new();
        for (window, run) in self.cover_with_runs(range, Position(0)).await? {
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
    pub(crate) async fn cover_with_runs(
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
}
