//! Work that must go on while replay is at its limit.

use surgepage_archive::Archive;
use surgepage_client::native::{Operation, encode_record};
use surgepage_protocol::shard::{ShardId, ShardSet};

use super::*;

/// Returns a record with about 80 us of redo.
fn encode_costly_record(page_id: PageId, data: &[u8]) -> Vec<u8> {
    let mut record = Vec::new();
    encode_record(&mut record, page_id, Operation::Compute { round_count: 16_800, data }).unwrap();
    record
}

#[tokio::test]
async fn reads_that_wait_for_a_hot_page_do_not_hold_up_another_page() {
    const HOT_READ_COUNT: u64 = 300;
    let [hot_page, cold_page] = [0, 1].map(|block| PageId::new(2, block));
    let scenario =
        Scenario::start_with(1, LONG_HISTORY, |config| config.enable_test_features = true).await;
    let batch =
        [encode_costly_record(hot_page, &[]).repeat(1000), encode_write(cold_page, 0, &[1])]
            .concat();
    let position = Position(batch.len() as u64);
    let mut connection =
        open_connection(scenario.cluster.get_config(), Endpoint::Worker(WORKER)).await;
    let send_read = |request_id, page_id: PageId, position| {
        let page_ids = &[page_id.to_bytes()];
        let request = GetPages { position, epoch: ANY_EPOCH, wait_timeout: TIMEOUT, page_ids };
        connection.sender.send(|output| request.encode_as(FrameKind::GetPages, output, request_id));
    };
    (0..HOT_READ_COUNT).for_each(|request_id| send_read(request_id, hot_page, position));
    send_read(HOT_READ_COUNT, cold_page, position);
    // Its reply shows that the earlier reads wait for their position.
    send_read(HOT_READ_COUNT + 1, cold_page, Position(0));
    assert_eq!(connection.reader.read_frame().await.unwrap().request_id, HOT_READ_COUNT + 1);

    scenario.writer.append(batch).await.unwrap();
    let frame = connection.reader.read_frame().await.unwrap();
    assert_eq!((frame.request_id, frame.kind), (HOT_READ_COUNT, FrameKind::Page));
}

#[tokio::test]
async fn overdue_snapshot_does_not_wait_for_the_lag_to_fall() {
    let mut scenario = Scenario::start_with(1, LONG_HISTORY, |config| {
        config.archive.as_mut().unwrap().min_snapshot_distance = ByteSize::mib(1);
        // It keeps the lag above the fraction from which snapshots wait.
        config.policy = "age:0.93".to_owned();
    })
    .await;
    let archive = Archive::open(scenario.cluster.get_config()).await.unwrap();
    let shards = ShardSet((0..64).map(ShardId).collect());
    let mut page_ids = (0..2000).cycle().map(|block| PageId::new(2, block));
    wait_until("every shard has a snapshot from the overload", async || {
        // Each page stays pending until it is due.
        let records = page_ids.by_ref().take(100).flat_map(|id| encode_write(id, 0, &[1; 5000]));
        scenario.append_batch(&Vec::from_iter(records)).await;
        let starts = archive.find_replay_starts(&shards).await.unwrap();
        let is_recent = |start: &&Position| start.0 > 2 * MAX_APPLY_LAG_BYTES;
        (starts.values().filter(is_recent).count() == shards.0.len()).then_some(())
    })
    .await;
}
