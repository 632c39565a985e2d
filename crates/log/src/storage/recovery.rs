//! Opening a data directory after a start, and determining whether it is current.
//!
//! Recovery reads every segment header, the newest snapshot and the entries after it. A torn tail
//! and a damaged tail look the same here: the high-water mark or a sync record tells them apart.

use std::sync::{Arc, Mutex};

use surgepage_config::ClusterConfig;
use surgepage_format::compute_checksum;
use surgepage_protocol::Epoch;
use surgepage_protocol::control::log::DiskTrust;
use surgepage_protocol::lineage::{ANY_EPOCH, Lineage};
use surgepage_protocol::planted_bug::PlantedBug;

use super::catalog::{Catalog, Segment};
use super::format::{
    FILE_HEADER_BYTES, HighWaterMark, MetadataRecord, SegmentHeader, SegmentRecord, VoteFile,
};
use super::{
    LogDamage, LogDisk, LogFile, LogStorage, ReadError, ReadStart, SegmentStart, SegmentWriter,
    StorageError, StorageWrite, VoteRecord,
};
use crate::entry::{Entry, LogPoint};
use crate::state::LogState;

/// What a replica resumes from.
#[derive(Clone, Debug)]
pub struct RecoveredLog {
    /// The term, the vote and whether the disk is known to be current.
    pub vote: VoteRecord,
    /// What is known to be lost. [`LogStorage::start_writer`] makes a missing start look like a
    /// trim, so call [`LogStorage::discard_log`] first, unless an operator accepts the loss.
    pub damage: Option<LogDamage>,
    pub(crate) segment_start: Option<SegmentStart>,
    pub(crate) state: LogState,
    pub(crate) commit: LogPoint,
    /// The entries after `commit`.
    pub(crate) entries: Vec<Entry>,
}

impl RecoveredLog {
    fn new(origin: LogPoint) -> Self {
        Self {
            vote: VoteRecord::default(),
            damage: None,
            segment_start: None,
            state: LogState::new(origin.position),
            commit: origin,
            entries: Vec::new(),
        }
    }

    /// Returns the epoch of the whole log, uncommitted entries included.
    pub fn compute_epoch(&self) -> Epoch {
        self.compute_lineage().get_epoch()
    }

    fn compute_lineage(&self) -> Lineage {
        let mut state = self.state.clone();
        self.entries.iter().for_each(|entry| state.apply_entry(entry));
        state.get_lineage().clone()
    }

    /// Returns the end of the log, committed or not.
    pub fn get_end(&self) -> LogPoint {
        self.entries.last().map_or(self.commit, |entry| entry.end)
    }

    /// Returns the last index that the entries show to be committed. The state there has the epoch of
    /// the last record, since a leader accepts records only after its first entry has committed.
    pub(crate) fn infer_commit_index(&self) -> u64 {
        let last_with_records = self.entries.iter().rfind(|entry| entry.end.position > entry.start);
        let term = last_with_records.map(|entry| entry.end.term);
        let first_of_term = self.entries.iter().find(|entry| Some(entry.end.term) == term);
        let stated_index = self.entries.iter().rev().find_map(Entry::find_commit_index);
        first_of_term
            .filter(|entry| entry.end.term > self.commit.term)
            .map_or(self.commit.index, |entry| entry.end.index)
            .max(stated_index.unwrap_or(0))
    }
}

