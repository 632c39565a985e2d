//! Checks a backup against its `backup_manifest`. Nothing else shows that a copy of it is
//! incomplete: the missing pages would be served as absent, and their rows would be lost.

use std::fs;
use std::path::Path;

use serde::Deserialize;

use crate::error::{Result, WithPath, refuse};

/// The files elsewhere include configuration and logs, which a user may edit or delete.
const DATA_DIRECTORIES: [&str; 5] = ["base/", "global/", "pg_tblspc/", "pg_xact/", "pg_multixact/"];

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Manifest {
    files: Vec<ManifestEntry>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct ManifestEntry {
    /// Empty if the name is not UTF-8, which that of a data file always is.
    #[serde(default)]
    path: String,
    size: u64,
}

/// Refuses the backup in `directory` if a data file is missing or has another length.
pub fn check_file_lengths(directory: &Path) -> Result<()> {
    let manifest_path = directory.join("backup_manifest");
    // A server that was started from a backup removes the label, and keeps the obsolete manifest.
    if !manifest_path.exists() || !directory.join("backup_label").exists() {
        return Ok(());
    }
    let manifest: Manifest = fs::read(&manifest_path)
        .and_then(|bytes| Ok(serde_json::from_slice(&bytes)?))
        .with_path(&manifest_path)?;
    for ManifestEntry { path, size } in manifest.files {
        if DATA_DIRECTORIES.iter().any(|prefix| path.starts_with(prefix)) {
            let path = directory.join(path);
            let length = fs::metadata(&path).with_path(&path)?.len();
            if length != size {
                refuse!("{} has {length} bytes, but backup_manifest lists {size}", path.display());
            }
        }
    }
    Ok(())
}
