//! Keeps a client's knowledge of the cluster current: the log's epoch, the replicas' addresses, and
//! for a client that reads, the shard map and the connections to its workers.
//!
//! A background task polls every log replica. If no majority answers, it asks page servers where
//! the replicas have moved.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use surgepage_protocol::control::discovery::{GetLogView, LogView, MovedReplica};
use surgepage_protocol::control::log::GetSavedPosition;
use surgepage_protocol::lineage::ANY_EPOCH;
use surgepage_protocol::{Epoch, ReplicaId, ServiceError};
use surgepage_transport::TransportError;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::client::{SharedState, retry_until_timeout, run_in_task};
use crate::knowledge::{READER_POLL_INTERVAL, find_majority_epoch};
use crate::reporting::send_reports;
use crate::{Client, ClientError};

/// Only a client that reads follows the shard map by itself, so the probes of page servers refresh it.
const PROBED_MAP_LIFETIME: Duration = Duration::from_secs(1);

/// The interval while calls to the log fail.
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// How long a poll waits for any node.
const POLL_TIMEOUT: Duration = Duration::from_secs(2);

/// How many page servers one search for the replicas asks.
const SEARCHED_SERVER_COUNT: usize = 4;

/// The shortest time between two fetches of a shard map that no read has asked for.
const MAP_REFRESH_INTERVAL: Duration = Duration::from_secs(1);

async fn run_polls(state: Weak<SharedState>) {
    let mut is_requested = false;
    while let Some(shared) = state.upgrade() {
        let log_service = shared.log_service.clone();
        if is_requested || log_service.knowledge.compute_poll_delay().is_zero() {
            let _poll_guard = shared.poller.poll_lock.lock().await;
            shared.poll_and_search().await;
        }
        if shared.poller.is_reader.load(Relaxed) {
            shared.router.open_channels();
        }
        drop(shared);
        sleep(MIN_POLL_INTERVAL).await;
        let delay = log_service.knowledge.compute_poll_delay().min(READER_POLL_INTERVAL);
        is_requested = timeout(delay, log_service.call_failed.notified()).await.is_ok();
    }
}

fn create_unconfirmed_error() -> ClientError {
    ServiceError::unavailable("no majority of the log replicas confirms the log's epoch").into()
}

impl SharedState {
    /// Polls once, unless another poll confirms the epoch for a read that began at `start_time`.
    async fn poll_for_epoch(self: Arc<Self>, start_time: Instant) -> Result<(), ClientError> {
        let epoch = &self.log_service.knowledge.epoch;
        let _poll_guard = self.poller.poll_lock.lock().await;
        if !epoch.is_valid_at(start_time) {
            self.poll_and_search().await;
        }
        epoch.check_pin()?;
        if !epoch.is_valid_at(start_time) {
            // Under the lock, this delay paces the polls of all waiting reads.
            sleep(crate::log_service::RETRY_DELAY).await;
            return Err(create_unconfirmed_error());
        }
        Ok(())
    }

    async fn poll_and_search(self: &Arc<Self>) {
        if let Some(reused_addresses) = self.poll_replicas().await
            && let Ok(search_guard) = self.poller.search_lock.clone().try_lock_owned()
        {
            // A silent page server must not delay the next confirmation of the epoch.
            let shared = self.clone();
            tokio::spawn(async move {
                tokio::join!(shared.search_replicas(reused_addresses), sleep(READER_POLL_INTERVAL));
                drop(search_guard);
            });
        }
    }

