//! Converts a store of format version 1, whose records were linked by page in one journal.
//!
//! Images stay where they are. Records are copied to runs and the catalog to a new journal, and
//! then one manifest write switches formats. An interrupted migration starts again.

mod chains;
mod format;
mod reader;

use surgepage_format::{PageId, Position, RecordFormat};
use surgepage_protocol::shard::{STRIPE_PAGES, ShardId};

use self::chains::{Chain, ChainQueue};
use self::format::{
    Address, CheckpointHeader, HISTORY_START, PageState, SegmentTable, Stamp, Stripe,
};
use self::reader::{Entry, JournalReader, OldRecord};
use crate::builder::StoreBuilder;
use crate::catalog::{Ordinal, SizeChange, Version, list_ordinals};
use crate::location::Content;
use crate::open_checks::{check_length, check_shard_count, read_bytes};
use crate::record::Record;
use crate::storage::{BlockingIo, MANIFEST_FILE_BYTES, Manifest, StoreFile, decode_envelope};
use crate::{OpenError, StoreConfig};

struct Migration<'a> {
    old_manifest: format::Manifest,
    format: &'a dyn RecordFormat,
    reader: JournalReader<'a>,
    builder: StoreBuilder,
}

/// Migrates the store whose newest manifest has `fields`, and returns its new manifest.
pub(crate) fn migrate_store(
    fields: &[u8],
    config: &StoreConfig,
    format: &dyn RecordFormat,
    disk: &mut dyn BlockingIo,
) -> Result<Manifest, OpenError> {
    let old_manifest: format::Manifest =
        postcard::from_bytes(fields).map_err(|_| OpenError::from_mismatch(StoreFile::Manifest))?;
    let format::Manifest {
        sequence, shard_count, segment_bytes, received, applied, horizon, ..
    } = old_manifest;
    check_shard_count(shard_count, config)?;
    check_length(disk, StoreFile::Manifest, MANIFEST_FILE_BYTES as u64)?;
    let has_history = old_manifest.history[1] > HISTORY_START;
    check_length(disk, StoreFile::ObsoleteHistory, has_history.into())?;
    let (header, mut stripes) = read_checkpoint(&old_manifest, disk)?;
    let old_checkpoint_bytes = old_manifest.checkpoint_bytes as u64;
    let first_manifest = Manifest { sequence, ..Manifest::new(config) };
    let mut migration = Migration {
        old_manifest,
        format,
        reader: JournalReader::new(disk, header.segment_tables, segment_bytes),
        builder: StoreBuilder::new(first_manifest, config, old_checkpoint_bytes)?,
    };
    for (shard, state) in (0..).map(ShardId).zip(header.shard_states) {
        migration.builder.set_shard_state(shard, state);
    }
    for (file, (sizes, shrink_positions)) in header.file_sizes {
        for (position, block_count) in sizes {
            let change =
                SizeChange { block_count, is_shrinking: shrink_positions.contains(&position) };
            migration.builder.set_file_size(file, position, change);
        }
    }
    migration.apply_journal(&mut stripes)?;
    let mut chains =
        ChainQueue::new(list_chains(&stripes, horizon), config.memory_limit_bytes as usize / 2);
    for (stripe_index, stripe) in (0..).zip(stripes) {
        migration.convert_stripe(stripe_index, stripe, &mut chains)?;
    }
    let manifest =
        Manifest { received, applied, horizon, is_origin_unrecorded: true, ..first_manifest };
    migration.builder.commit_store(manifest, migration.reader.disk)
}

