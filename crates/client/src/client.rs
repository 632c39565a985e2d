//! The client handle and its control calls.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::join_all;
use surgepage_config::ClusterConfig;
use surgepage_format::Position;
use surgepage_protocol::control::ControlRequest;
use surgepage_protocol::control::discovery::GetLogView;
use surgepage_protocol::control::holders::RenewWriter;
use surgepage_protocol::control::log::{
    ConfirmAppend, GetReplicaStatus, GetSavedPosition, OpenWriter, ShardMapUpdate,
};
use surgepage_protocol::control::page_server::GetServerStatus;
use surgepage_protocol::shard::ShardMap;
use surgepage_protocol::{ReplicaId, ServiceError, WorkerId};
use surgepage_transport::{Connector, Endpoint};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use crate::ClientError;
use crate::activity::{ActivityCounters, ReadPacer, choose_client_name, generate_id};
use crate::cache::CacheHandle;
use crate::channel::Channel;
use crate::knowledge::LogKnowledge;
use crate::log_service::{LogService, RETRY_DELAY};
use crate::machines::HedgePolicy;
use crate::read::ReadQueue;
use crate::routing::{Router, Routes};
use crate::transaction::TransactionWriter;

const ADDRESS_FILE_NAME: &str = "replica-addresses.json";

/// Their replies name the epoch, reach no application, or need no leader.
const METHODS_WITHOUT_EPOCH_CONFIRMATION: [&str; 5] = [
    GetSavedPosition::METHOD,
    OpenWriter::METHOD,
    ConfirmAppend::METHOD,
    RenewWriter::METHOD,
    GetReplicaStatus::METHOD,
];

/// A set of connections to one cluster. Clones share it, and calls may run concurrently. Once over
/// 16,384 reads have been in progress for a second, further ones get a retryable refusal.
///
/// Its tasks run on the tokio runtime of its first call, which must outlive the client. They keep
/// its connections open, and follow log replicas and page servers that move.
#[derive(Clone)]
pub struct Client {
    pub(crate) shared: Arc<SharedState>,
    pub(crate) timeout: Duration,
    pub(crate) cache: Option<Arc<CacheHandle>>,
    pub(crate) transactions: Arc<TransactionWriter>,
    pub(crate) reads_old_positions: bool,
}

pub(crate) struct SharedState {
    pub config: ClusterConfig,
    pub name: String,
    pub reporter_id: u64,
    pub counters: Arc<ActivityCounters>,
    pub read_pacer: ReadPacer,
    pub read_queue: ReadQueue,
    pub log_service: Arc<LogService>,
    pub router: Arc<Router>,
    pub hedge_policy: HedgePolicy,
    pub poller: Poller,
}

/// The polling state of one set of connections. A sibling's runtime may be suspended for any time,
/// so siblings share no lock that is held during a call.
#[derive(Default)]
pub(crate) struct Poller {
    /// One task, which ends with the client.
    pub task: OnceLock<JoinSet<()>>,
    pub poll_lock: tokio::sync::Mutex<()>,
    pub search_lock: Arc<tokio::sync::Mutex<()>>,
    pub is_reader: AtomicBool,
}

impl SharedState {
    fn new(
        config: &ClusterConfig,
        name: String,
        connector: Connector,
        knowledge: Arc<LogKnowledge>,
    ) -> Self {
        let log_service = Arc::new(LogService::new(config, &connector, knowledge));
        Self {
            config: config.clone(),
            name,
            reporter_id: generate_id(),
            counters: Arc::default(),
            read_pacer: ReadPacer::default(),
            read_queue: ReadQueue::new(),
            router: Arc::new(Router::new(config, log_service.clone(), connector)),
            log_service,
            hedge_policy: HedgePolicy::default(),
            poller: Poller::default(),
        }
    }
}

impl Client {
    /// How long a call retries, unless [`Self::with_timeout`] changes it.
    pub const DEFAULT_TIMEOUT: Duration = Duration::from_secs(10);

