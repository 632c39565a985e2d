//! A replica's log in memory: the newest entries, the committed state and the writes in flight.
//!
//! Every entry that is not both committed and durable is in memory. Older ones stay there up to
//! [`Limits::cache_bytes`], and are read from the segments after that.

use std::collections::VecDeque;

use surgepage_format::{Position, combine_checksums, compute_checksum};
use surgepage_protocol::ReplicaId;
use surgepage_protocol::lineage::Lineage;

use crate::entry::{Entry, LogPoint};
use crate::fanout::LogProgress;
use crate::state::LogState;
use crate::storage::{
    RECORD_BYTES, ReadStart, RecoveredLog, SegmentStart, StorageWrite, VoteRecord,
};
use crate::{DiskProof, Limits};

/// What a [`StorageWrite`] in flight makes durable.
struct PendingWrite {
    last_index: u64,
    byte_count: usize,
    vote: Option<VoteRecord>,
}

/// The part of a replica's log that is in memory.
pub struct LocalLog {
    limits: Limits,
    /// The boundary before `entries`.
    cache_start: LogPoint,
    entries: VecDeque<Entry>,
    cached_bytes: usize,
    commit: LogPoint,
    /// The state at `commit`. After a snapshot is installed, it is ahead until `commit` arrives.
    state: LogState,
    /// The proofs that the entries after `commit` record, each with its entry's index.
    uncommitted_proofs: Vec<(u64, ReplicaId, DiskProof)>,
    durable_index: u64,
    /// The space left in the current segment, or `None` if the next entry needs a new segment.
    segment_free_bytes: Option<usize>,
    /// The size of the entries since the last one with records.
    control_bytes: usize,
    /// What the current segment started with, without its entries.
    segment_start: Option<SegmentStart>,
    unsubmitted_writes: Vec<StorageWrite>,
    pending_writes: VecDeque<PendingWrite>,
    unsynced_bytes: usize,
    unsynced_vote_count: usize,
    durable_vote: VoteRecord,
}

impl LocalLog {
    pub(crate) fn new(limits: Limits, recovered: RecoveredLog) -> Self {
        let control_entries =
            recovered.entries.iter().rev().take_while(|entry| entry.start == entry.end.position);
        Self {
            limits,
            control_bytes: control_entries.map(Entry::get_byte_count).sum(),
            cache_start: recovered.commit,
            cached_bytes: recovered.entries.iter().map(Entry::get_byte_count).sum(),
            commit: recovered.commit,
            durable_index: recovered.get_end().index,
            uncommitted_proofs: recovered.entries.iter().flat_map(Entry::iterate_proofs).collect(),
            entries: recovered.entries.into(),
            state: recovered.state,
            // Appending behind a torn write could make the rest of that write valid again.
            segment_free_bytes: None,
            segment_start: recovered.segment_start,
            unsubmitted_writes: Vec::new(),
            pending_writes: VecDeque::new(),
            unsynced_bytes: 0,
            unsynced_vote_count: 0,
            durable_vote: recovered.vote,
        }
    }

    /// Returns the end of the log, committed or not.
    pub fn get_end(&self) -> LogPoint {
        self.entries.back().map_or(self.cache_start, |entry| entry.end)
    }

    /// Returns the end of the entries that this replica holds and knows to be committed.
    pub fn get_commit(&self) -> LogPoint {
        self.commit
    }

    /// Returns the committed state.
    pub fn get_state(&self) -> &LogState {
        &self.state
    }

    /// Returns what subscribers learn about the committed log.
    pub fn get_progress(&self) -> LogProgress {
        let shard_map_version = self.state.get_shard_map().get_id().version;
        LogProgress { saved: self.commit.position, horizon: self.state.horizon, shard_map_version }
    }

    /// Returns the boundary before the entries in memory.
    pub fn get_cache_start(&self) -> LogPoint {
        self.cache_start
    }

    /// Returns the earlier of the committed boundary `point` and [`Self::get_cache_start`].
    pub fn clamp_to_segments(&self, point: LogPoint) -> LogPoint {
        std::cmp::min_by_key(point, self.cache_start, |point| point.index)
    }

