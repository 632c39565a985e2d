//! Upgrades of a cluster that holds a PostgreSQL database.

use std::path::Path;
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::thread::JoinHandle;

use bytes::BytesMut;
use nix::sys::signal::Signal;
use surgepage_local_postgres::NodeProcess;
use surgepage_postgres_process::{
    BIN_DIRECTORY_VARIABLE, Endpoint, Installation, TemporaryServer, run_command,
};
use surgepage_protocol::ServiceError;
use surgepage_protocol::control::holders::ListLeases;
use surgepage_protocol::frame::{Frame, FrameKind};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use super::{PREVIOUS_RELEASE, UpgradedCluster};
use crate::archive::wait_until_archived;
use crate::harness::{BINARY, wait_until};
use crate::invalid_input::build_frame;

const ARCHIVE_REFUSAL: &str = "identity is unreadable: its format version is 3";

/// Shrinks the ledger of pgbench to the accounts of [`TRANSFER_SCRIPT`].
const LEDGER_SCRIPT: &str = "delete from pgbench_accounts where aid > 5000; vacuum full";

const TRANSFER_SCRIPT: &str = "
\\set aid random(1, 5000)
\\set delta random(-5000, 5000)
begin;
update pgbench_accounts set abalance = abalance + :delta where aid = :aid;
update pgbench_tellers set tbalance = tbalance + :delta where tid = 1;
update pgbench_branches set bbalance = bbalance + :delta where bid = 1;
insert into pgbench_history (tid, bid, aid, delta) values (1, 1, :aid, :delta);
end;";

pub(super) struct UpgradedDatabase {
    pub(super) cluster: UpgradedCluster,
    pub(super) installation: Installation,
    /// The directory of `transfer.sql`, which the server's account can read.
    source: TemporaryServer,
}

impl UpgradedDatabase {
    /// Imports a ledger with the binary of `release`, and starts that release's nodes.
    pub(super) fn create(release: &str) -> Option<Self> {
        let installation = Installation::find_for_test()?;
        let mut source = TemporaryServer::start_new(&installation, &[]).unwrap();
        source.endpoint.run_program("pgbench", &["--initialize"]).unwrap();
        source.endpoint.run_sql(LEDGER_SCRIPT).unwrap();
        source.stop().unwrap();
        std::fs::write(source.directory.path().join("transfer.sql"), TRANSFER_SCRIPT).unwrap();
        let cluster = UpgradedCluster::create(release, |binary, config_path| {
            let mut command = Command::new(binary);
            command.args(["postgres", "import"]).arg(&source.data_directory);
            run_command(command.arg("--cluster").arg(config_path)).unwrap();
        });
        cluster.old.start_all().unwrap();
        Some(Self { cluster, installation, source })
    }

    /// Creates a `postgres start` command. Its small caches leave most reads to the page servers.
    pub(super) fn create_start_command(
        &self,
        binary: impl AsRef<Path>,
        arguments: &[&str],
    ) -> Command {
        let mut command = self.cluster.create_command(binary, &["postgres", "start"]);
        command.args(arguments).arg("--set=shared_buffers=1MB");
        command.env(BIN_DIRECTORY_VARIABLE, &self.installation.bin_directory);
        command.env("SURGEPAGE_PAGE_CACHE_SIZE", "0");
        command
    }

    pub(super) fn start_node(&self, binary: impl AsRef<Path>, arguments: &[&str]) -> NodeProcess {
        let command = self.create_start_command(binary, arguments);
        NodeProcess::start(command, &self.installation).unwrap_or_else(|error| panic!("{error}"))
    }

    /// Returns a function that commits transfers on `primary`, and returns their count.
    pub(super) fn prepare_transfers(&self, primary: &NodeProcess) -> impl Fn() -> u64 + use<> {
        let endpoint = primary.endpoint.clone();
        let file = format!("--file={}/transfer.sql", self.source.directory.path().display());
        move || {
            let arguments = ["--no-vacuum", "--client=2", "--transactions=10", &file];
            endpoint.run_pgbench(&arguments).unwrap().transaction_count
        }
    }
}

pub(super) fn stop_node(node: &mut NodeProcess) {
    node.send_signal(Signal::SIGTERM);
    assert!(node.wait_for_exit().unwrap().success(), "{}", node.read_log());
}

/// Checks the ledger, the indexes and the `work_mem` that `ALTER SYSTEM` has set, on a primary.
fn check_database(primary: &Endpoint, expected_count: u64, expected_work_mem: &str) {
    assert_eq!(primary.verify_pgbench_balances().unwrap(), expected_count);
    assert_eq!(primary.run_sql("show work_mem").unwrap(), expected_work_mem);
    let arguments = ["--install-missing", "--heapallindexed", "--parent-check"];
    primary.run_program("pg_amcheck", &arguments).unwrap();
}

