//! A cluster's directory and the life cycle of its processes.

use std::collections::BTreeMap;
use std::fs::File;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};
use std::{fs, io};

use rustix::process::{Signal, kill_process};
use surgepage_certificates::{CertificateAuthority, DEFAULT_VALIDITY};
use surgepage_client::Client;
use surgepage_config::ClusterConfig;
use surgepage_log_server::{get_mark_path, get_witness_path};
use surgepage_protocol::control::Role;
use surgepage_protocol::control::page_server::WorkerStatus;
use surgepage_protocol::{NodeId, ServerId};

use crate::limits::{ProcessLimit, ResourceUsage, UsageRecorder};
use crate::process::{find_process, has_stopped_thread, spawn_process};
use crate::readiness::check_readiness;
use crate::{ClusterLayout, LocalClusterError, PortReservation, describe_io_error};

type Result<T = ()> = std::result::Result<T, LocalClusterError>;

const CONFIG_FILE_NAME: &str = "cluster.toml";
const POLL_INTERVAL: Duration = Duration::from_millis(25);
const STOP_TIMEOUT: Duration = Duration::from_secs(30);
const LOG_TAIL_LINES: usize = 20;

/// The processes of one cluster on this machine. Dropping it kills those that are not detached.
pub struct LocalCluster {
    binary: PathBuf,
    directory: PathBuf,
    config: ClusterConfig,
    port_reservations: Vec<PortReservation>,
    cpus: BTreeMap<NodeId, Vec<usize>>,
    is_detached: bool,
    children: Mutex<BTreeMap<NodeId, Child>>,
    usage_recorder: Mutex<UsageRecorder>,
}

impl LocalCluster {
    /// Writes the configuration of a new cluster into `directory`, after `edit_config` has changed
    /// it. Setting `no_archive` there removes the default archive, and setting `tls` creates the
    /// certificates. No node is started.
    pub fn create(
        binary: &Path,
        directory: &Path,
        layout: &ClusterLayout,
        edit_config: impl FnOnce(&mut ClusterConfig),
    ) -> Result<Self> {
        let canonical_directory = fs::create_dir_all(directory)
            .and_then(|()| directory.canonicalize())
            .map_err(describe_io_error("create", directory))?;
        let config_path = directory.join(CONFIG_FILE_NAME);
        if Self::exists(directory) {
            return Err(describe_io_error("create", &config_path)(
                io::ErrorKind::AlreadyExists.into(),
            ));
        }
        let mut reservations = Vec::new();
        let mut config = layout.build_config(&canonical_directory, || {
            Ok(reservations.push_mut(PortReservation::acquire()?).get_address())
        })?;
        edit_config(&mut config);
        config.archive.take_if(|_| config.no_archive);
        config.save(&config_path)?;
        let mut cluster = Self::open(binary, directory)?;
        cluster.port_reservations = reservations;
        cluster.create_certificates()?;
        Ok(cluster)
    }

    /// Returns whether `directory` holds a cluster.
    pub fn exists(directory: &Path) -> bool {
        directory.join(CONFIG_FILE_NAME).exists()
    }

    /// Opens the cluster in `directory`, whose detached nodes may be running.
    pub fn open(binary: &Path, directory: &Path) -> Result<Self> {
        let directory =
            std::path::absolute(directory).map_err(describe_io_error("open", directory))?;
        Ok(Self {
            binary: binary.to_owned(),
            config: ClusterConfig::load(&directory.join(CONFIG_FILE_NAME))?,
            directory,
            port_reservations: Vec::new(),
            cpus: BTreeMap::new(),
            is_detached: false,
            children: Mutex::default(),
            usage_recorder: Mutex::default(),
        })
    }

    /// Keeps other local clusters from picking the ports of an opened cluster while its nodes are
    /// stopped. It skips ports that are already reserved.
    pub fn reserve_ports(&mut self) {
        let ClusterConfig { log_replicas, page_servers, .. } = &self.config;
        let addresses = (self.config.list_nodes().map(|node| node.address))
            .chain(log_replicas.iter().filter_map(|replica| replica.metrics_address.as_deref()))
            .chain(page_servers.iter().filter_map(|server| server.metrics_address.as_deref()));
        self.port_reservations.extend(addresses.filter_map(|address| {
            PortReservation::lock_port(address.parse::<SocketAddr>().ok()?.port()).ok()
        }));
    }

