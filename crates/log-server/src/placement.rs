//! The leader's placement driver: it turns workers' reports into the planner's input, proposes the
//! planner's maps, and measures redundancy.

mod blocked_servers;
mod fault_timers;
mod lagging_servers;
mod stalled_workers;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use surgepage_config::ClusterConfig;
use surgepage_format::Position;
use surgepage_log::{ChangeSubject, CoreStatus, EncodedShardMap, Request};
use surgepage_placement::{PlannerInput, plan_next_map};
use surgepage_protocol::control::archive::{ChangeServers, PlacementStatus, ServerFault};
use surgepage_protocol::control::change_version::ChangeVersion;
use surgepage_protocol::control::overrides::Override;
use surgepage_protocol::control::problem::{Impact, Problem};
use surgepage_protocol::control::progress::ReportProgress;
use surgepage_protocol::shard::ShardMap;
use surgepage_protocol::{NodeId, ServerId, ServiceError, Term, WorkerId};

use self::blocked_servers::BlockDetector;
pub(crate) use self::fault_timers::FaultStartTimes;
use self::fault_timers::FaultTimers;
use self::lagging_servers::LagDetector;
use self::stalled_workers::StallDetector;
use crate::LogHandle;
use crate::reachability::AddressProber;
use crate::startup::{is_copy_count_unsafe, may_be_trimmed};

const PLANNING_INTERVAL: Duration = Duration::from_millis(200);

/// The interval while a term's first reports arrive, so that the status follows them closely.
const STARTUP_INTERVAL: Duration = Duration::from_millis(5);

/// A worker is silent once its latest report is this old.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(3);

/// How long a replaced copy keeps answering clients that have an older map.
const DROP_DELAY: Duration = Duration::from_secs(3);

const EMPTY_SERVER_PROBLEM: &str = "empty_server";
const LAGGING_SERVER_PROBLEM: &str = "lagging_server";

/// Applies an operator's change on the leader.
pub(crate) async fn change_servers(
    handle: &LogHandle,
    change: ChangeServers,
    version: Option<ChangeVersion>,
) -> Result<(), ServiceError> {
    // This confirms the leadership, so the map below is current.
    handle.submit_request(Request::GetSavedPosition).await?;
    let (map, copies) = (handle.load_shard_map().await?, handle.get_config().copies);
    let (result, change) =
        handle.run_blocking(move |_| (map.change_servers(&change, copies), change)).await;
    let (is_new, request) = match result? {
        Some(map) => (true, encode_map_request(handle, map).await),
        // A change that is already in effect also outdates the earlier requests.
        None => (false, Request::GetSavedPosition),
    };
    let request =
        Request::Change { subject: ChangeSubject::Servers, version, request: request.into() };
    handle.submit_request(request).await.map_err(|error| match error {
        ServiceError::OutdatedVersion { .. } => error,
        // A conflict with the planner's next version is retryable.
        error => ServiceError::unavailable(error),
    })?;
    if is_new {
        tracing::info!(?change, "changed the page servers");
    }
    Ok(())
}

/// Encodes `map` outside the replica's lock.
async fn encode_map_request(handle: &LogHandle, map: ShardMap) -> Request {
    let map = handle.run_blocking(move |_| EncodedShardMap::new(&map)).await;
    Request::ReplaceShardMap(map)
}

/// Waits for the commit of `map`.
async fn propose_map(handle: &LogHandle, map: ShardMap) -> Result<(), ServiceError> {
    handle.submit_request(encode_map_request(handle, map).await).await.map(drop)
}

/// Keeps the timers in the `status` of a leader, for this replica's next term.
pub(crate) fn record_fault_timers(handle: &LogHandle, status: &PlacementStatus) {
    let start_times = FaultStartTimes::from_timers(Instant::now(), &status.fault_timers);
    handle.0.fault_start_times.send_replace(start_times);
}

