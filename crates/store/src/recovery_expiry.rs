//! Expires history while recovery reads a journal that changes more pages than fit in memory.
//!
//! Expiry is not journaled, and some entries depend on history that has since expired.
//! So a first pass finds each page's last such entry, after which the second pass expires the page.

use surgepage_format::Position;

use crate::catalog::{Catalog, PageChange, Update};
use crate::ordinal::list_masked_ordinals;
use crate::storage::{Entry, JournalCursor, Manifest};

/// Returns which of 255 equal parts of the journal has `chunk`.
fn get_part_index(manifest: &Manifest, chunk: JournalCursor) -> u8 {
    let (start, end) = (manifest.journal_start.address, manifest.journal_end.address);
    ((chunk.address - start) * u64::from(u8::MAX) / (end - start)) as u8
}

/// Returns whether `change` needs history that is behind `horizon`.
fn needs_expired_history(change: PageChange, horizon: Position) -> bool {
    match change {
        PageChange::AddVersion { version, replaces_latest, .. } => {
            replaces_latest && version.position > horizon
        }
        PageChange::AddRun { .. }
        | PageChange::Restore { .. }
        | PageChange::RestoreVersion(_)
        | PageChange::RestoreRun(_) => false,
        _ => true,
    }
}

/// Returns whether `entry` may be part of a stripe's snapshot that an earlier entry has started.
fn continues_snapshot(entry: &Entry<'_>) -> bool {
    matches!(
        entry,
        Entry::Update(
            Update::StageHistory(..)
                | Update::ChangePage(
                    _,
                    PageChange::Restore { .. }
                        | PageChange::RestoreVersion(_)
                        | PageChange::RestoreRun(_)
                )
        )
    )
}

#[derive(Default)]
pub(crate) struct RecoveryExpiry {
    /// For each ordinal, the last part of the journal in which it needs expired history.
    last_part_indexes: Vec<u8>,
    /// The part before which pages have last been expired, or from which entries are recorded.
    part_index: u8,
    /// See [`Catalog::expire_page`].
    pub settle_horizon: Position,
}

impl RecoveryExpiry {
    /// Starts the first pass at `chunk`. No page expires before it.
    pub fn new(manifest: &Manifest, chunk: JournalCursor) -> Self {
        Self { part_index: get_part_index(manifest, chunk), ..Self::default() }
    }

    /// Takes a chunk of the first pass. Only the truncations of `catalog` stay current.
    pub fn record_entries(
        &mut self,
        catalog: &mut Catalog,
        manifest: &Manifest,
        chunk: JournalCursor,
        entries: &[Entry<'_>],
    ) {
        let part_index = get_part_index(manifest, chunk);
        for entry in entries {
            let ordinal = match *entry {
                Entry::Update(
                    update @ (Update::StartTruncation { .. }
                    | Update::FinishTruncation { .. }
                    | Update::StartRangeDrop(_)
                    | Update::StartRangeTruncation(..)
                    | Update::FinishRangeDrop(_)),
                ) => {
                    catalog.apply_update(update);
                    continue;
                }
                Entry::Update(Update::ChangePage(ordinal, change))
                    if needs_expired_history(change, manifest.horizon) =>
                {
                    ordinal as usize
                }
                _ => continue,
            };
            self.last_part_indexes.resize(self.last_part_indexes.len().max(ordinal + 1), 0);
            self.last_part_indexes[ordinal] = part_index;
        }
    }

    /// Expires the pages that need no expired history from the part that has `chunk` on.
    pub fn expire_pages(
        &mut self,
        catalog: &mut Catalog,
        manifest: &Manifest,
        chunk: JournalCursor,
        entries: &[Entry<'_>],
    ) {
        let part_index = get_part_index(manifest, chunk);
        if part_index <= self.part_index || entries.first().is_none_or(continues_snapshot) {
            return;
        }
        catalog.table.packed_pages.stop_packing_records();
        self.part_index = part_index;
        for stripe_index in 0..catalog.table.get_stripe_count() {
            for ordinal in
                list_masked_ordinals(stripe_index, catalog.table.get_active_mask(stripe_index))
            {
                if self
                    .last_part_indexes
                    .get(ordinal as usize)
                    .is_none_or(|last| *last < part_index)
                {
                    catalog.expire_page(ordinal, manifest.horizon, self.settle_horizon);
                }
            }
        }
        catalog.retired = Default::default();
    }
}
