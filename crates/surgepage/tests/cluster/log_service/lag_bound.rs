//! `max_apply_lag` across elections.

use bytesize::ByteSize;
use surgepage_protocol::WorkerId;
use surgepage_protocol::control::progress::{ReportProgress, Resource, ResourceLimit};

use super::{LogCluster, append_batch, generate_batch};
use crate::harness::wait_until;

const BOUND: u64 = 1_000_000;

async fn replace_leader(cluster: &LogCluster) {
    let [leader, _, _] = cluster.find_roles().await;
    cluster.kill_replica(leader);
    cluster.start_replica(leader);
    cluster.wait_for_all_replicas().await;
}

#[tokio::test]
async fn elections_neither_add_nor_remove_headroom_while_every_copy_is_down() {
    let cluster = LogCluster::start_with(3, |config| config.max_apply_lag = ByteSize(BOUND)).await;
    let writer = cluster.client.open_writer().await.unwrap();
    let batch = generate_batch(12);
    let applied = append_batch(&writer, generate_batch(50)).await.end;
    let [leader, _, _] = cluster.find_roles().await;
    let last_index = cluster.wait_for_status(leader, "answers", |_| true).await.last_index;
    let position_limit = applied + BOUND;
    let limit = ResourceLimit { resource: Resource::ApplyLag, position_limit, window_bytes: BOUND };
    for server in &cluster.get_config().page_servers {
        let (worker, limits) = (WorkerId { server: server.id, index: 0 }, vec![limit]);
        let report = ReportProgress { worker, is_serving: true, limits, ..Default::default() };
        cluster.client.call_leader(&report).await.unwrap();
    }
    let condition = "has replicated the applied position";
    cluster.wait_for_status(leader, condition, |status| status.last_index > last_index).await;
    cluster.client.get_saved_position().await.unwrap();

    replace_leader(&cluster).await;
    for _ in 0..40 {
        drop(writer.submit(batch.clone(), None).await.unwrap());
    }
    let expected_end = applied + (BOUND - BOUND % batch.len() as u64);
    for _ in 0..3 {
        let pushback_count = writer.get_pushback_count();
        let saved = wait_until("the writer is refused at the bound", async || {
            let is_refused = writer.get_pushback_count() > pushback_count;
            let saved = cluster.client.get_saved_position().await.ok()?;
            (is_refused && saved >= expected_end).then_some(saved)
        })
        .await;
        assert_eq!(saved, expected_end);
        replace_leader(&cluster).await;
    }
}
