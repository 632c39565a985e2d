//! The lineage of the log that a worker's records came from.
//!
//! Each commit stores the origin of its last record, which alone decides which log may continue
//! the store. The lineage file adds the older epochs, for reads while the log is down.

use std::io;

use surgepage_format::Position;
use surgepage_protocol::ServiceError;
use surgepage_protocol::lineage::{Lineage, Origin};
use surgepage_store::Store;

use super::{Worker, WorkerCell};
use crate::server::Server;

/// Drops shards that were loaded from the archive, if the worker stopped before it could compare
/// them with the log. They are loaded again.
pub(super) fn drop_shards_without_origin(server: &Server, store: &mut Store) {
    if store.get_checkpointed_origin().is_none()
        && !store.has_legacy_manifest()
        && store.get_positions().received > server.config.start_position
    {
        store.drop_shards(store.list_shards().0);
    }
}

/// Returns the lineage of the records in `store`, which has ready shards.
pub(super) fn recover_lineage(
    server: &Server,
    worker_index: u16,
    store: &Store,
) -> io::Result<Lineage> {
    let (name, received) = (get_file_name(worker_index), store.get_positions().received);
    let (log_start, origin) = (server.config.start_position, store.get_checkpointed_origin());
    let path = server.directory.get_path().join(&name);
    let is_consistent = |lineage: &Lineage| match origin {
        Some(_) => lineage.find_origin(received) == origin,
        // Commits of release 0.1.0 have no origin.
        None => lineage.get_newest_origin().is_some(),
    };
    let cause = match server.directory.read_metadata(&name) {
        Ok(Some(lineage)) if is_consistent(&lineage) => return Ok(lineage),
        _ if received <= log_start => return Ok(Lineage::default()),
        Ok(Some(_)) => format!("{} does not match the store", path.display()),
        Ok(None) => format!("{} is missing", path.display()),
        Err(error) => error.to_string(),
    };
    let origin = origin.ok_or_else(|| {
        io::Error::other(format!(
            "{cause}, so the log that wrote the store is unknown. Restore the file, or start this \
             page server on an empty directory"
        ))
    })?;
    tracing::warn!(cause, "recovering the lineage from the store's manifest");
    let mut lineage = Lineage::default();
    lineage.start_term(log_start, origin);
    server.directory.write_metadata(&name, &lineage)?;
    Ok(lineage)
}

/// Stores `lineage` and then adopts it. Reads continue during the sync.
pub(super) async fn save_lineage(cell: &WorkerCell, lineage: Lineage) -> io::Result<()> {
    if cell.read_state(|worker| worker.log.lineage == lineage) {
        return Ok(());
    }
    let (server, index) = cell.read_state(|worker| (worker.server.clone(), worker.id.index));
    let write_file =
        move || server.directory.write_metadata(&get_file_name(index), &lineage).map(|()| lineage);
    let lineage = tokio::task::spawn_blocking(write_file).await??;
    cell.update_state(|worker| worker.log.lineage = lineage);
    Ok(())
}

fn get_file_name(worker_index: u16) -> String {
    format!("lineage-{worker_index}.toml")
}

impl Worker {
    /// Returns the origin of the received position, unless the store has just skipped there.
    pub(super) fn find_received_origin(&self) -> Option<Origin> {
        let (lineage, received) = (&self.log.lineage, self.store.get_positions().received);
        if !self.log.is_lineage_current || received <= self.server.config.start_position {
            return None;
        }
        // The log compares only the epoch of a term that it has forgotten.
        lineage.find_origin(received).or(lineage.get_epoch_start())
    }

    /// Refuses a client of a log that the worker has not compared its records with, or that differs
    /// from the worker's log at `position`.
    #[inline]
    pub(super) fn check_epoch(&self, epoch: u64, position: Position) -> Result<(), ServiceError> {
        let reason = if !self.log.lineage.includes_epoch(epoch) {
            format!("{} has not joined log epoch {epoch}", self.id)
        } else if self.log.lineage.has_epoch_ended_before(epoch, position) {
            format!("log epoch {epoch} ended before position {position}")
        } else {
            return Ok(());
        };
        Err(ServiceError::Unavailable { reason })
    }
}
