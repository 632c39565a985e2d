//! Performs a replica's writes in order, with one write and one sync for a whole group of entries.

use std::io;
use std::sync::Arc;

use surgepage_format::{compute_checksum, mix_bits};
use surgepage_protocol::control::log::DiskTrust;
use surgepage_protocol::planted_bug::PlantedBug;

use super::catalog::Segment;
use super::format::{
    FILE_HEADER_BYTES, HighWaterMark, MetadataRecord, SegmentHeader, SegmentRecord, SyncRecord,
    VoteFile,
};
use super::{BLOCK_BYTES, LogDamage, LogFile, LogStorage, RECORD_BYTES, SegmentStart, VoteRecord};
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
    damage: Option<LogDamage>,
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
    pub(super) fn new(
        storage: Arc<LogStorage>,
        mark: HighWaterMark,
        damage: Option<LogDamage>,
        seed: u64,
    ) -> Self {
        Self {
            storage,
            mark,
            damage,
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
        // An empty, stale directory has confirmed nothing. It may be a mount point, and its mark
        // would then contradict the real disk.
        if self.mark.vote.trust != DiskTrust::Stale || self.mark.segment_salt != 0 {
            self.storage.disk.write_mark(&self.mark.encode_record())?;
        }
        Ok(write_count)
    }

    /// Records that the last entries are synced, so that damage to them is not taken for a torn
    /// write. The record goes to the segment's last block, where damage to the tail does not reach it,
    /// until the entries approach that block.
    pub fn record_sync(&mut self) -> io::Result<()> {
        let Some(file) = self.file else { return Ok(()) };
        let (offset, synced_index) =
            (self.storage.segment_bytes - BLOCK_BYTES, self.mark.last_index);
        if self.tail_offset + BLOCK_BYTES >= offset {
            return self.write_tail(vec![&self.tail_bytes], synced_index, 0).map(drop);
        }
        let record = SyncRecord { segment_salt: self.mark.segment_salt, synced_index };
        self.storage.disk.write_blocks(file, offset, &[&record.encode_record()])
    }

    fn write_vote(&mut self, vote: VoteRecord) -> io::Result<()> {
        (self.mark.vote, self.mark.proof, self.mark.first_epoch) =
            (vote, vote.proof, vote.first_epoch);
        self.mark.has_lost_records = vote.has_lost_records;
        self.damage.take_if(|_| vote.trust != DiskTrust::Stale);
        let newest_segment = (self.storage.lock_catalog().segments.back())
            .map(|newest| (newest.file, newest.record.get_version()));
        let contents = VoteFile {
            vote,
            cluster_id: Some(self.storage.cluster_id),
            newest_segment,
            damage: self.damage,
        };
        self.storage.write_durably(LogFile::Vote, 0, &[&contents.encode_file_header()])
    }

    fn build_segment_record(&mut self, start: &SegmentStart) -> SegmentRecord {
        self.random_state = mix_bits(self.random_state.wrapping_add(1));
        let header = SegmentHeader {
            sequence: 1,
            salt: self.random_state | 1,
            previous_salt: self.mark.segment_salt,
            is_base: start.is_base,
            previous: start.previous,
            commit: start.commit,
            snapshot_bytes: start.snapshot.len() as u32,
            snapshot_checksum: compute_checksum(&start.snapshot),
        };
        let mut record = SegmentRecord::new(header, self.storage.cluster_id);
        match self.storage.lock_catalog().segments.back() {
            Some(Segment { record: replaced, .. }) if start.retained_entries.is_some() => {
                record.header.sequence = replaced.header.sequence;
                record.header.previous_salt = replaced.header.previous_salt;
                record.predecessor = replaced.predecessor;
                record.generation = replaced.generation + 1;
                record.replaced_salt = Some(replaced.header.salt);
            }
            Some(Segment { file, record: newest, .. }) => {
                record.header.sequence = newest.header.sequence + 1;
                record.predecessor = Some((*file, newest.header));
            }
            None => {}
        }
        record
    }

    fn start_segment(&mut self, file: LogFile, start: &SegmentStart) -> io::Result<()> {
        let storage = self.storage.clone();
        let _guard = start.retained_entries.is_some().then(|| storage.predecessor_lock.lock());
        let record = self.build_segment_record(start);
        (self.file, self.tail_offset, self.zeroed_end) = (Some(file), 0, 0);
        self.tail_bytes.clear();
        (self.mark.segment_salt, self.mark.last_index) = (record.header.salt, start.previous.index);
        if let Some(entries @ [.., last_entry]) = start.retained_entries.as_deref() {
            let mask = record.header.get_checksum_mask();
            let entries: Vec<_> =
                entries.iter().map(|entry| entry.get_masked_parts(mask)).collect();
            let parts = entries.iter().flat_map(|(checksum, content)| [&checksum[..], content]);
            (self.tail_offset, self.mark.last_index) = (FILE_HEADER_BYTES, last_entry.end.index);
            // The header supersedes the only other copy of these entries, so it is written last.
            self.append_durably(
                [&start.snapshot[..]].into_iter().chain(parts),
                last_entry.end.index,
            )?;
            storage.write_durably(file, 0, &[&record.encode_file_header()])?;
        } else {
            self.append_durably([&record.encode_file_header()[..], &start.snapshot], 0)?;
        }
        storage.lock_catalog().push_segment(Segment::new(file, record));
        self.write_vote(self.mark.vote)
    }

    fn write_entries(&mut self, writes: &[StorageWrite]) -> io::Result<usize> {
        let (mut encoded_entries, mut byte_count) = (Vec::new(), 0);
        let synced_index = self.mark.last_index;
        for write in writes {
            let (StorageWrite::Entry(entry), ..MAX_GROUP_BYTES) = (write, byte_count) else {
                break;
            };
            encoded_entries.push(entry.get_masked_parts(self.mark.segment_salt as u32));
            byte_count += entry.get_byte_count();
            self.mark.last_index = entry.end.index;
        }
        let parts = encoded_entries.iter().flat_map(|(checksum, content)| [&checksum[..], content]);
        self.append_durably(parts, synced_index)?;
        Ok(encoded_entries.len())
    }

    /// Writes `parts` from the last block on, then a [`SyncRecord`] in a block that holds no entry,
    /// then zeros up to `zeroed_end`. In the segment's last block, the record shares that block.
    fn write_tail(
        &self,
        parts: Vec<&[u8]>,
        synced_index: u64,
        zeroed_end: usize,
    ) -> io::Result<LogFile> {
        let file = self.file.expect("a replica starts a segment before its first entry");
        let end = self.tail_offset + parts.iter().map(|part| part.len()).sum::<usize>();
        let record_offset = Some(end.next_multiple_of(BLOCK_BYTES))
            .filter(|offset| *offset < self.storage.segment_bytes)
            .unwrap_or(end.next_multiple_of(RECORD_BYTES));
        let mut trailer = vec![0; record_offset - end];
        trailer.extend(
            SyncRecord { segment_salt: self.mark.segment_salt, synced_index }.encode_record(),
        );
        // A segment that release 0.1.x has filled must not grow, since the disk may be full.
        if end <= self.storage.segment_bytes {
            trailer.truncate(self.storage.segment_bytes - end);
        }
        trailer.resize(trailer.len().max(zeroed_end.saturating_sub(end)), 0);
        let parts = Vec::from_iter(parts.into_iter().chain([&trailer[..]]));
        self.storage.disk.write_blocks(file, self.tail_offset, &parts)?;
        Ok(file)
    }

    fn append_durably<'a>(
        &mut self,
        new_parts: impl IntoIterator<Item = &'a [u8]>,
        synced_index: u64,
    ) -> io::Result<()> {
        let mut parts = vec![&self.tail_bytes[..]];
        new_parts.into_iter().for_each(|part| parts.push(part));
        let byte_count: usize = parts.iter().map(|part| part.len()).sum();
        let (end, segment_bytes) = (self.tail_offset + byte_count, self.storage.segment_bytes);
        let mut zeroed_end = 0;
        if byte_count <= MAX_SMALL_WRITE_BYTES && end > self.zeroed_end {
            self.zeroed_end = segment_bytes.min(end + segment_bytes / 128);
            zeroed_end = self.zeroed_end;
        }
        let file = self.write_tail(parts.clone(), synced_index, zeroed_end)?;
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
