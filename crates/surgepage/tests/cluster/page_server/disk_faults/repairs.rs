//! The scrub and the repair of retained versions, and the locks on a store's files.

use std::os::unix::fs::FileExt;

use surgepage_client::native::{Operation, encode_record};
use surgepage_protocol::control::archive::ChangeServers;
use surgepage_protocol::control::page_server::GetFileSize;

use super::*;

const PAGE_ID: PageId = PageId::new(2, 0);

fn build_image(version: usize) -> [u8; PAGE_SIZE] {
    [version as u8 + 1; PAGE_SIZE]
}

/// Stops `server`, and flips a bit of its image of `version`.
async fn damage_version(scenario: &Scenario, server: ServerId, version: usize) {
    scenario.cluster.stop(NodeId::PageServer(server)).await.unwrap();
    let directory = &scenario.cluster.get_config().page_servers[server.0 as usize].data_directory;
    let path = directory.join("worker-0/images");
    let mut images = fs::read(&path).unwrap();
    images.chunks_mut(PAGE_SIZE).find(|image| **image == build_image(version)).unwrap()[0] ^= 1;
    fs::write(path, images).unwrap();
}

/// The last resort of a repair.
#[derive(Clone, Copy, PartialEq)]
enum Source {
    Peer,
    Archive,
    Log,
}

/// Writes three versions of a page, and damages the version `damaged_versions[N]` on server N.
async fn start_with_damage(
    damaged_versions: &[usize],
    source: Source,
) -> (Scenario, Vec<Position>) {
    let mut scenario = Scenario::start_with(2, LONG_HISTORY, |config| {
        (config.no_archive, config.policy) = (source != Source::Archive, "idle".to_owned());
    })
    .await;
    // Imported pages are in no log, so the restarted servers then cannot use it.
    let is_imported = Some(source == Source::Peer);
    scenario.cluster.update_config(|config| config.is_imported = is_imported).unwrap();
    let mut positions = Vec::new();
    for version in 0..3 {
        let mut batch = Vec::new();
        encode_record(&mut batch, PAGE_ID, Operation::Image(&build_image(version))).unwrap();
        let end = *positions.push_mut(scenario.writer.append(batch).await.unwrap().end);
        for server in [0, 1].map(ServerId) {
            wait_until("the version is applied", async || {
                let worker = WorkerId { server, index: 0 };
                let status = scenario.client.call_worker(worker, &GetServerStatus {}).await.ok()?;
                (status.workers[0].applied == end).then_some(())
            })
            .await;
        }
    }
    for (server, &version) in (0..).map(ServerId).zip(damaged_versions) {
        damage_version(&scenario, server, version).await;
    }
    scenario.cluster.start_and_wait().await;
    (scenario, positions)
}

/// Returns the page at `position` from the server under test, unless it refuses.
async fn read_own_copy(scenario: &Scenario, position: Position) -> Option<Vec<u8>> {
    let mut connection =
        open_connection(scenario.cluster.get_config(), Endpoint::Worker(WORKER)).await;
    let page_ids = &[PAGE_ID.to_bytes()];
    let request = GetPages { position, epoch: ANY_EPOCH, wait_timeout: TIMEOUT, page_ids };
    connection.sender.send(|output| request.encode_as(FrameKind::GetPages, output, 0));
    let frame = connection.reader.read_frame().await.unwrap();
    (frame.kind == FrameKind::Page).then(|| frame.body.to_vec())
}

async fn assert_versions_are_intact(scenario: &Scenario, positions: &[Position]) {
    scenario.cluster.kill(OTHER_SERVER);
    for (version, &position) in positions.iter().enumerate() {
        let page = read_own_copy(scenario, position).await;
        assert!(page.is_some_and(|page| page == build_image(version)), "version {version} is lost");
    }
}

#[tokio::test]
async fn repair_skips_a_version_that_is_damaged_on_the_peer() {
    for damaged_versions in [[2, 1], [0, 2]] {
        let (scenario, positions) = start_with_damage(&damaged_versions, Source::Peer).await;
        let position = positions[damaged_versions[0]];
        wait_until("the version is repaired", async || read_own_copy(&scenario, position).await)
            .await;
        assert_versions_are_intact(&scenario, &positions).await;
    }
}

