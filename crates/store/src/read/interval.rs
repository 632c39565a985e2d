//! Ends a read of [`crate::ReadKind::History`], which returns its base and its records unapplied.

use surgepage_format::{PageId, Position};
use surgepage_protocol::page_interval::{MAX_INTERVAL_RECORD_BYTES, PageContent, PageInterval};

use crate::location::Content;
use crate::pages::Pages;
use crate::readability::get_oldest_readable;
use crate::reconstruction::{PageData, Reconstruction};
use crate::record::{get_first_position, iter_records};

/// Returns the interval of a loaded `state`, unless the page is damaged. It first applies the
/// records that the interval omits: expired ones, those up to one that replaces the base, and any
/// excess.
#[cold]
pub(super) fn build_interval(
    pages: &mut Pages,
    page_id: PageId,
    state: &mut Reconstruction,
) -> Option<PageInterval> {
    // A settled page has lost its position, so no interval may start before this one.
    let history_start = get_oldest_readable(pages, pages.get_shard(page_id)).min(state.target);
    let initializing_records =
        iter_records(state.get_unapplied_records()).filter(|record| record.initializes_page());
    let min_start =
        initializing_records.map(|record| record.position).fold(history_start, Ord::max);
    while let records = state.get_unapplied_records()
        && !records.is_empty()
        && (get_first_position(records) <= min_start || records.len() > MAX_INTERVAL_RECORD_BYTES)
    {
        state.apply_record(pages, page_id);
    }
    let content = match &state.data {
        PageData::Loaded(buffer) => PageContent::Image(Box::new(*buffer.as_page())),
        PageData::Unloaded(Content::ABSENT) => PageContent::Absent,
        PageData::Unloaded(Content::REDO_FAILED) => PageContent::RedoFailed,
        PageData::Unloaded(_) => return None,
    };
    let start = state.position.max(history_start);
    let mut interval = PageInterval::new(start, start == history_start, content);
    for record in iter_records(state.get_unapplied_records()) {
        interval.push_record(record.position, record.payload);
    }
    Some(interval)
}

/// See [`crate::Store::find_previous_interval_end`].
pub(crate) fn find_previous_interval_end(
    pages: &Pages,
    page_id: PageId,
    position: Position,
) -> Option<Position> {
    let page = pages.catalog.table.get_active(pages.directory.find_page(page_id)?)?;
    let start = page.find_base(position)?.0.position;
    (start > get_oldest_readable(pages, pages.get_shard(page_id))).then(|| Position(start.0 - 1))
}
