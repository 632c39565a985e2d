//! Indexing the log: records go to the journal, and nothing is replayed.

use std::collections::VecDeque;

use surgepage_format::{FileId, MAX_PAGE_RECORD_BYTES, PAGE_SIZE, PageId, Position, Truncation};
use surgepage_protocol::DecodeError;
use surgepage_protocol::planted_bug::PlantedBug;
use surgepage_protocol::records::{Change, RecordsFrame, decode_entry};
use surgepage_protocol::shard::STRIPE_PAGES;

use crate::cache::Admission;
use crate::catalog::{Catalog, Content, Ordinal, Pending, Stamp, Update, Version, describe_record};
use crate::history::MIN_GROUP_RECORDS;
use crate::journal::{NewEntry, Record};
use crate::{IngestError, Store};

/// Ingest pauses while this many bytes wait to be written.
pub(crate) const MAX_UNFINISHED_WRITE_BYTES: usize = 8 << 20;

/// An initializing record of this size becomes an image at once, so it is written only once.
const MIN_DIRECT_IMAGE_BYTES: usize = PAGE_SIZE * 3 / 4;

/// The records whose pages are looked up together.
const BATCH_RECORDS: usize = 128;

pub(crate) struct IngestState {
    pub shard_set_digest: u64,
    pub present_page_count: u64,
    /// Every truncation after `truncations_start`, oldest first.
    pub truncations: VecDeque<(Position, Truncation)>,
    pub truncations_start: Position,
    /// The page of each record of the current frame.
    page_ids: Vec<PageId>,
}

impl IngestState {
    pub fn new(catalog: &Catalog, received: Position) -> Self {
        let ordinals = 0..catalog.pages.get_stripe_count() * STRIPE_PAGES;
        Self {
            shard_set_digest: catalog.summary.list_shards().compute_digest(),
            present_page_count: ordinals
                .filter(|ordinal| catalog.pages.is_present(*ordinal))
                .count() as u64,
            truncations: VecDeque::new(),
            truncations_start: received,
            page_ids: Vec::new(),
        }
    }
}

impl Store {
    /// Returns whether the disk keeps up. While it does not, more input only costs memory.
    pub fn can_ingest(&self) -> bool {
        self.io.unfinished_write_bytes < MAX_UNFINISHED_WRITE_BYTES && !self.is_eviction_overdue()
    }

    /// Returns the unfinished writes as a fraction of those at which [`Self::can_ingest`] fails.
    pub fn get_write_buffer_usage(&self) -> f64 {
        self.io.unfinished_write_bytes as f64 / MAX_UNFINISHED_WRITE_BYTES as f64
    }

    /// Indexes `frame`, which must start at the received position and cover [`Self::list_shards`].
    pub fn ingest(&mut self, frame: &RecordsFrame<'_>) -> Result<(), IngestError> {
        self.prepare_frame(frame)?;
        let mut entries = frame.entries;
        let mut record_index = 0;
        let mut ordinals = [None; BATCH_RECORDS];
        while !entries.is_empty() {
            match decode_entry(&mut entries).expect("the frame was validated") {
                (position, Change::Record(page_id, payload)) => {
                    if record_index % BATCH_RECORDS == 0 {
                        self.look_up_batch(record_index, &mut ordinals);
                    }
                    let ordinal = ordinals[record_index % BATCH_RECORDS]
                        .unwrap_or_else(|| self.find_or_add_page(page_id));
                    record_index += 1;
                    self.index_record(ordinal, position, payload);
                }
                (position, Change::Truncation(truncation)) => {
                    self.ingest.truncations.push_back((position, truncation));
                    for file in self
                        .catalog
                        .summary
                        .file_sizes
                        .list_files(truncation.first_file..=truncation.last_file)
                    {
                        self.truncate_file(file, truncation.block_count, position);
                    }
                }
            }
        }
        self.counters.records_indexed += record_index as u64;
        self.received = frame.header.end;
        self.advance_horizon(frame.header.horizon.min(self.received));
        if PlantedBug::IgnoreHorizon.is_active() {
            self.advance_horizon(self.received);
        }
        self.enforce_journal_memory_limit();
        Ok(())
    }

