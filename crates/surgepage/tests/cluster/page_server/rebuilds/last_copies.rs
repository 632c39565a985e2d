//! The last copy of pages or of log is neither deleted nor replaced with empty shards.

use surgepage_protocol::control::archive::ChangeServers;

use super::*;
use crate::monitoring::wait_for_problem;

#[tokio::test]
async fn empty_server_without_an_archive_waits_for_the_imported_pages() {
    let layout = ClusterLayout { log_replica_count: 1, ..Default::default() };
    let mut cluster = TestCluster::create(layout, |config| config.shard_count = 8);
    let directory = cluster.directory.path().join("pages");
    fs::create_dir(&directory).unwrap();
    fs::write(directory.join("1"), [7; PAGE_SIZE]).unwrap();
    cluster.run_command(&["import", directory.to_str().unwrap()]).expect_success();
    // An import by release 0.1.0 does not set the key.
    cluster.update_config(|config| config.is_imported = None).unwrap();
    cluster.start_and_wait().await;
    cluster.stop_all().await.unwrap();
    cluster.update_config(|config| (config.no_archive, config.archive) = (true, None)).unwrap();
    let replica = cluster.list_nodes()[0];
    cluster.start(replica).unwrap();
    let error = wait_until("the replica exits", async || cluster.check_processes().err()).await;
    assert!(error.to_string().contains("is_imported = true"), "{error}");
    cluster.kill(replica);
    cluster.update_config(|config| config.is_imported = Some(true)).unwrap();
    cluster.start_and_wait().await;
    let client = cluster.connect();
    for is_peer_down in [false, true] {
        cluster.wipe(SERVER).unwrap();
        if is_peer_down {
            cluster.start(SERVER).unwrap();
            wait_for_problem(&client, "rebuild_failing").await;
        }
        cluster.start_and_wait().await;
        cluster.kill(OTHER_SERVER);
        let page = client.get_page(PageId::new(1, 0), Position(0)).await.unwrap();
        assert!(page.is_some_and(|page| page[..] == [7; PAGE_SIZE]), "the imported page is lost");
    }
}

/// Stops the page servers, and gives the server under test a store that is behind the trimmed log.
/// Returns that store's page count.
async fn stop_with_stale_store(scenario: &mut Scenario) -> u64 {
    scenario.append_records(1 << 20).await;
    let end = scenario.history.end;
    let old_status =
        scenario.wait_for_status("the log is received", |status| status.received == end).await;
    scenario.cluster.stop(SERVER).await.unwrap();
    let old_files: Vec<_> = (fs::read_dir(scenario.get_data_directory().join("worker-0")).unwrap())
        .map(|entry| entry.unwrap().path())
        .map(|path| (fs::read(&path).unwrap(), path))
        .collect();
    scenario.cluster.start_and_wait().await;
    scenario.append_until_log_is_trimmed().await;
    // The replica would otherwise serve the trimmed log from its memory.
    scenario.cluster.stop_all().await.unwrap();
    old_files.into_iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());
    scenario.cluster.start(scenario.cluster.list_nodes()[0]).unwrap();
    old_status.stored_page_count
}

/// Starts the server under test, which must keep its `page_count` pages.
async fn assert_stale_store_is_kept(scenario: &Scenario, page_count: u64) {
    scenario.cluster.start(SERVER).unwrap();
    scenario
        .wait_for_status("the server reports its store", |status| {
            assert_eq!(status.stored_page_count, page_count);
            status.problems.iter().any(|problem| problem.kind == "store_behind_log")
        })
        .await;
}

#[tokio::test]
async fn store_behind_the_trimmed_log_is_kept_until_another_copy_answers() {
    let mut scenario = Scenario::start(2, SHORT_HISTORY).await;
    let page_count = stop_with_stale_store(&mut scenario).await;
    assert_stale_store_is_kept(&scenario, page_count).await;
    scenario.assert_server_is_complete().await;
}

#[tokio::test]
async fn store_behind_the_trimmed_log_is_kept_while_the_other_copy_has_a_damaged_page() {
    const MARKER: &[u8] = b"these bytes rot";
    let mut scenario = Scenario::start(2, SHORT_HISTORY).await;
    let batch = encode_write(PageId::new(2, 0), 0, MARKER);
    scenario.history.end = scenario.writer.append(batch).await.unwrap().end;
    let page_count = stop_with_stale_store(&mut scenario).await;
    let path = scenario.cluster.get_config().page_servers[1].data_directory.join("worker-0/images");
    let mut images = fs::read(&path).unwrap();
    images.chunks_mut(PAGE_SIZE).find(|image| image.starts_with(MARKER)).unwrap()[0] ^= 1;
    fs::write(path, images).unwrap();
    scenario.cluster.start(OTHER_SERVER).unwrap();
    scenario.history.assert_pages_match(&scenario.client, scenario.history.end).await;
    assert_stale_store_is_kept(&scenario, page_count).await;
}

#[tokio::test]
async fn new_archive_gets_the_log_that_a_stopped_server_still_needs() {
    let mut scenario = Scenario::start_with(1, LONG_HISTORY, |_| {}).await;
    scenario.append_records(40_000).await;
    scenario.cluster.stop(SERVER).await.unwrap();
    let stopped_position = scenario.history.end;
    let directory = scenario.cluster.directory.path();
    crate::archive::wait_until_archived(&scenario.client, stopped_position).await;
    fs::rename(directory.join("archive"), directory.join("lost")).unwrap();
    scenario.append_records(40_000).await;
    scenario.cluster.run_command(&["archive", "create"]).expect_success();

    // The replicas may trim everything that they report as archived.
    crate::archive::wait_until_archived(&scenario.client, scenario.history.end).await;
    let archive = surgepage_archive::Archive::open(scenario.cluster.get_config()).await.unwrap();
    assert_eq!(archive.read_batches(stopped_position).await.unwrap()[0].start, stopped_position);
}