fn read_checkpoint(
    manifest: &format::Manifest,
    disk: &mut dyn BlockingIo,
) -> Result<(CheckpointHeader, Vec<Stripe>), OpenError> {
    let generation = manifest.checkpoint_generation;
    if generation == 0 {
        let segment_tables = [manifest.replay_start, HISTORY_START]
            .map(|start| SegmentTable { start, segments: vec![Default::default()] });
        return Ok((
            CheckpointHeader {
                shard_states: Vec::new(),
                file_sizes: Default::default(),
                segment_tables,
            },
            Vec::new(),
        ));
    }
    let file = [StoreFile::ObsoleteEvenCheckpoint, StoreFile::ObsoleteOddCheckpoint]
        [(generation % 2) as usize];
    let bytes = read_bytes(disk, file, 0, manifest.checkpoint_bytes)?;
    let decode_items = || {
        let (mut input, mut stripes) = (&bytes[..manifest.checkpoint_bytes], Vec::new());
        let header = postcard::from_bytes(decode_envelope(&mut input, generation)?).ok()?;
        while !input.is_empty() {
            stripes.push(postcard::from_bytes(decode_envelope(&mut input, generation)?).ok()?);
        }
        Some((header, stripes))
    };
    decode_items().ok_or_else(|| OpenError::from_mismatch(file))
}

impl Migration<'_> {
    /// Applies the old journal's entries after the checkpoint's start.
    fn apply_journal(&mut self, stripes: &mut Vec<Stripe>) -> Result<(), OpenError> {
        let mut address = self.old_manifest.replay_start;
        while address < self.old_manifest.journal[1] {
            let entry = self.reader.read_entry(address)?;
            let (entry, mut next_address) =
                entry.ok_or_else(|| OpenError::from_mismatch(StoreFile::ObsoleteJournal))?;
            match entry {
                Entry::Padding => {}
                Entry::JournalSegment(file_index) => {
                    self.reader.segment_tables[0].segments.push((file_index, Position(0)));
                    next_address = next_address.next_multiple_of(self.old_manifest.segment_bytes);
                }
                Entry::HistorySegment(file_index) => {
                    self.reader.segment_tables[1].segments.push((file_index, Position(0)))
                }
                Entry::Update(update) => self.apply_update(stripes, address, update),
                Entry::Record(OldRecord { position, ordinal, .. }) => {
                    if let Some(page) = find_outdated_page(stripes, ordinal, address) {
                        page.pending.record_count += 1;
                        page.head = Stamp { position, last_record: address };
                    }
                }
            }
            address = next_address;
        }
        Ok(())
    }

    fn apply_update(
        &mut self,
        stripes: &mut Vec<Stripe>,
        address: Address,
        update: format::Update,
    ) {
        match update {
            format::Update::ResetStripe { stripe_index, first_page } => {
                stripes.resize_with(stripes.len().max(stripe_index as usize + 1), Stripe::default);
                let stripe = &mut stripes[stripe_index as usize];
                if address >= stripe.journal_end {
                    *stripe = Stripe { first_page: first_page.to_bytes(), ..Stripe::default() };
                }
            }
            format::Update::AddVersion { ordinal, version, pending, replaces_history } => {
                let Some(page) = find_outdated_page(stripes, ordinal, address) else { return };
                page.older_versions.push(std::mem::replace(&mut page.latest, version));
                if replaces_history {
                    page.older_versions.clear();
                }
                if pending.record_count == 0 {
                    page.head = version.stamp;
                }
                page.pending = pending;
            }
            format::Update::PrependVersion { ordinal, version, group } => {
                let Some(page) = find_outdated_page(stripes, ordinal, address) else { return };
                page.older_versions.retain(|old| old.stamp.position > version.stamp.position);
                page.older_versions.first_mut().unwrap_or(&mut page.latest).group = group;
                page.older_versions.insert(0, version);
            }
            format::Update::SetShardState { shard, state } => {
                self.builder.set_shard_state(shard, state)
            }
            format::Update::SetFileSize { file, position, block_count } => {
                let is_shrinking = block_count < self.builder.get_file_size(file, position);
                let change = SizeChange { block_count, is_shrinking };
                self.builder.set_file_size(file, position, change);
            }
            format::Update::RaiseFileSize { file, start, end, block_count } => {
                self.builder.raise_file_size(file, start..end, block_count)
            }
        }
    }

    fn convert_stripe(
        &mut self,
        stripe_index: u32,
        stripe: Stripe,
        chains: &mut ChainQueue,
    ) -> Result<(), OpenError> {
        let contents = stripe.pages.each_ref().map(|state| match state {
            PageState::Settled(content) => Content::from(*content),
            PageState::Active(_) => Content::ABSENT,
        });
        let first_page = PageId::from_bytes(&stripe.first_page);
        self.builder.start_stripe(stripe_index, first_page, &contents);
        for (ordinal, state) in list_ordinals(stripe_index).zip(stripe.pages) {
            if let PageState::Active(page) = state {
                self.convert_page(ordinal, *page, chains)?;
            }
        }
        Ok(self.builder.finish_stripe(stripe_index, first_page, self.reader.disk)?)
    }

    fn convert_page(
        &mut self,
        ordinal: Ordinal,
        page: format::ActivePage,
        chains: &mut ChainQueue,
    ) -> Result<(), OpenError> {
        for (base, _, end) in list_intervals(ordinal, &page, self.old_manifest.horizon) {
            let chain = chains.pop_chain(&mut self.reader)?;
            // A page with an unreadable record is repaired from another copy, as it was before.
            let content = if chain.is_some() { base.content.into() } else { Content::DAMAGED };
            self.builder.claim_image(base.content.into());
            let version = Version { position: base.stamp.position, content };
            let chain = chain.unwrap_or_default();
            let needed_records =
                chain.iter().rev().filter(|record| end.is_none_or(|end| record.position <= end));
            let records = needed_records
                .map(|record| Record::new(self.format, record.position, &record.payload));
            self.builder.add_interval(ordinal, version, records, end);
        }
        Ok(())
    }
}

