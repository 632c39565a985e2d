//! The lineage of the log that a worker's records came from. It is durable before any such record.

use std::io;

use surgepage_disk::DataDirectory;
use surgepage_protocol::ServiceError;
use surgepage_protocol::lineage::{Lineage, Origin};

use super::{Worker, WorkerCell};

pub(super) fn read_lineage(directory: &DataDirectory, worker_index: u16) -> io::Result<Lineage> {
    Ok(directory.read_metadata(&get_file_name(worker_index))?.unwrap_or_default())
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
        let origin = self.log.lineage.find_origin(self.store.get_positions().received);
        origin.filter(|_| self.log.is_lineage_current)
    }

    /// Refuses a client of a log that the worker has not compared its records with.
    #[inline]
    pub(super) fn check_epoch(&self, epoch: u64) -> Result<(), ServiceError> {
        if self.log.lineage.includes_epoch(epoch) {
            return Ok(());
        }
        Err(ServiceError::unavailable(format!("{} has not joined log epoch {epoch}", self.id)))
    }
}
