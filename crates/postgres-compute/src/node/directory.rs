//! A node's private directory: a lock file, PostgreSQL's socket, and the data directory.

use std::fs::{self, DirBuilder, File, TryLockError};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, FileTypeExt, MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rustix::fs::{StatVfsMountFlags, fstatvfs};
use surgepage_config::file_access::{restrict_thread, run_unrestricted};
use surgepage_postgres_preload::slru::SLRU_DIRECTORIES;
use surgepage_postgres_process::{Account, list_directory};
use tokio::net::UnixListener;

use crate::error::{ComputeError, Result, WithPath, refuse};
use crate::snapshot::{FileKind, classify_path, get_segment_cache_directory, run_blocking};
use crate::symbolic_links::{open_without_links, refuse_links};

pub const DATA_DIRECTORY_NAME: &str = "data";

/// Holds a primary's durable copy of its metadata.
pub const METADATA_DIRECTORY_NAME: &str = "metadata";

/// Marks the directory as disposable, and is locked while its agent runs.
const LOCK_FILE_NAME: &str = "compute-node.lock";

/// Beside the data directory, so that relative `include` paths have the same targets.
pub const CHECK_DIRECTORY_PREFIX: &str = ".check-";

/// Holds the previous run's relation files, whose removal would delay the start.
const OBSOLETE_DIRECTORY_NAME: &str = ".obsolete";

pub struct NodeDirectory {
    pub path: PathBuf,
    pub data_directory: PathBuf,
    pub owner: DirectoryOwner,
    _lock_file: File,
}

/// Gives PostgreSQL's account the files that root has put in a node's directory.
#[derive(Clone)]
pub struct DirectoryOwner {
    account: Account,
    directory: Arc<File>,
}

impl DirectoryOwner {
    pub fn transfer_ownership(&self) -> io::Result<()> {
        run_unrestricted(|| self.account.take_ownership_at(&self.directory, ".".as_ref()))
    }

    /// Returns whether `error` is a denied access to a file. If so, it first transfers the
    /// ownership, since root may have added that file after the start.
    pub async fn handle_denied_access(&self, error: &ComputeError) -> bool {
        let is_denied = matches!(error, ComputeError::File { error, .. }
            if error.kind() == io::ErrorKind::PermissionDenied);
        if is_denied {
            let owner = self.clone();
            if let Err(error) = run_blocking(move || Ok(owner.transfer_ownership()?)).await {
                tracing::warn!(%error, "cannot give root's files to PostgreSQL's account");
            }
        }
        is_denied
    }
}

impl NodeDirectory {
    /// Creates and locks `path`. From here on, the thread uses files with the rights of `account`.
    pub fn create(path: &Path, account: &Account) -> Result<Self> {
        account.get_ids().map_or(Ok(()), |(user, group)| restrict_thread(user, group))?;
        let directory = open_directory(path, account).with_path(path)?;
        let names = run_unrestricted(|| list_directory(&directory)).with_path(path)?;
        // The root of a new ext4 volume has that entry.
        if let Some(name) = names.iter().find(|name| *name != "lost+found")
            && !names.contains(&LOCK_FILE_NAME.into())
        {
            let path = path.display();
            refuse!("{path} is neither empty nor the directory of a compute node: it has {name:?}");
        }
        let file_system = fstatvfs(&directory).map_err(io::Error::from).with_path(path)?;
        if file_system.f_flag.contains(StatVfsMountFlags::NOEXEC) {
            refuse!(
                "{} is mounted with noexec, so PostgreSQL cannot load the node's library from it; \
                 mount it with exec, or use another directory",
                path.display()
            );
        }
        let owner = DirectoryOwner { account: account.clone(), directory: directory.into() };
        owner.transfer_ownership().with_path(path)?;
        let path = run_unrestricted(|| path.canonicalize()).with_path(path)?;
        if let Err(error) = path.read_dir() {
            refuse!("PostgreSQL's account cannot reach {}: {error}", path.display());
        }
        let lock_path = path.join(LOCK_FILE_NAME);
        for entry in path.read_dir().with_path(&path)? {
            entry.and_then(|entry| refuse_links(&entry.path())).with_path(&path)?;
        }
        let lock_file = open_without_links(File::options().append(true).create(true), &lock_path)
            .with_path(&lock_path)?;
        match lock_file.try_lock() {
            Ok(()) => {}
            Err(TryLockError::WouldBlock) => {
                refuse!("a compute node is running in {}", path.display())
            }
            Err(TryLockError::Error(error)) => return Err(error).with_path(&lock_path),
        }
        if let Err(error) = fs::set_permissions(&path, fs::Permissions::from_mode(0o700)) {
            refuse!(
                "cannot make {} private: {error}; if another user owns it, use a subdirectory",
                path.display()
            );
        }
        for entry in path.read_dir().with_path(&path)?.flatten() {
            if entry.file_name().to_string_lossy().starts_with(CHECK_DIRECTORY_PREFIX) {
                fs::remove_dir_all(entry.path()).with_path(&entry.path())?;
            }
        }
        let data_directory = path.join(DATA_DIRECTORY_NAME);
        Ok(Self { path, data_directory, owner, _lock_file: lock_file })
    }

