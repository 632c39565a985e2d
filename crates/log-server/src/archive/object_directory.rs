//! A replica's directory of copied archive objects. Each file ends with a checksum.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::PathBuf;

use bytes::Bytes;
use surgepage_config::MIN_LOG_SIZE;
use surgepage_disk::sync_directory;
use surgepage_format::compute_checksum;
use surgepage_log::Limits;

use crate::disk::{FileDisk, measure_objects};
use crate::handle::LogNode;

const TEMPORARY_FILE_NAME: &str = ".incomplete";
/// Replaces `/` in a file's name. No object's name contains it.
const SEPARATOR: &str = "+";

/// Returns how many more bytes of objects fit on `disk`. They may take half of the log's space above
/// its minimum size.
pub(super) fn compute_free_bytes(disk: &FileDisk) -> io::Result<u64> {
    let object_bytes = measure_objects(disk.directory.get_path());
    let capacity_bytes = disk.compute_capacity(Limits::default().segment_bytes)? + object_bytes;
    Ok((capacity_bytes.saturating_sub(MIN_LOG_SIZE.0) / 2).saturating_sub(object_bytes))
}

#[derive(Clone)]
pub(super) struct ObjectDirectory {
    pub path: PathBuf,
}

impl ObjectDirectory {
    pub fn new(disk: &FileDisk, name: &str) -> Self {
        Self { path: disk.directory.get_path().join(name) }
    }

    fn get_file_path(&self, name: &str) -> PathBuf {
        self.path.join(name.replace('/', SEPARATOR))
    }

    pub fn list_names(&self) -> io::Result<BTreeSet<String>> {
        let mut names = BTreeSet::new();
        if self.path.try_exists()? {
            for entry in fs::read_dir(&self.path)? {
                names.insert(entry?.file_name().to_string_lossy().replace(SEPARATOR, "/"));
            }
        }
        names.remove(TEMPORARY_FILE_NAME);
        Ok(names)
    }

    pub fn read_file(&self, name: &str) -> io::Result<Bytes> {
        match fs::read(self.get_file_path(name))?.split_last_chunk() {
            Some((contents, checksum)) if compute_checksum(contents).to_le_bytes() == *checksum => {
                Ok(Bytes::copy_from_slice(contents))
            }
            _ => {
                let reason = format!("the copy of {name} fails its checksum");
                Err(io::Error::new(io::ErrorKind::InvalidData, reason))
            }
        }
    }

    /// Creates the temporary file with `byte_count` bytes, unless that would exceed `max_log_size`.
    fn create_temporary_file(&self, disk: &FileDisk, byte_count: u64) -> io::Result<Option<File>> {
        let _guard = disk.lock_quota();
        // The objects can contain a server's keys.
        let file = File::options()
            .write(true)
            .create(true)
            .truncate(true)
            .mode(0o600)
            .open(self.path.join(TEMPORARY_FILE_NAME))?;
        if disk.exceeds_quota(Limits::default().segment_bytes, byte_count)? {
            return Ok(None);
        }
        file.set_len(byte_count)?;
        Ok(Some(file))
    }

    /// Calls `free_space` for as long as the file would exceed `max_log_size`, until it returns false.
    fn write_file(
        &self,
        disk: &FileDisk,
        name: &str,
        contents: &[u8],
        free_space: impl Fn() -> io::Result<bool>,
    ) -> io::Result<()> {
        fs::create_dir_all(&self.path)?;
        sync_directory(&self.path.with_file_name(""))?;
        let checksum = compute_checksum(contents).to_le_bytes();
        let byte_count = (contents.len() + checksum.len()) as u64;
        let mut file = loop {
            if let Some(file) = self.create_temporary_file(disk, byte_count)? {
                break file;
            } else if !free_space()? {
                let reason = format!("the log leaves no room for {name} within max_log_size");
                return Err(io::Error::new(io::ErrorKind::QuotaExceeded, reason));
            }
        };
        file.write_all(contents)?;
        file.write_all(&checksum)?;
        file.sync_all()?;
        // A concurrent listing could miss the file under both names.
        let guard = disk.lock_quota();
        fs::rename(self.path.join(TEMPORARY_FILE_NAME), self.get_file_path(name))?;
        drop(guard);
        sync_directory(&self.path)
    }

    /// Like [`Self::write_file`], with the space of the log's spare files.
    pub fn store_object(&self, node: &LogNode, name: &str, contents: &[u8]) -> io::Result<()> {
        self.write_file(&node.disk, name, contents, || {
            let _guard = node.maintenance_lock.lock();
            node.storage.remove_spare_file()
        })
    }

    pub fn delete_file(&self, name: &str) -> io::Result<()> {
        fs::remove_file(self.get_file_path(name))
    }

    pub fn delete_files(&self) -> io::Result<()> {
        // The last object shows that the others exist, so it goes first.
        for name in self.list_names()?.iter().rev() {
            self.delete_file(name)?;
        }
        match fs::remove_dir_all(&self.path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            result => result,
        }
    }
}

#[cfg(test)]
mod tests {
    use surgepage_config::{ClusterConfig, LogReplicaConfig};
    use surgepage_log::storage::{LogDisk, LogFile};
    use surgepage_protocol::ReplicaId;

    use super::*;
    use crate::disk::METADATA_DIRECTORY;

    #[test]
    fn segments_and_objects_share_max_log_size_in_either_order() {
        let (path, segment_bytes) = (tempfile::tempdir().unwrap(), Limits::default().segment_bytes);
        let replica = LogReplicaConfig { data_directory: path.path().into(), ..Default::default() };
        let mark_directory = tempfile::tempdir_in("/dev/shm").unwrap();
        let config = ClusterConfig {
            mark_directory: Some(mark_directory.path().into()),
            log_replicas: vec![replica],
            max_log_size: Some(MIN_LOG_SIZE + segment_bytes as u64),
            ..Default::default()
        };
        let disk = FileDisk::open(&config, ReplicaId(0)).unwrap();
        let directory = ObjectDirectory::new(&disk, METADATA_DIRECTORY);
        // The quota counts every segment file in full.
        for number in 0..7 {
            File::create(path.path().join(LogFile::Segment(number).to_string())).unwrap();
        }
        let error = directory.write_file(&disk, "object", b"x", || Ok(false)).unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::QuotaExceeded);

        let remove_segment = || disk.remove_file(LogFile::Segment(6)).map(|()| true);
        directory.write_file(&disk, "object", b"x", remove_segment).unwrap();
        assert_eq!(directory.read_file("object").unwrap(), &b"x"[..]);
        let error = disk.allocate_file(LogFile::Segment(6), segment_bytes).unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::QuotaExceeded);

        directory.delete_file("object").unwrap();
        disk.allocate_file(LogFile::Segment(6), segment_bytes).unwrap();
    }
}
