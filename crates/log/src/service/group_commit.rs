//! Decides when the leader seals an entry.
//!
//! Every commit costs a sync on each replica and a frame for each worker, and a read at the newest
//! position waits for that frame. Pacing the commits bounds this cost without slowing reads, since
//! the acknowledgement is held back with the frame. Nothing waits unless more writers are expected.

use std::collections::BTreeMap;
use std::time::Duration;

use surgepage_protocol::WriterId;

const MIN_INTERVAL: Duration = Duration::from_millis(1);
const MAX_INTERVAL: Duration = Duration::from_millis(5);

/// About the CPU time of one frame, divided among two followers.
const INTERVAL_PER_WORKER: Duration = Duration::from_micros(5);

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

    /// Returns when the open entry is sealed at the latest.
    pub fn get_deadline(&self) -> Duration {
        self.last_seal_time + self.interval
    }

    pub fn is_seal_due(&self, now: Duration, has_entry_in_flight: bool) -> bool {
        let expects_writers = self.present_writer_count < self.active_writers.len();
        now >= self.get_deadline() || !has_entry_in_flight && !expects_writers
    }
}
