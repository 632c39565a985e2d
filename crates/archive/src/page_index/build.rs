//! Builds the run of a range from smaller runs and from segments.

use std::sync::Arc;

use futures_util::future::try_join_all;
use object_store::PutMode;
use surgepage_format::Position;
use tokio::sync::watch;
use uuid::Uuid;

use super::merge::MergeInput;
use super::run_builder::RunBuilder;
use super::{EntryList, IndexPlan, LogSorter, RunName, SortedEntries, SortedLog, get_level_bytes};
use crate::backend::BufferPool;
use crate::log_download::{split_batch, visit_batches};
use crate::page_reader::RunCover;
use crate::shared_segments::Sharing;
use crate::{
    Archive, ArchiveError, Batch, PageReader, ReaderOptions, SEGMENT_BYTES, SegmentRange,
    StoredSegment,
};

/// Release 0.3.0 wrote any number of truncations in a root. An input with more is built again.
const MAX_INPUT_ROOT_TRUNCATION_COUNT: usize = 8192;

/// The shape of new runs, on which readers do not depend, and the requests that write them.
#[derive(Clone, Debug)]
pub struct IndexOptions {
    /// The uncompressed size at which a block ends.
    pub block_bytes: usize,
    /// The length of a directory block. It is at least 2.
    pub pointers_per_directory: usize,
    /// A page gets an image after this many bytes of records in one run. They must fit in 15 blocks.
    pub max_chain_bytes: u64,
    /// The same for their nominal redo time.
    pub max_chain_nanos: u64,
    /// With more truncations than this, a run has them in blocks, and not in its root.
    pub max_root_truncation_count: usize,
    /// Whether blocks are compressed.
    pub is_compressed: bool,
    /// How many packs of 4 MiB are uploaded at once, if the store allows it.
    pub uploads_in_flight: usize,
}

impl Default for IndexOptions {
    fn default() -> Self {
        Self {
            block_bytes: 32 << 10,
            pointers_per_directory: 2048,
            max_chain_bytes: 128 << 10,
            max_chain_nanos: 4_000_000,
            max_root_truncation_count: 1024,
            is_compressed: true,
            uploads_in_flight: 2,
        }
    }
}

/// Adds runs to the index of an archive. It must not outlive an epoch of the log.
pub struct IndexWriter {
    reader: PageReader,
    options: IndexOptions,
    segments_in_flight: usize,
    /// The segment that holds the end of the last range.
    last_segment: Option<StoredSegment>,
    /// The consecutive batches up to that segment's end that are downloaded, but not wholly sorted.
    batches: Vec<Batch>,
    /// The memory of the last sort.
    spare_entries: EntryList,
}

impl IndexWriter {
    /// Creates a writer that reads with `reader_options`.
    pub fn new(mut archive: Archive, reader_options: ReaderOptions, options: IndexOptions) -> Self {
        // An image would pass a missing page on to readers that do not accept such snapshots.
        archive.config.accept_unverified_snapshots = false;
        archive.backend.buffer_pool = BufferPool::create_enabled();
        let segments_in_flight = reader_options.segments_in_flight;
        let (last_segment, batches, spare_entries) = Default::default();
        let reader = PageReader::new(archive, reader_options);
        Self { reader, options, segments_in_flight, last_segment, batches, spare_entries }
    }

    /// Adds the run of `range`, which is from an [`IndexPlan`] of log that the leader has verified as
    /// archived, unless a run already holds it. It deletes an input that is damaged, so that a later
    /// plan replaces it. Consecutive ranges share the download of a segment.
    ///
    /// It computes inside its future, and waits whenever `is_paused` is true.
    pub async fn build_run(
        &mut self,
        range: SegmentRange,
        is_paused: watch::Receiver<bool>,
    ) -> Result<RunName, ArchiveError> {
        let archive = self.reader.get_archive().clone();
        self.reader.expire_run_listing().await;
        let (segments, runs, log_start) = tokio::try_join!(
            archive.list_next_segments(Position(range.end.0 - 1)),
            self.reader.list_usable_runs(),
            archive.read_log_start()
        )?;
        let holds_range =
            |run: &&RunName| run.range.start <= range.start && run.range.end >= range.end;
        if let Some(run) = runs.iter().find(holds_range) {
            return Ok(*run);
        }
        let Some(&last) = segments.first() else {
            return Err(archive.explain_missing_log(range.start, range.end).await);
        };
        let previous_segments = Vec::from_iter(self.last_segment.take());
        if archive.remove_lost_objects(previous_segments).await?.is_empty() {
            self.batches.clear();
        }
        self.last_segment = Some(last);

        // The suffix of a run lacks the `HighestBlock` entries that its earlier blocks have hidden.
        let parts = self.reader.cover_with_runs(range, range.start).await?;
        let gaps = parts.iter().filter(|(_, run)| run.is_none());
        let unindexed_bytes: u64 = gaps.map(|(gap, _)| gap.end.bytes_since(gap.start)).sum();
        if unindexed_bytes > get_level_bytes(0) {
            let SegmentRange { start, end } = range;
            let reason = format!("a run between the positions {start} and {end} was deleted");
            return Err(ArchiveError::Invalid(reason));
        }
        // A start page behind a gap needs that gap's segments. So the merge adds those images.
        let earlier_log = SegmentRange { start: log_start, end: range.start };
        let reads_start_pages = unindexed_bytes == 0
            || IndexPlan::new(runs.to_vec(), earlier_log).count_unindexed_bytes() == 0;
        let (run, mut discarded_runs) = (create_run_name(range, last), Vec::new());
        let write_run = async {
            let inputs = self.open_inputs(&parts, &mut discarded_runs, &is_paused).await?;
            let context = (&self.reader, &self.options);
            let builder = RunBuilder::new(context, run, &inputs, reads_start_pages, is_paused);
            let root = builder.write_packs().await?;
            inputs.into_iter().for_each(|input| self.recycle_entries(input.log));
            let (path, mut object) = (run.to_path(), Vec::new());
            archive.get_envelope(&path).append_compressed(&mut object, &root.encode(), &path);
            archive.backend.put(&path, object, PutMode::Overwrite).await
        };
        let result = write_run.await;
        if let Err(error) = &result {
            discarded_runs.push(run);
            if let ArchiveError::UnusableRun { run, .. } = error {
                discarded_runs.push(*run);
            }
        }
        // Retention deletes what remains.
        let _ = archive.delete_runs(&discarded_runs).await;
        result.map(|_| run)
    }

