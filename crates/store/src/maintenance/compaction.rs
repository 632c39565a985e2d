//! Journal compaction, which bounds how much journal a restart reads.
//!
//! A sweep copies the whole catalog into the journal over and over, paced by the journal's growth.
//! It first writes each page's buffered records to a run. So the journal of the last full cycle
//! holds the whole catalog, and recovery starts there.

use std::collections::VecDeque;

use arrayvec::ArrayVec;
use surgepage_format::{FileId, Position};
use surgepage_protocol::shard::{STRIPE_PAGES, ShardId};

use super::stripe_snapshot::{stage_long_history, write_stripe_snapshot};
use crate::catalog::{Catalog, ShardState, SweepItem, SweepPoint, Update, list_ordinals};
use crate::ordinal::list_masked_ordinals;
use crate::pages::{Merge, Pages};
use crate::prefetch::prefetch_bytes;
use crate::storage::{
    JournalCursor, MAX_UNFINISHED_WRITE_BYTES, RunLifetime, Storage, TRANSFER_BYTES,
};

/// A cycle takes this many journal bytes for each byte of the catalog, and of buffered records.
const CYCLE_BYTES_PER_CATALOG_BYTE: u64 = 8;
const CYCLE_BYTES_PER_BUFFERED_BYTE: u64 = 3;

/// The same for the catalog, as far as the cycle is no larger than the memory limit.
const SHORT_CYCLE_BYTES_PER_CATALOG_BYTE: u64 = 32;

/// A cycle takes at most this many bytes besides its own, unless the catalog is larger.
const MAX_CYCLE_BYTES: u64 = 1 << 30;

const SHARDS_PER_STEP: u32 = 1024;
const TRUNCATIONS_PER_STEP: usize = 256;
const SIZE_CHANGES_PER_STEP: usize = 256;

/// Estimates of what the sweep writes.
const BYTES_PER_STRIPE: usize = 281;
const BYTES_PER_ACTIVE_PAGE: usize = 70;
const BYTES_PER_SIZE_CHANGE: usize = 16;
const MIN_BYTES_PER_STEP: u64 = 64;

pub(crate) struct JournalCompactor {
    point: SweepPoint,
    /// The chunks from which recovery can start, once the sweep is a cycle past their points.
    marks: VecDeque<(SweepPoint, JournalCursor)>,
    min_cycle_bytes: u64,
    memory_limit_bytes: u64,
    /// How much the sweep should have written, beyond what it has.
    due_bytes: f64,
    /// The journal's end when `due_bytes` was last updated.
    journal_address: u64,
}

impl JournalCompactor {
    /// Continues after the `marks` that recovery found.
    pub fn new(
        pages: &Pages,
        marks: VecDeque<(SweepPoint, JournalCursor)>,
        memory_limit_bytes: u64,
    ) -> Self {
        let journal = &pages.storage.journal;
        let first_point = SweepPoint { cycle: 0, item: SweepItem::Shard(0) };
        let (point, cursor) = marks.back().copied().unwrap_or((first_point, journal.start));
        let min_cycle_bytes = (memory_limit_bytes / 4).max(8 * journal.space.segment_bytes);
        Self {
            point,
            marks,
            min_cycle_bytes,
            memory_limit_bytes,
            due_bytes: 0.0,
            journal_address: cursor.address,
        }
    }

    /// Returns whether there was work.
    pub fn run_step(&mut self, pages: &mut Pages) -> bool {
        let address = pages.storage.journal.get_end_address();
        if address > self.journal_address {
            self.due_bytes +=
                (address - self.journal_address) as f64 * self.compute_pace(&pages.catalog);
            self.journal_address = address;
        }
        // A staged history must not fall behind its page, and recovery needs all its parts.
        let is_staging = !pages.catalog.staged_positions.is_empty();
        if (self.due_bytes <= 0.0 && !is_staging)
            || pages.storage.io.unfinished_write_bytes > MAX_UNFINISHED_WRITE_BYTES / 2
        {
            return false;
        }
        if !is_staging {
            self.add_mark(pages);
        }
        self.point.item = match self.point.item {
            SweepItem::Shard(index) => copy_shard_states(pages, index),
            SweepItem::Truncation { file, position } => {
                copy_truncations(pages, FileId(file), position)
            }
            SweepItem::FileSize { file, position } => {
                copy_file_sizes(pages, FileId(file), position)
            }
            SweepItem::Stripe(index) if index < pages.catalog.table.get_stripe_count() => {
                SweepItem::Stripe(index + u32::from(copy_stripe(pages, index)))
            }
            SweepItem::Stripe(_) => {
                self.point.cycle += 1;
                SweepItem::Shard(0)
            }
        };
        let journal = &mut pages.storage.journal;
        self.journal_address = journal.get_end_address();
        self.due_bytes -= MIN_BYTES_PER_STEP.max(self.journal_address - address) as f64;
        let is_complete =
            |point: SweepPoint| SweepPoint { cycle: point.cycle + 1, ..point } <= self.point;
        while let Some((_, start)) = self.marks.pop_front_if(|(point, _)| is_complete(*point)) {
            journal.advance_start(start, &mut pages.catalog.retired);
        }
        true
    }

    /// See [`crate::Store::shorten_journal`].
    pub fn request_cycle(&mut self, pages: &Pages) {
        let (journal, catalog_bytes) =
            (&pages.storage.journal, estimate_catalog_bytes(&pages.catalog));
        let min_journal_bytes = 4 * catalog_bytes + 2 * journal.space.segment_bytes;
        if journal.get_end_address() - journal.start.address > min_journal_bytes {
            self.due_bytes = self.due_bytes.max(catalog_bytes as f64);
        }
    }

