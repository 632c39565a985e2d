//! Keeps a worker able to free disk space while its disk is nearly full.
//!
//! Only a commit frees space, and it first waits for every earlier write. So a worker stops adding
//! data before the disk is full, and holds a reserve in case another process fills the disk.

use std::time::{Duration, Instant};

use surgepage_format::PAGE_SIZE;
use surgepage_store::{Store, StoreUsage};

use crate::host::{DiskSpace, Host};

/// Free space is measured after this time, or after this many written bytes.
const MEASUREMENT_INTERVAL: Duration = Duration::from_millis(100);
const MEASUREMENT_INTERVAL_BYTES: u64 = 1 << 20;

/// Covers one worker's unfinished writes and a commit.
const RESERVE_BYTES: u64 = 16 << 20;

/// Saved log that a worker has yet to index may take the larger of these fractions of its reserve
/// and of its usable space. Replay, a commit and the last batches need the rest of the reserve.
const UNINDEXED_RESERVE_DIVISOR: u64 = 8;
const UNINDEXED_SPACE_DIVISOR: u64 = 32;

/// With this much usable space for each worker, only the lag limits bound that log.
const UNLIMITED_USABLE_BYTES: u64 = 2 << 30;

/// A file system needs some free space for the metadata of an allocation.
const METADATA_BYTES: u64 = 256 << 10;

/// The disk usage that the controller takes for the start of a shortage.
const SCARCE_USAGE: f64 = 0.95;

/// With less than this fraction left for live pages, or four margins, the disk is nearly full.
const MIN_SPACIOUS_FRACTION: f64 = 0.025;

/// The segments of the journal and the runs that an idle store keeps.
const OPEN_SEGMENT_BYTES: u64 = 8 << 20;

/// What the free space allows.
#[derive(Clone, Copy, Default)]
pub(crate) struct DiskBudget {
    /// The used fraction of the disk. At 1, writers, ingest and shard transfers stop.
    pub usage: f64,
    /// Whether replay and expiry would leave little free space too.
    pub is_nearly_full: bool,
    /// Replay stops last, because it frees the journal.
    pub is_replay_stopped: bool,
    /// How much log the worker can still index to reach a truncation.
    pub truncation_reserve_bytes: u64,
    /// How many bytes of saved entries may wait for indexing. A truncation follows them, so this
    /// falls to a part of the reserve as the disk fills. `None` while there is no limit.
    pub max_unindexed_bytes: Option<u64>,
    reserve_bytes: u64,
    /// Half of this worker's share of the free space.
    max_compaction_bytes: u64,
}

/// Measures the space that replay, expiry and deallocation will return.
fn measure_transient_bytes(host: &dyn Host, store: &Store) -> u64 {
    let permanent_bytes = estimate_permanent_bytes(&store.get_usage());
    host.measure_allocated_bytes().unwrap_or(0).saturating_sub(permanent_bytes)
}

/// Returns the space that only a truncation frees. The journal keeps up to two copies of the index.
fn estimate_permanent_bytes(usage: &StoreUsage) -> u64 {
    // Once replay has finished every other page, the pending records wait for a repair.
    let is_suspended = usage.pending_page_count <= usage.suspended_page_count;
    let record_bytes = if is_suspended { usage.estimate_pending_bytes() } else { 0 };
    usage.stored_page_count * PAGE_SIZE as u64
        + 2 * usage.index_bytes
        + OPEN_SEGMENT_BYTES
        + record_bytes
}

impl DiskBudget {
    fn compute(
        space: DiskSpace,
        host: &dyn Host,
        store: &Store,
        worker_count: u64,
        has_reserve: bool,
    ) -> Self {
        let DiskSpace { free_bytes, total_bytes } = space;
        let margin_bytes = (RESERVE_BYTES * worker_count).min(total_bytes / 8).max(1);
        let missing_reserve_bytes = if has_reserve { 0 } else { margin_bytes };
        let unfinished_bytes = store.get_usage().unfinished_write_bytes;
        // Half of the margin remains for the commit that frees the truncated pages.
        let truncation_reserve_bytes = (free_bytes + margin_bytes / 2)
            .saturating_sub(missing_reserve_bytes + unfinished_bytes);
        let free_bytes = free_bytes.saturating_sub(unfinished_bytes);
        // Replay writes the images of pending pages before it frees the space of their records.
        let image_bytes = (store.get_usage().pending_page_count * PAGE_SIZE as u64 * worker_count)
            .min(2 * margin_bytes);
        let usable_bytes =
            free_bytes.saturating_sub(margin_bytes + missing_reserve_bytes + image_bytes) as f64;
        // A small disk's last 5% would be gone before the leader could react.
        let shortage_fraction = usable_bytes / (4 * margin_bytes) as f64;
        let mut free_fraction = usable_bytes / total_bytes.max(1) as f64;
        if shortage_fraction < 1.0 {
            free_fraction = free_fraction.min(shortage_fraction * (1.0 - SCARCE_USAGE));
        }
        let count_spare_bytes = || {
            (free_bytes + measure_transient_bytes(host, store) * worker_count)
                .saturating_sub(margin_bytes + missing_reserve_bytes)
        };
        let min_spare_bytes = (total_bytes as f64 * MIN_SPACIOUS_FRACTION) as u64;
        let max_unindexed_bytes = (margin_bytes / UNINDEXED_RESERVE_DIVISOR)
            .max(usable_bytes as u64 / UNINDEXED_SPACE_DIVISOR);
        Self {
            usage: 1.0 - free_fraction,
            is_nearly_full: free_fraction < 1.0 - SCARCE_USAGE
                && count_spare_bytes() < min_spare_bytes.max(4 * margin_bytes),
            is_replay_stopped: free_bytes < margin_bytes / 4 + missing_reserve_bytes / 2,
            truncation_reserve_bytes: truncation_reserve_bytes / worker_count,
            max_unindexed_bytes: (usable_bytes as u64 / worker_count < UNLIMITED_USABLE_BYTES)
                .then_some(max_unindexed_bytes.div_ceil(worker_count)),
            reserve_bytes: margin_bytes.div_ceil(worker_count),
            max_compaction_bytes: free_bytes / worker_count / 2,
        }
    }

