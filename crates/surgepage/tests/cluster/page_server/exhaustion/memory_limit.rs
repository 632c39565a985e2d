//! Valid input whose index or history is larger than `memory_limit`.

use surgepage_archive::Archive;
use surgepage_client::FileId;
use surgepage_protocol::control::archive::ChangeServers;
use surgepage_protocol::shard::{ServerEntry, ShardId};

use super::*;

const MEMORY_LIMIT: ByteSize = ByteSize::mib(64);

fn encode_truncation(file: u128, block_count: u32) -> Vec<u8> {
    let mut record = Vec::new();
    encode_record(&mut record, PageId::new(file, block_count), Operation::Truncate).unwrap();
    record
}

/// Returns a batch that writes and drops `file_count` files, and then writes a page of file 2.
fn encode_temporary_files(file_count: u128) -> Vec<u8> {
    let records = (3..3 + file_count)
        .flat_map(|file| [encode_write(PageId::new(file, 0), 0, &[1]), encode_truncation(file, 0)]);
    records.chain([encode_write(PageId::new(2, 0), 0, &[7])]).flatten().collect()
}

impl Scenario {
    pub(super) async fn assert_memory_within_limit(&self) {
        let status = self.client.call_worker(WORKER, &GetServerStatus {}).await.unwrap();
        assert!(
            status.process.peak_memory_bytes <= status.memory_limit_bytes,
            "{:?}",
            status.process
        );
    }

    async fn assert_log_is_indexed_within_limit(&self) {
        self.wait_until_log_is_indexed().await;
        assert_eq!(self.client.get_file_size(FileId(2), self.history.end).await.unwrap(), 1);
    }

    /// Waits until the server under test has indexed the log, and checks its peak memory meanwhile.
    async fn wait_until_log_is_indexed(&self) {
        let mut received = Position(0);
        while received < self.history.end {
            let status =
                self.wait_for_status("indexing advances", |status| status.received > received);
            received = status.await.received;
            self.assert_memory_within_limit().await;
        }
    }
}

#[tokio::test]
async fn batch_whose_history_exceeds_the_memory_limit_is_indexed_as_it_expires() {
    let mut scenario = start_with_memory(MEMORY_LIMIT, SHORT_HISTORY).await;
    scenario.append_batch(&encode_temporary_files(420_000)).await;
    scenario.assert_log_is_indexed_within_limit().await;
    scenario.assert_full_service(1 << 20).await;
}

#[tokio::test]
async fn index_of_the_archive_takes_no_memory_that_a_large_batch_needs() {
    let cluster = TestCluster::start_with(ClusterLayout::default(), |config| {
        config.page_servers.iter_mut().for_each(|server| server.memory_limit = ByteSize::mib(160));
        config.history = LONG_HISTORY;
        config.archive.as_mut().unwrap().upload_interval = Duration::from_secs(1);
    });
    let mut scenario = Scenario::connect(cluster.await).await;
    scenario.append_batch(&encode_temporary_files(420_000)).await;
    scenario.wait_until_log_is_indexed().await;
    let archive = Archive::open(scenario.cluster.get_config()).await.unwrap();
    wait_until("the archive is indexed, or that is postponed", async || {
        let is_postponed = scenario.cluster.read_log(SERVER).contains("leaves no room to index");
        (is_postponed || !archive.list_runs().await.unwrap().is_empty()).then_some(())
    })
    .await;
    scenario.assert_memory_within_limit().await;
}

#[tokio::test]
async fn batches_whose_history_exceeds_the_memory_limit_are_readable_before_it_expires() {
    const PAGE_COUNT: u32 = 300_000;
    let mut scenario = start_with_memory(MEMORY_LIMIT, LONG_HISTORY).await;
    for file in [2, 3] {
        let page_ids = (0..PAGE_COUNT).map(|block| PageId::new(file, block));
        let records = page_ids.clone().flat_map(|page_id| encode_write(page_id, 0, &[7]));
        scenario.append_batch(&Vec::from_iter(records)).await;
        scenario.wait_until_log_is_indexed().await;
        for page_id in page_ids.rev().step_by(3000) {
            let page = scenario.client.get_page(page_id, scenario.history.end).await;
            assert!(page.unwrap().expect("the page is written").contains(&7));
        }
    }
}

