//! The stages of a run that need the cluster: preloading, the phases and the read-back.
//!
//! Every client machine runs the same stages. Only machine 0 has nodes to monitor and faults.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use surgepage_checker::generator::IMAGE_RECORD_BYTES;
use surgepage_client::Client;
use surgepage_format::Position;
use surgepage_protocol::NodeId;
use surgepage_protocol::control::overrides::{ChangeOverrides, Override, TimedOverride};
use tokio::time::sleep;

use crate::BenchError;
use crate::error::Result;
use crate::faults::FaultInjector;
use crate::load::phases::{connect_clients, run_phases};
use crate::load::preload::preload_pages;
use crate::load::read_back::read_all_copies;
use crate::load::{LoadPool, RunContext};
use crate::monitor::Monitor;
use crate::peers::Peers;
use crate::progress::Progress;
use crate::report::{FaultReport, READ_P99_LIMIT_MS};
use crate::statistics::LoadStatistics;

const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// How long the applied position may stand still after preloading.
const APPLY_TIMEOUT: Duration = Duration::from_secs(90);

/// The drain override is renewed, so that it expires soon if the run is killed.
const DRAIN_DURATION: Duration = Duration::from_secs(10);

/// Lets every thread and every worker be ready when the first phase starts.
const START_DELAY: Duration = Duration::from_millis(300);

pub(crate) struct Stages<'a> {
    pub run: &'a RunContext,
    pub client: &'a Client,
    pub pool: &'a LoadPool,
    pub monitor: &'a Monitor,
    pub injector: &'a FaultInjector<'a>,
    pub progress: &'a Progress,
    /// Whether the run is the cluster's only writer.
    pub is_only_writer: bool,
}

/// What this machine's stages measured.
pub(crate) struct StageResults {
    /// The start of the first phase.
    pub start: Instant,
    pub load: LoadStatistics,
    pub faults: Vec<FaultReport>,
    pub unreadable_copies: Vec<String>,
}

