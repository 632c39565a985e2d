//! Makes a worker's shards match the shard map: a new or wiped store, and every later move.
//!
//! Shards are copied in batches of a fraction of a second, because the records of a loading shard
//! cannot be replayed and so hold the worker's applied position back.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use surgepage_client::Client;
use surgepage_format::Position;
use surgepage_protocol::WorkerId;
use surgepage_protocol::control::log::{GetReplicaStatus, ReplicaStatus};
use surgepage_protocol::control::page_server::GetServerStatus;
use surgepage_protocol::lineage::ANY_EPOCH;
use surgepage_protocol::shard::{ShardId, ShardMap};
use tokio::time::{sleep, timeout};

use super::TransferError;
use super::base::load_base_shards;
use super::copy::PageCopier;
use super::pacer::TransferPacer;
use super::peer::{Peer, list_peers};
use crate::server::Server;
use crate::worker::{Worker, WorkerHandle};

const CHECK_INTERVAL: Duration = Duration::from_millis(200);
const MIN_RETRY_DELAY: Duration = Duration::from_millis(25);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(1);

const TARGET_BATCH_DURATION: Duration = Duration::from_millis(400);
const LATENCY_SAMPLE_INTERVAL: Duration = Duration::from_millis(150);
const CONNECTIONS_PER_BATCH: usize = 8;

/// How long one call may drop shards, and the pause in which the subscription then recovers.
const DROP_QUANTUM: Duration = Duration::from_micros(500);
const DROP_INTERVAL: Duration = Duration::from_millis(50);

struct Loader {
    server: Arc<Server>,
    client: Client,
    worker: WorkerHandle,
    batch_shard_count: usize,
    pacer: TransferPacer,
    /// Since when no peer has provided the missing shards.
    peer_outage_start: Option<Instant>,
    /// The peers' shards that have a damaged page.
    damaged_copies: BTreeSet<(ShardId, WorkerId)>,
}

pub(crate) async fn load_assigned_shards(
    server: Arc<Server>,
    client: Client,
    worker: WorkerHandle,
) {
    let mut maps = server.cluster.shard_map.subscribe();
    let mut loader = Loader {
        server,
        client,
        worker: worker.clone(),
        peer_outage_start: None,
        damaged_copies: BTreeSet::new(),
        pacer: TransferPacer::new(),
        batch_shard_count: CONNECTIONS_PER_BATCH,
    };
    // A load that a crash interrupted starts over.
    worker.end_loading().await;
    let mut retry_delay = MIN_RETRY_DELAY;
    loop {
        let map = maps.borrow_and_update().clone();
        while worker.call(drop_unassigned_shards).await {
            sleep(DROP_INTERVAL).await;
        }
        if let Err(error) = loader.load_missing_shards(&map).await {
            tracing::warn!(worker = worker.id.index, %error, "cannot load shards yet");
            sleep(retry_delay).await;
            retry_delay = (retry_delay * 2).min(MAX_RETRY_DELAY);
            continue;
        }
        retry_delay = MIN_RETRY_DELAY;
        // The worker discards its shards itself if the log is trimmed past them.
        while timeout(CHECK_INTERVAL, maps.changed()).await.is_err()
            && worker.call(|worker| worker.assignment.loading_count == 0).await
        {}
    }
}

/// Returns whether there were any.
fn drop_unassigned_shards(worker: &mut Worker) -> bool {
    let assigned = &worker.assignment.shards;
    let shards = &worker.store.list_shards().0 - &assigned.held;
    if assigned.map_version == 0 || shards.is_empty() {
        return false;
    }
    let start = Instant::now();
    let timely_shards = shards.into_iter().take_while(|_| start.elapsed() < DROP_QUANTUM);
    worker
        .store
        .drop_shards(timely_shards.inspect(|shard| worker.assignment.remove_durable_shard(*shard)));
    worker.log.shard_epoch += 1;
    true
}

impl Loader {
    /// The order is random, so that a shard that cannot be copied does not block the others.
    async fn list_missing_shards(&self, map: &ShardMap) -> Vec<ShardId> {
        let held_shards = self.worker.call(|worker| worker.store.list_shards()).await;
        let mut shards = Vec::from_iter(&map.list_shards(self.worker.id).0 - &held_shards.0);
        fastrand::shuffle(&mut shards);
        shards
    }

    async fn get_leader_status(&self) -> Result<ReplicaStatus, TransferError> {
        // Any replica answers the second request, but the first one finds the leader.
        let saved = self.client.get_saved_position().await?;
        Ok(ReplicaStatus { saved, ..self.client.call_leader(&GetReplicaStatus {}).await? })
    }

