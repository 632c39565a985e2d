//! Opening a data directory after a start, and determining whether it is current.
//!
//! Recovery reads every segment header, the newest snapshot and the entries after it. A torn tail
//! and a damaged tail look the same here: the high-water mark tells them apart.

use std::sync::{Arc, Mutex};

use surgepage_format::{Position, compute_checksum};
use surgepage_protocol::control::log::DiskTrust;
use surgepage_protocol::planted_bug::PlantedBug;

use super::catalog::{Catalog, Segment};
use super::format::{
    FILE_HEADER_BYTES, HighWaterMark, MetadataRecord, SegmentHeader, SegmentRecord,
};
use super::{
    LogDisk, LogFile, LogStorage, ReadError, ReadStart, SegmentWriter, StorageError, StorageWrite,
    VoteRecord,
};
use crate::entry::{Entry, LogPoint};
use crate::state::LogState;

/// What a replica resumes from.
#[derive(Clone, Debug)]
pub struct RecoveredLog {
    /// The term, the vote and whether the disk is known to be current.
    pub vote: VoteRecord,
    pub(crate) state: LogState,
    pub(crate) commit: LogPoint,
    /// The entries after `commit`.
    pub(crate) entries: Vec<Entry>,
}

impl RecoveredLog {
    /// Returns the end of the log, committed or not.
    pub fn get_end(&self) -> LogPoint {
        self.entries.last().map_or(self.commit, |entry| entry.end)
    }

    /// Returns a committed index at which the state has the epoch of the last record. A leader
    /// accepts records only after the first entry of its term, which names the epoch, has committed.
    pub(crate) fn infer_commit_index(&self) -> u64 {
        let last_with_records = self.entries.iter().rfind(|entry| entry.end.position > entry.start);
        let term = last_with_records.map(|entry| entry.end.term);
        let first_of_term = self.entries.iter().find(|entry| Some(entry.end.term) == term);
        first_of_term
            .filter(|entry| entry.end.term > self.commit.term)
            .map_or(self.commit.index, |entry| entry.end.index)
    }
}

impl LogStorage {
    /// Reads the log on `disk` without changing anything.
    pub fn open(
        disk: Arc<dyn LogDisk>,
        start_position: Position,
        segment_bytes: usize,
    ) -> Result<(Arc<Self>, RecoveredLog), StorageError> {
        let origin = LogPoint { position: start_position, ..LogPoint::default() };
        let (catalog, state) = read_catalog(&*disk, origin)?;
        let newest_header = catalog.get_newest_header();
        let storage = Self { disk, segment_bytes, catalog: Mutex::new(catalog) };
        let mut recovered = RecoveredLog {
            vote: VoteRecord::read_file_header(&*storage.disk, LogFile::Vote)?.unwrap_or_default(),
            state: state.unwrap_or_else(|| LogState::new(start_position)),
            commit: newest_header.map_or(origin, |header| header.commit),
            entries: Vec::new(),
        };
        loop {
            match storage.read_entries(ReadStart::AfterIndex(recovered.get_end().index), u64::MAX) {
                Ok(entries) if !entries.is_empty() => recovered.entries.extend(entries),
                Err(ReadError::Io(error)) => return Err(error.into()),
                _ => break,
            }
        }
        let mark = HighWaterMark::decode_record(&storage.disk.read_mark()?)?;
        recovered.vote.trust = classify_disk(&recovered, newest_header, mark);
        Ok((Arc::new(storage), recovered))
    }

