//! Finds the entries of a page, and the truncations of a file, in a [`SortedLog`].

use std::ops::ControlFlow;
use std::sync::Arc;

use surgepage_format::{FileId, PageId, Position};
use surgepage_protocol::page_interval::PageContent;

use super::cache::CacheKey;
use super::{PagePart, PageReader, apply_changes};
use crate::page_index::{
    Entry, EntryKind, EntryList, Key, SortedEntries, SortedLog, build_truncation_key,
    decode_truncation,
};
use crate::{ArchiveError, SegmentRange};

/// The entries that a search keeps of a chain. The others are read again when they are applied.
const MAX_CHAIN_MEMORY_BYTES: usize = 256 << 10;

/// What one part of the log holds of a page.
pub(super) struct PageChanges {
    log: Arc<SortedLog>,
    removal: Option<Position>,
    /// Consecutive windows from the last base on, newest first.
    windows: Vec<SegmentRange>,
    /// The entries of the last of `windows`, newest first, unless they have been released.
    entries: Option<EntryList>,
    /// Whether the page does not depend on earlier parts.
    pub is_sufficient: bool,
}

impl PageChanges {
    /// Subtracts its memory from `available_bytes`, or else releases it.
    pub fn limit_memory(&mut self, available_bytes: &mut usize) {
        self.entries.take_if(|entries| entries.get_memory_bytes() > *available_bytes);
        *available_bytes -= self.entries.as_ref().map_or(0, EntryList::get_memory_bytes);
    }
}

impl PageReader {
    pub(super) async fn find_changes(
        &self,
        log: Arc<SortedLog>,
        page_id: PageId,
        window: SegmentRange,
    ) -> Result<PageChanges, ArchiveError> {
        let removal = self.find_removal(&log, page_id, window).await?;
        let window = SegmentRange { start: removal.unwrap_or(window.start), ..window };
        let (mut entries, mut windows, mut end) = (EntryList::default(), Vec::new(), window.end);
        let collect_entry = |entry: Entry| {
            if entries.get_memory_bytes() >= MAX_CHAIN_MEMORY_BYTES {
                windows.push(SegmentRange { start: entry.position, end });
                end = entry.position;
                entries.clear();
            }
            self.collect_entry(&mut entries, entry)
        };
        let key = Key::for_page(page_id);
        let has_base =
            self.visit_entries(&log.entries, key, window, collect_entry).await?.is_break();
        windows.push(SegmentRange { end, ..window });
        let is_sufficient = has_base || removal.is_some();
        Ok(PageChanges { log, removal, windows, entries: Some(entries), is_sufficient })
    }

    /// Advances a page, which has `content` at `start`, by `changes`.
    pub(super) async fn apply_page_changes(
        &self,
        page_id: PageId,
        (content, start): (&mut PageContent, Position),
        PageChanges { log, mut removal, windows, mut entries, .. }: PageChanges,
    ) -> Result<(), ArchiveError> {
        for window in windows.into_iter().rev() {
            let mut list = EntryList::default();
            if entries.is_none() {
                let collect_entry = |entry: Entry| self.collect_entry(&mut list, entry);
                let key = Key::for_page(page_id);
                let _ = self.visit_entries(&log.entries, key, window, collect_entry).await?;
            }
            let list = entries.take().unwrap_or(list);
            apply_changes(self.get_format(), (content, start), list.iter().rev(), removal.take());
        }
        Ok(())
    }

    fn collect_entry(&self, entries: &mut EntryList, entry: Entry) -> ControlFlow<()> {
        entries.push_entry(entry);
        match entry.is_base(self.get_format()) {
            true => ControlFlow::Break(()),
            false => ControlFlow::Continue(()),
        }
    }

    /// Like [`Self::read_page`] without a tail, for a page that probably has an image in a recent
    /// run. It then reads no manifest.
    pub(crate) async fn read_hot_page(
        &self,
        page_id: PageId,
        position: Position,
    ) -> Result<PageContent, ArchiveError> {
        match self.find_page_in_runs(page_id, position).await {
            Ok(content @ PageContent::Image(_)) => Ok(content),
            Err(error) if error.is_outage() => Err(error),
            _ => self.read_page(page_id, position, &[]).await,
        }
    }

    /// Returns [`PageContent::Absent`] if the runs that reach `position` have no base of the page.
    async fn find_page_in_runs(
        &self,
        page_id: PageId,
        position: Position,
    ) -> Result<PageContent, ArchiveError> {
        let (start, mut content) = (Position(0), PageContent::Absent);
        let page_parts =
            self.search_parts(page_id, SegmentRange { start, end: position }, start).await?;
        if matches!(page_parts.last(), Some(PagePart::Searched(oldest)) if oldest.is_sufficient) {
            for part in page_parts.into_iter().rev() {
                let PagePart::Searched(changes) = part else { return Ok(PageContent::Absent) };
                self.apply_page_changes(page_id, (&mut content, start), changes).await?;
            }
        }
        Ok(content)
    }

