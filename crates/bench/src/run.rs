//! A whole run: its cluster, its history files, the check and the report.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{fs, io};

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use surgepage_checker::generator::{Generator, GeneratorConfig};
use surgepage_checker::history::{Header, History, Part, Read, Settings};
use surgepage_checker::{Verdict, check_history};
use surgepage_client::Client;
use surgepage_config::ClusterConfig;
use surgepage_disk::Engine;
use surgepage_disk::pin_thread;
use surgepage_format::native::{Operation, encode_record};
use surgepage_format::{PageId, Position};
use tokio::signal::unix::{SignalKind, signal};
use uuid::Uuid;

use crate::capture::Capture;
use crate::cpus::list_allowed_cpus;
use crate::error::{IoContext, Result};
use crate::faults::{Fault, FaultInjector, load_schedule};
use crate::load::{LoadPool, RunContext};
use crate::memory_files::prepare_memory_files;
use crate::monitor::{Monitor, Observations};
use crate::peers::Peers;
use crate::progress::Progress;
use crate::recorder::HistoryFile;
use crate::report::Measurements;
use crate::stages::{StageResults, Stages};
use crate::statistics::LoadStatistics;
use crate::temporary_cluster::TemporaryCluster;
use crate::workload::Phase;
use crate::{BenchError, CpuLayout, Options, Report, Workload};

const START_TIMEOUT: Duration = Duration::from_secs(120);

/// The file of every page in a cluster that the run starts itself.
const LOCAL_FILE: u128 = 1;

/// Scales and runs `workload`, checks it, and writes the results into the output directory.
///
/// `binary` is the `surgepage` program. On a machine other than machine 0, the report has no
/// figures from the nodes' status and is not written. SIGINT and SIGTERM end the run cleanly.
pub fn run_workload(binary: &Path, mut workload: Workload, options: &Options) -> Result<Report> {
    workload.seed = options.seed.unwrap_or(workload.seed);
    workload.max_apply_lag = options.max_apply_lag.unwrap_or(workload.max_apply_lag);
    let file_limit = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: file_limit.maximum, ..file_limit })
        .name_operation("raise the limit on open files")?;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
    let runtime = runtime.name_operation("create a runtime")?;
    let result = runtime.block_on(async {
        let mut interrupt = signal(SignalKind::interrupt()).name_operation("handle SIGINT")?;
        let mut terminate = signal(SignalKind::terminate()).name_operation("handle SIGTERM")?;
        let mut run = Run::prepare(binary, workload.scale(options.scales)?, options)?;
        let result = tokio::select! {
            result = run.execute() => result,
            _ = interrupt.recv() => Err(BenchError::Interrupted),
            _ = terminate.recv() => Err(BenchError::Interrupted),
        };
        run.drop_file().await;
        result
    });
    // An interrupted check is not awaited.
    runtime.shutdown_background();
    result
}

struct Run<'a> {
    options: &'a Options,
    workload: Workload,
    capture: Option<Arc<Capture>>,
    config: ClusterConfig,
    schedule: Vec<Fault>,
    allowed_cpus: Vec<usize>,
    cpus: CpuLayout,
    local_cluster: Option<TemporaryCluster>,
    /// The file that this machine has created in an existing cluster.
    created_file: Option<u128>,
    progress: Progress,
}

impl<'a> Run<'a> {
    /// Validates all input before anything starts.
    fn prepare(binary: &Path, mut workload: Workload, options: &'a Options) -> Result<Self> {
        let mut phases = workload.phases.iter();
        if options.capture.is_some() && phases.any(|phase| phase.read_after_write_fraction > 0.0) {
            let reason = "read_after_write_fraction needs generated records, not --capture";
            return Err(BenchError::Usage(reason.to_owned()));
        }
        let capture = options.capture.as_ref().map(|path| Capture::load(path, &mut workload));
        let capture = capture.transpose()?.map(Arc::new);
        let allowed_cpus = list_allowed_cpus().name_operation("read the CPU affinity mask")?;
        let cpus = CpuLayout::new(allowed_cpus.clone(), options, &workload);
        let (config, local_cluster) = match &options.cluster {
            Some(path) => (load_cluster_config(path, &workload)?, None),
            None => {
                let cluster = TemporaryCluster::create(
                    binary,
                    &workload,
                    options,
                    &cpus,
                    capture.as_deref(),
                )?;
                (cluster.processes.get_config().clone(), Some(cluster))
            }
        };
        let schedule = match &options.faults {
            Some(path) if options.get_machine().index == 0 => {
                load_schedule(path, options, &workload, &config)?
            }
            _ => Vec::new(),
        };
        prepare_output_directory(options)
            .map_err(|error| BenchError::invalid_file(&options.output, error))?;
        let progress = Progress::new();
        Ok(Self {
            options,
            workload,
            capture,
            config,
            schedule,
            allowed_cpus,
            cpus,
            local_cluster,
            created_file: None,
            progress,
        })
    }

