//! The crate's error type.

use std::io;
use std::path::{Path, PathBuf};

use surgepage_archive::ArchiveError;
use surgepage_client::ClientError;
use surgepage_postgres::WalError;
use surgepage_postgres_process::ProcessError;

pub(crate) type Result<T, E = ComputeError> = std::result::Result<T, E>;

/// A failure of an import, a stream or a compute node.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes its fields")]
pub enum ComputeError {
    /// The input is invalid, or continuing could give wrong data.
    #[error("{0}")]
    Refused(String),
    /// A takeover needs a higher value of a setting that PostgreSQL reads only at its start.
    #[error("{0}")]
    InsufficientSetting(String),
    /// A new primary could run beside the stock server from which the database came.
    #[error("{0}")]
    StockServerMayRun(String),
    /// A read node's replay has stopped, so only a start as the primary can take over.
    #[error("{0}")]
    ReplayStalled(String),
    /// The peer of a replication connection sent something unexpected.
    #[error("replication protocol error: {0}")]
    Protocol(String),
    /// The primary of a stream reported an error.
    #[error("the primary reported: {message} (SQLSTATE {code})")]
    Primary { code: String, message: String },
    /// A compute node's PostgreSQL failed.
    #[error("PostgreSQL ended with {0}; its log is above")]
    PostgresExited(std::process::ExitStatus),
    /// An operation on a known file failed.
    #[error("{path}: {error}")]
    File { path: PathBuf, error: io::Error },
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error(transparent)]
    Archive(#[from] ArchiveError),
    #[error(transparent)]
    Client(#[from] ClientError),
    #[error(transparent)]
    Process(#[from] ProcessError),
    #[error(transparent)]
    Wal(#[from] WalError),
}

impl ComputeError {
    /// Returns whether a call to the cluster has failed that may succeed when it is repeated.
    pub(crate) fn is_transient(&self) -> bool {
        matches!(self, Self::Client(error) if error.is_retryable())
    }
}

impl From<bytes::TryGetError> for ComputeError {
    fn from(error: bytes::TryGetError) -> Self {
        Self::Protocol(error.to_string())
    }
}

/// Adds the file's name to an I/O error.
pub(crate) trait WithPath<T> {
    fn with_path(self, path: &Path) -> Result<T>;
}

impl<T> WithPath<T> for io::Result<T> {
    fn with_path(self, path: &Path) -> Result<T> {
        self.map_err(|error| ComputeError::File { path: path.to_owned(), error })
    }
}

/// Returns [`ComputeError::Refused`] with a formatted reason.
macro_rules! refuse {
    ($($argument:tt)*) => {
        return Err($crate::ComputeError::Refused(format!($($argument)*)))
    };
}
pub(crate) use refuse;
