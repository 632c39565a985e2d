//! Why a run could not be completed.

use std::io;
use std::path::Path;

/// A run that produced no report. Wrong answers are not errors: the report counts them.
#[derive(Debug, thiserror::Error)]
pub enum BenchError {
    /// An option, the workload or the fault schedule is invalid.
    #[error("{0}")]
    Usage(String),
    /// The cluster did not do what the run depends on.
    #[error("{0}")]
    Cluster(String),
    /// A request that the run depends on failed.
    #[error(transparent)]
    Client(#[from] surgepage_client::ClientError),
    /// A node of the local cluster did not start, or ended by itself.
    #[error(transparent)]
    LocalCluster(#[from] surgepage_local_cluster::LocalClusterError),
    /// An operation on a file, a process or a socket failed.
    #[error("cannot {operation}: {cause}")]
    Io {
        /// What was attempted.
        operation: String,
        /// The operating system's error.
        cause: io::Error,
    },
    /// The process got SIGINT or SIGTERM.
    #[error("interrupted")]
    Interrupted,
}

pub(crate) type Result<T, E = BenchError> = std::result::Result<T, E>;

impl BenchError {
    pub(crate) fn invalid_file(path: &Path, reason: impl std::fmt::Display) -> Self {
        Self::Usage(format!("{}: {reason}", path.display()))
    }
}

/// Names the operation of an I/O error.
pub(crate) trait IoContext<T> {
    fn name_operation(self, operation: impl ToString) -> Result<T>;
}

impl<T, E: Into<io::Error>> IoContext<T> for Result<T, E> {
    fn name_operation(self, operation: impl ToString) -> Result<T> {
        self.map_err(|cause| BenchError::Io {
            operation: operation.to_string(),
            cause: cause.into(),
        })
    }
}
