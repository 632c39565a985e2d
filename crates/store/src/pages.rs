//! The pages of a store, with the operations that keep memory, the journal and the queues in step.
//! Ingest, reads, replay and maintenance share this state and nothing else.

use std::collections::BTreeMap;
use std::sync::Arc;

use surgepage_format::{Page, PageId, Position, RecordFormat, RedoError};
use surgepage_protocol::shard::{STRIPE_PAGES, ShardId};

use crate::absent_ranges::AbsentRanges;
use crate::backlog::Backlog;
use crate::catalog::{
    Catalog, Ordinal, PageChange, ShardStripe, StripeDirectory, Update, Version, get_first_page,
};
use crate::damage::DamagedPages;
use crate::expiry_queue::ExpiryQueue;
use crate::location::Content;
use crate::memory::{Admission, PageCache};
use crate::prefetch::prefetch_bytes;
use crate::record::{get_first_position, split_records, sum_cost_nanos};
use crate::slot_owners::SlotOwners;
use crate::storage::{AlignedBuffer, ImageLifetime, Manifest, RunLifetime, Storage};
use crate::{ShardState, StoreConfig, StoreCounters, StorePolicy};

/// Which of a buffer's earlier runs a flush writes again, so that a read needs fewer runs.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Merge {
    All,
    /// All but a first run that is much larger than the rest, which bounds the rewriting.
    SmallRuns,
}

pub(crate) struct Pages {
    pub format: Arc<dyn RecordFormat>,
    /// Every record up to here is indexed.
    pub received: Position,
    /// No read may be older. At most `received`.
    pub horizon: Position,
    /// How many accepted reads of each position have yet to start. They keep it retained.
    awaited_positions: BTreeMap<Position, usize>,
    pub catalog: Catalog,
    pub directory: StripeDirectory,
    pub absent_ranges: AbsentRanges,
    pub cache: PageCache,
    pub storage: Storage,
    pub backlog: Backlog,
    pub slot_owners: SlotOwners,
    /// Each version's position and page. Its predecessor expires when the horizon gets there.
    pub expiry_queue: ExpiryQueue,
    /// The memory of [`crate::ingest::Ingest::truncations`].
    pub retained_truncation_bytes: usize,
    /// The next stripe of each shard whose pages have yet to follow a change of its state.
    pub shard_sweeps: BTreeMap<ShardId, ShardStripe>,
    pub damage: DamagedPages,
    policy: StorePolicy,
    pub counters: StoreCounters,
}

impl Pages {
    /// Creates the pages as of `manifest`, with an empty directory and empty queues.
    pub fn new(
        manifest: &Manifest,
        format: Arc<dyn RecordFormat>,
        catalog: Catalog,
        storage: Storage,
        config: &StoreConfig,
    ) -> std::io::Result<Self> {
        Ok(Self {
            format,
            received: manifest.received,
            horizon: manifest.horizon,
            awaited_positions: BTreeMap::new(),
            catalog,
            directory: StripeDirectory::new(manifest.shard_count),
            absent_ranges: AbsentRanges::default(),
            cache: PageCache::default(),
            storage,
            backlog: Backlog::new(),
            expiry_queue: ExpiryQueue::default(),
            retained_truncation_bytes: 0,
            shard_sweeps: BTreeMap::new(),
            damage: DamagedPages::default(),
            policy: StorePolicy::new(config),
            slot_owners: SlotOwners::new(config)?,
            counters: StoreCounters::default(),
        })
    }

    #[inline]
    pub fn get_policy(&self) -> &StorePolicy {
        &self.policy
    }

    pub fn set_policy(&mut self, policy: StorePolicy) {
        self.backlog.apply_policy(&policy);
        self.storage.images.slots.set_spare_fraction(policy.spare_slot_fraction);
        self.policy = policy;
    }

    /// Keeps `position` retained for a read that has yet to start.
    pub fn retain_position(&mut self, position: Position) {
        *self.awaited_positions.entry(position).or_default() += 1;
    }

    /// Ends one [`Self::retain_position`].
    pub fn release_position(&mut self, position: Position) {
        let count = self.awaited_positions.remove(&position).expect("the position is retained");
        if count > 1 {
            self.awaited_positions.insert(position, count - 1);
        }
    }