impl Stages<'_> {
    pub async fn run_all(&self, peers: &mut Peers) -> Result<StageResults> {
        self.drain_backlog_during(self.preload(peers)).await?;
        self.pool.run_step(connect_clients).await?;
        peers.exchange(()).await?;
        let start = Instant::now() + START_DELAY;
        let (load, fill_offset, faults) =
            self.monitor.sample_during(start, self.offer_load(start)).await?;
        let describe = || "waiting for shards to move".to_owned();
        self.progress.show_during(self.injector.wait_for_shard_moves(), describe).await;
        let fill_offset = peers.exchange(fill_offset).await?.into_iter().fold(0, u64::max);
        let unreadable_copies = self.read_back(self.run.count_blocks(fill_offset)).await?;
        peers.exchange(()).await?;
        Ok(StageResults { start, load, faults, unreadable_copies })
    }

    /// Makes page servers apply records at once while `step` runs, whatever their policy.
    async fn drain_backlog_during(&self, step: impl Future<Output = Result<()>>) -> Result<()> {
        if self.run.machine.index > 0 || !self.is_only_writer {
            return step.await;
        }
        let set_duration = async |duration| {
            let change =
                ChangeOverrides::Set(TimedOverride { setting: Override::DrainBacklog, duration });
            self.client.with_timeout(APPLY_TIMEOUT).call_leader(&change).await
        };
        let renew_override = async {
            loop {
                if let Err(error) = set_duration(DRAIN_DURATION).await {
                    return error;
                }
                sleep(DRAIN_DURATION / 2).await;
            }
        };
        tokio::select! {
            result = step => result?,
            error = renew_override => return Err(error.into()),
        }
        Ok(set_duration(Duration::ZERO).await.map(drop)?)
    }

    async fn preload(&self, peers: &mut Peers) -> Result<()> {
        let page_count = self.run.workload.pages / u64::from(self.run.machine.count);
        self.progress.print_line(format!("Preloading {page_count} pages"));
        let describe = || {
            let saved_bytes = self.pool.get_total(|counters| &counters.saved_bytes);
            format!("{} of {page_count} pages saved", saved_bytes / u64::from(IMAGE_RECORD_BYTES))
        };
        self.progress.show_during(self.pool.run_step(preload_pages), describe).await?;
        peers.exchange(()).await?;
        self.injector.save_disks_for_rollback().await?;
        if self.run.machine.index == 0 && self.is_only_writer {
            let saved = self.client.get_saved_position().await?;
            let describe = || {
                let applied = self.monitor.get_applied_position().unwrap_or_default();
                format!("{} MB left to apply", saved.bytes_since(applied) / 1_000_000)
            };
            self.progress.show_during(self.wait_until_applied(saved), describe).await?;
            let describe = || "archiving the preloaded pages".to_owned();
            self.progress.show_during(self.wait_for_archive(saved), describe).await?;
        }
        peers.exchange(()).await.map(drop)
    }

    async fn wait_until_applied(&self, saved: Position) -> Result<()> {
        let start = Instant::now();
        let mut last_change = (start, None);
        loop {
            let applied = self.monitor.get_applied_position();
            let mut nodes = self.monitor.get_nodes().iter();
            let problem = match nodes.find(|node| !self.monitor.is_recovered(**node, start, saved))
            {
                Some(node) => format!("{node} is not in sync and serving"),
                None if applied >= Some(saved) => return Ok(()),
                None => format!("the applied position stays at {applied:?}, below {saved}"),
            };
            if applied > last_change.1 {
                last_change = (Instant::now(), applied);
            } else if last_change.0.elapsed() > APPLY_TIMEOUT {
                return Err(BenchError::Cluster(format!("after preloading, {problem}")));
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Waits until the archive's backlog from the preload is below one segment.
    async fn wait_for_archive(&self, saved: Position) -> Result<()> {
        let mut last_change = (Instant::now(), Position(0));
        while let Some(archive) = self.monitor.get_archive_status()
            && saved.bytes_since(archive.archived) >= surgepage_archive::SEGMENT_BYTES
        {
            if archive.archived > last_change.1 {
                last_change = (Instant::now(), archive.archived);
            } else if last_change.0.elapsed() > APPLY_TIMEOUT {
                return Err(BenchError::Cluster(format!("the archive stays {archive}")));
            }
            sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }

    /// Runs the phases and the faults. Returns the statistics, the largest fill offset and the faults.
    async fn offer_load(&self, start: Instant) -> Result<(LoadStatistics, u64, Vec<FaultReport>)> {
        let workload = &self.run.workload;
        let duration = workload.get_duration();
        self.progress
            .print_line(format!("Running the workload for {:.0} s", duration.as_secs_f64()));
        let fault_durations = self.injector.schedule.iter().map(|fault| fault.duration);
        let longest_fault = fault_durations.max().unwrap_or_default();
        let phases =
            self.pool.run_step(async move |thread| run_phases(thread, start, longest_fault).await);
        let both =
            async { tokio::try_join!(phases, self.injector.run_schedule(start, start + duration)) };
        let (results, faults) =
            self.progress.show_during(both, || self.describe_load(start)).await?;
        let fill_offset = results.iter().map(|(_, fill_offset)| *fill_offset).fold(0, u64::max);
        let statistics = results.into_iter().map(|(statistics, _)| statistics);
        Ok((
            statistics.fold(LoadStatistics::new(workload), LoadStatistics::merge),
            fill_offset,
            faults,
        ))
    }

    fn describe_load(&self, start: Instant) -> String {
        let (workload, elapsed_time) = (&self.run.workload, start.elapsed());
        let phase_name = (0..workload.phases.len())
            .find(|index| elapsed_time < workload.get_phase_start(index + 1))
            .map_or("waiting for outcomes and recoveries", |index| &workload.phases[index].name);
        let sample = self.monitor.get_latest_sample();
        format!(
            "{} s, {phase_name}: {:.0} MB saved, lag {:.0} MB{}, {} reads ({} over {READ_P99_LIMIT_MS} ms, {} failed)",
            elapsed_time.as_secs(),
            (self.pool.get_total(|counters| &counters.saved_bytes)) as f64 / 1e6,
            sample.as_ref().map_or(0, |sample| sample.apply_lag_bytes) as f64 / 1e6,
            sample.and_then(|sample| sample.pushback_cause).map_or("", |_| " with pushback"),
            self.pool.get_total(|counters| &counters.answered_reads),
            self.pool.get_total(|counters| &counters.slow_reads),
            self.pool.get_total(|counters| &counters.failed_reads),
        )
    }

    /// Describes each copy that could not be read, unless a fault destroyed it.
    async fn read_back(&self, block_count: u32) -> Result<Vec<String>> {
        self.progress.print_line("Reading every page back from every copy");
        let position = self.client.with_timeout(APPLY_TIMEOUT).get_saved_position().await?;
        let step = self
            .pool
            .run_step(async move |thread| read_all_copies(thread, block_count, position).await);
        let describe = || {
            let total = u64::from(block_count) * u64::from(self.run.config.copies);
            let read_count = self.pool.get_total(|counters| &counters.answered_reads);
            format!("{read_count} of {} pages read", total / u64::from(self.run.machine.count))
        };
        let errors = tokio::select! {
            errors = self.progress.show_during(step, describe) => errors?,
            Err(error) = self.hold_lease(position), if !self.is_only_writer => return Err(error),
        };
        Ok(BTreeMap::from_iter(errors.into_iter().flatten())
            .into_iter()
            .filter(|(worker, _)| !self.injector.is_destroyed(NodeId::PageServer(worker.server)))
            .map(|(worker, error)| format!("the pages of {worker} could not be read back: {error}"))
            .collect())
    }

    /// Keeps `position` readable while other writers extend the log. It returns only an error.
    async fn hold_lease(&self, position: Position) -> Result<()> {
        const LEASE_DURATION: Duration = Duration::from_secs(30);
        let lease = self.client.acquire_lease(position, LEASE_DURATION).await?;
        loop {
            sleep(LEASE_DURATION / 3).await;
            self.client.renew_lease(lease, position, LEASE_DURATION).await?;
        }
    }
}
