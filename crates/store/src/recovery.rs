//! Opening a store: read the manifest, and apply the journal of journal compaction's last cycle.
//!
//! The work is proportional to the catalog's size. Older pending records stay on disk, where each
//! page's are side by side.

use std::collections::VecDeque;
use std::sync::Arc;

use surgepage_format::{PAGE_SIZE, Position, RecordFormat};
use surgepage_protocol::shard::{STRIPE_PAGES, ShardId};

use crate::catalog::{Catalog, Ordinal, PageChange, QueueState, ShardState, SweepPoint, Update};
use crate::checksum::verify_content_checksum;
use crate::location::{ImageAddress, Run};
use crate::maintenance::StagedHistories;
use crate::migration::migrate_store;
use crate::open_checks::{check_length, check_shard_count, read_bytes};
use crate::ordinal::list_masked_ordinals;
use crate::pages::Pages;
use crate::prefetch::BATCH_PAGES;
use crate::recovery_expiry::RecoveryExpiry;
use crate::storage::{
    AlignedBuffer, BLOCK_BYTES, BlockingIo, Entry, ImageMarker, IoKind, JournalCursor,
    MANIFEST_FILE_BYTES, Manifest, Storage, StoreFile, StoredManifest, decode_stripe,
    get_slot_offset, read_journal,
};
use crate::{OpenError, StoreConfig};

/// A smaller store would waste a large share of its last huge pages.
const MIN_JOURNAL_BYTES_FOR_HUGE_PAGES: u64 = 128 << 20;

pub(crate) type SweepMarks = VecDeque<(SweepPoint, JournalCursor)>;

/// Returns the last commit. A new store gets its first one, and an old format is migrated.
pub(crate) fn open_manifest(
    config: &StoreConfig,
    format: &dyn RecordFormat,
    disk: &mut dyn BlockingIo,
) -> Result<Manifest, OpenError> {
    let file = read_bytes(disk, StoreFile::Manifest, 0, MANIFEST_FILE_BYTES)?;
    let manifest = match StoredManifest::decode(&file)? {
        StoredManifest::Missing => return create_manifest(config, disk),
        StoredManifest::Obsolete(fields) => return migrate_store(fields, config, format, disk),
        StoredManifest::Current(manifest) => *manifest,
    };
    if manifest.owner != config.owner {
        return Err(OpenError::Incompatible(format!(
            "its manifest belongs to {}, not to {}",
            manifest.owner, config.owner
        )));
    }
    check_shard_count(manifest.shard_count, config)?;
    if manifest.sequence > 0 {
        // A newer manifest may have been cut off.
        check_length(disk, StoreFile::Manifest, MANIFEST_FILE_BYTES as u64)?;
    }
    Ok(manifest)
}

/// Returns the pages as of `manifest`.
pub(crate) fn recover_pages(
    manifest: &Manifest,
    config: &StoreConfig,
    format: Arc<dyn RecordFormat>,
    disk: &mut dyn BlockingIo,
) -> Result<(Pages, SweepMarks), OpenError> {
    check_last_writes(manifest, disk)?;
    let (catalog, storage, marks) = recover_catalog(manifest, config, None, disk)?;
    let mut pages = Pages::new(manifest, format, catalog, storage, config)?;
    let run_bytes = index_pages(&mut pages, manifest)?;
    for shard in (0..manifest.shard_count).map(ShardId) {
        if pages.catalog.get_shard_state(shard) == ShardState::Absent {
            pages.start_shard_sweep(shard);
        }
    }
    check_length(
        disk,
        StoreFile::Images,
        get_slot_offset(pages.storage.images.slots.find_used_end()),
    )?;
    check_length(disk, StoreFile::Runs, run_bytes)?;
    Ok((pages, marks))
}

/// Writes the first manifest before any other file gets data, so that its absence means damage.
fn create_manifest(config: &StoreConfig, disk: &mut dyn BlockingIo) -> Result<Manifest, OpenError> {
    for file in StoreFile::ALL.into_iter().chain(StoreFile::OBSOLETE) {
        if file != StoreFile::Manifest && disk.get_length(file)? > 0 {
            return Err(OpenError::Corrupt("the file manifest is missing or empty".to_owned()));
        }
    }
    let manifest = Manifest::new(config);
    let (offset, bytes) = manifest.encode();
    // The file gets its full length now, so that a torn first commit does not look like a cut.
    let mut buffer = AlignedBuffer::new(MANIFEST_FILE_BYTES);
    buffer[..bytes.len()].copy_from_slice(&bytes);
    disk.run_operation(IoKind::Write, StoreFile::Manifest, offset, &mut buffer)?;
    disk.run_operation(IoKind::Sync, StoreFile::Manifest, 0, &mut [])?;
    Ok(manifest)
}

