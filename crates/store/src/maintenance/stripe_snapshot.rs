//! Journal compaction's copy of one stripe.
//!
//! A snapshot replaces the stripe's state, so one step writes all of it. The old part of a long
//! history is staged in earlier steps, and has no effect until a snapshot refers to it.

use std::collections::BTreeMap;

use arrayvec::ArrayVec;
use surgepage_format::Position;
use surgepage_protocol::shard::STRIPE_PAGES;

use crate::catalog::{
    ActivePage, Catalog, EncodedRun, HistoryPart, Ordinal, PackedRun, PackedRuns, PageChange,
    PageTable, StripeContents, Update, list_ordinals,
};
use crate::ordinal::{get_page_bit, list_masked_ordinals};
use crate::pages::Pages;
use crate::storage::Storage;

/// A snapshot has at most this many versions of each page besides the staged ones.
const MAX_UNSTAGED_VERSIONS: usize = 8;

/// Far more than a page gains between two steps.
const STAGED_VERSIONS_PER_STEP: usize = 512;

/// Returns how many of the page's older versions and runs are staged. None are once expiry has
/// removed the last staged version. Recovery repeats the expiry of earlier ones.
fn count_staged_items(catalog: &Catalog, page: &ActivePage) -> (usize, usize) {
    let Some(&position) = catalog.staged_positions.get(&page.ordinal) else { return (0, 0) };
    let count = page.older_versions.partition_point(|version| version.position <= position);
    match page.older_versions[..count].last() {
        Some(last) if last.position == position => (count, page.count_runs_up_to(position)),
        _ => (0, 0),
    }
}

/// Stages more of the page's history, if the rest is too long for a snapshot. Returns whether it did.
#[inline]
pub(super) fn stage_long_history(pages: &mut Pages, ordinal: Ordinal) -> bool {
    let Pages { catalog, storage: Storage { journal, io, .. }, .. } = pages;
    let is_long = |page: &&ActivePage| page.older_versions.len() > MAX_UNSTAGED_VERSIONS;
    let Some(page) = catalog.table.get_active(ordinal).filter(is_long) else { return false };
    let (version_count, run_count) = count_staged_items(catalog, page);
    let versions = &page.older_versions[version_count..];
    // The latest version must not count as staged when it becomes an older one.
    let versions = &versions[..versions.partition_point(|old| old.position < page.latest.position)];
    if versions.len() <= MAX_UNSTAGED_VERSIONS {
        return false;
    }
    let end = versions[versions.len().min(STAGED_VERSIONS_PER_STEP) - 1].position;
    let versions = versions.iter().copied().take_while(|version| version.position <= end);
    let runs = page.runs[run_count..page.count_runs_up_to(end)].iter().copied();
    ((version_count == 0).then_some(HistoryPart::Start).into_iter())
        .chain(versions.map(HistoryPart::Version))
        .chain(runs.map(HistoryPart::Run))
        .for_each(|part| journal.append_update(&Update::StageHistory(ordinal, part), io));
    catalog.staged_positions.insert(ordinal, end);
    true
}

