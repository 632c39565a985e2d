//! Upgrades of a cluster with native records and an archive.

use std::fs;
use std::time::Duration;

use serde_json::Value;
use surgepage_client::{Position, Writer};
use surgepage_local_cluster::LocalCluster;
use surgepage_postgres_process::run_command;
use surgepage_protocol::ProtocolVersion;
use surgepage_protocol::control::holders::ListWriters;

use super::{PREVIOUS_RELEASE, UpgradedCluster, build_release};
use crate::archive::wait_until_archived;
use crate::harness::{BINARY, TIMEOUT, wait_until};
use crate::page_history::PageHistory;

const WORKLOAD: &str = r#"
seed = 1
clients = 4
pages = 500

[[phase]]
name = "load"
duration = "3s"
log_rate = "200kB/s"
read_rate = 200
read_after_write_fraction = 0.25
read_lag = [{ lag = "0s", weight = 0.7 }, { lag = "1s", weight = 0.3 }]
"#;

/// The pages that a test has written, and the positions at which it checks them.
struct WrittenPages {
    history: PageHistory,
    positions: Vec<Position>,
    batches: Vec<(Position, Vec<u8>)>,
}

impl WrittenPages {
    fn new() -> Self {
        Self { history: PageHistory::new(), positions: Vec::new(), batches: Vec::new() }
    }

    async fn append_batch(&mut self, byte_count: u64, append: impl AsyncFnOnce(&[u8]) -> Position) {
        let append_and_record = async |batch: Vec<u8>| {
            let end = append(&batch).await;
            self.batches.push((end, batch));
            end
        };
        self.history.append_batch(byte_count, append_and_record).await;
    }

    async fn append_with_writer(&mut self, writer: &Writer, byte_count: u64) {
        let append = async |batch: &[u8]| writer.append(batch.to_vec()).await.unwrap().end;
        self.append_batch(byte_count, append).await
    }

    async fn append_with_old_binary(&mut self, cluster: &UpgradedCluster, byte_count: u64) {
        let append = async |batch: &[u8]| {
            let path = cluster.directory.path().join("batch");
            fs::write(&path, batch).unwrap();
            let arguments =
                ["append", "--json", "--timeout=60s", "--batch", path.to_str().unwrap()];
            Position(run_old_command(cluster, &arguments)["end"].as_u64().unwrap())
        };
        self.append_batch(byte_count, append).await;
        self.positions.push(self.history.end);
    }
}

fn run_old_command(cluster: &UpgradedCluster, arguments: &[&str]) -> Value {
    let output = run_command(&mut cluster.create_command(&cluster.old_binary, arguments));
    serde_json::from_str(&output.unwrap()).unwrap()
}

/// Starts the old binary's nodes, and leaves snapshots and later log in their archive.
async fn start_old_cluster(release: &str) -> (UpgradedCluster, WrittenPages) {
    let (cluster, mut pages) = (UpgradedCluster::create(release, |_, _| {}), WrittenPages::new());
    cluster.old.start_all().unwrap();
    pages.append_with_old_binary(&cluster, 300_000).await;
    // A snapshot is due once the log is longer than the pages.
    pages.append_with_old_binary(&cluster, 17_000_000).await;
    for node in cluster.list_page_servers() {
        cluster.wait_for_log_line(node, "wrote a snapshot").await;
    }
    pages.append_with_old_binary(&cluster, 300_000).await;
    wait_until("the release has archived the log", async || {
        let range = run_old_command(&cluster, &["archive", "range", "--json"]);
        (range["newest"] == pages.history.end.0).then_some(())
    })
    .await;
    (cluster, pages)
}

/// Restores a new cluster at `position` with `options`, and checks its pages.
async fn check_restore(
    cluster: &UpgradedCluster,
    pages: &WrittenPages,
    position: Position,
    options: &[&str],
) {
    let directory =
        cluster.directory.path().join(format!("restored-{position}{}", options.concat()));
    let position_text = position.to_string();
    let arguments = [&["restore", "--position", &position_text], options].concat();
    run_command(cluster.create_command(BINARY, &arguments).arg("--dir").arg(&directory)).unwrap();
    let mut restored = LocalCluster::open(BINARY.as_ref(), &directory).unwrap();
    restored.replace_ports().unwrap();
    restored.start_all().unwrap();
    restored.wait_until_ready(TIMEOUT).await.unwrap();
    let client = restored.create_client().unwrap().with_timeout(TIMEOUT);
    pages.history.assert_pages_match(&client, position).await;
}

