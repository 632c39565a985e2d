//! The parts of a store, and the operations that all of its jobs share.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use slotmap::DenseSlotMap;
use surgepage_format::{PAGE_SIZE, PageId, Position, RecordFormat};
use surgepage_protocol::lineage::Origin;
use surgepage_protocol::shard::STRIPE_PAGES;

use crate::cache::PageCache;
use crate::catalog::{Catalog, Ordinal, StripeDirectory, Update, get_first_page};
use crate::checkpoint::Checkpointer;
use crate::commit::Commit;
use crate::gathered_records::GatheredRecords;
use crate::images::ImageWriter;
use crate::ingest::IngestState;
use crate::io::{IoBuffer, IoKind, IoPurpose, IoQueue, IoRequest, IoTag};
use crate::journal::{Address, Journal, NewEntry};
use crate::maintenance::Maintenance;
use crate::manifest::Manifest;
use crate::memory::{Region, RegionPool};
use crate::reconstruction::{Task, TaskId};
use crate::recovery::Recovery;
use crate::replay::ReplayQueue;
use crate::slots::SlotAllocator;
use crate::{StoreConfig, StoreCounters};

/// The pages of one worker's shards at every retained position. See the crate's documentation.
pub struct Store {
    pub(crate) config: StoreConfig,
    pub(crate) format: Arc<dyn RecordFormat>,
    /// Every record up to here is indexed.
    pub(crate) received: Position,
    pub(crate) received_origin: Option<Origin>,
    /// No new read may be older. At most `received`.
    pub(crate) horizon: Position,

    pub(crate) catalog: Catalog,
    pub(crate) directory: StripeDirectory,
    pub(crate) journal: Journal,
    pub(crate) history: Journal,
    pub(crate) images: ImageWriter,
    pub(crate) cache: PageCache,
    pub(crate) regions: RegionPool,
    pub(crate) io: IoQueue,

    pub(crate) ingest: IngestState,
    pub(crate) tasks: DenseSlotMap<TaskId, Task>,
    pub(crate) idle_record_lists: Vec<GatheredRecords>,
    pub(crate) runnable_reads: VecDeque<TaskId>,
    /// The reads that wait for others to free their gathered records.
    pub(crate) deferred_reads: VecDeque<TaskId>,
    pub(crate) replay: ReplayQueue,
    pub(crate) maintenance: Maintenance,
    pub(crate) checkpointer: Checkpointer,
    pub(crate) committed: Manifest,
    pub(crate) commit: Option<Commit>,

    pub(crate) damaged_pages: BTreeSet<PageId>,
    pub(crate) counters: StoreCounters,
}

impl Store {
    pub(crate) fn from_recovery(
        config: StoreConfig,
        format: Arc<dyn RecordFormat>,
        recovery: Recovery,
        slots: SlotAllocator,
    ) -> Self {
        let Recovery { manifest, mut catalog, journal, history, regions, .. } = recovery;
        let mut store = Self {
            config,
            format,
            received: manifest.received,
            received_origin: manifest.provenance.and_then(|provenance| provenance.origin),
            horizon: manifest.horizon,
            directory: StripeDirectory::new(&catalog.pages, config.shard_count),
            ingest: IngestState::new(&catalog, manifest.received),
            replay: ReplayQueue::new(&mut catalog.pages),
            catalog,
            journal,
            history,
            images: ImageWriter::new(slots),
            cache: PageCache::new(manifest.segment_bytes),
            regions,
            io: IoQueue::default(),
            tasks: DenseSlotMap::default(),
            idle_record_lists: Vec::new(),
            runnable_reads: VecDeque::new(),
            deferred_reads: VecDeque::new(),
            maintenance: Maintenance::new(),
            checkpointer: Checkpointer::new(manifest.checkpoint),
            committed: manifest,
            commit: None,
            damaged_pages: BTreeSet::new(),
            counters: StoreCounters::default(),
        };
        store.update_region_limit();
        store
    }

    /// Takes the next disk request.
    pub fn poll_io(&mut self) -> Option<IoRequest> {
        self.io.pop_request()
    }

