//! A page server runs out of memory or disk space under load, and recovers without a restart.

mod bursts;
mod catch_up;
mod memory_limit;
mod shard_loads;
mod truncations;

use std::cell::Cell;

use surgepage_client::native::{Operation, encode_record};
use surgepage_protocol::control::progress::Resource;

use super::*;
use crate::monitoring::fetch_path;
use crate::small_disk::DISK_BYTES;
pub use crate::small_disk::mount_small_disk;

const MIN_HISTORY: Duration = Duration::from_millis(200);

async fn start_only_copy(edit_config: impl FnOnce(&mut ClusterConfig)) -> Scenario {
    let layout = ClusterLayout { log_replica_count: 1, page_server_count: 1, ..Default::default() };
    Scenario::connect(TestCluster::start_with(layout, edit_config).await).await
}

async fn start_on_disk(disk: &Path, history: Duration) -> Scenario {
    start_only_copy(|config| {
        config.page_servers[0].data_directory = disk.join("data");
        config.history = history;
    })
    .await
}

async fn start_with_memory(memory_limit: ByteSize, history: Duration) -> Scenario {
    start_only_copy(|config| {
        config.page_servers[0].memory_limit = memory_limit;
        config.history = history;
    })
    .await
}

/// Returns a batch whose history takes 1 MiB of disk space.
fn encode_images() -> Vec<u8> {
    let mut batch = Vec::new();
    encode_record(&mut batch, PageId::new(2, 0), Operation::Image(&[1; PAGE_SIZE])).unwrap();
    batch.repeat(128)
}

/// Returns a batch whose history takes memory for 1,000 page versions, and no page image.
fn encode_versions() -> Vec<u8> {
    let records = (0..1000).flat_map(|block| encode_write(PageId::new(2, block), 0, &[1]));
    let mut batch = records.collect();
    encode_record(&mut batch, PageId::new(2, 0), Operation::Truncate).unwrap();
    batch
}

impl Scenario {
    /// Repeats `batch` until writes stop for `resource`, and then shortens `history`. That restarts
    /// only the log replica.
    async fn exhaust_and_free(&mut self, resource: Resource, batch: &[u8]) {
        let (Self { cluster, writer, history, client, .. }, is_freed) = (self, Cell::new(false));
        let write_batches = async {
            while !is_freed.get() {
                history.end = writer.append(batch.to_vec()).await.unwrap().end;
            }
        };
        let free_resource = async {
            let address = &cluster.get_config().log_replicas[0].metrics_address;
            wait_until("status and /readyz name the resource", async || {
                let problems = client.get_cluster_status().await.problems;
                let mut failures =
                    problems.iter().filter(|entry| entry.problem.is_cluster_failure());
                failures.find(|entry| entry.problem.cause.contains(&resource.to_string()))?;
                let response = fetch_path(address, "/readyz").await;
                (response.contains(" 503 ") && response.contains(&resource.to_string()))
                    .then_some(())
            })
            .await;
            cluster.update_config(|config| config.history = MIN_HISTORY).unwrap();
            cluster.kill(cluster.find_leader().await);
            cluster.start_all().unwrap();
            is_freed.set(true);
        };
        let both = async { tokio::join!(write_batches, free_resource) };
        timeout(2 * TIMEOUT, both).await.expect("writes did not resume");
    }

    /// Takes every free block of `disk`. The server is paused, so that it frees none meanwhile.
    fn fill_disk(&self, disk: &Path) {
        self.cluster.pause(SERVER);
        let error = fs::write(disk.join("filler"), vec![1; DISK_BYTES as usize]).unwrap_err();
        assert_eq!(error.kind(), std::io::ErrorKind::StorageFull);
        self.cluster.resume(SERVER);
    }

    pub(super) async fn append_batch(&mut self, batch: &[u8]) {
        let append = timeout(TIMEOUT, self.writer.append(batch.to_vec()));
        self.history.end = append.await.expect("writes have stopped").unwrap().end;
    }

    /// Appends `byte_count` bytes, and checks every page and the cluster's health.
    async fn assert_full_service(&mut self, byte_count: u64) {
        timeout(2 * TIMEOUT, self.append_records(byte_count)).await.expect("writes have stopped");
        self.history.assert_pages_match(&self.client, self.history.end).await;
        wait_until("status succeeds", async || {
            (self.cluster.run_command(&["status"]).exit_code == Some(0)).then_some(())
        })
        .await;
    }

