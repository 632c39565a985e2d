//! One client's knowledge of the saved position, now and in the recent past.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use surgepage_format::Position;

pub(super) struct KnownPositions {
    /// When each position became the newest known one. It is never empty.
    entries: VecDeque<(Instant, Position)>,
    retention: Duration,
    /// When the log service last named a position, new or not.
    pub confirmed_at: Instant,
}

impl KnownPositions {
    /// Starts at `position`, which also stands for all earlier times.
    pub fn new(position: Position, retention: Duration) -> Self {
        let now = Instant::now();
        Self { entries: [(now, position)].into(), retention, confirmed_at: now }
    }

    pub fn add_position(&mut self, now: Instant, position: Position) {
        self.confirmed_at = now;
        if position > self.get_newest() {
            self.entries.push_back((now, position));
        }
        while self.entries.get(1).is_some_and(|(time, _)| now - *time > self.retention) {
            self.entries.pop_front();
        }
    }

    pub fn get_newest(&self) -> Position {
        self.entries[self.entries.len() - 1].1
    }

    /// Returns the newest position that was known `age` before `now`.
    pub fn get_at_age(&self, now: Instant, age: Duration) -> Position {
        if age.is_zero() {
            return self.get_newest();
        }
        let count = self.entries.partition_point(|(time, _)| now - *time >= age);
        self.entries[count.saturating_sub(1)].1
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn returns_the_position_known_at_an_age() {
        let mut positions = KnownPositions::new(Position(5), Duration::from_secs(3));
        let start = Instant::now();
        assert_eq!(positions.get_at_age(start, Duration::from_secs(3)), Position(5));
        for second in 1..=10 {
            positions.add_position(start + Duration::from_secs(second), Position(second * 100));
        }
        let now = start + Duration::from_millis(10_500);
        positions.add_position(now, Position(950));
        let found = [0, 1, 3].map(|age| positions.get_at_age(now, Duration::from_secs(age)).0);
        assert_eq!(found, [1000, 900, 700]);
    }
}
