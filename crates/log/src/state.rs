//! The replicated state: writer sessions, leases, the horizon and the shard map.
//!
//! It is a deterministic function of the entries. The leader checks every command before it enters
//! the log, so applying one cannot fail. A snapshot of the state starts each segment, which keeps
//! the deduplication table across trimming.

mod snapshot;

use std::cmp::Ordering;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use surgepage_format::{Position, compute_checksum};
use surgepage_protocol::control::failover::Fence;
use surgepage_protocol::control::holders::{WriterEntry, WriterMode};
use surgepage_protocol::control::log::BatchId;
use surgepage_protocol::control::metadata::MetadataRecord;
use surgepage_protocol::control::overrides::{ActiveOverrides, TimedOverride};
use surgepage_protocol::lineage::{Lineage, find_history_id, get_term_sequence};
use surgepage_protocol::message::{Append, Appended, MAX_APPENDS_IN_FLIGHT};
use surgepage_protocol::planted_bug::PlantedBug;
use surgepage_protocol::shard::ShardMap;
use surgepage_protocol::{LeaseId, ProtocolVersion, ServiceError, Term, WriterId};

use crate::annotations::{Annotation, Annotations, BatchChecksums, JsonState};
use crate::entry::{Batch, Command, ControlCommand, Entry, Lease};
use crate::shard_map::EncodedShardMap;

/// How many sessions the table holds. Opening another expires the least recently used one.
pub const MAX_SESSIONS: usize = 4096;

/// Each term that opens a session adds one such range.
const MAX_SKIPPED_ID_RANGES: usize = 64;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Session {
    last_sequence: u64,
    /// The results of the sequence numbers up to `last_sequence`, to answer retries.
    recent_results: VecDeque<Appended>,
    /// The value of [`LogState::session_use_count`] at the session's last use.
    last_use: u64,
}

/// The state after a prefix of the log.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct LogState {
    /// The index of the prefix's last entry. A snapshot has it before the other fields.
    #[serde(skip)]
    pub(crate) index: u64,
    /// No reader or lease needs an older position. It never passes a lease.
    pub horizon: Position,
    json: JsonState,
    sessions: BTreeMap<WriterId, Session>,
    session_use_count: u64,
    pub(crate) last_writer: WriterId,
    /// The newest exclusive session, open or not. Every session with a smaller id is fenced.
    exclusive_writer: WriterId,
    pub(crate) leases: BTreeMap<LeaseId, Lease>,
    pub(crate) last_lease: LeaseId,
    pub(crate) overrides: Vec<TimedOverride>,
    lineage: Lineage,
}

impl LogState {
    /// Creates the state of the empty log. Its shard map has version 0 and no shards.
    pub fn new(start_position: Position) -> Self {
        Self {
            index: 0,
            horizon: start_position,
            json: JsonState {
                shard_map: ShardMap::default().into(),
                annotations: Annotations::default(),
            },
            sessions: BTreeMap::new(),
            session_use_count: 0,
            last_writer: WriterId(0),
            exclusive_writer: WriterId(0),
            leases: BTreeMap::new(),
            last_lease: LeaseId(0),
            overrides: Vec::new(),
            lineage: Lineage::default(),
        }
    }

    /// Returns the live controls in force.
    pub fn get_overrides(&self) -> ActiveOverrides {
        self.overrides.iter().map(|entry| entry.setting).collect()
    }

    /// Returns the epochs and the leaders of the log.
    pub fn get_lineage(&self) -> &Lineage {
        &self.lineage
    }

    /// Returns the version that every log replica and page server has.
    pub fn get_cluster_version(&self) -> ProtocolVersion {
        self.get_annotations().cluster_version
    }

    /// Returns the exclusive writer's metadata.
    pub fn get_metadata(&self) -> Option<&MetadataRecord> {
        self.get_annotations().metadata.as_ref()
    }

    /// Returns the shard map.
    pub fn get_shard_map(&self) -> &EncodedShardMap {
        &self.json.shard_map
    }

    /// Returns whether page servers or writers may have used the log.
    pub(crate) fn has_served(&self) -> bool {
        self.last_writer.0 > 0 || self.get_annotations().has_served
    }

    /// Returns whether any name has a read cap.
    pub fn has_read_caps(&self) -> bool {
        self.get_annotations()
            .client_limits
            .values()
            .any(|limit| limit.read_pages_per_second.is_some())
    }

    pub(crate) fn get_annotations(&self) -> &Annotations {
        &self.json.annotations
    }

