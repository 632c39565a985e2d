//! The log service as real processes. No page server runs unless a test starts one.

mod commands;
mod delayed_requests;
mod disk_space;
mod disks;
mod duplicate_ids;
mod epochs;
mod failover;
mod feeds;
mod forced_recovery;
mod full_log;
mod handover;
mod holders;
mod lag_bound;
mod lost_snapshots;
mod membership;
mod multiplexing;
mod power_loss;
mod problems;
mod relays;
mod requests;
mod shard_maps;
mod version_1;

use std::ops::{Deref, DerefMut};
use std::path::PathBuf;
use std::time::Duration;

use surgepage_client::{Client, ClusterConfig, PageId, SavedBatch, Writer};
use surgepage_format::Position;
use surgepage_local_cluster::{ClusterLayout, NodeId};
use surgepage_protocol::ServiceError;
use surgepage_protocol::control::ControlRequest;
use surgepage_protocol::control::log::{GetReplicaStatus, ReplicaStatus, Subscribe};
use surgepage_protocol::control::progress::ReportProgress;
use surgepage_protocol::frame::FrameKind;
use surgepage_protocol::records::{Change, RecordsFrame, decode_entry};
use surgepage_protocol::{ReplicaId, WorkerId};
use surgepage_transport::{Connection, Connector, Endpoint};

use crate::harness::{TIMEOUT, TestCluster, encode_write, wait_until};

/// Several election timeouts, after which a cluster that could elect a leader would have one.
const NO_LEADER_DURATION: Duration = Duration::from_secs(2);

pub struct LogCluster {
    cluster: TestCluster,
    client: Client,
}

impl LogCluster {
    pub async fn start() -> Self {
        Self::start_with(3, |_| {}).await
    }

    pub async fn start_with(
        log_replica_count: u32,
        edit_config: impl FnOnce(&mut ClusterConfig),
    ) -> Self {
        let cluster = Self::create(log_replica_count, edit_config);
        cluster.start_all_replicas().await;
        cluster
    }

    pub fn create(log_replica_count: u32, edit_config: impl FnOnce(&mut ClusterConfig)) -> Self {
        let layout = ClusterLayout { log_replica_count, ..ClusterLayout::default() };
        let cluster = TestCluster::create(layout, |config| {
            config.no_archive = true;
            edit_config(config);
        });
        Self { client: cluster.connect(), cluster }
    }

    pub async fn start_all_replicas(&self) {
        self.list_replicas().into_iter().for_each(|id| self.start_replica(id));
        self.wait_for_all_replicas().await;
    }

    pub fn list_replicas(&self) -> Vec<ReplicaId> {
        self.get_config().log_replicas.iter().map(|replica| replica.id).collect()
    }

    /// Returns the leader and then the followers.
    pub async fn find_roles<const COUNT: usize>(&self) -> [ReplicaId; COUNT] {
        let (leader, mut ids) = (self.find_leader().await, self.list_replicas());
        ids.sort_by_key(|id| NodeId::LogReplica(*id) != leader);
        ids.try_into().unwrap()
    }

    pub fn start_replica(&self, id: ReplicaId) {
        self.cluster.start(NodeId::LogReplica(id)).unwrap();
    }

    pub fn kill_replica(&self, id: ReplicaId) {
        self.kill(NodeId::LogReplica(id));
    }

    pub fn wipe_replica(&self, id: ReplicaId) {
        self.wipe(NodeId::LogReplica(id)).unwrap();
    }

    pub fn remove_mark(&self, id: ReplicaId) {
        let _ = std::fs::remove_file(surgepage_log_server::get_mark_path(self.get_config(), id));
    }

    pub fn get_data_directory(&self, id: ReplicaId) -> PathBuf {
        self.get_config().log_replicas[id.0 as usize].data_directory.clone()
    }

    pub async fn wait_for_status(
        &self,
        id: ReplicaId,
        condition: &str,
        predicate: impl Fn(&ReplicaStatus) -> bool,
    ) -> ReplicaStatus {
        wait_until(&format!("replica {id} {condition}"), async || {
            self.connect().call_replica(id, &GetReplicaStatus {}).await.ok().filter(&predicate)
        })
        .await
    }

