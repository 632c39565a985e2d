//! Adds versions inside a chain that a truncation has ended before its replay. The first read of such
//! history applies the whole chain, and leaves later reads the usual distance between versions.

use surgepage_format::{PageId, Position};

use crate::catalog::{Ordinal, PageChange, Version};
use crate::pages::Pages;
use crate::reconstruction::{PageData, Reconstruction};
use crate::storage::ImageLifetime;

/// Returns the first position after `position` at which the page's history lacks a version. That is
/// the end of a run, with at least the usual cost of records before it and another run after it.
pub(super) fn find_missing_version(
    pages: &Pages,
    page_id: PageId,
    position: Position,
) -> Option<(Ordinal, Position)> {
    let ordinal = pages.directory.find_page(page_id)?;
    let page = pages.catalog.table.get_active(ordinal).filter(|_| pages.is_ready(ordinal))?;
    let (base, next_version) = page.find_base(position)?;
    let spacing_nanos = pages.backlog.get_version_spacing_nanos();
    let (_, earlier_runs) = page.get_runs_between(base.position, next_version?).split_last()?;
    let mut cost_nanos = 0u32;
    let run = earlier_runs.iter().find(|run| {
        cost_nanos = cost_nanos.saturating_add(run.cost_nanos);
        cost_nanos >= spacing_nanos && run.end > position.max(pages.horizon)
    })?;
    Some((ordinal, run.end))
}

/// Stores `state` as a version, at a position from [`find_missing_version`].
pub(super) fn add_version(pages: &mut Pages, ordinal: Ordinal, state: &Reconstruction) {
    if let PageData::Loaded(page) = &state.data
        && pages.get_policy().allows_unbudgeted_replay
        && pages.storage.io.has_room_for_writes()
    {
        let content = pages.write_image(page.as_page(), ImageLifetime::Short);
        let version = Version { position: state.position, content };
        pages.change_page(ordinal, PageChange::PrependVersion(version));
        pages.schedule_expiry(ordinal, version.position);
    }
}
