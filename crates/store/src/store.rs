//! The public interface of a store, which passes each call to the part that has the job.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use surgepage_format::{FileId, PAGE_SIZE, PageId, Position, RecordFormat, Truncation};
use surgepage_protocol::control::page_server::PageList;
use surgepage_protocol::control::progress::MemoryHeadroom;
use surgepage_protocol::lineage::Origin;
use surgepage_protocol::page_interval::PageInterval;
use surgepage_protocol::records::RecordsFrame;
use surgepage_protocol::shard::{ShardId, ShardSet};

use crate::catalog::{Catalog, Update};
use crate::ingest::Ingest;
use crate::maintenance::{
    JournalCompactor, Maintenance, MemoryLimit, get_index_bytes, prefault_region,
};
use crate::memory::SLAB_BYTES;
use crate::pages::Pages;
use crate::read::{self, OpenRead, Reads};
use crate::recovery::{open_manifest, recover_pages};
use crate::replay::{self, Replay, VersionRequest};
use crate::storage::{
    Committer, IoPurpose, LoadOwner, MAX_UNFINISHED_WRITE_BYTES, Manifest, Storage,
};
use crate::unreadable_sectors::check_sectors;
use crate::{
    BLOCK_BYTES, BlockingIo, IngestError, InstallError, IoBuffer, IoKind, IoRequest, IoTag,
    OpenError, ReadError, ReadReply, ReadRequest, ShardState, StoreConfig, StoreCounters,
    StoreFile, StorePolicy, StorePositions, StoreUsage, invariants, readability, transfer,
};

/// The pages of one worker's shards at every retained position. See the crate's documentation.
pub struct Store {
    pages: Pages,
    ingest: Ingest,
    reads: Reads,
    replay: Replay,
    maintenance: Maintenance,
    committer: Committer,
    received_origin: Option<Origin>,
}

/// Opening, I/O and commits.
impl Store {
    /// Opens the store at its last commit, or creates one without shards if its files are empty.
    /// It writes only to create the store, or to migrate it from format version 1.
    ///
    /// A caller that will write must first sync the manifest file, which a killed process may not
    /// have done.
    pub fn open(
        config: StoreConfig,
        format: Arc<dyn RecordFormat>,
        disk: &mut dyn BlockingIo,
    ) -> Result<Self, OpenError> {
        let (manifest, (mut pages, marks)) = check_sectors(disk, |disk| {
            let manifest = open_manifest(&config, &*format, disk)?;
            Ok((manifest, recover_pages(&manifest, &config, format, disk)?))
        })?;
        let memory_limit = MemoryLimit::new(config.memory_limit_bytes);
        memory_limit.update_arena_limit(&mut pages);
        let compactor = JournalCompactor::new(&pages, marks, config.memory_limit_bytes);
        Ok(Self {
            ingest: Ingest::new(&pages),
            pages,
            reads: Reads::default(),
            replay: Replay::new(manifest.applied, config.max_task_count),
            maintenance: Maintenance::new(memory_limit, compactor),
            committer: Committer::new(manifest),
            received_origin: manifest.origin,
        })
    }

    /// Takes the next disk request.
    #[inline]
    pub fn poll_io(&mut self) -> Option<IoRequest> {
        self.pages.storage.io.pop_request()
    }

