//! Compares a store of release 0.1.0 with the other copies of its shards.
//!
//! Such a store names neither its cluster nor its log, so only its pages can show that it is
//! foreign. Marker files beside the store keep the state of the comparison across restarts.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

use futures_util::future::try_join_all;
use surgepage_disk::sync_directory;
use surgepage_protocol::WorkerId;
use surgepage_protocol::control::log::{GetSavedPosition, SavedPosition};
use surgepage_protocol::control::page_server::ListPages;
use surgepage_protocol::shard::ShardId;
use tokio::time::{sleep, timeout};

use super::TransferError;
use super::peer::Peer;
use crate::ServerError;
use crate::layout::get_store_path;
use crate::server::Server;

const UNVERIFIED_EXTENSION: &str = "unverified";
const MISMATCH_EXTENSION: &str = "mismatch";

/// How many pages are compared with one other worker, and how many of each copy's list of a shard.
const SAMPLE_PAGES: usize = 1024;
const PAGES_PER_LIST: usize = 64;

const RETRY_DELAY: Duration = Duration::from_millis(200);

/// How long clients are kept out while the comparison runs. The store may be the only copy left.
const CLIENT_DELAY: Duration = Duration::from_secs(10);

/// Requires a comparison for the store at `store_path`. It blocks.
pub(crate) fn mark_store_unverified(store_path: &Path) -> io::Result<()> {
    File::create(store_path.with_extension(UNVERIFIED_EXTENSION))?;
    sync_directory(&store_path.join(".."))
}

fn get_marker_path(server: &Server, worker: WorkerId, extension: &str) -> PathBuf {
    get_store_path(server.directory.get_path(), worker.index).with_extension(extension)
}

/// Fails if a comparison has found a difference that the operator has not resolved.
pub(crate) fn check_mismatch_markers(server: &Server) -> Result<(), ServerError> {
    for worker in &server.workers {
        let path = get_marker_path(server, worker.id, MISMATCH_EXTENSION);
        if fs::exists(&path)? {
            return Err(io::Error::other(format!(
                "the store of {}, from release 0.1.0, differs from another copy, so one of them \
                 belongs to another log. Start that one's server on an empty directory. If this \
                 store is the right one, delete {}",
                worker.id,
                path.display()
            ))
            .into());
        }
    }
    Ok(())
}

/// Compares each unverified store, and sets `accepts_clients` when they may connect.
pub(crate) async fn verify_migrated_stores(
    server: &Server,
    accepts_clients: &Cell<bool>,
) -> Result<(), ServerError> {
    let workers = server.workers.iter();
    let mut comparison = try_join_all(workers.map(|worker| verify_store(server, worker.id)));
    let result = match timeout(CLIENT_DELAY, &mut comparison).await {
        Ok(result) => result,
        Err(_) => {
            tracing::warn!("serving a store of release 0.1.0 before another copy has confirmed it");
            accepts_clients.set(true);
            comparison.await
        }
    };
    if !accepts_clients.replace(result.is_ok()) && result.is_err() {
        // The other copy may be unverified too, and needs this one to find the difference.
        sleep(CLIENT_DELAY).await;
    }
    result.map(drop)
}

async fn verify_store(server: &Server, worker: WorkerId) -> Result<(), ServerError> {
    let path = get_marker_path(server, worker, UNVERIFIED_EXTENSION);
    if !fs::exists(&path)? {
        return Ok(());
    }
    let mut samples = BTreeMap::<WorkerId, Sample>::new();
    loop {
        let map = server.cluster.shard_map.borrow().clone();
        let mut shared_shards = BTreeMap::<WorkerId, Vec<ShardId>>::new();
        for (shard, copies) in (0..).map(ShardId).zip(&map.shards) {
            if copies.serving.contains(&worker) {
                let peers = copies.serving.iter().filter(|peer| **peer != worker);
                peers.for_each(|peer| shared_shards.entry(*peer).or_default().push(shard));
            }
        }
        let mut is_complete = map.version > 0;
        for (peer, shards) in shared_shards {
            let sample = samples.entry(peer).or_default();
            let result = sample.compare_shards(server, [worker, peer], shards).await;
            is_complete &= result.is_ok();
            if result.is_ok() && sample.shows_other_log(server) {
                tracing::error!(%worker, %peer, sample.page_count, sample.different_count, "two copies differ");
                fs::rename(&path, path.with_extension(MISMATCH_EXTENSION))?;
                sync_directory(server.directory.get_path())?;
                return check_mismatch_markers(server);
            }
        }
        if is_complete {
            return Ok(fs::remove_file(path)?);
        }
        sleep(RETRY_DELAY).await;
    }
}

/// The pages that have been compared with one other worker.
#[derive(Default)]
struct Sample {
    shards: BTreeSet<ShardId>,
    page_count: usize,
    different_count: usize,
}

impl Sample {
    async fn compare_shards(
        &mut self,
        server: &Server,
        workers: [WorkerId; 2],
        mut shards: Vec<ShardId>,
    ) -> Result<(), TransferError> {
        shards.retain(|shard| self.page_count < SAMPLE_PAGES && !self.shards.contains(shard));
        if shards.is_empty() {
            return Ok(());
        }
        let map = server.cluster.shard_map.borrow().clone();
        let mut copies =
            try_join_all(workers.map(|id| Peer::connect(&server.connector, &map, id))).await?;
        let SavedPosition { position, epoch } =
            server.client.call_leader(&GetSavedPosition {}).await?;
        for shard in shards {
            let (mut page_ids, request) =
                (BTreeSet::new(), ListPages { shard, position, epoch, cursor: 0 });
            for copy in &mut copies {
                page_ids.extend(copy.list_pages(&request).await?.iter_pages().take(PAGES_PER_LIST));
            }
            for page_id in page_ids {
                let reads = copies.iter_mut().map(|copy| copy.read_page(page_id, position, epoch));
                if let [Some(own_page), Some(peer_page)] = &try_join_all(reads).await?[..] {
                    self.page_count += 1;
                    self.different_count += usize::from(own_page != peer_page);
                }
            }
            self.shards.insert(shard);
            if self.page_count >= SAMPLE_PAGES {
                break;
            }
        }
        Ok(())
    }

    /// Only native records have the same result in every release.
    fn shows_other_log(&self, server: &Server) -> bool {
        let is_exact = server.config.record_format == "native";
        self.different_count > if is_exact { 0 } else { self.page_count / 2 }
    }
}
