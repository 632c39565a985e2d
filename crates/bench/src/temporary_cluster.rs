//! The local cluster of one run: its configuration, its processes and its cleanup.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use bytesize::ByteSize;
use surgepage_config::ClusterConfig;
use surgepage_controller::replay::parse_policy;
use surgepage_format::PAGE_SIZE;
use surgepage_local_cluster::{ClusterLayout, LocalCluster, LocalClusterError, NodeId};
use tempfile::TempDir;

use crate::capture::Capture;
use crate::error::{IoContext, Result};
use crate::load::READ_TIMEOUT;
use crate::workload::{Phase, scale_duration};
use crate::{BenchError, CpuLayout, Options, Workload};

const MEMORY_PER_CORE: ByteSize = ByteSize::mib(128);
const STORED_BYTES_PER_MEMORY_BYTE: u64 = 10;

/// How far `history` reaches beyond the largest read lag.
const HISTORY_MARGIN: Duration = Duration::from_secs(1);
const PROCESS_CHECK_INTERVAL: Duration = Duration::from_millis(250);

/// Sets the lag bound, the retention and the memory limits that follow from a scaled workload.
pub fn configure_cluster(
    config: &mut ClusterConfig,
    workload: &Workload,
    time_scale: f64,
    has_faults: bool,
) {
    config.max_apply_lag = workload.max_apply_lag;
    config.max_record_age = scale_duration(config.max_record_age, time_scale);
    // During a fault, a read keeps its position through its retries.
    config.history = workload.get_max_lag() + HISTORY_MARGIN + READ_TIMEOUT * u32::from(has_faults);
    config.enable_test_features = has_faults || workload.phases.iter().any(Phase::has_record_cost);
    let stored_bytes = get_stored_bytes(workload, config.copies) / config.page_servers.len() as u64;
    for server in &mut config.page_servers {
        server.memory_limit = compute_memory_limit(stored_bytes, server.worker_count.into());
    }
}

/// Returns the memory in which a page server must hold its load.
pub fn compute_memory_limit(stored_bytes: u64, worker_count: u32) -> ByteSize {
    MEMORY_PER_CORE * worker_count + stored_bytes / STORED_BYTES_PER_MEMORY_BYTE
}

/// Returns the size of all copies of the preloaded pages.
fn get_stored_bytes(workload: &Workload, copies: u32) -> u64 {
    (workload.pages * PAGE_SIZE as u64).saturating_mul(copies.into())
}

/// Dropping it ends the nodes, saves their logs and deletes their data.
pub(crate) struct TemporaryCluster {
    pub processes: Arc<LocalCluster>,
    pub directory: TempDir,
    log_directory: PathBuf,
}

impl TemporaryCluster {
    /// Writes the cluster's configuration, without starting a node.
    pub fn create(
        binary: &Path,
        workload: &Workload,
        options: &Options,
        cpus: &CpuLayout,
        capture: Option<&Capture>,
    ) -> Result<Self> {
        parse_policy(&options.policy).map_err(|error| BenchError::Usage(error.to_string()))?;
        let parent = options.data_dir.as_ref().unwrap_or(&options.output);
        let mut builder = tempfile::Builder::new();
        builder.prefix("cluster-").disable_cleanup(options.keep_data);
        let directory = std::fs::create_dir_all(parent).and_then(|()| builder.tempdir_in(parent));
        let directory = directory.map_err(|error| BenchError::invalid_file(parent, error))?;
        check_free_space(parent, get_stored_bytes(workload, options.get_copies()))?;

        let layout = ClusterLayout {
            log_replica_count: options.log_replicas,
            page_server_count: options.page_servers,
            workers_per_server: options.cores_per_server,
            ..ClusterLayout::default()
        };
        let edit_config = |config: &mut ClusterConfig| {
            if options.tls {
                config.tls.get_or_insert_default();
            }
            config.copies = options.get_copies();
            config.policy = options.policy.clone();
            config.compress_images = options.compress_images;
            config.no_archive = options.no_archive;
            configure_cluster(
                config,
                workload,
                options.scales.time_scale,
                options.faults.is_some(),
            );
            for server in &mut config.page_servers {
                server.zone =
                    options.zones.map(|zone_count| (server.id.0 % zone_count).to_string());
            }
            if let Some(capture) = capture {
                capture.configure_cluster(config);
            }
            let server_cpus = cpus.page_servers.chunks(options.cores_per_server.into());
            config
                .page_servers
                .iter_mut()
                .zip(server_cpus)
                .for_each(|(server, cpus)| server.cpus = cpus.to_vec());
        };
        let mut processes =
            match LocalCluster::create(binary, directory.path(), &layout, edit_config) {
                Err(LocalClusterError::Config(error)) => {
                    return Err(BenchError::Usage(error.reason));
                }
                result => result?,
            };
        let config = processes.get_config().clone();
        for server in config.page_servers {
            processes.set_cpus(NodeId::PageServer(server.id), server.cpus);
        }
        for replica in config.log_replicas {
            processes.set_cpus(NodeId::LogReplica(replica.id), cpus.log_replicas.clone());
        }
        Ok(Self {
            processes: processes.into(),
            directory,
            log_directory: options.output.join("logs"),
        })
    }

    /// Returns once a node has ended by itself.
    pub async fn wait_for_crash(&self) -> BenchError {
        loop {
            tokio::time::sleep(PROCESS_CHECK_INTERVAL).await;
            if let Err(error) = self.processes.check_processes() {
                return error.into();
            }
        }
    }
}

impl Drop for TemporaryCluster {
    fn drop(&mut self) {
        self.processes.kill_all();
        for node in self.processes.list_nodes() {
            remove_volatile_state(self.processes.get_config(), node);
            let name = Path::new(&node.to_label()).with_extension("log");
            // A node that never started has no log.
            if let Ok(log) = std::fs::read(self.directory.path().join(&name)) {
                let _ = std::fs::create_dir_all(&self.log_directory)
                    .and_then(|()| std::fs::write(self.log_directory.join(name), log));
            }
        }
    }
}

/// Removes what a reboot of the stopped `node`'s machine would: the high-water mark.
pub(crate) fn remove_volatile_state(config: &ClusterConfig, node: NodeId) {
    if let NodeId::LogReplica(id) = node {
        // A replica that never started has no mark.
        let _ = std::fs::remove_file(surgepage_log_server::get_mark_path(config, id));
    }
}

pub(crate) fn get_free_bytes(directory: &Path) -> std::io::Result<u64> {
    let usage = rustix::fs::statvfs(directory)?;
    Ok(usage.f_bavail.saturating_mul(usage.f_frsize))
}

fn check_free_space(directory: &Path, required_bytes: u64) -> Result<()> {
    let free_bytes = get_free_bytes(directory).name_operation("measure the free disk space")?;
    if free_bytes >= required_bytes {
        return Ok(());
    }
    Err(BenchError::Usage(format!(
        "the preloaded pages need {}, but {} has {} free; lower --scale, --time-scale or \
         --data-scale, or choose another --data-dir",
        ByteSize(required_bytes).display().si(),
        directory.display(),
        ByteSize(free_bytes).display().si()
    )))
}
