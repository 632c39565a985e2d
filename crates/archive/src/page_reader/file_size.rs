//! The size of a file at a position.
//!
//! Each part of the log knows the highest block that it has written. If a later truncation has
//! removed that block, the file may be sparse below the cut, so the pages there are checked.
//! Below those, only the parts that have written higher blocks are searched, for the hole's stripes.

use std::collections::BTreeSet;
use std::ops::{ControlFlow, Range};
use std::sync::Arc;

use futures_util::future::{LocalBoxFuture, try_join_all};
use futures_util::{StreamExt, TryStreamExt, stream};
use surgepage_format::{FileId, PageId, Position};
use surgepage_protocol::page_interval::PageContent;
use surgepage_protocol::shard::{STRIPE_PAGES, ShardId, ShardSet};

use super::cache::CacheKey;
use super::unindexed_log::FileChange;
use super::{LoadedPart, LogPart, PageReader};
use crate::page_index::{Cursor, Entry, EntryKind, Key, SortedLog};
use crate::source::convert_shards;
use crate::{ArchiveError, Extent, SegmentRange};

/// For a hole with more stripes, every block of a run is read.
const MAX_SELECTED_STRIPE_COUNT: u64 = 1 << 16;

/// Each takes about 1 MiB.
const MAX_SCANS_IN_FLIGHT: usize = 4;

/// Asks for the size of `file` at `end`, as if it were then truncated to `max_size`.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct SizeQuery {
    file: FileId,
    end: Position,
    max_size: u64,
}

/// The log of a query: its archived parts, and the tail after them.
struct QueryLog<'a> {
    parts: Vec<LogPart>,
    tail: &'a [Arc<SortedLog>],
    end: Position,
}

/// The last [`EntryKind::HighestBlock`] of a file in one part of a [`QueryLog`].
struct SizeMark {
    part_index: usize,
    position: Position,
    block_count: u64,
}

/// The truncations of a file that are lower than all later ones, as positions and block counts.
/// Both ascend.
#[derive(Default)]
struct FileTruncations(Vec<(Position, u32)>);

impl FileTruncations {
    /// Takes the truncations in log order.
    fn push_truncation(&mut self, position: Position, block_count: u32) {
        while self.0.pop_if(|(_, earlier_count)| *earlier_count >= block_count).is_some() {}
        self.0.push((position, block_count));
    }

    /// Returns the lowest block count after `start`.
    fn find_limit(&self, start: Position) -> u64 {
        let index = self.0.partition_point(|(position, _)| *position <= start);
        self.0.get(index).map_or(u64::MAX, |(_, block_count)| u64::from(*block_count))
    }
}

impl PageReader {
    /// Returns 1 + the highest block of `file` that one of `shards` has at `position`, or that of
    /// some higher block of another shard. `tail` is as for [`Self::read_page`].
    pub async fn read_file_size(
        &self,
        file: FileId,
        position: Position,
        shards: &ShardSet,
        tail: &[Arc<SortedLog>],
    ) -> Result<u64, ArchiveError> {
        self.read_size_below(SizeQuery { file, end: position, max_size: u64::MAX }, shards, tail)
            .await
    }

