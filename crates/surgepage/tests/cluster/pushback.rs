//! Pushback and the live controls.

use std::time::Duration;

use bytesize::ByteSize;
use surgepage_client::native::{COMPUTE_ROUNDS_PER_MICROSECOND, Operation, encode_record};
use surgepage_client::{Client, PageId};
use surgepage_local_cluster::{ClusterLayout, NodeId};
use surgepage_protocol::ServerId;
use surgepage_protocol::control::page_server::WorkerStatus;
use surgepage_protocol::control::progress::Resource;

use crate::harness::{TIMEOUT, TestCluster, encode_write, wait_until};

async fn wait_for_workers(client: &Client, condition: &str, check: impl Fn(&WorkerStatus) -> bool) {
    wait_until(condition, async || {
        let mut servers = client.get_cluster_status().await.page_servers.into_iter();
        servers
            .all(|server| server.status.is_some_and(|status| status.workers.iter().all(&check)))
            .then_some(())
    })
    .await
}

/// Appends costly records to `page_count` pages until the leader names `resource` as the limit.
async fn write_until_limited(client: &Client, page_count: u32, resource: Resource) {
    let writer = client.open_writer().await.unwrap();
    let mut blocks = (0..page_count).cycle();
    let append_batches = async {
        loop {
            let mut batch = Vec::new();
            for block in blocks.by_ref().take(100) {
                let round_count = 1000 * COMPUTE_ROUNDS_PER_MICROSECOND / page_count.min(10);
                let operation = Operation::Compute { round_count, data: b"" };
                encode_record(&mut batch, PageId::new(1, block), operation).unwrap();
            }
            writer.append(batch).await.unwrap();
        }
    };
    let limit = wait_until("the resource limits writers", async || {
        let pushback = client.get_cluster_status().await.find_leader()?.pushback.clone();
        pushback.filter(|pushback| pushback.resource == resource)?.worker
    });
    tokio::select! {
        () = append_batches => {}
        _ = limit => {}
    }
}

#[tokio::test]
async fn page_that_is_written_faster_than_it_is_replayed_limits_writers() {
    let cluster = TestCluster::start().await;
    write_until_limited(&cluster.connect(), 1, Resource::PageChain).await;
}

#[tokio::test]
async fn copy_that_missed_costly_records_takes_their_versions_from_its_peer() {
    const PAGE_COUNT: u32 = 20;
    let layout = ClusterLayout { log_replica_count: 1, page_server_count: 2, ..Default::default() };
    let cluster = TestCluster::start_with(layout, |config| {
        (config.max_apply_lag, config.history) = (ByteSize::kb(200), 10 * TIMEOUT)
    })
    .await;
    let (client, [peer, server]) =
        (cluster.connect(), [0, 1].map(ServerId).map(NodeId::PageServer));
    let page_ids = Vec::from_iter((0..PAGE_COUNT).map(|block| PageId::new(1, block)));
    let (writer, mut history) = (client.open_writer().await.unwrap(), Vec::new());
    for index in 0..200u32 {
        let (round_count, data) = (100 * COMPUTE_ROUNDS_PER_MICROSECOND, &index.to_le_bytes());
        let mut batch = Vec::new();
        for page_id in page_ids.repeat(5) {
            encode_record(&mut batch, page_id, Operation::Compute { round_count, data }).unwrap();
        }
        let end = writer.append(batch).await.unwrap().end;
        history.push((end, client.get_pages(&page_ids, end).await.unwrap()));
        if index == 10 {
            wait_for_workers(&client, "it is durable", |worker| worker.checkpointed == end).await;
            cluster.kill(server);
        }
    }
    cluster.start(server).unwrap();
    wait_for_workers(&client, "both are in sync", |worker| worker.is_serving && worker.is_in_sync)
        .await;
    let status = client.get_cluster_status().await.page_servers.remove(1).status.unwrap();
    assert!(status.workers[0].versions_copied > 0);
    cluster.kill(peer);
    for (end, expected_pages) in history {
        assert!(client.get_pages(&page_ids, end).await.unwrap() == expected_pages, "at {end}");
    }
}

#[tokio::test]
async fn no_read_waits_for_seconds_of_redo() {
    let cluster = TestCluster::start().await;
    let (client, page_id, mut record) = (cluster.connect(), PageId::new(1, 0), Vec::new());
    let round_count = 1000 * COMPUTE_ROUNDS_PER_MICROSECOND;
    encode_record(&mut record, page_id, Operation::Compute { round_count, data: b"" }).unwrap();
    let writer = client.open_writer().await.unwrap();
    let end = writer.append(record.repeat(400)).await.unwrap().end;
    let error = writer.append(record.repeat(100_000)).await.unwrap_err();
    assert!(error.to_string().contains("of redo for page"), "{error}");
    assert_eq!(client.get_saved_position().await.unwrap(), end);
    assert!(client.get_page(page_id, end).await.unwrap().is_some());
}

