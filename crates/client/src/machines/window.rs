//! A writer's unacknowledged batches and their sequence numbers, without I/O.
//!
//! After an error nothing is sent until every append in flight is answered. Then the window is sent
//! again from its oldest batch. So a connection never has two appends with one sequence number in
//! flight, and the sequence number serves as the request id.
//!
//! A conflict is no such error. It uses up its sequence number as a saved batch does.
//!
//! A sequence number goes to a different batch only if every append that carried it was refused, or
//! must be. Otherwise a delayed copy of the old batch could be saved in place of the new one.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use surgepage_format::Position;
use surgepage_protocol::condition::Condition;
use surgepage_protocol::message::{
    Append, Appended, MAX_APPENDS_IN_FLIGHT, MAX_EXEMPT_BATCH_BYTES, MAX_EXEMPT_PREFIX_BYTES,
};
use surgepage_protocol::planted_bug::PlantedBug;
use surgepage_protocol::{DecodeError, ServiceError, WriterId};
use surgepage_transport::TransportError;

use crate::ClientError;

const MAX_PUSHBACK_DELAY: Duration = Duration::from_secs(1);

/// A batch that waits to be saved.
pub struct Submission<Sink> {
    /// Its records.
    pub batch: Bytes,
    /// It is saved only if the log ends here.
    pub expected_start: Option<Position>,
    /// It is saved only if this holds.
    pub condition: Option<Arc<Condition>>,
    /// The highest [`Outcome::refusal_count`] that its submitter had seen.
    pub observed_refusal_count: u64,
    /// Takes its outcome.
    pub sink: Sink,
}

/// What became of a [`Submission`].
pub struct Outcome {
    /// Its positions, or why it failed.
    pub result: Result<Appended, ClientError>,
    /// How many batches of the writer have been refused for good, including this one.
    pub refusal_count: u64,
}

/// Takes the one outcome of a [`Submission`].
pub trait OutcomeSink {
    /// Passes `outcome` on, without waiting.
    fn send_outcome(self, outcome: Outcome);
}

struct Entry<Sink> {
    submission: Submission<Sink>,
    /// The reply to the entry's last transmission.
    reply: Option<Result<Appended, ServiceError>>,
}

/// Returns whether `reply` shows that the log has used its sequence number.
fn is_decided(reply: &Result<Appended, ServiceError>) -> bool {
    matches!(reply, Ok(_) | Err(ServiceError::Conflict(_)))
}

/// The batches of one writer session that have no outcome yet.
pub struct Window<Sink> {
    writer: WriterId,
    entries: VecDeque<Entry<Sink>>,
    /// The sequence number of the first entry.
    first_sequence: u64,
    /// How many leading entries were sent on this connection since the last rewind.
    sent_count: usize,
    unanswered_count: usize,
    /// The limit on `sent_count`. An error lowers it to 1 and each saved batch raises it by 1, so
    /// a writer under pushback does not resend its whole window each time.
    send_limit: usize,
    /// `first_sequence` at the last rewind.
    rewind_sequence: u64,
    /// Whether pushback caused the last rewind, and no batch was saved since the one before.
    is_pushed_back: bool,
    has_error_reply: bool,
    /// How long the leader asked the writer to wait before it resends.
    resend_delay: Duration,
    /// An append with a sequence number up to this one may have been sent without a final reply.
    last_ambiguous_sequence: u64,
    refusal_count: u64,
    last_refusal: Option<ServiceError>,
    /// Set when the session can save no further batch.
    terminal_error: Option<ServiceError>,
}

impl<Sink: OutcomeSink> Window<Sink> {
    /// Creates the window of the new session `writer`.
    pub fn new(writer: WriterId) -> Self {
        Self {
            writer,
            entries: VecDeque::new(),
            first_sequence: 1,
            sent_count: 0,
            unanswered_count: 0,
            send_limit: MAX_APPENDS_IN_FLIGHT,
            rewind_sequence: 1,
            is_pushed_back: false,
            has_error_reply: false,
            resend_delay: Duration::ZERO,
            last_ambiguous_sequence: 0,
            refusal_count: 0,
            last_refusal: None,
            terminal_error: None,
        }
    }

