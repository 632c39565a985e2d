//! The slowest replay that applies every record within the maximum record age.

use std::collections::VecDeque;
use std::time::Duration;

use surgepage_format::Position;

use crate::replay::WorkerSample;

/// The maximum age is divided into this many intervals. Records of one interval share a deadline.
const INTERVAL_COUNT: u32 = 32;

#[derive(Default)]
pub(super) struct AgeLimit {
    /// The start time and the last position of each interval with pending records, oldest first.
    intervals: VecDeque<(Duration, Position)>,
}

impl AgeLimit {
    /// Returns the constant speed, in log bytes per second, that meets every deadline.
    pub fn compute_pace(&mut self, now: Duration, sample: &WorkerSample, max_age: Duration) -> f64 {
        let interval_length = (max_age / INTERVAL_COUNT).max(Duration::from_millis(1));
        match self.intervals.back_mut() {
            Some((start_time, end)) if now < *start_time + interval_length => {
                *end = sample.received;
            }
            _ => self.intervals.push_back((now, sample.received)),
        }
        self.intervals.retain(|(_, end)| *end > sample.replayed);
        if self.intervals.len() > INTERVAL_COUNT as usize + 1 {
            self.intervals.pop_front();
        }
        let paces = self.intervals.iter().map(|&(start_time, end)| {
            let time_left = max_age.saturating_sub(now - start_time).max(interval_length / 4);
            end.bytes_since(sample.replayed) as f64 / time_left.as_secs_f64()
        });
        paces.fold(0.0, f64::max)
    }
}
