//! Groups log records by shard in a temporary file, so that one pass over the log serves many
//! shards in bounded memory.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use surgepage_format::{BLOCK_BYTES, PageId, Position, RecordSink, Truncation, compute_checksum};
use surgepage_protocol::records::{decode_entry, encode_record_entry, encode_truncation_entry};
use surgepage_protocol::shard::{ShardId, ShardSet};

use crate::direct_write::write_direct;
use crate::{ArchiveError, ReconstructOptions, SegmentRange};

/// Consecutive entries of one group in the file.
struct Run {
    offset: u64,
    length: u32,
    /// How many of its bytes have not been truncated.
    used_length: u32,
    checksum: u32,
}

/// The entries of adjacent shards.
#[derive(Default)]
struct ShardGroup {
    /// Only the records after this position are kept.
    start: Position,
    runs: Vec<Run>,
    buffer: Vec<u8>,
    /// The bytes in `runs` and `buffer`.
    length: usize,
}

/// The records of some shards, as entries of [`surgepage_protocol::records`].
pub struct RecordSpill {
    directory: PathBuf,
    file: File,
    file_length: u64,
    shard_count: u32,
    shards_per_group: u32,
    /// The records of groups that are not selected are discarded.
    groups: Vec<Option<Box<ShardGroup>>>,
    /// The records outside this range are discarded.
    window: SegmentRange,
    buffered_bytes: usize,
    /// A quarter of the memory limit: buffers have spare capacity, a flush copies them, and
    /// downloads may take as much again.
    pub max_buffered_bytes: usize,
}

impl RecordSpill {
    /// Creates an unnamed file in the scratch directory, which a crash does not leave behind.
    pub fn create(
        options: &ReconstructOptions,
        shard_count: u32,
        shards_per_group: u32,
    ) -> Result<Self, ArchiveError> {
        let directory = options.scratch_directory.clone();
        Ok(Self {
            file: tempfile::tempfile_in(&directory).map_err(ArchiveError::for_file(&directory))?,
            directory,
            file_length: 0,
            shard_count,
            shards_per_group,
            groups: (0..shard_count.div_ceil(shards_per_group)).map(|_| None).collect(),
            window: SegmentRange { start: Position(0), end: Position(0) },
            buffered_bytes: 0,
            max_buffered_bytes: (options.memory_limit_bytes / 4).min(1 << 30),
        })
    }

    /// Keeps the records after `start` of the group of `shard`.
    pub fn select_records(&mut self, shard: ShardId, start: Position) {
        let index = self.get_group_index(shard);
        self.groups[index] = Some(Box::new(ShardGroup { start, ..ShardGroup::default() }));
    }

    /// Discards later records unless they are in `window`.
    pub fn set_window(&mut self, window: SegmentRange) {
        self.window = window;
    }

    /// Returns those of `shards` that keep records at or before `end`.
    pub fn filter_shards(&self, shards: &ShardSet, end: Position) -> ShardSet {
        let keeps_records =
            |shard: &ShardId| self.find_group(*shard).is_some_and(|group| group.start < end);
        ShardSet(shards.0.iter().copied().filter(keeps_records).collect())
    }

    /// Returns the argument with which [`Self::truncate_shards`] discards every later entry.
    pub fn list_lengths(&self, shards: &ShardSet) -> Vec<(ShardId, usize)> {
        shards.0.iter().filter_map(|&shard| Some((shard, self.find_group(shard)?.length))).collect()
    }

    pub fn truncate_shards(&mut self, lengths: Vec<(ShardId, usize)>) {
        for (shard, mut length) in lengths {
            let index = self.get_group_index(shard);
            let Some(group) = &mut self.groups[index] else { continue };
            group.length = length;
            for run in &mut group.runs {
                run.used_length = length.min(run.used_length as usize) as u32;
                length -= run.used_length as usize;
            }
            group.buffer.truncate(length);
        }
    }

    /// Writes the buffered records to the file if they exceed `max_buffered_bytes`.
    pub fn flush_if_full(&mut self) -> Result<(), ArchiveError> {
        if self.buffered_bytes > self.max_buffered_bytes { self.flush() } else { Ok(()) }
    }

    pub fn flush(&mut self) -> Result<(), ArchiveError> {
        let mut output = Vec::with_capacity(std::mem::take(&mut self.buffered_bytes));
        for group in self.groups.iter_mut().flatten().filter(|group| !group.buffer.is_empty()) {
            let entries = std::mem::take(&mut group.buffer);
            let (offset, length) = (self.file_length + output.len() as u64, entries.len() as u32);
            let checksum = compute_checksum(&entries);
            group.runs.push(Run { offset, length, used_length: length, checksum });
            output.extend_from_slice(&entries);
        }
        write_direct(&self.file, self.file_length, &output)
            .map_err(ArchiveError::for_file(&self.directory))?;
        self.file_length += output.len().next_multiple_of(BLOCK_BYTES) as u64;
        Ok(())
    }

    /// Returns the flushed entries of the group of `shard` in log order, a run at a time.
    pub fn read_runs(&self, shard: ShardId) -> impl Iterator<Item = Result<Vec<u8>, ArchiveError>> {
        let runs = self.find_group(shard).map_or(&[][..], |group| &group.runs);
        (0..runs.len()).map(move |index| {
            self.read_run(&runs[index]).map_err(ArchiveError::for_file(&self.directory))
        })
    }

    /// Moves the first of `entries` to the group of `shard`. Returns `None` if it is invalid.
    pub fn take_entry(&mut self, shard: ShardId, entries: &mut &[u8]) -> Option<()> {
        let remainder = *entries;
        let (position, _) = decode_entry(entries).ok()?;
        let entry = &remainder[..remainder.len() - entries.len()];
        self.push_entry(self.get_group_index(shard), position, |buffer| buffer.extend(entry));
        Some(())
    }

    fn read_run(&self, run: &Run) -> io::Result<Vec<u8>> {
        let mut entries = vec![0; run.length as usize];
        self.file.read_exact_at(&mut entries, run.offset)?;
        if compute_checksum(&entries) != run.checksum {
            return Err(io::Error::other("a temporary file failed its checksum"));
        }
        entries.truncate(run.used_length as usize);
        Ok(entries)
    }

    fn get_group_index(&self, shard: ShardId) -> usize {
        (shard.0 / self.shards_per_group) as usize
    }

    fn find_group(&self, shard: ShardId) -> Option<&ShardGroup> {
        self.groups[self.get_group_index(shard)].as_deref()
    }

    /// Runs `encode` on the buffer of the group at `index`, if that keeps `position`.
    fn push_entry(&mut self, index: usize, position: Position, encode: impl FnOnce(&mut Vec<u8>)) {
        if let Some(group) = &mut self.groups[index]
            && position > group.start.max(self.window.start)
            && position <= self.window.end
        {
            let old_length = group.buffer.len();
            encode(&mut group.buffer);
            group.length += group.buffer.len() - old_length;
            self.buffered_bytes += group.buffer.len() - old_length;
        }
    }
}

impl RecordSink for RecordSpill {
    fn push_record(&mut self, page_id: PageId, position: Position, payload_parts: &[&[u8]]) {
        let index = self.get_group_index(ShardId::for_page(page_id, self.shard_count));
        self.push_entry(index, position, |buffer| {
            encode_record_entry(buffer, page_id, position, payload_parts)
        });
    }

    fn push_truncation(&mut self, position: Position, truncation: Truncation) {
        for index in 0..self.groups.len() {
            self.push_entry(index, position, |buffer| {
                encode_truncation_entry(buffer, position, truncation)
            });
        }
    }
}
