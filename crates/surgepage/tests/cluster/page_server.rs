//! One page server's behavior: position waits, restarts, lost and old disks, and disk faults.
//!
//! The clusters have no archive, so a rebuild or a repair can only come from the other copy.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use bytesize::ByteSize;
use surgepage_client::{
    Client, ClientError, PAGE_SIZE, PageId, Position, ReadOptions, ServiceError, Writer,
};
use surgepage_local_cluster::{ClusterLayout, NodeId};
use surgepage_protocol::control::log::GetReplicaStatus;
use surgepage_protocol::control::node::{InjectFault, InjectedFault};
use surgepage_protocol::control::page_server::{GetServerStatus, WorkerStatus};
use surgepage_protocol::frame::FrameKind;
use surgepage_protocol::lineage::ANY_EPOCH;
use surgepage_protocol::message::GetPages;
use surgepage_protocol::{ServerId, WorkerId};
use surgepage_transport::Endpoint;
use tokio::time::timeout;

use crate::harness::{TIMEOUT, TestCluster, encode_write, run_command, wait_until};
use crate::invalid_input::open_connection;
use crate::page_history::PageHistory;

/// The server under test, and the one that holds the other copy.
const SERVER: NodeId = NodeId::PageServer(ServerId(0));
const WORKER: WorkerId = WorkerId { server: ServerId(0), index: 0 };
const OTHER_SERVER: NodeId = NodeId::PageServer(ServerId(1));

const LONG_HISTORY: Duration = Duration::from_secs(600);
const SHORT_HISTORY: Duration = Duration::from_secs(2);
const MAX_APPLY_LAG_BYTES: u64 = 8 << 20;

struct Scenario {
    cluster: TestCluster,
    client: Client,
    writer: Writer,
    history: PageHistory,
    /// The old positions that a lease retains.
    leased_positions: Vec<Position>,
}

impl Scenario {
    async fn start(page_server_count: u32, history: Duration) -> Self {
        let layout =
            ClusterLayout { log_replica_count: 1, page_server_count, ..Default::default() };
        let cluster = TestCluster::start_with(layout, |config| {
            config.no_archive = true;
            config.shard_count = 64;
            config.history = history;
            config.max_apply_lag = ByteSize(MAX_APPLY_LAG_BYTES);
            config.position_wait_timeout = TIMEOUT;
        })
        .await;
        let client = cluster.connect();
        let writer = client.open_writer().await.unwrap();
        Self { cluster, client, writer, history: PageHistory::new(), leased_positions: Vec::new() }
    }

    async fn append_records(&mut self, byte_count: u64) {
        self.history.append_records(&self.writer, byte_count).await;
    }

    /// Takes a lease at the end of the log, and then appends `byte_count` bytes.
    async fn append_leased_records(&mut self, byte_count: u64) {
        let start = self.history.end;
        self.client.acquire_lease(start, 10 * TIMEOUT).await.unwrap();
        self.leased_positions.extend([start, start + byte_count / 2]);
        self.append_records(byte_count).await;
    }

    fn get_data_directory(&self) -> PathBuf {
        self.cluster.get_config().page_servers[0].data_directory.clone()
    }

    async fn wait_for_status(
        &self,
        condition: &str,
        is_met: impl Fn(&WorkerStatus) -> bool,
    ) -> WorkerStatus {
        wait_until(condition, async || {
            let status = self.client.call_worker(WORKER, &GetServerStatus {}).await.ok()?;
            status.workers.into_iter().next().filter(&is_met)
        })
        .await
    }

    async fn wait_until_history_expires(&self) {
        self.wait_for_status("the horizon is at the end", |status| {
            status.oldest_readable == self.history.end
        })
        .await;
    }

    async fn inject_fault(&self, fault: InjectedFault, duration: Duration) {
        self.client.call_worker(WORKER, &InjectFault { fault, duration }).await.unwrap();
    }

    /// Asserts that the server under test has every page, durably and by itself.
    async fn assert_server_is_complete(&self) {
        self.cluster.start_and_wait().await;
        self.wait_for_status("the log is checkpointed", |status| {
            status.checkpointed == self.history.end
        })
        .await;
        self.cluster.kill(OTHER_SERVER);
        self.cluster.kill(SERVER);
        self.cluster.start(SERVER).unwrap();
        for position in self.leased_positions.iter().chain([&self.history.end]) {
            self.history.assert_pages_match(&self.client, *position).await;
        }
    }
}