    /// Returns whether every batch has its outcome.
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    /// Returns whether an append on this connection awaits its reply.
    pub fn has_unanswered_appends(&self) -> bool {
        self.unanswered_count > 0
    }

    /// Returns whether an error reply has stopped sending and every other reply has arrived.
    pub fn needs_rewind(&self) -> bool {
        self.has_error_reply && self.unanswered_count == 0
    }

    /// Queues `submission`, or fails it if it would overtake a refused batch.
    pub fn push_submission(&mut self, submission: Submission<Sink>) {
        match (&self.terminal_error, &self.last_refusal) {
            (Some(error), _) => self.report_outcome(submission, Err(error.clone().into())),
            (_, Some(cause)) if submission.observed_refusal_count < self.refusal_count => {
                self.report_outcome(submission, Err(ClientError::Aborted { cause: cause.clone() }));
            }
            _ => self.entries.push_back(Entry { submission, reply: None }),
        }
    }

    /// Returns the next append to send, if one may be sent now.
    pub fn take_next_append(&mut self) -> Option<Append> {
        if self.has_error_reply
            || (self.sent_count >= self.send_limit && !self.may_have_unsent_exempt_batch())
        {
            return None;
        }
        let submission = &self.entries.get(self.sent_count)?.submission;
        let append = Append {
            writer: self.writer,
            sequence: self.first_sequence + self.sent_count as u64,
            expected_start: submission.expected_start,
            condition: submission.condition.clone(),
            batch: submission.batch.clone(),
        };
        self.sent_count += 1;
        self.unanswered_count += 1;
        Some(append)
    }

    /// Returns whether an unsent batch would end the pushback if it had a truncation. Only the
    /// leader knows the record format, so it must see every such batch.
    fn may_have_unsent_exempt_batch(&self) -> bool {
        let mut prefix_bytes = 0;
        self.is_pushed_back
            && self.entries.iter().take(MAX_APPENDS_IN_FLIGHT).enumerate().any(|(index, entry)| {
                let byte_count = entry.submission.batch.len() as u64;
                let may_be_exempt =
                    byte_count <= MAX_EXEMPT_BATCH_BYTES && prefix_bytes <= MAX_EXEMPT_PREFIX_BYTES;
                prefix_bytes += byte_count;
                may_be_exempt && index >= self.sent_count
            })
    }

    /// Records a reply, and reports the decided batches at the start of the window. After an error,
    /// the connection cannot serve the writer.
    pub fn handle_reply(
        &mut self,
        sequence: u64,
        reply: Result<Appended, ServiceError>,
    ) -> Result<(), TransportError> {
        match reply {
            Err(error @ (ServiceError::NotLeader { .. } | ServiceError::Unavailable { .. })) => {
                return Err(error.into());
            }
            Err(ServiceError::Pushback { retry_after_micros, .. })
                if self.resend_delay.is_zero() =>
            {
                self.resend_delay =
                    Duration::from_micros(retry_after_micros).min(MAX_PUSHBACK_DELAY);
            }
            _ => {}
        }
        let index = sequence.wrapping_sub(self.first_sequence) as usize;
        if index >= self.sent_count || self.entries[index].reply.is_some() {
            return Err(DecodeError(format!(
                "request {sequence} is not in flight, but got {reply:?}"
            ))
            .into());
        }
        self.unanswered_count -= 1;
        self.has_error_reply |= !is_decided(&reply);
        if is_decided(&reply) {
            // A rewind forgets this reply if an earlier append gets an error.
            self.last_ambiguous_sequence = self.last_ambiguous_sequence.max(sequence);
        }
        self.entries[index].reply = Some(reply);
        while let Some(Entry { submission, reply: Some(reply) }) =
            self.entries.pop_front_if(|entry| entry.reply.as_ref().is_some_and(is_decided))
        {
            self.report_outcome(submission, reply.map_err(ClientError::from));
            self.first_sequence += 1;
            self.sent_count -= 1;
            self.send_limit = MAX_APPENDS_IN_FLIGHT.min(self.send_limit + 1);
        }
        Ok(())
    }

