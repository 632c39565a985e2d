//! Measures how long entries take to commit, and sizes the window of bulk writers by it.

use std::collections::VecDeque;
use std::time::Duration;

use surgepage_protocol::control::statistics::LatencyHistogram;

/// An append waits for up to two commits, and a few entries take longer than this.
const TARGET_LATENCY: Duration = Duration::from_millis(2);

/// The window of each bulk writer, however slow commits are.
const MIN_WINDOW_BYTES: u64 = 128 << 10;
const MAX_WINDOW_BYTES: u64 = 16 << 20;

/// With these steps, the window settles where one commit in 64 misses the target.
const DECREASE_DIVISOR: u64 = 4;
const INCREASE_DIVISOR: u64 = 256;

#[derive(Default)]
pub(super) struct CommitLatency {
    pub histogram: LatencyHistogram,
    /// The index, the time of sealing and the size of each entry in flight.
    sealed_entries: VecDeque<(u64, Duration, u64)>,
    /// What the network and the disks need in any case.
    min_latency: Option<Duration>,
    window_bytes: u64,
}

impl CommitLatency {
    pub fn record_seal(&mut self, now: Duration, index: u64, byte_count: u64) {
        self.sealed_entries.push_back((index, now, byte_count));
    }

    pub fn record_commit(&mut self, now: Duration, commit_index: u64) {
        while let Some((_, seal_time, byte_count)) =
            self.sealed_entries.pop_front_if(|(index, ..)| *index <= commit_index)
        {
            let (latency, mut window) = (now - seal_time, self.window_bytes);
            self.histogram.record_latency(latency, 1);
            let min_latency = self.min_latency.unwrap_or(latency).min(latency);
            if latency > TARGET_LATENCY + min_latency + min_latency / 4 {
                window -= window / DECREASE_DIVISOR;
            } else {
                // Only a window that is in use grows.
                window += window.min(4 * byte_count) / INCREASE_DIVISOR;
            }
            self.min_latency = Some(min_latency);
            self.window_bytes = window.clamp(MIN_WINDOW_BYTES, MAX_WINDOW_BYTES);
        }
    }

    /// Returns the unsaved log at which the appends of `writer_count` bulk writers wait.
    pub fn get_bulk_window_bytes(&self, writer_count: usize) -> u64 {
        self.window_bytes.max(MIN_WINDOW_BYTES * writer_count as u64)
    }

    /// Returns the index and the time of sealing of the oldest entry in flight.
    pub fn find_oldest_entry(&self) -> Option<(u64, Duration)> {
        self.sealed_entries.front().map(|&(index, time, _)| (index, time))
    }
}
