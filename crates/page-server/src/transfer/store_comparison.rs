//! Compares the pages of a worker with another copy's, or else with the archive's or the log's.
//!
//! A source confirms a shard only if every page that the worker may serve equals the source's.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use surgepage_archive::Reconstruction;
use surgepage_client::Client;
use surgepage_format::{PageId, Position};
use surgepage_protocol::backoff::Backoff;
use surgepage_protocol::control::log::{GetReplicaStatus, GetSavedPosition, SavedPosition};
use surgepage_protocol::page_interval::PageContent;
use surgepage_protocol::shard::{ShardCopies, ShardId, ShardSet};
use surgepage_protocol::{LeaseId, ServiceError, WorkerId};
use tokio::time::sleep;

use super::TransferError;
use super::archive_access::{
    open_archive, reserve_download_memory, run_on_new_thread, wait_while_archive_advances,
};
use super::page_source::reconstruct_shards;
use super::peer::{PAGES_PER_READ, Peer};
use super::recent_position::RecentPosition;
use crate::server::Server;

const PEER_RETRY_DELAY: Duration = Duration::from_millis(200);

/// How long the peers must have confirmed no shard before a reconstruction starts.
const RECONSTRUCTION_DELAY: Duration = Duration::from_secs(2);

/// The delay after a reconstruction that has left a shard unconfirmed.
const RECONSTRUCTION_BACKOFF: Backoff = Backoff::new(RECONSTRUCTION_DELAY, Duration::from_secs(60));

const LEASE_DURATION: Duration = Duration::from_secs(30);

#[derive(Default)]
struct Totals {
    shards: BTreeSet<ShardId>,
    page_count: usize,
    different_count: usize,
    /// The page at which the comparison of a shard with a peer has stopped.
    incomparable_pages: BTreeMap<(ShardId, WorkerId), PageId>,
}

/// The result of reading one page from one source.
enum PageRead {
    Content(PageContent),
    /// It has failed its checksum, so it is served only after a repair from a confirmed source.
    Damaged,
    /// The disk has failed the read. A later one may succeed.
    Unreadable,
}

struct Comparison {
    server: Arc<Server>,
    worker: WorkerId,
    /// The shards that the store had at the start. Later ones come from confirmed sources.
    initial_shards: ShardSet,
    totals: Mutex<Totals>,
}

/// Returns whether the pages of `worker` are this cluster's. It waits for as long as nothing can tell.
pub(super) async fn compare_store(server: &Arc<Server>, worker: WorkerId) -> bool {
    let handle = &server.workers[usize::from(worker.index)];
    let (initial_shards, totals) = (handle.list_ready_shards().await, Mutex::default());
    let comparison =
        Arc::new(Comparison { server: server.clone(), worker, initial_shards, totals });
    // The sender is a part of `server`.
    let _ = server.cluster.shard_map.subscribe().wait_for(|map| map.version > 0).await;
    tokio::select! {
        () = comparison.compare_with_peers() => {}
        () = comparison.compare_with_reconstructions() => {}
    }
    let Totals { shards, page_count, different_count, .. } =
        std::mem::take(&mut *comparison.lock_totals());
    tracing::info!(%worker, page_count, different_count, "compared a store of release 0.1.0");
    let is_confirmed = different_count == 0;
    if is_confirmed && shards != comparison.initial_shards.0 {
        // A crash must not restore a shard that was dropped instead of compared.
        handle.commit_store().await;
    }
    is_confirmed
}

