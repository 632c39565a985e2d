//! A truncation reaches the page server and frees space, whatever the shortage has stopped.

use std::io::Write;

use surgepage_client::FileId;

use super::*;

/// Returns a batch that writes a whole image to each of `blocks` of file 2.
fn encode_pages(blocks: std::ops::Range<u32>) -> Vec<u8> {
    let mut batch = Vec::new();
    for block in blocks {
        encode_record(&mut batch, PageId::new(2, block), Operation::Image(&[1; PAGE_SIZE]))
            .unwrap();
    }
    batch
}

fn encode_truncation(first_page: PageId) -> Vec<u8> {
    let mut batch = Vec::new();
    encode_record(&mut batch, first_page, Operation::Truncate).unwrap();
    batch
}

/// Starts a server on `disk`, and gives it 100 MiB of pages in file 2.
async fn start_with_large_file(disk: &Path) -> Scenario {
    let mut scenario = start_on_disk(disk, MIN_HISTORY).await;
    for index in 0..100 {
        scenario.append_batch(&encode_pages(index * 128..(index + 1) * 128)).await;
    }
    scenario
}

fn get_free_bytes(disk: &Path) -> u64 {
    let statistics = rustix::fs::statvfs(disk).unwrap();
    statistics.f_bavail * statistics.f_frsize
}

impl Scenario {
    /// Extends another file on `disk` until `free_bytes` remain, unless that takes over `max_bytes`.
    /// Returns the added bytes.
    fn extend_filler(&self, disk: &Path, free_bytes: u64, max_bytes: u64) -> Option<u64> {
        self.cluster.pause(SERVER);
        let byte_count = Some(get_free_bytes(disk).saturating_sub(free_bytes))
            .filter(|count| *count <= max_bytes);
        let mut file =
            fs::File::options().create(true).append(true).open(disk.join("filler")).unwrap();
        let old_length = file.metadata().unwrap().len();
        // A write that the server started before its pause can still take some of the space.
        if let Err(error) = file.write_all(&vec![1; byte_count.unwrap_or(0) as usize]) {
            assert_eq!(error.kind(), std::io::ErrorKind::StorageFull);
        }
        self.cluster.resume(SERVER);
        byte_count.map(|_| file.metadata().unwrap().len() - old_length)
    }

    /// Fills `disk`, including the space that the idle server returns in a shortage.
    async fn fill_idle_disk(&self, disk: &Path) {
        self.wait_for_status("the log is applied", |status| status.applied == self.history.end)
            .await;
        self.wait_until_history_expires().await;
        let mut stable_count = 0;
        wait_until("the filler stops growing", async || {
            // With this much space, no write is refused, so the server keeps its reserve.
            let is_stable = self.extend_filler(disk, 12 << 20, DISK_BYTES) == Some(0);
            stable_count = if is_stable { stable_count + 1 } else { 0 };
            (stable_count == 40).then_some(())
        })
        .await;
        self.extend_filler(disk, 0, DISK_BYTES);
        self.wait_for_status("the disk is full", |status| status.is_disk_full).await;
    }

    async fn assert_truncation_frees_disk(&mut self, page_records: &[u8]) {
        self.append_batch(&[page_records, &encode_truncation(PageId::new(2, 1))].concat()).await;
        self.assert_full_service(8 << 20).await;
        assert_eq!(self.client.get_file_size(FileId(2), self.history.end).await.unwrap(), 1);
    }

    /// Submits batches until pushback refuses one repeatedly. That one stays in the writer's window.
    async fn append_until_refused(&mut self, mut encode_batch: impl FnMut() -> Vec<u8>) {
        while self.try_append_batch(encode_batch()).await.is_some() {}
    }

    /// Returns the end of `batch`, or `None` once pushback has refused it repeatedly.
    pub(super) async fn try_append_batch(&mut self, batch: Vec<u8>) -> Option<Position> {
        let pushback_count = self.writer.get_pushback_count();
        let mut pending = self.writer.submit(batch, None).await.unwrap();
        while self.writer.get_pushback_count() <= pushback_count + 6 {
            if let Ok(result) = timeout(Duration::from_millis(100), &mut pending).await {
                return Some(result.unwrap().end);
            }
        }
        None
    }
}

