//! Opens and closes writer sessions, and tracks whether their holders are alive.
//!
//! Only an exclusive session blocks other clients. It ends for silence only when a shared writer
//! asks to open, so a pause costs its holder nothing while no other client needs the log.

use std::collections::BTreeMap;
use std::time::Duration;

use surgepage_protocol::control::holders::{Holder, WithHolder, WriterEntry};
use surgepage_protocol::control::log::OpenWriter;
use surgepage_protocol::control::problem::{Impact, Problem};
use surgepage_protocol::{ServiceError, Term, WriterId};

use super::election::Election;
use super::proposer::Proposer;
use crate::LogState;
use crate::annotations::{Annotation, WriterSilence};
use crate::consensus::Consensus;
use crate::entry::ControlCommand;

/// A holder without an append or a renewal for this long is presumed dead.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(3);

const SAMPLE_INTERVAL: Duration = Duration::from_millis(500);

/// A shorter idle time is replicated only if it spans the whole term, so a holder that renews causes
/// hardly any log entries.
const MIN_REPLICATED_IDLE_TIME: Duration = Duration::from_secs(2);

/// How long shared sessions wait to open after one of them has outdated the condition of an
/// exclusive request. They would otherwise outdate each repetition of it.
const SHARED_OPEN_DELAY: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct SessionTracker {
    term: Term,
    /// Advances by one [`SAMPLE_INTERVAL`] at most, so a pause of the leader is nobody's silence.
    clock: Duration,
    next_sample_time: Duration,
    /// The exclusive session of an earlier term, until it shows any activity.
    unseen_writer: Option<WriterId>,
    /// Each session's last sequence number, and the `clock` at its latest activity.
    activity: BTreeMap<WriterId, (u64, Duration)>,
    /// No shared session opens before `clock` has reached this.
    shared_open_time: Duration,
}

impl SessionTracker {
    /// Creates the tracker of a new leader. It continues the idle time that the last term has replicated.
    pub fn new(consensus: &Consensus, proposer: &mut Proposer) -> Self {
        let (term, previous_term) = (consensus.get_vote().term, consensus.log.get_end().term);
        let mut tracker = Self { term, ..Self::default() };
        let silence = proposer.state.get_annotations().silence;
        let exclusive_writer = proposer.state.find_open_exclusive_writer();
        let mut sequences = proposer.state.iterate_sequences();
        let session = sequences.find(|(writer, _)| Some(*writer) == exclusive_writer);
        drop(sequences);
        if let Some((writer, sequence)) = session {
            if (silence.term, silence.writer) == (previous_term, writer) {
                tracker.clock = silence.idle_time;
            }
            tracker.unseen_writer = Some(writer);
            tracker.next_sample_time = consensus.get_time() + SAMPLE_INTERVAL;
            tracker.activity.insert(writer, (sequence, Duration::ZERO));
            tracker.replicate_silence(proposer);
        }
        tracker
    }

    pub fn handle_tick(&mut self, now: Duration, proposer: &mut Proposer) {
        if now < self.next_sample_time {
            return;
        }
        let state = &proposer.state;
        (self.clock, self.next_sample_time) = (self.clock + SAMPLE_INTERVAL, now + SAMPLE_INTERVAL);
        let samples = state.iterate_sequences().map(|(writer, sequence)| {
            let unchanged_sample = self.activity.get(&writer).filter(|sample| sample.0 == sequence);
            (writer, unchanged_sample.copied().unwrap_or((sequence, self.clock)))
        });
        self.activity = samples.collect();
        self.unseen_writer
            .take_if(|writer| self.activity.get(writer).is_none_or(|sample| !sample.1.is_zero()));
        self.replicate_silence(proposer);
    }

    /// Proposes the idle time of an exclusive session that can expire. Returns whether it changed.
    fn replicate_silence(&self, proposer: &mut Proposer) -> bool {
        let state = &proposer.state;
        let Some(writer) = state.find_open_exclusive_writer() else { return false };
        let Some(timeout) = find_idle_timeout(state, writer) else { return false };
        let idle_time = self.get_idle_time(writer).min(timeout);
        let is_unseen = self.unseen_writer == Some(writer) && !idle_time.is_zero();
        let silence = match is_unseen || idle_time >= MIN_REPLICATED_IDLE_TIME {
            true => WriterSilence { term: self.term, writer, idle_time },
            false => WriterSilence::default(),
        };
        let has_changed = silence != state.get_annotations().silence;
        if has_changed {
            proposer.propose_control(ControlCommand::Annotate(Annotation::Silence(silence)));
        }
        has_changed
    }

    /// Takes a sign of life that may not advance the session's sequence number. Returns whether it
    /// has proposed a reset of the replicated idle time.
    pub fn record_activity(&mut self, writer: WriterId, proposer: &mut Proposer) -> bool {
        self.unseen_writer.take_if(|unseen_writer| *unseen_writer == writer);
        self.activity.entry(writer).and_modify(|(_, time)| *time = self.clock);
        proposer.state.get_annotations().silence.writer == writer
            && self.replicate_silence(proposer)
    }

