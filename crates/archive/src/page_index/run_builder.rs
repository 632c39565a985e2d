//! Merges sorted parts of the log into the packs of one run, and adds the images that bound each
//! page's redo.

use std::collections::BTreeSet;
use std::mem::{replace, take};

use futures_util::future::try_join_all;
use surgepage_format::{Position, RecordFormat};
use surgepage_protocol::page_interval::PageContent;
use tokio::sync::watch;

use super::block::{BlockEncoder, BlockOffset};
use super::merge::{Merge, MergeInput};
use super::run::{Root, RootTruncations};
use super::run_writer::RunWriter;
use super::{
    BlockPointer, Entry, EntryKind, EntryList, IndexOptions, Key, RunName, SortedLog,
    decode_truncation,
};
use crate::page_reader::apply_changes;
use crate::{ArchiveError, PageReader, SegmentRange};

/// A block that has this many times [`IndexOptions::block_bytes`] ends even inside a page's records.
const MAX_BLOCK_SIZE_FACTOR: usize = 16;

/// The start pages of this many postponed keys are read together, unless their entries, or the
/// pointers to the blocks after them, first reach their limit.
const MAX_POSTPONED_KEY_COUNT: usize = 8;
const MAX_POSTPONED_BYTES: usize = 4 << 20;
const MAX_NEW_POINTER_COUNT: usize = 8192;

/// A key with this much memory of entries gets its images even if its start page needs segments.
/// A read would otherwise need tens of requests in series for each run.
const MAX_BYTES_WITHOUT_IMAGE: usize = 2 << 20;

/// The records of a page since its last base.
#[derive(Default)]
struct ChainLength {
    byte_count: u64,
    cost_nanos: u64,
}

impl ChainLength {
    /// Returns what `entry` adds to a chain, unless it is a base, from which the chain starts again.
    #[inline]
    fn measure_entry(format: &dyn RecordFormat, entry: Entry) -> Option<Self> {
        let traits =
            (entry.kind == EntryKind::Record).then(|| format.describe_record(entry.payload));
        let cost_nanos = traits.filter(|traits| !traits.initializes_page)?.cost_nanos.into();
        // An empty payload still has a header.
        Some(Self { byte_count: entry.payload.len() as u64 + 8, cost_nanos })
    }

    fn is_too_long(&self, options: &IndexOptions) -> bool {
        self.byte_count >= options.max_chain_bytes || self.cost_nanos >= options.max_chain_nanos
    }
}

/// The open block, and the chain at its end.
#[derive(Default)]
struct OpenBlock {
    encoder: BlockEncoder,
    /// The first entry of the chain, unless the chain cannot end with an image.
    chain_offset: Option<BlockOffset>,
    chain_length: ChainLength,
    /// The position of that entry, if it is a base.
    base_position: Option<Position>,
}

/// A key whose first image needs the page at the run's start. Its blocks are written late, so that
/// the requests for several such pages overlap.
struct PostponedKey {
    key: Key,
    /// It ends with the key's first chain.
    block: OpenBlock,
    later_entries: EntryList,
}

/// The [`EntryKind::HighestBlock`] of a file so far.
struct FileMark {
    key: Key,
    block_count: u64,
    /// The truncations up to here have lowered `block_count`.
    position: Position,
}

pub(super) struct RunBuilder<'a> {
    reader: &'a PageReader,
    options: &'a IndexOptions,
    range: SegmentRange,
    inputs: &'a [MergeInput],
    /// Otherwise a chain without a base gets no image, up to [`MAX_BYTES_WITHOUT_IMAGE`].
    reads_start_pages: bool,
    writer: RunWriter<'a>,
    block: OpenBlock,
    file_mark: Option<FileMark>,
    postponed_keys: Vec<PostponedKey>,
    is_paused: watch::Receiver<bool>,
}

impl<'a> RunBuilder<'a> {
    /// The windows of `inputs` must be consecutive, and make up the range of `run`.
    pub fn new(
        (reader, options): (&'a PageReader, &'a IndexOptions),
        run: RunName,
        inputs: &'a [MergeInput],
        reads_start_pages: bool,
        is_paused: watch::Receiver<bool>,
    ) -> Self {
        Self {
            reader,
            options,
            range: run.range,
            inputs,
            reads_start_pages,
            writer: RunWriter::new(reader.get_archive(), options, run),
            block: OpenBlock::default(),
            file_mark: None,
            postponed_keys: Vec::new(),
            is_paused,
        }
    }

    /// Stores the packs, and returns the root that leads to them.
    pub async fn write_packs(mut self) -> Result<Root, ArchiveError> {
        let root = Root {
            truncations: self.write_truncations().await?,
            pointers: self.write_entries().await?,
        };
        self.writer.finish().await.map(|()| root)
    }

