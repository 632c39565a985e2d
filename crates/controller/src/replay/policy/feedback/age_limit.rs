//! The deadlines that follow from the maximum record age.

use std::collections::VecDeque;
use std::time::Duration;

use surgepage_format::Position;

use crate::replay::WorkerSample;

/// The fraction of the maximum age at which a record is due. The rest covers a restart, which
/// resets the ages.
const DUE_AGE_FRACTION: f64 = 0.5;

/// The fraction below which a record's age asks for no replay, so that a shorter burst has none.
const YOUNG_AGE_FRACTION: f64 = 0.25;

/// The records that arrive within this fraction of the maximum age share a deadline.
const INTERVAL_FRACTION: f64 = 1.0 / 128.0;

#[derive(Default)]
pub(super) struct AgeLimit {
    max_age_seconds: f64,
    /// The time, in units of the maximum age.
    now: f64,
    /// The start time and the last position of each interval that is not yet due, oldest first.
    intervals: VecDeque<(f64, Position)>,
    due_position: Position,
}

impl AgeLimit {
    pub fn add_sample(&mut self, elapsed_seconds: f64, sample: &WorkerSample, max_age: Duration) {
        self.max_age_seconds = max_age.as_secs_f64();
        self.now += elapsed_seconds / self.max_age_seconds;
        match self.intervals.back_mut() {
            Some((start, end)) if self.now < *start + INTERVAL_FRACTION => *end = sample.received,
            _ => self.intervals.push_back((self.now, sample.received)),
        }
        let due_time = self.now - DUE_AGE_FRACTION;
        while let Some((_, end)) = self.intervals.pop_front_if(|(start, _)| *start <= due_time) {
            self.due_position = end;
        }
    }

    /// Returns how long a record is young, which is the longest burst to be absorbed.
    pub fn get_young_seconds(&self) -> f64 {
        YOUNG_AGE_FRACTION * self.max_age_seconds
    }

    pub fn get_due_position(&self) -> Position {
        self.due_position
    }

    /// Returns the time until the record at `position` is due, unless it is young.
    pub fn find_remaining_seconds(&self, position: Position) -> Option<f64> {
        let index = self.intervals.partition_point(|(_, end)| *end < position);
        let age = self.now - self.intervals.get(index)?.0;
        (age >= YOUNG_AGE_FRACTION)
            .then(|| (DUE_AGE_FRACTION - age).max(2.0 * INTERVAL_FRACTION) * self.max_age_seconds)
    }
}
