//! Reads single pages and file sizes at any archived position, with a bounded number of requests.
//!
//! A page is its image in the newest snapshot, plus its entries in each run of the index since
//! then, which are read in parallel. Log that no run holds is read from its segments, which takes
//! longer. The futures compute, so they must not share a thread with latency-sensitive work.

mod cache;
mod file_size;
mod log_parts;
mod log_scan;
mod run_search;
mod segments;
mod snapshots;
mod unindexed_log;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};

use futures_util::future::{LocalBoxFuture, try_join_all};
use futures_util::{FutureExt, StreamExt, TryStreamExt, stream};
use surgepage_format::{PAGE_SIZE, PageId, Position, RecordFormat};
use surgepage_protocol::page_interval::PageContent;
use surgepage_protocol::shard::{ShardId, ShardSet};
use tokio::sync::{OnceCell, Semaphore};
use tokio::time::Instant;

use self::cache::{CacheKey, Listing, ObjectCache};
pub(crate) use self::log_parts::RunCover;
use self::log_parts::{LoadedPart, LogPart};
use self::log_scan::{LogScanner, PageScan};
use self::run_search::PageChanges;
use self::segments::{IndexGap, SegmentLoader};
use self::snapshots::{ShardBase, SnapshotListing};
use crate::page_index::{Entry, RunName, SortedLog};
use crate::{Archive, ArchiveError, SegmentRange};

/// How many steps of page reads send requests at once. A search of the runs has tens in flight.
const MAX_SEARCHES_IN_FLIGHT: usize = 64;

/// The entries that a read keeps of all runs. The others are read again when they are applied.
const MAX_KEPT_ENTRY_BYTES: usize = 1 << 20;

/// The same for the runs after unindexed log, whose scan hundreds of reads can wait for.
const MAX_WAITING_ENTRY_BYTES: usize = PAGE_SIZE;

/// The resources of a [`PageReader`].
#[derive(Clone)]
pub struct ReaderOptions {
    /// The cluster's record format.
    pub format: Arc<dyn RecordFormat>,
    /// The memory for cached pages and parts of objects.
    pub cache_bytes: u64,
    /// How many runs one read searches at once, newest first. With fewer, it takes longer, but a
    /// page that has a recent image needs fewer requests.
    pub runs_in_flight: usize,
    /// How many segments of unindexed log are downloaded at once. Each takes up to twice its size
    /// in memory, outside the cache.
    pub segments_in_flight: usize,
}

/// Reads pages from one archive. Concurrent reads share requests.
pub struct PageReader {
    archive: Archive,
    options: ReaderOptions,
    cache: ObjectCache,
    runs: Listing<Vec<RunName>>,
    snapshots: Listing<SnapshotListing>,
    /// The runs that had a missing or damaged object, with the time of that read.
    unusable_runs: Mutex<BTreeMap<RunName, Instant>>,
    /// Whether the archive is a branch that has been detached since it was opened.
    is_detached: AtomicBool,
    scanner: Arc<LogScanner>,
    /// A holder waits neither for `scanner` nor for `source`.
    search_permits: Semaphore,
    source: OnceCell<Option<Box<PageReader>>>,
}

/// Advances a page, which has `content` at `start`, by its `entries` and its last `removal`.
pub(crate) fn apply_changes<'a>(
    format: &dyn RecordFormat,
    (content, mut start): (&mut PageContent, Position),
    entries: impl Iterator<Item = Entry<'a>>,
    removal: Option<Position>,
) {
    if let Some(removal) = removal.filter(|removal| *removal > start) {
        (*content, start) = (PageContent::Absent, removal);
    }
    for entry in entries.filter(|entry| entry.position > start) {
        entry.apply_to(format, content);
    }
}

/// Moves the error of a missing or damaged object to the inner result, since a later image or
/// truncation can make that object irrelevant.
fn defer_damage<T>(
    result: Result<T, ArchiveError>,
) -> Result<Result<T, ArchiveError>, ArchiveError> {
    match result {
        Err(error) if !error.is_missing_or_damaged() => Err(error),
        result => Ok(result),
    }
}

