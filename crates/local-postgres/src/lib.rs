//! Compute nodes as child processes on a local cluster, for the demo, tests and benchmarks.

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::time::Duration;

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use surgepage_local_cluster::{LocalCluster, spawn_process};
use surgepage_postgres_compute::{Backup, ComputeError};
use surgepage_postgres_process::{BIN_DIRECTORY_VARIABLE, Endpoint, Installation, TemporaryServer};
use tempfile::TempDir;

type Result<T> = std::result::Result<T, ComputeError>;

const PAGE_CACHE_SIZE_VARIABLE: &str = "SURGEPAGE_PAGE_CACHE_SIZE";
const READY_TIMEOUT: Duration = Duration::from_secs(300);

/// A running local cluster that holds a PostgreSQL database.
pub struct LocalDatabase {
    /// The log replicas and page servers.
    pub cluster: LocalCluster,
    /// The PostgreSQL that compute nodes run.
    pub installation: Installation,
    /// The default of `--page-cache-size`, unless the environment has one.
    pub page_cache_size: Option<&'static str>,
    binary: PathBuf,
}

impl LocalDatabase {
    /// Imports the stopped `server` into the new `cluster`, and starts that with `binary`.
    pub async fn import(
        binary: &Path,
        mut cluster: LocalCluster,
        server: &TemporaryServer,
    ) -> Result<Self> {
        let backup = Backup::open(&server.data_directory)?;
        cluster
            .update_config(|config| backup.configure_cluster(config))
            .map_err(io::Error::other)?;
        backup.upload(cluster.get_config()).await?;
        Self::start(binary, cluster, server.endpoint.installation.clone()).await
    }

    /// Starts `cluster`, which holds an imported database, with `binary`.
    pub async fn start(
        binary: &Path,
        cluster: LocalCluster,
        installation: Installation,
    ) -> Result<Self> {
        cluster.start_all().map_err(io::Error::other)?;
        cluster.wait_until_ready(READY_TIMEOUT).await.map_err(io::Error::other)?;
        Ok(Self { cluster, installation, page_cache_size: None, binary: binary.to_owned() })
    }

    /// Creates the command `surgepage postgres ACTION` for this cluster.
    pub fn create_command(&self, action: &str) -> Command {
        let mut command = Command::new(&self.binary);
        command.args(["postgres", action, "--cluster"]).arg(self.cluster.get_config_path());
        command.env(BIN_DIRECTORY_VARIABLE, &self.installation.bin_directory);
        if std::env::var_os(PAGE_CACHE_SIZE_VARIABLE).is_none() {
            command.envs(self.page_cache_size.map(|size| (PAGE_CACHE_SIZE_VARIABLE, size)));
        }
        command
    }

    /// Runs `surgepage postgres start` with `arguments` in a new directory.
    pub fn start_node(&self, arguments: &[&str]) -> Result<NodeProcess> {
        let mut command = self.create_command("start");
        command.args(arguments);
        NodeProcess::start(command, &self.installation)
    }
}

/// A compute node that listens only in its private directory. Dropping it kills the node and
/// deletes the directory.
pub struct NodeProcess {
    /// Where clients connect. Its socket directory is the node's directory.
    pub endpoint: Endpoint,
    agent: Child,
    directory: TempDir,
}

impl NodeProcess {
    /// Runs a `surgepage postgres start` command, and waits until the node accepts connections.
    pub fn start(command: Command, installation: &Installation) -> Result<Self> {
        let directory = TempDir::with_prefix("surgepage-node-")?;
        let socket_directory = directory.path().join("node");
        installation.account.take_ownership(directory.path())?;
        let agent = spawn_agent(command, directory.path())?;
        let endpoint =
            Endpoint { installation: installation.clone(), socket_directory, port: 5432 };
        let mut node = Self { endpoint, agent, directory };
        node.wait_until_ready().map(|()| node)
    }

    /// Waits until the node has ended, and then runs `command` in the same directory.
    pub fn restart(&mut self, command: Command) -> Result<()> {
        self.agent.wait()?;
        self.wait_for_postmaster_exit();
        self.agent = spawn_agent(command, self.directory.path())?;
        self.wait_until_ready()
    }

    fn wait_until_ready(&mut self) -> Result<()> {
        let output = self.agent.stdout.as_mut().expect("standard output is piped");
        if BufReader::new(output).read_line(&mut String::new())? == 0 {
            let reason = format!("the compute node did not start:\n{}", self.read_log());
            return Err(ComputeError::Refused(reason));
        }
        Ok(())
    }

    fn wait_for_postmaster_exit(&self) {
        // Without its agent PostgreSQL exits as in a crash, and removes this file last.
        let pid_path = self.get_data_directory().join("postmaster.pid");
        for _ in (0..1000).take_while(|_| pid_path.exists()) {
            std::thread::sleep(Duration::from_millis(10));
        }
    }

    /// Returns PostgreSQL's data directory.
    pub fn get_data_directory(&self) -> PathBuf {
        self.endpoint.socket_directory.join("data")
    }

    /// Returns everything that the agent and PostgreSQL have logged.
    pub fn read_log(&self) -> String {
        String::from_utf8_lossy(&fs::read(self.directory.path().join("log")).unwrap_or_default())
            .into_owned()
    }

    /// Sends `signal` to the agent, unless that has ended.
    pub fn send_signal(&mut self, signal: Signal) {
        if let Ok(None) = self.agent.try_wait() {
            let _ = kill(Pid::from_raw(self.agent.id().cast_signed()), signal);
        }
    }

    /// Waits until the agent ends.
    pub fn wait_for_exit(&mut self) -> io::Result<ExitStatus> {
        self.agent.wait()
    }
}

fn spawn_agent(mut command: Command, directory: &Path) -> io::Result<Child> {
    command.args(["--listen", "", "--dir"]).arg(directory.join("node")).stdout(Stdio::piped());
    command.stderr(File::create(directory.join("log"))?);
    spawn_process(command, &directory.join("pid"), &[], false)
}

impl Drop for NodeProcess {
    fn drop(&mut self) {
        let _ = self.agent.kill().and_then(|()| self.agent.wait());
        self.wait_for_postmaster_exit();
        if std::thread::panicking() {
            let log = self.read_log();
            let tail = &log[log.floor_char_boundary(log.len().saturating_sub(4000))..];
            eprintln!("The log of the node in {} ends:\n{tail}", self.directory.path().display());
        }
    }
}
