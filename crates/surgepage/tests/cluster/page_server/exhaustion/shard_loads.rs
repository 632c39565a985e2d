//! A disk that has no room for the shards that it is to load.

use surgepage_client::FileId;
use surgepage_protocol::control::archive::ChangeServers;
use surgepage_protocol::control::page_server::GetStoredShardMap;

use super::*;

/// Starts a cluster whose server under test is on `disk`, and writes `page_count` pages of file 2.
async fn start_with_pages(disk: &Path, page_server_count: u32, page_count: u32) -> Scenario {
    let mut scenario = Scenario::start_with(page_server_count, MIN_HISTORY, |config| {
        config.page_servers[0].data_directory = disk.join("data");
        (config.no_archive, config.policy) = (true, "idle".to_owned());
    })
    .await;
    // An empty store would otherwise replay the whole log, and need no other copy.
    scenario.append_until_log_is_trimmed().await;
    let mut truncation = Vec::new();
    encode_record(&mut truncation, PageId::new(1, 0), Operation::Truncate).unwrap();
    scenario.append_batch(&truncation).await;
    for first_block in (0..page_count).step_by(512) {
        let blocks = first_block..first_block + 512;
        let batch =
            Vec::from_iter(blocks.flat_map(|block| encode_write(PageId::new(2, block), 0, &[1])));
        scenario.append_batch(&batch).await;
    }
    let end = scenario.history.end;
    scenario.wait_for_status("the log is applied", |status| status.applied == end).await;
    scenario.wait_until_history_expires().await;
    scenario
}

#[tokio::test]
async fn shards_that_do_not_fit_stop_no_writer_and_load_after_a_truncation() {
    let Some(disk) = mount_small_disk() else { return };
    let mut scenario = start_with_pages(&disk, 3, 21_504).await;
    scenario.client.call_leader(&ChangeServers::Drain(ServerId(2))).await.unwrap();
    scenario
        .wait_for_status("the disk limits the copy", |status| {
            let mut problems = status.problems.iter();
            status.is_disk_full || problems.any(|problem| problem.cause.contains("disk space"))
        })
        .await;
    scenario.append_batch(&encode_write(PageId::new(2, 0), 0, &[2])).await;
    let end = scenario.history.end;
    scenario.wait_for_status("the log is received", |status| status.received == end).await;

    let mut batch = Vec::new();
    encode_record(&mut batch, PageId::new(2, 1000), Operation::Truncate).unwrap();
    scenario.append_batch(&batch).await;
    wait_until("the drained server holds no shard", async || {
        scenario.client.call_leader(&ChangeServers::Remove(ServerId(2))).await.ok()
    })
    .await;
    scenario.cluster.kill(OTHER_SERVER);
    assert_eq!(scenario.client.get_file_size(FileId(2), scenario.history.end).await.unwrap(), 1000);
}

/// Creates a file at `path` that leaves 4 MiB of its disk free.
fn fill_disk(path: &Path) {
    let mut filler = fs::File::create(path).unwrap();
    std::io::copy(&mut std::io::repeat(1), &mut filler).unwrap_err();
    filler.set_len(filler.metadata().unwrap().len() - (4 << 20)).unwrap();
}

#[tokio::test]
async fn corrupt_store_is_deleted_for_its_rebuild_only_once_another_copy_answers() {
    let Some(disk) = mount_small_disk() else { return };
    let scenario = start_with_pages(&disk, 2, 13_312).await;
    scenario.cluster.stop(SERVER).await.unwrap();
    scenario.cluster.stop(OTHER_SERVER).await.unwrap();
    flip_bytes(&scenario.get_data_directory().join("worker-0/manifest"), 31);
    let filler_path = disk.join("filler");
    fill_disk(&filler_path);
    scenario.cluster.start(SERVER).unwrap();
    scenario.wait_for_status("the disk is full", |status| status.is_disk_full).await;
    wait_until("the server has found no other copy", async || {
        scenario.cluster.read_log(SERVER).contains("cannot delete a corrupt store").then_some(())
    })
    .await;
    assert!(scenario.get_data_directory().join("worker-0.corrupt/images").exists());
    fs::remove_file(filler_path).unwrap();
    scenario.cluster.start_and_wait().await;
    scenario.cluster.kill(OTHER_SERVER);
    assert_eq!(
        scenario.client.get_file_size(FileId(2), scenario.history.end).await.unwrap(),
        13_312
    );
}

