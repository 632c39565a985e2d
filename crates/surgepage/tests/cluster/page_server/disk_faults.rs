//! Bit rot, a full disk and a failed sync.

mod repairs;

use super::*;

#[tokio::test]
async fn scrub_finds_and_repairs_bit_rot() {
    let mut scenario = Scenario::start(2, LONG_HISTORY).await;
    scenario.cluster.update_config(|config| config.policy = "idle".to_owned()).unwrap();
    scenario.cluster.kill(SERVER);
    scenario.cluster.start_and_wait().await;
    scenario.append_leased_records(40_000).await;
    let end = scenario.history.end;
    let page_count =
        (scenario.wait_for_status("the log is applied", |status| status.applied == end).await)
            .stored_page_count;
    scenario.cluster.stop(SERVER).await.unwrap();
    flip_bytes(&scenario.get_data_directory().join("worker-0/images"), PAGE_SIZE);

    scenario.cluster.start_and_wait().await;
    scenario
        .wait_for_status("every page is repaired", |status| status.pages_repaired >= page_count)
        .await;
    scenario.append_records(40_000).await;
    scenario.assert_server_is_complete().await;
}

#[tokio::test]
async fn damaged_page_is_refused_while_no_other_copy_answers() {
    let mut scenario = Scenario::start(2, LONG_HISTORY).await;
    scenario.append_records(2 * MAX_APPLY_LAG_BYTES).await;
    scenario.cluster.stop(SERVER).await.unwrap();
    scenario.cluster.stop(OTHER_SERVER).await.unwrap();
    flip_bytes(&scenario.get_data_directory().join("worker-0/images"), PAGE_SIZE);
    scenario.cluster.start(SERVER).unwrap();
    scenario.wait_for_status("the server serves", |status| status.is_serving).await;

    let page_ids: Vec<_> = (0..256).map(|block| PageId::new(1, block)).collect();
    let client = scenario.client.with_timeout(Duration::from_millis(500));
    assert!(client.get_pages(&page_ids, scenario.history.end).await.is_err());
    scenario.wait_for_status("the damage is counted", |status| status.checksum_failures > 0).await;

    scenario.cluster.start_and_wait().await;
    scenario.history.assert_pages_match(&scenario.client, scenario.history.end).await;
}

/// Rebuilds the other server from one on which a page has rotted. Returns that page.
async fn rebuild_from_damaged_copy(scenario: &mut Scenario) -> PageId {
    const MARKER: &[u8] = b"these bytes rot";
    let page_id = PageId::new(2, 0);
    scenario.writer.append(encode_write(page_id, 0, MARKER)).await.unwrap();
    scenario.history.end = scenario.client.get_saved_position().await.unwrap();
    scenario.append_records(2 * MAX_APPLY_LAG_BYTES).await;
    if scenario.cluster.get_config().no_archive {
        // Otherwise the empty store may replay the whole log, which has the intact record.
        scenario.append_until_log_is_trimmed().await;
    }
    scenario.wait_until_history_expires().await;
    scenario.cluster.stop(SERVER).await.unwrap();
    scenario.cluster.wipe(OTHER_SERVER).unwrap();
    let path = scenario.get_data_directory().join("worker-0/images");
    let mut images = fs::read(&path).unwrap();
    images.chunks_mut(PAGE_SIZE).find(|image| image.starts_with(MARKER)).unwrap()[0] ^= 1;
    fs::write(path, images).unwrap();
    scenario.cluster.start(SERVER).unwrap();
    scenario.wait_for_status("the server serves", |status| status.is_serving).await;
    scenario.cluster.start_and_wait().await;
    scenario.cluster.kill(SERVER);
    scenario.history.assert_pages_match(&scenario.client, scenario.history.end).await;
    page_id
}

