//! Sorts the archived log of a large cluster by shard. The servers take the chunks in rotation.

use std::sync::Arc;
use std::time::Duration;

use surgepage_archive::compute_chunk_bytes;
use surgepage_format::Position;
use tokio::time::sleep;

use super::TransferError;
use super::archive_access::{
    is_large_cluster, make_room_for_download, open_archive, report_result, run_on_new_thread,
    wait_until_archived,
};
use super::reconstruction::build_reconstruct_options;
use crate::server::Server;

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
const RETRY_DELAY: Duration = Duration::from_secs(5);
const MEMORY_LIMIT_BYTES: usize = 32 << 20;

/// This many chunks later, a second server writes a chunk if the first has not.
const STANDBY_CHUNK_DISTANCE: u64 = 61;

pub(crate) async fn write_due_chunks(server: Arc<Server>) {
    if server.config.archive.is_none() {
        return;
    }
    let (chunk_bytes, mut next_chunk) = (compute_chunk_bytes(server.config.shard_count), 0);
    loop {
        sleep(CHECK_INTERVAL).await;
        let map = server.cluster.shard_map.borrow().clone();
        let own_index = map.servers.iter().position(|entry| entry.id == server.own_config.id);
        let Some(own_index) = own_index.filter(|_| is_large_cluster(&map)) else { continue };
        let chunk_count = server.workers[0].get_received_position().await.0 / chunk_bytes;
        // A server that is behind leaves its older chunks to their standbys.
        let is_own_chunk = |chunk: &u64| chunk % map.servers.len() as u64 == own_index as u64;
        let first_chunk =
            chunk_count.saturating_sub(map.servers.len() as u64 + STANDBY_CHUNK_DISTANCE);
        for chunk in (first_chunk.max(next_chunk)..chunk_count).filter(is_own_chunk) {
            let result = write_chunks(&server, chunk, chunk_bytes).await;
            report_result(&server, "shard_log_failing", &result);
            if result.is_err() {
                sleep(RETRY_DELAY).await;
                break;
            }
            next_chunk = chunk + 1;
        }
    }
}

/// Writes `chunk`, and the earlier chunk for which this server is the standby.
async fn write_chunks(server: &Server, chunk: u64, chunk_bytes: u64) -> Result<(), TransferError> {
    while !server.workers[0].get_snapshot_pace().await.can_run {
        sleep(CHECK_INTERVAL).await;
    }
    let archive = open_archive(server).await?;
    wait_until_archived(server, &archive, Position((chunk + 1) * chunk_bytes)).await?;
    let mut options = build_reconstruct_options(server);
    options.memory_limit_bytes = options.memory_limit_bytes.min(MEMORY_LIMIT_BYTES);
    if !make_room_for_download(server, &options).await? {
        tracing::warn!(
            chunk,
            "memory_limit leaves no room to sort a chunk; rebuilds read its segments"
        );
        return Ok(());
    }
    run_on_new_thread(async move || {
        for chunk in [chunk].into_iter().chain(chunk.checked_sub(STANDBY_CHUNK_DISTANCE)) {
            archive.write_shard_log(chunk, &options).await?;
        }
        Ok(())
    })
    .await
}
