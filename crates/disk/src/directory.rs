//! A node's data directory: its lock, its identity file and its free space.

use std::fs::{self, File, TryLockError};
use std::io::{self, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use rustix::fs::{FallocateFlags, Mode, OFlags};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use surgepage_format::compute_checksum;
use uuid::Uuid;

const IDENTITY_FILE: &str = "identity.toml";
const TEMPORARY_SUFFIX: &str = ".tmp";

/// The size that a disk writes atomically.
const SECTOR_BYTES: usize = 512;

/// Starts the line of a metadata file that names the node which wrote it.
const OWNER_PREFIX: &str = "# written by ";

/// Whose data a directory holds. It is the contents of `identity.toml`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Identity {
    /// The version of the directory's layout.
    pub format_version: u32,
    /// The cluster.
    pub cluster_id: Uuid,
    /// The node, such as `log-replica:0` or `page-server:3`.
    pub node: String,
}

/// A data directory that cannot be used.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes its fields")]
pub enum DirectoryError {
    /// A file operation failed, or the identity file is invalid.
    #[error("data directory {path}: {error}")]
    Io { path: PathBuf, error: io::Error },
    /// Another process holds the lock.
    #[error("data directory {path} is in use by another process")]
    Locked { path: PathBuf },
    /// The directory has data, but nothing says whose.
    #[error(
        "data directory {path} holds {file_name} but no {IDENTITY_FILE}, so its owner is unknown. \
         Restore {IDENTITY_FILE}, or move the directory aside, since it may be the last copy"
    )]
    MissingIdentity { path: PathBuf, file_name: String },
    /// The node could not free space on this file system.
    #[error(
        "the file system of data directory {path} {cause}, so a full disk would stop writes for \
         good. Use ext4 or XFS with blocks of 4 KiB"
    )]
    FileSystem { path: PathBuf, cause: String },
    /// The directory belongs to another cluster, node or release.
    #[error("data directory {path} has {key} {found}, but this node expects {expected}")]
    Mismatch { path: PathBuf, key: &'static str, found: String, expected: String },
}

/// The size of a file system.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct DiskSpace {
    /// The bytes that an unprivileged process can still allocate.
    pub free_bytes: u64,
    /// The capacity.
    pub total_bytes: u64,
}

/// A data directory, locked against other processes until it is dropped.
#[derive(Debug)]
pub struct DataDirectory {
    path: PathBuf,
    locked_directory: File,
    /// The node and the cluster of the identity file, if that is readable.
    owner: Option<String>,
}

impl DataDirectory {
    /// Locks the directory `path` and checks that it has `identity`. A missing directory is
    /// created, and an empty one gets an identity file.
    pub fn open(path: &Path, identity: &Identity) -> Result<Self, DirectoryError> {
        let to_error = |error| DirectoryError::Io { path: path.to_owned(), error };
        fs::DirBuilder::new().recursive(true).mode(0o700).create(path).map_err(to_error)?;
        let mut directory = Self::open_existing(path)?;
        if !fs::exists(path.join(IDENTITY_FILE)).map_err(to_error)? {
            if let Some(file_name) = directory.find_data_file().map_err(to_error)? {
                return Err(DirectoryError::MissingIdentity { path: path.into(), file_name });
            }
            directory.write_identity(identity).map_err(to_error)?;
            directory = directory.load_owner();
            sync_directory(&path.join("..")).map_err(to_error)?;
        }
        let found = directory.read_identity()?;
        for (key, found, expected) in [
            (
                "format_version",
                found.format_version.to_string(),
                identity.format_version.to_string(),
            ),
            ("cluster_id", found.cluster_id.to_string(), identity.cluster_id.to_string()),
            ("node", found.node, identity.node.clone()),
        ] {
            if found != expected {
                return Err(DirectoryError::Mismatch { path: path.into(), key, found, expected });
            }
        }
        Ok(directory)
    }

    /// Locks the existing directory `path` without changing it, for offline tools.
    pub fn open_existing(path: &Path) -> Result<Self, DirectoryError> {
        let to_error = |error| DirectoryError::Io { path: path.to_owned(), error };
        let locked_directory = File::open(path).map_err(to_error)?;
        match locked_directory.try_lock() {
            Ok(()) => {
                Ok(Self { path: path.to_owned(), locked_directory, owner: None }.load_owner())
            }
            Err(TryLockError::WouldBlock) => Err(DirectoryError::Locked { path: path.to_owned() }),
            Err(TryLockError::Error(error)) => Err(to_error(error)),
        }
    }

    fn load_owner(self) -> Self {
        let identity = self.read_identity().ok();
        let owner = identity.map(|own| format!("{} of cluster {}", own.node, own.cluster_id));
        Self { owner, ..self }
    }

    /// Returns the name of an entry that a new directory would not have. The identity file,
    /// unfinished metadata files, hidden files and `lost+found` do not count.
    pub fn find_data_file(&self) -> io::Result<Option<String>> {
        for entry in fs::read_dir(&self.path)? {
            let name = entry?.file_name().to_string_lossy().into_owned();
            let is_ignored = [IDENTITY_FILE, "lost+found"].contains(&name.as_str())
                || name.starts_with('.')
                || name.ends_with(TEMPORARY_SUFFIX);
            if !is_ignored {
                return Ok(Some(name));
            }
        }
        Ok(None)
    }

