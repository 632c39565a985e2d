//! The state that survives a restart. It changes only through journal entries, which recovery
//! applies with the same code, and through expiry, which recovery repeats.

mod directory;
mod entries;
mod file_sizes;
mod packed;
mod packed_run;
mod page;
mod shard_states;
mod size_map;
mod table;
mod truncations;
mod update;

use std::collections::BTreeMap;

use surgepage_format::{FileId, PageId, Position};
use surgepage_protocol::shard::{STRIPE_PAGES, ShardId, ShardSet};

pub(crate) use directory::{ShardStripe, StripeDirectory, get_first_page};
pub(crate) use entries::CacheHandle;
use file_sizes::FileSizes;
pub(crate) use packed_run::{EncodedRun, PackedRun, PackedRuns};
pub(crate) use page::{ActivePage, QueueState, Urgency, Version};
pub use shard_states::ShardState;
use shard_states::ShardStates;
pub(crate) use table::{PageTable, StripeContents};
pub(crate) use truncations::RangeDrop;
use truncations::UnfinishedTruncations;
pub(crate) use update::{HistoryPart, PageChange, SizeChange, SweepItem, SweepPoint, Update};

use crate::location::{Content, RetiredSpace, Run};
use crate::memory::{Arena, Buffer, RecordBuffers, Reservation};
use crate::ordinal::list_masked_ordinals;
pub(crate) use crate::ordinal::{Ordinal, list_ordinals};
use crate::prefetch::MAX_BATCH_PAGES;
use crate::record::{DEFAULT_CHAIN_LIMIT_NANOS, Record};

/// A page with a larger record would gain little from being packed.
const MAX_PACKED_RECORD_BYTES: usize = 512;

/// Sums over all pages.
#[derive(Clone, Copy, Default)]
pub(crate) struct PageTotals {
    pub present_count: u64,
    pub pending_count: u64,
    pub pending_cost_nanos: u64,
    pub heap_bytes: u64,
}

impl PageTotals {
    #[inline]
    fn from_page(page: &ActivePage) -> Self {
        Self {
            present_count: page.is_present().into(),
            pending_count: page.has_pending_records().into(),
            pending_cost_nanos: page.pending_cost_nanos,
            heap_bytes: page.get_heap_bytes() as u64,
        }
    }

    #[inline]
    fn from_content(content: Content) -> Self {
        Self { present_count: (content != Content::ABSENT).into(), ..Self::default() }
    }

    #[inline]
    fn replace_page(&mut self, old: Self, new: Self) {
        self.present_count = self.present_count + new.present_count - old.present_count;
        self.pending_count = self.pending_count + new.pending_count - old.pending_count;
        self.pending_cost_nanos =
            self.pending_cost_nanos + new.pending_cost_nanos - old.pending_cost_nanos;
        self.heap_bytes = self.heap_bytes + new.heap_bytes - old.heap_bytes;
    }
}

pub(crate) struct Catalog {
    pub shard_states: ShardStates,
    pub file_sizes: FileSizes,
    pub truncations: UnfinishedTruncations,
    pub table: PageTable,
    pub totals: PageTotals,
    pub buffers: RecordBuffers,
    pub arena: Arena,
    /// The disk space that the catalog no longer names, but the last commit may.
    pub retired: RetiredSpace,
    /// For pages of journal compaction's current stripe, the version up to which their history is
    /// staged in the journal. Any change to that history, other than expiry, removes the entry.
    pub staged_positions: BTreeMap<Ordinal, Position>,
}

impl Catalog {
    /// Creates an empty catalog that can grow well past its memory limit and its journal.
    pub fn new(
        shard_count: u32,
        memory_limit_bytes: u64,
        journal_bytes: u64,
    ) -> std::io::Result<Self> {
        let expected_bytes = memory_limit_bytes.max(journal_bytes);
        Ok(Self {
            shard_states: ShardStates::new(shard_count),
            file_sizes: FileSizes::default(),
            truncations: UnfinishedTruncations::default(),
            table: PageTable::new(expected_bytes, memory_limit_bytes)?,
            totals: PageTotals::default(),
            buffers: RecordBuffers::new(),
            arena: Arena::new(Reservation::new(expected_bytes)?),
            retired: RetiredSpace::default(),
            staged_positions: BTreeMap::new(),
        })
    }

