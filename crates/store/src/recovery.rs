//! Opening a store: read the manifest, load its checkpoint, and apply the journal after it.
//!
//! The work is proportional to the catalog's size. It does not depend on the apply lag, because
//! older pending records stay on disk until maintenance or a read loads them.

use std::io;
use std::sync::Arc;

use surgepage_format::{PageId, RecordFormat};
use surgepage_protocol::shard::STRIPE_PAGES;

use crate::catalog::{
    ActivePage, Catalog, PageTable, Stamp, Summary, Update, describe_record, list_ordinals,
};
use crate::checkpoint::{CheckpointHeader, StripeSnapshot};
use crate::history::HISTORY_START;
use crate::io::{AlignedBuffer, StoreFile};
use crate::journal::{
    Address, Entry, Journal, JournalRange, Segment, SegmentInfo, SegmentTable, decode_entry,
};
use crate::manifest::{CheckpointInfo, MANIFEST_FILE_BYTES, Manifest, decode_envelope};
use crate::memory::RegionPool;
use crate::provenance::{Provenance, build_mismatch_error};
use crate::slots::SlotAllocator;
use crate::{OpenError, Store, StoreConfig};

pub(crate) type ReadFile<'a> = &'a mut dyn FnMut(StoreFile, u64, &mut [u8]) -> io::Result<()>;

/// The state of the last commit.
pub(crate) struct Recovery {
    pub manifest: Manifest,
    pub catalog: Catalog,
    pub journal: Journal,
    pub history: Journal,
    pub regions: RegionPool,
    /// For each stripe of the checkpoint, the journal address up to which it is current.
    snapshot_ends: Vec<Address>,
}

impl Store {
    /// Opens the store at its last commit, or creates one without shards if its files are empty.
    ///
    /// `read_file` fills an aligned buffer from an offset, with zeros past the file's end. A caller
    /// that will write must first sync the manifest file, which a killed process may not have done.
    pub fn open(
        config: StoreConfig,
        format: Arc<dyn RecordFormat>,
        mut read_file: impl FnMut(StoreFile, u64, &mut [u8]) -> io::Result<()>,
    ) -> Result<Self, OpenError> {
        let manifest = read_manifest(&config, &mut read_file)?;
        let mut recovery = Recovery::load_checkpoint(manifest, &mut read_file)?;
        recovery.apply_journal(format.as_ref(), &mut read_file)?;
        recovery.load_last_history_segment(&mut read_file)?;
        recovery.check_provenance(&mut read_file)?;
        let slots = recovery.find_free_slots(config.spare_slot_fraction)?;
        Ok(Self::from_recovery(config, format, recovery, slots))
    }
}

fn read_manifest(config: &StoreConfig, read_file: ReadFile<'_>) -> Result<Manifest, OpenError> {
    let mut file = AlignedBuffer::new(MANIFEST_FILE_BYTES);
    read_file(StoreFile::Manifest, 0, &mut file)?;
    let address_offset = u64::from(config.address_seed) * config.segment_bytes as u64;
    let journal_start = config.segment_bytes as u64 + address_offset;
    let history_start = HISTORY_START + address_offset;
    let manifest = Manifest::decode_newest(&file)?.unwrap_or(Manifest {
        sequence: 0,
        shard_count: config.shard_count,
        segment_bytes: config.segment_bytes,
        received: config.start_position,
        applied: config.start_position,
        horizon: config.start_position,
        journal: JournalRange { start: journal_start, end: journal_start },
        history: JournalRange { start: history_start, end: history_start },
        checkpoint: CheckpointInfo { generation: 0, byte_count: 0, replay_start: journal_start },
        provenance: Some(Provenance { owner: config.owner, ..Provenance::default() }),
    });
    if let Some(Provenance { owner, .. }) = manifest.provenance
        && owner != config.owner
    {
        return Err(OpenError::Incompatible(format!(
            "its manifest belongs to {owner}, not to {}",
            config.owner
        )));
    }
    if manifest.shard_count != config.shard_count {
        return Err(OpenError::Incompatible(format!(
            "it was created with shard_count = {}, not {}",
            manifest.shard_count, config.shard_count
        )));
    }
    Ok(manifest)
}

fn decode_checkpoint_item<'a, T: serde::Deserialize<'a>>(
    input: &mut &'a [u8],
    info: CheckpointInfo,
) -> Result<T, OpenError> {
    let offset = info.byte_count - input.len() as u64;
    decode_envelope(input, info.generation)
        .and_then(|body| postcard::from_bytes(body).ok())
        .ok_or_else(|| {
            OpenError::Corrupt(format!(
                "{} is damaged at offset {offset}",
                info.get_file().get_name()
            ))
        })
}

