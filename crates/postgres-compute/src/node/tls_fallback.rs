//! Lets `ALTER SYSTEM` switch to a new certificate and key, which takes one statement for each.
//!
//! PostgreSQL does not start with the pair that is configured in between. So the first statement
//! also saves the previous values in a user's file. A node that cannot start without them uses them,
//! as a running server keeps its certificate. The file is removed once the pair is valid.

use std::fs;
use std::io::{self, Write};
use std::path::Path;

use atomic_write_file::AtomicWriteFile;
use surgepage_postgres_preload::message::AUTO_CONFIGURATION_PATH;

use super::NodeContext;
use super::configuration_check::ConfigurationChecker;
use crate::error::{Result, WithPath};
use crate::snapshot::{Contents, FileSet, MetadataStore, run_blocking};

/// Each line is `name=value`, without quotes.
pub const FILE_NAME: &str = "surgepage.tls-fallback";
pub const SETTING_NAMES: [&str; 3] = ["ssl_cert_file", "ssl_key_file", "ssl_passphrase_command"];

/// Returns the settings of the file in `data_directory`, or none if it does not exist.
pub fn read_settings(data_directory: &Path) -> Result<Vec<String>> {
    let path = data_directory.join(FILE_NAME);
    let text = match fs::read_to_string(&path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => String::new(),
        result => result.with_path(&path)?,
    };
    let is_allowed =
        |line: &&str| line.split_once('=').is_some_and(|(name, _)| SETTING_NAMES.contains(&name));
    Ok(text.lines().filter(is_allowed).map(str::to_owned).collect())
}

/// Writes the file if `ALTER SYSTEM` has changed one of the settings since `saved_files`.
pub async fn create_file(
    context: &NodeContext,
    checker: &ConfigurationChecker,
    saved_files: &FileSet,
) -> Result<()> {
    let NodeContext { store, data_directory, .. } = context;
    if saved_files.contains_key(FILE_NAME) {
        return Ok(());
    }
    let read_lines = |bytes: &[u8]| {
        let text = String::from_utf8_lossy(bytes);
        let is_selected = |line: &&str| SETTING_NAMES.iter().any(|name| line.starts_with(name));
        Vec::from_iter(text.lines().filter(is_selected).map(str::to_owned))
    };
    let local_path = data_directory.join(AUTO_CONFIGURATION_PATH);
    let local_bytes = fs::read(&local_path).with_path(&local_path)?;
    let saved_contents = saved_files.get(AUTO_CONFIGURATION_PATH).unwrap_or(&Contents::Directory);
    if read_lines(&local_bytes) == read_lines(&store.read_file(saved_contents).await?) {
        return Ok(());
    }
    let text = checker.query_tls_settings(store, saved_files).await?.join("\n");
    let path = data_directory.join(FILE_NAME);
    run_blocking(move || {
        let mut file = AtomicWriteFile::open(&path).with_path(&path)?;
        file.write_all(text.as_bytes()).and_then(|()| file.commit()).with_path(&path)
    })
    .await
}

/// Removes the file from `files` if PostgreSQL starts without it. Returns whether it did.
pub async fn exclude_unneeded_file(
    store: &MetadataStore,
    checker: &ConfigurationChecker,
    files: &mut FileSet,
) -> Result<bool> {
    let Some(contents) = files.remove(FILE_NAME) else { return Ok(false) };
    let is_needed = checker.find_error(store, files).await?.is_some();
    files.extend(is_needed.then(|| (FILE_NAME.to_owned(), contents)));
    Ok(!is_needed)
}

/// Runs once the saved files lack the file.
pub fn remove_file(data_directory: &Path) -> Result<()> {
    let path = data_directory.join(FILE_NAME);
    fs::remove_file(&path).with_path(&path)
}
