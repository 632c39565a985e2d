//! The last copy of pages or of log is neither deleted nor replaced with empty shards.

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
    cluster.update_config(|config| config.is_imported = false).unwrap();
    cluster.start_and_wait().await;
    cluster.stop_all().await.unwrap();
    cluster.update_config(|config| (config.no_archive, config.archive) = (true, None)).unwrap();
    let replica = cluster.list_nodes()[0];
    cluster.start(replica).unwrap();
    let error = wait_until("the replica exits", async || cluster.check_processes().err()).await;
    assert!(error.to_string().contains("is_imported = true"), "{error}");
    cluster.kill(replica);
    cluster.update_config(|config| config.is_imported = true).unwrap();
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

#[tokio::test]
async fn store_behind_the_trimmed_log_is_kept_until_another_copy_answers() {
    let mut scenario = Scenario::start(2, SHORT_HISTORY).await;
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
    scenario.cluster.kill_all();
    scenario.cluster.start(scenario.cluster.list_nodes()[0]).unwrap();
    old_files.into_iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());
    scenario.cluster.start(SERVER).unwrap();
    scenario
        .wait_for_status("the server reports its store", |status| {
            assert_eq!(status.stored_page_count, old_status.stored_page_count);
            status.problems.iter().any(|problem| problem.kind == "store_behind_log")
        })
        .await;
    scenario.assert_server_is_complete().await;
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
async fn empty_server_copies_the_pages_of_an_unrecorded_import_from_a_live_peer() {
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
            (config.no_archive, config.archive, config.is_imported) = (true, None, false)
        })
        .unwrap();
    cluster.start_and_wait().await;
    cluster.wipe(SERVER).unwrap();
    cluster.start_and_wait().await;
    cluster.kill(OTHER_SERVER);
    let page = cluster.connect().get_page(PageId::new(1, 0), Position(0)).await.unwrap();
    assert!(page.is_some_and(|page| page[..] == [7; PAGE_SIZE]), "the imported page is lost");
}
