//! The blocking file operations of a directory archive.

use std::fs::{self, File, Permissions};
use std::io;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use object_store::PutMode;

use crate::direct_write::write_direct;
use crate::paths::IDENTITY_PATH;

/// Holds objects while they are written.
pub const STAGING_DIRECTORY: &str = "staging";

/// Nodes and PostgreSQL may run as different users of one group, so the umask does not apply.
const FILE_MODE: u32 = 0o660;

/// The set-group-ID bit gives new files the directory's group.
const DIRECTORY_MODE: u32 = 0o2770;

/// Creates the archive's directory and its ancestors, unless they exist.
pub fn create_root(root: &Path) -> io::Result<()> {
    root.parent().map_or(Ok(()), fs::create_dir_all)?;
    create_directory(root)
}

pub fn check_identity_file(root: &Path) -> io::Result<()> {
    if fs::exists(root.join(IDENTITY_PATH))? {
        return Ok(());
    }
    Err(io::Error::other("the archive has disappeared; is its file system mounted?"))
}

fn create_directory(directory: &Path) -> io::Result<()> {
    match fs::create_dir(directory) {
        Err(error) if error.kind() == io::ErrorKind::AlreadyExists => Ok(()),
        Err(error) => Err(error),
        Ok(()) => fs::set_permissions(directory, Permissions::from_mode(DIRECTORY_MODE)),
    }
}

/// Like [`fs::create_dir_all`], but never creates `root`, which may have just disappeared.
fn create_subdirectory(root: &Path, directory: &Path) -> io::Result<()> {
    let Some(parent) = directory.parent().filter(|_| directory != root) else { return Ok(()) };
    create_subdirectory(root, parent)?;
    create_directory(directory)
}

/// Has the contract of [`super::Backend::put`].
pub fn write_file(
    root: &Path,
    destination: &Path,
    bytes: &[u8],
    mode: &PutMode,
) -> io::Result<bool> {
    if *destination != root.join(IDENTITY_PATH) {
        check_identity_file(root)?;
    }
    let staging_directory = root.join(STAGING_DIRECTORY);
    create_subdirectory(root, &staging_directory)?;
    let staged = tempfile::NamedTempFile::new_in(staging_directory)?;
    staged.as_file().set_permissions(Permissions::from_mode(FILE_MODE))?;
    write_direct(staged.as_file(), 0, bytes)?;
    staged.as_file().set_len(bytes.len() as u64)?;
    staged.as_file().sync_all()?;
    let directory = destination.parent().unwrap_or(root);
    create_subdirectory(root, directory)?;
    let persisted = match mode {
        PutMode::Create => staged.persist_noclobber(destination),
        _ => staged.persist(destination),
    };
    let is_written = match persisted {
        Err(failure) if failure.error.kind() == io::ErrorKind::AlreadyExists => false,
        result => result.map(|_| true)?,
    };
    let mut directories = directory.ancestors().take_while(|ancestor| ancestor.starts_with(root));
    directories.try_for_each(|directory| File::open(directory)?.sync_all())?;
    // After an unmount since the first check, the object is in the mount point's own file system.
    check_identity_file(root).map(|()| is_written)
}
