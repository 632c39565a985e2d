//! Keeps connections to the two best log replicas: the primary source and the standby.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use surgepage_protocol::{ReplicaId, ServiceError};
use surgepage_transport::{Connection, Endpoint, TransportError};
use tokio::task::JoinSet;
use tokio::time::timeout;

use super::source::{Source, SourceError};
use crate::server::Server;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);

/// How long a failed replica is used only if all have failed. It also keeps sources from flapping.
const FAILURE_PENALTY: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum SourceRole {
    Primary,
    Standby,
}

struct Failure {
    time: Instant,
    /// Whether the replica no longer has the log after the received position.
    is_trimmed: bool,
}

pub(super) struct Handshake {
    replica: ReplicaId,
    /// One task, which is aborted if the handshake is dropped.
    task: JoinSet<Result<Connection, SourceError>>,
}

impl Handshake {
    /// Waits for the result of `handshake`, and then clears it. It is cancel-safe.
    pub async fn take_result(
        handshake: &mut Option<Self>,
    ) -> (ReplicaId, Result<Connection, SourceError>) {
        let Some(Self { replica, task }) = handshake else { return std::future::pending().await };
        let result = task.join_next().await.expect("the set has a task");
        let outcome = (*replica, result.expect("a handshake does not panic"));
        *handshake = None;
        outcome
    }
}

pub(super) struct Sources {
    server: Arc<Server>,
    pub primary: Option<Source>,
    /// It is present only if `primary` is.
    pub standby: Option<Source>,
    /// The connection to a better source. The current ones are used until it is open.
    pub handshake: Option<Handshake>,
    failures: BTreeMap<ReplicaId, Failure>,
}

impl Sources {
    pub fn new(server: Arc<Server>) -> Self {
        Self { server, primary: None, standby: None, handshake: None, failures: BTreeMap::new() }
    }

    pub fn get_source_mut(&mut self, role: SourceRole) -> &mut Option<Source> {
        match role {
            SourceRole::Primary => &mut self.primary,
            SourceRole::Standby => &mut self.standby,
        }
    }

    pub fn get_failure_count(&self) -> usize {
        self.failures.len()
    }

    /// Promotes the standby if it is the better source, and connects to a missing one.
    pub fn update_selection(&mut self) {
        self.failures.retain(|_, failure| failure.time.elapsed() < FAILURE_PENALTY);
        let get_replica = |source: &Option<Source>| source.as_ref().map(|source| source.replica);
        let ids = self.server.config.log_replicas.iter().map(|replica| replica.id);
        let candidates = ids.filter(|id| !self.failures.contains_key(id)).collect();
        let [best, second_best] =
            (self.server.cluster.replica_health.lock().expect("no holder panics"))
                .choose_sources(self.server.own_config.id, candidates);
        if self.standby.is_some() && (self.primary.is_none() || get_replica(&self.standby) == best)
        {
            std::mem::swap(&mut self.primary, &mut self.standby);
            self.primary.iter_mut().chain(&mut self.standby).for_each(Source::cancel_subscription);
        }
        let oldest_failure = self.failures.iter().min_by_key(|(_, failure)| failure.time);
        let primary = get_replica(&self.primary);
        let missing_replica = match best.or(primary).or(oldest_failure.map(|(id, _)| *id)) {
            best if best != primary => best,
            _ => second_best.filter(|_| second_best != get_replica(&self.standby)),
        };
        if missing_replica != self.handshake.as_ref().map(|handshake| handshake.replica) {
            self.handshake = missing_replica.and_then(|replica| self.create_handshake(replica));
        }
    }

    fn create_handshake(&self, replica: ReplicaId) -> Option<Handshake> {
        let address = self.server.client.watch_replica_address(replica)?.borrow().clone();
        let connector = self.server.connector.clone();
        let mut task = JoinSet::new();
        task.spawn_local(async move {
            let connection = connector.connect(&address, Endpoint::LogReplica(replica));
            Ok(timeout(CONNECT_TIMEOUT, connection).await.map_err(|_| SourceError::Silent)??)
        });
        Some(Handshake { replica, task })
    }

    pub fn finish_handshake(
        &mut self,
        replica: ReplicaId,
        result: Result<Connection, SourceError>,
    ) {
        match result {
            Ok(connection) => {
                tracing::debug!(%replica, "connected to a log source");
                self.standby = Some(Source::new(replica, connection));
                self.update_selection();
            }
            Err(error) => {
                tracing::debug!(%replica, %error, "cannot connect to a log replica");
                self.record_failure(replica, &error);
            }
        }
    }

    pub fn replace_source(&mut self, role: SourceRole, error: &SourceError) {
        let Some(Source { replica, .. }) = self.get_source_mut(role).take() else { return };
        tracing::info!(%replica, ?role, %error, "changing the log source");
        self.record_failure(replica, error);
        // When every replica has failed, the periodic check paces the connection attempts.
        if self.standby.is_some() || self.failures.len() < self.server.config.log_replicas.len() {
            self.update_selection();
        }
    }

    fn record_failure(&mut self, replica: ReplicaId, error: &SourceError) {
        let is_trimmed = matches!(
            error,
            SourceError::Transport(TransportError::Service(ServiceError::TooOld { .. }))
        );
        self.failures.insert(replica, Failure { time: Instant::now(), is_trimmed });
    }

    /// Returns whether every replica has failed, and a majority because its log is trimmed past
    /// the received position. If so, it clears the failures.
    pub fn take_trimmed_majority(&mut self) -> bool {
        let replica_count = self.server.config.log_replicas.len();
        let trimmed_count = self.failures.values().filter(|failure| failure.is_trimmed).count();
        let is_trimmed = self.failures.len() == replica_count && trimmed_count > replica_count / 2;
        if is_trimmed {
            self.failures.clear();
        }
        is_trimmed
    }
}