    /// A longer timeout would overflow a deadline.
    pub(crate) const MAX_TIMEOUT: Duration = Duration::from_secs(u32::MAX as u64);

    /// Creates a client without connecting. It fails if `config` or its credential is invalid.
    pub fn new(config: &ClusterConfig) -> io::Result<Self> {
        Self::create(config, None)
    }

    /// Like [`Self::new`], but keeps the addresses of moved log replicas in a file in `directory`.
    /// A process then finds the cluster after a restart, even if no address in `config` is current.
    pub fn with_state_directory(config: &ClusterConfig, directory: &Path) -> io::Result<Self> {
        Self::create(config, Some(directory.join(ADDRESS_FILE_NAME)))
    }

    /// Creates a client and runs [`Self::open_connections`].
    pub async fn connect(config: &ClusterConfig) -> io::Result<Self> {
        let client = Self::new(config)?;
        client.open_connections().await.map_err(io::Error::other)?;
        Ok(client)
    }

    fn create(config: &ClusterConfig, address_path: Option<PathBuf>) -> io::Result<Self> {
        config.validate().map_err(|reason| io::Error::new(io::ErrorKind::InvalidInput, reason))?;
        let knowledge = Arc::new(LogKnowledge::new(config, address_path));
        if config.is_node_process {
            // A node compares the log's lineage with that of its own files.
            knowledge.epoch.follow_epochs();
        }
        let shared = SharedState::new(
            config,
            choose_client_name(config)?,
            Connector::new(config)?,
            knowledge,
        );
        Ok(Self {
            shared: Arc::new(shared),
            timeout: Self::DEFAULT_TIMEOUT,
            cache: None,
            transactions: Arc::default(),
            reads_old_positions: true,
        })
    }

    /// Returns a client with connections of its own, for another runtime. It shares this client's
    /// log epoch, replica addresses and cache.
    pub fn create_sibling(&self) -> Self {
        let SharedState { config, name, log_service, .. } = &*self.shared;
        let connector = self.get_connector().clone();
        let shared =
            SharedState::new(config, name.clone(), connector, log_service.knowledge.clone());
        Self { shared: Arc::new(shared), transactions: Arc::default(), ..self.clone() }
    }

    pub(crate) fn get_connector(&self) -> &Connector {
        &self.shared.log_service.replicas[0].target.connector
    }

    /// Returns a handle to the same connections whose calls fail after `timeout`.
    pub fn with_timeout(&self, timeout: Duration) -> Self {
        Self { timeout: timeout.min(Self::MAX_TIMEOUT), ..self.clone() }
    }

    /// Returns a handle to the same connections whose reads before `history` get `too_old` at once,
    /// instead of an answer from the archive.
    pub fn without_old_positions(&self) -> Self {
        Self { reads_old_positions: false, ..self.clone() }
    }

    /// Returns the client's name in `clients list`. `SURGEPAGE_CLIENT_NAME` sets it.
    pub fn get_name(&self) -> &str {
        &self.shared.name
    }

    /// Returns how long a call retries.
    pub fn get_timeout(&self) -> Duration {
        self.timeout
    }

    /// Returns the configuration from which the client was created.
    pub fn get_config(&self) -> &ClusterConfig {
        &self.shared.config
    }

    /// Fails unless the cluster's `record_format` is native. Another format could take the bytes of a
    /// native record for records of its own.
    pub fn check_native_format(&self) -> Result<(), ClientError> {
        match &*self.shared.config.record_format {
            "native" => Ok(()),
            name => Err(ServiceError::invalid(format!(
                "the batch has native operations, but record_format is {name:?}; add encoded \
                 records with add_records"
            ))
            .into()),
        }
    }