    /// Returns the last index that may be read from the segments.
    pub fn get_stable_index(&self) -> u64 {
        self.commit.index.min(self.durable_index)
    }

    /// Returns about `max_bytes` of committed entries from `start`, or `None` if the first of them
    /// is no longer in memory.
    pub fn read_committed(&self, start: ReadStart, max_bytes: usize) -> Option<Vec<Entry>> {
        self.read_cached(start, self.commit.index, max_bytes)
    }

    /// Returns the CRC-32C of the batches from `start` to `end`, committed or not, if they are in memory.
    pub fn compute_batch_checksum(&self, start: Position, end: Position) -> Option<u32> {
        let (mut position, mut checksum) = (start, 0);
        let entries =
            self.entries.iter().filter(|entry| entry.end.position > start && entry.start < end);
        for batch in entries.flat_map(Entry::iterate_batches) {
            if batch.start == position && batch.get_end() <= end {
                position = batch.get_end();
                checksum = combine_checksums(
                    checksum,
                    compute_checksum(batch.records),
                    batch.records.len(),
                );
            }
        }
        (position == end).then_some(checksum)
    }

    /// Like [`Self::read_committed`], for the entries up to `last_index`, committed or not.
    pub fn read_cached(
        &self,
        start: ReadStart,
        last_index: u64,
        max_bytes: usize,
    ) -> Option<Vec<Entry>> {
        if start.is_before(self.cache_start) {
            return None;
        }
        let skipped_count = self.entries.partition_point(|entry| !start.is_before(entry.end));
        let mut byte_count = 0;
        let entries = self.entries.range(skipped_count..).take_while(|entry| {
            let is_included = entry.end.index <= last_index && byte_count < max_bytes;
            byte_count += entry.get_byte_count();
            is_included
        });
        Some(entries.cloned().collect())
    }

    /// Iterates over the entries in memory that end after `position`, committed or not.
    pub(crate) fn iterate_entries_after(&self, position: Position) -> impl Iterator<Item = &Entry> {
        self.entries.range(self.entries.partition_point(|entry| entry.end.position <= position)..)
    }

    pub(crate) fn get_durable_index(&self) -> u64 {
        self.durable_index
    }

    pub(crate) fn get_unsynced_bytes(&self) -> usize {
        self.unsynced_bytes
    }

    /// Returns how much of one segment the control entries of a full log may still use, from 0 to 1.
    /// `has_space` is false if this replica's disk is one of the full ones.
    pub(crate) fn compute_control_reserve(&self, has_space: bool) -> f64 {
        let reserve_bytes = self.limits.segment_bytes.saturating_sub(self.control_bytes);
        let free_bytes = self.segment_free_bytes.filter(|_| !has_space).unwrap_or(usize::MAX);
        reserve_bytes.min(free_bytes) as f64 / self.limits.segment_bytes as f64
    }

    pub(crate) fn get_durable_vote(&self) -> VoteRecord {
        self.durable_vote
    }

    pub(crate) fn is_vote_durable(&self) -> bool {
        self.unsynced_vote_count == 0
    }

    /// Returns whether `point` is a boundary in memory.
    pub(crate) fn contains_point(&self, point: LogPoint) -> bool {
        point == self.cache_start
            || self.find_entry(point.index).is_some_and(|entry| entry.end == point)
    }

    /// Returns whether `point` is known to be no boundary of this log.
    pub(crate) fn lacks_point(&self, point: LogPoint) -> bool {
        if point.index >= self.cache_start.index {
            return !self.contains_point(point);
        }
        let origin = self.state.get_lineage().find_origin(point.position);
        origin.is_some_and(|origin| origin.term > point.term)
    }

    /// Returns the latest proof of the replica `id` in the whole log, committed or not.
    pub(crate) fn get_latest_proof(&self, id: ReplicaId) -> DiskProof {
        let committed_proof = self.state.get_annotations().disk_proofs.get(&id).copied();
        let proofs = self.uncommitted_proofs.iter().filter(|(_, replica, _)| *replica == id);
        proofs.map(|(.., proof)| *proof).chain(committed_proof).max().unwrap_or_default()
    }

