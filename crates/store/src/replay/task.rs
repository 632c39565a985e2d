//! A replay task, which turns a page's records up to some position into versions, one at a time.

use surgepage_format::Position;

use super::selection::MIN_DENSE_STRIPE_PAGES;
use crate::catalog::{ActivePage, Ordinal, PageChange, QueueState, Version};
use crate::location::Content;
use crate::memory::Admission;
use crate::pages::{Merge, Pages};
use crate::read::OpenRead;
use crate::reconstruction::{
    LoadFailure, MAX_RETRY_COUNT, MAX_RUNS_PER_READ, PageData, Plan, Reconstruction,
};
use crate::record::iter_records;
use crate::storage::{ImageLifetime, IoPriority, LoadOwner, RunLifetime};

/// A page with this many buffered records will probably be rewritten soon.
const MIN_SHORT_LIVED_RECORDS: usize = 3;

/// Why a task started.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum ReplayCause {
    /// The page's chain is above the limit, or a read waits for it.
    LongChain,
    /// The page's buffer must leave memory. The task runs as maintenance.
    Memory,
    /// The page has the oldest pending record, or shares disk reads with that page.
    Age,
    /// The page is suspended, and has its turn. The task runs as maintenance.
    Retry,
}

/// What follows a step of a task.
pub(super) enum NextStep {
    ContinueVersion,
    StartVersion,
    /// The task must end, and leave its records pending.
    SuspendPage,
}

pub(super) struct ReplayTask {
    pub cause: ReplayCause,
    pub is_urgent: bool,
    /// The task ends once no record up to here is pending.
    pub end: Position,
    /// The next version.
    pub state: Reconstruction,
    /// Identifies the loads of `state`.
    pub attempt: u32,
    failure_count: u8,
    /// Whether the page has had no new version since it was suspended.
    pub is_retry: bool,
    /// After the next version has failed to load, the task looks for a later record that initializes
    /// the page. This is how far it has got.
    pub searched_position: Option<Position>,
    /// Whether that failure was a checksum mismatch.
    pub has_mismatch: bool,
    /// Whether it waits for a [`super::VersionRequest`]. Only [`Self::start_version`] continues it.
    pub awaits_peer: bool,
    /// It makes no such request until the page has a version here.
    pub requested_position: Position,
    /// That of the next version.
    lifetime: ImageLifetime,
    pub waiting_reads: Vec<OpenRead>,
}

impl ReplayTask {
    /// Creates a task that covers no records yet.
    pub fn new(cause: ReplayCause, is_retry: bool) -> Self {
        Self {
            cause,
            is_urgent: false,
            end: Position(0),
            state: Reconstruction::from_marker(Content::ABSENT, Position(0)),
            attempt: 0,
            failure_count: 0,
            is_retry,
            searched_position: None,
            has_mismatch: false,
            awaits_peer: false,
            requested_position: Position(0),
            lifetime: ImageLifetime::Long,
            waiting_reads: Vec::new(),
        }
    }

    /// Starts on the page's next version. Returns `false` if the task has nothing left to do.
    pub fn start_version(&mut self, pages: &mut Pages, ordinal: Ordinal, attempt: u32) -> bool {
        self.awaits_peer = false;
        pages.apply_truncations(ordinal);
        let Some(page) = pages.catalog.table.get_pending_mut(ordinal) else { return false };
        if page.oldest_pending > self.end {
            raise_oldest_pending(pages, ordinal);
            return false;
        }
        page.is_replaying = false;
        self.searched_position.take_if(|position| *position < page.latest.position);
        let start = self.searched_position.unwrap_or(page.latest.position);
        let (newest, target) = (page.newest, select_target(pages, ordinal, start));
        if target == newest && target > pages.get_oldest_needed() {
            pages.flush_buffer(ordinal, Merge::All, RunLifetime::UntilHorizon);
        }
        self.lifetime =
            if self.is_urgent { ImageLifetime::Short } else { predict_lifetime(pages, ordinal) };
        let page = pages.catalog.table.activate_page(ordinal);
        page.is_replaying = true;
        if target == newest {
            self.end = newest;
            pages.backlog.dequeue_page(page);
        }
        let cached_position =
            pages.cache.get_position(pages.catalog.table.get_cache_handle(ordinal));
        let plan = match self.searched_position {
            None => Plan::new(&pages.catalog, ordinal, target, cached_position),
            Some(start) => Plan::without_base(&pages.catalog, ordinal, target, start),
        };
        let mut plan = plan.expect("the latest version precedes the target");
        plan.isolates_loads = self.failure_count > 0;
        let priority = if self.is_urgent { IoPriority::Foreground } else { IoPriority::Background };
        let state =
            Reconstruction::start(pages, &plan, LoadOwner::Replay { ordinal, attempt }, priority);
        std::mem::replace(&mut self.state, state).recycle_buffer(pages);
        self.attempt = attempt;
        true
    }

