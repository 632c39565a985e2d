//! The errors of a store.

use surgepage_format::Position;
use surgepage_protocol::DecodeError;

use crate::StoreFile;

/// A store that cannot be opened.
#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    /// A read failed.
    #[error(transparent)]
    Io(#[from] std::io::Error),
    /// The metadata is damaged, so the store must be rebuilt from another copy or the archive.
    #[error("the page store is corrupt: {0}")]
    Corrupt(String),
    /// The store is intact, but its format version or settings differ. It must be left alone.
    #[error("the page store is incompatible: {0}")]
    Incompatible(String),
}

impl OpenError {
    pub(crate) fn from_mismatch(file: StoreFile) -> Self {
        Self::Corrupt(format!(
            "the file {} does not match the manifest: one of them is damaged, truncated, outdated \
             or from another store",
            file.get_name()
        ))
    }
}

/// A records frame that was refused without any effect.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes its fields")]
pub enum IngestError {
    #[error("the frame covers {start} to {end}, but the store has received {received}")]
    Gap { start: Position, end: Position, received: Position },
    #[error("the frame is for shard set {frame_digest:#x}, but the store has {store_digest:#x}")]
    WrongShardSet { frame_digest: u64, store_digest: u64 },
    #[error(transparent)]
    Malformed(#[from] DecodeError),
}

/// A read that has no answer here.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes its fields")]
pub enum ReadError {
    #[error("the store has only received position {received}")]
    NotYetReceived { received: Position },
    #[error("the oldest readable position is {oldest_readable}")]
    TooOld { oldest_readable: Position },
    #[error("the store does not hold the page's shard")]
    ShardAbsent,
    #[error("the page's shard is still loading")]
    ShardLoading,
    #[error("stored data of the page failed its checksum")]
    Damaged,
    #[error("the disk failed to read stored data of the page")]
    Unreadable,
    #[error("a record of the page failed in redo")]
    RedoFailed,
}

/// A page image that was refused without any effect.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes its fields")]
pub enum InstallError {
    #[error("the store does not hold the page's shard")]
    ShardAbsent,
    #[error("the image must be from position {oldest_accepted} or later")]
    TooOld { oldest_accepted: Position },
    #[error("the page's history does not start right after position {position}")]
    NotAdjacent { position: Position },
}