    /// Fetches the shard map, and connects to every log replica and, if there are at most 256, to
    /// every worker, so that no later read waits for a handshake. It waits 1 s for a silent node.
    ///
    /// From then on the client reopens lost connections in the background, as it does after a read.
    pub async fn open_connections(&self) -> Result<(), ClientError> {
        const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(1);
        let start_time = Instant::now();
        let routes = self.wait_for_routes(start_time, self.timeout).await?;
        self.wait_for_epoch(start_time, self.timeout).await?;
        let mut channels: Vec<&Arc<Channel>> = self.shared.log_service.replicas.iter().collect();
        channels.extend(routes.list_preconnected_workers().map(|worker| &worker.channel));
        let calls: Vec<_> = channels.iter().map(|channel| channel.call(&GetLogView {})).collect();
        let _ = timeout(HANDSHAKE_TIMEOUT, join_all(calls)).await;
        Ok(())
    }

    /// Like [`Self::open_connections`], for any number of workers, and with the client's timeout
    /// for each. Returns how many workers answered.
    pub async fn connect_to_workers(&self) -> Result<usize, ClientError> {
        const CONCURRENT_HANDSHAKES: usize = 64;
        self.open_connections().await?;
        let routes = self.wait_for_routes(Instant::now(), self.timeout).await?;
        let workers: Vec<WorkerId> = routes.workers.keys().copied().collect();
        Ok(futures_util::stream::iter(workers)
            .map(|worker| self.call_worker(worker, &GetServerStatus {}))
            .buffer_unordered(CONCURRENT_HANDSHAKES)
            .fold(0, async |count, reply| count + usize::from(reply.is_ok()))
            .await)
    }

    /// Returns a position at or past every append that was acknowledged before the call.
    pub async fn get_saved_position(&self) -> Result<Position, ClientError> {
        let saved = self.call_leader(&GetSavedPosition {}).await?;
        self.shared.log_service.observe_epoch(saved.epoch)?;
        Ok(saved.position)
    }

    /// Fetches the shard map from a log replica.
    pub async fn get_shard_map(&self) -> Result<ShardMap, ClientError> {
        let router = &self.shared.router;
        self.call_with_discovery(|| retry_until_timeout(self.timeout, || router.fetch_shard_map()))
            .await
    }

    /// Like [`Self::get_shard_map`], but fetches only the changes since `base` if it is recent.
    /// Returns `None` if there are none.
    pub async fn update_shard_map(&self, base: &ShardMap) -> Result<Option<ShardMap>, ClientError> {
        if base.version == 0 {
            return self.get_shard_map().await.map(Some);
        }
        let fetch_update = || self.shared.router.fetch_update(base.get_id());
        match self.call_with_discovery(|| retry_until_timeout(self.timeout, fetch_update)).await? {
            ShardMapUpdate::Whole(map) => Ok((map.get_id() != base.get_id()).then_some(map)),
            ShardMapUpdate::Delta { delta } if delta.target == delta.base => Ok(None),
            ShardMapUpdate::Delta { delta } => {
                let map = base.apply_delta(&delta).map_err(ServiceError::from)?;
                self.shared.router.install_map(&map).await?;
                Ok(Some(map))
            }
        }
    }

    /// Sends `request` to the log leader. It follows leader changes and repeats the request after
    /// each retryable error, so the request may take effect more than once.
    pub async fn call_leader<Request: ControlRequest>(
        &self,
        request: &Request,
    ) -> Result<Request::Response, ClientError> {
        let (log_service, start_time) = (&self.shared.log_service, Instant::now());
        let result =
            self.call_with_discovery(|| log_service.call_leader(request, self.timeout)).await;
        if log_service.knowledge.epoch.is_pinned()
            && !METHODS_WITHOUT_EPOCH_CONFIRMATION.contains(&Request::METHOD)
            && !result.as_ref().is_err_and(ClientError::is_retryable)
        {
            log_service.knowledge.epoch.check_pin()?;
            // The reply names no epoch. It came from the pinned one if that is still current.
            let timeout = self.with_remaining_timeout(start_time).timeout;
            let saved = Box::pin(log_service.call_leader(&GetSavedPosition {}, timeout)).await?;
            log_service.observe_epoch(saved.epoch)?;
        }
        result
    }

