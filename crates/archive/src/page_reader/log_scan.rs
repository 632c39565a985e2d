//! Advances pages through log that no run holds. Concurrent reads share one pass over it.
//!
//! One task downloads the next segments of the scan with the earliest virtual finish time, and
//! applies them to every scan that has reached them. So reads that arrive during a pass form the
//! next one, a short scan overtakes a long one, and none starves. A waiting scan holds only its page.
//! See journal/design/archive/shared-log-scan.md.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};

use futures_util::StreamExt;
use futures_util::stream::FuturesOrdered;
use surgepage_format::{PageId, Position, RecordFormat, RecordSink, Truncation, mix_bits};
use surgepage_protocol::page_interval::PageContent;
use tokio::sync::{Semaphore, oneshot};
use tokio::task::{JoinHandle, yield_now};

use super::segments::{IndexGap, SegmentLoader};
use super::unindexed_log::{UnindexedLog, overlaps_window};
use crate::backend::BufferPool;
use crate::log_download::split_batch;
use crate::{ArchiveError, Batch, SegmentRange};

/// The entries of the filter that rejects the records of other pages.
const FILTER_LENGTH: usize = 4096;

pub(super) struct PageScan {
    pub page_id: PageId,
    pub content: PageContent,
    /// `content` already has the changes up to this position, even if they are in `gap`.
    pub content_position: Position,
    /// What remains to be applied.
    pub gap: IndexGap,
}

impl PageScan {
    fn is_finished(&self) -> bool {
        self.gap.window.start >= self.gap.window.end
    }

    fn needs_change(&self, position: Position) -> bool {
        position > self.content_position && self.gap.window.contains(position)
    }
}

/// The scanned bytes at which a scan would finish if it ran alone, and a sequence number.
type ScanId = (u64, u64);

struct QueuedScan {
    scan: PageScan,
    /// A scan that exceeds the cache would evict its segments before the next read needs them.
    fits_in_cache: bool,
    /// It gets an unfinished scan if the next group cannot be loaded.
    reply: oneshot::Sender<Result<PageScan, ArchiveError>>,
}

#[derive(Default)]
struct ScanQueue {
    scans: BTreeMap<ScanId, QueuedScan>,
    scan_count: u64,
    scanned_bytes: u64,
    /// It runs while there are scans, so a cancelled read cancels no download.
    task: Option<JoinHandle<()>>,
}

enum LoadedGroup {
    Cached(Arc<UnindexedLog>),
    Uncached(Vec<Batch>),
}

pub(super) struct LogScanner {
    pub loader: SegmentLoader,
    groups_in_flight: usize,
    queue: Mutex<ScanQueue>,
}

impl LogScanner {
    pub fn new(loader: SegmentLoader, groups_in_flight: usize) -> Arc<Self> {
        Arc::new(Self { loader, groups_in_flight, queue: Mutex::default() })
    }

    /// Returns the page of `scan` at the end of its gap. Cached log needs no wait for other scans.
    pub async fn scan_page(
        self: &Arc<Self>,
        mut scan: PageScan,
    ) -> Result<PageContent, ArchiveError> {
        let (loader, SegmentRange { start, end }) = (&self.loader, scan.gap.window);
        let (fits_in_cache, mut has_failed) =
            (end.bytes_since(start) <= loader.cache.get_capacity_bytes(), false);
        while !scan.is_finished() {
            let group = loader.list_groups(&mut scan.gap, 1).await?[0];
            let window = SegmentRange { end: group.end.min(end), ..scan.gap.window };
            let log = if std::mem::take(&mut has_failed) {
                Box::pin(loader.load_window(group, IndexGap { window, ..scan.gap })).await?
            } else if let Some(log) = loader.find_cached_group(group) {
                log
            } else {
                (scan, has_failed) = (self.queue_scan(scan, fits_in_cache).await?, true);
                continue;
            };
            advance_scans(&*loader.format, LoadedGroup::Cached(log), window.end, &mut [&mut scan])?;
            if !scan.is_finished() {
                yield_now().await;
            }
        }
        Ok(scan.content)
    }

