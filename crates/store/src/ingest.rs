//! Indexing the log: each record goes to the journal and to its page's buffer.

use std::collections::VecDeque;

use arrayvec::ArrayVec;
use surgepage_format::{MAX_PAGE_RECORD_BYTES, PAGE_SIZE, PageId, Position, RedoError, Truncation};
use surgepage_protocol::DecodeError;
use surgepage_protocol::planted_bug::PlantedBug;
use surgepage_protocol::records::{Change, RecordsFrame, decode_entry};

use crate::IngestError;
use crate::catalog::{Catalog, Ordinal, QueueState, SizeChange, Update, Version};
use crate::location::Content;
use crate::memory::{Admission, MAX_BUFFER_BYTES};
use crate::pages::Pages;
use crate::prefetch::MAX_BATCH_PAGES;
use crate::record::Record;
use crate::storage::{ImageLifetime, RunLifetime, Storage};

/// An initializing record of this size becomes an image at once, so it is written only once.
const MIN_DIRECT_IMAGE_BYTES: usize = PAGE_SIZE * 3 / 4;

/// From this size on, the buffer of a page without an image is worth replacing with one.
pub(crate) const MIN_FILLING_BUFFER_BYTES: usize = PAGE_SIZE / 2;

/// Under a lease, this many retained record bytes allow one spare image slot.
const HELD_BYTES_PER_SPARE_SLOT: u64 = 5 * PAGE_SIZE as u64 / 4;

pub(crate) struct Ingest {
    pub shard_set_digest: u64,
    /// Every truncation after `truncations_start`, oldest first.
    pub truncations: VecDeque<(Position, Truncation)>,
    pub truncations_start: Position,
    /// The received position when the horizon last advanced.
    horizon_change_position: Position,
    /// The bytes of the records that the store has indexed since then.
    held_bytes: u64,
    /// The page of each record of the current frame.
    page_ids: Vec<PageId>,
    /// Whether a record has become an image since the writes were last all finished.
    has_unwritten_images: bool,
}

impl Ingest {
    pub fn new(pages: &Pages) -> Self {
        Self {
            shard_set_digest: pages.catalog.list_shards().compute_digest(),
            truncations: VecDeque::new(),
            truncations_start: pages.received,
            horizon_change_position: pages.received,
            held_bytes: 0,
            page_ids: Vec::new(),
            has_unwritten_images: false,
        }
    }

    pub fn index_frame(
        &mut self,
        pages: &mut Pages,
        frame: &RecordsFrame<'_>,
    ) -> Result<(), IngestError> {
        self.prepare_frame(frame, pages.received)?;
        self.has_unwritten_images &= pages.storage.has_unwritten_images();
        let mut entries = frame.entries;
        let mut record_index = 0;
        let mut ordinals = [None; MAX_BATCH_PAGES];
        // The position of the last entry that was not a drop of whole files.
        let mut changed_position = frame.header.start;
        while !entries.is_empty() {
            match decode_entry(&mut entries).expect("the frame was validated") {
                (position, Change::Record(page_id, payload)) => {
                    if record_index % MAX_BATCH_PAGES == 0 {
                        pages.shrink_cache();
                        look_up_pages(pages, &self.page_ids[record_index..], &mut ordinals);
                    }
                    let ordinal = ordinals[record_index % MAX_BATCH_PAGES]
                        .unwrap_or_else(|| pages.find_or_add_page(page_id));
                    record_index += 1;
                    changed_position = position;
                    self.index_record(
                        pages,
                        ordinal,
                        Record::new(&*pages.format, position, payload),
                    );
                }
                (position, Change::Truncation(truncation)) => {
                    self.truncations.push_back((position, truncation));
                    if changed_position < position {
                        pages.start_truncation(position, truncation);
                    } else {
                        pages.truncate_files(position, truncation);
                    }
                    if truncation.block_count > 0 {
                        changed_position = position;
                    }
                }
            }
        }
        pages.counters.records_indexed += record_index as u64;
        pages.received = frame.header.end;
        self.held_bytes += frame.entries.len() as u64;
        let ignores_horizon = PlantedBug::IgnoreHorizon.is_active();
        self.advance_horizon(
            pages,
            if ignores_horizon { Position::MAX } else { frame.header.horizon },
        );
        Ok(())
    }