#[tokio::test]
async fn corrupt_only_copy_is_deleted_for_its_rebuild_from_the_log() {
    let Some(disk) = mount_small_disk() else { return };
    let mut scenario = Scenario::start_with(1, MIN_HISTORY, |config| {
        (config.page_servers[0].data_directory, config.no_archive) = (disk.join("data"), true);
    })
    .await;
    scenario.append_records(40_000).await;
    scenario.cluster.stop(SERVER).await.unwrap();
    let store_path = scenario.get_data_directory().join("worker-0");
    flip_bytes(&store_path.join("manifest"), 31);
    fill_disk(&store_path.join("filler"));
    scenario.cluster.start(SERVER).unwrap();
    scenario.history.assert_pages_match(&scenario.client, scenario.history.end).await;
}

#[tokio::test]
async fn corrupt_store_is_kept_while_the_archive_has_a_damaged_pack() {
    let Some(disk) = mount_small_disk() else { return };
    let mut scenario = Scenario::start_with(1, MIN_HISTORY, |config| {
        config.page_servers[0].data_directory = disk.join("data");
    })
    .await;
    scenario.append_records(40_000).await;
    scenario.wait_until_history_expires().await;
    // A server that starts with pages takes the first snapshot at once.
    scenario.cluster.stop(SERVER).await.unwrap();
    scenario.cluster.start(SERVER).unwrap();
    let has_logged = |text| scenario.cluster.read_log(SERVER).contains(text).then_some(());
    wait_until("a snapshot exists", async || has_logged("wrote a snapshot")).await;
    scenario.cluster.stop(SERVER).await.unwrap();
    let list_paths = |path| fs::read_dir(path).unwrap().map(|entry| entry.unwrap().path());
    let pack_directory = scenario.cluster.directory.path().join("archive/packs");
    let pack_paths = Vec::from_iter(list_paths(pack_directory).flat_map(list_paths));
    pack_paths.iter().for_each(|path| flip_bytes(path, PAGE_SIZE));
    let store_path = scenario.get_data_directory().join("worker-0");
    flip_bytes(&store_path.join("manifest"), 31);
    fill_disk(&store_path.join("filler"));

    scenario.cluster.start(SERVER).unwrap();
    wait_until("the server has read the pack", async || {
        assert_eq!(has_logged("deleting a corrupt store"), None);
        has_logged("the archive object packs/")
    })
    .await;
    assert!(store_path.with_extension("corrupt").exists());
    pack_paths.iter().for_each(|path| flip_bytes(path, PAGE_SIZE));
    scenario.history.assert_pages_match(&scenario.client, scenario.history.end).await;
}

#[tokio::test]
async fn server_without_space_for_a_new_shard_map_drops_its_moved_shards() {
    let mut scenario = Scenario::start(3, LONG_HISTORY).await;
    scenario.append_records(1 << 20).await;
    scenario.wait_for_status("it has pages", |status| status.stored_page_count > 0).await;
    let temporary_path = scenario.get_data_directory().join("shard-map.toml.tmp");
    std::os::unix::fs::symlink("/dev/full", &temporary_path).unwrap();
    scenario.client.call_leader(&ChangeServers::Drain(ServerId(0))).await.unwrap();
    scenario.wait_for_status("it has no pages", |status| status.stored_page_count == 0).await;

    let version = scenario.client.get_cluster_status().await.shard_map.unwrap().version;
    fs::remove_file(temporary_path).unwrap();
    wait_until("the shard map is stored", async || {
        let map = scenario.client.call_worker(WORKER, &GetStoredShardMap {}).await.unwrap();
        map.filter(|map| map.version >= version)
    })
    .await;
}