    /// Returns when the worker has all its shards of `map`, or there is a newer map.
    async fn load_missing_shards(&mut self, map: &ShardMap) -> Result<(), TransferError> {
        let (start, own_id) = (Instant::now(), self.worker.id);
        let mut shards = self.list_missing_shards(map).await;
        let shard_count = shards.len();
        let mut failed_peers = BTreeSet::new();
        while !shards.is_empty() {
            if self.server.cluster.shard_map.borrow().version != map.version {
                return Ok(());
            }
            let log = self.get_leader_status().await?;
            // A new store of a new cluster replays the log, which needs no peer to be ready.
            let position =
                log.horizon.max(log.trimmed).max(self.worker.get_received_position().await);
            let is_new_cluster = position <= self.server.config.start_position;
            let find_peer = |shard: &ShardId| {
                list_peers(map, *shard, own_id).find(|peer| {
                    !failed_peers.contains(peer) && !self.damaged_copies.contains(&(*shard, *peer))
                })
            };
            if let Some(peer) = shards.iter().find_map(find_peer).filter(|_| !is_new_cluster) {
                shards.retain(|shard| find_peer(shard) == Some(peer));
                shards.truncate(self.batch_shard_count);
                if let Err(error) = self.check_peer(map, peer, shards[0], log.saved).await {
                    tracing::info!(%peer, %error, "a peer cannot provide shards");
                    failed_peers.insert(peer);
                } else {
                    self.peer_outage_start = None;
                    self.copy_batch(map, peer, &shards, &log).await?;
                }
            } else {
                if !is_new_cluster {
                    self.check_archive_delay().await?;
                }
                let result = load_base_shards(&self.server, &self.worker, &shards, &log).await;
                self.worker.end_loading().await;
                result?;
            }
            shards = self.list_missing_shards(map).await;
        }
        self.peer_outage_start = None;
        self.damaged_copies.clear();
        if shard_count > 0 {
            tracing::info!(worker = own_id.index, shard_count, elapsed = ?start.elapsed(), "loaded shards");
        }
        Ok(())
    }

    /// A load from the archive holds back the applied position of the store's other shards for much
    /// longer than a copy does. So a store that has shards first waits for its peers to return.
    async fn check_archive_delay(&mut self) -> Result<(), TransferError> {
        let outage_time = self.peer_outage_start.get_or_insert_with(Instant::now).elapsed();
        let must_wait = self.server.config.archive.is_some()
            && outage_time < self.server.config.rereplication_timeout
            && self.worker.call(|worker| worker.assignment.get_ready_count() > 0).await;
        if must_wait { Err(TransferError::NoPeer) } else { Ok(()) }
    }

    /// Checks that `peer` can answer for `shard` at `saved`, before the store is changed.
    async fn check_peer(
        &self,
        map: &ShardMap,
        peer: WorkerId,
        shard: ShardId,
        saved: Position,
    ) -> Result<(), TransferError> {
        let mut peer = Peer::connect(&self.server.connector, map, peer).await?;
        peer.list_pages(shard, saved, ANY_EPOCH, u32::MAX).await.map(drop)
    }

    async fn copy_batch(
        &mut self,
        map: &ShardMap,
        peer: WorkerId,
        shards: &[ShardId],
        log: &ReplicaStatus,
    ) -> Result<(), TransferError> {
        let start = Instant::now();
        self.worker.start_loading(shards, log.saved, log.horizon, false).await;
        let copy_shards = async |shards: &[ShardId]| {
            let peer = Peer::connect(&self.server.connector, map, peer).await?;
            let mut copier = PageCopier::new(peer, &self.worker, &self.pacer).await;
            // Without an archive the page is lost, and must not cost its shard the second copy.
            copier.copies_damage = self.server.config.archive.is_none();
            copier.copy_shards(shards).await
        };
        let chunks = shards.chunks(shards.len().div_ceil(CONNECTIONS_PER_BATCH));
        let result: Result<(), TransferError> = tokio::select! {
            results = join_all(chunks.map(copy_shards)) => results.into_iter().collect(),
            never = self.sample_read_latencies(peer) => match never {},
        };
        if let Err(TransferError::DamagedPage(page_id)) = result {
            self.damaged_copies
                .insert((ShardId::for_page(page_id, self.server.config.shard_count), peer));
        }
        let growth = TARGET_BATCH_DURATION.div_duration_f64(start.elapsed()).min(4.0);
        self.batch_shard_count = CONNECTIONS_PER_BATCH.max((shards.len() as f64 * growth) as usize);
        self.worker.end_loading().await;
        result
    }

    async fn sample_read_latencies(&self, peer: WorkerId) -> Infallible {
        loop {
            sleep(LATENCY_SAMPLE_INTERVAL).await;
            let own =
                self.worker.call(|worker| worker.reads.get_counters().statistics.latency).await;
            if let Ok(status) = self.client.call_worker(peer, &GetServerStatus {}).await
                && let Some(status) = status.workers.get(usize::from(peer.index))
            {
                self.pacer.adjust_rate((self.worker.id, own), (peer, status.reads.latency));
            }
        }
    }
}
