//! The view that `surgepage top` shows: rates between two statuses of a cluster.

mod text;

use std::collections::BTreeMap;
use std::time::Duration;

use serde::Serialize;
use surgepage_client::ClusterStatus;
use surgepage_controller::pushback::LAG_THROTTLE_FRACTION;
use surgepage_protocol::control::clients::ClientEntry;
use surgepage_protocol::control::log::LeaderStatistics;
use surgepage_protocol::control::overrides::TimedOverride;
use surgepage_protocol::control::page_server::{ServerStatus, WorkerStatus};
use surgepage_protocol::control::progress::PushbackStatus;
use surgepage_protocol::control::statistics::{HotPage, HotReadPage, LatencyHistogram};
use surgepage_protocol::{NodeId, ReplicaId, ServerId};

const MAX_HOT_PAGES: usize = 5;
const MAX_CLIENTS: usize = 3;

/// The activity of a cluster.
#[derive(Clone, Debug, Serialize)]
pub struct ClusterActivity {
    /// The log leader.
    pub leader: Option<ReplicaId>,
    /// The rate at which the log is saved.
    pub log_bytes_per_second: f64,
    /// The 99th percentile of read latency inside the page servers.
    pub read_p99_ms: Option<f64>,
    /// The same as clients measure it, for reads of one page.
    pub client_read_p99_ms: Option<f64>,
    /// The 99th percentile of the time that a log entry needs to commit.
    pub commit_p99_ms: Option<f64>,
    /// The heaviest clients.
    pub clients: Vec<ClientEntry>,
    /// The nodes' problems, and then their warnings.
    pub conditions: Vec<String>,
    /// Why writers are being slowed, if they are.
    pub pushback: Option<PushbackStatus>,
    /// The live controls in force.
    pub overrides: Vec<TimedOverride>,
    /// The page servers that answered: those that are not in sync first, then by id.
    pub servers: Vec<ServerActivity>,
    /// The pages that take the most urgent replay.
    pub hot_pages: Vec<HotPage>,
    /// The pages that are read most.
    pub hot_read_pages: Vec<HotReadPage>,
    /// The nodes that did not answer.
    pub unreachable_nodes: Vec<String>,
}

/// The activity of a page server. Rates are sums over its workers; the rest is its worst worker's.
#[derive(Clone, Debug, Serialize)]
#[allow(missing_docs, reason = "the names state the units")]
pub struct ServerActivity {
    pub id: ServerId,
    pub is_serving: bool,
    pub is_in_sync: bool,
    pub reads_per_second: f64,
    pub read_p99_ms: Option<f64>,
    pub images_per_second: f64,
    pub apply_lag_bytes: u64,
    /// The apply lag over its bound.
    pub apply_lag_fraction: f64,
    /// When writers would be slowed if the lag kept growing at its current rate.
    pub seconds_until_pushback: Option<f64>,
    pub replay_budget: f64,
    pub replay_fraction: f64,
    pub busy_fraction: f64,
    pub memory_fraction: f64,
    pub disk_fraction: f64,
}

impl ClusterActivity {
    /// Computes the activity between two statuses that were taken `elapsed` apart.
    pub fn compute(
        earlier: &ClusterStatus,
        later: &ClusterStatus,
        elapsed: Duration,
        mut clients: Vec<ClientEntry>,
    ) -> Self {
        let seconds = elapsed.as_secs_f64();
        let mut latency = LatencyHistogram::default();
        let mut servers: Vec<_> = list_servers(later)
            .map(|server| {
                let index = earlier.page_servers.binary_search_by_key(&server.id, |node| node.id);
                let previous =
                    index.ok().and_then(|index| earlier.page_servers[index].status.as_ref());
                ServerActivity::compute(previous.unwrap_or(server), server, seconds, &mut latency)
            })
            .collect();
        for server in &mut servers {
            server.is_in_sync &= later.find_seconds_behind(server.id).is_none();
        }
        servers.sort_by_key(|server| (server.is_serving, server.is_in_sync));
        let find_saved = |status: &ClusterStatus| {
            status.log_replicas.iter().filter_map(|node| Some(node.status.as_ref()?.saved)).max()
        };
        let saved_range = find_saved(earlier).zip(find_saved(later));
        let saved_bytes = saved_range.map_or(0, |(start, end)| end.bytes_since(start));
        let leader = later.find_leader();
        let estimate_p99_millis = |select: fn(&LeaderStatistics) -> LatencyHistogram| {
            let (leader, mut difference) = (leader?, LatencyHistogram::default());
            let previous = earlier.find_leader().filter(|previous| previous.term == leader.term);
            let previous = previous.and_then(|previous| previous.leader_statistics.as_deref());
            let total = select(leader.leader_statistics.as_ref()?);
            difference.add_difference(&total, &previous.map(select).unwrap_or_default());
            difference.estimate_p99_millis()
        };
        let problems = later.problems.iter().map(ToString::to_string);
        clients.retain(|client| client.write_bytes_per_second + client.read_pages_per_second > 0.0);
        clients.truncate(MAX_CLIENTS);
        Self {
            client_read_p99_ms: estimate_p99_millis(|statistics| statistics.clients.read_latency),
            commit_p99_ms: estimate_p99_millis(|statistics| statistics.commit_latency),
            clients,
            conditions: problems.chain(later.describe_warnings()).collect(),
            leader: leader.map(|leader| leader.id),
            log_bytes_per_second: saved_bytes as f64 / seconds,
            read_p99_ms: latency.estimate_p99_millis(),
            pushback: leader.and_then(|leader| leader.pushback.clone()),
            overrides: leader.map(|leader| leader.overrides.clone()).unwrap_or_default(),
            servers,
            hot_pages: list_hot_pages(later),
            hot_read_pages: list_hot_read_pages(later),
            unreachable_nodes: list_unreachable_nodes(later),
        }
    }
}

