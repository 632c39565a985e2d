//! Groups log records by shard in a temporary file, so that one pass over the log serves many
//! shards in bounded memory.

use std::fs::File;
use std::io;
use std::ops::RangeInclusive;
use std::os::unix::fs::FileExt;
use std::path::Path;

use surgepage_format::{BLOCK_BYTES, PageId, Position, RecordSink, Truncation, compute_checksum};
use surgepage_protocol::records::{encode_record_entry, encode_truncation_entry};
use surgepage_protocol::shard::ShardId;

use crate::direct_write::write_direct;

/// Consecutive entries of one shard in the file.
struct Run {
    offset: u64,
    length: usize,
    checksum: u32,
}

struct ShardRecords {
    /// The positions of the records to keep.
    positions: RangeInclusive<Position>,
    buffer: Vec<u8>,
    runs: Vec<Run>,
}

/// The records of some shards, as entries of [`surgepage_protocol::records`].
pub struct RecordSpill {
    file: File,
    file_length: u64,
    /// Indexed by shard. Other shards' records are discarded.
    shards: Vec<Option<ShardRecords>>,
    buffered_bytes: usize,
}

impl RecordSpill {
    /// Creates an unnamed file in `directory`, which a crash does not leave behind.
    pub fn create(directory: &Path, shard_count: u32) -> io::Result<Self> {
        let file = tempfile::tempfile_in(directory)?;
        let shards = (0..shard_count).map(|_| None).collect();
        Ok(Self { file, file_length: 0, shards, buffered_bytes: 0 })
    }

    /// Keeps the records of `shard` at `positions`.
    pub fn select_records(&mut self, shard: ShardId, positions: RangeInclusive<Position>) {
        self.shards[shard.0 as usize] =
            Some(ShardRecords { positions, buffer: Vec::new(), runs: Vec::new() });
    }

    /// Writes the buffered records to the file if they exceed `max_buffered_bytes`.
    pub fn flush_above(&mut self, max_buffered_bytes: usize) -> io::Result<()> {
        if self.buffered_bytes <= max_buffered_bytes {
            return Ok(());
        }
        let mut output = Vec::with_capacity(std::mem::take(&mut self.buffered_bytes));
        for shard in self.shards.iter_mut().flatten().filter(|shard| !shard.buffer.is_empty()) {
            let entries = std::mem::take(&mut shard.buffer);
            let offset = self.file_length + output.len() as u64;
            let checksum = compute_checksum(&entries);
            shard.runs.push(Run { offset, length: entries.len(), checksum });
            output.extend_from_slice(&entries);
        }
        write_direct(&self.file, self.file_length, &output)?;
        self.file_length += output.len().next_multiple_of(BLOCK_BYTES) as u64;
        Ok(())
    }

    /// Returns the flushed entries of `shard` in log order, a run at a time.
    pub fn read_runs(&self, shard: ShardId) -> impl Iterator<Item = io::Result<Vec<u8>>> {
        self.shards[shard.0 as usize].iter().flat_map(|shard| &shard.runs).map(|run| {
            let mut entries = vec![0; run.length];
            self.file.read_exact_at(&mut entries, run.offset)?;
            if compute_checksum(&entries) != run.checksum {
                return Err(io::Error::other("a temporary file failed its checksum"));
            }
            Ok(entries)
        })
    }
}

impl ShardRecords {
    /// Runs `encode` on the buffer if `position` is selected. Returns the bytes that it added.
    fn push_entry(&mut self, position: Position, encode: impl FnOnce(&mut Vec<u8>)) -> usize {
        let old_length = self.buffer.len();
        if self.positions.contains(&position) {
            encode(&mut self.buffer);
        }
        self.buffer.len() - old_length
    }
}

impl RecordSink for RecordSpill {
    fn push_record(&mut self, page_id: PageId, position: Position, payload_parts: &[&[u8]]) {
        let shard = ShardId::for_page(page_id, self.shards.len() as u32);
        if let Some(shard) = &mut self.shards[shard.0 as usize] {
            self.buffered_bytes += shard.push_entry(position, |buffer| {
                encode_record_entry(buffer, page_id, position, payload_parts)
            });
        }
    }

    fn push_truncation(&mut self, position: Position, truncation: Truncation) {
        for shard in self.shards.iter_mut().flatten() {
            self.buffered_bytes += shard.push_entry(position, |buffer| {
                encode_truncation_entry(buffer, position, truncation)
            });
        }
    }
}
