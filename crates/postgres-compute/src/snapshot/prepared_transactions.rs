//! The files in `pg_twophase`. Once a checkpoint has passed a `PREPARE TRANSACTION`, only its file
//! shows that the transaction is prepared, so no snapshot may omit it.

use std::collections::BTreeSet;
use std::path::Path;
use std::{fs, io};

use super::{Contents, FileSet, ListedFile, run_blocking};
use crate::control_file::has_valid_trailing_crc;
use crate::error::{Result, WithPath, refuse};

/// Returns the id, without its epoch, of the transaction whose file is at `path`. PostgreSQL reads
/// only the files whose name has 16 upper-case hexadecimal digits.
pub fn parse_prepared_xid(path: &str) -> Option<u32> {
    let is_digit = |byte| matches!(byte, b'0'..=b'9' | b'A'..=b'F');
    let name = path.strip_prefix("pg_twophase/")?;
    let is_valid = name.len() == 16 && name.bytes().all(is_digit);
    is_valid.then(|| u32::from_str_radix(&name[8..], 16).ok()).flatten()
}

pub fn is_prepared_transaction(file: &ListedFile) -> bool {
    file.length.is_some() && parse_prepared_xid(&file.path).is_some()
}

/// Returns those of `files` that still exist. A transaction's file never changes, so its version in
/// `previous_files` replaces a damaged one. A primary retries while a checkpoint writes a new one.
pub async fn capture_prepared_transactions(
    data_directory: &Path,
    files: Vec<ListedFile>,
    previous_files: &FileSet,
) -> Result<FileSet> {
    let mut captured_files = FileSet::new();
    for file in files {
        let (path, previous) =
            (data_directory.join(&file.path), previous_files.get(&file.path).cloned());
        let contents = run_blocking(move || match fs::read(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            Ok(bytes) if has_valid_trailing_crc(&bytes) => Ok(Some(Contents::from_bytes(&bytes)?)),
            _ if previous.is_some() => Ok(previous),
            Ok(_) => refuse!("the prepared transaction in {} fails its CRC", path.display()),
            Err(error) => Err(error).with_path(&path),
        });
        captured_files.extend(contents.await?.map(|contents| (file.path, contents)));
    }
    Ok(captured_files)
}

/// Removes the files that a base backup copied while a checkpoint wrote them. Its WAL then has their
/// transactions, which are `prepared_xids`. Any other invalid file is refused.
pub fn exclude_incomplete_prepared_transactions(
    data_directory: &Path,
    files: &[ListedFile],
    prepared_xids: &BTreeSet<u32>,
) -> Result<Vec<ListedFile>> {
    let mut complete_files = Vec::new();
    for file in files {
        let path = data_directory.join(&file.path);
        if !is_prepared_transaction(file)
            || has_valid_trailing_crc(&fs::read(&path).with_path(&path)?)
        {
            complete_files.push(file.clone());
            continue;
        }
        if !parse_prepared_xid(&file.path).is_some_and(|xid| prepared_xids.contains(&xid)) {
            refuse!("the prepared transaction in {} fails its CRC", path.display());
        }
    }
    Ok(complete_files)
}
