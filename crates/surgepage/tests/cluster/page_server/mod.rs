//! One page server's behavior: position waits, restarts, lost and old disks, and disk faults.
//!
//! Most clusters have no archive, so a rebuild or a repair can only come from the other copy.

mod archive_reader;
mod compression;
mod custom_format;
mod disk_faults;
pub mod exhaustion;
mod large_records;
mod lineage;
mod log_sources;
mod overload;
mod rebuilds;
mod requests;
mod stalled_clients;
mod upgrade;

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use bytesize::ByteSize;
use surgepage_client::{
    Client, ClientError, ClusterConfig, PAGE_SIZE, PageId, Position, ReadOptions, ServiceError,
    Writer,
};
use surgepage_local_cluster::{ClusterLayout, NodeId};
use surgepage_protocol::control::log::GetReplicaStatus;
use surgepage_protocol::control::node::{InjectFault, InjectedFault};
use surgepage_protocol::control::page_server::{GetServerStatus, WorkerStatus};
use surgepage_protocol::frame::FrameKind;
use surgepage_protocol::lineage::ANY_EPOCH;
use surgepage_protocol::message::GetPages;
use surgepage_protocol::{ServerId, WorkerId};
use surgepage_transport::{Connection, Endpoint};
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
        Self::start_with(page_server_count, history, |config| config.no_archive = true).await
    }

    async fn start_with(
        page_server_count: u32,
        history: Duration,
        edit_config: impl FnOnce(&mut ClusterConfig),
    ) -> Self {
        let layout =
            ClusterLayout { log_replica_count: 1, page_server_count, ..Default::default() };
        let cluster = TestCluster::start_with(layout, |config| {
            edit_config(config);
            config.shard_count = 64;
            config.history = history;
            config.max_apply_lag = ByteSize(MAX_APPLY_LAG_BYTES);
            config.position_wait_timeout = TIMEOUT;
        })
        .await;
        Self::connect(cluster).await
    }

    async fn connect(cluster: TestCluster) -> Self {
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

    /// Appends until only the page servers have the current records.
    async fn append_until_log_is_trimmed(&mut self) {
        let end = self.history.end;
        wait_until("the log is trimmed", async || {
            self.append_records(4 << 20).await;
            let status = self.client.call_leader(&GetReplicaStatus {}).await.unwrap();
            (status.trimmed > end).then_some(())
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