    /// Gives the nodes of an opened cluster that has never started new, reserved ports. Another
    /// local cluster can have picked the configured ones, which nothing has reserved meanwhile.
    pub fn replace_ports(&mut self) -> Result {
        let mut config = self.config.clone();
        let replicas = (config.log_replicas.iter_mut())
            .map(|replica| (&mut replica.address, &mut replica.metrics_address));
        let servers = (config.page_servers.iter_mut())
            .map(|server| (&mut server.address, &mut server.metrics_address));
        for (address, metrics_address) in replicas.chain(servers) {
            for address in metrics_address.iter_mut().chain([address]) {
                *address =
                    self.port_reservations.push_mut(PortReservation::acquire()?).get_address();
            }
        }
        self.update_config(|saved_config| *saved_config = config)
    }

    /// Returns the configuration, with absolute paths.
    pub fn get_config(&self) -> &ClusterConfig {
        &self.config
    }

    /// Returns the path of `cluster.toml`.
    pub fn get_config_path(&self) -> PathBuf {
        self.directory.join(CONFIG_FILE_NAME)
    }

    /// Rewrites `cluster.toml`. Nodes read it when they start.
    pub fn update_config(&mut self, edit_config: impl FnOnce(&mut ClusterConfig)) -> Result {
        let mut config = self.config.clone();
        edit_config(&mut config);
        config.save(&self.get_config_path())?;
        self.config = ClusterConfig::load(&self.get_config_path())?;
        self.create_certificates()
    }

    fn create_certificates(&self) -> Result {
        if self.config.tls.is_some() {
            CertificateAuthority::initialize(&self.config)?;
        }
        Ok(())
    }

    /// Writes the certificates that an interrupted [`Self::create`] has not written.
    pub fn complete_certificates(&self) -> Result {
        let Some(tls) = &self.config.tls else { return Ok(()) };
        let authority = CertificateAuthority::initialize(&self.config)?;
        for role in [Role::Reader, Role::Writer, Role::Admin] {
            if !tls.get_credential_path(&role.to_string()).exists() {
                authority.issue_credential(&role.to_string(), role, DEFAULT_VALIDITY)?;
            }
        }
        Ok(())
    }

    /// Adds a page server of `layout`'s size to `cluster.toml`, but not to the shard map.
    pub fn add_page_server(&mut self, layout: &ClusterLayout) -> Result<ServerId> {
        let ids = self.config.page_servers.iter().map(|server| server.id.0 + 1);
        let id = ServerId(ids.max().unwrap_or(0));
        let server = layout.build_page_server(id, || {
            Ok(self.port_reservations.push_mut(PortReservation::acquire()?).get_address())
        })?;
        self.update_config(|config| config.page_servers.push(server))?;
        Ok(id)
    }

    /// Lists the log replicas and then the page servers.
    pub fn list_nodes(&self) -> Vec<NodeId> {
        self.config.list_nodes().map(|node| node.id).collect()
    }

    /// Restricts `node` to `cpus` from its next start.
    pub fn set_cpus(&mut self, node: NodeId, cpus: Vec<usize>) {
        self.cpus.insert(node, cpus);
    }

    /// Lets the nodes that start from now on outlive this value and this process.
    pub fn detach(&mut self) {
        self.is_detached = true;
    }

    /// Returns the process id of `node`, if it is running.
    pub fn get_pid(&self, node: NodeId) -> Option<u32> {
        find_process(&self.get_node_file(node, "pid")).map(|pid| pid.as_raw_pid() as u32)
    }

    /// Returns everything that `node` has logged.
    pub fn read_log(&self, node: NodeId) -> String {
        fs::read_to_string(self.get_node_file(node, "log")).unwrap_or_default()
    }

    /// Returns the last lines that `node` has logged.
    pub fn read_log_tail(&self, node: NodeId) -> String {
        let log = self.read_log(node);
        let lines: Vec<&str> = log.lines().collect();
        lines[lines.len().saturating_sub(LOG_TAIL_LINES)..].join("\n")
    }

