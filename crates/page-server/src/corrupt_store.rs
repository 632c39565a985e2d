//! Sets a store aside that fails its checks at a start, and takes it back if it passes them later.
//!
//! A disk can return wrong bytes for a while, and the store may be the last copy of its shards. So it
//! counts as corrupt only once its empty successor has got a shard elsewhere. Taking it back is a
//! restart with an older disk. See journal/bugs/store/bug-wrong-bytes-at-start-set-store-aside.md.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io};

use futures_util::future::select_all;
use surgepage_disk::sync_directory;
use surgepage_format::RecordFormat;
use surgepage_protocol::backoff::Backoff;
use surgepage_store::{ShardState, Store, StoreConfig};
use surgepage_worker::REBUILD_FAILING_PROBLEM;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use crate::layout::get_store_path;
use crate::server::Server;
use crate::store_files::read_store;
use crate::worker::{WorkerHandle, build_store_config};

/// Holds the next corrupt store, inside an earlier one.
const NEXT_DIRECTORY: &str = "next";

const CHECK_BACKOFF: Backoff = Backoff::new(Duration::from_secs(1), Duration::from_secs(30));

/// Returns the directory to which the store at `path` is moved if it is corrupt.
pub(crate) fn get_corrupt_store_path(path: &Path) -> PathBuf {
    path.with_extension("corrupt")
}

/// Deletes the directory `corrupt_path`, unless the operator has done so.
pub(crate) fn delete_corrupt_store(corrupt_path: &Path) -> io::Result<()> {
    if fs::exists(corrupt_path)? { fs::remove_dir_all(corrupt_path) } else { Ok(()) }
}

/// Returns the directories of the corrupt stores of `path`, oldest first, and the one for the next.
fn list_corrupt_stores(path: &Path) -> io::Result<(Vec<PathBuf>, PathBuf)> {
    let (mut paths, mut next_path) = (Vec::new(), get_corrupt_store_path(path));
    while fs::exists(&next_path)? {
        paths.push(next_path.clone());
        next_path.push(NEXT_DIRECTORY);
    }
    Ok((paths, next_path))
}

/// Moves the store at `path` aside. An earlier corrupt store may hold pages that this one had not
/// loaded yet, so that stays.
pub(crate) fn set_store_aside(path: &Path, reason: &str) -> io::Result<()> {
    let (_, corrupt_path) = list_corrupt_stores(path)?;
    tracing::error!(
        reason,
        moved_to = %corrupt_path.display(),
        "the store is corrupt and will be rebuilt; delete its old files afterwards"
    );
    fs::rename(path, corrupt_path)
}

pub(crate) fn has_ready_shard(store: &Store) -> bool {
    let is_ready = |shard| matches!(store.get_shard_state(shard), ShardState::Ready { .. });
    store.list_shards().0.into_iter().any(is_ready)
}

/// Returns the newest store with shards that was set aside from `path`, and now passes its checks.
pub(crate) fn find_intact_store(
    path: &Path,
    config: StoreConfig,
    format: &Arc<dyn RecordFormat>,
) -> Option<PathBuf> {
    let is_intact = |path: &PathBuf| {
        read_store(path, config, format.clone()).is_ok_and(|store| has_ready_shard(&store))
    };
    list_corrupt_stores(path).ok()?.0.into_iter().rfind(is_intact)
}

/// Replaces the closed store at `path`, which has no ready shard, with that of [`find_intact_store`].
pub(crate) fn restore_store(path: &Path, intact_path: &Path) -> io::Result<()> {
    tracing::warn!(path = %intact_path.display(), "reopening a store that passes its checks again");
    fs::remove_dir_all(path)?;
    fs::rename(intact_path, path)?;
    if fs::exists(path.join(NEXT_DIRECTORY))? {
        fs::rename(path.join(NEXT_DIRECTORY), intact_path)?;
    }
    sync_directory(&path.join(".."))
}

/// Returns the directory of a store that a restart would take back, once there is one.
pub(crate) async fn wait_for_intact_store(server: &Server) -> PathBuf {
    let waits = server.workers.iter().map(|worker| Box::pin(watch_corrupt_stores(server, worker)));
    select_all(waits).await.0
}

async fn watch_corrupt_stores(server: &Server, worker: &WorkerHandle) -> PathBuf {
    let path = get_store_path(server.directory.get_path(), worker.id.index);
    let (config, mut backoff) = (build_store_config(server, worker.id), CHECK_BACKOFF);
    let has_corrupt_store = get_corrupt_store_path(&path).exists();
    while has_corrupt_store && worker.list_ready_shards().await.0.is_empty() {
        // Beside a rebuild that makes progress, a second index would exceed the memory limit.
        let problems = worker.get_status().await.problems;
        if !problems.iter().any(|problem| problem.kind == REBUILD_FAILING_PROBLEM) {
            backoff = CHECK_BACKOFF;
        } else {
            let (path, format) = (path.clone(), server.format.clone());
            let check = spawn_blocking(move || find_intact_store(&path, config, &format));
            if let Ok(Some(intact_path)) = check.await {
                return intact_path;
            }
        }
        sleep(backoff.take_delay()).await;
    }
    std::future::pending().await
}
