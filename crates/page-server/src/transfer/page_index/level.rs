//! Decides when this server builds the runs of one level of the index. It does no I/O.

use std::collections::BTreeMap;
use std::time::Duration;

use surgepage_archive::{ArchiveError, IndexPlan, RunName, SegmentRange, get_level_bytes};
use surgepage_format::Position;
use tokio::time::Instant;

use super::JobResult;

/// Each standby waits this much longer than the previous one, plus the time of the run's bytes.
const TAKEOVER_DELAY: Duration = Duration::from_secs(20);
const MIN_BYTES_PER_SECOND: u64 = 10_000_000;

/// How long a range whose log is damaged is skipped, and a server without memory builds nothing.
const RETRY_DELAY: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct Level {
    has_job: bool,
    /// The start of the first due range and how far that is indexed, and since when that is so.
    stall: Option<((Position, Position), Instant)>,
    /// The last run of a standby that has taken over.
    last_run: Option<RunName>,
    /// By the start of their ranges.
    failures: BTreeMap<Position, (Instant, String)>,
    memory_retry_time: Option<Instant>,
}

impl Level {
    /// Takes the due `ranges` of `plan`. While `is_throttled`, so is the level's builder.
    pub fn observe_plan(
        &mut self,
        plan: &IndexPlan,
        ranges: &[SegmentRange],
        is_throttled: bool,
        now: Instant,
    ) {
        self.failures.retain(|start, _| ranges.iter().any(|range| range.start == *start));
        let first = ranges.iter().find(|range| !self.failures.contains_key(&range.start));
        let progress = first.map(|range| (range.start, plan.find_indexed_end(range.start)));
        if is_throttled || self.stall.map(|(progress, _)| progress) != progress {
            self.stall = progress.map(|progress| (progress, now));
        }
        // A duplicate shows that another builder is at work.
        self.last_run.take_if(|own| plan.superseded_runs.iter().any(|run| run.range == own.range));
    }

    /// Returns those of the due `ranges` that a server of `rank` builds now.
    pub fn select_ranges(
        &self,
        mut ranges: Vec<SegmentRange>,
        rank: u32,
        incomplete_run_delay: Duration,
        now: Instant,
    ) -> Vec<SegmentRange> {
        let stall_time = self.stall.map_or(Duration::ZERO, |(_, start)| now - start);
        let is_idle = !self.has_job && self.memory_retry_time.is_none_or(|time| now >= time);
        ranges.retain(|range| {
            is_idle
                && self
                    .failures
                    .get(&range.start)
                    .is_none_or(|(time, _)| now - *time >= RETRY_DELAY)
        });
        let Some(&first) = ranges.first() else { return ranges };
        let is_complete = |range: &SegmentRange| range.end.0.is_multiple_of(get_level_bytes(0));
        let mut delay = if is_complete(&first) { Duration::ZERO } else { incomplete_run_delay };
        if self.last_run.is_none() {
            let build_seconds = first.end.bytes_since(first.start) / MIN_BYTES_PER_SECOND;
            delay += (TAKEOVER_DELAY + Duration::from_secs(build_seconds)) * rank;
        }
        let is_retry = self.failures.contains_key(&first.start);
        ranges.retain(|range| {
            (stall_time >= delay || is_retry) && (*range == first || is_complete(range))
        });
        ranges
    }

    pub fn start_job(&mut self) {
        self.has_job = true;
    }

    /// Returns whether the job has built all its runs.
    pub fn finish_job(&mut self, results: JobResult, now: Instant) -> bool {
        self.has_job = false;
        self.memory_retry_time = results.is_empty().then_some(now + RETRY_DELAY);
        let mut has_succeeded = true;
        for (range, result) in results {
            has_succeeded &= result.is_ok();
            match result {
                Ok(run) => self.last_run = Some(run),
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

    #[test]
    fn standby_waits_for_a_stall_and_a_damaged_range_blocks_no_later_one() {
        let end = Position(2 * get_level_bytes(0) + 1);
        let plan = IndexPlan::new(Vec::new(), SegmentRange { start: Position(0), end });
        let (ranges, start) = (Vec::from_iter(plan.list_unindexed_ranges()), Instant::now());
        let select_ranges = |level: &mut Level, rank, seconds| {
            let now = start + Duration::from_secs(seconds);
            level.observe_plan(&plan, &ranges, false, now);
            level.select_ranges(ranges.clone(), rank, Duration::from_secs(5), now)
        };
        let mut level = Level::default();
        assert_eq!(select_ranges(&mut level, 0, 0), ranges[..2]);
        assert_eq!(select_ranges(&mut level, 1, 10), []);
        assert_eq!(select_ranges(&mut level, 1, 25), ranges[..2]);
        assert_eq!(select_ranges(&mut level, 2, 25), []);

        let error = ArchiveError::MissingLog { after: Position(1) };
        assert!(!level.finish_job(vec![(ranges[0], Err(error))], start));
        assert_eq!(select_ranges(&mut level, 0, 30), ranges[1..2]);
        assert!(level.find_failure().is_some());
        assert_eq!(select_ranges(&mut level, 0, 60), ranges[..2]);
    }
}
