//! Divides the index's work among its builders without messages.
//!
//! The division shifts by one builder in each turn of the wall clock, so the share of a dead or slow
//! server soon passes to another. Clocks that disagree only duplicate or delay work.

use std::time::{Duration, SystemTime};

use surgepage_archive::{SegmentRange, get_level_bytes};

const TURN_DURATION: Duration = Duration::from_secs(10);

/// Consecutive runs of level 0 have one builder, which downloads the segment between them once.
const RUNS_PER_JOB: u64 = 8;

/// One builder's share in one turn.
#[derive(Clone, Copy)]
pub(super) struct Rotation {
    own_index: usize,
    builder_count: usize,
    turn: u64,
}

/// Returns a number that the ranges of one job share, and that rises by one from job to job.
pub(super) fn compute_job_number(level: usize, range: SegmentRange) -> u64 {
    (range.end.0 - 1) / get_level_bytes(level) / if level == 0 { RUNS_PER_JOB } else { 1 }
}

fn read_turn() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs() / TURN_DURATION.as_secs()
}

impl Rotation {
    pub fn for_current_time(own_index: usize, builder_count: usize) -> Self {
        Self { own_index, builder_count, turn: read_turn() }
    }

    /// Returns whether its items have passed to another builder.
    pub fn has_ended(self) -> bool {
        self.builder_count > 1 && read_turn() != self.turn
    }

    pub fn owns_item(self, number: u64) -> bool {
        let builder_count = self.builder_count as u64;
        (number % builder_count + self.turn) % builder_count == self.own_index as u64
    }

    pub fn owns_range(self, level: usize, range: SegmentRange) -> bool {
        self.owns_item(compute_job_number(level, range))
    }
}

#[cfg(test)]
mod tests {
    use surgepage_archive::INDEX_LEVEL_COUNT;
    use surgepage_format::Position;

    use super::*;

    #[test]
    fn builders_get_equal_disjoint_shares_and_each_range_visits_all() {
        for (builder_count, level) in (1..=8).zip((0..INDEX_LEVEL_COUNT).cycle()) {
            let (mut range_counts, level_bytes) = (vec![0; builder_count], get_level_bytes(level));
            for index in 0..RUNS_PER_JOB * builder_count as u64 {
                let start = Position(index * level_bytes);
                let range = SegmentRange { start, end: start + level_bytes };
                let mut owners = Vec::new();
                for turn in 100..100 + builder_count as u64 {
                    owners.extend((0..builder_count).filter(|&own_index| {
                        Rotation { own_index, builder_count, turn }.owns_range(level, range)
                    }));
                }
                range_counts[owners[0]] += 1;
                owners.sort();
                assert_eq!(owners, Vec::from_iter(0..builder_count));
            }
            assert_eq!(range_counts, vec![RUNS_PER_JOB; builder_count]);
        }
    }
}