fn flip_bytes(path: &Path, stride_bytes: usize) {
    let mut bytes = fs::read(path).unwrap();
    bytes.iter_mut().step_by(stride_bytes).for_each(|byte| *byte ^= 1);
    fs::write(path, bytes).unwrap();
}

#[tokio::test]
async fn read_waits_for_its_position_without_blocking_others() {
    let Scenario { cluster: _cluster, client, writer, .. } = Scenario::start(1, LONG_HISTORY).await;
    let page_id = PageId::new(1, 0);
    let batch = encode_write(page_id, 0, b"new");
    let saved = writer.append(encode_write(page_id, 0, b"old")).await.unwrap().end;
    let future = saved + batch.len() as u64;

    let (start, wait_timeout) = (Instant::now(), Duration::from_millis(50));
    let options = ReadOptions { position_wait_timeout: Some(wait_timeout), ..Default::default() };
    let error = client.get_page_with_options(page_id, future, options).await.unwrap_err();
    let expected = ServiceError::NotYetReceived { requested: future, received: saved };
    assert!(matches!(&error, ClientError::Service(error) if *error == expected), "{error}");
    assert!(start.elapsed() >= wait_timeout);

    let options = ReadOptions { position_wait_timeout: Some(TIMEOUT), ..Default::default() };
    let (page, ()) = tokio::join!(client.get_page_with_options(page_id, future, options), async {
        assert!(client.get_page(page_id, saved).await.unwrap().unwrap().starts_with(b"old"));
        writer.append(batch).await.unwrap();
    });
    assert!(page.unwrap().unwrap().starts_with(b"new"));
}

#[tokio::test]
async fn overloaded_worker_refuses_new_reads_at_once() {
    let mut scenario = Scenario::start(1, LONG_HISTORY).await;
    scenario.append_records(2 * MAX_APPLY_LAG_BYTES).await;
    // The restart empties the cache, so every read waits for the disk.
    scenario.cluster.stop(SERVER).await.unwrap();
    scenario.cluster.start_and_wait().await;
    let delay_micros = LONG_HISTORY.as_micros() as u64;
    scenario.inject_fault(InjectedFault::SlowDisk { delay_micros }, LONG_HISTORY).await;

    let mut connection =
        open_connection(scenario.cluster.get_config(), Endpoint::Worker(WORKER)).await;
    let page_ids: Vec<_> = (0..64).map(|block| PageId::new(1, block).to_bytes()).collect();
    let request = GetPages {
        position: scenario.history.end,
        epoch: ANY_EPOCH,
        wait_timeout: TIMEOUT,
        page_ids: &page_ids,
    };
    let error: ServiceError = wait_until("a read is refused", async || {
        connection.sender.send(|output| request.encode(output, 0));
        loop {
            let frame = timeout(Duration::from_millis(150), connection.reader.read_frame())
                .await
                .ok()?
                .unwrap();
            if frame.kind == FrameKind::Error {
                return Some(frame.parse_json().unwrap());
            }
        }
    })
    .await;
    assert!(error.is_retryable() && error.to_string().contains("overloaded"), "{error}");
}

#[tokio::test]
async fn slow_client_gets_every_reply_intact() {
    const REQUEST_COUNT: u64 = 16;
    let mut scenario = Scenario::start(1, LONG_HISTORY).await;
    scenario.append_records(MAX_APPLY_LAG_BYTES).await;
    let mut connection =
        open_connection(scenario.cluster.get_config(), Endpoint::Worker(WORKER)).await;
    let page_ids: Vec<_> = (0..256).map(|block| PageId::new(1, block).to_bytes()).collect();
    let request = GetPages {
        position: scenario.history.end,
        epoch: ANY_EPOCH,
        wait_timeout: TIMEOUT,
        page_ids: &page_ids,
    };
    // The 32 MiB of replies exceed the socket's buffers. Copies are never refused for overload.
    for request_id in 0..REQUEST_COUNT {
        connection
            .sender
            .send(|output| request.encode_as(FrameKind::CopyPages, output, request_id));
    }
    tokio::time::sleep(Duration::from_millis(300)).await;
    let mut answered_items = BTreeSet::new();
    while answered_items.len() < REQUEST_COUNT as usize * page_ids.len() {
        let frame = timeout(TIMEOUT, connection.reader.read_frame()).await.unwrap().unwrap();
        assert_eq!(frame.kind, FrameKind::Page);
        assert!(answered_items.insert((frame.request_id, frame.item_index)));
    }
}

