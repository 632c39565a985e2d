//! The scrub and the repair of retained versions, and the locks on a store's files.

use surgepage_client::native::{Operation, encode_record};

use super::*;

const PAGE_ID: PageId = PageId::new(2, 0);

fn build_image(version: usize) -> [u8; PAGE_SIZE] {
    [version as u8 + 1; PAGE_SIZE]
}

/// Writes three versions of a page, and damages the version `damaged_versions[N]` on server N.
async fn start_with_damage(damaged_versions: &[usize]) -> (Scenario, Vec<Position>) {
    let scenario = Scenario::start_with(2, LONG_HISTORY, |config| {
        (config.no_archive, config.policy) = (true, "idle".to_owned());
    })
    .await;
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
    for (server, &version) in
        scenario.cluster.get_config().page_servers.iter().zip(damaged_versions)
    {
        scenario.cluster.stop(NodeId::PageServer(server.id)).await.unwrap();
        let path = server.data_directory.join("worker-0/images");
        let mut images = fs::read(&path).unwrap();
        images.chunks_mut(PAGE_SIZE).find(|image| **image == build_image(version)).unwrap()[0] ^= 1;
        fs::write(path, images).unwrap();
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
        let (scenario, positions) = start_with_damage(&damaged_versions).await;
        let position = positions[damaged_versions[0]];
        wait_until("the version is repaired", async || read_own_copy(&scenario, position).await)
            .await;
        assert_versions_are_intact(&scenario, &positions).await;
    }
}

#[tokio::test]
async fn scrub_repairs_an_older_version() {
    let (scenario, positions) = start_with_damage(&[0]).await;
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