impl Comparison {
    fn lock_totals(&self) -> MutexGuard<'_, Totals> {
        self.totals.lock().expect("no holder of the lock panics")
    }

    fn count_compared_items(&self) -> usize {
        let totals = self.lock_totals();
        totals.shards.len() + totals.page_count
    }

    fn has_verdict(&self) -> bool {
        self.lock_totals().different_count > 0
    }

    /// Returns the shards that are left to compare, each with its other copies. The store decides
    /// which they are, since a later map may make it serve any shard that it has not dropped.
    async fn list_remaining_shards(&self) -> BTreeMap<ShardId, Vec<WorkerId>> {
        let handle = &self.server.workers[usize::from(self.worker.index)];
        let stored_shards = &handle.list_ready_shards().await.0 & &self.initial_shards.0;
        let (map, has_verdict) =
            (self.server.cluster.shard_map.borrow().clone(), self.has_verdict());
        let totals = self.lock_totals();
        let shards = (0..).map(ShardId).zip(&map.shards).filter(|(shard, _)| {
            !has_verdict && stored_shards.contains(shard) && !totals.shards.contains(shard)
        });
        let list_peers = |ShardCopies { serving, leaving, .. }: &ShardCopies| {
            serving.iter().chain(leaving).copied().filter(|id| *id != self.worker).collect()
        };
        shards.map(|(shard, copies)| (shard, list_peers(copies))).collect()
    }

    async fn connect(&self, worker: WorkerId) -> Result<Peer, TransferError> {
        let map = self.server.cluster.shard_map.borrow().clone();
        let mut peer = Peer::connect(&self.server.connector, &map, worker).await?;
        peer.start_comparison().await?;
        Ok(peer)
    }

    async fn compare_with_peers(&self) {
        while let shards = self.list_remaining_shards().await
            && !shards.is_empty()
        {
            for peer in BTreeSet::from_iter(shards.values().flatten().copied()) {
                if let Err(error) = self.compare_with_peer(peer).await {
                    tracing::debug!(%peer, %error, "cannot compare a store with a peer yet");
                }
            }
            if !self.list_remaining_shards().await.is_empty() {
                sleep(PEER_RETRY_DELAY).await;
            }
        }
    }

    async fn compare_with_peer(&self, peer_id: WorkerId) -> Result<(), TransferError> {
        let recent = &RecentPosition::new(&self.server.client);
        let mut shards = self.list_remaining_shards().await;
        shards.retain(|_, peers| peers.contains(&peer_id));
        let (mut own, mut peer) =
            tokio::try_join!(self.connect(self.worker), self.connect(peer_id))?;
        'shards: for shard in shards.into_keys().take_while(|_| !self.has_verdict()) {
            let stop_page = self.lock_totals().incomparable_pages.get(&(shard, peer_id)).copied();
            if let Some(page_id) = stop_page
                && self.compare_pages(&mut own, &mut peer, &[page_id], recent).await?.is_some()
            {
                continue;
            }
            let (own_ids, peer_ids) =
                tokio::try_join!(own.list_shard(recent, shard), peer.list_shard(recent, shard))?;
            let page_ids = Vec::from_iter(BTreeSet::from_iter(own_ids.into_iter().chain(peer_ids)));
            for page_ids in page_ids.chunks(PAGES_PER_READ) {
                if let Some(page_id) =
                    self.compare_pages(&mut own, &mut peer, page_ids, recent).await?
                {
                    tracing::warn!(worker = %self.worker, peer = %peer_id, %page_id, "a damaged or unreadable page leaves a store of release 0.1.0 unconfirmed");
                    self.lock_totals().incomparable_pages.insert((shard, peer_id), page_id);
                    continue 'shards;
                }
            }
            self.lock_totals().shards.insert(shard);
        }
        Ok(())
    }

    /// Compares `page_ids` at the saved position. Returns the result of [`Self::count_pages`].
    async fn compare_pages(
        &self,
        own: &mut Peer,
        peer: &mut Peer,
        page_ids: &[PageId],
        recent: &RecentPosition<'_>,
    ) -> Result<Option<PageId>, TransferError> {
        let saved = recent.get_position().await?;
        let (own_pages, peer_pages) = tokio::try_join!(
            self.read_pages(own, page_ids, &saved),
            self.read_pages(peer, page_ids, &saved)
        )?;
        Ok(self.count_pages(page_ids, own_pages, peer_pages, true))
    }

    async fn compare_with_reconstructions(self: &Arc<Self>) {
        let (mut previous_count, mut backoff) = (0, RECONSTRUCTION_BACKOFF);
        while let shards = self.list_remaining_shards().await
            && !shards.is_empty()
        {
            let has_peers = shards.values().any(|peers| !peers.is_empty());
            if has_peers {
                sleep(RECONSTRUCTION_DELAY).await;
                let count = self.count_compared_items();
                if std::mem::replace(&mut previous_count, count) != count {
                    continue;
                }
            }
            if let Err(error) = self.compare_with_reconstruction().await {
                tracing::warn!(worker = %self.worker, %error, "cannot confirm a store of release 0.1.0 yet");
                sleep(RECONSTRUCTION_DELAY).await;
            } else if !self.list_remaining_shards().await.is_empty() {
                sleep(backoff.take_delay()).await;
            }
        }
    }

    async fn compare_with_reconstruction(self: &Arc<Self>) -> Result<(), TransferError> {
        let (server, client, config) = (&self.server, &self.server.client, &self.server.config);
        let shards = self.list_remaining_shards().await;
        if config.archive.is_none()
            && (config.is_imported == Some(true)
                || client.call_leader(&GetReplicaStatus {}).await?.trimmed > config.start_position)
        {
            let reason = "no other copy answers, there is no archive, and the log lacks some pages";
            return Err(ServiceError::unavailable(reason).into());
        }
        let shards = ShardSet(shards.into_keys().collect());
        let saved = client.call_leader(&GetSavedPosition {}).await?;
        let lease = client.acquire_lease(saved.position, LEASE_DURATION).await?;
        let (comparison, position) = (self.clone(), saved.position);
        let compare_shards = async {
            let mut archive = None;
            if config.archive.is_some() {
                let archive = archive.insert(open_archive(server).await?);
                wait_while_archive_advances(server, archive, position).await?;
            }
            let options = reserve_download_memory(server).await?;
            run_on_new_thread(async move || {
                let client = comparison.server.client.create_sibling();
                let positions = position..=position;
                let pages =
                    reconstruct_shards(archive, &client, &shards, positions, options).await?;
                comparison.compare_shards(&client, &pages, shards, &saved).await
            })
            .await
        };
        let result = tokio::select! {
            result = compare_shards => result,
            error = renew_lease(client, lease, position) => Err(error),
        };
        // A lease that is not released expires.
        let _ = client.release_lease(lease).await;
        result
    }

    async fn compare_shards(
        &self,
        client: &Client,
        reconstruction: &Reconstruction,
        shards: ShardSet,
        saved: &SavedPosition,
    ) -> Result<(), TransferError> {
        let (mut own, recent) = (self.connect(self.worker).await?, RecentPosition::new(client));
        'shards: for shard in shards.0.into_iter().take_while(|_| !self.has_verdict()) {
            let is_verified = reconstruction.is_verified(shard);
            let mut own_ids = BTreeSet::from_iter(own.list_shard(&recent, shard).await?);
            let mut next_page = Some(PageId::default());
            while let Some(first_page) = next_page {
                let pages;
                (pages, next_page) = reconstruction.read_pages(shard, first_page).await?;
                let is_in_part = |id: &PageId| next_page.is_none_or(|next_page| *id < next_page);
                let absent_pages = own_ids.extract_if(.., is_in_part);
                let mut expected =
                    BTreeMap::from_iter(absent_pages.map(|id| (id, PageContent::Absent)));
                expected.extend(pages.into_iter().map(|page| {
                    (page.page_id, page.image.map_or(PageContent::RedoFailed, PageContent::Image))
                }));
                for page_ids in Vec::from_iter(expected.keys().copied()).chunks(PAGES_PER_READ) {
                    let own_pages = self.read_pages(&mut own, page_ids, saved).await?;
                    let contents = page_ids.iter().filter_map(|id| expected.remove(id));
                    let expected_pages = contents.map(PageRead::Content).collect();
                    if let Some(page_id) =
                        self.count_pages(page_ids, own_pages, expected_pages, is_verified)
                    {
                        tracing::warn!(worker = %self.worker, %page_id, "a page that is unreadable, or differs from an unverified snapshot, leaves a store of release 0.1.0 unconfirmed");
                        continue 'shards;
                    }
                }
            }
            self.lock_totals().shards.insert(shard);
        }
        Ok(())
    }

    async fn read_pages(
        &self,
        copy: &mut Peer,
        page_ids: &[PageId],
        saved: &SavedPosition,
    ) -> Result<Vec<PageRead>, TransferError> {
        let replies = copy.read_pages(page_ids, saved).await?;
        let pages = page_ids.iter().zip(replies).map(|(&page_id, reply)| match reply {
            Ok(interval) => {
                let mut content = interval.content.clone();
                for (position, payload) in interval.iter_records() {
                    content.apply_record(&*self.server.format, page_id, position, payload);
                }
                Ok(PageRead::Content(content))
            }
            Err(ServiceError::Corrupt { .. }) => Ok(PageRead::Damaged),
            Err(error) if error.is_unreadable_page() => Ok(PageRead::Unreadable),
            Err(error) => Err(error.into()),
        });
        pages.collect()
    }

    /// Returns a page that is neither confirmed nor proven different. Unless `is_other_complete`,
    /// a difference proves nothing.
    fn count_pages(
        &self,
        page_ids: &[PageId],
        own_pages: Vec<PageRead>,
        other_pages: Vec<PageRead>,
        is_other_complete: bool,
    ) -> Option<PageId> {
        let mut totals = self.lock_totals();
        for (&page_id, pair) in page_ids.iter().zip(own_pages.into_iter().zip(other_pages)) {
            let (mut own_page, mut other_page) = match pair {
                (PageRead::Content(own), PageRead::Content(other)) => (own, other),
                (PageRead::Damaged, _) => continue,
                _ => return Some(page_id),
            };
            for page in [&mut own_page, &mut other_page] {
                if let PageContent::Image(image) = page {
                    self.server.format.finish_page(page_id, image);
                }
            }
            if own_page != other_page && !is_other_complete {
                return Some(page_id);
            }
            if own_page != other_page && totals.different_count == 0 {
                tracing::warn!(worker = %self.worker, %page_id, "a page of a store of release 0.1.0 differs");
            }
            totals.page_count += 1;
            totals.different_count += usize::from(own_page != other_page);
        }
        None
    }
}

/// Keeps `position` readable until a renewal fails.
async fn renew_lease(client: &Client, lease: LeaseId, position: Position) -> TransferError {
    let duration = LEASE_DURATION.min(client.get_config().max_lease_duration);
    loop {
        sleep(duration / 3).await;
        if let Err(error) = client.renew_lease(lease, position, duration).await {
            return error.into();
        }
    }
}
