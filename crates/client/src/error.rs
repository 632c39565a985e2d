//! The errors of client calls.

use std::io::ErrorKind::ConnectionRefused;
use std::time::Duration;

use surgepage_protocol::ServiceError;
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
    EpochEnded { pinned_epoch: u64, current_epoch: u64 },
}

impl ClientError {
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