    /// Takes back the `tag` and `buffer` of a finished request. Only a read may be unsuccessful.
    pub fn complete_io(&mut self, tag: IoTag, buffer: IoBuffer, is_successful: bool) {
        let pages = &mut self.pages;
        let mut buffer = pages.storage.io.finish_request(tag, buffer);
        assert!(
            is_successful || tag.kind == IoKind::Read,
            "a failed write or sync cannot be completed"
        );
        match tag.kind {
            IoKind::Read => pages.counters.disk_read_bytes += buffer.len() as u64,
            IoKind::Write => pages.counters.disk_written_bytes += buffer.len() as u64,
            IoKind::Sync => {}
        }
        match tag.purpose {
            IoPurpose::Load(group_id) => {
                let loads = pages.storage.io.take_loads(group_id);
                let start = loads[0].offset - loads[0].offset % BLOCK_BYTES as u64;
                for load in &loads {
                    let data =
                        is_successful.then_some((&mut buffer, (load.offset - start) as usize));
                    match load.owner {
                        LoadOwner::Read(read_id) => {
                            self.reads.complete_load(pages, read_id, load, data)
                        }
                        LoadOwner::Replay { ordinal, attempt } => {
                            self.replay.complete_load(pages, (ordinal, attempt), load, data)
                        }
                    }
                }
            }
            IoPurpose::WriteShared { .. } | IoPurpose::WriteJournal => {}
            IoPurpose::Commit => self.committer.complete_request(&mut pages.storage.io),
        }
        pages.storage.io.recycle_buffer(buffer);
        self.committer.advance_commit(&mut pages.storage.io);
    }

    /// Starts to make the current state durable, which advances the checkpointed and applied
    /// positions and frees disk space. Returns `false` if a commit is running or nothing changed.
    pub fn start_commit(&mut self) -> bool {
        if self.is_committing() {
            return false;
        }
        self.replay.applied = self.get_replayed_position();
        let committed = self.committer.committed;
        let manifest = Manifest {
            received: self.pages.received,
            origin: self.received_origin,
            is_origin_unrecorded: committed.is_origin_unrecorded && self.received_origin.is_none(),
            applied: self.replay.applied,
            horizon: self.pages.horizon,
            ..committed
        };
        let is_monotonic = manifest.received >= committed.received
            && manifest.applied >= committed.applied
            && manifest.horizon >= committed.horizon;
        assert!(is_monotonic, "a commit moves a position backwards");
        assert!(manifest.applied <= manifest.received, "a commit applies unreceived records");
        self.committer.start_commit(
            manifest,
            &mut self.pages.storage,
            &mut self.pages.catalog.retired,
        )
    }

    /// Returns whether a commit is running.
    pub fn is_committing(&self) -> bool {
        self.committer.is_running()
    }

    /// Sets the origin of the received position, which the next commit stores with that position.
    pub fn set_received_origin(&mut self, origin: Option<Origin>) {
        self.received_origin = origin;
    }

    /// Returns the origin that the last commit stored.
    pub fn get_checkpointed_origin(&self) -> Option<Origin> {
        self.committer.committed.origin
    }

    /// Returns whether the store comes from format version 1, and has committed no origin since.
    pub fn has_legacy_manifest(&self) -> bool {
        self.committer.committed.is_origin_unrecorded
    }

    /// Returns the first unused byte range of `file` from `offset`, which is 0 or the end of an
    /// earlier range. The last range ends at `u64::MAX`. The caller may deallocate a range until it
    /// next changes the store.
    pub fn find_free_range(&self, file: StoreFile, offset: u64) -> Option<Range<u64>> {
        self.pages.storage.find_free_range(file, offset)
    }

    /// Lets `update` change the store's policy.
    pub fn update_policy(&mut self, update: impl FnOnce(&mut StorePolicy)) {
        let mut policy = *self.pages.get_policy();
        update(&mut policy);
        self.pages.set_policy(policy);
    }

    /// Panics if the store's state contradicts itself. It visits every page, so it is for tests.
    pub fn assert_invariants(&self) {
        invariants::assert_invariants(&self.pages, &self.replay);
    }
}

/// Ingest.
impl Store {
    /// Returns whether writes, eviction and the compaction of buffers keep up. While they do not,
    /// more input only costs memory.
    pub fn can_ingest(&self) -> bool {
        let Catalog { buffers, arena, .. } = &self.pages.catalog;
        self.has_room_for_writes()
            && buffers.get_used_bytes() < arena.get_limit_bytes()
            && !buffers.is_compaction_overdue(arena)
    }

    /// Returns whether the disk keeps up with the store's writes.
    pub fn has_room_for_writes(&self) -> bool {
        self.pages.storage.io.has_room_for_writes()
    }

    /// Returns whether the index has an entry for the page.
    pub fn has_page(&self, page_id: PageId) -> bool {
        let ordinal = self.pages.directory.find_page(page_id);
        ordinal.is_some_and(|ordinal| self.pages.catalog.table.has_history(ordinal))
    }

