//! The counters that a disk queue keeps and a worker reports.

use std::time::Duration;

/// The totals of a disk queue since its process started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct DiskCounters {
    /// The bytes read.
    pub read_bytes: u64,
    /// The bytes written.
    pub written_bytes: u64,
    /// The read operations.
    pub read_count: u64,
    /// The write operations.
    pub write_count: u64,
    /// The time during which background requests were in flight.
    pub background_busy_time: Duration,
    /// The finished operations of any kind.
    pub operation_count: u64,
    /// The sum of their latencies at the device.
    pub operation_time: Duration,
}
