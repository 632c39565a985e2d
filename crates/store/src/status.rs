//! The measurements that a store offers to the controller and to monitoring.

use surgepage_format::{PAGE_SIZE, PageId, Position};

use crate::Store;
use crate::catalog::Ordinal;

/// How many waiting urgent pages [`Store::list_long_chains`] examines.
const MAX_LISTED_PAGES: usize = 64;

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
    /// The full journal segments that have pending records.
    pub pending_journal_bytes: u64,
    /// The `pending_journal_bytes` from which pending records are about to leave memory. Never 0.
    pub spill_threshold_bytes: u64,
    /// The size of the image and journal files.
    pub disk_bytes: u64,
    /// The part of `disk_bytes` that is free for reuse.
    pub reusable_disk_bytes: u64,
}

/// The pending records of one page.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ChainStatus {
    /// The page.
    pub page_id: PageId,
    /// How many records are pending.
    pub record_count: u64,
    /// Their nominal redo cost.
    pub cost_nanos: u64,
    /// The position of the oldest.
    pub oldest_position: Position,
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

    /// Returns the urgent chains that are being replayed or are next, costliest first.
    pub fn list_long_chains(&self) -> Vec<ChainStatus> {
        let waiting_ordinals = self
            .replay
            .urgent_pages
            .iter()
            .take(MAX_LISTED_PAGES)
            .filter(|ordinal| !self.replay.tasks.contains_key(ordinal));
        let describe_chain = |&ordinal| {
            let pending = self
                .catalog
                .pages
                .get_active(ordinal)
                .filter(|page| page.is_urgent && !page.pending.is_empty())?
                .pending;
            Some(ChainStatus {
                page_id: self.catalog.pages.get_page_id(ordinal),
                record_count: pending.length.record_count,
                cost_nanos: pending.length.cost_nanos,
                oldest_position: pending.oldest,
            })
        };
        let mut chains: Vec<_> =
            self.replay.tasks.keys().chain(waiting_ordinals).filter_map(describe_chain).collect();
        chains.sort_by_key(|chain| std::cmp::Reverse(chain.cost_nanos));
        chains
    }
}
