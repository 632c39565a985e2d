//! Adding and dropping shards, and installing their pages from another copy or the archive.
//!
//! Each installed interval becomes a version, and its records become runs that end at the next
//! version. They are never pending, so the applied position does not go back.
//!
//! A repair replaces only the positions that an interval covers, so it may stop after any interval.

use std::ops::Range;

use surgepage_format::{FileId, PageId, Position};
use surgepage_protocol::control::page_server::{PageList, StripePages};
use surgepage_protocol::page_interval::{PageContent, PageInterval};
use surgepage_protocol::shard::{STRIPE_PAGES, ShardId};

use crate::catalog::{Ordinal, PageChange, ShardStripe, Update, Version, list_ordinals};
use crate::ingest::Ingest;
use crate::location::{Content, Run};
use crate::maintenance::finish_shard_sweep;
use crate::pages::{Merge, Pages};
use crate::readability::get_oldest_readable;
use crate::record::Record;
use crate::storage::{ImageLifetime, RunLifetime};
use crate::{InstallError, ShardState};

/// The size of a file at positions at which the store lacks the history of one of its pages.
pub(crate) const UNKNOWN_FILE_SIZE: u64 = u64::MAX;

/// See [`crate::Store::skip_to_position`].
pub(crate) fn skip_to_position(pages: &mut Pages, position: Position) {
    assert!(pages.catalog.list_shards().0.is_empty(), "a store with shards cannot skip records");
    while let Some(&shard) = pages.shard_sweeps.keys().next() {
        finish_shard_sweep(pages, shard);
    }
    // The skipped log may truncate any file, and the earlier sizes may be those of another log.
    while let Some(file) = pages.catalog.file_sizes.find_file(FileId(0)..=FileId(u128::MAX)) {
        let (first, last) = (Position(0), Position::MAX);
        pages.update_catalog(Update::RemoveFileSizes { file: file.0, first, last });
    }
    while let Some(&range_drop) = pages.catalog.truncations.range_drops.keys().next() {
        pages.update_catalog(Update::FinishRangeDrop(range_drop));
    }
    pages.received = pages.received.max(position);
}

/// See [`crate::Store::start_backfill`].
pub(crate) fn start_backfill(pages: &mut Pages, shard: ShardId) {
    let ShardState::Loading { start } = pages.catalog.get_shard_state(shard) else { return };
    pages.update_catalog(Update::SetShardState { shard, state: ShardState::Backfilling { start } });
    pages.start_shard_sweep(shard);
}

pub(crate) fn add_shard(pages: &mut Pages, shard: ShardId) {
    if pages.catalog.get_shard_state(shard) == ShardState::Absent {
        finish_shard_sweep(pages, shard);
        let state = ShardState::Loading { start: pages.received };
        pages.update_catalog(Update::SetShardState { shard, state });
    }
}

pub(crate) fn drop_shard(pages: &mut Pages, shard: ShardId) {
    pages.update_catalog(Update::SetShardState { shard, state: ShardState::Absent });
    pages.start_shard_sweep(shard);
}

/// See [`crate::Store::list_stripes`].
pub(crate) fn list_stripes(
    pages: &Pages,
    shard: ShardId,
    cursor: u32,
    max_stripe_count: usize,
) -> PageList {
    let table = &pages.catalog.table;
    let is_held = pages.catalog.get_shard_state(shard) != ShardState::Absent;
    let stripes = pages.directory.list_shard_stripes(shard, ShardStripe { cursor, index: 0 });
    let (mut remaining_stripes, mut stripes) =
        (stripes.take_while(|_| is_held).peekable(), Vec::new());
    let mut last_cursor = cursor;
    // Stripes with equal cursors must be in the same part.
    while let Some(ShardStripe { cursor, index }) = remaining_stripes
        .next_if(|stripe| stripes.len() < max_stripe_count || stripe.cursor == last_cursor)
    {
        last_cursor = cursor;
        stripes.push(StripePages {
            first_page: table.get_page_id(index * STRIPE_PAGES),
            page_mask: (list_ordinals(index).filter(|ordinal| table.has_history(*ordinal)))
                .fold(0, |mask, ordinal| mask | 1 << (ordinal % STRIPE_PAGES)),
        });
    }
    PageList {
        stripes,
        next_cursor: remaining_stripes.next().map(|stripe| stripe.cursor),
        oldest_readable: get_oldest_readable(pages, shard),
    }
}

