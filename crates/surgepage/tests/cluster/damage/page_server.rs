//! The files of a page server. Once it is ready, it must serve every page without its peer.

use std::path::{Path, PathBuf};
use std::time::Duration;

use bytesize::ByteSize;
use surgepage_client::Position;
use surgepage_local_cluster::{ClusterLayout, LocalClusterError, NodeId};
use surgepage_protocol::control::page_server::GetServerStatus;
use surgepage_protocol::{ServerId, WorkerId};

use super::backup::list_files;
use super::{Damage, Outcome, Row, Scenario, check_damage_table};
use crate::harness::{TIMEOUT, TestCluster, encode_write, wait_until};
use crate::page_history::PageHistory;

const DAMAGED_WORKER: WorkerId = WorkerId { server: ServerId(0), index: 0 };
const PEER: NodeId = NodeId::PageServer(ServerId(1));

/// The rows select a store's files by index, whatever their names are.
const STORE_ROW_COUNT: usize = 6;

struct PageServerScenario {
    cluster: TestCluster,
    history: PageHistory,
}

fn is_store_file(path: &Path) -> bool {
    path.parent().is_some_and(|directory| directory.ends_with("worker-0"))
}

const fn build_store_row<const INDEX: usize>(name: &'static str) -> Row {
    Row {
        select_files: |paths| vec![paths[INDEX % paths.len()].clone()],
        ..Row::new(name, is_store_file)
    }
}

impl Scenario for PageServerScenario {
    const ROWS: &[Row] = &[
        Row {
            causes: &["cluster_id"],
            ..Row::new("identity", |path| path.ends_with("identity.toml"))
        },
        Row::new("server", |path| path.ends_with("server.toml")),
        Row::new("shard map", |path| path.ends_with("shard-map.toml")),
        Row::new("lineage", |path| path.ends_with("lineage-0.toml")),
        Row::new("whole store", is_store_file),
        build_store_row::<0>("store file 0"),
        build_store_row::<1>("store file 1"),
        build_store_row::<2>("store file 2"),
        build_store_row::<3>("store file 3"),
        build_store_row::<4>("store file 4"),
        build_store_row::<5>("store file 5"),
    ];

    fn create() -> Self {
        let layout = ClusterLayout { log_replica_count: 1, ..ClusterLayout::default() };
        let cluster = TestCluster::create(layout, |config| {
            (config.no_archive, config.shard_count) = (true, 8);
            (config.history, config.max_apply_lag) = (Duration::from_hours(1), ByteSize::mib(8));
        });
        Self { cluster, history: PageHistory::new() }
    }

    fn get_cluster(&self) -> &TestCluster {
        &self.cluster
    }

    fn get_directory(&self) -> PathBuf {
        self.cluster.get_config().page_servers[0].data_directory.clone()
    }

    async fn write_data(&mut self) {
        self.cluster.start_and_wait().await;
        let client = self.cluster.connect();
        let writer = client.open_writer().await.unwrap();
        // A hot page fills the history file. Its length makes every later record differ between clusters.
        let value = vec![1; 1 + self.cluster.get_config().cluster_id.as_u128() as usize % 4096];
        let batch = encode_write(Default::default(), 0, &value).repeat(500);
        self.history.end = writer.append(batch).await.unwrap().end;
        // A store writes a checkpoint after 16 MiB.
        self.history.append_records(&writer, 17 << 20).await;
        wait_until("the log is checkpointed", async || {
            let status = client.call_worker(DAMAGED_WORKER, &GetServerStatus {}).await.ok()?;
            (status.workers[0].checkpointed == self.history.end).then_some(())
        })
        .await;
        let store_files = list_files(&self.get_directory().join("worker-0"));
        assert!(store_files.len() <= STORE_ROW_COUNT, "rows are missing for {store_files:?}");
    }

    async fn observe_outcome(&self, _: &Row, _: Damage) -> Outcome {
        self.cluster.start_all().unwrap();
        match self.cluster.wait_until_ready(TIMEOUT).await {
            Err(LocalClusterError::NodeExited { log_tail, .. }) => {
                return Outcome::Refused(log_tail);
            }
            result => result.unwrap(),
        }
        self.cluster.kill(PEER);
        let (client, end) = (self.cluster.connect(), self.history.end);
        for position in [end, Position(end.0 * 3 / 4), Position(end.0 / 4)] {
            self.history.assert_pages_match(&client, position).await;
        }
        Outcome::Repaired
    }
}

#[tokio::test]
async fn damaged_page_server_file_is_repaired_or_refused() {
    check_damage_table::<PageServerScenario>().await;
}