#[tokio::test]
async fn version_that_is_damaged_on_every_copy_is_repaired_from_the_archive_or_the_log() {
    for (version, source) in [(0, Source::Archive), (2, Source::Archive), (1, Source::Log)] {
        let (scenario, positions) = start_with_damage(&[version; 2], source).await;
        let position = positions[version];
        wait_until("the version is repaired", async || read_own_copy(&scenario, position).await)
            .await;
        assert_versions_are_intact(&scenario, &positions).await;
    }
}

#[tokio::test]
async fn repair_of_a_page_whose_history_exceeds_the_memory_limit_stays_within_it() {
    let scenario = Scenario::start_with(1, LONG_HISTORY, |config| {
        config.policy = "idle".to_owned();
        config.page_servers[0].memory_limit = ByteSize::mib(96);
    })
    .await;
    let mut batch = Vec::new();
    encode_record(&mut batch, PAGE_ID, Operation::Image(&build_image(0))).unwrap();
    let first = scenario.writer.append(batch).await.unwrap().end;
    scenario.wait_for_status("the image is applied", |status| status.applied == first).await;
    let mut versions = vec![(first, build_image(0))];
    for version in 2..80 {
        let (data, mut expected) = ([version; 4096], build_image(0));
        expected[..data.len()].copy_from_slice(&data);
        let batch = encode_write(PAGE_ID, 0, &data).repeat(256);
        versions.push((scenario.writer.append(batch).await.unwrap().end, expected));
    }
    damage_version(&scenario, ServerId(0), 0).await;
    scenario.cluster.start_and_wait().await;
    // Each part of the history has its own download, so the timeout applies to each.
    let mut previous_count = 0;
    while read_own_copy(&scenario, first).await.is_none() {
        previous_count = wait_until("the repair advances", async || {
            let count = scenario.cluster.read_log(SERVER).matches("of a page's history").count();
            (count > previous_count || read_own_copy(&scenario, first).await.is_some())
                .then_some(count)
        })
        .await;
    }
    for (position, expected) in versions {
        assert!(read_own_copy(&scenario, position).await.unwrap() == expected, "at {position}");
    }
}

#[tokio::test]
async fn repair_from_the_archive_includes_the_records_that_are_not_archived_yet() {
    let mut scenario = Scenario::start_with(1, SHORT_HISTORY, |config| {
        config.policy = "idle".to_owned();
        config.archive.as_mut().unwrap().upload_interval = Duration::from_millis(500);
    })
    .await;
    let mut batch = Vec::new();
    encode_record(&mut batch, PAGE_ID, Operation::Image(&build_image(0))).unwrap();
    scenario.history.end = scenario.writer.append(batch).await.unwrap().end;
    scenario.append_records(40_000).await;
    let end = scenario.history.end;
    scenario.wait_for_status("the log is applied", |status| status.applied == end).await;
    scenario.wait_until_history_expires().await;
    damage_version(&scenario, ServerId(0), 0).await;
    scenario.cluster.start(SERVER).unwrap();

    // The page changes all the time, so the archive never has its newest record.
    let (mut expected_page, mut offsets) = (build_image(0), (0..PAGE_SIZE).cycle());
    wait_until("the page is repaired", async || {
        let offset = offsets.next().unwrap();
        expected_page[offset] += 1;
        let batch = encode_write(PAGE_ID, offset as u16, &expected_page[offset..][..1]);
        let position = scenario.writer.append(batch).await.unwrap().end;
        let page = scenario.client.get_page(PAGE_ID, position).await.ok()?;
        assert!(page.unwrap()[..] == expected_page);
        Some(())
    })
    .await;
}

#[tokio::test]
async fn copy_keeps_the_versions_before_one_that_is_damaged_everywhere() {
    for damaged_version in [1, 2] {
        let (scenario, positions) = start_with_damage(&[damaged_version; 2], Source::Peer).await;
        scenario.cluster.wipe(SERVER).unwrap();
        scenario.cluster.start_and_wait().await;
        scenario.cluster.kill(OTHER_SERVER);
        for (version, position) in positions.into_iter().enumerate() {
            let expected = (version != damaged_version).then(|| build_image(version).to_vec());
            assert!(read_own_copy(&scenario, position).await == expected, "version {version}");
        }
    }
}

