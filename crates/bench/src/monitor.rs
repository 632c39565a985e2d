//! Polls the status of every node, and keeps a time series of cluster-wide figures.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::convert::Infallible;
use std::pin::pin;
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use serde::Serialize;
use surgepage_archive::Archive;
use surgepage_client::{Client, ClientError};
use surgepage_config::ClusterConfig;
use surgepage_format::{PAGE_SIZE, Position};
use surgepage_local_cluster::NodeId;
use surgepage_protocol::control::archive::ArchiveStatus;
use surgepage_protocol::control::log::{GetReplicaStatus, ReplicaStatus};
use surgepage_protocol::control::overrides::ActiveOverrides;
use surgepage_protocol::control::page_server::{GetServerStatus, ServerStatus, WorkerStatus};
use surgepage_protocol::control::statistics::LatencyHistogram;
use surgepage_protocol::lineage::get_term_sequence;
use surgepage_protocol::{ServerId, WorkerId};
use tokio::time::{MissedTickBehavior, interval, sleep};

use crate::archive_check::read_index_progress;
use crate::compute_memory_limit;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);
const INDEX_POLL_INTERVAL: Duration = Duration::from_secs(1);
const STATUS_TIMEOUT: Duration = Duration::from_secs(2);

/// A large cluster is polled less often, to keep the total below 1,000 requests a second.
const POLL_INTERVAL_PER_NODE: Duration = Duration::from_millis(1);

/// The full status is kept once a second for this many nodes, up to [`MAX_STATUS_LOG_BYTES`].
const MAX_LOGGED_NODES: usize = 12;
const MAX_STATUS_LOG_BYTES: usize = 16 << 20;

#[derive(Clone, Debug, Serialize)]
#[serde(untagged)]
pub(crate) enum NodeStatus {
    LogReplica(Box<ReplicaStatus>),
    PageServer(ServerStatus),
}

impl NodeStatus {
    async fn fetch(client: &Client, node: NodeId) -> Result<Self, ClientError> {
        Ok(match node {
            NodeId::LogReplica(id) => {
                Self::LogReplica(client.call_replica(id, &GetReplicaStatus {}).await?.into())
            }
            NodeId::PageServer(server) => Self::PageServer(
                client.call_worker(WorkerId { server, index: 0 }, &GetServerStatus {}).await?,
            ),
        })
    }

    fn get_workers(&self) -> &[WorkerStatus] {
        match self {
            Self::LogReplica(_) => &[],
            Self::PageServer(server) => &server.workers,
        }
    }

    /// Returns whether the node is in sync and serving, and has the log up to `position`.
    fn is_recovered(&self, position: Position) -> bool {
        match self {
            Self::LogReplica(replica) => {
                !replica.is_recovering && replica.leader.is_some() && replica.saved >= position
            }
            Self::PageServer(server) => server
                .workers
                .iter()
                .all(|worker| worker.is_healthy() && worker.received >= position),
        }
    }

    fn get_counter(&self, counter: Counter) -> f64 {
        let sum_workers = |select: fn(&WorkerStatus) -> u64| {
            self.get_workers().iter().map(select).sum::<u64>() as f64
        };
        match (counter, self) {
            (Counter::PageServerCpuSeconds, Self::PageServer(server)) => server.process.cpu_seconds,
            (Counter::LogServerCpuSeconds, Self::LogReplica(replica)) => {
                replica.process.cpu_seconds
            }
            (Counter::PushbackSeconds, Self::LogReplica(replica)) => replica.pushback_seconds,
            (Counter::ImagesWritten, _) => sum_workers(|worker| worker.images_written),
            (Counter::DiskReadBytes, _) => sum_workers(|worker| worker.disk_read_bytes),
            (Counter::DiskWrittenBytes, _) => sum_workers(|worker| worker.disk_written_bytes),
            (Counter::PositionWaits, _) => sum_workers(|worker| worker.reads.waits.position),
            (Counter::ChainWaits, _) => sum_workers(|worker| worker.reads.waits.chain),
            (Counter::DiskWaits, _) => sum_workers(|worker| worker.reads.waits.disk),
            (Counter::CpuWaits, _) => sum_workers(|worker| worker.reads.waits.cpu),
            (Counter::StandbyLogBytes, _) => sum_workers(|worker| worker.standby_log_bytes),
            (Counter::CacheMissReads, _) => sum_workers(|worker| worker.cache_miss_reads),
            (Counter::DiskReadOperations, _) => sum_workers(|worker| worker.disk_read_count),
            (Counter::DiskWriteOperations, _) => sum_workers(|worker| worker.disk_write_count),
            (Counter::PollingSeconds, _) => {
                self.get_workers().iter().map(|worker| worker.polling_seconds).sum()
            }
            _ => 0.0,
        }
    }
}

