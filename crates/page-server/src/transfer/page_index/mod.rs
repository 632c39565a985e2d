//! Builds the archive's index by page, and scrubs the archive, on spare capacity.
//!
//! Each level has one builder among the first servers of the shard map. The others take over in
//! turn if it makes no progress. Two builders only duplicate work, so they need no lock.

mod level;
mod scrub;
mod throttle;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use surgepage_archive::{
    Archive, ArchiveError, INDEX_LEVEL_COUNT, IndexOptions, IndexPlan, IndexWriter, ReaderOptions,
    RunName, SegmentRange, get_level_bytes,
};
use surgepage_client::Client;
use surgepage_format::Position;
use surgepage_protocol::control::log::GetReplicaStatus;
use surgepage_protocol::control::problem::{Impact, Problem};
use tokio::sync::watch;
use tokio::task::{JoinSet, spawn_local};
use tokio::time::{Instant, sleep};

use self::level::Level;
use self::throttle::{Pace, run_throttle};
use super::TransferError;
use crate::background_thread::spawn_background_thread;
use crate::memory::make_room;
use crate::server::Server;

const MAX_BUILDER_COUNT: usize = 8;

const PLAN_INTERVAL: Duration = Duration::from_secs(2);

/// How often an idle log's index is listed, which finds a run that was deleted as damaged.
const IDLE_PLAN_INTERVAL: Duration = Duration::from_mins(10);

/// Readers stop using a superseded run within seconds.
const DELETION_DELAY: Duration = Duration::from_secs(15);

/// An incomplete run is written once this many segments may wait for it, or after the longest delay.
const UPLOADS_PER_INCOMPLETE_RUN: u32 = 16;
const MAX_INCOMPLETE_RUN_DELAY: Duration = Duration::from_secs(60);

/// A job of level 0 builds up to this many runs, and several at once if it has the memory.
const MAX_RUNS_PER_JOB: usize = 16;
const MAX_RUNS_IN_FLIGHT: u64 = 4;
const STORE_BYTES_PER_RUN: u64 = 512 << 20;

/// The peak memory of a job for each byte of its log, up to the size of a run of level 0.
const MEMORY_PER_LOG_BYTE: u64 = 4;

const PROBLEM: &str = "archive_index_failing";

/// The ranges of a job, each with its run or its error.
type JobResult = Vec<(SegmentRange, Result<RunName, ArchiveError>)>;

struct Indexer {
    server: Arc<Server>,
    client: Client,
    archive: Option<Archive>,
    pace: watch::Receiver<Pace>,
    is_paused: watch::Receiver<bool>,
    levels: [Level; INDEX_LEVEL_COUNT],
    jobs: JoinSet<(usize, JobResult)>,
    /// Since when each run has been superseded.
    superseded_times: BTreeMap<RunName, Instant>,
    /// When a plan last found nothing to do, and where the log ended.
    completion: Option<(Instant, Position)>,
}

pub(crate) fn start_indexer(server: Arc<Server>) -> std::io::Result<()> {
    if server.config.archive.is_none() {
        return Ok(());
    }
    spawn_background_thread("archive-index", async move || {
        // Other processes would starve it on CPUs that the server shares with them.
        if !server.own_config.cpus.is_empty() {
            surgepage_disk::set_lowest_priority();
        }
        let ((pace_sender, pace), (pause_sender, is_paused)) =
            (watch::channel(Pace::default()), watch::channel(false));
        spawn_local(run_throttle(server.clone(), pace_sender, pause_sender));
        let client = server.client.create_sibling();
        spawn_local(scrub::run_scrubber(server.clone(), client.clone(), pace.clone()));
        let (levels, jobs, superseded_times, archive, completion) = Default::default();
        Indexer {
            server,
            client,
            archive,
            pace,
            is_paused,
            levels,
            jobs,
            superseded_times,
            completion,
        }
        .run()
        .await
    })
}

/// Returns the index of `server` among the builders, if it is one, and their count.
fn find_builder_index(server: &Server) -> Option<(usize, usize)> {
    let map = server.cluster.shard_map.borrow();
    let builders = &map.servers[..map.servers.len().min(MAX_BUILDER_COUNT)];
    Some((builders.iter().position(|entry| entry.id == server.own_config.id)?, builders.len()))
}

/// Returns the position that every worker with a ready shard has indexed. A job for later log would
/// count on free memory that those workers are about to take.
async fn find_indexed_end(server: &Server) -> Position {
    let mut end = Position::MAX;
    for worker in &server.workers {
        let status = worker.get_status().await;
        if status.ready_shard_count > 0 {
            end = end.min(status.received);
        }
    }
    end
}

impl Indexer {
    async fn run(mut self) {
        loop {
            tokio::select! {
                () = sleep(PLAN_INTERVAL) => {}
                Some(result) = self.jobs.join_next() => {
                    let (level, results) = result.expect("a job does not panic");
                    if !self.levels[level].finish_job(results, Instant::now()) {
                        // The archive may have been replaced.
                        self.archive = None;
                        sleep(PLAN_INTERVAL).await;
                    }
                }
            }
            // The log replicas and the snapshots report an archive that cannot be used.
            if let Err(error) = self.start_due_jobs().await {
                tracing::debug!(%error, "cannot plan the archive's index");
                self.archive = None;
            }
            match self.levels.iter().find_map(Level::find_failure) {
                None => self.server.problems.clear_problem(PROBLEM),
                Some(cause) => {
                    let cause = format!("reads of old positions are slow or fail: {cause}");
                    self.server.problems.set_problem(Problem::new(PROBLEM, Impact::Degraded, cause))
                }
            }
        }
    }