    /// Journal compaction first writes the buffered records a second time. If that filled the disk,
    /// no commit could free space again, so it then waits until replay and expiry have removed them.
    fn limit_background_writes(&self, store: &mut Store) {
        let has_room = store.get_usage().compaction_bytes <= self.max_compaction_bytes;
        store.update_policy(|policy| {
            policy.allows_unbudgeted_replay = !self.is_replay_stopped;
            policy.allows_compaction = has_room || !self.is_exhausted();
        });
        if has_room && self.is_scarce() && !self.is_replay_stopped {
            store.shorten_journal();
        }
    }

    /// Returns whether the worker should spend time on freeing space.
    pub fn is_scarce(&self) -> bool {
        self.usage > SCARCE_USAGE
    }

    /// Returns whether the page records that accompany another truncation would fit.
    pub fn has_truncation_reserve(&self) -> bool {
        self.truncation_reserve_bytes >= self.reserve_bytes / 4
    }

    pub fn is_exhausted(&self) -> bool {
        self.usage >= 1.0
    }
}

pub(crate) struct DiskSpaceMonitor {
    pub budget: DiskBudget,
    /// The workers that share the disk.
    worker_count: u64,
    has_reserve: bool,
    /// The unused part of a released reserve, and whether it is allocated again. It counts as free.
    remainder_bytes: u64,
    is_remainder_allocated: bool,
    /// Whether a metadata file or a truncation has needed space since the last measurement.
    pub is_reserve_needed: bool,
    next_measurement_time: Instant,
    next_measurement_written_bytes: u64,
}

impl DiskSpaceMonitor {
    pub fn new(worker_count: u16, now: Instant) -> Self {
        Self {
            budget: DiskBudget::default(),
            worker_count: worker_count.into(),
            has_reserve: false,
            remainder_bytes: 0,
            is_remainder_allocated: false,
            is_reserve_needed: false,
            next_measurement_time: now,
            next_measurement_written_bytes: 0,
        }
    }

    /// Counts indexed entries until the next measurement. On a full disk they lead to a truncation,
    /// whose replay needs the reserve.
    pub fn charge_indexed_bytes(&mut self, byte_count: u64) {
        let budget = &mut self.budget;
        budget.truncation_reserve_bytes =
            budget.truncation_reserve_bytes.saturating_sub(byte_count);
        self.is_reserve_needed |= byte_count > 0 && budget.is_replay_stopped;
    }

    /// `has_refused_writes` tells whether a recent write found the disk full.
    #[inline]
    pub fn measure_space_if_due(
        &mut self,
        host: &mut impl Host,
        store: &mut Store,
        has_refused_writes: bool,
        now: Instant,
    ) {
        let written_bytes = host.get_disk_counters().written_bytes;
        if now >= self.next_measurement_time || written_bytes >= self.next_measurement_written_bytes
        {
            self.next_measurement_time = now + MEASUREMENT_INTERVAL;
            self.next_measurement_written_bytes = written_bytes + MEASUREMENT_INTERVAL_BYTES;
            self.measure_space(host, store, has_refused_writes);
        }
    }

    fn measure_space(&mut self, host: &mut dyn Host, store: &mut Store, has_refused_writes: bool) {
        let is_reserve_needed = std::mem::take(&mut self.is_reserve_needed) || has_refused_writes;
        if is_reserve_needed {
            host.release_reserved_space();
            (self.has_reserve, self.is_remainder_allocated) = (false, false);
        }
        let Ok(mut space) = host.measure_disk_space() else { return };
        if self.is_remainder_allocated {
            space.free_bytes += self.remainder_bytes * self.worker_count;
        }
        self.budget = DiskBudget::compute(space, host, store, self.worker_count, self.has_reserve);
        self.budget.limit_background_writes(store);
        if self.has_reserve || is_reserve_needed {
            return;
        }
        // After a failure, the next measurement tries again.
        if !self.budget.is_exhausted() {
            host.release_reserved_space();
            (self.remainder_bytes, self.is_remainder_allocated) =
                (self.budget.reserve_bytes, false);
            self.has_reserve = host.reserve_space(self.budget.reserve_bytes).is_ok();
        } else if !self.is_remainder_allocated {
            // Otherwise the process that has filled the disk would take the remainder too.
            let byte_count =
                self.remainder_bytes.min(space.free_bytes.saturating_sub(METADATA_BYTES));
            if byte_count > 0 && host.reserve_space(byte_count).is_ok() {
                (self.remainder_bytes, self.is_remainder_allocated) = (byte_count, true);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn records_of_a_lost_page_are_not_expected_to_free_their_space() {
        let estimate_bytes = |pending_page_count, suspended_page_count| {
            estimate_permanent_bytes(&StoreUsage {
                pending_page_count,
                suspended_page_count,
                pending_cost_nanos: 4 << 30,
                ..Default::default()
            })
        };
        assert_eq!(estimate_bytes(1, 0), OPEN_SEGMENT_BYTES);
        assert_eq!(estimate_bytes(1, 1), OPEN_SEGMENT_BYTES + (1 << 30));
    }
}