#[tokio::test]
async fn truncation_frees_a_full_disk_after_a_leader_change() {
    let Some(disk) = mount_small_disk() else { return };
    let mut scenario = start_with_large_file(&disk).await;
    scenario.fill_idle_disk(&disk).await;
    scenario.cluster.kill(scenario.cluster.find_leader().await);
    scenario.cluster.start_all().unwrap();
    scenario.assert_truncation_frees_disk(&[]).await;
}

#[tokio::test]
async fn truncation_behind_page_records_frees_a_full_disk() {
    let Some(disk) = mount_small_disk() else { return };
    let mut scenario = start_with_large_file(&disk).await;
    scenario.fill_idle_disk(&disk).await;
    scenario.append_until_refused(|| encode_pages(0..40)).await;
    scenario.assert_truncation_frees_disk(&encode_pages(0..1)).await;
}

#[tokio::test]
async fn truncation_behind_a_full_window_frees_a_full_disk() {
    let Some(disk) = mount_small_disk() else { return };
    let mut scenario = start_with_large_file(&disk).await;
    scenario.fill_idle_disk(&disk).await;
    scenario.append_until_refused(|| encode_pages(0..1)).await;
    for _ in 1..surgepage_protocol::message::MAX_APPENDS_IN_FLIGHT {
        drop(scenario.writer.submit(encode_pages(0..1), None).await.unwrap());
    }
    scenario.assert_truncation_frees_disk(&[]).await;
}

#[tokio::test]
async fn truncation_frees_a_disk_that_another_process_filled_under_load() {
    let Some(disk) = mount_small_disk() else { return };
    let mut scenario = start_with_large_file(&disk).await;
    scenario
        .append_batch(&Vec::from_iter(
            (0..12_800).flat_map(|block| encode_write(PageId::new(2, block), 0, &[2])),
        ))
        .await;
    scenario.fill_disk(&disk);
    let mut first_blocks = (12_800..).step_by(64);
    scenario
        .append_until_refused(|| {
            first_blocks.next().map(|block| encode_pages(block..block + 64)).unwrap()
        })
        .await;
    scenario.assert_truncation_frees_disk(&[]).await;
}

#[tokio::test]
async fn truncation_frees_a_disk_that_was_filled_while_its_server_lagged() {
    let Some(disk) = mount_small_disk() else { return };
    let mut scenario = start_with_large_file(&disk).await;
    let end = scenario.history.end;
    scenario.wait_for_status("the log is applied", |status| status.applied == end).await;
    scenario.cluster.pause(SERVER);
    // These 32 MiB exceed the reserve, so the leader must refuse a part of them.
    for block in (12_800..).step_by(64).take(64) {
        if scenario.try_append_batch(encode_pages(block..block + 64)).await.is_none() {
            break;
        }
    }
    scenario.fill_disk(&disk);
    scenario.assert_truncation_frees_disk(&[]).await;
}

#[tokio::test]
async fn new_directory_is_refused_where_a_truncation_could_free_no_space() {
    let Some(disk) = mount_small_disk() else { return };
    let scenario = start_on_disk(&disk, MIN_HISTORY).await;
    scenario.cluster.kill(SERVER);
    // Unlike btrfs, ramfs needs no root, and it has no `fallocate`.
    let mut command = std::process::Command::new("mount");
    assert!(command.args(["-t", "ramfs", "ramfs"]).arg(&disk).status().unwrap().success());
    for _ in 0..2 {
        let output = scenario.cluster.run_command(&["page-server", "--id", "0"]);
        output.expect_error(1, "lacks O_TMPFILE, fallocate or hole punching");
    }
}

#[tokio::test]
async fn another_process_cannot_take_the_rest_of_a_used_reserve() {
    let Some(disk) = mount_small_disk() else { return };
    let mut scenario = start_with_large_file(&disk).await;
    scenario.fill_idle_disk(&disk).await;
    scenario.inject_fault(InjectedFault::FullDisk, Duration::from_secs(2)).await;
    scenario.append_batch(&encode_truncation(PageId::new(3, 0))).await;
    let end = scenario.history.end;
    scenario.wait_for_status("the reserve was used", |status| status.checkpointed == end).await;
    wait_until("the reserve is allocated again", async || {
        scenario.extend_filler(&disk, 0, 1 << 20)
    })
    .await;
    scenario.assert_truncation_frees_disk(&[]).await;
}