    /// Does one step on the loaded `state`.
    #[inline(always)]
    pub fn continue_version(&mut self, pages: &mut Pages, ordinal: Ordinal) -> NextStep {
        if !pages.catalog.table.get_active(ordinal).is_some_and(|page| page.is_replaying) {
            return NextStep::StartVersion;
        }
        if let Some(failure) = self.state.load_failure {
            return self.handle_load_failure(pages, ordinal, failure);
        }
        let page_id = pages.catalog.table.get_page_id(ordinal);
        let (record_count, cost_nanos) = self.state.apply_records(pages, page_id, Position::MAX);
        pages.counters.records_replayed += record_count;
        pages.counters.replayed_cost_nanos += cost_nanos;
        pages.counters.urgent_cost_nanos += cost_nanos * u64::from(self.is_urgent);
        if !self.state.get_unapplied_records().is_empty() {
            return NextStep::ContinueVersion;
        }
        self.failure_count = 0;
        if matches!(self.state.data, PageData::Unloaded(Content::DAMAGED)) {
            if self.searched_position.is_some() {
                return self.continue_search(self.state.target);
            } else if pages.damage.repairing_pages.contains(&page_id) {
                return NextStep::SuspendPage;
            }
        }
        self.add_version(pages, ordinal);
        NextStep::StartVersion
    }

    #[cold]
    fn handle_load_failure(
        &mut self,
        pages: &mut Pages,
        ordinal: Ordinal,
        failure: LoadFailure,
    ) -> NextStep {
        self.failure_count += 1;
        if self.failure_count <= MAX_RETRY_COUNT {
            return NextStep::StartVersion;
        }
        if self.searched_position.is_some() {
            self.searched_position = Some(self.state.target);
            return NextStep::SuspendPage;
        }
        (self.has_mismatch, self.failure_count) = (failure == LoadFailure::ChecksumMismatch, 1);
        pages.counters.checksum_failures += u64::from(self.has_mismatch);
        pages.damage.report_page(pages.catalog.table.get_page_id(ordinal), Position::MAX);
        let latest = pages.catalog.table.activate_page(ordinal).latest.position;
        let suspended_pages = &pages.backlog.suspended_pages;
        let earlier_position =
            self.is_retry.then(|| suspended_pages.get_searched_position(ordinal));
        self.continue_search(latest.max(earlier_position.unwrap_or(latest)))
    }

    fn continue_search(&mut self, position: Position) -> NextStep {
        self.searched_position = Some(position);
        if position < self.end { NextStep::StartVersion } else { NextStep::SuspendPage }
    }

