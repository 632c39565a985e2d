//! Replaces pages that failed their checksums with another copy's, history included.
//!
//! A page that cannot be repaired now is reported again by its next read or scrub.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::Arc;
use std::time::Duration;

use surgepage_format::PageId;
use surgepage_protocol::WorkerId;
use surgepage_protocol::shard::{ShardId, ShardMap};

use super::TransferError;
use super::copy::PageCopier;
use super::pacer::TransferPacer;
use super::peer::{Peer, list_peers};
use crate::server::Server;
use crate::worker::{Worker, WorkerHandle};

const POLL_INTERVAL: Duration = Duration::from_millis(200);

pub(crate) async fn repair_damaged_pages(server: Arc<Server>, worker: WorkerHandle) {
    let _ = server.cluster.shard_map.subscribe().wait_for(|map| map.version > 0).await;
    let (server, worker, pacer) = (&*server, &worker, &TransferPacer::new());
    loop {
        let map = &server.cluster.shard_map.borrow().clone();
        let mut repairer = Repairer { server, worker, map, pacer, copiers: BTreeMap::new() };
        while let Some(page_id) = worker.call(|worker| worker.store.poll_damaged_page()).await {
            if !repairer.repair_page(page_id).await {
                tracing::error!(%page_id, "a page failed its checksum, and no other copy provides it");
                break;
            }
        }
        drop(repairer);
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

struct Repairer<'a> {
    server: &'a Server,
    worker: &'a WorkerHandle,
    map: &'a ShardMap,
    pacer: &'a TransferPacer,
    copiers: BTreeMap<WorkerId, PageCopier<'a>>,
}

impl Repairer<'_> {
    /// Returns whether a peer provided the page.
    async fn repair_page(&mut self, page_id: PageId) -> bool {
        let shard = ShardId::for_page(page_id, self.server.config.shard_count);
        for peer in list_peers(self.map, shard, self.worker.id) {
            match self.copy_page(page_id, peer).await {
                Ok(()) => {
                    tracing::warn!(%page_id, %peer, "repaired a page that failed its checksum");
                    self.worker.call(Worker::count_repaired_page).await;
                    return true;
                }
                Err(error) => {
                    tracing::warn!(%page_id, %peer, %error, "cannot copy a page");
                    self.copiers.remove(&peer);
                }
            }
        }
        false
    }

    async fn copy_page(&mut self, page_id: PageId, peer: WorkerId) -> Result<(), TransferError> {
        let copier = match self.copiers.entry(peer) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                let peer = Peer::connect(&self.server.connector, self.map, peer).await?;
                entry.insert(PageCopier::new(peer, self.worker, self.pacer).await)
            }
        };
        copier.copy_newest_intervals(&[page_id]).await?;
        copier.copy_missing_intervals().await
    }
}
