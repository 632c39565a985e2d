//! The settings of a store.

use surgepage_format::Position;

use crate::StoreOwner;

/// The settings of a [`crate::Store`].
#[derive(Clone, Copy, Debug)]
pub struct StoreConfig {
    /// The only worker that may open the store.
    pub owner: StoreOwner,
    /// A random number that selects the first journal address of a new store. Addresses salt the
    /// checksums, so no entry is valid in another store.
    pub address_seed: u32,
    /// The cluster's shard count. Fixed when the store is created.
    pub shard_count: u32,
    /// The received position of a new store.
    pub start_position: Position,
    /// The memory for the index, the resident journal, the page cache and I/O buffers.
    pub memory_limit_bytes: u64,
    /// The size of a journal segment: a power of two, at least 128 KiB. Fixed when the store is
    /// created. The default is one huge page.
    pub segment_bytes: usize,
    /// The image file grows until its free slots are this share of its used ones. More free slots
    /// mean longer sequential writes.
    pub spare_slot_fraction: f64,
}

impl StoreConfig {
    /// Creates the default settings.
    pub fn new(shard_count: u32, start_position: Position, memory_limit_bytes: u64) -> Self {
        Self {
            owner: StoreOwner::default(),
            address_seed: 0,
            shard_count,
            start_position,
            memory_limit_bytes,
            segment_bytes: 2 << 20,
            spare_slot_fraction: 0.5,
        }
    }
}