#[tokio::test]
async fn move_copies_no_damage_that_the_log_can_repair() {
    let mut scenario = Scenario::start_with(1, SHORT_HISTORY, |config| {
        (config.no_archive, config.policy) = (true, "idle".to_owned());
    })
    .await;
    let mut batch = Vec::new();
    encode_record(&mut batch, PAGE_ID, Operation::Image(&build_image(0))).unwrap();
    let end = scenario.writer.append(batch).await.unwrap().end;
    scenario.history.end = end;
    scenario.wait_for_status("the log is applied", |status| status.applied == end).await;
    scenario.wait_until_history_expires().await;
    damage_version(&scenario, ServerId(0), 0).await;
    scenario.cluster.start_and_wait().await;
    scenario.cluster.add_page_server(&ClusterLayout::default()).unwrap();
    scenario.cluster.start(OTHER_SERVER).unwrap();
    run_until_success(&scenario, &["servers", "add", "1"]).await;
    run_until_success(&scenario, &["servers", "drain", "0"]).await;
    scenario.cluster.kill(SERVER);
    let page = scenario.cluster.connect().get_page(PAGE_ID, end).await;
    assert!(page.unwrap().unwrap()[..] == build_image(0));
}

#[tokio::test]
async fn drain_waits_for_a_page_whose_bytes_are_briefly_wrong() {
    let mut scenario = Scenario::start(1, SHORT_HISTORY).await;
    let mut batch = Vec::new();
    encode_record(&mut batch, PAGE_ID, Operation::Image(&build_image(0))).unwrap();
    scenario.history.end = scenario.writer.append(batch).await.unwrap().end;
    scenario.wait_until_history_expires().await;
    // Imported pages are in no log, so the page servers then cannot use it.
    scenario.cluster.update_config(|config| config.is_imported = Some(true)).unwrap();
    damage_version(&scenario, ServerId(0), 0).await;
    scenario.cluster.start_and_wait().await;
    scenario.cluster.add_page_server(&ClusterLayout::default()).unwrap();
    scenario.cluster.start(OTHER_SERVER).unwrap();
    run_until_success(&scenario, &["servers", "add", "1"]).await;
    scenario.client.call_leader(&ChangeServers::Drain(ServerId(0))).await.unwrap();
    let count_refusals =
        || scenario.cluster.read_log(OTHER_SERVER).matches("its shard moves only once").count();
    // The second delay exceeds that after which a copy beside its source gets a damage marker.
    for delay in [Duration::ZERO, Duration::from_secs(30)] {
        tokio::time::sleep(delay).await;
        let expected_count = count_refusals() + 2;
        let is_refused = async || (count_refusals() >= expected_count).then_some(());
        wait_until("the copy is refused", is_refused).await;
    }

    let path = scenario.get_data_directory().join("worker-0/images");
    let mut damaged_image = build_image(0);
    damaged_image[0] ^= 1;
    let slot = fs::read(&path).unwrap().chunks(PAGE_SIZE).position(|image| image == damaged_image);
    let file = fs::OpenOptions::new().write(true).open(path).unwrap();
    file.write_all_at(&build_image(0), (slot.unwrap() * PAGE_SIZE) as u64).unwrap();
    run_until_success(&scenario, &["servers", "drain", "0"]).await;
    scenario.cluster.kill(SERVER);
    let page = scenario.cluster.connect().get_page(PAGE_ID, scenario.history.end).await;
    assert!(page.unwrap().unwrap()[..] == build_image(0));
}

