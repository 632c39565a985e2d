//! The file of a replica's high-water mark, which must end with a reboot and must not be part of a
//! copy of the data directory.
//!
//! The mark is followed by a checksum of that directory's path, since a copy of `cluster.toml` with
//! other directories has the same mark path. Outside `/dev/shm`, the kernel's boot id follows too.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use surgepage_config::ClusterConfig;
use surgepage_format::compute_checksum;
use surgepage_log::storage::{BLOCK_BYTES, RECORD_BYTES};
use surgepage_protocol::ReplicaId;

const DEFAULT_DIRECTORY: &str = "/dev/shm";
/// The file in the data directory that names the mark's directory, once `--mark-dir` has been used.
const LOCATION_FILE: &str = ".mark-directory";
const BOOT_ID_PATH: &str = "/proc/sys/kernel/random/boot_id";

/// Returns the path of a replica's high-water mark.
pub fn get_mark_path(config: &ClusterConfig, id: ReplicaId) -> PathBuf {
    let directory = config.mark_directory.as_deref().unwrap_or(Path::new(DEFAULT_DIRECTORY));
    directory.join(format_file_name(config, id))
}

fn format_file_name(config: &ClusterConfig, id: ReplicaId) -> String {
    format!("surgepage-{}-{id}.mark", config.cluster_id)
}

pub(crate) struct MarkFile {
    file: File,
    path: PathBuf,
    suffix: Vec<u8>,
}

impl MarkFile {
    pub fn open(config: &ClusterConfig, id: ReplicaId, data_directory: &Path) -> io::Result<Self> {
        let path = get_mark_path(config, id);
        let open_mark = || {
            let checksum =
                compute_checksum(data_directory.canonicalize()?.as_os_str().as_encoded_bytes());
            let suffix = checksum.to_le_bytes().to_vec();
            let Some(directory) = &config.mark_directory else {
                let mark_file = Self::open_path(&path, suffix)?;
                if data_directory.join(LOCATION_FILE).try_exists()? {
                    mark_file.record_location(Path::new(DEFAULT_DIRECTORY), data_directory)?;
                }
                return Ok(mark_file);
            };
            fs::create_dir_all(directory)?;
            if fs::metadata(directory)?.dev() == fs::metadata(data_directory)?.dev()
                && !surgepage_disk::is_memory_backed(&rustix::fs::statfs(directory)?)
            {
                return Err(io::Error::other(
                    "--mark-dir is on the file system of the data directory, so a restored snapshot \
                     would include the mark; choose a directory in memory or on another disk",
                ));
            }
            let boot_suffix = [&suffix[..], &fs::read(BOOT_ID_PATH)?].concat();
            let mark_file = Self::open_path(&path, boot_suffix)?;
            mark_file.record_location(directory, data_directory)?;
            // A start without the option has left the newer mark, which must not become an outdated one.
            let default_path = Path::new(DEFAULT_DIRECTORY).join(format_file_name(config, id));
            if default_path.exists() && path.canonicalize()? != default_path.canonicalize()? {
                let mark = Self::open_path(&default_path, suffix)?.read_mark()?;
                if let Some(mark) = mark.get(..RECORD_BYTES) {
                    mark_file.write_mark(mark)?;
                    fs::remove_file(default_path)?;
                }
            }
            Ok(mark_file)
        };
        open_mark().map_err(|error| describe_error(&path, error))
    }

    fn open_path(path: &Path, suffix: Vec<u8>) -> io::Result<Self> {
        Ok(Self { file: open_own_file(path)?, path: path.to_owned(), suffix })
    }

    /// Records that the mark is in `directory`. If the last start had another, this mark is outdated
    /// and would make the disk look damaged, so it is erased.
    fn record_location(&self, directory: &Path, data_directory: &Path) -> io::Result<()> {
        let (path, location) = (data_directory.join(LOCATION_FILE), directory.canonicalize()?);
        let location = location.as_os_str().as_encoded_bytes();
        match fs::read(&path) {
            Ok(previous) if previous == location => return Ok(()),
            Ok(_) => self.file.set_len(0)?,
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            Err(error) => return Err(error),
        }
        fs::write(path, location)
    }

    /// Returns no bytes if the file is from another boot or for another data directory.
    pub fn read_mark(&self) -> io::Result<Vec<u8>> {
        let mut mark = vec![0; BLOCK_BYTES];
        let byte_count = self.file.read_at(&mut mark, 0)?;
        mark.truncate(byte_count);
        let suffix = mark.get(RECORD_BYTES..).unwrap_or_default();
        // Release 0.1.0 wrote no suffix.
        if !suffix.is_empty() && !suffix.starts_with(&self.suffix) {
            mark.clear();
        }
        Ok(mark)
    }

    pub fn write_mark(&self, mark: &[u8]) -> io::Result<()> {
        let result = self.file.write_all_at(&[mark, &self.suffix].concat(), 0);
        result.map_err(|error| describe_error(&self.path, error))
    }
}

fn describe_error(path: &Path, error: io::Error) -> io::Error {
    io::Error::new(error.kind(), format!("{}: {error}", path.display()))
}

/// The directory may be writable by everybody, so the file must be this user's own.
fn open_own_file(path: &Path) -> io::Result<File> {
    let file = File::options()
        .read(true)
        .write(true)
        .create(true)
        .truncate(false)
        .mode(0o600)
        .custom_flags(rustix::fs::OFlags::NOFOLLOW.bits() as i32)
        .open(path)?;
    let metadata = file.metadata()?;
    if metadata.uid() != rustix::process::geteuid().as_raw() || metadata.nlink() != 1 {
        return Err(io::Error::other("the file belongs to another user, or has other links"));
    }
    Ok(file)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn failed_write_names_the_mark() {
        let path = PathBuf::from("/dev/full");
        let mark_file = MarkFile { file: File::create(&path).unwrap(), path, suffix: Vec::new() };
        let error = mark_file.write_mark(&[1]).unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::StorageFull);
        assert!(error.to_string().starts_with("/dev/full: "), "{error}");
    }
}