#[tokio::test]
async fn writes_resume_after_another_process_has_taken_even_the_reserve() {
    let Some(disk) = mount_small_disk() else { return };
    let mut scenario = start_with_large_file(&disk).await;
    scenario.fill_idle_disk(&disk).await;
    scenario.inject_fault(InjectedFault::FullDisk, Duration::from_secs(2)).await;
    scenario.append_batch(&encode_truncation(PageId::new(2, 1))).await;
    let mut added_bytes = 0;
    wait_until("the filler has the reserve", async || {
        added_bytes += scenario.extend_filler(&disk, 0, DISK_BYTES)?;
        (added_bytes > 15 << 20).then_some(())
    })
    .await;
    fs::remove_file(disk.join("filler")).unwrap();
    scenario.assert_full_service(DISK_BYTES).await;
}

#[tokio::test]
async fn truncations_with_page_records_pass_memory_pushback() {
    let mut scenario = start_with_memory(ByteSize::mib(52), LONG_HISTORY).await;
    let mut files = 10..;
    let encode_files = || {
        files
            .by_ref()
            .take(500)
            .flat_map(|file| encode_write(PageId::new(file, 0), 0, &[1]))
            .collect()
    };
    scenario.append_until_refused(encode_files).await;
    let _queued_append = scenario.writer.submit(encode_pages(0..40), None).await.unwrap();
    for file in 10..50 {
        scenario
            .append_batch(&[encode_truncation(PageId::new(file, 0)), encode_pages(0..1)].concat())
            .await;
    }
    for (file, expected_size) in [(2, 40), (49, 0), (50, 1)] {
        assert_eq!(
            scenario.client.get_file_size(FileId(file), scenario.history.end).await.unwrap(),
            expected_size
        );
    }
}

#[tokio::test]
async fn saved_truncation_behind_page_records_frees_a_full_disk_under_the_next_leader() {
    let Some(disk) = mount_small_disk() else { return };
    let mut scenario = start_with_large_file(&disk).await;
    scenario.fill_idle_disk(&disk).await;
    scenario.append_until_refused(|| encode_pages(0..40)).await;
    scenario.cluster.pause(SERVER);
    scenario.append_batch(&encode_truncation(PageId::new(2, 1))).await;
    scenario.cluster.kill(scenario.cluster.find_leader().await);
    scenario.cluster.start_all().unwrap();
    scenario.cluster.resume(SERVER);
    scenario.assert_full_service(8 << 20).await;
    assert_eq!(scenario.client.get_file_size(FileId(2), scenario.history.end).await.unwrap(), 1);
}

#[tokio::test]
async fn exempt_batches_with_new_pages_leave_memory_to_reach_a_later_truncation() {
    let mut scenario = start_only_copy(|config| {
        config.page_servers[0].memory_limit = ByteSize::mib(52);
        (config.history, config.policy) = (MIN_HISTORY, "idle".to_owned());
    })
    .await;
    let mut files = 10..;
    let mut encode_files = || {
        (files.by_ref().take(2000))
            .flat_map(|file| encode_write(PageId::new(file, 0), 0, &[1]))
            .chain(encode_truncation(PageId::new(2, 0)))
            .collect()
    };
    // Replay and expiry free all memory but the index, which alone must cause the pushback.
    while let Some(end) = scenario.try_append_batch(encode_files()).await {
        let is_expired = |status: &WorkerStatus| status.applied.min(status.oldest_readable) == end;
        scenario.wait_for_status("the batch is applied and expired", is_expired).await;
    }
    scenario.writer = scenario.client.open_exclusive_writer().await.unwrap();
    scenario.append_batch(&encode_truncation(PageId::new(10, 0))).await;
    let end = scenario.history.end;
    scenario.wait_for_status("the truncation is applied", |status| status.applied == end).await;
    for (file, expected_size) in [(10, 0), (11, 1)] {
        assert_eq!(scenario.client.get_file_size(FileId(file), end).await.unwrap(), expected_size);
    }
    scenario.assert_memory_within_limit().await;
}
