//! Computes the exact pages of shards at a position, from snapshots and the archived log.
//!
//! Rebuilding a page server, export and restore all use it. It computes and does blocking file I/O
//! inside its futures, so it must not share a thread with latency-sensitive work.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use futures_util::{StreamExt, TryStreamExt, stream};
use surgepage_config::ClusterConfig;
use surgepage_format::{PageId, Position};
use surgepage_protocol::page_interval::PageContent;
use surgepage_protocol::shard::{ShardId, ShardSet};

use crate::catalog::ShardSnapshot;
use crate::log_download::download_log;
use crate::page_window::{PageHistory, PageWindow};
use crate::reconstruct_options::ReconstructOptions;
use crate::record_spill::{RecordSpill, take_spilled_record};
use crate::{Archive, ArchiveError, SegmentRange, StoredPage};

const MAX_BLOCK_READS_IN_FLIGHT: usize = 4;

/// Shards whose pages can be read over a range of positions. Reads may run in parallel.
pub struct Reconstruction {
    /// A reconstruction from the log alone has neither an archive nor snapshots.
    archive: Option<Archive>,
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
        let archive = self.clone().with_long_retries();
        archive.check_archived(history_start).await?;
        let mut snapshots = archive.find_snapshots(shards, history_start).await?;
        archive.replace_unverified_snapshots(&mut snapshots, history_start).await?;
        let log_start = self.get_oldest_replay_start(shards, &snapshots);
        // Only a database that started empty can do without a snapshot.
        if !self.identity.starts_empty() && snapshots.len() < shards.0.len()
            || log_start < archive.read_log_start().await?
        {
            return Err(ArchiveError::NoSnapshot { requested: history_start });
        }
        if !self.config.accept_unverified_snapshots
            && let Some((&shard, _)) = snapshots.iter().find(|(_, snapshot)| !snapshot.is_verified)
        {
            return Err(ArchiveError::UnverifiedSnapshot { shard, requested: history_start });
        }
        let mut spill = RecordSpill::create(&options, self.identity.shard_count, 1)?;
        for shard in &shards.0 {
            spill.select_records(*shard, self.get_replay_start(snapshots.get(shard)));
        }
        let range = SegmentRange { start: log_start, end: position };
        download_log(&archive, &options, shards, &mut spill, range).await?;
        spill.flush()?;
        Ok(Reconstruction { archive: Some(archive), options, snapshots, spill, history_start })
    }

    /// Checks that `position` is inside the archived log.
    pub async fn check_archived(&self, position: Position) -> Result<(), ArchiveError> {
        let archived = self.find_last_segment_end().await?;
        if position > archived {
            Err(ArchiveError::NotYetArchived { requested: position, archived })
        } else if position < self.read_log_start().await? {
            Err(ArchiveError::Expired { requested: position })
        } else {
            Ok(())
        }
    }
}

/// Builds a [`Reconstruction`] from the whole log of a database that started empty.
pub struct LogReconstructor(Reconstruction);

impl LogReconstructor {
    /// Prepares to compute `shards` at `positions`.
    pub fn new(
        config: &ClusterConfig,
        shards: &ShardSet,
        positions: RangeInclusive<Position>,
        options: ReconstructOptions,
    ) -> Result<Self, ArchiveError> {
        let (history_start, end) = positions.into_inner();
        let mut spill = RecordSpill::create(&options, config.shard_count, 1)?;
        shards.0.iter().for_each(|shard| spill.select_records(*shard, config.start_position));
        spill.set_window(SegmentRange { start: config.start_position, end });
        let (archive, snapshots) = Default::default();
        Ok(Self(Reconstruction { archive, options, snapshots, spill, history_start }))
    }

    /// Takes the next batch of the log.
    pub fn push_batch(&mut self, start: Position, batch: &[u8]) -> Result<(), ArchiveError> {
        let Reconstruction { options, spill, .. } = &mut self.0;
        (options.format.split_batch(start, batch, spill))
            .map_err(|error| ArchiveError::Invalid(format!("at position {start}: {error}")))?;
        spill.check_writes()
    }