    /// Asks every replica for its view. If no majority has a log, it returns the addresses at which
    /// another node than the expected one listens.
    async fn poll_replicas(&self) -> Option<Vec<String>> {
        let (replicas, knowledge) = (&self.log_service.replicas, &self.log_service.knowledge);
        let start_time = Instant::now();
        let call_replica = async |index: usize, delay: Duration| {
            if !delay.is_zero() {
                sleep(delay).await;
            }
            (index, replicas[index].call(&GetLogView {}).await)
        };
        let mut calls: FuturesUnordered<_> =
            (0..replicas.len()).map(|index| call_replica(index, Duration::ZERO)).collect();
        let mut silent_indexes = BTreeSet::from_iter(0..replicas.len());
        let mut votes = vec![(ANY_EPOCH, 0); replicas.len()];
        let mut reused_addresses = Vec::new();
        while find_majority_epoch(&votes).is_none() && !silent_indexes.is_empty() {
            let next_reply = timeout_at(start_time + POLL_TIMEOUT, calls.next()).await;
            let Ok(Some((index, reply))) = next_reply else { break };
            let is_first_reply = silent_indexes.remove(&index);
            match reply {
                Ok(view) => {
                    self.adopt_view(&view);
                    votes[index] = (view.epoch, view.history_id);
                    if view.is_current {
                        knowledge.update_history(|lease| lease.observe_history(votes[index]));
                    }
                }
                Err(ClientError::Handshake { address, .. }) if is_first_reply => {
                    reused_addresses.push(address)
                }
                Err(_) => {}
            }
            // A silent replica must not delay a new history id for longer than the epoch's lease.
            if knowledge.epoch.is_pinned() {
                calls.push(call_replica(index, READER_POLL_INTERVAL));
            }
        }
        if let Some(epoch) = find_majority_epoch(&votes) {
            knowledge.update_history(|lease| lease.confirm_epoch(epoch, start_time));
        }
        let mut poll_time = knowledge.poll_time.lock().expect("no holder panics");
        *poll_time = Some(start_time).max(*poll_time);
        find_majority_epoch(&votes).is_none().then_some(reused_addresses)
    }

    fn adopt_view(&self, view: &LogView) {
        let knowledge = &self.log_service.knowledge;
        knowledge.addresses.merge_replicas(&view.moved_replicas);
        knowledge.has_read_caps.fetch_or(view.has_read_caps, Relaxed);
        if knowledge.has_reader.load(Relaxed)
            && self.router.is_newer_map(view.epoch, view.shard_map_version)
        {
            self.router.refresh_in_background(MAP_REFRESH_INTERVAL);
        }
    }

    /// Asks some page servers, and whichever replica listens at each of `reused_addresses`.
    async fn search_replicas(&self, reused_addresses: Vec<String>) {
        let (replicas, knowledge) = (&self.log_service.replicas, &self.log_service.knowledge);
        let merge_view = |view: LogView| knowledge.addresses.merge_replicas(&view.moved_replicas);
        let servers = self.router.sample_servers(SEARCHED_SERVER_COUNT);
        let ask_any_node = async |address: String| {
            let address = &address;
            let calls = replicas.iter().chain(&servers).map(|channel| async move {
                let target = &channel.target;
                let mut connection = target.connector.connect(address, target.endpoint).await?;
                connection.call(&GetLogView {}).await.map(merge_view)
            });
            let _: Vec<Result<(), TransportError>> = join_all(calls).await;
        };
        let server_calls = servers.iter().map(|channel| async {
            match channel.call(&GetLogView {}).await {
                Ok(view) => merge_view(view),
                Err(ClientError::Handshake { address, .. }) => ask_any_node(address).await,
                Err(_) => {}
            }
        });
        let calls = futures_util::future::join(
            join_all(server_calls),
            join_all(reused_addresses.into_iter().map(ask_any_node)),
        );
        let _ = timeout(POLL_TIMEOUT, calls).await;
    }
}

impl Client {
    /// Starts the background tasks on the current runtime, unless they run.
    pub(crate) fn start_polling(&self) {
        self.shared.poller.task.get_or_init(|| {
            let mut task = JoinSet::new();
            task.spawn(run_polls(Arc::downgrade(&self.shared)));
            task.spawn(send_reports(Arc::downgrade(&self.shared)));
            task
        });
    }

    pub(crate) fn has_polled(&self) -> bool {
        self.shared.log_service.knowledge.poll_time.lock().expect("no holder panics").is_some()
    }

