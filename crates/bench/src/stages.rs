//! The stages of a run that need the cluster: preloading, the phases and the read-back.
//!
//! Every client machine runs the same stages. Only machine 0 has nodes to monitor and faults.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::{Duration, Instant};

use surgepage_checker::generator::IMAGE_RECORD_BYTES;
use surgepage_client::Client;
use surgepage_format::Position;
use surgepage_protocol::NodeId;
use surgepage_protocol::control::overrides::{ChangeOverrides, Override, TimedOverride};
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use crate::archive_check::{ARCHIVE_TIMEOUT, check_restored_sample, wait_until_archived};
use crate::disk_probe::DiskProbe;
use crate::error::{IoContext, Result};
use crate::faults::FaultInjector;
use crate::host::{HostMeasurements, measure_host};
use crate::leases::{hold_lease_during, hold_phase_leases};
use crate::load::phases::{connect_clients, run_phases};
use crate::load::preload::preload_pages;
use crate::load::read_back::read_all_copies;
use crate::load::{LoadPool, RunContext};
use crate::monitor::{Counter, Monitor};
use crate::peers::Peers;
use crate::progress::Progress;
use crate::report::{ArchiveReport, DrainReport, FaultReport, READ_P99_LIMIT_MS};
use crate::statistics::LoadStatistics;
use crate::{BenchError, Options};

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
    pub options: &'a Options,
    /// The end of the log before the run.
    pub log_start: Position,
    pub allowed_cpus: &'a [usize],
    /// The directory of the local cluster.
    pub data_directory: Option<&'a Path>,
}

/// What this machine's stages measured.
pub(crate) struct StageResults {
    /// The start of the first phase.
    pub start: Instant,
    pub load: LoadStatistics,
    pub faults: Vec<FaultReport>,
    /// The failed leases and the unreadable copies.
    pub failures: Vec<String>,
    pub host: HostMeasurements,
    pub archive: Option<ArchiveReport>,
    pub drain: Option<DrainReport>,
}

