//! Classifies and lists the files of a data directory.

use std::fs::Metadata;
use std::io;
use std::path::Path;

use surgepage_postgres_preload::file_name::encode_path;
use surgepage_postgres_preload::log_patterns::{LogPatterns, PATTERN_FILE_NAME};
use walkdir::{DirEntry, WalkDir};

use crate::control_file::TABLESPACE_VERSION_DIRECTORY;
use crate::error::{Result, WithPath};
use crate::symbolic_links::refuse_links;

/// What preserves a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FileKind {
    /// A snapshot and the WAL after it reproduce the file.
    Database,
    /// Configuration, and anything else that PostgreSQL does not manage. It is in the durable state.
    User,
    /// The state of a replication slot. It is in the durable state.
    Slot,
    /// A catalog snapshot from which a logical slot restarts. It is in the durable state.
    DecodingSnapshot,
    /// Cumulative statistics, which only a clean shutdown preserves.
    Statistics,
    /// The server's log, which stays on its machine.
    Log,
    /// The file belongs to one run of one server, or to a backup.
    Transient,
}

/// Returns the kind of `path`, which is relative to the data directory. A log outside `log` counts as
/// a user's file here, and [`LogPatterns`] tells it from one.
pub fn classify_path(path: &str) -> FileKind {
    let components: Vec<&str> = path.split('/').collect();
    match components[..] {
        ["log", ..] | [PATTERN_FILE_NAME] => FileKind::Log,
        ["pg_replslot", name] | ["pg_replslot", name, "state"] if !name.ends_with(".tmp") => {
            FileKind::Slot
        }
        ["pg_logical", "snapshots", name] if name.ends_with(".snap") => FileKind::DecodingSnapshot,
        ["pg_stat", _] => FileKind::Statistics,
        ["pg_wal", name] if name.ends_with(".history") => FileKind::Database,
        ["pg_wal", "summaries"] => FileKind::Database,
        ["pg_wal", "summaries", name] if name.ends_with(".summary") && name != "temp.summary" => {
            FileKind::Database
        }
        ["pg_logical", "snapshots", _, ..] => FileKind::Transient,
        [root, _, ..] if EMPTIED_DIRECTORIES.contains(&root) => FileKind::Transient,
        // `pg_upgrade` leaves the old server's files beside these, with the same numbers.
        ["pg_tblspc", _, name, ..] if name != TABLESPACE_VERSION_DIRECTORY => FileKind::Transient,
        ["base" | "global" | "pg_tblspc", .., name] if is_temporary_file(name) => {
            FileKind::Transient
        }
        [root, ..] if DATABASE_ROOTS.contains(&root) || EMPTIED_DIRECTORIES.contains(&root) => {
            FileKind::Database
        }
        [root, ..] if TRANSIENT_ROOTS.contains(&root) || is_core_dump(root) => FileKind::Transient,
        _ => FileKind::User,
    }
}

const DATABASE_ROOTS: [&str; 9] = [
    "PG_VERSION",
    "base",
    "global",
    "pg_commit_ts",
    "pg_logical",
    "pg_multixact",
    "pg_tblspc",
    "pg_twophase",
    "pg_xact",
];

/// Directories that are empty in a snapshot, as in a base backup.
const EMPTIED_DIRECTORIES: [&str; 9] = [
    "pg_dynshmem",
    "pg_notify",
    "pg_replslot",
    "pg_serial",
    "pg_snapshots",
    "pg_stat",
    "pg_stat_tmp",
    "pg_subtrans",
    "pg_wal",
];

const TRANSIENT_ROOTS: [&str; 17] = [
    "backup_label",
    "backup_label.old",
    "backup_manifest",
    "current_logfiles",
    "current_logfiles.tmp",
    "logrotate",
    "postgresql.auto.conf.tmp",
    "postmaster.opts",
    "postmaster.pid",
    "promote",
    "recovery.signal",
    "standby.signal",
    "surgepage",
    "surgepage.conf",
    "surgepage.pid",
    "tablespace_map",
    "tablespace_map.old",
];

fn is_temporary_file(name: &str) -> bool {
    matches!(name.as_bytes(), [b't', b'0'..=b'9', ..] | b"pgsql_tmp")
        || name.starts_with("pg_internal.init")
}

