//! The work that keeps a store within its memory and disk space: expiring versions, reclaiming
//! and evicting journal segments, and loading them again after a restart.

use std::collections::VecDeque;

use arrayvec::ArrayVec;
use surgepage_format::Position;
use surgepage_protocol::shard::STRIPE_PAGES;

use crate::Store;
use crate::catalog::PageTable;
use crate::ingest::MAX_UNFINISHED_WRITE_BYTES;
use crate::io::{IoPriority, IoPurpose, StoreFile, TRANSFER_BYTES};
use crate::journal::{Address, Entry, decode_entry};
use crate::memory::Region;
use crate::replay::ReplayCause;

const ITEMS_PER_STEP: usize = 128;

/// The memory that is set aside for I/O buffers. Images are held twice while they are written.
const IO_MEMORY_BYTES: u64 = 3 * MAX_UNFINISHED_WRITE_BYTES as u64;

const MIN_REGION_COUNT: usize = 4;
const REGIONS_PER_SLACK_REGION: usize = 32;

/// A page is replayed early if more of its pending records than this would have to be read from disk.
pub(crate) const MAX_SPILLED_RECORDS: u8 = 2;

/// The segments that are examined ahead of their eviction.
const SPILL_LOOKAHEAD_SEGMENTS: usize = 2;

pub(crate) struct Maintenance {
    /// Nothing behind this position is needed. At most the store's horizon.
    reclaim_horizon: Position,
    /// For each leading segment whose records are all in versions, a position that none of those
    /// versions exceeds. The segment is dead once `reclaim_horizon` gets there.
    release_positions: VecDeque<Position>,
    /// The records before this address are counted in their pages' `spilled_count`.
    spill_cursor: Address,
    /// Whether segments that were resident before the restart may still be loaded.
    is_warming_up: bool,
    loading_segment: Option<LoadingSegment>,
}

struct LoadingSegment {
    address: Address,
    memory: Region,
    missing_bytes: usize,
}

impl Maintenance {
    pub fn new() -> Self {
        Self {
            reclaim_horizon: Position(0),
            release_positions: VecDeque::new(),
            spill_cursor: 0,
            is_warming_up: true,
            loading_segment: None,
        }
    }

    fn count_dead_segments(&self) -> usize {
        self.release_positions.partition_point(|position| *position <= self.reclaim_horizon)
    }
}

impl Store {
    /// Does one step of the work that no replay budget may hold back. Returns whether there was any.
    pub fn run_maintenance_step(&mut self) -> bool {
        self.update_region_limit();
        // Every job gets a turn, so that none can starve another.
        self.shrink_memory()
            | self.expire_versions()
            | self.catalog.pages.compact_active_pages(self.config.memory_limit_bytes as usize / 8)
            | self.reclaim_journal()
            | self.reclaim_history(self.maintenance.reclaim_horizon)
            | self.spill_journal()
            | self.warm_up_journal()
            | self.run_checkpoint_step()
    }

    /// Returns whether pending records are still being loaded after a restart. Until then, reads
    /// are right but may need many disk reads.
    pub fn is_warming_up(&self) -> bool {
        self.maintenance.is_warming_up
    }

    /// Returns the fraction of `limit_bytes` that is unavailable to new records.
    ///
    /// The index never shrinks, but new pages reuse the stripes that a truncation has emptied. So
    /// those count only against the backlog, which always has a minimum share.
    pub fn compute_memory_usage(&self, limit_bytes: u64) -> f64 {
        const MIN_BACKLOG_DIVISOR: u64 = 16;
        let (table, pinned_bytes) = (&self.catalog.pages, self.get_pinned_bytes());
        let reusable_bytes = (self.directory.unused_stripes.len() * PageTable::STRIPE_BYTES) as u64;
        let backlog_limit_bytes = limit_bytes
            .saturating_sub(pinned_bytes - table.get_backlog_bytes() as u64)
            .max(limit_bytes / MIN_BACKLOG_DIVISOR);
        ((pinned_bytes - reusable_bytes) as f64 / limit_bytes as f64)
            .max(table.get_used_backlog_bytes() as f64 / backlog_limit_bytes as f64)
    }

    /// Returns the memory that cannot be evicted.
    pub(crate) fn get_pinned_bytes(&self) -> u64 {
        let backlog_bytes = self.catalog.pages.get_backlog_bytes()
            + self.replay.get_memory_bytes()
            + self.cache.get_metadata_bytes();
        self.get_index_bytes()
            + backlog_bytes as u64
            + IO_MEMORY_BYTES.min(self.config.memory_limit_bytes / 4)
    }