    /// See [`Reservation::use_huge_pages`].
    pub fn use_huge_pages(&self, uses_huge_pages: bool) {
        self.table.use_huge_pages(uses_huge_pages);
        self.arena.memory.use_huge_pages(uses_huge_pages);
    }

    pub fn list_shards(&self) -> ShardSet {
        let held_states =
            (0..).zip(self.shard_states.iter()).filter(|(_, state)| **state != ShardState::Absent);
        ShardSet(held_states.map(|(index, _)| ShardId(index)).collect())
    }

    #[inline]
    pub fn get_shard_state(&self, shard: ShardId) -> ShardState {
        self.shard_states.get(shard.0 as usize).copied().unwrap_or(ShardState::Absent)
    }

    /// Returns the range drops of `file` that its sizes do not show yet, oldest first, each as its
    /// position and the blocks that it keeps.
    pub fn list_unapplied_drops(&self, file: FileId) -> impl Iterator<Item = (Position, u32)> {
        let range_drops = &self.truncations.range_drops;
        let position = (!range_drops.is_empty()).then(|| self.file_sizes.find_nonempty_since(file));
        (position.flatten().into_iter())
            .flat_map(|position| {
                range_drops
                    .range(RangeDrop { position: position + 1, first_file: 0, last_file: 0 }..)
            })
            .filter(move |(range_drop, _)| {
                (range_drop.first_file..=range_drop.last_file).contains(&file.0)
            })
            .map(|(range_drop, block_count)| (range_drop.position, *block_count))
    }

    #[inline]
    pub fn get_buffered_records(&self, page: &ActivePage) -> &[u8] {
        page.buffer.get_bytes(&self.arena)
    }