/// A total over all nodes and across their restarts.
#[derive(Clone, Copy)]
pub(crate) enum Counter {
    PageServerCpuSeconds,
    LogServerCpuSeconds,
    PushbackSeconds,
    ImagesWritten,
    DiskReadBytes,
    DiskWrittenBytes,
    PositionWaits,
    ChainWaits,
    DiskWaits,
    CpuWaits,
    StandbyLogBytes,
    PollingSeconds,
    CacheMissReads,
    DiskReadOperations,
    DiskWriteOperations,
}

const COUNTERS: [Counter; 15] = [
    Counter::PageServerCpuSeconds,
    Counter::LogServerCpuSeconds,
    Counter::PushbackSeconds,
    Counter::ImagesWritten,
    Counter::DiskReadBytes,
    Counter::DiskWrittenBytes,
    Counter::PositionWaits,
    Counter::ChainWaits,
    Counter::DiskWaits,
    Counter::CpuWaits,
    Counter::StandbyLogBytes,
    Counter::PollingSeconds,
    Counter::CacheMissReads,
    Counter::DiskReadOperations,
    Counter::DiskWriteOperations,
];

/// The cluster at one time.
#[derive(Clone, Debug)]
pub(crate) struct Sample {
    pub time: Instant,
    /// Indexed by [`Counter`].
    pub totals: [f64; COUNTERS.len()],
    /// The time that reads have spent inside the page servers.
    pub server_latencies: LatencyHistogram,
    /// The largest of any worker.
    pub apply_lag_bytes: u64,
    /// The sum over all workers.
    pub pending_page_count: u64,
    /// The sum over all workers.
    pub disk_bytes: u64,
    /// The configured bound or its override, if the log has a leader.
    pub max_apply_lag_bytes: Option<u64>,
    /// The mean over all workers.
    pub replay_budget: f64,
    /// The largest of any page server.
    pub memory_bytes: u64,
    pub term: u64,
    /// Why writers are being slowed.
    pub pushback_cause: Option<String>,
    /// The highest saved position that any replica has reported.
    pub saved: Position,
    /// The highest archived position that any replica has reported.
    pub archived: Option<Position>,
    pub index: Option<IndexProgress>,
}

/// The archive's index by page.
#[derive(Clone, Copy, Debug)]
pub(crate) struct IndexProgress {
    /// The end of the log that it holds without a gap.
    pub position: Position,
    /// The saved log that it does not hold.
    pub unindexed_bytes: u64,
}

/// The peak memory of a page server.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct MemoryUse {
    pub peak_bytes: u64,
    /// What its largest amount of data permits, or its configured limit if that is lower.
    pub limit_bytes: u64,
}

impl MemoryUse {
    fn get_ratio(self) -> f64 {
        self.peak_bytes as f64 / self.limit_bytes.max(1) as f64
    }
}

/// Everything that the monitor has seen.
#[derive(Debug, Default)]
pub(crate) struct Observations {
    pub samples: Vec<Sample>,
    memory: BTreeMap<ServerId, MemoryUse>,
    /// JSON Lines.
    pub status_log: String,
    /// The latest status of each node that answers, and when it was requested.
    statuses: BTreeMap<NodeId, (Instant, NodeStatus)>,
    totals: [f64; COUNTERS.len()],
    server_latencies: LatencyHistogram,
    term: u64,
    saved: Position,
    archived: Option<Position>,
    index: Option<IndexProgress>,
}

