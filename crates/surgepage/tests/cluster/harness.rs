//! Temporary clusters, and runs of the binary.

use std::ops::{Deref, DerefMut};
use std::path::Path;
use std::process::Command;
use std::time::{Duration, Instant};

use surgepage_client::native::{Operation, encode_record};
use surgepage_client::{Client, ClusterConfig, ClusterStatus, PageId};
use surgepage_local_cluster::{ClusterLayout, LimitedResource, LocalCluster, NodeId};
use surgepage_protocol::control::log::ReplicaStatus;
use surgepage_protocol::control::progress::Resource;
use tempfile::TempDir;

pub const BINARY: &str = env!("CARGO_BIN_EXE_surgepage");

/// The limit on any step, long enough for a busy machine with two cores.
pub const TIMEOUT: Duration = Duration::from_secs(60);

/// What a page server may use beyond `memory_limit`. The program of a test build is larger than the
/// limit assumes, and on a busy machine a worker measures its process late.
const MEMORY_TOLERANCE_BYTES: u64 = 16 << 20;

/// What a replica's files other than its log may take beyond `max_log_size`.
const DISK_TOLERANCE_BYTES: u64 = 1 << 20;

/// A running cluster in a temporary directory. If its test fails, it prints the nodes' logs.
/// Otherwise it checks at its end that each process has kept its `memory_limit` or `max_log_size`.
pub struct TestCluster {
    cluster: LocalCluster,
    pub directory: TempDir,
}

impl TestCluster {
    /// Starts three log replicas and two page servers, and waits until they are ready.
    pub async fn start() -> Self {
        Self::start_with(ClusterLayout::default(), |_| {}).await
    }

    pub async fn start_with(
        layout: ClusterLayout,
        edit_config: impl FnOnce(&mut ClusterConfig),
    ) -> Self {
        let cluster = Self::create(layout, edit_config);
        cluster.start_and_wait().await;
        cluster
    }

    /// Like [`Self::start_with`], but a slow start cannot use up a short `rereplication_timeout`.
    pub async fn start_page_servers_first(
        layout: ClusterLayout,
        edit_config: impl FnOnce(&mut ClusterConfig),
    ) -> Self {
        let cluster = Self::create(layout, edit_config);
        cluster
            .list_nodes()
            .into_iter()
            .rev()
            .for_each(|node| cluster.cluster.start(node).unwrap());
        cluster.start_and_wait().await;
        cluster
    }

    /// Writes the configuration, with test features enabled, and starts nothing.
    pub fn create(layout: ClusterLayout, edit_config: impl FnOnce(&mut ClusterConfig)) -> Self {
        let directory = create_directory();
        let cluster =
            LocalCluster::create(Path::new(BINARY), directory.path(), &layout, |config| {
                config.enable_test_features = true;
                edit_config(config);
            });
        Self { cluster: cluster.unwrap(), directory }
    }

    /// Starts every node that is not running, and waits until all are ready.
    pub async fn start_and_wait(&self) {
        self.start_all().unwrap();
        self.wait_until_ready(TIMEOUT).await.unwrap_or_else(|error| panic!("{error}"));
    }

    /// Creates a client whose calls may take [`TIMEOUT`].
    pub fn connect(&self) -> Client {
        self.create_client().unwrap().with_timeout(TIMEOUT)
    }

    pub async fn find_leader(&self) -> NodeId {
        let client = self.connect();
        wait_until("the log has a leader", async || {
            client
                .get_cluster_status()
                .await
                .find_leader()
                .map(|leader| NodeId::LogReplica(leader.id))
        })
        .await
    }

    /// Runs the binary with `arguments` and this cluster's `--cluster` option.
    pub fn run_command(&self, arguments: &[&str]) -> CommandOutput {
        run_command(&[arguments, &["--cluster", self.get_config_path().to_str().unwrap()]].concat())
    }
}

impl Deref for TestCluster {
    type Target = LocalCluster;

    fn deref(&self) -> &LocalCluster {
        &self.cluster
    }
}

impl DerefMut for TestCluster {
    fn deref_mut(&mut self) -> &mut LocalCluster {
        &mut self.cluster
    }
}