    /// Returns the position of the last truncation in `window` that removes `page_id`.
    pub(crate) async fn find_removal(
        &self,
        log: &SortedLog,
        page_id: PageId,
        window: SegmentRange,
    ) -> Result<Option<Position>, ArchiveError> {
        let mut removal = None;
        let check_truncation = |position, block_count| {
            if page_id.block < block_count {
                return ControlFlow::Continue(());
            }
            removal = removal.max(Some(position));
            ControlFlow::Break(())
        };
        self.visit_truncations(log, page_id.file, window, check_truncation).await.map(|()| removal)
    }

    /// Returns the lowest block count to which `window` truncates `file`.
    pub(crate) async fn find_limit(
        &self,
        log: &SortedLog,
        file: FileId,
        window: SegmentRange,
    ) -> Result<u64, ArchiveError> {
        let mut limit = u64::MAX;
        let lower_limit = |_, block_count: u32| {
            limit = limit.min(block_count.into());
            ControlFlow::Continue(())
        };
        self.visit_truncations(log, file, window, lower_limit).await.map(|()| limit)
    }

    /// Passes the position and the block count of the truncations of `file` in `window` to `visit`,
    /// in any order. It may omit those that a later one makes redundant, and those before one for
    /// which `visit` has returned `Break`.
    pub(super) async fn visit_truncations(
        &self,
        log: &SortedLog,
        file: FileId,
        window: SegmentRange,
        mut visit: impl FnMut(Position, u32) -> ControlFlow<()>,
    ) -> Result<(), ArchiveError> {
        for &shift in &log.truncation_shifts {
            let mut limit = u64::MAX;
            let visit_entry = |entry: Entry| {
                let truncation =
                    (entry.kind == EntryKind::Truncation).then(|| decode_truncation(entry));
                if let Some(truncation) = truncation
                    && (truncation.first_file..=truncation.last_file).contains(&file)
                    && u64::from(truncation.block_count) < limit
                {
                    limit = truncation.block_count.into();
                    visit(entry.position, truncation.block_count)?;
                }
                if limit == 0 { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
            };
            let key = build_truncation_key(file, shift);
            let _ = self.visit_entries(&log.truncations, key, window, visit_entry).await?;
        }
        Ok(())
    }

    /// Passes the entries of `key` in `window` to `visit`, newest first, until that returns `Break`.
    pub(super) async fn visit_entries(
        &self,
        entries: &SortedEntries,
        key: Key,
        mut window: SegmentRange,
        mut visit: impl FnMut(Entry) -> ControlFlow<()>,
    ) -> Result<ControlFlow<()>, ArchiveError> {
        while let Some(block) = self.find_block(entries, (key, window.end)).await? {
            if block.find_entries(key, window).rev().try_for_each(&mut visit).is_break() {
                return Ok(ControlFlow::Break(()));
            }
            // The key's earlier entries can be in the previous block.
            match block.get_entry(0) {
                Some(first) if first.key == key && window.contains(first.position) => {
                    window.end = Position(first.position.0 - 1)
                }
                _ => break,
            }
        }
        Ok(ControlFlow::Continue(()))
    }

    /// Returns the last block that starts at or before `target`.
    async fn find_block(
        &self,
        entries: &SortedEntries,
        target: (Key, Position),
    ) -> Result<Option<Arc<EntryList>>, ArchiveError> {
        let (run, root) = match entries {
            SortedEntries::InMemory(entries) => return Ok(Some(entries.clone())),
            SortedEntries::Stored(run, pointers) => (*run, pointers),
        };
        let mut directory: Option<Arc<Vec<_>>> = None;
        loop {
            let pointers = directory.as_deref().unwrap_or(root);
            let count = pointers.partition_point(|pointer| pointer.first <= target);
            let Some(pointer) = pointers[..count].last() else { return Ok(None) };
            let (pack_index, offset) = (pointer.pack_index, pointer.bytes.start);
            if !pointer.is_directory {
                let (key, read) = (
                    CacheKey::Entries(run.id, pack_index, offset),
                    self.archive.read_entries(run, pointer),
                );
                return self
                    .cache
                    .load_value(key, read, EntryList::get_memory_bytes)
                    .await
                    .map(Some);
            }
            let (key, read) = (
                CacheKey::Directory(run.id, pack_index, offset),
                self.archive.read_directory(run, pointer),
            );
            directory = Some(
                self.cache.load_value(key, read, |pointers| size_of_val(&pointers[..])).await?,
            );
        }
    }
}