/// Drives placement whenever this replica leads. It never returns.
pub(crate) async fn run_placement(handle: &LogHandle) {
    let process_start = Instant::now();
    let mut driver: Option<PlacementDriver> = None;
    loop {
        let is_starting =
            driver.as_ref().map_or(process_start, |driver| driver.term_start).elapsed()
                < SILENCE_TIMEOUT;
        tokio::time::sleep(if is_starting { STARTUP_INTERVAL } else { PLANNING_INTERVAL }).await;
        // A follower decodes each map too, so that it is ready to lead.
        let map = handle.load_shard_map().await;
        let report_time = Instant::now();
        let (status, reports, min_checkpoint) = handle.inspect_replica(|replica| {
            (replica.get_status(), replica.list_reports(), replica.get_min_checkpoint())
        });
        driver.take_if(|driver| driver.term != status.term);
        let Some(reports) = reports else {
            handle.0.placement_status.send_replace(None);
            publish_unreachable_servers(handle, &AddressProber::default());
            handle.0.disk_problems.clear_problem(EMPTY_SERVER_PROBLEM);
            handle.0.disk_problems.clear_problem(LAGGING_SERVER_PROBLEM);
            continue;
        };
        let driver = driver.get_or_insert_with(|| {
            PlacementDriver::new(status.term, handle.0.fault_start_times.borrow().clone())
        });
        let Ok(map) = map else { continue };
        if driver.map.version != map.version {
            (driver.map, driver.map_time, driver.planned_input) = (map, Instant::now(), None);
        }
        driver.reports = reports.into_iter().map(|entry| (entry.1.worker, entry)).collect();
        driver.measure_silences(Instant::now());
        driver.probe_addresses(handle, report_time);
        let mut stalls = std::mem::take(&mut driver.stalls);
        stalls.record_reports(Instant::now(), status.saved, driver.list_recent_reports());
        driver.stalls = stalls;
        let is_trimmed = handle.inspect_replica(|replica| {
            may_be_trimmed(handle.get_config(), &handle.0.storage, replica)
        });
        let mut input =
            driver.build_planner_input(handle.get_config(), &status, min_checkpoint, is_trimmed);
        let timeout = handle.get_config().rereplication_timeout.max(SILENCE_TIMEOUT);
        let lagging_server = driver.find_lagging_server(status.saved, timeout, &input);
        match lagging_server.map(create_lagging_server_problem) {
            Some(problem) => handle.0.disk_problems.set_problem(problem),
            None => handle.0.disk_problems.clear_problem(LAGGING_SERVER_PROBLEM),
        }
        input.stalled_servers.extend(lagging_server);
        driver.timers.continue_drains(Instant::now(), &mut input.stalled_servers);
        input.blocked_servers =
            driver.blocks.update_servers(Instant::now(), timeout, &input, &mut driver.timers);
        let placement_status = driver.compute_status(handle.get_config());
        record_fault_timers(handle, &placement_status);
        handle.0.placement_status.send_replace(Some(placement_status));
        match find_empty_server_problem(&driver.map, &status) {
            Some(problem) => handle.0.disk_problems.set_problem(problem),
            None => handle.0.disk_problems.clear_problem(EMPTY_SERVER_PROBLEM),
        }
        if driver.planned_input.as_ref() == Some(&input) {
            continue;
        }
        let Some(map) = plan_next_map(&driver.map, &input) else {
            driver.planned_input = Some(input);
            continue;
        };
        let (version, loading_count) = (map.version, count_loading_copies(&map));
        if propose_map(handle, map).await.is_ok() {
            let failed_servers = input.failed_servers;
            tracing::info!(version, loading_count, ?failed_servers, "changed the shard map");
        }
    }
}

fn publish_unreachable_servers(handle: &LogHandle, prober: &AddressProber) {
    let servers = prober.list_unreachable_servers();
    let mut nodes = handle.lock_unreachable_nodes();
    nodes.retain(|node, _| matches!(node, NodeId::LogReplica(_)));
    nodes.extend(servers.map(|(id, cause)| (NodeId::PageServer(id), cause)));
}