    /// Reads the identity file.
    pub fn read_identity(&self) -> Result<Identity, DirectoryError> {
        let missing_error =
            || io::Error::new(io::ErrorKind::NotFound, format!("no {IDENTITY_FILE}"));
        (self.read_metadata(IDENTITY_FILE).and_then(|identity| identity.ok_or_else(missing_error)))
            .map_err(|error| DirectoryError::Io { path: self.path.clone(), error })
    }

    /// Replaces the identity file, atomically and durably. A change that keeps its length, such
    /// as a new `format_version`, overwrites its only sector, and so needs no free space.
    pub fn write_identity(&self, identity: &Identity) -> io::Result<()> {
        let path = self.path.join(IDENTITY_FILE);
        let text = self.encode_metadata(IDENTITY_FILE, identity)?;
        let has_same_length = fs::metadata(&path).is_ok_and(|old| old.len() == text.len() as u64);
        if !has_same_length || text.len() > SECTOR_BYTES {
            return self.write_metadata(IDENTITY_FILE, identity);
        }
        let mut file = File::options().write(true).open(path)?;
        file.write_all(text.as_bytes())?;
        file.sync_all()
    }

    /// Returns the directory's path.
    pub fn get_path(&self) -> &Path {
        &self.path
    }

    /// Returns the size of the directory's file system.
    pub fn get_disk_space(&self) -> io::Result<DiskSpace> {
        let statistics = rustix::fs::fstatvfs(&self.locked_directory)?;
        Ok(DiskSpace {
            free_bytes: statistics.f_bavail * statistics.f_frsize,
            // As in `df`, reserved blocks count as neither used nor free.
            total_bytes: (statistics.f_blocks - statistics.f_bfree + statistics.f_bavail)
                * statistics.f_frsize,
        })
    }

    /// Allocates `byte_count` bytes to a file without a name. Dropping it frees them. It blocks.
    pub fn reserve_space(&self, byte_count: u64) -> io::Result<File> {
        let flags = OFlags::TMPFILE | OFlags::WRONLY | OFlags::CLOEXEC;
        let file = rustix::fs::openat(&self.locked_directory, ".", flags, Mode::WUSR)?;
        rustix::fs::fallocate(&file, FallocateFlags::empty(), 0, byte_count)?;
        Ok(file.into())
    }

    /// Reads the file `name` of [`Self::write_metadata`], if it exists. A file that another node
    /// wrote is an error.
    pub fn read_metadata<T: DeserializeOwned>(&self, name: &str) -> io::Result<Option<T>> {
        let path = self.path.join(name);
        let parse_file = |bytes: Vec<u8>| {
            let text = &bytes[..bytes.len().saturating_sub(format_checksum_line(&[]).len())];
            if !bytes.ends_with(format_checksum_line(text).as_bytes()) {
                return Err(io::Error::other("it fails its checksum"));
            }
            let text = str::from_utf8(text).map_err(io::Error::other)?;
            let writer = text.lines().next_back().and_then(|line| line.strip_prefix(OWNER_PREFIX));
            if let Some((writer, owner)) = writer.zip(self.owner.as_deref())
                && writer != owner
            {
                return Err(io::Error::other(format!("it belongs to {writer}, not to {owner}")));
            }
            toml::from_str(text).map_err(io::Error::other)
        };
        match fs::read(&path).and_then(parse_file) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            result => result.map(Some).map_err(|error| {
                io::Error::new(error.kind(), format!("cannot read {}: {error}", path.display()))
            }),
        }
    }

    /// Replaces the small file `name` with `value` as TOML and a checksum, atomically and durably.
    /// It blocks.
    pub fn write_metadata(&self, name: &str, value: &impl Serialize) -> io::Result<()> {
        let text = self.encode_metadata(name, value)?;
        let temporary_path = self.path.join(format!("{name}{TEMPORARY_SUFFIX}"));
        let mut file = crate::wait_for_descriptor(|| File::create(&temporary_path))?;
        file.write_all(text.as_bytes())?;
        file.sync_all()?;
        fs::rename(temporary_path, self.path.join(name))?;
        self.locked_directory.sync_all()
    }

    fn encode_metadata(&self, name: &str, value: &impl Serialize) -> io::Result<String> {
        let mut text = toml::to_string(value).map_err(io::Error::other)?;
        if let Some(owner) = self.owner.as_ref().filter(|_| name != IDENTITY_FILE) {
            text += &format!("{OWNER_PREFIX}{owner}\n");
        }
        text += &format_checksum_line(text.as_bytes());
        Ok(text)
    }
}

fn format_checksum_line(text: &[u8]) -> String {
    format!("# crc32c {:08x}\n", compute_checksum(text))
}

/// Makes the creation, renaming and removal of the files in `directory` durable. It blocks.
pub fn sync_directory(directory: &Path) -> io::Result<()> {
    crate::wait_for_descriptor(|| File::open(directory))?.sync_all()
}