/// Fails with `damage` if no change has replaced the damaged `content`.
fn check_overwritten(
    content: PageContent,
    damage: Option<ArchiveError>,
) -> Result<PageContent, ArchiveError> {
    damage.filter(|_| content == PageContent::Damaged).map_or(Ok(content), Err)
}

/// A part of the log that a page needs.
enum PagePart {
    Searched(PageChanges),
    Unindexed(IndexGap),
}

impl PageReader {
    /// Creates a reader with empty caches. It sends no request yet.
    pub fn new(archive: Archive, options: ReaderOptions) -> Self {
        let cache = ObjectCache::new(options.cache_bytes);
        let download_permits = Semaphore::new(options.segments_in_flight).into();
        Self::with_resources(archive, options, cache, download_permits)
    }

    fn with_resources(
        archive: Archive,
        options: ReaderOptions,
        cache: ObjectCache,
        download_permits: Arc<Semaphore>,
    ) -> Self {
        let format = options.format.clone();
        let loader = SegmentLoader {
            archive: archive.clone(),
            format,
            cache: cache.clone(),
            download_permits,
        };
        Self {
            scanner: LogScanner::new(loader, options.segments_in_flight),
            search_permits: Semaphore::new(MAX_SEARCHES_IN_FLIGHT),
            cache,
            source: OnceCell::new(),
            archive,
            options,
            runs: Listing::default(),
            snapshots: Listing::default(),
            unusable_runs: Mutex::default(),
            is_detached: AtomicBool::default(),
        }
    }

    /// Returns the archive.
    pub fn get_archive(&self) -> &Archive {
        &self.archive
    }

    /// Returns the memory that the cache occupies.
    pub fn get_cached_bytes(&self) -> u64 {
        self.cache.get_used_bytes()
    }

    /// Replaces [`ReaderOptions::cache_bytes`], and evicts any excess.
    pub fn set_cache_bytes(&self, cache_bytes: u64) {
        self.cache.set_capacity_bytes(cache_bytes)
    }

    /// Returns the reader of the archive's source, if it has one.
    async fn open_source(&self) -> Result<Option<&Self>, ArchiveError> {
        let create_reader = |source| {
            let (cache, permits) =
                (self.cache.share_with_source(), self.scanner.loader.download_permits.clone());
            Box::new(Self::with_resources(source, self.options.clone(), cache, permits))
        };
        let open_source =
            async || self.archive.open_source().await.map(|source| source.map(create_reader));
        Ok(self.source.get_or_try_init(open_source).await?.as_deref())
    }

    /// Returns the parent's reader if `position` precedes this archive, which must then be a branch.
    async fn find_parent_for(&self, position: Position) -> Result<Option<&Self>, ArchiveError> {
        if position >= self.archive.identity.start_position {
            return Ok(None);
        } else if !self.is_attached_branch() {
            return Err(ArchiveError::Expired { requested: position });
        }
        self.open_source().await
    }

    fn is_attached_branch(&self) -> bool {
        self.archive.get_source().is_some_and(|source| source.is_branch)
            && !self.is_detached.load(Relaxed)
    }

    pub(crate) fn get_format(&self) -> &dyn RecordFormat {
        &*self.options.format
    }

    /// Returns the page at `position`, before [`RecordFormat::finish_page`].
    ///
    /// `tail` holds consecutive ranges of the log with all of the page's records. Only the log up to
    /// its start must be archived.
    pub async fn read_page(
        &self,
        page_id: PageId,
        position: Position,
        tail: &[Arc<SortedLog>],
    ) -> Result<PageContent, ArchiveError> {
        let start = tail.first().map_or(position, |first| first.range.start.min(position));
        let (mut content, damage) =
            match defer_damage(self.read_archived_page(page_id, start).await)? {
                Ok(content) => (PageContent::clone(&content), None),
                Err(error) => (PageContent::Damaged, Some(error)),
            };
        for log in tail {
            let window = SegmentRange { end: position, start };
            let changes = self.find_changes(log.clone(), page_id, window).await?;
            Box::pin(self.apply_page_changes(page_id, (&mut content, start), changes)).await?;
        }
        check_overwritten(content, damage)
    }

