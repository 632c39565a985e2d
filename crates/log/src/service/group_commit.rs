//! Decides when the leader seals an entry.
//!
//! Every commit costs a sync on each replica and a frame for each worker, and a read at the newest
//! position waits for that frame. Pacing the commits bounds this cost without slowing reads, since
//! the acknowledgement is held back with the frame. Nothing waits unless more writers are expected.

use std::collections::BTreeMap;
use std::time::Duration;

use surgepage_protocol::WriterId;

const MIN_INTERVAL: Duration = Duration::from_millis(1);

/// With 5 ms, commit p99 is above 10 ms in a large cluster.
const MAX_INTERVAL: Duration = Duration::from_millis(3);

/// A frame costs its sender about 15 us, so each of two followers spends a quarter of a core on them.
const INTERVAL_PER_WORKER: Duration = Duration::from_micros(30);

/// A writer that has appended within about this time is expected to append again.
const ACTIVITY_WINDOW: Duration = Duration::from_millis(10);

#[derive(Default)]
pub(super) struct GroupCommit {
    interval: Duration,
    last_seal_time: Duration,
    seal_count: u64,
    /// For each active writer, `seal_count` and the time at its last append.
    active_writers: BTreeMap<WriterId, (u64, Duration)>,
    /// How many of them have a batch in the open entry.
    present_writer_count: usize,
}

impl GroupCommit {
    pub fn set_worker_count(&mut self, worker_count: usize) {
        self.interval =
            (INTERVAL_PER_WORKER * worker_count as u32).clamp(MIN_INTERVAL, MAX_INTERVAL);
    }

    pub fn record_append(&mut self, now: Duration, writer: WriterId) {
        let previous = self.active_writers.insert(writer, (self.seal_count, now));
        if previous.is_none_or(|(seal_count, _)| seal_count != self.seal_count) {
            self.present_writer_count += 1;
        }
    }

    pub fn record_seal(&mut self, now: Duration) {
        (self.last_seal_time, self.present_writer_count) = (now, 0);
        self.seal_count += 1;
        self.active_writers.retain(|_, (_, time)| now - *time < ACTIVITY_WINDOW);
    }

    /// Returns when to seal an entry that is not full, or `None` if a commit must come first.
    ///
    /// Limiting the entries in flight makes the commit rate follow what the replicas can carry: a
    /// follower's acknowledgement queues behind the frames of the previous commit.
    pub fn get_seal_time(&self, in_flight_count: u64) -> Option<Duration> {
        // A lone writer is not paced, so a reader of the saved position does not wait for it either.
        let writer_count = self.active_writers.len();
        let expects_writers = writer_count > 1 && self.present_writer_count < writer_count;
        match in_flight_count {
            0 if !expects_writers => Some(Duration::ZERO),
            0 => Some(self.last_seal_time + self.interval),
            1 if self.interval == MIN_INTERVAL => Some(self.last_seal_time + self.interval),
            _ => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn entry_waits_only_for_active_writers_and_entries_in_flight() {
        let (mut group, now) = (GroupCommit::default(), Duration::from_secs(1));
        group.set_worker_count(2);
        [1, 2].into_iter().for_each(|id| group.record_append(now, WriterId(id)));
        group.record_seal(now);
        group.record_append(now, WriterId(1));
        assert_eq!(group.get_seal_time(0), Some(now + MIN_INTERVAL));
        group.record_append(now, WriterId(2));
        assert_eq!(group.get_seal_time(0), Some(Duration::ZERO));
        assert_eq!(group.get_seal_time(1), Some(now + MIN_INTERVAL));
        assert_eq!(group.get_seal_time(2), None);

        group.record_seal(now + ACTIVITY_WINDOW);
        group.record_append(now + ACTIVITY_WINDOW, WriterId(1));
        assert_eq!(group.get_seal_time(0), Some(Duration::ZERO));
        // The next entry has no batch of the lone writer.
        group.record_seal(now + ACTIVITY_WINDOW);
        assert_eq!(group.get_seal_time(0), Some(Duration::ZERO));
    }
}