fn is_rebalancing_paused(status: &CoreStatus) -> bool {
    status.overrides.iter().any(|entry| entry.setting == Override::PauseRebalancing)
}

fn find_empty_server_problem(map: &ShardMap, status: &CoreStatus) -> Option<Problem> {
    if !is_rebalancing_paused(status) {
        return None;
    }
    let workers = map.shards.iter().flat_map(|copies| copies.serving.iter().chain(&copies.loading));
    let used_ids = BTreeSet::from_iter(workers.map(|worker| worker.server));
    let server =
        map.servers.iter().find(|server| !server.is_draining && !used_ids.contains(&server.id))?;
    let cause = format!(
        "page server {} holds no shard while `pause-rebalancing` is in force; end that override \
         or drain the server that it replaces",
        server.id
    );
    Some(Problem::new(EMPTY_SERVER_PROBLEM, Impact::Degraded, cause))
}

fn create_lagging_server_problem(server: ServerId) -> Problem {
    let cause = format!(
        "page server {server} did not keep up with the log for `rereplication_timeout`, so other \
         servers take its shards; check its link, disk and CPU"
    );
    Problem::new(LAGGING_SERVER_PROBLEM, Impact::Degraded, cause)
}

/// Returns whether `ids` are most of the servers of `map`. A drained server does not count.
fn is_majority(ids: &BTreeSet<ServerId>, map: &ShardMap) -> bool {
    if ids.is_empty() {
        return false;
    }
    let mut drained_ids = BTreeSet::from_iter(
        map.servers.iter().filter_map(|server| server.is_draining.then_some(server.id)),
    );
    for worker in map.shards.iter().flat_map(|copies| &copies.serving) {
        drained_ids.remove(&worker.server);
    }
    2 * ids.difference(&drained_ids).count() > map.servers.len() - drained_ids.len()
}

fn count_loading_copies(map: &ShardMap) -> usize {
    map.shards.iter().map(|copies| copies.loading.len()).sum()
}

struct PlacementDriver {
    term: Term,
    term_start: Instant,
    map: Arc<ShardMap>,
    map_time: Instant,
    /// Each worker's latest report, with its age.
    reports: BTreeMap<WorkerId, (Duration, ReportProgress)>,
    /// The input for which the planner has nothing to change in `map`.
    planned_input: Option<PlannerInput>,
    /// When the number of copies to load was last at its largest, and that number.
    load_peak: (Instant, u64),
    /// The servers that have a silent worker, with the longest silence of each.
    silences: Vec<(ServerId, Duration)>,
    timers: FaultTimers,
    prober: AddressProber,
    stalls: StallDetector,
    lags: LagDetector,
    blocks: BlockDetector,
}

impl PlacementDriver {
    fn new(term: Term, fault_start_times: FaultStartTimes) -> Self {
        let now = Instant::now();
        let (map, reports, planned_input) = Default::default();
        Self {
            term,
            term_start: now,
            map,
            map_time: now,
            reports,
            planned_input,
            load_peak: (now, 0),
            silences: Vec::new(),
            timers: FaultTimers::new(now, fault_start_times),
            prober: AddressProber::default(),
            stalls: StallDetector::default(),
            lags: LagDetector::default(),
            blocks: BlockDetector::default(),
        }
    }

    fn is_reporting(&self, server: ServerId) -> bool {
        let report = self.reports.get(&WorkerId { server, index: 0 });
        report.is_some_and(|(age, _)| *age < SILENCE_TIMEOUT)
    }

    /// The ages of the reports count from `report_time`.
    fn probe_addresses(&mut self, handle: &LogHandle, report_time: Instant) {
        for (worker, (age, _)) in &self.reports {
            self.prober.record_report(worker.server, report_time - *age);
        }
        let mut servers: Vec<_> = self.map.servers.iter().collect();
        // Probes of a lost zone must not delay those that its repair waits for.
        servers.sort_by_cached_key(|server| !self.is_reporting(server.id));
        self.prober.probe_servers(&handle.0.connector, &servers);
        publish_unreachable_servers(handle, &self.prober);
    }