async fn check_stored_database(release: &str) {
    let Some(database) = UpgradedDatabase::create(release) else { return };
    let (cluster, old_binary) = (&database.cluster, &database.cluster.old_binary);
    let mut primary = database.start_node(old_binary, &[]);
    let commit_transfers = database.prepare_transfers(&primary);
    let mut transfer_count = commit_transfers();
    primary.endpoint.run_sql("alter system set work_mem = '7MB'").unwrap();
    stop_node(&mut primary);
    // The last transfers are only in the WAL after the newest metadata snapshot.
    primary.restart(database.create_start_command(old_binary, &[])).unwrap();
    transfer_count += commit_transfers();
    drop(primary);
    cluster.old.kill_all();

    cluster.start_current_nodes().await;
    cluster.wait_for_current_version().await;
    let primary = database.start_node(BINARY, &[]);
    transfer_count += database.prepare_transfers(&primary)();
    check_database(&primary.endpoint, transfer_count, "7MB");
    drop(primary);

    let client = cluster.connect();
    wait_until_archived(&client, client.get_saved_position().await.unwrap()).await;
    cluster.rebuild_page_servers().await;
    check_database(&database.start_node(BINARY, &[]).endpoint, transfer_count, "7MB");
}

#[tokio::test]
async fn stored_database_of_0_1_0_opens() {
    check_stored_database("0.1.0").await
}

#[tokio::test]
async fn stored_database_of_0_1_1_opens() {
    check_stored_database("0.1.1").await
}

#[tokio::test]
async fn stored_database_of_0_2_0_opens() {
    check_stored_database("0.2.0").await
}

#[tokio::test]
async fn stored_database_of_0_3_0_opens() {
    check_stored_database("0.3.0").await
}

/// Commits transfers on a primary, and requires each of them on a read node.
struct LedgerLoad {
    transfer_count: Arc<AtomicU64>,
    is_stopped: Arc<AtomicBool>,
    thread: JoinHandle<()>,
}

impl LedgerLoad {
    fn start(database: &UpgradedDatabase, primary: &NodeProcess, read_node: &NodeProcess) -> Self {
        let initial_count = primary.endpoint.verify_pgbench_balances().unwrap();
        let (transfer_count, is_stopped) = (Arc::new(initial_count.into()), Arc::default());
        let shared: (Arc<AtomicU64>, Arc<AtomicBool>) =
            (Arc::clone(&transfer_count), Arc::clone(&is_stopped));
        let commit_transfers = database.prepare_transfers(primary);
        let [primary, read_node] = [primary, read_node].map(|node| node.endpoint.clone());
        let thread = std::thread::spawn(move || {
            let (transfer_count, is_stopped) = shared;
            while !is_stopped.load(SeqCst) {
                let expected_count = transfer_count.load(SeqCst) + commit_transfers();
                read_node.wait_for_replay(&primary).unwrap();
                for endpoint in [&primary, &read_node] {
                    assert_eq!(endpoint.verify_pgbench_balances().unwrap(), expected_count);
                }
                transfer_count.store(expected_count, SeqCst);
            }
        });
        Self { transfer_count, is_stopped, thread }
    }

    /// Waits for a whole round of transfers and checks that began after the call.
    async fn wait_for_progress(&self) {
        for _ in 0..2 {
            let previous_count = self.transfer_count.load(SeqCst);
            wait_until("the load makes progress", async || {
                assert!(!self.thread.is_finished(), "the load has failed");
                (self.transfer_count.load(SeqCst) > previous_count).then_some(())
            })
            .await;
        }
    }

    /// Returns the number of transfers in the ledger.
    async fn finish(self) -> u64 {
        self.wait_for_progress().await;
        self.is_stopped.store(true, SeqCst);
        self.thread.join().unwrap();
        self.transfer_count.load(SeqCst)
    }
}

#[tokio::test]
async fn primary_and_read_node_stay_online_during_an_upgrade() {
    let Some(database) = UpgradedDatabase::create(PREVIOUS_RELEASE) else { return };
    let (cluster, old_binary) = (&database.cluster, &database.cluster.old_binary);
    let mut primary = database.start_node(old_binary, &[]);
    let mut read_node = database.start_node(old_binary, &["--read-node"]);
    let load = LedgerLoad::start(&database, &primary, &read_node);
    for node in cluster.current.list_nodes() {
        load.wait_for_progress().await;
        cluster.upgrade_node(node).await;
        primary.endpoint.run_sql("checkpoint").unwrap();
    }
    cluster.wait_for_current_version().await;
    load.finish().await;

    stop_node(&mut read_node);
    read_node.restart(database.create_start_command(BINARY, &["--read-node"])).unwrap();
    let load = LedgerLoad::start(&database, &primary, &read_node);
    // The old primary stores this metadata after the raise of `cluster_version`.
    primary.endpoint.run_sql("alter system set work_mem = '7MB'; checkpoint").unwrap();
    let mut transfer_count = load.finish().await;

    stop_node(&mut primary);
    let mut promote_command = Command::new(BINARY);
    promote_command.args(["postgres", "promote", "--dir"]);
    run_command(promote_command.arg(&read_node.endpoint.socket_directory)).unwrap();
    transfer_count += database.prepare_transfers(&read_node)();
    check_database(&read_node.endpoint, transfer_count, "7MB");

    stop_node(&mut read_node);
    primary.restart(database.create_start_command(BINARY, &[])).unwrap();
    check_database(&primary.endpoint, transfer_count, "7MB");
}

