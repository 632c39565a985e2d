//! The blocking file operations of a directory archive.

use std::fs::{self, DirBuilder, File, Permissions};
use std::io;
use std::ops::Range;
use std::os::unix::fs::{DirBuilderExt, FileExt, PermissionsExt};
use std::path::Path;
use std::time::Duration;

use object_store::path::Path as ObjectPath;
use object_store::{ObjectMeta, PutMode};
use rustix::fs::{Advice, Timespec, Timestamps, UTIME_NOW, fadvise};

use super::WriteOrder;
use crate::direct_write::{CHUNK_BYTES, write_direct};
use crate::paths::{IDENTITY_PATH, TOMBSTONE_PATH};

/// Holds objects while they are written.
pub const STAGING_DIRECTORY: &str = "staging";

/// The names of staged files start with it.
pub const STAGED_FILE_PREFIX: &str = ".tmp";

/// Nodes and PostgreSQL may run as different users of one group, so the umask does not apply.
const FILE_MODE: u32 = 0o660;

/// The set-group-ID bit gives new files the directory's group.
const DIRECTORY_MODE: u32 = 0o2770;

/// The mode between `mkdir` and `chmod`. The sticky bit, which no umask clears, tells a directory
/// whose creator was killed there from one whose mode an operator has set.
const INCOMPLETE_DIRECTORY_MODE: u32 = 0o1750;

/// The bits of [`INCOMPLETE_DIRECTORY_MODE`] that do not depend on the umask.
const INCOMPLETE_MASK: u32 = 0o1027;

/// The pause after a deletion is this many times its duration, up to the maximum.
const DELETION_PAUSE_RATIO: u32 = 10;
const MAX_DELETION_PAUSE: Duration = Duration::from_millis(50);

/// Creates the archive's directory and its ancestors, unless they exist.
pub fn create_root(root: &Path) -> io::Result<()> {
    let missing_count = root.ancestors().take_while(|path| !path.exists()).count();
    root.parent().map_or(Ok(()), fs::create_dir_all)?;
    create_directory(root)?;
    let root = root.canonicalize()?;
    root.ancestors().skip(1).take(missing_count).try_for_each(|path| File::open(path)?.sync_all())
}

/// A deleted branch can be listed, but takes no write.
pub fn check_mounted(root: &Path) -> io::Result<()> {
    check_identity_file(root).or_else(|error| match fs::exists(root.join(TOMBSTONE_PATH))? {
        true => Ok(()),
        false => Err(error),
    })
}

fn check_identity_file(root: &Path) -> io::Result<()> {
    if fs::exists(root.join(IDENTITY_PATH))? {
        return Ok(());
    }
    Err(io::Error::other("the archive has disappeared; is its file system mounted?"))
}

fn create_directory(directory: &Path) -> io::Result<()> {
    match DirBuilder::new().mode(INCOMPLETE_DIRECTORY_MODE).create(directory) {
        Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {
            if fs::metadata(directory)?.permissions().mode() & INCOMPLETE_MASK
                != INCOMPLETE_DIRECTORY_MODE & INCOMPLETE_MASK
            {
                return Ok(());
            }
        }
        result => result?,
    }
    fs::set_permissions(directory, Permissions::from_mode(DIRECTORY_MODE)).map_err(|error| {
        let action =
            format!("cannot set the mode of {} to {DIRECTORY_MODE:o}", directory.display());
        io::Error::new(error.kind(), format!("{action}: {error}"))
    })
}

/// Like [`fs::create_dir_all`], but never creates `root`, which may have just disappeared.
fn create_subdirectory(root: &Path, directory: &Path) -> io::Result<()> {
    let Some(parent) = directory.parent().filter(|_| directory != root) else { return Ok(()) };
    create_subdirectory(root, parent)?;
    create_directory(directory)
}

/// Has the contract of [`super::Backend::put_in_order`].
pub fn write_file(
    root: &Path,
    destination: &Path,
    bytes: &[u8],
    mode: &PutMode,
    order: WriteOrder,
) -> io::Result<bool> {
    if *destination != root.join(IDENTITY_PATH) {
        check_identity_file(root)?;
    }
    let staging_directory = root.join(STAGING_DIRECTORY);
    create_subdirectory(root, &staging_directory)?;
    let staged = tempfile::NamedTempFile::with_prefix_in(STAGED_FILE_PREFIX, staging_directory)?;
    staged.as_file().set_permissions(Permissions::from_mode(FILE_MODE))?;
    write_direct(staged.as_file(), 0, bytes)?;
    staged.as_file().set_len(bytes.len() as u64)?;
    staged.as_file().sync_all()?;
    let directory = destination.parent().unwrap_or(root);
    create_subdirectory(root, directory)?;
    let is_written = order.publish_in_order(|| {
        let persisted = match mode {
            PutMode::Create => staged.persist_noclobber(destination),
            _ => staged.persist(destination),
        };
        match persisted {
            Err(failure) if failure.error.kind() == io::ErrorKind::AlreadyExists => Ok(false),
            result => Ok(result.map(|_| true)?),
        }
    })?;
    sync_ancestors(root, directory)?;
    // After an unmount since the first check, the object is in the mount point's own file system.
    check_identity_file(root).map(|()| is_written)
}