    /// Lists the servers that report, but do not answer at their address.
    fn list_unreachable_servers(&self) -> impl Iterator<Item = ServerId> {
        self.prober.list_misaddressed_servers().filter(|id| self.is_reporting(*id))
    }

    fn list_recent_reports(&self) -> impl Iterator<Item = &ReportProgress> {
        self.reports.values().filter(|(age, _)| *age < SILENCE_TIMEOUT).map(|(_, report)| report)
    }

    fn measure_silences(&mut self, now: Instant) {
        let silences = self.map.servers.iter().filter_map(|server| {
            let report_times = (0..server.worker_count).map(|index| {
                let report = self.reports.get(&WorkerId { server: server.id, index });
                report.map_or(self.term_start, |(age, _)| now - *age)
            });
            let start_time = report_times.min()?;
            let age = self.timers.measure_fault(now, server.id, ServerFault::Silent, start_time);
            (age >= SILENCE_TIMEOUT).then_some((server.id, age))
        });
        self.silences = silences.collect();
    }

    fn list_silent_servers(&self) -> impl Iterator<Item = (ServerId, Duration)> {
        self.silences.iter().copied()
    }

    /// Returns a server to drain for its lag, unless a repair or a drain in `input` may need it.
    fn find_lagging_server(
        &mut self,
        saved: Position,
        timeout: Duration,
        input: &PlannerInput,
    ) -> Option<ServerId> {
        let (now, map) = (Instant::now(), &self.map);
        let reports = self.reports.values().filter(|(age, _)| *age < SILENCE_TIMEOUT);
        self.lags.record_reports(now, saved, reports);
        let server = self.lags.find_lagging_server(now, timeout, map, &mut self.timers)?;
        let mut leaving_ids = &input.failed_servers | &input.stalled_servers;
        leaving_ids
            .extend(map.servers.iter().filter(|entry| entry.is_draining).map(|entry| entry.id));
        let mut workers = map.shards.iter().flat_map(|copies| &copies.serving);
        let is_needed = map.servers.len() <= leaving_ids.len() + input.copy_count?
            || workers.any(|worker| leaving_ids.contains(&worker.server));
        (!is_needed).then_some(server)
    }

    /// Returns the workers that have not reported serving this map since the end of [`DROP_DELAY`].
    fn list_unconfirmed_workers(&self) -> BTreeSet<WorkerId> {
        let max_age = self.map_time.elapsed().saturating_sub(DROP_DELAY).min(SILENCE_TIMEOUT);
        let is_confirmed = |worker: &WorkerId| {
            self.reports.get(worker).is_some_and(|(age, report)| {
                *age < max_age && report.is_serving && report.shard_map_version == self.map.version
            })
        };
        let replaced_shards = self.map.shards.iter().filter(|copies| !copies.leaving.is_empty());
        let workers =
            replaced_shards.flat_map(|copies| copies.serving.iter().chain(&copies.leaving));
        workers.copied().filter(|worker| !is_confirmed(worker)).collect()
    }

