//! The measurements that a worker gives its controller.

use std::time::Duration;

use surgepage_format::Position;
pub use surgepage_protocol::control::statistics::ReadWaitCounts;

/// A read counts in [`ReadWaitCounts`] if it waited longer than this.
pub const SLOW_READ_THRESHOLD: Duration = Duration::from_millis(1);

/// A position, and the number of pages that oldest-first replay must start on to pass it.
pub type BacklogPoint = (Position, u64);

/// How many [`BacklogPoint`]s, evenly spaced in pages, describe a backlog.
pub const BACKLOG_POINT_COUNT: usize = 32;

/// A snapshot of one worker. Times and counts are totals since the worker started.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct WorkerSample {
    /// The end of the saved log, as far as the worker knows.
    pub saved: Position,
    /// The `next_append_bytes` of the last progress reply.
    pub next_append_bytes: u64,
    /// The end of the log that it has indexed.
    pub received: Position,
    /// Every record up to here is in a page image, which may not be durable yet.
    pub replayed: Position,
    /// Every record up to here is in a durable page image.
    pub applied: Position,
    /// Whether its limits apply to writers.
    pub is_in_sync: bool,
    /// The nominal redo time of the records that it has indexed.
    pub indexed_redo_time: Duration,
    /// The nominal redo time of the records that urgent replay has applied.
    pub urgent_redo_time: Duration,
    /// The pages that oldest-first replay has started on.
    pub oldest_replay_count: u64,
    /// The page images that it has written, for any cause.
    pub image_count: u64,
    /// The time during which background requests were at the device.
    pub disk_busy_time: Duration,
    /// The time that the worker spent on any work.
    pub busy_time: Duration,
    /// The part of `busy_time` spent on urgent replay.
    pub urgent_replay_time: Duration,
    /// The part of `busy_time` spent on oldest-first replay.
    pub oldest_replay_time: Duration,
    /// The page reads that it has answered.
    pub read_count: u64,
    /// The sum of their latencies.
    pub read_time: Duration,
    /// Those of them that took longer than `READ_LATENCY_TARGET`.
    pub late_read_count: u64,
    /// Those of them that needed the disk.
    pub cache_miss_count: u64,
    /// The runs of records that they read from the disk.
    pub run_read_count: u64,
    /// The reads that waited, by cause.
    pub read_waits: ReadWaitCounts,
    /// The used fraction of the memory that only replay or expiry can free. At 1 the worker
    /// cannot index more log.
    pub memory_usage: f64,
    /// The pending records, as a fraction of the memory for them. Eviction starts at 0.65, and at 1
    /// indexing pauses.
    pub record_memory_usage: f64,
    /// The size of that memory.
    pub max_record_memory_bytes: u64,
    /// The used fraction of the buffers for unfinished writes. At 1 indexing pauses.
    pub write_buffer_usage: f64,
    /// The used fraction of the disk. At 1 the worker cannot store more log.
    pub disk_usage: f64,
    /// The estimated replay time of the chains that are far above the chain limit.
    pub overdue_replay_time: Duration,
}

impl WorkerSample {
    /// Returns where the log would end after the append that waits at the leader. Policies measure
    /// lag from here, so that they make room for a batch that is large relative to the bound.
    pub(super) fn get_requested_log_end(&self) -> Position {
        self.saved.max(self.received) + self.next_append_bytes
    }
}

/// What changed between two samples.
pub(super) struct SampleDelta {
    pub seconds: f64,
    pub saved_bytes: f64,
    pub received_bytes: f64,
    pub oldest_replay_count: f64,
    pub image_count: f64,
    pub busy_seconds: f64,
    pub disk_busy_seconds: f64,
    pub indexed_redo_seconds: f64,
    pub urgent_redo_seconds: f64,
    pub urgent_replay_seconds: f64,
    pub oldest_replay_seconds: f64,
    pub read_count: f64,
    pub read_seconds: f64,
    pub late_read_count: f64,
    pub cache_miss_count: f64,
    pub run_read_count: f64,
    pub read_waits: ReadWaitCounts,
}

/// Remembers the previous sample.
#[derive(Debug, Default)]
pub(super) struct SampleHistory(Option<(Duration, WorkerSample)>);

impl SampleHistory {
    /// Returns the change since the previous call, which is zero for the first.
    pub fn compute_delta(&mut self, now: Duration, sample: &WorkerSample) -> SampleDelta {
        let (time, previous) = self.0.replace((now, *sample)).unwrap_or((now, *sample));
        let subtract_times = |select: fn(&WorkerSample) -> Duration| {
            select(sample).saturating_sub(select(&previous)).as_secs_f64()
        };
        let subtract_counts =
            |select: fn(&WorkerSample) -> u64| select(sample).saturating_sub(select(&previous));
        SampleDelta {
            seconds: now.saturating_sub(time).as_secs_f64(),
            saved_bytes: subtract_counts(|sample| sample.saved.max(sample.received).0) as f64,
            received_bytes: subtract_counts(|sample| sample.received.0) as f64,
            oldest_replay_count: subtract_counts(|sample| sample.oldest_replay_count) as f64,
            image_count: subtract_counts(|sample| sample.image_count) as f64,
            busy_seconds: subtract_times(|sample| sample.busy_time),
            disk_busy_seconds: subtract_times(|sample| sample.disk_busy_time),
            indexed_redo_seconds: subtract_times(|sample| sample.indexed_redo_time),
            urgent_redo_seconds: subtract_times(|sample| sample.urgent_redo_time),
            urgent_replay_seconds: subtract_times(|sample| sample.urgent_replay_time),
            oldest_replay_seconds: subtract_times(|sample| sample.oldest_replay_time),
            read_count: subtract_counts(|sample| sample.read_count) as f64,
            read_seconds: subtract_times(|sample| sample.read_time),
            late_read_count: subtract_counts(|sample| sample.late_read_count) as f64,
            cache_miss_count: subtract_counts(|sample| sample.cache_miss_count) as f64,
            run_read_count: subtract_counts(|sample| sample.run_read_count) as f64,
            read_waits: ReadWaitCounts {
                position: subtract_counts(|sample| sample.read_waits.position),
                chain: subtract_counts(|sample| sample.read_waits.chain),
                disk: subtract_counts(|sample| sample.read_waits.disk),
                cpu: subtract_counts(|sample| sample.read_waits.cpu),
            },
        }
    }
}
