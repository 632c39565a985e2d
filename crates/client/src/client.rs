//! The client handle and its control calls.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use surgepage_format::Position;
use surgepage_protocol::config::ClusterConfig;
use surgepage_protocol::control::ControlRequest;
use surgepage_protocol::control::log::{AcquireLease, GetSavedPosition, ReleaseLease};
use surgepage_protocol::control::page_server::GetServerStatus;
use surgepage_protocol::shard::ShardMap;
use surgepage_protocol::{LeaseId, ReplicaId, ServiceError, WorkerId};
use surgepage_transport::{Connector, Endpoint};
use tokio::time::{sleep, timeout};

use crate::ClientError;
use crate::channel::Channel;
use crate::hedging::HedgePolicy;
use crate::log_service::{LogService, RETRY_DELAY};
use crate::routing::{Router, Routes};

/// A set of connections to one cluster. Clones share it, and any number of calls may run at once.
///
/// Connections open on first use. Their tasks run on the tokio runtime of that call, which must
/// outlive the client.
#[derive(Clone)]
pub struct Client {
    pub(crate) shared: Arc<SharedState>,
    pub(crate) timeout: Duration,
}

pub(crate) struct SharedState {
    pub config: ClusterConfig,
    pub log_service: Arc<LogService>,
    pub router: Arc<Router>,
    pub hedge_policy: HedgePolicy,
}

impl Client {
    /// How long a call retries, unless [`Self::with_timeout`] changes it.
    pub const DEFAULT_TIMEOUT: Duration = Duration::from_secs(10);

    /// A longer timeout would overflow a deadline.
    pub(crate) const MAX_TIMEOUT: Duration = Duration::from_secs(u32::MAX as u64);

    /// Creates a client without connecting. It fails if `config` or its credential is invalid.
    pub fn new(config: &ClusterConfig) -> io::Result<Self> {
        config.validate().map_err(|reason| io::Error::new(io::ErrorKind::InvalidInput, reason))?;
        let connector = Connector::new(config)?;
        let log_service = Arc::new(LogService::new(config, &connector));
        let shared = SharedState {
            config: config.clone(),
            router: Arc::new(Router::new(config, log_service.clone(), connector)),
            log_service,
            hedge_policy: HedgePolicy::new(),
        };
        Ok(Self { shared: Arc::new(shared), timeout: Self::DEFAULT_TIMEOUT })
    }

    /// Returns a handle to the same connections whose calls fail after `timeout`.
    pub fn with_timeout(&self, timeout: Duration) -> Self {
        Self { shared: self.shared.clone(), timeout: timeout.min(Self::MAX_TIMEOUT) }
    }

    /// Returns how long a call retries.
    pub fn get_timeout(&self) -> Duration {
        self.timeout
    }

    /// Returns the configuration from which the client was created.
    pub fn get_config(&self) -> &ClusterConfig {
        &self.shared.config
    }

    /// Connects to every worker, so that no later read waits for a handshake. Returns how many
    /// workers answered.
    pub async fn connect_to_workers(&self) -> Result<usize, ClientError> {
        const CONCURRENT_HANDSHAKES: usize = 64;
        let routes = self.wait_for_routes(self.timeout).await?;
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
        self.shared.log_service.set_epoch(saved.epoch);
        Ok(saved.position)
    }

    /// Fetches the shard map from a log replica.
    pub async fn get_shard_map(&self) -> Result<ShardMap, ClientError> {
        retry_until_timeout(self.timeout, || self.shared.router.fetch_shard_map()).await
    }

    /// Keeps `position` and every later position readable for `duration`.
    pub async fn acquire_lease(
        &self,
        position: Position,
        duration: Duration,
    ) -> Result<LeaseId, ClientError> {
        self.call_leader(&AcquireLease { lease: None, position, duration, tag: None }).await
    }

    /// Moves `lease` to `position` and makes it last for `duration` from now.
    pub async fn renew_lease(
        &self,
        lease: LeaseId,
        position: Position,
        duration: Duration,
    ) -> Result<LeaseId, ClientError> {
        self.call_leader(&AcquireLease { lease: Some(lease), position, duration, tag: None }).await
    }

    /// Ends `lease`.
    pub async fn release_lease(&self, lease: LeaseId) -> Result<(), ClientError> {
        self.call_leader(&ReleaseLease { lease }).await
    }

    /// Sends `request` to the log leader. It follows leader changes and repeats the request after
    /// each retryable error, so the request may take effect more than once.
    pub async fn call_leader<Request: ControlRequest>(
        &self,
        request: &Request,
    ) -> Result<Request::Response, ClientError> {
        self.shared.log_service.call_leader(request, self.timeout).await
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
        };
        Ok(channel
            .ok_or_else(|| ServiceError::invalid(format!("the cluster has no {endpoint}")))?)
    }

    /// Returns the cached routes. Only a client's first reads have to wait for them.
    pub(crate) async fn wait_for_routes(
        &self,
        timeout: Duration,
    ) -> Result<Arc<Routes>, ClientError> {
        let router = &self.shared.router;
        match router.get_cached_routes() {
            Some(routes) => Ok(routes),
            None => Box::pin(retry_until_timeout(timeout, || router.load_routes())).await,
        }
    }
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
