//! Computes the exact pages of shards at a position, from snapshots and the archived log.
//!
//! Rebuilding a page server, export and restore all use it. It computes and does blocking file I/O
//! inside its futures, so it must not share a thread with latency-sensitive work.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::sync::Arc;

use futures_util::{StreamExt, TryStreamExt, stream};
use surgepage_format::{PageId, Position, RecordFormat};
use surgepage_protocol::page_interval::PageContent;
use surgepage_protocol::records::{Change, decode_entry};
use surgepage_protocol::shard::{ShardId, ShardSet};

use crate::catalog::ShardSnapshot;
use crate::page_window::{PageHistory, PageWindow};
use crate::record_spill::RecordSpill;
use crate::{Archive, ArchiveError, SEGMENT_BYTES, StoredPage};

const MAX_SEGMENT_READS_IN_FLIGHT: usize = 8;
const MAX_BLOCK_READS_IN_FLIGHT: usize = 4;

/// The resources of a reconstruction.
#[derive(Clone)]
pub struct ReconstructOptions {
    /// The cluster's record format.
    pub format: Arc<dyn RecordFormat>,
    /// An existing directory with room for the shards' log since their snapshots.
    pub scratch_directory: PathBuf,
    /// The memory for buffered records, and for the pages of one [`Reconstruction::read_pages`].
    pub memory_limit_bytes: usize,
}

/// Shards whose pages can be read over a range of positions. Reads may run in parallel.
pub struct Reconstruction {
    archive: Archive,
    options: ReconstructOptions,
    snapshots: BTreeMap<ShardId, ShardSnapshot>,
    spill: RecordSpill,
    history_start: Position,
}

impl Archive {
    /// Selects the snapshots of `shards` and downloads their log up to `position`.
    pub async fn reconstruct_pages(
        &self,
        shards: &ShardSet,
        position: Position,
        options: ReconstructOptions,
    ) -> Result<Reconstruction, ArchiveError> {
        self.reconstruct_history(shards, position..=position, options).await
    }

    /// Like [`Self::reconstruct_pages`], for all of `positions`.
    pub async fn reconstruct_history(
        &self,
        shards: &ShardSet,
        positions: RangeInclusive<Position>,
        options: ReconstructOptions,
    ) -> Result<Reconstruction, ArchiveError> {
        let (history_start, position) = positions.into_inner();
        self.check_archived(history_start).await?;
        let snapshots = self.find_snapshots(shards, history_start).await?;
        // Only a database that started empty can do without a snapshot.
        if !self.identity.starts_empty() && snapshots.len() < shards.0.len() {
            return Err(ArchiveError::Expired { requested: history_start });
        }
        let mut spill = RecordSpill::create(&options.scratch_directory, self.identity.shard_count)
            .map_err(ArchiveError::for_file(&options.scratch_directory))?;
        let mut log_start = position;
        for &shard in &shards.0 {
            let replay_start = self.get_replay_start(snapshots.get(&shard));
            spill.select_records(shard, replay_start + 1..=position);
            log_start = log_start.min(replay_start);
        }
        let mut reconstruction =
            Reconstruction { archive: self.clone(), options, snapshots, spill, history_start };
        reconstruction.download_log(log_start, position).await?;
        Ok(reconstruction)
    }

    /// Checks that `position` is inside the archived log.
    pub async fn check_archived(&self, position: Position) -> Result<(), ArchiveError> {
        let archived = self.find_log_end().await?;
        if position > archived {
            Err(ArchiveError::NotYetArchived { requested: position, archived })
        } else if position < self.read_log_start().await? {
            Err(ArchiveError::Expired { requested: position })
        } else {
            Ok(())
        }
    }
}

impl Reconstruction {
    async fn download_log(
        &mut self,
        mut cursor: Position,
        end: Position,
    ) -> Result<(), ArchiveError> {
        let Self { archive, options, spill, .. } = self;
        let to_scratch_error = ArchiveError::for_file(&options.scratch_directory);
        // The buffers have spare capacity, and a flush copies them. Segments take the last quarter.
        let max_buffered_bytes = options.memory_limit_bytes / 4;
        let read_count =
            (max_buffered_bytes / SEGMENT_BYTES as usize).clamp(1, MAX_SEGMENT_READS_IN_FLIGHT);
        while cursor < end {
            let mut ranges = archive.list_next_segments(cursor).await?;
            if ranges.is_empty() {
                return Err(archive.explain_missing_log(cursor, end).await);
            }
            ranges.retain(|range| range.start < end);
            let reads = ranges.into_iter().map(|range| archive.read_segment(range));
            let mut segments = stream::iter(reads).buffered(read_count);
            while let Some(batches) = segments.try_next().await? {
                for batch in batches {
                    let batch_end = batch.start + batch.bytes.len() as u64;
                    if batch_end > cursor {
                        options.format.split_batch(batch.start, &batch.bytes, spill).map_err(
                            |error| ArchiveError::corrupt(format!("at position {cursor}"), error),
                        )?;
                        spill.flush_above(max_buffered_bytes).map_err(&to_scratch_error)?;
                        cursor = batch_end;
                    }
                }
            }
        }
        spill.flush_above(0).map_err(to_scratch_error)
    }

    /// Returns the pages of `shard` at the first position, from `first_page` on, in id order, as many
    /// as fit in memory. If more may follow, it also returns the `first_page` of the next call.
    pub async fn read_pages(
        &self,
        shard: ShardId,
        first_page: PageId,
    ) -> Result<(Vec<StoredPage>, Option<PageId>), ArchiveError> {
        let (histories, next_page) = self.read_histories(shard, first_page).await?;
        let pages = histories.into_iter().filter_map(|(page_id, intervals)| {
            match intervals.into_iter().next()?.content {
                PageContent::Absent => None,
                PageContent::RedoFailed | PageContent::Damaged => {
                    Some(StoredPage { page_id, image: None })
                }
                PageContent::Image(image) => Some(StoredPage { page_id, image: Some(image) }),
            }
        });
        Ok((pages.collect(), next_page))
    }

    /// Like [`Self::read_pages`], but returns each page over all of the reconstruction's positions.
    pub async fn read_histories(
        &self,
        shard: ShardId,
        first_page: PageId,
    ) -> Result<(Vec<PageHistory>, Option<PageId>), ArchiveError> {
        let ReconstructOptions { format, scratch_directory, memory_limit_bytes } = &self.options;
        let mut window =
            PageWindow::new(&**format, self.history_start, first_page, *memory_limit_bytes);
        if let Some(snapshot) = self.snapshots.get(&shard) {
            let reads = (snapshot.blocks.clone().into_iter())
                .map(|location| self.archive.read_block(snapshot.name, shard, location));
            let mut blocks = stream::iter(reads).buffered(MAX_BLOCK_READS_IN_FLIGHT);
            while let Some((position, pages)) = blocks.try_next().await? {
                for StoredPage { page_id, image } in pages {
                    let content = image.map_or(PageContent::RedoFailed, PageContent::Image);
                    window.insert_page(page_id, position, content);
                }
            }
        }
        for run in self.spill.read_runs(shard) {
            let run = run.map_err(ArchiveError::for_file(scratch_directory))?;
            let mut entries = &run[..];
            while !entries.is_empty() {
                match decode_entry(&mut entries).expect("the run has passed its checksum") {
                    (position, Change::Record(page_id, payload)) => {
                        window.apply_record(page_id, position, payload)
                    }
                    (position, Change::Truncation(truncation)) => {
                        window.apply_truncation(position, truncation)
                    }
                }
            }
        }
        Ok(window.into_histories())
    }
}