impl LogStorage {
    /// Reads the log on `disk` without changing anything.
    pub fn open(
        disk: Arc<dyn LogDisk>,
        config: &ClusterConfig,
        segment_bytes: usize,
    ) -> Result<(Arc<Self>, RecoveredLog), StorageError> {
        let origin = LogPoint { position: config.start_position, ..LogPoint::default() };
        let (cluster_id, mut recovered) = (config.cluster_id.as_u128(), RecoveredLog::new(origin));
        let vote_file = VoteFile::read_file_header(&*disk, LogFile::Vote)?;
        if vote_file.and_then(|file| file.cluster_id).is_some_and(|id| id != cluster_id) {
            return Err(StorageError::OtherCluster(LogFile::Vote));
        }
        recovered.vote = vote_file.unwrap_or_default().vote;
        let catalog = read_catalog(&*disk, cluster_id, &mut recovered)?.into();
        let storage =
            Self { disk, segment_bytes, cluster_id, catalog, predecessor_lock: Mutex::new(()) };
        loop {
            match storage.read_entries(ReadStart::AfterIndex(recovered.get_end().index), u64::MAX) {
                Ok(entries) if !entries.is_empty() => recovered.entries.extend(entries),
                Err(ReadError::Io(error)) => return Err(error.into()),
                _ => break,
            }
        }
        storage.restore_batch_checksums(&mut recovered);
        let mark = HighWaterMark::decode_record(&storage.disk.read_mark()?)?;
        let mark = storage.select_mark(&recovered, vote_file, mark)?;
        let first_epoch = recovered.compute_lineage().get_first_epoch();
        recovered.vote.has_lost_records = mark.is_some_and(|mark| mark.has_lost_records);
        recovered.vote.first_epoch =
            mark.filter(|mark| mark.first_epoch == first_epoch).map_or(ANY_EPOCH, |_| first_epoch);
        let end_damage = storage.find_missing_end(&recovered, vote_file, mark)?;
        recovered.vote.trust = match (mark, recovered.vote.trust) {
            _ if PlantedBug::TrustStaleDisk.is_active() => DiskTrust::Proven,
            _ if end_damage.is_some() => DiskTrust::Stale,
            (_, DiskTrust::Stale) => DiskTrust::Stale,
            (Some(mark), _) => mark.vote.trust,
            (None, _) => DiskTrust::Unproven,
        };
        recovered.vote.proof = mark.map(|mark| mark.proof).unwrap_or_default();
        // Without the vote file, only the log shows which terms have been used.
        let snapshot_origin = recovered.state.get_lineage().get_newest_origin().unwrap_or_default();
        let log_term = recovered.get_end().term.max(snapshot_origin.term);
        if log_term > recovered.vote.term {
            (recovered.vote.term, recovered.vote.voted_for) = (log_term, None);
        }
        // A start on an empty directory writes a vote file, and leaves the mark of the previous disk.
        let is_unused = |file: VoteFile| {
            file.vote.trust == DiskTrust::Stale
                && file.cluster_id.is_some()
                && file.newest_segment.is_none()
        };
        let is_empty = vote_file.is_none_or(is_unused) && recovered.segment_start.is_none();
        let earlier_damage = vote_file.and_then(|file| file.damage);
        recovered.damage =
            storage.find_missing_start()?.or(earlier_damage).or(end_damage.filter(|_| !is_empty));
        Ok((Arc::new(storage), recovered))
    }

    /// Returns `mark`, unless another disk has left it on this host, and it says nothing about this one.
    /// The disk is then unproven, as after a reboot.
    fn select_mark(
        &self,
        recovered: &RecoveredLog,
        vote_file: Option<VoteFile>,
        mark: Option<HighWaterMark>,
    ) -> Result<Option<HighWaterMark>, StorageError> {
        let (Some(own), end) = (mark, recovered.get_end()) else { return Ok(None) };
        let first_epoch = recovered.compute_lineage().get_first_epoch();
        // A log may have begun on the empty mount point.
        let is_of_other_log =
            first_epoch != ANY_EPOCH && ![ANY_EPOCH, first_epoch].contains(&own.first_epoch);
        // The mark follows each vote before any entry of its term is written.
        let has_run_elsewhere = end.term > own.vote.term;
        let is_at_or_after_mark = end.term == own.vote.term && end.index >= own.last_index;
        // Older disks have stopped the log, and the operator has put back the current ones.
        let is_replaced = (is_at_or_after_mark || own.has_lost_records)
            && self.find_missing_end(recovered, vote_file, mark)?.is_some();
        Ok(mark.filter(|_| !(is_of_other_log || has_run_elsewhere || is_replaced)))
    }