#[tokio::test]
async fn truncations_that_remove_no_page_stay_within_the_memory_limit() {
    let mut scenario = start_with_memory(MEMORY_LIMIT, SHORT_HISTORY).await;
    scenario.append_batch(&encode_write(PageId::new(2, 0), 0, &[7])).await;
    scenario.append_batch(&encode_truncation(2, 1).repeat(900_000)).await;
    scenario.assert_log_is_indexed_within_limit().await;
}

#[tokio::test]
async fn smaller_server_catches_up_with_a_shorter_history() {
    let mut scenario = Scenario::start_with(2, LONG_HISTORY, |config| {
        config.page_servers[0].memory_limit = ByteSize::mib(52);
        config.page_servers[1].memory_limit = ByteSize::gib(1);
        config.policy = "idle".to_owned();
    })
    .await;
    scenario.cluster.stop(SERVER).await.unwrap();
    scenario.append_batch(&encode_write(PageId::new(2, 0), 0, &[6])).await;
    let old_position = scenario.history.end;
    scenario.append_batch(&encode_temporary_files(150_000)).await;
    scenario.cluster.start(SERVER).unwrap();
    scenario.assert_log_is_indexed_within_limit().await;
    // The other copy has kept the history.
    for _ in 0..20 {
        let page = scenario.client.get_page(PageId::new(2, 0), old_position).await;
        assert!(page.unwrap().expect("the page is written").contains(&6));
    }
    scenario.append_batch(&encode_write(PageId::new(2, 0), 0, &[8])).await;
}

#[tokio::test]
async fn rebuild_from_the_archive_stores_each_truncation_once() {
    let mut scenario = start_only_copy(|config| {
        config.page_servers[0].memory_limit = MEMORY_LIMIT;
        (config.history, config.shard_count) = (MIN_HISTORY, 4096);
    })
    .await;
    scenario.append_batch(&encode_temporary_files(2000)).await;
    wait_until("the log is archived", async || {
        let status = scenario.client.call_leader(&GetReplicaStatus {}).await.unwrap();
        (status.archive?.archived >= scenario.history.end).then_some(())
    })
    .await;
    scenario.wait_until_history_expires().await;
    scenario.cluster.kill(SERVER);
    fs::remove_dir_all(scenario.get_data_directory()).unwrap();
    scenario.cluster.start_and_wait().await;
    scenario.assert_log_is_indexed_within_limit().await;
}

#[tokio::test]
async fn sorting_the_archived_log_takes_its_memory_from_the_cache() {
    let mut scenario = start_only_copy(|config| {
        config.page_servers[0].memory_limit = ByteSize::mib(80);
        (config.history, config.shard_count, config.copies) = (MIN_HISTORY, 2048, 1);
    })
    .await;
    // The workers need only be in the shard map, so this server never answers.
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let (id, address) = (ServerId(9), listener.local_addr().unwrap().to_string());
    let server = ServerEntry { id, address, zone: None, worker_count: 64, is_draining: false };
    scenario.client.call_leader(&ChangeServers::Add(server)).await.unwrap();
    let directory = scenario.cluster.directory.path().join("archive/shard-log/indexes");
    while !directory.exists() {
        assert!(scenario.history.end < Position(1 << 30), "no chunk is written");
        scenario.append_records(8 << 20).await;
        scenario.history.assert_pages_match(&scenario.client, scenario.history.end).await;
    }
    scenario.assert_memory_within_limit().await;
}

#[tokio::test]
async fn shards_that_do_not_fit_in_memory_stop_no_writer() {
    let mut scenario = Scenario::start_with(3, LONG_HISTORY, |config| {
        config.page_servers[0].memory_limit = ByteSize::mib(52);
        (config.no_archive, config.policy) = (true, "idle".to_owned());
    })
    .await;
    for first_file in (2..).step_by(500) {
        let records = (first_file..first_file + 500).flat_map(|file| {
            [encode_write(PageId::new(file, 0), 0, &[1]), encode_truncation(file, 0)]
        });
        scenario.append_batch(&Vec::from_iter(records.flatten())).await;
        let end = scenario.history.end;
        let status = scenario.wait_for_status("the log is applied", |status| status.applied == end);
        if status.await.replay.memory_usage > 0.8 {
            break;
        }
    }
    scenario.client.call_leader(&ChangeServers::Drain(ServerId(2))).await.unwrap();
    let status = scenario.wait_for_status("the copy is deferred or complete", |status| {
        let mut problems = status.problems.iter();
        status.ready_shard_count == 64
            || problems.any(|problem| problem.cause.contains("no memory"))
    });
    assert!(status.await.replay.memory_usage < 0.9);
    scenario.append_batch(&encode_write(PageId::new(2, 0), 0, &[2])).await;
}

