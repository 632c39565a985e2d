//! Loads shards that no other copy provides: from the archive, or empty at the start of the log.

use std::collections::BTreeMap;

use surgepage_archive::{PageHistory, ReconstructOptions};
use surgepage_format::{PageId, Position};
use surgepage_protocol::control::log::ReplicaStatus;
use surgepage_protocol::shard::{ShardId, ShardSet};
use surgepage_store::{InstallError, Store};

use super::TransferError;
use super::archive_access::{
    find_verified_end, open_archive, report_result, run_on_new_thread, wait_until_archived,
};
use super::target::IntervalId;
use crate::server::Server;
use crate::worker::WorkerHandle;

/// Loads `shards`. `log` is the leader's status. The caller ends the load.
pub(super) async fn load_base_shards(
    server: &Server,
    worker: &WorkerHandle,
    shards: &[ShardId],
    log: &ReplicaStatus,
) -> Result<(), TransferError> {
    if server.config.archive.is_some() {
        let result = load_from_archive(server, worker, shards, log).await;
        report_result(server, "rebuild_failing", &result);
        return result;
    }
    let log_start = server.config.start_position;
    if log.trimmed > log_start
        || worker.get_received_position().await > log_start
        // A frame may have arrived since that check.
        || worker.start_loading(shards, log_start, log_start, true).await > log_start
    {
        return Err(TransferError::NoSource);
    }
    worker.finish_shards(shards, log_start).await;
    Ok(())
}

async fn load_from_archive(
    server: &Server,
    worker: &WorkerHandle,
    shards: &[ShardId],
    log: &ReplicaStatus,
) -> Result<(), TransferError> {
    let archive = open_archive(server).await?;
    // An empty store replays its history from the log, so it need not wait for the archive.
    let empty_store_position = log.horizon.min(find_verified_end(server, &archive).await?);
    let position = worker.start_loading(shards, empty_store_position, log.horizon, true).await;
    let history_start = log.horizon.min(position);
    let shard_count = shards.len();
    tracing::info!(worker = worker.id.index, shard_count, %position, "loading from the archive");
    wait_until_archived(server, &archive, position).await?;
    let shard_set = ShardSet(shards.iter().copied().collect());
    let (worker, options) = (worker.clone(), build_reconstruct_options(server));
    run_on_new_thread(async move || {
        let reconstruction =
            archive.reconstruct_history(&shard_set, history_start..=position, options).await?;
        for shard in shard_set.0 {
            let mut next_page = Some(PageId::default());
            while let Some(first_page) = next_page {
                let pages;
                (pages, next_page) = reconstruction.read_histories(shard, first_page).await?;
                install_histories(&worker, pages, position).await?;
            }
            worker.finish_shards(&[shard], history_start).await;
        }
        Ok(())
    })
    .await
}

/// Installs `histories`, which end at `end`.
async fn install_histories(
    worker: &WorkerHandle,
    histories: Vec<PageHistory>,
    end: Position,
) -> Result<(), InstallError> {
    let mut histories = BTreeMap::from_iter(histories);
    let newest_ids = histories.keys().map(|&page_id| IntervalId { page_id, end }).collect();
    let mut take_intervals = |ids: Vec<IntervalId>| -> Vec<_> {
        ids.into_iter()
            .filter_map(|id| Some((id, histories.get_mut(&id.page_id)?.pop()?)))
            .collect()
    };
    let mut ids = worker.install_intervals(take_intervals(newest_ids), Store::install_page).await?;
    while !ids.is_empty() {
        ids = worker.install_intervals(take_intervals(ids), Store::prepend_interval).await?;
    }
    Ok(())
}

fn build_reconstruct_options(server: &Server) -> ReconstructOptions {
    ReconstructOptions {
        format: server.format.clone(),
        scratch_directory: server.directory.get_path().to_owned(),
        // A store that lacks shards has that much of its cache unused.
        memory_limit_bytes: server.memory.store_bytes as usize / 8,
    }
}
