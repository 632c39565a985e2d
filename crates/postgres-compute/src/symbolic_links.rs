//! Keeps an agent from replacing or deleting files outside its directory through a link.
//!
//! A node's directory has a canonical path, so any link in a path below it is unexpected. These
//! checks catch mistakes. They are no defence, which is why the agent has only PostgreSQL's rights.

use std::fs::{File, OpenOptions};
use std::io;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

/// Fails if `path` or one of its ancestors is a symbolic link.
pub fn refuse_links(path: &Path) -> io::Result<()> {
    match path.ancestors().find(|ancestor| ancestor.is_symlink()) {
        Some(link) => Err(io::Error::other(format!(
            "{} is a symbolic link, which a compute node does not follow",
            link.display()
        ))),
        None => Ok(()),
    }
}

pub fn open_without_links(options: &mut OpenOptions, path: &Path) -> io::Result<File> {
    refuse_links(path)?;
    options.custom_flags(nix::libc::O_NOFOLLOW).open(path)
}