/// Finds an outdated or foreign file now, and not only once each of its pages has been read.
fn check_last_writes(manifest: &Manifest, disk: &mut dyn BlockingIo) -> Result<(), OpenError> {
    if let Some(ImageMarker { slot, token }) = manifest.image_marker {
        let image = read_bytes(disk, StoreFile::Images, get_slot_offset(slot), PAGE_SIZE)?;
        // One copy of the token is enough, so bit rot does not cost the whole store.
        if !image.as_chunks().0.contains(&token.to_le_bytes()) {
            return Err(OpenError::from_mismatch(StoreFile::Images));
        }
    }
    if let Some(run) = manifest.newest_run {
        let start = run.get_offset() as usize % BLOCK_BYTES;
        let bytes = read_bytes(
            disk,
            StoreFile::Runs,
            run.get_offset() - start as u64,
            start + run.get_length(),
        )?;
        if verify_content_checksum(&bytes[start..][..run.get_length()], run.checksum).is_none() {
            return Err(OpenError::from_mismatch(StoreFile::Runs));
        }
    }
    Ok(())
}

/// Without `expiry`, a catalog that outgrows its memory is recovered a second time, with one.
fn recover_catalog(
    manifest: &Manifest,
    config: &StoreConfig,
    mut expiry: Option<RecoveryExpiry>,
    disk: &mut dyn BlockingIo,
) -> Result<(Catalog, Storage, SweepMarks), OpenError> {
    let journal_bytes = manifest.journal_end.address - manifest.journal_start.address;
    let mut catalog = Catalog::new(manifest.shard_count, config.memory_limit_bytes, journal_bytes)?;
    let uses_huge_pages = journal_bytes >= MIN_JOURNAL_BYTES_FOR_HUGE_PAGES;
    catalog.use_huge_pages(uses_huge_pages);
    let mut storage = Storage::new(manifest, config);
    let mut next_expiry: Option<RecoveryExpiry> = None;
    let prepare_chunk = |catalog: &mut Catalog, chunk, entries: &[Entry<'_>]| {
        let Catalog { table, file_sizes, .. } = &*catalog;
        let byte_count =
            table.get_index_bytes() + table.get_active_bytes() + file_sizes.get_memory_bytes();
        if let Some(expiry) = &mut expiry {
            expiry.expire_pages(catalog, manifest, chunk, entries);
        } else if next_expiry.is_some() || byte_count as u64 > config.memory_limit_bytes {
            let expiry = next_expiry.get_or_insert_with(|| RecoveryExpiry::new(manifest, chunk));
            expiry.record_entries(catalog, manifest, chunk, entries);
        }
        next_expiry.is_none()
    };
    let (marks, known_stripes) =
        apply_journal(&mut catalog, &mut storage, manifest, uses_huge_pages, prepare_chunk, disk)?;
    catalog.use_huge_pages(false);
    if let Some(mut expiry) = next_expiry {
        expiry.settle_horizon = catalog.truncations.limit_horizon(manifest.horizon);
        drop((catalog, storage));
        return recover_catalog(manifest, config, Some(expiry), disk);
    }
    match known_stripes.iter().position(|is_known| !is_known) {
        Some(index) => {
            Err(OpenError::Corrupt(format!("the journal has no snapshot of stripe {index}")))
        }
        None => Ok((catalog, storage, marks)),
    }
}