    /// Indexes `frame`, which must start at the received position and cover [`Self::list_shards`].
    pub fn ingest(&mut self, frame: &RecordsFrame<'_>) -> Result<(), IngestError> {
        self.ingest.index_frame(&mut self.pages, frame)
    }

    /// Returns whether a later frame may omit `truncation`, because the store has none of its files.
    /// [`Self::install_page`] then refuses pages from before `position`, which it might have removed.
    pub fn skip_truncation(&mut self, position: Position, truncation: Truncation) -> bool {
        let files = truncation.first_file..=truncation.last_file;
        let is_skipped = self.pages.catalog.file_sizes.find_file(files).is_none();
        if is_skipped {
            self.ingest.truncations_start = self.ingest.truncations_start.max(position);
        }
        is_skipped
    }

    /// Gives up the positions before `horizon`, or before the received position if that is older.
    pub fn advance_horizon(&mut self, horizon: Position) {
        self.ingest.advance_horizon(&mut self.pages, horizon);
    }
}

/// Reads.
impl Store {
    /// Starts a read. `reply` gets its one answer, now or in a later [`Self::run_read_step`].
    /// Returns whether it waits for the replay of a chain, for which it holds no page in memory.
    pub fn start_read(&mut self, request: ReadRequest, reply: impl FnOnce(ReadReply<'_>)) -> bool {
        let read = OpenRead { request, wait_cause: None, failure_count: 0, lasting_failure: None };
        self.reads.start_read(&mut self.pages, &mut self.replay, read, reply)
    }

    /// Does one step of a read that can continue. Returns whether there was one.
    pub fn run_read_step(&mut self, reply: impl FnOnce(ReadReply<'_>)) -> bool {
        self.reads.run_step(&mut self.pages, &mut self.replay, reply)
    }

    /// Returns whether [`Self::run_read_step`] would continue a read, and not only a replay.
    #[inline]
    pub fn has_runnable_reads(&self) -> bool {
        self.reads.has_runnable_reads(&self.replay)
    }

    /// Makes the reads of `page_ids` that follow cheaper. Only the first 32 pages count.
    pub fn prefetch_reads(&self, page_ids: impl IntoIterator<Item = PageId>) {
        read::prefetch_reads(&self.pages, page_ids);
    }

    /// Returns 1 + the highest block of `file` that the store has at `position`, or 0. The result
    /// covers at least `shards`, and never exceeds the file's true size.
    pub fn get_file_size(
        &self,
        file: FileId,
        position: Position,
        shards: impl IntoIterator<Item = ShardId>,
    ) -> Result<u64, ReadError> {
        readability::check_position(&self.pages, position)?;
        shards.into_iter().try_for_each(|shard| self.check_readable(shard, position))?;
        match self.pages.get_file_size(file, position) {
            transfer::UNKNOWN_FILE_SIZE => Err(ReadError::Damaged),
            block_count => Ok(block_count),
        }
    }

    /// Checks that the store can answer for `shard` at `position`.
    pub fn check_readable(&self, shard: ShardId, position: Position) -> Result<(), ReadError> {
        readability::check_readable(&self.pages, shard, position)
    }

    /// Returns the position just before the version from which the page is read at `position`, if
    /// that position is retained.
    pub fn find_previous_interval_end(
        &self,
        page_id: PageId,
        position: Position,
    ) -> Option<Position> {
        crate::read::find_previous_interval_end(&self.pages, page_id, position)
    }

    /// Takes a page whose stored data is damaged or unreadable, with the oldest position at which it
    /// has failed, or [`Position::MAX`] for its newest state. [`Self::install_page`] repairs it.
    pub fn poll_damaged_page(&mut self) -> Option<(PageId, Position)> {
        self.pages.damage.poll_page()
    }

    /// Keeps replay from advancing the damage markers of `page_ids`, which would outdate their repair.
    pub fn set_repairing_pages(&mut self, page_ids: BTreeSet<PageId>) {
        self.pages.damage.repairing_pages = page_ids;
    }
}

/// Replay.
impl Store {
    /// Does one step on a chain above the limit. Returns whether there was work.
    pub fn run_urgent_step(&mut self) -> bool {
        self.pages.get_policy().allows_unbudgeted_replay
            && self.replay.run_urgent_step(&mut self.pages)
    }

    /// Returns whether a chain above the limit waits for replay or is being replayed.
    pub fn has_urgent_work(&self) -> bool {
        self.replay.has_urgent_work(&self.pages)
    }

    /// Does one step of oldest-first replay, which starts only on pages that have a pending record
    /// at or before `max_position`, and on the rest of a stripe whose pages are nearly all pending.
    /// Returns whether there was work that needs no more disk I/O first.
    ///
    /// A task that has started holds the applied position back until further steps finish it.
    pub fn run_oldest_step(&mut self, max_position: Position) -> bool {
        self.replay.run_oldest_step(&mut self.pages, max_position)
    }

    /// Takes a page whose versions another copy should provide. See [`StorePolicy::copies_versions`].
    /// It holds the applied position back until [`Self::finish_version_request`].
    #[inline]
    pub fn poll_version_request(&mut self) -> Option<VersionRequest> {
        self.replay.version_requests.unsent.pop_front()
    }

    /// Installs the base of `interval`, which ends at `end`, if that replaces the replay of pending
    /// records. Returns whether it did. Call it only while [`Self::has_room_for_writes`].
    pub fn install_requested_version(
        &mut self,
        request: &mut VersionRequest,
        end: Position,
        interval: PageInterval,
    ) -> bool {
        replay::install_requested_version(&mut self.pages, &self.ingest, request, (end, interval))
    }

    /// Continues the replay of the records that are still pending.
    pub fn finish_version_request(&mut self, request: VersionRequest) {
        self.replay.finish_version_request(&mut self.pages, request);
    }

    /// Retries the replay that read errors or checksum mismatches have suspended. Its records stay
    /// pending meanwhile, and do not hold the applied position back. Call it every 500 ms.
    pub fn resume_suspended_replay(&mut self) {
        self.pages.backlog.suspended_pages.start_tick();
    }

    /// Returns the position up to which every record of the ready shards is in a version, except
    /// those of suspended pages. The next commit makes it the applied position.
    pub fn get_replayed_position(&self) -> Position {
        self.replay.get_replayed_position(&self.pages)
    }

    /// Returns up to `sample_count` ascending positions, each with about the number of pages that
    /// oldest-first replay must start on to get there. It takes about 3 ns for every 1,000 pages.
    pub fn sample_backlog(&self, sample_count: usize) -> Vec<(Position, u64)> {
        replay::sample_backlog(&self.pages, sample_count)
    }

    /// Removes the pages of recent urgent replay, each with a count of replayed records.
    pub fn take_urgent_replays(&mut self) -> impl Iterator<Item = (PageId, u64)> {
        self.replay.urgent_history.drain(..)
    }

    /// Returns the cost of the chains that have reached twice the limit. It stays near zero while
    /// urgent replay keeps up.
    pub fn sum_overdue_replay_time(&self) -> Duration {
        self.replay.sum_overdue_time(&self.pages)
    }
}

/// Maintenance and memory.
impl Store {
    /// Does one step of the work that no replay budget may hold back. Returns whether there was any.
    pub fn run_maintenance_step(&mut self) -> bool {
        self.committer.free_unnamed_space(&mut self.pages.storage)
            | self.maintenance.run_step(&mut self.pages, &mut self.replay)
    }

    /// Has maintenance free a journal that is much longer than the catalog. Otherwise only new
    /// records advance its compaction, and a full disk admits none.
    pub fn shorten_journal(&mut self) {
        self.maintenance.compactor.request_cycle(&self.pages);
    }

    /// Returns the fraction of the memory limit that the catalog makes unavailable to new records.
    ///
    /// New pages reuse what remains of the stripes that a truncation has emptied. So that counts only
    /// against the state of recent changes, which always has a minimum share.
    pub fn compute_memory_usage(&self) -> f64 {
        self.maintenance.memory_limit.compute_usage(&self.pages)
    }

    /// Returns [`StoreConfig::memory_limit_bytes`].
    pub fn get_memory_limit_bytes(&self) -> u64 {
        self.maintenance.memory_limit.total_bytes
    }

    /// Returns the memory that remains for new pages.
    pub fn compute_memory_headroom(&self) -> MemoryHeadroom {
        self.maintenance.memory_limit.compute_headroom(&self.pages)
    }

    /// Faults in one huge page, for the page table or ahead of its use, until the store has as much
    /// memory as pages or is at its limit. Returns whether it did.
    ///
    /// In a virtual machine this can take 6 ms, so call it only while no client reads. See
    /// `journal/design/store/page-faults.md`.
    pub fn prefault_region(&mut self) -> bool {
        prefault_region(&mut self.pages.catalog)
    }
}

/// Shard transfers.
///
/// To load a shard: [`Self::add_shards`] and subscribe again with the new set;
/// [`Self::install_page`] for every page, each at any position since the shard was added;
/// [`Self::start_backfill`] and [`Self::prepend_interval`]; and [`Self::finish_loading`].
impl Store {
    /// Returns what the store holds of `shard`.
    pub fn get_shard_state(&self, shard: ShardId) -> ShardState {
        self.pages.catalog.get_shard_state(shard)
    }

    /// Returns the shards that are loading or ready, whose records the store needs.
    pub fn list_shards(&self) -> ShardSet {
        self.pages.catalog.list_shards()
    }

    /// Returns the pages of `shard` that may exist at a retained position, in about
    /// `max_stripe_count` stripes from `cursor` on. A page that stays listed is in exactly one part.
    pub fn list_stripes(&self, shard: ShardId, cursor: u32, max_stripe_count: usize) -> PageList {
        transfer::list_stripes(&self.pages, shard, cursor, max_stripe_count)
    }

    /// Moves the received position of a store without shards forward to `position`, and its horizon
    /// as close to `horizon` as that allows.
    pub fn skip_to_position(&mut self, position: Position, horizon: Position) {
        transfer::skip_to_position(&mut self.pages, position);
        self.advance_horizon(horizon);
    }

    /// Starts to load those of `shards` that are absent. While [`Self::is_dropping_shards`], this
    /// and [`Self::skip_to_position`] can take time in proportion to the pages left to delete.
    pub fn add_shards(&mut self, shards: impl IntoIterator<Item = ShardId>) {
        shards.into_iter().for_each(|shard| transfer::add_shard(&mut self.pages, shard));
        self.ingest.shard_set_digest = self.list_shards().compute_digest();
    }

    /// Replaces a part of a page's history with `interval`, which ends at `position`. Call it only
    /// while [`Self::has_room_for_writes`]. In a ready shard this is a repair.
    ///
    /// Returns the position at which the interval for [`Self::prepend_interval`] must end, if one is
    /// needed. A repair keeps the page's own history up to that position.
    pub fn install_page(
        &mut self,
        page_id: PageId,
        position: Position,
        interval: &PageInterval,
    ) -> Result<Option<Position>, InstallError> {
        transfer::install_page(&mut self.pages, &self.ingest, (page_id, position), interval)
    }

    /// Installs an older `interval`, which ends at `position`: the result of the page's previous
    /// installation or of [`Self::find_previous_interval_end`]. Its own result is the next such end.
    pub fn prepend_interval(
        &mut self,
        page_id: PageId,
        position: Position,
        interval: &PageInterval,
    ) -> Result<Option<Position>, InstallError> {
        transfer::prepend_interval(&mut self.pages, (page_id, position), interval)
    }

    /// Refuses the size of `file` up to `position`, which precedes the installed history of one of
    /// its pages.
    pub fn invalidate_file_size(&mut self, file: FileId, position: Position) {
        let positions = Position(0)..position + 1;
        transfer::raise_size_in_range(
            &mut self.pages,
            file,
            positions,
            transfer::UNKNOWN_FILE_SIZE,
        );
    }

    /// Lets replay start on a loading shard, all of whose pages are installed. A shard that was
    /// added at the start of the log needs no pages.
    pub fn start_backfill(&mut self, shard: ShardId) {
        transfer::start_backfill(&mut self.pages, shard);
    }

    /// Returns whether the applied position ignores pending records of shards that are not ready.
    /// Oldest-first replay takes them after [`Self::start_backfill`], when no other page is due.
    pub fn has_deferred_records(&self) -> bool {
        self.replay.has_deferred_records(&self.pages)
    }

    /// Makes a shard readable. Every page's history must be installed back to `complete_from`, or
    /// else to the horizon, and [`Self::has_deferred_records`] must be false.
    pub fn finish_loading(&mut self, shard: ShardId, complete_from: Position) {
        assert!(!self.has_deferred_records(), "{shard:?} may trail the applied position");
        self.start_backfill(shard);
        if let ShardState::Backfilling { start } = self.get_shard_state(shard) {
            let state = ShardState::Ready { start, complete_from };
            self.pages.update_catalog(Update::SetShardState { shard, state });
        }
    }

    /// Returns whether maintenance has yet to delete pages of dropped shards.
    pub fn is_dropping_shards(&self) -> bool {
        let mut shards = self.pages.shard_sweeps.keys();
        shards.any(|shard| self.get_shard_state(*shard) == ShardState::Absent)
    }

    /// Makes `shards` absent. Maintenance deletes their pages.
    pub fn drop_shards(&mut self, shards: impl IntoIterator<Item = ShardId>) {
        shards.into_iter().for_each(|shard| transfer::drop_shard(&mut self.pages, shard));
        self.ingest.shard_set_digest = self.list_shards().compute_digest();
    }
}

/// Measurements.
impl Store {
    /// Returns the store's positions.
    #[inline]
    pub fn get_positions(&self) -> StorePositions {
        let Manifest { received: checkpointed, applied, .. } = self.committer.committed;
        StorePositions {
            received: self.pages.received,
            checkpointed,
            applied,
            horizon: self.pages.horizon,
        }
    }

    /// Returns the store's totals.
    pub fn get_counters(&self) -> &StoreCounters {
        &self.pages.counters
    }

    /// Returns the store's resource use.
    pub fn get_usage(&self) -> StoreUsage {
        let Catalog { totals, table, buffers, arena, .. } = &self.pages.catalog;
        let Storage { images, runs, journal, io } = &self.pages.storage;
        let journal_bytes = journal.get_end_address() - journal.start.address;
        StoreUsage {
            stored_page_count: totals.present_count,
            active_page_count: table.get_active_count() as u64,
            cached_page_count: self.pages.cache.get_frame_count() as u64,
            index_bytes: get_index_bytes(&self.pages),
            pinned_memory_bytes: self.maintenance.memory_limit.get_pinned_bytes(&self.pages),
            pending_page_count: totals.pending_count,
            suspended_page_count: self.pages.backlog.suspended_pages.get_page_count() as u64,
            pending_cost_nanos: totals.pending_cost_nanos,
            record_memory_bytes: buffers.get_used_bytes() as u64,
            max_record_memory_bytes: arena.get_limit_bytes() as u64,
            evictable_bytes: (arena.get_resident_count() * SLAB_BYTES) as u64,
            gathered_read_bytes: self.reads.record_bytes as u64,
            unfinished_write_bytes: io.unfinished_write_bytes as u64,
            write_buffer_usage: io.unfinished_write_bytes as f64
                / MAX_UNFINISHED_WRITE_BYTES as f64,
            journal_bytes,
            compaction_bytes: journal_bytes.min(buffers.get_used_bytes() as u64),
            compacted_journal_bytes: journal.start.address,
            disk_bytes: images.slots.get_slot_count() * PAGE_SIZE as u64
                + runs.space.get_file_bytes()
                + journal.space.get_file_bytes(),
            reusable_disk_bytes: images.slots.get_free_count() * PAGE_SIZE as u64
                + runs.space.get_free_bytes()
                + journal.space.get_free_bytes(),
        }
    }
}