    /// Asks the cluster for the addresses of the log replicas now. The client also keeps them
    /// current in the background, from this or any other first call.
    pub async fn discover_replicas(&self) {
        self.start_polling();
        let discover = async {
            if let Some(reused_addresses) = self.shared.poll_replicas().await {
                self.shared.search_replicas(reused_addresses).await;
            }
        };
        let _ = timeout(self.timeout, Box::pin(discover)).await;
    }

    /// Returns whether one of a few random page servers answers within the client's timeout.
    pub async fn probe_page_servers(&self) -> bool {
        let router = &self.shared.router;
        let probe = async {
            if router.get_cached_routes().is_none() && router.fetch_shard_map().await.is_err() {
                return false;
            }
            router.refresh_in_background(PROBED_MAP_LIFETIME);
            let servers = router.sample_servers(SEARCHED_SERVER_COUNT);
            let calls = servers.iter().map(|channel| channel.call(&GetLogView {}));
            FuturesUnordered::from_iter(calls).any(|reply| async move { reply.is_ok() }).await
        };
        timeout(self.timeout, Box::pin(probe)).await.unwrap_or(false)
    }

    /// Returns whether a server of every shard answers within the client's timeout.
    pub async fn probe_all_shards(&self) -> bool {
        let probe = async {
            let routes = self.shared.router.load_routes().await.ok()?;
            self.shared.router.refresh_in_background(PROBED_MAP_LIFETIME);
            let channels = routes.workers.iter().map(|(id, worker)| (id.server, &worker.channel));
            let calls = BTreeMap::from_iter(channels).into_iter().map(|(id, channel)| async move {
                channel.call(&GetLogView {}).await.ok().map(|_| id)
            });
            let (mut replies, mut live_servers) =
                (FuturesUnordered::from_iter(calls), BTreeSet::new());
            for copies in &routes.copy_sets {
                while !copies.iter().any(|worker| live_servers.contains(&worker.id.server)) {
                    live_servers.extend(replies.next().await?);
                }
            }
            Some(())
        };
        timeout(self.timeout, Box::pin(probe)).await == Ok(Some(()))
    }

    /// Runs `call` to the log. After a refused handshake it runs it once more if a replica has
    /// moved, because another node may have taken that replica's address. It fails if the accepted
    /// epoch is known to have ended, before or after `call`.
    pub(crate) async fn call_with_discovery<T, Call: Future<Output = Result<T, ClientError>>>(
        &self,
        call: impl Fn() -> Call,
    ) -> Result<T, ClientError> {
        let epoch = &self.shared.log_service.knowledge.epoch;
        self.start_polling();
        let (call_epoch, deadline) = (epoch.get_accepted_epoch(), Instant::now() + self.timeout);
        epoch.check_call_epoch(call_epoch)?;
        let result = match call().await {
            Err(error @ ClientError::Handshake { .. }) => {
                let repeat_call = async {
                    self.discover_replicas().await;
                    if self.list_moved_replicas().is_empty() { None } else { Some(call().await) }
                };
                timeout_at(deadline, repeat_call).await.ok().flatten().unwrap_or(Err(error))
            }
            result => result,
        };
        epoch.check_call_epoch(call_epoch).and(result)
    }

    /// Returns once a read that began at `start_time` may name the client's epoch.
    #[inline]
    pub(crate) async fn wait_for_epoch(
        &self,
        start_time: Instant,
        read_timeout: Duration,
    ) -> Result<(), ClientError> {
        let SharedState { log_service, poller, .. } = &*self.shared;
        if log_service.knowledge.epoch.is_valid_at(start_time) && poller.is_reader.load(Relaxed) {
            return Ok(());
        }
        poller.is_reader.store(true, Relaxed);
        Box::pin(self.confirm_epoch(start_time, read_timeout)).await
    }

