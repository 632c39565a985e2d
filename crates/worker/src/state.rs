//! The state that several parts of a worker use.

use std::sync::Arc;
use std::time::Instant;

use surgepage_config::ClusterConfig;
use surgepage_format::Position;
use surgepage_protocol::control::progress::{MemoryHeadroom, Resource};
use surgepage_protocol::lineage::{ANY_EPOCH, Lineage, Origin};
use surgepage_protocol::{Epoch, ServiceError, WorkerId};
use surgepage_store::Store;

use crate::assignment::Assignment;
use crate::commits::CommitPacer;
use crate::disk_space::DiskSpaceMonitor;
use crate::host::Host;
use crate::log_state::LogState;
use crate::output::Outbox;
use crate::readiness::Readiness;
use crate::transfer::MismatchTimer;

/// Below this memory usage a store is not why the process is full, and its leases do not end.
const MIN_EXHAUSTED_MEMORY_USAGE: f64 = 0.7;

/// With less than this fraction of the store's memory left for its index, that is nearly full.
const MIN_INDEX_HEADROOM_FRACTION: f64 = 0.15;

pub(crate) struct SharedState {
    pub id: WorkerId,
    pub config: Arc<ClusterConfig>,
    pub store: Store,
    pub assignment: Assignment,
    pub log: LogState,
    pub readiness: Readiness,
    /// Whether replay has lately taken versions from a peer, which is cheapest for long chains.
    pub expects_peer_versions: bool,
    pub commits: CommitPacer,
    pub disk_space: DiskSpaceMonitor,
    pub peer_mismatches: MismatchTimer,
    pub outbox: Outbox,
}

impl SharedState {
    #[inline]
    pub fn get_received_position(&self) -> Position {
        self.store.get_positions().received
    }

    /// Returns the origin of the received position, unless the store has just skipped there.
    pub fn find_received_origin(&self) -> Option<Origin> {
        let (lineage, received) = (&self.log.lineage, self.get_received_position());
        if !self.log.is_lineage_current || received <= self.config.start_position {
            return None;
        }
        // The log compares only the epoch of a term that it has forgotten.
        lineage.find_origin(received).or(lineage.get_epoch_start())
    }

    /// Returns whether the store is at the start of a log other than `lineage`, and one of the two
    /// began with an import. Such a store has no origin that a replica could refuse.
    pub fn has_initial_pages_of_other_log(&self, lineage: &Lineage) -> bool {
        self.get_received_position() <= self.config.start_position
            && self.assignment.get_ready_count() > 0
            && lineage.get_epoch() != ANY_EPOCH
            && !lineage.includes_epoch(self.log.lineage.get_first_epoch())
            && (self.config.is_imported == Some(true)
                || self.store.get_usage().stored_page_count > 0)
    }

    /// See [`surgepage_protocol::control::progress::ReportProgress::replay_progress`].
    pub fn estimate_replay_progress(&self) -> Option<Position> {
        let indexed_cost_nanos = self.store.get_counters().indexed_cost_nanos;
        (indexed_cost_nanos > 0).then(|| {
            let pending_fraction =
                self.store.get_usage().pending_cost_nanos as f64 / indexed_cost_nanos as f64;
            let pending_bytes = (pending_fraction * self.log.indexed_bytes as f64) as u64;
            Position(self.get_received_position().0.saturating_sub(pending_bytes))
        })
    }

    /// Returns whether the store must not grow, because the process is at `memory_limit`.
    pub fn is_memory_exhausted(&self, host: &dyn Host) -> bool {
        self.store.compute_memory_usage() >= MIN_EXHAUSTED_MEMORY_USAGE && !host.has_spare_memory()
    }

    /// Returns whether indexing must wait for replay or expiry to free memory. Past the store's share,
    /// a worker in sync has stopped the writers, and takes what they had saved until the process is full.
    pub fn is_memory_full(&self, host: &dyn Host) -> bool {
        self.is_memory_exhausted(host)
            || (!self.log.progress.is_in_sync && self.store.compute_memory_usage() >= 1.0)
    }

    /// Returns the store's headroom, less what the rest of the process has taken of it.
    pub fn measure_memory_headroom(&self, host: &dyn Host) -> MemoryHeadroom {
        let MemoryHeadroom { free_bytes, index_bytes, reserve_bytes } =
            self.store.compute_memory_headroom();
        // See `is_memory_exhausted`.
        let max_fraction = 1.0 - MIN_EXHAUSTED_MEMORY_USAGE;
        let max_taken_bytes = (self.store.get_memory_limit_bytes() as f64 * max_fraction) as u64;
        let taken_bytes =
            reserve_bytes.saturating_sub(host.measure_available_memory()).min(max_taken_bytes);
        MemoryHeadroom {
            free_bytes: free_bytes.saturating_sub(taken_bytes),
            index_bytes: index_bytes.saturating_sub(taken_bytes),
            reserve_bytes: reserve_bytes - taken_bytes,
        }
    }

    /// Returns a resource that the live pages have nearly used up.
    pub fn find_full_resource(&self, headroom: MemoryHeadroom) -> Option<Resource> {
        let min_bytes = self.store.get_memory_limit_bytes() as f64 * MIN_INDEX_HEADROOM_FRACTION;
        (self.disk_space.budget.is_nearly_full.then_some(Resource::DiskSpace))
            .or((headroom.index_bytes < min_bytes as u64).then_some(Resource::Memory))
    }

    pub fn is_serving(&self) -> bool {
        let needs_no_log =
            self.assignment.shards.held.is_empty() && self.readiness != Readiness::Stopping;
        (self.readiness == Readiness::Serving || needs_no_log) && self.assignment.has_serving_shards
    }

    /// Returns whether clients get their pages sooner from the archive than from this store.
    #[inline]
    pub fn defers_to_archive(&self) -> bool {
        let assignment = &self.assignment;
        let lacks_pages = match (assignment.get_ready_count(), self.readiness) {
            (0, _) => assignment.shards.is_deferred || !assignment.shards.serving.is_empty(),
            (_, Readiness::CatchingUp | Readiness::WarmingUp { .. }) => {
                assignment.is_loaded_from_archive
            }
            _ => false,
        };
        lacks_pages && self.config.archive.is_some()
    }

    #[inline]
    pub fn check_readiness(&self, now: Instant) -> Result<(), ServiceError> {
        match self.readiness.find_refusal_reason(self.log.last_frame_time, now) {
            Some(reason) => Err(ServiceError::unavailable(format!("{} {reason}", self.id))),
            None => Ok(()),
        }
    }

    /// Refuses a client of a history that the worker has not joined, since its own records may be
    /// lost ones. `epoch` is a history key or a bare epoch. An ended epoch may differ from this log
    /// even before its end, since a forced recovery keeps entries that a later leader had replaced.
    #[inline]
    pub fn check_epoch(&self, epoch: Epoch) -> Result<(), ServiceError> {
        let reason = if self.log.lineage.includes_history(epoch) || epoch == ANY_EPOCH {
            return Ok(());
        } else if self.log.lineage.includes_epoch(epoch) {
            format!("log epoch {epoch} has ended")
        } else {
            format!("{} has not joined log epoch or history {epoch}", self.id)
        };
        Err(ServiceError::unavailable(reason))
    }
}
