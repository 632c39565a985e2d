//! Copies pages and their retained history from one peer, with one request at a time.
//!
//! The newest interval of every page comes first. From then on the store can replay the shard's
//! records, so they do not accumulate while a long history is copied.

use std::collections::{BTreeMap, VecDeque};
use std::time::Instant;

use surgepage_controller::transfer::TransferPacer;
use surgepage_format::{PAGE_SIZE, PageId, Position};
use surgepage_protocol::control::page_server::{ListPages, PageList};
use surgepage_protocol::page_interval::{PageContent, PageInterval};
use surgepage_protocol::page_listing::PageListing;
use surgepage_protocol::planted_bug::PlantedBug;
use surgepage_protocol::shard::ShardId;
use surgepage_protocol::{ServiceError, WorkerId};
use surgepage_store::Store;

use super::step::{Progress, StepContext, TransferError};
use crate::output::{Call, IntervalId, PendingCall};
use crate::state::SharedState;

const PAGES_PER_REQUEST: usize = 32;

type IntervalReplies = Vec<Result<PageInterval, ServiceError>>;

enum Wait {
    List(PendingCall<PageList>),
    /// The pacer allows the next request for intervals at this time.
    Pacer(Instant),
    Intervals(Vec<IntervalId>, PendingCall<IntervalReplies>),
}

/// What a copier does with an interval that is damaged or unreadable on the peer.
#[derive(Clone, Copy, Default)]
enum DamagePolicy {
    #[default]
    FailCopy,
    /// An unreadable interval still fails the copy, since it may be intact. So does a damaged one
    /// until [`super::mismatch_timer::MismatchTimer`] accepts it.
    MarkAsDamaged,
    /// The copy fails only after the page's other intervals are installed.
    KeepLocalInterval,
}

#[derive(Default)]
pub(super) struct PageCopier {
    peer: WorkerId,
    damage_policy: DamagePolicy,
    /// [`DamagePolicy::MarkAsDamaged`] first asks these peers for a damaged interval.
    fallback_peers: Vec<WorkerId>,
    /// How many of them the current request has gone to.
    asked_peer_count: usize,
    /// The pages for which it has had to accept damage, with the time of the first such request.
    marked_pages: BTreeMap<PageId, Instant>,
    /// When the last request for intervals was sent to `peer`.
    request_time: Option<Instant>,
    /// A page with an interval that [`DamagePolicy::KeepLocalInterval`] has skipped.
    skipped_page: Option<PageId>,
    /// The shards that lack newest intervals, in the order of their copy.
    unlisted_shards: VecDeque<ShardId>,
    /// That of the first unlisted shard.
    listing: PageListing,
    /// The shards that lack only history.
    backfilling_shards: Vec<ShardId>,
    /// The shards that lack nothing, each with the position from which it is complete.
    pub copied_shards: Vec<(ShardId, Position)>,
    /// The position of the last request for newest intervals.
    request_position: Position,
    /// The pages whose newest intervals have not been requested.
    listed_pages: VecDeque<PageId>,
    /// The next interval of each copied page whose history is incomplete.
    missing_intervals: Vec<IntervalId>,
    /// The last reply's intervals that are not installed yet.
    received_intervals: VecDeque<(IntervalId, PageInterval)>,
    /// Whether the last request was for newest intervals.
    is_copying_newest: bool,
    /// The newest position before which the peer has turned out to retain nothing.
    pub complete_from: Position,
    wait: Option<Wait>,
}

impl PageCopier {
    /// Creates a copier of `shards`, which are loading. With `fallback_peers`, it marks an interval
    /// as damaged if it is damaged on each of them too.
    pub fn for_shards(
        peer: WorkerId,
        shards: &[ShardId],
        fallback_peers: Option<&[WorkerId]>,
    ) -> Self {
        let unlisted_shards = shards.iter().copied().collect();
        let damage_policy = if fallback_peers.is_some() {
            DamagePolicy::MarkAsDamaged
        } else {
            DamagePolicy::FailCopy
        };
        let fallback_peers = fallback_peers.unwrap_or_default().to_vec();
        Self { peer, damage_policy, fallback_peers, unlisted_shards, ..Self::default() }
    }

    pub fn for_page(peer: WorkerId, page_id: PageId) -> Self {
        let damage_policy = DamagePolicy::KeepLocalInterval;
        Self { peer, damage_policy, listed_pages: [page_id].into(), ..Self::default() }
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        if let Some(Wait::Pacer(time)) = self.wait { Some(time) } else { None }
    }