/// Checks the page servers, the log and the archive of an upgraded cluster, before and after
/// further appends.
async fn check_upgraded_cluster(cluster: &UpgradedCluster, mut pages: WrittenPages) {
    let client = cluster.connect();
    cluster.wait_for_current_version().await;
    pages.append_with_writer(&client.open_writer().await.unwrap(), 300_000).await;
    pages.positions.push(pages.history.end);
    for &position in &pages.positions {
        pages.history.assert_pages_match(&client, position).await;
    }

    let mut subscription = client.subscribe(Position(0));
    for (end, records) in &pages.batches {
        let mut batch = subscription.read_batch().await.unwrap();
        while batch.end < *end {
            batch = subscription.read_batch().await.unwrap();
        }
        assert!(batch.end == *end && batch.records == *records, "the batch at {end} differs");
    }

    wait_until_archived(&client, pages.history.end).await;
    for position in [pages.positions[0], pages.history.end] {
        check_restore(cluster, &pages, position, &[]).await;
    }
    cluster.current.kill_all();
    cluster.rebuild_page_servers().await;
    pages.history.assert_pages_match(&client, pages.history.end).await;
}

async fn check_stored_data(release: &str) {
    let (cluster, mut pages) = start_old_cluster(release).await;
    let archived = pages.history.end;
    // One page server stops cleanly and lacks the last batch, and every other node crashes.
    cluster.old.stop(cluster.list_page_servers()[0]).await.unwrap();
    pages.append_with_old_binary(&cluster, 100_000).await;
    cluster.old.kill_all();

    check_restore(&cluster, &pages, archived, &[]).await;
    check_restore(&cluster, &pages, archived, &["--no-wait"]).await;
    cluster.start_current_nodes().await;
    check_upgraded_cluster(&cluster, pages).await;

    // An earlier release would take the end of its own segments for the end of the archive.
    let result =
        run_command(&mut cluster.create_command(&cluster.old_binary, &["archive", "range"]));
    match result {
        Ok(_) => assert_eq!(release, PREVIOUS_RELEASE),
        Err(error) => assert!(error.to_string().contains("format version"), "{error}"),
    }
    run_command(
        &mut cluster.create_command(build_release(PREVIOUS_RELEASE), &["archive", "range"]),
    )
    .unwrap();
}

#[tokio::test]
async fn stored_data_of_0_1_0_opens() {
    check_stored_data("0.1.0").await
}

#[tokio::test]
async fn stored_data_of_0_1_1_opens() {
    check_stored_data("0.1.1").await
}

#[tokio::test]
async fn stored_data_of_0_2_0_opens() {
    check_stored_data("0.2.0").await
}

#[tokio::test]
async fn stored_data_of_0_3_0_opens() {
    check_stored_data("0.3.0").await
}

/// Runs the old binary's `bench`, which checks its own answers, and fails on any failed read.
async fn run_old_bench(cluster: &UpgradedCluster) {
    let [workload_path, output_directory] =
        ["workload.toml", "report"].map(|name| cluster.directory.path().join(name));
    fs::write(&workload_path, WORKLOAD).unwrap();
    let mut command = cluster.create_command(&cluster.old_binary, &["bench", "--json"]);
    command.arg(workload_path).arg("--output").arg(output_directory);
    let output = tokio::task::spawn_blocking(move || run_command(&mut command)).await.unwrap();
    let report: Value = serde_json::from_str(&output.unwrap()).unwrap();
    let phase = &report["phases"][0];
    assert!(phase["reads"].as_u64() > Some(0) && phase["saved_records"].as_u64() > Some(0));
    assert_eq!(phase["read_failures"], 0, "{}", report["read_errors"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn loaded_cluster_upgrades_one_node_at_a_time() {
    let (cluster, mut pages) = start_old_cluster(PREVIOUS_RELEASE).await;
    let client = cluster.connect();
    let writer = client.open_writer().await.unwrap();
    // Each kind of node runs in both releases at once, beside both releases of the other kind.
    let nodes = cluster.current.list_nodes();
    for node in [0, 3, 1, 2, 4].map(|index| nodes[index]) {
        assert_eq!(cluster.get_cluster_version().await, ProtocolVersion::PREVIOUS);
        let is_upgraded = std::cell::Cell::new(false);
        let upgrade_node = async {
            wait_until("bench has opened its writers", async || {
                let writers = client.call_leader(&ListWriters {}).await.unwrap();
                (writers.len() > 1).then_some(())
            })
            .await;
            cluster.upgrade_node(node).await;
            is_upgraded.set(true);
        };
        let run_old_clients = async {
            while !is_upgraded.get() {
                run_old_bench(&cluster).await;
            }
        };
        let run_current_client = async {
            while !is_upgraded.get() {
                pages.append_with_writer(&writer, 20_000).await;
                pages.history.assert_pages_match(&client, pages.history.end).await;
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
        };
        tokio::join!(upgrade_node, run_old_clients, run_current_client);
        pages.append_with_old_binary(&cluster, 20_000).await;
    }
    cluster.wait_for_current_version().await;
    run_old_bench(&cluster).await;
    check_upgraded_cluster(&cluster, pages).await;
}
