//! The cached shard map, with a channel to each worker and that worker's health.
//!
//! A stale map costs only time: a worker refuses a shard that it does not hold.

use std::collections::{BTreeMap, HashMap};
use std::sync::{Arc, RwLock, RwLockReadGuard};
use std::time::Duration;

use smallvec::SmallVec;
use surgepage_config::ClusterConfig;
use surgepage_format::PageId;
use surgepage_protocol::control::ControlRequest;
use surgepage_protocol::control::log::{
    GetShardMap, GetShardMapUpdate, GetShardMapVersion, ShardMapUpdate,
};
use surgepage_protocol::shard::{ServerEntry, ShardId, ShardMap, ShardMapDelta, ShardMapId};
use surgepage_protocol::{Epoch, ServerId, ServiceError, WorkerId};
use surgepage_transport::{Connector, Endpoint};
use tokio::sync::watch;
use tokio::time::{Instant, timeout};

use crate::ClientError;
use crate::channel::{Channel, Target};
use crate::log_service::LogService;
use crate::machines::{CopyHealth, ShardCopy};
use crate::overload::OverloadWindow;
use crate::read::WorkerQueueLength;
use crate::retry_budget::RetryBudget;

const FETCH_TIMEOUT: Duration = Duration::from_secs(5);

/// With more workers than this, a connection opens only for a read.
const MAX_PRECONNECTED_WORKERS: usize = 256;

/// Building routes lets reads run after this many shards.
const SHARDS_PER_STEP: usize = 4096;

/// One worker of a page server. It keeps its connection and health across shard map versions.
pub(crate) struct Worker {
    pub id: WorkerId,
    pub channel: Arc<Channel>,
    /// Leads to the worker's archive reader. It connects at its first request.
    pub archive_channel: Arc<Channel>,
    pub health: CopyHealth,
    /// For the reads of the shards whose first copy it holds.
    pub retry_budget: Arc<RetryBudget>,
    pub overload_window: OverloadWindow,
    pub queue_length: WorkerQueueLength,
}

impl ShardCopy for &Arc<Worker> {
    fn get_health(&self) -> &CopyHealth {
        &self.health
    }

    fn get_pressure(&self) -> u8 {
        self.channel.get_pressure()
    }
}

/// The serving copies of a shard. Every client prefers the first, so that the copies' caches hold
/// different pages.
pub(crate) type CopySet = SmallVec<[Arc<Worker>; 2]>;

type WorkerIds = SmallVec<[WorkerId; 2]>;

/// One version of the shard map, in the form that reads need.
pub(crate) struct Routes {
    pub version: u64,
    epoch: Epoch,
    /// The workers that serve some shard.
    pub workers: BTreeMap<WorkerId, Arc<Worker>>,
    /// The distinct copy sets.
    pub copy_sets: Vec<CopySet>,
    /// For each shard, its index in `copy_sets`. It is not empty.
    copy_set_indexes: Vec<u16>,
}

impl Routes {
    async fn build(
        ShardMapId { version, epoch }: ShardMapId,
        serving_lists: Vec<WorkerIds>,
        known_workers: &BTreeMap<WorkerId, Arc<Worker>>,
    ) -> Self {
        let (mut copy_sets, mut copy_set_indexes) = (Vec::new(), Vec::new());
        let (mut workers, mut known_indexes) = (BTreeMap::new(), HashMap::new());
        for (step_index, lists) in serving_lists.chunks(SHARDS_PER_STEP).enumerate() {
            if step_index > 0 {
                tokio::task::yield_now().await;
            }
            copy_set_indexes.extend(lists.iter().map(|ids| {
                *known_indexes.entry(ids).or_insert_with(|| {
                    let copy_set: CopySet =
                        ids.iter().filter_map(|id| known_workers.get(id).cloned()).collect();
                    workers.extend(copy_set.iter().map(|worker| (worker.id, worker.clone())));
                    copy_sets.push(copy_set);
                    (copy_sets.len() - 1) as u16
                })
            }));
        }
        Self { version, epoch, workers, copy_sets, copy_set_indexes }
    }

    fn get_id(&self) -> ShardMapId {
        ShardMapId { version: self.version, epoch: self.epoch }
    }

