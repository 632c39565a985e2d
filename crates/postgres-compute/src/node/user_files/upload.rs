//! Archives a primary's user files, and decides which of the absent ones the user has deleted.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::time::Duration;

use surgepage_postgres_preload::file_name::{decode_path, encode_path};
use surgepage_postgres_preload::log_patterns::LogPatterns;

use super::REQUIRED_PATHS;
use crate::error::{ComputeError, Result};
use crate::node::NodeContext;
use crate::node::configuration_check::is_configuration_file;
use crate::snapshot::{
    Contents, FileKind, FileSet, ListedFile, MAX_INLINE_FILE_BYTES, PIECE_BYTES, list_node_files,
    run_blocking,
};

/// How long a file must stay absent to count as deleted. By then a rename is complete, and a
/// recursive removal of the data directory has reached one of PostgreSQL's files.
const DELETION_DELAY: Duration = Duration::from_millis(250);

/// How long a save waits for the archive to take the files that are too large for the log.
const UPLOAD_TIMEOUT: Duration = Duration::from_secs(1);

/// Returns the successor of `published`. Unchanged pieces keep their chunks in `reusable`. Large
/// files are not uploaded: they come from `large_files` at a checkpoint, and else stay unchanged.
pub async fn upload_user_files(
    context: &NodeContext,
    published: &FileSet,
    reusable: &FileSet,
    large_files: Option<&FileSet>,
) -> Result<FileSet> {
    let files = upload_listed_files(context, published, reusable, large_files).await?;
    if published.keys().all(|path| files.contains_key(path)) {
        return Ok(files);
    }
    tokio::time::sleep(DELETION_DELAY).await;
    let mut later_files = upload_listed_files(context, published, &files, large_files).await?;
    for (path, contents) in files.iter().filter(|(path, _)| published.contains_key(*path)) {
        insert_if_absent(&mut later_files, path, contents);
    }
    context.file_inventory.check_files(|_| true).await.map(|()| later_files)
}

async fn upload_listed_files(
    context: &NodeContext,
    published: &FileSet,
    reusable: &FileSet,
    large_files: Option<&FileSet>,
) -> Result<FileSet> {
    let NodeContext { store, data_directory, .. } = context;
    let listed_files = list_node_files(data_directory, FileKind::User).await?;
    let directory = data_directory.clone();
    let (small, large) =
        run_blocking(move || Ok(separate_large_files(&directory, listed_files))).await?;
    let (medium, mut large): (Vec<_>, Vec<_>) =
        large.into_iter().partition(|file| file.length <= Some(PIECE_BYTES));
    let mut files = store.upload_files(data_directory, &small, reusable).await?;
    let timeout = if large_files.is_some() { Duration::MAX } else { UPLOAD_TIMEOUT };
    let upload =
        tokio::time::timeout(timeout, store.upload_files(data_directory, &medium, reusable));
    // They wait like large files while the archive fails.
    let is_deferred = match upload.await {
        Ok(Err(ComputeError::Archive(_))) | Err(_) if large_files.is_none() => true,
        result => result
            .map_err(std::io::Error::from)?
            .map(|uploaded| files.extend(uploaded))
            .map(|()| false)?,
    };
    large.extend(medium.into_iter().filter(|_| is_deferred));
    let mut has_unsaved_file = large_files.is_none();
    for file in large {
        match large_files.unwrap_or(published).get(&file.path) {
            Some(contents) => drop(files.insert(file.path, contents.clone())),
            None => {
                has_unsaved_file |=
                    std::fs::File::open(data_directory.join(decode_path(&file.path))).is_ok()
            }
        }
    }
    let log_patterns = LogPatterns::read(data_directory);
    for (path, contents) in published {
        if files.contains_key(path) || log_patterns.is_log(path) {
            continue;
        }
        let is_unreadable = match data_directory.join(decode_path(path)).symlink_metadata() {
            Ok(metadata) => metadata.is_file() || metadata.is_dir(),
            Err(error) => error.kind() == std::io::ErrorKind::PermissionDenied,
        };
        // A large file may have been renamed to one that is not saved yet.
        let may_be_renamed = (has_unsaved_file && contents.get_pieces().len() > 1)
            || (is_deferred && contents.list_chunks().next().is_some());
        if is_unreadable || may_be_renamed || REQUIRED_PATHS.contains(&path.as_str()) {
            if large_files.is_some() {
                tracing::warn!(file = path, "cannot read a file; later nodes get its last version");
            }
            insert_if_absent(&mut files, path, contents);
        }
    }
    Ok(files)
}

/// Splits `files` into those to save at once, and those that need the archive and that the
/// configuration does not name, whether directly or through another file.
fn separate_large_files(
    data_directory: &Path,
    files: Vec<ListedFile>,
) -> (Vec<ListedFile>, Vec<ListedFile>) {
    let is_large = |file: &ListedFile| file.length > Some(MAX_INLINE_FILE_BYTES);
    let (mut selected, mut others): (Vec<_>, Vec<_>) =
        files.into_iter().partition(|file| is_configuration_file(&file.path));
    let mut index = 0;
    while index < selected.len() && others.iter().any(is_large) {
        let bytes = std::fs::read(data_directory.join(decode_path(&selected[index].path)))
            .unwrap_or_default();
        let text = encode_path(OsStr::from_bytes(&bytes).as_ref());
        let lines: Vec<_> =
            text.lines().filter(|line| !line.trim_start().starts_with('#')).collect();
        let text = lines.join("\n");
        selected.extend(others.extract_if(.., |file| {
            let name = file.path.rsplit('/').next().unwrap_or_default();
            let is_word_character =
                |character: char| character.is_alphanumeric() || character == '_';
            file.length.is_some()
                && text.match_indices(name).any(|(start, _)| {
                    !text[..start].ends_with(is_word_character)
                        && !text[start + name.len()..].starts_with(is_word_character)
                })
        }));
        index += 1;
    }
    selected.extend(others.extract_if(.., |file| !is_large(file)));
    (selected, others)
}

/// Adds `path` and its parents to `files`, unless a parent is no longer a directory.
fn insert_if_absent(files: &mut FileSet, path: &str, contents: &Contents) {
    let parents = path.match_indices('/').map(|(end, _)| &path[..end]);
    if parents
        .clone()
        .all(|parent| files.get(parent).is_none_or(|file| *file == Contents::Directory))
    {
        files.extend(parents.map(|parent| (parent.to_owned(), Contents::Directory)));
        files.entry(path.to_owned()).or_insert_with(|| contents.clone());
    }
}