impl ServerActivity {
    fn compute(
        earlier: &ServerStatus,
        later: &ServerStatus,
        seconds: f64,
        cluster_latency: &mut LatencyHistogram,
    ) -> Self {
        let pairs = || later.workers.iter().zip(&earlier.workers);
        let list_rates = |select: fn(&WorkerStatus) -> f64| {
            pairs().map(move |(new, old)| (select(new) - select(old)).max(0.0) / seconds)
        };
        let find_max =
            |select: fn(&WorkerStatus) -> f64| later.workers.iter().map(select).fold(0.0, f64::max);
        let mut latency = LatencyHistogram::default();
        for (new, old) in pairs() {
            latency.add_difference(&new.reads.latency, &old.reads.latency);
            cluster_latency.add_difference(&new.reads.latency, &old.reads.latency);
        }
        let growth_rates = later.workers.iter().zip(list_rates(get_lag_bytes));
        let times_until_pushback =
            growth_rates.filter_map(|(worker, growth_rate)| predict_pushback(worker, growth_rate));
        Self {
            id: later.id,
            is_serving: later.workers.iter().all(|worker| worker.is_serving),
            is_in_sync: later.workers.iter().all(|worker| worker.is_in_sync),
            reads_per_second: list_rates(|worker| worker.pages_served as f64).sum(),
            read_p99_ms: latency.estimate_p99_millis(),
            images_per_second: list_rates(|worker| worker.images_written as f64).sum(),
            apply_lag_bytes: find_max(get_lag_bytes) as u64,
            apply_lag_fraction: find_max(|worker| {
                get_lag_bytes(worker) / worker.replay.max_apply_lag_bytes.max(1) as f64
            }),
            seconds_until_pushback: times_until_pushback.reduce(f64::min),
            replay_budget: find_max(|worker| worker.replay_budget),
            replay_fraction: list_rates(|worker| {
                worker.replay.urgent_seconds + worker.replay.oldest_seconds
            })
            .fold(0.0, f64::max),
            busy_fraction: list_rates(|worker| worker.busy_seconds).fold(0.0, f64::max),
            memory_fraction: later.process.memory_bytes as f64
                / later.memory_limit_bytes.max(1) as f64,
            disk_fraction: find_max(|worker| worker.replay.disk_usage),
        }
    }
}

fn get_lag_bytes(worker: &WorkerStatus) -> f64 {
    worker.received.bytes_since(worker.applied) as f64
}

/// Replay lets the lag grow on purpose, so only growth in the throttled range predicts anything.
fn predict_pushback(worker: &WorkerStatus, growth_rate: f64) -> Option<f64> {
    let bound = worker.replay.max_apply_lag_bytes as f64;
    let (throttled_bytes, free_bytes) =
        (bound * LAG_THROTTLE_FRACTION, bound - get_lag_bytes(worker));
    (worker.is_in_sync && growth_rate > 0.0 && free_bytes < throttled_bytes)
        .then(|| (free_bytes - throttled_bytes / 2.0).max(0.0) / growth_rate)
}

fn list_servers(status: &ClusterStatus) -> impl Iterator<Item = &ServerStatus> {
    status.page_servers.iter().filter_map(|node| node.status.as_ref())
}

fn list_hot_pages(status: &ClusterStatus) -> Vec<HotPage> {
    let workers = list_servers(status).flat_map(|server| &server.workers);
    let mut pages: Vec<HotPage> =
        workers.flat_map(|worker| &worker.replay.hot_pages).copied().collect();
    // Every copy of a page reports it.
    pages.sort_by_key(|page| page.page_id);
    pages.dedup_by_key(|page| page.page_id);
    pages.sort_by(|left, right| right.records_per_second.total_cmp(&left.records_per_second));
    pages.truncate(MAX_HOT_PAGES);
    pages
}

fn list_hot_read_pages(status: &ClusterStatus) -> Vec<HotReadPage> {
    let (workers, mut rates) =
        (list_servers(status).flat_map(|server| &server.workers), BTreeMap::new());
    for page in workers.flat_map(|worker| &worker.hot_read_pages) {
        *rates.entry(page.page_id).or_default() += page.reads_per_second;
    }
    let create_page = |(page_id, reads_per_second)| HotReadPage { page_id, reads_per_second };
    let mut pages: Vec<_> = rates.into_iter().map(create_page).collect();
    pages.sort_by(|left, right| right.reads_per_second.total_cmp(&left.reads_per_second));
    pages.truncate(MAX_HOT_PAGES);
    pages
}

fn list_unreachable_nodes(status: &ClusterStatus) -> Vec<String> {
    let replicas = status.log_replicas.iter().filter(|node| node.status.is_none());
    let servers = status.page_servers.iter().filter(|node| node.status.is_none());
    let replica_names = replicas.map(|node| NodeId::LogReplica(node.id).to_string());
    replica_names.chain(servers.map(|node| NodeId::PageServer(node.id).to_string())).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lag_that_replay_allows_predicts_no_pushback() {
        let mut worker = WorkerStatus { is_in_sync: true, ..WorkerStatus::default() };
        worker.replay.max_apply_lag_bytes = 1000;
        for (lag_bytes, expected) in [(100, None), (880, None), (920, Some(3.0))] {
            worker.received = worker.applied + lag_bytes;
            assert_eq!(predict_pushback(&worker, 10.0), expected);
        }
    }
}