    /// Returns each shard's serving copies after `delta`, if it applies to these routes.
    fn apply_delta(&self, delta: &ShardMapDelta) -> Option<Vec<WorkerIds>> {
        let copy_sets =
            self.copy_set_indexes.iter().map(|&index| &self.copy_sets[usize::from(index)]);
        let mut lists: Vec<WorkerIds> =
            copy_sets.map(|set| set.iter().map(|worker| worker.id).collect()).collect();
        for (shard, copies) in delta.iterate_shards() {
            *lists.get_mut(shard.0 as usize)? = copies.serving.into();
        }
        (delta.base == self.get_id()).then_some(lists)
    }

    /// Returns the workers to which a reader connects in advance.
    pub fn list_preconnected_workers(&self) -> impl Iterator<Item = &Arc<Worker>> {
        self.workers.values().take_while(|_| self.workers.len() <= MAX_PRECONNECTED_WORKERS)
    }

    pub fn get_copy_set_index(&self, page_id: PageId) -> usize {
        let shard = ShardId::for_page(page_id, self.copy_set_indexes.len() as u32);
        self.copy_set_indexes[shard.0 as usize].into()
    }
}

/// Holds the newest [`Routes`] and refreshes them.
pub(crate) struct Router {
    log_service: Arc<LogService>,
    state: RwLock<RouterState>,
    /// The end of the last refresh. Its lock admits one refresh at a time.
    refresh_time: Arc<tokio::sync::Mutex<Instant>>,
}

#[derive(Clone)]
struct RouterState {
    connector: Connector,
    /// The workers of the configuration file and of every shard map so far.
    workers: BTreeMap<WorkerId, Arc<Worker>>,
    routes: Option<Arc<Routes>>,
}

impl RouterState {
    fn register_server(&mut self, server: ServerId, address: &str, worker_count: u16) {
        for id in (0..worker_count).map(|index| WorkerId { server, index }) {
            if self
                .workers
                .get(&id)
                .is_none_or(|worker| worker.channel.target.get_address() != address)
            {
                let endpoints = [Endpoint::Worker(id), Endpoint::ArchiveReader(id)];
                let [channel, archive_channel] = endpoints.map(|endpoint| {
                    let (connector, address) =
                        (self.connector.clone(), watch::channel(address.to_owned()).1);
                    Channel::new(Target { connector, endpoint, address, forwards_to: None })
                });
                let worker = Worker {
                    id,
                    channel,
                    archive_channel,
                    health: CopyHealth::default(),
                    retry_budget: RetryBudget::new().into(),
                    overload_window: OverloadWindow::new(),
                    queue_length: WorkerQueueLength::default(),
                };
                self.workers.insert(id, Arc::new(worker));
            }
        }
    }
}

impl Router {
    pub fn new(config: &ClusterConfig, log_service: Arc<LogService>, connector: Connector) -> Self {
        let mut state = RouterState { connector, workers: BTreeMap::new(), routes: None };
        for server in &config.page_servers {
            state.register_server(server.id, &server.address, server.worker_count);
        }
        Self { log_service, state: state.into(), refresh_time: Arc::new(Instant::now().into()) }
    }