/// See [`crate::Store::install_page`].
pub(crate) fn install_page(
    pages: &mut Pages,
    ingest: &Ingest,
    (page_id, position): (PageId, Position),
    interval: &PageInterval,
) -> Result<Option<Position>, InstallError> {
    assert!(position <= pages.received, "position {position} is not received");
    let oldest_accepted = match pages.catalog.get_shard_state(pages.get_shard(page_id)) {
        ShardState::Absent => return Err(InstallError::ShardAbsent),
        ShardState::Loading { start }
        | ShardState::Backfilling { start }
        | ShardState::Ready { start, .. } => start.max(ingest.truncations_start),
    };
    if position < oldest_accepted {
        return Err(InstallError::TooOld { oldest_accepted });
    }
    let ordinal = pages.find_or_add_page(page_id);
    pages.apply_truncations(ordinal);
    pages.absent_ranges.remove_page(page_id);
    let is_damaged = |version: &Version| version.content == Content::DAMAGED;
    let damaged_position = find_newest_version(pages, ordinal, is_damaged)
        .map_or(Position(0), |version| version.position);
    // The page lacks the records before its oldest version.
    let page = pages.catalog.table.get_active(ordinal);
    let history_start = page.map_or(Position(0), |page| page.get_oldest_version().position);
    let oldest_accepted = history_start.max(damaged_position);
    if position < oldest_accepted {
        return Err(InstallError::TooOld { oldest_accepted });
    }
    let later_truncations = ingest.truncations.iter().rev().take_while(|entry| entry.0 > position);
    let removals = later_truncations.filter(|entry| entry.1.removes_page(page_id));
    let removal_position = removals.fold(Position::MAX, |_, entry| entry.0);
    let (start, boundary_run) = split_history(pages, ordinal, interval.start);
    if interval.get_record_bytes() == 0 && interval.start >= damaged_position {
        install_last_state(pages, ordinal, start..removal_position, interval);
    } else {
        let mut last = PageInterval::new(interval.start, false, interval.content.clone());
        for (position, payload) in interval.iter_records() {
            last.content.apply_record(&*pages.format, page_id, position, payload);
            last.start = position;
        }
        // A marker that was copied from a peer can be later than the page's last change.
        last.start = last.start.max(damaged_position);
        install_last_state(pages, ordinal, start..removal_position, &last);
        prepend_version(pages, ordinal, last.start, interval);
    }
    boundary_run.inspect(|run| pages.change_page(ordinal, PageChange::PrependRun(*run)));
    Ok(get_previous_end(pages, interval))
}

/// See [`crate::Store::prepend_interval`].
pub(crate) fn prepend_interval(
    pages: &mut Pages,
    (page_id, position): (PageId, Position),
    interval: &PageInterval,
) -> Result<Option<Position>, InstallError> {
    if position < pages.horizon {
        return Ok(None);
    }
    let is_adjacent = |ordinal: &Ordinal| {
        let page = pages.catalog.table.get_active(*ordinal);
        let base = page.and_then(|page| page.find_base(position + 1));
        base.is_some_and(|(version, _)| version.position == position + 1)
    };
    let ordinal = (pages.directory.find_page(page_id).filter(is_adjacent))
        .ok_or(InstallError::NotAdjacent { position })?;
    let (start, boundary_run) = split_history(pages, ordinal, interval.start);
    pages.change_page(ordinal, PageChange::RemoveInterval { start, end: position + 1 });
    prepend_version(pages, ordinal, position + 1, interval);
    boundary_run.inspect(|run| pages.change_page(ordinal, PageChange::PrependRun(*run)));
    let previous_end = get_previous_end(pages, interval);
    if previous_end.is_none() {
        // Reads during a repair have reported the damage again, which must not repeat it.
        pages.damage.remove_page(page_id);
    }
    Ok(previous_end)
}

/// Prepares to install an interval that begins at `start`. Returns the position from which it
/// replaces the page's history, and a new reference to the run that the kept history shares with
/// the replaced one. That run ends at `start`, and reads ignore its later records.
fn split_history(pages: &mut Pages, ordinal: Ordinal, start: Position) -> (Position, Option<Run>) {
    // The versions of a page in a shard that is loading lack their base.
    if start <= pages.horizon || !pages.can_replay(ordinal) {
        return (Position(0), None);
    }
    let page = pages.catalog.table.get_active(ordinal);
    if page.is_some_and(|page| page.latest.position < start) {
        pages.flush_buffer(ordinal, Merge::All, RunLifetime::UntilHorizon);
    }
    let boundary_run = pages.catalog.table.get_active(ordinal).and_then(|page| {
        let last_kept = Position(start.0 - 1);
        let next_version = page.find_base(last_kept)?.1.unwrap_or(Position::MAX);
        let run = page.get_runs_between(last_kept, next_version).first()?;
        (run.end > start).then_some(Run { end: start, ..*run })
    });
    boundary_run.inspect(|run| pages.storage.runs.add_reference(run.get_offset()));
    (start, boundary_run)
}