impl Stages<'_> {
    pub async fn run_all(&self, peers: &mut Peers) -> Result<StageResults> {
        if self.run.machine.index == 0 && self.is_only_writer {
            self.drain_backlog_during(self.preload(peers)).await?;
        } else {
            self.preload(peers).await?;
        }
        let disk_probe = self.wait_for_disk().await.name_operation("probe the disk")?;
        self.pool.run_step(connect_clients).await?;
        peers.exchange(()).await?;
        let start = Instant::now() + START_DELAY;
        let (mut results, fill_offset) =
            self.monitor.sample_during(start, self.offer_load(start, disk_probe)).await?;
        let describe = || "waiting for shards to move".to_owned();
        self.progress.show_during(self.injector.wait_for_shard_moves(), describe).await;
        let fill_offset = peers.exchange(fill_offset).await?.into_iter().fold(0, u64::max);
        self.verify_pages(self.run.count_blocks(fill_offset), &mut results).await?;
        peers.exchange(()).await?;
        Ok(results)
    }

    /// Makes page servers apply records at once while `step` runs, whatever their policy.
    async fn drain_backlog_during(&self, step: impl Future<Output = Result<()>>) -> Result<()> {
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
        let saved = self.client.get_saved_position().await?;
        if self.run.machine.index == 0 && self.is_only_writer {
            let describe = || {
                let applied = self.monitor.get_applied_position().unwrap_or_default();
                format!("{} MB left to apply", saved.bytes_since(applied) / 1_000_000)
            };
            self.progress.show_during(self.wait_until_applied(saved), describe).await?;
        }
        let describe = || "archiving the preloaded pages".to_owned();
        self.progress.show_during(self.wait_for_archive(saved), describe).await;
        peers.exchange(()).await.map(drop)
    }

    async fn wait_until_applied(&self, saved: Position) -> Result<()> {
        let start = Instant::now();
        let mut last_change = (start, None);
        loop {
            let applied = self.monitor.get_applied_position();
            let mut nodes =
                self.monitor.get_nodes().iter().filter(|node| !self.injector.is_destroyed(**node));
            let problem = match nodes.find(|node| !self.monitor.is_recovered(**node, start, saved))
            {
                Some(node) => format!("{node} is not in sync and serving"),
                None if applied >= Some(saved) => return Ok(()),
                None => format!("the applied position stays at {applied:?}, below {saved}"),
            };
            if applied > last_change.1 {
                last_change = (Instant::now(), applied);
            } else if last_change.0.elapsed() > APPLY_TIMEOUT {
                return Err(BenchError::Cluster(format!("the backlog does not drain: {problem}")));
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Waits until the archive's backlog from the preload is below one segment. If the archive
    /// makes no progress, the check after the last phase reports it.
    async fn wait_for_archive(&self, saved: Position) {
        let mut last_change = (Instant::now(), Position(0));
        while let Some(archive) = self.monitor.get_archive_status()
            && saved.bytes_since(archive.archived) >= surgepage_archive::SEGMENT_BYTES
        {
            if archive.archived > last_change.1 {
                last_change = (Instant::now(), archive.archived);
            } else if last_change.0.elapsed() > APPLY_TIMEOUT {
                return;
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Waits until the page servers' disk has settled and returns its probe, if this machine has it.
    async fn wait_for_disk(&self) -> std::io::Result<Option<DiskProbe>> {
        let directory = self.data_directory.unwrap_or(&self.options.output);
        let disk_probe = DiskProbe::open(directory, &self.run.config)?;
        if let Some(disk_probe) = disk_probe.clone() {
            let page_count = self.run.workload.pages;
            let wait = spawn_blocking(move || disk_probe.wait_until_settled(page_count));
            let describe = || "waiting for the disk to settle".to_owned();
            self.progress.show_during(wait, describe).await??;
        }
        Ok(disk_probe)
    }

    /// Runs the phases and the faults. Also returns the largest fill offset.
    async fn offer_load(
        &self,
        start: Instant,
        disk_probe: Option<DiskProbe>,
    ) -> Result<(StageResults, u64)> {
        let workload = &self.run.workload;
        let duration = workload.get_duration();
        self.progress
            .print_line(format!("Running the workload for {:.0} s", duration.as_secs_f64()));
        let fault_durations = self.injector.schedule.iter().map(|fault| fault.duration);
        let longest_fault = fault_durations.max().unwrap_or_default();
        let end = start + duration;
        let phases = async {
            let step = async move |thread: &_| run_phases(thread, start, longest_fault).await;
            let threads = self.pool.run_step(step).await?;
            let saved = self
                .client
                .with_timeout(APPLY_TIMEOUT + longest_fault)
                .get_saved_position()
                .await?;
            let (archive, drain) =
                tokio::join!(self.time_archive(saved, end), self.time_drain(saved));
            Ok((threads, archive, drain))
        };
        let host = measure_host(self.allowed_cpus, disk_probe, start..end);
        let all = async {
            tokio::try_join!(
                phases,
                self.injector.run_schedule(start, end),
                async { host.await.name_operation("probe the machine") },
                async { Ok(hold_phase_leases(self.run, self.client, start).await) }
            )
        };
        let ((threads, archive, drain), faults, host, mut failures) =
            self.progress.show_during(all, || self.describe_load(start)).await?;
        let fill_offset = threads.iter().map(|(_, fill_offset)| *fill_offset).fold(0, u64::max);
        let statistics = threads.into_iter().map(|(statistics, _)| statistics);
        let load = statistics.fold(LoadStatistics::new(workload), LoadStatistics::merge);
        let drain = drain.unwrap_or_else(|error| {
            failures.push(error.to_string());
            None
        });
        Ok((StageResults { start, load, faults, failures, host, archive, drain }, fill_offset))
    }

    /// Measures how long after `end` the archive has the log up to `saved`.
    async fn time_archive(&self, saved: Position, end: Instant) -> Option<ArchiveReport> {
        let config = &self.run.config;
        if self.run.machine.index > 0 || config.archive.is_none() {
            return None;
        }
        let result =
            wait_until_archived(config, self.log_start, saved, end + ARCHIVE_TIMEOUT).await;
        Some(ArchiveReport {
            delay_seconds: result.as_ref().ok().map(|time| (*time - end).as_secs_f64()),
            error: result.err().map(|error| error.to_string()),
            ..ArchiveReport::default()
        })
    }

    /// With `--drain`, applies the log up to `saved` at full speed.
    async fn time_drain(&self, saved: Position) -> Result<Option<DrainReport>> {
        if self.run.machine.index > 0 || !self.options.drain {
            return Ok(None);
        }
        let count_images = || self.monitor.get_total(Counter::ImagesWritten) as u64;
        let (start, initial_count) = (Instant::now(), count_images());
        self.drain_backlog_during(self.wait_until_applied(saved)).await?;
        let seconds = start.elapsed().as_secs_f64();
        Ok(Some(DrainReport { seconds, images_written: count_images() - initial_count }))
    }

    fn describe_load(&self, start: Instant) -> String {
        let (workload, elapsed_time) = (&self.run.workload, start.elapsed());
        let phase_name = (0..workload.phases.len())
            .find(|index| elapsed_time < workload.get_phase_start(index + 1))
            .map_or("after the last phase", |index| &workload.phases[index].name);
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

    /// Reads blocks `0..block_count` from every copy, and a sample of them from the archive.
    async fn verify_pages(&self, block_count: u32, results: &mut StageResults) -> Result<()> {
        let client = &self.client.with_timeout(APPLY_TIMEOUT);
        let position = client.get_saved_position().await?;
        let verification = async {
            results.failures.extend(self.read_back(block_count, position).await?);
            if let Some(report @ ArchiveReport { error: None, .. }) = &mut results.archive {
                self.progress.print_line("Restoring a sample of pages from the archive");
                let directory = self.data_directory.unwrap_or(&self.options.output);
                match check_restored_sample(self.run, self.client, block_count, position, directory)
                    .await
                {
                    Ok(counts) => (report.restored_pages, report.wrong_pages) = counts,
                    Err(error) => report.error = Some(error.to_string()),
                }
            }
            Ok(())
        };
        if self.is_only_writer {
            return verification.await;
        }
        hold_lease_during(client, position, verification).await?
    }

    /// Describes each copy that could not be read, unless a fault destroyed it.
    async fn read_back(&self, block_count: u32, position: Position) -> Result<Vec<String>> {
        self.progress.print_line("Reading every page back from every copy");
        let step = self
            .pool
            .run_step(async move |thread| read_all_copies(thread, block_count, position).await);
        let describe = || {
            let total = u64::from(block_count) * u64::from(self.run.config.copies);
            let read_count = self.pool.get_total(|counters| &counters.answered_reads);
            format!("{read_count} of {} pages read", total / u64::from(self.run.machine.count))
        };
        let errors = self.progress.show_during(step, describe).await?;
        Ok(BTreeMap::from_iter(errors.into_iter().flatten())
            .into_iter()
            .filter(|(worker, _)| !self.injector.is_destroyed(NodeId::PageServer(worker.server)))
            .map(|(worker, error)| format!("the pages of {worker} could not be read back: {error}"))
            .collect())
    }
}