/// Returns the page, unless its checkpoint already includes the journal entry at `address`.
fn find_outdated_page(
    stripes: &mut [Stripe],
    ordinal: Ordinal,
    address: Address,
) -> Option<&mut format::ActivePage> {
    let stripe = &mut stripes[(ordinal / STRIPE_PAGES) as usize];
    (address >= stripe.journal_end)
        .then(|| stripe.pages[(ordinal % STRIPE_PAGES) as usize].activate())
}

/// Returns each retained version of `page`, the chain after it and the next version's position.
fn list_intervals(
    ordinal: Ordinal,
    page: &format::ActivePage,
    horizon: Position,
) -> impl Iterator<Item = (format::Version, Chain, Option<Position>)> {
    let versions = page.older_versions.iter().chain([&page.latest]);
    // The space of history behind the horizon may have been reused.
    let old_count =
        versions.clone().take_while(|version| version.stamp.position <= horizon).count();
    let next_versions = versions.clone().skip(1).map(Some).chain([None]);
    versions.zip(next_versions).skip(old_count.saturating_sub(1)).map(
        move |(base, next_version)| {
            let last_record = match next_version {
                Some(next) if next.group.last_record != 0 => next.group.last_record,
                Some(next) => next.stamp.last_record,
                None if page.pending.record_count > 0 => page.head.last_record,
                None => 0,
            };
            (
                *base,
                Chain { ordinal, floor: base.stamp, last_record },
                next_version.map(|next| next.stamp.position),
            )
        },
    )
}

/// Returns the chains of `stripes` in the order of their conversion.
fn list_chains(stripes: &[Stripe], horizon: Position) -> impl Iterator<Item = Chain> {
    let states = (0..).zip(stripes.iter().flat_map(|stripe| &stripe.pages));
    let intervals = states.filter_map(move |(ordinal, state)| match state {
        PageState::Active(page) => Some(list_intervals(ordinal, page, horizon)),
        PageState::Settled(_) => None,
    });
    intervals.flatten().map(|(_, chain, _)| chain)
}