    /// Prepares to resend every batch on a new connection.
    pub fn handle_connection_loss(&mut self) {
        let last_sent_sequence = self.first_sequence + self.sent_count as u64 - 1;
        if !PlantedBug::ForgetLostReplies.is_active() {
            self.last_ambiguous_sequence = self.last_ambiguous_sequence.max(last_sent_sequence);
        }
        self.rewind();
    }

    /// Fails every batch if the oldest was refused for good, and otherwise prepares to resend them.
    /// Returns how long to wait before that.
    pub fn rewind(&mut self) -> Duration {
        if let Some(Entry { reply: Some(Err(error)), .. }) = self.entries.front()
            && !error.is_retryable()
        {
            self.fail_entries(error.clone());
        }
        let previous_sequence = std::mem::replace(&mut self.rewind_sequence, self.first_sequence);
        self.is_pushed_back = previous_sequence == self.first_sequence
            && matches!(
                self.entries.front(),
                Some(Entry { reply: Some(Err(ServiceError::Pushback { .. })), .. })
            );
        self.entries.iter_mut().for_each(|entry| entry.reply = None);
        (self.sent_count, self.unanswered_count, self.send_limit) = (0, 0, 1);
        self.has_error_reply = false;
        std::mem::take(&mut self.resend_delay)
    }

    fn fail_entries(&mut self, cause: ServiceError) {
        self.refusal_count += 1;
        let is_ambiguous = self.first_sequence <= self.last_ambiguous_sequence;
        // Whether the refusal proves that no append with this sequence number is ever saved.
        let is_conclusive = match cause {
            ServiceError::Invalid { .. } => true,
            // Other writers may yet move the log to the start that a delayed append expects.
            ServiceError::PositionMismatch { expected_start, log_end } => {
                expected_start < log_end || !is_ambiguous
            }
            _ => false,
        };
        // A delayed copy of an invalid conditional append may still use its sequence number: the
        // cluster version may have risen, and a conflict precedes the batch's validation.
        let may_be_decided = matches!(cause, ServiceError::Invalid { .. })
            && self.entries.front().is_some_and(|entry| entry.submission.condition.is_some());
        for (sequence, entry) in (self.first_sequence..).zip(std::mem::take(&mut self.entries)) {
            let cause = cause.clone();
            let error = match is_conclusive {
                _ if may_be_decided && sequence <= self.last_ambiguous_sequence => {
                    ClientError::OutcomeUnknown { cause }
                }
                true if sequence > self.first_sequence => ClientError::Aborted { cause },
                false if sequence <= self.last_ambiguous_sequence => {
                    ClientError::OutcomeUnknown { cause }
                }
                _ => cause.into(),
            };
            self.report_outcome(entry.submission, Err(error));
        }
        // The log has passed the start that a delayed copy of the only ambiguous append expects.
        let is_sequence_reusable = self.first_sequence == self.last_ambiguous_sequence
            && matches!(cause, ServiceError::PositionMismatch { .. });
        if !is_conclusive {
            self.terminal_error = Some(cause.clone());
        } else if is_ambiguous && !is_sequence_reusable {
            let reason =
                format!("a batch was refused during a failover ({cause}); open a new writer");
            self.terminal_error = Some(ServiceError::Fenced { reason });
        }
        self.last_refusal = Some(cause);
    }

    fn report_outcome(&self, submission: Submission<Sink>, result: Result<Appended, ClientError>) {
        submission.sink.send_outcome(Outcome { result, refusal_count: self.refusal_count });
    }
}

#[cfg(test)]
mod tests;
