//! Transactions, page changes and caches on real processes.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use surgepage_bench::ledger::{LedgerOptions, run_ledger};
use surgepage_client::native::{Operation, encode_record};
use surgepage_client::{Client, ClientError, FileId, PageId, Position, Transaction, Truncation};
use tokio::task::JoinSet;
use tokio::time::timeout;

use crate::harness::{TIMEOUT, TestCluster, encode_write, run_command, wait_until};

const PAGE: PageId = PageId::new(1, 1);

async fn increment_counter(transaction: Transaction, delay: Duration) -> Result<u8, ClientError> {
    let count = transaction.get_page(PAGE).await?.map_or(0, |page| page[0]).wrapping_add(1);
    if !delay.is_zero() {
        tokio::time::sleep(delay).await;
    }
    transaction.add_record(PAGE, Operation::Write { offset: 0, data: &[count] }).map(|()| count)
}

#[test]
fn ledger_demo_checks_transfers_through_a_crash_of_the_leader() {
    let report = run_command(&["demo", "--ledger", "--json"]).expect_json();
    assert!(report["violation"].is_null() && report["min_transfers_per_writer"].as_u64() > Some(0));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn cached_transfers_are_serializable_through_a_pause_of_the_leader() {
    let cluster = TestCluster::start().await;
    let options = LedgerOptions {
        file: 1,
        account_count: 30,
        skew: 0.9,
        writer_count: 6,
        cache_size: 1 << 20,
        duration: Duration::from_secs(3),
        is_uncoordinated: false,
    };
    let pause_leader = async {
        let (client, leader) = (cluster.connect(), cluster.find_leader().await);
        wait_until("transfers are saved", async || {
            client.get_saved_position().await.ok().filter(|end| *end > Position(1000))
        })
        .await;
        cluster.pause(leader);
        client.get_saved_position().await.unwrap();
        cluster.resume(leader);
    };
    let (report, ()) = tokio::join!(run_ledger(cluster.get_config(), options), pause_leader);
    assert_eq!(report.unwrap().violation, None);
}

#[tokio::test]
async fn slow_transaction_commits_on_a_page_that_others_keep_changing() {
    let (cluster, is_finished) = (TestCluster::start().await, Arc::new(AtomicBool::new(false)));
    let fast_writers = JoinSet::from_iter((0..4).map(|_| {
        let (client, is_finished) = (cluster.connect(), is_finished.clone());
        async move {
            let mut commit_count = 0u8;
            while !is_finished.load(Relaxed) {
                let function = |transaction| increment_counter(transaction, Duration::ZERO);
                client.run_transaction(function).await.unwrap();
                commit_count = commit_count.wrapping_add(1);
            }
            commit_count
        }
    }));
    let client = cluster.connect();
    let function = |transaction| increment_counter(transaction, Duration::from_millis(200));
    timeout(TIMEOUT, client.run_transaction(function)).await.unwrap().unwrap();
    is_finished.store(true, Relaxed);
    let expected_count = fast_writers.join_all().await.into_iter().fold(2, u8::wrapping_add);
    let function = |transaction| increment_counter(transaction, Duration::ZERO);
    assert_eq!(client.run_transaction(function).await.unwrap().value, expected_count);
}

#[tokio::test]
async fn page_changes_and_versions_name_the_positions_of_records() {
    let cluster = TestCluster::start().await;
    let (client, other_page) = (cluster.connect(), PageId::new(u128::MAX, 9));
    let writer = client.open_writer().await.unwrap();
    let mut batch = encode_write(other_page, 0, b"a");
    let first_end = Position(batch.len() as u64);
    batch.extend(encode_write(PAGE, 0, b"b"));
    let second_end = writer.append(batch).await.unwrap().end;
    let mut batch = Vec::new();
    encode_record(&mut batch, PageId::new(1, 5), Operation::Truncate).unwrap();
    let end = writer.append(batch).await.unwrap().end;

    let mut subscription = client.subscribe_page_changes(first_end);
    let (mut pages, mut truncations) = (Vec::new(), Vec::new());
    while truncations.is_empty() {
        let changes = timeout(TIMEOUT, subscription.read_changes()).await.unwrap().unwrap();
        pages.extend(changes.pages);
        truncations.extend(changes.truncations);
    }
    let truncation = Truncation { first_file: FileId(1), last_file: FileId(1), block_count: 5 };
    assert_eq!((pages, truncations), (vec![(PAGE, second_end)], vec![(truncation, end)]));
    let versions = client.get_page_versions(&[other_page, PAGE], end).await.unwrap();
    assert_eq!(Vec::from_iter(versions.iter().map(|v| v.last_change)), [first_end, second_end]);
}

/// Returns once the feed of `client` has reached `position`, and checks that `PAGE` is a hit there.
async fn wait_for_hit(client: &Client, position: Position, expected_byte: u8) {
    wait_until("the page is a hit", async || {
        let hit_count = client.get_cache_statistics().hit_count;
        assert_eq!(client.get_page(PAGE, position).await.unwrap().unwrap()[0], expected_byte);
        let statistics = client.get_cache_statistics();
        (statistics.hit_count > hit_count && statistics.feed_position >= position).then_some(())
    })
    .await
}

#[tokio::test]
async fn cache_serves_unchanged_pages_at_later_positions_until_accept_epoch() {
    let cluster = TestCluster::start().await;
    let client = cluster.connect().with_cache_size(1 << 20);
    let writer = cluster.connect().open_writer().await.unwrap();
    let old_end = writer.append(encode_write(PAGE, 0, &[1])).await.unwrap().end;
    wait_for_hit(&client, old_end, 1).await;

    let end = writer.append(encode_write(PageId::new(1, 2), 0, &[9])).await.unwrap().end;
    let statistics = wait_until("the feed has the batch", async || {
        Some(client.get_cache_statistics()).filter(|statistics| statistics.feed_position >= end)
    })
    .await;
    wait_for_hit(&client, end, 1).await;
    assert_eq!(client.get_cache_statistics().miss_count, statistics.miss_count);

    let end = writer.append(encode_write(PAGE, 0, &[2])).await.unwrap().end;
    wait_for_hit(&client, end, 2).await;
    assert_eq!(client.get_page(PAGE, old_end).await.unwrap().unwrap()[0], 1);
    client.accept_epoch().await.unwrap();
    assert_eq!(client.get_cache_statistics().used_bytes, 0);
    wait_for_hit(&client, end, 2).await;
}
