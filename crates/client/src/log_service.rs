//! The client's view of the log replicas: finding the leader, and calls that follow it.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use futures_util::future::select_ok;
use surgepage_config::ClusterConfig;
use surgepage_protocol::control::ControlRequest;
use surgepage_protocol::control::change_version::{ChangeVersion, VERSIONED_METHODS};
use surgepage_protocol::control::role::{Role, list_methods};
use surgepage_protocol::{Epoch, ServiceError};
use surgepage_transport::{Connector, Endpoint};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

use crate::ClientError;
use crate::channel::{Channel, Target};
use crate::knowledge::LogKnowledge;
use crate::leader_routes::LeaderRoutes;
use crate::leader_watcher::LeaderWatchers;
use crate::partition_report::{Caller, PartitionDetector};

/// How long a replica may be silent before the others are asked whether one of them leads.
pub(crate) const LEADER_CHECK_INTERVAL: Duration = Duration::from_millis(100);

/// The delay between attempts while no leader is known.
pub(crate) const RETRY_DELAY: Duration = Duration::from_millis(15);

pub(crate) struct LogService {
    pub replicas: Vec<Arc<Channel>>,
    /// The index in `replicas` of the presumed leader.
    leader_index: AtomicUsize,
    pub knowledge: Arc<LogKnowledge>,
    /// Asks for an early poll of the replicas' addresses.
    pub call_failed: Notify,
    pub partition_detector: PartitionDetector,
    pub leader_watchers: LeaderWatchers,
}

impl LogService {
    pub fn new(
        config: &ClusterConfig,
        connector: &Connector,
        knowledge: Arc<LogKnowledge>,
    ) -> Self {
        let replicas = config.log_replicas.iter().filter_map(|replica| {
            Some(Channel::new(Target {
                connector: connector.clone(),
                endpoint: Endpoint::LogReplica(replica.id),
                address: knowledge.addresses.watch_address(replica.id)?,
                forwards_to: None,
            }))
        });
        let replicas = Vec::from_iter(replicas);
        Self {
            partition_detector: PartitionDetector::new(replicas.clone()),
            replicas,
            leader_index: AtomicUsize::new(0),
            knowledge,
            call_failed: Notify::new(),
            leader_watchers: LeaderWatchers::default(),
        }
    }

    /// Takes the epoch of a leader's reply. It fails if the client has accepted another.
    pub fn observe_epoch(&self, epoch: Epoch) -> Result<(), ClientError> {
        self.knowledge.epoch.observe_epoch(epoch, Instant::now())
    }

    pub fn get_leader_index(&self) -> usize {
        self.leader_index.load(Relaxed)
    }

    pub fn set_leader_index(&self, index: usize) {
        self.leader_index.store(index, Relaxed)
    }

    pub fn get_routes(&self, replica_index: usize) -> &LeaderRoutes {
        &self.partition_detector.routes[replica_index]
    }

    /// Calls the presumed leader once. Returns `None` if the route to it changes meanwhile.
    async fn call_on_route<Request: ControlRequest>(
        &self,
        index: usize,
        request: &Request,
        version: Option<ChangeVersion>,
    ) -> Option<Result<Request::Response, ClientError>> {
        // A forwarded connection has only a writer's rights.
        let access = list_methods().find(|access| access.0 == Request::METHOD);
        if access.is_some_and(|access| matches!(access.1, Role::Node | Role::Admin)) {
            return Some(self.replicas[index].call_with_version(request, version).await);
        }
        let routes = self.get_routes(index);
        let channel = routes.get_channel();
        tokio::select! {
            biased;
            result = channel.call_with_version(request, version) => Some(result),
            () = routes.wait_for_change(channel) => None,
        }
    }

    pub fn find_replica_index(&self, endpoint: Endpoint) -> Option<usize> {
        self.replicas.iter().position(|replica| replica.target.endpoint == endpoint)
    }

    /// Chooses the next presumed leader after the replica at `failed_index` gave `error`, and
    /// waits until the next attempt is due.
    pub async fn redirect_after_error(
        &self,
        failed_index: usize,
        caller: Caller,
        error: &ClientError,
    ) {
        let hinted_index = match error {
            ClientError::Service(ServiceError::NotLeader { leader: Some(leader) }) => {
                self.find_replica_index(Endpoint::LogReplica(*leader))
            }
            _ => None,
        };
        if !matches!(error, ClientError::Service(_)) {
            self.call_failed.notify_one();
            self.partition_detector.handle_connection_failure(failed_index, caller);
        }
        let next_index = hinted_index.unwrap_or((failed_index + 1) % self.replicas.len());
        // A concurrent call may have found the leader already.
        let _ = self.leader_index.compare_exchange(failed_index, next_index, Relaxed, Relaxed);
        sleep(if hinted_index.is_some() { Duration::ZERO } else { RETRY_DELAY }).await;
    }

    /// Sends `request` to the leader, and repeats it after each retryable error.
    pub async fn call_leader<Request: ControlRequest>(
        self: &Arc<Self>,
        request: &Request,
        call_timeout: Duration,
    ) -> Result<Request::Response, ClientError> {
        let mut last_error = ClientError::Timeout { timeout: call_timeout };
        let mut refusing_indexes = BTreeSet::new();
        let caller = Caller::from_method(Request::METHOD);
        let mut version = VERSIONED_METHODS.contains(&Request::METHOD).then(ChangeVersion::default);
        let attempts = async {
            loop {
                let index = self.get_leader_index();
                let result = tokio::select! {
                    biased;
                    result = self.call_on_route(index, request, version) => result,
                    () = self.wait_for_other_leader(index, caller) => None,
                };
                let Some(result) = result else { continue };
                if matches!(result, Ok(_) | Err(ClientError::Service(_))) {
                    self.partition_detector.handle_reply(index);
                }
                match result {
                    Err(ClientError::Service(ServiceError::OutdatedVersion {
                        current_version,
                    })) => {
                        version = Some(current_version);
                        continue;
                    }
                    Err(error) if error.is_retryable() => last_error = error,
                    // A minority of misconfigured replicas does not end the call.
                    Err(error @ ClientError::Handshake { .. }) => {
                        refusing_indexes.insert(index);
                        if 2 * refusing_indexes.len() > self.replicas.len() {
                            return Err(error);
                        }
                        last_error = error;
                    }
                    result => return result,
                }
                self.redirect_after_error(index, caller, &last_error).await;
            }
        };
        timeout(call_timeout, attempts).await.unwrap_or(Err(last_error))
    }

    /// Sends `request` to a random replica, and to each next one after an error or a silence.
    /// Returns the first success or the last error.
    pub async fn call_any_replica<Request: ControlRequest>(
        &self,
        request: &Request,
    ) -> Result<Request::Response, ClientError> {
        let replica_count = self.replicas.len();
        let first_index = fastrand::usize(..replica_count);
        let failed = &Notify::new();
        let calls = (0..replica_count).map(|rank| {
            Box::pin(async move {
                if rank > 0 {
                    let _ = timeout(LEADER_CHECK_INTERVAL * rank as u32, failed.notified()).await;
                }
                let replica = &self.replicas[(first_index + rank) % replica_count];
                replica.call(request).await.inspect_err(|_| failed.notify_one())
            })
        });
        Ok(select_ok(calls).await?.0)
    }
}