impl Observations {
    fn add_status(&mut self, status: &NodeStatus, previous_status: &NodeStatus) {
        for counter in COUNTERS {
            let (value, previous) =
                (status.get_counter(counter), previous_status.get_counter(counter));
            // A counter decreases only when its process restarts.
            self.totals[counter as usize] +=
                if value < previous { value } else { value - previous };
        }
        for (worker, previous) in status.get_workers().iter().zip(previous_status.get_workers()) {
            self.server_latencies.add_difference(&worker.reads.latency, &previous.reads.latency);
        }
        match status {
            NodeStatus::LogReplica(replica) => {
                self.term = self.term.max(get_term_sequence(replica.term));
                self.saved = self.saved.max(replica.saved);
                let archived = replica.archive.as_ref().map(|archive| archive.archived);
                self.archived = self.archived.max(archived);
            }
            NodeStatus::PageServer(server) => {
                let page_count: u64 =
                    server.workers.iter().map(|worker| worker.stored_page_count).sum();
                let limit = compute_memory_limit(
                    page_count * PAGE_SIZE as u64,
                    server.workers.len() as u32,
                );
                let memory = self.memory.entry(server.id).or_default();
                memory.peak_bytes = memory.peak_bytes.max(server.process.peak_memory_bytes);
                memory.limit_bytes =
                    memory.limit_bytes.max(limit.as_u64()).min(server.memory_limit_bytes);
            }
        }
    }

    /// Returns the memory of the page server that came nearest to its limit.
    pub fn find_peak_memory(&self) -> MemoryUse {
        let servers = self.memory.values().copied();
        servers
            .max_by(|left, right| left.get_ratio().total_cmp(&right.get_ratio()))
            .unwrap_or_default()
    }

    fn list_workers(&self) -> impl Iterator<Item = &WorkerStatus> {
        self.statuses.values().flat_map(|(_, status)| status.get_workers())
    }

    fn find_leader(&self) -> Option<&ReplicaStatus> {
        let leaders = self.statuses.values().filter_map(|(_, status)| match status {
            NodeStatus::LogReplica(replica) if replica.leader == Some(replica.id) => {
                Some(&**replica)
            }
            _ => None,
        });
        leaders.max_by_key(|replica| replica.term)
    }

    fn add_sample(&mut self, config: &ClusterConfig) {
        let lags = self.list_workers().map(|worker| worker.received.bytes_since(worker.applied));
        let total_budget: f64 = self.list_workers().map(|worker| worker.replay_budget).sum();
        let memory_sizes = self.statuses.values().map(|(_, status)| match status {
            NodeStatus::PageServer(server) => server.process.memory_bytes,
            NodeStatus::LogReplica(_) => 0,
        });
        let pushback = self.find_leader().and_then(|leader| leader.pushback.as_ref());
        let max_apply_lag_bytes = self.find_leader().map(|leader| {
            let settings = leader.overrides.iter().map(|entry| entry.setting);
            let override_bytes = ActiveOverrides::from_iter(settings).max_apply_lag_bytes;
            override_bytes.unwrap_or(config.max_apply_lag.as_u64())
        });
        self.samples.push(Sample {
            time: Instant::now(),
            totals: self.totals,
            server_latencies: self.server_latencies,
            apply_lag_bytes: lags.max().unwrap_or(0),
            pending_page_count: self.list_workers().map(|worker| worker.pending_page_count).sum(),
            disk_bytes: self.list_workers().map(|worker| worker.disk_bytes).sum(),
            max_apply_lag_bytes,
            replay_budget: total_budget / self.list_workers().count().max(1) as f64,
            memory_bytes: memory_sizes.max().unwrap_or(0),
            term: self.term,
            pushback_cause: pushback.map(ToString::to_string),
            saved: self.saved,
            archived: self.archived,
            index: self.index,
        });
    }

    fn log_statuses(&mut self, elapsed_time: Duration) {
        for (node, (_, status)) in self.statuses.iter().take(MAX_LOGGED_NODES) {
            let (seconds, node) = (elapsed_time.as_secs_f64(), node.to_string());
            let line = serde_json::json!({ "seconds": seconds, "node": node, "status": status });
            self.status_log += &format!("{line}\n");
        }
    }
}

pub(crate) struct Monitor {
    client: Client,
    nodes: Vec<NodeId>,
    observations: RefCell<Observations>,
}

