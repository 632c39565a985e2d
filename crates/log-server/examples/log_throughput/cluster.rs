//! Three replica processes, on other cores than the load.

use std::time::Duration;

use anyhow::Context;
use rustix::process::{Resource, Rlimit};
use surgepage_disk::pin_thread;
use surgepage_local_cluster::{ClusterLayout, LocalCluster, NodeId};
use surgepage_protocol::ReplicaId;
use tempfile::TempDir;

use crate::Options;
use crate::runtimes::list_allowed_cpus;

/// The time for the first election, and for every replica to get its proof.
const STARTUP_DELAY: Duration = Duration::from_secs(1);

pub struct Cluster {
    pub processes: LocalCluster,
    _directory: TempDir,
}

impl Cluster {
    /// Starts the replicas, and moves this thread and its future threads to the remaining cores.
    pub fn start(options: &Options) -> anyhow::Result<Self> {
        let Rlimit { maximum, .. } = rustix::process::getrlimit(Resource::Nofile);
        rustix::process::setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?;
        let directory = tempfile::tempdir_in(&options.data_directory)?;
        let workers_per_server = options.get_workers_per_server()?;
        let page_server_count = options.subscribers / u32::from(workers_per_server);
        let layout = ClusterLayout { page_server_count, workers_per_server, ..Default::default() };
        let program = options.program.clone().map_or_else(std::env::current_exe, Ok)?;
        let mut processes = LocalCluster::create(&program, directory.path(), &layout, |config| {
            (config.no_archive, config.tls) = (true, options.tls.then(Default::default));
        })?;
        let cpus = list_allowed_cpus()?;
        let own_core_count = layout.log_replica_count as usize * options.cores_per_replica;
        let (replica_cpus, load_cpus) = cpus
            .split_at_checked(options.shared_cores.unwrap_or(own_core_count))
            .filter(|(_, load_cpus)| !load_cpus.is_empty())
            .context("no CPU is left for the load")?;
        let cpu_sets =
            replica_cpus.chunks(options.shared_cores.unwrap_or(options.cores_per_replica));
        for (id, cpus) in (0..layout.log_replica_count).zip(cpu_sets.cycle()) {
            let node = NodeId::LogReplica(ReplicaId(id));
            processes.set_cpus(node, cpus.to_vec());
            processes.start(node)?;
        }
        pin_thread(load_cpus)?;
        std::thread::sleep(STARTUP_DELAY);
        Ok(Self { processes, _directory: directory })
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        let config = self.processes.get_config();
        for replica in &config.log_replicas {
            let _ = std::fs::remove_file(surgepage_log_server::get_mark_path(config, replica.id));
        }
    }
}