    async fn execute(&mut self) -> Result<Report> {
        let (options, machine) = (self.options, self.options.get_machine());
        pin_thread(&self.cpus.list_monitor_cpus()).name_operation("set the CPU affinity mask")?;
        if let Some(TemporaryCluster { processes, directory, .. }) = &self.local_cluster {
            self.progress.print_line(format!(
                "Starting the cluster of {}",
                processes.get_config_path().display()
            ));
            processes.start_all()?;
            processes.wait_until_ready(START_TIMEOUT).await?;
            let is_in_memory = Engine::choose_for_directory(directory.path())
                .name_operation("identify the file system")?
                == Engine::Inline;
            if is_in_memory && self.capture.is_none() {
                self.progress.print_line("Writing through the files in memory");
                prepare_memory_files(processes, &self.workload, &self.allowed_cpus).await?;
                processes.wait_until_ready(START_TIMEOUT).await?;
            }
        }
        let mut peers =
            Peers::connect(machine, options.coordinator.as_deref(), self.config.cluster_id).await?;
        let client = Client::new(&self.config).name_operation("create a client")?;
        let (header, log_start) = self.agree_on_header(&client, &mut peers).await?;
        let recording = self.record_history(&client, &header, log_start, &mut peers);
        let (results, cluster) = match &self.local_cluster {
            None => recording.await?,
            Some(cluster) => tokio::select! {
                result = recording => result?,
                error = cluster.wait_for_crash() => return Err(error),
            },
        };
        self.local_cluster = None;
        let verdict = self.check_history(&mut peers).await?;
        let StageResults { start, load, faults, failures, host, archive, drain } = results;
        let loads = peers.exchange_large(load).await?.into_iter();
        let load = loads.fold(LoadStatistics::new(&self.workload), LoadStatistics::merge);
        let mut node_failures = peers.exchange(failures).await?.concat();
        node_failures.sort();
        node_failures.dedup();
        let status_log = cluster.status_log.clone();
        let measurements =
            Measurements { start, load, cluster, faults, node_failures, host, archive, drain };
        let report = measurements.build_report(
            &self.workload,
            &self.config,
            options,
            self.cpus.clone(),
            verdict,
        );
        if machine.index == 0 {
            report.write_files(&options.output)?;
            fs::write(options.output.join("status.jsonl"), status_log)
                .name_operation("write status.jsonl")?;
        }
        Ok(report)
    }

    /// Returns the header of this machine's history files, and machine 0's log start.
    async fn agree_on_header(
        &mut self,
        client: &Client,
        peers: &mut Peers,
    ) -> Result<(Header, Position)> {
        let (workload, is_local) = (&self.workload, self.local_cluster.is_some());
        let log_start = client.with_timeout(START_TIMEOUT / 4).get_saved_position().await?.0;
        let file = if is_local { LOCAL_FILE } else { Uuid::new_v4().as_u128() };
        let proposals = peers.exchange((file, log_start, format!("{workload:?}"))).await?;
        let (file, log_start, ref workload_text) = proposals[0];
        if let Some(index) = proposals.iter().position(|(.., text)| text != workload_text) {
            return Err(BenchError::Usage(format!(
                "machines 0 and {index} have different scaled workloads"
            )));
        }
        self.created_file = (!is_local && self.options.get_machine().index == 0).then_some(file);
        let header = Header {
            generator: GeneratorConfig {
                seed: workload.seed,
                file,
                page_count: workload.pages as u32,
                writer_count: workload.get_writer_count(),
                phases: workload.phases.iter().map(Phase::get_record_mix).collect(),
            },
            settings: Settings {
                log_start: (is_local || self.options.only_writer).then_some(log_start),
                has_read_back: true,
                history_micros: Some(self.config.history.as_micros() as u64),
                position_wait_timeout_micros: Some(
                    self.config.position_wait_timeout.as_micros() as u64
                ),
            },
            read_back_part: self.options.get_machine(),
        };
        Ok((header, Position(log_start)))
    }

    fn get_history_path(&self, event_kind: &str, machine_index: u32) -> PathBuf {
        self.options.output.join(format!("{event_kind}-{machine_index}.history"))
    }

    async fn record_history(
        &self,
        client: &Client,
        header: &Header,
        log_start: Position,
        peers: &mut Peers,
    ) -> Result<(StageResults, Observations)> {
        let (machine, progress) = (self.options.get_machine(), &self.progress);
        let run = &Arc::new(RunContext {
            workload: self.workload.clone(),
            config: self.config.clone(),
            generator: Generator::new(header.generator.clone()).map_err(BenchError::Usage)?,
            capture: self.capture.clone(),
            machine,
            epoch: Instant::now(),
            lease_positions: self.workload.phases.iter().map(|_| u64::MAX.into()).collect(),
        });
        // Other machines get the appends without this machine's share of the read-back.
        let settings = Settings { has_read_back: false, ..header.settings };
        let appends_header = Header { settings, ..header.clone() };
        let appends =
            HistoryFile::create(&self.get_history_path("appends", machine.index), &appends_header)?;
        let reads = HistoryFile::create(&self.get_history_path("reads", machine.index), header)?;
        let pool = &LoadPool::start(run, &self.cpus.client_threads, &appends, &reads)?;
        let nodes = self.config.list_nodes().map(|node| node.id).filter(|_| machine.index == 0);
        let monitor = Monitor::new(client, nodes.collect());
        let injector = &FaultInjector {
            schedule: &self.schedule,
            processes: self.local_cluster.as_ref().map(|cluster| &cluster.processes),
            client,
            monitor: &monitor,
            progress,
            stopped_nodes: Default::default(),
            node_locks: Default::default(),
        };
        let is_only_writer = header.settings.log_start.is_some();
        let stages = Stages {
            run,
            client,
            pool,
            monitor: &monitor,
            injector,
            progress,
            is_only_writer,
            options: self.options,
            log_start,
            allowed_cpus: &self.allowed_cpus,
            data_directory: self.local_cluster.as_ref().map(|cluster| cluster.directory.path()),
        };
        let results = monitor.poll_during(stages.run_all(peers)).await?;
        appends.finish()?;
        reads.finish()?;
        Ok((results, monitor.into_observations()))
    }

