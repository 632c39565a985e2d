//! The leader's view of one follower.

use std::collections::VecDeque;
use std::time::Duration;

use surgepage_protocol::ReplicaId;
use surgepage_protocol::control::log::DiskTrust;

use super::DiskProof;
use crate::entry::{Entry, LogPoint};
use crate::local_log::LocalLog;
use crate::storage::ReadStart;

/// The size at which a replication message is full.
const MESSAGE_BYTES: usize = 512 << 10;

/// A request to read entries from the segments for a follower that is far behind.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct EntryRead {
    pub(super) peer: ReplicaId,
    /// The first entry to read.
    pub start: ReadStart,
    /// The last entry that may be read.
    pub last_index: u64,
}

pub(super) struct Peer {
    pub id: ReplicaId,
    /// The process that sent the last reply. The other fields describe that process only.
    pub incarnation: Option<u64>,
    pub trust: DiskTrust,
    /// See [`super::Consensus::apply_attestation`].
    pub counted_trust: DiskTrust,
    /// The proof of its disk.
    pub stated_proof: DiskProof,
    /// The end of its committed log, if the leader's log lacks that entry.
    pub conflicting_commit: Option<LogPoint>,
    /// Whether its log has records after the leader's end.
    pub has_longer_log: bool,
    /// The end of its log, if [`super::Consensus::has_lost_tail`].
    pub lost_tail_end: Option<LogPoint>,
    /// The first index that was created after `incarnation` became known.
    pub proof_index: u64,
    pub has_space: bool,
    pub last_reply_time: Duration,
    /// The time of the last reply that was not sent during a large message.
    pub last_progress_time: Duration,
    pub next_heartbeat_time: Duration,
    /// The follower's disk equals the leader's log up to here.
    pub durable_index: u64,
    pub notification: Notification,
    pub stream: EntryStream,
}

impl Peer {
    pub fn new(id: ReplicaId, log_end: LogPoint, now: Duration) -> Self {
        Self {
            id,
            incarnation: None,
            trust: DiskTrust::Stale,
            counted_trust: DiskTrust::Stale,
            stated_proof: DiskProof::default(),
            conflicting_commit: None,
            has_longer_log: false,
            lost_tail_end: None,
            proof_index: 0,
            has_space: true,
            last_reply_time: now,
            last_progress_time: now,
            next_heartbeat_time: now,
            durable_index: 0,
            notification: Notification::default(),
            stream: EntryStream { sent: log_end, ..EntryStream::default() },
        }
    }

    /// Returns whether the follower holds `index`, and may count towards its quorum.
    pub fn counts_for_index(&self, index: u64) -> bool {
        self.durable_index >= index
            && (self.trust == DiskTrust::Proven || index >= self.proof_index)
    }

    /// Returns the value of [`super::message::Replicate::proof`].
    pub fn get_proof(&self) -> Option<(u64, u64)> {
        let incarnation = self.incarnation.filter(|_| self.trust != DiskTrust::Proven)?;
        Some((incarnation, self.proof_index))
    }
}

/// What the last message told a follower about commits.
#[derive(Default)]
pub(super) struct Notification {
    pub commit_index: u64,
    pub conditional_commit_index: u64,
}

impl Notification {
    /// Returns whether the current indexes would let a follower whose disk holds `durable_index`
    /// commit more than it can already.
    pub fn lacks_commit(
        &self,
        commit_index: u64,
        conditional_commit_index: u64,
        durable_index: u64,
    ) -> bool {
        let known_index = self.commit_index.max(self.conditional_commit_index.min(durable_index));
        commit_index > known_index
            || conditional_commit_index > self.conditional_commit_index.max(known_index)
    }
}

/// The pipeline of entries to one follower.
#[derive(Default)]
pub(super) struct EntryStream {
    pub id: u64,
    pub sent: LogPoint,
    /// Whether the next message carries a snapshot, because the log before `sent` is trimmed.
    pub needs_snapshot: bool,
    /// The last index and the size of each unacknowledged message.
    in_flight: VecDeque<(u64, usize)>,
    in_flight_bytes: usize,
    pub pending_read: Option<EntryRead>,
    pub next_read_time: Duration,
    /// The entries after `sent`, as read from the segments.
    pub read_entries: Vec<Entry>,
}

impl EntryStream {
    /// Continues from `point`, and abandons everything in flight.
    pub fn restart_at(&mut self, point: LogPoint) {
        *self = Self { id: self.id + 1, sent: point, ..Self::default() };
    }

    /// Returns whether the oldest unacknowledged message is far above the usual size.
    pub fn awaits_large_message(&self) -> bool {
        self.in_flight.front().is_some_and(|(_, byte_count)| *byte_count > 4 * MESSAGE_BYTES)
    }

    pub fn release_window(&mut self, durable_index: u64) {
        while let Some((_, byte_count)) =
            self.in_flight.pop_front_if(|(index, _)| *index <= durable_index)
        {
            self.in_flight_bytes -= byte_count;
        }
    }

    /// Takes the entries of the next message, or returns `None` if they must be read from disk.
    pub fn take_entries(&mut self, log: &LocalLog, window_bytes: usize) -> Option<Vec<Entry>> {
        if self.in_flight_bytes >= window_bytes || self.sent.index >= log.get_end().index {
            return Some(Vec::new());
        }
        let entries = if self.read_entries.is_empty() {
            let start = ReadStart::AfterIndex(self.sent.index);
            log.read_cached(start, u64::MAX, MESSAGE_BYTES.min(window_bytes))?
        } else {
            std::mem::take(&mut self.read_entries)
        };
        if let Some(last_entry) = entries.last() {
            let byte_count = entries.iter().map(Entry::get_byte_count).sum();
            self.sent = last_entry.end;
            self.in_flight.push_back((self.sent.index, byte_count));
            self.in_flight_bytes += byte_count;
        }
        Some(entries)
    }
}
