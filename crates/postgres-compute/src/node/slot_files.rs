//! Moves replication slots and their decoding snapshots between the data directory and the archive.

use std::fs;

use surgepage_postgres_preload::slot_state::{SLOT_DIRECTORY, SlotState, read_slots};

use super::NodeContext;
use crate::error::{Result, WithPath};
use crate::snapshot::{Contents, FileKind, FileSet, create_staging_directory, list_node_files};
use crate::symbolic_links::refuse_links;

/// Writes `files` to the data directory, in place of the slots that a failed promotion has left.
pub async fn install_replication_files(context: &NodeContext, files: &FileSet) -> Result<()> {
    let NodeContext { store, data_directory, .. } = context;
    let mut removed_paths = Vec::new();
    for slot in read_slots(data_directory).with_path(data_directory)? {
        if slot.is_persistent() {
            let name = format!("{SLOT_DIRECTORY}/{}", slot.get_name().to_string_lossy());
            let path = data_directory.join(&name);
            refuse_links(&path).and_then(|()| fs::remove_dir_all(&path)).with_path(&path)?;
            removed_paths.push(format!("{name}/state"));
        }
    }
    context.file_inventory.replace_slots(&removed_paths, &FileSet::new())?;
    // A failed download must leave no incomplete file, which would stop the next attempt.
    let staging = create_staging_directory(data_directory)?;
    let mut downloads = files.clone();
    downloads.insert("pg_logical/snapshots".to_owned(), Contents::Directory);
    store.download_files(staging.path(), &downloads).await?;
    for name in files.keys().filter(|name| !is_slot_state(name)) {
        let path = data_directory.join(name);
        refuse_links(&path)
            .and_then(|()| fs::rename(staging.path().join(name), &path))
            .with_path(&path)?;
    }
    context.file_inventory.replace_slots(&[], files)
}

/// Returns whether `path` is the state file of a slot, and not the directory of a slot `state`.
pub fn is_slot_state(path: &str) -> bool {
    matches!(path.split('/').collect::<Vec<_>>()[..], [SLOT_DIRECTORY, _, "state"])
}

pub async fn upload_replication_files(
    context: &NodeContext,
    previous: &FileSet,
) -> Result<FileSet> {
    match try_upload_replication_files(context, previous).await {
        Err(error) if context.directory_owner.handle_denied_access(&error).await => {
            try_upload_replication_files(context, previous).await
        }
        result => result,
    }
}

/// Slots are read first, because a slot needs decoding snapshots that were written before it.
async fn try_upload_replication_files(
    context: &NodeContext,
    previous: &FileSet,
) -> Result<FileSet> {
    let NodeContext { store, data_directory, .. } = context;
    let mut files = FileSet::new();
    for kind in [FileKind::Slot, FileKind::DecodingSnapshot] {
        let listed_files = list_node_files(data_directory, kind).await?;
        files.extend(store.upload_files(data_directory, &listed_files, previous).await?);
    }
    let is_replication_file =
        |path: &str| path.starts_with(SLOT_DIRECTORY) || path.starts_with("pg_logical/snapshots");
    context.file_inventory.check_files(is_replication_file).await?;
    for (path, contents) in files.clone() {
        if is_slot_state(&path)
            && !SlotState::decode(&store.read_file(&contents).await?)
                .is_some_and(|state| state.is_persistent())
        {
            files.remove(&path);
        }
    }
    // PostgreSQL does not start with a slot's empty directory.
    let is_complete =
        |path: &str| path.matches('/').count() > 1 || files.contains_key(&format!("{path}/state"));
    Ok(files.clone().into_iter().filter(|(path, _)| is_complete(path)).collect())
}
