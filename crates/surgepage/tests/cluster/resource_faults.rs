//! Slow disks, scarce memory and idle shards: faults that other page servers have had.

use std::io::Write;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::time::Duration;

use bytesize::ByteSize;
use surgepage_client::{Client, PageId, Position};
use surgepage_local_cluster::{ClusterLayout, NodeId};
use surgepage_protocol::control::node::{InjectFault, InjectedFault};
use surgepage_protocol::control::page_server::{GetServerStatus, ServerStatus};
use surgepage_protocol::{ServerId, WorkerId};

use crate::harness::{BINARY, TIMEOUT, TestCluster, encode_write, wait_until};
use crate::page_history::PageHistory;

const WORKER: WorkerId = WorkerId { server: ServerId(0), index: 0 };

async fn start_small_server() -> TestCluster {
    let layout = ClusterLayout {
        log_replica_count: 1,
        page_server_count: 1,
        memory_limit: ByteSize::mib(128),
        ..ClusterLayout::default()
    };
    TestCluster::start_with(layout, |config| config.history = Duration::from_secs(1)).await
}

async fn get_server_status(client: &Client) -> ServerStatus {
    client.call_worker(WORKER, &GetServerStatus {}).await.unwrap()
}

async fn delay_disk(client: &Client, delay: Duration, duration: Duration) {
    let fault = InjectedFault::SlowDisk { delay_micros: delay.as_micros() as u64 };
    client.call_worker(WORKER, &InjectFault { fault, duration }).await.unwrap();
}

async fn assert_memory_within_limit(client: &Client) {
    let status = get_server_status(client).await;
    assert!(status.process.peak_memory_bytes <= status.memory_limit_bytes, "{:?}", status.process);
}

#[tokio::test]
async fn stalled_commit_blocks_neither_indexing_nor_reads_from_memory() {
    let cluster = start_small_server().await;
    let (client, mut history) = (cluster.connect(), PageHistory::new());
    let writer = client.open_writer().await.unwrap();
    delay_disk(&client, 5 * TIMEOUT, 5 * TIMEOUT).await;
    for _ in 0..4 {
        history.append_records(&writer, 100_000).await;
        history.assert_pages_match(&client, history.end).await;
        tokio::time::sleep(Duration::from_millis(300)).await;
    }
    assert_eq!(get_server_status(&client).await.workers[0].checkpointed, Position(0));
}

#[tokio::test]
async fn disk_that_is_slower_than_the_log_costs_bounded_memory() {
    let cluster = start_small_server().await;
    let (client, mut history) = (cluster.connect(), PageHistory::new());
    delay_disk(&client, Duration::from_secs(1), Duration::from_secs(5)).await;
    history.append_records(&client.open_writer().await.unwrap(), 160 << 20).await;
    history.assert_pages_match(&client, history.end).await;
    assert_memory_within_limit(&client).await;
}

#[tokio::test]
async fn small_records_on_many_pages_fit_in_memory_through_repeated_crashes() {
    const PAGE_COUNT: u32 = 30_000;
    const ROUND_COUNT: u8 = 40;
    let cluster = start_small_server().await;
    let (client, node) = (cluster.connect(), NodeId::PageServer(WORKER.server));
    let writer = client.open_writer().await.unwrap();
    let page_ids: Vec<_> = (0..PAGE_COUNT).map(|block| PageId::new(1, block)).collect();
    for round in 0..ROUND_COUNT {
        let records = page_ids
            .iter()
            .flat_map(|id| encode_write(*id, round.into(), &[round ^ id.block as u8]));
        writer.append(records.collect::<Vec<_>>()).await.unwrap();
        if round == ROUND_COUNT / 2 {
            assert_memory_within_limit(&client).await;
        }
        if round >= ROUND_COUNT / 2 && round % 4 == 0 {
            cluster.kill(node);
            cluster.start(node).unwrap();
        }
    }
    let saved = client.get_saved_position().await.unwrap();
    for page_ids in page_ids.chunks(1000) {
        for (id, page) in page_ids.iter().zip(client.get_pages(page_ids, saved).await.unwrap()) {
            let expected: Vec<_> = (0..ROUND_COUNT).map(|round| round ^ id.block as u8).collect();
            assert!(page.unwrap().starts_with(&expected), "page {id} is wrong");
        }
    }
    assert_memory_within_limit(&client).await;
}

#[tokio::test]
async fn server_without_records_stays_readable_and_holds_nothing_back() {
    let layout = ClusterLayout { log_replica_count: 1, ..ClusterLayout::default() };
    let cluster = TestCluster::start_with(layout, |config| {
        (config.copies, config.max_apply_lag) = (1, ByteSize::mb(8));
    })
    .await;
    let client = cluster.connect();
    let (map, written_page) = (client.get_shard_map().await.unwrap(), PageId::new(0, 0));
    let mut page_ids = (1..).map(|file| PageId::new(file, 0));
    let idle_page =
        page_ids.find(|id| map.get_copies(*id) != map.get_copies(written_page)).unwrap();
    let writer = client.open_writer().await.unwrap();
    for _ in 0..70 {
        let appended = writer.append(encode_write(written_page, 0, &[7; 4000]).repeat(256)).await;
        assert_eq!(client.get_page(idle_page, appended.unwrap().end).await.unwrap(), None);
    }
    wait_until("the log is trimmed", async || {
        (client.get_cluster_status().await.find_leader()?.trimmed > Position(0)).then_some(())
    })
    .await;
}

#[tokio::test]
async fn replica_serves_while_nobody_reads_its_standard_error() {
    let layout = ClusterLayout { log_replica_count: 1, ..ClusterLayout::default() };
    let cluster = TestCluster::create(layout, |_| {});
    let (_reader, mut writer) = UnixStream::pair().unwrap();
    writer.set_nonblocking(true).unwrap();
    while writer.write(&[0; 1024]).is_ok() {}
    writer.set_nonblocking(false).unwrap();
    let _replica = tokio::process::Command::new(BINARY)
        .args(["log-server", "--id", "0", "--cluster"])
        .arg(cluster.get_config_path())
        .stderr(OwnedFd::from(writer))
        .kill_on_drop(true)
        .spawn()
        .unwrap();
    cluster.connect().open_writer().await.unwrap();
}