    /// Returns the lowest writer or lease id that the current epoch's leader of `term` assigns.
    ///
    /// No id of a lost log may be assigned again. A start from empty disks draws another base. A
    /// forced recovery skips many terms, and draws an offset within that gap, since an earlier
    /// recovery may have started from the same disk. The history id gives an offset within the term's
    /// range. Ids stay below 2^53.
    pub(crate) fn compute_first_id(&self, term: Term) -> u64 {
        let history_offset = u64::from(find_history_id(term).unwrap_or(0) >> 12);
        let term_offset = (get_term_sequence(term) << 20) + history_offset;
        self.lineage.get_first_epoch().0 / 2 + term_offset + self.lineage.get_epoch().0 % (1 << 39)
    }

    /// Returns the last of the small ids that version 1 gave leases, or 0.
    pub(crate) fn get_last_version_1_lease(&self) -> u64 {
        let is_small = self.last_lease.0 < self.compute_first_id(Term(0)).min(u32::MAX.into());
        if is_small { self.last_lease.0 } else { self.get_annotations().last_version_1_lease }
    }

    /// Returns whether the session `writer` is open and not fenced.
    pub(crate) fn may_append(&self, writer: WriterId) -> bool {
        writer >= self.exclusive_writer && self.sessions.contains_key(&writer)
    }

    pub(crate) fn find_open_exclusive_writer(&self) -> Option<WriterId> {
        self.sessions.contains_key(&self.exclusive_writer).then_some(self.exclusive_writer)
    }

    pub(crate) fn get_last_fence(&self) -> Fence {
        let is_open = self.find_open_exclusive_writer().is_some();
        Fence { writer: self.exclusive_writer, is_open, last_writer: self.last_writer }
    }

    /// Iterates over the open sessions, each with its last sequence number.
    pub(crate) fn iterate_sequences(&self) -> impl Iterator<Item = (WriterId, u64)> {
        self.sessions.iter().map(|(writer, session)| (*writer, session.last_sequence))
    }

    pub(crate) fn list_writers(
        &self,
        get_idle_time: impl Fn(WriterId) -> Duration,
    ) -> Vec<WriterEntry> {
        let create_entry = |(&id, session): (&WriterId, &Session)| WriterEntry {
            id,
            mode: match id.cmp(&self.exclusive_writer) {
                Ordering::Less => WriterMode::Fenced,
                Ordering::Equal => WriterMode::Exclusive,
                Ordering::Greater => WriterMode::Shared,
            },
            append_count: session.last_sequence,
            last_position: session.recent_results.back().map(|appended| appended.end),
            idle_seconds: get_idle_time(id).as_secs_f64(),
            holder: self
                .get_annotations()
                .writers
                .get(&id)
                .map(|holder| holder.description.clone()),
        };
        self.sessions.iter().map(create_entry).collect()
    }

    /// Returns the original result of a duplicate, or `None` if `sequence` is the next one.
    pub(crate) fn check_sequence(
        &self,
        writer: WriterId,
        sequence: u64,
    ) -> Result<Option<Appended>, ServiceError> {
        let session = self.sessions.get(&writer).ok_or_else(|| ServiceError::Fenced {
            reason: format!("session {writer} is closed or has expired"),
        })?;
        if let Some(age) = session.last_sequence.checked_sub(sequence) {
            if PlantedBug::SkipDeduplication.is_active() {
                return Ok(None);
            }
            let result = session.recent_results.iter().rev().nth(age as usize);
            return result.copied().map(Some).ok_or_else(|| match sequence {
                0 => ServiceError::invalid("sequence numbers start at 1"),
                _ => ServiceError::SequenceTooOld { expected_sequence: session.last_sequence + 1 },
            });
        }
        if writer < self.exclusive_writer {
            let reason = format!("exclusive session {} replaced {writer}", self.exclusive_writer);
            return Err(ServiceError::Fenced { reason });
        }
        let expected_sequence = session.last_sequence + 1;
        if sequence != expected_sequence && !PlantedBug::AcceptSequenceGap.is_active() {
            return Err(ServiceError::OutOfSequence { expected_sequence });
        }
        Ok(None)
    }

    /// Returns whether `append` is conditional, and an earlier copy has entered the log without records.
    pub(crate) fn was_refused(&self, append: &Append) -> bool {
        append.condition.is_some()
            && (self.check_sequence(append.writer, append.sequence))
                .is_ok_and(|original| original.is_some_and(|range| range.start == range.end))
    }

