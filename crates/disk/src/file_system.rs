//! Checks that a file system frees and reuses space as a node's budget assumes.

use std::fs::File;
use std::io;
use std::os::unix::fs::MetadataExt;

use rustix::fs::FallocateFlags;
use surgepage_format::PAGE_SIZE;

use crate::{DataDirectory, DirectoryError};

/// The `f_type` and the name of each file system on which an overwrite needs free space. On btrfs,
/// `FS_NOCOW_FL` prevents that, but a hole still frees nothing until its whole extent is unused.
const COPY_ON_WRITE_FILE_SYSTEMS: [(u32, &str); 4] =
    [(0x9123_683e, "btrfs"), (0x2fc1_2fc1, "ZFS"), (0xca45_1a4e, "bcachefs"), (0x3434, "NILFS")];

/// What a node needs in order to free space on a full disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SpaceReuse {
    /// It overwrites files that it has allocated.
    Overwrites,
    /// It also deallocates single pages, and holds a reserve in a file without a name.
    OverwritesAndHoles,
}

impl DataDirectory {
    /// Refuses a directory without data if its file system lacks `reuse`. With data, it only warns.
    pub fn check_file_system(&self, reuse: SpaceReuse) -> Result<(), DirectoryError> {
        let path = self.get_path().to_owned();
        let to_error = |error| DirectoryError::Io { path: path.clone(), error };
        let file_system = rustix::fs::statfs(&path).map_err(|error| to_error(error.into()))?;
        let cause = match (describe_copy_on_write(file_system.f_type as u32), reuse) {
            (None, SpaceReuse::OverwritesAndHoles) => describe_hole_probe(self.probe_hole()),
            (cause, _) => cause,
        };
        let Some(cause) = cause else { return Ok(()) };
        let has_data = self.find_data_file().map_err(to_error)?.is_some();
        let error = DirectoryError::FileSystem { path, cause };
        if !has_data {
            return Err(error);
        }
        tracing::warn!("{error}");
        Ok(())
    }

    /// Returns whether a hole of one page frees space. `f_bsize` omits ext4's `bigalloc` clusters.
    fn probe_hole(&self) -> io::Result<bool> {
        let count_blocks = |file: &File| file.metadata().map(|metadata| metadata.blocks());
        let file = self.reserve_space(2 * PAGE_SIZE as u64)?;
        let initial_block_count = count_blocks(&file)?;
        let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        rustix::fs::fallocate(&file, flags, 0, PAGE_SIZE as u64)?;
        Ok(count_blocks(&file)? < initial_block_count)
    }
}

fn describe_copy_on_write(file_system_type: u32) -> Option<String> {
    let (_, name) =
        COPY_ON_WRITE_FILE_SYSTEMS.iter().find(|(magic, _)| *magic == file_system_type)?;
    Some(format!("is {name}, which copies on write"))
}

fn describe_hole_probe(frees_space: io::Result<bool>) -> Option<String> {
    match frees_space {
        Ok(false) => Some(format!("allocates blocks of over {PAGE_SIZE} bytes")),
        Err(error) if error.kind() == io::ErrorKind::Unsupported => {
            Some("lacks O_TMPFILE, fallocate or hole punching".to_owned())
        }
        // A full or failing disk shows nothing about its file system.
        Ok(true) | Err(_) => None,
    }
}

#[cfg(test)]
mod tests {
    use rustix::io::Errno;

    use super::*;

    #[test]
    fn only_a_lasting_property_of_the_file_system_is_refused() {
        assert!(describe_copy_on_write(libc::BTRFS_SUPER_MAGIC as u32).unwrap().contains("btrfs"));
        assert_eq!(describe_copy_on_write(libc::EXT4_SUPER_MAGIC as u32), None);
        assert!(describe_hole_probe(Ok(false)).unwrap().contains("8192 bytes"));
        assert!(describe_hole_probe(Err(Errno::OPNOTSUPP.into())).unwrap().contains("O_TMPFILE"));
        assert_eq!(describe_hole_probe(Err(Errno::NOSPC.into())), None);
    }

    #[test]
    fn probe_of_tmpfs_frees_a_page_and_leaves_no_file() {
        let path = tempfile::tempdir_in("/dev/shm").unwrap();
        let directory = DataDirectory::open_existing(path.path()).unwrap();
        assert!(directory.probe_hole().unwrap());
        assert_eq!(path.path().read_dir().unwrap().count(), 0);
    }
}
