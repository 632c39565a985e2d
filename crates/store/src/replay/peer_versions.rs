//! Lets a replay task take its versions from another copy, which has already done their redo.
//! See `journal/design/control/recovery-in-overload.md`.

use std::collections::VecDeque;

use surgepage_format::{PageId, Position};
use surgepage_protocol::page_interval::{PageContent, PageInterval};

use super::Replay;
use crate::catalog::{ActivePage, Ordinal};
use crate::ingest::Ingest;
use crate::pages::Pages;
use crate::transfer::install_page;

/// Copying a version costs both copies together about half of this.
const MIN_COST_NANOS: u64 = 60_000;

/// Up to this cost for each byte, most of a chain's nominal cost is not redo.
const MAX_CHEAP_NANOS_PER_BYTE: usize = 32;

/// While this many tasks wait, oldest-first replay does its own redo, so a slow peer idles no core.
const MAX_WAITING_TASK_COUNT: usize = 96;

const MAX_POSITIONS_PER_REQUEST: usize = 32;

/// A page whose replay waits for [`crate::Store::finish_version_request`].
#[derive(Debug)]
pub struct VersionRequest {
    /// The page.
    pub page_id: PageId,
    /// Ascending. The newest version at or before each of them would save redo.
    pub positions: Vec<Position>,
    ordinal: Ordinal,
    has_installed_version: bool,
}

#[derive(Default)]
pub(crate) struct VersionRequests {
    pub unsent: VecDeque<VersionRequest>,
    unfinished_count: usize,
}

impl Replay {
    /// Suspends the page's task for a [`VersionRequest`], if that is cheaper than its redo.
    #[cold]
    pub(super) fn try_request_versions(&mut self, pages: &mut Pages, ordinal: Ordinal) -> bool {
        let task = self.tasks.get_mut(&ordinal).expect("the page has a task");
        let Some(page) = pages.catalog.table.get_active(ordinal) else { return false };
        let has_room =
            task.is_urgent || self.version_requests.unfinished_count < MAX_WAITING_TASK_COUNT;
        if !has_room
            || !task.waiting_reads.is_empty()
            || page.latest.position < task.requested_position
            || page.oldest_pending > task.end
            || task.end <= pages.horizon
            || !has_costly_redo(page)
            || !pages.is_ready(ordinal)
        {
            return false;
        }
        // One version for each run keeps the reads of retained positions cheap.
        let runs = page.get_runs_between(page.latest.position.max(pages.horizon), task.end);
        let ends = runs.iter().map(|run| run.end).filter(|end| *end < task.end).chain([task.end]);
        let positions = Vec::from_iter(ends.take(MAX_POSITIONS_PER_REQUEST));
        task.requested_position = positions[positions.len() - 1];
        task.awaits_peer = true;
        let page_id = pages.catalog.table.get_page_id(ordinal);
        let request = VersionRequest { page_id, positions, ordinal, has_installed_version: false };
        self.version_requests.unsent.push_back(request);
        self.version_requests.unfinished_count += 1;
        true
    }

    /// See [`crate::Store::finish_version_request`].
    pub fn finish_version_request(&mut self, pages: &mut Pages, request: VersionRequest) {
        self.version_requests.unfinished_count -= 1;
        let Some(task) = self.tasks.get_mut(&request.ordinal).filter(|task| task.awaits_peer)
        else {
            return;
        };
        if request.has_installed_version && task.requested_position < task.end {
            task.requested_position = Position(0);
        }
        self.start_version(pages, request.ordinal);
    }
}

fn has_costly_redo(page: &ActivePage) -> bool {
    let (cost_nanos, byte_count) = match page.runs.last() {
        Some(run) if page.buffer.get_length() == 0 => (run.cost_nanos, run.get_length()),
        _ => (page.buffer_cost_nanos, page.buffer.get_length()),
    };
    page.pending_cost_nanos >= MIN_COST_NANOS
        && cost_nanos as usize > MAX_CHEAP_NANOS_PER_BYTE * byte_count
}

/// See [`crate::Store::install_requested_version`].
pub(crate) fn install_requested_version(
    pages: &mut Pages,
    ingest: &Ingest,
    request: &mut VersionRequest,
    (end, interval): (Position, PageInterval),
) -> bool {
    let Some(ordinal) = pages.directory.find_page(request.page_id) else { return false };
    pages.apply_truncations(ordinal);
    let page = pages.catalog.table.get_active(ordinal).filter(|page| page.has_pending_records());
    let saves_redo = page
        .is_some_and(|page| interval.start >= page.oldest_pending.max(page.latest.position + 1));
    // A marker is no reason to give up a base that may be intact here.
    if !saves_redo || !matches!(interval.content, PageContent::Image(_)) || !pages.is_ready(ordinal)
    {
        return false;
    }
    let end = interval.iter_records().next().map_or(end, |(position, _)| Position(position.0 - 1));
    let version = PageInterval::new(interval.start, false, interval.content);
    let is_installed = install_page(pages, ingest, (request.page_id, end), &version).is_ok();
    request.has_installed_version |= is_installed;
    pages.counters.versions_copied += u64::from(is_installed);
    is_installed
}
