//! The measurements that a store offers to the controller and to monitoring.

use std::time::Duration;

use surgepage_format::{PAGE_SIZE, PageId, Position};

use crate::Store;
use crate::catalog::Ordinal;
use crate::replay::Urgency;

/// The urgency of a chain of twice the limit.
const OVERDUE_URGENCY: Urgency = 2;

/// How many queue entries [`Store::sum_overdue_replay_time`] examines.
const MAX_LISTED_PAGES: usize = 2048;

/// How many urgent replays wait for [`Store::take_urgent_replays`].
const MAX_URGENT_HISTORY: usize = 256;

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

/// Totals since the store was opened. Costs are nominal, from the record format.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct StoreCounters {
    /// The per-page records that were indexed.
    pub records_indexed: u64,
    /// Their redo cost.
    pub indexed_cost_nanos: u64,
    /// The records that replay applied.
    pub records_replayed: u64,
    /// Their redo cost.
    pub replayed_cost_nanos: u64,
    /// The redo cost of the records that reads applied.
    pub read_cost_nanos: u64,
    /// The page images that were written.
    pub images_written: u64,
    /// The page images that were read from disk.
    pub images_read: u64,
    /// The disk reads of records that had left memory.
    pub journal_reads: u64,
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
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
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
    /// The journal segments in memory.
    pub resident_journal_bytes: u64,
    /// The nominal redo cost of the pending records.
    pub pending_cost_nanos: u64,
    /// The full journal segments that have pending records.
    pub pending_journal_bytes: u64,
    /// The `pending_journal_bytes` from which pending records are about to leave memory. Never 0.
    pub spill_threshold_bytes: u64,
    /// The size of the image and journal files.
    pub disk_bytes: u64,
    /// The part of `disk_bytes` that is free for reuse.
    pub reusable_disk_bytes: u64,
}

impl Store {
    /// Returns the store's positions.
    pub fn get_positions(&self) -> StorePositions {
        StorePositions {
            received: self.received,
            checkpointed: self.committed.received,
            applied: self.committed.applied,
            horizon: self.horizon,
        }
    }

    /// Returns the store's totals.
    pub fn get_counters(&self) -> &StoreCounters {
        &self.counters
    }

    /// Returns the store's resource use.
    pub fn get_usage(&self) -> StoreUsage {
        let segment_bytes = self.journal.segment_bytes as u64;
        let slots = &self.images.slots;
        let spaces = [&self.journal.space, &self.history.space];
        let segment_count: u32 = spaces.iter().map(|space| space.file_segment_count).sum();
        let free_segment_count: usize = spaces.iter().map(|space| space.free_indexes.len()).sum();
        StoreUsage {
            stored_page_count: self.ingest.present_page_count,
            active_page_count: self.catalog.pages.get_active_count() as u64,
            cached_page_count: self.cache.get_frame_count() as u64,
            index_bytes: self.get_index_bytes(),
            pinned_memory_bytes: self.get_pinned_bytes(),
            resident_journal_bytes: self.journal.resident_count as u64 * segment_bytes,
            pending_cost_nanos: self.replay.pending_cost_nanos,
            pending_journal_bytes: self.count_pending_segments() as u64 * segment_bytes,
            spill_threshold_bytes: self.get_unspilled_segment_count() as u64 * segment_bytes,
            disk_bytes: slots.get_slot_count() * PAGE_SIZE as u64
                + u64::from(segment_count) * segment_bytes,
            reusable_disk_bytes: slots.get_free_count() * PAGE_SIZE as u64
                + free_segment_count as u64 * segment_bytes,
        }
    }

    /// Removes the page and the record count of each recent urgent replay.
    pub fn take_urgent_replays(&mut self) -> impl Iterator<Item = (PageId, u64)> {
        self.replay.urgent_history.drain(..)
    }

    pub(crate) fn record_urgent_replay(&mut self, ordinal: Ordinal) {
        let (table, history) = (&self.catalog.pages, &mut self.replay.urgent_history);
        if let Some(page) = table.get_active(ordinal)
            && history.len() < MAX_URGENT_HISTORY
        {
            history.push((table.get_page_id(ordinal), page.pending.length.record_count));
        }
    }

    /// Returns the nominal redo cost of the chains that have reached twice the limit. It stays
    /// near zero while urgent replay keeps up.
    pub fn sum_overdue_replay_time(&self) -> Duration {
        let (table, replay) = (&self.catalog.pages, &self.replay);
        let queued_ordinals =
            replay.urgent_pages.list_pages(table, OVERDUE_URGENCY, MAX_LISTED_PAGES);
        let cost_nanos = queued_ordinals
            .filter(|ordinal| !replay.tasks.contains_key(ordinal))
            .chain(replay.tasks.keys().copied())
            .filter_map(|ordinal| table.get_active(ordinal))
            .filter(|page| page.urgency >= OVERDUE_URGENCY)
            .map(|page| page.pending.length.cost_nanos);
        Duration::from_nanos(cost_nanos.sum())
    }
}