    /// Starts `node`, unless it is running.
    pub fn start(&self, node: NodeId) -> Result {
        let mut children = self.lock_children();
        if self.get_pid(node).is_some() {
            return Ok(());
        }
        let (subcommand, id) = match node {
            NodeId::LogReplica(id) => ("log-server", id.0),
            NodeId::PageServer(id) => ("page-server", id.0),
        };
        let log_path = self.get_node_file(node, "log");
        let open_log = || {
            let log = File::options().create(true).append(true).open(&log_path);
            log.map_err(describe_io_error("open", &log_path))
        };
        let mut command = Command::new(&self.binary);
        command
            .args([subcommand, "--id", &id.to_string(), "--cluster"])
            .arg(self.get_config_path());
        command.stdout(open_log()?).stderr(open_log()?);
        let cpus = self.cpus.get(&node).map_or(&[][..], Vec::as_slice);
        match ProcessLimit::find(&self.config, node) {
            Some(limit) => self.lock_usage_recorder().limits.insert(node, limit),
            None => self.lock_usage_recorder().limits.remove(&node),
        };
        let child =
            spawn_process(command, &self.get_node_file(node, "pid"), cpus, self.is_detached)
                .map_err(describe_io_error("run", &self.binary))?;
        if let Some(mut exited_child) = children.insert(node, child) {
            let _ = exited_child.wait();
        }
        Ok(())
    }

    /// Starts every node that is not running.
    pub fn start_all(&self) -> Result {
        self.list_nodes().into_iter().try_for_each(|node| self.start(node))
    }

    /// Ends `node` with SIGKILL, if it is running, and blocks until it is gone.
    pub fn kill(&self, node: NodeId) {
        let child = self.lock_children().remove(&node);
        self.send_signal(node, Signal::KILL);
        if let Some(mut child) = child {
            let _ = child.kill().and_then(|()| child.wait());
        }
        while self.get_pid(node).is_some() {
            std::thread::sleep(POLL_INTERVAL);
        }
        let recorder = &mut *self.lock_usage_recorder();
        recorder
            .usages
            .extend(recorder.limits.remove(&node).and_then(|limit| limit.measure_disk(node)));
    }

    /// Ends every node with SIGKILL at the same moment, and blocks until all are gone.
    pub fn kill_all(&self) {
        let mut nodes = self.list_nodes();
        nodes.extend(self.lock_children().keys());
        nodes.iter().for_each(|node| self.send_signal(*node, Signal::KILL));
        nodes.iter().for_each(|node| self.kill(*node));
    }

    /// Kills the processes with a limit that this value has started. Returns their usage, and that
    /// of the earlier ones that it has killed or stopped.
    pub fn kill_and_list_usages(&self) -> Vec<ResourceUsage> {
        let nodes = Vec::from_iter(self.lock_usage_recorder().limits.keys().copied());
        nodes.into_iter().for_each(|node| self.kill(node));
        self.lock_usage_recorder().usages.clone()
    }

    /// Freezes `node` with SIGSTOP, and blocks until the signal has taken effect.
    pub fn pause(&self, node: NodeId) {
        while self.get_pid(node).is_some_and(|pid| !has_stopped_thread(pid)) {
            self.send_signal(node, Signal::STOP);
            std::thread::sleep(Duration::from_millis(1));
        }
    }

    /// Continues `node` with SIGCONT.
    pub fn resume(&self, node: NodeId) {
        self.send_signal(node, Signal::CONT);
    }