    async fn assert_lease_ends_for(&mut self, resource: Resource, batch: &[u8]) {
        let lease = self.client.acquire_lease(Position(0), LONG_HISTORY).await.unwrap();
        let mut batch_count = 0;
        let error = loop {
            // About 170 batches suffice. A limit in time would measure the machine's speed.
            batch_count += 1;
            assert!(batch_count <= 1500, "the lease has not ended");
            self.append_batch(batch).await;
            let pushback = self.client.call_leader(&GetReplicaStatus {}).await.unwrap().pushback;
            let result = self.client.renew_lease(lease, Position(0), LONG_HISTORY).await;
            let is_throttled = pushback.is_some_and(|status| status.resource == resource);
            assert!(!(is_throttled && result.is_ok()), "the lease has caused pushback");
            match result {
                Ok(_) => tokio::time::sleep(Duration::from_millis(25)).await,
                Err(error) => break error,
            }
        };
        let ClientError::Service(ServiceError::LeaseEnded { reason, .. }) = error else {
            panic!("unexpected error: {error}");
        };
        assert!(reason.contains(&resource.to_string()), "{reason}");
    }
}

#[tokio::test]
async fn lease_that_fills_the_disk_ends() {
    let Some(disk) = mount_small_disk() else { return };
    let mut scenario = start_on_disk(&disk, MIN_HISTORY).await;
    scenario.assert_lease_ends_for(Resource::DiskSpace, &encode_images()).await;
    scenario.assert_full_service(DISK_BYTES).await;
}

#[tokio::test]
async fn history_that_fills_the_disk_stops_writes_only_until_it_expires() {
    let Some(disk) = mount_small_disk() else { return };
    let mut scenario = start_on_disk(&disk, LONG_HISTORY).await;
    scenario.exhaust_and_free(Resource::DiskSpace, &encode_images()).await;
    scenario.assert_full_service(DISK_BYTES).await;
}

#[tokio::test]
async fn journal_that_has_no_room_for_compaction_stops_writes_only_until_it_expires() {
    let Some(disk) = mount_small_disk() else { return };
    // This policy keeps the records in memory, from which compaction writes them a second time.
    let mut scenario = start_only_copy(|config| {
        config.page_servers[0].data_directory = disk.join("data");
        (config.history, config.policy) = (LONG_HISTORY, "lazy".to_owned());
    })
    .await;
    // The images of these pages exceed the 16 MiB that a worker without pending pages keeps free.
    let records = (0..3000).flat_map(|block| encode_write(PageId::new(2, block), 0, &[1; 1000]));
    scenario.exhaust_and_free(Resource::DiskSpace, &Vec::from_iter(records)).await;
    scenario.assert_full_service(DISK_BYTES).await;
}

#[tokio::test]
async fn disk_that_another_process_filled_is_freed_by_releasing_a_lease() {
    let Some(disk) = mount_small_disk() else { return };
    let mut scenario = start_on_disk(&disk, MIN_HISTORY).await;
    let lease = scenario.client.acquire_lease(Position(0), LONG_HISTORY).await.unwrap();
    for _ in 0..100 {
        scenario.append_batch(&encode_images()).await;
    }
    scenario.history.assert_pages_match(&scenario.client, scenario.history.end).await;
    scenario.fill_disk(&disk);
    scenario.client.release_lease(lease).await.unwrap();
    // The lease held images, but these records need the space in the journal.
    scenario.assert_full_service(DISK_BYTES).await;
}

#[tokio::test]
async fn lease_that_fills_memory_ends() {
    let mut scenario = start_with_memory(ByteSize::mib(128), MIN_HISTORY).await;
    let batch = encode_versions().repeat(3);
    scenario.assert_lease_ends_for(Resource::Memory, &batch).await;
    let target = Position(3 * scenario.history.end.0);
    while scenario.history.end < target {
        scenario.append_batch(&batch).await;
    }
    scenario.assert_full_service(8 << 20).await;
}