    pub(crate) fn find_entry(&self, index: u64) -> Option<&Entry> {
        self.entries.get(index.checked_sub(self.cache_start.index + 1)? as usize)
    }

    /// Returns the state after every entry, committed or not.
    pub(crate) fn compute_end_state(&self) -> LogState {
        let mut state = self.state.clone();
        let committed_count = (self.commit.index - self.cache_start.index) as usize;
        self.entries.range(committed_count..).for_each(|entry| state.apply_entry(entry));
        state
    }

    pub(crate) fn append_entry(&mut self, entry: Entry) {
        let previous = self.get_end();
        assert_eq!((entry.end.index, entry.start), (previous.index + 1, previous.position));
        let byte_count = entry.get_byte_count();
        if self.segment_free_bytes.is_none()
            && let Some(start) = self.build_replacement_segment()
        {
            self.submit_segment_start(start);
        }
        if self.segment_free_bytes.is_none_or(|free_bytes| free_bytes < byte_count) {
            self.start_segment(false);
        }
        self.segment_free_bytes =
            self.segment_free_bytes.map(|free_bytes| free_bytes.saturating_sub(byte_count));
        self.cached_bytes += byte_count;
        let has_records = entry.end.position > entry.start;
        self.control_bytes = if has_records { 0 } else { self.control_bytes + byte_count };
        self.uncommitted_proofs.extend(entry.iterate_proofs());
        self.entries.push_back(entry.clone());
        self.submit_write(StorageWrite::Entry(entry), byte_count);
    }

    /// Removes the entries after `last_index`. On disk, the next segment supersedes them.
    pub(crate) fn truncate_entries(&mut self, last_index: u64) {
        assert!(last_index >= self.commit.index, "committed entries must not be truncated");
        while let Some(entry) = self.entries.pop_back_if(|entry| entry.end.index > last_index) {
            self.cached_bytes -= entry.get_byte_count();
        }
        self.uncommitted_proofs.retain(|(index, ..)| *index <= last_index);
        self.durable_index = self.durable_index.min(last_index);
        for write in &mut self.pending_writes {
            write.last_index = write.last_index.min(last_index);
        }
        self.segment_free_bytes = None;
    }

    /// Like [`Self::truncate_entries`], but writes that segment without waiting for another entry.
    pub(crate) fn discard_entries(&mut self, last_index: u64) {
        self.truncate_entries(last_index);
        match self.build_replacement_segment() {
            Some(start) => self.submit_segment_start(start),
            None => self.start_segment(false),
        }
    }

    /// Returns whether a write is in flight.
    pub(crate) fn has_pending_writes(&self) -> bool {
        !self.pending_writes.is_empty()
    }

    /// Returns the state after `last_index`, if the current segment's snapshot and the entries in memory
    /// give it, and no write is in flight.
    pub(crate) fn compute_earlier_state(&self, last_index: u64) -> Option<LogState> {
        let start = self.segment_start.as_ref().filter(|_| self.pending_writes.is_empty())?;
        let mut state: LogState = postcard::from_bytes(&start.snapshot).ok()?;
        if state.index.max(start.previous.index) > last_index {
            return None;
        }
        let start = ReadStart::AfterIndex(start.commit.index);
        self.read_cached(start, last_index, usize::MAX)?
            .iter()
            .for_each(|entry| state.apply_entry(entry));
        Some(state)
    }

    /// Removes the entries after `end`, although they are committed. `state` is that at `end`.
    pub(crate) fn rewind_commit(&mut self, end: LogPoint, state: LogState) {
        if end.index < self.commit.index {
            (self.commit, self.state) = (end, state);
        }
        self.discard_entries(end.index);
    }

    /// Returns the end of the last term that has written a record or begun the epoch, if it is in memory.
    pub(crate) fn find_last_writing_term_end(&self, lineage: &Lineage) -> Option<LogPoint> {
        let origin = lineage.find_origin(self.get_end().position);
        let term = lineage.get_epoch_start()?.term.max(origin.unwrap_or_default().term);
        let mut ends = self.entries.iter().rev().map(|entry| entry.end).chain([self.cache_start]);
        ends.find(|end| end.term <= term)
    }

