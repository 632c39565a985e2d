//! The settings that a caller changes while a store runs.

use std::time::Duration;

use surgepage_format::Position;

use crate::StoreConfig;
use crate::record::DEFAULT_CHAIN_LIMIT_NANOS;

/// How a store spends CPU time, memory and disk space. No value changes the answer to a read. See
/// [`crate::Store::update_policy`].
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct StorePolicy {
    /// The cost from which a chain is urgent. It is also the distance between a page's versions.
    /// With `None`, only a read makes a chain urgent.
    pub chain_limit: Option<Duration>,
    /// See [`StoreConfig::spare_slot_fraction`], which is the initial value.
    pub spare_slot_fraction: f64,
    /// Caps [`crate::StoreUsage::evictable_bytes`], for a caller that measures the whole process.
    pub max_evictable_bytes: u64,
    /// Whether eviction and urgent replay run. Reads replay regardless.
    pub allows_unbudgeted_replay: bool,
    /// Whether journal compaction runs.
    pub allows_compaction: bool,
    /// Whether pending records of ready shards may leave memory without being replayed. Each spill
    /// costs the reads of its page one more disk read, beside that of the image.
    pub allows_spilling: bool,
    /// Whether oldest-first replay also takes the pending pages next to a due page on disk. That
    /// saves a third of its disk reads but costs images and CPU time, so set it only while the disk is busy. See
    /// `journal/design/store/neighbor-replay.md`.
    pub replays_neighbors: bool,
    /// Such a neighbor needs a pending record at or before this position.
    pub max_neighbor_position: Position,
    /// Whether the records of [`crate::Store::has_deferred_records`] get every second turn of
    /// oldest-first replay, so that a constant overload cannot starve them.
    pub prioritizes_deferred_records: bool,
    /// Whether the replay of costly records first waits for [`crate::Store::poll_version_request`].
    pub copies_versions: bool,
}

impl StorePolicy {
    /// Creates the policy of a store that has just been opened.
    pub(crate) fn new(config: &StoreConfig) -> Self {
        Self {
            chain_limit: Some(Duration::from_nanos(DEFAULT_CHAIN_LIMIT_NANOS.into())),
            spare_slot_fraction: config.spare_slot_fraction,
            max_evictable_bytes: u64::MAX,
            allows_unbudgeted_replay: true,
            allows_compaction: true,
            allows_spilling: true,
            replays_neighbors: false,
            max_neighbor_position: Position::MAX,
            prioritizes_deferred_records: false,
            copies_versions: false,
        }
    }
}
