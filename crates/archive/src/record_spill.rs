//! Groups log records by shard in a temporary file, so that one pass over the log serves many
//! shards in bounded memory.
//!
//! Truncations concern every shard, so they are stored once. A varint before each record counts the
//! truncations that precede it.

mod truncation_index;

use std::collections::BTreeSet;
use std::path::Path;

use bytes::Bytes;
use surgepage_format::{FileId, PageId, Position, RecordSink, Truncation};
use surgepage_protocol::records::{
    Change, decode_entry, encode_record_entry, encode_truncation_entry,
};
use surgepage_protocol::shard::{ShardId, ShardSet};

use self::truncation_index::{IndexedTruncation, TruncationIndex};
use crate::page_window::PageWindow;
use crate::spill_file::{SpillFile, SpillStream};
use crate::{ArchiveError, ReconstructOptions, SegmentRange};

/// The records of adjacent shards.
#[derive(Clone)]
struct ShardGroup {
    /// Only the records after this position are kept.
    start: Position,
    records: SpillStream,
}

/// The entries of a [`RecordSpill`].
#[derive(Clone, Default)]
pub struct SpillContents {
    /// The records of groups that are not selected are discarded.
    groups: Vec<Option<Box<ShardGroup>>>,
    truncations: SpillStream,
    truncation_count: usize,
}

/// The records of some shards, as entries of [`surgepage_protocol::records`].
pub struct RecordSpill {
    file: SpillFile,
    shard_count: u32,
    shards_per_group: u32,
    contents: SpillContents,
    truncation_index: Option<TruncationIndex>,
    /// The entries outside this range are discarded.
    window: SegmentRange,
    buffered_bytes: usize,
    /// A quarter of the memory limit: buffers have spare capacity, a flush copies them, and
    /// downloads may take as much again.
    pub max_buffered_bytes: usize,
    /// The first failure of a flush that an entry caused.
    write_error: Option<ArchiveError>,
}

impl RecordSpill {
    /// Creates an empty spill in the scratch directory.
    pub fn create(
        options: &ReconstructOptions,
        shard_count: u32,
        shards_per_group: u32,
    ) -> Result<Self, ArchiveError> {
        let groups = vec![None; shard_count.div_ceil(shards_per_group) as usize];
        Ok(Self {
            file: SpillFile::create(&options.scratch_directory)?,
            shard_count,
            shards_per_group,
            contents: SpillContents { groups, ..SpillContents::default() },
            truncation_index: None,
            window: SegmentRange { start: Position(0), end: Position(0) },
            buffered_bytes: 0,
            max_buffered_bytes: (options.memory_limit_bytes / 4).min(1 << 30),
            write_error: None,
        })
    }

    /// Keeps the records after `start` of the group of `shard`.
    pub fn select_records(&mut self, shard: ShardId, start: Position) {
        let (index, records) = (self.get_group_index(shard), SpillStream::default());
        self.contents.groups[index] = Some(Box::new(ShardGroup { start, records }));
    }

    /// Discards later entries unless they are in `window`.
    pub fn set_window(&mut self, window: SegmentRange) {
        self.window = window;
    }

    /// Returns those of `shards` that keep records at or before `end`.
    pub fn filter_shards(&self, shards: &ShardSet, end: Position) -> ShardSet {
        let keeps_records =
            |shard: &ShardId| self.find_group(*shard).is_some_and(|group| group.start < end);
        ShardSet(shards.0.iter().copied().filter(keeps_records).collect())
    }

    pub fn get_truncation_count(&self) -> usize {
        self.contents.truncation_count
    }

    /// Returns the argument with which [`Self::restore_checkpoint`] discards every later entry.
    pub fn create_checkpoint(&mut self) -> Result<SpillContents, ArchiveError> {
        self.flush().map(|()| self.contents.clone())
    }

    pub fn restore_checkpoint(&mut self, checkpoint: SpillContents) {
        (self.contents, self.buffered_bytes) = (checkpoint, 0);
    }

    /// Fails if an earlier entry could not be written. The spill must then be dropped.
    pub fn check_writes(&mut self) -> Result<(), ArchiveError> {
        self.write_error.take().map_or(Ok(()), Err)
    }

    pub fn flush(&mut self) -> Result<(), ArchiveError> {
        let SpillContents { groups, truncations, .. } = &mut self.contents;
        let records = groups.iter_mut().flatten().map(|group| &mut group.records);
        let result = self.file.flush_streams(records.chain([truncations]));
        self.buffered_bytes = 0;
        self.check_writes().and(result)
    }

    /// Flushes the last entries, and indexes the truncations in a file in `scratch_directory`.
    pub fn finish(&mut self, scratch_directory: &Path) -> Result<(), ArchiveError> {
        self.flush()?;
        self.truncation_index = TruncationIndex::build(self, scratch_directory)?;
        Ok(())
    }