    pub(crate) fn get_index_bytes(&self) -> u64 {
        (self.catalog.pages.get_index_bytes() + self.directory.get_memory_bytes()) as u64
    }

    pub(crate) fn update_region_limit(&mut self) {
        let available_bytes =
            self.config.memory_limit_bytes.saturating_sub(self.get_pinned_bytes());
        let fitting_count =
            available_bytes.min(self.regions.max_bytes) as usize / self.journal.segment_bytes;
        // Pinned memory fluctuates. Without hysteresis, regions would be unmapped and faulted in again.
        let min_count = fitting_count - fitting_count.div_ceil(REGIONS_PER_SLACK_REGION);
        self.regions.max_region_count =
            self.regions.max_region_count.clamp(min_count, fitting_count).max(MIN_REGION_COUNT);
    }

    /// A resident record saves a disk read for a fraction of a cached page's memory, so the journal
    /// may take most of the regions.
    fn get_max_resident_count(&self) -> usize {
        self.regions.max_region_count * 3 / 4
    }

    /// Returns how many of the newest segments are not examined for eviction.
    pub(crate) fn get_unspilled_segment_count(&self) -> usize {
        self.get_max_resident_count().saturating_sub(SPILL_LOOKAHEAD_SEGMENTS).max(1)
    }

    /// Counts the full segments that have records past the applied position.
    pub(crate) fn count_pending_segments(&self) -> usize {
        self.journal.segments.len() - 1 - self.maintenance.release_positions.len()
    }

    fn shrink_memory(&mut self) -> bool {
        self.regions.region_count > self.regions.max_region_count
            && (self.regions.free_idle_region()
                || self.cache.release_slab(&mut self.catalog.pages, &mut self.regions))
    }

    fn expire_versions(&mut self) -> bool {
        if self.maintenance.reclaim_horizon < self.horizon {
            self.maintenance.reclaim_horizon = self.get_reclaim_horizon();
        }
        let horizon = self.maintenance.reclaim_horizon;
        let table = &mut self.catalog.pages;
        let ordinals: ArrayVec<_, ITEMS_PER_STEP> =
            std::iter::from_fn(|| table.pop_expired_page(horizon)).take(ITEMS_PER_STEP).collect();
        table.prefetch_pages(ordinals.iter().copied());
        table.prefetch_versions(ordinals.iter().copied());
        for &ordinal in &ordinals {
            if let Some(position) =
                table.expire_page(ordinal, horizon, &mut self.images.retired_slots)
            {
                self.cache.remove_page(ordinal, table, |stamp| stamp.position < position);
                if !table.has_history(ordinal) && table.is_stripe_empty(ordinal / STRIPE_PAGES) {
                    self.directory.release_stripe(table, ordinal / STRIPE_PAGES);
                }
            }
        }
        !ordinals.is_empty()
    }

    fn reclaim_journal(&mut self) -> bool {
        let release_positions = &mut self.maintenance.release_positions;
        while release_positions.len() + 1 < self.journal.segments.len()
            && self.journal.segments[release_positions.len()].info.last_position
                <= self.committed.applied
        {
            release_positions.push_back(self.committed.received);
        }
        let dead_count = self.maintenance.count_dead_segments();
        if !self.is_worth_memory(self.journal.get_first_resident_index()) && self.evict_segment() {
            return true;
        }
        // Recovery still reads the updates in a dead segment after the checkpoint's start.
        let can_retire = dead_count.min(self.journal.get_first_resident_index()) > 0
            && self.journal.get_segment_address(1) <= self.committed.checkpoint.replay_start;
        if can_retire {
            self.maintenance.release_positions.pop_front();
            self.journal.retire_first_segment();
        }
        can_retire
    }

    /// Returns whether a journal segment should be resident if there is room. A replayed one only
    /// spares reads at old positions a disk read, so it yields to the cache early.
    fn is_worth_memory(&self, segment_index: usize) -> bool {
        let is_recent =
            self.journal.segments.len() - segment_index <= self.regions.max_region_count / 4;
        segment_index >= self.maintenance.release_positions.len()
            || (is_recent && segment_index >= self.maintenance.count_dead_segments())
    }

    fn evict_segment(&mut self) -> bool {
        self.journal
            .evict_segment(&self.io)
            .map(|memory| self.regions.return_region(memory))
            .is_some()
    }

    pub(crate) fn enforce_journal_memory_limit(&mut self) {
        while self.journal.resident_count > self.get_max_resident_count() && self.evict_segment() {}
    }

