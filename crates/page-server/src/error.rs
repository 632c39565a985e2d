//! The errors that stop a page server.

use std::io;
use std::path::PathBuf;

use surgepage_controller::replay::PolicyError;
use surgepage_disk::DirectoryError;
use surgepage_store::OpenError;

/// Why a page server cannot start or continue.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes its fields")]
pub enum ServerError {
    /// The configuration does not fit this server.
    #[error("{0}")]
    Config(String),
    /// The `policy` key is invalid.
    #[error(transparent)]
    Policy(#[from] PolicyError),
    /// The data directory cannot be used.
    #[error(transparent)]
    Directory(#[from] DirectoryError),
    /// A worker's store cannot be opened.
    #[error("cannot open {path}: {error}")]
    Open { path: PathBuf, error: OpenError },
    /// A store that was set aside as corrupt is readable, and only a new process can open it.
    #[error("the store in {path} passes its checks again; restart the server, which takes it back")]
    IntactStore { path: PathBuf },
    /// A write or a sync failed, so the state of the file is unknown.
    #[error(
        "cannot {operation} {path}: {error}. Check the disk, then restart the server: \
         it resumes from its last commit"
    )]
    Disk { operation: &'static str, path: PathBuf, error: io::Error },
    /// Another system call failed.
    #[error(transparent)]
    Io(#[from] io::Error),
}