    pub fn advance_horizon(&mut self, pages: &mut Pages, horizon: Position) {
        let horizon = horizon.min(pages.received);
        if horizon > pages.horizon {
            (pages.horizon, self.horizon_change_position) = (horizon, pages.received);
            self.held_bytes = 0;
        }
        self.limit_spare_slots(pages);
        self.truncations_start = self.truncations_start.max(horizon);
        while self.truncations.pop_front_if(|(position, _)| *position <= horizon).is_some() {}
        if self.truncations.capacity() > 3 * self.truncations.len() {
            self.truncations.shrink_to(2 * self.truncations.len());
        }
        // The capacity itself would make the memory usage jump.
        pages.retained_truncation_bytes =
            3 * self.truncations.len() * size_of::<(Position, Truncation)>();
    }

    /// Caps the spare image slots once the retained log has doubled behind a horizon that stands
    /// still, as under a lease. That history then takes under two bytes for each log byte.
    fn limit_spare_slots(&self, pages: &mut Pages) {
        let retained_bytes = pages.received.bytes_since(pages.horizon);
        let is_held = retained_bytes / 2 > self.horizon_change_position.bytes_since(pages.horizon);
        pages.storage.images.slots.max_spare_count =
            if is_held { self.held_bytes / HELD_BYTES_PER_SPARE_SLOT } else { u64::MAX };
    }