    fn read_state(&self) -> RwLockReadGuard<'_, RouterState> {
        self.state.read().expect("building routes does not panic")
    }

    pub fn get_cached_routes(&self) -> Option<Arc<Routes>> {
        self.read_state().routes.clone()
    }

    /// Fetches the first routes. Concurrent calls share one fetch.
    pub async fn load_routes(&self) -> Result<Arc<Routes>, ClientError> {
        let _refresh_guard = self.refresh_time.lock().await;
        if self.get_cached_routes().is_none() {
            self.fetch_shard_map().await?;
        }
        Ok(self.get_cached_routes().expect("a successful fetch installs routes"))
    }

    /// Returns the channel to a worker. It fetches the shard map only if the worker is unknown.
    pub async fn find_channel(&self, id: WorkerId) -> Result<Option<Arc<Channel>>, ClientError> {
        if !self.read_state().workers.contains_key(&id) {
            self.fetch_shard_map().await?;
        }
        Ok(self.read_state().workers.get(&id).map(|worker| worker.channel.clone()))
    }

    /// Starts to connect to the serving workers that have no connection.
    pub fn open_channels(&self) {
        if let Some(routes) = self.get_cached_routes() {
            routes.list_preconnected_workers().for_each(|worker| worker.channel.open());
        }
    }

    /// Returns channels to at most `count` random page servers.
    pub fn sample_servers(&self, count: usize) -> Vec<Arc<Channel>> {
        let state = self.read_state();
        let first_workers = state.workers.iter().filter(|(id, _)| id.index == 0);
        let sample = fastrand::choose_multiple(first_workers, count);
        sample.into_iter().map(|(_, worker)| worker.channel.clone()).collect()
    }

    /// Returns whether the map of `epoch` and `version` replaces the cached one.
    pub fn is_newer_map(&self, epoch: Epoch, version: u64) -> bool {
        self.is_outdated(&self.read_state(), epoch, version)
    }

    fn is_outdated(&self, state: &RouterState, epoch: Epoch, version: u64) -> bool {
        let current_epoch = self.log_service.knowledge.epoch.get_epoch();
        let id = ShardMapId { version, epoch };
        state.routes.as_ref().is_none_or(|routes| id.supersedes(routes.get_id(), current_epoch))
    }

    /// Starts a refresh, unless one is running or ended less than `max_age` ago.
    pub fn refresh_in_background(self: &Arc<Self>, max_age: Duration) {
        if let Ok(mut refresh_time) = self.refresh_time.clone().try_lock_owned()
            && refresh_time.elapsed() > max_age
        {
            let router = self.clone();
            tokio::spawn(async move {
                if let Err(error) = router.fetch_newer_shard_map().await {
                    tracing::debug!(%error, "cannot refresh the shard map");
                }
                *refresh_time = Instant::now();
            });
        }
    }

    async fn fetch_newer_shard_map(&self) -> Result<(), ClientError> {
        let version = self.call_any_replica(&GetShardMapVersion {}).await?;
        if self.is_newer_map(self.log_service.knowledge.epoch.get_epoch(), version) {
            match self.get_cached_routes() {
                Some(routes) => drop(self.fetch_update(routes.get_id()).await?),
                None => drop(self.fetch_shard_map().await?),
            }
        }
        Ok(())
    }

    /// Fetches the changes since the map `base`, and routes by them if they apply.
    pub async fn fetch_update(&self, base: ShardMapId) -> Result<ShardMapUpdate, ClientError> {
        let update = self.call_any_replica(&GetShardMapUpdate { base: Some(base) }).await?;
        match &update {
            ShardMapUpdate::Whole(map) => self.install_map(map).await?,
            ShardMapUpdate::Delta { delta } => {
                let list_copies = |routes: Option<&Routes>| routes?.apply_delta(delta);
                self.install_routes(delta.target, &delta.servers, list_copies).await
            }
        }
        Ok(update)
    }

    async fn call_any_replica<Request: ControlRequest>(
        &self,
        request: &Request,
    ) -> Result<Request::Response, ClientError> {
        let reply = timeout(FETCH_TIMEOUT, self.log_service.call_any_replica(request)).await;
        reply.unwrap_or(Err(ClientError::Timeout { timeout: FETCH_TIMEOUT }))
    }

    /// Fetches a replica's shard map, and routes by it if it is newer than the cached one.
    pub async fn fetch_shard_map(&self) -> Result<ShardMap, ClientError> {
        let map = self.call_any_replica(&GetShardMap {}).await?;
        self.install_map(&map).await?;
        Ok(map)
    }

    pub async fn install_map(&self, map: &ShardMap) -> Result<(), ClientError> {
        if map.shards.is_empty() {
            return Err(ServiceError::unavailable("the shard map has no shards").into());
        }
        self.log_service.knowledge.epoch.initialize_epoch(map.epoch);
        let list_copies = |_: Option<&Routes>| {
            Some(map.shards.iter().map(|copies| copies.serving[..].into()).collect())
        };
        self.install_routes(map.get_id(), &map.servers, list_copies).await;
        Ok(())
    }

    /// Builds the routes of the map `id` without blocking reads. `list_copies` gets the old routes.
    async fn install_routes(
        &self,
        id: ShardMapId,
        changed_servers: &[ServerEntry],
        list_copies: impl FnOnce(Option<&Routes>) -> Option<Vec<WorkerIds>>,
    ) {
        if !self.is_newer_map(id.epoch, id.version) {
            return;
        }
        let mut new_state = self.read_state().clone();
        let Some(serving_lists) = list_copies(new_state.routes.as_deref()) else { return };
        for server in changed_servers {
            new_state.register_server(server.id, &server.address, server.worker_count);
        }
        new_state.routes = Some(Routes::build(id, serving_lists, &new_state.workers).await.into());
        let mut state = self.state.write().expect("building routes does not panic");
        if self.is_outdated(&state, id.epoch, id.version) {
            std::mem::swap(&mut *state, &mut new_state);
        }
    }
}
