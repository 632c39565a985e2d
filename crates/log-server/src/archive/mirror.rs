//! Keeps a copy of the objects without which an imported database cannot be opened.
//!
//! They describe the start of the log, so they are of use only until the log is trimmed. Objects
//! never change, and are copied in the order of their names.

use std::io;

use surgepage_archive::Archive;
use surgepage_protocol::control::archive::MIRROR_DIRECTORY;

use super::object_directory::{ObjectDirectory, compute_free_bytes};
use crate::LogHandle;

pub(super) struct Mirror<'a> {
    handle: &'a LogHandle,
    directory: ObjectDirectory,
    /// Whether nothing remains to be copied to or from the archive.
    is_settled: bool,
}

impl<'a> Mirror<'a> {
    pub fn new(handle: &'a LogHandle) -> Self {
        let directory = ObjectDirectory::new(&handle.0.disk, MIRROR_DIRECTORY);
        Self { handle, directory, is_settled: false }
    }

    /// Completes both the mirror and `archive`, or deletes the mirror of a trimmed log. A failure
    /// is only logged, because it must not stop the uploads; the next call tries again.
    pub async fn update(&mut self, archive: &Archive) {
        let result = if self.handle.get_status().trimmed > self.handle.get_config().start_position {
            self.directory.delete_files()
        } else if self.is_settled {
            Ok(())
        } else {
            self.exchange_objects(archive).await
        };
        self.is_settled = result.is_ok();
        if let Err(error) = result {
            tracing::warn!(%error, directory = ?self.directory.path, "cannot mirror the import's metadata");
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
        let local_names = self.directory.list_names()?;
        for name in local_names.difference(&archived_names) {
            self.handle.0.archive.record_step();
            let (contents, name) = (self.directory.read_file(name)?, format!("{prefix}/{name}"));
            archive.put_object(&name, contents).await.map_err(io::Error::other)?;
        }
        let (max_bytes, mut mirror_bytes) = (compute_free_bytes(&self.handle.0.disk)?, 0);
        for name in archived_names.difference(&local_names) {
            self.handle.0.archive.record_step();
            let contents = archive.get_object(&format!("{prefix}/{name}")).await;
            let contents = contents.map_err(io::Error::other)?;
            let contents =
                contents.ok_or_else(|| io::Error::other(format!("{name} is missing")))?;
            mirror_bytes += contents.len() as u64;
            if mirror_bytes > max_bytes {
                tracing::warn!(max_bytes, "the log has no space for the import's metadata");
                return self.directory.delete_files();
            }
            self.directory.store_object(&self.handle.0, name, &contents)?;
        }
        Ok(())
    }
}
