//! The operating system account under which PostgreSQL runs.

use std::io;
use std::os::unix::fs::MetadataExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use nix::unistd::{Uid, User};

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

    /// Makes the account the owner of `path` and everything under it. Follows no symbolic link.
    pub fn take_ownership(&self, path: &Path) -> io::Result<()> {
        self.take_ownership_except(path, &[])
    }

    /// Like [`Self::take_ownership`], without the trees at `excluded_paths`.
    pub fn take_ownership_except(&self, path: &Path, excluded_paths: &[PathBuf]) -> io::Result<()> {
        let Some(user) = &self.unprivileged_user else { return Ok(()) };
        let metadata = path.symlink_metadata()?;
        if metadata.is_dir() {
            for entry in path.read_dir()? {
                let path = entry?.path();
                if !excluded_paths.contains(&path) {
                    self.take_ownership_except(&path, excluded_paths)?;
                }
            }
        }
        if (metadata.uid(), metadata.gid()) == (user.uid.as_raw(), user.gid.as_raw()) {
            return Ok(());
        }
        std::os::unix::fs::lchown(path, Some(user.uid.as_raw()), Some(user.gid.as_raw()))
    }
}