    /// Returns the runs of the page's pending records that are not in its buffer.
    #[inline]
    pub fn get_spilled_runs<'a>(&self, page: &'a ActivePage) -> &'a [Run] {
        page.get_spilled_runs(self.get_buffered_records(page))
    }

    /// Makes [`Self::add_record`] cheaper for the pages at `ordinals`, whose cache misses overlap here.
    #[inline]
    pub fn prefetch_buffer_ends(&self, ordinals: &[Ordinal]) {
        for ordinals in ordinals.chunks(MAX_BATCH_PAGES) {
            ordinals.iter().for_each(|ordinal| self.table.prefetch_stripe(*ordinal));
            let active_pages = self.table.prefetch_active_pages(ordinals);
            self.table.prefetch_unused_pages(ordinals.len() - active_pages.len());
            active_pages.for_each(|page| page.buffer.prefetch_end(&self.arena));
        }
    }

    /// Appends `record` to the page's buffer, which must have room for it.
    #[inline(always)]
    pub fn add_record(&mut self, ordinal: Ordinal, record: &Record<'_>) -> &mut ActivePage {
        let (page, pending_count) = self.table.activate_page_with_count(ordinal);
        assert!(record.position > page.newest, "a record does not follow its page's last change");
        if !page.has_pending_records() {
            page.oldest_pending = record.position;
            self.totals.pending_count += 1;
            self.totals.present_count += u64::from(!page.is_present());
            *pending_count += 1;
        }
        record.encode(page.extend_buffer(
            record.get_encoded_bytes(),
            &mut self.buffers,
            &mut self.arena,
        ));
        let cost_nanos = record.get_cost_nanos();
        page.newest = record.position;
        page.buffer_cost_nanos += cost_nanos;
        page.pending_cost_nanos += u64::from(cost_nanos);
        self.totals.pending_cost_nanos += u64::from(cost_nanos);
        page
    }

    /// Removes the records up to `position` from an active page's buffer.
    pub fn trim_buffer(&mut self, ordinal: Ordinal, position: Position) {
        self.table.activate_page(ordinal).trim_buffer(position, &mut self.buffers, &mut self.arena);
    }

    /// Gives each page of a stripe its element of `contents`, at every position.
    pub fn reset_stripe(
        &mut self,
        stripe_index: u32,
        first_page: PageId,
        contents: &StripeContents,
    ) {
        self.table.set_first_page(stripe_index, first_page);
        self.staged_positions.retain(|ordinal, _| ordinal / STRIPE_PAGES != stripe_index);
        let present_count = contents.iter().filter(|content| **content != Content::ABSENT).count();
        if present_count > 1 && self.table.fill_new_stripe(stripe_index, contents) {
            return self.totals.present_count += present_count as u64;
        }
        list_ordinals(stripe_index).for_each(|ordinal| self.unpack_page(ordinal));
        self.table.packed_pages.clear_stripe(stripe_index);
        *self.table.get_pending_count_mut(stripe_index * STRIPE_PAGES) = 0;
        for (ordinal, &content) in list_ordinals(stripe_index).zip(contents) {
            let old_content = self.table.get_content(ordinal);
            self.retired.add_image(old_content);
            let mut old_totals = PageTotals::from_content(old_content);
            if self.table.get_active_mut(ordinal).is_some() {
                self.trim_buffer(ordinal, Position::MAX);
            }
            if let Some(mut page) = self.table.settle_page(ordinal, content) {
                old_totals = PageTotals::from_page(&page);
                page.remove_history(page.older_versions.len(), Position::MAX, &mut self.retired);
            }
            self.totals.replace_page(old_totals, PageTotals::from_content(content));
        }
    }

    /// Removes what no read at or after `horizon` needs. If that settles the page, returns the
    /// position of its remaining version, which the table then forgets. A page that exists
    /// settles only if that version is also at or before `settle_horizon`.
    #[inline(always)]
    pub fn expire_page(
        &mut self,
        ordinal: Ordinal,
        horizon: Position,
        settle_horizon: Position,
    ) -> Option<Position> {
        let page = self.table.get_active_mut(ordinal)?;
        self.totals.heap_bytes -= page.get_heap_bytes() as u64;
        page.expire_history(horizon, &mut self.retired);
        let max_position = if page.is_present() { settle_horizon } else { horizon };
        if page.has_pending_records() || page.latest.position > max_position {
            self.totals.heap_bytes += page.get_heap_bytes() as u64;
            return None;
        }
        let Version { position, content } = page.latest;
        self.table.settle_page(ordinal, content);
        Some(position)
    }

    #[inline]
    pub fn apply_update(&mut self, update: Update) {
        match update {
            Update::ChangePage(ordinal, change) => self.change_page(ordinal, change),
            Update::ResetStripe { stripe_index, first_page } => self.reset_stripe(
                stripe_index,
                PageId::from_bytes(&first_page),
                &Default::default(),
            ),
            Update::SetShardState { shard, state } => self.shard_states.set_state(shard, state),
            Update::SetFileSize { file, position, change } => {
                self.file_sizes.insert_change((FileId(file), position), change)
            }
            Update::RemoveFileSizes { file, first, last } => {
                self.file_sizes.remove_changes(FileId(file), first..=last)
            }
            Update::StartTruncation { file, position, block_count } => {
                self.truncations.insert_truncation(FileId(file), position, block_count)
            }
            Update::FinishTruncation { file, position } => {
                self.truncations.remove_truncation(FileId(file), position)
            }
            Update::StartRangeDrop(range_drop) => self.truncations.insert_range_drop(range_drop, 0),
            Update::StartRangeTruncation(range_drop, block_count) => {
                self.truncations.insert_range_drop(range_drop, block_count)
            }
            Update::FinishRangeDrop(range_drop) => {
                _ = self.truncations.range_drops.remove(&range_drop)
            }
            Update::MarkSweep(_) | Update::StageHistory(..) => {}
        }
    }

    #[inline(always)]
    pub fn change_page(&mut self, ordinal: Ordinal, change: PageChange) {
        if matches!(
            change,
            PageChange::ReplaceHistory(_)
                | PageChange::PrependVersion(_)
                | PageChange::PrependRun(_)
                | PageChange::ReplaceHistoryFrom { .. }
                | PageChange::RemoveInterval { .. }
                | PageChange::SetChecksum(_)
        ) {
            self.staged_positions.remove(&ordinal);
        }
        if let PageChange::SetChecksum(content) = change {
            return self.table.set_checksum(ordinal, content);
        }
        self.unpack_page(ordinal);
        let (page, pending_count) = self.table.activate_page_with_count(ordinal);
        let (old_totals, retired) = (PageTotals::from_page(page), &mut self.retired);
        let memory = (&mut self.buffers, &mut self.arena);
        match change {
            PageChange::AddVersion { version, oldest_pending, replaces_latest } => {
                page.add_version(version, oldest_pending, replaces_latest, memory, retired)
            }
            PageChange::AddRun { run, start } => {
                while let Some(&replaced) = page.runs.last().filter(|last| last.end >= start) {
                    retired.add_run(replaced);
                    page.runs.pop();
                }
                page.runs.push(run);
            }
            PageChange::ReplaceHistory(version) => {
                page.replace_history(Position(0), version, memory, retired)
            }
            PageChange::ReplaceHistoryFrom { start, version } => {
                page.replace_history(start, version, memory, retired)
            }
            PageChange::RemoveInterval { start, end } => {
                page.remove_interval(start..end, end, retired)
            }
            PageChange::PrependVersion(version) => page.insert_older_version(version),
            PageChange::PrependRun(run) => {
                page.runs.insert(page.runs.partition_point(|other| other.end < run.end), run)
            }
            PageChange::SetChecksum(_) => unreachable!("it activates no page"),
            PageChange::Restore { latest, oldest_pending, newest, cost_nanos } => {
                (page.latest.position, page.newest) = (latest, newest);
                (page.oldest_pending, page.pending_cost_nanos) = (oldest_pending, cost_nanos);
            }
            PageChange::RestoreVersion(version) => page.older_versions.push(version),
            PageChange::RestoreRun(run) => page.runs.push(run),
        }
        let new_totals = PageTotals::from_page(page);
        self.totals.replace_page(old_totals, new_totals);
        *pending_count =
            *pending_count + new_totals.pending_count as u8 - old_totals.pending_count as u8;
    }
}

