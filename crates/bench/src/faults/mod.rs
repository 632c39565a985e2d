//! Injects the faults of a schedule, and times each recovery.

mod schedule;

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{fs, io};

use futures_util::future::{join_all, try_join_all};
use surgepage_client::Client;
use surgepage_config::ClusterConfig;
use surgepage_local_cluster::{LocalCluster, NodeId};
use surgepage_protocol::WorkerId;
use surgepage_protocol::control::log::GetShardMap;
use surgepage_protocol::control::node::{InjectFault, InjectedFault};
use surgepage_protocol::shard::ShardCopies;
use surgepage_transport::Endpoint;
use tokio::time::{sleep, sleep_until, timeout};

pub use schedule::Action;
use schedule::Selector;
pub(crate) use schedule::{Fault, load_schedule};

use crate::BenchError;
use crate::error::{IoContext, Result};
use crate::monitor::Monitor;
use crate::progress::Progress;
use crate::report::FaultReport;
use crate::temporary_cluster::remove_volatile_state;

const POLL_INTERVAL: Duration = Duration::from_millis(20);
const SHARD_MAP_POLL_INTERVAL: Duration = Duration::from_millis(250);

/// How long after the last phase a node may take to recover.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(120);

/// How long a fault waits for a leader, or for the reply to its injection.
const INJECTION_TIMEOUT: Duration = Duration::from_secs(30);

impl Selector {
    /// Returns every node that the selector can resolve to.
    fn list_candidates(&self, config: &ClusterConfig) -> Vec<NodeId> {
        let is_candidate = |node: &NodeId| match (self, *node) {
            (Self::PageServer(expected_id), NodeId::PageServer(id)) => id == *expected_id,
            (Self::LogReplica(expected_id), NodeId::LogReplica(id)) => id == *expected_id,
            (Self::Zone(zone), NodeId::PageServer(id)) => {
                let mut servers = config.page_servers.iter();
                servers.any(|server| server.id == id && server.zone.as_ref() == Some(zone))
            }
            (Self::LogFollower, NodeId::LogReplica(_)) => config.log_replicas.len() > 1,
            (Self::LogLeader, NodeId::LogReplica(_))
            | (Self::PageServers, NodeId::PageServer(_))
            | (Self::All, _) => true,
            _ => false,
        };
        config.list_nodes().map(|node| node.id).filter(is_candidate).collect()
    }
}

pub(crate) struct FaultInjector<'a> {
    pub schedule: &'a [Fault],
    /// Absent with `--cluster`, whose schedule has no fault that needs it.
    pub processes: Option<&'a Arc<LocalCluster>>,
    pub client: &'a Client,
    pub monitor: &'a Monitor,
    pub progress: &'a Progress,
    /// One entry for each node of each unfinished fault that stops a process. `destroy` never ends.
    pub stopped_nodes: RefCell<Vec<(NodeId, Action)>>,
    /// Keeps overlapping faults from changing one node's process or disk at the same time.
    pub node_locks: RefCell<BTreeMap<NodeId, Rc<tokio::sync::Mutex<()>>>>,
}

