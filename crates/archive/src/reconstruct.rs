//! Computes the exact pages of shards at a position, from snapshots and the archived log.
//!
//! Rebuilding a page server, export and restore all use it. It computes and does blocking file I/O
//! inside its futures, so it must not share a thread with latency-sensitive work.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use futures_util::future::BoxFuture;
use futures_util::{StreamExt, stream};
use surgepage_config::ClusterConfig;
use surgepage_format::{PageId, Position};
use surgepage_protocol::page_interval::PageContent;
use surgepage_protocol::shard::{ShardId, ShardSet};

use crate::archive::Identity;
use crate::catalog::ShardSnapshot;
use crate::log_download::download_log;
use crate::page_window::{DamagePolicy, PageHistory, PageWindow};
use crate::read_ahead::ReadAhead;
use crate::reconstruct_options::ReconstructOptions;
use crate::record_spill::{RecordSpill, take_spilled_record};
use crate::snapshot::BlockLocation;
use crate::source::convert_shards;
use crate::{Archive, ArchiveError, Extent, SegmentRange, StoredPage};

const MAX_BLOCK_READS_IN_FLIGHT: usize = 16;
const MAX_READ_AHEAD_BYTES: u64 = 64 << 20;

/// Shards whose pages can be read over a range of positions. Reads may run in parallel.
pub struct Reconstruction {
    /// A reconstruction from the log alone has neither an archive nor snapshots.
    blocks: Option<ReadAhead>,
    source: Option<SourcePages>,
    options: ReconstructOptions,
    snapshots: BTreeMap<ShardId, ShardSnapshot>,
    spill: RecordSpill,
    history_start: Position,
}

/// The pages at the start position of the shards that have no snapshot.
struct SourcePages {
    reconstruction: Box<Reconstruction>,
    /// That of the archive which depends on the source, and that of the source.
    shard_counts: (u32, u32),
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
        let archive = self.clone().with_long_retries();
        archive.check_archived(*positions.start()).await?;
        let log_start = archive.read_log_start().await?;
        archive.download_history(shards, positions, log_start, options).await
    }

    /// Uses no snapshot that starts before `log_start`.
    fn download_history(
        self,
        shards: &ShardSet,
        positions: RangeInclusive<Position>,
        log_start: Position,
        options: ReconstructOptions,
    ) -> BoxFuture<'_, Result<Reconstruction, ArchiveError>> {
        let (history_start, end) = positions.into_inner();
        Box::pin(async move {
            let mut snapshots =
                self.select_replay_snapshots(shards, history_start, log_start).await?;
            self.replace_incomplete_snapshots(&mut snapshots, history_start).await?;
            let Identity { start_position, shard_count, .. } = self.identity;
            let mut source = None;
            if snapshots.len() < shards.0.len()
                && let Some(archive) = self.open_source().await?
            {
                let shard_counts = (shard_count, archive.identity.shard_count);
                let shards =
                    shards.0.iter().copied().filter(|shard| !snapshots.contains_key(shard));
                let shards = convert_shards(shards, shard_count, shard_counts.1);
                // A branch's pin keeps log from before the start of the source's log.
                let download = (archive.with_long_retries()).download_history(
                    &shards,
                    start_position..=start_position,
                    Position(0),
                    options.clone(),
                );
                source = Some(SourcePages { reconstruction: download.await?.into(), shard_counts });
            }
            let mut spill = RecordSpill::create(&options, shard_count, 1)?;
            for shard in &shards.0 {
                spill.select_records(*shard, self.get_replay_start(snapshots.get(shard)));
            }
            let range =
                SegmentRange { start: self.get_oldest_replay_start(shards, &snapshots), end };
            download_log(&self, &options, shards, &mut spill, range).await?;
            spill.finish(&options.scratch_directory)?;
            let buffer_bytes = (options.memory_limit_bytes as u64 / 2).min(MAX_READ_AHEAD_BYTES);
            let blocks = Some(ReadAhead::new(self, &snapshots, buffer_bytes));
            Ok(Reconstruction { blocks, source, options, snapshots, spill, history_start })
        })
    }

    /// Returns the snapshots from which the log after `log_start` rebuilds `shards` at `position`.
    async fn select_replay_snapshots(
        &self,
        shards: &ShardSet,
        position: Position,
        log_start: Position,
    ) -> Result<BTreeMap<ShardId, ShardSnapshot>, ArchiveError> {
        let mut snapshots = self.find_snapshots(shards, position).await?;
        self.replace_unverified_snapshots(&mut snapshots, position).await?;
        if !self.has_initial_pages() && snapshots.len() < shards.0.len()
            || self.get_oldest_replay_start(shards, &snapshots) < log_start
        {
            return Err(ArchiveError::NoSnapshot { requested: position });
        }
        if !self.config.accept_unverified_snapshots
            && let Some((&shard, _)) = snapshots.iter().find(|(_, snapshot)| !snapshot.is_verified)
        {
            return Err(ArchiveError::UnverifiedSnapshot { shard, requested: position });
        }
        Ok(snapshots)
    }

    /// Checks that a rebuild of `position` would find its manifests and segments, here and in each
    /// source. It reads neither pages nor log.
    pub(crate) async fn check_sources(&self, mut position: Position) -> Result<(), ArchiveError> {
        let mut next_archive = Some(self.clone());
        while let Some(archive) = next_archive.take() {
            let shards = archive.list_shards();
            let snapshots = archive.select_replay_snapshots(&shards, position, Position(0)).await?;
            let start = archive.get_oldest_replay_start(&shards, &snapshots);
            archive.check_contiguous_log(SegmentRange { start, end: position }).await?;
            if snapshots.len() < shards.0.len() {
                (next_archive, position) =
                    (archive.open_source().await?, archive.identity.start_position);
            }
        }
        Ok(())
    }

    /// Checks that `position` is inside the archived log.
    pub async fn check_archived(&self, position: Position) -> Result<(), ArchiveError> {
        let (log_start, archived) = self.find_log_bounds().await?;
        if position > archived {
            Err(ArchiveError::NotYetArchived { requested: position, archived })
        } else if position < log_start {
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
        let (blocks, source, snapshots) = Default::default();
        Ok(Self(Reconstruction { blocks, source, options, snapshots, spill, history_start }))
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
        self.0.spill.finish(&self.0.options.scratch_directory).map(|()| self.0)
    }
}

