//! A page server with little memory restarts behind a backlog that does not fit in it.

use super::*;

async fn start_with_small_server() -> Scenario {
    let layout = ClusterLayout { log_replica_count: 1, ..Default::default() };
    let cluster = TestCluster::start_with(layout, |config| {
        config.page_servers[0].memory_limit = ByteSize::mib(56);
        (config.history, config.shard_count, config.compress_images) = (LONG_HISTORY, 16, true);
    });
    Scenario::connect(cluster.await).await
}

impl Scenario {
    /// Starts the server under test, and waits for as long as it advances.
    async fn restart_and_catch_up(&self) {
        self.cluster.start(SERVER).unwrap();
        let mut received = Position(0);
        while received < self.history.end {
            // Indexing one step for each commit is far slower than this.
            let goal = self.history.end.min(received + self.history.end.0 / 2);
            let status =
                self.wait_for_status("indexing advances", |status| status.received >= goal);
            received = status.await.received;
        }
        self.wait_for_status("it serves", |status| status.is_serving).await;
    }
}

#[tokio::test]
async fn backlog_of_small_records_is_indexed_while_the_peer_provides_versions() {
    let (mut scenario, mut random) = (start_with_small_server().await, fastrand::Rng::with_seed(1));
    scenario.cluster.stop(SERVER).await.unwrap();
    let mut encode_update = |_| encode_write(PageId::new(2, random.u32(..8000)), 0, &[7; 4]);
    let batch = Vec::from_iter((0..200_000).flat_map(&mut encode_update));
    while scenario.history.end < Position(60 << 20) {
        scenario.append_batch(&batch).await;
    }
    scenario.restart_and_catch_up().await;
}

#[tokio::test]
async fn recovering_copy_drops_the_history_that_fills_its_store() {
    let mut scenario = start_with_small_server().await;
    scenario.cluster.stop(SERVER).await.unwrap();
    for first_block in (0..200_000).step_by(4000) {
        let page_ids = (first_block..first_block + 4000).map(|block| PageId::new(2, block));
        let records = page_ids.flat_map(|page_id| encode_write(page_id, 0, &[7; 100]));
        scenario.append_batch(&Vec::from_iter(records)).await;
    }
    scenario.restart_and_catch_up().await;
    let status = scenario.wait_for_status("it answers", |_| true).await;
    assert!(status.oldest_readable > Position(0));
}
