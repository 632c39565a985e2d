//! A copy of a data directory in which relation files are only lengths.

use std::fs::{self, DirBuilder, File};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Component, Path, PathBuf};

use serde::{Deserialize, Serialize};
use surgepage_postgres::{Fork, RelationFile};
use walkdir::WalkDir;

use crate::control_file::{CONTROL_FILE_PATH, has_valid_trailing_crc};
use crate::error::{Result, WithPath, refuse};

/// Directories whose contents a new server does not need, as in a base backup.
const EMPTIED_DIRECTORIES: [&str; 10] = [
    "log",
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

/// Files that belong to one run of one server, or to a backup.
const EXCLUDED_NAMES: [&str; 15] = [
    "backup_label",
    "backup_manifest",
    "core",
    "pg_internal.init",
    "pgsql_tmp",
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

/// A file or directory that outlives a run of the server.
pub struct ListedFile {
    /// The path relative to the data directory.
    pub path: String,
    /// The file's length, or `None` for a directory.
    pub length: Option<u64>,
}

/// Lists a data directory, parents first. Files that vanish meanwhile are left out.
pub fn list_files(data_directory: &Path, follows_links: bool) -> Result<Vec<ListedFile>> {
    let get_relative_path =
        |path: &Path| path.strip_prefix(data_directory).unwrap_or(path).display().to_string();
    let entries = WalkDir::new(data_directory).min_depth(1).follow_links(follows_links).into_iter();
    let mut files = Vec::new();
    for entry in entries.filter_entry(|entry| !is_excluded(&get_relative_path(entry.path()))) {
        match entry.and_then(|entry| Ok((entry.metadata()?, entry))).map_err(io::Error::from) {
            Ok((metadata, entry)) if metadata.is_dir() || metadata.is_file() => {
                let length = metadata.is_file().then_some(metadata.len());
                files.push(ListedFile { path: get_relative_path(entry.path()), length });
            }
            // In a backup, which does not change, this is a link to a missing tablespace.
            Err(error) if follows_links || error.kind() != io::ErrorKind::NotFound => {
                return Err(error).with_path(data_directory);
            }
            _ => {}
        }
    }
    Ok(files)
}

fn is_excluded(path: &str) -> bool {
    let (parent, name) = path.rsplit_once('/').unwrap_or(("", path));
    let is_temporary_relation =
        name.starts_with('t') && (parent.starts_with("base/") || parent.starts_with("pg_tblspc/"));
    is_temporary_relation
        || (EMPTIED_DIRECTORIES.contains(&parent) && !name.ends_with(".history"))
        || EXCLUDED_NAMES.contains(&name)
}

#[derive(Serialize, Deserialize)]
enum Contents {
    Directory,
    Hole { length: u64 },
    Bytes(bytes::Bytes),
}

/// Paths relative to a data directory and their contents, parents first.
#[derive(Default, Serialize, Deserialize)]
pub struct FileSet(Vec<(String, Contents)>);

impl FileSet {
    /// Copies `files`, except for the control file and the pages of all forks but init forks.
    pub fn copy_metadata(data_directory: &Path, files: &[ListedFile]) -> Result<Self> {
        let mut entries = Vec::new();
        for ListedFile { path, length } in
            files.iter().filter(|file| file.path != CONTROL_FILE_PATH)
        {
            let contents = match (*length, get_fork(path)) {
                (None, _) => Contents::Directory,
                (Some(length), Some(fork)) if fork != Fork::Init => Contents::Hole { length },
                _ => match read_if_present(&data_directory.join(path))? {
                    // A later checkpoint is writing this file, so recovery finds it in the WAL.
                    Some(bytes)
                        if path.starts_with("pg_twophase/") && !has_valid_trailing_crc(&bytes) =>
                    {
                        continue;
                    }
                    Some(bytes) => Contents::Bytes(bytes.into()),
                    None => continue,
                },
            };
            entries.push((path.clone(), contents));
        }
        Ok(Self(entries))
    }

    /// Copies the free space maps among `files`.
    pub fn copy_free_space_maps(data_directory: &Path, files: &[ListedFile]) -> Result<Self> {
        let mut set = Self::default();
        for file in files.iter().filter(|file| get_fork(&file.path) == Some(Fork::FreeSpaceMap)) {
            if let Some(bytes) = read_if_present(&data_directory.join(&file.path))? {
                set.add_file(&file.path, bytes);
            }
        }
        Ok(set)
    }

    pub fn add_file(&mut self, path: &str, bytes: Vec<u8>) {
        self.0.push((path.to_owned(), Contents::Bytes(bytes.into())));
    }

    /// Creates the files in the empty `data_directory`.
    pub fn create_files(&self, data_directory: &Path) -> Result<()> {
        for (path, contents) in &self.0 {
            let path = join_relative_path(data_directory, path)?;
            let create_file =
                || File::options().write(true).create_new(true).mode(0o600).open(&path);
            let result = match contents {
                Contents::Directory => DirBuilder::new().mode(0o700).create(&path),
                Contents::Hole { length } => create_file().and_then(|file| file.set_len(*length)),
                Contents::Bytes(bytes) => create_file().and_then(|mut file| file.write_all(bytes)),
            };
            result.with_path(&path)?;
        }
        Ok(())
    }

    /// Overwrites those of the files that exist, up to their current lengths.
    pub fn overwrite_files(&self, data_directory: &Path) -> Result<()> {
        for (path, contents) in &self.0 {
            let path = join_relative_path(data_directory, path)?;
            if let Contents::Bytes(bytes) = contents
                && let Ok(mut file) =
                    File::options().write(true).custom_flags(nix::libc::O_NOFOLLOW).open(&path)
            {
                let length = bytes.len().min(file.metadata().with_path(&path)?.len() as usize);
                file.write_all(&bytes[..length]).with_path(&path)?;
            }
        }
        Ok(())
    }
}

fn get_fork(path: &str) -> Option<Fork> {
    RelationFile::parse_path(path).map(|(file, _)| file.fork)
}

fn read_if_present(path: &Path) -> Result<Option<Vec<u8>>> {
    match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some).with_path(path),
    }
}

fn join_relative_path(data_directory: &Path, path: &str) -> Result<PathBuf> {
    if !Path::new(path).components().all(|component| matches!(component, Component::Normal(_))) {
        refuse!("the metadata snapshot names {path:?}, which is outside the data directory");
    }
    Ok(data_directory.join(path))
}