#[tokio::test]
async fn empty_server_waits_for_the_pages_of_an_unrecorded_import() {
    let layout = ClusterLayout { log_replica_count: 1, ..Default::default() };
    let mut cluster = TestCluster::create(layout, |config| config.shard_count = 8);
    let directory = cluster.directory.path().join("pages");
    fs::create_dir(&directory).unwrap();
    fs::write(directory.join("1"), [7; PAGE_SIZE]).unwrap();
    cluster.run_command(&["import", directory.to_str().unwrap()]).expect_success();
    cluster.start_and_wait().await;
    cluster.stop_all().await.unwrap();
    cluster
        .update_config(|config| {
            (config.no_archive, config.archive, config.is_imported) = (true, None, None)
        })
        .unwrap();
    cluster.start_and_wait().await;
    cluster.kill(OTHER_SERVER);
    cluster.wipe(SERVER).unwrap();
    cluster.start(SERVER).unwrap();
    let problem = wait_for_problem(&cluster.connect(), "rebuild_failing").await;
    assert!(problem.cause.contains("is_imported = false"), "{problem}");
    cluster.start_and_wait().await;
    cluster.kill(OTHER_SERVER);
    let page = cluster.connect().get_page(PageId::new(1, 0), Position(0)).await.unwrap();
    assert!(page.is_some_and(|page| page[..] == [7; PAGE_SIZE]), "the imported page is lost");
}

#[tokio::test]
async fn log_that_began_without_an_archive_is_replayed_without_is_imported() {
    let layout = ClusterLayout { log_replica_count: 1, ..Default::default() };
    let cluster = TestCluster::create(layout, |config| {
        (config.no_archive, config.is_imported, config.shard_count) = (true, None, 8);
    });
    let replica = cluster.list_nodes()[0];
    cluster.start(replica).unwrap();
    let mut scenario = Scenario::connect(cluster).await;
    scenario.append_records(40_000).await;
    scenario.cluster.kill(replica);
    [replica, SERVER].into_iter().for_each(|node| scenario.cluster.start(node).unwrap());
    scenario.history.assert_pages_match(&scenario.client, scenario.history.end).await;
}

/// Moves the only copy of the shard to another server, and wipes that one just before the old copy
/// would be dropped. Returns `None` if the drop was faster.
async fn wipe_target_of_move() -> Option<Scenario> {
    let layout = ClusterLayout { log_replica_count: 1, page_server_count: 1, ..Default::default() };
    let cluster = TestCluster::start_with(layout, |config| {
        (config.no_archive, config.shard_count, config.history) = (true, 1, SHORT_HISTORY);
    })
    .await;
    let mut scenario = Scenario::connect(cluster).await;
    scenario.append_records(40_000).await;
    // The new server cannot replay the log of such a cluster.
    scenario.cluster.update_config(|config| config.is_imported = Some(true)).unwrap();
    scenario.cluster.add_page_server(&ClusterLayout::default()).unwrap();
    scenario.cluster.start(OTHER_SERVER).unwrap();
    scenario.cluster.run_command(&["servers", "add", "1"]).expect_success();
    scenario.client.call_leader(&ChangeServers::Drain(ServerId(0))).await.unwrap();
    let get_copies = async || scenario.client.get_shard_map().await.unwrap().shards.remove(0);
    wait_until("the new copy serves", async || {
        (get_copies().await.serving != [WORKER]).then_some(())
    })
    .await;
    scenario.cluster.pause(SERVER);
    scenario.cluster.wipe(OTHER_SERVER).unwrap();
    let is_kept = !get_copies().await.leaving.is_empty();
    is_kept.then_some(scenario)
}

#[tokio::test]
async fn moved_shard_is_kept_while_its_new_server_answers_without_it() {
    let scenario = wait_until("the wipe precedes the drop", wipe_target_of_move).await;
    scenario.cluster.start(OTHER_SERVER).unwrap();
    // The pause of the old copy outlasts the delay of its drop.
    let client = scenario.cluster.connect();
    wait_for_problem(&client, "rebuild_failing").await;
    tokio::time::sleep(Duration::from_secs(4)).await;
    scenario.cluster.resume(SERVER);
    scenario.history.assert_pages_match(&client, scenario.history.end).await;
}

#[tokio::test]
async fn drained_server_replaces_the_only_copy_from_the_whole_log() {
    let mut scenario = Scenario::start_with(2, SHORT_HISTORY, |config| {
        (config.no_archive, config.is_imported, config.copies) = (true, Some(false), 1);
        config.rereplication_timeout = Duration::from_secs(1);
    })
    .await;
    scenario.append_records(40_000).await;
    scenario.append_leased_records(40_000).await;
    scenario.cluster.run_command(&["servers", "drain", "0"]).expect_success();
    scenario.append_leased_records(40_000).await;
    scenario.cluster.kill(OTHER_SERVER);
    wait_until("the lost server is silent", async || {
        let status = scenario.client.call_leader(&GetReplicaStatus {}).await.ok()?;
        (!status.placement?.silent_servers.is_empty()).then_some(())
    })
    .await;
    scenario.cluster.run_command(&["servers", "add", "0"]).expect_success();
    scenario.cluster.run_command(&["servers", "drain", "1"]).expect_success();
    scenario.append_records(40_000).await;
    for &position in scenario.leased_positions.iter().chain([&scenario.history.end]) {
        scenario.history.assert_pages_match(&scenario.client, position).await;
    }
}