    /// Returns the position of the newest intervals that are requested but not installed. The store's
    /// horizon must not pass it.
    pub fn get_pinned_position(&self) -> Option<Position> {
        let has_intervals =
            matches!(self.wait, Some(Wait::Intervals(..))) || !self.received_intervals.is_empty();
        (self.is_copying_newest && has_intervals).then_some(self.request_position)
    }

    pub fn run_step(
        &mut self,
        context: &mut StepContext,
        pacer: &mut TransferPacer,
    ) -> Result<Progress, TransferError> {
        let can_install_pages = match self.damage_policy {
            DamagePolicy::KeepLocalInterval => context.can_install_pages,
            _ => context.can_load_pages(),
        };
        let (state, now) = (&mut *context.state, context.now);
        // Requests name the epoch of the worker's records, which only a subscription tells.
        if !state.log.is_lineage_current {
            return Ok(Progress::Blocked);
        }
        match &mut self.wait {
            Some(Wait::List(call)) => {
                let Some(list) = call.take_result().transpose()? else {
                    return Ok(Progress::Blocked);
                };
                self.complete_from = self.complete_from.max(list.oldest_readable);
                self.listed_pages.extend(self.listing.add_part(list));
                self.wait = None;
            }
            Some(Wait::Pacer(time)) if now < *time => return Ok(Progress::Blocked),
            Some(Wait::Pacer(_)) => self.request_intervals(state, now),
            Some(Wait::Intervals(ids, call)) => {
                let Some(replies) = call.take_result().transpose()? else {
                    return Ok(Progress::Blocked);
                };
                let next_peer = self.fallback_peers.get(self.asked_peer_count).copied();
                let mut damaged_ids = Vec::new();
                for (id, reply) in std::mem::take(ids).into_iter().zip(replies) {
                    match reply {
                        Err(ServiceError::Corrupt { .. }) if next_peer.is_some() => {
                            damaged_ids.push(id)
                        }
                        reply => self.accept_reply(id, reply, &mut state.store)?,
                    }
                }
                if let Some(peer) = next_peer.filter(|_| !damaged_ids.is_empty()) {
                    self.asked_peer_count += 1;
                    self.call_peer(peer, damaged_ids, state);
                    return Ok(Progress::Advanced);
                }
                let sizes =
                    self.received_intervals.iter().map(|(_, interval)| interval.get_record_bytes());
                pacer.reserve_pages(sizes.sum::<usize>() / PAGE_SIZE, now);
                self.wait = None;
            }
            None if self.received_intervals.is_empty() => {
                return match (self.plan_next_request(state, pacer, now)?, self.skipped_page) {
                    (Progress::Finished, Some(page_id)) => Err(TransferError::DamagedPage(page_id)),
                    (progress, _) => Ok(progress),
                };
            }
            None if can_install_pages => self.install_interval(&mut state.store)?,
            None => return Ok(Progress::Blocked),
        }
        Ok(Progress::Advanced)
    }

    fn plan_next_request(
        &mut self,
        state: &mut SharedState,
        pacer: &mut TransferPacer,
        now: Instant,
    ) -> Result<Progress, TransferError> {
        let mut reserve_pages = |count: usize| {
            Some(Wait::Pacer(pacer.reserve_pages(count.min(PAGES_PER_REQUEST), now)))
        };
        if !self.listed_pages.is_empty() {
            self.wait = reserve_pages(self.listed_pages.len());
        } else if let Some(&shard) = self.unlisted_shards.front()
            && let Some(cursor) = self.listing.get_next_cursor()
        {
            let (position, epoch) =
                (state.get_received_position(), state.log.lineage.get_history_key());
            let request = ListPages { shard, position, epoch, cursor };
            self.wait = Some(Wait::List(
                state.outbox.start_call(Call::ListPages { peer: self.peer, request }),
            ));
        } else if let Some(shard) = self.unlisted_shards.pop_front() {
            self.listing = PageListing::default();
            state.store.start_backfill(shard);
            self.backfilling_shards.push(shard);
        } else if !self.missing_intervals.is_empty() && !PlantedBug::SkipHistoryCopy.is_active() {
            self.wait = reserve_pages(self.missing_intervals.len());
        } else if let Some(shard) = self.backfilling_shards.pop() {
            let mut marked_pages = self.marked_pages.clone();
            marked_pages.retain(|id, _| ShardId::for_page(*id, state.config.shard_count) == shard);
            // Wrong bytes of any duration are no proof that the source's page is lost.
            if let Some(&page_id) = marked_pages.keys().next()
                && self.fallback_peers.is_empty()
                && state.assignment.shards.is_replacing(shard, state.id, self.peer)
            {
                return Err(TransferError::LastSourceMismatch(page_id));
            }
            state.peer_mismatches.check_copy(shard, marked_pages, now)?;
            self.copied_shards.push((shard, self.complete_from));
        } else {
            return Ok(Progress::Finished);
        }
        Ok(Progress::Advanced)
    }