    async fn write_truncations(&mut self) -> Result<RootTruncations, ArchiveError> {
        let archive = self.reader.get_archive();
        let mut merge = Merge::open(archive, self.inputs, |log| &log.truncations).await?;
        let (mut inline, mut block) = (Some(Vec::new()), BlockEncoder::default());
        let mut shifts = BTreeSet::new();
        while let Some((entry, is_in_window)) = merge.get_entry() {
            if is_in_window {
                inline.take_if(|list| list.len() == self.options.max_root_truncation_count);
                if let Some(list) = &mut inline {
                    list.push((entry.position, decode_truncation(entry)));
                } else if block.bytes.len() >= self.options.block_bytes
                    // A reader finds only one block for a key and a position.
                    && block.last != Some((entry.key, entry.position))
                {
                    self.writer.write_block(&mut block);
                }
                shifts.insert(entry.key.get_page_id().block as u8);
                block.push_entry(entry);
            }
            if !merge.advance_in_block() {
                merge.advance_to_next_block().await?;
            }
            if self.writer.has_full_pack() {
                self.writer.extend_directory();
                self.upload_pack().await?;
            }
        }
        if let Some(mut list) = inline {
            list.sort_by_key(|(position, _)| *position);
            return Ok(RootTruncations::Inline(list));
        }
        self.writer.write_block(&mut block);
        let (shifts, pointers) = (shifts.into_iter().collect(), self.writer.finish_directory());
        Ok(RootTruncations::Paged { shifts, pointers })
    }

    async fn write_entries(&mut self) -> Result<Vec<BlockPointer>, ArchiveError> {
        let mut merge =
            Merge::open(self.reader.get_archive(), self.inputs, |log| &log.entries).await?;
        loop {
            let needs_next_block = self.copy_entries(&mut merge);
            if needs_next_block {
                merge.advance_to_next_block().await?;
            } else if let Some((entry, is_in_window)) = merge.get_entry() {
                if is_in_window {
                    self.write_entry(entry).await?;
                }
                if !merge.advance_in_block() {
                    merge.advance_to_next_block().await?;
                }
            } else {
                break;
            }
            let postponed_lists = self.postponed_keys.iter().map(|key| &key.later_entries);
            if self.postponed_keys.len() >= MAX_POSTPONED_KEY_COUNT
                || postponed_lists.map(EntryList::get_memory_bytes).sum::<usize>()
                    >= MAX_POSTPONED_BYTES
                || self.writer.count_new_pointers() >= MAX_NEW_POINTER_COUNT
            {
                self.write_postponed_keys().await?;
            }
            if self.writer.has_full_pack() {
                self.upload_pack().await?;
            }
        }
        self.write_postponed_keys().await?;
        self.writer.write_block(&mut self.block.encoder);
        Ok(self.writer.finish_directory())
    }

    /// Writes the entries of `merge` that need no request, while the pack has room. Returns whether
    /// [`Merge::advance_to_next_block`] must follow.
    fn copy_entries(&mut self, merge: &mut Merge) -> bool {
        while !self.writer.has_full_pack()
            && let Some((entry, true)) = merge.get_entry()
            && entry.kind != EntryKind::HighestBlock
            && self.postponed_keys.last().is_none_or(|last| last.key != entry.key)
            && self.try_append_entry(entry)
        {
            if !merge.advance_in_block() {
                return true;
            }
        }
        false
    }

    async fn upload_pack(&mut self) -> Result<(), ArchiveError> {
        self.writer.upload_pack().await?;
        tokio::task::yield_now().await;
        // Without a sender, nothing can end a pause.
        let _ = self.is_paused.wait_for(|is_paused| !is_paused).await;
        Ok(())
    }

    async fn write_entry(&mut self, entry: Entry<'_>) -> Result<(), ArchiveError> {
        if entry.kind == EntryKind::HighestBlock && !self.raises_file_size(entry).await? {
            return Ok(());
        }
        loop {
            if let Some(last) = self.postponed_keys.last_mut().filter(|last| last.key == entry.key)
            {
                last.later_entries.push_entry(entry);
                return Ok(());
            } else if self.try_append_entry(entry) {
                return Ok(());
            } else if self.block.base_position.is_none() {
                if !self.reads_start_pages {
                    // Other keys must not end the postponement before this one's size is known.
                    self.write_postponed_keys().await?;
                }
                let (block, later_entries) = (take(&mut self.block), EntryList::default());
                self.postponed_keys.push(PostponedKey { key: entry.key, block, later_entries });
            } else {
                self.end_chain(None).await?;
            }
        }
    }

