//! The typed errors that a node returns.

use serde::{Deserialize, Serialize};
use surgepage_format::{PageId, Position};

use crate::condition::Conflict;
use crate::control::change_version::ChangeVersion;
use crate::{LeaseId, ReplicaId};

/// Why a node is unavailable, where that changes what its caller does.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum UnavailableCause {
    /// The worker has more reads than it can serve.
    Overload,
    /// The worker's disk has failed to read the page.
    UnreadablePage,
    /// The worker lacks the shard or the position, which its archive reader can provide.
    NotLoaded,
    /// Any other cause, or one that the node does not state.
    #[default]
    #[serde(other)]
    Other,
}

/// A node's refusal of a request. It is the JSON body of an error frame, tagged by `code`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[serde(tag = "code", rename_all = "snake_case")]
#[allow(missing_docs, reason = "each variant's message describes its fields")]
pub enum ServiceError {
    /// The position did not arrive within the wait timeout. Retryable.
    #[error("position {requested} is not yet received: the server has received {received}")]
    NotYetReceived { requested: Position, received: Position },
    /// The position is no longer retained.
    #[error("position {requested} is too old: the oldest readable position is {oldest_readable}")]
    TooOld { requested: Position, oldest_readable: Position },
    /// The lease has ended, so it cannot be renewed.
    #[error("lease {lease} has ended: {reason}")]
    LeaseEnded { lease: LeaseId, reason: String },
    /// The request had no effect. Its caller repeats it with `current_version`.
    #[error("change_version is outdated: the leader is at {current_version:?}")]
    OutdatedVersion { current_version: ChangeVersion },
    /// The worker does not hold the page's shard. Retryable with a newer shard map.
    #[error("the worker does not hold the shard in shard map version {shard_map_version}")]
    WrongServer { shard_map_version: u64 },
    /// The log replica is not the leader. Retryable, at `leader` if that is known.
    #[error("the log replica is not the leader")]
    NotLeader { leader: Option<ReplicaId> },
    /// The append was refused before saving, because a resource is at its limit. Retryable.
    #[error("pushback, retry after {retry_after_micros} us: {reason}")]
    Pushback { retry_after_micros: u64, reason: String },
    /// The append was not saved, because an earlier one is missing. Retryable in order.
    #[error("the writer's next sequence number is {expected_sequence}")]
    OutOfSequence { expected_sequence: u64 },
    /// A batch with the append's sequence number is saved, but its positions are no longer known.
    #[error("the sequence number is too far behind the writer's next one, {expected_sequence}")]
    SequenceTooOld { expected_sequence: u64 },
    /// The node cannot answer now. Retryable. The outcome of an append is unknown.
    #[error("unavailable: {reason}")]
    Unavailable {
        reason: String,
        #[serde(default)]
        cause: UnavailableCause,
    },
    /// The writer session is closed, expired, or replaced by an exclusive writer.
    #[error("the writer is fenced: {reason}")]
    Fenced { reason: String },
    /// A conditional append was not saved.
    #[error("the append expected to start at {expected_start}, but the log ends at {log_end}")]
    PositionMismatch { expected_start: Position, log_end: Position },
    /// A batch was not saved, because its condition on pages has failed.
    #[error("conflict, the batch was not saved: {0}")]
    Conflict(Conflict),
    /// Stored data failed its checksum, or redo failed. Another copy may still have the page.
    #[error("corrupt: {reason}")]
    Corrupt {
        reason: String,
        /// In the reply for an interval of a page, where a copy of the page can continue.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        previous_interval_end: Option<Position>,
    },
    /// The two nodes of a connection have different fixed settings.
    #[error("a fixed setting differs: {reason}")]
    SettingsMismatch { reason: String },
    /// The request is malformed or past a limit.
    #[error("invalid request: {reason}")]
    Invalid { reason: String },
    /// The receiver has no such control method.
    #[error("the receiver has no method {method:?}")]
    UnknownMethod { method: String },
    /// The connection's credential does not allow the request.
    #[error("permission denied: {reason}")]
    PermissionDenied { reason: String },
}

impl ServiceError {
    /// Creates a [`Self::Invalid`].
    pub fn invalid(reason: impl ToString) -> Self {
        Self::Invalid { reason: reason.to_string() }
    }

    /// Creates a [`Self::UnknownMethod`] with the first 100 characters of `method`.
    pub fn unknown_method(method: &str) -> Self {
        Self::UnknownMethod { method: format!("{method:.100}") }
    }