    /// Like [`Self::check_sequence`], but a duplicate must also have the original's batch.
    pub(crate) fn check_append(&self, append: &Append) -> Result<Option<Appended>, ServiceError> {
        let &Append { writer, sequence, ref batch, .. } = append;
        let Some(original) = self.check_sequence(writer, sequence)? else { return Ok(None) };
        let checksum = self.find_batch_checksum(writer, sequence);
        // The log does not record whether an empty batch has passed its condition.
        if batch.is_empty()
            || original.end.bytes_since(original.start) != batch.len() as u64
            || checksum.is_some_and(|checksum| checksum != compute_checksum(batch))
        {
            return Err(ServiceError::invalid(format!(
                "writer {writer} has saved another batch with sequence {sequence}"
            )));
        }
        // Clients of every release report this code as an unknown outcome after a lost reply.
        checksum.map(|_| Some(original)).ok_or_else(|| ServiceError::Fenced {
            reason: format!(
                "session {writer} has ended, because release 0.1.x has saved its sequence \
                 {sequence} without a checksum, so the resent batch cannot be compared"
            ),
        })
    }

    /// Returns whether this log is known not to hold the batch `id` that ends at `end`. It knows
    /// nothing of a session that it has closed.
    pub(crate) fn lacks_batch(&self, id: BatchId, end: Position) -> bool {
        let Some(session) = self.sessions.get(&id.writer) else {
            let skipped_ids = &self.get_annotations().skipped_writer_ids;
            return id.writer > self.last_writer
                || skipped_ids.iter().any(|range| range.contains(&id.writer));
        };
        session.last_sequence.checked_sub(id.sequence).is_none_or(|age| {
            let result = session.recent_results.iter().rev().nth(age as usize);
            result.is_some_and(|appended| appended.end != end)
        })
    }

    /// Returns whether `append` resends a recent batch that has no checksum.
    pub(crate) fn is_unverifiable_resend(&self, &Append { writer, sequence, .. }: &Append) -> bool {
        matches!(self.check_sequence(writer, sequence), Ok(Some(_)))
            && self.find_batch_checksum(writer, sequence).is_none()
    }

    fn find_batch_checksum(&self, writer: WriterId, sequence: u64) -> Option<u32> {
        self.get_annotations().batch_checksums.get(&writer)?.find_checksum(sequence)
    }

    /// Returns the sorted starts of the recent batches from `position` on, of each session that lacks
    /// the checksum of one of them.
    pub(crate) fn list_batch_starts_to_checksum(&self, position: Position) -> Vec<Position> {
        let mut starts = Vec::new();
        for (&writer, session) in &self.sessions {
            let batches =
                (1..=session.last_sequence).rev().zip(session.recent_results.iter().rev());
            let batches = batches.filter(|(_, appended)| appended.start >= position);
            let lacks_checksum =
                |(sequence, _)| self.find_batch_checksum(writer, sequence).is_none();
            if batches.clone().any(lacks_checksum) {
                starts.extend(batches.map(|(_, appended)| appended.start));
            }
        }
        starts.sort();
        starts
    }

    /// Adopts each of `checksums` that covers its session's last batch, and more than the stored one.
    pub(crate) fn add_batch_checksums(&mut self, checksums: BTreeMap<WriterId, BatchChecksums>) {
        for (writer, new) in checksums {
            let Some(&Session { last_sequence, .. }) = self.sessions.get(&writer) else { continue };
            let count_checksums = |checksums: &BatchChecksums| {
                let sequences = (1..=last_sequence).rev();
                sequences.map_while(|sequence| checksums.find_checksum(sequence)).count()
            };
            let stored = self.json.annotations.batch_checksums.entry(writer).or_default();
            if count_checksums(&new) > count_checksums(stored) {
                *stored = new;
            }
        }
    }

    /// Applies `entry`, unless the state came from a snapshot that already includes it. After a
    /// forced recovery, an entry of a newer term can reuse an index of that snapshot.
    pub(crate) fn apply_entry(&mut self, entry: &Entry) {
        let newest_origin = self.lineage.get_newest_origin();
        let is_newer_term = newest_origin.is_some_and(|origin| entry.end.term > origin.term);
        if entry.end.index <= self.index && !is_newer_term {
            return;
        }
        assert!(entry.end.index <= self.index + 1, "entries must be applied in order");
        self.index = entry.end.index;
        for (command, &checksum) in entry.iterate_commands().zip(&*entry.command_checksums) {
            match command {
                Command::Batch(batch) => self.apply_batch(&batch, checksum),
                Command::Control(bytes) => self.apply_control(
                    ControlCommand::decode_shared(bytes, &entry.content)
                        .expect("an Entry's commands are valid"),
                ),
            }
        }
    }