fn get_previous_end(pages: &Pages, interval: &PageInterval) -> Option<Position> {
    (!interval.is_oldest && interval.start > pages.horizon).then(|| Position(interval.start.0 - 1))
}

fn find_newest_version(
    pages: &Pages,
    ordinal: Ordinal,
    predicate: impl Fn(&Version) -> bool,
) -> Option<Version> {
    pages.catalog.table.get_active(ordinal)?.list_versions().copied().rfind(predicate)
}

/// Installs `state`, an interval without records, in place of the history from `start`. The next
/// truncation of the page is at `end`.
fn install_last_state(
    pages: &mut Pages,
    ordinal: Ordinal,
    Range { start, end }: Range<Position>,
    state: &PageInterval,
) {
    let is_removal = |version: &Version| version.position == end;
    if end == Position::MAX || find_newest_version(pages, ordinal, is_removal).is_some() {
        replace_history(pages, ordinal, start, state.start.max(pages.horizon), &state.content);
        raise_file_size(pages, ordinal, end, state);
    } else {
        // The truncation left no version, because the store did not have the page.
        replace_history(pages, ordinal, start, end, &PageContent::Absent);
        prepend_version(pages, ordinal, end, state);
    }
}

/// Replaces the page's versions and records from `start` to `position` with one version.
fn replace_history(
    pages: &mut Pages,
    ordinal: Ordinal,
    start: Position,
    position: Position,
    content: &PageContent,
) {
    pages.remove_from_cache(ordinal);
    let version = Version { position, content: write_content(pages, content) };
    pages.change_page(ordinal, PageChange::ReplaceHistoryFrom { start, version });
    let page = pages.catalog.table.activate_page(ordinal);
    if !page.has_pending_records() {
        pages.backlog.dequeue_page(page);
    }
    pages.schedule_expiry(ordinal, position);
}

/// Adds `interval` before the page's oldest version, which is at `end`, if a read may need it.
fn prepend_version(pages: &mut Pages, ordinal: Ordinal, end: Position, interval: &PageInterval) {
    if end <= pages.horizon {
        return;
    }
    let records = interval
        .iter_records()
        .map(|(position, payload)| Record::new(&*pages.format, position, payload));
    for run in
        pages.storage.write_runs(records, Some(end), RunLifetime::UntilHorizon).into_iter().rev()
    {
        pages.change_page(ordinal, PageChange::PrependRun(run));
    }
    let version =
        Version { position: interval.start, content: write_content(pages, &interval.content) };
    pages.change_page(ordinal, PageChange::PrependVersion(version));
    pages.schedule_expiry(ordinal, version.position);
    raise_file_size(pages, ordinal, end, interval);
}

/// Accounts for the part of `interval` before `end` in which the page exists.
fn raise_file_size(pages: &mut Pages, ordinal: Ordinal, end: Position, interval: &PageInterval) {
    let first_present = match interval.content {
        PageContent::Absent => interval.iter_records().next().map_or(end, |record| record.0),
        _ => interval.start,
    };
    let PageId { file, block } = pages.catalog.table.get_page_id(ordinal);
    raise_size_in_range(pages, file, first_present..end, u64::from(block) + 1);
}

pub(crate) fn raise_size_in_range(
    pages: &mut Pages,
    file: FileId,
    positions: Range<Position>,
    block_count: u64,
) {
    let (start, end) = (positions.start.max(pages.horizon), positions.end);
    while let Some(updates) = pages.catalog.file_sizes.plan_raise(file, start..end, block_count) {
        updates.for_each(|update| pages.update_catalog(update));
    }
}

fn write_content(pages: &mut Pages, content: &PageContent) -> Content {
    match content {
        PageContent::Absent => Content::ABSENT,
        PageContent::RedoFailed => Content::REDO_FAILED,
        PageContent::Damaged => Content::DAMAGED,
        PageContent::Image(image) => pages.write_image(image, ImageLifetime::Long),
    }
}