fn is_core_dump(name: &str) -> bool {
    matches!(name.trim_end_matches(|character: char| character.is_ascii_digit()), "core" | "core.")
}

/// A regular file, a directory or a symbolic link.
#[derive(Clone)]
pub struct ListedFile {
    /// The path relative to the data directory, from [`encode_path`].
    pub path: String,
    /// The length of a regular file.
    pub length: Option<u64>,
    pub metadata: Metadata,
    /// Whether `path` may be a link to the file, which only an import follows.
    pub follows_links: bool,
}

/// Lists the files of `kind`, parents first. Logs and files that vanish meanwhile are left out.
pub fn list_files(
    data_directory: &Path,
    kind: FileKind,
    follows_links: bool,
) -> Result<Vec<ListedFile>> {
    let root = data_directory.join(match kind {
        FileKind::Slot => "pg_replslot",
        FileKind::DecodingSnapshot => "pg_logical/snapshots",
        FileKind::Statistics => "pg_stat",
        _ => "",
    });
    if !follows_links {
        refuse_links(root.components().as_path()).with_path(&root)?;
    }
    let find_relative_path = |entry: &DirEntry| {
        let path = encode_path(entry.path().strip_prefix(data_directory).ok()?);
        (classify_path(&path) == kind).then_some(path)
    };
    let entries = WalkDir::new(&root).min_depth(1).follow_links(follows_links).into_iter();
    let mut files = Vec::new();
    for entry in entries.filter_entry(|entry| find_relative_path(entry).is_some()) {
        match entry.and_then(|entry| Ok((entry.metadata()?, entry))).map_err(io::Error::from) {
            Ok((metadata, entry)) => {
                if let Some(path) = find_relative_path(&entry)
                    && (metadata.is_dir() || metadata.is_file() || metadata.is_symlink())
                {
                    let length = metadata.is_file().then_some(metadata.len());
                    files.push(ListedFile { path, length, metadata, follows_links });
                }
            }
            // In a backup, which does not change, a missing file is a link to a missing tablespace.
            Err(error) if !follows_links && is_skipped_error(&error, kind) => {}
            Err(error) => return Err(error).with_path(&root),
        }
    }
    if kind == FileKind::User {
        // A log's pattern is recorded before its creation, so this read follows the listing.
        let log_patterns = LogPatterns::read(data_directory);
        files.retain(|file| file.length.is_none() || !log_patterns.is_log(&file.path));
    }
    Ok(files)
}

/// Runs [`list_files`] for a node's `data_directory` on a blocking thread.
pub async fn list_node_files(data_directory: &Path, kind: FileKind) -> Result<Vec<ListedFile>> {
    let path = data_directory.to_owned();
    super::run_blocking(move || list_files(&path, kind, false)).await
}

/// Returns whether the file has vanished, or is a user's file that PostgreSQL cannot read either.
pub fn is_skipped_error(error: &io::Error, kind: FileKind) -> bool {
    error.kind() == io::ErrorKind::NotFound
        || (error.kind() == io::ErrorKind::PermissionDenied && kind == FileKind::User)
}

#[cfg(test)]
mod tests {
    use super::FileKind::*;
    use super::*;

    #[test]
    fn classifies_paths_by_location_and_name() {
        for (path, expected) in [
            ("base/5/16384_init", Database),
            ("base/5/t3_16384", Transient),
            ("global/pg_internal.init.77", Transient),
            ("pg_replslot", Database),
            ("pg_replslot/orders/state", Slot),
            ("pg_replslot/orders/xid-7-lsn-0-0.spill", Transient),
            ("pg_replslot/orders.tmp", Transient),
            ("pg_logical/snapshots/0-1.snap", DecodingSnapshot),
            ("pg_logical/replorigin_checkpoint", Database),
            ("pg_stat/pgstat.stat", Statistics),
            ("pg_wal/00000002.history", Database),
            ("log/server.log", Log),
            ("core.4711", Transient),
            ("core.conf", User),
            ("scripts/promote", User),
        ] {
            assert_eq!(classify_path(path), expected, "{path}");
        }
    }
}
