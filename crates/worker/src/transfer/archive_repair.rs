//! Replaces the pages that no peer provides with the caller's reconstruction, which comes from the
//! archive or else from the untrimmed log.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use surgepage_format::{PageId, Position};
use surgepage_protocol::backoff::Backoff;
use surgepage_protocol::shard::ShardId;
use surgepage_store::ShardState;

use super::archive_load::install_next_interval;
use super::step::StepContext;
use crate::output::{Call, PendingCall, ReconstructedPages};
use crate::state::SharedState;

/// A reconstruction downloads the log since its shards' snapshots, so pages share one.
const MAX_PAGES_PER_CALL: usize = 256;

const INITIAL_BACKOFF: Backoff = Backoff::new(Duration::from_millis(500), Duration::from_secs(30));

pub(super) struct ArchiveRepairer {
    queued_pages: BTreeSet<PageId>,
    /// The pages whose history has exceeded a reply, each with the end of the part that it lacks.
    incomplete_pages: BTreeMap<PageId, Position>,
    call: Option<PendingCall<ReconstructedPages>>,
    /// The rest of the last reply, next page last.
    reply: ReconstructedPages,
    /// See [`install_next_interval`].
    next_end: Option<Position>,
    next_call_time: Instant,
    backoff: Backoff,
}

impl ArchiveRepairer {
    pub fn new(now: Instant) -> Self {
        let (queued_pages, incomplete_pages, call, reply, next_end) = Default::default();
        let (next_call_time, backoff) = (now, INITIAL_BACKOFF);
        Self { queued_pages, incomplete_pages, call, reply, next_end, next_call_time, backoff }
    }

    pub fn queue_page(&mut self, page_id: PageId) {
        self.queued_pages.insert(page_id);
    }

    /// Returns whether the earlier history of `page_id` is still being installed. Another repair of
    /// it would have to start again from its newest interval.
    pub fn is_page_incomplete(&self, page_id: PageId) -> bool {
        self.incomplete_pages.contains_key(&page_id)
            || self.reply.pages.iter().any(|(reply_page_id, _)| *reply_page_id == page_id)
    }

    /// Forgets `page_id`, which a peer has provided.
    pub fn dequeue_page(&mut self, page_id: PageId) {
        self.queued_pages.remove(&page_id);
    }

    /// Returns whether there was work.
    pub fn run_step(&mut self, context: &mut StepContext, repaired_count: &mut u64) -> bool {
        let (state, now) = (&mut *context.state, context.now);
        if self.call.is_none() && self.reply.pages.is_empty() {
            state.store.set_repairing_pages(BTreeSet::new());
            // The call for the first incomplete page has failed, or has omitted its page.
            if self.next_end.take().is_some() {
                self.incomplete_pages.pop_first();
            }
        }
        if let Some(call) = &self.call {
            let Some(result) = call.take_result() else { return false };
            self.call = None;
            match result {
                Ok(reply) => self.reply = reply,
                Err(error) => {
                    tracing::warn!(%error, "cannot reconstruct pages from the archive or the log")
                }
            }
            self.next_call_time = now + self.backoff.take_delay();
            true
        } else if let Some(&(page_id, _)) = self.reply.pages.last() {
            if context.can_install_pages {
                self.install_interval(page_id, state, repaired_count);
            }
            context.can_install_pages
        } else if !self.queued_pages.is_empty()
            && now >= self.next_call_time
            && state.log.is_lineage_current
        {
            self.start_call(state);
            true
        } else if let Some((&page_id, &end)) = self.incomplete_pages.first_key_value()
            && state.log.is_lineage_current
        {
            self.start_earlier_call(page_id, end, state);
            true
        } else {
            false
        }
    }

    fn start_call(&mut self, state: &mut SharedState) {
        let mut page_ids = Vec::new();
        while page_ids.len() < MAX_PAGES_PER_CALL
            && let Some(page_id) = self.queued_pages.pop_first()
        {
            let is_due = is_ready(state, page_id) && !self.is_page_incomplete(page_id);
            page_ids.extend(is_due.then_some(page_id));
        }
        if !page_ids.is_empty() {
            let (positions, epoch) = (state.store.get_positions(), state.log.lineage.get_epoch());
            let range = positions.horizon..=positions.received;
            let call = Call::ReconstructPages { page_ids, range, epoch, may_extend: true };
            self.call = Some(state.outbox.start_call(call));
        }
    }

    /// Requests the history of `page_id` up to `end`.
    fn start_earlier_call(&mut self, page_id: PageId, end: Position, state: &mut SharedState) {
        let (range, epoch) =
            (state.store.get_positions().horizon..=end, state.log.lineage.get_epoch());
        if range.is_empty() {
            self.incomplete_pages.remove(&page_id);
            return;
        }
        let call =
            Call::ReconstructPages { page_ids: vec![page_id], range, epoch, may_extend: false };
        (self.call, self.next_end) = (Some(state.outbox.start_call(call)), Some(end));
    }

    fn install_interval(
        &mut self,
        page_id: PageId,
        state: &mut SharedState,
        repaired_count: &mut u64,
    ) {
        let ReconstructedPages { end, pages } = &mut self.reply;
        self.incomplete_pages.remove(&page_id);
        if !is_ready(state, page_id) {
            pages.pop();
            self.next_end = None;
            return;
        }
        match install_next_interval(&mut state.store, pages, *end, self.next_end.take()) {
            Ok(None) => {
                tracing::warn!(%page_id, "repaired a page from the archive or the log");
                self.queued_pages.remove(&page_id);
                *repaired_count += 1;
                self.backoff = INITIAL_BACKOFF;
            }
            Ok(Some(end)) if pages.pop_if(|(_, intervals)| intervals.is_empty()).is_some() => {
                tracing::info!(%page_id, %end, "repaired the later part of a page's history");
                self.incomplete_pages.insert(page_id, end);
                self.backoff = INITIAL_BACKOFF;
            }
            Ok(next_end) => self.next_end = next_end,
            Err(error) => {
                tracing::warn!(%page_id, %error, "cannot install a reconstructed page");
                self.queued_pages.insert(page_id);
                pages.pop();
            }
        }
    }
}

fn is_ready(state: &SharedState, page_id: PageId) -> bool {
    let shard = ShardId::for_page(page_id, state.config.shard_count);
    matches!(state.store.get_shard_state(shard), ShardState::Ready { .. })
}
