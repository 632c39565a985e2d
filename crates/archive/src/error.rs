//! The errors of the archive.

use std::io;
use std::path::{Path, PathBuf};

use surgepage_format::Position;
use uuid::Uuid;

/// The failure of an operation on the archive.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes its fields")]
pub enum ArchiveError {
    /// A setting or an input cannot be used.
    #[error("{0}")]
    Invalid(String),
    /// A request to the object store failed.
    #[error("the archive request failed: {0}")]
    Store(object_store::Error),
    /// An operation on a local file failed.
    #[error("{path}: {error}")]
    File { path: PathBuf, error: io::Error },
    /// The prefix has no `identity` object.
    #[error(
        "there is no archive at {url}: a log replica or an import creates it, and every node \
         must reach the same storage"
    )]
    NotCreated { url: String },
    /// The prefix belongs to another cluster.
    #[error(
        "the archive belongs to cluster {owner}, but cluster_id is {cluster_id}: give each \
         cluster its own archive url"
    )]
    OtherCluster { owner: Uuid, cluster_id: Uuid },
    /// An object is damaged, or has an unknown format version.
    #[error("the archive object {object} is unreadable: {reason}")]
    Corrupt { object: String, reason: String },
    /// The position is past the archived log. It may be uploaded later.
    #[error("position {requested} is not archived: the archived log ends at {archived}")]
    NotYetArchived { requested: Position, archived: Position },
    /// The position precedes the cluster's start, or retention has deleted it.
    #[error("position {requested} is older than the archive retains")]
    Expired { requested: Position },
}

impl From<object_store::Error> for ArchiveError {
    fn from(error: object_store::Error) -> Self {
        Self::Store(error)
    }
}

impl ArchiveError {
    pub(crate) fn corrupt(object: impl ToString, reason: impl ToString) -> Self {
        Self::Corrupt { object: object.to_string(), reason: reason.to_string() }
    }

    /// Returns a function that adds `path` to an I/O error.
    pub(crate) fn for_file(path: &Path) -> impl Fn(io::Error) -> Self {
        move |error| Self::File { path: path.to_owned(), error }
    }
}