    /// Journals `update` and applies it.
    pub fn update_catalog(&mut self, update: Update) {
        self.storage.journal.append_update(&update, &mut self.storage.io);
        self.catalog.apply_update(update);
    }

    /// The same for a page. Inlining leaves only the code of the caller's variant of `change`.
    #[inline(always)]
    pub fn change_page(&mut self, ordinal: Ordinal, change: PageChange) {
        self.storage.journal.append_change(ordinal, change, &mut self.storage.io);
        self.catalog.change_page(ordinal, change);
    }

    pub fn find_or_add_page(&mut self, page_id: PageId) -> Ordinal {
        self.directory.find_page(page_id).unwrap_or_else(|| {
            let unused_index = self.directory.unused_stripes.pop_first();
            let stripe_index = unused_index.unwrap_or(self.catalog.table.get_stripe_count());
            let first_page = get_first_page(page_id).to_bytes();
            self.update_catalog(Update::ResetStripe { stripe_index, first_page });
            self.directory.insert_stripe(&self.catalog.table, stripe_index);
            stripe_index * STRIPE_PAGES + page_id.block % STRIPE_PAGES
        })
    }

    #[inline]
    pub fn get_shard(&self, page_id: PageId) -> ShardId {
        ShardId::for_page(page_id, self.catalog.shard_states.len() as u32)
    }

    /// Has maintenance bring the shard's pages in line with its new state.
    pub fn start_shard_sweep(&mut self, shard: ShardId) {
        let first_stripe = self.directory.list_shard_stripes(shard, ShardStripe::default()).next();
        self.shard_sweeps.extend(first_stripe.map(|stripe| (shard, stripe)));
        self.backlog.needs_retry = true;
    }

    /// Returns whether the page's base is installed.
    #[inline(always)]
    pub fn can_replay(&self, ordinal: Ordinal) -> bool {
        let shard = self.get_shard(self.catalog.table.get_page_id(ordinal));
        self.catalog.shard_states.is_ready(shard)
            || matches!(self.catalog.get_shard_state(shard), ShardState::Backfilling { .. })
    }

    pub fn is_ready(&self, ordinal: Ordinal) -> bool {
        self.catalog.shard_states.is_ready(self.get_shard(self.catalog.table.get_page_id(ordinal)))
    }

    /// Returns the oldest position that a future or a waiting read can need.
    #[inline]
    pub fn get_oldest_needed(&self) -> Position {
        self.awaited_positions
            .first_key_value()
            .map_or(self.horizon, |entry| self.horizon.min(*entry.0))
    }

    /// Returns the position behind which history is dropped. An unfinished truncation holds it
    /// back, because it removes every settled page in its range.
    #[inline]
    pub fn get_expiry_horizon(&self) -> Position {
        self.catalog.truncations.limit_horizon(self.get_oldest_needed())
    }

    /// Arranges for the history before the page's version at `position` to be dropped.
    #[inline(always)]
    pub fn schedule_expiry(&mut self, ordinal: Ordinal, position: Position) {
        if position <= self.get_expiry_horizon() {
            self.expire_page(ordinal);
        } else {
            self.expiry_queue.push_entry(position, ordinal);
        }
    }

    #[inline(always)]
    pub fn expire_page(&mut self, ordinal: Ordinal) {
        let (horizon, settle_horizon) = (self.get_oldest_needed(), self.get_expiry_horizon());
        if let Some(position) = self.catalog.expire_page(ordinal, horizon, settle_horizon) {
            self.cache.remove_older_page(ordinal, position, &mut self.catalog.table);
        }
    }

    /// Adds a version that includes every record of the page so far, without replaying them.
    pub fn supersede_page(&mut self, ordinal: Ordinal, version: Version) {
        if version.position > self.get_oldest_needed() {
            self.flush_buffer(ordinal, Merge::All, RunLifetime::UntilHorizon);
        }
        self.backlog.dequeue_page(self.catalog.table.activate_page(ordinal));
        let oldest_pending = Position(0);
        self.change_page(
            ordinal,
            PageChange::AddVersion { version, oldest_pending, replaces_latest: false },
        );
        self.schedule_expiry(ordinal, version.position);
    }

