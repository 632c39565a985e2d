//! The top-level paths by which the backend recognizes an archive.

pub(crate) const IDENTITY_PATH: &str = "identity";
pub(crate) const LOG_DIRECTORY: &str = "log";
pub(crate) const MANIFEST_DIRECTORY: &str = "manifests";
pub(crate) const OWNER_DIRECTORY: &str = "owners";

/// Everything that a cluster's nodes write, which the deletion of a branch removes.
pub(crate) const DATA_DIRECTORIES: [&str; 11] = [
    LOG_DIRECTORY,
    MANIFEST_DIRECTORY,
    OWNER_DIRECTORY,
    "delays",
    "object-index",
    "objects",
    "packs",
    "page-index",
    "pins",
    "shard-log",
    "staging",
];
pub(crate) const TOP_LEVEL_OBJECTS: [&str; 3] = ["ages", "ages-current", "log-start"];
