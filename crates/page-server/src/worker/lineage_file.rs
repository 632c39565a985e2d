//! The file that holds the lineage of a worker's log.

use std::io;

use surgepage_protocol::Epoch;
use surgepage_protocol::lineage::Lineage;
use surgepage_store::Store;
use surgepage_worker::recover_lineage;

use crate::server::Server;

/// Returns the lineage of the records in the newly opened `store`, and repairs the file.
pub(super) fn load_lineage(
    server: &Server,
    worker_index: u16,
    store: &mut Store,
) -> io::Result<Lineage> {
    let name = get_file_name(worker_index);
    let path = server.directory.get_path().join(&name);
    let (stored, cause) = match server.directory.read_metadata(&name) {
        Ok(Some(lineage)) => {
            (Some(lineage), format!("{} does not match the store", path.display()))
        }
        Ok(None) => (None, format!("{} is missing", path.display())),
        Err(error) => (None, error.to_string()),
    };
    let Some(lineage) = recover_lineage(store, stored.as_ref(), server.config.start_position)
    else {
        return Err(io::Error::other(format!(
            "{cause}, so the log that wrote the store is unknown. Restore the file. If other copies \
             or the archive have its shards, you can instead move this page server's directory aside"
        )));
    };
    if lineage != Lineage::default() && Some(&lineage) != stored.as_ref() {
        tracing::warn!(cause, "recovering the lineage from the store's manifest");
        save_lineage(server, worker_index, &lineage)?;
    }
    Ok(lineage)
}

/// Returns the contents of a worker's lineage file, if that is readable.
pub(super) fn read_stored_lineage(server: &Server, worker_index: u16) -> Option<Lineage> {
    server.directory.read_metadata(&get_file_name(worker_index)).ok()?
}

/// Returns the epoch of [`read_stored_lineage`].
pub(crate) fn read_stored_epoch(server: &Server, worker_index: u16) -> Option<Epoch> {
    Some(read_stored_lineage(server, worker_index)?.get_epoch())
}

/// Blocks until `lineage` is durable.
pub(super) fn save_lineage(
    server: &Server,
    worker_index: u16,
    lineage: &Lineage,
) -> io::Result<()> {
    server.directory.write_metadata(&get_file_name(worker_index), lineage)
}

fn get_file_name(worker_index: u16) -> String {
    format!("lineage-{worker_index}.toml")
}