    /// Sends `request` to one log replica, once.
    pub async fn call_replica<Request: ControlRequest>(
        &self,
        replica: ReplicaId,
        request: &Request,
    ) -> Result<Request::Response, ClientError> {
        self.call_endpoint(Endpoint::LogReplica(replica), request).await
    }

    /// Sends `request` to one worker of a page server, once.
    pub async fn call_worker<Request: ControlRequest>(
        &self,
        worker: WorkerId,
        request: &Request,
    ) -> Result<Request::Response, ClientError> {
        self.call_endpoint(Endpoint::Worker(worker), request).await
    }

    /// Sends `request` to `endpoint`, once.
    pub async fn call_endpoint<Request: ControlRequest>(
        &self,
        endpoint: Endpoint,
        request: &Request,
    ) -> Result<Request::Response, ClientError> {
        self.start_polling();
        timeout(self.timeout, async { self.find_channel(endpoint).await?.call(request).await })
            .await
            .unwrap_or(Err(ClientError::Timeout { timeout: self.timeout }))
    }

    async fn find_channel(&self, endpoint: Endpoint) -> Result<Arc<Channel>, ClientError> {
        let SharedState { log_service, router, .. } = &*self.shared;
        let channel = match endpoint {
            Endpoint::LogReplica(_) => log_service
                .find_replica_index(endpoint)
                .map(|index| log_service.replicas[index].clone()),
            Endpoint::Worker(id) => router.find_channel(id).await?,
            Endpoint::ArchiveReader(_) | Endpoint::Relay(_) | Endpoint::Subscriber(_) => None,
        };
        Ok(channel
            .ok_or_else(|| ServiceError::invalid(format!("the cluster has no {endpoint}")))?)
    }

    /// Returns the cached routes. Only a client's first reads have to wait for them.
    pub(crate) async fn wait_for_routes(
        &self,
        start_time: Instant,
        timeout: Duration,
    ) -> Result<Arc<Routes>, ClientError> {
        let router = &self.shared.router;
        match router.get_cached_routes() {
            Some(routes) => Ok(routes),
            None => {
                let client = self.with_timeout(timeout).with_remaining_timeout(start_time);
                let attempt = || {
                    let router = router.clone();
                    run_in_task(async move { router.load_routes().await })
                };
                let load_routes = || retry_until_timeout(client.timeout, attempt);
                let result = Box::pin(client.call_with_discovery(load_routes)).await;
                result.map_err(|error| error.with_timeout(timeout))
            }
        }
    }
}

/// Runs `step`, which takes a lock that calls share, in a task that ends with the caller. A caller
/// that is suspended, as by a signal handler, then delays no other call.
pub(crate) async fn run_in_task<T: Send + 'static>(
    step: impl Future<Output = Result<T, ClientError>> + Send + 'static,
) -> Result<T, ClientError> {
    let mut task = JoinSet::from_iter([step]);
    task.join_next().await.expect("the set has a task").map_err(ServiceError::unavailable)?
}

/// Repeats `attempt` after each retryable error. At the timeout it returns the last error.
pub(crate) async fn retry_until_timeout<T, Attempt: Future<Output = Result<T, ClientError>>>(
    total_timeout: Duration,
    attempt: impl Fn() -> Attempt,
) -> Result<T, ClientError> {
    let mut last_error = ClientError::Timeout { timeout: total_timeout };
    let attempts = async {
        loop {
            match attempt().await {
                Err(error) if error.is_retryable() => last_error = error,
                result => return result,
            }
            sleep(RETRY_DELAY).await;
        }
    };
    timeout(total_timeout, attempts).await.unwrap_or(Err(last_error))
}