impl Monitor {
    pub fn new(client: &Client, nodes: Vec<NodeId>) -> Self {
        Self {
            client: client.with_timeout(STATUS_TIMEOUT),
            nodes,
            observations: RefCell::default(),
        }
    }

    /// Polls the nodes while `step` runs.
    pub async fn poll_during<T>(&self, step: impl Future<Output = T>) -> T {
        let pollers =
            join_all((0..).zip(&self.nodes).map(|(index, node)| self.poll_node(index, *node)));
        tokio::select! {
            output = step => output,
            _ = pollers, if !self.nodes.is_empty() => unreachable!("pollers never return"),
        }
    }

    /// A failed request only leaves a sample out. The check after the last phase judges the archive.
    async fn poll_index(&self) -> Infallible {
        let (config, mut archive) = (self.client.get_config(), None);
        loop {
            if archive.is_none() && config.archive.is_some() && !self.nodes.is_empty() {
                archive = Archive::open(config).await.ok();
            }
            if let Some(archive) = &archive {
                let progress = read_index_progress(archive, self.get_saved_position()).await.ok();
                self.observations.borrow_mut().index = progress;
            }
            sleep(INDEX_POLL_INTERVAL).await;
        }
    }

    async fn poll_node(&self, index: u32, node: NodeId) {
        let node_count = self.nodes.len() as u32;
        let poll_interval = SAMPLE_INTERVAL.max(POLL_INTERVAL_PER_NODE * node_count);
        sleep(poll_interval * index / node_count).await;
        let mut previous_status = None;
        loop {
            let requested_at = Instant::now();
            if let Ok(status) = NodeStatus::fetch(&self.client, node).await {
                let mut observations = self.observations.borrow_mut();
                observations.add_status(&status, previous_status.as_ref().unwrap_or(&status));
                observations.statuses.insert(node, (requested_at, status.clone()));
                previous_status = Some(status);
            } else {
                self.observations.borrow_mut().statuses.remove(&node);
            }
            sleep(poll_interval).await;
        }
    }

    /// Takes samples while `step` runs. The status log's times count from `start`.
    pub async fn sample_during<T>(&self, start: Instant, step: impl Future<Output = T>) -> T {
        let (mut step, mut index_poller) = (pin!(step), pin!(self.poll_index()));
        let mut ticks = interval(SAMPLE_INTERVAL);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
        loop {
            tokio::select! {
                output = &mut step => return output,
                never = &mut index_poller => match never {},
                _ = ticks.tick() => {}
            }
            let mut observations = self.observations.borrow_mut();
            observations.add_sample(self.client.get_config());
            if observations.samples.len() % 10 == 1
                && observations.status_log.len() < MAX_STATUS_LOG_BYTES
            {
                observations.log_statuses(start.elapsed());
            }
        }
    }

    pub fn get_nodes(&self) -> &[NodeId] {
        &self.nodes
    }

    /// Returns whether a status requested after `time` shows `node` serving up to `position`.
    pub fn is_recovered(&self, node: NodeId, time: Instant, position: Position) -> bool {
        let observations = self.observations.borrow();
        let latest = observations.statuses.get(&node);
        latest.is_some_and(|(requested_at, status)| {
            *requested_at >= time && status.is_recovered(position)
        })
    }

    /// Returns the highest saved position that any replica has reported.
    pub fn get_saved_position(&self) -> Position {
        self.observations.borrow().saved
    }

    /// Returns the lowest applied position of the workers that answer.
    pub fn get_applied_position(&self) -> Option<Position> {
        self.observations.borrow().list_workers().map(|worker| worker.applied).min()
    }

    pub fn get_archive_status(&self) -> Option<ArchiveStatus> {
        self.observations.borrow().find_leader()?.archive.clone()
    }

    pub fn find_leader(&self) -> Option<NodeId> {
        self.observations.borrow().find_leader().map(|leader| NodeId::LogReplica(leader.id))
    }

    pub fn get_total(&self, counter: Counter) -> f64 {
        self.observations.borrow().totals[counter as usize]
    }

    pub fn get_latest_sample(&self) -> Option<Sample> {
        self.observations.borrow().samples.last().cloned()
    }

    pub fn into_observations(self) -> Observations {
        self.observations.into_inner()
    }
}