#[tokio::test]
async fn history_that_fills_memory_stops_no_writer_if_the_archive_has_it() {
    let mut scenario = start_with_memory(ByteSize::mib(52), LONG_HISTORY).await;
    scenario.append_batch(&encode_write(PageId::new(3, 0), 0, &[6])).await;
    let old_position = scenario.history.end;
    scenario.append_batch(&encode_write(PageId::new(3, 0), 0, &[7])).await;
    // About 100 of these batches fill the memory.
    for _ in 0..300 {
        scenario.append_batch(&encode_versions()).await;
    }
    scenario
        .wait_for_status("history is dropped", |status| status.oldest_readable > old_position)
        .await;
    scenario.assert_memory_within_limit().await;
    let page = scenario.client.get_page(PageId::new(3, 0), old_position).await.unwrap();
    assert!(page.expect("the page is written").contains(&6));
}

#[tokio::test]
async fn history_that_fills_memory_is_kept_while_the_archive_is_unreachable() {
    let mut scenario = start_with_memory(ByteSize::mib(52), LONG_HISTORY).await;
    scenario.append_batch(&encode_write(PageId::new(3, 0), 0, &[6])).await;
    crate::archive::wait_until_archived(&scenario.client, scenario.history.end).await;
    let [archive, unmounted] =
        ["archive", "unmounted"].map(|name| scenario.cluster.directory.path().join(name));
    fs::rename(&archive, &unmounted).unwrap();
    let batch = encode_versions();
    let write_batches = async {
        // About 100 of these batches fill the memory.
        for _ in 0..200 {
            scenario.writer.append(batch.clone()).await.unwrap();
        }
    };
    let mount_archive = async {
        // The server would drop history a second after it has replayed everything.
        let mut last_change = (Position(0), Instant::now());
        wait_until("history has stopped the writer for 3 s", async || {
            let status = scenario.wait_for_status("it answers", |_| true).await;
            assert_eq!(status.oldest_readable, Position(0));
            if status.received != last_change.0 || status.applied < status.received {
                last_change = (status.received, Instant::now());
            }
            (last_change.1.elapsed() > Duration::from_secs(3)).then_some(())
        })
        .await;
        fs::rename(&unmounted, &archive).unwrap();
    };
    let both = async { tokio::join!(write_batches, mount_archive) };
    timeout(2 * TIMEOUT, both).await.expect("writes did not resume");
}

#[tokio::test]
async fn history_that_fills_memory_stops_writes_only_until_it_expires() {
    let mut scenario = start_only_copy(|config| {
        config.page_servers[0].memory_limit = ByteSize::mib(52);
        (config.history, config.no_archive) = (LONG_HISTORY, true);
    })
    .await;
    scenario.exhaust_and_free(Resource::Memory, &encode_versions()).await;
    scenario.assert_full_service(8 << 20).await;
}

#[tokio::test]
async fn batch_over_600_000_pages_stays_within_the_memory_limit() {
    let memory_limit = ByteSize::mib(128);
    let mut scenario = start_with_memory(memory_limit, LONG_HISTORY).await;
    let page_ids = (0..600_000).map(|block| PageId::new(2, block));
    let batch: Vec<_> =
        page_ids.clone().flat_map(|page_id| encode_write(page_id, 0, &[7])).collect();
    scenario.append_batch(&batch).await;
    // The end of the batch may wait for 4.9 GB of images, whose duration measures the disk. So the
    // reads' timeout starts once the batch is indexed, or replay can free no more memory for it.
    let mut image_count = 0;
    loop {
        let is_finished = |status: &WorkerStatus| {
            let is_full = status.problems.iter().any(|problem| problem.kind == "page_memory_full");
            status.received >= scenario.history.end
                || (is_full && status.applied == status.received)
        };
        let has_advanced =
            |status: &WorkerStatus| status.images_written > image_count || is_finished(status);
        let status = scenario.wait_for_status("replay advances", has_advanced).await;
        if is_finished(&status) {
            break;
        }
        image_count = status.images_written;
    }
    for page_id in page_ids.rev().step_by(6_000) {
        let page = scenario.client.get_page(page_id, scenario.history.end).await;
        assert!(page.unwrap().expect("the page is written").contains(&7));
    }
    let status = scenario.client.call_worker(WORKER, &GetServerStatus {}).await.unwrap();
    assert!(status.process.peak_memory_bytes <= memory_limit.as_u64(), "{:?}", status.process);
}