    async fn confirm_epoch(
        &self,
        start_time: Instant,
        call_timeout: Duration,
    ) -> Result<(), ClientError> {
        let knowledge = &self.shared.log_service.knowledge;
        knowledge.has_reader.store(true, Relaxed);
        self.start_polling();
        let attempt = || async {
            match knowledge.epoch.is_valid_at(start_time) {
                true => Ok(()),
                false => run_in_task(self.shared.clone().poll_for_epoch(start_time)).await,
            }
        };
        match retry_until_timeout(call_timeout.saturating_sub(start_time.elapsed()), attempt).await
        {
            Err(ClientError::Timeout { .. }) => Err(create_unconfirmed_error()),
            result => result,
        }
    }

    /// Fails unless `epoch` is the accepted one, and unless that is pinned, was the log's at `time` or later.
    pub(crate) async fn check_epoch(
        &self,
        epoch: Epoch,
        time: Instant,
    ) -> Result<(), ServiceError> {
        let lease = &self.shared.log_service.knowledge.epoch;
        let is_confirmed = || lease.is_valid_at(time) && lease.get_epoch() == epoch;
        if !is_confirmed() {
            self.shared.poll_and_search().await;
        }
        is_confirmed().then_some(()).ok_or_else(|| {
            ServiceError::unavailable(format!("no majority of the log replicas has epoch {epoch}"))
        })
    }

    /// Continues in the log's current epoch after [`ClientError::EpochEnded`], with all siblings.
    ///
    /// The caller must discard every page and position that it has kept, because the new log reuses
    /// positions. The client's cache is emptied. Writers and leases of the old epoch stay ended, and
    /// its calls in flight fail.
    pub async fn accept_epoch(&self) -> Result<(), ClientError> {
        let (log_service, start_time) = (&self.shared.log_service, Instant::now());
        // A silent node must leave time for the leader's reply.
        self.with_timeout(self.timeout / 2).discover_replicas().await;
        let remaining_time = self.timeout.saturating_sub(start_time.elapsed());
        let saved = log_service.call_leader(&GetSavedPosition {}, remaining_time).await;
        let saved = saved.map_err(|error| error.with_timeout(self.timeout))?;
        log_service.knowledge.epoch.accept_epoch(saved.epoch, Instant::now());
        self.cache.iter().for_each(|cache| cache.clear_pages());
        Ok(())
    }

    /// Makes this client and its siblings enter each new epoch without [`ClientError::EpochEnded`].
    /// Use it only in a program that keeps no page or position from one call to the next.
    pub fn follow_epochs(&self) {
        self.shared.log_service.knowledge.epoch.follow_epochs();
    }

    /// States that every position of this client and its siblings is from the log's current epoch,
    /// and none from another process that may have entered a later one. Their reads then depend on no
    /// log replica. Once the epoch is known to have ended, they fail with [`ClientError::EpochEnded`].
    pub async fn pin_epoch(&self) -> Result<(), ClientError> {
        let start_time = Instant::now();
        self.wait_for_routes(start_time, self.timeout).await?;
        self.confirm_epoch(start_time, self.timeout).await?;
        self.shared.log_service.knowledge.epoch.pin_epoch();
        Ok(())
    }

    /// Waits until the client's epoch has ended, and returns that error.
    pub async fn wait_for_epoch_end(&self) -> ClientError {
        loop {
            if let Err(error) = self.shared.log_service.knowledge.epoch.check_pin() {
                return error;
            }
            sleep(MIN_POLL_INTERVAL).await;
        }
    }

    /// Returns a receiver of the current address of `replica`, if the cluster has that replica.
    pub fn watch_replica_address(&self, replica: ReplicaId) -> Option<watch::Receiver<String>> {
        self.shared.log_service.knowledge.addresses.watch_address(replica)
    }

    /// Lists the known addresses that replace those of the configuration.
    pub fn list_moved_replicas(&self) -> Vec<MovedReplica> {
        self.shared.log_service.knowledge.addresses.list_moved_replicas()
    }

    /// Adopts the newer ones of `replicas`, which another node has listed.
    pub fn merge_moved_replicas(&self, replicas: &[MovedReplica]) {
        self.shared.log_service.knowledge.addresses.merge_replicas(replicas)
    }
}
