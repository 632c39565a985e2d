//! The files of a log replica. After a repair, the other replicas are rebuilt from the damaged one.

use std::path::{Path, PathBuf};

use surgepage_client::SavedBatch;
use surgepage_local_cluster::LocalClusterError;
use surgepage_protocol::ReplicaId;

use super::{Damage, Outcome, Row, Scenario, check_damage_table};
use crate::harness::{TIMEOUT, TestCluster};
use crate::log_service::{LogCluster, append_batch, generate_batch};

const DAMAGED_REPLICA: ReplicaId = ReplicaId(0);

struct LogReplicaScenario {
    cluster: LogCluster,
    batches: Vec<SavedBatch>,
}

fn is_segment(path: &Path) -> bool {
    path.extension().is_some_and(|extension| extension == "segment")
}

impl Scenario for LogReplicaScenario {
    const ROWS: &[Row] = &[
        Row {
            select_files: |mut paths| paths.split_off(paths.len() - 1),
            ..Row::new("spare segment", is_segment)
        },
        Row::new("vote", |path| path.ends_with("vote")),
        Row {
            causes: &["cluster_id"],
            ..Row::new("identity", |path| path.ends_with("identity.toml"))
        },
        Row::new("settings", |path| path.ends_with("settings.toml")),
    ];

    fn create() -> Self {
        Self { cluster: LogCluster::create(3, |_| {}), batches: Vec::new() }
    }

    fn get_cluster(&self) -> &TestCluster {
        &self.cluster
    }

    fn get_directory(&self) -> PathBuf {
        self.cluster.get_data_directory(DAMAGED_REPLICA)
    }

    async fn write_data(&mut self) {
        self.cluster.start_all_replicas().await;
        let writer = self.cluster.connect().open_writer().await.unwrap();
        self.batches.push(append_batch(&writer, generate_batch(4)).await);
        self.cluster.assert_replica_holds(DAMAGED_REPLICA, &self.batches).await;
    }

    async fn observe_outcome(&self, _: &Row, _: Damage) -> Outcome {
        let cluster = &self.cluster;
        cluster.list_replicas().into_iter().for_each(|id| cluster.start_replica(id));
        match cluster.wait_until_ready(TIMEOUT).await {
            Err(LocalClusterError::NodeExited { log_tail, .. }) => {
                return Outcome::Refused(log_tail);
            }
            result => result.unwrap(),
        }
        cluster.assert_replica_holds(DAMAGED_REPLICA, &self.batches).await;
        Outcome::Repaired
    }
}

#[tokio::test]
async fn damaged_log_replica_file_is_repaired_or_refused() {
    check_damage_table::<LogReplicaScenario>().await;
}