impl Drop for TestCluster {
    fn drop(&mut self) {
        if std::thread::panicking() {
            for node in self.list_nodes() {
                eprintln!("--- {node}\n{}", self.read_log_tail(node));
            }
            return;
        }
        for usage in self.kill_and_list_usages() {
            let tolerance_bytes = match usage.resource {
                LimitedResource::Memory => MEMORY_TOLERANCE_BYTES,
                LimitedResource::Disk => DISK_TOLERANCE_BYTES,
            };
            assert!(
                usage.used_bytes <= usage.limit_bytes.saturating_add(tolerance_bytes),
                "a process has exceeded its limit: {usage:?}"
            );
        }
    }
}

pub fn create_directory() -> TempDir {
    tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap()
}

/// The metrics ports that `init` writes are fixed, so they may be in use on this machine.
pub fn remove_metrics_addresses(cluster: &mut LocalCluster) {
    let edit_config = |config: &mut ClusterConfig| {
        config.log_replicas.iter_mut().for_each(|replica| replica.metrics_address = None);
        config.page_servers.iter_mut().for_each(|server| server.metrics_address = None);
    };
    cluster.update_config(edit_config).unwrap();
}

/// Polls until `poll` returns a value. It panics with `condition` after [`TIMEOUT`].
pub async fn wait_until<T>(condition: &str, mut poll: impl AsyncFnMut() -> Option<T>) -> T {
    let start_time = Instant::now();
    loop {
        if let Some(value) = poll().await {
            return value;
        }
        assert!(start_time.elapsed() < TIMEOUT, "timed out waiting until {condition}");
        tokio::time::sleep(Duration::from_millis(25)).await;
    }
}

/// Like [`wait_until`], for a condition that a finite load causes. [`TIMEOUT`] applies to each
/// 4 MiB of saved log, so a slow machine passes, and a writer that is almost stopped does not.
pub async fn wait_during_appends<T>(
    client: &Client,
    condition: &str,
    check: impl Fn(&ClusterStatus) -> Option<T>,
) -> T {
    let mut previous_step = None;
    loop {
        let value = wait_until(condition, async || {
            let status = client.get_cluster_status().await;
            let step = status.find_leader().map(|leader| leader.saved.0 >> 22).max(previous_step);
            let has_advanced = std::mem::replace(&mut previous_step, step) < step;
            Some(check(&status)).filter(|value| has_advanced || value.is_some())
        });
        if let Some(value) = value.await {
            return value;
        }
    }
}

/// Waits until the leader pushes writers back for lack of log space, and returns its status.
pub async fn wait_for_log_space_pushback(client: &Client) -> ReplicaStatus {
    wait_during_appends(client, "the log's disk limits writers", |status| {
        let leader = status.find_leader()?;
        (leader.pushback.as_ref()?.resource == Resource::LogSpace).then(|| leader.clone())
    })
    .await
}

/// Encodes a batch of one byte-range write.
pub fn encode_write(page_id: PageId, offset: u16, data: &[u8]) -> Vec<u8> {
    let mut batch = Vec::new();
    encode_record(&mut batch, page_id, Operation::Write { offset, data }).unwrap();
    batch
}

#[derive(Debug)]
pub struct CommandOutput {
    pub exit_code: Option<i32>,
    pub stdout: String,
    pub stderr: String,
}

pub fn run_command(arguments: &[&str]) -> CommandOutput {
    let output = Command::new(BINARY).args(arguments).output().unwrap();
    CommandOutput {
        exit_code: output.status.code(),
        stdout: String::from_utf8_lossy(&output.stdout).into_owned(),
        stderr: String::from_utf8_lossy(&output.stderr).into_owned(),
    }
}

impl CommandOutput {
    /// Asserts exit status 0 and returns the standard output.
    #[track_caller]
    pub fn expect_success(self) -> String {
        assert_eq!(self.exit_code, Some(0), "{}{}", self.stdout, self.stderr);
        self.stdout
    }

    #[track_caller]
    pub fn expect_json(self) -> serde_json::Value {
        serde_json::from_str(&self.expect_success()).unwrap()
    }

    #[track_caller]
    pub fn expect_error(self, exit_code: i32, expected_text: &str) {
        assert!(
            self.exit_code == Some(exit_code) && self.stderr.contains(expected_text),
            "expected exit status {exit_code} and {expected_text:?}, but got {self:?}"
        );
    }
}
