//! The errors of client calls.

use std::io::ErrorKind::ConnectionRefused;
use std::time::Duration;

use surgepage_format::{PageId, Position};
use surgepage_protocol::condition::ConflictCause;
use surgepage_protocol::{Epoch, ServiceError};
use surgepage_transport::{Endpoint, TransportError};

/// The failure of a client call, after the client's own retries.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes its fields")]
pub enum ClientError {
    /// The request was refused.
    #[error(transparent)]
    Service(#[from] ServiceError),
    /// The connection could not be opened, broke, or carried invalid bytes. Retryable.
    #[error("the connection to {endpoint} at {address} failed: {reason}")]
    Connection {
        endpoint: Endpoint,
        address: String,
        reason: String,
        /// Whether the host replied that no process listens at `address`.
        is_refused: bool,
    },
    /// The handshake was refused, because of a credential, cluster id or protocol version.
    #[error("cannot connect to {endpoint} at {address}: {cause}")]
    Handshake { endpoint: Endpoint, address: String, cause: ServiceError },
    /// No node replied. Retryable.
    #[error("no reply within the timeout of {timeout:?}")]
    Timeout { timeout: Duration },
    /// The batch was not saved, because the writer's earlier batch was not.
    #[error("the batch was not saved, because an earlier batch was refused: {cause}")]
    Aborted { cause: ServiceError },
    /// The writer's session ended after a reply was lost. The batch may have been saved.
    #[error("the batch may have been saved, but its reply was lost: {cause}")]
    OutcomeUnknown { cause: ServiceError },
    /// The log has left the client's epoch, and reuses its positions. Calls fail until
    /// [`crate::Client::accept_epoch`].
    #[error(
        "log epoch {pinned_epoch} has ended: a forced recovery or a start from empty disks began \
         epoch {current_epoch}, so pages and positions from before it may be wrong; discard them, \
         and call accept_epoch or restart the program"
    )]
    EpochEnded { pinned_epoch: Epoch, current_epoch: Epoch },
}

/// What a program can do about a [`ClientError`]. Python has a class for each, and C a code.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "each is named after the error that it stands for")]
pub enum ErrorKind {
    Unavailable,
    NotYetReceived,
    TooOld,
    LeaseEnded,
    PositionMismatch,
    Conflict,
    Fenced,
    EpochEnded,
    Aborted,
    OutcomeUnknown,
    Corrupt,
    InvalidRequest,
    PermissionDenied,
}

impl ClientError {
    /// Returns the error's kind, and the position that it states for the next step, if any.
    pub fn classify(&self) -> (ErrorKind, Option<Position>) {
        match self {
            Self::Service(cause) | Self::Handshake { cause, .. } => match *cause {
                ServiceError::NotYetReceived { received, .. } => {
                    (ErrorKind::NotYetReceived, Some(received))
                }
                ServiceError::TooOld { oldest_readable, .. } => {
                    (ErrorKind::TooOld, Some(oldest_readable))
                }
                ServiceError::PositionMismatch { log_end, .. } => {
                    (ErrorKind::PositionMismatch, Some(log_end))
                }
                ServiceError::Conflict(ref conflict) => match conflict.cause {
                    ConflictCause::ForeignPosition => (ErrorKind::InvalidRequest, None),
                    _ => (ErrorKind::Conflict, Some(conflict.position)),
                },
                ServiceError::LeaseEnded { .. } => (ErrorKind::LeaseEnded, None),
                ServiceError::Fenced { .. } => (ErrorKind::Fenced, None),
                ServiceError::Corrupt { .. } => (ErrorKind::Corrupt, None),
                ServiceError::PermissionDenied { .. } => (ErrorKind::PermissionDenied, None),
                _ if cause.is_retryable() => (ErrorKind::Unavailable, None),
                _ => (ErrorKind::InvalidRequest, None),
            },
            Self::Connection { .. } | Self::Timeout { .. } => (ErrorKind::Unavailable, None),
            Self::EpochEnded { .. } => (ErrorKind::EpochEnded, None),
            Self::Aborted { .. } => (ErrorKind::Aborted, None),
            Self::OutcomeUnknown { .. } => (ErrorKind::OutcomeUnknown, None),
        }
    }

    /// Returns the pages that a conflict names. Any other error has none.
    pub fn get_conflict_pages(&self) -> &[PageId] {
        if let Self::Service(ServiceError::Conflict(conflict)) = self {
            &conflict.pages
        } else {
            &[]
        }
    }

    /// Returns whether the same call can succeed later.
    pub fn is_retryable(&self) -> bool {
        match self {
            Self::Service(error) => error.is_retryable(),
            Self::Connection { .. } | Self::Timeout { .. } => true,
            Self::Handshake { .. }
            | Self::Aborted { .. }
            | Self::OutcomeUnknown { .. }
            | Self::EpochEnded { .. } => false,
        }
    }

    /// Makes a step's timeout name the `timeout` of its whole call.
    pub(crate) fn with_timeout(self, timeout: Duration) -> Self {
        match self {
            Self::Timeout { .. } => Self::Timeout { timeout },
            error => error,
        }
    }

    pub(crate) fn from_transport(endpoint: Endpoint, address: &str, error: TransportError) -> Self {
        match error {
            TransportError::Service(error) => Self::Service(error),
            error => Self::Connection {
                endpoint,
                address: address.to_owned(),
                reason: error.to_string(),
                is_refused: matches!(&error, TransportError::Io(cause) if cause.kind() == ConnectionRefused),
            },
        }
    }
}