    /// A newest interval ends at the worker's own received position, which is never older than the
    /// shard's first record here.
    fn request_intervals(&mut self, state: &mut SharedState, now: Instant) {
        self.request_time = Some(now);
        self.is_copying_newest = !self.listed_pages.is_empty();
        let ids = if self.is_copying_newest {
            let end = state.get_received_position();
            self.request_position = end;
            let page_ids =
                self.listed_pages.drain(..self.listed_pages.len().min(PAGES_PER_REQUEST));
            page_ids.map(|page_id| IntervalId { page_id, end }).collect()
        } else {
            self.missing_intervals
                .split_off(self.missing_intervals.len().saturating_sub(PAGES_PER_REQUEST))
        };
        self.asked_peer_count = 0;
        self.call_peer(self.peer, ids, state);
    }

    fn call_peer(&mut self, peer: WorkerId, ids: Vec<IntervalId>, state: &mut SharedState) {
        let call = Call::CopyIntervals {
            peer,
            ids: ids.clone(),
            epoch: state.log.lineage.get_history_key(),
        };
        self.wait = Some(Wait::Intervals(ids, state.outbox.start_call(call)));
    }

    fn accept_reply(
        &mut self,
        id: IntervalId,
        reply: Result<PageInterval, ServiceError>,
        store: &mut Store,
    ) -> Result<(), TransferError> {
        match reply {
            Ok(interval) => {
                if interval.is_oldest {
                    self.complete_from = self.complete_from.max(interval.start);
                }
                self.received_intervals.push_back((id, interval));
            }
            Err(ServiceError::TooOld { .. }) if !self.is_copying_newest => {
                self.complete_from = self.complete_from.max(id.end + 1)
            }
            // A peer that drops history can pass a request's position. A later one may succeed.
            Err(ServiceError::TooOld { oldest_readable, .. })
                if oldest_readable <= store.get_positions().received
                    && oldest_readable > id.end =>
            {
                self.listed_pages.push_back(id.page_id)
            }
            Err(error)
                if matches!(error, ServiceError::Corrupt { .. }) || error.is_unreadable_page() =>
            {
                let IntervalId { page_id, end } = id;
                tracing::error!(%page_id, position = %end, %error, "the peer's copy of a page is damaged");
                match self.damage_policy {
                    DamagePolicy::KeepLocalInterval => {
                        self.skipped_page = Some(page_id);
                        let previous_end = store.find_previous_interval_end(page_id, end);
                        self.missing_intervals
                            .extend(previous_end.map(|end| IntervalId { page_id, end }));
                    }
                    DamagePolicy::MarkAsDamaged if !error.is_unreadable_page() => {
                        let request_time = self.request_time.expect("a reply follows a request");
                        self.marked_pages.entry(page_id).or_insert(request_time);
                        if self.is_copying_newest {
                            let marker = PageInterval::new(end, false, PageContent::Damaged);
                            self.received_intervals.push_back((id, marker));
                        } else {
                            store.invalidate_file_size(page_id.file, end);
                            // The copy continues with the versions before the damaged one.
                            let previous_end = error.find_previous_interval_end();
                            if let Some(previous_end) = previous_end.filter(|value| *value < end) {
                                let marker = PageInterval::new(
                                    previous_end + 1,
                                    false,
                                    PageContent::Damaged,
                                );
                                self.received_intervals.push_back((id, marker));
                            }
                        }
                    }
                    _ => return Err(TransferError::DamagedPage(page_id)),
                }
            }
            Err(error) => return Err(error.into()),
        }
        Ok(())
    }

    fn install_interval(&mut self, store: &mut Store) -> Result<(), TransferError> {
        let install =
            if self.is_copying_newest { Store::install_page } else { Store::prepend_interval };
        if let Some((IntervalId { page_id, end }, interval)) = self.received_intervals.pop_front() {
            let previous_end = install(store, page_id, end, &interval)?;
            self.missing_intervals.extend(previous_end.map(|end| IntervalId { page_id, end }));
        }
        Ok(())
    }
}