    async fn queue_scan(
        self: &Arc<Self>,
        scan: PageScan,
        fits_in_cache: bool,
    ) -> Result<PageScan, ArchiveError> {
        let ((reply, result), SegmentRange { start, end }) = (oneshot::channel(), scan.gap.window);
        {
            let queue = &mut *self.lock_queue();
            queue.scan_count += 1;
            let id = (queue.scanned_bytes.saturating_add(end.bytes_since(start)), queue.scan_count);
            queue.scans.insert(id, QueuedScan { scan, fits_in_cache, reply });
            if queue.task.as_ref().is_none_or(JoinHandle::is_finished) {
                queue.task = Some(tokio::spawn(self.clone().run_scans()));
            }
        }
        result.await.expect("the task answers each scan whose read still waits")
    }

    async fn run_scans(self: Arc<Self>) {
        // Page faults would take half of a pass. Cached segments get no buffer of this pool, since it
        // would keep those after their eviction.
        let mut pooled_loader = self.loader.clone();
        pooled_loader.archive.backend.buffer_pool = BufferPool::create_enabled();
        // On the shared permits, each step would wait for all downloads of a file size's search.
        pooled_loader.download_permits = Arc::new(Semaphore::new(self.groups_in_flight));
        while let Some((id, gap, fits_in_cache)) = self.select_next_scan() {
            let uncached_loader = Some(&pooled_loader).filter(|_| !fits_in_cache);
            if let Err(error) = self.advance_gap(id, gap, uncached_loader).await
                && let Some(QueuedScan { scan, reply, .. }) = self.lock_queue().scans.remove(&id)
            {
                let _ = reply.send(if error.is_outage() { Err(error) } else { Ok(scan) });
            }
        }
    }

    fn select_next_scan(&self) -> Option<(ScanId, IndexGap, bool)> {
        let queue = &mut *self.lock_queue();
        queue.scans.retain(|_, queued| !queued.reply.is_closed());
        queue.task.take_if(|_| queue.scans.is_empty());
        let (id, queued) = queue.scans.first_key_value()?;
        Some((*id, queued.scan.gap, queued.fits_in_cache))
    }

    /// Loads and applies the first groups of `gap`, which is that of the scan `id`. With
    /// `uncached_loader`, it caches none of them.
    async fn advance_gap(
        &self,
        id: ScanId,
        mut gap: IndexGap,
        uncached_loader: Option<&SegmentLoader>,
    ) -> Result<(), ArchiveError> {
        let groups = self.loader.list_groups(&mut gap, self.groups_in_flight).await?;
        self.lock_queue().scans.entry(id).and_modify(|queued| queued.scan.gap = gap);
        let mut loads = FuturesOrdered::new();
        groups.iter().for_each(|range| loads.push_back(self.load_group(*range, uncached_loader)));
        for &range in &groups {
            self.apply_group(range, loads.next().await.expect("each group has a load")?);
            yield_now().await;
        }
        Ok(())
    }

    async fn load_group(
        &self,
        range: SegmentRange,
        uncached_loader: Option<&SegmentLoader>,
    ) -> Result<LoadedGroup, ArchiveError> {
        Ok(match (self.loader.find_cached_group(range), uncached_loader) {
            (Some(log), _) => LoadedGroup::Cached(log),
            (None, None) => LoadedGroup::Cached(self.loader.load_group(range).await?),
            (None, Some(loader)) => LoadedGroup::Uncached(loader.download_batches(range).await?),
        })
    }