    /// Gives up the positions before `horizon`, which is at most the received position.
    pub fn advance_horizon(&mut self, horizon: Position) {
        self.horizon = self.horizon.max(horizon);
        self.ingest.truncations_start = self.ingest.truncations_start.max(horizon);
        while self.ingest.truncations.pop_front_if(|(position, _)| *position <= horizon).is_some() {
        }
    }

    /// Finds the pages of the records from `first_index` on, whose cache misses overlap here.
    fn look_up_batch(&self, first_index: usize, ordinals: &mut [Option<Ordinal>; BATCH_RECORDS]) {
        let page_ids = &self.ingest.page_ids[first_index..];
        let ordinals = &mut ordinals[..page_ids.len().min(BATCH_RECORDS)];
        self.directory.find_pages(page_ids, ordinals);
        let (table, ordinals) = (&self.catalog.pages, ordinals.iter().flatten().copied());
        table.prefetch_pages(ordinals.clone());
        table.prefetch_unused_pages(ordinals.filter(|ordinal| !table.is_active(*ordinal)).count());
    }

    /// Validates `frame` and lists its pages.
    fn prepare_frame(&mut self, frame: &RecordsFrame<'_>) -> Result<(), IngestError> {
        let header = frame.header;
        if header.start != self.received || header.end < header.start {
            return Err(IngestError::Gap {
                start: header.start,
                end: header.end,
                received: self.received,
            });
        }
        if header.shard_set_digest != self.ingest.shard_set_digest {
            return Err(IngestError::WrongShardSet {
                frame_digest: header.shard_set_digest,
                store_digest: self.ingest.shard_set_digest,
            });
        }
        self.ingest.page_ids.clear();
        let mut entries = frame.entries;
        let mut min_position = header.start + 1;
        while !entries.is_empty() {
            let (position, change) = decode_entry(&mut entries)?;
            let is_well_formed = match change {
                Change::Record(page_id, payload) => {
                    self.ingest.page_ids.push(page_id);
                    payload.len() <= MAX_PAGE_RECORD_BYTES
                }
                Change::Truncation(truncation) => truncation.first_file <= truncation.last_file,
            };
            if !is_well_formed || !(min_position..=header.end).contains(&position) {
                return Err(DecodeError(format!(
                    "the entry at position {position} is malformed or outside {min_position}..={}",
                    header.end
                ))
                .into());
            }
            min_position = position;
        }
        Ok(())
    }

    #[inline]
    fn index_record(&mut self, ordinal: Ordinal, position: Position, payload: &[u8]) {
        let page = self.catalog.pages.activate_page(ordinal);
        let (previous, anchor_distance) = (page.head.last_record, page.anchor_distance);
        let has_short_chain = page.pending.length.record_count < MIN_GROUP_RECORDS as u64;
        let starts_chain = page.pending.is_empty();
        if !page.is_present() {
            self.count_new_page(ordinal, position);
        }
        let traits = describe_record(&*self.format, payload);
        self.counters.indexed_cost_nanos += u64::from(traits.cost_nanos);
        // A longer chain needs its replay, which keeps reads at its positions cheap.
        if traits.initializes_page && payload.len() >= MIN_DIRECT_IMAGE_BYTES && has_short_chain {
            return self.write_record_as_image(ordinal, position, payload);
        }
        if starts_chain && !traits.initializes_page {
            self.cache_unwritten_base(ordinal);
        }
        let record = Record { position, previous, ordinal, anchor_distance, payload };
        let address = NewEntry::with_record(&record, |entry| self.append_to_journal(entry));
        self.journal.get_last_segment_mut().info.last_position = position;
        let page = self.catalog.pages.activate_page(ordinal);
        page.add_record(Stamp { position, last_record: address }, traits.cost_nanos);
        self.replay.pending_cost_nanos += u64::from(traits.cost_nanos);
        self.replay.enqueue_page(ordinal, page, position);
    }