#[tokio::test]
async fn only_copy_keeps_every_position_through_crashes() {
    let mut scenario = Scenario::start(1, LONG_HISTORY).await;
    let mut positions = Vec::new();
    for _ in 0..3 {
        scenario.append_records(MAX_APPLY_LAG_BYTES / 2).await;
        positions.push(scenario.history.end);
        scenario.cluster.kill(SERVER);
        scenario.cluster.start(SERVER).unwrap();
    }
    for position in positions {
        scenario.history.assert_pages_match(&scenario.client, position).await;
    }
}

#[tokio::test]
async fn stopped_server_has_committed_and_can_be_inspected() {
    let mut scenario = Scenario::start(1, LONG_HISTORY).await;
    scenario.append_records(MAX_APPLY_LAG_BYTES * 3 / 2).await;
    let end = scenario.history.end;
    let status =
        scenario.wait_for_status("the log is received", |status| status.received == end).await;
    let data_directory = scenario.get_data_directory();
    let inspect = ["inspect", data_directory.to_str().unwrap(), "--json"];
    run_command(&inspect).expect_error(1, "in use by another process");

    scenario.cluster.stop(SERVER).await.unwrap();
    let inspection = run_command(&inspect).expect_json();
    assert_eq!(inspection["checkpointed"], end.0);
    let applied = inspection["applied"].as_u64().unwrap();
    assert!((status.applied.0.max(end.0 - MAX_APPLY_LAG_BYTES)..=end.0).contains(&applied));

    scenario.cluster.update_config(|config| config.page_servers[0].worker_count = 2).unwrap();
    (scenario.cluster.run_command(&["page-server", "--id", "0"]))
        .expect_error(1, "worker_count is 2");
}

#[tokio::test]
async fn wiped_or_corrupt_store_is_copied_from_its_peer_under_load() {
    let mut scenario = Scenario::start(2, SHORT_HISTORY).await;
    for is_wiped in [true, false] {
        scenario.append_records(4 << 20).await;
        scenario.wait_until_history_expires().await;
        scenario.cluster.kill(SERVER);
        if is_wiped {
            scenario.cluster.wipe(SERVER).unwrap();
        } else {
            flip_bytes(&scenario.get_data_directory().join("worker-0/manifest"), 31);
        }
        scenario.cluster.start_all().unwrap();
        for _ in 0..100 {
            scenario.append_records(20_000).await;
            tokio::time::sleep(Duration::from_millis(2)).await;
        }
        scenario.assert_server_is_complete().await;
    }
    assert!(scenario.get_data_directory().join("worker-0.corrupt").exists());
}

#[tokio::test]
async fn rebuilding_both_copies_in_turn_keeps_leased_positions() {
    let mut scenario = Scenario::start(2, SHORT_HISTORY).await;
    scenario.append_records(1 << 20).await;
    scenario.wait_until_history_expires().await;
    scenario.append_leased_records(8 << 20).await;
    let leased_end = scenario.history.end;
    wait_until("only the page servers have the leased records", async || {
        scenario.append_records(4 << 20).await;
        let status = scenario.client.call_leader(&GetReplicaStatus {}).await.unwrap();
        (status.trimmed > leased_end).then_some(())
    })
    .await;
    for node in [OTHER_SERVER, SERVER] {
        scenario.cluster.wipe(node).unwrap();
        scenario.cluster.start_and_wait().await;
    }
    scenario.assert_server_is_complete().await;
}

#[tokio::test]
async fn frame_that_spans_more_than_the_lag_bound_is_indexed_in_parts() {
    const MAX_LAG_BYTES: u64 = 64 << 10;
    let mut scenario = Scenario::start(1, LONG_HISTORY).await;
    scenario.append_records(1 << 20).await;
    scenario.cluster.wipe(SERVER).unwrap();
    scenario
        .cluster
        .update_config(|config| config.max_apply_lag = ByteSize(MAX_LAG_BYTES))
        .unwrap();
    scenario.cluster.start(SERVER).unwrap();
    scenario
        .wait_for_status("the log is received", |status| {
            assert!(status.received.bytes_since(status.applied) <= MAX_LAG_BYTES, "{status:?}");
            status.received == scenario.history.end
        })
        .await;
    scenario.history.assert_pages_match(&scenario.client, scenario.history.end).await;
}

