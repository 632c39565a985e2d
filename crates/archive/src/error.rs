//! The errors of the archive.

use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

use surgepage_format::Position;
use surgepage_protocol::Epoch;
use surgepage_protocol::shard::ShardId;
use uuid::Uuid;

use crate::RunName;

/// The failure of an operation on the archive.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes its fields")]
pub enum ArchiveError {
    /// A setting or an input cannot be used.
    #[error("{0}")]
    Invalid(String),
    /// A request to the object store failed.
    #[error("the archive request failed: {}", describe_causes(.0))]
    Store(object_store::Error),
    /// A request made no progress.
    #[error("the archive did not answer a request within {0:?}")]
    Timeout(Duration),
    /// An operation on a local file failed.
    #[error("{path}: {error}")]
    File { path: PathBuf, error: io::Error },
    /// The prefix has no `identity` object.
    #[error(
        "there is no archive at {url}, or its object `identity` is missing; is the storage mounted? \
         A new cluster's first start or an import creates an archive, and `surgepage archive \
         create` replaces a lost one"
    )]
    NotCreated { url: String },
    /// The archive from which a branch or a restore reads has no `identity` object.
    #[error(
        "the source archive at {url} is missing, and this cluster has not copied its pages; mount \
         it, or put it back"
    )]
    MissingSource { url: String },
    /// The prefix of a branch's or a restore's source holds another archive.
    #[error("the source archive at {url} has been replaced")]
    ReplacedSource { url: String },
    /// A branch, a restore or a pin is not deleted or taken over, because something needs it.
    #[error("{0}")]
    InUse(String),
    /// The store has not kept an object that an import, a restore or a detachment has written.
    #[error(
        "the copy's archive object {object} is missing or damaged, so the source is still needed; \
         run the same command again"
    )]
    DamagedCopy { object: String },
    /// The prefix belongs to another cluster.
    #[error(
        "the archive belongs to cluster {owner}, but cluster_id is {cluster_id}: give each \
         cluster its own archive url"
    )]
    OtherCluster { owner: Uuid, cluster_id: Uuid },
    /// The archive belongs to a log with the same cluster id and another history.
    #[error("the archive belongs to another log, of epoch {owner_epoch}")]
    OtherLog { owner_epoch: Epoch },
    /// An intact object was copied from elsewhere.
    #[error("the archive object {object} belongs to another archive, {id}")]
    ForeignObject { object: String, id: Uuid },
    /// An object that a listing or a manifest names does not exist.
    #[error("the archive object {object} is missing")]
    Missing { object: String },
    /// No segment holds a part of the log, although later segments exist.
    #[error(
        "the log after position {after} is not archived, although later log is: an archive object \
         under log/ is missing"
    )]
    MissingLog { after: Position },
    /// An object is damaged, or has an unknown format version.
    #[error("the archive object {object} is unreadable: {reason}")]
    Corrupt { object: String, reason: String },
    /// A snapshot cannot replace older data, because a part of it is missing or damaged.
    #[error("the snapshot {manifest} is damaged, so the older snapshots and log are kept: {cause}")]
    DamagedSnapshot { manifest: String, cause: Box<Self> },
    /// A run of the index has a missing or damaged object. The segments hold the same log.
    #[error("the index run {} is unusable: {cause}", run.to_path())]
    UnusableRun { run: RunName, cause: Box<Self> },
    /// The position is past the archived log. It may be uploaded later.
    #[error("position {requested} is not archived: the archived log ends at {archived}")]
    NotYetArchived { requested: Position, archived: Position },
    /// The log at the position is archived, but the snapshot that some shard needs is not.
    #[error(
        "position {requested} is older than the archive's first snapshot of some shard; it has \
         expired, or an archive object under manifests/ is missing"
    )]
    NoSnapshot { requested: Position },
    /// The retention or a pin covers the position, but an object that it needs is gone.
    #[error(
        "position {position} is retained or pinned, but cannot be restored: an archive object under \
         manifests/ or log/ is missing"
    )]
    UnrestorablePosition { position: Position },
    /// The only source of a shard is a snapshot that may lack pages.
    #[error(
        "the only source of shard {} at position {requested} is a snapshot of 0.1.0 or 0.1.1, which \
         may lack pages; use a position after the upgrade, or set accept_unverified_snapshots = true \
         in [archive] and check the result as CHANGELOG.md describes",
        shard.0
    )]
    UnverifiedSnapshot { shard: ShardId, requested: Position },
    /// The index of named objects is incomplete, so a lost object would not be noticed.
    #[error(
        "the archive object objects/{name} is not in object-index/, like every object of 0.1.0 and \
         0.1.1, so a restore cannot detect a missing one; write each again with \
         `Archive::put_object`, or set accept_unverified_snapshots = true in [archive]"
    )]
    UnindexedObject { name: String },
    /// The handle is from [`crate::Archive::open_read_only`].
    #[error("cannot change the archive object {object}: the archive is opened read-only")]
    ReadOnly { object: String },
    /// The position precedes the cluster's start, or retention has deleted it.
    #[error("position {requested} is older than the archive retains")]
    Expired { requested: Position },
}

/// The HTTP library's messages omit their causes, such as a missing CA certificate.
fn describe_causes(error: &dyn std::error::Error) -> String {
    let causes = std::iter::successors(error.source(), |cause| cause.source());
    causes.map(ToString::to_string).fold(error.to_string(), |text, cause| {
        if text.contains(&cause) { text } else { format!("{text}: {cause}") }
    })
}

impl From<object_store::Error> for ArchiveError {
    fn from(error: object_store::Error) -> Self {
        Self::Store(error)
    }
}

impl ArchiveError {
    /// Returns whether an object exists, but is not what this archive's nodes wrote.
    pub fn is_damage(&self) -> bool {
        matches!(self, Self::Corrupt { .. } | Self::ForeignObject { .. })
    }

    /// Returns whether one object is missing or damaged.
    pub(crate) fn is_missing_or_damaged(&self) -> bool {
        self.is_damage() || matches!(self, Self::Missing { .. })
    }

    /// Returns whether the store has not answered, so that the same request can succeed later.
    pub fn is_outage(&self) -> bool {
        matches!(
            self,
            Self::Store(_) | Self::Timeout(_) | Self::File { .. } | Self::MissingSource { .. }
        )
    }

    pub(crate) fn missing_table() -> Self {
        Self::Invalid("the cluster configuration has no [archive] table".to_owned())
    }

    pub(crate) fn corrupt(object: impl ToString, reason: impl ToString) -> Self {
        Self::Corrupt { object: object.to_string(), reason: reason.to_string() }
    }

    /// Returns a function that adds `path` to an I/O error.
    pub(crate) fn for_file(path: &Path) -> impl Fn(io::Error) -> Self {
        move |error| Self::File { path: path.to_owned(), error }
    }
}
