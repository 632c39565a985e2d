//! The crate's error type.

use std::io;

use surgepage_protocol::{DecodeError, ServiceError};

/// The failure of a connection or of a request on it.
#[derive(Debug, thiserror::Error)]
pub enum TransportError {
    /// The socket failed, or the peer closed it.
    #[error(transparent)]
    Io(#[from] io::Error),
    /// The peer sent invalid bytes.
    #[error(transparent)]
    Decode(#[from] DecodeError),
    /// The peer refused the connection or the request.
    #[error(transparent)]
    Service(#[from] ServiceError),
}