fn sync_ancestors(root: &Path, directory: &Path) -> io::Result<()> {
    let mut directories = directory.ancestors().take_while(|ancestor| ancestor.starts_with(root));
    directories.try_for_each(|directory| File::open(directory)?.sync_all())
}

/// Reads `range` of `file` into `bytes`, in chunks. The kernel's read-ahead would queue megabytes at
/// once, before the page reads that share the device.
pub fn read_range(file: &File, range: Range<u64>, mut bytes: Vec<u8>) -> io::Result<Vec<u8>> {
    fadvise(file, 0, None, Advice::Random)?;
    bytes.resize((range.end - range.start) as usize, 0);
    let mut chunks = bytes.chunks_mut(CHUNK_BYTES).zip(range.step_by(CHUNK_BYTES));
    chunks.try_for_each(|(chunk, offset)| {
        file.read_exact_at(chunk, offset).inspect(|()| surgepage_disk::yield_if_background())
    })?;
    Ok(bytes)
}

/// Leaves the device to page reads after a deletion that took `deletion_time`. On a file system
/// mounted with `discard`, each deletion occupies it.
pub fn pause_after_deletion(deletion_time: Duration) {
    std::thread::sleep((deletion_time * DELETION_PAUSE_RATIO).min(MAX_DELETION_PAUSE));
}

/// Makes the deletion of `file` durable, which may have removed its empty ancestors too.
pub fn sync_deletion(root: &Path, file: &Path) -> io::Result<()> {
    for directory in file.ancestors().skip(1).take_while(|ancestor| ancestor.starts_with(root)) {
        match File::open(directory) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            result => return result?.sync_all(),
        }
    }
    check_mounted(root)
}

/// Makes the entries of `directory` durable, whoever wrote them.
pub fn sync_directory(root: &Path, directory: &Path) -> io::Result<()> {
    // After a failed sync, the next one can succeed without a write, unless something has changed.
    let now = Timespec { tv_sec: 0, tv_nsec: UTIME_NOW };
    let timestamps = Timestamps { last_access: now, last_modification: now };
    rustix::fs::futimens(File::open(directory)?, &timestamps)?;
    sync_ancestors(root, directory)
}

/// Returns whether there is an object at any depth under `path`.
pub fn holds_object(root: &Path, path: &ObjectPath) -> io::Result<bool> {
    let (objects, directories) = list_entries(root, path, None)?;
    let check_directory = |is_found, path| Ok(is_found || holds_object(root, path)?);
    directories.iter().try_fold(!objects.is_empty(), check_directory)
}

/// Returns the objects and the directories that are directly under `path` and sort after `offset`.
/// Unlike the library's listing, it fails if it cannot inspect an entry.
pub fn list_entries(
    root: &Path,
    path: &ObjectPath,
    offset: Option<&ObjectPath>,
) -> io::Result<(Vec<ObjectMeta>, Vec<ObjectPath>)> {
    use io::ErrorKind::{NotADirectory, NotFound};
    let (mut objects, mut directories) = (Vec::new(), Vec::new());
    let entries = match fs::read_dir(root.join(path.as_ref())) {
        Err(error) if matches!(error.kind(), NotFound | NotADirectory) => None,
        result => Some(result?),
    };
    for entry in entries.into_iter().flatten() {
        let entry = entry?;
        let location = ObjectPath::parse(format!("{path}/{}", entry.file_name().display())).ok();
        let Some(location) = location.filter(|location| Some(location) > offset) else { continue };
        let metadata = match fs::metadata(entry.path()) {
            // It was deleted during the listing.
            Err(error) if error.kind() == NotFound && !entry.path().is_symlink() => continue,
            result => result?,
        };
        if metadata.is_dir() {
            directories.push(location);
        } else {
            let (last_modified, size) = (metadata.modified()?.into(), metadata.len());
            objects.push(ObjectMeta { location, last_modified, size, e_tag: None, version: None });
        }
    }
    Ok((objects, directories))
}
