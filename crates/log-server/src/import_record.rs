//! Remembers that the archive began with imported pages, if `is_imported` does not say so.
//!
//! Under `no_archive`, only that key keeps page servers from creating empty shards in their place.

use std::fs;

use serde::Serialize;
use surgepage_archive::Archive;
use surgepage_config::ClusterConfig;
use surgepage_disk::DataDirectory;

use crate::LogServerError;

const IMPORT_FILE: &str = "import.toml";

#[derive(Serialize)]
struct ImportRecord<'a> {
    source: &'a str,
}

/// A failure is only logged, because a full disk must not stop the uploads that free it.
pub(crate) fn record_import(directory: &DataDirectory, config: &ClusterConfig, archive: &Archive) {
    if let Some(source) = archive.get_import_source().filter(|_| config.is_imported != Some(true))
        && let Err(error) = directory.write_metadata(IMPORT_FILE, &ImportRecord { source })
    {
        tracing::warn!(%error, "cannot write {IMPORT_FILE}; set is_imported = true");
    }
}

pub(crate) fn check_import_record(
    directory: &DataDirectory,
    config: &ClusterConfig,
) -> Result<(), LogServerError> {
    if config.no_archive
        && config.is_imported != Some(true)
        && fs::exists(directory.get_path().join(IMPORT_FILE))?
    {
        return Err(LogServerError::UndeclaredImport);
    }
    Ok(())
}
