//! Decides which runs to build and to delete. It does no I/O.
//!
//! A run of level N ends at a multiple of that level's size, so all writers choose the same ranges.
//! Only the newest run can be shorter, which keeps a slow log from leaving many small segments.

use std::cmp::Reverse;

use surgepage_format::Position;

use super::RunName;
use crate::SegmentRange;

/// The levels have 16 MiB, 256 MiB, 4 GiB, 64 GiB and 1 TiB of log.
pub const INDEX_LEVEL_COUNT: usize = 5;

const RUNS_PER_MERGE: u64 = 16;

/// A run expires whole, so one above level 1 holds at most this fraction of the archived log.
const MIN_RUNS_PER_LOG: u64 = 4;

/// Returns the log bytes of a run of `level`.
pub const fn get_level_bytes(level: usize) -> u64 {
    (16 << 20) * RUNS_PER_MERGE.pow(level as u32)
}

/// The state of an index.
#[derive(Debug)]
pub struct IndexPlan {
    /// The runs that no other one contains, in log order.
    ranges: Vec<SegmentRange>,
    /// The runs that another one contains.
    pub superseded_runs: Vec<RunName>,
    log: SegmentRange,
}

impl IndexPlan {
    /// Takes the runs of an archive whose log is `log`.
    pub fn new(mut runs: Vec<RunName>, log: SegmentRange) -> Self {
        runs.sort_by_key(|run| (run.range.start, Reverse(*run)));
        let (mut ranges, mut superseded_runs) = (Vec::<SegmentRange>::new(), Vec::new());
        for run in runs {
            match ranges.last() {
                Some(last) if run.range.end <= last.end => superseded_runs.push(run),
                _ => ranges.push(run.range),
            }
        }
        ranges.retain(|range| range.end > log.start);
        Self { ranges, superseded_runs, log }
    }

    /// Returns how much of the log no run holds.
    pub fn count_unindexed_bytes(&self) -> u64 {
        let count_bytes = |range: &SegmentRange| {
            range.end.min(self.log.end).bytes_since(range.start.max(self.log.start))
        };
        self.log
            .end
            .bytes_since(self.log.start)
            .saturating_sub(self.ranges.iter().map(count_bytes).sum())
    }

    /// Returns the end of the run that holds the log after `position`, or else `position`.
    pub fn find_indexed_end(&self, position: Position) -> Position {
        let run = self.ranges.iter().find(|range| range.contains(position + 1));
        run.map_or(position, |range| range.end)
    }

    /// Returns the ranges of the missing runs of level 0, oldest first. The last can be incomplete.
    pub fn list_unindexed_ranges(&self) -> impl Iterator<Item = SegmentRange> {
        let (chunk_bytes, mut cursor) = (get_level_bytes(0), self.log.start);
        let mut ranges = self.ranges.iter().peekable();
        std::iter::from_fn(move || {
            let mut previous_start = cursor;
            while let Some(range) = ranges.next_if(|range| range.start <= cursor) {
                (previous_start, cursor) = (range.start, cursor.max(range.end));
            }
            let chunk_start = Position(cursor.0 - cursor.0 % chunk_bytes);
            let end = (chunk_start + chunk_bytes).min(self.log.end);
            let start = previous_start.max(chunk_start);
            (std::mem::replace(&mut cursor, end) < end).then_some(SegmentRange { start, end })
        })
    }

    /// Returns whether the log is long enough for runs of `level`.
    pub fn has_level(&self, level: usize) -> bool {
        let log_bytes = self.log.end.bytes_since(self.log.start);
        level <= 1
            || (level < INDEX_LEVEL_COUNT && get_level_bytes(level) * MIN_RUNS_PER_LOG <= log_bytes)
    }

    /// Returns the ranges of the runs of `level` whose parts are all indexed, oldest first.
    pub fn list_merge_ranges(&self, level: usize) -> impl Iterator<Item = SegmentRange> {
        let (level_bytes, part_bytes) = (get_level_bytes(level), get_level_bytes(level - 1));
        let is_allowed = self.has_level(level);
        let share_chunk = |left: &SegmentRange, right: &SegmentRange, chunk_bytes| {
            (left.end.0 - 1) / chunk_bytes == (right.end.0 - 1) / chunk_bytes
        };
        let groups = self.ranges.chunk_by(move |left, right| share_chunk(left, right, level_bytes));
        groups.filter(move |_| is_allowed).filter_map(move |group| {
            let range = SegmentRange { start: group[0].start, end: group[group.len() - 1].end };
            let are_parts_merged = group.array_windows().all(|[left, right]| {
                left.end == right.start && !share_chunk(left, right, part_bytes)
            });
            let is_complete = range.end.0.is_multiple_of(level_bytes)
                && range.start.0 <= self.log.start.0.max(range.end.0 - level_bytes);
            (group.len() > 1 && are_parts_merged && is_complete).then_some(range)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CHUNK_BYTES: u64 = get_level_bytes(0);

    fn build_range(start: u64, end: u64) -> SegmentRange {
        SegmentRange { start: Position(start), end: Position(end) }
    }

    /// Does all work that is due, and returns the log bytes that it has written.
    fn complete_index(runs: &mut Vec<RunName>, log: SegmentRange) -> u64 {
        let mut written_bytes = 0;
        loop {
            let plan = IndexPlan::new(runs.clone(), log);
            runs.retain(|run| !plan.superseded_runs.contains(run) && run.range.end > log.start);
            let merges = (1..INDEX_LEVEL_COUNT).flat_map(|level| plan.list_merge_ranges(level));
            let ranges = Vec::from_iter(plan.list_unindexed_ranges().chain(merges));
            if ranges.is_empty() {
                assert_eq!(plan.count_unindexed_bytes(), 0);
                return written_bytes;
            }
            for range in ranges {
                written_bytes += range.end.bytes_since(range.start);
                runs.push(RunName { range, id: written_bytes, last_segment: (range.end, None) });
            }
        }
    }

    #[test]
    fn run_count_and_rewrites_are_logarithmic_while_the_log_grows_and_expires() {
        let (mut runs, mut written_bytes) = (Vec::new(), 0);
        let (first, step_bytes, retained_bytes) = (12_345, 5_000_000_007, 1 << 40);
        for step in 1..=600 {
            let end: u64 = first + step * step_bytes;
            let log = build_range(end.saturating_sub(retained_bytes).max(first), end);
            written_bytes += complete_index(&mut runs, log);
            assert!(runs.len() <= 7 * 16, "{} runs at step {step}", runs.len());
        }
        assert!(written_bytes <= 600 * step_bytes * 41 / 10);
    }

    #[test]
    fn incomplete_run_is_extended_and_a_lost_run_is_built_again() {
        let mut runs = Vec::new();
        complete_index(&mut runs, build_range(7, 100));
        let log = build_range(50, 3 * CHUNK_BYTES + 9);
        let ranges = Vec::from_iter(IndexPlan::new(runs.clone(), log).list_unindexed_ranges());
        assert_eq!(
            ranges[..2],
            [build_range(7, CHUNK_BYTES), build_range(CHUNK_BYTES, 2 * CHUNK_BYTES)]
        );
        complete_index(&mut runs, log);
        let lost = runs.remove(1).range;
        let plan = IndexPlan::new(runs, log);
        assert_eq!(Vec::from_iter(plan.list_unindexed_ranges()), [lost]);
        assert_eq!(plan.count_unindexed_bytes(), CHUNK_BYTES);
    }
}