    /// Advances the scans that have reached `range`, and answers those that end in it.
    fn apply_group(&self, range: SegmentRange, group: LoadedGroup) {
        let queue = &mut *self.lock_queue();
        queue.scanned_bytes += range.end.bytes_since(range.start);
        let is_in_range = |_: &ScanId, queued: &mut QueuedScan| {
            (range.start..range.end).contains(&queued.scan.gap.window.start)
        };
        let mut entries = Vec::from_iter(queue.scans.extract_if(.., is_in_range));
        let mut scans = Vec::from_iter(entries.iter_mut().map(|(_, queued)| &mut queued.scan));
        let result = advance_scans(&*self.loader.format, group, range.end, &mut scans);
        for (id, queued) in entries {
            if let Err(error) = &result {
                let object = format!("after position {}", range.start);
                let _ = queued.reply.send(Err(ArchiveError::corrupt(object, error)));
            } else if queued.scan.is_finished() {
                let _ = queued.reply.send(Ok(queued.scan));
            } else {
                queue.scans.insert(id, queued);
            }
        }
    }

    fn lock_queue(&self) -> MutexGuard<'_, ScanQueue> {
        self.queue.lock().expect("no holder of the lock panics")
    }
}

/// Applies `group` to `scans`. It must hold the log of each from its gap's start up to `end`.
/// After an error, their contents are invalid.
fn advance_scans(
    format: &dyn RecordFormat,
    group: LoadedGroup,
    end: Position,
    scans: &mut [&mut PageScan],
) -> Result<(), ArchiveError> {
    scans.sort_unstable_by_key(|scan| scan.page_id);
    let mut window = SegmentRange { start: end, end: Position(0) };
    let mut filter = [false; FILTER_LENGTH];
    for scan in scans.iter() {
        window.start = window.start.min(scan.gap.window.start);
        window.end = window.end.max(scan.gap.window.end.min(end));
        filter[compute_filter_index(scan.page_id)] = true;
    }
    let batches = match &group {
        LoadedGroup::Cached(log) => log.select_batches(scans.iter().map(|scan| scan.page_id)),
        LoadedGroup::Uncached(batches) => batches.iter().collect(),
    };
    let mut sink = ScanSink { format, scans, filter: &filter, end };
    for batch in batches.into_iter().filter(|batch| overlaps_window(batch, window)) {
        split_batch(format, batch, &mut sink)?;
    }
    scans.iter_mut().for_each(|scan| scan.gap.window.start = end);
    Ok(())
}

fn compute_filter_index(PageId { file, block }: PageId) -> usize {
    let file_bits = (file.0 >> 64) as u64 ^ file.0 as u64;
    mix_bits(file_bits.rotate_left(32) ^ u64::from(block)) as usize % FILTER_LENGTH
}

struct ScanSink<'a, 'b> {
    format: &'a dyn RecordFormat,
    /// Sorted by page.
    scans: &'a mut [&'b mut PageScan],
    filter: &'a [bool; FILTER_LENGTH],
    /// Later changes are ignored.
    end: Position,
}

impl RecordSink for ScanSink<'_, '_> {
    fn push_record(&mut self, page_id: PageId, position: Position, payload_parts: &[&[u8]]) {
        if !self.filter[compute_filter_index(page_id)] || position > self.end {
            return;
        }
        let index = self.scans.partition_point(|scan| scan.page_id < page_id);
        for scan in self.scans[index..].iter_mut().take_while(|scan| scan.page_id == page_id) {
            if scan.needs_change(position) {
                scan.content.apply_record(self.format, page_id, position, &payload_parts.concat());
            }
        }
    }

    fn push_truncation(&mut self, position: Position, truncation: Truncation) {
        let index = self.scans.partition_point(|scan| scan.page_id.file < truncation.first_file);
        let scans = self.scans[index..].iter_mut();
        for scan in scans.take_while(|scan| scan.page_id.file <= truncation.last_file) {
            if position <= self.end
                && scan.needs_change(position)
                && truncation.removes_page(scan.page_id)
            {
                (scan.content, scan.content_position) = (PageContent::Absent, position);
            }
        }
    }
}