    /// Takes back the `tag` and `buffer` of a finished request. Only a read may be unsuccessful.
    pub fn complete_io(&mut self, tag: IoTag, buffer: IoBuffer, is_successful: bool) {
        if let IoPurpose::WriteImages { first_slot } = tag.purpose {
            self.images.finish_write(first_slot);
            self.counters.images_written += (buffer.len() / PAGE_SIZE) as u64;
        }
        let mut buffer = match buffer {
            IoBuffer::Owned(buffer) => buffer,
            IoBuffer::Shared(buffer) => Arc::unwrap_or_clone(buffer),
        };
        if !is_successful {
            assert_eq!(tag.kind, IoKind::Read, "a failed write or sync cannot be completed");
            // Zeros fail the checksum that every read is subject to.
            buffer.fill(0);
        }
        match tag.kind {
            IoKind::Read => self.counters.disk_read_bytes += buffer.len() as u64,
            IoKind::Write => {
                self.counters.disk_written_bytes += buffer.len() as u64;
                self.io.finish_write(tag, buffer.len());
            }
            IoKind::Sync => {}
        }
        match tag.purpose {
            IoPurpose::LoadImage(task_id) => self.complete_image_load(task_id, &mut buffer),
            IoPurpose::LoadRecord(task_id) => self.complete_record_load(task_id, &mut buffer),
            IoPurpose::LoadSegment { address } => {
                self.complete_segment_load(address, &buffer, is_successful)
            }
            IoPurpose::WriteImages { .. }
            | IoPurpose::WriteJournal
            | IoPurpose::WriteCheckpoint => {}
            IoPurpose::Commit => self.complete_commit_io(),
        }
        self.io.recycle_buffer(buffer);
        self.advance_commit();
    }

    /// Takes a page whose stored data failed its checksum. [`Self::install_page`] repairs it.
    pub fn poll_damaged_page(&mut self) -> Option<PageId> {
        self.damaged_pages.pop_first()
    }

    /// Changes [`StoreConfig::spare_slot_fraction`], for example to 0 when the disk is nearly full.
    pub fn set_spare_slot_fraction(&mut self, spare_slot_fraction: f64) {
        self.images.slots.set_spare_fraction(spare_slot_fraction);
    }

    /// Returns memory for a journal segment, at the cache's expense if the store is at its limit.
    pub(crate) fn take_journal_region(&mut self) -> Region {
        if !self.regions.has_room() {
            self.cache.release_slab(&mut self.catalog.pages, &mut self.regions);
        }
        self.regions.take_region()
    }

    #[inline]
    pub(crate) fn append_to_journal(&mut self, entry: NewEntry<'_>) -> Address {
        if !self.journal.has_room_for(&entry) {
            let memory = self.take_journal_region();
            self.journal.start_segment(memory, &mut self.io);
        }
        self.journal.append_entry(entry, &mut self.io)
    }

    /// Journals `update` and applies it.
    pub(crate) fn update_catalog(&mut self, update: Update) {
        NewEntry::with_update(&update, |entry| self.append_to_journal(entry));
        if let Update::AddVersion { ordinal, pending, .. } = &update {
            self.replay.pending_cost_nanos += pending.length.cost_nanos;
            self.subtract_pending_cost(*ordinal);
        }
        self.catalog.apply_update(update, &mut self.images.retired_slots);
    }

    /// Accounts for the removal of the page's pending records.
    pub(crate) fn subtract_pending_cost(&mut self, ordinal: Ordinal) {
        let page = self.catalog.pages.get_active(ordinal);
        self.replay.pending_cost_nanos -= page.map_or(0, |page| page.pending.length.cost_nanos);
    }

    #[inline]
    pub(crate) fn find_page(&self, page_id: PageId) -> Option<Ordinal> {
        self.directory.find_page(page_id)
    }

    pub(crate) fn find_or_add_page(&mut self, page_id: PageId) -> Ordinal {
        self.find_page(page_id).unwrap_or_else(|| {
            let stripe_index = self
                .directory
                .unused_stripes
                .pop_first()
                .unwrap_or(self.catalog.pages.get_stripe_count());
            self.update_catalog(Update::ResetStripe {
                stripe_index,
                first_page: get_first_page(page_id),
            });
            self.directory.insert_stripe(&self.catalog.pages, stripe_index);
            stripe_index * STRIPE_PAGES + page_id.block % STRIPE_PAGES
        })
    }
}