    fn build_planner_input(
        &mut self,
        config: &ClusterConfig,
        status: &CoreStatus,
        min_checkpoint: Position,
        may_be_trimmed: bool,
    ) -> PlannerInput {
        let mut failed_servers: BTreeSet<_> = (self.list_silent_servers())
            .filter_map(|(id, age)| (age >= config.rereplication_timeout).then_some(id))
            .collect();
        // A minority of the servers has no room for all the data. It is also the usual state
        // during a cold start or a network fault. An operator can still drain the others.
        if is_majority(&failed_servers, &self.map) {
            failed_servers
                .retain(|id| self.map.find_server(*id).is_some_and(|entry| entry.is_draining));
        }
        let (now, timeout) = (Instant::now(), config.rereplication_timeout.max(SILENCE_TIMEOUT));
        let stalled_servers = match config.archive {
            Some(_) => BTreeSet::new(),
            None => self.stalls.list_stalled_servers(now, timeout, &self.map, &mut self.timers),
        };
        let loaded_reports = self
            .list_recent_reports()
            .filter(|report| {
                report.is_loaded(self.map.version, min_checkpoint)
                    && self.prober.is_reachable(report.worker.server)
            })
            .collect::<Vec<_>>();
        let ready_reports =
            loaded_reports.iter().filter(|report| report.oldest_readable <= status.horizon);
        PlannerInput {
            stalled_servers,
            silent_servers: (self.list_silent_servers().map(|(id, _)| id))
                .chain(self.list_unreachable_servers())
                .collect(),
            failed_servers,
            unverified_servers: (self.map.servers.iter().map(|server| server.id))
                .filter(|id| !self.prober.is_reachable(*id))
                .collect(),
            unconfirmed_workers: self.list_unconfirmed_workers(),
            deferring_servers: (self.list_recent_reports())
                .filter_map(|report| report.is_load_deferred.then_some(report.worker.server))
                .collect(),
            blocked_servers: BTreeSet::new(),
            loaded_workers: loaded_reports.iter().map(|report| report.worker).collect(),
            ready_workers: ready_reports.map(|report| report.worker).collect(),
            may_drop_copies: self.map_time.elapsed() >= DROP_DELAY,
            may_rebalance: !is_rebalancing_paused(status)
                && self.term_start.elapsed() >= SILENCE_TIMEOUT,
            has_archive: config.archive.is_some(),
            is_log_complete: config.archive.is_none()
                && config.is_imported != Some(true)
                && !may_be_trimmed
                && status.trim_limit <= config.start_position,
            // The previous leader may have trimmed since this replica started.
            copy_count: (!is_copy_count_unsafe(config, may_be_trimmed))
                .then_some(config.copies as usize),
        }
    }

    fn compute_status(&mut self, config: &ClusterConfig) -> PlacementStatus {
        let unreachable_servers: BTreeSet<_> = self.list_unreachable_servers().collect();
        let serving_reports = (self.list_recent_reports()).filter(|report| {
            report.is_serving && !unreachable_servers.contains(&report.worker.server)
        });
        let serving_workers: BTreeSet<_> = serving_reports.map(|report| report.worker).collect();
        let remaining_times = (self.list_silent_servers())
            .filter_map(|(_, age)| config.rereplication_timeout.checked_sub(age));
        let mut status = PlacementStatus {
            shard_map_version: self.map.version,
            silent_servers: self.list_silent_servers().map(|(id, _)| id).collect(),
            unreachable_servers: unreachable_servers.into_iter().collect(),
            seconds_to_rereplication: remaining_times.min().map(|time| time.as_secs_f64()),
            ..PlacementStatus::default()
        };
        let mut is_degraded = false;
        for copies in &self.map.shards {
            let live_count =
                copies.serving.iter().filter(|copy| serving_workers.contains(copy)).count();
            is_degraded |= live_count < copies.serving.len();
            status.unavailable_shard_count += u32::from(live_count == 0);
            status.single_copy_shard_count +=
                u32::from(live_count == 1 && copies.serving.len() > 1);
            status.moving_shard_count += u32::from(copies.is_moving());
        }
        status.fault_timers = self.timers.take_timers(Instant::now());
        status.seconds_to_redundancy = self.estimate_load_seconds().filter(|_| is_degraded);
        status
    }

    /// Extrapolates the rate at which shards have been loaded.
    fn estimate_load_seconds(&mut self) -> Option<f64> {
        let remaining_count =
            self.list_recent_reports().map(|report| u64::from(report.loading_shard_count)).sum();
        if remaining_count >= self.load_peak.1 || remaining_count == 0 {
            self.load_peak = (Instant::now(), remaining_count);
            return None;
        }
        let (peak_time, peak_count) = self.load_peak;
        let remaining_ratio = remaining_count as f64 / (peak_count - remaining_count) as f64;
        Some(peak_time.elapsed().as_secs_f64() * remaining_ratio)
    }
}