    /// Validates `frame` and lists its pages.
    fn prepare_frame(
        &mut self,
        frame: &RecordsFrame<'_>,
        received: Position,
    ) -> Result<(), IngestError> {
        let header = frame.header;
        if header.start != received || header.end < header.start {
            return Err(IngestError::Gap { start: header.start, end: header.end, received });
        }
        if header.shard_set_digest != self.shard_set_digest {
            return Err(IngestError::WrongShardSet {
                frame_digest: header.shard_set_digest,
                store_digest: self.shard_set_digest,
            });
        }
        self.page_ids.clear();
        let mut entries = frame.entries;
        let mut min_position = header.start + 1;
        while !entries.is_empty() {
            let (position, change) = decode_entry(&mut entries)?;
            let is_well_formed = match change {
                Change::Record(page_id, payload) => {
                    self.page_ids.push(page_id);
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
    fn index_record(&mut self, pages: &mut Pages, ordinal: Ordinal, record: Record<'_>) {
        pages.apply_truncations(ordinal);
        let limit_nanos = pages.backlog.get_version_spacing_nanos();
        let page = pages.catalog.table.activate_page(ordinal);
        let (buffer_bytes, is_repeated) =
            (page.buffer.get_length(), record.position <= page.newest);
        let has_short_chain = page.pending_cost_nanos < limit_nanos.into();
        // Urgent replay usually takes the buffer first. Otherwise each run becomes one version.
        let is_buffer_full = page.buffer_cost_nanos >= limit_nanos + limit_nanos / 2
            || buffer_bytes + record.get_encoded_bytes() > MAX_BUFFER_BYTES;
        if !page.is_present() {
            extend_file(pages, ordinal, record.position);
        }
        pages.counters.indexed_cost_nanos += u64::from(record.get_cost_nanos());
        // A longer chain needs its replay, which keeps reads at its positions cheap.
        let is_image = record.initializes_page() && record.payload.len() >= MIN_DIRECT_IMAGE_BYTES;
        if is_repeated || (is_image && has_short_chain) {
            self.has_unwritten_images = true;
            return write_record_as_image(pages, ordinal, record, is_repeated);
        }
        if is_buffer_full {
            pages.spill_buffer(ordinal, RunLifetime::UntilHorizon);
        } else if buffer_bytes == 0 && self.has_unwritten_images && !record.initializes_page() {
            cache_unwritten_base(pages, ordinal);
        }
        pages.storage.journal.append_record(ordinal, &record, &mut pages.storage.io);
        let replays_neighbors = pages.get_policy().replays_neighbors;
        let page = pages.catalog.add_record(ordinal, &record);
        if replays_neighbors && page.queue_state == QueueState::Unqueued {
            pages.slot_owners.set_owner(page.latest.content, ordinal);
        }
        pages.backlog.enqueue_page(page, record.position);
        if (buffer_bytes + 1..=page.buffer.get_length()).contains(&MIN_FILLING_BUFFER_BYTES)
            && page.latest.content == Content::ABSENT
        {
            pages.backlog.filling_pages.push_back((record.position, ordinal));
        }
    }
}

/// Finds the first of `page_ids`, whose cache misses overlap here.
fn look_up_pages(
    pages: &Pages,
    page_ids: &[PageId],
    ordinals: &mut [Option<Ordinal>; MAX_BATCH_PAGES],
) {
    let page_ids = &page_ids[..page_ids.len().min(MAX_BATCH_PAGES)];
    let (mut found_ordinals, mut index) = (ArrayVec::<_, MAX_BATCH_PAGES>::new(), 0);
    pages.directory.find_pages(page_ids.iter().copied(), |ordinal| {
        ordinals[index] = ordinal;
        index += 1;
        ordinal.inspect(|ordinal| found_ordinals.push(*ordinal));
    });
    pages.catalog.prefetch_buffer_ends(&found_ordinals);
}

/// Caches the latest image of a page that changes before that image is on disk, which spares its
/// replay a disk read. Most of PostgreSQL's full-page images are followed by such a change.
fn cache_unwritten_base(pages: &mut Pages, ordinal: Ordinal) {
    let (Catalog { table, arena, .. }, Storage { images, io, .. }) =
        (&mut pages.catalog, &mut pages.storage);
    let Version { position, content } = table.activate_page(ordinal).latest;
    if let Some(image) = images.find_unwritten_image(content, io) {
        pages.cache.offer_page(ordinal, (position, image), Admission::Always, table, arena);
    }
}

/// A record that `is_repeated` is the page's second change at its position, and fails in redo.
fn write_record_as_image(
    pages: &mut Pages,
    ordinal: Ordinal,
    record: Record<'_>,
    is_repeated: bool,
) {
    let (page_id, position) = (pages.catalog.table.get_page_id(ordinal), record.position);
    let mut image = pages.storage.io.take_zeroed_page();
    let result = if is_repeated {
        Err(RedoError("the page has another change at this position".to_owned()))
    } else {
        pages.format.apply_record(page_id, position, record.payload, image.as_page_mut())
    };
    let content = match result {
        Ok(()) => pages.write_image(image.as_page(), ImageLifetime::Long),
        Err(error) => {
            pages.count_redo_failure(page_id, position, error);
            Content::REDO_FAILED
        }
    };
    pages.storage.io.recycle_buffer(image);
    pages.supersede_page(ordinal, Version { position, content });
}

/// Accounts for a page that becomes present at `position`.
fn extend_file(pages: &mut Pages, ordinal: Ordinal, position: Position) {
    let PageId { file, block } = pages.catalog.table.get_page_id(ordinal);
    pages.absent_ranges.remove_page(PageId { file, block });
    let change = SizeChange { block_count: u64::from(block) + 1, is_shrinking: false };
    if change.block_count > pages.catalog.file_sizes.get_size(file, Position::MAX) {
        pages.update_catalog(Update::SetFileSize { file: file.0, position, change });
    }
}
