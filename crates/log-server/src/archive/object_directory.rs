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

    pub fn write_file(&self, name: &str, contents: &[u8]) -> io::Result<()> {
        fs::create_dir_all(&self.path)?;
        sync_directory(&self.path.with_file_name(""))?;
        let temporary_path = self.path.join(TEMPORARY_FILE_NAME);
        // The objects can contain a server's keys.
        let mut file = File::options()
            .write(true)
            .create(true)
            .truncate(true)
            .mode(0o600)
            .open(&temporary_path)?;
        file.write_all(contents)?;
        file.write_all(&compute_checksum(contents).to_le_bytes())?;
        file.sync_all()?;
        fs::rename(temporary_path, self.get_file_path(name))?;
        sync_directory(&self.path)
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