/// Applies the chunks for which `prepare_chunk` returns `true`. Returns the marks, and whether each
/// stripe had a snapshot.
fn apply_journal(
    catalog: &mut Catalog,
    storage: &mut Storage,
    manifest: &Manifest,
    uses_huge_pages: bool,
    mut prepare_chunk: impl FnMut(&mut Catalog, JournalCursor, &[Entry<'_>]) -> bool,
    disk: &mut dyn BlockingIo,
) -> Result<(SweepMarks, Vec<bool>), OpenError> {
    let (mut marks, mut ordinals) = (SweepMarks::new(), Vec::new());
    let mut histories = StagedHistories::default();
    // Changes to a stripe before its first snapshot are part of that snapshot.
    let mut known_stripes = Vec::new();
    read_journal(&mut storage.journal, manifest.journal_end, disk, |chunk, entries, disk| {
        if !prepare_chunk(catalog, chunk, entries) {
            return;
        }
        while uses_huge_pages && let Some(addresses) = catalog.table.pop_expected_page() {
            disk.announce_memory_use(addresses);
        }
        let is_known = |known_stripes: &[bool], ordinal| {
            known_stripes.get((ordinal / STRIPE_PAGES) as usize) == Some(&true)
        };
        ordinals.clear();
        ordinals.extend(
            (entries.iter().filter_map(Entry::get_ordinal))
                .filter(|ordinal| is_known(&known_stripes, *ordinal)),
        );
        catalog.prefetch_buffer_ends(&ordinals);
        for &entry in entries {
            if entry.get_ordinal().is_none_or(|ordinal| is_known(&known_stripes, ordinal)) {
                apply_entry(catalog, entry);
            }
            match entry {
                Entry::Update(Update::MarkSweep(point)) => marks.push_back((point, chunk)),
                Entry::Update(Update::StageHistory(ordinal, part)) => {
                    // An incomplete snapshot precedes the first mark, so the cycle has another.
                    if !histories.apply_part(catalog, ordinal, part)
                        && let Some(is_known) =
                            known_stripes.get_mut((ordinal / STRIPE_PAGES) as usize)
                    {
                        *is_known = false;
                    }
                }
                Entry::Update(Update::ResetStripe { stripe_index, .. })
                | Entry::Stripe(stripe_index, ..) => {
                    known_stripes.resize(catalog.table.get_stripe_count() as usize, false);
                    known_stripes[stripe_index as usize] = true;
                }
                _ => {}
            }
        }
    })?;
    Ok((marks, known_stripes))
}

#[inline]
fn apply_entry(catalog: &mut Catalog, entry: Entry<'_>) {
    match entry {
        Entry::Record(ordinal, record) => catalog.recover_record(ordinal, &record),
        Entry::Update(update) => {
            catalog.apply_update(update);
            if let Update::ChangePage(ordinal, PageChange::AddRun { run, .. }) = update {
                catalog.trim_buffer(ordinal, run.end);
            }
        }
        Entry::Stripe(stripe_index, body, runs) => {
            let (first_page, contents) = decode_stripe(body);
            catalog.reset_stripe(stripe_index, first_page, &contents);
            catalog.add_packed_runs(stripe_index, runs);
        }
    }
}

/// Derives the directory, the queues and the free space from the catalog. It first expires the
/// history behind the horizon, whose space may have been reused. Returns the end of the last run.
fn index_pages(pages: &mut Pages, manifest: &Manifest) -> Result<u64, OpenError> {
    let horizon = pages.get_expiry_horizon();
    let Pages { catalog, storage: Storage { images, runs, .. }, .. } = pages;
    let (mut pending_pages, mut versions, mut run_bytes) = (Vec::new(), Vec::new(), 0);
    let packed_count = catalog.table.packed_pages.get_page_count();
    pending_pages.reserve_exact(catalog.totals.pending_count as usize - packed_count);
    manifest.newest_run.inspect(|run| runs.add_reference(run.get_offset()));
    let mut add_run = |run: &Run| {
        runs.add_reference(run.get_offset());
        run_bytes = run_bytes.max(run.get_offset() + run.get_length() as u64);
    };
    let mut claim_image = |address: ImageAddress| match images.slots.claim_image(address) {
        true => Ok(()),
        false => {
            Err(OpenError::Corrupt(format!("two page versions name image slot {}", address.0)))
        }
    };
    manifest
        .image_marker
        .iter()
        .try_for_each(|marker| claim_image(ImageAddress::from_slot(marker.slot)))?;
    let mut active_ordinals = Vec::with_capacity(catalog.table.get_active_count() - packed_count);
    for stripe_index in 0..catalog.table.get_stripe_count() {
        let table = &catalog.table;
        table.list_inactive_images(stripe_index).try_for_each(&mut claim_image)?;
        table.packed_pages.list_runs(stripe_index).for_each(|(_, packed)| add_run(&packed.run));
        active_ordinals
            .extend(list_masked_ordinals(stripe_index, table.get_active_mask(stripe_index)));
    }
    for batch in active_ordinals.chunks(BATCH_PAGES) {
        catalog.table.prefetch_pages(batch.iter().copied());
        for &ordinal in batch {
            // A page that the journal has unpacked has no queue entry yet either.
            catalog.table.activate_page(ordinal).queue_state = QueueState::Unqueued;
            catalog.expire_page(ordinal, manifest.horizon, horizon);
            catalog.table.get_content(ordinal).get_address().map_or(Ok(()), &mut claim_image)?;
            let Some(page) = catalog.table.get_active(ordinal) else { continue };
            pending_pages
                .extend(page.has_pending_records().then_some((page.oldest_pending, ordinal)));
            (page.older_versions.iter().filter_map(|version| version.content.get_address()))
                .try_for_each(&mut claim_image)?;
            page.runs.iter().for_each(&mut add_run);
            let positions = page.list_versions().map(|version| version.position);
            versions.extend(
                positions
                    .filter(|position| *position > horizon)
                    .map(|position| (position, ordinal)),
            );
        }
    }
    catalog.table.packed_pages.build_queue();
    catalog.retired = Default::default();
    pages.directory.insert_all_stripes(&mut catalog.table);
    versions.sort_unstable_by_key(|entry| entry.0);
    versions
        .into_iter()
        .for_each(|(position, ordinal)| pages.expiry_queue.push_entry(position, ordinal));
    enqueue_pending_pages(pages, pending_pages);
    Ok(run_bytes)
}

fn enqueue_pending_pages(pages: &mut Pages, mut entries: Vec<(Position, Ordinal)>) {
    let (table, backlog) = (&mut pages.catalog.table, &mut pages.backlog);
    entries.sort_unstable_by_key(|entry| entry.0);
    for batch in entries.chunks(BATCH_PAGES) {
        table.prefetch_pages(batch.iter().map(|entry| entry.1));
        for &(position, ordinal) in batch {
            backlog.enqueue_page(table.activate_page(ordinal), position);
        }
    }
}
