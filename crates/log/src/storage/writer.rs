//! Performs a replica's writes in order, with one write and one sync for a whole group of entries.

use std::io;
use std::sync::Arc;

use surgepage_format::{compute_checksum, mix_bits};
use surgepage_protocol::planted_bug::PlantedBug;

use super::catalog::Segment;
use super::format::{HighWaterMark, MetadataRecord, SegmentHeader, SegmentRecord};
use super::{BLOCK_BYTES, LogFile, LogStorage, SegmentStart, VoteRecord};
use crate::entry::Entry;

/// The size at which a group of entries is written without waiting for the rest.
const MAX_GROUP_BYTES: usize = 4 << 20;

/// A sync of a block that was only allocated also writes the file's extent tree, which doubles its
/// time. So a write of up to this size also fills the next 1/128 of the segment with zeros.
const MAX_SMALL_WRITE_BYTES: usize = 16 << 10;

/// One write that a replica requests.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum StorageWrite {
    /// Replaces the vote file.
    Vote(VoteRecord),
    /// Continues in a new segment.
    StartSegment(SegmentStart),
    /// Appends an entry to the current segment.
    Entry(Entry),
}

/// The only writer of a [`LogStorage`].
pub struct SegmentWriter {
    storage: Arc<LogStorage>,
    mark: HighWaterMark,
    random_state: u64,
    file: Option<LogFile>,
    /// The offset of the segment's last, partial block.
    tail_offset: usize,
    /// The contents of that block, which the next write repeats.
    tail_bytes: Vec<u8>,
    /// The end of the zeros that have been written ahead.
    zeroed_end: usize,
}

impl SegmentWriter {
    pub(super) fn new(storage: Arc<LogStorage>, mark: HighWaterMark, seed: u64) -> Self {
        Self {
            storage,
            mark,
            random_state: seed,
            file: None,
            tail_offset: 0,
            tail_bytes: Vec::new(),
            zeroed_end: 0,
        }
    }

    /// Makes a prefix of `writes` durable, updates the high-water mark and returns the prefix's
    /// length. It is 0 if the disk has no room for a new segment: try again later.
    ///
    /// After an error the state of the files is unknown, and the process must exit.
    pub fn perform_writes(&mut self, writes: &[StorageWrite]) -> io::Result<usize> {
        let write_count = match writes.first() {
            None => return Ok(0),
            Some(StorageWrite::Vote(vote)) => self.write_vote(*vote).map(|()| 1)?,
            Some(StorageWrite::StartSegment(start)) => match self.storage.take_spare_file()? {
                Some(file) => self.start_segment(file, start).map(|()| 1)?,
                None => return Ok(0),
            },
            Some(StorageWrite::Entry(_)) => self.write_entries(writes)?,
        };
        self.storage.disk.write_mark(&self.mark.encode_record())?;
        Ok(write_count)
    }

    fn write_vote(&mut self, vote: VoteRecord) -> io::Result<()> {
        self.mark.vote = vote;
        self.storage.write_durably(LogFile::Vote, 0, &[&vote.encode_file_header()])
    }

    fn start_segment(&mut self, file: LogFile, start: &SegmentStart) -> io::Result<()> {
        let predecessor =
            self.storage.lock_catalog().segments.back().map(|newest| (newest.file, newest.header));
        self.random_state = mix_bits(self.random_state.wrapping_add(1));
        let header = SegmentHeader {
            sequence: predecessor.map_or(1, |(_, header)| header.sequence + 1),
            salt: self.random_state | 1,
            previous_salt: self.mark.segment_salt,
            is_base: start.is_base,
            previous: start.previous,
            commit: start.commit,
            snapshot_bytes: start.snapshot.len() as u32,
            snapshot_checksum: compute_checksum(&start.snapshot),
        };
        let record = SegmentRecord { header, predecessor };
        (self.file, self.tail_offset, self.zeroed_end) = (Some(file), 0, 0);
        self.tail_bytes.clear();
        self.append_durably([&record.encode_file_header()[..], &start.snapshot])?;
        (self.mark.segment_salt, self.mark.last_index) = (header.salt, start.previous.index);
        self.storage.lock_catalog().push_segment(Segment::new(file, record));
        Ok(())
    }

    fn write_entries(&mut self, writes: &[StorageWrite]) -> io::Result<usize> {
        let (mut encoded_entries, mut byte_count) = (Vec::new(), 0);
        for write in writes {
            let (StorageWrite::Entry(entry), ..MAX_GROUP_BYTES) = (write, byte_count) else {
                break;
            };
            encoded_entries.push(entry.get_masked_parts(self.mark.segment_salt as u32));
            byte_count += entry.get_byte_count();
            self.mark.last_index = entry.end.index;
        }
        let parts = encoded_entries.iter().flat_map(|(checksum, content)| [&checksum[..], content]);
        self.append_durably(parts)?;
        Ok(encoded_entries.len())
    }

    fn append_durably<'a>(
        &mut self,
        new_parts: impl IntoIterator<Item = &'a [u8]>,
    ) -> io::Result<()> {
        let file = self.file.expect("a replica starts a segment before its first entry");
        let mut parts = vec![&self.tail_bytes[..]];
        new_parts.into_iter().for_each(|part| parts.push(part));
        let byte_count: usize = parts.iter().map(|part| part.len()).sum();
        let (end, segment_bytes) = (self.tail_offset + byte_count, self.storage.segment_bytes);
        let mut zeros = Vec::new();
        if byte_count <= MAX_SMALL_WRITE_BYTES && end > self.zeroed_end {
            self.zeroed_end = segment_bytes.min(end + segment_bytes / 128);
            zeros = vec![0; self.zeroed_end.saturating_sub(end)];
        }
        parts.push(&zeros);
        self.storage.disk.write_blocks(file, self.tail_offset, &parts)?;
        parts.pop();
        if !PlantedBug::AcknowledgeBeforeSync.is_active() {
            self.storage.disk.sync_file(file)?;
        }
        let mut skipped_bytes = byte_count - byte_count % BLOCK_BYTES;
        self.tail_offset += skipped_bytes;
        let mut tail_bytes = Vec::with_capacity(BLOCK_BYTES);
        for part in parts {
            tail_bytes.extend_from_slice(part.get(skipped_bytes..).unwrap_or_default());
            skipped_bytes = skipped_bytes.saturating_sub(part.len());
        }
        self.tail_bytes = tail_bytes;
        Ok(())
    }
}