    /// Caches the latest image of a page that changes before that image is on disk, which spares its
    /// replay a disk read. Most of PostgreSQL's full-page images are followed by such a change.
    fn cache_unwritten_base(&mut self, ordinal: Ordinal) {
        let Version { stamp, content, .. } = self.catalog.pages.activate_page(ordinal).latest;
        if let Some(image) =
            content.get_slot().and_then(|slot| self.images.get_unwritten_image(slot))
        {
            let (table, regions) = (&mut self.catalog.pages, &mut self.regions);
            self.cache.offer_page(ordinal, (stamp, image), Admission::Always, table, regions);
        }
    }

    fn write_record_as_image(&mut self, ordinal: Ordinal, position: Position, payload: &[u8]) {
        let mut image = self.io.take_page_buffer();
        image.fill(0);
        let page_id = self.catalog.pages.get_page_id(ordinal);
        let content =
            match self.format.apply_record(page_id, position, payload, image.as_page_mut()) {
                Ok(()) => self.images.write_image(image.as_page(), &mut self.io),
                Err(error) => {
                    self.count_redo_failure(page_id, position, error);
                    Content::RedoFailed
                }
            };
        self.io.recycle_buffer(image);
        self.supersede_page(ordinal, position, content, false);
    }

    /// Adds a version that includes every record of the page so far.
    pub(crate) fn supersede_page(
        &mut self,
        ordinal: Ordinal,
        position: Position,
        content: Content,
        replaces_history: bool,
    ) {
        self.cancel_replay(ordinal);
        let page = self.catalog.pages.activate_page(ordinal);
        page.queued_position = Position(0);
        let version = Version {
            stamp: Stamp { position, last_record: page.head.last_record },
            content,
            ..Version::default()
        };
        self.update_catalog(Update::AddVersion {
            ordinal,
            version,
            pending: Pending::default(),
            replaces_history,
        });
    }

    /// Accounts for a page that becomes present at `position`.
    pub(crate) fn count_new_page(&mut self, ordinal: Ordinal, position: Position) {
        self.ingest.present_page_count += 1;
        let PageId { file, block } = self.catalog.pages.get_page_id(ordinal);
        let block_count = u64::from(block) + 1;
        if block_count > self.catalog.summary.file_sizes.get_newest_size(file) {
            self.update_catalog(Update::SetFileSize { file, position, block_count });
        }
    }

    /// Removes pages from the file's end, down to its highest present page below `kept_block_count`.
    fn truncate_file(&mut self, file: FileId, kept_block_count: u32, position: Position) {
        let mut block_count = 0;
        let mut end_block = u32::MAX;
        'stripes: while let Some(first_page) = self.directory.find_stripe_before(file, end_block) {
            end_block = first_page.block;
            let first_ordinal = self.find_page(first_page).expect("the stripe is in use");
            for offset in (0..STRIPE_PAGES).rev() {
                let (ordinal, block) = (first_ordinal + offset, first_page.block + offset);
                if !self.catalog.pages.is_present(ordinal) {
                    continue;
                }
                if block < kept_block_count {
                    block_count = block_count.max(u64::from(block) + 1);
                } else {
                    self.ingest.present_page_count -= 1;
                    self.supersede_page(ordinal, position, Content::Absent, false);
                    self.cache.remove_page(ordinal, &mut self.catalog.pages, |_| true);
                }
                if block < kept_block_count {
                    break 'stripes;
                }
            }
        }
        if block_count != self.catalog.summary.file_sizes.get_newest_size(file) {
            self.update_catalog(Update::SetFileSize { file, position, block_count });
        }
    }
}
