//! The top-level paths by which the backend recognizes an archive, and which a deletion removes.

pub(crate) const IDENTITY_PATH: &str = "identity";

/// Takes the place of [`IDENTITY_PATH`] while a branch is deleted.
pub(crate) const TOMBSTONE_PATH: &str = "deleted";

pub(crate) const LOG_DIRECTORY: &str = "log";
pub(crate) const MANIFEST_DIRECTORY: &str = "manifests";
pub(crate) const OUTCOME_DIRECTORY: &str = "outcomes";
pub(crate) const OWNER_DIRECTORY: &str = "owners";
pub(crate) const RETENTION_START_DIRECTORY: &str = "retention-start";

/// Each has one copy of every pin. Release 0.3.0 knows only the first.
pub(crate) const BRANCH_PIN_DIRECTORIES: [&str; 2] = ["branches", "branch-copies"];

/// Exists once every shard of an import has a snapshot.
pub(crate) const IMPORT_COMPLETE_PATH: &str = "import-complete";

/// Exists while the archive can serve from its source, and needs it.
pub(crate) const SOURCE_LINKED_PATH: &str = "source-linked";

/// Exists from the time at which the source's retention keeps the start position.
pub(crate) const SOURCE_PINNED_PATH: &str = "source-pinned";

pub(crate) const MARKERS: [&str; 3] =
    [IMPORT_COMPLETE_PATH, SOURCE_LINKED_PATH, SOURCE_PINNED_PATH];

/// Everything else that an archive holds.
pub(crate) const DATA_DIRECTORIES: [&str; 15] = [
    LOG_DIRECTORY,
    MANIFEST_DIRECTORY,
    OUTCOME_DIRECTORY,
    OWNER_DIRECTORY,
    RETENTION_START_DIRECTORY,
    BRANCH_PIN_DIRECTORIES[0],
    BRANCH_PIN_DIRECTORIES[1],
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
