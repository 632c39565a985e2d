//! Upgrades from the binaries of the releases, which `.ci/build-release` builds and caches.

mod branches;
mod lost_snapshots;
mod native;
mod postgres;
mod refusals;

use std::fmt::Write;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use surgepage_client::Client;
use surgepage_local_cluster::{LocalCluster, NodeId, PortReservation};
use surgepage_postgres_process::run_command;
use surgepage_protocol::ProtocolVersion;
use tempfile::TempDir;
use tokio::task::spawn_blocking;

use crate::harness::{BINARY, TIMEOUT, create_directory, wait_until};

/// The release from which a running cluster upgrades.
const PREVIOUS_RELEASE: &str = "0.3.0";

fn build_release(release: &str) -> PathBuf {
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/../../.ci/build-release");
    run_command(Command::new(script).arg(release)).unwrap().into()
}

/// One cluster directory, whose nodes run either a release's binary or the current one.
struct UpgradedCluster {
    old_binary: PathBuf,
    old: LocalCluster,
    current: LocalCluster,
    directory: TempDir,
    _ports: Vec<PortReservation>,
}

impl UpgradedCluster {
    /// Writes a configuration that every release reads, with three log replicas and two page
    /// servers. `initialize` gets the release's binary and that file before anything starts.
    fn create(release: &str, initialize: impl FnOnce(&Path, &Path)) -> Self {
        let (old_binary, directory) = (build_release(release), create_directory());
        let mut config_text = format!(
            "cluster_id = '{}'\nshard_count = 64\nhistory = '1h'\n[archive]\nurl = 'file://{}'\n\
             upload_interval = '100ms'\nmin_snapshot_distance = '1 MB'\n",
            uuid::Uuid::new_v4(),
            directory.path().join("archive").display()
        );
        let mut ports = Vec::new();
        let server_keys = "worker_count = 1\nmemory_limit = '512 MiB'\n";
        for (table, count, keys) in [("log_replica", 3, ""), ("page_server", 2, server_keys)] {
            for id in 0..count {
                let address = ports.push_mut(PortReservation::acquire().unwrap()).get_address();
                write!(
                    config_text,
                    "[[{table}]]\nid = {id}\naddress = '{address}'\n\
                     data_directory = '{table}_{id}'\n{keys}"
                )
                .unwrap();
            }
        }
        let config_path = directory.path().join("cluster.toml");
        fs::write(&config_path, config_text).unwrap();
        initialize(&old_binary, &config_path);
        let [old, current] = [&old_binary, Path::new(BINARY)]
            .map(|binary| LocalCluster::open(binary, directory.path()).unwrap());
        Self { old_binary, old, current, directory, _ports: ports }
    }

    fn connect(&self) -> Client {
        self.current.create_client().unwrap().with_timeout(TIMEOUT)
    }

    /// Creates a command of `binary` with `arguments` and this cluster's `--cluster` option.
    fn create_command(&self, binary: impl AsRef<Path>, arguments: &[&str]) -> Command {
        let mut command = Command::new(binary.as_ref());
        command.args(arguments).arg("--cluster").arg(self.current.get_config_path());
        command
    }

    /// Starts every node with the current binary, and waits until all are ready.
    async fn start_current_nodes(&self) {
        self.current.start_all().unwrap();
        self.wait_until_ready().await;
    }

    async fn wait_until_ready(&self) {
        self.current.wait_until_ready(TIMEOUT).await.unwrap_or_else(|error| panic!("{error}"));
        self.old.check_processes().unwrap();
    }

    /// Restarts `node` with the current binary, as docs/upgrading.md describes.
    async fn upgrade_node(&self, node: NodeId) {
        let arguments = ["ok-to-stop", "--wait", "60s", &node.to_string()];
        let mut command = self.create_command(BINARY, &arguments);
        spawn_blocking(move || run_command(&mut command)).await.unwrap().unwrap();
        self.old.stop(node).await.unwrap();
        self.current.start(node).unwrap();
        self.wait_until_ready().await;
    }

    /// Returns the leader's `cluster_version`.
    async fn get_cluster_version(&self) -> ProtocolVersion {
        let client = self.connect();
        // A restarted leader knows what is committed only after its first entry.
        client.get_saved_position().await.unwrap();
        wait_until("the log has a leader", async || {
            client.get_cluster_status().await.find_leader().map(|leader| leader.cluster_version)
        })
        .await
    }

    async fn wait_for_current_version(&self) {
        wait_until("the leader raises cluster_version", async || {
            (self.get_cluster_version().await == ProtocolVersion::CURRENT).then_some(())
        })
        .await
    }

    async fn wait_for_log_line(&self, node: NodeId, text: &str) {
        let condition = format!("{node} logs {text:?}");
        wait_until(&condition, async || self.current.read_log(node).contains(text).then_some(()))
            .await
    }

    fn list_page_servers(&self) -> Vec<NodeId> {
        let servers = self.current.get_config().page_servers.iter();
        servers.map(|server| NodeId::PageServer(server.id)).collect()
    }

    /// Replaces all page servers by empty ones, which must take every page from the archive.
    async fn rebuild_page_servers(&self) {
        self.list_page_servers().into_iter().for_each(|node| self.current.wipe(node).unwrap());
        self.start_current_nodes().await;
    }
}

impl Drop for UpgradedCluster {
    fn drop(&mut self) {
        if std::thread::panicking() {
            for node in self.current.list_nodes() {
                eprintln!("--- {node}\n{}", self.current.read_log_tail(node));
            }
        }
    }
}