    async fn start_due_jobs(&mut self) -> Result<(), TransferError> {
        let (server, Pace { received, is_throttled }) = (self.server.clone(), *self.pace.borrow());
        let (time, end) = self.completion.unwrap_or((Instant::now(), server.config.start_position));
        let is_idle = received <= end && time.elapsed() < IDLE_PLAN_INTERVAL;
        let Some((own_index, builder_count)) =
            find_builder_index(&server).filter(|_| !is_idle && !*self.is_paused.borrow())
        else {
            return Ok(());
        };
        let archive = match self.archive.take() {
            Some(archive) => archive,
            None => Archive::open(&server.config).await?,
        };
        let end =
            archive.get_verified_end(&self.client.call_leader(&GetReplicaStatus {}).await?)?;
        let (start, runs) = tokio::try_join!(archive.read_log_start(), archive.list_runs())?;
        let (plan, now) = (IndexPlan::new(runs, SegmentRange { start, end }), Instant::now());
        let config = server.config.archive.as_ref().expect("the archive is open");
        let incomplete_run_delay =
            (config.upload_interval.saturating_mul(UPLOADS_PER_INCOMPLETE_RUN))
                .min(MAX_INCOMPLETE_RUN_DELAY);
        let indexed_end = find_indexed_end(&server).await;
        let mut is_complete = plan.superseded_runs.is_empty();
        for index in 0..INDEX_LEVEL_COUNT {
            let rank = (own_index + builder_count - index % builder_count) % builder_count;
            let ranges = match index {
                0 => Vec::from_iter(plan.list_unindexed_ranges()),
                _ => Vec::from_iter(plan.list_merge_ranges(index)),
            };
            is_complete &= ranges.is_empty();
            let level = &mut self.levels[index];
            level.observe_plan(&plan, &ranges, is_throttled, now);
            let mut ranges = level.select_ranges(ranges, rank as u32, incomplete_run_delay, now);
            ranges.retain(|range| range.end <= indexed_end);
            ranges.truncate(if index == 0 { MAX_RUNS_PER_JOB } else { 1 });
            if !ranges.is_empty() {
                level.start_job();
                let job = run_job(server.clone(), archive.clone(), ranges, self.is_paused.clone());
                self.jobs.spawn_local(async move { (index, job.await) });
            }
        }
        self.completion = is_complete.then_some((now, end));
        self.delete_superseded_runs(&archive, &plan, own_index as u32).await?;
        self.archive = Some(archive);
        Ok(())
    }

    async fn delete_superseded_runs(
        &mut self,
        archive: &Archive,
        plan: &IndexPlan,
        rank: u32,
    ) -> Result<(), ArchiveError> {
        let (old_times, now) = (std::mem::take(&mut self.superseded_times), Instant::now());
        let list_time = |run: &RunName| (*run, old_times.get(run).copied().unwrap_or(now));
        self.superseded_times = plan.superseded_runs.iter().map(list_time).collect();
        let due_runs = (self.superseded_times.iter())
            .filter(|(_, time)| now - **time >= DELETION_DELAY * (rank + 1));
        archive.delete_runs(&Vec::from_iter(due_runs.map(|(run, _)| *run))).await
    }
}

/// Builds the runs of `ranges`, up to the first failure. Without enough memory, it builds none.
async fn run_job(
    server: Arc<Server>,
    archive: Archive,
    ranges: Vec<SegmentRange>,
    is_paused: watch::Receiver<bool>,
) -> JobResult {
    let store_bytes = server.memory.store_bytes * server.workers.len() as u64;
    let run_count =
        (store_bytes / STORE_BYTES_PER_RUN).clamp(1, MAX_RUNS_IN_FLIGHT).min(ranges.len() as u64);
    let log_bytes = ranges.iter().map(|range| range.end.bytes_since(range.start)).sum::<u64>();
    let cache_bytes = run_count * get_level_bytes(0);
    let memory_bytes = MEMORY_PER_LOG_BYTE * log_bytes.min(cache_bytes);
    if !make_room(&server.own_config, memory_bytes).await.unwrap_or(false) {
        tracing::warn!(memory_bytes, "memory_limit leaves no room to index the archive");
        return Vec::new();
    }
    let reader_options = ReaderOptions {
        format: server.format.clone(),
        cache_bytes,
        runs_in_flight: 4,
        segments_in_flight: 3,
    };
    let writer = IndexWriter::new(archive, reader_options, IndexOptions::default());
    let builds = stream::iter(ranges)
        .map(async |range| (range, writer.build_run(range, is_paused.clone()).await));
    let (mut builds, mut results) = (builds.buffered(run_count as usize), JobResult::new());
    while results.last().is_none_or(|(_, result)| result.is_ok())
        && let Some(result) = builds.next().await
    {
        results.push(result);
    }
    results
}
