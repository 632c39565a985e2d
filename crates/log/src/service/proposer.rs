//! The leader's end of the log: the entry that it is filling, and the replies that await a commit.
//!
//! Requests are checked against the state after every proposed command. That state may be lost, or
//! a newer leader may have changed it, so no reply that depends on it leaves before it commits.

use std::collections::VecDeque;
use std::time::Duration;

use surgepage_format::Position;

use super::commit_latency::CommitLatency;
use super::full_log::get_min_seal_interval;
use super::group_commit::GroupCommit;
use crate::annotations::Annotation;
use crate::consensus::Consensus;
use crate::entry::{Batch, ControlCommand, EntryBuilder};
use crate::state::LogState;
use crate::{Reply, RequestToken};

/// An entry of this size is sealed at once.
const FULL_ENTRY_BYTES: usize = 1 << 20;

/// After this long without an entry, an empty one states that the last records are committed.
const IDLE_COMMIT_DELAY: Duration = Duration::from_millis(100);

pub(super) struct Proposer {
    /// The state after every proposed command.
    pub state: LogState,
    builder: EntryBuilder,
    last_seal_time: Duration,
    /// The saved position that the last [`Annotation::Commit`] implies.
    stated_position: Position,
    pub group_commit: GroupCommit,
    pub commit_latency: CommitLatency,
    /// Each reply with the index that must commit first, in index order.
    waiting_replies: VecDeque<(u64, RequestToken, Reply)>,
}

impl Proposer {
    /// Creates the proposer of a new leader, with the empty entry that commits earlier terms.
    pub fn new(consensus: &Consensus) -> Self {
        let mut builder = EntryBuilder::new(consensus.get_vote().term, consensus.log.get_end());
        builder.open_entry(0);
        let state = consensus.log.compute_end_state();
        Self {
            state,
            builder,
            last_seal_time: Duration::ZERO,
            stated_position: Position(0),
            group_commit: GroupCommit::default(),
            commit_latency: CommitLatency::default(),
            waiting_replies: VecDeque::new(),
        }
    }

    pub fn get_log_end(&self) -> Position {
        self.builder.end.position
    }

    /// Returns the size of the entry that is not sealed yet.
    pub fn get_open_bytes(&self) -> usize {
        self.builder.get_byte_count()
    }

    /// Iterates over the batches of the entry that is not sealed yet.
    pub fn iterate_open_batches(&self) -> impl Iterator<Item = Batch<'_>> {
        self.builder.iterate_batches()
    }

    pub fn get_waiting_count(&self) -> usize {
        self.waiting_replies.len()
    }

    /// Returns when the open entry is due, unless it waits for a commit.
    pub fn get_seal_time(&self, consensus: &Consensus) -> Option<Duration> {
        // The entries of earlier terms commit only behind this term's first.
        let (end, commit) = (consensus.log.get_end(), consensus.log.get_commit());
        let in_flight_count =
            if end.term == self.builder.end.term { end.index - commit.index } else { 0 };
        self.group_commit
            .get_seal_time(in_flight_count)
            .filter(|_| self.builder.get_byte_count() > 0)
            .map(|time| time.max(self.last_seal_time + get_min_seal_interval(consensus)))
    }

    pub fn propose_batch(&mut self, batch: &Batch<'_>) {
        let checksum = self.builder.push_batch(batch);
        self.state.apply_batch(batch, checksum);
    }

    pub fn propose_control(&mut self, command: ControlCommand) {
        self.builder.push_control(&command);
        self.state.apply_control(command);
    }

    /// Returns the index of an entry that is sealed after this call. Its commit proves that no
    /// newer leader had committed anything before the call.
    pub fn open_entry(&mut self) -> u64 {
        self.builder.open_entry(0);
        self.builder.end.index
    }

    /// Sends `reply` once an entry that is sealed after this call has committed.
    pub fn reply_after_commit(&mut self, token: RequestToken, reply: Reply) {
        let index = self.open_entry();
        self.waiting_replies.push_back((index, token, reply));
    }

    pub fn seal_full_entry(&mut self, consensus: &mut Consensus) {
        if self.builder.get_byte_count() >= FULL_ENTRY_BYTES {
            self.seal_entry(consensus);
        }
    }

    /// Group commit: seals the open entry if the log is idle, or if the entry has waited enough.
    pub fn seal_due_entry(&mut self, consensus: &mut Consensus, is_fenced: bool) {
        let is_due = self.get_seal_time(consensus).is_some_and(|time| time <= consensus.get_time());
        // An entry that is sealed after the successor was notified would cost it the election.
        let is_final = (is_fenced || consensus.get_leader() != Some(consensus.id))
            && self.builder.get_byte_count() > 0;
        if is_due || is_final || consensus.needs_proof_entry() {
            self.seal_entry(consensus);
        }
    }

    /// Opens an entry if the log is idle, and no replica's disk shows that its last records are saved.
    pub fn record_idle_commit(&mut self, consensus: &Consensus) {
        if consensus.log.get_commit().position > self.stated_position
            && consensus.get_time() >= self.last_seal_time + IDLE_COMMIT_DELAY
        {
            self.open_entry();
        }
    }

    fn seal_entry(&mut self, consensus: &mut Consensus) {
        let commit = consensus.log.get_commit();
        if self.get_log_end() > self.stated_position {
            self.stated_position = commit.position;
            self.propose_control(ControlCommand::Annotate(Annotation::Commit(commit.index)));
        }
        for (id, proof) in consensus.list_unrecorded_proofs() {
            self.propose_control(ControlCommand::Annotate(Annotation::DiskProof(id, proof)));
        }
        self.last_seal_time = consensus.get_time();
        self.group_commit.record_seal(consensus.get_time());
        let (index, byte_count) = (self.builder.end.index, self.builder.get_byte_count() as u64);
        self.commit_latency.record_seal(consensus.get_time(), index, byte_count);
        consensus.log.append_entry(self.builder.seal_entry());
    }

    /// Removes the replies whose entries are at or before `commit_index`.
    pub fn take_replies(
        &mut self,
        commit_index: u64,
    ) -> impl Iterator<Item = (RequestToken, Reply)> {
        let count = self.waiting_replies.partition_point(|(index, ..)| *index <= commit_index);
        self.waiting_replies.drain(..count).map(|(_, token, reply)| (token, reply))
    }
}