impl FaultInjector<'_> {
    /// Copies the disk of every node that a rollback may hit, while the node is paused.
    pub async fn save_disks_for_rollback(&self) -> Result<()> {
        let rollbacks = self.schedule.iter().filter(|fault| fault.action == Action::Rollback);
        let config = self.client.get_config();
        let nodes = rollbacks.flat_map(|fault| fault.target.selector.list_candidates(config));
        for node in BTreeSet::from_iter(nodes) {
            self.control_processes(&[node], |cluster, node| {
                let (directory, saved_directory) = get_directories(cluster, node);
                cluster.pause(node);
                // Writes that the kernel has accepted still complete.
                std::thread::sleep(Duration::from_millis(100));
                let result = copy_directory(directory, &saved_directory);
                cluster.resume(node);
                result.name_operation(format!("save the disk of {node}"))
            })
            .await?;
        }
        Ok(())
    }

    /// Runs every fault of a run whose phases last from `start` to `end`.
    pub async fn run_schedule(&self, start: Instant, end: Instant) -> Result<Vec<FaultReport>> {
        try_join_all(self.schedule.iter().map(|fault| self.run_fault(fault, start, end))).await
    }

    /// Waits for the shard moves that the faults have caused, and for a new copy of each shard that
    /// lost all of its own. After a timeout, the read-back reports what is missing.
    pub async fn wait_for_shard_moves(&self) {
        let is_stable = |copies: &ShardCopies| {
            let mut servers = copies.serving.iter().map(|worker| NodeId::PageServer(worker.server));
            copies.loading.is_empty()
                && copies.leaving.is_empty()
                && servers.any(|server| !self.is_destroyed(server))
        };
        let deadline =
            Instant::now() + self.client.get_config().rereplication_timeout + RECOVERY_TIMEOUT;
        while !self.schedule.is_empty() && Instant::now() < deadline {
            match self.client.call_leader(&GetShardMap {}).await {
                Ok(map) if map.shards.iter().all(is_stable) => return,
                _ => sleep(SHARD_MAP_POLL_INTERVAL).await,
            }
        }
    }

    pub fn is_destroyed(&self, node: NodeId) -> bool {
        self.stopped_nodes.borrow().contains(&(node, Action::Destroy))
    }

    async fn run_fault(&self, fault: &Fault, start: Instant, end: Instant) -> Result<FaultReport> {
        sleep_until((start + fault.at).into()).await;
        let nodes = self.resolve_target(&fault.target.selector).await?;
        let (start_seconds, names) =
            (start.elapsed().as_secs_f64(), nodes.iter().map(NodeId::to_string));
        let subject =
            if let [node] = nodes[..] { node.to_string() } else { fault.target.text.clone() };
        self.progress
            .print_line(format!("  fault at {start_seconds:.1} s: {} {subject}", fault.action));
        self.apply_fault(fault, &nodes).await?;

        let (ended_at, saved) = (Instant::now(), self.monitor.get_saved_position());
        let recovery = async {
            for node in &nodes {
                while !self.monitor.is_recovered(*node, ended_at, saved) {
                    if self.is_destroyed(*node) {
                        return None;
                    }
                    sleep(POLL_INTERVAL).await;
                }
            }
            Some(ended_at.elapsed().as_secs_f64())
        };
        Ok(FaultReport {
            action: fault.action,
            target: fault.target.text.clone(),
            nodes: names.collect(),
            start_seconds,
            end_seconds: (ended_at - start).as_secs_f64(),
            write_outage_seconds: 0.0,
            recovery_seconds: timeout(end - ended_at + RECOVERY_TIMEOUT, recovery)
                .await
                .ok()
                .flatten(),
        })
    }

    async fn resolve_target(&self, selector: &Selector) -> Result<Vec<NodeId>> {
        let mut nodes = selector.list_candidates(self.client.get_config());
        nodes.retain(|node| !self.is_destroyed(*node));
        if matches!(selector, Selector::LogLeader | Selector::LogFollower) {
            let deadline = Instant::now() + INJECTION_TIMEOUT;
            while self.monitor.find_leader().is_none() && Instant::now() < deadline {
                sleep(POLL_INTERVAL).await;
            }
            let leader = self.monitor.find_leader().ok_or_else(|| {
                BenchError::Cluster(format!("the log had no leader for {INJECTION_TIMEOUT:?}"))
            })?;
            nodes.retain(|node| (*node == leader) == (*selector == Selector::LogLeader));
            nodes.truncate(1);
        }
        Ok(nodes)
    }

    /// Starts `fault`, and returns when it has ended.
    async fn apply_fault(&self, fault: &Fault, nodes: &[NodeId]) -> Result<()> {
        let Fault { action, reboot, duration, .. } = *fault;
        let fault_end = sleep(duration);
        match fault.get_injected_fault() {
            Some(injected_fault) => self.inject(nodes, injected_fault, duration).await?,
            None => {
                self.stopped_nodes.borrow_mut().extend(nodes.iter().map(|node| (*node, action)));
                self.control_processes(nodes, move |cluster, node| {
                    stop_node(cluster, node, action, reboot)
                })
                .await?;
            }
        }
        fault_end.await;
        match action {
            Action::Partition | Action::SlowDisk | Action::SlowNetwork | Action::Destroy => Ok(()),
            Action::Pause | Action::Kill | Action::Wipe | Action::Rollback => {
                let mut nodes = nodes.to_vec();
                nodes.retain(|node| self.release_node(*node, action));
                self.control_processes(&nodes, move |cluster, node| {
                    continue_node(cluster, node, action)
                })
                .await
            }
        }
    }

    /// Ends one `action` on `node`. Returns false if another fault keeps the node in the same state.
    fn release_node(&self, node: NodeId, action: Action) -> bool {
        let mut stopped_nodes = self.stopped_nodes.borrow_mut();
        let index = stopped_nodes.iter().position(|entry| *entry == (node, action));
        stopped_nodes.swap_remove(index.expect("the fault has added its entry"));
        let is_pause = action == Action::Pause;
        !stopped_nodes.iter().any(|&(other_node, other_action)| {
            other_node == node && (other_action == Action::Pause) == is_pause
        })
    }

    async fn inject(
        &self,
        nodes: &[NodeId],
        fault: InjectedFault,
        duration: Duration,
    ) -> Result<()> {
        // A partition also holds back the reply.
        let client = self.client.with_timeout(duration + INJECTION_TIMEOUT);
        let request = InjectFault { fault, duration };
        let calls = nodes.iter().map(|node| {
            let endpoint = match *node {
                NodeId::LogReplica(id) => Endpoint::LogReplica(id),
                NodeId::PageServer(server) => Endpoint::Worker(WorkerId { server, index: 0 }),
            };
            client.call_endpoint(endpoint, &request)
        });
        // The partition itself, or an overlapping fault, can break the connection.
        let mut errors = join_all(calls).await.into_iter().filter_map(Result::err);
        errors.find(|error| !error.is_retryable()).map_or(Ok(()), |error| Err(error.into()))
    }

    /// Runs the blocking `operation` on all `nodes` at once.
    async fn control_processes(
        &self,
        nodes: &[NodeId],
        operation: impl Fn(&LocalCluster, NodeId) -> Result<()> + Copy + Send + 'static,
    ) -> Result<()> {
        let operations = nodes.iter().map(async |&node| {
            let node_lock = self.node_locks.borrow_mut().entry(node).or_default().clone();
            let _guard = node_lock.lock().await;
            let cluster = self.processes.expect("the schedule was validated").clone();
            let task = tokio::task::spawn_blocking(move || operation(&cluster, node));
            task.await.expect("process control does not panic")
        });
        try_join_all(operations).await.map(drop)
    }
}

