//! The operating system account under which PostgreSQL runs.

use std::ffi::{OsStr, OsString};
use std::fs::{File, Metadata};
use std::io;
use std::os::fd::{AsFd, AsRawFd};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use nix::unistd::{Uid, User};
use rustix::fs::{self, AtFlags, CWD, Dir, Mode, OFlags, openat};
use rustix::io::Errno;

/// The caller's account, or an unprivileged one if the caller is root.
#[derive(Clone, Debug)]
pub struct Account {
    unprivileged_user: Option<User>,
}

impl Account {
    /// Selects the account.
    pub fn select() -> io::Result<Self> {
        if !Uid::effective().is_root() {
            return Ok(Self { unprivileged_user: None });
        }
        let user =
            User::from_name("postgres")?.or(User::from_name("nobody")?).ok_or_else(|| {
                io::Error::other(
                    "PostgreSQL cannot run as root, and there is no user postgres or nobody",
                )
            })?;
        Ok(Self { unprivileged_user: Some(user) })
    }

    /// Makes `command` run under the account.
    pub fn configure_command(&self, command: &mut Command) {
        if let Some(user) = &self.unprivileged_user {
            // The account may be unable to enter the caller's working and home directories.
            command.uid(user.uid.as_raw()).gid(user.gid.as_raw());
            command.current_dir("/").env("HOME", &user.dir);
        }
    }

    /// Returns the user id and the group id, if they differ from the caller's.
    pub fn get_ids(&self) -> Option<(u32, u32)> {
        self.unprivileged_user.as_ref().map(|user| (user.uid.as_raw(), user.gid.as_raw()))
    }

    /// Makes the account the owner of `path` and everything under it. Follows no symbolic link.
    pub fn take_ownership(&self, path: &Path) -> io::Result<()> {
        self.take_ownership_at(CWD, path)
    }

    /// Like [`Self::take_ownership`], for `path` in `directory`. Each file is inspected and changed
    /// through one descriptor, so the account may replace names meanwhile. A file with a second
    /// hard link may belong elsewhere, and keeps its owner.
    pub fn take_ownership_at(&self, directory: impl AsFd, path: &Path) -> io::Result<()> {
        let Some((user_id, group_id)) = self.get_ids() else { return Ok(()) };
        let flags = OFlags::PATH | OFlags::NOFOLLOW | OFlags::CLOEXEC;
        let file = File::from(openat(directory, path, flags, Mode::empty())?);
        let metadata = file.metadata()?;
        if metadata.is_dir() {
            for name in list_directory(&file)? {
                match self.take_ownership_at(file.as_fd(), &name) {
                    Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                    result => result?,
                }
            }
        }
        if (metadata.uid(), metadata.gid()) != (user_id, group_id)
            && (metadata.is_dir() || metadata.nlink() == 1)
        {
            if metadata.is_file() && get_transferred_mode(&metadata) != metadata.mode() {
                // `fchmod` does not accept a descriptor with `O_PATH`.
                let path = format!("/proc/self/fd/{}", file.as_raw_fd());
                fs::chmod(path, Mode::from(get_transferred_mode(&metadata)))?;
            }
            let (user, group) = (fs::Uid::from_raw(user_id), fs::Gid::from_raw(group_id));
            fs::chownat(&file, "", Some(user), Some(group), AtFlags::EMPTY_PATH)?;
        }
        Ok(())
    }

    /// Opens the directory `path`, and creates it and its parents if they are missing. Follows no
    /// symbolic link of the account, which could lead to any directory of the caller.
    pub fn create_directory(&self, path: &Path) -> io::Result<File> {
        const MAX_LINK_COUNT: usize = 40;
        let split_path = |path: &Path| Vec::from_iter(path.iter().rev().map(OsString::from));
        let (mut names, mut link_count) = (split_path(&std::path::absolute(path)?), 0);
        let mut directory = File::open("/")?;
        while let Some(name) = names.pop() {
            let flags = OFlags::PATH | OFlags::NOFOLLOW | OFlags::CLOEXEC;
            let open_entry = || openat(&directory, &name, flags, Mode::empty());
            let file = File::from(match open_entry() {
                Err(Errno::NOENT) => match fs::mkdirat(&directory, &name, Mode::from(0o777)) {
                    Ok(()) | Err(Errno::EXIST) => open_entry()?,
                    Err(error) => return Err(error.into()),
                },
                result => result?,
            });
            let metadata = file.metadata()?;
            if !metadata.is_symlink() {
                directory = file;
            } else if self.get_ids().is_some_and(|(user_id, _)| user_id == metadata.uid()) {
                return Err(io::Error::other(format!(
                    "{} is a symbolic link of PostgreSQL's account, to a directory that this \
                     account does not own",
                    name.display()
                )));
            } else if link_count == MAX_LINK_COUNT {
                return Err(Errno::LOOP.into());
            } else {
                let target = fs::readlinkat(&file, "", Vec::new())?;
                names.extend(split_path(OsStr::from_bytes(target.as_bytes()).as_ref()));
                link_count += 1;
            }
        }
        Ok(directory)
    }
}

/// Returns the mode that a regular file must have once the account owns it or its copy. PostgreSQL
/// lets the group read a private key only while root owns it.
pub fn get_transferred_mode(metadata: &Metadata) -> u32 {
    const GROUP_READ: u32 = 0o040;
    let mode = metadata.mode();
    if metadata.uid() == 0 && mode & 0o077 == GROUP_READ { mode & !GROUP_READ } else { mode }
}

/// Returns the names of the entries of the open `directory`.
pub fn list_directory(directory: &File) -> io::Result<Vec<PathBuf>> {
    let flags = OFlags::DIRECTORY | OFlags::CLOEXEC;
    let mut names = Vec::new();
    for entry in Dir::new(openat(directory, ".", flags, Mode::empty())?)? {
        match entry?.file_name().to_bytes() {
            b"." | b".." => {}
            name => names.push(OsStr::from_bytes(name).into()),
        }
    }
    Ok(names)
}