    /// Replaces the log with an empty one that ends at the committed boundary `start`.
    pub(crate) fn install_snapshot(&mut self, start: LogPoint, state: LogState) {
        self.truncate_entries(self.commit.index);
        self.entries.clear();
        self.cached_bytes = 0;
        (self.cache_start, self.commit) = (start, start);
        // A forced recovery lowers the index of a state that was ahead of the surviving log.
        let get_version = |state: &LogState| {
            (state.get_lineage().get_newest_origin().map(|origin| origin.term), state.index)
        };
        if get_version(&state) > get_version(&self.state) {
            self.state = state;
        }
        self.start_segment(true);
    }

    /// Returns whether entries precede the current segment, or did before a trim.
    pub(crate) fn has_earlier_segments(&self) -> bool {
        self.segment_start.as_ref().is_some_and(|start| start.previous.index > 0)
    }

    fn start_segment(&mut self, is_base: bool) {
        let snapshot = crate::encode_postcard(&self.state).into();
        let (previous, commit, retained_entries) = (self.get_end(), self.commit, None);
        self.submit_segment_start(SegmentStart {
            previous,
            commit,
            is_base,
            snapshot,
            retained_entries,
        });
    }

    /// Returns a copy of the current segment without its torn or truncated tail.
    fn build_replacement_segment(&self) -> Option<SegmentStart> {
        let start = self.segment_start.clone()?;
        let previous = std::cmp::min_by_key(self.get_end(), start.previous, |point| point.index);
        let entries =
            self.read_cached(ReadStart::AfterIndex(previous.index), u64::MAX, usize::MAX)?;
        Some(SegmentStart { previous, retained_entries: Some(entries), ..start })
    }

    fn submit_segment_start(&mut self, start: SegmentStart) {
        let snapshot = start.snapshot.clone();
        self.segment_start = Some(SegmentStart { snapshot, retained_entries: None, ..start });
        self.segment_free_bytes =
            Some(self.limits.segment_bytes.saturating_sub(start.get_byte_count() + RECORD_BYTES));
        self.submit_write(StorageWrite::StartSegment(start), 0);
    }

    pub(crate) fn save_vote(&mut self, vote: VoteRecord) {
        self.unsynced_vote_count += 1;
        self.submit_write(StorageWrite::Vote(vote), 0);
    }

    fn submit_write(&mut self, write: StorageWrite, byte_count: usize) {
        let vote = if let StorageWrite::Vote(vote) = write { Some(vote) } else { None };
        let last_index = self.get_end().index;
        self.unsynced_bytes += byte_count;
        self.pending_writes.push_back(PendingWrite { last_index, byte_count, vote });
        self.unsubmitted_writes.push(write);
    }

    pub(crate) fn take_writes(&mut self, writes: &mut Vec<StorageWrite>) {
        writes.append(&mut self.unsubmitted_writes);
    }

    pub(crate) fn complete_writes(&mut self, write_count: usize) {
        for write in self.pending_writes.drain(..write_count) {
            self.durable_index = write.last_index;
            self.unsynced_bytes -= write.byte_count;
            self.unsynced_vote_count -= usize::from(write.vote.is_some());
            self.durable_vote = write.vote.unwrap_or(self.durable_vote);
        }
        self.evict_entries();
    }

    pub(crate) fn advance_commit(&mut self, index: u64) {
        while self.commit.index < index {
            let entry = &self.entries[(self.commit.index - self.cache_start.index) as usize];
            self.state.apply_entry(entry);
            self.commit = entry.end;
        }
        self.uncommitted_proofs.retain(|(proof_index, ..)| *proof_index > index);
        self.evict_entries();
    }

    fn evict_entries(&mut self) {
        let stable_index = self.get_stable_index();
        while self.cached_bytes > self.limits.cache_bytes
            && let Some(entry) = self.entries.pop_front_if(|entry| entry.end.index <= stable_index)
        {
            self.cached_bytes -= entry.get_byte_count();
            self.cache_start = entry.end;
        }
    }
}