/// Journals the state of a stripe whose records are all in runs.
pub(crate) fn write_stripe_snapshot(catalog: &Catalog, storage: &mut Storage, stripe_index: u32) {
    let (table, Storage { journal, io, .. }) = (&catalog.table, storage);
    let first_ordinal = stripe_index * STRIPE_PAGES;
    let mut contents = StripeContents::default();
    for (content, ordinal) in contents.iter_mut().zip(list_ordinals(stripe_index)) {
        *content = table.get_content(ordinal);
    }
    let mut runs = ArrayVec::new();
    let runs = pack_runs(table, stripe_index, &mut runs);
    journal.append_stripe(stripe_index, table.get_page_id(first_ordinal), &contents, runs, io);
    let page_mask = table.get_active_mask(stripe_index) & !runs.page_mask;
    for ordinal in list_masked_ordinals(stripe_index, page_mask) {
        let page = table.get_active(ordinal).expect("the page is active");
        let &ActivePage { oldest_pending, newest, pending_cost_nanos: cost_nanos, .. } = page;
        let latest = page.latest.position;
        let change = PageChange::Restore { latest, oldest_pending, newest, cost_nanos };
        journal.append_update(&Update::ChangePage(ordinal, change), io);
        let (version_count, run_count) = count_staged_items(catalog, page);
        if version_count > 0 {
            journal.append_update(&Update::StageHistory(ordinal, HistoryPart::End), io);
        }
        for &version in &page.older_versions.as_slice()[version_count..] {
            journal.append_change(ordinal, PageChange::RestoreVersion(version), io);
        }
        for &run in &page.runs.as_slice()[run_count..] {
            journal.append_change(ordinal, PageChange::RestoreRun(run), io);
        }
    }
}

/// Encodes the pages that can be restored packed, which include all that are packed now.
fn pack_runs<'a>(
    table: &PageTable,
    stripe_index: u32,
    runs: &'a mut ArrayVec<EncodedRun, { STRIPE_PAGES as usize }>,
) -> PackedRuns<'a> {
    let mut candidates = ArrayVec::<_, { STRIPE_PAGES as usize }>::new();
    for ordinal in list_ordinals(stripe_index) {
        if let Some(run) = find_packed_form(table, ordinal) {
            candidates.push((ordinal, run));
        }
    }
    // An older base could put the positions of a packed page out of range.
    let bases =
        candidates.iter().map(|(ordinal, run)| (table.is_active(*ordinal), run.oldest_pending));
    let (base, mut page_mask) = (bases.min().unwrap_or_default().1, 0);
    for &(ordinal, run) in &candidates {
        let Some(encoded_run) = run.encode(base) else {
            assert!(table.is_active(ordinal), "packed page {ordinal} cannot be encoded again");
            continue;
        };
        runs.push(encoded_run);
        page_mask |= get_page_bit(ordinal);
    }
    PackedRuns { base, page_mask, runs }
}

/// Returns the run of a page that has no history, and no other pending record.
#[inline(always)]
fn find_packed_form(table: &PageTable, ordinal: Ordinal) -> Option<PackedRun> {
    let Some(page) = table.get_active(ordinal) else { return table.packed_pages.get_run(ordinal) };
    let ([], &[run]) = (&page.older_versions[..], &page.runs[..]) else { return None };
    let is_packable = page.latest.position == Position(0)
        && (run.end, run.cost_nanos.into()) == (page.newest, page.pending_cost_nanos);
    is_packable.then_some(PackedRun { oldest_pending: page.oldest_pending, run })
}

/// The staged histories that recovery has read, and that no snapshot has referred to yet.
#[derive(Default)]
pub(crate) struct StagedHistories {
    changes: BTreeMap<Ordinal, Vec<PageChange>>,
}

impl StagedHistories {
    /// Returns `false` at the end of a history whose start precedes the first chunk that was read.
    pub fn apply_part(
        &mut self,
        catalog: &mut Catalog,
        ordinal: Ordinal,
        part: HistoryPart,
    ) -> bool {
        match (part, self.changes.get_mut(&ordinal)) {
            (HistoryPart::Start, _) => _ = self.changes.insert(ordinal, Vec::new()),
            (_, None) => return !matches!(part, HistoryPart::End),
            (HistoryPart::Version(version), Some(changes)) => {
                changes.push(PageChange::RestoreVersion(version))
            }
            (HistoryPart::Run(run), Some(changes)) => changes.push(PageChange::RestoreRun(run)),
            (HistoryPart::End, Some(_)) => {
                for change in self.changes.remove(&ordinal).into_iter().flatten() {
                    catalog.apply_update(Update::ChangePage(ordinal, change));
                }
            }
        }
        true
    }
}
