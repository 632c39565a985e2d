//! Decides when this server builds the runs of one level of the index. It does no I/O.

use std::collections::BTreeMap;
use std::time::Duration;

use surgepage_archive::{ArchiveError, IndexPlan, SegmentRange, get_level_bytes};
use surgepage_format::Position;
use tokio::time::Instant;

use super::job::JobResult;
use super::rotation::compute_job_number;

/// The packs of an unfinished merge keep other builders away for this long, plus the time of the
/// run's bytes.
const TAKEOVER_DELAY: Duration = Duration::from_secs(5);
const MIN_BYTES_PER_SECOND: u64 = 10_000_000;

/// How long a range whose log is damaged is skipped, and a server without memory builds nothing.
const RETRY_DELAY: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct Level {
    index: usize,
    /// The job numbers of the running jobs.
    job_numbers: Vec<u64>,
    /// The start of the first due range and how far that is indexed, and since when that is so.
    stall: Option<((Position, Position), Instant)>,
    /// By the start of their ranges.
    failures: BTreeMap<Position, (Instant, String)>,
    memory_retry_time: Option<Instant>,
}

/// Returns whether some builder is probably merging `range`. Each of `unfinished_runs` is an end, and
/// the time at which it was first listed.
pub(super) fn is_claimed<'a>(
    range: SegmentRange,
    mut unfinished_runs: impl Iterator<Item = &'a (Position, Instant)>,
    now: Instant,
) -> bool {
    let build_time = Duration::from_secs(range.end.bytes_since(range.start) / MIN_BYTES_PER_SECOND);
    unfinished_runs
        .any(|(end, time)| *end == range.end && now - *time < TAKEOVER_DELAY + build_time)
}

impl Level {
    pub fn new(index: usize) -> Self {
        Self { index, ..Self::default() }
    }

    /// Takes the due `ranges` of `plan`, of all builders.
    pub fn observe_plan(&mut self, plan: &IndexPlan, ranges: &[SegmentRange], now: Instant) {
        self.failures.retain(|start, _| ranges.iter().any(|range| range.start == *start));
        let first = ranges.iter().find(|range| !self.failures.contains_key(&range.start));
        let progress = first.map(|range| (range.start, plan.find_indexed_end(range.start)));
        if self.stall.map(|(progress, _)| progress) != progress {
            self.stall = progress.map(|progress| (progress, now));
        }
    }

    /// Returns the start of the first due range that has not failed.
    pub fn get_first_start(&self) -> Option<Position> {
        self.stall.map(|((start, _), _)| start)
    }

    /// Takes this server's due `ranges`, and returns those of each new job, oldest first.
    pub fn start_jobs(
        &mut self,
        mut ranges: Vec<SegmentRange>,
        slot_count: usize,
        incomplete_run_delay: Duration,
        now: Instant,
    ) -> Vec<Vec<SegmentRange>> {
        if self.memory_retry_time.is_some_and(|time| now < time) {
            return Vec::new();
        }
        let get_number = |range: &SegmentRange| compute_job_number(self.index, *range);
        let is_overdue = |range: &SegmentRange| {
            (self.stall).is_some_and(|((start, _), time)| {
                start == range.start && now - time >= incomplete_run_delay
            })
        };
        ranges.retain(|range| {
            let is_due = match self.failures.get(&range.start) {
                Some((time, _)) => now - *time >= RETRY_DELAY,
                None => range.end.0.is_multiple_of(get_level_bytes(0)) || is_overdue(range),
            };
            is_due && !self.job_numbers.contains(&get_number(range))
        });
        let jobs = ranges.chunk_by(|left, right| get_number(left) == get_number(right));
        let jobs = Vec::from_iter(
            jobs.take(slot_count.saturating_sub(self.job_numbers.len())).map(Vec::from),
        );
        self.job_numbers.extend(jobs.iter().map(|ranges| get_number(&ranges[0])));
        jobs
    }