    fn read_archived_page(
        &self,
        page_id: PageId,
        position: Position,
    ) -> LocalBoxFuture<'_, Result<Arc<PageContent>, ArchiveError>> {
        let compute_page = async move {
            let compute_page = async || self.compute_page(page_id, position).await;
            let content = Box::pin(self.retry_with_new_listing(compute_page)).await?;
            self.cache.record_page_version(page_id, position);
            Ok(content)
        };
        self.cache
            .load_value(CacheKey::Page(page_id, position), compute_page, |_| PAGE_SIZE)
            .boxed_local()
    }

    async fn compute_page(
        &self,
        page_id: PageId,
        position: Position,
    ) -> Result<PageContent, ArchiveError> {
        if let Some(parent) = self.find_parent_for(position).await? {
            return Ok(PageContent::clone(&*parent.read_archived_page(page_id, position).await?));
        }
        let shards =
            ShardSet([ShardId::for_page(page_id, self.archive.identity.shard_count)].into());
        let (mut damaged_names, mut first_error) = (Vec::new(), None);
        loop {
            let read_page = async {
                let select_base =
                    self.run_search(|| self.select_bases(&shards, position, &damaged_names));
                let (mut bases, _) = tokio::try_join!(select_base, self.list_usable_runs())?;
                let base = bases.pop().expect("each shard has a base");
                self.compute_page_from(&base, page_id, position).await.map(|result| (base, result))
            };
            match read_page.await {
                Ok((_, Ok(content))) => return Ok(content),
                // An older base and the log after it give the same page.
                Ok((ShardBase { snapshot: Some((name, _)), .. }, Err(error))) => {
                    damaged_names.push(name);
                    first_error.get_or_insert(error);
                }
                Err(error @ ArchiveError::UnusableRun { .. }) => return Err(error),
                Ok((_, Err(error))) | Err(error) => {
                    return Err(first_error.filter(|_| !error.is_outage()).unwrap_or(error));
                }
            }
        }
    }

    /// The inner error is the damage of `base`, if the page depends on that.
    async fn compute_page_from(
        &self,
        base: &ShardBase,
        page_id: PageId,
        position: Position,
    ) -> Result<Result<PageContent, ArchiveError>, ArchiveError> {
        let range = SegmentRange { start: base.start, end: position };
        let version = self.cache.find_page_version(page_id, range);
        let log_start = version.as_ref().map_or(base.start, |(_, position)| *position);
        let read_base = async {
            match version {
                Some((content, position)) => Ok((PageContent::clone(&content), position)),
                None => self.read_base_page(base, page_id).await,
            }
        };
        let search = self.run_search(|| self.search_parts(page_id, range, log_start));
        let (page_parts, base_page) = tokio::try_join!(search, read_base.map(defer_damage))?;
        let ((mut content, start), damage) = match base_page {
            Ok(page) => (page, None),
            Err(error) => ((PageContent::Damaged, base.start), Some(error)),
        };
        for part in page_parts.into_iter().rev() {
            match part {
                PagePart::Searched(changes) => {
                    Box::pin(self.apply_page_changes(page_id, (&mut content, start), changes))
                        .await?
                }
                PagePart::Unindexed(gap) => {
                    let scan = PageScan { page_id, content, content_position: start, gap };
                    content = self.scanner.scan_page(scan).await?;
                }
            }
        }
        Ok(check_overwritten(content, damage))
    }

    /// Runs the future of `start_search` under one of `search_permits`. Until then it has no memory.
    async fn run_search<Search: Future>(
        &self,
        start_search: impl FnOnce() -> Search,
    ) -> Search::Output {
        let _permit = self.search_permits.acquire().await;
        Box::pin(start_search()).await
    }

    /// Returns the parts of `range` after `log_start` that the page depends on, newest first.
    async fn search_parts(
        &self,
        page_id: PageId,
        range: SegmentRange,
        log_start: Position,
    ) -> Result<Vec<PagePart>, ArchiveError> {
        let mut covers = self.cover_with_runs(range, Position(0)).await?;
        covers.retain(|(range, _)| range.end > log_start);
        let searches = stream::iter(covers.into_iter().rev()).map(async |(range, run)| {
            let window = SegmentRange { start: range.start.max(log_start), ..range };
            let Some(run) = run else {
                return Ok(PagePart::Unindexed(IndexGap { window, listing_start: range.start }));
            };
            let log = self.load_root(run).await?;
            self.find_changes(log, page_id, window).await.map(PagePart::Searched)
        });
        let (mut searches, mut page_parts) =
            (searches.buffered(self.options.runs_in_flight), Vec::new());
        let mut available_bytes = MAX_KEPT_ENTRY_BYTES;
        while !matches!(page_parts.last(), Some(PagePart::Searched(last)) if last.is_sufficient)
            && let Some(mut part) = searches.try_next().await?
        {
            if let PagePart::Searched(changes) = &mut part {
                changes.limit_memory(&mut available_bytes);
            }
            page_parts.push(part);
        }
        let oldest_gap = page_parts.iter().rposition(|part| matches!(part, PagePart::Unindexed(_)));
        available_bytes = MAX_WAITING_ENTRY_BYTES;
        for part in &mut page_parts[..oldest_gap.unwrap_or(0)] {
            if let PagePart::Searched(changes) = part {
                changes.limit_memory(&mut available_bytes);
            }
        }
        Ok(page_parts)
    }

    /// Runs `read`, and again with new listings if an object that they name is gone or unusable.
    async fn retry_with_new_listing<T>(
        &self,
        mut read: impl AsyncFnMut() -> Result<T, ArchiveError>,
    ) -> Result<T, ArchiveError> {
        let (mut has_listed_again, mut failed_runs) = (false, BTreeSet::new());
        loop {
            match read().await {
                Err(ArchiveError::UnusableRun { run, .. }) if failed_runs.insert(run) => {}
                // Since the listing, newer snapshots may have replaced old ones, or the source.
                Err(_) if !has_listed_again => {
                    has_listed_again = true;
                    self.snapshots.expire().await;
                    if self.is_attached_branch() && self.archive.is_import_complete().await? {
                        self.is_detached.store(true, Relaxed);
                    }
                    // A run that another read has found unusable may be the only intact copy now.
                    self.lock_unusable_runs().clear();
                }
                result => return result,
            }
            self.lock_unusable_runs().extend(failed_runs.iter().map(|run| (*run, Instant::now())));
            self.expire_run_listing().await;
        }
    }

    /// Returns a position after `requested`, which has expired, from which reads succeed.
    /// It fails if `requested` has not expired, but lacks a snapshot.
    pub async fn find_oldest_position(
        &self,
        requested: Position,
    ) -> Result<Position, ArchiveError> {
        let archive = &self.archive;
        let starts = try_join_all([
            archive.find_retention_start().boxed_local(),
            archive.read_log_start().boxed_local(),
        ]);
        match starts.await?.into_iter().max() {
            // A new archive has no snapshot at its start.
            Some(start) if start > requested && archive.get_first_archived() < Some(start) => {
                Ok(start)
            }
            _ => {
                let range = archive.find_restorable_range().await?;
                let oldest = Some(range.oldest.unwrap_or(range.newest));
                oldest
                    .filter(|oldest| *oldest > requested)
                    .ok_or(ArchiveError::NoSnapshot { requested })
            }
        }
    }
}
