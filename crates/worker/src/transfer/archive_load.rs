//! Installs shards that the caller reconstructs from the archive.

use std::ops::RangeInclusive;

use surgepage_format::{PageId, Position};
use surgepage_protocol::page_interval::PageInterval;
use surgepage_protocol::shard::{ShardId, ShardSet};
use surgepage_store::{InstallError, Store};

use super::step::{Progress, StepContext, TransferError};
use crate::output::{Call, Outbox, PageHistories, PendingCall};

pub(super) struct ArchiveLoad {
    /// The unfinished shards. The first one is being installed.
    shards: ShardSet,
    range: RangeInclusive<Position>,
    start_call: Option<PendingCall<()>>,
    read_call: Option<PendingCall<PageHistories>>,
    /// The rest of the current part, next page last.
    histories: PageHistories,
    /// The end of the current page's next interval, once its newest one is installed.
    next_end: Option<Position>,
}

impl ArchiveLoad {
    /// Starts to load the history in `range` of `shards`, which are loading.
    pub fn start(shards: &[ShardId], range: RangeInclusive<Position>, outbox: &mut Outbox) -> Self {
        let shards = ShardSet(shards.iter().copied().collect());
        let call = Call::StartReconstruction { shards: shards.clone(), range: range.clone() };
        Self {
            shards,
            range,
            start_call: Some(outbox.start_call(call)),
            read_call: None,
            histories: PageHistories { pages: Vec::new(), next_page: Some(PageId::default()) },
            next_end: None,
        }
    }

    /// Returns whether the caller has yet to download the shards' log.
    pub fn is_waiting_for_log(&self) -> bool {
        self.start_call.is_some()
    }

    /// Adds each finished shard to `copied_shards`, with the position from which it is complete.
    pub fn run_step(
        &mut self,
        context: &mut StepContext,
        copied_shards: &mut Vec<(ShardId, Position)>,
    ) -> Result<Progress, TransferError> {
        let (can_load_pages, state) = (context.can_load_pages(), &mut *context.state);
        let Some(&shard) = self.shards.0.first() else { return Ok(Progress::Finished) };
        if let Some(call) = &self.start_call {
            let Some(()) = call.take_result().transpose()? else { return Ok(Progress::Blocked) };
            self.start_call = None;
        } else if let Some(call) = &self.read_call {
            let Some(histories) = call.take_result().transpose()? else {
                return Ok(Progress::Blocked);
            };
            self.read_call = None;
            if self.next_end.is_some() {
                self.histories.pages.pop();
                self.histories.pages.extend(histories.pages);
            } else {
                self.histories = histories;
                self.histories.pages.reverse();
            }
        } else if let Some((page_id, intervals)) = self.histories.pages.last()
            && intervals.is_empty()
            && self.next_end.is_some_and(|end| self.range.contains(&end))
        {
            let call = Call::ReadHistories { shard, first_page: *page_id, end: self.next_end };
            self.read_call = Some(state.outbox.start_call(call));
        } else if !self.histories.pages.is_empty() {
            if !can_load_pages {
                return Ok(Progress::Blocked);
            }
            let (pages, end) = (&mut self.histories.pages, *self.range.end());
            self.next_end = install_next_interval(&mut state.store, pages, end, self.next_end)?;
        } else if let Some(first_page) = self.histories.next_page {
            self.read_call =
                Some(state.outbox.start_call(Call::ReadHistories { shard, first_page, end: None }));
        } else {
            state.store.start_backfill(shard);
            copied_shards.push((shard, *self.range.start()));
            self.shards.0.remove(&shard);
            self.histories.next_page = Some(PageId::default());
        }
        Ok(Progress::Advanced)
    }
}

/// Installs the newest remaining interval of the last of `pages`, whose histories end at `end`.
/// Returns the next call's `next_end`, which is `None` once it has removed that page.
pub(super) fn install_next_interval(
    store: &mut Store,
    pages: &mut Vec<(PageId, Vec<PageInterval>)>,
    end: Position,
    next_end: Option<Position>,
) -> Result<Option<Position>, InstallError> {
    let (page_id, intervals) = pages.last_mut().expect("a page remains");
    let next_end = match (intervals.pop(), next_end) {
        (Some(interval), None) => store.install_page(*page_id, end, &interval)?,
        (Some(interval), Some(end)) => store.prepend_interval(*page_id, end, &interval)?,
        (None, _) => None,
    };
    if next_end.is_none() {
        pages.pop();
    }
    Ok(next_end)
}