    /// Returns, in log order, at least the truncations that concern `window` once it has the records
    /// of `shard`.
    pub fn select_truncations(
        &self,
        shard: ShardId,
        window: &PageWindow,
    ) -> Result<Box<dyn Iterator<Item = Result<IndexedTruncation, ArchiveError>> + '_>, ArchiveError>
    {
        if let Some(index) = &self.truncation_index
            && let Some(files) = self.list_files(shard, window, index.get_max_file_count())?
            && let Some(truncations) = index.find_truncations(&files)?
        {
            return Ok(Box::new(truncations.into_iter().map(Ok)));
        }
        Ok(Box::new(self.read_truncations()?.enumerate().map(|(index, entry)| Ok((index, entry?)))))
    }

    /// Returns the files of `window` and of its records in `shard`, unless they exceed `max_count`.
    fn list_files(
        &self,
        shard: ShardId,
        window: &PageWindow,
        max_count: usize,
    ) -> Result<Option<BTreeSet<FileId>>, ArchiveError> {
        let mut files = BTreeSet::from_iter(window.iterate_present_pages().map(|id| id.file));
        for run in self.read_runs(shard)? {
            let mut records = &run?[..];
            while let Some(SpilledRecord { page_id, .. }) = take_spilled_record(&mut records) {
                files.extend(window.covers_page(page_id).then_some(page_id.file));
                if files.len() > max_count {
                    return Ok(None);
                }
            }
        }
        Ok((files.len() <= max_count).then_some(files))
    }

    /// Returns the flushed records of the selected group of `shard` in log order, a run at a time.
    /// [`take_spilled_record`] decodes them.
    pub fn read_runs(
        &self,
        shard: ShardId,
    ) -> Result<impl Iterator<Item = Result<Bytes, ArchiveError>>, ArchiveError> {
        let records = self.find_group(shard).map(|group| &group.records);
        self.file.read_stream(records.unwrap_or(&SpillStream::default()))
    }

    /// Returns the flushed truncations in log order.
    pub fn read_truncations(
        &self,
    ) -> Result<impl Iterator<Item = Result<(Position, Truncation), ArchiveError>>, ArchiveError>
    {
        let mut runs = self.file.read_stream(&self.contents.truncations)?;
        let (mut run, mut offset) = (Bytes::new(), 0);
        Ok(std::iter::from_fn(move || {
            if offset == run.len() {
                match runs.next()? {
                    Ok(next_run) => (run, offset) = (next_run, 0),
                    Err(error) => return Some(Err(error)),
                }
            }
            let mut entries = &run[offset..];
            let Ok((position, Change::Truncation(truncation))) = decode_entry(&mut entries) else {
                unreachable!("the run has passed its checksum");
            };
            offset = run.len() - entries.len();
            Some(Ok((position, truncation)))
        }))
    }

    /// Adds a record that follows the first `truncation_count` truncations.
    pub fn insert_record(
        &mut self,
        truncation_count: usize,
        (page_id, position): (PageId, Position),
        payload_parts: &[&[u8]],
    ) {
        let index = self.get_group_index(ShardId::for_page(page_id, self.shard_count));
        if self.is_in_window(position)
            && let Some(group) = &mut self.contents.groups[index]
            && position > group.start
        {
            let buffer = &mut group.records.buffer;
            let old_length = buffer.len();
            postcard::to_io(&truncation_count, &mut *buffer).expect("a vector accepts every write");
            encode_record_entry(buffer, page_id, position, payload_parts);
            self.buffered_bytes += buffer.len() - old_length;
            self.flush_if_full();
        }
    }

    fn flush_if_full(&mut self) {
        if self.buffered_bytes > self.max_buffered_bytes {
            self.write_error = self.flush().err();
        }
    }

    fn is_in_window(&self, position: Position) -> bool {
        position > self.window.start && position <= self.window.end
    }

    fn get_group_index(&self, shard: ShardId) -> usize {
        (shard.0 / self.shards_per_group) as usize
    }

    fn find_group(&self, shard: ShardId) -> Option<&ShardGroup> {
        self.contents.groups[self.get_group_index(shard)].as_deref()
    }
}

impl RecordSink for RecordSpill {
    fn push_record(&mut self, page_id: PageId, position: Position, payload_parts: &[&[u8]]) {
        self.insert_record(self.contents.truncation_count, (page_id, position), payload_parts);
    }

    fn push_truncation(&mut self, position: Position, truncation: Truncation) {
        if self.is_in_window(position) {
            let buffer = &mut self.contents.truncations.buffer;
            let old_length = buffer.len();
            encode_truncation_entry(buffer, position, truncation);
            self.buffered_bytes += buffer.len() - old_length;
            self.contents.truncation_count += 1;
            self.flush_if_full();
        }
    }
}

/// A record of [`RecordSpill::read_runs`].
pub struct SpilledRecord<'a> {
    /// How many truncations precede it.
    pub truncation_count: usize,
    pub page_id: PageId,
    pub position: Position,
    pub payload: &'a [u8],
}

/// Removes the first record from `run`, unless that is empty.
pub fn take_spilled_record<'a>(run: &mut &'a [u8]) -> Option<SpilledRecord<'a>> {
    run.first()?;
    let truncation_count;
    (truncation_count, *run) =
        postcard::take_from_bytes(run).expect("the run has passed its checksum");
    let Ok((position, Change::Record(page_id, payload))) = decode_entry(run) else {
        unreachable!("the run has passed its checksum");
    };
    Some(SpilledRecord { truncation_count, page_id, position, payload })
}