impl Recovery {
    fn load_checkpoint(manifest: Manifest, read_file: ReadFile<'_>) -> Result<Self, OpenError> {
        let info = manifest.checkpoint;
        let mut file = AlignedBuffer::new(info.byte_count as usize);
        read_file(info.get_file(), 0, &mut file)?;
        let mut input = &file[..info.byte_count as usize];
        let header = if info.generation == 0 {
            let create_table =
                |start| SegmentTable { start, segments: vec![SegmentInfo::default()] };
            CheckpointHeader {
                summary: Summary::new(manifest.shard_count),
                journal: create_table(info.replay_start),
                history: create_table(
                    HISTORY_START + info.replay_start - manifest.segment_bytes as u64,
                ),
            }
        } else {
            decode_checkpoint_item(&mut input, info)?
        };
        let last_segment_offset = (header.journal.segments.len() - 1) * manifest.segment_bytes;
        let last_segment_start = header.journal.start + last_segment_offset as u64;
        if last_segment_start != info.replay_start & !(manifest.segment_bytes as u64 - 1) {
            return Err(build_mismatch_error(info.get_file()));
        }
        let mut pages = PageTable::default();
        let mut snapshot_ends = Vec::new();
        while !input.is_empty() {
            let snapshot: StripeSnapshot<ActivePage> = decode_checkpoint_item(&mut input, info)?;
            let stripe_index = pages.get_stripe_count();
            pages.reset_stripe(
                stripe_index,
                PageId::from_bytes(&snapshot.first_page),
                &mut Vec::new(),
            );
            for (ordinal, state) in list_ordinals(stripe_index).zip(snapshot.pages) {
                pages.restore_state(ordinal, state);
            }
            snapshot_ends.push(snapshot.journal_end);
        }
        let catalog = Catalog { summary: header.summary, pages };
        Ok(Self {
            manifest,
            catalog,
            journal: Journal::from_table(
                StoreFile::Journal,
                manifest.segment_bytes,
                header.journal,
            ),
            history: Journal::from_table(
                StoreFile::History,
                manifest.segment_bytes,
                header.history,
            ),
            regions: RegionPool::new(manifest.segment_bytes),
            snapshot_ends,
        })
    }

    /// Applies the entries after the checkpoint's start, and leaves the last segment resident.
    fn apply_journal(
        &mut self,
        format: &dyn RecordFormat,
        read_file: ReadFile<'_>,
    ) -> Result<(), OpenError> {
        let mut memory = self.regions.take_region();
        let segment_bytes = self.journal.segment_bytes as u64;
        let mut read_segment = |file_index: u32, memory: &mut [u8]| {
            read_file(StoreFile::Journal, u64::from(file_index) * segment_bytes, memory)
        };
        read_segment(self.journal.get_last_segment_mut().info.file_index, &mut memory)?;
        // The history journal is not read, so its newer segments get the latest possible position.
        self.history.get_last_segment_mut().info.last_position = self.manifest.received;
        let mut address = self.manifest.checkpoint.replay_start;
        while address < self.manifest.journal.end {
            let (entry, next_address) =
                decode_entry(&memory[self.journal.get_segment_offset(address)..], address)
                    .ok_or_else(|| {
                        OpenError::Corrupt(format!("the journal is damaged at address {address}"))
                    })?;
            if let Entry::NextSegment { file_index } = entry {
                read_segment(file_index, &mut memory)?;
                let info = SegmentInfo { file_index, ..self.journal.get_last_segment_mut().info };
                self.journal.segments.push_back(Segment::new(info));
                address = next_address.next_multiple_of(segment_bytes);
            } else {
                self.apply_entry(format, address, entry);
                address = next_address;
            }
        }
        self.journal.finish_recovery(self.manifest.journal, memory);
        Ok(())
    }

    fn apply_entry(&mut self, format: &dyn RecordFormat, address: Address, entry: Entry<'_>) {
        let is_in_snapshot = |stripe_index: u32| {
            self.snapshot_ends.get(stripe_index as usize).is_some_and(|end| address < *end)
        };
        match entry {
            Entry::Record(record) => {
                self.journal.get_last_segment_mut().info.last_position = record.position;
                if !is_in_snapshot(record.ordinal / STRIPE_PAGES) {
                    let stamp = Stamp { position: record.position, last_record: address };
                    let cost_nanos = describe_record(format, record.payload).cost_nanos;
                    self.catalog.pages.activate_page(record.ordinal).add_record(stamp, cost_nanos);
                }
            }
            Entry::Update(Update::ResetStripe { stripe_index, .. })
                if is_in_snapshot(stripe_index) => {}
            Entry::Update(
                Update::AddVersion { ordinal, .. } | Update::PrependVersion { ordinal, .. },
            ) if is_in_snapshot(ordinal / STRIPE_PAGES) => {}
            Entry::Update(update) => self.catalog.apply_update(update, &mut Vec::new()),
            Entry::HistorySegment { file_index } => {
                let info = SegmentInfo { file_index, last_position: self.manifest.received };
                self.history.segments.push_back(Segment::new(info));
            }
            Entry::Padding | Entry::NextSegment { .. } => {}
        }
    }

    fn load_last_history_segment(&mut self, read_file: ReadFile<'_>) -> io::Result<()> {
        let mut memory = self.regions.take_region();
        let file_index = self.history.get_last_segment_mut().info.file_index;
        read_file(StoreFile::History, u64::from(file_index) * memory.len() as u64, &mut memory)?;
        self.history.finish_recovery(self.manifest.history, memory);
        Ok(())
    }

    /// First expires the versions behind the horizon, whose slots may have been reused.
    fn find_free_slots(&mut self, spare_fraction: f64) -> Result<SlotAllocator, OpenError> {
        let pages = &mut self.catalog.pages;
        let mut page_slots = Vec::new();
        pages.expire_all_pages(self.manifest.horizon);
        let mut slots = SlotAllocator::new(spare_fraction);
        if let Some(marker) = self.manifest.provenance.and_then(|own| own.image_marker) {
            slots.claim_slot(marker.slot);
        }
        for ordinal in 0..pages.get_stripe_count() * STRIPE_PAGES {
            pages.collect_slots(ordinal, &mut page_slots);
            if let Some(slot) = page_slots.drain(..).find(|slot| !slots.claim_slot(*slot)) {
                return Err(OpenError::Corrupt(format!(
                    "two page versions name image slot {slot}"
                )));
            }
        }
        Ok(slots)
    }
}