    /// Checks this machine's part of the pages against every machine's appends and reads. Returns
    /// the verdict of all parts.
    async fn check_history(&self, peers: &mut Peers) -> Result<Verdict> {
        self.progress.print_line("Checking the history");
        let machine = self.options.get_machine();
        let own_index = machine.index;
        let own_appends = fs::read(self.get_history_path("appends", own_index));
        let own_appends = own_appends.name_operation("read the history")?;
        let mut paths = vec![self.get_history_path("reads", own_index)];
        for (index, appends) in (0..).zip(peers.exchange_large(own_appends).await?) {
            let path = paths.push_mut(self.get_history_path("appends", index));
            if index != own_index {
                fs::write(path, appends).name_operation("write another machine's history")?;
            }
        }
        let history_paths = paths.clone();
        let load = move || History::load(&history_paths).map_err(io::Error::other);
        let mut history = self.run_check_step(load).await?;
        let select_reads = |part: Part| {
            Vec::from_iter(history.reads.iter().filter(|read| part.contains_block(read.block)))
        };
        let other_reads: Vec<Vec<Read>> = peers.exchange_parts(select_reads).await?;
        history.reads.retain(|read| machine.contains_block(read.block));
        history.reads.extend(other_reads.into_iter().flatten());
        let capture = self.capture.clone();
        let check = move || {
            let Some(capture) = capture else { return Ok(check_history(history, machine)) };
            // These files do not hold the WAL, so `surgepage check` could not use them.
            paths.iter().try_for_each(fs::remove_file)?;
            capture.check_history(history).map_err(io::Error::other)
        };
        let verdicts = peers.exchange(self.run_check_step(check).await?).await?;
        Ok(verdicts.into_iter().fold(Verdict::default(), Verdict::merge))
    }

    /// Runs `step` on all allowed CPUs, and meanwhile shows its duration.
    async fn run_check_step<T: Send + 'static>(
        &self,
        step: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> Result<T> {
        let (cpus, start) = (self.allowed_cpus.clone(), Instant::now());
        let task = tokio::task::spawn_blocking(move || pin_thread(&cpus).and_then(|()| step()));
        let describe = || format!("{} s", start.elapsed().as_secs());
        let result = self.progress.show_during(task, describe).await;
        result.expect("the check does not panic").name_operation("check the history")
    }

    /// Removes the run's pages from an existing cluster.
    async fn drop_file(&self) {
        let Some(file) = self.created_file else { return };
        let append_truncation = async {
            let mut batch = Vec::new();
            encode_record(&mut batch, PageId::new(file, 0), Operation::Truncate)
                .expect("a truncation is valid");
            let writer =
                Client::new(&self.config).name_operation("create a client")?.open_writer().await?;
            writer.append(batch).await?;
            Result::<()>::Ok(writer.close().await?)
        };
        if !matches!(
            tokio::time::timeout(Client::DEFAULT_TIMEOUT, append_truncation).await,
            Ok(Ok(()))
        ) {
            self.progress.print_line(format!(
                "warning: file {file}, which holds the run's pages, was not dropped"
            ));
        }
    }
}

fn load_cluster_config(path: &Path, workload: &Workload) -> Result<ClusterConfig> {
    let config = ClusterConfig::load(path).map_err(|error| BenchError::Usage(error.to_string()))?;
    let reason = if config.record_format != "native" {
        "bench needs a cluster with record_format = \"native\""
    } else if workload.phases.iter().any(Phase::has_record_cost) && !config.enable_test_features {
        "the workload's record_cost needs enable_test_features = true"
    } else if workload.get_max_lag() >= config.history {
        "the cluster's history must be longer than the workload's largest read lag"
    } else {
        return Ok(config);
    };
    Err(BenchError::invalid_file(path, reason))
}

/// Creates the directory. An earlier report is removed, so that a failed run leaves none.
fn prepare_output_directory(options: &Options) -> io::Result<()> {
    fs::create_dir_all(&options.output)?;
    let reports = ["report.json", "report.html"].map(|name| options.output.join(name));
    reports.iter().filter(|path| path.exists()).try_for_each(fs::remove_file)
}