    /// Starts a data directory with only the previous run's logs and user files.
    pub fn reset_data_directory(&self) -> Result<()> {
        replace_data_directory(&self.data_directory).with_path(&self.data_directory)?;
        start_removal(self.path.join(OBSOLETE_DIRECTORY_NAME));
        Ok(())
    }

    /// Waits for the space that [`Self::reset_data_directory`] frees in the background.
    pub fn complete_removal(&self) {
        // The background thread reports a failure.
        let _ = fs::remove_dir_all(self.path.join(OBSOLETE_DIRECTORY_NAME));
    }

    /// Listens at `name` in the data directory.
    pub fn bind_socket(&self, name: &str) -> Result<UnixListener> {
        let path = self.data_directory.join(name);
        UnixListener::bind(&path).with_path(&path)
    }

    /// Creates the file `name` in the data directory.
    pub fn write_file(&self, name: &str, contents: impl AsRef<[u8]>) -> Result<()> {
        let path = self.data_directory.join(name);
        refuse_links(&path).with_path(&path)?;
        path.parent().map_or(Ok(()), fs::create_dir_all).with_path(&path)?;
        File::create_new(&path)
            .and_then(|mut file| file.write_all(contents.as_ref()))
            .with_path(&path)
    }
}

/// Root's rights are used only if those of `account` give no directory that it owns.
fn open_directory(path: &Path, account: &Account) -> io::Result<File> {
    let result = fs::create_dir_all(path).and_then(|()| File::open(path));
    match (result, account.get_ids()) {
        (result, None) => result,
        (Ok(directory), Some((user, _))) if directory.metadata()?.uid() == user => Ok(directory),
        _ => run_unrestricted(|| account.create_directory(path)),
    }
}

fn start_removal(directory: PathBuf) {
    if directory.exists() {
        std::thread::spawn(move || {
            if let Err(error) = fs::remove_dir_all(&directory).with_path(&directory) {
                tracing::warn!(%error, "cannot remove the files of the previous run");
            }
        });
    }
}

/// Processes of an earlier run reach the agent's socket through their working directory, so
/// replacing that directory keeps them from reaching the new agent. A later call completes an
/// interrupted one.
fn replace_data_directory(data_directory: &Path) -> io::Result<()> {
    let previous_directory = data_directory.with_extension("previous");
    if data_directory.exists() && !previous_directory.exists() {
        fs::rename(data_directory, &previous_directory)?;
    }
    let cache_directory = get_segment_cache_directory(data_directory);
    for path in [data_directory, &cache_directory] {
        DirBuilder::new().mode(0o700).recursive(true).create(path)?;
    }
    if !previous_directory.exists() {
        return Ok(());
    }
    for entry in previous_directory.read_dir()? {
        let entry = entry?;
        let kind = classify_path(&entry.file_name().to_string_lossy());
        if [FileKind::User, FileKind::Log].contains(&kind) && !entry.file_type()?.is_socket() {
            fs::rename(entry.path(), data_directory.join(entry.file_name()))?;
        }
        let cached_path = cache_directory.join(entry.file_name());
        if SLRU_DIRECTORIES.iter().any(|path| Path::new(path).starts_with(entry.file_name()))
            && entry.file_type()?.is_dir()
            && !cached_path.exists()
        {
            fs::rename(entry.path(), cached_path)?;
        }
    }
    let obsolete_directory = data_directory.with_file_name(OBSOLETE_DIRECTORY_NAME);
    if obsolete_directory.exists() {
        fs::remove_dir_all(&obsolete_directory)?;
    }
    if previous_directory.join("base").exists() {
        fs::rename(previous_directory.join("base"), obsolete_directory)?;
    }
    fs::remove_dir_all(previous_directory)
}
