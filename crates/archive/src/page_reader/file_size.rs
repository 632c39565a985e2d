//! The size of a file at a position.
//!
//! Each part of the log knows the highest block that it has written. If a later truncation has
//! removed that block, the file may be sparse below the cut, so the pages there are checked.

use std::sync::Arc;

use futures_util::future::{LocalBoxFuture, try_join_all};
use futures_util::{StreamExt, TryStreamExt, stream};
use surgepage_format::{FileId, PageId, Position};
use surgepage_protocol::page_interval::PageContent;
use surgepage_protocol::shard::{STRIPE_PAGES, ShardId, ShardSet};

use super::unindexed_log::FileChange;
use super::{FileTruncations, LoadedPart, LogPart, PageReader};
use crate::page_index::{Cursor, EntryKind, Key, SortedLog};
use crate::source::convert_shards;
use crate::{ArchiveError, Extent, SegmentRange};

/// Asks for the size of `file` at `end`, as if it were then truncated to `max_size`.
#[derive(Clone, Copy)]
struct SizeQuery {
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
        Box::pin(self.retry_with_new_listing(async move || {
            self.compute_file_size(query, shards, tail).await
        }))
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
        let (marks, mut truncations) = self.find_highest_blocks(file, &log).await?;
        // The query's limit acts as a truncation after every record.
        truncations.0.extend(query.max_size.try_into().map(|limit| (Position::MAX, limit)));
        let find_limit = |start| truncations.find_limit(SegmentRange { start, end: Position::MAX });
        // A page exists at `size` - 1, and none from `max_size` on.
        let (mut size, mut max_size) = (0, 0);
        for (position, block_count) in marks {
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
            size = size.max(self.scan_for_file_size(file, &log, &truncations).await?);
        }
        Ok(size)
    }

    /// Returns each part's last size of `file` with its position, and the file's truncations.
    async fn find_highest_blocks(
        &self,
        file: FileId,
        log: &QueryLog<'_>,
    ) -> Result<(Vec<(Position, u64)>, FileTruncations), ArchiveError> {
        let searches = stream::iter(0..log.parts.len() + log.tail.len()).map(async |index| {
            let (mut mark, mut truncations) = (None, Vec::new());
            match self.load_query_part(log, index).await? {
                LoadedPart::Sorted(sorted) => {
                    let window = SegmentRange { end: log.end, ..sorted.range };
                    let (marks, _) =
                        self.find_entries(&sorted, Key::for_file_size(file), window).await?;
                    mark = marks.get_entry(0).map(|mark| (mark.position, mark.get_block_count()));
                    truncations.extend(sorted.list_truncations(file, log.end));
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
                            truncations.push((position, block_count));
                        }
                    };
                    unindexed.visit_changes(self.get_format(), (file, None), window, add_change)?;
                }
            }
            Ok::<_, ArchiveError>((mark, truncations))
        });
        let mut searches = searches.buffer_unordered(self.options.runs_in_flight);
        let (mut marks, mut truncations) = (Vec::new(), Vec::new());
        while let Some((mark, part_truncations)) = searches.try_next().await? {
            marks.extend(mark);
            truncations.extend(part_truncations);
        }
        Ok((marks, FileTruncations(truncations)))
    }

    /// Reads all of `log`, and returns 1 + the highest block of `file` whose record has survived.
    async fn scan_for_file_size(
        &self,
        file: FileId,
        log: &QueryLog<'_>,
        truncations: &FileTruncations,
    ) -> Result<u64, ArchiveError> {
        let mut size = 0;
        let mut add_record = |block: u32, position| {
            if u64::from(block) >= size
                && position <= log.end
                && truncations.find_removal(PageId { file, block }, Position::MAX) < Some(position)
            {
                size = u64::from(block) + 1;
            }
        };
        for index in 0..log.parts.len() + log.tail.len() {
            match self.load_query_part(log, index).await? {
                LoadedPart::Sorted(sorted) => {
                    let mut cursor = Cursor::open(&self.archive, &sorted).await?;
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