    /// At most one of the results is in memory. Any other log that it sorts goes to the packs of a
    /// run without a root, which it adds to `temporary_runs`.
    async fn open_inputs(
        &mut self,
        parts: &[RunCover],
        temporary_runs: &mut Vec<RunName>,
        is_paused: &watch::Receiver<bool>,
    ) -> Result<Vec<MergeInput>, ArchiveError> {
        let archive = self.reader.get_archive();
        let reads = parts.iter().filter_map(|(window, run)| Some(((*run)?, *window))).map(
            async |(run, window)| {
                let log = archive.read_bounded_root(run, MAX_INPUT_ROOT_TRUNCATION_COUNT).await;
                log.map(|log| MergeInput { log, window })
            },
        );
        let (mut inputs, mut sorted) = (try_join_all(reads).await?, None::<MergeInput>);
        let last_segment = self.last_segment.expect("the range has a last segment");
        for &(mut gap, _) in parts.iter().filter(|(_, run)| run.is_none()) {
            while gap.start < gap.end {
                if let Some(input) = sorted.take() {
                    let (window, run) = (input.window, create_run_name(input.window, last_segment));
                    temporary_runs.push(run);
                    let (context, run_inputs) = ((&self.reader, &self.options), [input]);
                    let builder =
                        RunBuilder::new(context, run, &run_inputs, false, is_paused.clone());
                    inputs.push(MergeInput {
                        log: builder.write_packs().await?.into_log(run),
                        window,
                    });
                    run_inputs.into_iter().for_each(|input| self.recycle_entries(input.log));
                }
                let log = self.sort_log(gap, last_segment.range.end).await?;
                gap.start = log.range.end;
                sorted = Some(MergeInput { window: log.range, log });
            }
        }
        inputs.extend(sorted);
        inputs.sort_by_key(|input| input.window);
        Ok(inputs)
    }

    /// Sorts as much of `window` as fits in memory, and keeps the later batches up to `kept_end`.
    async fn sort_log(
        &mut self,
        window: SegmentRange,
        kept_end: Position,
    ) -> Result<SortedLog, ArchiveError> {
        let mut sorter = LogSorter::create_bounded(window, std::mem::take(&mut self.spare_entries));
        let mut batches = std::mem::take(&mut self.batches);
        if batches.first().is_some_and(|first| first.start > window.start) {
            batches.clear();
        }
        batches.retain(|batch| batch.get_end() > window.start);
        let start = batches.last().map_or(window.start, Batch::get_end);
        let mut sort_batch = |sorter: &mut LogSorter, batch: &Batch| {
            if batch.start < sorter.get_window_end() {
                split_batch(self.reader.get_format(), batch, sorter)?;
            }
            if batch.get_end() > sorter.get_window_end() && batch.get_end() <= kept_end {
                self.batches.push(batch.clone());
            }
            Ok(())
        };
        batches.into_iter().try_for_each(|batch| sort_batch(&mut sorter, &batch))?;
        let range = SegmentRange { start, end: sorter.get_window_end() };
        let buffer_bytes = self.segments_in_flight as u64 * SEGMENT_BYTES;
        let visit = |batch: &Batch| sort_batch(&mut sorter, batch);
        visit_batches(self.reader.get_archive(), range, buffer_bytes, Sharing::None, visit).await?;
        let end = sorter.get_window_end();
        Ok(sorter.finish(end))
    }

    fn recycle_entries(&mut self, log: SortedLog) {
        if let SortedEntries::InMemory(entries) = log.entries {
            self.spare_entries = Arc::into_inner(entries).unwrap_or_default();
        }
    }
}

fn create_run_name(range: SegmentRange, last: StoredSegment) -> RunName {
    let (high_bits, low_bits) = Uuid::new_v4().as_u64_pair();
    let last_segment = (last.range.end, last.stamp.map(|stamp| stamp.origin));
    RunName { range, id: high_bits ^ low_bits, last_segment }
}