#[tokio::test]
async fn capped_replay_limits_writers_by_apply_lag() {
    let cluster = TestCluster::start_with(ClusterLayout::default(), |config| {
        config.max_apply_lag = ByteSize::kb(200)
    })
    .await;
    cluster.run_command(&["override", "max-replay-share", "0.01"]).expect_success();
    let client = cluster.connect();
    write_until_limited(&client, 100_000, Resource::ApplyLag).await;
    let saved = client.get_saved_position().await.unwrap();
    let servers = client.get_cluster_status().await.page_servers.into_iter();
    let applied = servers.filter_map(|server| Some(server.status?.workers[0].applied)).max();
    assert!(saved.bytes_since(applied.unwrap()) <= 200_000, "{saved} {applied:?}");
}

#[tokio::test]
async fn overrides_reach_workers_survive_a_leader_change_and_expire() {
    let cluster = TestCluster::start().await;
    let client = cluster.connect();
    let run_override =
        |arguments: &[&str]| cluster.run_command(&[&["override"], arguments].concat());
    run_override(&["max-replay-share", "7"]).expect_error(2, "expected 0.01 to 1");
    run_override(&["max-apply-lag", "200 GB"]).expect_success();
    cluster.kill(cluster.find_leader().await);

    let writer = client.open_writer().await.unwrap();
    let position = writer.append(encode_write(PageId::new(1, 0), 0, &[1; 8000])).await.unwrap().end;
    let list = run_override(&["drain-backlog", "--for", "10m"]).expect_success();
    assert!(
        list.contains("max-apply-lag 200.0 GB for") && list.contains("drain-backlog"),
        "{list}"
    );
    wait_for_workers(&client, "the overrides apply", |worker| {
        worker.applied == position && worker.replay.max_apply_lag_bytes == 200_000_000_000
    })
    .await;

    run_override(&["max-apply-lag", "200GB", "--for", "200ms"]).expect_success();
    let configured_bytes = cluster.get_config().max_apply_lag.as_u64();
    wait_for_workers(&client, "the override expires", |worker| {
        worker.replay.max_apply_lag_bytes == configured_bytes
    })
    .await;
    assert_eq!(run_override(&["clear", "--json"]).expect_json(), serde_json::json!([]));
}

#[tokio::test]
async fn truncation_frees_the_memory_that_stopped_writers() {
    /// Two pages in each stripe make the index large, while the data stays small.
    const BLOCK_STEP: u32 = 1024;
    let layout = ClusterLayout {
        log_replica_count: 1,
        page_server_count: 1,
        memory_limit: ByteSize::mib(52),
        ..ClusterLayout::default()
    };
    let cluster = TestCluster::start_with(layout, |config| {
        (config.history, config.shard_count) = (Duration::from_secs(1), 4);
    })
    .await;
    let client = cluster.connect();
    let (writer, mut blocks) =
        (client.open_writer().await.unwrap(), (0..).step_by(BLOCK_STEP as _));
    let mut generate_batch = || -> Vec<u8> {
        let batch_blocks = blocks.by_ref().take(500).flat_map(|block| [block, block + 1]);
        batch_blocks.flat_map(|block| encode_write(PageId::new(1, block), 0, &[7; 600])).collect()
    };
    let refused_append = 'fill: loop {
        let mut pending = writer.submit(generate_batch(), None).await.unwrap();
        let pushback_count = writer.get_pushback_count();
        while tokio::time::timeout(Duration::from_millis(100), &mut pending).await.is_err() {
            if writer.get_pushback_count() > pushback_count + 6 {
                break 'fill pending;
            }
        }
    };
    let mut truncation = Vec::new();
    encode_record(&mut truncation, PageId::new(1, 1), Operation::Truncate).unwrap();
    let free_memory = async {
        client.open_writer().await.unwrap().append(truncation).await.unwrap();
        let full_end = refused_append.await.unwrap().end;
        while writer.append(generate_batch()).await.unwrap().end.0 < full_end.0 * 5 / 4 {}
        client.get_saved_position().await.unwrap()
    };
    let end = tokio::time::timeout(TIMEOUT, free_memory).await.unwrap();
    assert!(client.get_page(PageId::new(1, 0), end).await.unwrap().unwrap().starts_with(&[7; 600]));
    assert_eq!(client.get_page(PageId::new(1, BLOCK_STEP), end).await.unwrap(), None);
}