    #[inline(always)]
    fn add_version(&mut self, pages: &mut Pages, ordinal: Ordinal) {
        let position = self.state.target;
        let content =
            match std::mem::replace(&mut self.state.data, PageData::Unloaded(Content::ABSENT)) {
                PageData::Loaded(image) => {
                    let admission = match self.cause {
                        _ if self.is_urgent => Admission::Always,
                        ReplayCause::Memory => Admission::Never,
                        _ => Admission::OnReuse,
                    };
                    pages.offer_to_cache(ordinal, (position, image.as_page()), admission);
                    pages.write_buffer(image, self.lifetime)
                }
                PageData::Unloaded(content) => content,
            };
        if content == Content::DAMAGED {
            pages.damage.report_page(pages.catalog.table.get_page_id(ordinal), Position::MAX);
        }
        let page = pages.catalog.table.get_active(ordinal).expect("the page is being replayed");
        let mut oldest_pending = position + 1;
        if position >= self.end && page.queue_state == QueueState::Queued {
            oldest_pending =
                oldest_pending.max(pages.backlog.queued_pages.get_position(page.queue_handle));
        }
        let (version, replaces_latest) =
            (Version { position, content }, is_latest_redundant(pages, page, position));
        pages.change_page(
            ordinal,
            PageChange::AddVersion { version, oldest_pending, replaces_latest },
        );
        pages.catalog.table.activate_page(ordinal).is_latest_derived =
            self.searched_position.take().is_none() && content.get_address().is_some();
        if std::mem::take(&mut self.is_retry) {
            pages.backlog.suspended_pages.remove_page(ordinal);
        }
        pages.schedule_expiry(ordinal, position);
    }
}

/// The images of a dense stripe stay together, and a new page that was filled rarely changes again.
#[inline(always)]
fn predict_lifetime(pages: &Pages, ordinal: Ordinal) -> ImageLifetime {
    let page = pages.catalog.table.get_active(ordinal).expect("the page has pending records");
    let mut records = iter_records(pages.catalog.get_buffered_records(page));
    let is_short_lived = pages.catalog.table.get_pending_count(ordinal) < MIN_DENSE_STRIPE_PAGES
        && page.latest.content != Content::ABSENT
        && records.nth(MIN_SHORT_LIVED_RECORDS - 1).is_some();
    if is_short_lived { ImageLifetime::Short } else { ImageLifetime::Long }
}

/// Journals the position of the queue entry of a page whose task has ended. A repair that replaced
/// the task's records leaves an older bound, which the applied position would otherwise pass.
fn raise_oldest_pending(pages: &mut Pages, ordinal: Ordinal) {
    let page = pages.catalog.table.activate_page(ordinal);
    if page.queue_state == QueueState::Queued
        && let oldest_pending = pages.backlog.queued_pages.get_position(page.queue_handle)
        && oldest_pending > page.oldest_pending
    {
        let (latest, newest, cost_nanos) =
            (page.latest.position, page.newest, page.pending_cost_nanos);
        pages.change_page(
            ordinal,
            PageChange::Restore { latest, oldest_pending, newest, cost_nanos },
        );
    }
}

/// Returns the position of the page's next version after `start`: the end of a run if the chain is
/// long, and otherwise its newest record.
#[inline(always)]
fn select_target(pages: &Pages, ordinal: Ordinal, start: Position) -> Position {
    let page = pages.catalog.table.get_active(ordinal).expect("the page has pending records");
    let spacing_nanos = u64::from(pages.backlog.get_version_spacing_nanos());
    let mut cost_nanos = 0;
    let runs = pages.catalog.get_spilled_runs(page);
    let mut runs = (1..).zip(&runs[runs.partition_point(|run| run.end <= start)..]);
    let last_run = runs.find(|(run_count, run)| {
        cost_nanos += u64::from(run.cost_nanos);
        cost_nanos >= spacing_nanos || *run_count == MAX_RUNS_PER_READ
    });
    last_run.map_or(page.newest, |(_, run)| run.end)
}

/// Returns whether reads up to a new version at `position` stay cheap without the latest version.
#[inline(always)]
fn is_latest_redundant(pages: &Pages, page: &ActivePage, position: Position) -> bool {
    let is_candidate = page.is_latest_derived && page.latest.position > pages.horizon;
    page.older_versions.last().filter(|_| is_candidate).is_some_and(|previous| {
        let runs = page.get_runs_between(previous.position, position);
        let cost_nanos: u64 = runs.iter().map(|run| u64::from(run.cost_nanos)).sum();
        // The new version keeps these runs, and their whole segments, until it expires itself.
        runs.first().is_some_and(|run| run.end > pages.horizon)
            && previous.content != Content::DAMAGED
            && runs.len() <= MAX_RUNS_PER_READ
            && cost_nanos <= pages.backlog.get_version_spacing_nanos().into()
    })
}