    /// Compares `recovered` with what the newest segment, the vote file and the mark say of its end.
    fn find_missing_end(
        &self,
        recovered: &RecoveredLog,
        vote_file: Option<VoteFile>,
        mark: Option<HighWaterMark>,
    ) -> Result<Option<LogDamage>, StorageError> {
        let (vote, end) = (recovered.vote, recovered.get_end());
        let catalog = self.lock_catalog();
        let newest = catalog.segments.back().map(|segment| segment.record);
        let last_file =
            (catalog.find_cursor(ReadStart::AfterIndex(end.index)).map(|cursor| cursor.file))
                .or(catalog.segments.back().map(|segment| segment.file))
                .unwrap_or(LogFile::Segment(0));
        drop(catalog);
        let build_damage = |file| Some(LogDamage::MissingEnd { file, intact_end: end.position });
        if let Some((file, version)) = vote_file.and_then(|file| file.newest_segment)
            && newest.is_none_or(|record| record.get_version() < version)
        {
            return Ok(build_damage(file));
        }
        let has_entries = match (newest, mark) {
            // An entry of a segment that was completely synced is damaged.
            (Some(record), _) if end.index < record.header.previous.index => false,
            // The process may have ended after it started a segment, and before it updated the mark.
            (Some(SegmentRecord { header, replaced_salt, .. }), Some(mark)) => {
                replaced_salt.unwrap_or(header.previous_salt) == mark.segment_salt
                    || header.salt == mark.segment_salt && end.index >= mark.last_index
            }
            (Some(_), None) => {
                !self.is_file_short(last_file)? && end.index >= self.find_synced_index()?
            }
            (None, Some(mark)) => mark.segment_salt == 0,
            // Only an entry proves a disk, and the first release did not name the newest segment.
            (None, None) => {
                vote.trust != DiskTrust::Proven
                    || vote_file.is_some_and(|file| file.cluster_id.is_some())
            }
        };
        if !has_entries {
            return Ok(build_damage(last_file));
        }
        let has_vote = vote_file.is_some()
            && mark.is_none_or(|HighWaterMark { vote: marked, .. }| {
                vote.term > marked.term
                    || vote.term == marked.term
                        && marked
                            .voted_for
                            .is_none_or(|candidate| vote.voted_for == Some(candidate))
            });
        Ok((!has_vote).then_some(LogDamage::MissingVote))
    }

    /// Returns whether the vote file is intact.
    pub fn has_vote_file(&self) -> Result<bool, StorageError> {
        Ok(VoteFile::read_file_header(&*self.disk, LogFile::Vote)?.is_some())
    }

    /// Erases the log, which leaves the replica like one whose disk is lost.
    pub fn discard_log(&self, recovered: &mut RecoveredLog) -> Result<(), StorageError> {
        self.erase_segments()?;
        let vote = VoteRecord { trust: DiskTrust::Stale, ..recovered.vote };
        let origin = self.lock_catalog().origin;
        let damage = recovered.damage.map(|damage| match damage {
            LogDamage::MissingStart { file, .. } => {
                LogDamage::MissingEnd { file, intact_end: origin.position }
            }
            damage => damage,
        });
        *recovered = RecoveredLog { vote, damage, ..RecoveredLog::new(origin) };
        Ok(())
    }