#[tokio::test]
async fn store_that_is_older_than_the_trimmed_log_is_rebuilt() {
    let mut scenario = Scenario::start(2, SHORT_HISTORY).await;
    scenario.append_records(1 << 20).await;
    scenario.cluster.stop(SERVER).await.unwrap();
    let old_end = scenario.history.end;
    let old_files: Vec<_> = (fs::read_dir(scenario.get_data_directory().join("worker-0")).unwrap())
        .map(|entry| entry.unwrap().path())
        .map(|path| (fs::read(&path).unwrap(), path))
        .collect();
    scenario.cluster.start_and_wait().await;
    wait_until("the log is trimmed past the old store", async || {
        scenario.append_records(4 << 20).await;
        let status = scenario.client.call_leader(&GetReplicaStatus {}).await.unwrap();
        (status.trimmed > old_end).then_some(())
    })
    .await;
    scenario.cluster.kill(SERVER);
    old_files.into_iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());
    scenario.assert_server_is_complete().await;
}

#[tokio::test]
async fn scrub_finds_and_repairs_bit_rot() {
    let mut scenario = Scenario::start(2, LONG_HISTORY).await;
    scenario.cluster.update_config(|config| config.policy = "idle".to_owned()).unwrap();
    scenario.cluster.kill(SERVER);
    scenario.cluster.start_and_wait().await;
    scenario.append_leased_records(40_000).await;
    let end = scenario.history.end;
    let page_count =
        (scenario.wait_for_status("the log is applied", |status| status.applied == end).await)
            .stored_page_count;
    scenario.cluster.stop(SERVER).await.unwrap();
    flip_bytes(&scenario.get_data_directory().join("worker-0/images"), PAGE_SIZE);

    scenario.cluster.start_and_wait().await;
    scenario
        .wait_for_status("every page is repaired", |status| status.pages_repaired >= page_count)
        .await;
    scenario.append_records(40_000).await;
    scenario.assert_server_is_complete().await;
}

#[tokio::test]
async fn damaged_page_is_refused_while_no_other_copy_answers() {
    let mut scenario = Scenario::start(2, LONG_HISTORY).await;
    scenario.append_records(2 * MAX_APPLY_LAG_BYTES).await;
    scenario.cluster.stop(SERVER).await.unwrap();
    scenario.cluster.stop(OTHER_SERVER).await.unwrap();
    flip_bytes(&scenario.get_data_directory().join("worker-0/images"), PAGE_SIZE);
    scenario.cluster.start(SERVER).unwrap();
    scenario.wait_for_status("the server serves", |status| status.is_serving).await;

    let page_ids: Vec<_> = (0..256).map(|block| PageId::new(1, block)).collect();
    let client = scenario.client.with_timeout(Duration::from_millis(500));
    assert!(client.get_pages(&page_ids, scenario.history.end).await.is_err());
    scenario.wait_for_status("the damage is counted", |status| status.checksum_failures > 0).await;

    scenario.cluster.start_and_wait().await;
    scenario.history.assert_pages_match(&scenario.client, scenario.history.end).await;
}

#[tokio::test]
async fn full_disk_stops_commits_until_it_has_room() {
    let mut scenario = Scenario::start(2, LONG_HISTORY).await;
    scenario.inject_fault(InjectedFault::FullDisk, LONG_HISTORY).await;
    scenario.append_records(500_000).await;
    let end = scenario.history.end;
    let status = scenario
        .wait_for_status("the disk is full", |status| status.is_disk_full && status.received == end)
        .await;
    assert!(status.checkpointed < end);
    scenario.cluster.kill(OTHER_SERVER);
    scenario.history.assert_pages_match(&scenario.client, end).await;

    scenario.inject_fault(InjectedFault::FullDisk, Duration::ZERO).await;
    scenario.append_records(MAX_APPLY_LAG_BYTES).await;
    scenario.wait_for_status("the disk has room", |status| !status.is_disk_full).await;
    scenario.assert_server_is_complete().await;
}

#[tokio::test]
async fn failed_sync_stops_the_server_and_loses_nothing() {
    let mut scenario = Scenario::start(2, LONG_HISTORY).await;
    scenario.inject_fault(InjectedFault::FailedSync, LONG_HISTORY).await;
    scenario.append_records(2 << 20).await;
    let error =
        wait_until("the server exits", async || scenario.cluster.check_processes().err()).await;
    assert!(error.to_string().contains("cannot sync"), "{error}");
    scenario.cluster.kill(SERVER);
    scenario.assert_server_is_complete().await;
}