    /// `checksum` is that of the batch's records.
    pub(crate) fn apply_batch(&mut self, batch: &Batch<'_>, checksum: u32) {
        self.session_use_count += 1;
        let session = self.sessions.entry(batch.writer).or_default();
        session.last_sequence = batch.sequence;
        session.last_use = self.session_use_count;
        if session.recent_results.len() >= MAX_APPENDS_IN_FLIGHT {
            session.recent_results.pop_front();
        }
        session.recent_results.push_back(Appended { start: batch.start, end: batch.get_end() });
        self.json
            .annotations
            .metadata
            .take_if(|record| record.writer != batch.writer && !batch.records.is_empty());
        let checksums = self.json.annotations.batch_checksums.entry(batch.writer).or_default();
        checksums.push_checksum(batch.sequence, checksum);
    }

    pub(crate) fn apply_control(&mut self, command: ControlCommand) {
        match command {
            ControlCommand::OpenWriter { writer, is_exclusive } => {
                self.open_session(writer, is_exclusive)
            }
            ControlCommand::CloseWriter(writer) => self.close_session(writer),
            ControlCommand::SetLease(id, lease) => {
                self.json.annotations.last_version_1_lease = self.get_last_version_1_lease();
                self.last_lease = self.last_lease.max(id);
                self.leases.insert(id, lease);
            }
            ControlCommand::ReleaseLease(lease) => {
                self.leases.remove(&lease);
                self.json.annotations.leases.remove(&lease);
            }
            ControlCommand::AdvanceHorizon(position) => self.horizon = self.horizon.max(position),
            ControlCommand::SetOverrides(overrides) => self.overrides = overrides,
            ControlCommand::StartTerm(start, origin) => {
                if !self.lineage.includes_epoch(origin.epoch) {
                    // Their acknowledged appends may be lost.
                    std::mem::take(&mut self.sessions)
                        .into_keys()
                        .for_each(|writer| self.close_session(writer));
                    // The state may come from a snapshot that is ahead of the surviving log.
                    self.horizon = self.horizon.min(start);
                    self.json.annotations.applied = self.json.annotations.applied.min(start);
                    // Emptied page servers may need all of the surviving log.
                    self.json.annotations.trim_position = Position(0);
                    self.json.annotations.loss_evidence = None;
                    self.json.annotations.lost_replicas = None;
                    self.json.annotations.tail.take_if(|(end, _)| *end != start);
                }
                let Annotations { writers, leases, batch_checksums, truncation_end, .. } =
                    &mut self.json.annotations;
                // The annotation precedes its batch, which may have been lost with the old leader.
                *truncation_end = start.min(*truncation_end);
                batch_checksums.retain(|writer, _| self.sessions.contains_key(writer));
                writers.retain(|writer, _| self.sessions.contains_key(writer));
                leases.retain(|lease, _| self.leases.contains_key(lease));
                self.lineage.start_term(start, origin)
            }
            ControlCommand::SetShardMap(map) => self.json.shard_map = map,
            ControlCommand::Annotate(annotation) => {
                self.json.annotations.apply_annotation(annotation)
            }
        }
    }

    fn close_session(&mut self, writer: WriterId) {
        self.sessions.remove(&writer);
        let holder = self.json.annotations.writers.remove(&writer);
        if let Some(key) = holder.and_then(|holder| holder.request_key) {
            self.json.annotations.apply_annotation(Annotation::EndedKey(key));
        }
        self.json.annotations.batch_checksums.remove(&writer);
    }

    fn open_session(&mut self, writer: WriterId, is_exclusive: bool) {
        if self.sessions.len() >= MAX_SESSIONS
            && let Some((&oldest_writer, _)) =
                self.sessions.iter().min_by_key(|(_, session)| session.last_use)
        {
            self.close_session(oldest_writer);
        }
        self.session_use_count += 1;
        let session = Session { last_use: self.session_use_count, ..Session::default() };
        self.sessions.insert(writer, session);
        let Annotations { unproven_term, skipped_writer_ids, .. } = &mut self.json.annotations;
        let skipped_ids = WriterId(self.last_writer.0 + 1)..writer;
        if *unproven_term > Term(0) && !skipped_ids.is_empty() {
            skipped_writer_ids.truncate(MAX_SKIPPED_ID_RANGES - 1);
            skipped_writer_ids.push_front(skipped_ids);
        }
        self.last_writer = writer;
        if is_exclusive {
            self.exclusive_writer = writer;
        }
    }
}
