//! Loads shards without another copy.

use surgepage_protocol::control::log::ReplicaStatus;
use surgepage_protocol::shard::ShardId;

use super::TransferError;
use crate::server::Server;
use crate::worker::WorkerHandle;

/// Starts `shards` empty at the start of the log, which `log` describes. The caller ends the load.
pub(super) async fn load_base_shards(
    server: &Server,
    worker: &WorkerHandle,
    shards: &[ShardId],
    log: &ReplicaStatus,
) -> Result<(), TransferError> {
    let log_start = server.config.start_position;
    if log.trimmed > log_start
        || worker.get_received_position().await > log_start
        // A frame may have arrived since that check.
        || worker.start_loading(shards, log_start, true).await > log_start
    {
        return Err(TransferError::NoSource);
    }
    worker.finish_shards(shards).await;
    Ok(())
}