fn stop_node(cluster: &LocalCluster, node: NodeId, action: Action, reboot: bool) -> Result<()> {
    match action {
        Action::Pause => cluster.pause(node),
        // Nothing reads a destroyed node's files again. Deleting them would load the disk of the
        // other nodes, which the loss of a machine does not.
        Action::Kill | Action::Destroy => cluster.kill(node),
        _ => cluster.wipe(node)?,
    }
    if reboot || action == Action::Destroy {
        remove_volatile_state(cluster.get_config(), node);
    }
    if action == Action::Rollback {
        let (directory, saved_directory) = get_directories(cluster, node);
        copy_directory(&saved_directory, directory).name_operation(format!("roll back {node}"))?;
    }
    Ok(())
}

fn continue_node(cluster: &LocalCluster, node: NodeId, action: Action) -> Result<()> {
    match action {
        Action::Pause => cluster.resume(node),
        _ => cluster.start(node)?,
    }
    Ok(())
}

/// Returns the data directory of `node`, and where its older copy is kept.
fn get_directories(cluster: &LocalCluster, node: NodeId) -> (&Path, PathBuf) {
    let node = cluster.get_config().find_node(node).expect("targets come from the configuration");
    (node.data_directory, node.data_directory.with_extension("saved"))
}

fn copy_directory(source: &Path, destination: &Path) -> io::Result<()> {
    fs::create_dir_all(destination)?;
    for entry in fs::read_dir(source)? {
        let entry = entry?;
        let path = destination.join(entry.file_name());
        if entry.file_type()?.is_dir() {
            copy_directory(&entry.path(), &path)?;
        } else {
            fs::copy(entry.path(), &path)?;
            // Otherwise the kernel would write the copy back during the measurement.
            fs::File::open(path)?.sync_data()?;
        }
    }
    Ok(())
}
