//! Computes the exact pages of shards at a position, from snapshots and the archived log.
//!
//! Rebuilding a page server, export and restore all use it. It computes and does blocking file I/O
//! inside its futures, so it must not share a thread with latency-sensitive work.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;

use futures_util::{StreamExt, TryStreamExt, stream};
use surgepage_format::{PAGE_SIZE, Page, PageId, Position, RecordFormat, Truncation};
use surgepage_protocol::records::{Change, decode_entry};
use surgepage_protocol::shard::{ShardId, ShardSet};

use crate::catalog::ShardSnapshot;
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

/// Shards whose pages can be read at one position. Reads may run in parallel.
pub struct Reconstruction {
    archive: Archive,
    options: ReconstructOptions,
    snapshots: BTreeMap<ShardId, ShardSnapshot>,
    spill: RecordSpill,
}

impl Archive {
    /// Selects the snapshots of `shards` and downloads their log up to `position`.
    pub async fn reconstruct_pages(
        &self,
        shards: &ShardSet,
        position: Position,
        options: ReconstructOptions,
    ) -> Result<Reconstruction, ArchiveError> {
        self.check_archived(position).await?;
        let snapshots = self.find_snapshots(shards, position).await?;
        // Only a database that started empty can do without a snapshot.
        if !self.identity.starts_empty() && snapshots.len() < shards.0.len() {
            return Err(ArchiveError::Expired { requested: position });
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
            Reconstruction { archive: self.clone(), options, snapshots, spill };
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

    /// Returns the pages of `shard` from `first_page` on, in id order, as many as fit in memory.
    /// If more may follow, it also returns the `first_page` of the next call.
    pub async fn read_pages(
        &self,
        shard: ShardId,
        first_page: PageId,
    ) -> Result<(Vec<StoredPage>, Option<PageId>), ArchiveError> {
        let max_page_count = (self.options.memory_limit_bytes / PAGE_SIZE).max(1);
        let mut window =
            PageWindow { pages: BTreeMap::new(), first_page, end_page: None, max_page_count };
        if let Some(snapshot) = self.snapshots.get(&shard) {
            let reads = (snapshot.blocks.clone().into_iter())
                .map(|location| self.archive.read_block(snapshot.name, shard, location));
            let mut blocks = stream::iter(reads).buffered(MAX_BLOCK_READS_IN_FLIGHT);
            while let Some((position, pages)) = blocks.try_next().await? {
                for StoredPage { page_id, image } in pages {
                    window.insert_page(page_id, PageVersion { position, image });
                }
            }
        }
        for run in self.spill.read_runs(shard) {
            let run = run.map_err(ArchiveError::for_file(&self.options.scratch_directory))?;
            let mut entries = &run[..];
            while !entries.is_empty() {
                match decode_entry(&mut entries).expect("the run has passed its checksum") {
                    (position, Change::Record(page_id, payload)) => {
                        window.apply_record(&*self.options.format, page_id, position, payload)
                    }
                    (position, Change::Truncation(truncation)) => {
                        window.apply_truncation(position, truncation)
                    }
                }
            }
        }
        let pages = window.pages.into_iter();
        let pages = pages.map(|(page_id, version)| StoredPage { page_id, image: version.image });
        Ok((pages.collect(), window.end_page))
    }
}

struct PageVersion {
    /// The snapshot's image already holds the changes up to this position.
    position: Position,
    image: Option<Box<Page>>,
}

/// The pages from `first_page` to before `end_page`. `end_page` drops when they exceed the limit.
struct PageWindow {
    pages: BTreeMap<PageId, PageVersion>,
    first_page: PageId,
    end_page: Option<PageId>,
    max_page_count: usize,
}

impl PageWindow {
    fn covers_page(&self, page_id: PageId) -> bool {
        page_id >= self.first_page && self.end_page.is_none_or(|end_page| page_id < end_page)
    }

    fn insert_page(&mut self, page_id: PageId, version: PageVersion) {
        if self.covers_page(page_id) {
            self.pages.insert(page_id, version);
        }
        if self.pages.len() > self.max_page_count {
            self.end_page = self.pages.pop_last().map(|(page_id, _)| page_id);
        }
    }

    fn apply_record(
        &mut self,
        format: &dyn RecordFormat,
        page_id: PageId,
        position: Position,
        payload: &[u8],
    ) {
        if self.covers_page(page_id) && !self.pages.contains_key(&page_id) {
            let image = Some(Box::new([0; PAGE_SIZE]));
            self.insert_page(page_id, PageVersion { position: Position(0), image });
        }
        let Some(version) = self.pages.get_mut(&page_id) else { return };
        if position <= version.position {
            return;
        }
        if version.image.is_none() && format.describe_record(payload).initializes_page {
            version.image = Some(Box::new([0; PAGE_SIZE]));
        }
        version
            .image
            .take_if(|image| format.apply_record(page_id, position, payload, image).is_err());
    }

    fn apply_truncation(&mut self, position: Position, truncation: Truncation) {
        let first_page = PageId { file: truncation.first_file, block: truncation.block_count };
        let last_page = PageId { file: truncation.last_file, block: u32::MAX };
        let removed_pages = self.pages.extract_if(first_page..=last_page, |&page_id, version| {
            truncation.removes_page(page_id) && position > version.position
        });
        removed_pages.for_each(drop);
    }
}