    /// Ends `node` with SIGTERM, if it is running. It is an error if the node then fails, or has to
    /// be killed after 30 s.
    pub async fn stop(&self, node: NodeId) -> Result {
        let child = self.lock_children().remove(&node);
        self.send_signal(node, Signal::TERM);
        self.resume(node);
        let deadline = Instant::now() + STOP_TIMEOUT;
        while self.get_pid(node).is_some() && Instant::now() < deadline {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        self.kill(node);
        match child.and_then(|mut child| child.wait().ok()) {
            _ if Instant::now() >= deadline => Err(LocalClusterError::Timeout {
                timeout: STOP_TIMEOUT,
                reason: format!("{node} had not ended on SIGTERM and was killed"),
            }),
            Some(status) if !status.success() => Err(LocalClusterError::NodeExited {
                node,
                status,
                log_tail: self.read_log_tail(node),
            }),
            _ => Ok(()),
        }
    }

    /// Stops the page servers and then the log replicas, and returns the first error.
    pub async fn stop_all(&self) -> Result {
        let mut result = Ok(());
        for node in self.list_nodes().into_iter().rev() {
            result = result.and(self.stop(node).await);
        }
        result
    }

    /// Kills `node` and deletes its data directory and its witness, as if its machine were new.
    pub fn wipe(&self, node: NodeId) -> Result {
        self.kill(node);
        if let NodeId::LogReplica(id) = node
            && let Some(path) = get_witness_path(&self.config, id).filter(|path| path.exists())
        {
            fs::remove_file(&path).map_err(describe_io_error("delete", &path))?;
        }
        match self.config.find_node(node).map(|node| node.data_directory) {
            Ok(directory) if directory.exists() => {
                fs::remove_dir_all(directory).map_err(describe_io_error("delete", directory))
            }
            _ => Ok(()),
        }
    }

    /// Fails if a node that this value started has ended by itself.
    pub fn check_processes(&self) -> Result {
        for (&node, child) in self.lock_children().iter_mut() {
            if let Ok(Some(status)) = child.try_wait() {
                return Err(LocalClusterError::NodeExited {
                    node,
                    status,
                    log_tail: self.read_log_tail(node),
                });
            }
        }
        Ok(())
    }

    /// Waits until every running log replica follows a leader, and every running page server is in
    /// sync and serving. It fails at once if a node ends by itself.
    pub async fn wait_until_ready(&self, timeout: Duration) -> Result {
        let mut nodes = self.list_nodes();
        nodes.retain(|node| self.get_pid(*node).is_some());
        self.wait_for_nodes(&nodes, timeout).await
    }

    /// Like [`Self::wait_until_ready`], for `nodes` only.
    pub async fn wait_for_nodes(&self, nodes: &[NodeId], timeout: Duration) -> Result {
        self.wait_for_workers(nodes, timeout, WorkerStatus::is_healthy).await
    }

    /// Like [`Self::wait_until_ready`], but the page servers of a restore may still answer from the
    /// archive.
    pub async fn wait_until_usable(&self, timeout: Duration) -> Result {
        let is_ready: fn(&WorkerStatus) -> bool = match self.get_config().is_imported {
            Some(true) => |worker| worker.is_healthy() || worker.defers_to_archive,
            _ => WorkerStatus::is_healthy,
        };
        self.wait_for_workers(&self.list_nodes(), timeout, is_ready).await
    }

    async fn wait_for_workers(
        &self,
        nodes: &[NodeId],
        timeout: Duration,
        is_ready: fn(&WorkerStatus) -> bool,
    ) -> Result {
        let start_time = Instant::now();
        let client = self.create_client()?;
        loop {
            let status = client.get_cluster_status().await;
            self.check_processes()?;
            let Some(reason) = nodes.iter().find_map(|&node| {
                check_readiness(&status, node, is_ready)
                    .err()
                    .map(|reason| format!("{node} is not ready: {reason}"))
            }) else {
                return Ok(());
            };
            if start_time.elapsed() >= timeout {
                return Err(LocalClusterError::Timeout { timeout, reason });
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    /// Creates a client of the cluster that follows its epochs, since nodes may be wiped.
    pub fn create_client(&self) -> Result<Client> {
        let client = Client::new(&self.config).inspect(Client::follow_epochs);
        client.map_err(describe_io_error("create a client of", &self.directory))
    }

    fn get_node_file(&self, node: NodeId, extension: &str) -> PathBuf {
        self.directory.join(node.to_label()).with_extension(extension)
    }

    fn send_signal(&self, node: NodeId, signal: Signal) {
        if let Some(pid) = find_process(&self.get_node_file(node, "pid")) {
            if [Signal::KILL, Signal::TERM].contains(&signal) {
                let UsageRecorder { limits, usages } = &mut *self.lock_usage_recorder();
                let pid = pid.as_raw_pid() as u32;
                usages.extend(limits.get(&node).and_then(|limit| limit.measure_memory(node, pid)));
            }
            // The process may have just ended.
            let _ = kill_process(pid, signal);
        }
    }

    fn lock_usage_recorder(&self) -> MutexGuard<'_, UsageRecorder> {
        self.usage_recorder.lock().unwrap_or_else(|poisoned| poisoned.into_inner())
    }

    fn lock_children(&self) -> MutexGuard<'_, BTreeMap<NodeId, Child>> {
        self.children.lock().unwrap_or_else(|poisoned| poisoned.into_inner())
    }
}

impl Drop for LocalCluster {
    fn drop(&mut self) {
        if !self.is_detached {
            let mut children = self.lock_children();
            children.values_mut().for_each(|child| drop(child.kill()));
            children.values_mut().for_each(|child| drop(child.wait()));
            // The marks of a stopped cluster would otherwise stay in memory until a reboot.
            if self.list_nodes().iter().all(|node| self.get_pid(*node).is_none()) {
                for replica in &self.config.log_replicas {
                    let _ = fs::remove_file(get_mark_path(&self.config, replica.id));
                }
            }
        }
    }
}
