//! Keeps a copy of the objects without which an imported database cannot be opened.
//!
//! They describe the start of the log, so they are of use only until the log is trimmed. Objects
//! never change, and are copied in the order of their names. Each file ends with a checksum.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use surgepage_archive::Archive;
use surgepage_config::MIN_LOG_SIZE;
use surgepage_disk::sync_directory;
use surgepage_format::compute_checksum;
use surgepage_log::Limits;
use surgepage_protocol::control::archive::MIRROR_DIRECTORY;

use crate::LogHandle;

const TEMPORARY_FILE_NAME: &str = ".incomplete";
/// Replaces `/` in a file's name. No object's name contains it.
const SEPARATOR: &str = "+";

/// Returns the size of the mirror in the replica's `directory`.
pub(crate) fn measure_mirror(directory: &Path) -> u64 {
    let entries = fs::read_dir(directory.join(MIRROR_DIRECTORY)).into_iter().flatten().flatten();
    entries.filter_map(|entry| entry.metadata().ok()).map(|metadata| metadata.len()).sum()
}

pub(super) struct Mirror<'a> {
    handle: &'a LogHandle,
    directory: PathBuf,
    /// Whether nothing remains to be copied to or from the archive.
    is_settled: bool,
}

impl<'a> Mirror<'a> {
    pub fn new(handle: &'a LogHandle) -> Self {
        let directory = handle.0.disk.directory.get_path().join(MIRROR_DIRECTORY);
        Self { handle, directory, is_settled: false }
    }

    /// Completes both the mirror and `archive`, or deletes the mirror of a trimmed log. A failure
    /// is only logged, because it must not stop the uploads; the next call tries again.
    pub async fn update(&mut self, archive: &Archive) {
        let result = if self.handle.get_status().trimmed > self.handle.get_config().start_position {
            self.delete_files()
        } else if self.is_settled {
            Ok(())
        } else {
            self.exchange_objects(archive).await
        };
        self.is_settled = result.is_ok();
        if let Err(error) = result {
            tracing::warn!(%error, directory = ?self.directory, "cannot mirror the import's metadata");
        }
    }

    async fn exchange_objects(&self, archive: &Archive) -> io::Result<()> {
        if archive.get_import_source().is_none() && archive.get_first_archived().is_none() {
            return Ok(());
        }
        let config = self.handle.get_config();
        let prefix = format!("{}/{}/{MIRROR_DIRECTORY}", config.record_format, config.cluster_id);
        let names = archive.list_objects(&prefix).await.map_err(io::Error::other)?;
        let archived_names = names.iter().map(|name| name[prefix.len() + 1..].to_owned()).collect();
        let local_names = self.list_names()?;
        for name in local_names.difference(&archived_names) {
            self.handle.0.archive.record_step();
            let (contents, name) = (self.read_file(name)?, format!("{prefix}/{name}"));
            archive.put_object(&name, contents).await.map_err(io::Error::other)?;
        }
        let (disk, segment_bytes) = (&self.handle.0.disk, Limits::default().segment_bytes);
        let mut mirror_bytes = measure_mirror(disk.directory.get_path());
        let capacity_bytes = disk.compute_capacity(segment_bytes)? + mirror_bytes;
        let max_bytes = capacity_bytes.saturating_sub(MIN_LOG_SIZE.0) / 2;
        for name in archived_names.difference(&local_names) {
            self.handle.0.archive.record_step();
            let contents = archive.get_object(&format!("{prefix}/{name}")).await;
            let contents = contents.map_err(io::Error::other)?;
            let contents =
                contents.ok_or_else(|| io::Error::other(format!("{name} is missing")))?;
            mirror_bytes += contents.len() as u64;
            if mirror_bytes > max_bytes {
                tracing::warn!(max_bytes, "the log has no space for the import's metadata");
                return self.delete_files();
            }
            self.write_file(name, &contents)?;
        }
        Ok(())
    }

    fn list_names(&self) -> io::Result<BTreeSet<String>> {
        let mut names = BTreeSet::new();
        if self.directory.try_exists()? {
            for entry in fs::read_dir(&self.directory)? {
                names.insert(entry?.file_name().to_string_lossy().replace(SEPARATOR, "/"));
            }
        }
        names.remove(TEMPORARY_FILE_NAME);
        Ok(names)
    }

    fn read_file(&self, name: &str) -> io::Result<Bytes> {
        match fs::read(self.directory.join(name.replace('/', SEPARATOR)))?.split_last_chunk() {
            Some((contents, checksum)) if compute_checksum(contents).to_le_bytes() == *checksum => {
                Ok(Bytes::copy_from_slice(contents))
            }
            _ => Err(io::Error::other(format!("the copy of {name} fails its checksum"))),
        }
    }

    fn write_file(&self, name: &str, contents: &[u8]) -> io::Result<()> {
        fs::create_dir_all(&self.directory)?;
        sync_directory(self.handle.0.disk.directory.get_path())?;
        let temporary_path = self.directory.join(TEMPORARY_FILE_NAME);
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
        fs::rename(temporary_path, self.directory.join(name.replace('/', SEPARATOR)))?;
        sync_directory(&self.directory)
    }

    fn delete_files(&self) -> io::Result<()> {
        // The last object shows that the others exist, so it goes first.
        for name in self.list_names()?.iter().rev() {
            fs::remove_file(self.directory.join(name.replace('/', SEPARATOR)))?;
        }
        match fs::remove_dir_all(&self.directory) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            result => result,
        }
    }
}
