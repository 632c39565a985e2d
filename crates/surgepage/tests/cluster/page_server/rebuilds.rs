//! Restarts, and lost or old disks.

mod archive_loads;
mod last_copies;
mod stalled_copies;

use surgepage_client::native::{Operation, encode_record};

use super::*;

#[tokio::test]
async fn only_copy_keeps_every_position_through_crashes() {
    let mut scenario = Scenario::start(1, LONG_HISTORY).await;
    let mut positions = Vec::new();
    for _ in 0..3 {
        scenario.append_records(MAX_APPLY_LAG_BYTES / 2).await;
        positions.push(scenario.history.end);
        scenario.cluster.kill(SERVER);
        scenario.cluster.start(SERVER).unwrap();
    }
    for position in positions {
        scenario.history.assert_pages_match(&scenario.client, position).await;
    }
}

#[tokio::test]
async fn stopped_server_has_committed_and_can_be_inspected() {
    let mut scenario = Scenario::start(1, LONG_HISTORY).await;
    scenario.append_records(MAX_APPLY_LAG_BYTES * 3 / 2).await;
    let end = scenario.history.end;
    let status =
        scenario.wait_for_status("the log is received", |status| status.received == end).await;
    let data_directory = scenario.get_data_directory();
    let inspect = ["inspect", data_directory.to_str().unwrap(), "--json"];
    run_command(&inspect).expect_error(1, "in use by another process");

    scenario.cluster.stop(SERVER).await.unwrap();
    let inspection = run_command(&inspect).expect_json();
    assert_eq!(inspection["checkpointed"], end.0);
    let applied = inspection["applied"].as_u64().unwrap();
    assert!((status.applied.0.max(end.0 - MAX_APPLY_LAG_BYTES)..=end.0).contains(&applied));

    scenario.cluster.update_config(|config| config.page_servers[0].worker_count = 2).unwrap();
    (scenario.cluster.run_command(&["page-server", "--id", "0"]))
        .expect_error(1, "worker_count is 2");
}

#[tokio::test]
async fn wiped_or_corrupt_store_is_copied_from_its_peer_under_load() {
    let mut scenario = Scenario::start(2, SHORT_HISTORY).await;
    for is_wiped in [true, false] {
        scenario.append_records(4 << 20).await;
        scenario.wait_until_history_expires().await;
        scenario.cluster.kill(SERVER);
        if is_wiped {
            scenario.cluster.wipe(SERVER).unwrap();
        } else {
            flip_bytes(&scenario.get_data_directory().join("worker-0/manifest"), 31);
        }
        scenario.cluster.start_all().unwrap();
        for _ in 0..100 {
            scenario.append_records(20_000).await;
            tokio::time::sleep(Duration::from_millis(2)).await;
        }
        scenario.assert_server_is_complete().await;
    }
    assert!(scenario.get_data_directory().join("worker-0.corrupt").exists());
}

#[tokio::test]
async fn rebuilding_both_copies_in_turn_keeps_leased_positions() {
    let mut scenario = Scenario::start(2, SHORT_HISTORY).await;
    scenario.append_records(1 << 20).await;
    scenario.wait_until_history_expires().await;
    scenario.append_leased_records(8 << 20).await;
    scenario.append_until_log_is_trimmed().await;
    for node in [OTHER_SERVER, SERVER] {
        scenario.cluster.wipe(node).unwrap();
        scenario.cluster.start_and_wait().await;
    }
    scenario.assert_server_is_complete().await;
}

#[tokio::test]
async fn frame_that_spans_more_than_the_lag_bound_is_indexed_in_parts() {
    const MAX_LAG_BYTES: u64 = 64 << 10;
    let mut scenario = Scenario::start(1, LONG_HISTORY).await;
    scenario.append_records(1 << 20).await;
    scenario.cluster.wipe(SERVER).unwrap();
    scenario
        .cluster
        .update_config(|config| config.max_apply_lag = ByteSize(MAX_LAG_BYTES))
        .unwrap();
    scenario.cluster.start(SERVER).unwrap();
    scenario
        .wait_for_status("the log is received", |status| {
            assert!(status.received.bytes_since(status.applied) <= MAX_LAG_BYTES, "{status:?}");
            status.received == scenario.history.end
        })
        .await;
    scenario.history.assert_pages_match(&scenario.client, scenario.history.end).await;
}

#[tokio::test]
async fn store_that_is_older_than_the_trimmed_log_is_rebuilt() {
    let mut scenario = Scenario::start(2, SHORT_HISTORY).await;
    scenario.append_records(1 << 20).await;
    scenario.cluster.stop(SERVER).await.unwrap();
    let old_files: Vec<_> = (fs::read_dir(scenario.get_data_directory().join("worker-0")).unwrap())
        .map(|entry| entry.unwrap().path())
        .map(|path| (fs::read(&path).unwrap(), path))
        .collect();
    scenario.cluster.start_and_wait().await;
    scenario.append_until_log_is_trimmed().await;
    // The replica would otherwise serve the trimmed log from its memory.
    scenario.cluster.kill_all();
    old_files.into_iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());
    scenario.assert_server_is_complete().await;
    assert!(scenario.cluster.read_log(SERVER).contains("the store, which will be rebuilt"));
}

