//! Fetches each new shard map and gives every worker its part.

use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use surgepage_client::Client;
use surgepage_protocol::backoff::Backoff;
use surgepage_protocol::shard::ShardMap;
use surgepage_worker::AssignedShards;
use tokio::time::{sleep, timeout};

use super::ClusterView;
use super::identity::watch_own_address;
use super::map_epoch::{EpochCheck, clear_foreign_map_problem};
use super::multiplexer::update_relays;
use crate::layout::{SHARD_MAP_FILE, ServerMetadata, load_shard_map, save_shard_map};
use crate::server::Server;
use crate::transfer::{follow_source, should_defer_loading};

/// How often a server that gets no records frames asks for the map.
const POLL_INTERVAL: Duration = Duration::from_secs(1);
const INITIAL_BACKOFF: Backoff = Backoff::new(Duration::from_millis(20), POLL_INTERVAL);

impl ClusterView {
    /// Takes the map `version` that a records frame names.
    pub fn announce_map_version(&self, version: u64) {
        // The load keeps the cache line shared between the workers.
        if self.announced_map_version.load(Relaxed) < version {
            self.announced_map_version.fetch_max(version, Relaxed);
            if version > self.shard_map.borrow().version {
                self.map_is_stale.notify_one();
            }
        }
    }
}

pub(crate) async fn follow_shard_map(
    server: Arc<Server>,
    client: Client,
    mut metadata: ServerMetadata,
) {
    tokio::task::spawn_local(watch_own_address(server.clone()));
    let cluster = &server.cluster;
    let mut backoff = INITIAL_BACKOFF;
    let mut epoch_check = EpochCheck::new(&server);
    let mut was_deferred = should_defer_loading(&server).await;
    cluster.is_loading_deferred.store(was_deferred, Relaxed);
    tokio::task::spawn_local(follow_source(server.clone()));
    loop {
        let base = cluster.shard_map.borrow().clone();
        if was_deferred && !cluster.is_loading_deferred.load(Relaxed) {
            was_deferred = false;
            assign_shards(&server, &base).await;
        }
        let version = base.version;
        if version > metadata.shard_map_version
            && let Err(error) = store_map(&server, &base, &mut metadata)
        {
            tracing::debug!(%error, "cannot store {SHARD_MAP_FILE} yet");
        }
        let announced_version = cluster.announced_map_version.swap(0, Relaxed);
        if !(1..=version).contains(&announced_version) {
            match client.update_shard_map(&base).await {
                Ok(Some(map)) if !epoch_check.accept_epoch(&server, map.epoch).await => {}
                Ok(Some(map)) if map.version < metadata.shard_map_version => tracing::warn!(
                    map.version,
                    metadata.shard_map_version,
                    "ignoring a shard map that is older than the one in server.toml"
                ),
                Ok(Some(map)) if map.version > version => {
                    install_map(&server, map, &mut metadata).await
                }
                Ok(_) => clear_foreign_map_problem(&server),
                Err(error) => tracing::warn!(%error, "cannot fetch the shard map"),
            }
        }
        if cluster.shard_map.borrow().version < announced_version.max(1) {
            sleep(backoff.take_delay()).await;
        } else {
            backoff = INITIAL_BACKOFF;
            let _ = timeout(POLL_INTERVAL, cluster.map_is_stale.notified()).await;
        }
    }
}

async fn install_map(server: &Server, map: ShardMap, metadata: &mut ServerMetadata) {
    if let Err(reason) = map.check_shard_count(server.config.shard_count) {
        return tracing::error!("{reason}; correct it, and restart");
    }
    let is_newer = map.version > metadata.shard_map_version;
    if let Err(error) = store_map(server, &map, metadata) {
        tracing::warn!(%error, "cannot store {SHARD_MAP_FILE}");
        // Only dropping the shards that the map has moved may free space. A full disk loads none.
        if is_newer && !matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded) {
            return;
        }
    }
    update_relays(server, &map.servers);
    let map = Arc::new(map);
    assign_shards(server, &map).await;
    tracing::info!(version = map.version, "following a new shard map");
    server.cluster.shard_map.send_replace(map);
}

async fn assign_shards(server: &Server, map: &Arc<ShardMap>) {
    for worker in &server.workers {
        let shards = if server.cluster.is_loading_deferred.load(Relaxed) {
            AssignedShards::defer_loading(map.clone())
        } else {
            AssignedShards::new(map.clone(), worker.id)
        };
        worker.set_shards(shards).await;
    }
}

fn store_map(server: &Server, map: &ShardMap, metadata: &mut ServerMetadata) -> io::Result<()> {
    if map.version > metadata.shard_map_version {
        save_shard_map(&server.directory, map)?;
        let new_metadata = ServerMetadata { shard_map_version: map.version, ..metadata.clone() };
        new_metadata.save(&server.directory)?;
        *metadata = new_metadata;
    } else if load_shard_map(&server.directory).ok().flatten().as_ref() != Some(map) {
        save_shard_map(&server.directory, map)?;
    }
    Ok(())
}
