//! The log admits no more new pages than the page server can index.

use surgepage_client::FileId;

use super::*;

const MEMORY_LIMIT: ByteSize = ByteSize::mib(52);

/// Returns a batch that writes the first page of each of `files`.
fn encode_new_files(files: impl Iterator<Item = u128>) -> Vec<u8> {
    files.flat_map(|file| encode_write(PageId::new(file, 0), 0, &[1])).collect()
}

impl Scenario {
    async fn start_small_server() -> Self {
        let mut scenario = start_with_memory(MEMORY_LIMIT, LONG_HISTORY).await;
        scenario.append_batch(&encode_new_files(2..3)).await;
        scenario.assert_file_is_indexed(2).await;
        scenario
    }

    /// Appends new pages until pushback stops them, and then resumes the paused server.
    async fn assert_burst_stops_in_time(&mut self) {
        let mut files = 10..;
        while let Some(end) =
            self.try_append_batch(encode_new_files(files.by_ref().take(500))).await
        {
            self.history.end = end;
            assert!(files.start < 200_000, "the log has admitted {} files", files.start);
        }
        self.cluster.resume(SERVER);
        self.assert_file_is_indexed(2).await;
    }

    async fn assert_file_is_indexed(&self, file: u128) {
        let end = self.history.end;
        let is_stopped = |status: &WorkerStatus| {
            status.problems.iter().any(|problem| problem.cause.contains("memory_limit"))
        };
        let status = self
            .wait_for_status("indexing ends", |status| status.received >= end || is_stopped(status))
            .await;
        assert!(status.received >= end, "the log ends at {end}: {status:?}");
        assert_eq!(self.client.get_file_size(FileId(file), end).await.unwrap(), 1);
        self.assert_memory_within_limit().await;
    }
}

#[tokio::test]
async fn burst_of_new_pages_stops_in_time_although_the_reports_are_late() {
    let mut scenario = Scenario::start_small_server().await;
    scenario.cluster.pause(SERVER);
    scenario.assert_burst_stops_in_time().await;
}

#[tokio::test]
async fn batch_that_no_index_has_room_for_waits_alone_until_the_limit_is_raised() {
    let mut scenario = Scenario::start_small_server().await;
    let writer = scenario.client.open_writer().await.unwrap();
    let mut pending = writer.submit(encode_new_files(1000..201_000), None).await.unwrap();
    let report = wait_until("status names the memory", async || {
        let result = timeout(Duration::ZERO, &mut pending).await;
        assert!(result.is_err(), "the batch has the outcome {result:?}");
        let problems = scenario.client.get_cluster_status().await.problems;
        problems.into_iter().find(|entry| entry.problem.cause.contains("memory is at its limit"))
    });
    report.await;
    for file in 10..30 {
        scenario.append_batch(&encode_new_files(file..file + 1)).await;
    }
    scenario.assert_file_is_indexed(29).await;
    scenario.cluster.stop(SERVER).await.unwrap();
    let raise_limit =
        |config: &mut ClusterConfig| config.page_servers[0].memory_limit = ByteSize::mib(256);
    scenario.cluster.update_config(raise_limit).unwrap();
    scenario.cluster.start(SERVER).unwrap();
    scenario.history.end = timeout(TIMEOUT, pending).await.unwrap().unwrap().end;
    scenario.assert_file_is_indexed(200_999).await;
}

#[tokio::test]
async fn large_batch_of_new_pages_that_fits_is_admitted_and_indexed() {
    let mut scenario = Scenario::start_small_server().await;
    // At MEMORY_LIMIT, a batch of 30,000 new files waits.
    scenario.append_batch(&encode_new_files(10..24_010)).await;
    scenario.assert_file_is_indexed(24_009).await;
}

#[tokio::test]
async fn changes_to_the_same_pages_continue_while_the_only_copy_is_paused() {
    let mut scenario = Scenario::start_small_server().await;
    scenario.cluster.pause(SERVER);
    for _ in 0..200 {
        scenario.append_batch(&encode_new_files(10..1010)).await;
    }
    scenario.cluster.resume(SERVER);
    scenario.assert_file_is_indexed(1009).await;
}

#[tokio::test]
async fn new_leaders_admit_no_new_pages_once_the_reserve_is_used() {
    let mut scenario = Scenario::start_small_server().await;
    let mut files = 10..;
    let mut encode_batch = || {
        let mut batch = encode_new_files(files.by_ref().take(2000));
        encode_record(&mut batch, PageId::new(3, 0), Operation::Truncate).unwrap();
        batch
    };
    for election_count in 0.. {
        let previous_end = scenario.history.end;
        while let Some(end) = scenario.try_append_batch(encode_batch()).await {
            scenario.history.end = end;
        }
        // It fences the writer that waits.
        scenario.writer = scenario.client.open_exclusive_writer().await.unwrap();
        scenario.assert_file_is_indexed(2).await;
        if scenario.history.end == previous_end {
            break;
        }
        assert!(election_count < 5, "leader {election_count} has admitted new pages");
        scenario.cluster.kill(scenario.cluster.find_leader().await);
        scenario.cluster.start_all().unwrap();
    }
}

#[tokio::test]
async fn new_leader_limits_a_burst_before_the_first_report() {
    let mut scenario = Scenario::start_small_server().await;
    scenario.append_batch(&encode_new_files(3..4)).await;
    scenario.cluster.pause(SERVER);
    scenario.cluster.kill(scenario.cluster.find_leader().await);
    scenario.cluster.start_all().unwrap();
    scenario.assert_burst_stops_in_time().await;
}

#[tokio::test]
async fn batch_of_existing_pages_is_admitted_although_as_many_new_ones_would_not_fit() {
    let mut scenario = start_with_memory(MEMORY_LIMIT, MIN_HISTORY).await;
    for first_file in (10..20_010).step_by(1000) {
        scenario.append_batch(&encode_new_files(first_file..first_file + 1000)).await;
    }
    scenario.append_batch(&encode_new_files(10..20_010)).await;
    scenario.assert_file_is_indexed(20_009).await;
}

#[tokio::test]
async fn new_leader_admits_a_large_batch_of_existing_pages() {
    let mut scenario = start_with_memory(MEMORY_LIMIT, MIN_HISTORY).await;
    // The longest file ids make the leader's requests to the worker largest.
    let files = u128::MAX - 20_000..u128::MAX;
    for first_file in files.clone().step_by(1000) {
        scenario.append_batch(&encode_new_files(first_file..first_file + 1000)).await;
    }
    scenario.assert_file_is_indexed(files.start).await;
    scenario.cluster.kill(scenario.cluster.find_leader().await);
    scenario.cluster.start_and_wait().await;
    scenario.append_batch(&encode_new_files(files.clone())).await;
    scenario.assert_file_is_indexed(files.start).await;
}
