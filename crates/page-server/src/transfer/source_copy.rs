//! A cluster whose archive still depends on a source: a restore copies it, and a branch waits until
//! it is detached.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use surgepage_archive::Archive;
use surgepage_protocol::control::problem::{Impact, Problem};
use surgepage_protocol::shard::{ShardId, ShardSet};
use tokio::time::{sleep, timeout};

use super::TransferError;
use super::archive_access::{make_room_for_download, open_archive, report_result};
use super::reconstruction::build_reconstruct_options;
use crate::background_thread::spawn_background_thread;
use crate::server::Server;

const POLL_INTERVAL: Duration = Duration::from_secs(1);
const OPEN_TIMEOUT: Duration = Duration::from_secs(5);

/// Without any progress for this long, a shard's other copies take it over.
const TAKEOVER_DELAY: Duration = Duration::from_secs(60);

const COPY_TASK_COUNT: usize = 2;

const COPYING_PROBLEM: &str = "restore_incomplete";

/// Returns whether the cluster is an attached branch, and this server has loaded no shard of it.
/// Loading is always right, so any failure gives `false`.
pub(crate) async fn should_defer_loading(server: &Server) -> bool {
    if server.config.is_imported != Some(true) || server.config.archive.is_none() {
        return false;
    }
    for worker in &server.workers {
        if !worker.list_ready_shards().await.0.is_empty() {
            return false;
        }
    }
    let Ok(Ok(archive)) = timeout(OPEN_TIMEOUT, Archive::open(&server.config)).await else {
        return false;
    };
    archive.get_source().is_some_and(|source| source.is_branch)
}

/// Runs until the archive needs no source.
pub(crate) async fn follow_source(server: Arc<Server>) {
    if server.config.is_imported != Some(true) || server.config.archive.is_none() {
        return;
    }
    let mut progress = (usize::MAX, Instant::now());
    // The log replicas report an archive that cannot be opened.
    loop {
        if let Ok(archive) = open_archive(&server).await {
            match archive.get_source() {
                None => break,
                Some(source) if source.is_branch => {}
                Some(_) => {
                    let result = copy_due_shards(&server, archive, &mut progress).await;
                    report_result(&server, "restore_failing", &result);
                }
            }
        }
        sleep(POLL_INTERVAL).await;
    }
    if progress.0 != usize::MAX {
        tracing::info!("the restore is complete, and independent of its source");
    }
    server.cluster.is_loading_deferred.store(false, Relaxed);
    server.problems.clear_problem(COPYING_PROBLEM);
    report_result(&server, "restore_failing", &Ok(()));
}

/// `progress` has the count of uncopied shards, and since when that is unchanged.
async fn copy_due_shards(
    server: &Arc<Server>,
    archive: Archive,
    progress: &mut (usize, Instant),
) -> Result<(), TransferError> {
    let url = &archive.get_source().expect("the caller has checked it").address.archive.url;
    let cause = format!("the cluster needs the archive at {url} until its pages are copied");
    server.problems.set_problem(Problem::new(COPYING_PROBLEM, Impact::Degraded, cause));
    let uncopied = archive.list_uncopied_shards(&archive.list_shards()).await?;
    if uncopied.0.len() != progress.0 {
        *progress = (uncopied.0.len(), Instant::now());
    }
    let map = server.cluster.shard_map.borrow().clone();
    let copy_count = if progress.1.elapsed() < TAKEOVER_DELAY { 1 } else { usize::MAX };
    let is_due = |shard: &ShardId| {
        let copies =
            map.shards.get(shard.0 as usize).into_iter().flat_map(|copies| &copies.serving);
        copies.take(copy_count).any(|copy| copy.server == server.own_config.id)
    };
    let shards = ShardSet(uncopied.0.into_iter().filter(is_due).collect());
    let mut options = build_reconstruct_options(server);
    if !shards.0.is_empty() {
        // Losing the source would lose the data, so the copy starts regardless.
        make_room_for_download(server, &options).await?;
    }
    // Each task holds the pages of the source and of the target.
    options.memory_limit_bytes /= COPY_TASK_COUNT;
    let (sender, result) = tokio::sync::oneshot::channel();
    spawn_background_thread("source-copy", async move || {
        drop(sender.send(archive.copy_source_pages(&shards, options, COPY_TASK_COUNT).await))
    })?;
    Ok(result.await.map_err(|_| TransferError::Cancelled)?.map(drop)?)
}
