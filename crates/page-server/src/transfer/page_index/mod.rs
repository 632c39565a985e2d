//! Builds the archive's index by page, and scrubs the archive, on spare capacity.
//!
//! The first servers of the shard map divide the ranges of every level by a [`Rotation`]. Two
//! builders of one range only duplicate work, so they need no lock.

mod job;
mod job_threads;
mod level;
mod rotation;
mod scrub;
mod throttle;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use surgepage_archive::{Archive, INDEX_LEVEL_COUNT, IndexPlan, RunName, SegmentRange};
use surgepage_client::Client;
use surgepage_format::Position;
use surgepage_protocol::control::log::GetReplicaStatus;
use surgepage_protocol::control::problem::{Impact, Problem};
use tokio::sync::watch;
use tokio::task::{JoinHandle, JoinSet, spawn_local};
use tokio::time::{Instant, sleep};

use self::job::{Job, JobResult, count_job_slots};
use self::job_threads::{ArchiveVersion, JobThreads};
use self::level::Level;
use self::rotation::Rotation;
use self::throttle::{Pace, run_throttle};
use super::TransferError;
use crate::background_thread::spawn_background_thread;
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

/// With more due merges of level 1 for each builder, level 0 gets only one job on each server.
const MAX_DUE_MERGES_PER_BUILDER: usize = 2;

const PROBLEM: &str = "archive_index_failing";

struct Indexer {
    server: Arc<Server>,
    client: Client,
    archive: Option<Archive>,
    open_count: u64,
    threads: JobThreads,
    pace: watch::Receiver<Pace>,
    is_paused: watch::Receiver<bool>,
    levels: [Level; INDEX_LEVEL_COUNT],
    jobs: JoinSet<(Job, JobResult)>,
    /// Since when each run has been superseded.
    superseded_times: BTreeMap<RunName, Instant>,
    deletion: Option<JoinHandle<()>>,
    /// The end of each run that has packs but no root, and since when, by its id.
    unfinished_runs: BTreeMap<u64, (Position, Instant)>,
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
        let (jobs, superseded_times, deletion, unfinished_runs, archive, completion) =
            Default::default();
        Indexer {
            open_count: 0,
            threads: JobThreads::new(server.clone(), is_paused.clone()),
            server,
            client,
            archive,
            pace,
            is_paused,
            levels: std::array::from_fn(Level::new),
            jobs,
            superseded_times,
            deletion,
            unfinished_runs,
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
                    let mut has_succeeded = true;
                    let later_results = std::iter::from_fn(|| self.jobs.try_join_next());
                    for result in std::iter::once(result).chain(later_results) {
                        let (job, results) = result.expect("a job does not panic");
                        let level = &mut self.levels[job.level];
                        has_succeeded &= level.finish_job(&job.ranges, results, Instant::now());
                    }
                    if !has_succeeded {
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
        let (server, received) = (self.server.clone(), self.pace.borrow().received);
        let (time, end) = self.completion.unwrap_or((Instant::now(), server.config.start_position));
        let is_idle = received <= end && time.elapsed() < IDLE_PLAN_INTERVAL;
        let Some((own_index, builder_count)) =
            find_builder_index(&server).filter(|_| !is_idle && !*self.is_paused.borrow())
        else {
            return Ok(());
        };
        let archive = match self.archive.take() {
            Some(archive) => archive,
            None => Archive::open(&server.config).await.inspect(|_| self.open_count += 1)?,
        };
        let version = ArchiveVersion { id: archive.get_id(), open_count: self.open_count };
        let end =
            archive.get_verified_end(&self.client.call_leader(&GetReplicaStatus {}).await?)?;
        let (start, runs) = tokio::try_join!(archive.read_log_start(), archive.list_runs())?;
        let plan = IndexPlan::new(runs.clone(), SegmentRange { start, end });
        let mut due_ranges: [Vec<_>; INDEX_LEVEL_COUNT] =
            std::array::from_fn(|level| match level {
                0 => plan.list_unindexed_ranges().collect(),
                _ => plan.list_merge_ranges(level).collect(),
            });
        let is_complete = plan.superseded_runs.is_empty() && due_ranges.iter().all(Vec::is_empty);
        let unfinished_runs = match due_ranges[1..].iter().all(Vec::is_empty) {
            true => Vec::new(),
            false => archive.list_unfinished_runs(&runs).await?,
        };
        let (indexed_end, now) = (find_indexed_end(&server).await, Instant::now());
        let old_runs = std::mem::take(&mut self.unfinished_runs);
        let list_run = |(end, id)| (id, old_runs.get(&id).copied().unwrap_or((end, now)));
        self.unfinished_runs = unfinished_runs.into_iter().map(list_run).collect();
        (self.levels.iter_mut().zip(&due_ranges))
            .for_each(|(level, ranges)| level.observe_plan(&plan, ranges, now));

        // A merge reads pages at its start, for which earlier log would need its segments.
        let gap_start = self.levels[0].get_first_start().unwrap_or(Position::MAX);
        for ranges in &mut due_ranges[1..] {
            ranges.retain(|range| range.start <= gap_start);
        }
        let has_merge_backlog = due_ranges[1].len() > MAX_DUE_MERGES_PER_BUILDER * builder_count;
        let config = server.config.archive.as_ref().expect("the archive is open");
        let incomplete_run_delay =
            (config.upload_interval.saturating_mul(UPLOADS_PER_INCOMPLETE_RUN))
                .min(MAX_INCOMPLETE_RUN_DELAY);
        let rotation = Rotation::for_current_time(own_index, builder_count);
        for (index, mut ranges) in due_ranges.into_iter().enumerate() {
            ranges.retain(|range| {
                range.end <= indexed_end
                    && rotation.owns_range(index, *range)
                    && (index == 0
                        || !level::is_claimed(*range, self.unfinished_runs.values(), now))
            });
            let slot_count = match index {
                0 if has_merge_backlog => 1,
                _ => count_job_slots(&server, index),
            };
            let level = &mut self.levels[index];
            for ranges in level.start_jobs(ranges, slot_count, incomplete_run_delay, now) {
                // Lower levels are soon merged, so their size does not matter.
                let is_compressed = !plan.has_level(index + 1);
                let job = Job { level: index, ranges, rotation, is_compressed };
                self.jobs.spawn_local(self.threads.start_job(job, version));
            }
        }
        self.completion = is_complete.then_some((now, end));
        self.delete_superseded_runs(&archive, &plan, rotation);
        self.archive = Some(archive);
        Ok(())
    }

    fn delete_superseded_runs(&mut self, archive: &Archive, plan: &IndexPlan, rotation: Rotation) {
        let (old_times, now) = (std::mem::take(&mut self.superseded_times), Instant::now());
        let list_time = |run: &RunName| (*run, old_times.get(run).copied().unwrap_or(now));
        self.superseded_times = plan.superseded_runs.iter().map(list_time).collect();
        if self.deletion.as_ref().is_some_and(|task| !task.is_finished()) {
            return;
        }
        let due_runs = (self.superseded_times.iter()).filter(|(run, time)| {
            now - **time >= DELETION_DELAY && rotation.owns_item(run.get_id())
        });
        let (archive, runs) = (archive.clone(), Vec::from_iter(due_runs.map(|(run, _)| *run)));
        self.deletion = Some(spawn_local(async move {
            if let Err(error) = archive.delete_runs(&runs).await {
                tracing::debug!(%error, "cannot delete superseded runs of the archive's index");
            }
        }));
    }
}
