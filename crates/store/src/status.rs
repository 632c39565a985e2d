//! The measurements that a store offers to the controller and to monitoring.

use surgepage_format::Position;

use crate::record::NANOS_PER_BYTE;

/// The positions of a store, which hold for each of its ready shards.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StorePositions {
    /// Every record up to here is indexed.
    pub received: Position,
    /// A restart resumes here.
    pub checkpointed: Position,
    /// Every record up to here is in a durable page image.
    pub applied: Position,
    /// The oldest readable position.
    pub horizon: Position,
}

/// Totals since the store was opened. A record's cost is its nominal redo time, plus 600 ns and
/// 4 ns for each byte.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct StoreCounters {
    /// The per-page records that were indexed.
    pub records_indexed: u64,
    /// Their cost.
    pub indexed_cost_nanos: u64,
    /// The records that replay applied.
    pub records_replayed: u64,
    /// Their cost.
    pub replayed_cost_nanos: u64,
    /// The part of that cost which urgent tasks applied.
    pub urgent_cost_nanos: u64,
    /// The cost of the records that reads applied.
    pub read_cost_nanos: u64,
    /// The page images that were written.
    pub images_written: u64,
    /// Those of them that another copy has replayed.
    pub versions_copied: u64,
    /// The page images that were read from disk.
    pub images_read: u64,
    /// The pages that oldest-first replay started on.
    pub oldest_replays: u64,
    /// The pending records that left memory without being replayed.
    pub spilled_bytes: u64,
    /// The runs of records that were read from disk.
    pub runs_read: u64,
    /// Those of them that clients' reads needed.
    pub client_runs_read: u64,
    /// The clients' reads that waited for the disk.
    pub cache_miss_reads: u64,
    /// The bytes that were read from disk.
    pub disk_read_bytes: u64,
    /// The bytes that were written to disk.
    pub disk_written_bytes: u64,
    /// How often stored data stayed unreadable.
    pub checksum_failures: u64,
    /// How often a record failed in redo.
    pub redo_failures: u64,
    /// The page, position and cause of the last failure in redo.
    pub last_redo_failure: Option<String>,
}

/// The current resource use of a store.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct StoreUsage {
    /// The pages that exist at the received position.
    pub stored_page_count: u64,
    /// The pages that have pending records or history.
    pub active_page_count: u64,
    /// The pages in the cache.
    pub cached_page_count: u64,
    /// The memory of the page index.
    pub index_bytes: u64,
    /// The memory that cannot be evicted: the index, I/O buffers and the state of active pages.
    /// Pushback must keep it below the store's memory limit.
    pub pinned_memory_bytes: u64,
    /// The pages that have pending records.
    pub pending_page_count: u64,
    /// About how many of those replay cannot load.
    pub suspended_page_count: u64,
    /// The cost of the pending records.
    pub pending_cost_nanos: u64,
    /// The memory of pending records.
    pub record_memory_bytes: u64,
    /// The `record_memory_bytes` at which ingest pauses. Eviction starts at 65% of it. Never 0.
    pub max_record_memory_bytes: u64,
    /// The memory of pending records and the page cache.
    pub evictable_bytes: u64,
    /// The memory of the records that running reads have gathered.
    pub gathered_read_bytes: u64,
    /// The bytes of the writes that have not completed.
    pub unfinished_write_bytes: u64,
    /// `unfinished_write_bytes` as a fraction of the value at which ingest pauses.
    pub write_buffer_usage: f64,
    /// A bound on the records that journal compaction writes before it frees their space.
    pub compaction_bytes: u64,
    /// The part of the journal that a restart reads.
    pub journal_bytes: u64,
    /// The earlier part, which compaction has replaced.
    pub compacted_journal_bytes: u64,
    /// The size of the data files.
    pub disk_bytes: u64,
    /// The part of `disk_bytes` that is free for reuse.
    pub reusable_disk_bytes: u64,
}

impl StoreUsage {
    /// Returns an upper bound on the bytes of the pending records.
    pub fn estimate_pending_bytes(&self) -> u64 {
        self.pending_cost_nanos / u64::from(NANOS_PER_BYTE)
    }
}