/// Returns the blocks that `window` needs, and ends it at the first one for which it has no room.
fn select_blocks(snapshot: &ShardSnapshot, window: &mut PageWindow) -> Vec<BlockLocation> {
    let mut page_count = 0;
    let is_needed = |block: &&BlockLocation| {
        let Some(extents) = &block.extents else { return true };
        if let Some(extent) = extents.first() {
            window.end_if_full(extent.first, page_count);
        }
        let is_needed = extents.iter().any(|extent| window.overlaps_extent(*extent));
        if is_needed {
            page_count += extents.iter().map(|extent| extent.page_count as usize).sum::<usize>();
        }
        is_needed
    };
    snapshot.blocks.iter().filter(is_needed).cloned().collect()
}

impl SourcePages {
    fn read_shard<'a>(
        &'a self,
        shard: ShardId,
        window: &'a mut PageWindow<'_>,
    ) -> BoxFuture<'a, Result<(), ArchiveError>> {
        let Self { reconstruction, shard_counts: (shard_count, source_count) } = self;
        let policy = match window.damage_policy {
            DamagePolicy::Fail => DamagePolicy::Fail,
            DamagePolicy::MarkInSource | DamagePolicy::Mark => DamagePolicy::Mark,
        };
        Box::pin(async move {
            for source_shard in convert_shards([shard], *shard_count, *source_count).0 {
                let mut next_page = Some(window.get_first_page());
                while let Some(first_page) =
                    next_page.filter(|page_id| window.precedes_end(*page_id))
                {
                    let pages;
                    (pages, next_page) =
                        reconstruction.read_window(source_shard, first_page, policy).await?;
                    for (page_id, mut intervals) in pages {
                        if ShardId::for_page(page_id, *shard_count) == shard {
                            let content = intervals.swap_remove(0).content;
                            window.insert_page(page_id, reconstruction.history_start, content);
                        }
                    }
                    // A part of the source ends just past this window's own limit.
                    next_page.into_iter().for_each(|page_id| window.end_if_full(page_id, 0));
                }
            }
            Ok(())
        })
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
        let (histories, next_page) =
            self.read_window(shard, first_page, DamagePolicy::Fail).await?;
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
    /// The pages of a damaged block in a source are [`PageContent::Damaged`].
    pub async fn read_histories(
        &self,
        shard: ShardId,
        first_page: PageId,
    ) -> Result<(Vec<PageHistory>, Option<PageId>), ArchiveError> {
        self.read_window(shard, first_page, DamagePolicy::MarkInSource).await
    }

    async fn read_window(
        &self,
        shard: ShardId,
        first_page: PageId,
        damage_policy: DamagePolicy,
    ) -> Result<(Vec<PageHistory>, Option<PageId>), ArchiveError> {
        let mut window = self.create_window(first_page, 1);
        window.damage_policy = damage_policy;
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
        window.damage_policy = DamagePolicy::MarkInSource;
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
        if let Some((read_ahead, snapshot)) = self.blocks.as_ref().zip(self.snapshots.get(&shard)) {
            let reads = select_blocks(snapshot, window).into_iter().map(async |location| {
                (read_ahead.read_block(snapshot.name, shard, &location).await, location.extents)
            });
            let mut blocks = stream::iter(reads).buffered(MAX_BLOCK_READS_IN_FLIGHT);
            while let Some(block) = blocks.next().await {
                match block {
                    (Err(error), Some(extents))
                        if error.is_damage() && window.damage_policy == DamagePolicy::Mark =>
                    {
                        tracing::warn!(%error, "marking the pages of a block as damaged");
                        for page_id in extents.into_iter().flat_map(Extent::list_pages) {
                            window.insert_page(page_id, snapshot.name.start, PageContent::Damaged);
                        }
                    }
                    (result, _) => {
                        let (position, pages) = result?;
                        for StoredPage { page_id, image } in pages {
                            window.insert_stored_page(page_id, position, image);
                        }
                    }
                }
            }
        } else if let Some(source) = &self.source {
            source.read_shard(shard, window).await?;
        }
        Ok(())
    }

    /// Truncations from before the shard's snapshot have no effect, since its pages are newer.
    pub(crate) fn apply_log(
        &self,
        shard: ShardId,
        window: &mut PageWindow,
    ) -> Result<(), ArchiveError> {
        let mut truncations = self.spill.select_truncations(shard, window)?.peekable();
        for run in self.spill.read_runs(shard)? {
            let mut records = &run?[..];
            while let Some(record) = take_spilled_record(&mut records) {
                while let Some(entry) = truncations.next_if(
                    |entry| !matches!(entry, Ok((index, _)) if *index >= record.truncation_count),
                ) {
                    let (_, (position, truncation)) = entry?;
                    window.apply_truncation(position, truncation);
                }
                window.apply_record(record.page_id, record.position, record.payload);
            }
        }
        while window.has_present_pages()
            && let Some((_, (position, truncation))) = truncations.next().transpose()?
        {
            window.apply_truncation(position, truncation);
        }
        Ok(())
    }
}