    /// Examines the records that will soon leave memory, and replays the pages that would
    /// otherwise cost a read too many disk reads.
    fn spill_journal(&mut self) -> bool {
        self.enforce_journal_memory_limit();
        if self.continue_first_task(|replay| &mut replay.spill_tasks) {
            return true;
        }
        let safe_count = self.get_unspilled_segment_count();
        let end = self
            .journal
            .get_segment_address(self.journal.segments.len().saturating_sub(safe_count));
        let first_resident =
            self.journal.get_segment_address(self.journal.get_first_resident_index());
        self.maintenance.spill_cursor = self.maintenance.spill_cursor.max(first_resident);
        if self.maintenance.spill_cursor >= end
            || self.replay.chain_limit.is_none()
            || !self.can_start_replay(ReplayCause::Spill)
        {
            return false;
        }
        for _ in 0..ITEMS_PER_STEP {
            if self.maintenance.spill_cursor >= end || self.spill_next_entry() {
                break;
            }
        }
        true
    }

    /// Returns whether the entry started a replay.
    fn spill_next_entry(&mut self) -> bool {
        let address = self.maintenance.spill_cursor;
        let entry =
            self.journal.get_resident_bytes(address).and_then(|bytes| decode_entry(bytes, address));
        self.maintenance.spill_cursor = match entry {
            None | Some((Entry::NextSegment { .. }, _)) => {
                (address + 1).next_multiple_of(self.journal.segment_bytes as u64)
            }
            Some((_, next_address)) => next_address,
        };
        let Some((Entry::Record(record), _)) = entry else {
            return false;
        };
        let ordinal = record.ordinal;
        let Some(page) = self
            .catalog
            .pages
            .get_active_mut(ordinal)
            .filter(|page| !page.pending.is_empty() && record.position >= page.pending.oldest)
        else {
            return false;
        };
        page.spilled_count = page.spilled_count.saturating_add(1);
        let needs_replay = page.spilled_count > MAX_SPILLED_RECORDS
            && !self.replay.tasks.contains_key(&ordinal)
            && self.is_shard_ready(ordinal);
        if needs_replay {
            let task_id = self.start_replay(ordinal, ReplayCause::Spill);
            self.continue_replay(task_id);
        }
        needs_replay
    }

    /// Starts to load the newest segment that is not resident.
    fn warm_up_journal(&mut self) -> bool {
        if !self.maintenance.is_warming_up || self.maintenance.loading_segment.is_some() {
            return false;
        }
        let first_resident_index = self.journal.get_first_resident_index();
        if first_resident_index == 0
            || !self.is_worth_memory(first_resident_index - 1)
            || self.journal.resident_count >= self.get_max_resident_count()
        {
            self.maintenance.is_warming_up = false;
            return true;
        }
        let address = self.journal.get_segment_address(first_resident_index - 1);
        let missing_bytes = self.journal.segment_bytes;
        for address in (address..address + missing_bytes as u64).step_by(TRANSFER_BYTES) {
            let file_offset = self.journal.get_file_offset(address).expect("the segment is live");
            self.io.push_read(
                IoPurpose::LoadSegment { address },
                IoPriority::Background,
                StoreFile::Journal,
                file_offset,
                TRANSFER_BYTES,
            );
        }
        self.maintenance.loading_segment =
            Some(LoadingSegment { address, memory: self.take_journal_region(), missing_bytes });
        true
    }

    pub(crate) fn complete_segment_load(
        &mut self,
        address: Address,
        bytes: &[u8],
        is_successful: bool,
    ) {
        self.maintenance.is_warming_up &= is_successful;
        let loading = self.maintenance.loading_segment.as_mut().expect("a segment is loading");
        loading.memory[(address - loading.address) as usize..][..bytes.len()]
            .copy_from_slice(bytes);
        loading.missing_bytes -= bytes.len();
        let Some(loaded) =
            self.maintenance.loading_segment.take_if(|loading| loading.missing_bytes == 0)
        else {
            return;
        };
        // The resident segments must stay adjacent, and eviction or reclaiming may have left a gap.
        let index = self.journal.get_first_resident_index().checked_sub(1);
        match index.filter(|index| {
            self.maintenance.is_warming_up
                && self.journal.get_segment_address(*index) == loaded.address
        }) {
            Some(index) => {
                self.journal.segments[index].memory = Some(loaded.memory);
                self.journal.resident_count += 1;
            }
            None => {
                self.maintenance.is_warming_up = false;
                self.regions.return_region(loaded.memory);
            }
        }
    }
}
