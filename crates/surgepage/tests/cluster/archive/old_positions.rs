//! Reads of positions that only the archive has.

use std::fs;
use std::time::{Duration, SystemTime};

use surgepage_archive::{Archive, IndexPlan, SegmentRange};
use surgepage_client::{Client, ClientError, FileId, PageId, Position};
use surgepage_local_cluster::ClusterLayout;
use surgepage_protocol::ServiceError;

use super::{PAGE_SERVERS, shorten_intervals, wait_for_problem, wait_until_archived};
use crate::harness::{TestCluster, wait_until};
use crate::page_history::PageHistory;

/// Waits until no store has `position`.
async fn wait_until_expired(client: &Client, position: Position) {
    wait_until("the stores have dropped the position", async || {
        let result = client.without_old_positions().get_page(PageId::new(1, 0), position).await;
        matches!(result, Err(ClientError::Service(ServiceError::TooOld { .. }))).then_some(())
    })
    .await
}

#[tokio::test]
async fn old_positions_are_read_from_the_index_by_either_copy() {
    let cluster = TestCluster::start_with(ClusterLayout::default(), shorten_intervals).await;
    let (client, mut history) = (cluster.connect(), PageHistory::new());
    let writer = client.open_writer().await.unwrap();
    history.append_records(&writer, 20_000).await;
    wait_until_archived(&client, history.end).await;
    let (first_end, first_time) = (history.end, SystemTime::now());
    let first_size = client.get_file_size(FileId(1), first_end).await.unwrap();
    let read_page = |options: &[&str]| {
        let arguments = [&["get-page", "--page", "1:7", "--json"], options].concat();
        cluster.run_command(&arguments).expect_json()
    };
    let first_page = read_page(&[]);
    history.append_records(&writer, 18 << 20).await;
    let old_positions = [Position(0), first_end, Position(5_000_001), Position(17 << 20)];
    wait_until_expired(&client, old_positions[3]).await;
    history.assert_pages_match(&client, old_positions[3]).await;

    let archive = Archive::open(cluster.get_config()).await.unwrap();
    wait_until("the whole log is indexed", async || {
        let log = SegmentRange { start: Position(0), end: history.end };
        let plan = IndexPlan::new(archive.list_runs().await.unwrap(), log);
        (plan.count_unindexed_bytes() == 0).then_some(())
    })
    .await;
    let time = humantime::format_rfc3339_micros(first_time).to_string().replace('T', " ");
    assert_eq!(read_page(&["--at", &time.replace('Z', "+00")]), first_page);
    assert_eq!(read_page(&["--position", &format!("0/{:X}", first_end.0)]), first_page);

    // The restarted server has no cache, and can only use the index.
    let mut segments = Vec::from_iter(
        fs::read_dir(cluster.directory.path().join("archive/log/000000000")).unwrap(),
    );
    segments.sort_by_key(|entry| entry.as_ref().unwrap().path());
    segments.pop();
    segments.into_iter().for_each(|entry| fs::write(entry.unwrap().path(), []).unwrap());
    cluster.kill(PAGE_SERVERS[1]);
    cluster.start_and_wait().await;
    cluster.kill(PAGE_SERVERS[0]);
    for position in old_positions {
        history.assert_pages_match(&client, position).await;
    }
    assert_eq!(client.get_file_size(FileId(1), first_end).await.unwrap(), first_size);
    cluster.start_and_wait().await;
    cluster.pause(PAGE_SERVERS[1]);
    history.assert_pages_match(&client, first_end).await;
    assert_eq!(client.get_file_size(FileId(1), first_end).await.unwrap(), first_size);
}

#[tokio::test]
async fn index_grows_while_either_builder_is_paused() {
    let cluster = TestCluster::start_with(ClusterLayout::default(), shorten_intervals).await;
    let (client, mut history) = (cluster.connect(), PageHistory::new());
    let (writer, archive) = tokio::join!(client.open_writer(), Archive::open(cluster.get_config()));
    let (writer, archive) = (writer.unwrap(), archive.unwrap());
    for server in PAGE_SERVERS {
        cluster.pause(server);
        history.append_records(&writer, 20_000).await;
        wait_until("the other server has indexed the log", async || {
            let runs = archive.list_runs().await.unwrap();
            runs.iter().any(|run| run.range.end == history.end).then_some(())
        })
        .await;
        cluster.resume(server);
        cluster.start_and_wait().await;
    }
}

#[tokio::test]
async fn position_outside_the_retention_is_too_old_and_names_a_readable_one() {
    let cluster = TestCluster::start_with(ClusterLayout::default(), |config| {
        shorten_intervals(config);
        config.archive.as_mut().unwrap().retention = Duration::from_secs(1);
    })
    .await;
    let (client, mut history) = (cluster.connect(), PageHistory::new());
    let (writer, archive) = tokio::join!(client.open_writer(), Archive::open(cluster.get_config()));
    let (writer, archive) = (writer.unwrap(), archive.unwrap());
    history.append_records(&writer, 100_000).await;
    let expired = history.end;
    wait_until("retention has deleted the position", async || {
        history.append_records(&writer, 1 << 20).await;
        wait_until_archived(&client, history.end).await;
        // A pass records the log's start first. Its segments and runs are readable until deleted.
        (archive.read_log_start().await.unwrap() > expired
            && archive.list_next_segments(Position(0)).await.unwrap().is_empty()
            && archive.list_runs().await.unwrap().iter().all(|run| run.range.start >= expired))
        .then_some(())
    })
    .await;
    let error = client.get_page(PageId::new(1, 0), expired).await.unwrap_err();
    let ClientError::Service(ServiceError::TooOld { oldest_readable, .. }) = error else {
        panic!("expected too_old, got {error}");
    };
    assert!((expired + 1..=history.end).contains(&oldest_readable));
}

#[tokio::test]
async fn scrub_reports_a_damaged_segment_until_it_is_put_back() {
    let cluster = TestCluster::start_with(ClusterLayout::default(), |config| {
        shorten_intervals(config);
        config.archive.as_mut().unwrap().retention = Duration::from_secs(1);
    })
    .await;
    let (client, mut history) = (cluster.connect(), PageHistory::new());
    history.append_records(&client.open_writer().await.unwrap(), 20_000).await;
    wait_until_archived(&client, history.end).await;
    let mut segments =
        fs::read_dir(cluster.directory.path().join("archive/log/000000000")).unwrap();
    let path = segments.next().unwrap().unwrap().path();
    let original = fs::read(&path).unwrap();
    // The replicas compare only the header and the size.
    let mut damaged = original.clone();
    damaged[original.len() / 2] ^= 1;
    fs::write(&path, damaged).unwrap();
    let cause = wait_for_problem(&client, "archive_damaged").await;
    assert!(cause.contains(path.file_name().unwrap().to_str().unwrap()), "{cause}");
    fs::write(&path, original).unwrap();
    wait_until("the problem has ended", async || {
        let problems = client.get_cluster_status().await.problems;
        problems.iter().all(|entry| entry.problem.kind != "archive_damaged").then_some(())
    })
    .await
}