    pub async fn wait_for_all_replicas(&self) {
        for id in self.list_replicas() {
            self.wait_for_status(id, "has recovered", |status| {
                !status.is_recovering && status.is_current
            })
            .await;
        }
    }

    pub async fn assert_no_leader(&self) {
        let result = self.client.with_timeout(NO_LEADER_DURATION).get_saved_position().await;
        assert!(result.is_err(), "a leader was elected, and saved {result:?}");
    }

    pub async fn connect_to_replica(&self, id: ReplicaId) -> Connection {
        let address = &self.get_config().log_replicas[id.0 as usize].address;
        let connector = Connector::new(self.get_config()).unwrap();
        connector.connect(address, Endpoint::LogReplica(id)).await.unwrap()
    }

    /// Reports `position` as the checkpoint of the first `server_count` page servers.
    pub async fn report_checkpoint(&self, server_count: usize, position: Position) {
        for server in &self.get_config().page_servers[..server_count] {
            let report = ReportProgress {
                worker: WorkerId { server: server.id, index: 0 },
                is_serving: true,
                received: position,
                checkpointed: position,
                applied: position,
                ..ReportProgress::default()
            };
            self.client.call_leader(&report).await.unwrap();
        }
    }

    /// Asserts that the replica `id` itself serves `expected_batches`, which are consecutive.
    pub async fn assert_replica_holds(&self, id: ReplicaId, expected_batches: &[SavedBatch]) {
        let end = expected_batches.last().unwrap().end;
        self.wait_for_status(id, "has caught up", |status| {
            let is_archive_checked =
                status.problems.iter().all(|problem| problem.kind != "archive_unverified");
            !status.is_recovering && is_archive_checked && status.saved >= end
        })
        .await;
        let mut connection = self.connect_to_replica(id).await;
        let mut expected_batches = expected_batches.iter().peekable();
        let (deadline, mut is_subscribed) = (tokio::time::Instant::now() + TIMEOUT, false);
        while let Some(&&SavedBatch { start, .. }) = expected_batches.peek() {
            if !std::mem::replace(&mut is_subscribed, true) {
                let request = Subscribe { start, shards: None, ..Subscribe::default() };
                connection.sender.send(|output| request.encode(output, 1));
            }
            let frame = tokio::time::timeout_at(deadline, connection.reader.read_frame()).await;
            let frame = frame.unwrap().unwrap();
            if frame.kind == FrameKind::Error {
                // A replica that is briefly behind or without a leader ends its subscriptions.
                let error: ServiceError = frame.parse_json().unwrap();
                assert!(error.to_string().contains("is behind or has no leader"), "{error}");
                is_subscribed = false;
            }
            if frame.kind != FrameKind::Records {
                continue;
            }
            let mut entries = RecordsFrame::decode(&frame.body).unwrap().entries;
            while let Some(expected) = expected_batches.next_if(|_| !entries.is_empty()) {
                let expected_entry =
                    (expected.end, Change::Record(PageId::default(), &expected.records));
                assert!(
                    decode_entry(&mut entries).unwrap() == expected_entry,
                    "at {}",
                    expected.end
                );
            }
        }
    }
}

impl Deref for LogCluster {
    type Target = TestCluster;

    fn deref(&self) -> &TestCluster {
        &self.cluster
    }
}

impl DerefMut for LogCluster {
    fn deref_mut(&mut self) -> &mut TestCluster {
        &mut self.cluster
    }
}

/// Encodes `record_count` records of about 8 KB, for random pages.
pub fn generate_batch(record_count: usize) -> Vec<u8> {
    let encode_record =
        |_| encode_write(PageId::new(1, fastrand::u32(..)), 0, &[fastrand::u8(..); 8000]);
    (0..record_count).map(encode_record).collect::<Vec<_>>().concat()
}

pub async fn append_batch(writer: &Writer, records: Vec<u8>) -> SavedBatch {
    let appended = writer.append(records.clone()).await.unwrap();
    SavedBatch { start: appended.start, end: appended.end, records: records.into() }
}

pub async fn append_megabytes(writer: &Writer, megabyte_count: usize) -> Vec<SavedBatch> {
    let mut batches = Vec::new();
    for _ in 0..megabyte_count {
        batches.push(append_batch(writer, generate_batch(125)).await);
    }
    batches
}
