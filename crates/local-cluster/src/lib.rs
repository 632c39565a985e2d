//! Runs the nodes of a cluster as processes on this machine, for `dev`, `bench` and tests.
//!
//! A cluster's directory holds `cluster.toml`, `archive/`, and for each node a data directory, a
//! `.log` file and a `.pid` file. Unless a node is started detached, it ends when its
//! [`LocalCluster`] is dropped or the parent process dies.

mod cluster;
mod layout;
mod limits;
mod process;
mod readiness;

use std::io;
use std::path::Path;
use std::time::Duration;

pub use cluster::LocalCluster;
pub use layout::{ClusterLayout, PortReservation};
pub use limits::{LimitedResource, ResourceUsage};
pub use process::spawn_process;
use surgepage_config::ConfigError;
pub use surgepage_protocol::NodeId;

/// The failure of an operation on a local cluster.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes its fields")]
pub enum LocalClusterError {
    /// The configuration is invalid.
    #[error(transparent)]
    Config(#[from] ConfigError),
    /// The certificates cannot be created.
    #[error(transparent)]
    Certificate(#[from] surgepage_certificates::CertificateError),
    /// A system call failed.
    #[error("cannot {operation}: {error}")]
    Io { operation: String, error: io::Error },
    /// A node ended when it should not have, or with an error.
    #[error("{node} ended with {status}; its log ends with:\n{log_tail}")]
    NodeExited { node: NodeId, status: std::process::ExitStatus, log_tail: String },
    /// The cluster did not reach a state in time.
    #[error("after {timeout:?}, {reason}")]
    Timeout { timeout: Duration, reason: String },
}

/// Returns a function that names the failed operation in an I/O error.
fn describe_io_error(verb: &str, path: &Path) -> impl FnOnce(io::Error) -> LocalClusterError {
    move |error| LocalClusterError::Io { operation: format!("{verb} {}", path.display()), error }
}