    /// Makes sure that runs hold every record of the page's buffer.
    pub fn flush_buffer(&mut self, ordinal: Ordinal, merge: Merge, lifetime: RunLifetime) {
        let Some(page) = self.catalog.table.get_active(ordinal) else { return };
        if merge == Merge::SmallRuns && page.runs.last().is_some_and(|run| run.end == page.newest) {
            return;
        }
        let mut records = self.catalog.get_buffered_records(page);
        let mut cost_nanos = page.buffer_cost_nanos;
        let start = Position(get_first_position(records).0 - 1);
        let kept_run = match page.get_runs_between(start, Position::MAX) {
            // A run must not span the version that the running replay will add.
            [.., last] if page.is_replaying => Some(last),
            [only] if only.end == page.newest => Some(only),
            [first, ..]
                if merge == Merge::SmallRuns && 3 * first.get_length() > 2 * records.len() =>
            {
                Some(first)
            }
            _ => None,
        };
        if let Some(run) = kept_run {
            records = split_records(records, run.end).1;
            cost_nanos = sum_cost_nanos(records);
        }
        if !records.is_empty() {
            let lifetime = if page.is_suspended() { RunLifetime::UntilRepair } else { lifetime };
            let Storage { runs, io, .. } = &mut self.storage;
            let run = runs.write_run(records, (page.newest, cost_nanos), lifetime, io);
            self.change_page(
                ordinal,
                PageChange::AddRun { run, start: get_first_position(records) },
            );
        }
    }

    /// Moves the records of an active page's buffer to disk.
    pub fn spill_buffer(&mut self, ordinal: Ordinal, lifetime: RunLifetime) {
        self.flush_buffer(ordinal, Merge::All, lifetime);
        self.catalog.trim_buffer(ordinal, Position::MAX);
    }

    #[inline]
    pub fn write_image(&mut self, image: &Page, lifetime: ImageLifetime) -> Content {
        self.counters.images_written += 1;
        self.storage.images.write_image(image, lifetime, &mut self.storage.io)
    }

    /// Like [`Self::write_image`], but the write may use the buffer instead of a copy.
    #[inline]
    pub fn write_buffer(&mut self, image: AlignedBuffer, lifetime: ImageLifetime) -> Content {
        self.counters.images_written += 1;
        self.storage.images.write_buffer(image, lifetime, &mut self.storage.io)
    }

    #[inline]
    pub fn offer_to_cache(
        &mut self,
        ordinal: Ordinal,
        state: (Position, &Page),
        admission: Admission,
    ) {
        let Catalog { table, arena, .. } = &mut self.catalog;
        self.cache.offer_page(ordinal, state, admission, table, arena);
    }

    pub fn remove_from_cache(&mut self, ordinal: Ordinal) {
        self.cache.remove_older_page(ordinal, Position::MAX, &mut self.catalog.table);
    }

    /// Evicts a slab of the cache if the arena is past its limit. Returns whether it did.
    #[inline]
    pub fn shrink_cache(&mut self) -> bool {
        let Catalog { table, arena, .. } = &mut self.catalog;
        arena.get_used_count() > arena.max_used_count && self.cache.release_slab(table, arena)
    }

    /// Makes the reconstructions of these pages that follow cheaper.
    pub fn prefetch_pages(&self, ordinals: &[Ordinal]) {
        let Catalog { table, arena, .. } = &self.catalog;
        let active_pages = table.prefetch_active_pages(ordinals);
        for ordinal in ordinals {
            self.cache.prefetch_frame(table.get_cache_handle(*ordinal), arena);
        }
        for page in active_pages {
            page.prefetch_history();
            prefetch_bytes(self.catalog.get_buffered_records(page));
        }
    }

    #[cold]
    pub fn count_redo_failure(&mut self, page_id: PageId, position: Position, error: RedoError) {
        self.counters.redo_failures += 1;
        self.counters.last_redo_failure =
            Some(format!("page {page_id} at position {position}: {error}"));
    }
}