#[tokio::test]
async fn version_that_the_peer_has_dropped_is_read_and_repaired_from_the_archive() {
    let mut scenario = Scenario::start_with(2, LONG_HISTORY, |config| {
        config.page_servers[1].memory_limit = ByteSize::mib(52);
        config.policy = "idle".to_owned();
    })
    .await;
    let mut positions = Vec::new();
    for version in 0..2 {
        let mut batch = Vec::new();
        encode_record(&mut batch, PAGE_ID, Operation::Image(&build_image(version))).unwrap();
        scenario.append_batch(&batch).await;
        positions.push(scenario.history.end);
    }
    let peer = WorkerId { server: ServerId(1), index: 0 };
    let batch = (0..1000).map(|block| encode_write(PageId::new(3, block), 0, &[1]));
    let mut batch = batch.collect::<Vec<_>>().concat();
    encode_record(&mut batch, PageId::new(3, 0), Operation::Truncate).unwrap();
    wait_until("the peer drops the version", async || {
        scenario.append_batch(&batch.repeat(5)).await;
        let status = scenario.client.call_worker(peer, &GetServerStatus {}).await.ok()?;
        (status.workers[0].oldest_readable > positions[1]).then_some(())
    })
    .await;
    damage_version(&scenario, ServerId(0), 0).await;
    scenario.cluster.start_and_wait().await;
    let page = scenario.client.get_page(PAGE_ID, positions[0]).await;
    assert!(page.unwrap().unwrap()[..] == build_image(0));
    let position = positions[0];
    wait_until("the version is repaired", async || read_own_copy(&scenario, position).await).await;
    assert_versions_are_intact(&scenario, &positions).await;
}

#[tokio::test]
async fn scrub_repairs_an_older_version() {
    let (scenario, positions) = start_with_damage(&[0], Source::Peer).await;
    scenario.wait_for_status("the page is repaired", |status| status.pages_repaired > 0).await;
    assert_versions_are_intact(&scenario, &positions).await;
}

#[tokio::test]
async fn store_opens_only_once_the_previous_process_has_released_its_files() {
    let mut scenario = Scenario::start(1, LONG_HISTORY).await;
    scenario.append_records(40_000).await;
    let paths = fs::read_dir(scenario.get_data_directory().join("worker-0")).unwrap();
    for path in paths.map(|entry| entry.unwrap().path()) {
        let file = fs::File::open(&path).unwrap();
        assert!(file.try_lock().is_err(), "the server has not locked {path:?}");
        scenario.cluster.kill(SERVER);
        // A write that is in flight keeps the killed process's lock in the same way.
        file.lock().unwrap();
        scenario.cluster.start(SERVER).unwrap();
        wait_until("the server waits for the lock", async || {
            let log = scenario.cluster.read_log(SERVER);
            let mut lines = log.lines().filter(|line| line.contains("waiting for the lock"));
            lines.any(|line| line.contains(path.to_str().unwrap())).then_some(())
        })
        .await;
        drop(file);
        scenario.history.assert_pages_match(&scenario.client, scenario.history.end).await;
    }
}

/// Damages the only version of a leased page on the server under test, and stops both servers.
/// Returns the leased position, behind which the log is trimmed.
async fn stop_with_damaged_page(scenario: &mut Scenario) -> Position {
    let mut batch = Vec::new();
    encode_record(&mut batch, PAGE_ID, Operation::Image(&build_image(0))).unwrap();
    let position = scenario.writer.append(batch).await.unwrap().end;
    scenario.history.end = position;
    scenario.append_leased_records(40_000).await;
    scenario.append_until_log_is_trimmed().await;
    scenario.cluster.stop(OTHER_SERVER).await.unwrap();
    damage_version(scenario, ServerId(0), 0).await;
    position
}

#[tokio::test]
async fn copy_of_a_damaged_page_gives_no_wrong_file_size() {
    let mut scenario = Scenario::start(2, SHORT_HISTORY).await;
    let position = stop_with_damaged_page(&mut scenario).await;
    scenario.cluster.wipe(OTHER_SERVER).unwrap();
    scenario.cluster.start_and_wait().await;
    scenario.cluster.kill(SERVER);
    let Scenario { client, history, .. } = &scenario;
    assert_eq!(client.get_file_size(PAGE_ID.file, history.end).await.unwrap(), 1);
    let shard_map_version = client.get_shard_map().await.unwrap().version;
    let request = GetFileSize { file: PAGE_ID.file, position, epoch: ANY_EPOCH, shard_map_version };
    let result = client.call_worker(WorkerId { server: ServerId(1), index: 0 }, &request).await;
    assert!(
        matches!(result, Err(ClientError::Service(ServiceError::Corrupt { .. }))),
        "{result:?}"
    );
}