    /// Makes `recovered` durable and returns the writer that continues it. `seed` must be random.
    pub fn start_writer(
        self: &Arc<Self>,
        recovered: &RecoveredLog,
        seed: u64,
    ) -> Result<SegmentWriter, StorageError> {
        let catalog = self.lock_catalog();
        let segment_salt = catalog.get_newest_header().map_or(0, |header| header.salt);
        let mut unsynced_files = catalog.spare_files.clone();
        unsynced_files.extend(catalog.segments.back().map(|segment| segment.file));
        drop(catalog);
        // The previous process may have ended between a write and its sync.
        unsynced_files.into_iter().try_for_each(|file| self.disk.sync_file(file))?;
        self.recycle_retired_files()?;
        self.disk.allocate_file(LogFile::Vote, FILE_HEADER_BYTES)?;
        let (vote, last_index) = (recovered.vote, recovered.get_end().index);
        let mark = HighWaterMark { vote, segment_salt, last_index };
        let mut writer = SegmentWriter::new(self.clone(), mark, seed);
        writer.perform_writes(&[StorageWrite::Vote(vote)])?;
        Ok(writer)
    }
}

/// Finds the newest segment with an intact snapshot, and the chain of segments that leads to it.
fn read_catalog(
    disk: &dyn LogDisk,
    origin: LogPoint,
) -> Result<(Catalog, Option<LogState>), StorageError> {
    let mut catalog = Catalog { origin, ..Catalog::default() };
    let mut segments = Vec::new();
    for number in disk.list_segment_files()? {
        let file = LogFile::Segment(number);
        catalog.next_file_number = catalog.next_file_number.max(number.saturating_add(1));
        match SegmentRecord::read_file_header(disk, file)? {
            Some(record) => segments.push(Segment::new(file, record)),
            None => catalog.spare_files.push(file),
        }
    }
    segments.sort_by_key(|segment| (segment.header.sequence, segment.file));
    let mut state = None;
    while let Some(segment) = segments.pop() {
        let is_in_chain = match catalog.segments.front() {
            Some(next) => !next.header.is_base && next.header.previous_salt == segment.header.salt,
            None => {
                state = read_snapshot(disk, &segment)?;
                state.is_some()
            }
        };
        if !is_in_chain {
            catalog.retired_files.push_front(segment.file);
            continue;
        }
        // A header that is neither valid nor erased is damaged, so its segment is not trimmed.
        if let Some((file, header)) = segment.predecessor
            && catalog.spare_files.contains(&file)
            && disk.read_bytes(file, 0, FILE_HEADER_BYTES)?.iter().any(|byte| *byte != 0)
        {
            catalog.spare_files.retain(|spare_file| *spare_file != file);
            segments.push(Segment::new(file, SegmentRecord { header, predecessor: None }));
        }
        catalog.segments.push_front(segment);
    }
    Ok((catalog, state))
}

fn read_snapshot(disk: &dyn LogDisk, segment: &Segment) -> Result<Option<LogState>, StorageError> {
    let header = &segment.header;
    let bytes = disk.read_bytes(segment.file, FILE_HEADER_BYTES, header.snapshot_bytes as usize)?;
    let is_intact = compute_checksum(&bytes) == header.snapshot_checksum;
    Ok(is_intact.then(|| postcard::from_bytes(&bytes).ok()).flatten())
}

fn classify_disk(
    recovered: &RecoveredLog,
    newest_header: Option<SegmentHeader>,
    mark: Option<HighWaterMark>,
) -> DiskTrust {
    if PlantedBug::TrustStaleDisk.is_active() {
        return DiskTrust::Proven;
    }
    let (vote, last_index) = (recovered.vote, recovered.get_end().index);
    if newest_header.is_some_and(|header| last_index < header.previous.index) {
        // An entry of a segment that was completely synced is damaged.
        return DiskTrust::Stale;
    }
    let Some(mark) = mark else {
        return if vote.trust == DiskTrust::Stale { DiskTrust::Stale } else { DiskTrust::Unproven };
    };
    let has_vote = vote.term > mark.vote.term
        || vote.term == mark.vote.term
            && mark.vote.voted_for.is_none_or(|candidate| vote.voted_for == Some(candidate));
    // The process may have ended after it started a segment, and before it updated the mark.
    let has_entries = newest_header.map_or(mark.segment_salt == 0, |header| {
        header.previous_salt == mark.segment_salt
            || header.salt == mark.segment_salt && last_index >= mark.last_index
    });
    if has_vote && has_entries { mark.vote.trust } else { DiskTrust::Stale }
}
