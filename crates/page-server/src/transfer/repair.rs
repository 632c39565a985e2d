//! Replaces pages that failed their checksums with images from another copy.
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
use super::peer::{Peer, list_peers};
use crate::server::Server;
use crate::worker::{Worker, WorkerHandle};

const POLL_INTERVAL: Duration = Duration::from_millis(200);

pub(crate) async fn repair_damaged_pages(server: Arc<Server>, worker: WorkerHandle) {
    let _ = server.cluster.shard_map.subscribe().wait_for(|map| map.version > 0).await;
    loop {
        let map = server.cluster.shard_map.borrow().clone();
        let mut repairer =
            Repairer { server: &server, worker: &worker, map: &map, peers: BTreeMap::new() };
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
    peers: BTreeMap<WorkerId, Peer>,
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
                    self.peers.remove(&peer);
                }
            }
        }
        false
    }

    async fn copy_page(&mut self, page_id: PageId, peer: WorkerId) -> Result<(), TransferError> {
        let peer = match self.peers.entry(peer) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                entry.insert(Peer::connect(&self.server.connector, self.map, peer).await?)
            }
        };
        let position = self.worker.get_received_position().await;
        let pages = peer.copy_pages(&[page_id], position).await?;
        Ok(self.worker.install_pages(pages, position).await?)
    }
}