#[tokio::test]
async fn crash_during_the_copy_of_history_restarts_it() {
    let mut scenario = Scenario::start(2, SHORT_HISTORY).await;
    scenario.append_records(40_000).await;
    scenario.wait_until_history_expires().await;
    scenario.append_leased_records(40_000).await;
    let (page_id, mut batch) = (PageId::new(2, 0), Vec::new());
    for _ in 0..1000 {
        encode_record(&mut batch, page_id, Operation::Image(&[1; PAGE_SIZE])).unwrap();
    }
    scenario.history.end = scenario.writer.append(batch).await.unwrap().end;
    scenario.cluster.wipe(SERVER).unwrap();
    let other_worker = WorkerId { server: ServerId(1), index: 0 };
    wait_until("the peer has written every version", async || {
        let status = scenario.client.call_worker(other_worker, &GetServerStatus {}).await.ok()?;
        (status.workers[0].checkpointed == scenario.history.end).then_some(())
    })
    .await;
    // Each version costs one read, so the page's history takes far longer than all other pages.
    let fault = InjectedFault::SlowDisk { delay_micros: 20_000 };
    let slow_down = InjectFault { fault, duration: LONG_HISTORY };
    scenario.client.call_worker(other_worker, &slow_down).await.unwrap();
    scenario.cluster.start(SERVER).unwrap();
    scenario.wait_for_status("history is being copied", |status| status.images_written > 150).await;
    scenario.cluster.kill(SERVER);
    scenario.cluster.kill(OTHER_SERVER);
    scenario.assert_server_is_complete().await;
    assert_eq!(
        scenario.client.get_page(page_id, scenario.leased_positions[0]).await.unwrap(),
        None
    );
}

#[tokio::test]
async fn status_names_the_missing_file_of_a_store_that_cannot_be_rebuilt_yet() {
    let mut scenario = Scenario::start(1, LONG_HISTORY).await;
    scenario.append_records(2 * MAX_APPLY_LAG_BYTES).await;
    scenario.cluster.stop_all().await.unwrap();
    fs::remove_file(scenario.get_data_directory().join("worker-0/images")).unwrap();
    scenario.cluster.start(SERVER).unwrap();
    let problem = crate::monitoring::wait_for_problem(&scenario.client, "store_corrupt").await;
    assert!(problem.cause.contains("images"), "{problem}");
    scenario.cluster.start_and_wait().await;
    scenario.wait_for_status("the store is rebuilt", |status| status.problems.is_empty()).await;
    scenario.history.assert_pages_match(&scenario.client, scenario.history.end).await;
}

#[tokio::test]
async fn only_copy_reopens_a_store_whose_bytes_were_wrong_at_its_start() {
    let mut scenario = Scenario::start(1, LONG_HISTORY).await;
    scenario.append_records(40_000).await;
    // Imported pages are in no log, so the page server then cannot use it.
    scenario.cluster.update_config(|config| config.is_imported = Some(true)).unwrap();
    let store_path = scenario.get_data_directory().join("worker-0");
    for is_restarted in [false, true] {
        scenario.cluster.stop(SERVER).await.unwrap();
        flip_bytes(&store_path.join("manifest"), 31);
        scenario.cluster.start(SERVER).unwrap();
        crate::monitoring::wait_for_problem(&scenario.client, "rebuild_failing").await;
        if is_restarted {
            scenario.cluster.kill(SERVER);
        }
        flip_bytes(&store_path.with_extension("corrupt").join("manifest"), 31);
        scenario.cluster.start_and_wait().await;
        scenario.history.assert_pages_match(&scenario.client, scenario.history.end).await;
        assert!(!store_path.with_extension("corrupt").exists());
    }
}

#[tokio::test]
async fn shard_is_copied_over_a_link_that_takes_seconds_for_one_request() {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let layout = ClusterLayout { log_replica_count: 1, ..Default::default() };
    let cluster = TestCluster::start_with(layout, |config| {
        (config.no_archive, config.shard_count, config.history) = (true, 1, SHORT_HISTORY);
        config.policy = "idle".to_owned();
        let peer = &mut config.page_servers[1];
        let address =
            std::mem::replace(&mut peer.address, listener.local_addr().unwrap().to_string());
        peer.listen_address = Some(address.clone());
        // The 32 pages of one request take 7 s.
        tokio::spawn(log_sources::run_slow_proxy(listener, address, 37_000));
    })
    .await;
    let mut scenario = Scenario::connect(cluster).await;
    let batch = (0..32).flat_map(|block| encode_write(PageId::new(1, block), 0, b"x"));
    scenario.history.end = scenario.writer.append(Vec::from_iter(batch)).await.unwrap().end;
    scenario.wait_until_history_expires().await;
    scenario.cluster.wipe(SERVER).unwrap();
    scenario.cluster.start(SERVER).unwrap();
    scenario
        .wait_for_status("the shard is copied", |status| {
            status.is_serving && status.stored_page_count == 32
        })
        .await;
}