    /// Creates a [`Self::Unavailable`].
    pub fn unavailable(reason: impl ToString) -> Self {
        Self::Unavailable { reason: reason.to_string(), cause: UnavailableCause::Other }
    }

    /// Creates the [`Self::Unavailable`] of a worker that has more reads than it can serve.
    pub fn overloaded(reason: impl std::fmt::Display) -> Self {
        let reason = format!("the worker is overloaded: {reason}");
        Self::Unavailable { reason, cause: UnavailableCause::Overload }
    }

    /// Returns whether [`Self::overloaded`] created the error.
    pub fn is_overload(&self) -> bool {
        matches!(self, Self::Unavailable { cause: UnavailableCause::Overload, .. })
    }

    /// Creates the [`Self::Unavailable`] of a worker whose disk has failed to read a page.
    pub fn unreadable_page(page_id: PageId) -> Self {
        let reason = format!("the disk failed a read of page {page_id}");
        Self::Unavailable { reason, cause: UnavailableCause::UnreadablePage }
    }

    /// Returns whether [`Self::unreadable_page`] created the error.
    pub fn is_unreadable_page(&self) -> bool {
        matches!(self, Self::Unavailable { cause: UnavailableCause::UnreadablePage, .. })
    }

    /// Creates the [`Self::Unavailable`] of a worker that lacks what the archive has.
    pub fn not_loaded(reason: impl ToString) -> Self {
        Self::Unavailable { reason: reason.to_string(), cause: UnavailableCause::NotLoaded }
    }

    /// Returns whether a worker's archive reader may answer the read that the worker has refused.
    pub fn needs_archive(&self) -> bool {
        matches!(
            self,
            Self::TooOld { .. } | Self::Unavailable { cause: UnavailableCause::NotLoaded, .. }
        )
    }

    /// Creates a [`Self::Corrupt`].
    pub fn corrupt(reason: impl ToString) -> Self {
        Self::Corrupt { reason: reason.to_string(), previous_interval_end: None }
    }

    /// Adds to the [`Self::Corrupt`] of a page's interval where a copy can continue.
    pub fn with_previous_interval_end(self, end: Option<Position>) -> Self {
        match self {
            Self::Corrupt { reason, .. } => Self::Corrupt { reason, previous_interval_end: end },
            error => error,
        }
    }

    /// Returns the position that [`Self::with_previous_interval_end`] has added.
    pub fn find_previous_interval_end(&self) -> Option<Position> {
        let Self::Corrupt { previous_interval_end, .. } = self else { return None };
        *previous_interval_end
    }

    /// Returns whether the same request can succeed later.
    pub fn is_retryable(&self) -> bool {
        matches!(
            self,
            Self::NotYetReceived { .. }
                | Self::WrongServer { .. }
                | Self::NotLeader { .. }
                | Self::Pushback { .. }
                | Self::OutOfSequence { .. }
                | Self::Unavailable { .. }
        )
    }
}

/// Bytes that are not a valid frame or message.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct DecodeError(pub String);

impl From<bytes::TryGetError> for DecodeError {
    fn from(error: bytes::TryGetError) -> Self {
        Self(format!(
            "the message is truncated: a field needs {} bytes, but {} remain",
            error.requested, error.available
        ))
    }
}

impl From<serde_json::Error> for DecodeError {
    fn from(error: serde_json::Error) -> Self {
        Self(format!("the JSON body is invalid: {error}"))
    }
}

impl From<DecodeError> for ServiceError {
    fn from(error: DecodeError) -> Self {
        Self::invalid(error)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn details_are_fields_whatever_the_reason_says() {
        let parse_error = |json: &str| serde_json::from_str::<ServiceError>(json).unwrap();
        for error in [
            ServiceError::overloaded("the queue is full"),
            ServiceError::unreadable_page(PageId::new(1, 2)),
            ServiceError::corrupt("page 1:2").with_previous_interval_end(Some(Position(7))),
        ] {
            assert_eq!(parse_error(&serde_json::to_string(&error).unwrap()), error);
        }
        for fields in [r#""reason": "the worker is overloaded""#, r#""reason": "", "cause": "new""#]
        {
            let error = parse_error(&format!(r#"{{"code": "unavailable", {fields}}}"#));
            assert!(error.is_retryable() && !error.is_overload(), "{error:?}");
        }
    }
}