    /// Appends `entry`, unless the chain that it would continue must end first.
    #[inline(always)]
    fn try_append_entry(&mut self, entry: Entry) -> bool {
        let (block, options) = (&mut self.block, self.options);
        let length = ChainLength::measure_entry(self.reader.get_format(), entry);
        let continues_chain =
            length.is_some() && block.encoder.last.is_some_and(|(key, _)| key == entry.key);
        if continues_chain
            && block.chain_length.is_too_long(options)
            && block.chain_offset.is_some()
        {
            return false;
        }
        // A block ends where a reader needs no earlier one: between keys, or before a base.
        let size_factor = if continues_chain { MAX_BLOCK_SIZE_FACTOR } else { 1 };
        if block.encoder.bytes.len() >= options.block_bytes * size_factor {
            self.writer.write_block(&mut block.encoder);
            block.chain_offset = None;
        }
        if !continues_chain {
            block.chain_offset = Some(block.encoder.get_offset());
            block.chain_length = ChainLength::default();
            block.base_position = length.is_none().then_some(entry.position);
        }
        if let Some(length) = length {
            block.chain_length.byte_count += length.byte_count;
            block.chain_length.cost_nanos += length.cost_nanos;
        }
        block.encoder.push_entry(entry);
        true
    }

    /// Ends the chain with an image of the page after its last record. A chain without a base needs
    /// `start_page` for that, and otherwise continues up to its next base.
    async fn end_chain(&mut self, start_page: Option<PageContent>) -> Result<(), ArchiveError> {
        let OpenBlock { ref encoder, ref mut chain_offset, base_position, .. } = self.block;
        let start_page = base_position.map(|_| PageContent::Absent).or(start_page);
        let (Some(offset), Some((key, position)), Some(mut content)) =
            (chain_offset.take(), encoder.last, start_page)
        else {
            return Ok(());
        };
        let window =
            SegmentRange { start: base_position.unwrap_or(self.range.start), end: position };
        let mut removal = None;
        for (log, window) in select_truncating_inputs(self.inputs, window) {
            removal = removal.max(self.reader.find_removal(log, key.get_page_id(), window).await?);
        }
        let (format, entries) = (self.reader.get_format(), encoder.list_entries(offset));
        apply_changes(format, (&mut content, self.range.start), entries, removal);
        let payload = if let PageContent::Image(image) = &content { &image[..] } else { &[] };
        self.try_append_entry(Entry { key, position, kind: EntryKind::Image, payload });
        Ok(())
    }

    async fn write_postponed_keys(&mut self) -> Result<(), ArchiveError> {
        let postponed_keys = take(&mut self.postponed_keys);
        let reads = postponed_keys.iter().map(|postponed| self.read_start_page(postponed));
        let start_pages = try_join_all(reads).await?;
        let later_block = take(&mut self.block);
        for (postponed, mut start_page) in postponed_keys.into_iter().zip(start_pages) {
            self.writer.write_block(&mut replace(&mut self.block, postponed.block).encoder);
            for entry in postponed.later_entries.iter() {
                while !self.try_append_entry(entry) {
                    self.end_chain(start_page.take()).await?;
                }
                if self.writer.has_full_pack() {
                    self.upload_pack().await?;
                }
            }
        }
        // Without a later key, the last postponed one may have further entries.
        if later_block.encoder.last.is_some() {
            self.writer.write_block(&mut replace(&mut self.block, later_block).encoder);
        }
        self.writer.extend_directory();
        Ok(())
    }

    /// Returns `None` if the images are left to the merge, or if the archive lacks the page, as a new
    /// one does before its first snapshot.
    async fn read_start_page(
        &self,
        PostponedKey { key, later_entries, .. }: &PostponedKey,
    ) -> Result<Option<PageContent>, ArchiveError> {
        if !self.reads_start_pages && later_entries.get_memory_bytes() < MAX_BYTES_WITHOUT_IMAGE {
            return Ok(None);
        }
        match self.reader.read_hot_page(key.get_page_id(), self.range.start).await {
            Ok(content) => Ok(Some(content)),
            Err(error) if error.is_outage() => Err(error),
            Err(_) => Ok(None),
        }
    }

    async fn raises_file_size(&mut self, entry: Entry<'_>) -> Result<bool, ArchiveError> {
        let (Entry { key, position, .. }, block_count) = (entry, entry.get_block_count());
        if let Some(mark) = &mut self.file_mark
            && mark.key == key
            && block_count <= mark.block_count
        {
            let window =
                SegmentRange { start: replace(&mut mark.position, position), end: position };
            for (log, window) in select_truncating_inputs(self.inputs, window) {
                let limit = self.reader.find_limit(log, key.get_page_id().file, window).await?;
                mark.block_count = mark.block_count.min(limit);
            }
            if block_count <= mark.block_count {
                return Ok(false);
            }
        }
        self.file_mark = Some(FileMark { key, block_count, position });
        Ok(true)
    }
}

/// Returns those of `inputs` that may have a truncation in `window`, each with its part of that.
fn select_truncating_inputs(
    inputs: &[MergeInput],
    SegmentRange { start, end }: SegmentRange,
) -> impl Iterator<Item = (&SortedLog, SegmentRange)> {
    inputs.iter().filter_map(move |MergeInput { log, window }| {
        let (start, end) = (start.max(window.start), end.min(window.end));
        (start < end && !log.truncation_shifts.is_empty())
            .then_some((log, SegmentRange { start, end }))
    })
}
