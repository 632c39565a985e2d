//! Reading the data directory of a stopped replica.

use std::sync::Arc;

use surgepage_config::ClusterConfig;
use surgepage_format::Position;
use surgepage_log::Limits;
use surgepage_log::entry::{Entry, LogPoint};
use surgepage_log::storage::{LogStorage, ReadError, ReadStart};
use surgepage_protocol::ReplicaId;

use crate::LogServerError;
use crate::disk::FileDisk;

/// The log in a stopped replica's data directory, including entries that may not be committed.
pub struct OfflineLog {
    storage: Arc<LogStorage>,
    end: LogPoint,
}

impl OfflineLog {
    /// Locks the data directory of the replica `id`, and changes nothing in it.
    pub fn open(config: &ClusterConfig, id: ReplicaId) -> Result<Self, LogServerError> {
        let disk = Arc::new(FileDisk::open_offline(config, id)?);
        let (storage, recovered) = LogStorage::open(disk, config, Limits::default().segment_bytes)?;
        if let Some(damage) = recovered.damage {
            tracing::warn!("{damage}");
        }
        Ok(Self { storage, end: recovered.get_end() })
    }

    /// Returns the position before the first record.
    pub fn get_start(&self) -> Position {
        self.storage.get_log_start().position
    }

    /// Returns the position of the last record.
    pub fn get_end(&self) -> Position {
        self.end.position
    }

    /// Reads about 1 MiB of entries, from the first that ends after `position`.
    pub fn read_entries(&self, position: Position) -> Result<Vec<Entry>, ReadError> {
        self.storage.read_entries(ReadStart::AfterPosition(position), self.end.index)
    }
}