async fn check_silent_server(is_drained: bool) {
    let mut scenario = Scenario::start_with(2, SHORT_HISTORY, |config| {
        (config.no_archive, config.rereplication_timeout) = (true, Duration::from_secs(3));
    })
    .await;
    let position = stop_with_damaged_page(&mut scenario).await;
    scenario.cluster.start(SERVER).unwrap();
    let id = scenario.cluster.add_page_server(&ClusterLayout::default()).unwrap();
    run_until_success(&scenario, &["servers", "add", "2"]).await;
    if is_drained {
        scenario.client.call_leader(&ChangeServers::Drain(ServerId(1))).await.unwrap();
    }
    scenario.cluster.start(NodeId::PageServer(id)).unwrap();
    let client = scenario.cluster.connect();
    wait_until("the new server refuses the damaged page", async || {
        let mut problems = client.get_cluster_status().await.problems.into_iter();
        problems.find(|entry| entry.problem.cause.contains("has a damaged page"))
    })
    .await;
    let outage_duration = 4 * scenario.cluster.get_config().rereplication_timeout;
    tokio::time::sleep(outage_duration).await;
    scenario.cluster.start_and_wait().await;
    assert!(client.get_page(PAGE_ID, position).await.unwrap().unwrap()[..] == build_image(0));
}

#[tokio::test]
async fn damaged_page_does_not_replace_the_copy_of_a_silent_server() {
    check_silent_server(false).await;
}

#[tokio::test]
async fn damaged_page_does_not_replace_the_copy_of_a_silent_draining_server() {
    check_silent_server(true).await;
}

async fn run_until_success(scenario: &Scenario, arguments: &[&str]) {
    let has_succeeded = || scenario.cluster.run_command(arguments).exit_code == Some(0);
    wait_until(&arguments.join(" "), async || has_succeeded().then_some(())).await;
}

const NEXT_PAGE_ID: PageId = PageId::new(2, 31);

/// Damages pages on both servers, and the next page only on the server under test. The failing
/// repairs of the others delay that page's repair.
async fn start_with_lost_and_damaged_page() -> (Scenario, Position) {
    let mut scenario = Scenario::start(2, SHORT_HISTORY).await;
    let mut batch = Vec::new();
    encode_record(&mut batch, NEXT_PAGE_ID, Operation::Image(&build_image(1))).unwrap();
    for block in 1..NEXT_PAGE_ID.block {
        encode_record(&mut batch, PageId { block, ..PAGE_ID }, Operation::Image(&build_image(2)))
            .unwrap();
    }
    scenario.writer.append(batch).await.unwrap();
    let position = stop_with_damaged_page(&mut scenario).await;
    damage_version(&scenario, ServerId(1), 0).await;
    damage_version(&scenario, ServerId(0), 1).await;
    for server in [0, 1].map(ServerId).repeat(NEXT_PAGE_ID.block as usize - 1) {
        damage_version(&scenario, server, 2).await;
    }
    scenario.cluster.start_and_wait().await;
    (scenario, position)
}

#[tokio::test]
async fn lost_page_does_not_cost_another_page_its_intact_copy() {
    let (mut scenario, position) = start_with_lost_and_damaged_page().await;
    let id = scenario.cluster.add_page_server(&ClusterLayout::default()).unwrap();
    run_until_success(&scenario, &["servers", "add", "2"]).await;
    scenario.client.call_leader(&ChangeServers::Drain(ServerId(1))).await.unwrap();
    scenario.cluster.start(NodeId::PageServer(id)).unwrap();
    run_until_success(&scenario, &["servers", "drain", "1"]).await;
    [SERVER, OTHER_SERVER].into_iter().for_each(|node| scenario.cluster.kill(node));
    let page = scenario.cluster.connect().get_page(NEXT_PAGE_ID, position).await;
    assert!(page.unwrap().unwrap()[..] == build_image(1));
}