    pub fn open_writer(
        &mut self,
        WithHolder { request: OpenWriter { is_exclusive }, mut holder }: WithHolder<OpenWriter>,
        election: &Election,
        proposer: &mut Proposer,
    ) -> Result<WriterId, ServiceError> {
        holder.validate()?;
        if let Some(key) = holder.request_key {
            if proposer.state.get_annotations().ended_keys.contains(&key) {
                let reason = format!("the session of request_key {key} was cancelled or closed");
                return Err(ServiceError::Fenced { reason });
            }
            if let Some(writer) = find_writer_by_key(&proposer.state, key) {
                return Ok(writer);
            }
        }
        if let Some(condition) = holder.fence_condition {
            election.check_condition(condition, proposer.get_log_end())?;
            let last_writer = proposer.state.last_writer;
            if let Some(expected) = condition.last_writer.filter(|id| *id != last_writer) {
                self.shared_open_time = self.clock + SHARED_OPEN_DELAY;
                let reason = format!("session {last_writer} has opened since {expected}");
                return Err(ServiceError::Fenced { reason });
            }
        }
        holder.fence_condition.take_if(|condition| condition.nominee.is_none());
        if is_exclusive {
            self.shared_open_time = Duration::ZERO;
        } else if self.clock < self.shared_open_time {
            return Err(ServiceError::unavailable("an exclusive session is about to open"));
        } else {
            self.close_expired_exclusive_writer(proposer)?;
        }
        let state = &proposer.state;
        let writer = WriterId((state.last_writer.0 + 1).max(state.compute_first_id(self.term)));
        proposer.propose_control(ControlCommand::OpenWriter { writer, is_exclusive });
        if holder != Holder::default() {
            proposer.propose_control(ControlCommand::Annotate(Annotation::Writer(writer, holder)));
        }
        Ok(writer)
    }

    pub fn close_writer(&mut self, writer: WriterId, proposer: &mut Proposer) {
        proposer.propose_control(ControlCommand::CloseWriter(writer));
    }

    pub fn revoke_writer(
        &mut self,
        writer: WriterId,
        proposer: &mut Proposer,
    ) -> Result<(), ServiceError> {
        if proposer.state.iterate_sequences().all(|(id, _)| id != writer) {
            return Err(ServiceError::invalid(format!("writer {writer} is not open")));
        }
        self.close_writer(writer, proposer);
        Ok(())
    }

    pub fn cancel_open_writer(&mut self, request_key: u64, proposer: &mut Proposer) {
        match find_writer_by_key(&proposer.state, request_key) {
            Some(writer) => self.close_writer(writer, proposer),
            None => proposer
                .propose_control(ControlCommand::Annotate(Annotation::EndedKey(request_key))),
        }
    }

    pub fn list_writers(&self, state: &LogState) -> Vec<WriterEntry> {
        state.list_writers(|writer| self.get_idle_time(writer))
    }

    /// Returns the problem of an exclusive session whose holder is silent.
    pub fn find_problem(&self, state: &LogState) -> Option<Problem> {
        let writer = state.find_open_exclusive_writer()?;
        let idle_time = Some(self.get_idle_time(writer)).filter(|time| *time >= SILENCE_TIMEOUT)?;
        // Only an expired session lets another writer open without fencing it.
        let is_blocking =
            find_idle_timeout(state, writer).is_none_or(|timeout| idle_time < timeout);
        let cause = format!(
            "exclusive writer {writer} has been silent for {} s; restart or replace its process, \
             such as a PostgreSQL primary or stream, or run `writers close {writer}` to leave it \
             stopped",
            idle_time.as_secs()
        );
        let impact = if is_blocking { Impact::WritesStopped } else { Impact::Degraded };
        Some(Problem::new("exclusive_writer_silent", impact, cause))
    }

    /// Fails while an exclusive session excludes shared ones.
    fn close_expired_exclusive_writer(
        &mut self,
        proposer: &mut Proposer,
    ) -> Result<(), ServiceError> {
        let Some(writer) = proposer.state.find_open_exclusive_writer() else { return Ok(()) };
        let idle_time = self.get_idle_time(writer);
        match find_idle_timeout(&proposer.state, writer) {
            Some(timeout) if idle_time >= timeout => {
                self.close_writer(writer, proposer);
                Ok(())
            }
            Some(timeout) if idle_time >= SILENCE_TIMEOUT => {
                Err(ServiceError::unavailable(format!(
                    "exclusive session {writer} is silent, and expires in {:?}",
                    timeout - idle_time
                )))
            }
            _ => {
                Err(ServiceError::Fenced { reason: format!("exclusive session {writer} is open") })
            }
        }
    }

    fn get_idle_time(&self, writer: WriterId) -> Duration {
        self.activity.get(&writer).map_or(Duration::ZERO, |(_, time)| self.clock - *time)
    }
}

fn find_writer_by_key(state: &LogState, request_key: u64) -> Option<WriterId> {
    let mut holders = state.get_annotations().writers.iter();
    holders.find(|(_, holder)| holder.request_key == Some(request_key)).map(|(writer, _)| *writer)
}

impl LogState {
    /// Returns whether an exclusive session is open, whether or not its holder is alive.
    pub fn has_exclusive_writer(&self) -> bool {
        self.find_open_exclusive_writer().is_some()
    }
}

/// Returns whether an election has opened the session `writer`.
pub(super) fn is_elected_writer(state: &LogState, writer: WriterId) -> bool {
    let holder = state.get_annotations().writers.get(&writer);
    holder.is_some_and(|holder| holder.fence_condition.is_some())
}

/// Returns whether `writer` is an exclusive session that never expires.
pub(super) fn is_persistent_writer(state: &LogState, writer: WriterId) -> bool {
    state.find_open_exclusive_writer() == Some(writer) && find_idle_timeout(state, writer).is_none()
}

fn find_idle_timeout(state: &LogState, writer: WriterId) -> Option<Duration> {
    state.get_annotations().writers.get(&writer)?.idle_timeout_micros.map(Duration::from_micros)
}