/// Returns a cluster whose server under test loads shards from an archive that refuses uploads.
async fn start_blocked_archive_load(upload_interval: Duration) -> Scenario {
    let mut scenario = Scenario::start_with(4, MIN_HISTORY, |config| {
        config.rereplication_timeout = Duration::from_secs(3);
        config.archive.as_mut().unwrap().upload_interval = upload_interval;
    })
    .await;
    let staging_path = scenario.cluster.directory.path().join("archive/staging");
    wait_until("no write is in progress", async || {
        fs::remove_dir(&staging_path).and_then(|()| fs::write(&staging_path, [])).ok()
    })
    .await;
    scenario.append_records(100_000).await;
    scenario.wait_until_history_expires().await;
    // A server that started late has caused moves, and a leaving copy would serve again.
    let map = wait_until("no shard moves", async || {
        let map = scenario.client.get_shard_map().await.unwrap();
        map.shards.iter().all(|copies| !copies.is_moving()).then_some(map)
    })
    .await;
    let copies = map.shards.iter().find(|copies| !copies.serving.contains(&WORKER)).unwrap();
    let log_bytes = scenario.cluster.read_log(SERVER).len();
    copies
        .serving
        .iter()
        .for_each(|worker| scenario.cluster.kill(NodeId::PageServer(worker.server)));
    // Without a drain, the peers' return would withdraw the shards from the map.
    for worker in &copies.serving {
        scenario.client.call_leader(&ChangeServers::Drain(worker.server)).await.unwrap();
    }
    wait_until("the load starts", async || {
        scenario.cluster.read_log(SERVER)[log_bytes..]
            .contains("loading from the archive")
            .then_some(())
    })
    .await;
    scenario
}

#[tokio::test]
async fn load_from_the_archive_ends_when_the_peers_return() {
    let mut scenario = start_blocked_archive_load(5 * TIMEOUT).await;
    scenario.cluster.start_all().unwrap();
    scenario.append_records(100_000).await;
    scenario.wait_until_history_expires().await;
    scenario.history.assert_pages_match(&scenario.client, scenario.history.end).await;
}

#[tokio::test]
async fn load_from_an_archive_without_uploads_lets_history_expire() {
    let mut scenario = start_blocked_archive_load(MIN_HISTORY).await;
    scenario.append_records(100_000).await;
    scenario.wait_until_history_expires().await;
}

#[tokio::test]
async fn load_of_a_page_whose_history_exceeds_the_memory_limit_stays_within_it() {
    const VERSION_COUNT: usize = 100;
    let mut scenario = Scenario::start_with(2, LONG_HISTORY, |config| {
        config.copies = 1;
        config.page_servers[0].memory_limit = ByteSize::mib(96);
    })
    .await;
    let map = scenario.client.get_shard_map().await.unwrap();
    let is_on_other_server = |page_id: &PageId| {
        map.shards[ShardId::for_page(*page_id, 64).0 as usize].serving != [WORKER]
    };
    let page_id = (2..).map(|file| PageId::new(file, 0)).find(is_on_other_server).unwrap();
    let mut positions = Vec::new();
    for version in 0..VERSION_COUNT {
        let batch = encode_write(page_id, 0, &[version as u8; 4096]).repeat(256);
        scenario.append_batch(&batch).await;
        positions.push(scenario.history.end);
    }
    // A server that has shards takes the others' history from the archive, not from the log.
    crate::archive::wait_until_archived(&scenario.client, scenario.history.end).await;
    scenario.cluster.wipe(OTHER_SERVER).unwrap();
    scenario.cluster.stop_all().await.unwrap();
    let shorten_timeout =
        |config: &mut ClusterConfig| config.rereplication_timeout = Duration::from_secs(1);
    scenario.cluster.update_config(shorten_timeout).unwrap();
    scenario.cluster.start(SERVER).unwrap();
    scenario.cluster.start(scenario.cluster.list_nodes()[0]).unwrap();
    scenario.client.call_leader(&ChangeServers::Drain(ServerId(1))).await.unwrap();
    for (version, position) in positions.into_iter().enumerate() {
        let page = scenario.client.get_page(page_id, position).await.unwrap().unwrap();
        assert_eq!(page[..4096], [version as u8; 4096]);
    }
    scenario.assert_memory_within_limit().await;
}