    /// Returns whether the job of `ranges` has had no failure.
    pub fn finish_job(
        &mut self,
        ranges: &[SegmentRange],
        results: JobResult,
        now: Instant,
    ) -> bool {
        self.job_numbers.retain(|number| *number != compute_job_number(self.index, ranges[0]));
        // Another job of the level may have taken the memory, and then frees it soon.
        let lacks_memory = results.is_empty() && self.job_numbers.is_empty();
        self.memory_retry_time = lacks_memory.then_some(now + RETRY_DELAY);
        let mut has_succeeded = true;
        for (range, result) in results {
            has_succeeded &= result.is_ok();
            match result {
                Ok(_) => {}
                Err(error @ (ArchiveError::Corrupt { .. } | ArchiveError::MissingLog { .. })) => {
                    self.failures.insert(range.start, (now, error.to_string()));
                }
                Err(error) => tracing::info!(%error, "a run of the archive's index was not built"),
            }
        }
        has_succeeded
    }

    /// Returns the damage that keeps a range out of the index.
    pub fn find_failure(&self) -> Option<&str> {
        self.failures.values().next().map(|(_, cause)| &cause[..])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const INCOMPLETE_RUN_DELAY: Duration = Duration::from_secs(5);

    fn create_plan(end: u64) -> (IndexPlan, Vec<SegmentRange>) {
        let plan =
            IndexPlan::new(Vec::new(), SegmentRange { start: Position(0), end: Position(end) });
        let ranges = plan.list_unindexed_ranges().collect();
        (plan, ranges)
    }

    fn start_jobs(
        level: &mut Level,
        end: u64,
        slot_count: usize,
        now: Instant,
    ) -> Vec<Vec<SegmentRange>> {
        let (plan, ranges) = create_plan(end);
        level.observe_plan(&plan, &ranges, now);
        level.start_jobs(ranges, slot_count, INCOMPLETE_RUN_DELAY, now)
    }

    #[test]
    fn jobs_fill_the_slots_and_a_damaged_range_blocks_no_later_one() {
        let (end, start) = (18 * get_level_bytes(0) + 1, Instant::now());
        let (mut level, (_, ranges)) = (Level::new(0), create_plan(end));
        assert_eq!(start_jobs(&mut level, end, 2, start), [&ranges[..8], &ranges[8..16]]);
        assert!(start_jobs(&mut level, end, 2, start).is_empty());
        assert_eq!(start_jobs(&mut level, end, 4, start), [&ranges[16..18]]);

        let fail_job = |level: &mut Level, ranges: &[SegmentRange]| {
            let error = ArchiveError::MissingLog { after: ranges[0].start };
            assert!(!level.finish_job(ranges, vec![(ranges[0], Err(error))], start));
        };
        fail_job(&mut level, &ranges[..8]);
        assert_eq!(start_jobs(&mut level, end, 4, start), [&ranges[1..8]]);
        assert!(level.find_failure().is_some());
        assert_eq!(level.get_first_start(), Some(ranges[1].start));
        fail_job(&mut level, &ranges[1..8]);
        assert_eq!(start_jobs(&mut level, end, 4, start + RETRY_DELAY), [&ranges[..8]]);
    }

    #[test]
    fn incomplete_run_waits_for_its_delay() {
        let (mut level, start) = (Level::new(0), Instant::now());
        assert!(start_jobs(&mut level, 100, 1, start).is_empty());
        let jobs = start_jobs(&mut level, 200, 1, start + INCOMPLETE_RUN_DELAY);
        assert_eq!(jobs, [create_plan(200).1]);
    }

    #[test]
    fn unfinished_merge_is_taken_over_after_its_time() {
        let (end, start) = (Position(get_level_bytes(1)), Instant::now());
        let range = SegmentRange { start: Position(0), end };
        let is_claimed_after = |run_end, seconds| {
            is_claimed(range, [(run_end, start)].iter(), start + Duration::from_secs(seconds))
        };
        assert!(is_claimed_after(end, 20));
        assert!(!is_claimed_after(end, 40) && !is_claimed_after(end + 1, 0));
    }
}