/// Packed pages.
impl Catalog {
    /// Packs pages of a stripe that has just been reset. Only recovery packs pages.
    #[inline]
    pub fn add_packed_runs(&mut self, stripe_index: u32, runs: PackedRuns<'_>) {
        if runs.page_mask != 0 {
            self.table.packed_pages.insert_runs(stripe_index, runs);
        }
        for (ordinal, run) in list_masked_ordinals(stripe_index, runs.page_mask).zip(runs.runs) {
            self.totals.present_count += u64::from(self.table.mark_as_packed(ordinal));
            self.totals.pending_count += 1;
            self.totals.pending_cost_nanos +=
                u64::from(PackedRun::decode(run, runs.base).run.cost_nanos);
        }
    }

    /// Like [`Self::add_record`], for recovery. The page stays or becomes packed if it can.
    #[inline]
    pub fn recover_record(&mut self, ordinal: Ordinal, record: &Record<'_>) {
        let (table, cost_nanos) = (&mut self.table, record.get_cost_nanos());
        let was_packed = table.packed_pages.has_page(ordinal);
        let run_cost_nanos =
            table.packed_pages.get_run(ordinal).map_or(0, |run| run.run.cost_nanos);
        let is_packed = !table.is_active(ordinal)
            && record.get_encoded_bytes() <= MAX_PACKED_RECORD_BYTES
            && run_cost_nanos + cost_nanos < DEFAULT_CHAIN_LIMIT_NANOS
            && table.packed_pages.insert_record(ordinal, record);
        if !is_packed {
            self.unpack_page(ordinal);
            self.add_record(ordinal, record);
            return;
        }
        self.totals.pending_cost_nanos += u64::from(cost_nanos);
        if !was_packed {
            self.totals.present_count += u64::from(table.mark_as_packed(ordinal));
            self.totals.pending_count += 1;
        }
    }

    /// Makes the page active if it is packed.
    #[inline(always)]
    pub fn unpack_page(&mut self, ordinal: Ordinal) {
        if self.table.packed_pages.has_page(ordinal) {
            self.activate_packed_page(ordinal);
        }
    }

    #[cold]
    fn activate_packed_page(&mut self, ordinal: Ordinal) {
        let mut buffer = Buffer::default();
        let record = self.table.packed_pages.get_record(ordinal).map(|record| {
            let (buffer, byte_count) = ((ordinal, &mut buffer), record.get_encoded_bytes());
            record.encode(self.buffers.extend_buffer(&mut self.arena, buffer, byte_count, || 0));
            (record.position, record.get_cost_nanos())
        });
        let page = self.table.unpack_run(ordinal);
        let Some((position, cost_nanos)) = record else { return };
        assert!(position > page.newest, "a record does not follow its page's last change");
        if !page.has_pending_records() {
            page.oldest_pending = position;
        }
        (page.newest, page.buffer, page.buffer_cost_nanos) = (position, buffer, cost_nanos);
        page.pending_cost_nanos += u64::from(cost_nanos);
    }
}
