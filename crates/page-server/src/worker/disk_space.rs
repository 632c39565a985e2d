//! Keeps a worker able to free disk space while its disk is nearly full.
//!
//! Only a commit frees space, and it first waits for every earlier write. So a worker stops adding
//! data before the disk is full, and holds a reserve in case another process fills the disk.

use std::fs::File;
use std::time::{Duration, Instant};

use surgepage_disk::DiskSpace;

use super::Worker;

/// Free space is measured after this time, or after this many written bytes.
const MEASUREMENT_INTERVAL: Duration = Duration::from_millis(100);
const MEASUREMENT_INTERVAL_BYTES: u64 = 1 << 20;

/// Covers one worker's unfinished writes and a commit.
const RESERVE_BYTES: u64 = 16 << 20;

/// The disk usage that the controller takes for the start of a shortage.
const SCARCE_USAGE: f64 = 0.95;

/// What the free space allows.
#[derive(Clone, Copy, Default)]
pub(super) struct DiskBudget {
    /// The used fraction of the disk. At 1, writers, ingest and shard transfers stop.
    pub usage: f64,
    /// Replay stops last, because it frees the journal.
    pub is_replay_stopped: bool,
    reserve_bytes: u64,
}

impl DiskBudget {
    fn compute(space: DiskSpace, worker_count: u64, has_reserve: bool) -> Self {
        let DiskSpace { free_bytes, total_bytes } = space;
        let margin_bytes = (RESERVE_BYTES * worker_count).min(total_bytes / 8).max(1);
        let missing_reserve_bytes = if has_reserve { 0 } else { margin_bytes };
        let usable_bytes = free_bytes.saturating_sub(margin_bytes + missing_reserve_bytes) as f64;
        // A small disk's last 5% would be gone before the leader could react.
        let shortage_fraction = usable_bytes / (4 * margin_bytes) as f64;
        let mut free_fraction = usable_bytes / total_bytes.max(1) as f64;
        if shortage_fraction < 1.0 {
            free_fraction = free_fraction.min(shortage_fraction * (1.0 - SCARCE_USAGE));
        }
        Self {
            usage: 1.0 - free_fraction,
            is_replay_stopped: free_bytes < margin_bytes / 4 + missing_reserve_bytes / 2,
            reserve_bytes: margin_bytes.div_ceil(worker_count),
        }
    }

    /// Returns whether the worker should spend time on freeing space.
    pub fn is_scarce(&self) -> bool {
        self.usage > SCARCE_USAGE
    }

    pub fn is_exhausted(&self) -> bool {
        self.usage >= 1.0
    }
}

pub(super) struct DiskSpaceMonitor {
    pub budget: DiskBudget,
    reserve_file: Option<File>,
    next_measurement_time: Instant,
    next_measurement_written_bytes: u64,
}

impl DiskSpaceMonitor {
    pub fn new(now: Instant) -> Self {
        Self {
            budget: DiskBudget::default(),
            reserve_file: None,
            next_measurement_time: now,
            next_measurement_written_bytes: 0,
        }
    }
}

impl Worker {
    /// Returns whether the worker has stopped adding data, or has writes that the disk refused.
    pub(super) fn is_disk_full(&self) -> bool {
        self.disk_space.budget.is_exhausted() || self.io.is_disk_full()
    }

    #[inline]
    pub(super) fn measure_disk_space_if_due(&mut self, now: Instant) {
        let (monitor, statistics) = (&mut self.disk_space, self.io.disk.get_statistics());
        if now >= monitor.next_measurement_time
            || statistics.written_bytes >= monitor.next_measurement_written_bytes
        {
            monitor.next_measurement_time = now + MEASUREMENT_INTERVAL;
            monitor.next_measurement_written_bytes =
                statistics.written_bytes + MEASUREMENT_INTERVAL_BYTES;
            self.measure_disk_space();
        }
    }

    fn measure_disk_space(&mut self) {
        let (monitor, directory) = (&mut self.disk_space, &self.server.directory);
        if self.io.is_disk_full() {
            monitor.reserve_file = None;
        }
        let Ok(space) = directory.get_disk_space() else { return };
        let has_reserve = monitor.reserve_file.is_some();
        let budget = DiskBudget::compute(space, self.server.workers.len() as u64, has_reserve);
        if !has_reserve && !budget.is_exhausted() && !self.io.is_disk_full() {
            // After a failure, the next measurement tries again.
            monitor.reserve_file = directory.reserve_space(budget.reserve_bytes).ok();
        }
        monitor.budget = budget;
    }
}