    /// Makes `recovered` durable and returns the writer that continues it. `seed` must be random.
    pub fn start_writer(
        self: &Arc<Self>,
        recovered: &RecoveredLog,
        seed: u64,
    ) -> Result<SegmentWriter, StorageError> {
        let catalog = self.lock_catalog();
        let segment_salt = catalog.get_newest_header().map_or(0, |header| header.salt);
        let first_sequence = catalog.segments.front().map(|first| first.record.header.sequence);
        let newest_file = catalog.segments.back().map(|segment| segment.file);
        let spare_files = catalog.spare_files.clone();
        drop(catalog);
        for file in spare_files.into_iter().chain(newest_file) {
            // The previous process may have ended between a write and its sync.
            self.disk.sync_file(file)?;
            if Some(file) != newest_file && !self.extend_short_file(file)? {
                self.disk.remove_file(file)?;
                self.lock_catalog().spare_files.retain(|spare_file| *spare_file != file);
            }
        }
        first_sequence.map_or(Ok(()), |sequence| self.save_log_start(sequence))?;
        self.recycle_retired_files()?;
        // A full XFS file system refuses to allocate even a range that is allocated.
        if self.disk.get_file_length(LogFile::Vote)? < FILE_HEADER_BYTES {
            self.disk.allocate_file(LogFile::Vote, FILE_HEADER_BYTES)?;
        }
        let (vote, last_index) = (recovered.vote, recovered.get_end().index);
        let mark = HighWaterMark {
            vote,
            segment_salt,
            last_index,
            proof: vote.proof,
            first_epoch: vote.first_epoch,
            has_lost_records: vote.has_lost_records,
        };
        let damage =
            recovered.damage.filter(|damage| !matches!(damage, LogDamage::MissingStart { .. }));
        let mut writer = SegmentWriter::new(self.clone(), mark, damage, seed);
        writer.perform_writes(&[StorageWrite::Vote(vote)])?;
        // Until the vote file says that the disk is stale, a short file is the only evidence.
        newest_file.map(|file| self.extend_short_file(file)).transpose()?;
        Ok(writer)
    }
}

/// Finds the newest segment with an intact snapshot, which it loads into the empty log `recovered`,
/// and the chain of segments that leads to it.
fn read_catalog(
    disk: &dyn LogDisk,
    cluster_id: u128,
    recovered: &mut RecoveredLog,
) -> Result<Catalog, StorageError> {
    let mut catalog = Catalog { origin: recovered.commit, ..Catalog::default() };
    let mut segments = Vec::new();
    for number in disk.list_segment_files()? {
        let file = LogFile::Segment(number);
        catalog.next_file_number = catalog.next_file_number.max(number.saturating_add(1));
        match SegmentRecord::read_file_header(disk, file)? {
            Some(record) if record.cluster_id.is_some_and(|id| id != cluster_id) => {
                return Err(StorageError::OtherCluster(file));
            }
            Some(record) => segments.push(Segment::new(file, record)),
            None => catalog.spare_files.push(file),
        }
    }
    segments.sort_by_key(|segment| (segment.record.get_version(), segment.file));
    while let Some(segment) = segments.pop() {
        let is_in_chain = match catalog.segments.front().map(|next| next.record) {
            Some(SegmentRecord { header, predecessor, is_reconstructed, .. }) => {
                !header.is_base
                    && (predecessor.is_some() || is_reconstructed)
                    && header.previous_salt == segment.record.header.salt
            }
            None => load_snapshot(disk, &segment, recovered)?,
        };
        if !is_in_chain {
            catalog.retired_files.push_front(segment.file);
            continue;
        }
        // A header that is neither valid nor erased is damaged, so its segment is not trimmed.
        if let Some((file, header)) = segment.record.predecessor
            && catalog.spare_files.contains(&file)
            && disk.read_bytes(file, 0, FILE_HEADER_BYTES)?.iter().any(|byte| *byte != 0)
        {
            catalog.spare_files.retain(|spare_file| *spare_file != file);
            let record = SegmentRecord::new(header, cluster_id);
            segments.push(Segment::new(file, SegmentRecord { is_reconstructed: true, ..record }));
        }
        catalog.segments.push_front(segment);
    }
    Ok(catalog)
}

/// Returns whether the snapshot of `segment` is intact.
fn load_snapshot(
    disk: &dyn LogDisk,
    segment: &Segment,
    recovered: &mut RecoveredLog,
) -> Result<bool, StorageError> {
    let header @ SegmentHeader { previous, commit, is_base, .. } = segment.record.header;
    let snapshot =
        disk.read_bytes(segment.file, FILE_HEADER_BYTES, header.snapshot_bytes as usize)?;
    if compute_checksum(&snapshot) != header.snapshot_checksum {
        return Ok(false);
    }
    let state =
        postcard::from_bytes(&snapshot).map_err(|_| StorageError::UnknownSnapshot(segment.file))?;
    (recovered.state, recovered.commit) = (state, commit);
    recovered.segment_start =
        Some(SegmentStart { previous, commit, is_base, snapshot, retained_entries: None });
    Ok(true)
}
