//! The settings of a store.

use std::fmt;

use serde::{Deserialize, Serialize};
use surgepage_format::Position;
use surgepage_protocol::WorkerId;
use uuid::Uuid;

/// The worker to which a store belongs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoreOwner {
    /// The cluster.
    pub cluster_id: Uuid,
    /// The worker.
    pub worker: WorkerId,
}

impl fmt::Display for StoreOwner {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} of cluster {}", self.worker, self.cluster_id)
    }
}

/// The settings of a [`crate::Store`].
#[derive(Clone, Copy, Debug)]
pub struct StoreConfig {
    /// The only worker that may open the store.
    pub owner: StoreOwner,
    /// A random number that salts the journal of a new store, so that it is valid in no other.
    pub checksum_seed: u32,
    /// The cluster's shard count. Fixed when the store is created.
    pub shard_count: u32,
    /// The received position of a new store.
    pub start_position: Position,
    /// The memory for the index, pending records, the page cache and I/O buffers.
    pub memory_limit_bytes: u64,
    /// The unit in which the journal and the runs reuse disk space: a power of two, at least
    /// 128 KiB. Fixed when the store is created.
    pub segment_bytes: usize,
    /// The image file grows until its free slots are this share of its used ones. More free slots
    /// mean longer sequential writes.
    pub spare_slot_fraction: f64,
    /// Whether new images are compressed. That saves about a third of a PostgreSQL ledger's written
    /// bytes, but doubles the CPU time of an image. So it is off unless the disk's write rate is the
    /// limit. See `journal/design/store/fewer-disk-bytes.md`.
    pub compresses_images: bool,
    /// Lowers the limit on the running replay tasks of each cause, so that a small test reaches it.
    pub max_task_count: usize,
}

impl StoreConfig {
    /// Creates the default settings.
    pub fn new(shard_count: u32, start_position: Position, memory_limit_bytes: u64) -> Self {
        Self {
            owner: StoreOwner::default(),
            checksum_seed: 0,
            shard_count,
            start_position,
            memory_limit_bytes,
            segment_bytes: 2 << 20,
            spare_slot_fraction: 0.5,
            compresses_images: false,
            max_task_count: usize::MAX,
        }
    }
}