    fn read_size_below<'a>(
        &'a self,
        query: SizeQuery,
        shards: &'a ShardSet,
        tail: &'a [Arc<SortedLog>],
    ) -> LocalBoxFuture<'a, Result<u64, ArchiveError>> {
        let compute_size = self.retry_with_new_listing(async move || {
            self.compute_file_size(query, shards, tail).await
        });
        let key = CacheKey::FileSize(query, shards.0.clone());
        let count_bytes = |_: &u64| shards.0.len() * 2 * size_of::<ShardId>();
        Box::pin(async move { Ok(*self.cache.load_value(key, compute_size, count_bytes).await?) })
    }

    async fn read_source_size(
        &self,
        source: &Self,
        query: SizeQuery,
        shards: impl Iterator<Item = ShardId>,
    ) -> Result<u64, ArchiveError> {
        let [count, source_count] =
            [self, source].map(|reader| reader.archive.identity.shard_count);
        source.read_size_below(query, &convert_shards(shards, count, source_count), &[]).await
    }

    async fn compute_file_size(
        &self,
        query: SizeQuery,
        shards: &ShardSet,
        tail: &[Arc<SortedLog>],
    ) -> Result<u64, ArchiveError> {
        let SizeQuery { file, end, .. } = query;
        if let Some(parent) = self.find_parent_for(end).await? {
            return self.read_source_size(parent, query, shards.0.iter().copied()).await;
        }
        let archived = tail.first().map_or(end, |first| first.range.start.min(end));
        let (mut bases, _) =
            tokio::try_join!(self.select_bases(shards, archived, &[]), self.list_usable_runs())?;
        let start = bases.iter().map(|base| base.start).min().unwrap_or(archived);
        let parts = self.list_parts(SegmentRange { start, end: archived }).await?;
        let log = QueryLog { parts, tail, end };
        let (mut marks, mut truncations) = self.find_highest_blocks(file, &log).await?;
        // The query's limit acts as a truncation after every record.
        if let Ok(limit) = query.max_size.try_into() {
            truncations.push_truncation(Position::MAX, limit);
        }
        let find_limit = |start| truncations.find_limit(start);
        // A page exists at `size` - 1, and none from `max_size` on.
        let (mut size, mut max_size) = (0, 0);
        for &SizeMark { position, block_count, .. } in &marks {
            let limit = find_limit(position);
            size = size.max(if block_count <= limit { block_count } else { 0 });
            max_size = max_size.max(block_count.min(limit));
        }
        for base in &bases {
            let limit = find_limit(base.start);
            let add_extent = |_, extent: &Extent| {
                let first_block = u64::from(extent.first.block);
                if extent.first.file == file && first_block < limit {
                    size = size.max(limit.min(first_block + u64::from(extent.page_count)));
                }
            };
            self.visit_extents(base, add_extent).await?;
        }
        bases.retain(|base| base.snapshot.is_none());
        if let Some(base) = bases.first()
            && let Some(source) = self.open_source().await?
        {
            let query = SizeQuery { file, end: base.start, max_size: find_limit(base.start) };
            size = size.max(
                self.read_source_size(source, query, bases.iter().map(|base| base.shard)).await?,
            );
        }
        for probe_count in [1, STRIPE_PAGES.into()] {
            let blocks = max_size.saturating_sub(probe_count).max(size)..max_size;
            let probes = blocks.clone().map(async |block| {
                let content =
                    self.read_page(PageId { file, block: block as u32 }, end, tail).await?;
                Ok::<_, ArchiveError>(if content == PageContent::Absent { 0 } else { block + 1 })
            });
            size = try_join_all(probes).await?.into_iter().fold(size, u64::max);
            max_size = max_size.min(blocks.start);
        }
        if max_size > size {
            marks.retain(|mark| mark.block_count.min(find_limit(mark.position)) > size);
            let stripe_hashes = hash_stripes(file, size..max_size).map(Arc::new);
            let scans = stream::iter(&marks).map(|SizeMark { part_index, .. }| {
                self.scan_part(file, (&log, *part_index), &truncations, stripe_hashes.clone())
            });
            let scans = scans.buffer_unordered(MAX_SCANS_IN_FLIGHT);
            size = scans.try_fold(size, async |left, right| Ok(left.max(right))).await?;
        }
        Ok(size)
    }

    /// Returns the mark of each part that has written `file`, and the file's truncations.
    async fn find_highest_blocks(
        &self,
        file: FileId,
        log: &QueryLog<'_>,
    ) -> Result<(Vec<SizeMark>, FileTruncations), ArchiveError> {
        let searches = stream::iter(0..log.parts.len() + log.tail.len()).map(async |part_index| {
            let (mut mark, mut truncations) = (None, FileTruncations::default());
            match self.load_query_part(log, part_index).await? {
                LoadedPart::Sorted(sorted) => {
                    let window = SegmentRange { end: log.end, ..sorted.range };
                    let set_mark = |entry: Entry| {
                        mark = Some((entry.position, entry.get_block_count()));
                        ControlFlow::Break(())
                    };
                    let add_truncation = |position, block_count| {
                        truncations.0.push((position, block_count));
                        ControlFlow::Continue(())
                    };
                    let _ = tokio::try_join!(
                        self.visit_entries(
                            &sorted.entries,
                            Key::for_file_size(file),
                            window,
                            set_mark
                        ),
                        self.visit_truncations(&sorted, file, window, add_truncation)
                    )?;
                }
                LoadedPart::Unindexed(unindexed, window) => {
                    let mut size = 0;
                    let add_change = |position, change: FileChange| match change {
                        FileChange::Record { block, .. } if u64::from(block) >= size => {
                            size = u64::from(block) + 1;
                            mark = Some((position, size));
                        }
                        FileChange::Record { .. } => {}
                        FileChange::Truncation { block_count } => {
                            size = size.min(block_count.into());
                            truncations.push_truncation(position, block_count);
                        }
                    };
                    unindexed.visit_changes(self.get_format(), (file, None), window, add_change)?;
                }
            }
            let mark =
                mark.map(|(position, block_count)| SizeMark { part_index, position, block_count });
            Ok::<_, ArchiveError>((mark, truncations.0))
        });
        let mut searches = searches.buffer_unordered(self.options.runs_in_flight);
        let (mut marks, mut unsorted) = (Vec::new(), Vec::new());
        while let Some((mark, part_truncations)) = searches.try_next().await? {
            marks.extend(mark);
            unsorted.extend(part_truncations);
        }
        unsorted.sort_unstable();
        let mut truncations = FileTruncations::default();
        unsorted
            .into_iter()
            .for_each(|(position, count)| truncations.push_truncation(position, count));
        Ok((marks, truncations))
    }

    /// Returns 1 + the highest block of `file` whose record in one part of `log` has survived. With
    /// `stripe_hashes`, it may miss the blocks of other stripes.
    async fn scan_part(
        &self,
        file: FileId,
        (log, part_index): (&QueryLog<'_>, usize),
        truncations: &FileTruncations,
        stripe_hashes: Option<Arc<BTreeSet<u32>>>,
    ) -> Result<u64, ArchiveError> {
        let mut size = 0;
        let mut add_record = |block: u32, position| {
            if position <= log.end
                && (size..truncations.find_limit(position)).contains(&block.into())
            {
                size = u64::from(block) + 1;
            }
        };
        match self.load_query_part(log, part_index).await? {
            LoadedPart::Sorted(sorted) => {
                let mut cursor =
                    Cursor::open(&self.archive, &sorted.entries, stripe_hashes).await?;
                while let Some(entry) = cursor.get_entry() {
                    let page_id = entry.key.get_page_id();
                    if (entry.kind, page_id.file) == (EntryKind::Record, file) {
                        add_record(page_id.block, entry.position);
                    }
                    cursor.advance().await?;
                }
            }
            LoadedPart::Unindexed(unindexed, window) => {
                let add_change = |position, change: FileChange| {
                    if let FileChange::Record { block, .. } = change {
                        add_record(block, position);
                    }
                };
                unindexed.visit_changes(self.get_format(), (file, None), window, add_change)?;
            }
        }
        Ok(size)
    }

    async fn load_query_part(
        &self,
        log: &QueryLog<'_>,
        index: usize,
    ) -> Result<LoadedPart, ArchiveError> {
        match log.parts.get(index) {
            Some(part) => self.load_part(part).await,
            None => Ok(LoadedPart::Sorted(log.tail[index - log.parts.len()].clone())),
        }
    }
}

/// Returns the hashes of the stripes that hold the non-empty `blocks`, unless there are too many.
fn hash_stripes(file: FileId, blocks: Range<u64>) -> Option<BTreeSet<u32>> {
    let stripe_pages = u64::from(STRIPE_PAGES);
    let stripes = blocks.start / stripe_pages..blocks.end.div_ceil(stripe_pages);
    let hash_stripe = |stripe| {
        Key::for_page(PageId { file, block: (stripe * stripe_pages) as u32 }).get_stripe_hash()
    };
    (stripes.end - stripes.start <= MAX_SELECTED_STRIPE_COUNT)
        .then(|| stripes.map(hash_stripe).collect())
}