/// Returns the first log replica's refusal.
async fn request_exclusive_session_at_version_1(cluster: &UpgradedCluster) -> ServiceError {
    let config = cluster.current.get_config();
    let mut socket = TcpStream::connect(&config.log_replicas[0].address).await.unwrap();
    let preamble = [&b"SURGEPAG\x01\0\x01\0\x01\0\0\0\0\0\0\0"[..], config.cluster_id.as_bytes()];
    let call = br#"{"method": "open_writer", "params": {"is_exclusive": true}}"#;
    let request = [preamble.concat(), build_frame(FrameKind::Control, call)].concat();
    socket.write_all(&request).await.unwrap();
    let (mut input, mut frames) = (BytesMut::new(), Vec::new());
    // The first frame is the handshake's reply.
    while frames.len() < 2 {
        match Frame::decode(&mut input, 1 << 20).unwrap() {
            Some(frame) => frames.push(frame),
            None => assert_ne!(socket.read_buf(&mut input).await.unwrap(), 0),
        }
    }
    frames[1].parse_json().unwrap()
}

#[tokio::test]
async fn primary_of_0_2_0_cannot_replace_an_upgraded_one() {
    let Some(database) = UpgradedDatabase::create("0.2.0") else { return };
    let cluster = &database.cluster;
    stop_node(&mut database.start_node(&cluster.old_binary, &[]));
    cluster.old.stop_all().await.unwrap();
    cluster.start_current_nodes().await;
    cluster.wait_for_current_version().await;
    let mut primary = database.start_node(BINARY, &[]);
    let script = "alter system set work_mem = '7MB'; create unlogged table t as select 1";
    primary.endpoint.run_sql(script).unwrap();
    stop_node(&mut primary);

    // The old binary cannot read that shutdown's metadata, and would empty the table.
    let query = "select count(*), current_setting('work_mem') from t";
    let command = database.create_start_command(&cluster.old_binary, &[]);
    match NodeProcess::start(command, &database.installation) {
        Ok(node) => panic!("it started with {:?}", node.endpoint.run_sql(query)),
        Err(error) => assert!(error.to_string().contains(ARCHIVE_REFUSAL), "{error}"),
    }
    // A node that has already opened the archive is refused by the log, as this writer is.
    let error = request_exclusive_session_at_version_1(cluster).await.to_string();
    assert!(error.contains("the log's metadata needs version 3"), "{error}");
    assert_eq!(database.start_node(BINARY, &[]).endpoint.run_sql(query).unwrap(), "1|7MB");
}

/// Lets `primary` remove its WAL, and returns whether its next checkpoint has full-page images.
fn has_images_after_wal_removal(primary: &Endpoint) -> bool {
    let script = "insert into pgbench_history default values; select pg_switch_wal(); checkpoint;
                  select pg_sleep(0.3); checkpoint";
    primary.run_sql(script).unwrap();
    primary.run_sql("select full_page_writes from pg_control_checkpoint()").unwrap() == "t"
}

/// Such a node would pass that WAL on to a stock standby.
#[tokio::test]
async fn read_node_of_0_2_0_gets_no_wal_without_images() {
    const REFUSAL: &str = "can lack full-page images; upgrade it";
    let Some(database) = UpgradedDatabase::create("0.2.0") else { return };
    let (cluster, old_binary) = (&database.cluster, &database.cluster.old_binary);
    stop_node(&mut database.start_node(old_binary, &[]));
    let mut read_node = database.start_node(old_binary, &["--read-node"]);
    // The node misses the upgrade and loses its lease, as in a long pause.
    read_node.send_signal(Signal::SIGSTOP);
    cluster.old.stop_all().await.unwrap();
    cluster.start_current_nodes().await;
    cluster.wait_for_current_version().await;
    let primary = database.start_node(BINARY, &[]);
    let client = cluster.connect();
    wait_until("images are off", async || {
        for lease in client.call_leader(&ListLeases {}).await.unwrap() {
            client.release_lease(lease.id).await.unwrap();
        }
        (!has_images_after_wal_removal(&primary.endpoint)).then_some(())
    })
    .await;
    let lsn = primary.endpoint.run_sql("select checkpoint_lsn from pg_control_checkpoint()");
    let query = format!("select pg_last_wal_receive_lsn() > '{}'", lsn.unwrap());
    read_node.send_signal(Signal::SIGCONT);
    wait_until("the log refuses the read node", async || {
        let has_wal = read_node.endpoint.run_sql(&query).is_ok_and(|row| row == "t");
        assert!(!has_wal, "the read node has WAL without images");
        read_node.read_log().contains(REFUSAL).then_some(())
    })
    .await;
    assert!(!read_node.wait_for_exit().unwrap().success());

    let result = read_node.restart(database.create_start_command(old_binary, &["--read-node"]));
    assert!(result.is_err_and(|error| error.to_string().contains(ARCHIVE_REFUSAL)));
    read_node.restart(database.create_start_command(BINARY, &["--read-node"])).unwrap();
    read_node.endpoint.wait_for_replay(&primary.endpoint).unwrap();
}