    /// Returns the reconstruction, once every batch up to its last position has been pushed.
    pub fn finish(mut self) -> Result<Reconstruction, ArchiveError> {
        self.0.spill.flush().map(|()| self.0)
    }
}

impl Reconstruction {
    /// Returns whether `shard` depends on no snapshot of an earlier release, which may lack pages.
    pub fn is_verified(&self, shard: ShardId) -> bool {
        self.snapshots.get(&shard).is_none_or(|snapshot| snapshot.is_verified)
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
    ///
    /// A page whose history exceeds the memory limit has only its newest intervals. The first of
    /// them is then not `is_oldest`, and [`Self::read_earlier_history`] returns those before it.
    pub async fn read_histories(
        &self,
        shard: ShardId,
        first_page: PageId,
    ) -> Result<(Vec<PageHistory>, Option<PageId>), ArchiveError> {
        let mut window = self.create_window(first_page, 1);
        window.limit_history(Position::MAX);
        self.read_snapshot(shard, &mut window).await?;
        self.apply_log(shard, &mut window)?;
        Ok(window.into_histories())
    }

    /// Returns only `page_id`, with as many of its newest intervals up to `end` as fit in memory.
    /// `end` must be one of the reconstruction's positions.
    pub async fn read_earlier_history(
        &self,
        shard: ShardId,
        page_id: PageId,
        end: Position,
    ) -> Result<Vec<PageHistory>, ArchiveError> {
        let mut window = self.create_window(page_id, 1);
        window.select_pages([page_id].into());
        window.limit_history(end);
        self.read_snapshot(shard, &mut window).await?;
        self.apply_log(shard, &mut window)?;
        Ok(window.into_selected_histories())
    }

    /// Returns one of `window_count` empty windows that share the memory limit.
    pub(crate) fn create_window(&self, first_page: PageId, window_count: usize) -> PageWindow<'_> {
        let ReconstructOptions { format, memory_limit_bytes, .. } = &self.options;
        PageWindow::new(
            &**format,
            self.history_start,
            first_page,
            memory_limit_bytes / window_count,
        )
    }

    pub(crate) async fn read_snapshot(
        &self,
        shard: ShardId,
        window: &mut PageWindow<'_>,
    ) -> Result<(), ArchiveError> {
        if let Some((archive, snapshot)) = self.archive.as_ref().zip(self.snapshots.get(&shard)) {
            let reads = (snapshot.blocks.clone().into_iter())
                .map(async |location| archive.read_block(snapshot.name, shard, &location).await);
            let mut blocks = stream::iter(reads).buffered(MAX_BLOCK_READS_IN_FLIGHT);
            while let Some((position, pages)) = blocks.try_next().await? {
                for StoredPage { page_id, image } in pages {
                    let content = image.map_or(PageContent::RedoFailed, PageContent::Image);
                    window.insert_page(page_id, position, content);
                }
            }
        }
        Ok(())
    }

    /// Truncations from before the shard's snapshot have no effect, since its pages are newer.
    pub(crate) fn apply_log(
        &self,
        shard: ShardId,
        window: &mut PageWindow,
    ) -> Result<(), ArchiveError> {
        let (mut truncations, mut applied_count) = (self.spill.read_truncations()?, 0);
        for run in self.spill.read_runs(shard)? {
            let mut records = &run?[..];
            while let Some(record) = take_spilled_record(&mut records) {
                for entry in truncations.by_ref().take(record.truncation_count - applied_count) {
                    let (position, truncation) = entry?;
                    window.apply_truncation(position, truncation);
                }
                applied_count = record.truncation_count;
                window.apply_record(record.page_id, record.position, record.payload);
            }
        }
        while window.has_present_pages()
            && let Some((position, truncation)) = truncations.next().transpose()?
        {
            window.apply_truncation(position, truncation);
        }
        Ok(())
    }
}