#[tokio::test]
async fn page_that_is_damaged_on_the_peer_is_rebuilt_from_the_archive() {
    let mut scenario = Scenario::start_with(2, SHORT_HISTORY, |config| {
        config.rereplication_timeout = Duration::from_secs(3);
        config.archive.as_mut().unwrap().upload_interval = Duration::from_millis(100);
    })
    .await;
    let page_id = rebuild_from_damaged_copy(&mut scenario).await;
    let page = scenario.client.get_page(page_id, scenario.history.end).await.unwrap();
    assert!(page.unwrap().starts_with(b"these bytes rot"));
}

#[tokio::test]
async fn damaged_page_without_an_archive_does_not_block_a_rebuild() {
    let mut scenario = Scenario::start(2, SHORT_HISTORY).await;
    let page_id = rebuild_from_damaged_copy(&mut scenario).await;
    scenario.cluster.start_and_wait().await;
    let error = scenario.client.get_page(page_id, scenario.history.end).await.unwrap_err();
    assert!(matches!(error, ClientError::Service(ServiceError::Corrupt { .. })), "{error}");
}

#[tokio::test]
async fn full_disk_stops_commits_until_it_has_room() {
    let mut scenario = Scenario::start(2, LONG_HISTORY).await;
    scenario.inject_fault(InjectedFault::FullDisk, LONG_HISTORY).await;
    scenario.append_records(500_000).await;
    let end = scenario.history.end;
    let status = scenario
        .wait_for_status("the disk is full", |status| status.is_disk_full && status.received == end)
        .await;
    assert!(status.checkpointed < end);
    scenario.cluster.kill(OTHER_SERVER);
    scenario.history.assert_pages_match(&scenario.client, end).await;

    scenario.inject_fault(InjectedFault::FullDisk, Duration::ZERO).await;
    scenario.append_records(MAX_APPLY_LAG_BYTES).await;
    scenario.wait_for_status("the disk has room", |status| !status.is_disk_full).await;
    scenario.assert_server_is_complete().await;
}

async fn assert_fault_stops_no_writer(fault: InjectedFault, expected_problem: &str) {
    let mut scenario = Scenario::start(2, LONG_HISTORY).await;
    scenario.inject_fault(fault, LONG_HISTORY).await;
    let appends = timeout(TIMEOUT, scenario.append_records(3 * MAX_APPLY_LAG_BYTES));
    appends.await.expect("the faulty copy stops no writer");
    let status = scenario.wait_for_status("it is not in sync", |status| !status.is_in_sync).await;
    assert!(status.received.bytes_since(status.applied) <= MAX_APPLY_LAG_BYTES, "{status:?}");
    wait_until("the status names the server", async || {
        let output = scenario.cluster.run_command(&["status"]).stdout;
        output.contains(&format!("({expected_problem}): page-server:0")).then_some(())
    })
    .await;
    scenario.history.assert_pages_match(&scenario.client, scenario.history.end).await;

    scenario.inject_fault(fault, Duration::ZERO).await;
    let status = scenario.wait_for_status("it has rejoined", |status| status.is_in_sync).await;
    assert!(scenario.history.end.bytes_since(status.applied) < MAX_APPLY_LAG_BYTES, "{status:?}");
    scenario.assert_server_is_complete().await;
}

#[tokio::test]
async fn copy_with_a_slow_disk_stops_no_writer_and_catches_up() {
    let fault = InjectedFault::SlowDisk { delay_micros: 2_000_000 };
    assert_fault_stops_no_writer(fault, "slow_copy").await;
}

#[tokio::test]
async fn copy_with_a_full_disk_stops_no_writer_and_catches_up() {
    assert_fault_stops_no_writer(InjectedFault::FullDisk, "full_copy").await;
}

#[tokio::test]
async fn failed_sync_stops_the_server_and_loses_nothing() {
    let mut scenario = Scenario::start(2, LONG_HISTORY).await;
    scenario.inject_fault(InjectedFault::FailedSync, LONG_HISTORY).await;
    scenario.append_records(2 << 20).await;
    let error =
        wait_until("the server exits", async || scenario.cluster.check_processes().err()).await;
    assert!(error.to_string().contains("cannot sync"), "{error}");
    scenario.cluster.kill(SERVER);
    scenario.assert_server_is_complete().await;
}