    /// Returns the bytes that the sweep writes for each other byte of the journal.
    fn compute_pace(&self, catalog: &Catalog) -> f64 {
        let catalog_bytes = estimate_catalog_bytes(catalog);
        let cycle_bytes = (CYCLE_BYTES_PER_CATALOG_BYTE * catalog_bytes)
            .max(CYCLE_BYTES_PER_BUFFERED_BYTE * catalog.buffers.get_used_bytes() as u64)
            .max((SHORT_CYCLE_BYTES_PER_CATALOG_BYTE * catalog_bytes).min(self.memory_limit_bytes))
            .max(self.min_cycle_bytes)
            .min(MAX_CYCLE_BYTES.max(catalog_bytes));
        catalog_bytes as f64 / cycle_bytes as f64
    }

    /// Adds a mark once in each segment's length of journal.
    fn add_mark(&mut self, pages: &mut Pages) {
        let journal = &pages.storage.journal;
        let previous = self.marks.back().map_or(journal.start, |(_, cursor)| *cursor);
        if journal.end.address - previous.address >= journal.space.segment_bytes {
            pages.update_catalog(Update::MarkSweep(self.point));
            self.marks.push_back((self.point, pages.storage.journal.end));
        }
    }
}

/// Returns about how much journal one cycle writes.
fn estimate_catalog_bytes(catalog: &Catalog) -> u64 {
    (catalog.table.get_stripe_count() as usize * BYTES_PER_STRIPE
        + catalog.table.get_active_count() * BYTES_PER_ACTIVE_PAGE
        + (catalog.file_sizes.get_change_count() + catalog.shard_states.len())
            * BYTES_PER_SIZE_CHANGE) as u64
        + catalog.totals.heap_bytes / 2
        + 4 * MIN_BYTES_PER_STEP
}

fn copy_shard_states(pages: &mut Pages, first_index: u32) -> SweepItem {
    let shard_count = pages.catalog.shard_states.len() as u32;
    let end_index = shard_count.min(first_index + SHARDS_PER_STEP);
    for shard in (first_index..end_index).map(ShardId) {
        let state = pages.catalog.get_shard_state(shard);
        if state != ShardState::Absent {
            pages.update_catalog(Update::SetShardState { shard, state });
        }
    }
    if end_index < shard_count {
        SweepItem::Shard(end_index)
    } else {
        SweepItem::Truncation { file: 0, position: Position(0) }
    }
}

/// Copies the next unfinished truncations and, after the last one, the unfinished range drops.
fn copy_truncations(pages: &mut Pages, mut file: FileId, mut position: Position) -> SweepItem {
    for _ in 0..TRUNCATIONS_PER_STEP {
        let Some((key, block_count)) = pages.catalog.truncations.find_truncation(file, position)
        else {
            for (range_drop, block_count) in pages.catalog.truncations.range_drops.clone() {
                pages.update_catalog(Update::StartRangeTruncation(range_drop, block_count));
            }
            return SweepItem::FileSize { file: 0, position: Position(0) };
        };
        (file, position) = key;
        pages.update_catalog(Update::StartTruncation { file: file.0, position, block_count });
        position = position + 1;
    }
    SweepItem::Truncation { file: file.0, position }
}

fn copy_file_sizes(pages: &mut Pages, file: FileId, position: Position) -> SweepItem {
    let Storage { journal, io, .. } = &mut pages.storage;
    let mut changes = pages.catalog.file_sizes.iter_changes((file, position));
    for ((FileId(file), position), change) in changes.by_ref().take(SIZE_CHANGES_PER_STEP) {
        journal.append_update(&Update::SetFileSize { file, position, change }, io);
    }
    changes.next().map_or(SweepItem::Stripe(0), |((FileId(file), position), _)| {
        SweepItem::FileSize { file, position }
    })
}

/// Also releases the stripe if it is empty. Returns `false` if it needs another step.
fn copy_stripe(pages: &mut Pages, stripe_index: u32) -> bool {
    for ordinal in pages.catalog.table.packed_pages.list_pages_with_records(stripe_index) {
        pages.catalog.unpack_page(ordinal);
    }
    let table = &pages.catalog.table;
    let active_ordinals: ArrayVec<_, { STRIPE_PAGES as usize }> =
        list_masked_ordinals(stripe_index, table.get_active_mask(stripe_index)).collect();
    let active_pages = table.prefetch_active_pages(&active_ordinals);
    active_pages.clone().for_each(|page| page.prefetch_history());
    for page in active_pages {
        if page.runs.last().is_none_or(|run| run.end < page.newest) {
            prefetch_bytes(pages.catalog.get_buffered_records(page));
        }
    }
    if pages.get_policy().replays_neighbors {
        // These pages may have become pending before the disk was busy, or before a restart.
        for ordinal in list_ordinals(stripe_index) {
            if table.get_oldest_pending(ordinal).is_some() {
                pages.slot_owners.set_owner(table.get_content(ordinal), ordinal);
            }
        }
    }
    let max_write_bytes = pages.storage.io.unfinished_write_bytes + 2 * TRANSFER_BYTES;
    for &ordinal in &active_ordinals {
        if pages.storage.io.unfinished_write_bytes > max_write_bytes {
            return false;
        }
        pages.flush_buffer(ordinal, Merge::SmallRuns, RunLifetime::UntilReplay);
    }
    if active_ordinals.iter().any(|ordinal| stage_long_history(pages, *ordinal)) {
        return false;
    }
    if pages.catalog.table.is_stripe_empty(stripe_index) {
        pages.directory.release_stripe(&pages.catalog.table, stripe_index);
    }
    write_stripe_snapshot(&pages.catalog, &mut pages.storage, stripe_index);
    pages.catalog.staged_positions.clear();
    true
}
